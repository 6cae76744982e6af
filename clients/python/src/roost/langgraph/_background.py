"""Makes LangGraph raise the error of a save that it would drop.

It saves in the background, and raises a save's error when the graph ends, unless an exception is on
its way already. But a subgraph stops at an interrupt or a breakpoint by raising one, and so does
one that sends its parent a `Command`. The run would then return as if it had saved.

A saver need not be called again after that, and has no hook there. So this wraps the exits of
LangGraph's two executors.

Nor may a node's retry policy take that error. LangGraph would begin the subgraph again in another
namespace, which a later run does not resume, so an answer could go to another question.

Only the errors of `RoostSaver`'s saves are treated so. No other saver's graphs are affected.
"""

import contextlib
import functools
import warnings
from collections.abc import Iterable, Iterator
from typing import Any

from langgraph.errors import GraphBubbleUp

_NOTE = "RoostSaver could not save the graph's state"


@contextlib.contextmanager
def saving() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        error.add_note(_NOTE)
        raise


def _is_of_a_save(error: BaseException) -> bool:
    return _NOTE in getattr(error, "__notes__", ())


def raise_dropped_errors() -> None:
    try:
        from langgraph.pregel import _retry
        from langgraph.pregel._executor import (
            SKIP_RERAISE_SET,
            AsyncBackgroundExecutor,
            BackgroundExecutor,
        )
        from langgraph.pregel._retry import _should_retry_on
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

    def should_retry(retry_policy: Any, exc: Exception) -> bool:
        return not _is_of_a_save(exc) and _should_retry_on(retry_policy, exc)

    _retry._should_retry_on = should_retry
    BackgroundExecutor.__exit__ = checked  # type: ignore[method-assign]
    AsyncBackgroundExecutor.__aexit__ = checked_async  # type: ignore[method-assign, assignment]


def _raise_first(tasks: Iterable[Any]) -> None:
    for task in tasks:
        error = task.exception() if task.done() and not task.cancelled() else None
        if error is not None and _is_of_a_save(error):
            raise error
