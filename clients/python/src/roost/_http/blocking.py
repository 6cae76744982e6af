"""HTTP for threads."""

import os
import ssl
import sys
import threading
from collections import defaultdict

import httpx

from .._plan import CHUNK_BYTES, Breakdown, FilePath, NoReply, Reply, Send
from .common import CONNECT_S, IDLE_S, WRITE_S, call_limit, connection_limit, spell_ends, trust


class BlockingHttp:
    """Lends each request an `httpx.Client` of its own, which has one connection.

    One shared client would look at all of its connections for every request, under one lock.
    """

    def __init__(self, ca: FilePath | None) -> None:
        self._trust = trust(ca)
        # By process id, since processes that shared a connection would take each other's replies.
        # A parent's are kept, because closing one could disturb the parent.
        self._pools: dict[int, _Pool] = {}

    def turn(self) -> threading.Semaphore:
        """Calls wait for this before their clocks start."""
        return self._pool().turns

    def send(self, send: Send) -> Reply | NoReply:
        pool = self._pool()
        client = pool.take(send.node) or httpx.Client(
            verify=self._trust, limits=httpx.Limits(keepalive_expiry=IDLE_S)
        )
        handled = sys.exception()
        try:
            return _exchange(client, send)
        except (httpx.RequestError, TimeoutError) as error:
            return NoReply(_breakdown(error, handled), error)
        finally:
            pool.put_back(send.node, client)

    def close(self) -> None:
        self._pool().close()

    def _pool(self) -> "_Pool":
        return self._pools.get(os.getpid()) or self._pools.setdefault(os.getpid(), _Pool())


class _Pool:
    """One process's connections. Idle ones count towards the limit too."""

    def __init__(self) -> None:
        self.turns = threading.Semaphore(call_limit())
        self._limit, self._count = connection_limit(), 0
        self._idle: defaultdict[str, list[httpx.Client]] = defaultdict(list)
        self._lock = threading.Lock()

    def take(self, node: str) -> httpx.Client | None:
        """None if the caller is to make one."""
        with self._lock:
            if self._idle[node]:
                return self._idle[node].pop()
            if self._count >= self._limit and (spare := max(self._idle.values(), key=len)):
                spare.pop(0).close()
            else:
                self._count += 1
            return None

    def put_back(self, node: str, client: httpx.Client) -> None:
        with self._lock:
            self._idle[node].append(client)

    def close(self) -> None:
        with self._lock:
            for idle in self._idle.values():
                while idle:
                    idle.pop().close()
                    self._count -= 1


def _exchange(client: httpx.Client, send: Send) -> Reply:
    url, wait_s = send.node + send.path, send.wait_s
    timeout = httpx.Timeout(min(wait_s, WRITE_S), connect=min(wait_s, CONNECT_S), read=wait_s)
    with client.stream(
        send.method, url, headers=send.headers, content=send.body, timeout=timeout
    ) as response:
        status = response.status_code
        ends = None if status == 200 else _ends(response)
        if send.sink is None or status != 200:
            return Reply(url, status, response.headers, response.read(), ends)
        send.sink.writelines(response.iter_bytes(CHUNK_BYTES))
        return Reply(url, status, response.headers, b"", ends)


def _ends(response: httpx.Response) -> str | None:
    about = response.extensions["network_stream"].get_extra_info
    try:
        return spell_ends(about("client_addr"), about("server_addr"))
    except OSError:  # The node has reset the connection already.
        return None


def _breakdown(error: Exception, handled: BaseException | None) -> Breakdown:
    if isinstance(error, httpx.ConnectError | httpx.ConnectTimeout):
        cause: BaseException | None = error
        # The chain goes on into whatever exception the caller was handling.
        while cause is not None and cause is not handled:
            if isinstance(cause, ssl.SSLCertVerificationError):
                return Breakdown.UNTRUSTED
            cause = cause.__cause__ or cause.__context__
        return Breakdown.UNREACHED
    return Breakdown.SILENT if isinstance(error, httpx.ReadTimeout) else Breakdown.BROKEN
