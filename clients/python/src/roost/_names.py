"""The names of databases."""

import hashlib
import re

_NAME = re.compile(r"[A-Za-z0-9_-][A-Za-z0-9._-]{0,127}")
# It has no dot and a hashed id has one, so no id can pass for the hash of another.
_PLAIN_ID = re.compile(r"[A-Za-z0-9_-]{1,64}")


def checked(name: str) -> str:
    if not _NAME.fullmatch(name):
        raise ValueError(
            f"{name!r} is not a database's name, which is 1 to 128 of A-Z a-z 0-9 . _ - and does "
            "not start with a dot; roost.database_name makes one from any string"
        )
    return name


def is_plain(entity_id: str) -> bool:
    return _PLAIN_ID.fullmatch(entity_id) is not None


def database_name(prefix: str, entity_id: str) -> str:
    """A different valid name for every id, given a prefix of up to 57 characters.

    An id of up to 64 of `A-Z a-z 0-9 _ -` stays readable, and any other is hashed.
    """
    if is_plain(entity_id):
        return checked(prefix + entity_id)
    digest = hashlib.sha256(entity_id.encode(errors="surrogatepass")).hexdigest()
    return checked(f"{prefix}sha256.{digest}")
