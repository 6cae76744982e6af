"""Matches each call of a `@task` or a subgraph with what was saved for it. No I/O.

LangGraph names such a call by its number within its caller, which is its slot here. But parallel
branches reach their calls in any order, and a retry goes on counting, so one call would get the
result, the question or the answer of another. The saver therefore chooses the slot, and records
the function and the arguments of the call that has it.
"""

import functools
import itertools
import threading
from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple, TypeAlias

from langgraph._internal._constants import RETURN
from langgraph.checkpoint.base import PendingWrite

from .._errors import Rejected
from ._captures import captured_by
from ._fingerprints import fingerprint, gist, is_same
from ._given import Given, have_same_edit
from ._in_place import edits_in
from ._rows import CALL, Rider

Kind: TypeAlias = Literal["task", "graph"]
Slot: TypeAlias = tuple[str, int]

# With a task's id and a key, this makes the task id of a tool call's result. See `_tools.py`.
_TOOL = "tool:"
# No earlier release has used a slot from here on.
_UNUSED_SLOTS = 1_000_000


class Record(NamedTuple):
    names: list[str]
    """That of a function, or those of a subgraph's nodes. A new version may have other nodes."""
    digests: list[str]
    """Of its arguments, and of the same with names in place of its caller's state. If they hold an
    error that has fields of its own, also of both without those, as a resume may load it. If they
    hold messages of the state, also of the arguments with those ids in place of their ranks."""
    twins: int
    """How many equal calls its attempt had made before it."""
    namesakes: int
    """How many calls of the same function its tool, or its attempt outside any tool, had made."""
    tool: str = ""
    """The id of the tool call that made it."""
    is_ambiguous: bool = False
    """It differs from an equal call of a parallel branch only in what no record can hold."""
    origin: str = ""
    """A digest of its tool's input and, in a parallel branch, of what its function has captured."""
    task: str = ""
    """The id of its `@task`. A record is stored as a list, so a new field goes at the end."""
    edits: Mapping[str, list[str]] = {}
    """Digests of each field that it was given by name, and that had changed in place."""
    are_edits_own: bool = False
    """No call and no earlier attempt can have made them."""


class Call(NamedTuple):
    kind: Kind
    names: list[str]
    arguments: Any
    tool: str
    position: int | None
    """That of its tool among the parallel calls of a `ToolNode`."""
    has_answer: bool
    """That tool has taken an answer that no earlier release had, and so neither had this call."""
    branch: object
    """The thread, the asyncio task or the racing tool that makes it."""
    callee: object
    origin: str


@dataclass
class Tally:
    """The calls of one attempt."""

    counts: Counter[object] = field(default_factory=Counter)
    slots: set[Slot] = field(default_factory=set)
    reused: set[Slot] = field(default_factory=set)
    by_order: dict[Slot, int] = field(default_factory=dict)
    """The slots with no record that parallel tools have taken, each with its tool's position."""
    inherited: set[str] = field(default_factory=set)
    """The kinds of those under which an earlier release has saved something."""
    equals: dict[object, dict[Any, object]] = field(default_factory=lambda: defaultdict(dict))
    """For each digest and name: what was hidden in each such call, with its branch."""

    def count(self, *key: object) -> int:
        self.counts[key] += 1
        return self.counts[key] - 1

    def refuse_if_mixed(self, inherited: Slot | None = None) -> None:
        """An earlier release did not say whose call a result was, and parallel tools race."""
        if inherited in self.by_order:
            self.inherited.add(inherited[0])
        for kind in self.inherited.copy():
            if len({at for slot, at in self.by_order.copy().items() if slot[0] == kind}) > 1:
                raise _in_doubt(f"a {kind}", "an earlier release has saved it among other tools'")


class Calls:
    """Those of one task, in all its attempts."""

    def __init__(
        self,
        place: tuple[str, str, str],
        stored: Mapping[str, list[PendingWrite]] | None,
        is_updated: bool,
        managed: dict[str, object],
        untracked: dict[str, object],
    ) -> None:
        """`place` has the task's namespace, checkpoint and id. `stored` has the step's writes by
        task, and is None in a replay, whose calls all run again. The fields of the state that are
        `managed`, such as the number of steps that are left, or `untracked` differ between runs."""
        self._place, self._is_updated = place, is_updated
        self._managed, self._unsaved = managed, managed | untracked
        self._lock, self._is_replay = threading.Lock(), stored is None
        self._records: dict[Slot, Record] = {}
        self._by_digest: dict[tuple[str, int], set[Slot]] = defaultdict(set)
        self._ambiguous: set[Slot] = set()
        self.running: set[Slot] = set()
        self.finished: dict[str, list[Any]] = {}
        """Each finished call of a `ToolNode` has its result, and the questions that it asked."""
        for key, _, value in (stored or {}).get(place[2], ()):
            if key.startswith(CALL):
                kind, number = key.split(":")[2:]
                self._note((kind, int(number)), Record(*value))
            elif key.startswith(_TOOL):
                self.finished[key.split(":")[2]] = value
        self._stored, self._saved = stored or {}, {**self._records}
        self._unclaimed = {**self._records}

    def digest(self, value: Any, given: Given) -> str:
        """Of a question. All of that is shown, even what only a serializer that pickles saves."""
        objects: list[object] = []
        digest = gist(value, None, self._managed, objects.append, rank_of=given.rank_of)
        return digest + fingerprint(objects) if objects else digest

    def take(self, tally: Tally, call: Call, given: Given) -> tuple[Slot, Rider]:
        """The rider must be saved with anything that is saved for the call."""
        kind, names, scoped = call.kind, call.names, [call.arguments, call.position]
        objects: list[object] = []
        of = functools.partial(gist, scoped, unsaved=self._unsaved, rank_of=given.rank_of)
        digest, used = of(note_object=objects.append), set[str]()
        exact = loose = digest, of(given.value, note_name=used.add)
        if (detailed := of(has_error_fields=True)) != digest:
            exact = detailed, of(given.value, has_error_fields=True)
        by_ids = of(has_error_fields=True, rank_of=given.id_of)
        digests, edits = sorted({*loose, *exact, by_ids}), given.pass_on(used)
        are_own, given.has_been_used = not given.has_been_used, True
        settings = gist(call.callee, note_object=objects.append)
        objects = [part for it in objects for part in captured_by(it, set())]
        with self._lock:
            position = tally.count(kind, call.has_answer) + call.has_answer * _UNUSED_SLOTS
            namesakes = tally.count(kind, (call.tool,), *names)
            twins = max(tally.count(kind, *names, it) for it in digests)
            # Only within one attempt can objects be compared, by their ids, which it must keep.
            hidden, equals = (settings, *map(id, objects)), tally.equals[digest, *names]
            equals[hidden, call.branch] = objects
            is_ambiguous = any(it != hidden and branch != call.branch for it, branch in equals)
            record = Record(
                names,
                digests,
                twins,
                namesakes,
                call.tool,
                is_ambiguous,
                call.origin,
                edits=edits,
                are_edits_own=are_own,
            )
            if self._is_order_unknown(tally, record) and not self._may_swap(record):
                raise _in_doubt(names[0], "parallel branches gave it the same arguments")
            slot = self._match(tally, kind, record, given, *exact, by_ids)
            slot = slot or self._rival(kind, record, call.arguments)
            free = ((kind, it) for it in itertools.count(position))
            slot = slot or next(it for it in free if it not in self._records)
            if slot in self._records:
                if self._records[slot].origin != call.origin and not self._may_swap(record):
                    raise _in_doubt(names[0], "its function has captured other values")
                tally.reused.add(slot)
            elif call.position is not None and not (call.has_answer or self._is_replay):
                tally.by_order[slot] = call.position
                tally.refuse_if_mixed()
            self._note(slot, record)
            self._unclaimed.pop(slot, None)
            tally.slots.add(slot)
            self.running.add(slot)
        return slot, self._rider(f"{CALL}{{}}:{kind}:{slot[1]}", [*record])

    def tools_results(self) -> list[Rider]:
        return [self._rider(f"{_TOOL}{{}}:{key}", it) for key, it in self.finished.copy().items()]

    def _rider(self, key: str, value: Any) -> Rider:
        ns, checkpoint_id, caller = self._place
        return Rider(ns, checkpoint_id, key.format(caller), value)

    def _may_swap(self, call: Record) -> bool:
        """Whether it is one of several equal calls that have all finished with equal results."""
        twins = [it for it in self._saved.values() if _is_equal(it, call)]
        writes = (write for it in twins for write in self._stored.get(it.task, ()))
        results = [result for _, channel, result in writes if channel == RETURN]
        is_among = any(it.origin == call.origin for it in twins) and call.twins < len(twins)
        is_done = is_among and len(results) == len(twins)
        return is_done and all(is_same(it, results[0]) for it in results)

    def _is_order_unknown(self, tally: Tally, call: Record) -> bool:
        """Such calls may have come in another order before, and only their order tells them."""
        earlier = (self._records[it] for it in self._ambiguous - tally.slots)
        reused = (self._records[it] for it in tally.reused if call.is_ambiguous)
        return any(_is_equal(it, call) for it in itertools.chain(earlier, reused))

    def _note(self, slot: Slot, record: Record) -> None:
        self._records[slot] = record
        self._ambiguous.update([slot] * record.is_ambiguous)
        for digest in record.digests:
            self._by_digest[digest, record.twins].add(slot)

    def _match(
        self,
        tally: Tally,
        kind: Kind,
        call: Record,
        given: Given,
        plain: str,
        named: str,
        by_ids: str,
    ) -> Slot | None:
        """A retry leaves a call that is still running behind, so the highest slot is the one.

        But a match by ids comes first, since a message can inherit the rank of one that is removed.
        """
        found = [
            (self._records[slot].names == call.names, digest == by_ids != plain, slot)
            for digest in (plain, named, by_ids)
            for slot in self._by_digest[digest, call.twins]
            if slot not in tally.slots and slot not in self.running
            if slot[0] == kind and _is_namesake(self._records[slot], call)
            if digest in (plain, by_ids) or self._has_same_edits(slot, call, given)
        ]
        return max(found)[-1] if found else None

    def _has_same_edits(self, slot: Slot, call: Record, given: Given) -> bool:
        """A name stands for the state as it was given, so its node must have changed that alike.

        A resume lacks the edits of the calls and the neighbours that have finished. A retry has
        those that its earlier attempts made after the call, so only what it has set itself counts.
        """
        saved, names = self._records[slot], {*call.edits}
        if slot not in self._unclaimed:
            names = {*given.varied}
        elif saved.are_edits_own and not any(map(edits_in, self._stored.values())):
            names |= {*saved.edits}
        return all(have_same_edit(call.edits, saved.edits, it) for it in names)

    def _rival(self, kind: Kind, call: Record, arguments: Any) -> Slot | None:
        """What an earlier run called here, with other arguments, and this one has not asked for.

        That may be this call, with an argument such as the time, or it may be another. So neither
        giving its result nor running the function again is safe.
        """
        for slot, it in self._unclaimed.items():
            is_in_its_place = (slot[0], it.tool, it.namesakes) == (kind, call.tool, call.namesakes)
            if is_in_its_place and _is_namesake(it, call):
                if kind == "graph" and (self._is_updated or arguments == [None]):
                    return slot
                raise Rejected(
                    "CALL_CHANGED",
                    f"the {kind} {', '.join(call.names)} was called with other arguments before "
                    "the run stopped; compute what varies inside a task, and begin this step "
                    "again with update_state",
                )
        return None


def _in_doubt(name: str, why: str) -> Rejected:
    return Rejected(
        "CALL_IN_DOUBT",
        f"the result of {name} cannot be told from another's, since {why}; pass "
        "what differs as an argument, and begin this step again with update_state",
    )


def _is_equal(one: Record, other: Record) -> bool:
    return _is_namesake(one, other) and not {*one.digests}.isdisjoint(other.digests)


def _is_namesake(one: Record, other: Record) -> bool:
    return not {*one.names}.isdisjoint(other.names)
