"""Subclasses of LangGraph's two private loops, which make a run wait for its saves.

Whatever `durability` its caller chose:

1. No node starts until every save that its graph has begun is durable, and each step is saved. The
   exceptions are the nodes that have no side effects, and nothing leaves the run ahead of those.
2. A `@task`'s result reaches its caller, and state reaches a stream, only once it is durable.
3. A graph begins with a save: its input, its `Command`, or else an empty write. That is refused if
   another worker has the lease, or if what the graph has read is not current.
4. Once a save has failed, no node or tool starts, no state is streamed, and the root raises that
   error.
5. A run ends only after its saves, and the release of its lease, even if it is closed or cancelled.

LangGraph's `durability="sync"` gives less. It does not wait for a run's input, a `Command`, a fork
or a `@task`'s result. No public interface can fill the gap, because a saver learns of a save only
when a background thread gets to it, and by then the node may be running. The loop sees each save as
it is submitted, so it also covers the time that a subclass or a wrapper of the saver holds it back.

A run that never calls a RoostSaver, and is no subgraph of one that does, behaves as under
LangGraph's own loops.
"""

import asyncio
import concurrent.futures
import contextlib
import dataclasses
import functools
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from typing import Any, Self, cast

import anyio
from langchain_core.runnables.config import ContextThreadPoolExecutor
from langgraph._internal._config import patch_configurable
from langgraph._internal._constants import (
    CONFIG_KEY_RESUME_MAP,
    CONFIG_KEY_RESUMING,
    CONFIG_KEY_SCRATCHPAD,
    NS_END,
    NULL_TASK_ID,
)
from langgraph.channels import UntrackedValue
from langgraph.checkpoint.serde.types import ERROR, INTERRUPT, RESUME
from langgraph.constants import START
from langgraph.errors import GraphBubbleUp, GraphInterrupt, is_invalid_resume
from langgraph.pregel import main
from langgraph.pregel._io import map_output_values
from langgraph.pregel._loop import AsyncPregelLoop, PregelLoop, SyncPregelLoop
from langgraph.pregel._write import ChannelWrite
from langgraph.pregel.protocol import StreamProtocol
from langgraph.types import Command, PregelExecutableTask

from ._attempts import (
    Attempt,
    GivenUp,
    GuardedProc,
    ToolGate,
    attempt_of,
    calling_attempt,
    is_given_up,
    is_on_an_event_loop,
    latest_attempt,
    stop_if_given_up,
    untimed,
)
from ._calls import Calls, Record, Slot
from ._captures import callers_branch, captured_by, settings_in
from ._chunks import HeldChunks
from ._commands import Commands, answer_in_use
from ._in_place import EditsInPlace
from ._outbox import TICKET_KEY, Outbox, Ticket, cancelled
from ._questions import Questions, commands_of, join
from ._reader import START_KEY, Start
from ._resuming import (
    alast_step_before_edits,
    branch_for_replay,
    last_nodes,
    last_step_before_edits,
    resume_only_this_call,
)
from ._revisions import Revision
from ._rows import COMMAND, REVISES_KEY, RIDERS_KEY, Rider, Row, asked_in, copied
from ._run import RUN_KEY, Run, current_attempt, follow_dropped_stream, run_of
from ._timeouts import Clock
from ._turn import RECOVERY_KEY

FAILURE_NOTE = "The LangGraph run has stopped, because its checkpointer failed."
# A graph has at most this many saves in one commit, or ahead of a node.
_MOST_SAVES = 128


class _Loop(PregelLoop):
    """What the sync and the async loop share. Each graph and subgraph of a run has a loop."""

    _start_save: Callable[..., Any]
    _run_and_save: Callable[..., Any]
    _after: Callable[..., Any]
    _new_future: Callable[[], Any]
    _parents_last_step: str

    def __init__(self, given: Any, **options: Any) -> None:
        # The attempt that has called this subgraph, which may be another thread's.
        self._caller = attempt_of(config := options["config"])
        self._slot: Slot | None = None
        if self._caller and (scratchpad := config["configurable"].get(CONFIG_KEY_SCRATCHPAD)):
            names = sorted(options["nodes"].keys() - {START}) or [START]
            # A `Command`, like no input, goes on with what the subgraph has saved.
            arguments = [None if isinstance(given, Command) else given]
            callee = [[it.bound for it in options["nodes"].values()], settings_in(config)]
            slot, rider = self._caller.call("graph", names, arguments, callee, callers_branch())
            self._slot = slot
            scratchpad = dataclasses.replace(scratchpad, subgraph_counter=lambda: slot[1])
            riders = (*config["configurable"].get(RIDERS_KEY, ()), rider)
            patch = {CONFIG_KEY_SCRATCHPAD: scratchpad, RIDERS_KEY: riders}
            options["config"] = patch_configurable(config, patch)
        super().__init__(given, **options)
        # Unlike `self.stream`, it never leads to a parent's stream too.
        self._own_stream = options["stream"]
        self._own_handlers: list[object] = []

    def _join_run(self) -> None:
        thread_id = str(self.config["configurable"].get("thread_id"))
        inherited = run_of(self.config)
        # A graph that a node calls for another thread is a run of its own.
        self._run = inherited if inherited and inherited.thread_id == thread_id else Run(thread_id)
        self._is_root = self._run is not inherited
        if self._is_root and self._caller:
            # Its questions reach its caller's thread, so it is guarded whatever saver it has.
            self._run.uses_roost, self._run.question_key = True, self._caller.run.question_key
            self._run.has_no_leave = self._caller.run.has_no_leave
        # The records of the calls that lead here go with the first save.
        riders = () if self._is_root else self.config["configurable"].get(RIDERS_KEY, ())
        self._riders: tuple[Rider, ...] = riders
        for config in (self.config, self.checkpoint_config):
            config["configurable"][RUN_KEY] = self._run
            config["configurable"][RIDERS_KEY] = () if self.checkpointer else riders
            config["configurable"][START_KEY] = config["configurable"][TICKET_KEY] = None
        self._start = Start(self.input if isinstance(self.input, Command) else None)
        self._run.has_command |= self._is_root and self._start.command is not None
        if self._is_root and not self.is_nested and self.input is None:
            self._run.is_recovery = RECOVERY_KEY in self.config["configurable"]
            self._run.has_no_leave |= self._run.is_recovery
        # With no input or a `Command`, the node that calls it gives its own leave.
        self._has_input = not (self.input is None or self._start.command)
        self._first_config = patch_configurable(self.checkpoint_config, {START_KEY: self._start})
        self.checkpoint_config = self._first_config
        # A graph with a wholly new config outlives the attempt, which may yet be waiting for it.
        self._waiter = self._caller or current_attempt.get()
        self._commands: Commands | None = None
        # It saves the graph's `Command`, once LangGraph too has found no fault with that.
        self._save_command: Callable[[], None] | None = None
        self._revision: Revision | None = None
        self._edits: EditsInPlace | None = None
        self._outbox = Outbox()
        # It resolves once the latest save has joined a commit, or has failed.
        self._joined: Future[None] | None = None
        # The tasks that have ended in this run. The future resolves when the next one does.
        self._stopped: set[str] = set()
        self._next_stop: Future[None] = Future()
        self._has_asked = False
        self._step_clock = Clock()
        self._starting = threading.Lock()
        # What the first step had stored for each task when the graph began.
        self._stored: dict[str, list[Any]] = defaultdict(list)
        self._calls: dict[str, Calls] = {}
        # The caller, the slot and the end of each `@task` that is running.
        self._slots: dict[str, tuple[Attempt, Slot, Future[None]]] = {}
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

    def _saves_before_the_read(self) -> list[Future[None]]:
        """A subgraph that was given up may still be saving what this one is about to read.

        And a subgraph's nodes may have side effects, though the node that calls it has none.
        """
        own = [save for save, ns in self._run.saves.copy().items() if ns == self.checkpoint_ns]
        return own + [save for it in self._runs_ahead() for save in it.ahead if not save.done()]

    def _runs_ahead(self) -> list[Run]:
        return [it.run for it in self._waiter.and_outer() if it.run.ahead] if self._waiter else []

    def _is_read_in_doubt(self, error: BaseException) -> bool:
        """An error before any save may rest on a stale read, so the graph then reads again."""
        self._start.is_quick, run = False, self._run
        is_unsaved = run.uses_roost and not (self._joined or run.failure)
        return is_unsaved and isinstance(error, Exception) and not isinstance(error, GraphBubbleUp)

    @property
    def submit(self) -> Any:
        """LangGraph starts all its background work through this."""
        return self._submit if self._run.uses_roost else self._stock_submit

    @submit.setter
    def submit(self, submit: Any) -> None:
        self._stock_submit = submit

    def _submit(self, work: Any, *args: Any, **options: Any) -> Any:
        """LangGraph is told that a save has ended at once, or it would hold the next one back."""
        if work is self._checkpointer_put_after_previous:
            self._save(args[3]["id"], functools.partial(cast(Any, work), None, ()), *args[2:])
        elif work is self.checkpointer_put_writes:
            self._save(args[2], work, *args, riders=self._records_for(args[2], args[1]))
        elif options.get("__next_tick__"):
            # Only the call of a `@task` has this option.
            return self._stock_submit(self._run_and_save, work, *args, **options)
        else:
            return self._stock_submit(work, *args, **options)
        ended = self._new_future()
        ended.set_result(None)
        return ended

    def _records_for(self, task_id: str, writes: Sequence[tuple[str, Any]]) -> Iterator[Rider]:
        task, channels = getattr(self, "tasks", {}).get(task_id), {name for name, _ in writes}
        # A call that has only failed leaves nothing that another could be given.
        if task and task_id in self._slots and channels - {ERROR}:
            yield from task.config["configurable"][RIDERS_KEY]
        if task_id in self._calls and channels & {ERROR, INTERRUPT}:
            yield from self._calls[task_id].tools_results()
        if task and self._edits and channels.isdisjoint((ERROR, INTERRUPT)):
            yield from self._edits.rows_for(task_id)

    def _save(
        self, key: str, work: Any, config: Any, *args: Any, riders: Iterable[Rider] = ()
    ) -> None:
        """Saves stay out of LangGraph's executor, where tasks that wait could hold every slot."""
        # Unlike the save's own future, this one resolves only after the run knows of a failure.
        settled: Future[None] = Future()
        ticket, run = Ticket(self._outbox, key, Future()), self._run

        def settle(save: Any) -> None:
            run.fail(cancelled() if save.cancelled() else save.exception())
            del self._saves[settled]
            del run.saves[settled]
            self._chunks.release()
            stopped_clocks.close()
            if not ticket.joined.done():
                ticket.joined.set_result(None)
            settled.set_result(None)

        with run.closing, untimed(self._waiter) as stops:
            if run.is_closed and is_given_up(self._caller):
                # It would come between the next turn's read and its first save.
                raise GivenUp("the run has ended")
            riders, self._riders = (*self._riders, *riders, *self._unsaved_rows()), ()
            config = patch_configurable(config, {RIDERS_KEY: riders, TICKET_KEY: ticket})
            earlier = [self._joined] if self._joined else []
            if not (run.lease and run.lease.fence):
                # Another graph's first commit is taking the lease, and this one needs its fence.
                earlier += [it for it in run.saves.copy() if it not in self._saves]
            save = self._start_save(self._after, earlier, work, config, *args)
            stops.enter_context(self._step_clock.stopped())
            stopped_clocks = stops.pop_all()
            run.saves[settled], self._joined = self.checkpoint_ns, ticket.joined
            self._saves[settled] = key if key in self._saved_early else None
        save.add_done_callback(settle)

    def _unsaved_rows(self) -> Iterator[Rider]:
        if commands := self._commands:
            ns = commands.config["configurable"]["checkpoint_ns"]
            for number, (key, row) in commands.as_saved().items():
                yield Rider(ns, commands.checkpoint_id, key, row)
                commands.note_saved(number, row)

    def _outer_rows(self) -> Iterator[tuple[Any, tuple[Any, ...]]]:
        """An outer graph's row that this one has changed must be saved first, by its own saver."""
        for commands in commands_of(self.config):
            for number, (key, row) in commands.as_saved().items():
                if commands is not self._commands:
                    yield commands.loop.checkpointer, (commands.config, [(RESUME, row)], key)
                    commands.note_saved(number, row)

    def _hurry(self, is_last: bool = False) -> None:
        if self._joined:
            self._joined.add_done_callback(lambda _: self._outbox.hurry(is_last))

    def _close(self) -> None:
        """The root's last commit releases the lease, unless something else is under way."""
        run = self._run
        with run.closing:
            run.is_closed |= self._is_root
            is_alone = run.saves.copy().keys() <= self._saves.copy().keys()
        self._hurry(self._is_root and is_alone and run.may_release())

    def _saves_of(self, waiter: str | None) -> list[Future[None]]:
        return [save for save, it in self._saves.copy().items() if it == waiter]

    def _saves_before_a_node(self) -> list[Future[None]]:
        if not self._run.uses_roost:
            return []
        # Several threads may call `@task`s at once.
        with self._starting:
            tasks = self.tasks.copy().values()
            is_step = not any(isinstance(it.proc, GuardedProc) for it in tasks)
            new = [it for it in tasks if not it.writes and not isinstance(it.proc, GuardedProc)]
            for task in new:
                self._guard(task)
        saves = self._saves_of(None)
        goes_ahead = is_step and len(saves) < _MOST_SAVES and all(map(self._is_harmless, new))
        if is_step and self._is_outermost():
            self._run.ahead = saves if goes_ahead else []
        if goes_ahead:
            return []
        self._hurry()
        return saves

    def _is_harmless(self, task: PregelExecutableTask) -> bool:
        """A graph's start only copies its input, unless it has a router."""
        if task.name == START and all(isinstance(it, ChannelWrite) for it in task.writers):
            return True
        return task.name in self._start.no_side_effects

    def _is_outermost(self) -> bool:
        return self._is_root and not self.is_nested

    def _is_at_work(self) -> bool:
        return any(
            it.id not in self._stopped
            and all(channel == RESUME for channel, _ in it.writes.copy())
            and not is_given_up(getattr(it.proc, "outer", None))
            for it in self.tasks.copy().values()
        )

    def _guard(self, task: PregelExecutableTask) -> None:
        if task.id not in self._calls:
            ns = self.config["configurable"].get("checkpoint_ns", "")
            stored = None if self.is_replaying else self._stored
            rows = self._commands.rows.values() if self._commands else ()
            scratchpad = task.config["configurable"][CONFIG_KEY_SCRATCHPAD]
            managed = {key: it.get(scratchpad) for key, it in self.managed.items()}
            untracked = {
                key: it.get()
                for key, it in self.channels.items()
                if isinstance(it, UntrackedValue) and it.is_available()
            }
            place, is_updated = (ns, self.checkpoint["id"], task.id), any(it.update for it in rows)
            self._calls[task.id] = Calls(place, stored, is_updated, managed, untracked)
        calls, questions = self._calls[task.id], Questions(task, self._stored[task.id])
        if questions.withdraw_contrary():
            self._run.refusal = answer_in_use()
            self._save_writes(NULL_TASK_ID, ())
        proc = GuardedProc(task, self._run, self._caller, calls, questions, self._step_clock)
        # A task is a frozen dataclass.
        object.__setattr__(task, "proc", proc)

    def _begin_call(self, caller: Attempt | None, number: int, call: Any) -> tuple[int, Any]:
        """Gives the number under which LangGraph is to call a `@task`, and what ends that call."""
        if caller is None or call is None:
            return number, lambda _: None
        name = getattr(call.func, "__name__", type(call.func).__name__)
        slot, rider = caller.call("task", [name], call.input, call.func)

        def note(task: PregelExecutableTask | None) -> None:
            if task and any(it[1] != ERROR for it in self._stored[task.id]):
                caller.note_saved_before(slot)
            if task is None or task.writes:
                caller.calls.running.discard(slot)
            if task and task.writes:
                writes = copied([*task.writes])
                task.writes.clear()
                task.writes.extend(writes)
            elif task:
                cast(GuardedProc, task.proc).outer = caller
                configurable = task.config["configurable"]
                record = rider._replace(value=[*Record(*rider.value)._replace(task=task.id)])
                configurable[RIDERS_KEY] = (*configurable.get(RIDERS_KEY, ()), record)
                if Record(*record.value).is_ambiguous:
                    # It puts its twins' results in doubt, even if it never has one of its own.
                    with self._run.closing:
                        self._riders += (record,)
                self._slots[task.id] = caller, slot, Future()
                if self._edits:
                    self._edits.note_given(task.id, [call.input, captured_by(call.func, set())])

        return slot[1], note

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
            streams = (it for it in manager.handlers if hasattr(it, "tap_output_aiter"))
            if not (self._is_outermost() and all(it in self._own_handlers for it in streams)):
                # Only the outermost graph's own stream can be held back, and none of events.
                self._start.no_side_effects = ()
            manager.inheritable_handlers = [*manager.inheritable_handlers, ToolGate(self._run)]
        # Otherwise its input would be saved, perhaps after its run and in the way of the next.
        stop_if_given_up(self._caller)
        resume_only_this_call(self, self._parents_last_step)
        is_resumed = self._has_persisted_parent and self._loaded_latest
        # The namespace of a subgraph that remembers its earlier calls has no task's id.
        caller = self._caller if is_resumed and NS_END in "".join(self.checkpoint_ns) else None
        if caller and self._slot and caller.note_saved_before(self._slot):
            self._riders = self._riders[:-1]
        writes = self.checkpoint_pending_writes
        for write in writes:
            # A record's task id names the task that it is for after its first colon.
            self._stored[write[0].split(":")[:2][-1]].append(write)
        self._commands = commands = Commands(self)
        writes[:] = [it for it in writes if it[:2] != (NULL_TASK_ID, RESUME)]
        join(commands, self._is_root)
        branch_for_replay(self)
        given, configurable = self.input, self.config["configurable"]
        is_resuming = self.checkpoint["channel_versions"] and configurable.get(
            CONFIG_KEY_RESUMING, True
        )
        if isinstance(given, Command) and is_resuming and given != Command():
            self._take(commands, given, options["updated_channels"])
        try:
            updated_channels = super()._first(**options)
        finally:
            if self.input is not given:
                self.input = given
                self.config["configurable"].pop(CONFIG_KEY_RESUME_MAP, None)
        self._begin_saves()
        return updated_channels

    def _take(self, commands: Commands, given: Command[Any], updated: set[str] | None) -> None:
        """LangGraph is left only the answer, to check it, and `put_writes` drops that."""
        self._revision = revision = commands.take(given)
        self._run.has_no_leave |= self._is_outermost() and commands.gives_no_leave
        self.input = None if given.resume is None else Command(resume=given.resume)
        if revision and updated is not None:
            updated |= revision.updated
        revised = revision and revision.checkpoint(updated)

        def save() -> None:
            if revised:
                parent = (self.prev_checkpoint_config or {}).get("configurable", {})
                is_answer = given.resume is not None and commands.has_new_update
                patch = {REVISES_KEY: is_answer, "checkpoint_id": parent.get("checkpoint_id")}
                config = patch_configurable(commands.config, patch)
                put, metadata = self._checkpointer_put_after_previous, self.checkpoint_metadata
                self._submit(put, None, (), config, revised[0], metadata, revised[1])
                self.checkpoint_previous_versions = revised[0]["channel_versions"].copy()
            elif rows := commands.as_saved():
                key, row = rows[max(rows)]
                commands.note_saved(max(rows), row)
                self._save_writes(key, [(RESUME, row)])

        self._save_command = save

    def _begin_saves(self) -> None:
        save, self._save_command, self._revision = self._save_command, None, None
        if save:
            save()
        if self._run.uses_roost and self._has_persisted_parent and not self._joined:
            self._save_writes(NULL_TASK_ID, ())

    def _put_checkpoint(self, metadata: Any) -> None:
        """The step is left behind, and with it any answer that no question has taken."""
        if commands := self._commands:
            if self._save_command:
                # It begins a branch, and the branch's first checkpoint has the update.
                commands.unsaved.clear()
                self._delta_channels_forced_snapshot |= (
                    self._revision.deltas() if self._revision else set()
                )
            for row in commands.rows.values():
                row.reach = None
            self._save_command = self._revision = commands.brought = None
        super()._put_checkpoint(metadata)
        self._calls, self._step_clock = {}, Clock()
        self._stopped, self._has_asked = set(), False

    def _save_writes(self, task_id: str, writes: Sequence[tuple[str, Any]]) -> None:
        if (put := self.checkpointer_put_writes) is not None:
            path = [""] if self.checkpointer_put_writes_accepts_task_path else []
            self._submit(put, self.checkpoint_config, writes, task_id, *path)

    def _save_result(self, task: PregelExecutableTask) -> list[Future[None]]:
        self._saved_early.add(task.id)
        super().put_writes(task.id, copied([*task.writes]))
        # Otherwise it lingers for the results of the others.
        if self._slots.copy().keys() <= self._saved_early:
            self._hurry()
        return self._saves_of(task.id)

    def put_writes(self, task_id: str, writes: Any, **options: Any) -> None:
        if task_id == NULL_TASK_ID and self._save_command:
            return
        attempt, last = latest_attempt(getattr(self, "tasks", {}).get(task_id)), dict(writes)
        if attempt and ERROR in last and is_invalid_resume(last[ERROR]):
            attempt.answers.withdraw_invalid()
        self._has_asked |= self._run.uses_roost and INTERRUPT in last and task_id not in self._slots
        if task_id in self._saved_early:
            self._saved_early.remove(task_id)
        else:
            super().put_writes(task_id, writes, **options)

    def _note_committed(self, task: PregelExecutableTask) -> None:
        if running := self._slots.pop(task.id, None):
            caller, slot, end = running
            caller.calls.running.discard(slot)
            end.set_result(None)
        with self._starting:
            self._stopped.add(task.id)
            stop, self._next_stop = self._next_stop, Future()
        stop.set_result(None)

    def _calls_before(self, retry: Attempt | None) -> list[Future[None]]:
        """A retry waits for the `@task`s that its node has left running, to reuse their results.

        Those of an attempt that has timed out may hang, and are left behind.
        """
        if retry is None or not retry.is_retry:
            return []
        running = self._slots.copy().values()
        earlier = (it for it in running if it[0] is not retry and it[0].calls is retry.calls)
        return [end for caller, _, end in earlier if not is_given_up(caller)]

    def _pending_interrupts(self) -> set[str]:
        if self._run.uses_roost:
            return asked_in(self.checkpoint_pending_writes)
        return super()._pending_interrupts()

    def tick(self) -> bool:
        has_tasks = super().tick()
        if has_tasks and self._stays_paused():
            self.status = "interrupt_before"
            raise GraphInterrupt
        if has_tasks and self._run.uses_roost and self.checkpointer:
            self._edits = EditsInPlace(self)
        return has_tasks

    def _stays_paused(self) -> bool:
        """A copy of an answer goes on after a fault, and so does a recovery. Neither gives leave to
        pass a breakpoint, which the run may have died just short of. Nor does an answer to
        a question that the thread has left."""
        if not (commands := self._commands):
            return False
        is_copy, commands.is_copy = commands.is_copy, False
        is_stray, commands.is_stray = commands.is_stray, False
        if is_stray and _names_any(self.interrupt_before, (it.name for it in self.tasks.values())):
            return True
        is_held = self._run.is_recovery or self._waits_for_callers_leave()
        if not is_copy and not (is_held and self._is_resumed_step()):
            return False
        if is_copy and commands.is_paused():
            return True
        is_guarded = _names_any(self.interrupt_before, (it.name for it in self.tasks.values()))
        is_guarded |= not is_copy and _names_any(self.interrupt_after, last_nodes(self))
        return is_guarded and not commands.answers()

    def _waits_for_callers_leave(self) -> bool:
        """A step in which a task has saved anything is already past its breakpoint."""
        if not (self._run.has_no_leave and self.is_nested and self._has_input):
            return False
        return self._loaded_latest and not any(self._stored.get(it) for it in self.tasks)

    def _is_resumed_step(self) -> bool:
        return self._has_persisted_parent and self.checkpoint["id"] == self.checkpoint_id_saved

    def after_tick(self) -> None:
        is_restored = self._edits and self._edits.finish()
        super().after_tick()
        if is_restored:
            # A run returns the last values that it has streamed.
            self._emit("values", map_output_values, self.output_keys, True, self.channels)

    def _emit(self, *args: Any, **options: Any) -> None:
        # A chunk waits only for the saves that have begun.
        self._begin_saves()
        if self._run.failure is None:
            super()._emit(*args, **options)

    def _note_stop(self, error: BaseException | None) -> None:
        if not (commands := self._commands):
            return
        if self.checkpoint["id"] != self.checkpoint_id_saved or not commands.rows:
            is_at_breakpoint = isinstance(error, GraphInterrupt) and not any(error.args[:1])
            if self._is_root and (is_at_breakpoint or self.status == "draining"):
                # A plain answer that comes now is for the next question, and no copy of the last.
                self._save_writes(f"{COMMAND}1", [(RESUME, vars(Row(over=True)))])
            return
        # A stream that is closed at the question which it answers has not got past it.
        is_closed = isinstance(error, GeneratorExit) and not commands.answers()
        if error is None or isinstance(error, GraphInterrupt) or is_closed:
            self._run.complaint = self._run.complaint or commands.complaint()
            commands.note_stop()
        if commands.unsaved:
            self._save_writes(NULL_TASK_ID, ())

    def _end(self, error: BaseException | None) -> None:
        """Raises the run's failure in place of `error`, unless the caller needs to see that."""
        failure = self._run.failure or self._run.refusal
        if self._caller and self._slot:
            self._caller.calls.running.discard(self._slot)
        self._run.is_over |= self._is_root
        is_quiet = error is None or isinstance(error, GraphBubbleUp | GeneratorExit)
        if is_quiet:
            failure = failure or self._run.complaint
        if not self._is_root:
            if is_quiet or isinstance(error, Exception):
                self._run.stop_if_failed()
        elif failure and (is_quiet or isinstance(error, Exception | asyncio.CancelledError)):
            failure.add_note(FAILURE_NOTE)
            raise failure


class _SyncLoop(_Loop, SyncPregelLoop):
    _new_future = Future

    def __enter__(self) -> Self:
        self._join_run()
        # The nodes in other threads whose writes the runner has not yet handed over.
        self._uncommitted: dict[str, tuple[Future[Any], threading.Event]] = {}
        self._savers = ContextThreadPoolExecutor(_MOST_SAVES)
        self._start_save = self._savers.submit
        try:
            with untimed(self._waiter):
                if (saves := self._saves_before_the_read()) and is_on_an_event_loop():
                    raise RuntimeError("this would block the saves that it waits for; use ainvoke")
                concurrent.futures.wait(saves)
                for run in self._runs_ahead():
                    run.stop_if_failed()
                self._parents_last_step = last_step_before_edits(self)
                return super().__enter__()
        except BaseException as error:
            if self.checkpointer and self._is_read_in_doubt(error):
                with contextlib.suppress(Exception):
                    self.checkpointer.get_tuple(self._first_config)
            self._finish(error)
            raise

    def __exit__(self, kind: Any, error: BaseException | None, traceback: Any) -> bool | None:
        try:
            self._note_stop(error)
            return super().__exit__(kind, error, traceback)
        finally:
            self._finish(error)

    def _finish(self, error: BaseException | None) -> None:
        self._close()
        self._savers.shutdown()
        if self._is_root:
            self._run.release()
            concurrent.futures.wait(self._run.saves.copy())
        self._end(error)

    def _submit(self, work: Any, *args: Any, **options: Any) -> Any:
        future = super()._submit(work, *args, **options)
        if args and isinstance(args[0], PregelExecutableTask) and not options.get("__next_tick__"):
            self._uncommitted[args[0].id] = future, threading.Event()
        return future

    def _note_committed(self, task: PregelExecutableTask) -> None:
        super()._note_committed(task)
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
        self._wait_for(self._saves_before_a_node())
        return super().match_cached_writes()

    def accept_push(
        self, task: PregelExecutableTask, write_idx: int, call: Any = None
    ) -> PregelExecutableTask | None:
        """A `@task` whose result is in a cache does not run, so this waits for that save."""
        concurrent.futures.wait(self._calls_before(caller := calling_attempt(task)))
        with untimed(caller):
            number, note = self._begin_call(caller, write_idx, call)
            note(called := super().accept_push(task, number, call))
            if called and called.writes:
                self._wait_for(self._saves_before_a_node())
        return called

    def _run_and_save(self, run: Any, task: PregelExecutableTask, *args: Any, **kwargs: Any) -> Any:
        result = run(task, *args, **kwargs)
        with untimed(latest_attempt(task)):
            self._wait_for(self._save_result(task))
        return result

    def _after(self, earlier: list[Future[None]], save: Any, *args: Any) -> None:
        concurrent.futures.wait(earlier)
        for saver, row in self._outer_rows():
            saver.put_writes(*row)
        save(*args)

    def _wait_for(self, saves: list[Future[None]]) -> None:
        concurrent.futures.wait(saves)
        self._run.stop_if_failed()


class _AsyncLoop(_Loop, AsyncPregelLoop):
    async def __aenter__(self) -> Self:
        self._join_run()
        try:
            with untimed(self._waiter):
                if self._is_root:
                    await follow_dropped_stream(
                        self._run, getattr(self.input, "resume", None) is not None
                    )
                await _settled(self._saves_before_the_read())
                for run in self._runs_ahead():
                    run.stop_if_failed()
                self._parents_last_step = await alast_step_before_edits(self)
                return await super().__aenter__()
        except BaseException as error:
            try:
                if self.checkpointer and self._is_read_in_doubt(error):
                    with contextlib.suppress(Exception):
                        await self.checkpointer.aget_tuple(self._first_config)
                await self._wind_up()
            finally:
                self._end(error)
            raise

    async def __aexit__(self, kind: Any, error: BaseException | None, trace: Any) -> bool | None:
        if not self._run.uses_roost:
            return await super().__aexit__(kind, error, trace)
        self._run.is_leaving |= self._is_root
        self._run.is_cancelled |= self._is_root and not isinstance(error, Exception | None)
        leaving = asyncio.create_task(self._leave(kind, error, trace))
        try:
            return await asyncio.shield(leaving)
        except asyncio.CancelledError as cancellation:
            # This is how a stream of events is closed. Another cancellation ends the wait for
            # nodes, which may never end, but not that for saves, which have a deadline.
            error = cancellation
            with _past_anyios_cancellation(), contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([leaving])
            await self._wind_up()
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
            self._close()
            # A node may have abandoned a subgraph's stream, with saves under way.
            await _settled(self._run.saves.copy() if self._is_root else self._saves.copy())
            if self._is_root:
                self._run.release()
                await _settled(self._run.saves.copy())

    async def _wind_up(self) -> None:
        try:
            await _settled_despite_cancellation(self._run.saves if self._is_root else self._saves)
        finally:
            if self._is_root:
                self._run.release()
                await _settled_despite_cancellation(self._run.saves)

    def _start_save(self, save: Any, *args: Any) -> Any:
        return asyncio.ensure_future(save(*args))

    def _new_future(self) -> Any:
        return asyncio.get_running_loop().create_future()

    async def amatch_cached_writes(self) -> Any:
        await self._wait_for(self._saves_before_a_node())
        return await super().amatch_cached_writes()

    async def aaccept_push(
        self, task: PregelExecutableTask, write_idx: int, call: Any = None
    ) -> PregelExecutableTask | None:
        await _settled(self._calls_before(caller := calling_attempt(task)))
        with untimed(caller):
            number, note = self._begin_call(caller, write_idx, call)
            note(called := await super().aaccept_push(task, number, call))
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

    async def _after(self, earlier: list[Future[None]], save: Any, *args: Any) -> None:
        await _settled(earlier)
        for saver, row in self._outer_rows():
            await saver.aput_writes(*row)
        await save(*args)

    async def _wait_for(self, saves: list[Future[None]]) -> None:
        await _settled(saves)
        self._run.stop_if_failed()


def _names_any(stops: Any, nodes: Iterable[str]) -> bool:
    return any(stops == "*" or it in stops for it in nodes)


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
