"""A subclass of LangGraph's private runner, which decides when a stream's reader gets its turn.

That is only when the runner yields, as it does when a task ends. If other tasks are still at work,
or one has failed, the next turn may be far off or never come. So the runner then waits for the
chunks that are held. Otherwise the step goes on to its checkpoint, and one wait serves both.

It also lets a step's other nodes finish when one has failed. To cancel them would stop no thread,
and would drop the results of tools that a resume then ran again.
"""

import asyncio
import concurrent.futures
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import FIRST_COMPLETED, Future
from typing import Any

from langgraph.errors import GraphInterrupt
from langgraph.pregel import _runner, main
from langgraph.pregel._runner import PregelRunner, _should_stop_others
from langgraph.types import PregelExecutableTask

from ._loop import _Loop, _SyncLoop
from ._step_timeouts import Deadline


class _Runner(PregelRunner):
    def __init__(self, loop: _Loop, **options: Any) -> None:
        super().__init__(**options)
        self._loop, self._handled_exception_ids = loop, _Handled(loop)

    def tick(self, tasks: Any, **options: Any) -> Iterator[None]:
        try:
            for turn, _ in enumerate(super().tick(tasks, **self._timed(options))):
                for waits in self._waits(while_at_work=True) if turn else ():
                    concurrent.futures.wait(waits, return_when=FIRST_COMPLETED)
                if self._may_show():
                    yield
        except Exception as error:
            if not (isinstance(error, GraphInterrupt) and self._loop._is_outermost()):
                for waits in self._waits(while_at_work=False):
                    concurrent.futures.wait(waits)
                if self._is_durable():
                    yield
            raise

    async def atick(self, tasks: Any, **options: Any) -> AsyncIterator[None]:
        has_begun = False
        try:
            async for _ in super().atick(tasks, **self._timed(options)):
                for waits in self._waits(while_at_work=True) if has_begun else ():
                    await asyncio.wait(map(asyncio.wrap_future, waits), return_when=FIRST_COMPLETED)
                has_begun = True
                if self._may_show():
                    yield
        except Exception as error:
            if not (isinstance(error, GraphInterrupt) and self._loop._is_outermost()):
                for waits in self._waits(while_at_work=False):
                    await asyncio.wait(map(asyncio.wrap_future, waits))
                if self._is_durable():
                    yield
            raise

    def commit(self, task: PregelExecutableTask, exception: BaseException | None) -> None:
        try:
            super().commit(task, exception)
        finally:
            self._loop._note_committed(task)

    def _timed(self, options: dict[str, Any]) -> dict[str, Any]:
        if (seconds := options.get("timeout")) and self._loop._run.uses_roost:
            return options | {"timeout": Deadline(self._loop._step_clock, seconds)}
        return options

    def _waits(self, while_at_work: bool) -> Iterator[list[Future[None]]]:
        loop = self._loop
        if isinstance(loop, _SyncLoop):
            loop._wait_for_commits()
        if not while_at_work:
            loop._hurry()
        for save in [*loop._chunks.awaited(), *loop._run.ahead]:
            while not save.done():
                stop = loop._next_stop
                if while_at_work and not loop._is_at_work():
                    return
                yield [save, stop] if while_at_work else [save]

    def _is_durable(self) -> bool:
        """A node that has no side effects may already have streamed what it made of its state."""
        run = self._loop._run
        return all(it.done() and run.failure is None for it in run.ahead)

    def _may_show(self) -> bool:
        """Whoever is shown the run's last question must find the thread free for the answer."""
        loop = self._loop
        is_ending = loop._is_outermost() and loop._has_asked and not loop._is_at_work()
        return self._is_durable() and not is_ending


class _Handled(set[int]):
    """Tells `_should_stop` whose step it is."""

    def __init__(self, loop: _Loop) -> None:
        self.loop, self.has_failed = loop, False


def _should_stop(done: Any, *, handled_exception_ids: Any = None) -> bool:
    has_failed = _should_stop_others(done, handled_exception_ids=handled_exception_ids)
    if not (isinstance(step := handled_exception_ids, _Handled) and step.loop._run.uses_roost):
        return has_failed
    step.has_failed |= has_failed
    return step.has_failed and not step.loop._is_at_work()


def _new_runner(**options: Any) -> PregelRunner:
    loop = getattr(options["put_writes"](), "__self__", None)
    return _Runner(loop, **options) if isinstance(loop, _Loop) else PregelRunner(**options)


def install_runner() -> None:
    vars(main).update(PregelRunner=_new_runner)
    vars(_runner).update(_should_stop_others=_should_stop)
