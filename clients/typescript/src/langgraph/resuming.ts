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

import type { Loop } from "./private-types.js";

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
  } else if (!wasEdited(parent) || (await hasFinishedAStepSince(parent, savedUnder))) {
    delete configurable.__pregel_resuming;
  }
}

async function hasFinishedAStepSince(loop: Loop, checkpointIds: string[]): Promise<boolean> {
  const { checkpoint_id: _, ...configurable } = loop.checkpointConfig.configurable ?? {};
  const latestStep = { filter: { source: "loop" }, limit: 1 };
  for await (const { checkpoint } of loop.checkpointer?.list({ configurable }, latestStep) ?? []) {
    return checkpointIds.every((id) => id < checkpoint.id);
  }
  return false;
}

export function wasEdited({ checkpointMetadata: { source } }: Loop): boolean {
  return source === "update" || source === "fork";
}
