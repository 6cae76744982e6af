"""The session under the SDK's `EncryptedSession`, which changes every item and hides some."""

import contextlib
import json
from types import SimpleNamespace
from typing import Any, cast

import pytest
from agents import Agent, Runner
from agents.extensions.memory.encrypt_session import EncryptedSession
from agents.testing import ModelStep, ScriptedModel, assistant_message
from compactions import compacting, encrypted
from cryptography.fernet import InvalidToken
from disturbed import Death
from test_refills import InAnotherLoop, InTasks
from test_session import OFFLINE, said

import roost
from roost.agents import RoostSession


class Subclass(RoostSession):
    async def clear_session(self) -> None:
        await super().clear_session()


@pytest.mark.parametrize("kind", ["inside", "around", "around a subclass", "around, on request"])
@pytest.mark.parametrize("expired", [0, 1])
@pytest.mark.parametrize("is_during_turn", [False, True])
async def test_a_response_is_summarised_only_if_it_saw_no_item_that_was_removed(
    client: roost.Client, name: str, kind: str, expired: int, is_during_turn: bool
) -> None:
    async def compact(previous_response_id: str | None = None, **_: object) -> object:
        return SimpleNamespace(output=said("of the response" if previous_response_id else "other"))

    async def respond(_: object) -> ModelStep:
        if is_during_turn:
            await other.pop_item()
        return ModelStep([assistant_message("Hello.")])

    store = (Subclass if "subclass" in kind else RoostSession)(name, client)
    compaction = compacting(encrypted(store) if kind == "inside" else store)
    compaction.compaction_mode = "auto"
    compaction.should_trigger_compaction = lambda _: "request" not in kind
    cast(Any, compaction.client).responses.compact = compact
    session: Any = compaction if kind == "inside" else encrypted(compaction)
    other = encrypted(RoostSession(name, client))
    old = other.cipher.encrypt_at_time(json.dumps(said("old")[0]).encode(), 0).decode()
    await store.add_items([cast(Any, {"__enc__": 1, "v": 1, "kid": "", "payload": old})] * expired)
    await session.add_items(said("kept", "withdrawn"))
    if not is_during_turn:
        await other.pop_item()

    agent = Agent(name="scripted", model=ScriptedModel([ModelStep(responder=respond)]))
    with contextlib.suppress(roost.Conflict):
        await Runner.run(agent, "Hi.", session=session, run_config=OFFLINE)
        if "request" in kind:
            await session.run_compaction({"force": True})
    assert (await other.get_items() == said("of the response")) != is_during_turn


async def test_a_pop_with_the_wrong_key_removes_nothing(client: roost.Client, name: str) -> None:
    session = encrypted(RoostSession(name, client))
    await session.add_items(said("a", "b"))
    with pytest.raises(InvalidToken):
        await EncryptedSession(name, RoostSession(name, client), "another key").pop_item()
    assert [await session.pop_item() for _ in range(3)] == [*said("b", "a"), None]


class OwnPop(RoostSession):
    async def pop_item(self) -> Any:  # type: ignore[override]
        return await super().pop_item()


@pytest.mark.parametrize("between", [compacting, InTasks, InAnotherLoop, OwnPop, encrypted])
@pytest.mark.parametrize("prefix", ["", "outer-"])
async def test_nor_does_it_through_a_wrapper_or_a_subclass(
    client: roost.Client, name: str, between: Any, prefix: str
) -> None:
    def with_key(key: str) -> EncryptedSession:
        store = OwnPop(name, client) if between is OwnPop else between(RoostSession(name, client))
        return EncryptedSession(prefix + name, store, key)

    session, database = with_key("right"), client.database(f"session.{name}")
    await session.add_items(said("a", "b"))
    txid = database.execute("SELECT 1").txid
    with pytest.raises(InvalidToken):
        await with_key("wrong").pop_item()
    is_put_back = between is encrypted
    assert is_put_back or database.execute("SELECT 1").txid == txid
    assert len(await session.underlying_session.get_items()) == 2
    assert [await session.pop_item() for _ in range(3)] == [*said("b", "a"), None]


async def test_nor_from_a_process_that_has_not_imported_the_session(
    client: roost.Client, name: str
) -> None:
    await encrypted(RoostSession(name, client)).add_items(said("a", "b"))
    # Such a process has the SDK's own method, and reaches the session through a service.
    stock_pop = cast(Any, EncryptedSession.pop_item).__wrapped__
    service = cast(Any, InAnotherLoop(RoostSession(name, client)))
    with pytest.raises(roost.Rejected, match="ENCRYPTED_ITEM"):
        await stock_pop(EncryptedSession(name, service, "another key"))
    assert len(await RoostSession(name, client).get_items()) == 2
    assert await RoostSession(name, client).pop_item(unchecked=True)
    assert len(await RoostSession(name, client).get_items()) == 1


async def test_nor_if_its_worker_dies_before_it_has_put_an_item_back(
    client: roost.Client, name: str
) -> None:
    async def die(_: object) -> None:
        raise Death

    await encrypted(RoostSession(name, client)).add_items(said("a", "b"))
    service = cast(Any, InAnotherLoop(RoostSession(name, client)))
    service.add_items = die
    with contextlib.suppress(Death, InvalidToken):
        await EncryptedSession(f"outer-{name}", service, "another key").pop_item()
    assert len(await RoostSession(name, client).get_items()) == 2
