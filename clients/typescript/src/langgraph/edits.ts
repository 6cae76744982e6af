/** Looks behind the edits that a graph has resumed from. */

import type { CheckpointTuple } from "@langchain/langgraph-checkpoint";
import type { Loop } from "./private-types.js";

export function isEdit(metadata: { source?: string } | undefined): boolean {
  return metadata?.source === "update" || metadata?.source === "fork";
}

/** The ancestors of a checkpoint, as far back as the first that is not passed. */
export async function* ancestors(
  loop: Loop,
  passes: typeof isEdit,
): AsyncGenerator<CheckpointTuple> {
  for (let config = passes(loop.checkpointMetadata) && loop.prevCheckpointConfig; config;) {
    const earlier: CheckpointTuple | undefined = await loop.checkpointer?.getTuple(config);
    if (earlier) yield earlier;
    config = passes(earlier?.metadata) && earlier?.parentConfig;
  }
}
