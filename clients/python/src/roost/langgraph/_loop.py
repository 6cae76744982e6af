"""Subclasses of LangGraph's two private loops, which make a run wait for its saves.

Whatever `durability` its caller chose:

1. No node starts until every save that its graph has begun is durable, and each step is saved.
2. A `@task`'s result reaches its caller, and state reaches a stream, only once it is durable.
3. A graph that resumes first claims the thread, with its answer or else an empty write. The saver
   refuses the write if another worker has written since the read.
4. Once a save has failed, no node or tool starts, no state is streamed, and the root raises that
   error.
5. A run ends only after its saves, even if it is closed or cancelled.

LangGraph's `durability="sync"` gives less. It does not wait for a run's input, a `Command`, a fork
or a `@task`'s result. No public interface can fill the gap, because a saver learns of a save only
when a background thread gets to it, and by then the node may be running. The loop sees each save as
it is submitted, so it also covers the time that a subclass or a wrapper of the saver holds it back.

A run that never calls a RoostSaver behaves as under LangGraph's own loops.
"""

import asyncio
import concurrent.futures
import contextlib
import threading
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future
from typing import Any, Self, cast

import anyio
from langchain_core.runnables.config import ContextThreadPoolExecutor
from langgraph._internal._constants import (
    CONFIG_KEY_RESUME_MAP,
    NULL_TASK_ID,
)
from langgraph.checkpoint.serde.types import ERROR, INTERRUPT, RESUME
from langgraph.errors import GraphBubbleUp, GraphInterrupt
from langgraph.pregel import main
from langgraph.pregel._loop import AsyncPregelLoop, PregelLoop, SyncPregelLoop
from langgraph.pregel.protocol import StreamProtocol
from langgraph.types import Command, PregelExecutableTask

from ._answers import Answers
from ._attempts import (
    Attempt,
    GuardedProc,
    ToolGate,
    attempt_of,
    current_attempt,
    is_given_up,
    latest_attempt,
    stop_if_given_up,
    untimed,
)
from ._chunks import HeldChunks
from ._commands import (
    ANSWERED_IDS_KEY,
    LATEST_STOP,
    Write,
    answered_ids,
    as_given,
    is_late_copy,
    merged,
    note_of_stop,
)
from ._questions import (
    PLAIN_ANSWER,
    QUESTIONS_KEY,
    Questions,
    bind_questions,
    edit_of,
    mark_bystanders,
    note_failure,
    note_questions,
    replace_failed_answer,
    retract_failure,
    withhold_stray_answers,
)
from ._resuming import alast_step_before_edits, last_step_before_edits, resume_only_this_call
from ._run import RUN_KEY, Run, RunEnded, in_run, run_of

FAILURE_NOTE = "The LangGraph run has stopped, because its checkpointer failed."


class _Loop(PregelLoop):
    """What the sync and the async loop share. Each graph and subgraph of a run has a loop."""

    _start_save: Callable[..., Any]
    _run_and_save: Callable[..., Any]
    _after: Callable[..., Any]
    _after_binding: Callable[..., Any]
    _parents_last_step: str

    def __init__(self, *args: Any, **options: Any) -> None:
        super().__init__(*args, **options)
        # Unlike `self.stream`, it never leads to a parent's stream too.
        self._own_stream = options["stream"]
        self._own_handlers: list[object] = []

    def _join_run(self) -> None:
        thread_id = str(self.config["configurable"].get("thread_id"))
        inherited = run_of(self.config)
        # A graph that a node calls for another thread is a run of its own.
        self._run = inherited if inherited and inherited.thread_id == thread_id else Run(thread_id)
        self._is_root = self._run is not inherited
        for config in (self.config, self.checkpoint_config):
            config["configurable"][RUN_KEY] = self._run
        self.checkpoint_config["configurable"][ANSWERED_IDS_KEY] = answered_ids(self.input)
        # The attempt that has called this subgraph, which may be another thread's.
        self._caller = attempt_of(self.config)
        # A graph with a wholly new config outlives the attempt, which may yet be waiting for it.
        self._waiter = self._caller or current_attempt.get()
        if self._waiter:
            self._waiter.has_called = True
        # The writes of the step's `Command`s, until the channels have taken them.
        self._unsaved_updates: list[Write] = []
        self._saves_of_updates: list[Future[None]] = []
        self._shown_at_first: set[str] = set()
        self._has_saved = False
        self._prepared: set[str] = set()
        self._answers: Answers | None = None
        self._starting = threading.Lock()
        if self._is_root:
            is_answered = isinstance(self.input, Command) and self.input.resume is not None
            # A subgraph of another thread is still given its parent's answer.
            self._run.has_answer = is_answered or bool(
                self.is_nested and inherited and inherited.has_answer
            )
        self._holds_plain_answer = False
        # The saves under way. Each is under the id of the `@task` that waits for it, or else None.
        self._saves: dict[Future[None], str | None] = {}
        # The `@task`s whose result this loop has saved before LangGraph asks it to.
        self._saved_early: set[str] = set()
        self._stock_stream = cast("Callable[[Any], None]", self.stream)
        self._chunks = HeldChunks(self._run)
        if self.stream is not None:
            self.stream = StreamProtocol(self._show, self.stream.modes)

    def _show(self, chunk: Any) -> None:
        if self._run.uses_roost:
            self._chunks.hold(self._stock_stream, chunk, self._saves.copy())
        else:
            self._stock_stream(chunk)

    def output_writes(self, task_id: str, writes: Any, **options: Any) -> None:
        """LangGraph calls this once it has begun to save a task's writes."""
        attempt = latest_attempt(self.tasks.get(task_id))
        if attempt and not any(channel in (ERROR, INTERRUPT) for channel, _ in writes):
            while attempt.messages:
                handler, chunk = attempt.messages.pop(0)
                # An async handler's stream lags, which would put a message after its update.
                is_own = handler in self._own_handlers
                show = self._own_stream if is_own else handler.stream
                self._chunks.hold(show, chunk, self._saves.copy())
        super().output_writes(task_id, writes, **options)

    def _saves_of_earlier_attempts(self) -> list[Future[None]]:
        """A subgraph that was given up may still be saving what this one is about to read."""
        return [save for save, ns in self._run.saves.copy().items() if ns == self.checkpoint_ns]

    @property
    def submit(self) -> Any:
        """LangGraph starts all its background work through this."""
        return self._submit if self._run.uses_roost else self._stock_submit

    @submit.setter
    def submit(self, submit: Any) -> None:
        self._stock_submit = submit

    def _submit(self, work: Any, *args: Any, **options: Any) -> Any:
        if work is self._checkpointer_put_after_previous:
            return self._save(None, work, *args)
        if work is self.checkpointer_put_writes:
            task_id = args[2]
            return self._save(task_id if task_id in self._saved_early else None, work, *args)
        # Only the call of a `@task` has this option.
        if options.get("__next_tick__"):
            return self._stock_submit(self._run_and_save, work, *args, **options)
        return self._stock_submit(work, *args, **options)

    def _save(self, waiter: str | None, work: Any, *args: Any) -> Any:
        """Saves stay out of LangGraph's executor, where tasks that wait could hold every slot."""
        # Unlike the save's own future, this one resolves only after the run knows of a failure.
        settled: Future[None] = Future()

        def settle(save: Any) -> None:
            if save.cancelled():
                error = RuntimeError("a save was cancelled, and may or may not have applied")
            else:
                error = save.exception()
            self._run.failure = self._run.failure or error
            del self._saves[settled]
            del self._run.saves[settled]
            self._chunks.release()
            stopped_clocks.close()
            settled.set_result(None)

        questions: Questions | None = self.config["configurable"].get(QUESTIONS_KEY)
        if questions and questions.unsaved_ids():
            work, args = self._after_binding, (questions, work, *args)
        with self._run.closing, untimed(self._waiter) as stops:
            if self._run.is_closed and is_given_up(self._caller):
                # It would come between the next turn's read and its first save.
                self._run.failure = self._run.failure or RunEnded("the run has ended")
            save = self._start_save(work, *args)
            stopped_clocks = stops.pop_all()
            self._run.saves[settled] = self.checkpoint_ns
        self._has_saved = True
        self._saves[settled] = waiter
        save.add_done_callback(settle)
        return save

    def _saves_of(self, waiter: str | None) -> list[Future[None]]:
        return [save for save, it in self._saves.copy().items() if it == waiter]

    def _saves_before_a_node(self) -> list[Future[None]]:
        if not self._run.uses_roost:
            return []
        # Several threads may call `@task`s at once.
        with self._starting:
            is_first_step = self._answers is None
            if is_first_step:
                mark_bystanders(self)
            self._answers = self._answers or self._load_answers()
            for task in self.tasks.copy().values():
                if not task.writes and task.id not in self._prepared:
                    self._prepared.add(task.id)
                    withhold_stray_answers(task, self._holds_plain_answer)
                    if refusal := replace_failed_answer(self, task, self._save_writes):
                        self._run.failure = self._run.failure or refusal
                    else:
                        retract_failure(self, task.id, self._save_writes)
                    self._answers.before(task)
                    self._guard(task)
            if is_first_step:
                self._claim()
        return self._saves_of(None)

    def _guard(self, task: PregelExecutableTask) -> GuardedProc:
        proc: object = task.proc
        if not isinstance(proc, GuardedProc):
            proc = GuardedProc(task, self._run, self._caller)
            # A task is a frozen dataclass.
            object.__setattr__(task, "proc", proc)
        return proc

    def _note_call(self, task: PregelExecutableTask | None, caller: Attempt | None) -> None:
        if task and caller:
            self._guard(task).outer = caller
            caller.has_called = True

    def _load_answers(self) -> Answers:
        is_plain = self._run.has_answer and CONFIG_KEY_RESUME_MAP not in self.config["configurable"]
        return Answers(self.checkpoint_pending_writes, is_plain, self._save_writes)

    def _claim(self) -> None:
        if self._has_persisted_parent and not self._has_saved:
            self._save_writes(NULL_TASK_ID, ())

    def _first(self, **options: Any) -> Any:
        """LangGraph calls this after its read, and before it prepares any task."""
        if not self._run.uses_roost:
            return super()._first(**options)
        if self.durability == "exit":
            # Otherwise there would be no save for a node to wait for.
            self.durability, self._exit_delta_writes = "async", None
        if manager := self.manager:
            # LangGraph tells the handlers of this graph's own stream their namespace only later.
            self._own_handlers = [
                it for it in manager.inheritable_handlers if getattr(it, "parent_ns", ()) is None
            ]
            manager.inheritable_handlers = [*manager.inheritable_handlers, ToolGate(self._run)]
        self._shown_at_first = self._pending_interrupts()
        # Otherwise its input would be saved, perhaps after its run and in the way of the next.
        stop_if_given_up(self._caller)
        resume_only_this_call(self, self._parents_last_step)
        # LangGraph may yet refuse the answer, which a later run must then not find.
        saves: list[tuple[str, Sequence[tuple[str, Any]]]] = []
        self._holds_plain_answer = bind_questions(self, self._is_root, lambda *it: saves.append(it))
        updated_channels = super()._first(**options)
        self._save_updates()
        for save in saves:
            self._save_writes(*save)
        return updated_channels

    def _save_writes(self, task_id: str, writes: Sequence[tuple[str, Any]]) -> None:
        if self.checkpointer_put_writes is None:
            return
        path = [""] if self.checkpointer_put_writes_accepts_task_path else []
        args = self.checkpoint_config, writes, task_id, *path
        # A later run must not find an answer without the update that came with it.
        self._save(None, self._after, self._saves_of_updates, self.checkpointer_put_writes, *args)

    def _take_updates(self, answer: Any, writes: Sequence[Write]) -> None:
        """It saves nothing yet: an update that a channel refuses would fail every later read."""
        if self._addressed_checkpoint_superseded:
            # Those at an earlier checkpoint belong to another branch, and stay as they are.
            stored = self.checkpoint_pending_writes
            earlier = [it[1:] for it in stored if it[0] == NULL_TASK_ID and it[1] != RESUME]
            updates = [*earlier, *writes]
        elif is_late_copy(self, answer, writes):
            return
        else:
            updates = merged(self, answer, writes)
        durability, self.durability = self.durability, "exit"
        try:
            self._put_updates(updates)
        finally:
            self.durability = durability
        self._unsaved_updates = as_given(self)

    def _save_updates(self) -> None:
        if updates := self._unsaved_updates:
            self._unsaved_updates = []
            self._put_updates(updates)
            self._saves_of_updates = [*self._saves.copy()]

    def _put_updates(self, updates: list[Write]) -> None:
        others = [it for it in self.checkpoint_pending_writes if it[0] != NULL_TASK_ID]
        self.checkpoint_pending_writes = others
        super().put_writes(NULL_TASK_ID, updates)

    def _save_result(self, task: PregelExecutableTask) -> list[Future[None]]:
        self._saved_early.add(task.id)
        super().put_writes(task.id, task.writes)
        return self._saves_of(task.id)

    def put_writes(self, task_id: str, writes: Any, **options: Any) -> None:
        if self._answers is not None:
            self._answers.after(task_id, writes)
            if task := self.tasks.get(task_id):
                note_failure(self, task, writes, self._answers, self._save_writes)
        if self._holds_plain_answer:
            note_questions(self, writes, self._save_writes)
        has_updates = task_id == NULL_TASK_ID and any(it[0] != RESUME for it in writes)
        if task_id in self._saved_early:
            self._saved_early.remove(task_id)
        elif has_updates and self._run.uses_roost and isinstance(self.input, Command):
            self._take_updates(self.input.resume, writes)
        else:
            super().put_writes(task_id, writes, **options)

    def _emit(self, *args: Any, **options: Any) -> None:
        # A chunk waits only for the saves that have begun.
        self._save_updates()
        if self._run.failure is None:
            super()._emit(*args, **options)

    def _note_stop(self, error: BaseException | None) -> None:
        # A stream that is closed at the question which it answers has not got past it.
        is_closed = isinstance(error, GeneratorExit) and not self._shown_at_first
        has_stopped = error is None or isinstance(error, GraphInterrupt) or is_closed
        if (
            self._run.uses_roost
            and has_stopped
            and (note := note_of_stop(self, self._shown_at_first))
        ):
            self._save_writes(LATEST_STOP, note)

    def _end(self, error: BaseException | None) -> None:
        """Raises the run's failure in place of `error`, unless the caller needs to see that."""
        failure = self._run.failure
        self._run.is_over |= self._is_root
        is_quiet = error is None or isinstance(error, GraphBubbleUp | GeneratorExit)
        if not self._is_root:
            if is_quiet or isinstance(error, Exception):
                self._run.stop_if_failed()
        elif (
            failure is not None
            and not isinstance(failure, RunEnded)
            and (is_quiet or isinstance(error, Exception | asyncio.CancelledError))
        ):
            failure.add_note(FAILURE_NOTE)
            raise failure


class _SyncLoop(_Loop, SyncPregelLoop):
    def __enter__(self) -> Self:
        self._join_run()
        # The nodes in other threads whose writes the runner has not yet handed over.
        self._uncommitted: dict[str, tuple[Future[Any], threading.Event]] = {}
        self._savers = ContextThreadPoolExecutor()
        self._start_save = self._savers.submit
        try:
            with untimed(self._waiter):
                concurrent.futures.wait(self._saves_of_earlier_attempts())
                self._parents_last_step = last_step_before_edits(self)
                return super().__enter__()
        except BaseException as error:
            self._finish(error)
            raise

    def __exit__(self, kind: Any, error: BaseException | None, traceback: Any) -> bool | None:
        try:
            self._note_stop(error)
            return super().__exit__(kind, error, traceback)
        finally:
            self._finish(error)

    def _finish(self, error: BaseException | None) -> None:
        self._savers.shutdown()
        self._end(error)

    def _submit(self, work: Any, *args: Any, **options: Any) -> Any:
        future = super()._submit(work, *args, **options)
        if args and isinstance(args[0], PregelExecutableTask) and not options.get("__next_tick__"):
            self._uncommitted[args[0].id] = future, threading.Event()
        return future

    def _note_committed(self, task: PregelExecutableTask) -> None:
        if found := self._uncommitted.pop(task.id, None):
            found[1].set()

    def _wait_for_commits(self) -> None:
        """The runner can see that a node has ended before that node's thread has begun its save."""
        for future, is_committed in self._uncommitted.copy().values():
            if future.done():
                is_committed.wait()

    def match_cached_writes(self) -> Any:
        """LangGraph calls this just before it starts a step, a `@task` or an error handler."""
        self._wait_for_commits()
        while self.checkpointer and (edit := edit_of(self)) and edit.unread:
            with untimed(self._waiter), in_run(self.config):
                edit.learn([*self.checkpointer.list(edit.unread, limit=1)])
        self._wait_for(self._saves_before_a_node())
        return super().match_cached_writes()

    def accept_push(
        self, task: PregelExecutableTask, *args: Any, **kwargs: Any
    ) -> PregelExecutableTask | None:
        """A `@task` whose result is in a cache does not run, so this waits for that save."""
        with untimed(caller := latest_attempt(task)):
            self._note_call(called := super().accept_push(task, *args, **kwargs), caller)
            if called and called.writes:
                self._wait_for(self._saves_before_a_node())
        return called

    def _run_and_save(self, run: Any, task: PregelExecutableTask, *args: Any, **kwargs: Any) -> Any:
        result = run(task, *args, **kwargs)
        with untimed(latest_attempt(task)):
            self._wait_for(self._save_result(task))
        return result

    def _after_binding(self, questions: Questions, save: Any, *args: Any) -> Any:
        """First saves which question has taken an open answer."""
        if ids := questions.unsaved_ids():
            saver: Any = questions.holder.checkpointer
            saver.put_writes(questions.config, questions.writes(ids), PLAIN_ANSWER)
            questions.stored_ids = ids
        return save(*args)

    def _after(self, earlier: list[Future[None]], save: Any, *args: Any) -> None:
        concurrent.futures.wait(earlier)
        save(*args)

    def _wait_for(self, saves: list[Future[None]]) -> None:
        concurrent.futures.wait(saves)
        self._run.stop_if_failed()


class _AsyncLoop(_Loop, AsyncPregelLoop):
    async def __aenter__(self) -> Self:
        self._join_run()
        try:
            with untimed(self._waiter):
                await _settled(self._saves_of_earlier_attempts())
                self._parents_last_step = await alast_step_before_edits(self)
                return await super().__aenter__()
        except BaseException as error:
            try:
                await _settled_despite_cancellation(self._saves)
            finally:
                self._end(error)
            raise

    async def __aexit__(self, kind: Any, error: BaseException | None, trace: Any) -> bool | None:
        if not self._run.uses_roost:
            return await super().__aexit__(kind, error, trace)
        leaving = asyncio.create_task(self._leave(kind, error, trace))
        try:
            return await asyncio.shield(leaving)
        except asyncio.CancelledError as cancellation:
            # This is how a stream of events is closed. Another cancellation ends the wait for
            # nodes, which may never end, but not that for saves, which have a deadline.
            error = cancellation
            with _past_anyios_cancellation(), contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([leaving])
            await _settled_despite_cancellation(self._run.saves if self._is_root else self._saves)
            raise
        finally:
            self._end(error)
            if self._is_root and not leaving.done():
                self._run.failure = RuntimeError("the run was cancelled, and saves nothing more")

    async def _leave(self, *exception: Any) -> bool | None:
        try:
            self._note_stop(exception[1])
            return await super().__aexit__(*exception)
        finally:
            # A node may have abandoned a subgraph's stream, with saves under way.
            await _settled(self._run.saves.copy() if self._is_root else self._saves)
            if self._is_root:
                # A synchronous node goes on in its thread, and its subgraph may have begun more.
                await _settled(self._run.close())

    def _start_save(self, save: Any, *args: Any) -> Any:
        return asyncio.ensure_future(save(*args))

    def _save(self, waiter: str | None, work: Any, *args: Any) -> Any:
        # LangGraph awaits some saves itself, and so would pass a cancellation on to them.
        shielded = asyncio.shield(super()._save(waiter, work, *args))
        # The run reports the error, so asyncio need not log it.
        shielded.add_done_callback(lambda it: it.cancelled() or it.exception())
        return shielded

    async def amatch_cached_writes(self) -> Any:
        while self.checkpointer and (edit := edit_of(self)) and edit.unread:
            with untimed(self._waiter), in_run(self.config):
                edit.learn([it async for it in self.checkpointer.alist(edit.unread, limit=1)])
        await self._wait_for(self._saves_before_a_node())
        return await super().amatch_cached_writes()

    async def aaccept_push(
        self, task: PregelExecutableTask, *args: Any, **kwargs: Any
    ) -> PregelExecutableTask | None:
        with untimed(caller := latest_attempt(task)):
            self._note_call(called := await super().aaccept_push(task, *args, **kwargs), caller)
            if called and called.writes:
                await self._wait_for(self._saves_before_a_node())
        return called

    async def _run_and_save(
        self, run: Any, task: PregelExecutableTask, *args: Any, **kwargs: Any
    ) -> Any:
        result = await run(task, *args, **kwargs)
        with untimed(latest_attempt(task)):
            await self._wait_for(self._save_result(task))
        return result

    async def _after_binding(self, questions: Questions, save: Any, *args: Any) -> Any:
        if ids := questions.unsaved_ids():
            saver: Any = questions.holder.checkpointer
            await saver.aput_writes(questions.config, questions.writes(ids), PLAIN_ANSWER)
            questions.stored_ids = ids
        return await save(*args)

    async def _after(self, earlier: list[Future[None]], save: Any, *args: Any) -> None:
        await _settled(earlier)
        await save(*args)

    async def _wait_for(self, saves: list[Future[None]]) -> None:
        await _settled(saves)
        self._run.stop_if_failed()


def _past_anyios_cancellation() -> anyio.CancelScope:
    """A scope of anyio, as Starlette uses, would cancel its task again at every await."""
    return anyio.CancelScope(shield=True)


async def _settled(saves: Iterable[Future[None]]) -> None:
    if waits := [asyncio.wrap_future(save) for save in saves]:
        await asyncio.wait(waits)


async def _settled_despite_cancellation(under_way: dict[Future[None], Any]) -> None:
    cancellation = None
    with _past_anyios_cancellation():
        while under_way:
            try:
                await _settled(under_way.copy())
            except asyncio.CancelledError as error:
                cancellation = error
    if cancellation:
        raise cancellation


def install_loops() -> None:
    vars(main).update(SyncPregelLoop=_SyncLoop, AsyncPregelLoop=_AsyncLoop)
