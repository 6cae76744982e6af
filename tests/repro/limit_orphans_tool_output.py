"""A RoostSession has a `limit`, under the SDK's compaction session. If the limit falls between a tool's call and its output, the runner
sends the model the output with no call, which the Responses API refuses with 400. With SQLiteSession it leaves that output out.

The control uses SQLiteSession. It needs `pip install './clients/python[agents]'`.
"""
from fleet import *
import asyncio, roost
from agents import Agent, RunConfig, Runner, SQLiteSession, function_tool
from agents.memory import OpenAIResponsesCompactionSession
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call
from roost.agents import RoostSession

fleet, sent, settings = Fleet(nodes=1), [], {"session_settings": {"limit": 2}}


@function_tool
def weather() -> str:
    return "rain"


def respond(call):
    sent.extend(item.get("role") or item["type"] for item in call.input)
    return [assistant_message("Yes.")]


async def main():
    client = roost.Client(f"http://127.0.0.1:{fleet.ports[0]}")
    store = SQLiteSession("s", **settings) if "--control" in sys.argv else RoostSession("s", client, **settings)
    session = OpenAIResponsesCompactionSession("s", store, client=object())
    steps = [[function_call("weather", {}, call_id="c1")], [assistant_message("Rain.")], ModelStep(responder=respond)]
    agent = Agent(name="a", tools=[weather], model=ScriptedModel(steps))
    for text in ("The weather?", "Sure?"):
        await Runner.run(agent, text, session=session, run_config=RunConfig(tracing_disabled=True))


asyncio.run(main())
verdict(sent.count("function_call") == sent.count("function_call_output"), f"the second turn sent the model {sent}")
