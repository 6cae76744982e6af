/**
 * Keeps the updates of every `Command` that one step is given.
 *
 * LangGraph.js files them all under one task. A run forgets the earlier ones and acts on its own,
 * while a saver keeps a task's first writes and ignores the rest. Here both have all of them.
 *
 * A `Command` that is sent again, after an error or a crash, must not count twice. So a channel's
 * new update replaces one that came while the thread showed the same questions. An update that
 * sets a whole value replaces all that came before, since a step takes only one of those.
 */

import { isCommand } from "@langchain/langgraph";
import type { PendingWrite } from "@langchain/langgraph-checkpoint";
import type { Save } from "./answers.js";
import { type Loop, NULL_TASK_ID, RESUME } from "./private-types.js";
import type { Caller } from "./runs.js";

// The id of the write that has some questions' ids, and the number of updates that preceded them.
const EARLIER_UPDATES = "earlier-updates";
const ADDING_CHANNELS = ["BinaryOperatorAggregate", "DeltaChannel", "Topic"];
const OVERWRITE = "__overwrite__";

/** Call it before the loop takes its input. If it returns true, wait for the save that it began. */
export function keepUpdates(loop: Loop, graph: Caller, save: Save): boolean {
  // The updates at an earlier checkpoint belong to another branch.
  if (!loop._hasPersistedParent || loop.addressedCheckpointSuperseded) return false;
  const updates = (): PendingWrite[] =>
    loop.checkpointPendingWrites
      .filter(([key, channel]) => key === NULL_TASK_ID && channel !== RESUME)
      .map(([, channel, value]) => [channel, value]);
  const shown = [...loop._pendingInterruptIds()].sort().join();
  const noted = loop.checkpointPendingWrites.find(([key]) => key === EARLIER_UPDATES)?.[2];
  const [notedFor, count] = (noted ?? []) as [string?, number?];
  const earlier = notedFor === shown ? Number(count) : updates().length;

  const put = loop.putWrites.bind(loop);
  graph.sendsAllUpdatesAt = loop.checkpoint.id;
  loop.putWrites = (taskId, writes, isCached) => {
    if (taskId !== NULL_TASK_ID || loop.checkpoint.id !== graph.sendsAllUpdatesAt) {
      return put(taskId, writes, isCached);
    }
    const replaced = new Set(writes.map(([channel]) => channel));
    const overwritten = new Set(writes.filter((it) => !addsUp(loop, it)).map(([it]) => it));
    const kept = updates().filter(([it], at) => !(at < earlier ? overwritten : replaced).has(it));
    put(taskId, [...kept, ...writes]);
  };

  const { input } = loop;
  const hasUpdates = isCommand(input) && (input.update || [input.goto ?? []].flat().length > 0);
  if (!hasUpdates || notedFor === shown) return false;
  save(EARLIER_UPDATES, [[RESUME, [shown, earlier]]]);
  return true;
}

function addsUp(loop: Loop, [channel, value]: PendingWrite): boolean {
  const isOverwrite = OVERWRITE in Object(value) || Object(value).type === OVERWRITE;
  return !isOverwrite && ADDING_CHANNELS.includes(loop.channels[channel]?.lc_graph_name ?? "");
}
