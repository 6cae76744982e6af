"""Holds back the state that a graph streams until the saves that it rests on are durable."""

import copy
import functools
import threading
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import Any

from langgraph.pregel._messages import StreamMessagesHandler

from ._run import Run, current_attempt


class HeldChunks:
    """Keeps their order. If the run fails, those that are held are never shown."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._lock = threading.Lock()
        self._held: deque[tuple[Callable[[], None], list[Future[None]]]] = deque()

    def hold(self, show: Callable[[Any], None], chunk: Any, saves: Iterable[Future[None]]) -> None:
        with self._lock:
            self._held.append((functools.partial(show, chunk), [*saves]))
        self.release()

    def release(self) -> None:
        with self._lock:
            while self._held and not any(save in self._run.saves for save in self._held[0][1]):
                show, _ = self._held.popleft()
                if self._run.failure is None:
                    show()

    def awaited(self) -> set[Future[None]]:
        with self._lock:
            return {save for _, saves in self._held for save in saves}


def watch_messages() -> None:
    """LangGraph streams a node's messages as it returns. Its attempt keeps them for their save."""
    on_chain_end = StreamMessagesHandler.on_chain_end

    @functools.wraps(on_chain_end)
    def watched(self: Any, *args: Any, run_id: Any, **options: Any) -> Any:
        handler, attempt = self, current_attempt.get()
        _, metadata = self.metadata.get(run_id, (None, {}))
        if attempt and attempt.task_ns == metadata.get("langgraph_checkpoint_ns"):
            # The copy shares the handler's record of the messages that it has seen.
            handler = copy.copy(self)
            handler.stream = lambda chunk: attempt.messages.append((self, chunk))
        return on_chain_end(handler, *args, run_id=run_id, **options)

    StreamMessagesHandler.on_chain_end = watched  # type: ignore[method-assign]
