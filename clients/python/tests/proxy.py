"""A proxy to a real node, which records requests and spoils them to order.

It only passes on a client's question for the time.
"""

import contextlib
import json
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx


@dataclass(frozen=True)
class Fault:
    forwards: bool = False
    status: int | None = None
    """What to answer. With none, the connection is closed."""
    code: str | None = None
    sends_half: bool = False
    message: str = "spoilt"
    states_length: bool = True
    passes_our_headers: bool = False
    """Only where it states no length."""
    passes_for_a_node: bool = False
    """Its refusal looks like one that no proxy has carried."""


LOST_REQUEST = Fault()
LOST_REPLY = Fault(forwards=True)
HALF_A_REPLY = Fault(forwards=True, sends_half=True)
UNKNOWN = Fault(forwards=True, status=504, code="OUTCOME_UNKNOWN")
BAD_GATEWAY = Fault(forwards=True, status=503)
PROXY_TIMEOUT = Fault(forwards=True, status=408)
RETRY = Fault(status=503, code="RETRY")
OVERLOADED = Fault(status=429, code="OVERLOADED")
EXPIRED = Fault(status=401, code="TOKEN_EXPIRED")
FORBIDDEN = Fault(status=403, code="FORBIDDEN")
KEYS_LOST = Fault(status=409, code="KEYS_LOST", message="begins with after-0123abcd- and so on")


@dataclass(frozen=True)
class Seen:
    headers: httpx.Headers
    body: bytes


@dataclass
class Proxy:
    url: str = ""
    faults: list[Fault] = field(default_factory=list)
    """One for each of the next requests."""
    seen: list[Seen] = field(default_factory=list)
    after_each: Callable[[], object] = lambda: None
    """Runs when a request has taken effect, and so sees what its sender's death would leave."""


@contextlib.contextmanager
def proxy_to(node: str) -> Iterator[Proxy]:
    proxy = Proxy()

    class Handler(BaseHTTPRequestHandler):
        def handle_any(self) -> None:
            headers = httpx.Headers(self.headers.items())
            body = self.rfile.read(int(headers.get("Content-Length", 0)))
            if self.path == "/health":
                return self.answer(200, http.get(node + self.path).content, whole=True)
            proxy.seen.append(Seen(headers, body))
            fault = proxy.faults.pop(0) if proxy.faults else None
            if fault is None or fault.forwards:
                reply = http.request(self.command, node + self.path, headers=headers, content=body)
                proxy.after_each()
                if fault is not None and not fault.states_length:
                    self.send_response_only(reply.status_code)
                    for name, value in reply.headers.items():
                        if fault.passes_our_headers and name.startswith("roost-"):
                            self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(reply.content[: len(reply.content) // (1 + fault.sends_half)])
                    return None
                if fault is None or fault.sends_half:
                    fence = reply.headers.get("Roost-Fence")
                    return self.answer(reply.status_code, reply.content, fault is None, fence=fence)
            if fault.status is not None:
                problem = json.dumps({"code": fault.code, "message": fault.message})
                page = problem.encode() if fault.code else b"<html>"
                self.answer(fault.status, page, whole=True, as_node=fault.passes_for_a_node)

        def answer(
            self,
            status: int,
            body: bytes,
            whole: bool,
            as_node: bool = False,
            fence: str | None = None,
        ) -> None:
            self.send_response_only(status)
            if fence:
                self.send_header("Roost-Fence", fence)
            if as_node:
                ends = f"127.0.0.1:{self.client_address[1]} 127.0.0.1:{server.server_port}"
                self.send_header("Roost-Connection", ends)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body if whole else body[: len(body) // 2])

        do_GET = do_POST = do_PUT = do_DELETE = handle_any

    with httpx.Client(timeout=60) as http, ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        proxy.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield proxy
        finally:
            server.shutdown()
