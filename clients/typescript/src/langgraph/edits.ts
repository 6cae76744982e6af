/**
 * Finds the question that the thread shows among those of a subgraph that has been edited.
 *
 * An edit gives the subgraph's tasks new ids, and so their questions too, and it forgets their
 * answers. A node that was at its second question thus asks its first again, while the thread still
 * shows the second. An id is a hash of a task's namespace and the question's number. So a question
 * is the one that is shown if it would have had that id under the task ids from before the edit.
 */

import { type CheckpointPendingWrite, INTERRUPT } from "@langchain/langgraph-checkpoint";
import type { Loop } from "./private-types.js";

/** Gives the namespaces that a task may have had. It knows none for a subgraph inside this one. */
export type BeforeEdit = (taskNs: string) => string[];

export async function beforeEdit(loop: Loop, shown: ReadonlySet<string>): Promise<BeforeEdit> {
  const asked = await questionsBeforeEdits(loop);
  // Two `Send`s to one node, or two calls of one task, differ only in their task ids.
  const isAlone = asked.every(([, , it]) => [it].flat().every((one) => shown.has(Object(one).id)));
  const askers = isAlone ? [...new Set(asked.map(([task]) => task))] : [];
  const own: string = loop.config.configurable?.checkpoint_ns ?? "";
  return (taskNs) => {
    const parts = taskNs.split("|").slice(own.split("|").length);
    if (parts.length > askers.length) return [];
    return parts.reduce(
      (found, part) =>
        found.flatMap((ns) => askers.map((id) => `${ns}|${part.split(":")[0]}:${id}`)),
      [own],
    );
  };
}

async function questionsBeforeEdits(loop: Loop): Promise<CheckpointPendingWrite[]> {
  for (let config = loop.prevCheckpointConfig; config;) {
    const earlier = await loop.checkpointer?.getTuple(config);
    const asked = earlier?.pendingWrites?.filter(([, channel]) => channel === INTERRUPT) ?? [];
    const source = earlier?.metadata?.source;
    if (asked.length > 0 || (source !== "update" && source !== "fork")) return asked;
    config = earlier?.parentConfig;
  }
  return [];
}
