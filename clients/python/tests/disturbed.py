"""A saver that lets a test act before each of its saves."""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Iterator
from typing import Any

import roost
from roost.langgraph import RoostSaver


class Death(Exception):
    pass


class Disturbed(RoostSaver):
    """Makes its saves one at a time, so that an event can come between any two."""

    is_updating = False

    def __init__(self, client: roost.Client, before: Callable[[int], object]) -> None:
        super().__init__(client)
        self._before, self._lock = before, threading.Lock()
        self.begun, self.ended, self.durable = 0, 0, ""

    def put(self, config: Any, checkpoint: Any, *args: Any, **kwargs: Any) -> Any:
        with self._saving(checkpoint["channel_values"]):
            return super().put(config, checkpoint, *args, **kwargs)

    def put_writes(self, config: Any, writes: Any, task_id: str, task_path: str = "") -> None:
        # An update's writes are saved with its checkpoint.
        with contextlib.nullcontext() if self.is_updating else self._saving(writes):
            super().put_writes(config, writes, task_id, task_path)

    async def aput(self, *args: Any, **kwargs: Any) -> Any:
        return await asyncio.to_thread(self.put, *args, **kwargs)

    async def aput_writes(
        self, config: Any, writes: Any, task_id: str, task_path: str = ""
    ) -> None:
        await asyncio.to_thread(self.put_writes, config, writes, task_id, task_path)

    @contextlib.contextmanager
    def _saving(self, saved: object) -> Iterator[None]:
        with self._lock:
            self.begun += 1
            self._before(self.begun - 1)
            yield
            self.durable += str(saved)
            self.ended += 1


def dying_after(client: roost.Client, saves: int) -> Disturbed:
    def before(save: int) -> None:
        if save >= saves:
            raise Death

    return Disturbed(client, before)
