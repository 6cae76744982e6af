"""Whoever can read the bucket has the fleet's secret, and nodes accept that alone as proof of a peer.

During a rolling upgrade they must, since a node of an earlier release has nothing else. This plays such an upgrade, a step back
and the step forward again, with requests through every node. Nodes must then stop accepting the secret alone, with no command.
`a_peer_is_answered_only_once_it_has_written_to_the_bucket` shows what they refuse from then on.

The first upgraded node has a wrong `--retain 0`, which must destroy no history meanwhile. Needs $ROOST_OLD: the binaries of f8073616.
"""
import os, time
from pathlib import Path
from fleet import BIN, Fleet, verdict

OLD, NAMES, SHUT = Path(os.environ["ROOST_OLD"]).resolve(), [f"db{k}" for k in range(12)], "every peer must prove a key of its own"


class Mixed(Fleet):
    build, rounds = BIN, 0

    def spawn(self, name, command, env):
        return super().spawn(name, [self.build / command[0], *command[1:]], env)

    def deploy(self, i, build, *flags):
        if i in self.nodes:
            self.nodes[i].terminate()
            self.nodes[i].wait()
        self.build = build
        self.start(i, *flags)
        for node in self.nodes:
            self.rounds += 1
            for name in NAMES:
                answer = self.sql(node, name, "CREATE TABLE IF NOT EXISTS t(x)", "INSERT INTO t VALUES (1)", "SELECT count(*) FROM t")
                assert answer == (200, [[], [], [[str(self.rounds)]]]), (node, name, answer)

    def is_shut(self, times):
        deadline = time.monotonic() + 90
        while (self.dir / "n0.log").read_text().count(SHUT) < times:
            if time.monotonic() > deadline:
                return False
            time.sleep(0.5)
        return True


fleet = Mixed()
fleet.deploy(0, OLD)
fleet.deploy(1, OLD)
fleet.deploy(0, BIN, "--retain", "0")
fleet.kill(1)
assert all(fleet.sql(0, name, "CREATE TABLE u(x)")[0] == 200 for name in NAMES)
fleet.deploy(1, BIN)
if not fleet.is_shut(1):
    verdict(False, "after the upgrade, nodes still accept the secret alone")
fleet.deploy(1, OLD)
fleet.deploy(1, BIN)
lost = [name for name in NAMES if fleet.http(0, "GET", f"/db/{name}/file?txid=2")[0] != 200]
is_shut = fleet.is_shut(2)
verdict(is_shut and not lost, f"after a step back and forward the way in is shut: {is_shut}; these lost their history: {lost}")
