"""The names of a fleet's databases, a page at a time."""

import urllib.parse

from ._errors import NotExecuted
from ._fleet import Call, Fleet
from ._operations import HOLD_PATIENCE_S
from ._plan import Plan


class Listing:
    def __init__(self, fleet: Fleet, prefix: str) -> None:
        self._fleet = fleet
        self._query = {"prefix": prefix} if prefix else {}
        self.has_more = True

    def next_page(self) -> Plan[list[str]]:
        """A page may be empty though more follow."""
        path = f"/db?{urllib.parse.urlencode(self._query)}"
        reply = yield from self._fleet.call(Call("GET", path, patience_s=HOLD_PATIENCE_S))
        try:
            page = reply.json()
            names: list[str] = page["databases"]
            self._query["after"], self.has_more = page["next"], page["next"] is not None
        except (ValueError, KeyError, TypeError):
            raise NotExecuted("HTTP_200", f"the reply from {reply.url} is not Roost's") from None
        return names
