"""The session under the SDK's compaction, which must never leave a part of a conversation."""

import asyncio
import contextlib
import contextvars
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import pytest
from agents import Agent, RunConfig, Runner, SQLiteSession, TResponseInputItem, function_tool
from agents.extensions.memory.encrypt_session import EncryptedSession
from agents.memory import OpenAIResponsesCompactionSession, Session, SessionSettings
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call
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


async def test_a_death_during_a_requested_compaction_leaves_the_old_history_or_the_new(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    session = compacting(RoostSession(name, proxied))
    await session.add_items(HISTORY)
    sizes = sizes_between_requests(proxy, client, name)
    await session.run_compaction({"force": True})
    assert set(sizes) == {22, 1}
    assert await session.get_items() == SUMMARY


@pytest.mark.parametrize(
    "wrap",
    [compacting, lambda s: compacting(encrypted(s)), lambda s: encrypted(compacting(s))],
    ids=["plain", "encrypted within", "encrypted around"],
)
async def test_a_death_during_the_runners_compaction_leaves_the_old_history_or_the_new(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    wrap: Callable[[Session], Session],
) -> None:
    session = wrap(RoostSession(name, proxied))
    await session.add_items(HISTORY)
    sizes = sizes_between_requests(proxy, client, name)
    await take_a_turn(session)
    assert set(sizes) <= {22, 23, 24, 1}
    assert await session.get_items() == SUMMARY


@pytest.mark.parametrize("change", ["add", "swap the last", "clear"])
async def test_the_runners_compaction_yields_to_another_workers_change(
    client: roost.Client, name: str, change: str
) -> None:
    other, left = RoostSession(name, client), []

    async def interfere() -> None:
        await other.get_items()
        if change == "swap the last":
            await other.pop_item()
        await (other.clear_session() if change == "clear" else other.add_items(said("news")))
        left.append(await other.get_items())

    await other.add_items(HISTORY)
    await take_a_turn(compacting(RoostSession(name, client), interfere))
    assert [await other.get_items()] == left


async def test_compaction_drops_expired_items(
    client: roost.Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    stored = RoostSession(name, client)
    session, an_hour_ago = encrypted(compacting(stored)), time.time() - 3600
    with monkeypatch.context() as past:
        past.setattr(time, "time", lambda: an_hour_ago)
        await session.add_items(HISTORY)
    await take_a_turn(session)
    assert len(await stored.get_items()) == 1


async def test_compaction_does_not_bypass_a_subclass(client: roost.Client, name: str) -> None:
    class Redacting(RoostSession):
        async def add_items(self, items: list[TResponseInputItem]) -> None:
            await super().add_items(said("redacted") * len(items))

    session = Redacting(name, client)
    await session.add_items(HISTORY)
    await compacting(session).run_compaction({"force": True})
    assert await session.get_items() == said("redacted")


class Subclass(RoostSession):
    async def add_items(self, items: list[TResponseInputItem]) -> None:
        for item in items:
            await super().add_items([item])


async def test_a_death_during_the_compaction_of_a_subclass_leaves_the_old_history_or_the_new(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    session = compacting(Subclass(name, proxied))
    await session.add_items(HISTORY)
    sizes = sizes_between_requests(proxy, client, name)
    await session.run_compaction({"force": True})
    assert set(sizes) == {22, 1}
    await take_a_turn(session)
    assert 0 not in sizes
    assert await session.get_items() == SUMMARY


class ReadsTwice(RoostSession):
    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        is_empty = not await super().get_items(1)
        return [] if is_empty else await super().get_items(limit)


class ReadsInATask(RoostSession):
    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        return await asyncio.create_task(super().get_items(limit))


@pytest.mark.parametrize("kind", [RoostSession, Subclass, ReadsTwice, ReadsInATask])
@pytest.mark.parametrize("is_encrypted", [False, True])
async def test_a_requested_compaction_keeps_a_turn_that_is_added_at_any_moment(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    kind: type[RoostSession],
    is_encrypted: bool,
) -> None:
    async def compact_with_news_after(requests: int) -> bool:
        """Whether the news came before the compaction had ended."""
        stored: Session = RoostSession(f"{name}-{requests}", client)
        other = encrypted(stored) if is_encrypted else stored
        summarised: list[object] = []

        async def compact(**request: Any) -> object:
            summarised.extend(request["input"])
            return SimpleNamespace(output=SUMMARY)

        def interfere() -> None:
            if len(proxy.seen) == requests:
                asyncio.run(other.add_items(said("news")))

        inner = compacting(kind(stored.session_id, proxied))
        cast(Any, inner.client).responses.compact = compact
        session: Any = encrypted(inner) if is_encrypted else inner
        await other.add_items(HISTORY)
        proxy.seen.clear()
        proxy.after_each = interfere
        with contextlib.suppress(roost.Conflict):
            await session.run_compaction({"force": True})
        if len(proxy.seen) < requests:
            assert await other.get_items() == SUMMARY
            return False
        assert said("news")[0] in [*await other.get_items(), *summarised]
        return True

    requests = 1
    while await compact_with_news_after(requests):
        requests += 1
    assert requests > 3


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


async def test_a_history_that_is_larger_than_a_reply_is_read_and_compacted(
    client: roost.Client, name: str
) -> None:
    session, history = RoostSession(name, client), said(*(f"{n}" * 4_000_000 for n in range(9)))
    for item in history:
        await session.add_items([item])
    assert await session.get_items() == history
    await compacting(session).run_compaction({"force": True})
    assert await session.get_items() == SUMMARY


@pytest.mark.parametrize("limit", [None, 50])
async def test_a_requested_compaction_keeps_a_turn_that_lies_before_the_window_that_the_sdk_cached(
    client: roost.Client, name: str, limit: int | None
) -> None:
    async def repeat(**request: Any) -> object:
        return SimpleNamespace(output=request["input"])

    other = RoostSession(name, client)
    session = compacting(RoostSession(name, client, session_settings={"limit": limit}))
    cast(Any, session.client).responses.compact = repeat
    await session.clear_session()
    await other.add_items(said("theirs"))
    await session.add_items(said("ours"))
    with pytest.raises(roost.Conflict):
        await session.run_compaction({"force": True})
    await session.run_compaction({"force": True})
    assert await other.get_items() == said("theirs", "ours")


async def test_a_session_with_a_limit_is_compacted_though_that_hides_items(
    client: roost.Client, name: str
) -> None:
    session = compacting(RoostSession(name, client, session_settings={"limit": 5}))
    await session.add_items(HISTORY)
    await session.run_compaction({"force": True})
    assert await session.get_items(100) == SUMMARY


@pytest.mark.parametrize("kind", [RoostSession, ReadsInATask])
@pytest.mark.parametrize("is_encrypted", [False, True])
@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("news", ["before", "meanwhile", "after", "after, for a new worker"])
async def test_the_summary_of_a_response_replaces_no_turn_that_the_response_has_not_seen(
    client: roost.Client,
    name: str,
    kind: type[RoostSession],
    is_encrypted: bool,
    is_streamed: bool,
    news: str,
) -> None:
    def worker() -> Any:
        inner = compacting(kind(name, client))
        inner.compaction_mode, inner.should_trigger_compaction = "auto", lambda _: False
        return encrypted(inner) if is_encrypted else inner

    async def add_news(now: str) -> str:
        if news.startswith(now):
            await worker().add_items(said("news"))
        return "Be brief."

    session = worker()
    await add_news("before")
    model = ScriptedModel([[assistant_message("Hello.")]])
    agent = Agent(name="scripted", model=model, instructions=lambda _, __: add_news("meanwhile"))
    if is_streamed:
        run = Runner.run_streamed(agent, "Hi.", session=session, run_config=OFFLINE)
        _ = [event async for event in run.stream_events()]
    else:
        await Runner.run(agent, "Hi.", session=session, run_config=OFFLINE)
    await add_news("after")

    session = worker() if "new worker" in news else session
    with contextlib.suppress(roost.Conflict):
        await session.run_compaction({"force": True, "response_id": LATEST})
    if news != "before":
        assert said("news")[0] in await session.get_items()
        session = worker()
        await session.run_compaction({"force": True, "compaction_mode": "input"})
    assert await session.get_items() == SUMMARY


@pytest.mark.parametrize("is_automatic", [False, True])
async def test_one_worker_can_have_its_latest_response_summarised_at_any_time(
    client: roost.Client, name: str, is_automatic: bool
) -> None:
    session = compacting(RoostSession(name, client))
    session.compaction_mode, session.should_trigger_compaction = "auto", lambda _: is_automatic
    for _ in range(2):
        await asyncio.create_task(take_a_turn(session))
        await session.get_items()
        for _ in range(2):
            await session.run_compaction({"force": True, "response_id": LATEST})
            assert await session.get_items() == SUMMARY


@pytest.mark.parametrize("budget", [None, 100])
async def test_a_session_that_the_sdk_remembers_as_empty_is_not_replaced_by_a_summary_of_nothing(
    client: roost.Client, name: str, budget: int | None
) -> None:
    session, other = compacting(RoostSession(name, client)), RoostSession(name, client)
    session.max_rollback_items = budget
    await session.clear_session()
    await other.add_items(HISTORY)
    hesitant = compacting(other)
    hesitant.should_trigger_compaction = lambda _: False
    await hesitant.run_compaction()
    assert await session.get_items() == HISTORY
    with pytest.raises(roost.Conflict):
        await session.run_compaction({"force": True})
    assert await other.get_items() == HISTORY
    await session.run_compaction({"force": True})
    assert await other.get_items() == SUMMARY


async def test_nor_is_one_that_has_been_restored_to_what_an_earlier_compaction_read(
    client: roost.Client, name: str, tmp_path: Path
) -> None:
    stored = RoostSession(name, client)
    session, db = compacting(stored), client.database(stored.database_name)
    session.should_trigger_compaction = lambda _: False
    await stored.add_items(HISTORY)
    await session.run_compaction()
    db.export_file(tmp_path / "backup")
    await asyncio.create_task(session.clear_session())
    db.import_file(tmp_path / "backup")
    with pytest.raises(roost.Conflict):
        await session.run_compaction({"force": True})
    assert await stored.get_items() == HISTORY


@pytest.mark.parametrize("history", [[], said("yes")])
async def test_a_turn_that_comes_between_two_reads_before_the_summary_is_kept(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    history: list[TResponseInputItem],
) -> None:
    def interfere() -> None:
        if len(proxy.seen) == 1:
            asyncio.run(other.add_items(said("news", "yes")))

    other = encrypted(RoostSession(name, client))
    await other.add_items(history)
    proxy.after_each = interfere
    with pytest.raises(roost.Conflict):
        await encrypted(compacting(RoostSession(name, proxied))).run_compaction({"force": True})
    assert await other.get_items() == [*history, *said("news", "yes")]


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


async def other_worker(client: roost.Client, name: str, text: str) -> None:
    await asyncio.to_thread(asyncio.run, RoostSession(name, client).add_items(said(text)))


@pytest.mark.parametrize("turn", ["limited", "resumed"])
@pytest.mark.parametrize("has_news", [False, True])
async def test_the_summary_of_a_response_needs_the_model_and_not_just_the_sdk_to_have_seen_all(
    client: roost.Client, name: str, turn: str, has_news: bool
) -> None:
    @function_tool(needs_approval=True)
    def pay() -> str:
        return "Paid."

    async def add_news() -> None:
        if has_news:
            await other_worker(client, name, "news")

    session = compacting(RoostSession(name, client))
    session.compaction_mode, session.should_trigger_compaction = "auto", lambda _: False
    asks = [[function_call("pay", "{}", call_id="1")]] * (turn == "resumed")
    model = ScriptedModel([*asks, [assistant_message("Hello.")]])
    agent = Agent(name="scripted", model=model, tools=[pay])
    if turn == "limited":
        await add_news()
        await other_worker(client, name, "latest")
        limited = RunConfig(tracing_disabled=True, session_settings=SessionSettings(limit=1))
        await Runner.run(agent, "Hi.", session=session, run_config=limited)
    else:
        state = (await Runner.run(agent, "Hi.", session=session, run_config=OFFLINE)).to_state()
        await add_news()
        state.approve(state.get_interruptions()[0])
        await Runner.run(agent, state, session=session, run_config=OFFLINE)
    session = compacting(session.underlying_session)
    session.compaction_mode = "auto"
    with pytest.raises(roost.Conflict) if has_news else contextlib.nullcontext():
        await session.run_compaction({"force": True, "response_id": LATEST})
    assert (await session.get_items() == SUMMARY) != has_news


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("is_overtaken", [False, True])
async def test_the_summary_of_a_resumed_run_replaces_no_turn_that_was_taken_while_it_waited(
    client: roost.Client, name: str, is_streamed: bool, is_overtaken: bool
) -> None:
    @function_tool(needs_approval=True)
    def pay() -> str:
        return "Paid."

    async def run(given: Any) -> Any:
        if not is_streamed:
            return await Runner.run(agent, given, session=session, run_config=OFFLINE)
        streamed = Runner.run_streamed(agent, given, session=session, run_config=OFFLINE)
        _ = [event async for event in streamed.stream_events()]
        return streamed

    session = compacting(RoostSession(name, client))
    session.compaction_mode, session.should_trigger_compaction = "auto", lambda _: False
    model = ScriptedModel([[function_call("pay", "{}", call_id="1")], [assistant_message("Done.")]])
    agent = Agent(name="scripted", model=model, tools=[pay])
    state = (await run("Pay.")).to_state()
    if is_overtaken:
        await take_a_turn(session)
    state.approve(state.get_interruptions()[0])
    await run(state)
    with pytest.raises(roost.Conflict) if is_overtaken else contextlib.nullcontext():
        await session.run_compaction({"force": True, "response_id": LATEST})
    assert (await session.get_items() == SUMMARY) != is_overtaken


class InAnotherLoop(InTasks):
    """Nor does its context go along."""

    @staticmethod
    def _in_a_task(method: Any) -> Any:
        return lambda *args, **kwargs: asyncio.get_running_loop().run_in_executor(
            None, asyncio.run, method(*args, **kwargs)
        )


@pytest.mark.parametrize(("kind", "prefix"), [(InTasks, "outer-"), (InAnotherLoop, "")])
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
    client: roost.Client, name: str, has_a_cache: bool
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
    with pytest.raises(roost.Conflict) if has_a_cache else contextlib.nullcontext():
        for change in queued:
            await change()
    assert await stored.get_items() == [*HISTORY, *said("news")], "an acknowledged turn is gone"


@pytest.mark.parametrize("moment", ["add_items", "get_items"])
async def test_a_refill_that_is_cancelled_is_watched_until_its_queue_is_empty(
    client: roost.Client, name: str, moment: str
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
    with pytest.raises(asyncio.CancelledError):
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
    client: roost.Client, name: str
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
    assert await other.get_items() == []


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


class WithOneWriter(RoostSession):
    """Makes its changes in one task, which begins with the first."""

    waits = True
    _writer: asyncio.Task[None] | None = None

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        await self._write(super().add_items(items))

    async def clear_session(self) -> None:
        await self._write(super().clear_session())

    async def _write(self, change: Awaitable[None]) -> None:
        if self._writer is None:
            self.changes = asyncio.Queue[Awaitable[None]]()
            self._writer = asyncio.create_task(self._write_all())
        self.changes.put_nowait(change)
        if self.waits:
            await self.changes.join()

    async def _write_all(self) -> None:
        while True:
            with contextlib.suppress(roost.Rejected):
                await (await self.changes.get())
            self.changes.task_done()


@pytest.mark.parametrize("waits", [True, False])
async def test_a_task_that_began_in_a_compaction_stores_what_it_adds_later(
    client: roost.Client, name: str, waits: bool
) -> None:
    await RoostSession(name, client).add_items(HISTORY)
    session = WithOneWriter(name, client)
    session.waits = waits
    with contextlib.nullcontext() if waits else pytest.raises(roost.Rejected):
        await compacting(session).run_compaction({"force": True})
    await session.add_items(said("later"))
    await session.changes.join()
    items = await session.get_items()
    assert items[-1:] == said("later")
    assert items[:-1] == SUMMARY if waits else items[: len(HISTORY)] == HISTORY


class Rewriting(RoostSession):
    async def add_items(self, items: list[TResponseInputItem]) -> None:
        earlier = await self.get_items()
        await super().clear_session()
        await super().add_items([*earlier, *items])


class WithoutRepeats(RoostSession):
    async def add_items(self, items: list[TResponseInputItem]) -> None:
        earlier = await self.get_items()
        await super().add_items([item for item in items if item not in earlier])


class Popping(RoostSession):
    async def clear_session(self) -> None:
        while await self.pop_item():
            pass


@pytest.mark.parametrize("subclass", [Rewriting, WithoutRepeats, Popping])
async def test_a_subclass_sees_its_own_changes_in_a_compaction(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str, subclass: type[Any]
) -> None:
    await RoostSession(name, client).add_items([*SUMMARY, *HISTORY])
    sizes = sizes_between_requests(proxy, client, name)
    await compacting(subclass(name, proxied)).run_compaction({"force": True})
    assert set(sizes) == {23, 1}
    assert await RoostSession(name, client).get_items() == SUMMARY


@pytest.mark.parametrize(
    "since", ["a note", "a failed turn", "another turn", "a tool's note", "a tool's output"]
)
async def test_the_summary_of_a_response_replaces_nothing_that_its_own_worker_added_since(
    client: roost.Client, name: str, since: str
) -> None:
    @function_tool
    async def note() -> str:
        if since == "a tool's note":
            await session.add_items(said("note"))
        return "Noted."

    async def run(*steps: Any, **options: Any) -> None:
        agent = Agent(name="scripted", model=ScriptedModel(steps), tools=[note], **options)
        await Runner.run(agent, "Hi.", session=session, run_config=OFFLINE)

    session = compacting(RoostSession(name, client))
    session.compaction_mode, session.should_trigger_compaction = "auto", lambda _: False
    answer, call = [assistant_message("Hello.")], [function_call("note", "{}", call_id="1")]
    await run(answer)
    match since:
        case "a note":
            await session.add_items(said("note"))
        case "a failed turn":
            with pytest.raises(TimeoutError):
                await run(ModelStep(error=TimeoutError()))
        case "another turn":
            await run(ModelStep(output=answer, response_id="another"))
        case "a tool's note":
            await run(call, answer)
        case _:
            await run(call, tool_use_behavior="stop_on_first_tool")
    before = await session.get_items()
    with contextlib.suppress(roost.Conflict):
        await session.run_compaction({"force": True, "response_id": LATEST})
    assert await session.get_items() == before


async def test_a_compaction_deletes_only_what_a_subclass_does(
    client: roost.Client, name: str
) -> None:
    class Marking(RoostSession):
        async def clear_session(self) -> None:
            await self.add_items(said("cleared"))

    session = Marking(name, client)
    await session.add_items(HISTORY)
    await compacting(session).run_compaction({"force": True})
    assert await session.get_items() == [*HISTORY, *said("cleared"), *SUMMARY]
