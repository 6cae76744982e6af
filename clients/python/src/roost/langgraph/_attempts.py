"""Checks each attempt of a node or a `@task` as it begins.

A node can begin long after its step did, in a queue or a retry, and by then a save may have failed.
And LangGraph gives an attempt up by cancelling it, which stops neither a thread nor a `@task` that
the attempt has called. So each attempt knows the one that it runs inside.
"""

import asyncio
import contextlib
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from langchain_core.callbacks import BaseCallbackHandler
from langchain_core.runnables import RunnableConfig
from langchain_core.runnables.config import var_child_runnable_config
from langgraph._internal._config import patch_configurable
from langgraph.errors import GraphBubbleUp
from langgraph.types import PregelExecutableTask

from ._run import Run
from ._timeouts import Clock

# In a config: the attempt that it was made for.
_ATTEMPT_KEY = "__pregel_roost_attempt"


class GivenUp(GraphBubbleUp):
    """Ends what an attempt has left running. It is neither retried nor saved as an error."""


def _watch_cancellation() -> Callable[[], bool]:
    """LangGraph retries as soon as it has cancelled an attempt, which may take long to unwind."""
    try:
        task = asyncio.current_task()
    except RuntimeError:
        task = None
    earlier = task.cancelling() if task else 0
    return lambda: task is not None and task.cancelling() > earlier


@dataclass
class Attempt:
    task_ns: str
    clock: Clock
    outer: "Attempt | None"
    run: Run
    has_ended: bool = False
    has_called: bool = False
    """Whether it, or an earlier attempt of its task, has called a `@task` or a graph."""
    is_cancelled: Callable[[], bool] = field(default_factory=_watch_cancellation)
    thread: threading.Thread = field(default_factory=threading.current_thread)
    messages: list[tuple[Any, Any]] = field(default_factory=list)
    """The chunks of those that it has returned, each after the handler that would stream it."""

    def and_outer(self) -> list["Attempt"]:
        return [self, *(self.outer.and_outer() if self.outer else ())]

    def end(self, was_cancelled: bool) -> None:
        self.has_ended, self.is_cancelled = True, lambda: was_cancelled

    def may_be_calling(self) -> bool:
        """After its end, its own code can go on only in threads, outside its event loop."""
        return not self.has_ended or threading.current_thread() is not self.thread


current_attempt: ContextVar[Attempt | None] = ContextVar("attempt", default=None)


def attempt_of(config: RunnableConfig | None) -> Attempt | None:
    attempt: Attempt | None = (config or {}).get("configurable", {}).get(_ATTEMPT_KEY)
    return attempt


def untimed(attempt: Attempt | None) -> contextlib.ExitStack:
    """Stops the clocks of an attempt and of those around it, until the result is closed."""
    stops = contextlib.ExitStack()
    for each in attempt.and_outer() if attempt else ():
        stops.enter_context(each.clock.stopped())
    return stops


def is_given_up(attempt: Attempt | None) -> bool:
    return attempt is not None and any(it.is_cancelled() for it in attempt.and_outer())


def stop_if_given_up(attempt: Attempt | None) -> None:
    if is_given_up(attempt):
        raise GivenUp("the attempt that called this has timed out or was cancelled")


class GuardedProc:
    """Stands in for a task's runnable. Each call of it is one attempt."""

    def __init__(self, task: PregelExecutableTask, run: Run, outer: Attempt | None) -> None:
        self._proc, self._run = task.proc, run
        self._task_ns = task.config["configurable"]["checkpoint_ns"]
        self.outer = outer
        self.latest: Attempt | None = None
        self.roost_clock = Clock()

    def invoke(self, given: Any, config: RunnableConfig) -> Any:
        with self._attempt(config) as config:
            return self._proc.invoke(given, config)

    async def ainvoke(self, given: Any, config: RunnableConfig) -> Any:
        with self._attempt(config) as config:
            return await self._proc.ainvoke(given, config)

    async def astream(self, given: Any, config: RunnableConfig) -> AsyncIterator[Any]:
        with self._attempt(config) as config:
            async for chunk in self._proc.astream(given, config):
                yield chunk

    @contextlib.contextmanager
    def _attempt(self, config: RunnableConfig) -> Iterator[RunnableConfig]:
        self._run.stop_if_failed()
        stop_if_given_up(self.outer)
        attempt = Attempt(self._task_ns, self.roost_clock, self.outer, self._run)
        attempt.has_called = self.latest is not None and self.latest.has_called
        self.latest = attempt
        token, was_cancelled = current_attempt.set(attempt), False
        try:
            yield patch_configurable(config, {_ATTEMPT_KEY: attempt})
        except asyncio.CancelledError:
            was_cancelled = True
            raise
        except GivenUp as refusal:
            # A tool that is refused in a node's clean-up must not hide the cancellation.
            if attempt.is_cancelled():
                raise asyncio.CancelledError from refusal
            raise
        finally:
            attempt.end(was_cancelled or attempt.is_cancelled())
            current_attempt.reset(token)


def latest_attempt(task: PregelExecutableTask | None) -> Attempt | None:
    proc: object = task and task.proc
    return proc.latest if isinstance(proc, GuardedProc) else None


class ToolGate(BaseCallbackHandler):
    """Keeps a node from starting a tool once its run has failed or its attempt is given up."""

    raise_error = run_inline = True
    ignore_llm = ignore_chat_model = ignore_chain = ignore_retriever = True

    def __init__(self, run: Run) -> None:
        self._run = run

    def on_tool_start(self, *_: Any, metadata: dict[str, Any] | None = None, **__: Any) -> None:
        # A queue that a node began keeps that node's context, and may serve other runs in it.
        thread_id = str((metadata or {}).get("thread_id", self._run.thread_id))
        if thread_id != self._run.thread_id:
            return
        run, attempt = self._run, attempt_of(var_child_runnable_config.get())
        if not run.is_over:
            run.stop_if_failed()
        if attempt and attempt.run is run and (not run.is_over or attempt.may_be_calling()):
            stop_if_given_up(attempt)
