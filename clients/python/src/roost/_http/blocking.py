"""HTTP for threads."""

import contextlib
import os
import ssl
import sys
from collections import defaultdict

import httpx

from .._plan import CHUNK_BYTES, Breakdown, FilePath, NoReply, Reply, Send
from .common import CONNECT_S, IDLE_S, WRITE_S, spell_ends, trust


class BlockingHttp:
    """Lends each request an `httpx.Client` of its own.

    One shared client would look at all of its connections for every request, under one lock.
    """

    def __init__(self, ca: FilePath | None) -> None:
        self._trust = trust(ca)
        # By process id, since processes that shared a connection would take each other's replies.
        # A parent's are kept, because closing one could disturb the parent.
        self._idle: defaultdict[int, list[httpx.Client]] = defaultdict(list)

    def send(self, send: Send) -> Reply | NoReply:
        idle = self._idle[os.getpid()]
        try:
            client = idle.pop()
        except IndexError:
            client = httpx.Client(verify=self._trust, limits=httpx.Limits(keepalive_expiry=IDLE_S))
        handled = sys.exception()
        try:
            return _exchange(client, send)
        except (httpx.RequestError, TimeoutError) as error:
            return NoReply(_breakdown(error, handled), error)
        finally:
            idle.append(client)

    def close(self) -> None:
        idle = self._idle[os.getpid()]
        with contextlib.suppress(IndexError):
            while True:
                idle.pop().close()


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
