"""To the SDK's SQLiteSession a limit of -1 means no limit. RoostSession takes it for 0, so `get_items` says that the session is empty,
and the runner gives the model no history, with no error.

The control uses SQLiteSession. It needs `pip install './clients/python[agents]'`.
"""
from fleet import *
import asyncio, roost
from agents import Agent, RunConfig, Runner, SQLiteSession
from agents.testing import ModelStep, ScriptedModel, assistant_message
from roost.agents import RoostSession

fleet, sent, settings = Fleet(nodes=1), [], {"session_settings": {"limit": -1}}


def respond(call):
    sent.append(len(call.input))
    return [assistant_message("Noted.")]


async def main():
    client = roost.Client(f"http://127.0.0.1:{fleet.ports[0]}")
    session = SQLiteSession("s", **settings) if "--control" in sys.argv else RoostSession("s", client, **settings)
    agent = Agent(name="a", model=ScriptedModel([ModelStep(responder=respond)] * 2))
    for text in ("Order a piano.", "Cancel that."):
        await Runner.run(agent, text, session=session, run_config=RunConfig(tracing_disabled=True))
    return len(await session.get_items())


read = asyncio.run(main())
verdict((sent[1], read) == (3, 4), f"the second turn gave the model {sent[1]} of 3 items, and get_items then gave {read} of 4")
