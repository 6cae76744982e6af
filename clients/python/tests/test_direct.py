"""A direct client finds each database's owner, and does without it when it must."""

import contextlib
import dataclasses
import logging
import threading
import time
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

import roost
from roost.testing import LocalFleet

NAMES = [f"direct-{number}" for number in range(12)]


def asked_for(db: roost.Database, caplog: pytest.LogCaptureFixture) -> list[str]:
    """The URLs that one read went to."""
    caplog.clear()
    with caplog.at_level(logging.INFO, "httpx"):
        db.execute("SELECT 1")
    return [record.getMessage().split()[3].partition("/db/")[0] for record in caplog.records]


def test_requests_come_to_go_straight_to_the_owner(
    fleet: LocalFleet, caplog: pytest.LogCaptureFixture, monkeypatch: pytest.MonkeyPatch
) -> None:
    # One late reply on a busy machine would keep the client from that node for a whole minute.
    monkeypatch.setattr("roost._routes.SHUNNED_S", 0.0)
    with roost.Client(fleet.urls) as client:
        for db in map(client.database, NAMES):
            db.execute("CREATE TABLE t (n)")
            # A database that was made while the fleet was forming has yet to move home.
            deadline = time.monotonic() + 30
            while any(asked_for(db, caplog) != [fleet.owner(db).url] for _ in range(2)):
                assert time.monotonic() < deadline


def test_a_local_fleet_finds_the_owner_of_a_database_that_was_between_two(
    fleet: LocalFleet, db: roost.Database, monkeypatch: pytest.MonkeyPatch
) -> None:
    description = db.describe()
    assert description is not None
    released = dataclasses.replace(description, owner=None)
    monkeypatch.setattr(db, "describe", lambda: released)
    assert fleet.owner(db) in fleet.nodes


@pytest.mark.parametrize("route", ["{0} {0}", "here {0}", "{0}", "here elsewhere"])
def test_no_route_sends_a_client_to_a_url_that_it_was_not_given(
    fleet: LocalFleet, name: str, route: str, caplog: pytest.LogCaptureFixture
) -> None:
    class Misleading(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            with contextlib.closing(HTTPConnection(fleet.urls[0].removeprefix("http://"))) as node:
                node.request("POST", self.path, body)
                reply = node.getresponse()
                status, body = reply.status, reply.read()
            self.send_response_only(status)
            self.send_header("Roost-Route", route.format(fleet.urls[1]))
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), Misleading) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        given = f"http://127.0.0.1:{server.server_port}"
        try:
            with roost.Client(given, direct=True) as client:
                asked = [url for _ in range(3) for url in asked_for(client.database(name), caplog)]
        finally:
            server.shutdown()
    assert set(asked) == {given, f"{given}/health"}


def test_a_dead_owner_is_tried_once_and_every_write_applies_once(
    own_fleet: LocalFleet, caplog: pytest.LogCaptureFixture
) -> None:
    with roost.Client(own_fleet.urls, direct=True) as client:
        databases = [client.database(name) for name in NAMES]
        for db in databases:
            db.batch(["CREATE TABLE t (n)", "INSERT INTO t VALUES (1)"])
            db.execute("INSERT INTO t VALUES (2)")
        own_fleet.owner(databases[0]).kill()
        with caplog.at_level(logging.INFO, "roost"):
            for db in databases:
                db.execute("INSERT INTO t VALUES (3)")
                assert db.execute("SELECT n FROM t").rows == [(1,), (2,), (3,)]
        assert sum(" failed: " in message for message in caplog.messages) <= 1
