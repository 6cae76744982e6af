"""What the probes share: a fleet whose nodes keep their addresses, and a tally of what was found."""
import json, os, random, shutil, signal, subprocess, sys, time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "repro"))
from fleet import BIN, KEYS, Fleet, each, free_port, is_listening  # noqa: E402, F401

OPTIONS = dict(word.partition("=")[::2] for word in sys.argv[2:])
DICE = random.Random(int(OPTIONS.get("seed", 1)))
EXPRESS = "probe--use1-az4--x-s3"


class Rig(Fleet):
    def __init__(self, *bucket_flags: object, flags: tuple = (), bucket: str = "s3://repro") -> None:
        super().__init__(*bucket_flags)
        self.flags, self.bucket, self.peers, self.envs, self.builds = flags, bucket, {}, {}, {}
        self.endpoint = f"http://127.0.0.1:{self.bucket_port}"

    def up(self, i: int, wait: bool = True) -> None:
        if i not in self.ports:
            self.ports[i], self.peers[i] = free_port(), free_port()
        self.nodes[i] = self.spawn(f"n{i}", [
            self.builds.get(i, BIN) / "roost", "serve", "--bucket", self.bucket, "--endpoint", self.endpoint, "--name", f"n{i}",
            "--threads", 1, "--listen", f"127.0.0.1:{self.ports[i]}", "--peer-listen", f"127.0.0.1:{self.peers[i]}",
            "--data", self.dir / f"n{i}", *self.flags], {**KEYS, "AWS_ACCESS_KEY_ID": f"n{i}", **self.envs.get(i, {})})
        deadline = time.time() + 90
        while wait and self.http(i, "GET", "/ready", timeout=2)[0] != 200:
            assert time.time() < deadline and self.nodes[i].poll() is None, (self.dir / f"n{i}.log").read_text()[-600:]
            time.sleep(0.1)

    def control(self, command: object) -> bytes:
        status, reply = self.ask_bucket("POST", "/_control", json.dumps(command))
        assert status == 200, reply
        return reply

    def roost(self, *words: object) -> subprocess.CompletedProcess:
        return subprocess.run([BIN / "roost", *map(str, words)], cwd=self.dir, env=KEYS, capture_output=True, text=True, timeout=300)

    def on_bucket(self, *words: object, bucket: str | None = None) -> subprocess.CompletedProcess:
        return self.roost(*words, "--bucket", bucket or self.bucket, "--endpoint", self.endpoint)

    def strike(self, kind: str, i: int, seconds: float) -> None:
        """Plays one fault to its end."""
        if kind in ("kill", "drain"):
            self.nodes[i].send_signal(signal.SIGKILL if kind == "kill" else signal.SIGTERM)
            self.nodes[i].wait()
            shutil.rmtree(self.dir / f"n{i}", ignore_errors=True)
            time.sleep(seconds / 3)
            self.up(i, wait=False)
        elif kind == "pause":
            self.nodes[i].send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            self.nodes[i].send_signal(signal.SIGCONT)
        else:
            self.control({"inject": {"callers": {"one": f"n{i}"} if kind == "cut" else "all", "fault": kind}})
            time.sleep(seconds)
            self.control("lift_all")

    def keep_logs(self) -> None:
        if folder := OPTIONS.get("logs"):
            os.makedirs(folder, exist_ok=True)
            for log in self.dir.glob("*.log"):
                shutil.copy(log, folder)


def report(found: list[tuple]) -> None:
    """Prints a few finds of each kind, and exits."""
    shown = Counter()
    for kind, *detail in found:
        shown[kind] += 1
        if shown[kind] <= int(OPTIONS.get("show", 4)):
            print("FOUND", kind, str(detail)[:700])
    print("found:", dict(shown))
    sys.exit(bool(found))
