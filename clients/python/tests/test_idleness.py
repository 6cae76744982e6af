"""Listing with sizes and times, and deleting by idleness."""

import asyncio
from datetime import timedelta

import pytest

import roost


async def test_an_idle_database_is_deleted_unless_it_has_been_written_since_it_was_listed(
    client: roost.Client, async_client: roost.AsyncClient, name: str
) -> None:
    source, written, unwritten = (f"{name}.{letter}" for letter in "abc")
    client.database(source).execute("CREATE TABLE t (n)")
    # A fork begins asleep.
    for fork in (written, unwritten):
        client.database(source).fork(fork)
    idle: dict[str, roost.Details] = {}
    async with asyncio.timeout(40):
        while len(idle) < 2:
            await asyncio.sleep(0.3)
            listing = async_client.list_details(name, idle=timedelta(seconds=1))
            idle = {it.name: it async for it in listing}
    assert not list(client.list_details(name, idle=timedelta(hours=1)))
    every = {it.name: it for it in client.list_details(name)}
    assert every[source].written_by is None
    assert every[written].written_by is not None
    assert every[written].size_bytes == 8192
    with pytest.raises(ValueError, match="idle="):
        client.delete_if_idle(every[source])

    client.database(written).execute("INSERT INTO t VALUES (1)")
    assert not client.delete_if_idle(idle[written])
    assert await async_client.delete_if_idle(idle[unwritten])
    assert set(client.list_databases(name)) == {source, written}
