"""Hrana's JSON, to and from Python's values. No I/O."""

import base64
import json
import math
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeAlias

from ._errors import Error, Rejected, SqlError, TransactionLost

Value: TypeAlias = int | float | str | bytes | None
Args: TypeAlias = Sequence[Value] | Mapping[str, Value]
Statement: TypeAlias = str | tuple[str, Args]
# As with `sqlite3`, only the query's author knows what type a column has.
Row: TypeAlias = tuple[Any, ...]
Json: TypeAlias = dict[str, Any]

CLOSE: Json = {"type": "close"}
GET_AUTOCOMMIT: Json = {"type": "get_autocommit"}

_JSON = json.JSONEncoder(
    separators=(",", ":"), ensure_ascii=False, allow_nan=False, check_circular=False
)
_COMMENT = re.compile(r"--[^\n]*|/\*.*?(?:\*/|\Z)", re.DOTALL)
_TO_SAVEPOINT = r"""(\s+TRANSACTION(\s+\w+)?)?\s+TO[\s"'`\[]"""
_ENDING = re.compile(
    rf"[\s;\ufeff]*(COMMIT|END|ROLLBACK(?!{_TO_SAVEPOINT}))\b", re.ASCII | re.IGNORECASE
)


@dataclass(frozen=True)
class Result:
    """What one statement gave."""

    columns: tuple[str, ...]
    rows: list[Row]
    rows_affected: int
    last_insert_rowid: int | None
    txid: int | None = field(default=None, compare=False)
    """The last transaction that its request made or saw. None if an older node served it."""

    def dicts(self) -> list[dict[str, Any]]:
        """The rows, by the names of their columns."""
        return [dict(zip(self.columns, row, strict=True)) for row in self.rows]


def pipeline(requests: Sequence[Json], baton: str | None) -> bytes:
    return _JSON.encode({"baton": baton, "requests": requests}).encode()


def execute(statement: Statement) -> Json:
    return {"type": "execute", "stmt": _statement(statement)}


def ends_transaction(statement: Statement) -> bool:
    """By its words, for when no answer of SQLite's can be had in time."""
    sql = statement if isinstance(statement, str) else statement[0]
    return _ENDING.match(_COMMENT.sub(" ", sql)) is not None


def chain(statements: Sequence[Statement]) -> Json:
    """A batch that stops at its first failure."""
    steps: list[Json] = [{"stmt": _statement(statement)} for statement in statements]
    for previous, step in enumerate(steps[1:]):
        step["condition"] = {"type": "ok", "step": previous}
    return {"type": "batch", "batch": {"steps": steps}}


def execute_result(reply: Json) -> Result:
    return _result(_first_result(reply), reply.get("txid"))


def is_in_transaction(reply: Json) -> bool:
    """For a pipeline that ended with `GET_AUTOCOMMIT`."""
    last = reply["results"][-1]
    return last["type"] == "ok" and not last["response"]["is_autocommit"]


def chain_results(reply: Json) -> list[Result]:
    batch = _first_result(reply)
    for error in batch["step_errors"]:
        if error is not None:
            raise _error(error)
    return [_result(result, reply.get("txid")) for result in batch["step_results"]]


def raise_first_error(reply: Json) -> None:
    """For a pipeline of any kind."""
    for result in reply["results"]:
        if result["type"] == "error":
            raise _error(result["error"])
        for error in result["response"].get("result", {}).get("step_errors", ()):
            if error is not None:
                raise _error(error)


def _statement(statement: Statement) -> Json:
    sql, args = (statement, ()) if isinstance(statement, str) else statement
    if isinstance(args, str | bytes):
        raise TypeError("give the arguments as a list, a tuple or a dict, even if there is one")
    if isinstance(args, Mapping):
        named = [{"name": name, "value": _encode(value)} for name, value in args.items()]
        return {"sql": sql, "named_args": named}
    return {"sql": sql, "args": [_encode(value) for value in args]} if args else {"sql": sql}


def _encode(value: Value) -> Json:
    match value:
        case None:
            return {"type": "null"}
        case int():
            if not -(2**63) <= value < 2**63:
                raise Rejected("BAD_REQUEST", "an integer among the arguments needs over 64 bits")
            return {"type": "integer", "value": str(int(value))}
        case float():
            if not math.isfinite(value):
                raise ValueError(f"{value} cannot be an argument, since JSON has no such number")
            return {"type": "float", "value": value}
        case str():
            return {"type": "text", "value": value}
        case bytes():
            return {"type": "blob", "base64": base64.b64encode(value).decode()}
    raise TypeError(f"SQLite takes None, int, float, str and bytes, not {type(value).__name__}")


def _decode(value: Json) -> Any:
    match value["type"]:
        case "integer":
            return int(value["value"])
        case "float":
            return float(value["value"])
        case "blob":
            return base64.b64decode(value["base64"])
        case _:
            return value.get("value")


def _first_result(reply: Json) -> Any:
    first = reply["results"][0]
    if first["type"] == "error":
        raise _error(first["error"])
    return first["response"]["result"]


def _result(result: Json, txid: int | None) -> Result:
    rowid = result["last_insert_rowid"]
    return Result(
        columns=tuple(column["name"] for column in result["cols"]),
        rows=[tuple(map(_decode, row)) for row in result["rows"]],
        rows_affected=result["affected_row_count"],
        last_insert_rowid=None if rowid is None else int(rowid),
        txid=txid,
    )


def _error(error: Json) -> Error:
    kind = TransactionLost if error["code"] == "TRANSACTION_LOST" else SqlError
    return kind(error["code"], error["message"])
