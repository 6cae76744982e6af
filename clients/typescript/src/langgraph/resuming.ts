/**
 * Keeps a subgraph that has `checkpointer: true` from taking an earlier call for the present one.
 *
 * A run that resumes tells each subgraph of its first step to resume too. If the worker died before
 * such a subgraph's first save, its latest checkpoint is still that of its previous call. It would
 * drop its input, and give that call's result. Each checkpoint names those of its parents, which
 * tells the two calls apart.
 */

import type { Loop } from "./private-types.js";
import type { Run } from "./runs.js";

/** Call it before the loop takes its input. */
export function resumeOnlyThisCall(loop: Loop, run: Run): void {
  if (wasEdited(loop)) run.edits.add(loop.checkpoint.id);
  const { configurable = {} } = loop.config;
  const parents = Object.values<string>(configurable.checkpoint_map ?? {});
  const savedUnder = Object.values(loop.checkpointMetadata.parents ?? {});
  // An edit gives a parent a new checkpoint in the middle of a call.
  if (!loop._loadedLatest || parents.some((id) => run.edits.has(id))) return;
  if (savedUnder.some((id) => !parents.includes(id))) delete configurable.__pregel_resuming;
}

export function wasEdited({ checkpointMetadata: { source } }: Loop): boolean {
  return source === "update" || source === "fork";
}
