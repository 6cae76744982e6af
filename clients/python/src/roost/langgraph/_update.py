"""Lets all the saves of one `update_state` rest on its first read, and makes each step atomic.

An update of several steps reads each of its checkpoints back by id, and a copy is saved under the
parent of what was read. To a saver, both look like a branch that was made on purpose, which may
hide whatever is newer. And a step saves its writes before its checkpoint, so they would count
even if that were refused. So this wraps the two methods through which every update goes.

Earlier releases kept what a `Command` wrote only among the checkpoint's pending writes, which
LangGraph's update leaves out. So this also wraps the functions with which that loads its channels.
"""

import contextlib
import functools
from collections.abc import Iterator, Mapping, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, TypeAlias

from langchain_core.runnables import RunnableConfig
from langgraph._internal._constants import TASKS
from langgraph.constants import END
from langgraph.pregel import Pregel, main

from .._hrana import Statement
from ._earlier import apply_pending
from ._run import run_of
from ._writer import Writers

Place: TypeAlias = tuple[str, str]
"""A database and a namespace."""


@dataclass
class Update:
    latest: dict[Place, str | None] = field(default_factory=dict)
    """What it first read as the latest checkpoint, or last saved."""
    writes: dict[Place, list[Statement]] = field(default_factory=dict)
    """Those that wait to be sent with their step's checkpoint."""
    writers: Writers = field(default_factory=Writers)
    run: object = None
    """The one whose node has called it, if any."""
    is_over: bool = False
    fields: Sequence[str] = ()
    """The channels in which it keeps what `Command`s wrote."""
    keeps_results: bool = False
    """It ends a stopped step with the results that it has, where any other drops them."""
    commands: list[tuple[str, Any]] = field(default_factory=list)
    """What those wrote, if it starts from the latest checkpoint, until its channels are loaded."""


_update: ContextVar[Update | None] = ContextVar("update", default=None)


def update_of(config: RunnableConfig) -> Update | None:
    """An update calls the graph's routers, and what those begin inherits its context."""
    update = _update.get()
    if update is None or update.is_over:
        return None
    if not update.latest:
        update.run = run_of(config)
    return update if run_of(config) in (None, update.run) else None


def writers_of(config: RunnableConfig) -> Writers:
    """Those of the run or the update that makes a call. A call made by hand has its own."""
    caller = run_of(config) or update_of(config)
    return caller.writers if caller else Writers()


def watch_updates() -> None:
    update, aupdate = Pregel.bulk_update_state, Pregel.abulk_update_state

    @functools.wraps(update)
    def watched(self: Any, config: RunnableConfig, supersteps: Any) -> Any:
        with _updating(self, supersteps):
            return update(self, config, supersteps)

    @functools.wraps(aupdate)
    async def awatched(self: Any, config: RunnableConfig, supersteps: Any) -> Any:
        with _updating(self, supersteps):
            return await aupdate(self, config, supersteps)

    Pregel.bulk_update_state = watched  # type: ignore[method-assign]
    Pregel.abulk_update_state = awatched  # type: ignore[method-assign]
    _watch_loads(main)


def _watch_loads(module: Any) -> None:
    load, aload = module.channels_from_checkpoint, module.achannels_from_checkpoint

    @functools.wraps(load)
    def watched(specs: Any, checkpoint: Any, **kwargs: Any) -> Any:
        channels, managed = load(specs, checkpoint, **kwargs)
        return _with_commands(channels, checkpoint, kwargs.get("saver")), managed

    @functools.wraps(aload)
    async def awatched(specs: Any, checkpoint: Any, **kwargs: Any) -> Any:
        channels, managed = await aload(specs, checkpoint, **kwargs)
        return _with_commands(channels, checkpoint, kwargs.get("saver")), managed

    module.channels_from_checkpoint, module.achannels_from_checkpoint = watched, awatched


def _with_commands(channels: Mapping[str, Any], checkpoint: Any, saver: Any) -> Mapping[str, Any]:
    update = _update.get()
    if update is None or not update.commands:
        return channels
    commands, update.commands, channels = update.commands, [], {**channels}
    kept = [it for it in commands if it[0] in update.fields]
    apply_pending(checkpoint, channels, kept, saver.get_next_version)
    return channels


@contextlib.contextmanager
def _updating(graph: Any, supersteps: Any) -> Iterator[None]:
    as_node = supersteps[0][0][1] if supersteps and supersteps[0] else None
    update = Update(keeps_results=as_node == END)
    # LangGraph applies the writes when it clears the tasks. A copy is a branch from before them.
    if as_node not in (END, "__copy__"):
        # The update, and not a `goto`, decides what runs next.
        update.fields = [it for it in graph.channels if it not in (TASKS, *graph.trigger_to_nodes)]
    token = _update.set(update)
    try:
        yield
    finally:
        update.is_over = True
        _update.reset(token)
    if update.writes:
        raise RuntimeError(
            "this update's writes were followed by no checkpoint, and are not saved; "
            "RoostSaver does not support this version or this use of LangGraph"
        )
