"""A database's earlier states: how one is named, and how far back they reach."""

from dataclasses import dataclass
from datetime import datetime
from typing import Self

from ._hrana import Json

Point = int | datetime
"""A state: the one after the transaction with this `txid`, or the one at this time."""


@dataclass(frozen=True)
class Moment:
    """A transaction, and when it was committed."""

    txid: int
    at: datetime


@dataclass(frozen=True)
class History:
    """The first and the last of the states that a database can be restored to."""

    oldest: Moment
    newest: Moment

    @classmethod
    def of(cls, reply: Json) -> Self:
        ends = (reply["oldest"], reply["newest"])
        return cls(*(Moment(end["txid"], datetime.fromisoformat(end["at"])) for end in ends))


def fields(point: Point | None) -> dict[str, int | str]:
    """What names the state in a request's body or query."""
    match point:
        case None:
            return {}
        case datetime() if point.utcoffset() is None:
            raise ValueError("give the time its zone, as datetime.now(UTC) does")
        case datetime():
            return {"at": point.isoformat()}
        case int() if not isinstance(point, bool):
            return {"txid": point}
    raise TypeError(f"a state is named by a txid or a datetime, not {type(point).__name__}")
