/**
 * Keeps a subgraph that has `checkpointer: true` from taking an earlier call for the present one.
 *
 * A run that resumes tells each subgraph of its first step to resume too. If the worker died before
 * such a subgraph's first save, its latest checkpoint is still that of its previous call. It would
 * drop its input, and give that call's result. Each checkpoint names those of its parents, and
 * the task that called its graph, which tells the two calls apart.
 *
 * An edit gives the parent a new checkpoint, even in the middle of a call. So after an edit, a call
 * counts as an earlier one only if the parent has finished a step since.
 */

import { isEdit } from "./edits.js";
import { isResult, type Loop } from "./private-types.js";
import { rowsOf } from "./rows.js";

// In a config: the loop of the graph that it was made for.
const LOOP = Symbol("roost.loop");

/** Call it before the loop takes its input. */
export async function resumeOnlyThisCall(loop: Loop, savedFor: string | null): Promise<void> {
  const configurable = Object(loop.config.configurable);
  const parent: Loop | undefined = configurable[LOOP];
  configurable[LOOP] = loop;
  if (!parent || !loop._loadedLatest) return;
  const savedUnder = Object.values(loop.checkpointMetadata.parents ?? {});
  if (savedUnder.length === 0 || savedUnder.includes(parent.checkpoint.id)) {
    if (savedFor && savedFor !== configurable.__pregel_task_id)
      delete configurable.__pregel_resuming;
  } else if (
    !isEdit(parent.checkpointMetadata) ||
    (await hasFinishedAStepSince(parent, savedUnder))
  ) {
    delete configurable.__pregel_resuming;
  }
}

/** LangGraph replays an edit in place, where its tasks would run again on their old answers. */
export function branchForReplay(loop: Loop): void {
  const { checkpoint_ns: ns, checkpoint_map: named } = Object(loop.config.configurable);
  const isReplay = loop.isNested ? ns in Object(named) : Object(loop.input).resume == null;
  const writes = loop.checkpointPendingWrites;
  const hasBegun =
    writes.some(([, channel]) => isResult(channel)) ||
    [...rowsOf(writes).values()].some((it) => Object.keys(it.answers).length > 0);
  if (loop.addressed && isReplay && isEdit(loop.checkpointMetadata) && hasBegun)
    loop.addressedCheckpointSuperseded = true;
}

async function hasFinishedAStepSince(loop: Loop, checkpointIds: string[]): Promise<boolean> {
  const { checkpoint_id: _, ...configurable } = loop.checkpointConfig.configurable ?? {};
  const latestStep = { filter: { source: "loop" }, limit: 1 };
  for await (const { checkpoint } of loop.checkpointer?.list({ configurable }, latestStep) ?? []) {
    return checkpointIds.every((id) => id < checkpoint.id);
  }
  return false;
}
