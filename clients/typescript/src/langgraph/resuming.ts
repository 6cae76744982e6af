/**
 * Keeps a subgraph that has `checkpointer: true` from taking an earlier call for the present one.
 *
 * A run that resumes tells each subgraph of its first step to resume too. If the worker died before
 * such a subgraph's first save, its latest checkpoint is still that of its previous call. It would
 * drop its input, and give that call's result. Each checkpoint names those of its parents, which
 * tells the two calls apart.
 */

import type { Loop } from "./private-types.js";

// In a config: the loop of the graph that it was made for.
const LOOP = Symbol("roost.loop");

/** Call it before the loop takes its input. */
export function resumeOnlyThisCall(loop: Loop): void {
  const configurable = Object(loop.config.configurable);
  const parent: Loop | undefined = configurable[LOOP];
  configurable[LOOP] = loop;
  // An edit gives the parent a new checkpoint in the middle of a call.
  if (!parent || wasEdited(parent) || !loop._loadedLatest) return;
  const savedUnder = Object.values(loop.checkpointMetadata.parents ?? {});
  if (savedUnder.length > 0 && !savedUnder.includes(parent.checkpoint.id)) {
    delete configurable.__pregel_resuming;
  }
}

export function wasEdited({ checkpointMetadata: { source } }: Loop): boolean {
  return source === "update" || source === "fork";
}
