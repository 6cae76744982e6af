"""A real fleet on this machine, for tests and examples."""

import contextlib
import importlib.metadata
import os
import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass

from ._sync import Database

__all__ = ["LocalFleet", "Process", "local_fleet"]


@dataclass(frozen=True)
class Process:
    name: str
    url: str
    pid: int

    def kill(self) -> None:
        """Ends it with no warning, as a power cut would."""
        os.kill(self.pid, signal.SIGKILL)


@dataclass(frozen=True)
class LocalFleet:
    nodes: list[Process]
    bucket: Process

    @property
    def urls(self) -> list[str]:
        return [node.url for node in self.nodes]

    def owner(self, database: Database) -> Process:
        """The node that owns the database. It wakes a sleeper, and waits out a handover."""
        if description := database.describe():
            owner = description.owner or database.execute("SELECT roost_owner()").rows[0][0]
            for node in self.nodes:
                if node.name == owner:
                    return node
        raise LookupError(f"{database.name} has no owner")


@contextlib.contextmanager
def local_fleet(*flags: str) -> Iterator[LocalFleet]:
    """Runs `roost dev` with these flags, on free ports and an empty bucket.

    The command is `$ROOST_BIN`, or else the roost-server package's, or else `roost` on the path.
    """
    roost = shutil.which(os.environ.get("ROOST_BIN") or _packaged_command() or "roost")
    if roost is None:
        raise FileNotFoundError(
            "no roost command: install a release's wheel, put it on the path, or set ROOST_BIN"
        )
    with tempfile.TemporaryDirectory(prefix="roost-") as data:
        command = [roost, "dev", "--port=0", f"--data={data}", "--exit-with-stdin", *flags]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as dev:
            try:
                assert dev.stdout is not None
                yield _read_banner(dev.stdout)
            finally:
                dev.send_signal(signal.SIGINT)
                dev.wait()


def _packaged_command() -> str | None:
    """Finds the wheel's command, which is on the path only while its environment is activated."""
    try:
        files = importlib.metadata.files("roost-server") or []
    except importlib.metadata.PackageNotFoundError:
        return None
    return next((str(file.locate()) for file in files if file.name == "roost"), None)


def _read_banner(lines: Iterator[str]) -> LocalFleet:
    nodes: list[Process] = []
    for line in lines:
        if found := re.search(r"(\w+) +(\S+) +pid (\d+)", line):
            process = Process(found[1], found[2], int(found[3]))
            if process.name == "bucket":
                return LocalFleet(nodes, process)
            nodes.append(process)
    raise RuntimeError("roost dev did not start")
