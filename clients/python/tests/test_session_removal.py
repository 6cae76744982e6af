"""A session object that has been used removes no item that it has not seen."""

import asyncio
import contextlib
import subprocess
from pathlib import Path

import pytest
from proxy import FORBIDDEN, Fault, Proxy
from test_security import ROOST
from test_session import said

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
    assert client.database(other.database_name).describe() is None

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


@pytest.mark.parametrize("requests", [1, 2, 3])
@pytest.mark.parametrize("clears_too", [False, True])
async def test_a_turn_that_is_added_between_the_requests_of_a_clear_is_kept(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    requests: int,
    clears_too: bool,
) -> None:
    session, other = RoostSession(name, proxied), RoostSession(name, client)
    await session.add_items(said("old"))

    def interfere() -> None:
        if len(proxy.seen) == 1 + requests:
            if clears_too:
                asyncio.run(other.clear_session())
            asyncio.run(other.add_items(said("news")))

    proxy.after_each = interfere
    with pytest.raises(roost.Conflict) if requests < 3 else contextlib.nullcontext():
        await session.clear_session()
    was_cleared = clears_too or requests == 3
    assert await other.get_items() == said("old", "news")[was_cleared:]


async def test_a_clear_goes_on_after_a_change_that_adds_nothing(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    session, other = RoostSession(name, proxied), RoostSession(name, client)
    await session.add_items(said("a", "b"))
    proxy.after_each = lambda: len(proxy.seen) == 3 and asyncio.run(other.pop_item())
    await session.clear_session()
    assert client.database(other.database_name).describe() is None


@pytest.mark.parametrize("then", ["add", "clear"])
async def test_a_clear_whose_worker_died_half_way_has_changed_nothing(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str, then: str
) -> None:
    session, other = RoostSession(name, proxied), RoostSession(name, client)
    await session.add_items(said("old"))
    proxy.after_each = lambda: proxy.faults.extend([FORBIDDEN] * (len(proxy.seen) == 3))
    with pytest.raises(roost.Rejected):
        await session.clear_session()
    assert await other.get_items() == said("old")
    if then == "clear":
        await other.clear_session()
        assert client.database(other.database_name).describe() is None
    await other.add_items(said("new"))
    assert await other.get_items() == said("old", "new")[then == "clear" :]


async def test_a_clear_that_meets_an_older_node_says_so_and_deletes_nothing(
    proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    session, no_route = RoostSession(name, proxied), Fault(status=404, code="NOT_FOUND")
    await session.add_items(said("old"))
    proxy.after_each = lambda: proxy.faults.extend([no_route] * (len(proxy.seen) == 3))
    with pytest.raises(roost.OutcomeUnknown, match="upgrade"):
        await session.clear_session()
    assert await session.get_items() == said("old")


async def test_a_token_that_may_not_delete_neither_empties_nor_blocks_a_session(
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
            await session.clear_session()
        await session.add_items(said("b"))
        assert await session.get_items() == said("a", "b")
