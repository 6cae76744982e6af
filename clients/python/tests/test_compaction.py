"""The session under the SDK's compaction, which must never leave a part of a conversation."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import pytest
from agents import Agent, RunConfig, Runner, TResponseInputItem, function_tool
from agents.memory import Session, SessionSettings
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call
from compactions import (
    HISTORY,
    LATEST,
    SUMMARY,
    compacting,
    encrypted,
    other_worker,
    sizes_between_requests,
    take_a_turn,
)
from proxy import Proxy
from test_session import OFFLINE, said

import roost
from roost.agents import RoostSession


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
