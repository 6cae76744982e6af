"""Which of a client's nodes is each database's home, so that no node has to pass a request on."""

import time
from collections import OrderedDict

from ._locks import CACHES

HEADER = "Roost-Route"
MAX_DATABASES = 100_000
# A node that has failed us is reached through the others for this long.
SHUNNED_S = 60.0


class Routes:
    """Only hints. Nodes are given by their place among the client's URLs, and no other is used."""

    def __init__(self, nodes: int) -> None:
        self._tags: list[str | None] = [None] * nodes
        self._shunned_until = [0.0] * nodes
        self._homes: OrderedDict[str, str] = OrderedDict()

    def node_for(self, database: str) -> int | None:
        """Its home, or else a node that we have not heard from, which may turn out to be that."""
        with CACHES:
            if (home := self._homes.get(database)) is None:
                return None
            wanted = home if home in self._tags else None
            now = time.monotonic()
            for node, tag in enumerate(self._tags):
                if tag == wanted and now >= self._shunned_until[node]:
                    return node
            return None

    def handle_reply(self, database: str, node: int, route: str) -> None:
        tag, _, home = route.partition(" ")
        with CACHES:
            self._tags[node], self._homes[database] = tag, home
            self._homes.move_to_end(database)
            if len(self._homes) > MAX_DATABASES:
                self._homes.popitem(last=False)

    def handle_failure(self, node: int) -> None:
        with CACHES:
            self._shunned_until[node] = time.monotonic() + SHUNNED_S
