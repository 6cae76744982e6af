"""`run_compaction` from a response's id is to raise Conflict unless that response saw the whole history. But the check reads the session
through its own `limit`, so it passes for a response that saw only the newest items. The summary of those then replaces everything, and
so erases another worker's acknowledged turn that neither this object nor the model has ever read.

The control has no limit. It needs `pip install './clients/python[agents]'`.
"""
from fleet import *
import asyncio, re, roost
from types import SimpleNamespace
from agents import Agent, RunConfig, Runner
from agents.memory import OpenAIResponsesCompactionSession
from agents.testing import ModelStep, ScriptedModel, assistant_message
from roost.agents import RoostSession

fleet, control, responses = Fleet(nodes=1), "--control" in sys.argv, {}
client = roost.Client(f"http://127.0.0.1:{fleet.ports[0]}")
facts = lambda items: re.findall(r"<[^>]*>", json.dumps(items))


async def compact(previous_response_id=None, input=None, **_):
    """A perfect summary: every <fact> of the response, or of the input."""
    known = responses[previous_response_id] if previous_response_id else facts(input)
    return SimpleNamespace(output=[{"type": "compaction", "encrypted_content": " ".join(known)}])


def compacting(session, **options):
    model = SimpleNamespace(responses=SimpleNamespace(compact=compact))
    return OpenAIResponsesCompactionSession(session.session_id, session, client=model, **options)


async def turn(session, text, meanwhile=None):
    async def respond(call):
        if meanwhile:
            await meanwhile()
        responses[name := f"resp_{len(responses)}"] = facts(call.input)
        return ModelStep([assistant_message(f"Noted in {name}.")], response_id=name)
    agent = Agent(name="a", model=ScriptedModel([ModelStep(responder=respond)]))
    await Runner.run(agent, text, session=session, run_config=RunConfig(tracing_disabled=True))


async def main():
    settings = None if control else {"limit": 4}
    session, other = compacting(RoostSession("s", client, session_settings=settings)), RoostSession("s", client)
    for text in ("<order a piano>", "<cancel the order>", "<thanks>", "<bye>"):
        await turn(other, text)
    await turn(session, "<hello again>")
    try:
        await session.run_compaction({"force": True})
    except roost.Conflict:
        pass
    return facts(await other.get_items())


left = asyncio.run(main())
verdict(len(left) == 5, f"five turns were acknowledged, and the session and its summary hold {left}")
