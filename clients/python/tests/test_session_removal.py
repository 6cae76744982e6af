"""A session object that has been used removes no item that it has not seen."""

import asyncio
import contextlib
import subprocess
from pathlib import Path

import pytest
from agents import Agent, Runner, function_tool
from agents.testing import ScriptedModel, assistant_message, function_call
from compactions import HISTORY, compacting
from proxy import LOST_REPLY, Proxy
from test_security import ROOST
from test_session import OFFLINE, said

import roost
from roost.agents import RoostSession
from roost.testing import local_fleet


@pytest.mark.parametrize("remove", ["clear_session", "pop_item"])
@pytest.mark.parametrize("use", ["a read", "a short read", "an addition"])
@pytest.mark.parametrize("history", [[], ["a", "b"]])
async def test_another_workers_turn_is_removed_only_after_it_has_been_read(
    client: roost.Client, name: str, remove: str, use: str, history: list[str]
) -> None:
    session, other = RoostSession(name, client), RoostSession(name, client)
    await other.add_items(said(*history))
    if use == "an addition":
        await session.add_items(said("ours"))
    else:
        await session.get_items(1 if use == "a short read" else None)
    await other.add_items(said("news"))
    whole = await other.get_items()
    for _ in range(2):
        with pytest.raises(roost.Conflict):
            await getattr(session, remove)()
    assert await session.get_items() == whole
    await getattr(session, remove)()
    assert await other.get_items() == (whole[:-1] if remove == "pop_item" else [])


async def test_nor_does_its_own_addition_or_a_short_read_cover_that_turn_up(
    client: roost.Client, name: str
) -> None:
    session = RoostSession(name, client)
    await session.get_items()
    await RoostSession(name, client).add_items(said("news"))
    await session.add_items(said("a", "b"))
    assert [await session.pop_item()] == said("b")
    await session.get_items(1)
    with pytest.raises(roost.Conflict):
        await session.clear_session()


async def test_what_was_there_before_its_first_use_or_lies_beyond_its_limit_is_removed(
    client: roost.Client, name: str
) -> None:
    other = RoostSession(name, client)
    limited = RoostSession(name, client, session_settings={"limit": 1})
    await other.add_items(said(*"abcdef"))
    await limited.get_items()
    assert [await limited.pop_item() for _ in range(3)] == said(*"fed")
    await limited.clear_session()
    assert await other.get_items() == []

    await other.add_items(said("a", "b"))
    adding = RoostSession(name, client)
    await adding.add_items(said("c"))
    await RoostSession(name, client).pop_item()
    await adding.clear_session()
    await other.add_items(said("d"))
    await RoostSession(name, client).clear_session()
    assert await other.get_items() == []


async def test_the_sdks_undoing_of_a_refused_clear_pops_nothing(
    client: roost.Client, name: str
) -> None:
    # These are the calls that a service gets from a compaction in another process.
    session = RoostSession(name, client)
    await session.get_items()
    await RoostSession(name, client).add_items(said("news"))
    for call in (session.clear_session, session.get_items, session.pop_item):
        with contextlib.suppress(roost.Conflict):
            await call()
    assert await session.get_items() == said("news")


async def test_a_clear_is_one_request_and_its_repeat_keeps_a_turn_that_came_after_it(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    session, other = RoostSession(name, proxied), RoostSession(name, client)
    await session.add_items(said("old"))
    proxy.faults = [LOST_REPLY]
    proxy.after_each = lambda: len(proxy.seen) == 2 and asyncio.run(other.add_items(said("news")))
    await session.clear_session()
    assert (await other.get_items(), len(proxy.seen)) == (said("news"), 3)


async def test_a_token_that_may_not_delete_can_clear_a_session_but_not_erase_it(
    tmp_path: Path,
) -> None:
    subprocess.check_output([ROOST, "token", "keygen"], cwd=tmp_path)
    create = [ROOST, "token", "create", "--prefix=session.", "--sql-only"]
    token = subprocess.check_output(create, cwd=tmp_path, text=True)
    with (
        local_fleet("--nodes=1", f"--keys={tmp_path / 'roost.pub'}") as fleet,
        roost.Client(fleet.urls, token=token) as client,
    ):
        session = RoostSession("agent", client)
        await session.add_items(said("a"))
        with pytest.raises(roost.Rejected, match="FORBIDDEN"):
            await session.erase()
        await session.add_items(said("b"))
        assert await session.get_items() == said("a", "b")
        await session.clear_session()
        assert await session.get_items() == []


@pytest.mark.parametrize(
    ("compaction", "remove"),
    [("requested", "clear_session"), ("requested", "pop_item"), ("the runner's", "clear_session")],
)
@pytest.mark.parametrize("has_news", [True, False])
async def test_a_compaction_shows_nobody_another_workers_turn(
    client: roost.Client, name: str, remove: str, compaction: str, has_news: bool
) -> None:
    own, other = RoostSession(name, client), RoostSession(name, client)
    session = compacting(own)

    @function_tool
    async def meanwhile() -> None:
        await other.add_items(said(*["news"] * has_news))

    await session.add_items(HISTORY)
    if compaction == "the runner's":
        steps = [[function_call("meanwhile", {}, call_id="1")], [assistant_message("Hello.")]]
        agent = Agent(name="scripted", model=ScriptedModel(steps), tools=[meanwhile])
        await Runner.run(agent, "Hi.", session=session, run_config=OFFLINE)
    else:
        await other.add_items(said(*["news"] * has_news))
        await session.run_compaction({"force": True})
    whole = await other.get_items()
    if has_news:
        with pytest.raises(roost.Conflict):
            await getattr(own, remove)()
        assert await own.get_items() == whole
    await getattr(own, remove)()
    assert await other.get_items() == (whole[:-1] if remove == "pop_item" else [])
