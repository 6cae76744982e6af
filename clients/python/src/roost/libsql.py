"""The stock `libsql` client, with an `executescript` that raises its errors.

That client's `Connection.executescript` discards them, so a script that failed looks saved.
"""

from typing import Any, Self

import libsql  # type: ignore[import-untyped]


class Connection:
    """A `libsql.Connection` in all else. That class cannot be subclassed or changed."""

    def __init__(self, stock: Any) -> None:
        vars(self)["_stock"] = stock

    def executescript(self, script: str) -> Any:
        return self._stock.cursor().executescript(script)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stock, name)

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(self._stock, name, value)

    def __enter__(self) -> Self:
        self._stock.__enter__()
        return self

    def __exit__(self, *raised: object) -> Any:
        return self._stock.__exit__(*raised)


def connect(*args: Any, **options: Any) -> Connection:
    """Takes what `libsql.connect` takes."""
    return Connection(libsql.connect(*args, **options))
