"""What the Python tests know of how a bucket is laid out, so that a new layout changes only this file.

`crates/layout` is the same for the Rust tests, and `tests/audit/layout.py` is a link to this.
"""

import re
import zlib
from collections.abc import Callable

# The kinds of object. RECORDS are those of databases, MARKERS their creation markers, and LOG the
# cells of every log. There is one object of each of the last two kinds, and the kind is its key.
RECORDS = "entities"
MARKERS = "births"
LAYERS = "layers"
LOG = "log"
PACKS = "packs"
OVERFLOW = "overflow"
TERMS = "terms"
MEMBERS = "members"
FLEET = "fleet"
POLICY = "policy"

# Keys that no fleet writes, in places where a fleet lists its own.
STRAY_AMONG_MEMBERS = "members/"
STRAY_AMONG_TERMS = "terms/ffff"


def prefix_of(kind: str) -> str:
    """A prefix whose listing has every key of the kind. It may have others too."""
    return kind if kind in ("", FLEET, POLICY) else f"{kind}/"


def selects(kind: str, key: str) -> bool:
    """Whether a key, relative to the fleet's prefix, is of the kind. Every key is of kind ""."""
    return key.startswith(prefix_of(kind))


def is_request_for(kind: str, path: str) -> bool:
    """Whether the path of a request to the bucket names an object of the kind."""
    return f"/{prefix_of(kind)}" in path


def is_request_for_layer_of(database: str, path: str) -> bool:
    return is_request_for(LAYERS, path) and f"/{database}/" in path


def sizes(get: Callable[[str], str], kind: str = "") -> dict[str, int]:
    """The size of each key of the kind, from one page of a listing. `get` sends it the query."""
    listing = get(f"?list-type=2&prefix={prefix_of(kind)}")
    keys, found = (re.findall(f"<{tag}>(.*?)</{tag}>", listing) for tag in ("Key", "Size"))
    return {key: int(size) for key, size in zip(keys, found, strict=True) if selects(kind, key)}


def with_checksum(envelope: bytes) -> bytes:
    """An envelope's kind, version and body, with the checksum that ends it."""
    return envelope + zlib.crc32(envelope).to_bytes(4, "little")
