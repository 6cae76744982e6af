"""Keeps an answer that was given by interrupt id, so that no node acts on one that could be lost.

LangGraph saves a plain `Command(resume=...)` before the node starts, but an answer by id only with
the node's result. If the worker died in between, a tool would have run on an approval of which the
thread has no record.

So the answer is saved first, and then behaves as a plain one does: a later run goes on with it,
unless that run brings a new answer. It is stored beside the task's own answers and not among them,
where an answer that is sent again would be taken for that of the task's next question.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

from langgraph._internal._constants import CONFIG_KEY_RESUME_MAP, CONFIG_KEY_SCRATCHPAD
from langgraph.checkpoint.base import PendingWrite
from langgraph.checkpoint.serde.types import ERROR, RESUME
from langgraph.errors import is_invalid_resume
from langgraph.types import PregelExecutableTask

# With a task's id, this makes the id of the write. LangGraph ignores a write of an unknown task.
_PREFIX = "answer:"


class Answers:
    """Those of one graph in one run. Each is its question's number and its value, or is empty."""

    def __init__(
        self,
        loaded: Iterable[PendingWrite],
        has_plain_answer: bool,
        save: Callable[[str, Sequence[tuple[str, Any]]], None],
    ) -> None:
        self._stored = {key: answer for key, _, answer in loaded if key.startswith(_PREFIX)}
        self._has_plain_answer = has_plain_answer
        self._save = save
        # For each task that has been given a kept answer, the number of that question.
        self._given: dict[str, int] = {}

    def before(self, task: PregelExecutableTask) -> None:
        """Saves the task's new answer, or gives it the one that an earlier run saved."""
        key, configurable = _PREFIX + task.id, task.config["configurable"]
        answers, stored = configurable[CONFIG_KEY_SCRATCHPAD].resume, self._stored.get(key)
        if stored and stored[0] == len(answers):
            if self._has_plain_answer:
                self._save(key, [(RESUME, [])])
                return
            answers.append(stored[1])
        elif answers and configurable.get(CONFIG_KEY_RESUME_MAP):
            self._save(key, [(RESUME, [len(answers) - 1, answers[-1]])])
        else:
            return
        self._given[task.id] = len(answers) - 1

    def was_given_earlier(self, task_id: str, number: int) -> bool:
        stored = self._stored.get(_PREFIX + task_id)
        return bool(stored and stored[0] == number)

    def after(self, task_id: str, writes: Sequence[tuple[str, Any]]) -> None:
        """Drops an answer that was not valid. After any other error it may have been acted on."""
        number, last = self._given.pop(task_id, None), dict(writes)
        if number is None or ERROR not in last or not is_invalid_resume(last[ERROR]):
            return
        # Otherwise the task took its own answer, and it was a subgraph's that was not valid.
        if len(last.get(RESUME, ())) <= number:
            self._save(_PREFIX + task_id, [(RESUME, [])])
