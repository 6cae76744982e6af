"""The saver's own records: the `Command`s of a step, and the calls of its tasks. No I/O.

Each is one pending write, under a task id that LangGraph does not know and so passes over. It is
thus read, copied, encrypted and pruned with its checkpoint.
"""

import contextlib
import copy
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple, TypeAlias, TypeVar

from langgraph.checkpoint.base import PendingWrite
from langgraph.pregel._task_status import read_task_statuses

T = TypeVar("T")
Write: TypeAlias = tuple[str, Any]

# With its number in its step, this makes the task id of a `Row`.
COMMAND = "command:"
# The task id of a call's record begins with this.
CALL = "call:"
# Where such a record has the id of its `@task`.
_TASK_AT = 7
# In the config of a save: the `Rider`s that go in its transaction.
RIDERS_KEY = "__pregel_roost_riders"
# In the config of a checkpoint's save: it is a new revision of the stored checkpoint of that id.
# It is true if that has the update of a new answer.
REVISES_KEY = "__pregel_roost_revises"


class Rider(NamedTuple):
    """A record that costs no request, because it goes with another save."""

    ns: str
    checkpoint_id: str
    key: str
    value: Any


@dataclass
class Row:
    """One `Command`. Its update is not here, since the checkpoint's values have taken it in."""

    questions: list[str] = field(default_factory=list)
    """The ids that it was sent to."""
    answers: dict[str, Any] = field(default_factory=dict)
    """By their questions' ids, and by the places of those that will come again under other ids."""
    plain: list[Any] = field(default_factory=list)
    """Its answer, if that named no question."""
    reach: Literal["next", "edited"] | None = None
    """Where its answers may still be taken: anywhere, or in an edited or replayed subgraph."""
    meant: list[str] = field(default_factory=list)
    """If there are any, only the equal of one of these questions may take them."""
    values: dict[str, str] = field(default_factory=dict)
    """Digests of the questions that an earlier release asked, by their ids."""
    update: list[str] = field(default_factory=list)
    """Digests of its update and its `goto`. A repeat has one of them."""
    nodes: list[str] = field(default_factory=list)
    """The triggers of the nodes that were due."""
    left: str | None = None
    """A digest of what its update left in the fields that accumulate."""
    sends: bool = False
    over: bool = False
    """A run has since stopped in this step with no error, as at a breakpoint."""

    @property
    def is_correction(self) -> bool:
        """Whether it has only repeated an earlier step's plain answer, with a new update."""
        return bool(self.plain) and not (self.answers or self.reach or self.over)

    @property
    def is_only_update(self) -> bool:
        """Whether it has brought no answer, and so leaves the turn's last one as it was."""
        return not (self.plain or self.answers or self.reach or self.over)


def rows_in(writes: Iterable[PendingWrite]) -> dict[int, Row]:
    found = ((key.removeprefix(COMMAND), it) for key, _, it in writes if key.startswith(COMMAND))
    return dict(sorted((int(number), Row(**it)) for number, it in found))


def asked_in(writes: Sequence[PendingWrite]) -> set[str]:
    """The ids of the latest questions of unfinished nodes, whether or not they are answered.

    A `@task`'s question is shown only once its node has passed it on, which is another save.
    """
    called = {it[_TASK_AT] for key, _, it in writes if key.startswith(CALL)}
    statuses = read_task_statuses(it for it in writes if it[0] not in called).values()
    return {it.id for status in statuses for it in status.pending_interrupts}


def copied(value: T) -> T:
    """A node may change what it is given, and a later attempt must not see that."""
    with contextlib.suppress(Exception):
        return copy.deepcopy(value)
    return value
