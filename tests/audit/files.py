"""SQLite files, made and read by Python's own SQLite."""

import contextlib
import sqlite3

import wire


def make(statements, page_bytes=4096):
    """Each statement is SQL and then its arguments."""
    with contextlib.closing(sqlite3.connect(":memory:", isolation_level=None)) as db:
        db.execute(f"PRAGMA page_size = {page_bytes}")
        for sql, *args in statements:
            db.execute(sql, args)
        return db.serialize()


def read(file, queries):
    """The rows of each query, with digests for blobs, and what SQLite thinks of the file."""
    plain = lambda value: wire.digest(value) if isinstance(value, bytes) else value
    with contextlib.closing(sqlite3.connect(":memory:")) as db:
        try:
            db.deserialize(file)
            queries = queries | {"integrity": "PRAGMA integrity_check"}
            return {name: [list(map(plain, row)) for row in db.execute(sql)] for name, sql in queries.items()}
        except sqlite3.Error as error:
            return {"integrity": [[str(error)]]}
