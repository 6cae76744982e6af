"""Keeps the time that a node's tasks and subgraphs wait for the saver out of that node's `timeout`.

Otherwise a stall of the fleet would time out a sound node, and its retry policy would repeat all
that it had done. The saver's own deadline bounds each such wait.
"""

import asyncio
import contextlib
import functools
import threading
import time
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

from langgraph.pregel import _retry

SHORTEST_SLEEP_S = 0.01


class Clock:
    """A task's or a step's own time."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._waits: list[float] = []
        self._longest_s = 0.0
        self._stopped_at = 0.0
        self._stops: list[tuple[float, float]] = []

    @contextlib.contextmanager
    def stopped(self) -> Iterator[None]:
        with self._lock:
            self._waits.append(began := time.monotonic())
            if len(self._waits) == 1:
                self._stopped_at = began
        try:
            yield
        finally:
            with self._lock:
                self._waits.remove(began)
                self._longest_s = max(self._longest_s, time.monotonic() - began)
                if not self._waits:
                    self._stops.append((self._stopped_at, time.monotonic()))

    def longest_wait(self) -> float:
        with self._lock:
            return max([self._longest_s, *(time.monotonic() - it for it in self._waits[:1])])

    def since(self, start: float) -> float:
        with self._lock:
            now = max(start, self._stopped_at) if self._waits else time.monotonic()
            stops = (end - max(start, begin) for begin, end in self._stops if end > start)
            return now - start - sum(stops)


# That of the task whose timeout LangGraph is watching. None in a run of another saver.
_watched: ContextVar[Clock | None] = ContextVar("watched", default=None)


async def _sleep_on_clock(clock: Clock, seconds: float, start: Callable[[], float]) -> None:
    while (left := seconds - clock.since(start())) > 0:
        await asyncio.sleep(max(left, SHORTEST_SLEEP_S))


def watch_timeouts() -> None:
    run, watch_run = _retry._arun_with_timeout, _retry._run_timeout_watchdog
    watch_idle = _retry._TimedAttemptScope.wait_for_idle_timeout

    @functools.wraps(run)
    async def run_on_clock(task: Any, *args: Any, **options: Any) -> Any:
        token = _watched.set(getattr(task.proc, "roost_clock", None))
        try:
            return await run(task, *args, **options)
        finally:
            _watched.reset(token)

    async def watch_run_on_clock(seconds: float) -> None:
        clock, start = _watched.get(), time.monotonic()
        if clock:
            await _sleep_on_clock(clock, seconds, lambda: start)
        await watch_run(0 if clock else seconds)

    async def watch_idle_on_clock(self: Any, idle_timeout_s: float) -> None:
        if clock := _watched.get():
            await _sleep_on_clock(clock, idle_timeout_s, lambda: self._last_progress)
        await watch_idle(self, idle_timeout_s)

    vars(_retry).update(_arun_with_timeout=run_on_clock, _run_timeout_watchdog=watch_run_on_clock)
    _retry._TimedAttemptScope.wait_for_idle_timeout = watch_idle_on_clock  # type: ignore[method-assign]
