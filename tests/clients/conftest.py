"""A real fleet for the tests: `roost dev` on free ports."""

import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

import pytest

ROOST = os.environ.get("ROOST_BIN", Path(__file__).parents[2] / "target/release/roost")


@dataclass
class Node:
    name: str
    url: str
    pid: int

    def kill(self):
        os.kill(self.pid, signal.SIGKILL)


@dataclass
class Fleet:
    nodes: list[Node]
    first_query: str
    # Where its keys are, if it has any.
    keys: str | None

    def token(self, *flags):
        return token_command(self.keys, "create", *flags) if self.keys else ""

    def get(self, node, path):
        headers = {"Authorization": f"Bearer {self.token('--admin')}"}
        with urllib.request.urlopen(urllib.request.Request(node.url + path, headers=headers)) as reply:
            return json.load(reply)

    def describe(self, database, node=None):
        return self.get(node or self.nodes[0], f"/db/{database}")

    def wait_until_met(self):
        """A database that is made before the nodes have met may change its owner soon afterwards."""
        deadline = time.monotonic() + 90
        while any(len(self.get(node, "/fleet")["nodes"]) != len(self.nodes) for node in self.nodes):
            assert time.monotonic() < deadline, "the nodes did not meet"
            time.sleep(0.02)

    def owner_and_other(self, database):
        owner = self.describe(database)["owner"]
        return sorted(self.nodes, key=lambda node: node.name != owner)[:2]


def token_command(directory, *args):
    return subprocess.check_output([ROOST, "token", *args], cwd=directory, text=True).strip()


@contextlib.contextmanager
def running_fleet(with_keys=False):
    with tempfile.TemporaryDirectory() as data:
        command = [ROOST, "dev", "--port=0", "--data", data, "--exit-with-stdin"]
        if with_keys:
            token_command(data, "keygen")
            command += ["--keys", f"{data}/roost.pub"]
        dev = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            banner = ""
            while not banner.endswith("'\n"):
                banner += dev.stdout.readline() or pytest.fail("roost dev did not start")
            found = re.findall(r"(\w+) +(\S+) +pid (\d+)", banner)
            *nodes, _bucket = [Node(name, url, int(pid)) for name, url, pid in found]
            fleet = Fleet(nodes, banner[banner.index("curl ") :], data if with_keys else None)
            fleet.wait_until_met()
            yield fleet
        finally:
            dev.send_signal(signal.SIGINT)
            dev.wait()


@pytest.fixture(scope="session")
def fleet():
    with running_fleet() as fleet:
        yield fleet


@pytest.fixture
def own_fleet():
    """For a test that kills nodes."""
    with running_fleet() as fleet:
        yield fleet


@pytest.fixture
def own_fleet_with_keys():
    with running_fleet(with_keys=True) as fleet:
        yield fleet
