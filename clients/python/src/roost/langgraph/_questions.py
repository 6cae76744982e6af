"""Lets an answer reach only a question that the thread showed when the answer was given.

LangGraph gives a plain `Command(resume=...)` to whichever `interrupt` comes first, and offers it
again to each later run of that step. But a subgraph, a `@task` and the root save separately. If a
worker dies between those saves, the root still shows a question that the others have left behind,
and the first `interrupt` to come is one that nobody has seen. Here that one gets no answer, so it
is asked.

An answer to a thread that shows no question, as at a breakpoint, goes to the next one. So does
one to a subgraph that was replayed, whose questions have new ids. For edits see `_edits.py`.
Such an answer is open until a question takes it. That is saved before anything else, so no later
run can get past that question and still find the answer open.
"""

import contextlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph._internal._constants import (
    CONFIG_KEY_RESUME_MAP,
    CONFIG_KEY_SCRATCHPAD,
    NS_END,
    NS_SEP,
    NULL_TASK_ID,
)
from langgraph.checkpoint.base import PendingWrite
from langgraph.checkpoint.serde.types import ERROR, RESUME
from langgraph.config import get_config
from langgraph.pregel._loop import PregelLoop
from langgraph.pregel._utils import is_xxh3_128_hexdigest
from langgraph.types import Command, PregelExecutableTask, _interrupt_id

from .._errors import Rejected
from ._answers import Answers
from ._attempts import latest_attempt
from ._commands import is_by_id
from ._edits import Edit, question_ids
from ._fingerprints import fingerprint
from ._resuming import was_edited

# In a config: the run's `Questions`.
QUESTIONS_KEY = "__pregel_roost_questions"
# The id of the root's write that has the latest plain answer, and the ids of its questions.
PLAIN_ANSWER = "plain-answer"
# With a question's id, this makes the id of a write that says where it was asked. Only a subgraph
# that begins afresh in each run needs one, since it will ask again under another id.
_ASKED_AT = "asked-at:"
# With a task's id, these make the ids of writes that say how it failed after an answer.
# The first is true until the task runs again. The second has the count of the task's answers, and
# the fingerprint of the last as it was given.
_FAILED_ALONE, _HAS_CALLED = "failed-alone:", "has-called:"
# In a config: the namespace of the outermost graph that is never saved, or found its thread empty.
_AFRESH_KEY = "__pregel_roost_afresh"
# In a config: whether the next question of its graph may take the plain answer, whatever its id.
# In an edited subgraph it is the `Edit` that decides.
_OPEN_KEY = "__pregel_roost_open"
# In a config: the answered question is that of another task than the one which it comes from.
_BYSTANDER_KEY = "__pregel_roost_bystander"
# Among the ids of an answer's questions: the next one of an edited or replayed subgraph.
_NEXT = "next"

Save = Callable[[str, Sequence[tuple[str, Any]]], None]


@dataclass
class Questions:
    holder: PregelLoop
    """The graph that was given the plain answer."""
    config: RunnableConfig | None
    """The checkpoint at which that is stored, if it is."""
    answer: Any
    answered: set[str]
    """The ids of those that the plain answer, new or stored, was given to."""
    stored_ids: set[str]
    is_new: bool
    """This run has brought the answer."""
    places: set[str]
    """Where those questions were asked, if that was in a subgraph that begins afresh."""
    answered_earlier: Sequence[str]
    """The ids of those that an earlier run's plain answer was given to."""
    as_given: list[tuple[Any, str]]
    """Each answer of this run, and its fingerprint from before a node could change it in place."""
    asked_at: dict[str, str] = field(default_factory=dict)
    """The place of each such question of this run, by its id."""
    visits: dict[str, dict[str, int]] = field(default_factory=dict)
    """Numbers the questions that one node has asked in this run, by their ids."""
    is_taken: bool = False

    def unsaved_ids(self) -> set[str] | None:
        return self.answered if self.config and self.answered != self.stored_ids else None

    def writes(self, ids: set[str]) -> list[tuple[str, Any]]:
        return [(RESUME, [sorted(ids), self.answer])]


def bind_questions(loop: PregelLoop, has_own_thread: bool, save: Save) -> bool:
    """Call it before the loop takes its input. False if its answers come from a parent."""
    configurable, writes = loop.config["configurable"], loop.checkpoint_pending_writes
    answer = loop.input.resume if isinstance(loop.input, Command) else None
    if loop.is_nested and answer is None:
        _bind_subgraph(loop, has_own_thread)
        return False
    # An `Interrupt` that a node has made by hand has no id that `interrupt` could match.
    answered = shown = {*filter(is_xxh3_128_hexdigest, loop._pending_interrupts())}
    kept = next((it for key, _, it in writes if key == PLAIN_ANSWER), None)
    is_new = answer is not None and not is_by_id(answer)
    is_open = not shown
    answered_earlier = kept[0] if kept else ()
    given = [answer] if is_new else (answer or {}).values()
    if not is_new:
        kept = _load_plain_answer(writes, kept)
        ids, answer = kept or ([], None)
        answered, is_open = {*ids}, is_open and not ids
    notes = {_ASKED_AT + it for it in answered}
    questions = Questions(
        holder=loop,
        config=loop.checkpoint_config if loop._has_persisted_parent and (is_new or kept) else None,
        answer=answer,
        answered=answered,
        stored_ids=answered,
        is_new=is_new,
        places={place for key, _, place in writes if key in notes},
        answered_earlier=answered_earlier,
        as_given=[(it, fingerprint(it)) for it in given],
    )
    if is_new and questions.config:
        save(PLAIN_ANSWER, questions.writes(shown))
    configurable.update({QUESTIONS_KEY: questions, _OPEN_KEY: is_open})
    return True


def note_questions(loop: PregelLoop, writes: Sequence[tuple[str, Any]], save: Save) -> None:
    """Saves the place of each question in `writes` that will come again under another id."""
    questions: Questions = loop.config["configurable"][QUESTIONS_KEY]
    for question in question_ids(writes):
        if place := questions.asked_at.pop(question, None):
            save(_ASKED_AT + question, [(RESUME, place)])


def mark_bystanders(loop: PregelLoop) -> None:
    """An edited subgraph must not take the answer to a question that its neighbour has asked."""
    questions: Questions | None = loop.config["configurable"].get(QUESTIONS_KEY)
    answered = questions.answered if questions else set()
    askers = {it[0] for it in loop.checkpoint_pending_writes if question_ids([it[1:]]) & answered}
    if askers & loop.tasks.keys():
        for bystander in loop.tasks.keys() - askers:
            loop.tasks[bystander].config["configurable"][_BYSTANDER_KEY] = True


def edit_of(loop: PregelLoop) -> Edit | None:
    edit = loop.config["configurable"].get(_OPEN_KEY)
    return edit if isinstance(edit, Edit) and edit.loop is loop else None


def _place_of(asker: RunnableConfig, asked: str, questions: Questions) -> str | None:
    """Names a question by what stays the same when its subgraph begins afresh."""
    configurable = asker["configurable"]
    if (subgraph := configurable.get(_AFRESH_KEY)) is None:
        return None
    scratchpad, ns = configurable[CONFIG_KEY_SCRATCHPAD], configurable["checkpoint_ns"]
    nodes = [it.partition(NS_END)[0] for it in ns.split(NS_SEP)]
    path = asker.get("metadata", {}).get("langgraph_path")
    place = str([subgraph, nodes, path, len(scratchpad.resume)])
    # A node in a loop may ask at each visit. Its step will not do, since that differs between runs.
    visits = questions.visits.setdefault(place, {})
    return f"{place}{visits.setdefault(asked, len(visits))}"


def _bind_subgraph(loop: PregelLoop, has_own_thread: bool) -> None:
    """One that is edited, replayed, never saved, or given a new thread asks under new ids."""
    configurable = loop.config["configurable"]
    if not loop.checkpointer or (has_own_thread and not loop._has_persisted_parent):
        configurable.setdefault(_AFRESH_KEY, configurable["checkpoint_ns"])
    questions: Questions | None = configurable.get(QUESTIONS_KEY)
    if questions is None or questions.is_taken or not loop.checkpointer:
        return
    if configurable.get(_BYSTANDER_KEY):
        return
    is_changed = not loop._loaded_latest or (was_edited(loop) and not loop._pending_interrupts())
    if is_changed and (questions.is_new or _NEXT in questions.answered):
        is_edited = loop.checkpoint_metadata.get("source") == "update"
        if configurable.get(_OPEN_KEY) is not True:
            configurable[_OPEN_KEY] = Edit(loop, questions.answered) if is_edited else True
        questions.answered = questions.answered | {_NEXT}


def _load_plain_answer(writes: list[PendingWrite], kept: Any) -> Any:
    """Gives the loop an earlier run's plain answer, and returns our record, unless in doubt.

    LangGraph's copy of the answer is a separate save. If it differs, it is older because a worker
    died between the two, or newer because an earlier release saved it. So then neither counts, and
    the question is asked again. Nor does that copy count alone, since it names no question.
    """
    copies = [it[2] for it in writes if it[:2] == (NULL_TASK_ID, RESUME)]
    writes[:] = [it for it in writes if it[:2] != (NULL_TASK_ID, RESUME)]
    if not kept or not all(_is_same(it, kept[1]) for it in copies):
        return None
    writes.append((NULL_TASK_ID, RESUME, kept[1]))
    return kept


def _is_same(one: Any, other: Any) -> bool:
    """Equal sets can be serialized differently, and some types have no usable `==`."""
    with contextlib.suppress(Exception):
        if one is other or one == other:
            return True
    return fingerprint(one) == fingerprint(other)


def note_failure(
    loop: PregelLoop,
    task: PregelExecutableTask,
    writes: Sequence[tuple[str, Any]],
    kept: Answers,
    save: Save,
) -> None:
    """Saves what `replace_failed_answer` needs, if `writes` are of a task that has failed so."""
    last, configurable, attempt = dict(writes), task.config["configurable"], latest_attempt(task)
    questions: Questions | None = configurable.get(QUESTIONS_KEY)
    if ERROR not in last or not (answers := last.get(RESUME)) or not attempt or not questions:
        return
    if attempt.has_called:
        notes = [[len(answers), digest] for it, digest in questions.as_given if it is answers[-1]]
        key = _HAS_CALLED + task.id
        save(key, [(RESUME, notes[0] if notes else _noted(loop, key) or True)])
        return
    number = len(answers) - 1
    asked = _interrupt_id(configurable["checkpoint_ns"], number)
    was_tried = asked in questions.answered_earlier or kept.was_given_earlier(task.id, number)
    # A run that had an answer to this question, and left no note, may have called something.
    if not was_tried or _noted(loop, _FAILED_ALONE + task.id):
        save(_FAILED_ALONE + task.id, [(RESUME, True)])


def retract_failure(loop: PregelLoop, task_id: str, save: Save) -> None:
    """Call it before a task starts again, since it may then call something and leave no note."""
    if _noted(loop, _FAILED_ALONE + task_id):
        save(_FAILED_ALONE + task_id, [(RESUME, False)])


def _noted(loop: PregelLoop, key: str) -> Any:
    """As the loop read it."""
    return next((it[2] for it in loop.checkpoint_pending_writes if it[0] == key), None)


def replace_failed_answer(
    loop: PregelLoop, task: PregelExecutableTask, save: Save
) -> Rejected | None:
    """A task that fails keeps its last answer, yet the thread shows that question again.

    So another answer to it takes the place of the first. That is refused unless the task is known
    to have called no `@task` or subgraph, since those keep what they did for the first answer.
    Call it once stray answers are withheld.
    """
    configurable = task.config["configurable"]
    if not (answers := configurable[CONFIG_KEY_SCRATCHPAD].resume):
        return None
    writes = [it[1:] for it in loop.checkpoint_pending_writes if it[0] == task.id]
    asked = _interrupt_id(configurable["checkpoint_ns"], len(answers) - 1)
    if ERROR not in dict(writes) or asked not in question_ids(writes):
        return None
    by_id, plain = configurable.get(CONFIG_KEY_RESUME_MAP) or {}, configurable.get(QUESTIONS_KEY)
    given = answers[-1]
    if plain and plain.is_new and not plain.is_taken and asked in plain.answered:
        given = plain.answer
    if _is_same(answers[-1], given := by_id.get(asked, given)):
        return None
    # The node may have changed the stored answer in place.
    if (called := _noted(loop, _HAS_CALLED + task.id)) == [len(answers), fingerprint(given)]:
        return None
    if called or not _noted(loop, _FAILED_ALONE + task.id):
        return Rejected(
            "ANSWER_IN_USE",
            "the node has failed after another answer, on which its tasks or subgraphs may have "
            "acted; send that answer or no input, or begin the node again with update_state",
        )
    save(task.id, [(RESUME, answers[:-1])])
    answers[-1:] = [given] if asked in by_id else []
    return None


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
        questions, asker = configurable[QUESTIONS_KEY], get_config()["configurable"]
        number = len(asker[CONFIG_KEY_SCRATCHPAD].resume)
        asked = _interrupt_id(asker["checkpoint_ns"], number)
        if place := _place_of(get_config(), asked, questions):
            questions.asked_at[asked] = place
        is_answered = asked in questions.answered or place in questions.places
        is_open = asker.get(_OPEN_KEY, True)
        if isinstance(is_open, Edit):
            is_open = is_open.is_shown(asker["checkpoint_ns"], number)
        if not is_answered and not is_open:
            return None
        if (answer := get_plain_answer(consume)) is not None:
            questions.is_taken = True
            questions.answered = (questions.answered - {_NEXT}) | {asked}
        return answer

    # A subgraph's task asks through its parent's scratchpad, which is a frozen dataclass.
    if holds_plain_answer:
        object.__setattr__(scratchpad, "get_null_resume", get_if_answered)
