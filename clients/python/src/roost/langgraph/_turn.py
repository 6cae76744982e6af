"""The lease that makes a run the only runner of its thread.

A stamp refuses a run only once another has saved, and by then both may have sent the email. The
lease refuses the second run before any node starts. It is taken with the first save and released
with the last, so it adds no wait.
"""

import contextlib
from collections.abc import Sequence
from typing import Literal, TypeAlias

from .._databases import fits, write
from .._errors import Error, OutcomeUnknown, SqlError
from .._hrana import Result, Statement
from .._leases import Lease
from .._plan import Plan
from . import _sql as sql

Status: TypeAlias = Literal["running", "died", "waiting", "failed", "idle"]

LEASE = "run"
# In a config: its run takes over from a worker that has died, and is refused if none has.
RECOVERY_KEY = "__roost_recovery"


def write_under(lease: Lease, statements: Sequence[Statement], is_last: bool) -> Plan[Result]:
    if fits(statements):
        result = yield from write(lease.bearer(is_last), statements)
        if not lease.fence:
            raise OutcomeUnknown("HTTP_200", "a proxy has dropped the header Roost-Fence")
        return result
    # These take several requests, and only a whole commit can take or release a lease.
    fence = lease.fence or (yield from lease.take())
    try:
        result = yield from write(lease.bearer(False), statements)
    except Error:
        yield from _release(lease, fence, is_last)
        raise
    yield from _release(lease, fence, is_last)
    return result


def write_edit(lease: Lease, statements: Sequence[Statement]) -> Plan[Result]:
    """An edit holds the lease for its commit alone. But a lapsed lease is the only sign of a dead
    worker's run, so then the edit fences that worker with a lease that lapses at once."""
    check: Statement = sql.EXPECT_NO_DEATH, [LEASE]
    try:
        if not fits([check, *statements]):
            yield from write(lease.database, [check])
        return (yield from write_under(lease, [check, *statements], True))
    except SqlError as error:
        if sql.WORKER_DIED not in error.message:
            raise
    lease.ttl_s, lease.is_ending = 0.001, True
    yield from write_under(lease, [(sql.EXPECT_DEATH, [LEASE])], False)
    return (yield from write_under(lease, statements, False))


def _release(lease: Lease, fence: str, is_last: bool) -> Plan[None]:
    if is_last:
        lease.is_ending = True
        with contextlib.suppress(Error):
            yield from lease.database.renew_lease(LEASE, fence, 0)
