"""What both transports need to know of connections."""

import ssl
from typing import Any

import httpx

from .._plan import FilePath

CONNECT_S = 2.0
# Only the wait for a reply may be longer: a node that takes no bytes is not working.
WRITE_S = 60.0
# A node closes a connection after 90 idle seconds at the least.
IDLE_S = 60.0


def trust(ca: FilePath | None) -> ssl.SSLContext:
    return httpx.create_ssl_context() if ca is None else ssl.create_default_context(cafile=ca)


def spell_ends(ours: tuple[Any, ...] | None, theirs: tuple[Any, ...] | None) -> str | None:
    """Two socket addresses, as a node spells them in `Roost-Connection`."""
    if ours is None or theirs is None:
        return None
    return " ".join(
        f"[{host}]:{port}" if ":" in host else f"{host}:{port}" for host, port, *_ in (ours, theirs)
    )
