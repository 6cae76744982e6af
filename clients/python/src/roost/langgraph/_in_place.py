"""Keeps what a node has edited in place. No I/O.

Later nodes see such an edit, but LangGraph saves only the fields that are written to. So a field
that has changed gets a new version when its step ends.

The step may stop first, after the editing node has finished. So the field is also stored as a row
with that node's result. But an unfinished node may have made the change, and will make it again. So
a resume runs those on the checkpoint's values, and only then puts the row's value in place.
"""

import dataclasses
import functools
import itertools
import operator
from collections import deque
from collections.abc import Iterator, Sequence
from typing import Any

from langgraph._internal._constants import PUSH
from langgraph.channels import DeltaChannel, UntrackedValue
from langgraph.checkpoint.base import PendingWrite
from langgraph.pregel._loop import PregelLoop
from pydantic import BaseModel

from .._errors import Rejected
from ._fingerprints import gist
from ._rows import Rider, copied

# With a field's name, this makes the task id of a row. That has the field's value and its version,
# which is None if two edits have collided.
_EDIT = "edit:"
_ATOMS = {str, bytes, int, float, bool, type(None)}
_PLAIN = {dict, list, tuple}


class Parts:
    """All that a value refers to. Comparing two of these copies no string."""

    def __init__(self, value: Any) -> None:
        self._parts, self._sizes, seen, done = [value], list[int](), set[int](), 0
        while level := self._parts[done:]:
            done += len(level)
            found = [it for it in level if type(it) not in _ATOMS]
            holders = [it if type(it) in _PLAIN else contents(it) for it in found]
            self._sizes += map(len, holders)
            for it, held in itertools.compress(zip(found, holders, strict=True), holders):
                if id(it) not in seen:
                    seen.add(id(it))
                    self._parts += [*held, *held.values()] if type(held) is dict else held

    @property
    def value(self) -> Any:
        return self._parts[0]

    def contents_of(self, part: Any) -> Any:
        """The `contents` that it had when these were noted."""
        return self._contents.get(id(part), [])

    @functools.cached_property
    def _contents(self) -> dict[int, Any]:
        found, rest = dict[int, Any](), iter(self._parts[1:])
        holders = (it for it in self._parts if not is_atom(it))
        for it, size in zip(holders, self._sizes, strict=True):
            if size and id(it) not in found:
                found[id(it)] = first = [*itertools.islice(rest, size)]
                if isinstance(it, BaseModel | dict):
                    found[id(it)] = dict(zip(first, itertools.islice(rest, size), strict=True))
        return found

    def __iter__(self) -> Iterator[Any]:
        return iter(self._parts)

    def __eq__(self, other: Any) -> bool:
        if self._sizes != other._sizes:
            return False
        pairs = zip(self._parts, other._parts, strict=False)
        others = itertools.compress(pairs, map(operator.is_not, self._parts, other._parts))
        return all(type(one) is type(two) in _ATOMS and one == two for one, two in others)


def is_atom(it: Any) -> bool:
    return type(it) in _ATOMS


def contents(it: Any) -> Any:
    if isinstance(it, BaseModel):
        return vars(it) | (it.__pydantic_extra__ or {})
    if isinstance(it, dict):
        return dict(it)
    if isinstance(it, list | tuple | set | deque):
        return [*it]
    if dataclasses.is_dataclass(it):
        return [getattr(it, each.name, None) for each in dataclasses.fields(it)]
    is_buffer = isinstance(it, bytearray) or hasattr(it, "__array_interface__")
    return [hash(it.tobytes() if hasattr(it, "tobytes") else bytes(it))] if is_buffer else []


class EditsInPlace:
    """Those of one step."""

    def __init__(self, loop: PregelLoop) -> None:
        self._loop = loop
        self._stored = edits_in([] if loop.is_replaying else loop.checkpoint_pending_writes)
        self._parts = self._look()
        self._is_current = False
        """It has looked since the last result."""
        self._edited: set[str] = set()
        self._given: dict[str, tuple[Any, Parts]] = {}
        for task in loop.tasks.values():
            if task.path[0] == PUSH:
                self.note_given(task.id, task.input)

    def note_given(self, task_id: str, reach: Any) -> None:
        """A `Send` or a `@task` can edit only this, so its result needs no look at the whole state.

        Nor is what a node has edited before it calls a `@task` a part of that task's result.
        """
        self._given[task_id] = reach, Parts(reach)

    def rows_for(self, task_id: str) -> Iterator[Rider]:
        """They must be saved with that task's result."""
        loop, given = self._loop, self._given.pop(task_id, None)
        self._is_current = not given or Parts(given[0]) != given[1]
        if self._is_current:
            ns = loop.config["configurable"].get("checkpoint_ns", "")
            for name, row in self._changes(self._look()).items():
                yield Rider(ns, loop.checkpoint["id"], _EDIT + name, row)

    def finish(self) -> bool:
        """Call it once the step's nodes have all finished. Says whether it has put a value back."""
        loop, restored = self._loop, dict[str, Any]()
        if not self._is_current:
            self._changes(self._look())
        for name, (value, version) in self._stored.items():
            if version is None or (name not in self._edited and version != self._version(name)):
                raise edit_in_doubt(name, "it has had another change since")
            if name not in self._edited and name in loop.channels:
                restored[name] = loop.channels[name].from_checkpoint(value)
        if restored:
            loop.channels = {**loop.channels, **restored}
        versions: Any = loop.checkpoint["channel_versions"]
        for name in self._edited | restored.keys():
            versions[name] = loop.checkpointer_get_next_version(versions.get(name), None)
            if isinstance(loop.channels[name], DeltaChannel):
                loop._delta_channels_forced_snapshot.add(name)
        return bool(restored)

    def _changes(self, now: dict[str, Parts]) -> dict[str, list[Any]]:
        rows: dict[str, list[Any]] = {}
        for name in (name for name, it in now.items() if it != self._parts.get(name, it)):
            channel = self._loop.channels[name]
            value = channel.get() if isinstance(channel, DeltaChannel) else channel.checkpoint()
            rows[name] = [copied(value), self._version(name)]
            if (old := self._stored.get(name)) and (old[1] is None or gist(old[0]) != gist(value)):
                self._stored[name] = rows[name] = [None, None]
        self._parts = now
        self._edited |= rows.keys()
        return rows

    def _version(self, name: str) -> str:
        return str(self._loop.checkpoint["channel_versions"].get(name))

    def _look(self) -> dict[str, Parts]:
        """A new version of a trigger would start its nodes."""
        return {
            name: Parts(it.get())
            for name, it in self._loop.channels.items()
            if name not in self._loop.trigger_to_nodes and not name.startswith("__pregel")
            if it.is_available() and not isinstance(it, UntrackedValue)
        }


def edits_in(writes: Sequence[PendingWrite]) -> dict[str, list[Any]]:
    return {key.removeprefix(_EDIT): it for key, _, it in writes if key.startswith(_EDIT)}


def edit_in_doubt(name: str, why: str) -> Rejected:
    return Rejected(
        "EDIT_IN_DOUBT",
        f"a node edited {name} in place before the run stopped, and {why}; return changes from "
        "nodes, and begin this step again with update_state",
    )
