"""A task's input as it was before the task began, which a resume is given too. No I/O."""

import functools
from collections import Counter
from collections.abc import Iterator
from typing import Any

from langchain_core.messages import BaseMessage

from ._fingerprints import fields_of, gist
from ._in_place import Parts


class Given:
    def __init__(self, value: Any, outer: "Given | None") -> None:
        """`outer` is that of the task which has called this one, or its graph."""
        self.value, self._outer = value, outer
        self._parts = {name: Parts(it) for name, it in fields_of(value).items()}

    def changed(self) -> set[Any]:
        """The fields that have since been set, removed or edited in place."""
        now, then = fields_of(self.value).copy(), self._parts
        kept = (name for name, it in now.items() if name in then and Parts(it) == then[name])
        return (now.keys() | then.keys()).difference(kept)

    def rank_of(self, message_id: str | None) -> int:
        """How many messages that differ from this one only in their ids come before it here.

        That tells a thread's equal messages apart. Their ids cannot, since a message that a node
        or an unsaved subgraph makes has a new one in each run. Any other message has the rank 0.
        """
        return self._ranks.get(message_id, 0) if message_id else 0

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
