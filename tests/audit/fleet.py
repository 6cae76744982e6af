"""A test bucket and real nodes on loopback, and the switches that break them."""

import asyncio
import contextlib
import ctypes
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from wire import Http, bearer

NODES = 5
BUCKET_FLAGS = """--latency=cloud --stall-fraction=0.002 --lost-reply-fraction=0.01
    --late-write-fraction=0.01 --conflict-fraction=0.01""".split()
# Caches so small that checkpoints, layers, merges and the disk are all in constant use.
NODE_FLAGS = "--threads=2 --cache-mb=24 --disk-mb=32".split()
PR_SET_PDEATHSIG = 1
LAST_LINES = 20
# Below those that the kernel gives to outgoing connections. Each fleet has addresses of its own.
PORTS = itertools.count(9300)


def die_with_parent():
    """However that ends."""
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


@contextlib.contextmanager
def run_folders(out):
    """Empties `out`, which is for a run's record and logs, and yields a folder for its data that goes when it ends."""
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir(parents=True)
    with tempfile.TemporaryDirectory(prefix="roost-audit-") as data:
        yield Path(data)


def credentials(caller):
    chosen_format = {name: value for name, value in os.environ.items() if name == "ROOST_TEST_FORMAT"}
    return {"AWS_ACCESS_KEY_ID": caller, "AWS_SECRET_ACCESS_KEY": "unused", "NO_COLOR": "1", **chosen_format}


def spawn(command, log, **options):
    """In a session of its own. In ours it would get SIGHUP, were it frozen when the shell that started us ended."""
    with open(log, "ab") as out:
        return subprocess.Popen(
            command, stdout=out, stderr=out, preexec_fn=die_with_parent, start_new_session=True, **options
        )


def new_ports(count: int) -> list[int]:
    return list(itertools.islice(PORTS, count))


async def until(condition, limit_s):
    deadline = time.monotonic() + limit_s
    while not await condition():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.05)
    return True


class Node:
    """Peers reach it through a proxy of ours, which tells them apart by their addresses."""

    def __init__(self, fleet, index):
        self.fleet, self.name, self.host = fleet, f"n{index}", f"{fleet.subnet}.{index + 2}"
        self.port, self.peer_port, self.proxy_port = new_ports(3)
        self.http = Http(self.host, self.port, bearer(fleet.admin))
        self.disk = fleet.data / self.name
        self.process = self.proxy = None
        self.cut_from, self.links = set(), set()
        self.bucket, self.environment = "audit", credentials(self.name)

    async def start(self):
        fleet = self.fleet
        command = [fleet.binaries / "roost", "serve", f"--bucket=s3://{self.bucket}", *fleet.node_flags]
        command += [f"--endpoint={fleet.endpoint}", f"--name={self.name}"]
        command += [f"--listen={self.host}:{self.port}", f"--peer-listen={self.host}:{self.peer_port}"]
        command += [f"--advertise={self.host}:{self.proxy_port}", f"--data={self.disk}"]
        command += [f"--keys={fleet.data / 'ours.pub'}"]
        self.process = spawn(command, fleet.logs / f"{self.name}.log", env=self.environment)
        await self.admit_peers()

    async def admit_peers(self):
        self.proxy = self.proxy or await asyncio.start_server(self.relay, self.host, self.proxy_port)

    def refuse_peers(self):
        """To them it is as if the process had ended."""
        self.proxy.close()
        self.proxy = None
        for link in self.links:
            link.transport.abort()

    async def stop(self, how=signal.SIGKILL, refuse=True):
        """Returns the exit status. With `refuse`, peers find its port closed afterwards."""
        process = self.process
        process.send_signal(how)
        status = await asyncio.to_thread(process.wait)
        self.process = None
        if refuse:
            self.proxy.close()
            self.proxy = None
        return status

    async def freeze(self):
        self.process.send_signal(signal.SIGSTOP)
        await asyncio.to_thread(os.waitid, os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def thaw(self):
        self.process.send_signal(signal.SIGCONT)

    def last_words(self):
        """For a process that has ended unbidden. A negative status is the signal that ended it."""
        lines = (self.fleet.logs / f"{self.name}.log").read_text(errors="replace").splitlines()
        return "\n    ".join([f"{self.name} has ended with status {self.process.returncode}:", *lines[-LAST_LINES:]])

    def wipe(self):
        shutil.rmtree(self.disk)

    async def is_ready(self):
        return (await self.http.send("GET", "/ready", timeout=1))[0] == 200

    async def relay(self, reader, writer):
        """Across a cut, bytes wait as they would in TCP, and arrive when it heals."""
        caller = self.fleet.by_host[writer.get_extra_info("peername")[0]]

        async def passable():
            while caller in self.cut_from or self in caller.cut_from:
                await asyncio.sleep(0.05)

        async def pump(source, sink):
            with contextlib.suppress(OSError), contextlib.closing(sink):
                while data := await source.read(1 << 18):
                    await passable()
                    sink.write(data)
                    await sink.drain()
                await passable()

        self.links.add(writer)
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            await passable()
            inner_reader, inner_writer = await asyncio.open_connection(self.host, self.peer_port)
            await asyncio.gather(pump(reader, inner_writer), pump(inner_reader, writer))
        self.links.remove(writer)


class Fleet:
    def __init__(self, binaries, data, logs, size=NODES, node=Node, node_flags=NODE_FLAGS, bucket_flags=BUCKET_FLAGS):
        self.binaries, self.data, self.logs = binaries, data, logs
        self.node_flags, self.bucket_flags = node_flags, bucket_flags
        # Addresses of its own, so that a port is still free when its node comes back.
        self.subnet = f"127.{100 + os.getpid() // 250 % 100}.{os.getpid() % 250}"
        for key in ("ours", "theirs"):
            self.roost("token", "keygen", f"--key={key}.key", f"--keys={key}.pub")
        self.admin = self.token("--admin")
        self.nodes = [node(self, index) for index in range(size)]
        self.by_host = {node.host: node for node in self.nodes}
        (self.bucket_port,) = new_ports(1)
        self.endpoint = f"http://{self.subnet}.1:{self.bucket_port}"
        self.bucket_http, self.bucket = Http(f"{self.subnet}.1", self.bucket_port), None

    def roost(self, *args):
        return subprocess.check_output([self.binaries.resolve() / "roost", *args], cwd=self.data, env={}, text=True)

    def token(self, *flags, key="ours"):
        return self.roost("token", "create", f"--key={key}.key", *flags).strip()

    async def read_bucket(self, *args):
        """Runs a command that needs no node. Returns its exit status and what it printed."""
        command = await asyncio.create_subprocess_exec(
            self.binaries / "roost", *args, "--bucket=s3://audit", f"--endpoint={self.endpoint}",
            env=credentials("reader"), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, preexec_fn=die_with_parent,
        )
        output, _ = await command.communicate()
        return command.returncode, output.decode()

    async def start(self):
        command = [self.binaries / "roost-lab", "bucket", f"--listen={self.subnet}.1:{self.bucket_port}"]
        command += [f"--data={self.data / 'bucket'}", *self.bucket_flags]
        self.bucket = spawn(command, self.logs / "bucket.log")

        async def bucket_answers():
            return (await self.bucket_http.send("POST", "/_control", b'"stats"'))[0] == 200

        assert await until(bucket_answers, 30), "the bucket did not start"
        for node in self.nodes:
            await node.start()
        assert await until(self.is_ready, 60), "the fleet did not start"

    async def is_ready(self):
        return all(await asyncio.gather(*(node.is_ready() for node in self.nodes)))

    async def control(self, command):
        status, _, reply = await self.bucket_http.send("POST", "/_control", json.dumps(command).encode())
        assert status == 200, (command, status, reply)
        return json.loads(reply)

    async def inject(self, fault, node=None):
        callers = {"one": node.name} if node else "all"
        return await self.control({"inject": {"callers": callers, "fault": fault}})

    def processes(self):
        return filter(None, [self.bucket, *(node.process for node in self.nodes)])

    def cpu_waits(self):
        """The seconds that each thread has spent ready to run, and not running."""
        waits = {}
        for process in self.processes():
            with contextlib.suppress(OSError):
                for thread in os.scandir(f"/proc/{process.pid}/task"):
                    with open(f"{thread.path}/schedstat") as file:
                        waits[thread.name] = int(file.read().split()[1]) / 1e9
        return waits

    def close(self):
        for process in self.processes():
            process.kill()
            process.wait()


async def watch_machine(fleet, log):
    """Evidence for telling a starved run from a slow fleet. No check looks at it."""
    waits = {}
    while True:
        due = log.now() + 1
        await asyncio.sleep(1)
        late, before, waits = log.now() - due, waits, fleet.cpu_waits()
        waited = max((waits[thread] - before.get(thread, 0) for thread in waits), default=0)
        log.add("machine", at=log.now(), load=os.getloadavg()[0], audit_late=late, waited=waited)
