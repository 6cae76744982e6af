"""What the tests of compaction share."""

import asyncio
from collections.abc import Awaitable, Callable
from types import SimpleNamespace
from typing import Any, cast

from agents import Agent, Runner
from agents.extensions.memory.encrypt_session import EncryptedSession
from agents.memory import OpenAIResponsesCompactionSession, Session
from agents.testing import ModelStep, ScriptedModel, assistant_message
from proxy import Proxy
from test_session import OFFLINE, said

import roost
from roost.agents import RoostSession

HISTORY = said(*map(str, range(22)))
SUMMARY = said("summary")
# The id of each scripted response.
LATEST = str(ModelStep().response_id)


def compacting(
    session: Session, meanwhile: Callable[[], Awaitable[object]] = lambda: asyncio.sleep(0)
) -> OpenAIResponsesCompactionSession:
    """Compacts anything to `SUMMARY`, after each turn."""

    async def compact(**_: object) -> object:
        await meanwhile()
        return SimpleNamespace(output=SUMMARY)

    return OpenAIResponsesCompactionSession(
        session.session_id,
        session,
        client=cast(Any, SimpleNamespace(responses=SimpleNamespace(compact=compact))),
        compaction_mode="input",
        should_trigger_compaction=lambda _: True,
    )


def encrypted(session: Session) -> EncryptedSession:
    return EncryptedSession(session.session_id, cast(Any, session), "key")


async def take_a_turn(session: Session) -> None:
    agent = Agent(name="scripted", model=ScriptedModel([[assistant_message("Hello.")]]))
    await Runner.run(agent, "Hi.", session=session, run_config=OFFLINE)


def sizes_between_requests(proxy: Proxy, client: roost.Client, name: str) -> list[int]:
    sizes: list[int] = []
    witness = RoostSession(name, client)
    proxy.after_each = lambda: sizes.append(len(asyncio.run(witness.get_items())))
    return sizes


async def other_worker(client: roost.Client, name: str, text: str) -> None:
    await asyncio.to_thread(asyncio.run, RoostSession(name, client).add_items(said(text)))
