"""Keeps the finished calls of a `ToolNode` from running again.

All the calls of a message are one task, which a question or an error of any of them ends with no
result. So here such a call waits for the others, and their results are saved with its question or
its error. A `ToolNode` whose calls all succeed saves nothing more than it did.
"""

import asyncio
import contextlib
import functools
from collections.abc import Iterator
from typing import Any

from langgraph.prebuilt import ToolNode

from ._attempts import ToolCall, attempt_of, in_tool_call, is_given_up
from ._fingerprints import gist
from ._questions import Asker
from ._rows import copied
from ._run import current_attempt


def watch_tools() -> None:
    parse, run, arun = ToolNode._parse_input, ToolNode._run_one, ToolNode._arun_one

    @functools.wraps(parse)
    def numbered(self: Any, given: Any) -> Any:
        calls, kind = parse(self, given)
        if (attempt := current_attempt.get()) and len(calls) > 1:
            batch: list[Any] = []
            for position, it in enumerate(calls):
                digest = gist([it.get("id"), it["name"], it["args"]])
                key = f"{digest}-{attempt.tally.count(digest)}"
                attempt.tool_calls[id(it)] = ToolCall(key, position, batch, it)
                # A tool that has finished asks nothing more, and no other may have its answers.
                for question in attempt.calls.finished.get(key, [None, ()])[1]:
                    attempt.answers.taken[question] = Asker()
        return calls, kind

    @functools.wraps(run)
    def run_once(self: Any, call: Any, kind: Any, runtime: Any) -> Any:
        with _once(call, runtime) as result:
            result[:] = result or [run(self, call, kind, runtime)]
        return result[0]

    @functools.wraps(arun)
    async def arun_once(self: Any, call: Any, kind: Any, runtime: Any) -> Any:
        attempt, end = attempt_of(runtime.config), asyncio.Event()
        batch = it.batch if attempt and (it := attempt.tool_calls.get(id(call))) else []
        batch.append(end)
        try:
            with _once(call, runtime) as result, contextlib.ExitStack() as stack:
                stack.callback(end.set)
                result[:] = result or [await arun(self, call, kind, runtime)]
        except Exception:
            # Its neighbours may not have begun yet.
            await asyncio.sleep(0)
            for other in batch:
                await other.wait()
            raise
        return result[0]

    ToolNode._parse_input = numbered  # type: ignore[method-assign, assignment]
    ToolNode._run_one = run_once  # type: ignore[method-assign, assignment]
    ToolNode._arun_one = arun_once  # type: ignore[method-assign, assignment]


@contextlib.contextmanager
def _once(call: Any, runtime: Any) -> Iterator[list[Any]]:
    """Gives a list that has the call's result if it has finished before, and is otherwise to."""
    attempt = attempt_of(runtime.config)
    if not attempt or not (found := attempt.tool_calls.get(id(call))):
        yield []
        return
    finished, token = attempt.calls.finished, in_tool_call.set((attempt, found.position))
    result = copied(finished[found.key][:1]) if found.key in finished else []
    before = {*attempt.answers.taken}
    try:
        yield result
    finally:
        in_tool_call.reset(token)
    # It may have had another tool's saved result, which only that one's call can show.
    is_in_doubt = attempt.tally.inherited and found.position in [*attempt.tally.by_order.values()]
    # The result of an attempt that was given up may only say so.
    if not (found.key in finished or is_in_doubt or attempt.was_stopped or is_given_up(attempt)):
        taken = attempt.answers.taken.copy().items()
        answered = [key for key, it in taken if it.position == found.position and key not in before]
        finished[found.key] = [copied(result[0]), answered]
