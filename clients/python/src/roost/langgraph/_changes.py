"""Digests of what was done to a value in place, which leave out the parts that were kept. No I/O.

So they are equal for one edit of two values, as when a node puts a message in front of a list that
an update has since made longer. For one value, they differ whenever the outcome does.
"""

import dataclasses
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from pydantic import BaseModel

from ._in_place import Parts, contents, is_atom


def changes(then: Parts, now: Any, digest: Callable[[Any], str]) -> set[str]:
    """Two edits are the same if they share a digest. A place in a list counts from either end."""
    change = _Change(then)
    return {digest(change.of(then.value, now, from_end, ())) for from_end in (False, True)}


class _Change:
    def __init__(self, then: Parts) -> None:
        self._then, self._is_intact = then, dict[int, bool]()

    def of(self, old: Any, new: Any, from_end: bool, around: tuple[int, ...]) -> object:
        if type(new) is int and (old is None or type(old) is int):
            return "step", new - (old or 0)
        if type(old) is not type(new) or id(new) in around:
            return "set", new
        if isinstance(new, str):
            at = new.rfind(old) if from_end else new.find(old)
            return ("set", new) if at < 0 else ("around", new[:at], new[at + len(old) :])
        if isinstance(new, list | tuple | deque):
            return self._of_list(self._then.contents_of(old), [*new], from_end)
        if isinstance(new, set):
            members = {*self._then.contents_of(old)}
            return "members", members - new, new - members
        if isinstance(new, dict | BaseModel) or dataclasses.is_dataclass(new):
            before, after = _keyed(self._then.contents_of(old)), _keyed(contents(new))
            changed = {
                key: self.of(before.get(key), it, from_end, (*around, id(new)))
                for key, it in after.items()
                if key not in before or not self._is_kept(before[key], it)
            }
            return "keys", before.keys() - after.keys(), changed
        return "set", new

    def _of_list(self, old: Sequence[Any], new: Sequence[Any], from_end: bool) -> object:
        """An item that has been edited counts whole, since its place may now be another's."""
        places = range(len(new) - len(old) + 1)
        for at in reversed(places) if from_end else places:
            if self._count_kept(old, (new[it] for it in range(at, len(new)))) == len(old):
                return "around", new[:at], new[at + len(old) :]
        head = self._count_kept(old, new)
        tail = self._count_kept(reversed(old[head:]), reversed(new[head:]))
        place = ("before", tail) if from_end else ("after", head)
        return place, old[head : len(old) - tail], new[head : len(new) - tail]

    def _count_kept(self, old: Iterable[Any], new: Iterable[Any]) -> int:
        count = 0
        for pair in zip(old, new, strict=False):
            if not self._is_kept(*pair):
                break
            count += 1
        return count

    def _is_kept(self, old: Any, new: Any) -> bool:
        if is_atom(old):
            return type(old) is type(new) and (old is new or old == new)
        if old is new and id(old) not in self._is_intact:
            # A part that leads back to it is no change of its own.
            self._is_intact[id(old)] = True
            before, after = _keyed(self._then.contents_of(old)), _keyed(contents(old))
            self._is_intact[id(old)] = before.keys() == after.keys() and all(
                self._is_kept(it, after[key]) for key, it in before.items()
            )
        return old is new and self._is_intact[id(old)]


def _keyed(parts: Any) -> dict[Any, Any]:
    return parts if isinstance(parts, dict) else dict(enumerate(parts))
