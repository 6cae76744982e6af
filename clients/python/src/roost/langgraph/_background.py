"""Makes LangGraph raise the error of a save that it would drop.

It saves in the background, and raises a save's error when the graph ends, unless an exception is on
its way already. But a subgraph stops at an interrupt or a breakpoint by raising one, and so does
one that sends its parent a `Command`. The run would then return as if it had saved.

A saver need not be called again after that, and has no hook there. So this wraps the exits of
LangGraph's two executors. Only Roost's errors are raised, so no other saver's graphs are affected.
"""

import functools
import warnings
from collections.abc import Iterable
from typing import Any

from langgraph.errors import GraphBubbleUp

from .._errors import Error


def raise_dropped_errors() -> None:
    try:
        from langgraph.pregel._executor import (
            SKIP_RERAISE_SET,
            AsyncBackgroundExecutor,
            BackgroundExecutor,
        )
    except ImportError:
        message = "this version of LangGraph may drop the error of a subgraph that fails to save"
        warnings.warn(message, RuntimeWarning, stacklevel=2)
        return
    leave, leave_async = BackgroundExecutor.__exit__, AsyncBackgroundExecutor.__aexit__

    def check(tasks: dict[Any, tuple[bool, bool]], reason: BaseException | None) -> None:
        if isinstance(reason, GraphBubbleUp):
            due = (task for task, (_, reraise) in tasks.items() if reraise)
            _raise_first(task for task in due if task not in SKIP_RERAISE_SET)

    @functools.wraps(leave)
    def checked(self: Any, kind: Any, reason: Any, traceback: Any) -> bool | None:
        is_handled = leave(self, kind, reason, traceback)
        check(self.tasks.copy(), reason)
        return is_handled

    @functools.wraps(leave_async)
    async def checked_async(self: Any, kind: Any, reason: Any, traceback: Any) -> None:
        await leave_async(self, kind, reason, traceback)
        check(self.tasks.copy(), reason)

    BackgroundExecutor.__exit__ = checked  # type: ignore[method-assign]
    AsyncBackgroundExecutor.__aexit__ = checked_async  # type: ignore[method-assign, assignment]


def _raise_first(tasks: Iterable[Any]) -> None:
    for task in tasks:
        if task.done() and not task.cancelled() and isinstance(error := task.exception(), Error):
            raise error
