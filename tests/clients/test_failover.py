"""The Python and Rust clients, with a token, while a database's owner is killed under their load."""

import itertools
import multiprocessing
import os
import subprocess
from pathlib import Path

import libsql
from test_libsql import INSERT, notes

RUST_CLIENT = os.environ.get(
    "ROOST_RUST_CLIENT", Path(__file__).parent / "rust/target/debug/roost-rust-client"
)
# How many writes are acknowledged before the kill, and again after it.
WRITES = 50


def survives_a_failover(fleet, start_writer):
    """`start_writer(url, token)` gives the notes as they are acknowledged, and a way to stop."""
    token = fleet.token("--db=a")
    first = libsql.connect(f"{fleet.nodes[0].url}/db/a/", auth_token=token)
    # With no constraint, which would hide a write that was applied twice.
    first.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT)")
    owner, other = fleet.owner_and_other("a")
    url = f"{other.url}/db/a/"

    stream, stop = start_writer(url, token)
    acknowledged = list(itertools.islice(stream, WRITES))
    owner.kill()
    acknowledged += itertools.islice(stream, WRITES)
    stop()
    acknowledged += stream
    assert len(acknowledged) >= 2 * WRITES
    assert notes(libsql.connect(url, auth_token=token)) == acknowledged
    assert fleet.describe("a", other)["owner"] != owner.name


def write_until(stopped, url, token, acknowledge):
    autocommit = libsql.connect(url, auth_token=token, isolation_level=None)
    interactive = libsql.connect(url, auth_token=token)
    for n in itertools.takewhile(lambda _: not stopped.is_set(), itertools.count()):
        body = f"note {n}"
        if n % 3 == 0:
            autocommit.execute(INSERT, (body,))
        elif n % 3 == 1:
            assert autocommit.execute(f"{INSERT} RETURNING body", (body,)).fetchone() == (body,)
        else:
            try:
                interactive.execute(INSERT, (body,))
                interactive.commit()
            except ValueError as error:
                assert "TRANSACTION_LOST" in str(error)
                interactive.rollback()
                continue
        acknowledge.send(body)


def test_every_write_acknowledged_to_python_is_there_once(own_fleet_with_keys):
    def start_writer(url, token):
        # A process, because the client keeps the interpreter's lock while it waits.
        context = multiprocessing.get_context("spawn")
        stopped, (ours, theirs) = context.Event(), context.Pipe(duplex=False)
        args = (stopped, url, token, theirs)
        writer = context.Process(target=write_until, args=args, daemon=True)
        writer.start()
        theirs.close()

        def stream():
            try:
                yield from iter(ours.recv, None)
            except EOFError:
                writer.join()
                assert writer.exitcode == 0

        return stream(), stopped.set

    survives_a_failover(own_fleet_with_keys, start_writer)


def test_every_write_acknowledged_to_rust_is_there_once(own_fleet_with_keys):
    def start_writer(url, token):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        writer = subprocess.Popen([RUST_CLIENT, url, token], **pipes)

        def stream():
            yield from map(str.strip, writer.stdout)
            assert writer.wait() == 0

        return stream(), writer.stdin.close

    survives_a_failover(own_fleet_with_keys, start_writer)
