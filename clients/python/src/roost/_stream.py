"""An interactive transaction, as plans."""

import contextlib
import os
from typing import NamedTuple

from . import _hrana as hrana
from ._errors import Error, NotExecuted, OutcomeUnknown, Rejected, SqlError, TransactionLost
from ._fleet import MAX_DEADLINE_S, new_key
from ._hrana import Json, Result, Statement
from ._operations import HOLD_PATIENCE_S, Operations
from ._plan import Plan

ROLLBACK_DEADLINE_S = 2.0
# A node refuses these before it looks at the baton, so they fail only their own statement.
_BAD_STATEMENT = ("BAD_REQUEST", "BODY_TOO_LARGE")


class _Unanswered(NamedTuple):
    """A request whose reply we lack, so that the transaction may still be open."""

    baton: str
    step: bytes | None = None
    """Its body, unless it ends the transaction."""
    key: str | None = None


class Stream:
    def __init__(self, operations: Operations) -> None:
        self._operations = operations
        # None while a request is out, so that whatever cuts it short also forbids a COMMIT. With
        # no baton, a statement would open a new stream and commit by itself.
        self._baton: str | None = None
        self._unanswered: _Unanswered | None = None
        # By a COMMIT or a ROLLBACK, which may not have been answered.
        self._was_ended = False
        # The caller has been told so, perhaps while another of its statements was out.
        self._was_called_lost = False
        # What it has shown holds only once its end has succeeded.
        self._is_provisional = False
        self._pid = os.getpid()
        self.txid: int | None = None

    # `read_only` gains a transaction that cannot write, and takes no write lock; the gain was not
    # measured. Off because most transactions write. Turn it on for several reads of one state. See
    # "Read-only" in journal/security.md.
    def begin(self, read_only: bool) -> Plan[None]:
        begin = "BEGIN TRANSACTION READONLY" if read_only else "BEGIN IMMEDIATE"
        yield from self._step(_step_body(begin, None))

    def execute(self, statement: Statement) -> Plan[Result]:
        # If the statement cannot be encoded, the transaction keeps its baton and goes on.
        expected, key = self._baton, new_key()
        body = _step_body(statement, expected)
        if (baton := self._take_baton()) != expected:
            # Another thread's statement was answered meanwhile.
            body = _step_body(statement, baton)
        # Until its answer shows otherwise, since that may never come.
        self._was_ended = hrana.ends_transaction(statement)
        self._unanswered = _Unanswered(baton, None if self._was_ended else body, key)
        try:
            return (yield from self._step(body, key))
        except Rejected as refusal:
            if refusal.code in _BAD_STATEMENT:
                self._baton, self._unanswered, self._was_ended = baton, None, False
            raise

    def commit(self) -> Plan[None]:
        baton = self._take_baton()
        body = hrana.pipeline([hrana.execute("COMMIT"), hrana.CLOSE], baton)
        self._was_ended, self._unanswered = True, _Unanswered(baton)
        try:
            reply = yield from self._operations.pipeline(body)
        except OutcomeUnknown:
            # Its caller may yet settle it.
            self._unanswered = None
            raise
        self._unanswered = None
        self.txid = hrana.execute_result(reply).txid

    def roll_back(self, cause: BaseException | None = None) -> Plan[None]:
        may_rest_on_reads = isinstance(cause, Exception) and not isinstance(cause, TransactionLost)
        if self._is_provisional and not self._was_ended and may_rest_on_reads:
            try:
                hrana.raise_first_error((yield from self._end(MAX_DEADLINE_S)))
            except Error as error:
                message = "the transaction did not commit, and what it showed may not stand"
                raise TransactionLost(error.code, message) from cause
            return
        # It only frees the writer's turn sooner: what is not committed is rolled back anyway.
        with contextlib.suppress(Error):
            yield from self._end(ROLLBACK_DEADLINE_S)

    @property
    def is_left_open(self) -> bool:
        """Whether it needs `let_go`, once its commit or its rollback has been tried."""
        return bool(self._baton or self._unanswered) and os.getpid() == self._pid

    def let_go(self, deadline_s: float = ROLLBACK_DEADLINE_S) -> Plan[None]:
        """Ends a transaction whose last request was cancelled, refused or not answered.

        The node would keep other writers out until it took the transaction for idle. If that
        request has not run, its own baton closes the stream. If it has, a repeat under its key
        runs nothing, and gives the baton that does.
        """
        if not self.is_left_open:
            return
        baton, step, key = self._unanswered or _Unanswered(str(self._baton))
        self._baton = self._unanswered = None
        # Not even a token function's error may take the place of the one that ended the block.
        with contextlib.suppress(Exception):
            try:
                yield from self._close(baton, deadline_s)
            except Error as error:
                if step and error.code == "BATON_REUSED":
                    reply = yield from self._operations.pipeline(
                        step, deadline_s, deadline_s, key=key
                    )
                    if reply["baton"]:
                        yield from self._close(reply["baton"], deadline_s)

    def _end(self, deadline_s: float) -> Plan[Json]:
        baton = self._take_baton()
        self._unanswered = _Unanswered(baton)
        try:
            reply = yield from self._close(baton, deadline_s)
        except Error:
            self._unanswered = None
            raise
        self._unanswered = None
        return reply

    def _close(self, baton: str, deadline_s: float) -> Plan[Json]:
        body = hrana.pipeline([hrana.CLOSE], baton)
        return self._operations.pipeline(body, deadline_s=deadline_s, may_commit=False)

    def _step(self, body: bytes, key: str | None = None) -> Plan[Result]:
        try:
            # A hasty repeat would race the first copy for the stream.
            reply = yield from self._operations.pipeline(
                body, HOLD_PATIENCE_S, may_commit=self._was_ended, key=key
            )
        except (NotExecuted, OutcomeUnknown) as error:
            is_lost = isinstance(error, OutcomeUnknown) or error.code.startswith("BATON_")
            if is_lost and not self._was_ended:
                raise TransactionLost(error.code, error.message) from error
            raise
        is_open = hrana.is_in_transaction(reply)
        self._baton, self._unanswered = reply["baton"] if is_open else None, None
        self._is_provisional |= reply.get("notice") == "provisional"
        self._is_provisional &= is_open
        # If the statement failed, it committed nothing.
        self._was_ended = False
        result = hrana.execute_result(reply)
        self._was_ended = not is_open
        return result

    def _take_baton(self) -> str:
        if os.getpid() != self._pid:
            raise Rejected("FORKED", "the transaction belongs to the process that began it")
        baton, self._baton = self._baton, None
        if self._was_ended:
            # It may have committed, so it must not be called lost.
            message = "a COMMIT or a ROLLBACK has ended the transaction"
            raise SqlError("TRANSACTION_ENDED", message)
        if baton is None or self._was_called_lost:
            self._was_called_lost = True
            if baton:
                self._unanswered = _Unanswered(baton)
            message = "the transaction has ended, or one of its statements was not answered"
            raise TransactionLost("TRANSACTION_LOST", message)
        return baton


def _step_body(statement: Statement, baton: str | None) -> bytes:
    # A statement can end the transaction, as by ON CONFLICT ROLLBACK, so each one asks.
    return hrana.pipeline([hrana.execute(statement), hrana.GET_AUTOCOMMIT], baton)
