"""A client for Roost: a small, durable SQLite database for every entity."""

from ._async import AsyncClient, AsyncDatabase, AsyncTransaction
from ._errors import (
    Blocked,
    Conflict,
    Error,
    NotExecuted,
    OutcomeUnknown,
    QuotaExceeded,
    RateLimited,
    Rejected,
    SqlError,
    TransactionLost,
)
from ._feeds import Change, Due
from ._history import History, Moment, Point
from ._hrana import Args, Result, Row, Statement, Value
from ._listing import Details
from ._names import database_name
from ._operations import Description, LeaseState, Reads
from ._sync import Client, Database, Transaction

__all__ = [
    "Args",
    "AsyncClient",
    "AsyncDatabase",
    "AsyncTransaction",
    "Blocked",
    "Change",
    "Client",
    "Conflict",
    "Database",
    "Description",
    "Details",
    "Due",
    "Error",
    "History",
    "LeaseState",
    "Moment",
    "NotExecuted",
    "OutcomeUnknown",
    "Point",
    "QuotaExceeded",
    "RateLimited",
    "Reads",
    "Rejected",
    "Result",
    "Row",
    "SqlError",
    "Statement",
    "Transaction",
    "TransactionLost",
    "Value",
    "database_name",
]
