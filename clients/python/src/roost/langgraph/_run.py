"""Makes a run fail as a whole once the saver has failed in it.

LangGraph saves in the background, and drops a save's error if a subgraph stops at an interrupt or a
breakpoint, or sends its parent a `Command`. Otherwise it gives that error to the subgraph's node,
where a retry policy, an error handler or a bare `except` can take it. Either way the run would go
on from a state that is not stored, and could hide the one that is.

So the saver's first error in a run is kept. The saver serves that run no more, and the run raises
the error in place of its next output or its end.

LangGraph neither tells a saver which run a call is of, nor calls it when a run ends. So this wraps
a graph's `stream` and `astream`, through which every run goes. Nothing else marks a run as failed,
so the graphs of other savers behave as before.

A graph or a subgraph that is cancelled while it waits for its saves waits no longer, so an async
run waits here, however it ends. And `abort` is wrapped, which drops what the close of a run raises.
"""

import asyncio
import contextlib
import functools
import secrets
import sys
from collections.abc import AsyncIterator, Iterator
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.errors import GraphBubbleUp
from langgraph.pregel import Pregel
from langgraph.utils.config import ensure_config  # type: ignore[attr-defined]

# Subgraphs inherit it. LangGraph leaves keys with this prefix out of what it stores and shows.
_KEY = "__pregel_roost_run"
_END = object()
# Far more turns of the event loop than LangGraph takes from the end of one save to the next.
_QUIET_TURNS = 50


class _Run:
    """One call of a root graph, with all its subgraphs."""

    def __init__(self) -> None:
        self.id = secrets.token_hex(8)
        self.failure: Exception | None = None
        self.has_used_the_saver = False
        self.saves = 0
        """How many are under way in the event loop."""

    async def finish_saves(self) -> None:
        quiet = 0
        while quiet < _QUIET_TURNS:
            quiet = 0 if self.saves else quiet + 1
            await asyncio.sleep(0.005 if self.saves else 0)

    def check(self) -> None:
        if self.failure is not None:
            raise self.failure


class _RunFailed(GraphBubbleUp):
    """Carries the failure up to the root. Like an interrupt, it is neither retried nor handled."""


def run_of(config: RunnableConfig | None) -> _Run | None:
    run: _Run | None = (config or {}).get("configurable", {}).get(_KEY)
    return run


@contextlib.contextmanager
def in_run(config: RunnableConfig | None) -> Iterator[None]:
    """Surrounds a call of the saver."""
    run = run_of(config) or _Run()
    run.has_used_the_saver = True
    run.check()
    try:
        yield
    except Exception as error:
        run.failure = run.failure or error
        raise


@contextlib.contextmanager
def saving(config: RunnableConfig) -> Iterator[None]:
    """Surrounds an async save."""
    run = run_of(config) or _Run()
    run.saves += 1
    try:
        with in_run(config):
            yield
    finally:
        run.saves -= 1


def require_watched(config: RunnableConfig) -> None:
    if _KEY not in config["configurable"]:
        raise RuntimeError(
            "this run did not go through its graph's `stream` or `astream`, so a save could fail "
            "unnoticed; RoostSaver does not support this version or this use of LangGraph"
        )


def watch_runs() -> None:
    stream, astream = Pregel.stream, Pregel.astream

    @functools.wraps(stream)
    def watched(self: Any, input: Any, config: Any = None, **options: Any) -> Iterator[Any]:
        with _watching(self, config) as (run, config):
            chunks: Any = stream(self, input, config, **options)
            with contextlib.closing(chunks):
                for chunk in chunks:
                    run.check()
                    yield chunk

    @functools.wraps(astream)
    async def awatched(
        self: Any, input: Any, config: Any = None, **options: Any
    ) -> AsyncIterator[Any]:
        is_root = run_of(ensure_config(self.config, config)) is None
        with _watching(self, config) as (run, config):
            chunks: Any = astream(self, input, config, **options)
            try:
                async with contextlib.aclosing(chunks):
                    with _hidden_from_the_loop():
                        step = anext(chunks, _END)
                    while (chunk := await step) is not _END:
                        run.check()
                        yield chunk
                        step = anext(chunks, _END)
            finally:
                if is_root and run.has_used_the_saver:
                    await run.finish_saves()

    Pregel.stream = watched  # type: ignore[method-assign]
    Pregel.astream = awatched  # type: ignore[method-assign]
    _watch_aborts()


def watch_logs(saver: type) -> None:
    """Closing a log does not reach its run, which goes on unseen. So this reads it to its end."""
    if (astream_log := getattr(Pregel, "astream_log", None)) is None:
        return

    @functools.wraps(astream_log)
    async def watched(self: Any, *args: Any, **options: Any) -> AsyncIterator[Any]:
        entries = astream_log(self, *args, **options)
        try:
            async for entry in entries:
                yield entry
        except GeneratorExit:
            if isinstance(self.checkpointer, saver):
                async for _ in entries:
                    pass
            raise

    Pregel.astream_log = watched  # type: ignore[method-assign]


def _watch_aborts() -> None:
    try:
        from langgraph.stream import AsyncGraphRunStream, GraphRunStream
    except ImportError:
        # LangGraph 1.3 says that they are about to go.
        return
    abort, aabort = GraphRunStream.abort, AsyncGraphRunStream.abort

    def run_behind(chunks: Any) -> _Run:
        frame = getattr(chunks, "gi_frame", None) or getattr(chunks, "ag_frame", None)
        run = frame.f_locals.get("run") if frame else None
        return run if isinstance(run, _Run) else _Run()

    @functools.wraps(abort)
    def watched(self: Any) -> None:
        run = run_behind(getattr(self, "_graph_iter", None))
        abort(self)
        run.check()

    @functools.wraps(aabort)
    async def awatched(self: Any) -> None:
        run = run_behind(getattr(self, "_graph_aiter", None))
        await aabort(self)
        run.check()

    GraphRunStream.abort = watched  # type: ignore[method-assign]
    AsyncGraphRunStream.abort = awatched  # type: ignore[method-assign]


@contextlib.contextmanager
def _hidden_from_the_loop() -> Iterator[None]:
    """An event loop closes abandoned generators, and would close ours and LangGraph's at once."""
    hooks = sys.get_asyncgen_hooks()
    sys.set_asyncgen_hooks(firstiter=None, finalizer=lambda _: None)
    try:
        yield
    finally:
        sys.set_asyncgen_hooks(*hooks)


@contextlib.contextmanager
def _watching(graph: Any, config: Any) -> Iterator[tuple[_Run, Any]]:
    # A graph that a node calls with a thread of its own inherits nothing, and so begins a run.
    given = ensure_config(graph.config, config)["configurable"]
    inherited = given.get(_KEY)
    run = inherited or _Run()
    # With none, there is no thread to save to, and LangGraph says so if it has a saver.
    if given:
        config = config or {}
        config = {**config, "configurable": {**(config.get("configurable") or {}), _KEY: run}}
    try:
        yield run, config
    except (GraphBubbleUp, GeneratorExit):
        if run.failure is None:
            raise
    except asyncio.CancelledError:
        if run.failure is None or inherited:
            raise
    except Exception:
        if run.failure is None or not inherited:
            raise
    if run.failure is not None and inherited:
        raise _RunFailed("RoostSaver has failed in this run") from run.failure
    run.check()
