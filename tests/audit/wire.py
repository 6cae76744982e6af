"""Just enough HTTP/1.1 and Hrana, with no retries or other opinions of its own."""

import asyncio
import base64
import hashlib
import json

NOT_SENT = "not sent"
NO_REPLY = "no reply"


def digest(data):
    return hashlib.blake2b(data, digest_size=8).hexdigest()


class Http:
    """Keeps connections for reuse. Giving up on a request closes its connection."""

    IDLE_KEPT = 64

    def __init__(self, host, port, headers=()):
        self.address, self.idle, self.headers = (host, port), [], dict(headers)

    async def send(self, method, path, body=b"", headers=(), timeout=30, dawdle_s=0):
        """Returns (status, headers, body). The status is NOT_SENT or NO_REPLY if there is no whole reply."""
        head = [f"{method} {path} HTTP/1.1", "host: audit", f"content-length: {len(body)}"]
        head += [f"{name}: {value}" for name, value in (self.headers | dict(headers)).items() if value]
        writer, fields = None, {}
        try:
            async with asyncio.timeout(timeout):
                reader, writer = await self.connection()
                writer.write("\r\n".join(head).encode() + b"\r\n\r\n" + body)
                lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                fields = dict(line.lower().split(": ", 1) for line in lines[1:])
                if dawdle_s:
                    await asyncio.sleep(dawdle_s)
                reply = await reader.readexactly(int(fields["content-length"]))
            if fields.get("connection") != "close" and len(self.idle) < self.IDLE_KEPT:
                self.idle.append((reader, writer))
                writer = None
            return int(lines[0].split()[1]), fields, reply
        except (OSError, asyncio.IncompleteReadError):
            return NO_REPLY if writer else NOT_SENT, fields, b""
        finally:
            if writer:
                writer.transport.abort()

    async def connection(self):
        while self.idle:
            reader, writer = self.idle.pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        return await asyncio.open_connection(*self.address)


def bearer(token):
    return {"authorization": token and f"Bearer {token}"}


def statement(sql, *args):
    def encode(arg):
        if isinstance(arg, bytes):
            return {"type": "blob", "base64": base64.b64encode(arg).decode()}
        return {"type": "integer" if isinstance(arg, int) else "text", "value": str(arg)}

    return {"sql": sql, "args": [encode(arg) for arg in args]}


def encode(form, statements, baton, close):
    """Returns (path, body). A "batch" or a "cursor" runs each step only if the one before succeeded."""
    steps = [
        {"stmt": stmt, "condition": {"type": "ok", "step": index - 1} if index else None}
        for index, stmt in enumerate(statements)
    ]
    if form == "cursor":
        return "v3/cursor", json.dumps({"baton": baton, "batch": {"steps": steps}}).encode()
    if form == "batch":
        requests = [{"type": "batch", "batch": {"steps": steps}}]
    else:
        requests = [{"type": "execute", "stmt": stmt} for stmt in statements]
    requests += [{"type": "close"}] * close
    return "v3/pipeline", json.dumps({"baton": baton, "requests": requests}).encode()


def decode(form, count, body):
    """Returns (baton, results). Each of the `count` results is a list of rows, or an error's code."""
    results = ["SKIPPED"] * count
    if form == "cursor":
        first, *entries = map(json.loads, body.splitlines())
        for entry in entries:
            if entry["type"] == "step_begin":
                step = entry["step"]
                results[step] = []
            elif entry["type"] == "row":
                results[step].append(row(entry["row"]))
            elif entry["type"] == "step_error":
                results[entry["step"]] = entry["error"]["code"]
        return first["baton"], results
    reply = json.loads(body)
    if form == "batch":
        batch = reply["results"][0]["response"]["result"]
        pairs = zip(batch["step_results"], batch["step_errors"])
    else:
        pairs = [(r.get("response", {}).get("result"), r.get("error")) for r in reply["results"]]
    for index, (result, error) in zip(range(count), pairs):
        if error or result:
            results[index] = error["code"] if error else [row(r) for r in result["rows"]]
    return reply["baton"], results


def row(values):
    """A blob is replaced by its digest."""

    def plain(value):
        if value["type"] == "blob":
            return digest(base64.b64decode(value["base64"] + "=="))
        return int(value["value"]) if value["type"] == "integer" else value.get("value")

    return [plain(value) for value in values]
