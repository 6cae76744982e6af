"""Thousands of clients at once, each on an HTTP/1.1 connection of its own."""
import asyncio, json, resource

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


async def send(port: int, method: str, path: str, body: bytes = b"", headers: dict[str, str] = {}) -> tuple[int, dict]:
    """The status and the JSON of the reply. The status is 0 if the connection was cut."""
    lines = "".join(f"{name}: {value}\r\n" for name, value in {"Host": f"127.0.0.1:{port}", "Content-Length": len(body), **headers}.items())
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    try:
        writer.write(f"{method} {path} HTTP/1.1\r\n{lines}Connection: close\r\n\r\n".encode() + body)
        head, _, reply = (await reader.read()).partition(b"\r\n\r\n")
        return (int(head.split()[1]), json.loads(reply)) if head else (0, {})
    except ConnectionError:
        return 0, {}
    finally:
        writer.transport.abort()


async def sql(port: int, db: str, *statements: str, headers: dict[str, str] = {}) -> int:
    """The status of a pipeline."""
    requests = [{"type": "execute", "stmt": {"sql": statement}} for statement in statements] + [{"type": "close"}]
    return (await send(port, "POST", f"/db/{db}/v3/pipeline", json.dumps({"requests": requests}).encode(), headers))[0]


async def create(port: int, names: list[str], *statements: str, headers: dict[str, str] = {}) -> None:
    """Runs the statements on each database, a hundred at a time, and again after a 429."""
    async def work(part: list[str]) -> None:
        for name in part:
            while (status := await sql(port, name, *statements, headers=headers)) != 200:
                assert status == 429, status
    await asyncio.gather(*(work(names[first::100]) for first in range(100)))
