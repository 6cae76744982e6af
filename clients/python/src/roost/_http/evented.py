"""HTTP for asyncio."""

import asyncio
import functools
import os
import urllib.parse
import urllib.request
from collections.abc import AsyncGenerator, AsyncIterator
from typing import Any

import aiohttp
from aiohttp.connector import Connection

from .._plan import CHUNK_BYTES, Breakdown, FilePath, NoReply, Reply, Send
from .common import CONNECT_S, IDLE_S, WRITE_S, connection_limit, spell_ends, trust
from .queue import CallQueue

# A socket takes this much without waiting for the node.
_SMALL_BODY_BYTES = 64 << 10

_Held = tuple[aiohttp.ClientSession, AsyncGenerator[aiohttp.ClientSession, None], CallQueue]


class EventedHttp:
    def __init__(self, ca: FilePath | None) -> None:
        self._trust = trust(ca)
        # A session's connections belong to one process and one event loop.
        self._sessions: dict[tuple[int, asyncio.AbstractEventLoop], _Held] = {}
        self._proxy_for = functools.cache(_proxy_for)

    async def queue(self) -> CallQueue:
        return (await self._held())[2]

    async def send(self, send: Send) -> Reply | NoReply:
        session = (await self._held())[0]
        try:
            if isinstance(send.body, bytes) and len(send.body) <= _SMALL_BODY_BYTES:
                return await self._exchange(session, send, send.body or None)
            return await self._upload(session, send)
        except _NotToBeRepeated as wrapped:
            return NoReply(_breakdown(wrapped.error), wrapped.error)
        except (aiohttp.ClientError, TimeoutError) as error:
            return NoReply(_breakdown(error), error)

    async def close(self) -> None:
        if held := self._sessions.get((os.getpid(), asyncio.get_running_loop())):
            await held[1].aclose()

    async def _held(self) -> _Held:
        place = os.getpid(), asyncio.get_running_loop()
        if place not in self._sessions:
            holder = self._hold_session(place)
            self._sessions[place] = await anext(holder), holder, CallQueue()
        return self._sessions[place]

    async def _hold_session(
        self, place: tuple[int, asyncio.AbstractEventLoop]
    ) -> AsyncGenerator[aiohttp.ClientSession, None]:
        """An event loop closes its generators as it ends, and with them a forgotten session."""
        connector = _Connector(ssl=self._trust, limit=connection_limit(), keepalive_timeout=IDLE_S)
        async with aiohttp.ClientSession(
            connector=connector,
            response_class=_Response,
            cookie_jar=aiohttp.DummyCookieJar(),
            read_bufsize=CHUNK_BYTES,
        ) as session:
            try:
                yield session
            finally:
                del self._sessions[place]

    async def _upload(self, session: aiohttp.ClientSession, send: Send) -> Reply:
        """aiohttp would wait for ever for a node to take a body, so each chunk has a time limit."""

        async def watched() -> AsyncIterator[bytes]:
            async for chunk in _chunks(send):
                limit.reschedule(asyncio.get_running_loop().time() + min(send.wait_s, WRITE_S))
                yield chunk
            limit.reschedule(None)

        if isinstance(send.body, bytes):
            send.headers["Content-Length"] = str(len(send.body))
        async with asyncio.timeout(None) as limit:
            return await self._exchange(session, send, watched())

    async def _exchange(
        self, session: aiohttp.ClientSession, send: Send, body: bytes | AsyncIterator[bytes] | None
    ) -> Reply:
        url = send.node + send.path
        async with session.request(
            send.method,
            url,
            headers=send.headers,
            data=body,
            timeout=_timeout(send.wait_s),
            allow_redirects=False,
            proxy=self._proxy_for(send.node),
            middlewares=None if send.method == "POST" else (_send_once,),
        ) as response:
            assert isinstance(response, _Response)
            status = response.status
            ends = None if status == 200 else response.ends()
            if send.sink is None or status != 200:
                return Reply(url, status, response.headers, await response.read(), ends)
            async for chunk in response.content.iter_chunked(CHUNK_BYTES):
                await asyncio.to_thread(send.sink.write, chunk)
            return Reply(url, status, response.headers, b"", ends)


class _Connector(aiohttp.TCPConnector):
    """Counts idle connections towards its limit, where aiohttp counts only those in use."""

    async def _create_connection(self, *args: Any, **options: Any) -> Any:
        pools = self._conns.values()
        if any(pools) and len(self._acquired) + sum(map(len, pools)) > self.limit:
            idle, _ = max(pools, key=len).popleft()
            if idle.transport is not None:
                idle.transport.abort()
            # The event loop frees the descriptor on its next turn.
            await asyncio.sleep(0)
        return await super()._create_connection(*args, **options)


class _Response(aiohttp.ClientResponse):
    """Remembers its socket's addresses, since that may be closed before its caller sees it."""

    _addresses: tuple[Any, Any] = None, None

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        # A TLS transport that has closed can no longer be asked.
        if (transport := connection.transport) and not transport.is_closing():
            about = transport.get_extra_info
            self._addresses = about("sockname"), about("peername")
        return await super().start(connection)

    def ends(self) -> str | None:
        return spell_ends(*self._addresses)


class _NotToBeRepeated(Exception):
    def __init__(self, error: aiohttp.ClientError) -> None:
        self.error = error


async def _send_once(
    request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp repeats a PUT or a DELETE whose connection broke, which would hide the first copy."""
    try:
        return await handler(request)
    except aiohttp.ClientError as error:
        raise _NotToBeRepeated(error) from error


async def _chunks(send: Send) -> AsyncIterator[bytes]:
    if isinstance(send.body, bytes):
        for start in range(0, len(send.body), CHUNK_BYTES):
            yield send.body[start : start + CHUNK_BYTES]
    else:
        while chunk := await asyncio.to_thread(next, send.body, b""):
            yield chunk


@functools.lru_cache(maxsize=16)
def _timeout(wait_s: float) -> aiohttp.ClientTimeout:
    return aiohttp.ClientTimeout(
        connect=min(wait_s, WRITE_S), sock_connect=min(wait_s, CONNECT_S), sock_read=wait_s
    )


def _proxy_for(node: str) -> str | None:
    """From `HTTPS_PROXY` and its kin. aiohttp would read them for each request, on a thread."""
    url, proxies = urllib.parse.urlsplit(node), urllib.request.getproxies()
    proxy = proxies.get(url.scheme, proxies.get("all"))
    if proxy is None or urllib.request.proxy_bypass(url.netloc):
        return None
    return proxy if "://" in proxy else f"http://{proxy}"


def _breakdown(error: Exception) -> Breakdown:
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        return Breakdown.UNTRUSTED
    if isinstance(error, aiohttp.ClientConnectorError | aiohttp.ConnectionTimeoutError):
        return Breakdown.UNREACHED
    return Breakdown.SILENT if isinstance(error, TimeoutError) else Breakdown.BROKEN
