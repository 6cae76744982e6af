"""One kind of error for each way in which a request can end."""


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


class TransactionLost(NotExecuted):
    """The transaction did not commit and never will. Start it again from its first statement."""


class OutcomeUnknown(Error):
    """It may have been applied, or may yet be. Doing it again could apply it twice."""
