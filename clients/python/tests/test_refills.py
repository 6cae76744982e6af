"""The SDK may not clear a session through a wrapper in order to refill it."""

import asyncio
import contextlib
import contextvars
from typing import Any, cast

import pytest
from agents import SQLiteSession, TResponseInputItem
from compactions import (
    HISTORY,
    SUMMARY,
    compacting,
    encrypted,
    other_worker,
)
from test_session import said

import roost
from roost.agents import RoostSession, _refills


@pytest.fixture(params=[True, False], ids=["recognised", "unrecognised"])
def is_recognised(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> bool:
    """A wrapper that makes its session only once it needs one is not, and meets later guards."""
    if not request.param:
        monkeypatch.setattr(_refills, "note_session", lambda _: None)
    return bool(request.param)


async def test_a_compaction_that_would_clear_and_refill_through_a_wrapper_is_refused(
    client: roost.Client, name: str
) -> None:
    session = compacting(encrypted(RoostSession(name, client)))
    await session.add_items(HISTORY)
    with pytest.raises(roost.Rejected, match="UNSAFE_COMPACTION"):
        await session.run_compaction({"force": True})
    assert await session.get_items() == HISTORY
    await session.clear_session()
    assert await session.get_items() == []


class InTasks:
    """A wrapper that leaves no trace of its caller on the stack, as `asyncio.shield` does."""

    def __init__(self, session: RoostSession) -> None:
        self.session_id = session.session_id
        for method in ("get_items", "add_items", "pop_item", "clear_session"):
            setattr(self, method, self._in_a_task(getattr(session, method)))

    @staticmethod
    def _in_a_task(method: Any) -> Any:
        return lambda *args, **kwargs: asyncio.create_task(method(*args, **kwargs))


async def test_a_wrapper_that_works_in_tasks_of_its_own_cannot_clear_and_refill_either(
    client: roost.Client, name: str
) -> None:
    other = RoostSession(name, client)
    await other.add_items(HISTORY)
    unrelated = RoostSession(f"{name}-unrelated", client)
    await unrelated.add_items(HISTORY)
    wrapper = cast(Any, InTasks(RoostSession(name, client)))
    read = wrapper.get_items

    async def bystanders() -> None:
        await other_worker(client, name, "news")
        await unrelated.clear_session()

    async def news_as_the_refill_begins(limit: int | None = None) -> Any:
        items = await read(limit)
        if limit == 1:
            await asyncio.create_task(bystanders(), context=contextvars.Context())
        return items

    wrapper.get_items = news_as_the_refill_begins
    with pytest.raises(roost.Rejected, match="UNSAFE_COMPACTION"):
        await compacting(wrapper).run_compaction({"force": True})
    assert await other.get_items() == [*HISTORY, *said("news")]
    assert await unrelated.get_items() == []


class InAnotherLoop(InTasks):
    """Nor does its context go along."""

    @staticmethod
    def _in_a_task(method: Any) -> Any:
        return lambda *args, **kwargs: asyncio.get_running_loop().run_in_executor(
            None, asyncio.run, method(*args, **kwargs)
        )


@pytest.mark.parametrize(("kind", "prefix"), [(InTasks, "outer-"), (InAnotherLoop, "")])
@pytest.mark.usefixtures("is_recognised")
async def test_nor_can_a_wrapper_that_has_another_id_or_another_event_loop(
    client: roost.Client, name: str, kind: type[InTasks], prefix: str
) -> None:
    other, wrapper = RoostSession(name, client), cast(Any, kind(RoostSession(name, client)))
    wrapper.session_id = prefix + name
    await other.add_items(HISTORY)
    with pytest.raises(roost.Rejected, match="UNSAFE_COMPACTION"):
        await compacting(wrapper).run_compaction({"force": True})
    assert await other.get_items() == HISTORY
    await wrapper.clear_session()


async def test_nor_can_a_wrapper_that_has_both(client: roost.Client, name: str) -> None:
    other = RoostSession(name, client)
    wrapper = cast(Any, InAnotherLoop(RoostSession(name, client)))
    clear = wrapper.clear_session

    async def clear_after_news() -> None:
        await asyncio.create_task(other_worker(client, name, "news"), context=contextvars.Context())
        await clear()

    wrapper.session_id, wrapper.clear_session = f"outer-{name}", clear_after_news
    await other.add_items(HISTORY)
    with contextlib.suppress(roost.Rejected):
        await compacting(wrapper).run_compaction({"force": True})
    assert await other.get_items() == [*HISTORY, *said("news")], "an acknowledged turn is gone"


async def test_nor_can_a_wrapper_that_only_queues_its_changes(
    client: roost.Client, name: str
) -> None:
    stored, queued = RoostSession(name, client), list[Any]()

    async def flush() -> None:
        while queued:
            with contextlib.suppress(roost.Rejected):
                await asyncio.create_task(queued.pop(0)(), context=contextvars.Context())

    class Queueing:
        session_id = f"outer-{name}"

        async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
            await flush()
            return await asyncio.create_task(stored.get_items(limit), context=contextvars.Context())

        async def add_items(self, items: list[TResponseInputItem]) -> None:
            queued.append(lambda: stored.add_items(items))

        async def clear_session(self) -> None:
            queued.extend([lambda: other_worker(client, name, "news"), stored.clear_session])

    await stored.add_items(HISTORY)
    await compacting(cast(Any, Queueing())).run_compaction({"force": True})
    await flush()
    assert await stored.get_items() == [*HISTORY, *said("news")]


@pytest.mark.parametrize("has_a_cache", [False, True])
@pytest.mark.usefixtures("is_recognised")
async def test_nor_can_a_wrapper_that_also_clears_a_mirror(
    client: roost.Client, name: str, has_a_cache: bool
) -> None:
    stored, mirror = RoostSession(name, client), RoostSession(f"{name}-mirror", client)
    wrapper = cast(Any, InTasks(stored))

    async def clear_both() -> None:
        await asyncio.create_task(
            mirror.clear_session(), context=None if has_a_cache else contextvars.Context()
        )
        await stored.clear_session()

    wrapper.clear_session = clear_both
    if has_a_cache:
        wrapper.get_items = lambda limit=None: asyncio.sleep(0, HISTORY)
    await stored.add_items(HISTORY)
    await mirror.add_items(HISTORY)
    with pytest.raises(roost.Rejected, match="UNSAFE_COMPACTION"):
        await compacting(wrapper).run_compaction({"force": True})
    assert await stored.get_items() == await mirror.get_items() == HISTORY


@pytest.mark.parametrize("has_a_cache", [False, True])
async def test_nor_can_a_wrapper_that_writes_behind(
    client: roost.Client, name: str, has_a_cache: bool, is_recognised: bool
) -> None:
    stored, queued = RoostSession(name, client), list[Any]()

    class WritingBehind:
        session_id = name

        async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
            return HISTORY if has_a_cache else await stored.get_items(limit)

        async def add_items(self, items: list[TResponseInputItem]) -> None:
            queued.append(lambda: stored.add_items(items))

        async def clear_session(self) -> None:
            queued.append(stored.clear_session)

    await stored.add_items(HISTORY)
    with contextlib.suppress(roost.Rejected):
        await compacting(cast(Any, WritingBehind())).run_compaction({"force": True})
    await other_worker(client, name, "news")
    is_refilled = has_a_cache and not is_recognised
    assert bool(queued) == is_refilled
    with pytest.raises(roost.Conflict) if is_refilled else contextlib.nullcontext():
        for change in queued:
            await change()
    assert await stored.get_items() == [*HISTORY, *said("news")], "an acknowledged turn is gone"


@pytest.mark.parametrize("moment", ["add_items", "get_items"])
async def test_a_refill_that_is_cancelled_is_watched_until_its_queue_is_empty(
    client: roost.Client, name: str, moment: str, is_recognised: bool
) -> None:
    stored, queued, moments = RoostSession(name, client), list[Any](), [moment]

    async def cancel_at(method: str) -> None:
        if queued and method in moments:
            moments.clear()
            compaction.cancel()
            await asyncio.sleep(0)

    class Queueing:
        session_id = name

        async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
            await cancel_at("get_items")
            queued.append(stored.get_items)
            while queued:
                with contextlib.suppress(roost.Rejected):
                    items = await asyncio.create_task(
                        queued.pop(0)(), context=contextvars.Context()
                    )
            return list(items)

        async def add_items(self, items: list[TResponseInputItem]) -> None:
            await cancel_at("add_items")
            queued.append(lambda: stored.add_items(items))

        async def clear_session(self) -> None:
            queued.append(stored.clear_session)

    await stored.add_items(HISTORY)
    session = compacting(cast(Any, Queueing()))
    compaction = asyncio.create_task(session.run_compaction({"force": True}))
    refusal = pytest.raises(roost.Rejected, match="UNSAFE_COMPACTION")
    with refusal if is_recognised else pytest.raises(asyncio.CancelledError):
        await compaction
    await other_worker(client, name, "news")
    assert await session.get_items() == [*HISTORY, *said("news")]


async def test_another_store_is_compacted_again_after_a_refill_was_cancelled_at_its_end() -> None:
    class Foreign(SQLiteSession):
        async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
            items = await super().get_items(limit)
            if items == SUMMARY and first.cancel():
                await asyncio.sleep(0)
            return items

    session = compacting(Foreign("s"))
    await session.add_items(HISTORY)
    first = asyncio.create_task(session.run_compaction({"force": True}))
    with pytest.raises(asyncio.CancelledError):
        await first
    await session.add_items(HISTORY)
    await session.run_compaction({"force": True})
    assert await session.get_items() == SUMMARY


async def test_a_refused_refill_does_not_put_back_what_another_worker_has_cleared(
    client: roost.Client, name: str, is_recognised: bool
) -> None:
    other = RoostSession(name, client)
    wrapper = cast(Any, InAnotherLoop(RoostSession(name, client)))
    clear = wrapper.clear_session

    async def clear_after_another_process() -> None:
        client.database(other.database_name).delete()
        await clear()

    wrapper.clear_session = clear_after_another_process
    await other.add_items(HISTORY)
    with pytest.raises(roost.Rejected, match="UNSAFE_COMPACTION"):
        await compacting(wrapper).run_compaction({"force": True})
    # One that is recognised is refused before its clear, and so before the other worker's.
    assert await other.get_items() == (HISTORY if is_recognised else [])


@pytest.mark.parametrize("method", ["clear_session", "add_items"])
async def test_a_subclass_that_leaves_its_callers_context_loses_nothing_either(
    client: roost.Client, name: str, method: str
) -> None:
    later: list[Any] = []

    class Detached(RoostSession):
        async def clear_session(self) -> None:
            context = contextvars.Context() if method == "clear_session" else None
            await asyncio.create_task(super().clear_session(), context=context)

        async def add_items(self, items: list[TResponseInputItem]) -> None:
            later.extend(items)

    other = RoostSession(name, client)
    await other.add_items(HISTORY)
    with pytest.raises(roost.Error) as raised:
        await compacting(Detached(name, client)).run_compaction({"force": True})
    assert (await other.get_items(), raised.value.code) == (HISTORY, "UNSAFE_COMPACTION")


async def test_a_clear_waits_for_the_refill_of_another_store_and_both_succeed(
    client: roost.Client, name: str
) -> None:
    foreign, session = cast(Any, InTasks(cast(Any, SQLiteSession("s")))), RoostSession(name, client)
    clear, clearing = foreign.clear_session, []

    async def clear_beside_a_bystander() -> None:
        clearing.append(asyncio.create_task(session.clear_session(), context=contextvars.Context()))
        await clear()

    foreign.clear_session = clear_beside_a_bystander
    await session.add_items(HISTORY)
    await foreign.add_items(HISTORY)
    await compacting(foreign).run_compaction({"force": True})
    await clearing[0]
    assert (await foreign.get_items(), await session.get_items()) == (SUMMARY, [])


@pytest.mark.parametrize("sign", ["its id", "an attribute"])
async def test_a_cache_that_dies_after_passing_one_call_on_leaves_the_history(
    client: roost.Client, name: str, sign: str
) -> None:
    stored, queued = RoostSession(name, client), list[Any]()

    class Cache(SQLiteSession):
        behind: RoostSession | None

        async def clear_session(self) -> None:
            await super().clear_session()
            queued.append(stored.clear_session)

    cache = Cache(name if sign == "its id" else f"outer-{name}")
    cache.behind = stored if sign == "an attribute" else None
    await cache.add_items(HISTORY)
    await stored.add_items(HISTORY)
    with contextlib.suppress(roost.Rejected):
        await compacting(cache).run_compaction({"force": True})
    for change in queued[:1]:
        await change()
    assert await stored.get_items() == await cache.get_items() == HISTORY


async def test_a_service_that_dies_between_a_refills_two_calls_leaves_a_history_to_restore(
    client: roost.Client, name: str
) -> None:
    await RoostSession(name, client).add_items(HISTORY)
    await (session := RoostSession(name, client)).clear_session()
    assert await session.get_items() == []
    database = client.database(session.database_name)
    cleared = database.describe()
    assert cleared is not None
    database.restore(cleared.txid - 1)
    assert await session.get_items() == HISTORY
    await session.erase()
    assert database.describe() is None
