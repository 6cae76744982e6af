"""Callers whose tokens do not allow what they ask for. Their victims' logs show whether anything came of it."""

import json
import time

import files
import wire
from clients import HEAD, Request, append
from migrations import MIGRATING
from sockets import Socket, ending_of

VICTIMS = MIGRATING
READS = ["read", "export"]
WRITES = ["write", "socket write", "delete", "import", "fork"]
TIMEOUT_S = 8


class Intruders:
    def __init__(self, clients):
        self.clients, token = clients, clients.fleet.token
        header, claims, _ = clients.fleet.admin.split(".")
        self.tokens = {
            "none": None,
            "another fleet's": token("--admin", key="theirs"),
            "another database's": token("--db=migrating"),
            "read-only": token("--prefix=migrating-", "--read-only"),
            "expired": token("--admin", "--expires-in=1s"),
        }
        self.tokens["altered"] = f"{header}.{claims}.{self.tokens['read-only'].split('.')[2]}"
        self.expired_by = time.monotonic() + 3

    async def intrude(self, _, rng):
        c, db, node = self.clients, rng.choice(VICTIMS), rng.choice(self.clients.fleet.nodes)
        holder = rng.choice([*self.tokens, *["read-only"] * 3])
        if holder == "expired" and time.monotonic() < self.expired_by:
            return
        deed = rng.choice(WRITES if holder == "read-only" else READS + WRITES)
        op, token = c.begin(db, "intrusion", 1), self.tokens[holder]
        outcome = await (self.by_socket(op, node, token) if deed == "socket write" else self.by_http(op, node, token, deed))
        c.record.add("intrusion", op=op["id"], node=node.name, holder=holder, deed=deed, outcome=outcome)

    async def by_http(self, op, node, token, deed):
        path, sql = f"/db/{op['db']}", Request(op, [HEAD if deed == "read" else append(op)])
        request = {
            "export": ("GET", f"{path}/file", b""),
            "delete": ("DELETE", path, b""),
            "import": ("PUT", f"{path}/file", files.make([["CREATE TABLE intruder (x)"]])),
            "fork": ("POST", f"{path}/fork", json.dumps({"to": f"migrating-{op['id']}"}).encode()),
        }.get(deed, ("POST", f"{path}/{sql.path}", sql.body))
        status, _, body = await node.http.send(*request, wire.bearer(token), TIMEOUT_S)
        if status != 200:
            return json.loads(body)["code"] if body else status
        result = wire.decode("pipeline", 1, body)[1][0] if deed == "write" else None
        return result if isinstance(result, str) else "allowed"

    async def by_socket(self, op, node, token):
        socket = Socket(node, op["db"], token)
        (answer,) = [answer async for answer in socket.stream([append(op)[1]])]
        status, code, result = await ending_of(answer, TIMEOUT_S)
        socket.task.cancel()
        return "allowed" if isinstance(result, list) else socket.refusal or result or code or status

    def start_load(self):
        c = self.clients
        for n in range(3):
            c.start(c.mix(c.rng("intruder", n), None, {self.intrude: 1}, 0.1))
