"""What the Python tests know of how a bucket is laid out, so that a new layout changes only this file.

`testing/layout` is the same for the Rust tests, and `tests/audit/layout.py` is a link to this.
"""

import re
import zlib
from collections.abc import Callable
from urllib.parse import quote, unquote

# The kinds of object. RECORDS are those of databases, MARKERS their creation markers, and LOG the
# cells of every log. There is one object of each of the last two kinds, and the kind is its key.
RECORDS = "entities"
MARKERS = "births"
LAYERS = "layers"
LOG = "log"
PACKS = "packs"
OVERFLOW = "overflow"
ARCHIVES = "archives"
TERMS = "terms"
MEMBERS = "members"
GENERATIONS = "backup/generations"
FLEET = "fleet"
POLICY = "policy"

# Keys that no fleet writes, in places where a fleet lists its own.
STRAY_AMONG_MEMBERS = "members/"
STRAY_AMONG_TERMS = "terms/ffff"


def folder_of(kind: str) -> str:
    return kind if kind in ("", FLEET, POLICY) else f"{kind}/"


def selects(kind: str, key: str) -> bool:
    """Whether a key, relative to the fleet's prefix, is of the kind, in a shard or not. Every key is of kind ""."""
    return re.sub("^[0-9a-f]{2}/", "", key).startswith(folder_of(kind))


def is_request_for(kind: str, path: str) -> bool:
    """Whether the path of a request to the bucket names an object of the kind."""
    return f"/{folder_of(kind)}" in path


def is_request_for_layer_of(database: str, path: str) -> bool:
    return is_request_for(LAYERS, path) and f"/{database}/" in path


def is_request_to_back_up(database: str, path: str) -> bool:
    """Whether the path of a request to a backup's bucket names an object of the database."""
    return "/backup/data/" in path and f"/{database}!" in unquote(path)


def copy_of(layer: str, keys: list[str]) -> str | None:
    """Of a backup's keys, the one with the part of a layer that has this key in the fleet."""
    database, *end = layer.split("/")[-3:]
    copies = (key for key in keys if f"/{database}!" in key and key.split("/")[-2:] == end)
    return next(copies, None)


def sizes(get: Callable[[str], str], kind: str = "") -> dict[str, int]:
    """The size of each key of the kind. `get` sends the bucket the query for a page of its listing."""
    found: dict[str, int] = {}
    while page := sizes_in(get(next_page(found))):
        found |= page
    return {key: size for key, size in found.items() if selects(kind, key)}


def next_page(found: dict[str, int]) -> str:
    """The query for the page of a listing that follows these keys."""
    return "?list-type=2" + (f"&start-after={quote(max(found))}" if found else "")


def sizes_in(page: str) -> dict[str, int]:
    keys, found = (re.findall(f"<{tag}>(.*?)</{tag}>", page) for tag in ("Key", "Size"))
    return dict(zip(keys, map(int, found), strict=True))


def with_checksum(envelope: bytes) -> bytes:
    """An envelope's kind, version and body, with the checksum that ends it."""
    return envelope + zlib.crc32(envelope).to_bytes(4, "little")
