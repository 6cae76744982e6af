"""The `Command`s that one step is given. Each is judged first, and then is one row. No I/O.

A question has one answer. A node acts on an answer at once, and its tasks and subgraphs keep what
they did, so a second answer could only be ignored or mixed with the first. It is refused.

An update is applied once, and the values that result are saved with its row. A `Command` may be
sent again after an error or a crash, so one with the questions and the update of an earlier row is
a repeat, and adds nothing.
"""

from collections.abc import Sequence
from typing import Any

from langgraph._internal._constants import CONFIG_KEY_CHECKPOINT_MAP, TASKS
from langgraph.checkpoint.serde.types import RESUME
from langgraph.pregel._io import map_command
from langgraph.pregel._loop import PregelLoop
from langgraph.pregel._utils import is_xxh3_128_hexdigest
from langgraph.types import Command

from .._errors import Conflict, Rejected
from . import _earlier as earlier
from ._fingerprints import fingerprint, is_same, named_messages
from ._resuming import was_edited
from ._revisions import Revision, is_whole
from ._rows import COMMAND, Row, Write, asked_in
from ._stored import Past


class Commands:
    """Those of the step at which a graph's run begins."""

    def __init__(self, loop: PregelLoop) -> None:
        writes = loop.checkpoint_pending_writes
        self.loop, self.config = loop, loop.checkpoint_config
        self.checkpoint_id = loop.checkpoint["id"]
        self.rows = earlier.rows_of(writes)
        self.places = earlier.places_in(writes)
        self.unsaved: dict[int, dict[str, Any]] = {}
        """The values of the rows that must be saved before anything else is."""
        self.new_answers: set[str] = set()
        self.unused: set[str] = set()
        """The questions of this run's new answers, until they have taken them."""
        self.is_copy = False
        """This run's `Command` is by id, and says nothing new."""
        self.is_stray = False
        """Its answers are by id, and name no question of this step."""
        self.gives_no_leave = False
        """It is one of those, though it may have set whole values again."""
        self.brought: Row | None = None
        """The row of this run's answer, until that has found its question."""
        self.has_new_update = False

    def answers(self) -> dict[str, Any]:
        return {key: it for row in self.rows.values() for key, it in row.answers.items()}

    def open_questions(self) -> set[str]:
        # An `Interrupt` that a node has made by hand has no id that `interrupt` could match.
        asked = filter(is_xxh3_128_hexdigest, asked_in(self.loop.checkpoint_pending_writes))
        return {*asked} - self.answers().keys()

    def take(self, command: Command[Any]) -> Revision | None:
        """Refuses it, or else applies it in memory and leaves its row unsaved."""
        past: Past = getattr(self.loop.checkpoint["id"], "past", None) or Past()
        row = self._addressed(command.resume, past)
        is_repeat = bool(command.resume is not None and row.questions and not row.answers)
        if is_repeat and self.loop._addressed_checkpoint_superseded:
            message = "the thread has gone on with this answer; to replay its step, send no input"
            raise Conflict("THREAD_CHANGED", message)
        writes = [it[1:] for it in map_command(command) if it[1] != RESUME]
        revision = self._apply(row, command.resume, writes, past) if writes else None
        shown = self.loop._pending_interrupts() | self.answers().keys()
        is_latest = self.loop._loaded_latest and not self._is_replay()
        is_new = is_by_id(command.resume) and bool(row.answers)
        self.is_stray = is_new and is_latest and shown.isdisjoint(row.answers)
        if self.is_stray and not (shown or past.asked or revision):
            # The thread has left its question, or a prune has dropped its first copy's row.
            row.answers, is_repeat = {}, True
        if revision or row.answers or row.reach:
            if first := self.rows.get(earlier.NUMBER):
                self.note_changed(first)
            self.rows[max(self.rows, default=0) + 1] = row
            self.note_changed(row)
            self.new_answers = {*row.answers}
            copies = {key for it in past.edited for key in it.answers}
            self.unused = self.new_answers.intersection(row.questions) - copies
        self.is_copy = is_repeat and not row.plain and not revision
        self.gives_no_leave = self.is_stray or (
            is_repeat and not (row.plain or self.has_new_update)
        )
        if row.plain or row.answers:
            self.brought = self._last_answer()
        return revision

    def _addressed(self, answer: Any, past: Past) -> Row:
        """A row with only those answers that are new."""
        questions = sorted(self.open_questions())
        if answer is None:
            return Row(questions)
        if is_by_id(answer):
            known = {key: it for row in past.finished for key, it in row.answers.items()}
            known |= self.answers()
            if not all(is_same(it, known.get(key, it)) for key, it in answer.items()):
                raise answer_in_use()
            new = {key: it for key, it in answer.items() if key not in known}
            return Row(sorted(answer), self._placed(new))
        if questions:
            return Row(questions, self._placed(dict.fromkeys(questions, answer)), [answer])
        if self._is_replay():
            return Row(plain=[answer], reach="next")
        # If its run has gone on to this step and not paused here, it is sent again after a fault.
        own = [it for it in self.rows.values() if not it.is_only_update]
        before = None if own or (past.last and past.last.over) else past.last
        if own and all(it.is_correction for it in own):
            before = own[-1]
        last = self._last_answer() or before
        if last and any(is_same(answer, it) for it in [*last.plain, *last.answers.values()]):
            return Row(last.questions, plain=[answer])
        if last is not before:
            raise answer_in_use()
        answered = {key for it in past.edited for key in it.answers}
        meant = sorted(past.asked - answered or past.asked)
        # Nothing says which of several it is for, so it is for none.
        return Row(plain=[answer], reach="next", meant=[""] if meant[1:] else meant)

    def _is_replay(self) -> bool:
        """A run from a subgraph's checkpoint is a replay of it, with new questions."""
        named = self.loop.config["configurable"].get(CONFIG_KEY_CHECKPOINT_MAP) or ()
        return any(named) and not self.loop.is_nested

    def _last_answer(self) -> Row | None:
        return next((it for it in reversed(self.rows.values()) if it.answers or it.reach), None)

    def _placed(self, answers: dict[str, Any]) -> dict[str, Any]:
        return answers | {self.places[it]: answers[it] for it in answers.keys() & self.places}

    def _apply(self, row: Row, answer: Any, writes: list[Write], past: Past) -> Revision | None:
        loop = self.loop
        revision, channels = Revision(loop), loop.channels
        revision.apply_pending()
        state = [it.get() for it in channels.values() if it.is_available()]
        named = named_messages(state, [it[1] for it in writes])
        # Once a removal or an edit of a message has applied, only the second finds it again.
        row.update = [fingerprint(writes, named.__contains__), fingerprint(writes, lambda _: True)]
        row.nodes = sorted(it for it in loop.trigger_to_nodes if channels[it].is_available())
        whole = [it for it in writes if is_whole(channels, it)]
        added = sorted({name for name, _ in writes} - {name for name, _ in whole} & {*channels})

        def left() -> str:
            return fingerprint([channels[it].get() for it in added if channels[it].is_available()])

        is_late = bool(row.questions) and loop._pending_interrupts().isdisjoint(row.questions)
        asks_again = was_edited(loop) and past.asked
        is_known = earlier.has_marked(loop, revision.pending, past.marks, writes, named)
        self.has_new_update = not (is_known or self._is_repeat(row, answer, past))
        if not self.has_new_update:
            writes = [] if is_late else whole
        elif is_late and len(row.answers) == len(row.questions) and not asks_again:
            message = "the thread no longer has this question, so the update is not applied either"
            raise Conflict("THREAD_CHANGED", message)
        elif added and answer is not None and (twin := self._twin_before_edit(row, past)):
            if twin.left != left():
                raise Rejected(
                    "UPDATE_IN_DOUBT",
                    "this step has had the same update, and its fields were edited since; send "
                    "the answer alone, and add what is missing with update_state",
                )
            writes = whole
        row.sends = any(name == TASKS for name, _ in writes)
        revision.apply(writes, keeps_sends=any(it.sends for it in self.rows.values()))
        row.left = left()
        return revision if revision.is_changed() else None

    def _is_repeat(self, row: Row, answer: Any, past: Past) -> bool:
        if answer is None and row.questions:
            # It leaves its question open, so nothing tells its repeat from a second update.
            return False
        rows = [it for it in self.rows.values() if is_by_id(answer) or not it.over]
        if is_by_id(answer) or (row.is_correction and row.questions):
            rows += [*past.edited, *past.finished]
        elif answer is not None and past.last and not row.reach:
            rows.append(past.last)
        return any(it.questions == row.questions for it in _with_update_of(row, rows))

    def _twin_before_edit(self, row: Row, past: Past) -> Row | None:
        """An edit gives the step's questions new ids, but keeps the updates that it has had."""
        if _with_update_of(row, [*self.rows.values()]):
            return None
        twins = _with_update_of(row, past.edited)
        return next((it for it in twins if it.nodes == row.nodes and not it.over), None)

    def is_paused(self) -> bool:
        """Whether the last run stopped at a breakpoint of this step."""
        return bool(self.rows) and self.rows[max(self.rows)].over and not self.open_questions()

    def withdraw(self, question: str) -> None:
        """Opens a question again. No code may have seen its answer."""
        place = self.places.get(question, question)
        keys = {place, *(key for key, it in self.places.items() if it == place)}
        for row in self.rows.values():
            if not keys.isdisjoint(row.answers):
                row.answers = {key: it for key, it in row.answers.items() if key not in keys}
                self.note_changed(row)

    def note_taken(self, key: str) -> None:
        self.unused -= {key, *(it for it, place in self.places.items() if place == key)}
        if self.brought and self.brought.questions == [key]:
            self.brought = None
        for row in self.rows.values():
            if row.reach and key in row.meant:
                self.note_bound(row, key)

    def note_bound(self, row: Row, question: str) -> None:
        """A plain answer is taken once, and so is each answer by id."""
        row.meant = [it for it in row.meant if it != question and not row.plain]
        row.reach, self.brought = row.reach if row.meant else None, None
        self.unused -= {*row.questions} if row.plain else {question}
        self.note_changed(row)

    def complaint(self) -> Rejected | None:
        """With no error, a question that holds the time would be asked for ever, unnoticed."""
        is_unused = self.unused or (self.brought and self.brought.reach == "next")
        return _question_changed() if is_unused and self.open_questions() else None

    def note_stop(self) -> None:
        """The run has stopped in this step with no error, so an equal `Command` would be new."""
        is_asking = bool(self.open_questions())
        for row in self.rows.values():
            if row.reach or not (row.over or is_asking):
                row.reach, row.over = None, True
                self.note_changed(row)

    def note_changed(self, row: Row) -> None:
        self.unsaved.update(
            {number: {**vars(row)} for number, it in self.rows.items() if it is row}
        )

    def as_saved(self) -> dict[int, tuple[str, dict[str, Any]]]:
        """The task id and the value of each unsaved row."""
        return {number: (f"{COMMAND}{number}", it) for number, it in self.unsaved.copy().items()}

    def note_saved(self, number: int, value: dict[str, Any]) -> None:
        if self.unsaved.get(number) is value:
            self.unsaved.pop(number, None)


def is_by_id(answer: Any) -> bool:
    return isinstance(answer, dict) and all(map(is_xxh3_128_hexdigest, answer))


def answer_in_use() -> Rejected:
    return Rejected(
        "ANSWER_IN_USE",
        "this question has had another answer, on which the run may have acted; send that answer "
        "or no input, or begin the step again with update_state",
    )


def _question_changed() -> Rejected:
    return Rejected(
        "QUESTION_CHANGED",
        "the answer was to another question than the thread now shows; answer that one, with no "
        "update. If a question holds a time, a random id or a model's draft, compute that in a "
        "task, or leave it out of the comparison with RoostSaver(question_key=...)",
    )


def _with_update_of(row: Row, rows: Sequence[Row]) -> list[Row]:
    return [it for it in rows if not {*it.update}.isdisjoint(row.update)]
