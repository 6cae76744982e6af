"""One kind of error for each way in which a request can end."""

from typing import NamedTuple


class KeyedRequest(NamedTuple):
    """What names all the copies of one call."""

    database: str
    key: str
    not_after: int


class Error(Exception):
    """Always a `SqlError`, a `NotExecuted` or an `OutcomeUnknown`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class SqlError(Error):
    """Answered: a statement failed. In a batch, all the others were rolled back with it."""


class NotExecuted(Error):
    """Nothing was applied, and nothing will be. It is safe to do it again."""


class Rejected(NotExecuted):
    """The request itself is at fault, as with a bad token or file, so a repeat will not help."""


class QuotaExceeded(Rejected):
    """The tenant has all the databases or bytes that it may. Reads and deletions still work."""


class Blocked(Rejected):
    """An operator has revoked the token, or suspended its tenant."""


class RateLimited(NotExecuted):
    """The tenant was over its rate of requests until the deadline passed."""


class TransactionLost(NotExecuted):
    """The transaction did not commit and never will. Start it again from its first statement."""


class Conflict(NotExecuted):
    """Another worker has changed a thread or a session since it was read, or has its lease.

    Read it again, and then try again. For a lease the `code` is `LEASE_HELD` or `FENCED`.
    """


class OutcomeUnknown(Error):
    """It may have been applied, or may yet be. Doing it again could apply it twice.

    Its `code` is the cause, such as `NO_REPLY`, or `TOKEN_EXPIRED` from behind a proxy.
    """

    request: KeyedRequest | None = None
    """For `Client.settle`. None unless the doubt is about one call to one database."""


REFUSALS: dict[str, type[NotExecuted]] = {
    "DATABASE_QUOTA_EXCEEDED": QuotaExceeded,
    "STORAGE_QUOTA_EXCEEDED": QuotaExceeded,
    "TOKEN_REVOKED": Blocked,
    "TENANT_SUSPENDED": Blocked,
    "RATE_LIMITED": RateLimited,
    "LEASE_HELD": Conflict,
    "FENCED": Conflict,
}
"""The codes that have a class of their own, as long as no earlier attempt is in doubt."""


def lacks_table(error: Error) -> bool:
    return "no such table" in error.message


def is_too_large(error: Error) -> bool:
    return error.code == "RESPONSE_TOO_LARGE"
