"""The one way to retry: the same key and the same bytes, node after node, until a deadline."""

import enum
import logging
import os
import random
import re
import ssl
import time
import uuid
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import BinaryIO

import httpx

from . import _routes as routes
from ._errors import REFUSALS, NotExecuted, OutcomeUnknown, Rejected
from ._plan import CHUNK_BYTES, Plan, Send, Sleep, Token

log = logging.getLogger("roost")

DEFAULT_DEADLINE_S = 60.0
# A key is remembered for ten minutes. The other half is slack, for a repeat that is slow to arrive.
MAX_DEADLINE_S = 300.0
# No node is to take a copy later than this after the call began, however long a proxy has held it.
LAST_ARRIVAL_S = 480
CONNECT_S = 2.0
# A frozen node never answers. A repeat is safe, so we soon try another, and wait longer each time.
FIRST_PATIENCE_S = 5.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.1, 2.0
KEY_STAMP = re.compile(r"after-[0-9a-f]{8}-")


@dataclass(frozen=True)
class Call:
    """A request, apart from the node that it goes to."""

    method: str
    path: str
    body: bytes | BinaryIO = b""
    database: str | None = None
    """Set if the call is best sent to that database's home."""
    sink: BinaryIO | None = None
    strict: bool = False
    answers: tuple[str, ...] = ()
    """The codes that are as good as a 200, because they bind the key too."""
    patience_s: float = FIRST_PATIENCE_S
    deadline_s: float = MAX_DEADLINE_S
    """Counts only if it is sooner than the client's."""
    is_bulk: bool = False
    """An attempt that is under way may outlast the deadline."""
    key: str | None = None
    """The idempotency key, if several clients may send this call and it must apply only once."""


class Verdict(enum.Enum):
    """What a failed attempt says about that attempt, and no earlier one."""

    UNREACHED = enum.auto()
    UNTRUSTED = enum.auto()
    BUSY = enum.auto()
    REJECTED = enum.auto()
    IN_DOUBT = enum.auto()


@dataclass(frozen=True)
class Failure:
    verdict: Verdict
    code: str
    message: str
    retry_after_s: float = 0.0


class Deadline:
    def __init__(self, seconds: float) -> None:
        self._steady_end = time.monotonic() + seconds
        self._wall_end = time.time() + seconds

    def left_s(self) -> float:
        # The steady clock stops while a machine is suspended, but a key goes on ageing.
        return min(self._steady_end - time.monotonic(), self._wall_end - time.time())


class Fleet:
    """The nodes that a client knows. It keeps to one of them until that one fails.

    A direct client first tries the database's home, once it knows that.
    """

    def __init__(
        self, urls: str | Sequence[str], token: Token | None, deadline_s: float, direct: bool
    ) -> None:
        self._urls = [_node_url(url) for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._urls:
            raise ValueError("give the URL of at least one node")
        if not 0 < deadline_s <= MAX_DEADLINE_S:
            raise ValueError(f"the deadline must be over 0 and at most {MAX_DEADLINE_S:g} seconds")
        self._token = token
        self._deadline_s = deadline_s
        self._preferred = random.randrange(len(self._urls))
        self._direct = direct
        self._routes = routes.Routes(len(self._urls))

    def call(self, call: Call) -> Plan[httpx.Response]:
        deadline = Deadline(min(self._deadline_s, call.deadline_s))
        key = call.key or uuid.uuid4().hex
        node, patience_s, pause_s = self._first_node(call), call.patience_s, FIRST_PAUSE_S
        attempts, in_doubt = 0, False
        dating = {"Roost-Not-After": str(int(time.time()) + LAST_ARRIVAL_S)}
        while True:
            wait_s = patience_s if call.is_bulk else max(0.001, min(patience_s, deadline.left_s()))
            headers = {"Idempotency-Key": key, **dating}
            outcome = yield self._send(call, node, headers, wait_s, deadline if in_doubt else None)
            failure = _judge(outcome)
            if failure is None or failure.code in call.answers:
                assert isinstance(outcome, httpx.Response)
                if call.database and (route := outcome.headers.get(routes.HEADER)):
                    self._routes.handle_reply(call.database, node, route)
                return outcome
            if failure.code == "REPLY_DELETED":
                raise OutcomeUnknown(failure.code, failure.message)
            # A proxy that passes a file on only when it has all of it can make the first copy late.
            may_go_on = deadline.left_s() > 0 or (call.is_bulk and not in_doubt)
            if failure.code == "TOO_LATE" and dating and may_go_on:
                log.info("the request was late by the clock of %s", self._urls[node])
                dating = {}
                continue
            stamp = KEY_STAMP.search(failure.message) if failure.code == "KEYS_LOST" else None
            # The node cannot tell a repeat from a new request, but we know that no copy has run.
            if stamp and not in_doubt and not key.startswith(stamp[0]):
                key = stamp[0] + uuid.uuid4().hex
                continue

            attempts += 1
            # A damaged database cannot say whether a proxy's earlier copy has applied.
            is_unknown = failure.verdict is Verdict.IN_DOUBT or failure.code == "DAMAGED"
            in_doubt |= is_unknown and call.method != "GET"
            ends_round = attempts % len(self._urls) == 0
            message = f"{failure.message} (from {self._urls[node]}, attempt {attempts})"
            if failure.verdict is Verdict.REJECTED or (
                failure.verdict is Verdict.UNTRUSTED and ends_round
            ):
                # A refusal of this copy, say for a token that has just expired, undoes no other.
                refusal = REFUSALS.get(failure.code, Rejected)
                raise (OutcomeUnknown if in_doubt else refusal)(failure.code, message)

            log.info("%s %s failed: %s: %s", call.method, call.path, failure.code, message)
            self._routes.handle_failure(node)
            node = self._preferred = (node + 1) % len(self._urls)
            if isinstance(outcome, httpx.ReadTimeout):
                patience_s *= 2
            sleep_s = failure.retry_after_s
            if ends_round:
                sleep_s, pause_s = max(sleep_s, pause_s), min(2 * pause_s, LONGEST_PAUSE_S)
            sleep_s *= random.uniform(1, 1.5)
            if 0 < sleep_s < deadline.left_s():
                yield Sleep(sleep_s)
                sleep_s = 0
            if sleep_s >= deadline.left_s():
                refusal = REFUSALS.get(failure.code, NotExecuted)
                raise (OutcomeUnknown if in_doubt else refusal)(failure.code, message)

    def _first_node(self, call: Call) -> int:
        home = self._routes.node_for(call.database) if call.database else None
        return self._preferred if home is None else home

    def _send(
        self,
        call: Call,
        node: int,
        headers: dict[str, str],
        wait_s: float,
        repeat_by: Deadline | None,
    ) -> Send:
        if self._token is not None:
            token = self._token() if callable(self._token) else self._token
            headers["Authorization"] = f"Bearer {_token_text(token)}"
        if call.strict:
            headers["Roost-Read"] = "strict"
        if self._direct:
            headers[routes.HEADER] = "wanted"
        if call.sink is not None:
            call.sink.seek(0)
            call.sink.truncate()
        body: bytes | Iterator[bytes]
        if isinstance(call.body, bytes):
            body = call.body
        else:
            headers["Content-Length"] = str(os.fstat(call.body.fileno()).st_size)
            body = _chunks(call.body, repeat_by)
        # Only the wait for a reply may be very long; a node that takes no bytes is not working.
        timeout = httpx.Timeout(min(wait_s, 60), connect=min(wait_s, CONNECT_S), read=wait_s)
        return Send(call.method, self._urls[node] + call.path, headers, body, timeout, call.sink)


def _node_url(text: str) -> str:
    url = httpx.URL(text)
    if url.scheme not in ("http", "https") or not url.host or "/db/" in url.path:
        raise ValueError(f"{text!r} is not a node's URL, such as http://127.0.0.1:8080")
    return text.rstrip("/")


def _token_text(token: str) -> str:
    token = token.strip()
    # Otherwise httpx would fail as if the network had, and quote the token in its message.
    if not (token and token.isascii() and token.isprintable()):
        raise ValueError("the token is empty or malformed; `roost token create` makes one")
    return token


def _chunks(file: BinaryIO, repeat_by: Deadline | None) -> Iterator[bytes]:
    file.seek(0)
    while chunk := file.read(CHUNK_BYTES):
        if repeat_by is not None and repeat_by.left_s() <= 0:
            raise httpx.WriteTimeout("the file could not be sent again before the deadline")
        yield chunk


def _judge(outcome: httpx.Response | httpx.RequestError) -> Failure | None:
    if isinstance(outcome, httpx.RequestError):
        message = str(outcome) or type(outcome).__name__
        if _is_untrusted(outcome):
            advice = "for a private authority, pass ca="
            return Failure(Verdict.UNTRUSTED, "UNTRUSTED", f"{message}; {advice}")
        if isinstance(outcome, httpx.ConnectError | httpx.ConnectTimeout | httpx.PoolTimeout):
            return Failure(Verdict.UNREACHED, "UNREACHABLE", message)
        return Failure(Verdict.IN_DOUBT, "NO_REPLY", message)

    status = outcome.status_code
    if status == 200:
        return None
    try:
        problem = outcome.json()
        code, message = str(problem["code"]), str(problem["message"])
    except (ValueError, KeyError, TypeError):
        code, message = f"HTTP_{status}", "this reply is not Roost's"
    if code in ("RETRY", "BODY_INCOMPLETE") or status == 429:
        after = outcome.headers.get("Retry-After", "")
        return Failure(Verdict.BUSY, code, message, int(after) if after.isdecimal() else 0)
    # A proxy's 408, 502 or 503 says nothing of what the node behind it did.
    is_refusal = (300 <= status < 500 and status != 408) or code == "DAMAGED"
    return Failure(Verdict.REJECTED if is_refusal else Verdict.IN_DOUBT, code, message)


def _is_untrusted(error: BaseException | None) -> bool:
    while error is not None and not isinstance(error, ssl.SSLCertVerificationError):
        error = error.__cause__ or error.__context__
    return error is not None
