"""Checks each attempt of a node or a `@task` as it begins.

A node can begin long after its step did, in a queue or a retry, and by then a save may have failed.
And LangGraph gives an attempt up by cancelling it, which stops neither a thread nor a `@task` that
the attempt has called. So each attempt knows the one that it runs inside.
"""

import asyncio
import contextlib
import copy
import functools
from collections.abc import AsyncIterator, Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from types import CodeType
from typing import Any, NamedTuple

from langchain_core.callbacks import BaseCallbackHandler
from langchain_core.runnables import RunnableConfig
from langchain_core.runnables.config import run_in_executor, var_child_runnable_config
from langgraph._internal._config import patch_configurable
from langgraph._internal._constants import CONFIG_KEY_CALL, CONFIG_KEY_SCRATCHPAD
from langgraph.errors import GraphBubbleUp
from langgraph.types import PregelExecutableTask

from .._errors import Rejected
from ._calls import Call, Calls, Kind, Slot, Tally
from ._captures import callers_branch, captured_by, current_task, shared_by_branches
from ._fingerprints import gist
from ._given import Given
from ._questions import Answers, Asker, Questions
from ._rows import Rider
from ._run import Run, current_attempt
from ._timeouts import Clock

# In a config: the attempt that it was made for.
_ATTEMPT_KEY = "__pregel_roost_attempt"
# The attempt whose `ToolNode` is running this code, and the position of its call.
in_tool_call: ContextVar[tuple[object, int | None]] = ContextVar("tool", default=(None, None))
# The branch that is calling a `@task`, which LangGraph schedules elsewhere.
_branch: ContextVar[object] = ContextVar("branch", default=None)


class GivenUp(GraphBubbleUp):
    """Ends what an attempt has left running. It is neither retried nor saved as an error."""


def _watch_cancellation() -> Callable[[], bool]:
    """LangGraph retries as soon as it has cancelled an attempt, which may take long to unwind."""
    task = current_task()
    earlier = task.cancelling() if task else 0
    return lambda: task is not None and task.cancelling() > earlier


def is_on_an_event_loop() -> bool:
    return asyncio._get_running_loop() is not None


class ToolCall(NamedTuple):
    """One of the parallel calls of a `ToolNode`."""

    key: str
    position: int
    batch: list[asyncio.Event]
    """The ends of those that have begun."""
    call: object


@dataclass
class Attempt:
    task_ns: str
    clocks: tuple[Clock, Clock]
    """Those of its task and of its step."""
    outer: "Attempt | None"
    run: Run
    calls: Calls
    given: Given
    proc: Any
    answers: Answers = field(init=False)
    is_retry: bool = False
    was_stopped: bool = False
    """Its run's failure was raised inside it, so whatever it makes of that must not be saved."""
    tally: Tally = field(default_factory=Tally)
    tools: dict[object, tuple[str, str]] = field(default_factory=dict)
    """By the run id of each tool that is at work: that call's id, and a digest of its input."""
    tool_calls: dict[int, ToolCall] = field(default_factory=dict)
    is_cancelled: Callable[[], bool] = field(default_factory=_watch_cancellation)
    messages: list[tuple[Any, Any]] = field(default_factory=list)
    """The chunks of those that it has returned, each after the handler that would stream it."""

    def and_outer(self) -> list["Attempt"]:
        return [self, *(self.outer.and_outer() if self.outer else ())]

    def asker(self) -> Asker:
        """Whose code is running."""
        callbacks = (var_child_runnable_config.get() or {}).get("callbacks")
        tool = self.tools.get(getattr(callbacks, "parent_run_id", None), ("", ""))
        attempt, position = in_tool_call.get()
        return Asker(*tool, position if attempt is self else None, len(self.tools) > 1)

    def call(
        self, kind: Kind, names: list[str], arguments: Any, callee: Any, branch: object = None
    ) -> tuple[Slot, Rider]:
        """`callee` is a task's function, or a subgraph's nodes and settings."""
        tool, digest, at, is_racing = self.asker()
        has_answer, origin = at is not None and self.answers.has_new(at), ""
        if kind == "task":
            captured, branch = captured_by(callee, {*self._shared}), _branch.get()
            # A node's own line of code makes its calls in order, and may capture what varies.
            if values := [it for it in captured if type(it) is not CodeType]:
                origin = gist([digest, branch and values], self.given.value)
        branch = branch or (tool if is_racing else None)
        call = Call(kind, names, arguments, tool, at, has_answer, branch, callee, origin)
        with self.refusable():
            return self.calls.take(self.tally, call, self.given)

    @functools.cached_property
    def _shared(self) -> set[int]:
        return shared_by_branches(self.proc)

    def note_saved_before(self, slot: Slot) -> bool:
        """Whether that may have been for another tool. Then nothing may record it as this one's."""
        with self.refusable():
            self.tally.refuse_if_mixed(slot)
        return slot in self.tally.by_order

    @contextlib.contextmanager
    def refusable(self) -> Iterator[None]:
        try:
            yield
        except Rejected as refusal:
            self.run.refusal = self.run.refusal or refusal
            self.run.stop_if_failed()
            raise


def attempt_of(config: RunnableConfig | None) -> Attempt | None:
    attempt: Attempt | None = (config or {}).get("configurable", {}).get(_ATTEMPT_KEY)
    return attempt


def untimed(attempt: Attempt | None) -> contextlib.ExitStack:
    """Stops the clocks of an attempt and of those around it, until the result is closed."""
    stops = contextlib.ExitStack()
    for each in attempt.and_outer() if attempt else ():
        for clock in each.clocks:
            stops.enter_context(clock.stopped())
    return stops


def is_given_up(attempt: Attempt | None) -> bool:
    return attempt is not None and any(it.is_cancelled() for it in attempt.and_outer())


def stop_if_given_up(attempt: Attempt | None) -> None:
    if is_given_up(attempt):
        raise GivenUp("the attempt that called this has timed out or was cancelled")


def stop_unless_runner(attempt: Attempt | None) -> None:
    """A graph that a node calls for another thread is a run of its own, but that node's work."""
    for each in attempt.and_outer() if attempt else ():
        if not each.run.is_over:
            each.run.stop_unless_runner()


class GuardedProc:
    """Stands in for a task's runnable. Each call of it is one attempt."""

    def __init__(
        self,
        task: PregelExecutableTask,
        run: Run,
        outer: Attempt | None,
        calls: Calls,
        questions: Questions,
        step: Clock,
    ) -> None:
        self._proc, self._run, self._calls, self._questions = task.proc, run, calls, questions
        self._task_ns = task.config["configurable"]["checkpoint_ns"]
        self.outer = outer
        self.latest: Attempt | None = None
        self.roost_clock = Clock()
        self._clocks = self.roost_clock, step

    def invoke(self, given: Any, config: RunnableConfig) -> Any:
        with self._attempt(given, config) as config:
            return self._proc.invoke(given, config)

    async def ainvoke(self, given: Any, config: RunnableConfig) -> Any:
        with self._attempt(given, config) as config:
            return await _watched(self._proc, config).ainvoke(given, config)

    async def astream(self, given: Any, config: RunnableConfig) -> AsyncIterator[Any]:
        with self._attempt(given, config) as config:
            async for chunk in _watched(self._proc, config).astream(given, config):
                yield chunk

    @contextlib.contextmanager
    def _attempt(self, given: Any, config: RunnableConfig) -> Iterator[RunnableConfig]:
        self._run.stop_unless_runner()
        stop_unless_runner(self.outer)
        stop_if_given_up(self.outer)
        run, configurable = self._run, config["configurable"]
        if self.latest and self.latest.given.value is given:
            own = self.latest.given
            own.begin_retry()
        else:
            own = Given(given, self.outer.given if self.outer else None)
        attempt = Attempt(
            self._task_ns, self._clocks, self.outer, run, self._calls, own, self._proc
        )
        attempt.answers = Answers(
            self._questions, attempt.asker, lambda it: self._calls.digest(run.question_key(it), own)
        )

        def call(*args: Any, **options: Any) -> Any:
            _branch.set(callers_branch())
            return configurable[CONFIG_KEY_CALL](*args, **options)

        scratchpad = attempt.answers.in_scratchpad(configurable[CONFIG_KEY_SCRATCHPAD])
        patch = {_ATTEMPT_KEY: attempt, CONFIG_KEY_SCRATCHPAD: scratchpad, CONFIG_KEY_CALL: call}
        attempt.is_retry, self.latest = self.latest is not None, attempt
        token, was_cancelled = current_attempt.set(attempt), False
        try:
            yield patch_configurable(config, patch)
            if attempt.was_stopped:
                self._run.stop_if_failed()
        except asyncio.CancelledError:
            was_cancelled = True
            raise
        except GivenUp as refusal:
            # A tool that is refused in a node's clean-up must not hide the cancellation.
            if attempt.is_cancelled():
                raise asyncio.CancelledError from refusal
            raise
        finally:
            was_cancelled = was_cancelled or attempt.is_cancelled()
            attempt.is_cancelled = lambda: was_cancelled
            current_attempt.reset(token)


def _watched(proc: Any, config: RunnableConfig) -> Any:
    """An async run calls a plain function in a thread. This copy tells the run when that ends."""
    first: Any
    first, attempt = getattr(proc, "steps", [None])[0], attempt_of(config)
    if not attempt or getattr(getattr(first, "afunc", None), "func", None) is not run_in_executor:
        return proc

    def work(*args: Any, **options: Any) -> Any:
        attempt.run.in_threads[id(attempt)] = attempt
        try:
            stop_if_given_up(attempt)
            return first.func(*args, **options)
        finally:
            attempt.run.note_end_in_thread(id(attempt))

    proc, step = copy.copy(proc), copy.copy(first)
    proc.steps, step.afunc = [step, *proc.steps[1:]], functools.partial(run_in_executor, None, work)
    return proc


def latest_attempt(task: PregelExecutableTask | None) -> Attempt | None:
    proc: object = task and task.proc
    return proc.latest if isinstance(proc, GuardedProc) else None


def calling_attempt(task: PregelExecutableTask) -> Attempt | None:
    """A thread of an attempt that was given up may call a `@task` while its retry is running."""
    latest, current = latest_attempt(task), current_attempt.get()
    return current if latest and current and current.calls is latest.calls else latest


class ToolGate(BaseCallbackHandler):
    """Keeps a node from starting a tool once its run has failed or its attempt is given up.

    It also tells the attempt which tool is which.
    """

    raise_error = run_inline = True
    ignore_llm = ignore_chat_model = ignore_chain = ignore_retriever = True

    def __init__(self, run: Run) -> None:
        self._run = run

    def on_tool_start(
        self,
        serialized: Any,
        input_str: str,
        *,
        metadata: dict[str, Any] | None = None,
        **call: Any,
    ) -> None:
        # A queue that a node began keeps that node's context, and may serve other runs in it.
        thread_id = str((metadata or {}).get("thread_id", self._run.thread_id))
        if thread_id != self._run.thread_id:
            return
        run, attempt = self._run, attempt_of(var_child_runnable_config.get())
        if not run.is_over:
            run.stop_unless_runner()
        if attempt and attempt.run is run:
            stop_unless_runner(attempt.outer)
            stop_if_given_up(attempt)
            digest = gist([serialized.get("name"), call.get("inputs") or input_str])
            attempt.tools[call["run_id"]] = call.get("tool_call_id") or digest, digest
            if not is_on_an_event_loop():
                run.in_threads[call["run_id"]] = attempt

    def on_tool_end(self, output: Any, *, run_id: Any, **_: Any) -> None:
        if attempt := attempt_of(var_child_runnable_config.get()):
            attempt.tools.pop(run_id, None)
        self._run.note_end_in_thread(run_id)

    on_tool_error = on_tool_end  # type: ignore[assignment]
