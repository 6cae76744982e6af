"""Keeps a subgraph that has `checkpointer=True` from taking an earlier call for the present one.

A run that resumes tells each subgraph of its first step to resume too. If the worker died before
such a subgraph's first save, its latest checkpoint is still that of its previous call. It would
drop its input, and give that call's result. Each checkpoint names those of its parents, and the
task that called its graph, which tells the two calls apart.

An edit gives the parent a new checkpoint, even in the middle of a call. So after an edit, a call
counts as an earlier one only if the parent has finished a step since. A prune that takes that
step's checkpoint leaves a note of its id.
"""

from typing import Any

from langgraph._internal._config import patch_configurable
from langgraph._internal._constants import CONFIG_KEY_RESUMING, CONFIG_KEY_TASK_ID, NS_END
from langgraph.constants import START
from langgraph.pregel._loop import PregelLoop
from langgraph.pregel._task_status import read_task_statuses

from ._rows import rows_in

# In a config: the loop of the graph that it was made for.
_LOOP_KEY = "__pregel_roost_loop"


def last_step_before_edits(loop: PregelLoop) -> str:
    """The id of the checkpoint that ended an edited parent's last step, or else nothing."""
    saver, search = _search_for_last_step(loop)
    found = [*saver.list(**search)] if saver else []
    return found[0].checkpoint["id"] if found else ""


async def alast_step_before_edits(loop: PregelLoop) -> str:
    saver, search = _search_for_last_step(loop)
    found = [it async for it in saver.alist(**search)] if saver else []
    return found[0].checkpoint["id"] if found else ""


def _search_for_last_step(loop: PregelLoop) -> tuple[Any, dict[str, Any]]:
    parent: PregelLoop | None = loop.config["configurable"].get(_LOOP_KEY)
    # The namespace of any other subgraph ends in the id of the task that calls it.
    remembers = loop.checkpoint_ns and NS_END not in loop.checkpoint_ns[-1]
    if not (parent and remembers and was_edited(parent)):
        return None, {}
    config = patch_configurable(parent.checkpoint_config, {"checkpoint_id": None})
    return parent.checkpointer, {"config": config, "filter": {"source": "loop"}, "limit": 1}


def resume_only_this_call(loop: PregelLoop, parents_last_step: str) -> None:
    """Call it before the loop takes its input."""
    configurable = loop.config["configurable"]
    parent: PregelLoop | None = configurable.get(_LOOP_KEY)
    configurable[_LOOP_KEY] = loop
    # A parent that is never saved has a new checkpoint in the middle of a call.
    if parent is None or not parent.checkpointer or not loop._loaded_latest:
        return
    saved_under = (loop.checkpoint_metadata.get("parents") or {}).values()
    if not saved_under or parent.checkpoint["id"] in saved_under:
        caller = getattr(loop.checkpoint["id"], "caller", None)
        if caller not in (None, configurable.get(CONFIG_KEY_TASK_ID)):
            configurable.pop(CONFIG_KEY_RESUMING, None)
        return
    last_step = parents_last_step or getattr(parent.checkpoint["id"], "pruned_step", None) or ""
    if not was_edited(parent) or max(saved_under) < last_step:
        configurable.pop(CONFIG_KEY_RESUMING, None)


def branch_for_replay(loop: PregelLoop) -> None:
    """LangGraph replays an edit in place, where tasks' first results would hide their new ones."""
    configurable = loop.config["configurable"]
    if loop.is_nested:
        is_replay = configurable["checkpoint_ns"] in configurable.get("checkpoint_map", ())
    else:
        is_replay = loop._addressed and getattr(loop.input, "resume", None) is None
    writes = loop.checkpoint_pending_writes
    has_begun = any(it.finished for it in read_task_statuses(writes).values())
    is_answered = any(it.answers for it in rows_in(writes).values())
    if is_replay and was_edited(loop) and (has_begun or is_answered):
        loop._addressed_checkpoint_superseded = True


def was_edited(loop: PregelLoop) -> bool:
    return loop.checkpoint_metadata.get("source") in ("update", "fork")


def last_nodes(loop: PregelLoop) -> list[str]:
    """Those that ran in the step before this one, by the versions that they have seen."""
    seen = {
        node: max(int(str(it).partition(".")[0]) for it in versions.values())
        for node, versions in loop.checkpoint["versions_seen"].items()
        if versions and node in loop.nodes
    }
    return [node for node, it in seen.items() if it == max(seen.values()) and node != START]
