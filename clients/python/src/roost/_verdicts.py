"""What one failed attempt proves. No I/O.

A refusal always says that the copy which it answers was not executed. But a proxy may have sent an
earlier copy without telling us, and that one may have committed. So "nothing was applied" needs
more: a refusal that holds for every copy, or a connection with no proxy on it.
"""

import enum
from dataclasses import dataclass

from ._plan import Breakdown, NoReply, Reply

# The owner gives these, having found no earlier copy under the key. It will run no later one.
FROM_THE_OWNER = {
    "BAD_FILE",
    "BAD_TIMER",
    "CANCELLED",
    "DATABASE_EXISTS",
    "DATABASE_QUOTA_EXCEEDED",
    "FENCED",
    "LEASE_HELD",
    "NO_SUCH_DATABASE",
    "OUT_OF_MEMORY",
    "QUARANTINED",
    "RESPONSE_TOO_LARGE",
    "SCHEMA_TOO_LARGE",
    "STORAGE_QUOTA_EXCEEDED",
    "TOO_LARGE_FOR_NODE",
    "TOO_MANY_COLD_PAGES",
    "TOO_MANY_LEASES",
    "UPGRADE_NEEDED",
}
# The request's own bytes are at fault, so no node can have taken them.
_MALFORMED = {
    "BAD_HEADER",
    "BAD_NAME",
    "BAD_REQUEST",
    "BATON_INVALID",
    "BODY_TOO_LARGE",
    "FILE_TOO_LARGE",
    "FORBIDDEN",
    "METHOD_NOT_ALLOWED",
    "NOT_FOUND",
    "TOKEN_MISSING",
}
HOLD_FOR_EVERY_COPY = FROM_THE_OWNER | _MALFORMED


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
    is_relayed: bool = False
    """The reply may have come through a proxy, which may have sent another copy before."""
    node_time: int | None = None
    """With `TOO_LATE`, the node's clock."""


def judge(outcome: Reply | NoReply) -> Failure | None:
    if isinstance(outcome, NoReply):
        message = str(outcome.error) or type(outcome.error).__name__
        if outcome.breakdown is Breakdown.UNTRUSTED:
            advice = "for a private authority, pass ca="
            return Failure(Verdict.UNTRUSTED, "UNTRUSTED", f"{message}; {advice}")
        if outcome.breakdown is Breakdown.UNREACHED:
            return Failure(Verdict.UNREACHED, "UNREACHABLE", message)
        return Failure(Verdict.IN_DOUBT, "NO_REPLY", message)

    status = outcome.status
    if status == 200:
        return None
    try:
        problem = outcome.json()
        code, message, now = str(problem["code"]), str(problem["message"]), problem.get("now")
    except (ValueError, KeyError, TypeError):
        code, message, now = f"HTTP_{status}", "this reply is not Roost's", None
    is_relayed = outcome.headers.get("Roost-Connection", "") != outcome.ends
    if code in ("RETRY", "BODY_INCOMPLETE") or status == 429:
        after = outcome.headers.get("Retry-After", "")
        after_s = int(after) if after.isdecimal() else 0
        return Failure(Verdict.BUSY, code, message, after_s, is_relayed)
    # A proxy's 408, 502 or 503 says nothing of what the node behind it did.
    is_refusal = (300 <= status < 500 and status != 408) or code == "DAMAGED"
    verdict = Verdict.REJECTED if is_refusal else Verdict.IN_DOUBT
    return Failure(verdict, code, message, 0, is_relayed, now if isinstance(now, int) else None)
