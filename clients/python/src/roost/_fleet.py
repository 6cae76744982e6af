"""The one way to retry: the same key and the same bytes, node after node, until a deadline."""

import logging
import os
import random
import re
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import BinaryIO, NamedTuple

import httpx

from . import _routes as routes
from ._errors import REFUSALS, Error, KeyedRequest, NotExecuted, OutcomeUnknown, Rejected
from ._plan import CHUNK_BYTES, Breakdown, NoReply, Plan, Reply, Send, Sleep, Token
from ._verdicts import HOLD_FOR_EVERY_COPY, Failure, Verdict, judge

log = logging.getLogger("roost")

DEFAULT_DEADLINE_S = 60.0
# A key is remembered for ten minutes. The other half is slack, for a repeat that is slow to arrive.
MAX_DEADLINE_S = 300.0
# No node is to take a copy later than this after the call began, however long a proxy has held it.
LAST_ARRIVAL_S = 480
# A frozen node never answers. A repeat is safe, so we soon try another, and wait longer each time.
FIRST_PATIENCE_S = 5.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.1, 2.0
# A retry goes to the next node with no pause only within a budget, which answers refill. When many
# calls fail at once, all back off.
PROMPT_RETRIES, PROMPT_RETRIES_PER_ANSWER = 100.0, 0.1
HEALTH = "/health"
KEY_STAMP = re.compile(r"after-[0-9a-f]{8}-")
KEYS_KEPT_MS = re.compile(r"No key of the last (\d+) ms was lost")


class Call(NamedTuple):
    """A request, apart from the node that it goes to."""

    method: str
    path: str
    body: bytes | BinaryIO = b""
    database: str | None = None
    """Set if the call is best sent to that database's home."""
    changes: str | None = None
    """The database that keeps its key, if that is not the one in its path."""
    sink: BinaryIO | None = None
    reads: str | None = None
    answers: tuple[str, ...] = ()
    """The codes that are as good as a 200, because they bind the key too."""
    patience_s: float = FIRST_PATIENCE_S
    deadline_s: float = MAX_DEADLINE_S
    """Counts only if it is sooner than the client's."""
    is_bulk: bool = False
    """An attempt that is under way may outlast the deadline."""
    may_commit: bool = True
    """False for a step inside a transaction, which commits only if we go on to ask for that."""
    headers: Mapping[str, str] = {}
    key: str | None = None
    """Set if its caller may have to ask for the reply again."""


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
        self._direct = direct and len(self._urls) > 1
        self._prompt_retries = PROMPT_RETRIES
        self._routes = routes.Routes(len(self._urls))
        self._clock_lead_s: float | None = None
        """How far a node's clock is ahead of our steady one."""

    def call(self, call: Call, settles: KeyedRequest | None = None) -> Plan[Reply]:
        """A call that `settles` another has its key and date, and is in doubt from the start."""
        deadline = Deadline(min(self._deadline_s, call.deadline_s))
        lead_s = self._clock_lead_s
        if lead_s is None and call.method != "GET" and not settles:
            lead_s = yield from self._ask_the_time(call)
            # All of a burst's first calls ask. They queue again, or would now all begin at once.
            left_s = deadline.left_s()
            yield Sleep(0)
            deadline = Deadline(left_s)
        key = settles.key if settles else call.key or new_key()
        node, patience_s, pause_s = self._first_node(call), call.patience_s, FIRST_PAUSE_S
        attempts, in_doubt, was_relayed, was_late = 0, bool(settles), False, bool(settles)
        began = time.time()
        not_after = None if lead_s is None else _last_arrival(time.monotonic() + lead_s)
        not_after = settles.not_after if settles else not_after

        def error(last: Failure, message: str, refusal: type[NotExecuted]) -> Error:
            made = _error(last, message, refusal, in_doubt, was_relayed)
            name = call.changes or call.path.removeprefix("/db/").partition("/")[0]
            if isinstance(made, OutcomeUnknown) and name and not_after:
                made.request = KeyedRequest(name, key, not_after)
            return made

        token = None
        while True:
            dating = {} if not_after is None else {"Roost-Not-After": str(not_after)}
            wait_s = patience_s if call.is_bulk else max(0.001, min(patience_s, deadline.left_s()))
            headers = {"Idempotency-Key": key, **dating, **call.headers}
            if call.path != HEALTH and (token := self._token_after(token)):
                headers["Authorization"] = f"Bearer {token}"
            sent = time.time()
            outcome = yield self._send(call, node, headers, wait_s, deadline if in_doubt else None)
            failure = judge(outcome)
            tells_time = call.path == HEALTH and isinstance(outcome, Reply)
            if failure is None or failure.code in call.answers or tells_time:
                assert isinstance(outcome, Reply)
                if self._prompt_retries < PROMPT_RETRIES:
                    self._prompt_retries += PROMPT_RETRIES_PER_ANSWER
                if call.database and (route := outcome.headers.get(routes.HEADER)):
                    self._routes.handle_reply(call.database, node, route)
                return outcome
            if failure.code == "REPLY_DELETED":
                raise OutcomeUnknown(failure.code, failure.message)
            was_relayed |= failure.is_relayed and call.method != "GET" and call.may_commit
            # A proxy that passes a file on only when it has all of it can make the first copy late.
            may_go_on = deadline.left_s() > 0 or (call.is_bulk and not in_doubt)
            if failure.code == "TOO_LATE" and not was_late and may_go_on:
                log.info("the request was late by the clock of %s", self._urls[node])
                was_late, now = True, failure.node_time
                not_after = None if now is None else _last_arrival(now - (sent - began))
                self._clock_lead_s = None if now is None else now - time.monotonic()
                continue
            stamp = KEY_STAMP.search(failure.message) if failure.code == "KEYS_LOST" else None
            if stamp and was_relayed and (kept := KEYS_KEPT_MS.search(failure.message)):
                # If this call is older than the loss, a proxy's own copy of it may have applied.
                in_doubt |= time.time() - began > int(kept[1]) / 1000
            # The node cannot tell a repeat from a new request, but we know that no copy has run.
            if stamp and not in_doubt and not key.startswith(stamp[0]):
                key = stamp[0] + new_key()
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
                raise error(failure, message, Rejected)

            log.info("%s %s failed: %s: %s", call.method, call.path, failure.code, message)
            self._routes.handle_failure(node)
            node = self._preferred = (node + 1) % len(self._urls)
            if isinstance(outcome, NoReply) and outcome.breakdown is Breakdown.SILENT:
                patience_s *= 2
            sleep_s = failure.retry_after_s
            if ends_round or not self._spend_prompt_retry():
                sleep_s, pause_s = max(sleep_s, pause_s), min(2 * pause_s, LONGEST_PAUSE_S)
            sleep_s *= random.uniform(1, 1.5)
            if 0 < sleep_s < deadline.left_s():
                yield Sleep(sleep_s)
                sleep_s = 0
            if sleep_s >= deadline.left_s():
                raise error(failure, message, NotExecuted)

    def _ask_the_time(self, before: Call) -> Plan[float]:
        """If our clock were ahead, a copy that was held back could outlive its key and look new."""
        call = Call("GET", HEALTH, deadline_s=before.deadline_s, is_bulk=before.is_bulk)
        reply = yield from self.call(call)
        try:
            now = float(reply.json()["now"])
        except (ValueError, KeyError, TypeError):
            # A node of an earlier release does not tell, and a proxy may not pass the path on.
            now = time.time()
        lead_s = now - time.monotonic()
        # A proxy's error may pass, so the next call asks again.
        self._clock_lead_s = lead_s if reply.status < 500 else None
        return lead_s

    def _token_after(self, previous: str | None) -> str | None:
        """A retry that gets no new token goes with the last, since a copy may have applied."""
        if self._token is None:
            return None
        try:
            return _token_text(self._token() if callable(self._token) else self._token)
        except Exception:
            if previous is None:
                raise
            log.info("the token function failed, so a retry has the last token", exc_info=True)
            return previous

    def _spend_prompt_retry(self) -> bool:
        has_one = self._prompt_retries >= 1
        self._prompt_retries -= has_one
        return has_one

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
        if call.reads:
            headers["Roost-Read"] = call.reads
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
        return Send(call.method, self._urls[node], call.path, headers, body, wait_s, call.sink)


def new_key() -> str:
    return os.urandom(16).hex()


def _last_arrival(began: float) -> int:
    return round(began) + LAST_ARRIVAL_S


def _error(
    last: Failure, message: str, refusal: type[NotExecuted], in_doubt: bool, was_relayed: bool
) -> Error:
    # The refusal of one copy, say for a token that has just expired, undoes no other.
    if in_doubt:
        return OutcomeUnknown(last.code, message)
    if was_relayed and last.code not in HOLD_FOR_EVERY_COPY:
        return OutcomeUnknown(last.code, f"{message}; a proxy may have sent another copy before")
    return REFUSALS.get(last.code, refusal)(last.code, message)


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


def _out_of_wal_mode(start: bytes) -> bytes:
    """A node refuses a file in WAL mode, since it cannot look for the log as `import_file` has."""
    # These bytes of the header are 2 with a write-ahead log, and 1 with a rollback journal.
    return start[:18] + b"\1\1" + start[20:] if start[18:20] == b"\2\2" else start


def _chunks(file: BinaryIO, repeat_by: Deadline | None) -> Iterator[bytes]:
    try:
        file.seek(0)
        chunk = _out_of_wal_mode(file.read(CHUNK_BYTES))
        while chunk:
            if repeat_by is not None and repeat_by.left_s() <= 0:
                raise TimeoutError("the deadline has passed")
            yield chunk
            chunk = file.read(CHUNK_BYTES)
    except OSError as error:
        if repeat_by is None:
            raise
        # Both transports take this for a failed attempt, so the earlier copy stays in doubt.
        raise TimeoutError(f"the file could not be sent again: {error}") from error
