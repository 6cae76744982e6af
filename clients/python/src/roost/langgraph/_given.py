"""A task's input as it was before the task began, which a resume is given too. No I/O."""

import functools
from collections import Counter
from collections.abc import Collection, Iterator
from typing import Any

from langchain_core.messages import BaseMessage

from ._fingerprints import fields_of, gist
from ._in_place import Parts


class Given:
    def __init__(self, value: Any, outer: "Given | None") -> None:
        """`outer` is that of the task which has called this one, or its graph."""
        self.value, self._outer = value, outer
        self.has_been_used = False
        """A call or an earlier attempt has had it, and may have edited it."""
        self._parts = {name: Parts(it) for name, it in fields_of(value).items()}

    def edits(self, names: Collection[str]) -> dict[str, str]:
        """A digest of each named field that has since been set, removed or edited in place.

        The empty name stands for all of them.
        """
        now, then = fields_of(self.value).copy(), self._parts
        return {
            str(name): gist([now[name]] if name in now else [], rank_of=self.rank_of)
            for name in now.keys() | then.keys()
            if "" in names or str(name) in names
            if name not in now or name not in then or Parts(now[name]) != then[name]
        }

    def rank_of(self, message_id: str | None) -> int:
        """How many messages that differ from this one only in their ids come before it here.

        That tells a thread's equal messages apart. Their ids cannot, since a message that a node
        or an unsaved subgraph makes has a new one in each run. Any other message has the rank 0.
        """
        return self._ranks.get(message_id, 0) if message_id else 0

    def id_of(self, message_id: str | None) -> str | None:
        """Only if the message is here. Unlike its rank, that outlasts an equal one's removal."""
        return message_id if message_id and message_id in self._ranks else None

    @functools.cached_property
    def _ranks(self) -> dict[str, int]:
        parts, counts, ranks = [*self._all_parts()], Counter[str](), dict[str, int]()
        # LangGraph may since have given an id to a message that had none.
        ids = {it for it in parts if type(it) is str}
        for it in parts:
            if isinstance(it, BaseMessage) and it.id and it.id in ids and it.id not in ranks:
                ranks[it.id] = counts[digest := gist(it)]
                counts[digest] += 1
        return ranks

    def _all_parts(self) -> Iterator[Any]:
        if self._outer:
            yield from self._outer._all_parts()
        for parts in self._parts.values():
            yield from parts
