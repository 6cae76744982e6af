"""An interactive transaction, as plans."""

import contextlib
import os

from . import _hrana as hrana
from ._errors import Error, NotExecuted, OutcomeUnknown, Rejected, SqlError, TransactionLost
from ._hrana import Json, Result, Statement
from ._operations import HOLD_PATIENCE_S, Operations
from ._plan import Plan

_ROLLBACK_DEADLINE_S = 2.0


class Stream:
    def __init__(self, operations: Operations) -> None:
        self._operations = operations
        # None while a request is out, so that whatever cuts it short also forbids a COMMIT. With
        # no baton, a statement would open a new stream and commit by itself.
        self._baton: str | None = None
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
        yield from self._step(hrana.execute(begin), None)

    def execute(self, statement: Statement) -> Plan[Result]:
        request, baton = hrana.execute(statement), self._take_baton()
        # Until its answer shows otherwise, since that may never come.
        self._was_ended = hrana.ends_transaction(statement)
        return (yield from self._step(request, baton))

    def commit(self) -> Plan[None]:
        body = hrana.pipeline([hrana.execute("COMMIT"), hrana.CLOSE], self._take_baton())
        self._was_ended = True
        self.txid = hrana.execute_result((yield from self._operations.pipeline(body))).txid

    def roll_back(self, cause: BaseException | None = None) -> Plan[None]:
        may_rest_on_reads = isinstance(cause, Exception) and not isinstance(cause, TransactionLost)
        if self._is_provisional and not self._was_ended and may_rest_on_reads:
            try:
                body = hrana.pipeline([hrana.CLOSE], self._take_baton())
                reply = yield from self._operations.pipeline(body, may_commit=False)
                hrana.raise_first_error(reply)
            except Error as error:
                message = "the transaction did not commit, and what it showed may not stand"
                raise TransactionLost(error.code, message) from cause
            return
        # It only frees the writer's turn sooner: what is not committed is rolled back anyway.
        with contextlib.suppress(Error):
            body = hrana.pipeline([hrana.CLOSE], self._take_baton())
            yield from self._operations.pipeline(body, deadline_s=_ROLLBACK_DEADLINE_S)

    def _step(self, request: Json, baton: str | None) -> Plan[Result]:
        # A statement can end the transaction, as by ON CONFLICT ROLLBACK, so each one asks.
        body = hrana.pipeline([request, hrana.GET_AUTOCOMMIT], baton)
        try:
            # A hasty repeat would race the first copy for the stream.
            reply = yield from self._operations.pipeline(
                body, HOLD_PATIENCE_S, may_commit=self._was_ended
            )
        except (NotExecuted, OutcomeUnknown) as error:
            is_lost = isinstance(error, OutcomeUnknown) or error.code.startswith("BATON_")
            if is_lost and not self._was_ended:
                raise TransactionLost(error.code, error.message) from error
            raise
        is_open = hrana.is_in_transaction(reply)
        self._baton = reply["baton"] if is_open else None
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
            message = "the transaction has ended, or one of its statements was not answered"
            raise TransactionLost("TRANSACTION_LOST", message)
        return baton
