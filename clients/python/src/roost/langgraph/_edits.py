"""Finds the question that the thread shows among those of a subgraph that has been edited.

An edit gives the subgraph's tasks new ids, and so their questions too, and it forgets their
answers. A node that was at its second question thus asks its first again, while the thread still
shows the second. An id is a hash of a task's namespace and the question's number. So a question is
the one that is shown if it would have had that id under the task ids from before the edit.
"""

import itertools
from collections.abc import Sequence
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph._internal._constants import NS_END, NS_SEP
from langgraph.checkpoint.base import CheckpointTuple
from langgraph.checkpoint.serde.types import INTERRUPT
from langgraph.pregel._loop import PregelLoop
from langgraph.types import Interrupt, _interrupt_id


class Edit:
    def __init__(self, loop: PregelLoop, shown: set[str]) -> None:
        self.loop = loop
        self.unread: RunnableConfig | None = loop.prev_checkpoint_config
        """The next checkpoint back, until `learn` has been given the one that asked."""
        self._shown = shown
        self._askers: list[str] = []

    def learn(self, found: Sequence[CheckpointTuple]) -> None:
        """It takes a listing of `unread`, which is empty after a prune."""
        self.unread = None
        for earlier in found:
            writes = [it for it in earlier.pending_writes or () if it[1] == INTERRUPT]
            asked = question_ids([it[1:] for it in writes])
            if not asked and earlier.metadata.get("source") in ("update", "fork"):
                self.unread = earlier.parent_config
            # Two `Send`s to one node, or two calls of one `@task`, differ only in their task ids.
            elif asked <= self._shown:
                self._askers = [it[0] for it in writes]

    def is_shown(self, task_ns: str, number: int) -> bool:
        """Never true of a subgraph inside this one, whose earlier task ids are not known."""
        own = self.loop.config["configurable"]["checkpoint_ns"].split(NS_SEP)
        names = [it.partition(NS_END)[0] for it in task_ns.split(NS_SEP)[len(own) :]]
        for ids in itertools.permutations(self._askers, len(names)):
            earlier_ns = NS_SEP.join([*own, *map(NS_END.join, zip(names, ids, strict=True))])
            if _interrupt_id(earlier_ns, number) in self._shown:
                return True
        return False


def question_ids(writes: Sequence[tuple[str, Any]]) -> set[str]:
    raised = [it for channel, it in writes if channel == INTERRUPT and isinstance(it, Sequence)]
    return {it.id for some in raised for it in some if isinstance(it, Interrupt)}
