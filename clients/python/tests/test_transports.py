"""The async client has a transport of its own, which must say as exactly how a request ended."""

import asyncio
import contextlib
import gc
import os
import socket
import sqlite3
import threading
from pathlib import Path

import httpx
import proxy as faults
import pytest
from proxy import Proxy

import roost
from roost._http.evented import EventedHttp
from roost._locks import CACHES
from roost._plan import Send
from roost._verdicts import judge
from roost.testing import LocalFleet


async def test_a_deletion_whose_reply_is_lost_is_not_repeated_behind_the_clients_back(
    proxy: Proxy, db: roost.Database
) -> None:
    # Taken for the first answer, this refusal would prove that nothing was applied.
    proxy.faults = [faults.LOST_REPLY, faults.Fault(status=403, code="FORBIDDEN")]
    async with roost.AsyncClient(proxy.url) as client:
        with pytest.raises(roost.OutcomeUnknown):
            await client.database(db.name).delete()
    assert db.describe() is None


async def test_large_bodies_and_files_apply_once_though_their_replies_break(
    proxy: Proxy, db: roost.Database, tmp_path: Path
) -> None:
    async with roost.AsyncClient(proxy.url) as client:
        flaky = client.database(db.name)
        proxy.faults = [faults.LOST_REPLY]
        await flaky.execute("INSERT INTO t VALUES (?)", [bytes(3_000_000)])
        proxy.faults = [faults.HALF_A_REPLY]
        await flaky.export_file(tmp_path / "a")
        proxy.faults = [faults.LOST_REPLY]
        await flaky.import_file(tmp_path / "a")
    assert db.execute("SELECT length(n) FROM t").rows == [(3_000_000,)]


async def test_a_refusal_is_known_to_be_direct_only_without_a_proxy(
    fleet: LocalFleet, proxy: Proxy
) -> None:
    http = EventedHttp(None)
    for url, is_relayed in [(fleet.urls[0], False), (proxy.url, True)]:
        failure = judge(await http.send(Send("POST", url, "/nowhere", {}, b"", 60, None)))
        assert failure is not None
        assert (failure.code, failure.is_relayed) == ("NOT_FOUND", is_relayed)
    await http.close()


@pytest.mark.parametrize("size", [1, 20_000_000])
async def test_a_node_that_reads_nothing_is_given_up_and_one_that_is_gone_has_run_nothing(
    size: int,
) -> None:
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        client = roost.AsyncClient(f"http://127.0.0.1:{frozen.getsockname()[1]}", deadline_s=1)
        # Its question for the time goes unanswered, so the call itself is never sent.
        with pytest.raises(roost.NotExecuted, match="NO_REPLY"):
            await client.database("a").execute("SELECT ?", ["x" * size])
        client._fleet._clock_lead_s = 0.0
        with pytest.raises(roost.OutcomeUnknown):
            await client.database("a").execute("SELECT ?", ["x" * size])
    with pytest.raises(roost.NotExecuted, match="UNREACHABLE"):
        await client.database("a").execute("SELECT ?", ["x" * size])
    await client.aclose()


def test_a_client_that_is_never_closed_serves_one_event_loop_after_another(
    fleet: LocalFleet, name: str, caplog: pytest.LogCaptureFixture
) -> None:
    client = roost.AsyncClient(fleet.urls)
    for _ in range(2):
        assert asyncio.run(client.database(name).execute("SELECT 1")).rows == [(1,)]
    del client
    gc.collect()
    assert "Unclosed" not in caplog.text


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_child_does_not_inherit_a_lock_that_another_thread_holds() -> None:
    CACHES.acquire()
    threading.Timer(0.1, CACHES.release).start()
    if (child := os.fork()) == 0:
        os._exit(CACHES.locked())
    assert os.waitpid(child, 0)[1] == 0


def test_a_file_whose_commits_are_in_its_wal_is_refused_or_imported_whole(
    fleet: LocalFleet, db: roost.Database, tmp_path: Path
) -> None:
    with contextlib.closing(sqlite3.connect(file := tmp_path / "open.sqlite")) as local:
        local.executescript("CREATE TABLE t (n); PRAGMA journal_mode=WAL; INSERT INTO t VALUES (1)")
        url = f"{fleet.urls[0]}/db/{db.name}/file"
        reply = httpx.put(url, content=file.read_bytes(), timeout=60)
    assert reply.status_code == 400 or db.execute("SELECT n FROM t").rows == [(1,)]
