"""Keeps the time that a step waits for the saver out of its graph's `step_timeout`.

LangGraph's runner adds the timeout to the time, and passes what is left of that sum to a `wait` of
the standard library. Here the sum is a `Deadline`, and the runner's two `wait`s begin again if its
clock has stood still. Any other timeout reaches them as it is.

The waits of a busy step overlap, and could stop its clock for good. So a step is excused only its
longest wait, which the client's deadline bounds, and a few seconds of others.
"""

import asyncio
import concurrent.futures
import time
from types import ModuleType
from typing import Any, Self

from langgraph.pregel import _runner

from ._timeouts import SHORTEST_SLEEP_S, Clock

_OTHER_WAITS_S = 10.0


class Deadline:
    def __init__(self, clock: Clock, seconds: float) -> None:
        self._clock, self._seconds, self._start = clock, seconds, 0.0

    def __add__(self, _now: float) -> Self:
        self._start = time.monotonic()
        return self

    def __sub__(self, _now: float) -> float:
        return self.left()

    def left(self) -> float:
        at_least = time.monotonic() - self._start - self._clock.longest_wait() - _OTHER_WAITS_S
        seconds = self._seconds - max(self._clock.since(self._start), at_least)
        left = _Left(max(seconds, SHORTEST_SLEEP_S))
        left.deadline = self
        return left if seconds > 0 else 0


class _Left(float):
    deadline: Deadline


def _wait(futures: Any, *, timeout: float | None = None, **options: Any) -> Any:
    while True:
        done, others = concurrent.futures.wait(futures, timeout=timeout, **options)
        if done or not isinstance(timeout, _Left):
            return done, others
        timeout = timeout.deadline.left()


async def _await(futures: Any, *, timeout: float | None = None, **options: Any) -> Any:
    while True:
        done, others = await asyncio.wait(futures, timeout=timeout, **options)
        if done or not isinstance(timeout, _Left):
            return done, others
        timeout = timeout.deadline.left()


class _Patched:
    """A module with some of its names replaced."""

    def __init__(self, module: ModuleType, **replaced: Any) -> None:
        vars(self).update(replaced, _module=module)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._module, name)


def watch_step_timeouts() -> None:
    vars(_runner).update(
        asyncio=_Patched(asyncio, wait=_await),
        concurrent=_Patched(concurrent, futures=_Patched(concurrent.futures, wait=_wait)),
    )
