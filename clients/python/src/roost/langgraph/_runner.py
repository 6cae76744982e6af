"""A subclass of LangGraph's private runner, which passes held chunks on without delay."""

import concurrent.futures
from collections.abc import AsyncIterator, Iterable, Iterator
from concurrent.futures import Future
from typing import Any

from langgraph.checkpoint.serde.types import RESUME
from langgraph.errors import GraphBubbleUp
from langgraph.pregel import main
from langgraph.pregel._runner import PregelRunner
from langgraph.types import PregelExecutableTask

from ._loop import _Loop, _settled, _SyncLoop


class _Runner(PregelRunner):
    """A stream's reader gets its turn only when the runner yields, as it does when a task ends.

    If other tasks are still at work, or one has failed, the next turn may be far off or never
    come. So the runner then waits for the chunks that are held. Otherwise the step goes on to its
    checkpoint, and one wait serves both.
    """

    def tick(self, tasks: Iterable[PregelExecutableTask], **options: Any) -> Iterator[None]:
        tasks = [*tasks]
        try:
            for _ in super().tick(tasks, **options):
                if any(map(_is_at_work, tasks)):
                    concurrent.futures.wait(self._awaited())
                yield
        except GraphBubbleUp:
            raise
        except Exception:
            concurrent.futures.wait(self._awaited())
            yield
            raise

    async def atick(
        self, tasks: Iterable[PregelExecutableTask], **options: Any
    ) -> AsyncIterator[None]:
        tasks = [*tasks]
        try:
            async for _ in super().atick(tasks, **options):
                if any(map(_is_at_work, tasks)):
                    await _settled(self._awaited())
                yield
        except GraphBubbleUp:
            raise
        except Exception:
            await _settled(self._awaited())
            yield
            raise

    def commit(self, task: PregelExecutableTask, exception: BaseException | None) -> None:
        try:
            super().commit(task, exception)
        finally:
            if isinstance(loop := self._loop(), _SyncLoop):
                loop._note_committed(task)

    def _awaited(self) -> set[Future[None]]:
        if isinstance(loop := self._loop(), _SyncLoop):
            loop._wait_for_commits()
        return loop._chunks.awaited() if isinstance(loop, _Loop) else set()

    def _loop(self) -> object:
        return getattr(self.put_writes(), "__self__", None)


def _is_at_work(task: PregelExecutableTask) -> bool:
    return all(channel == RESUME for channel, _ in task.writes.copy())


def install_runner() -> None:
    vars(main).update(PregelRunner=_Runner)
