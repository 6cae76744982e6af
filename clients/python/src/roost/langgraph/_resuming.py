"""Keeps a subgraph that has `checkpointer=True` from taking an earlier call for the present one.

A run that resumes tells each subgraph of its first step to resume too. If the worker died before
such a subgraph's first save, its latest checkpoint is still that of its previous call. It would
drop its input, and give that call's result. Each checkpoint names those of its parents, which
tells the two calls apart.
"""

from langgraph._internal._constants import CONFIG_KEY_RESUMING
from langgraph.pregel._loop import PregelLoop

# In a config: the loop of the graph that it was made for.
_LOOP_KEY = "__pregel_roost_loop"


def resume_only_this_call(loop: PregelLoop) -> None:
    """Call it before the loop takes its input."""
    configurable = loop.config["configurable"]
    parent: PregelLoop | None = configurable.get(_LOOP_KEY)
    configurable[_LOOP_KEY] = loop
    # A parent that is edited, or never saved, has a new checkpoint in the middle of a call.
    if parent is None or not parent.checkpointer or was_edited(parent) or not loop._loaded_latest:
        return
    saved_under = (loop.checkpoint_metadata.get("parents") or {}).values()
    if saved_under and parent.checkpoint["id"] not in saved_under:
        configurable.pop(CONFIG_KEY_RESUMING, None)


def was_edited(loop: PregelLoop) -> bool:
    return loop.checkpoint_metadata.get("source") in ("update", "fork")
