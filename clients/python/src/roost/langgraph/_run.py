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
"""

import contextlib
import functools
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


class _Run:
    """One call of a root graph, with all its subgraphs."""

    failure: Exception | None = None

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
    run.check()
    try:
        yield
    except Exception as error:
        run.failure = run.failure or error
        raise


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
        with _watching(self, config) as (run, config):
            chunks: Any = astream(self, input, config, **options)
            async with contextlib.aclosing(chunks):
                with _hidden_from_the_loop():
                    step = anext(chunks, _END)
                while (chunk := await step) is not _END:
                    run.check()
                    yield chunk
                    step = anext(chunks, _END)

    Pregel.stream = watched  # type: ignore[method-assign]
    Pregel.astream = awatched  # type: ignore[method-assign]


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
    except Exception:
        if run.failure is None or not inherited:
            raise
    if run.failure is not None and inherited:
        raise _RunFailed("RoostSaver has failed in this run") from run.failure
    run.check()
