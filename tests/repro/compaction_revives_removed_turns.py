"""A compaction from a response's id checks only that nothing was added to the session, not that nothing was removed. So after another
worker's acknowledged `clear_session` or `pop_item`, `run_compaction` succeeds and writes a summary of the deleted conversation, or of
the withdrawn turn, back. So does the runner's own compaction, if the clear comes while the model is answering.

The control compacts in the "input" mode. It needs `pip install './clients/python[agents]' cryptography`.
"""
from fleet import *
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


async def turn(session, text, meanwhile=None):
    async def respond(call):
        if meanwhile:
            await meanwhile()
        responses[name := f"resp_{len(responses)}"] = facts(call.input)
        return ModelStep([assistant_message(f"Noted in {name}.")], response_id=name)
    agent = Agent(name="a", model=ScriptedModel([ModelStep(responder=respond)]))
    await Runner.run(agent, text, session=session, run_config=RunConfig(tracing_disabled=True))


async def revives(case):
    session = compacting(RoostSession(case, client), compaction_mode="input" if control else "auto",
                         should_trigger_compaction=lambda _: is_due)
    other, is_due = RoostSession(case, client), case == "clear after a compaction"
    if "encrypted" in case:
        session, other = (EncryptedSession(case, it, "key") for it in (session, other))
    await turn(session, "<hello>")
    await turn(session, "<send Bob 900>")
    try:
        if case == "clear in a turn":
            is_due = True
            await turn(session, "<what time is it>", meanwhile=other.clear_session)
        else:
            await other.clear_session() if "clear" in case else [await other.pop_item() for _ in range(2)]
            assert "<send Bob 900>" not in facts(await other.get_items())
            await session.run_compaction({"force": True})
    except roost.Conflict:
        pass
    return "<send Bob 900>" in facts(await other.get_items())


cases = "clear in a turn", "clear after a compaction", "encrypted clear", "encrypted pop"
revived = [case for case in cases if asyncio.run(revives(case))]
verdict(not revived, f"a turn that another worker had removed is back in the session after: {revived}")
