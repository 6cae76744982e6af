"""A run: one call of a root graph, with all its subgraphs. It fails as a whole if a save fails.

LangGraph drops the error of a background save if a subgraph stops at an interrupt or a breakpoint,
or sends its parent a `Command`. Otherwise it gives that error to the subgraph's node, where a retry
policy, an error handler or a bare `except` can take it. Either way the run would go on from a state
that is not stored, and could hide the one that is.

So a run keeps the saver's first error, and the saver serves that run no more. The loops in
`_loop.py` put the run in the config that reaches the saver, and raise the error.
"""

import asyncio
import contextlib
import threading
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import Future

from langchain_core.runnables import RunnableConfig
from langgraph.errors import GraphBubbleUp

from ._writer import Writers

# Subgraphs inherit it. LangGraph leaves keys with this prefix out of what it stores and shows.
RUN_KEY = "__pregel_roost_run"


class RunFailed(GraphBubbleUp):
    """Carries the failure up to the root. Like an interrupt, it is neither retried nor handled."""


class RunEnded(RuntimeError):
    """Refuses a save of a subgraph that was given up, and has outlived its run."""


class Run:
    def __init__(self, thread_id: str = "") -> None:
        self.thread_id = thread_id
        self.writers = Writers()
        self.is_over = False
        self.is_closed = False
        """True once its root has saved all that it will."""
        self.closing = threading.Lock()
        self.failure: BaseException | None = None
        self.uses_roost = False
        """Set by the run's first read, so it is also true of a saver that wraps a RoostSaver."""
        self.has_answer = False
        """Whether its input answers an interrupt."""
        self.saves: dict[Future[None], tuple[str, ...]] = {}
        """Those under way, in any of its graphs, each with its namespace."""
        self.last_calls: dict[asyncio.AbstractEventLoop, asyncio.Future[None]] = {}
        """The end of the latest call of the saver that is under way on each event loop."""

    def close(self) -> list[Future[None]]:
        """Gives the saves that began in time."""
        with self.closing:
            self.is_closed = True
            return [*self.saves.copy()]

    def stop_if_failed(self) -> None:
        if self.failure is not None:
            raise RunFailed("RoostSaver has failed in this run") from self.failure


def run_of(config: RunnableConfig | None) -> Run | None:
    run: Run | None = (config or {}).get("configurable", {}).get(RUN_KEY)
    return run


@contextlib.contextmanager
def in_run(config: RunnableConfig | None) -> Iterator[None]:
    """Surrounds a call of the saver."""
    run = run_of(config) or Run()
    run.uses_roost = True
    if run.failure is not None:
        raise run.failure
    try:
        yield
    except Exception as error:
        run.failure = run.failure or error
        raise


@contextlib.asynccontextmanager
async def in_turn(config: RunnableConfig) -> AsyncIterator[None]:
    """Surrounds an async call of the saver, so that a run's calls return in the order they began.

    LangGraph names a node's tasks and subgraphs by the order of their calls. If replies could
    overtake each other, so could the code that awaits them. A resumed run would then make its
    calls in another order, and each would get the answer or the result of another.
    """
    last_calls, loop = (run_of(config) or Run()).last_calls, asyncio.get_running_loop()
    earlier = last_calls.get(loop)
    last_calls[loop] = end = loop.create_future()
    try:
        with in_run(config):
            yield
        if earlier:
            await asyncio.shield(earlier)
    finally:
        end.set_result(None)
        if last_calls.get(loop) is end:
            del last_calls[loop]


def require_watched(config: RunnableConfig) -> None:
    if run_of(config) is None:
        raise RuntimeError(
            "this run did not go through the loop that roost.langgraph installs, so a save could "
            "fail unnoticed; RoostSaver does not support this version or this use of LangGraph"
        )
