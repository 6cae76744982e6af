"""Keeps a subgraph that has `checkpointer=True` from taking an earlier call for the present one.

A run that resumes tells each subgraph of its first step to resume too. If the worker died before
such a subgraph's first save, its latest checkpoint is still that of its previous call. It would
drop its input, and give that call's result. Each checkpoint names those of its parents, which
tells the two calls apart.
"""

from langgraph._internal._constants import CONFIG_KEY_RESUMING
from langgraph.pregel._loop import PregelLoop

from ._run import Run


def resume_only_this_call(loop: PregelLoop, run: Run) -> None:
    """Call it before the loop takes its input."""
    if was_edited(loop):
        run.edits.add(loop.checkpoint["id"])
    configurable = loop.config["configurable"]
    parents = {*configurable.get("checkpoint_map", {}).values()}
    saved_under = {*(loop.checkpoint_metadata.get("parents") or {}).values()}
    # An edit gives a parent a new checkpoint in the middle of a call.
    if loop._loaded_latest and saved_under - parents and not parents & run.edits:
        configurable.pop(CONFIG_KEY_RESUMING, None)


def was_edited(loop: PregelLoop) -> bool:
    return loop.checkpoint_metadata.get("source") in ("update", "fork")
