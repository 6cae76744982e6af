"""Holds back the state that a graph streams until the saves that it rests on are durable."""

import threading
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import Any

from ._run import Run


class HeldChunks:
    """Keeps their order. If the run fails, those that are held are never shown."""

    def __init__(self, run: Run, show: Callable[[Any], None]) -> None:
        self._run = run
        self._show = show
        self._lock = threading.Lock()
        self._held: deque[tuple[Any, list[Future[None]]]] = deque()

    def hold(self, chunk: Any, saves: Iterable[Future[None]]) -> None:
        with self._lock:
            self._held.append((chunk, [*saves]))
        self.release()

    def release(self) -> None:
        with self._lock:
            while self._held and not any(save in self._run.saves for save in self._held[0][1]):
                chunk, _ = self._held.popleft()
                if self._run.failure is None:
                    self._show(chunk)

    def awaited(self) -> set[Future[None]]:
        with self._lock:
            return {save for _, saves in self._held for save in saves}
