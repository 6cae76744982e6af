"""Lets an answer reach only a question that the thread showed when the answer was given.

LangGraph gives a plain `Command(resume=...)` to whichever `interrupt` comes first, and offers it
again to each later run of that step. But a subgraph, a `@task` and the root save separately. If a
worker dies between those saves, the root still shows a question that the others have left behind,
and the first `interrupt` to come is one that nobody has seen. Here that one gets no answer, so it
is asked.

An answer to a thread that shows no question, as at a breakpoint, still goes to the next one.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from langgraph._internal._constants import (
    CONFIG_KEY_RESUME_MAP,
    CONFIG_KEY_SCRATCHPAD,
    NULL_TASK_ID,
)
from langgraph.checkpoint.base import PendingWrite
from langgraph.checkpoint.serde.types import RESUME
from langgraph.config import get_config
from langgraph.pregel._loop import PregelLoop
from langgraph.pregel._utils import is_xxh3_128_hexdigest
from langgraph.types import Command, PregelExecutableTask, _interrupt_id

from ._resuming import was_edited

# In a config: the run's `Questions`, or None in a graph whose questions may take any answer.
QUESTIONS_KEY = "__pregel_roost_questions"
# The id of the root's write that has the latest plain answer, and the ids of its questions.
PLAIN_ANSWER = "plain-answer"


@dataclass(frozen=True)
class Questions:
    answered: set[str]
    """The ids of those that the plain answer, new or stored, was given to."""
    is_first_answer: bool
    """No earlier run can have got past those questions with a plain answer."""


def bind_questions(
    loop: PregelLoop, has_own_thread: bool, save: Callable[[str, Sequence[tuple[str, Any]]], None]
) -> bool:
    """Call it before the loop takes its input. False if its answers come from a parent."""
    configurable = loop.config["configurable"]
    # An `Interrupt` that a node has made by hand has no id that `interrupt` could match.
    shown = {*filter(is_xxh3_128_hexdigest, loop._pending_interrupts())}
    answer, answered = loop.input.resume if isinstance(loop.input, Command) else None, shown
    if loop.is_nested and answer is None:
        if _asks_under_new_ids(loop, has_own_thread):
            configurable[QUESTIONS_KEY] = None
        return False
    kept = next((it for key, _, it in loop.checkpoint_pending_writes if key == PLAIN_ANSWER), None)
    is_repeat = kept is not None and {*kept[0]} == shown
    if answer is None or (isinstance(answer, dict) and all(map(is_xxh3_128_hexdigest, answer))):
        answered = _load_plain_answer(loop.checkpoint_pending_writes, *kept) if kept else shown
    elif loop._has_persisted_parent:
        save(PLAIN_ANSWER, [(RESUME, [sorted(shown), answer])])
    questions = Questions(answered, is_first_answer=answered == shown and not is_repeat)
    configurable[QUESTIONS_KEY] = questions if shown or answered else None
    return True


def _asks_under_new_ids(loop: PregelLoop, has_own_thread: bool) -> bool:
    """True of a subgraph that is edited, replayed, never saved, or given a new thread each time."""
    questions: Questions | None = loop.config["configurable"].get(QUESTIONS_KEY)
    is_first_answer = questions is not None and questions.is_first_answer
    if not loop.checkpointer:
        return is_first_answer
    if has_own_thread and not loop._has_persisted_parent and is_first_answer:
        return True
    return not loop._loaded_latest or (was_edited(loop) and not loop._pending_interrupts())


def _load_plain_answer(writes: list[PendingWrite], ids: list[str], answer: Any) -> set[str]:
    """The ids of the questions that an earlier run's plain answer was given to.

    LangGraph's copy of the answer is a separate save, and may be older. So ours replaces it.
    """
    writes[:] = [it for it in writes if it[:2] != (NULL_TASK_ID, RESUME)]
    writes.append((NULL_TASK_ID, RESUME, answer))
    return {*ids}


def withhold_stray_answers(task: PregelExecutableTask, holds_plain_answer: bool) -> None:
    configurable = task.config["configurable"]
    scratchpad, ns = configurable[CONFIG_KEY_SCRATCHPAD], configurable["checkpoint_ns"]
    by_id, answers = configurable.get(CONFIG_KEY_RESUME_MAP) or {}, scratchpad.resume
    # LangGraph takes the id of a task's first question for that of any later one.
    is_by_first_id = len(answers) > 1 and _interrupt_id(ns, 0) in by_id
    if is_by_first_id and _interrupt_id(ns, len(answers) - 1) not in by_id:
        answers.pop()

    get_plain_answer = scratchpad.get_null_resume

    def get_if_answered(consume: bool = False) -> Any:
        return get_plain_answer(consume) if _may_take_plain_answer() else None

    # A subgraph's task asks through its parent's scratchpad, which is a frozen dataclass.
    if holds_plain_answer and configurable.get(QUESTIONS_KEY):
        object.__setattr__(scratchpad, "get_null_resume", get_if_answered)


def _may_take_plain_answer() -> bool:
    asker = get_config()["configurable"]
    questions: Questions | None = asker.get(QUESTIONS_KEY)
    asked = _interrupt_id(asker["checkpoint_ns"], len(asker[CONFIG_KEY_SCRATCHPAD].resume))
    return questions is None or asked in questions.answered
