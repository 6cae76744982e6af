"""What both transports need to know of connections."""

import os
import ssl
from typing import Any

import httpx

from .._plan import FilePath

CONNECT_S = 2.0
# Only the wait for a reply may be longer: a node that takes no bytes is not working.
WRITE_S = 60.0
# A node closes a connection after 90 idle seconds at the least.
IDLE_S = 60.0
_MAX_CONNECTIONS = 4096


def connection_limit() -> int:
    """Leaves half of the process's file descriptors to the application."""
    descriptors = os.sysconf("SC_OPEN_MAX") if hasattr(os, "sysconf") else -1
    return min(_MAX_CONNECTIONS, descriptors // 2) if descriptors > 0 else _MAX_CONNECTIONS


def call_limit() -> int:
    """The other connections are for the steps of open transactions, which do not queue."""
    return max(1, connection_limit() * 7 // 8)


def trust(ca: FilePath | None) -> ssl.SSLContext:
    return httpx.create_ssl_context() if ca is None else ssl.create_default_context(cafile=ca)


def spell_ends(ours: tuple[Any, ...] | None, theirs: tuple[Any, ...] | None) -> str | None:
    """Two socket addresses, as a node spells them in `Roost-Connection`."""
    if ours is None or theirs is None:
        return None
    return " ".join(
        f"[{host}]:{port}" if ":" in host else f"{host}:{port}" for host, port, *_ in (ours, theirs)
    )
