"""Gives each `interrupt` the answer that a `Command`'s row has for that very question.

LangGraph names a question by its task and its number, and gives a plain answer to whichever comes
first. So a "yes" could reach a new draft, a parallel branch, or a question that nobody has seen.
Here LangGraph is given no answer, and a question's id says where it was asked and what it asked.
The one rule is that an answer goes only to a question that equals the one it was given to. Any
other question is asked, even if an update or an edit is why it differs.

An edit renames a step's tasks, so then the answer goes to the equal question of the same node. If
the thread has shown no question, as at a breakpoint, it goes to the next. Which question took such
an answer is saved before anything else, so no later run can get past that one and find it free.
"""

import itertools
import sys
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

from langchain_core.runnables import RunnableConfig
from langgraph._internal._constants import CONFIG_KEY_SCRATCHPAD, NS_END, NS_SEP
from langgraph.checkpoint.base import PendingWrite
from langgraph.checkpoint.serde.types import INTERRUPT
from langgraph.errors import GraphInterrupt
from langgraph.types import Interrupt, PregelExecutableTask, _interrupt_id

from . import _earlier as earlier
from ._commands import Commands
from ._fingerprints import gist, is_same
from ._resuming import was_edited
from ._rows import Row, copied

# In a config: the `Commands` of its graph and of those around it, outermost first.
_COMMANDS_KEY = "__pregel_roost_commands"
# In a config: the namespace of the outermost graph that is never saved, or found its thread empty,
# and the tasks that have asked at each place in it. None if that graph has since found its thread.
_AFRESH_KEY = "__pregel_roost_afresh"
# In a config: True inside a subgraph that was edited or is replayed.
_CHANGED_KEY = "__pregel_roost_changed"
# In a task's config: a digest of the nodes and calls that lead to it, which no edit changes.
_NODE_KEY = "__pregel_roost_node"
# The digits of an id: of its task's namespace, of that task's lasting place, of its node, and of
# its value with its tool and a count of the equal questions before it.
_NAMESPACE, _PLACE, _WHAT, _NODE_AND_WHAT = slice(8), slice(8, 16), slice(24, 32), slice(16, 32)
_taking = threading.Lock()


class Asker(NamedTuple):
    """A tool call, or else its task's own code."""

    id: str = ""
    digest: str = ""
    """Of the tool's name and input."""
    position: int | None = None
    """Among the parallel calls of a `ToolNode`."""
    is_racing: bool = False
    """Other tools are at work, which may yet come to the question that has been answered."""


def commands_of(config: RunnableConfig) -> tuple[Commands, ...]:
    found: tuple[Commands, ...] = config["configurable"].get(_COMMANDS_KEY, ())
    return found


def join(own: Commands, has_own_thread: bool) -> None:
    """Call it before a graph takes its input."""
    loop = own.loop
    configurable, outer = loop.config["configurable"], commands_of(loop.config)
    configurable[_COMMANDS_KEY] = (*outer, own) if loop.is_nested else (own,)
    if not loop.is_nested:
        return
    if not loop.checkpointer or (has_own_thread and not loop._has_persisted_parent):
        afresh = configurable.get(_AFRESH_KEY)
        configurable[_AFRESH_KEY] = afresh or (configurable["checkpoint_ns"], {})
        return
    if has_own_thread:
        configurable.setdefault(_AFRESH_KEY, None)
    is_edited = was_edited(loop) and not loop._pending_interrupts()
    if loop._loaded_latest and not is_edited:
        return
    for commands in outer:
        if (row := commands.brought) and (is_edited or row.plain):
            asked = commands.loop._pending_interrupts()
            meant = row.meant or [it for it in row.questions if it in asked]
            # A replay may be of an earlier question than the thread's last.
            row.meant = meant if is_edited else sorted(loop._pending_interrupts()) or meant
            row.reach = row.reach or ("edited" if row.meant else None)
            commands.note_changed(row)
    configurable[_CHANGED_KEY] = True


class Questions:
    """Those of one task."""

    def __init__(self, task: PregelExecutableTask, writes: Sequence[PendingWrite]) -> None:
        """`writes` are those that its step has stored for it."""
        self.config, configurable = task.config, task.config["configurable"]
        self.steps, self.ns = commands_of(task.config), configurable["checkpoint_ns"]
        self.nodes = [it.partition(NS_END)[0] for it in self.ns.split(NS_SEP)]
        self.path = task.config.get("metadata", {}).get("langgraph_path")
        self.node = gist([configurable.get(_NODE_KEY), self.nodes, self.path])[:8]
        configurable[_NODE_KEY] = self.node
        self.counted: list[Any] = configurable[CONFIG_KEY_SCRATCHPAD].resume
        """The answers that an earlier release has given it, which are known only by number."""
        if (kept := earlier.answer_by_id(writes)) and kept[0] == len(self.counted):
            self.counted.append(kept[1])
        asked = (it for _, name, its in writes if name == INTERRUPT for it in _as_list(its))
        self.shown = {it.id: it.value for it in asked if isinstance(it, Interrupt)}

    def place(self) -> tuple[str, Callable[[int], str]]:
        """A name that is the same in every run, and an earlier release's ids for its questions."""
        if (afresh := self.config["configurable"].get(_AFRESH_KEY)) is None:
            return self.ns, lambda number: _interrupt_id(self.ns, number)
        place = [afresh[0], self.nodes, self.path]
        # A node in a loop may ask at each visit. Its step will not do, since it differs by run.
        visits = afresh[1].setdefault(str(place), {})
        visit = visits.setdefault(self.ns, len(visits))
        return f"{place}{visit}", lambda number: f"{[*place, number]}{visit}"

    def withdraw_contrary(self) -> bool:
        """Whether a new answer contradicted one of an earlier release."""
        for commands, (number, answer) in itertools.product(self.steps, enumerate(self.counted)):
            asked = _interrupt_id(self.ns, number)
            if asked in commands.new_answers and not is_same(commands.answers()[asked], answer):
                commands.withdraw(asked)
                return True
        return False


class Answers:
    """Those that one attempt takes. It stands in for the list in LangGraph's scratchpad."""

    def __init__(
        self, questions: Questions, asker: Callable[[], Asker], digest: Callable[[Any], str]
    ) -> None:
        self._questions, self._steps = questions, questions.steps
        self._asker, self._digest = asker, digest
        self.taken: dict[str, Asker] = {}
        """By their questions' ids."""
        self._old: set[str] = set()
        """Those of them that an earlier release had answered."""
        self._given: list[tuple[str, Any]] = []
        self._unchecked: set[int] = set()
        self._counts = Counter[str]()

    def in_scratchpad(self, scratchpad: Any) -> Any:
        return replace(
            scratchpad, interrupt_counter=self._ask, resume=self, get_null_resume=lambda _=0: None
        )

    def __len__(self) -> int:
        return len(self._given)

    def __getitem__(self, at: int | slice) -> Any:
        """`interrupt` reads an answer, checks it, and then reads what it is to save."""
        if isinstance(at, slice):
            self._unchecked.discard(at.stop - 1)
            return self._questions.counted
        self._unchecked.add(at)
        return copied(self._given[at][1])

    def has_new(self, position: int) -> bool:
        taken = self.taken.copy().items()
        return any(it.position == position and key not in self._old for key, it in taken)

    def withdraw_invalid(self) -> None:
        """An answer that has failed its `response_schema` was seen by no code."""
        for commands, at in itertools.product(self._steps, self._unchecked):
            commands.withdraw(self._given[at][0])

    def _ask(self) -> int:
        """Stands in for the counter that `interrupt` calls. Only its frame has the question."""
        given, asker, questions = sys._getframe(1).f_locals, self._asker(), self._questions
        value = self._digest(given["value"])
        what = gist([value, asker.digest, asker.position])
        with _taking:
            place, ids_by_number = questions.place()
            where = gist(questions.ns)[_NAMESPACE] + gist(place)[_PLACE] + questions.node
            while (asked := where + gist([what, self._counts[what]])[_WHAT]) in self.taken:
                self._counts[what] += 1
            self._counts[what] += 1
            for key, answer in self._candidates(asked, value, ids_by_number, asker):
                if key not in self.taken:
                    self.taken[key] = asker
                    for commands in self._steps:
                        commands.note_taken(key)
                    self._given.append((key, answer))
                    return len(self._given) - 1
        for commands in self._steps if asker.is_racing and asker.position is None else ():
            commands.unused.clear()
        adapter, schema = given.get("adapter"), given.get("response_schema")
        schema = adapter.json_schema() if adapter else schema
        raise GraphInterrupt((Interrupt(given["value"], asked, response_schema=schema),))

    def _candidates(
        self, asked: str, value: str, ids_by_number: Callable[[int], str], asker: Asker
    ) -> Iterator[tuple[str, Any]]:
        """The answers that it may take, the best first."""
        stored, counted = self._stored(), self._questions.counted
        same = [(key, it) for key, it in stored.items() if self._is_same(key, asked)]
        if asker.position is not None:
            yield from same
        for number in itertools.count():
            key = ids_by_number(number)
            if number >= len(counted) and key not in stored:
                break
            if key not in self.taken and self._has_value(key, value):
                if number < len(counted) or key in self._first_row().answers:
                    self._old.add(key)
                yield key, counted[number] if number < len(counted) else stored[key]
        yield from same
        yield from self._bind(asked)

    def _has_value(self, key: str, value: str) -> bool:
        """An earlier release's id has no digest, and its value is stored only until the next."""
        shown = self._questions.shown
        known = self._digest(shown[key]) if key in shown else None
        for commands in self._steps:
            for row in (it for it in commands.rows.values() if key in it.answers):
                if known and key not in row.values:
                    row.values = row.values | {key: known}
                    commands.note_changed(row)
                known = known or row.values.get(key)
        return known in (None, value)

    def _bind(self, asked: str) -> list[tuple[str, Any]]:
        """Gives it an answer that was sent to no question, or to its equal before an edit."""
        is_changed = _CHANGED_KEY in self._questions.config["configurable"]
        for commands in reversed(self._steps):
            for row in commands.rows.values():
                equal = next((it for it in row.meant if _is_equal(it, asked)), "")
                if (row.reach == "next" or (row.reach and is_changed)) and (equal or not row.meant):
                    answer = row.answers.get(equal, *row.plain)
                    row.answers = row.answers | {asked: answer}
                    commands.note_bound(row, equal)
                    return [(asked, answer)]
        return []

    def _is_same(self, key: str, asked: str) -> bool:
        is_own = any if _AFRESH_KEY in self._questions.config["configurable"] else all
        parts = (key[it] == asked[it] for it in (_NAMESPACE, _PLACE))
        return key[_WHAT] == asked[_WHAT] and is_own(parts)

    def _stored(self) -> dict[str, Any]:
        return {key: it for commands in self._steps for key, it in commands.answers().items()}

    def _first_row(self) -> Row:
        return self._steps[0].rows.get(earlier.NUMBER) or Row()


def _is_equal(one: str, other: str) -> bool:
    return one[_NODE_AND_WHAT] == other[_NODE_AND_WHAT]


def _as_list(asked: Any) -> Sequence[Any]:
    return asked if isinstance(asked, Sequence) else [asked]
