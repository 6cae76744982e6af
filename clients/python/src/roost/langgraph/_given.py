"""A task's input as it was before the task began, which a resume is given too. No I/O."""

import functools
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from typing import Any, TypeAlias

from langchain_core.messages import BaseMessage

from ._changes import changes
from ._fingerprints import fields_of, gist
from ._in_place import Parts, is_atom

# Digests by field. Those of a field are of its value, of its change, and of the part of that change
# which the attempt has made.
Edits: TypeAlias = Mapping[str, list[str]]


def have_same_edit(one: Edits, other: Edits, name: str) -> bool:
    """Whether both have left that field alone, or have edited it alike."""
    digests = {*one.get(name, [""])}
    return not digests.isdisjoint(other.get(name, [""]))


class Given:
    def __init__(self, value: Any, outer: "Given | None") -> None:
        """`outer` is that of the task which has called this one, or its graph."""
        self.value, self._outer = value, outer
        self.has_been_used = False
        """A call or an earlier attempt has had it, and may have edited it."""
        self.varied: set[str] = set()
        """The fields that a retry has set otherwise than an earlier attempt did."""
        self._parts = _parts_of(value)
        self._at_retry: dict[Any, Parts] | None = None
        self._first_edits: Edits | None = None
        self._is_passed_on = False

    def begin_retry(self) -> None:
        """A retry is given what the attempt before it has made of the input."""
        self.has_been_used, self._is_passed_on, self._at_retry = True, False, _parts_of(self.value)

    def pass_on(self, names: Collection[str]) -> Edits:
        """Gives those of the named fields that have since been set, removed or edited in place.

        The empty name stands for all of them.
        """
        now = fields_of(self.value).copy()
        edits = {
            str(name): self._digests(name, now[name]) if name in now else [gist([])]
            for name in now.keys() | self._parts.keys()
            if "" in names or str(name) in names
            if name not in now or _differs(now[name], self._parts.get(name))
        }
        if "" in names and not self._is_passed_on:
            self._is_passed_on = True
            self._note_opening(now, edits)
        return edits

    def _digests(self, name: Any, value: Any) -> list[str]:
        digest = functools.partial(gist, rank_of=self.rank_of)
        digests = {digest([value])}
        for then in (self._parts, self._at_retry):
            if then is not None and _differs(value, then.get(name)):
                digests |= changes(then.get(name) or Parts(None), value, digest)
        return sorted(digests)

    def _note_opening(self, now: dict[Any, Any], edits: Edits) -> None:
        """Only what an attempt has set before any call had its state is surely its own work.

        A collection's edit is not: it may rest on what the last attempt left, or be a neighbour's.
        """
        first = self._first_edits = edits if self._first_edits is None else self._first_edits
        if (then := self._at_retry) is not None:
            own = (
                str(key) for key, it in now.items() if is_atom(it) and _differs(it, then.get(key))
            )
            self.varied |= {name for name in own if not have_same_edit(edits, first, name)}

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


def _parts_of(value: Any) -> dict[Any, Parts]:
    return {name: Parts(it) for name, it in fields_of(value).items()}


def _differs(value: Any, then: Parts | None) -> bool:
    return then is None or Parts(value) != then
