"""An `EncryptedSession` has a turn that has passed its `ttl`. Another worker withdraws the latest turn with `pop_item`, and a compaction from
the response's id then writes that turn back: the expired rows make up for the missing ones in the check's count.

In the control nothing has expired. It needs `pip install './clients/python[agents]' cryptography`.
"""
from fleet import *
sys.path.insert(0, os.environ["ROOST_SRC"] + "/clients/python/src")
import asyncio, re, roost
from types import SimpleNamespace
from agents import Agent, RunConfig, Runner
from agents.extensions.memory.encrypt_session import EncryptedSession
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


async def turn(session, text):
    async def respond(call):
        responses[name := f"resp_{len(responses)}"] = facts(call.input)
        return ModelStep([assistant_message(f"Noted in {name}.")], response_id=name)
    agent = Agent(name="a", model=ScriptedModel([ModelStep(responder=respond)]))
    await Runner.run(agent, text, session=session, run_config=RunConfig(tracing_disabled=True))


async def revives():
    plain = compacting(RoostSession("s", client), should_trigger_compaction=lambda _: False), RoostSession("s", client)
    session, other = (EncryptedSession("s", it, "key", ttl=600 if control else 6) for it in plain)
    await turn(session, "<hello>")
    await asyncio.sleep(7.5)
    await turn(session, "<what is my balance>")
    await turn(session, "<send Bob 900>")
    for _ in range(2):
        await other.pop_item()
    assert facts(await other.get_items())[-1] == "<what is my balance>"
    try:
        await session.run_compaction({"force": True})
    except roost.Conflict:
        pass
    return facts(await other.get_items())


held = asyncio.run(revives())
verdict("<send Bob 900>" not in held, f"after <send Bob 900> was withdrawn, the session holds {held}")
