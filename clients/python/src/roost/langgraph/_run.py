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
import weakref
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import Future
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any

from langchain_core.runnables import RunnableConfig
from langgraph.errors import GraphBubbleUp

from .._errors import Conflict, Error, Rejected, SqlError
from .._leases import Lease
from ._writer import Writers

if TYPE_CHECKING:
    from ._attempts import Attempt

current_attempt: ContextVar["Attempt | None"] = ContextVar("attempt", default=None)
# Subgraphs inherit it. LangGraph leaves keys with this prefix out of what it stores and shows.
RUN_KEY = "__pregel_roost_run"
_HASTY_RELEASE_S = 2.0
_LEASES_FOR_HUNG_WORK = 10
_LOOK_AGAIN_S, _LOOKS, _LOOKS_IF_LEAVING = 0.01, 20, 500


class RunFailed(GraphBubbleUp):
    """Carries the failure up to the root. Like an interrupt, it is neither retried nor handled."""


class Run:
    def __init__(self, thread_id: str = "") -> None:
        self.thread_id = thread_id
        self.writers = Writers()
        self.lease: Lease | None = None
        self._leased_through: object = None
        self.in_threads: dict[object, Attempt] = {}
        """Tools and plain functions, which go on though their nodes are cancelled."""
        self.is_cancelled = self._wants_release = False
        self.is_leaving = self.is_over = False
        self.is_closed = False
        """True once its root has saved all that it will."""
        self.closing = threading.Lock()
        self.failure: BaseException | None = None
        self.uses_roost = False
        """Set by the run's first read, so it is also true of a saver that wraps a RoostSaver."""
        self.has_command = False
        """Its input may be a copy, and is no consent to run a dead worker's nodes again."""
        self.is_recovery = False
        """It takes over from a worker that has died, with no leave to pass a breakpoint."""
        self.has_no_leave = False
        """Its input, or its caller's, is a recovery, a copy or a late answer. None of those may
        take a subgraph past its breakpoint."""
        self.question_key: Callable[[Any], object] = lambda value: value
        self.complaint: Exception | None = None
        """It is raised once the run has stopped by itself."""
        self.refusal: Exception | None = None
        """Stops it as a failure does, but the results of the nodes that are running are saved."""
        self.saves: dict[Future[None], tuple[str, ...]] = {}
        """Those under way, in any of its graphs, each with its namespace."""
        self.ahead: list[Future[None]] = []
        """Those that were under way as the root's step began, if it has no side effects."""
        self.last_calls: dict[asyncio.AbstractEventLoop, asyncio.Future[None]] = {}
        """The end of the latest read that is under way on each event loop."""

    def lease_for(self, client: object, new: Lease) -> Lease | None:
        """It is that of the first database that the run saves to. A subgraph may have another."""
        if self.lease is None:
            self.lease, self._leased_through, new.on_loss = new, client, self.fail
        is_same = client is self._leased_through and new.database.name == self.lease.database.name
        return self.lease if is_same else None

    def fail(self, error: BaseException | None) -> None:
        self.failure = self.failure or error

    def may_release(self) -> bool:
        """Not while a tool goes on in a thread, or else a resume would run that tool beside it.

        Nor while a node's function does, unless the run's own caller has cancelled that.
        """
        working = self.in_threads.copy().items()
        attempts = (it for key, it in working if not (self.is_cancelled and key == id(it)))
        return not any(each.is_cancelled() for it in attempts for each in it.and_outer())

    def release(self) -> None:
        """The release is among the run's saves until it has ended."""
        if not self.lease:
            return
        is_first, self._wants_release = not self._wants_release, True
        if self.may_release() and _is_outage(self.failure):
            # A node may have had its effect unsaved, which only a lease that lapses can show.
            self.lease.abandon()
        elif self.may_release():
            done = self.lease.release(_HASTY_RELEASE_S) if self.failure else self.lease.release()
            self.saves[done] = ()
            done.add_done_callback(lambda it: self.saves.pop(it, None))
        elif is_first:
            timer = threading.Timer(_LEASES_FOR_HUNG_WORK * self.lease.ttl_s, self.lease.release)
            timer.daemon = True
            timer.start()

    def note_end_in_thread(self, key: object) -> None:
        self.in_threads.pop(key, None)
        if self._wants_release:
            self.release()

    def stop_unless_runner(self) -> None:
        """A worker that was paused or cut off must not start work that another has taken over."""
        self.stop_if_failed()
        try:
            if self.lease:
                self.lease.confirm()
        except Error as error:
            self.fail(error)
        self.stop_if_failed()

    def stop_if_failed(self) -> None:
        if (cause := self.failure or self.refusal) is not None:
            attempt = current_attempt.get()
            for each in attempt.and_outer() if attempt else ():
                each.was_stopped |= each.run is self
            raise RunFailed("RoostSaver has failed in this run") from cause


def _is_outage(failure: BaseException | None) -> bool:
    """After any other failure, each recovery would run the node and then be refused again."""
    return isinstance(failure, Error) and not isinstance(failure, Conflict | Rejected | SqlError)


# By event loop and thread id.
_async_runs = weakref.WeakValueDictionary[object, Run]()


async def follow_dropped_stream(run: Run, has_answer: bool) -> None:
    """A program that breaks out of an async stream goes on, and Python closes that stream later.

    So a run gives the one before it on its event loop a moment to begin closing, and time to end.
    An answer does not wait, or else a double click could reach the question that comes next.
    """
    key = id(asyncio.get_running_loop()), run.thread_id
    earlier, looks = _async_runs.get(key), 0
    while earlier and earlier.lease and earlier.lease.is_held:
        looks += 1
        if has_answer or looks > (_LOOKS_IF_LEAVING if earlier.is_leaving else _LOOKS):
            return
        await asyncio.sleep(_LOOK_AGAIN_S)
    _async_runs[key] = run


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
        run.fail(error)
        raise


@contextlib.asynccontextmanager
async def in_turn(config: RunnableConfig) -> AsyncIterator[None]:
    """Surrounds an async read, so that a run's reads return in the order they began.

    Subgraphs that an earlier release saved are known only by the order of their calls. If replies
    could overtake each other, so could the code that awaits them.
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
