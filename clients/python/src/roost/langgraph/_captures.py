"""What tells the calls of a node's parallel branches apart, beside their arguments. No I/O."""

import asyncio
import contextlib
import functools
import sys
import threading
from types import CellType, FrameType, FunctionType, MethodType
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph._internal._constants import CONFIG_KEY_RUNTIME
from langgraph.func import _TaskFunction

# A frame of one of these is below the code of a node, a `@task` or a tool.
_CALLERS = ("langgraph._internal._runnable", "langchain_core.tools", "roost.langgraph")


def current_task() -> "asyncio.Task[Any] | None":
    return asyncio.current_task() if asyncio._get_running_loop() else None


def callers_branch() -> object:
    """The thread and the asyncio task of the caller's caller. None on a node's own line of code."""
    frame: FrameType | None = sys._getframe(2)
    while frame and not (module := frame.f_globals.get("__name__", "")).startswith("asyncio."):
        if module.startswith(_CALLERS):
            return None
        frame = frame.f_back
    return threading.get_ident(), current_task()


def settings_in(config: RunnableConfig) -> list[object]:
    """What a subgraph's caller has given it beside its input and its thread."""
    given = config["configurable"].items()
    own = {key: it for key, it in given if not key.startswith(("__", "checkpoint_", "thread_id"))}
    return [own, getattr(config["configurable"].get(CONFIG_KEY_RUNTIME), "context", None)]


def shared_by_branches(proc: Any) -> set[int]:
    """The ids of the variables that were captured before a node began."""
    step, seen = getattr(proc, "steps", [proc])[0], set[int]()
    func = getattr(step, "func", None) or getattr(step, "afunc", None)
    for it in [func, *getattr(func, "__globals__", {}).copy().values()]:
        captured_by(it, seen)
    return seen


def captured_by(it: Any, seen: set[int]) -> list[object]:
    """The code and the values that a function holds, also through others. It adds to `seen`."""
    kind, parts = type(it), list[Any]()
    if id(it) in seen:
        return []
    if kind is FunctionType:
        parts += [it.__code__, *(it.__defaults__ or ()), *(it.__kwdefaults__ or {}).values()]
        parts += it.__closure__ or ()
    elif kind is CellType:
        with contextlib.suppress(ValueError):
            parts.append(it.cell_contents)
    elif kind is functools.partial:
        parts += it.func, *it.args, *it.keywords.values()
    elif kind is MethodType:
        parts += it.__func__, it.__self__
    elif kind is _TaskFunction:
        parts.append(it.func)
    else:
        return [it]
    seen.add(id(it))
    return [value for part in parts for value in captured_by(part, seen)]
