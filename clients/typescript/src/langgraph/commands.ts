/**
 * Keeps the updates of every `Command` that one step is given.
 *
 * LangGraph.js files them all under one task. A run forgets the earlier ones and acts on its own,
 * while a saver keeps a task's first writes and ignores the rest. Here both have all of them.
 *
 * A `Command` that is sent again, after an error or a crash, must not count twice. So a channel's
 * new update replaces one that was sent to the same questions. An update that sets a whole
 * value replaces all that came before, since a step takes only one of those.
 *
 * A run can succeed and leave the thread showing the same questions, or none, as when it goes from
 * one breakpoint of a subgraph to the next. It saves a note of that, and the next `Command` is then
 * new.
 */

import { isCommand, isGraphInterrupt, Overwrite } from "@langchain/langgraph";
import type { PendingWrite } from "@langchain/langgraph-checkpoint";
import { randomId } from "../names.js";
import type { Save } from "./answers.js";
import { copyOf } from "./copies.js";
import { type Loop, NULL_TASK_ID, RESUME } from "./private-types.js";
import { namedIds } from "./questions.js";
import { markOf } from "./repeats.js";
import type { Caller } from "./runs.js";

// A write to this precedes each update, and names its questions. LangGraph ignores unknown channels.
const SENT_TO = "__roost_sent_to__";
// For `withSums`: the channel of an update that is kept aside, and what their sum was sent to.
const [SUMMED, SUM] = ["__roost_summed__", "sum"];
const ADDING_CHANNELS = ["BinaryOperatorAggregate", "DeltaChannel", "Topic"];
// The id of the write that has a random name for the latest such stop.
const LATEST_STOP = "latest-stop";
const OVERWRITE = "__overwrite__";

interface Update {
  write: PendingWrite;
  /** The ids of its questions, joined, and the stop before it. Null if an earlier release stored it. */
  sentTo: unknown;
}

/** Call it before the loop takes its input. */
export async function keepUpdates(loop: Loop, graph: Caller): Promise<void> {
  // The updates at an earlier checkpoint belong to another branch.
  if (!loop._hasPersistedParent || loop.addressedCheckpointSuperseded) return;
  const shown = shownIds(loop);
  const stop = loop.checkpointPendingWrites.find(([key]) => key === LATEST_STOP)?.[2] ?? "";
  const [named, mark] = [namedIds(loop)?.sort(), markOf(loop)];
  const isPast = named?.every((id) => !loop._pendingInterruptIds().has(id));
  // An update to questions that are past replaces none, since a node may have acted on that.
  const [questions, since] = [named?.join() ?? shown, isPast ? randomId() : stop];
  const sentTo = questions && !since ? questions : `${questions}@${since}`;
  const firstCopy = storedUpdates(loop).find(({ write }) => write[0] === mark);
  const isLate = firstCopy
    ? firstCopy.sentTo !== sentTo
    : isPast && mark && (await graph.wasWrittenEarlier?.(mark));
  const put = loop.putWrites.bind(loop);
  graph.sendsAllUpdatesAt = loop.checkpoint.id;
  loop.putWrites = (taskId, given, isCached) => {
    if (taskId !== NULL_TASK_ID || loop.checkpoint.id !== graph.sendsAllUpdatesAt) {
      return put(taskId, given, isCached);
    }
    const writes = isLate ? given.filter(([it]) => it === RESUME) : [...given];
    if (writes.length === 0) return;
    if (mark && !isLate) writes.push([mark, true]);
    const stored = storedUpdates(loop);
    if (stored.some(({ write }) => isOverwrite(write[1]))) {
      // This gives the messages their ids, which LangGraph would not do for those kept aside.
      withoutSaving(loop, () => put(taskId, writes));
    }
    const isKept = (old: Update): boolean =>
      !writes.some((it) => it[0] === old.write[0] && (old.sentTo === sentTo || !addsUp(loop, it)));
    // A repeat keeps the place of its first copy.
    const first = stored.findIndex((it) => it.sentTo === sentTo);
    const later = first < 0 ? [] : stored.splice(first);
    const added = writes.filter(([it]) => it !== RESUME).map((write) => ({ write, sentTo }));
    const updates = [...stored.filter(isKept), ...added, ...later.filter(isKept)];
    const marked = withSums(loop, updates).flatMap((it): PendingWrite[] => [
      [SENT_TO, it.sentTo],
      it.write,
    ]);
    put(taskId, [...writes.filter(([it]) => it === RESUME), ...marked]);
  };
}

/**
 * An update that a channel refuses would fail every later read, so it is sent only once taken. The
 * saver is given it at once all the same, and serializes it before a reducer can change it in place.
 */
export function saveUpdatesOnceTaken(loop: Loop, graph: Caller, onSaving: () => void): void {
  if (!isCommand(loop.input)) return;
  const [put, takeInput] = [loop.putWrites.bind(loop), loop._first.bind(loop)];
  let decide: ((isTaken: boolean) => void) | undefined;
  graph.isInputTaken = new Promise((resolve) => {
    decide = resolve;
  });
  let hasUpdates = false;
  const settle = (isTaken: boolean): void => {
    if (decide && hasUpdates) onSaving();
    decide?.(isTaken);
    decide = undefined;
  };
  loop.putWrites = (taskId, writes, isCached) => {
    if (!decide) return put(taskId, writes, isCached);
    hasUpdates ||= writes.some(([channel]) => channel !== RESUME);
    // This saves nothing, but gives the messages their ids.
    withoutSaving(loop, () => put(taskId, writes, isCached));
    // The saver gets copies, since a wrapper may pass them on only after the reducers have run.
    const given = loop.checkpointPendingWrites;
    const copies = writes.map((it) => (it[0] === RESUME ? it : copyOf(it)));
    put(taskId, copies);
    loop.checkpointPendingWrites = given;
  };
  for (const name of ["_putCheckpoint", "_emitValuesWithCheckpointMeta"] as const) {
    const goOn = loop[name].bind(loop);
    loop[name] = (...args) => {
      settle(true);
      return goOn(...args);
    };
  }
  loop._first = async (keys) => {
    try {
      await takeInput(keys);
      settle(true);
    } finally {
      settle(false);
    }
  };
}

export function noteStops(loop: Loop, save: Save): void {
  const [shown, finish] = [shownIds(loop), loop.finishAndHandleError.bind(loop)];
  loop.finishAndHandleError = (error) => {
    const isNeeded = storedUpdates(loop).length > 0 && shownIds(loop) === shown;
    const hasStopped = error === undefined || isGraphInterrupt(error);
    if (hasStopped && isNeeded) save(LATEST_STOP, [[RESUME, randomId()]]);
    return finish(error);
  };
}

function withoutSaving(loop: Loop, put: () => void): void {
  const { durability } = loop;
  loop.durability = "exit";
  try {
    put();
  } finally {
    loop.durability = durability;
  }
}

function shownIds(loop: Loop): string {
  return [...loop._pendingInterruptIds()].sort().join();
}

function storedUpdates(loop: Loop): Update[] {
  const updates: Update[] = [];
  let sentTo: unknown = null;
  for (const [taskId, channel, value] of loop.checkpointPendingWrites) {
    if (taskId !== NULL_TASK_ID || channel === RESUME) continue;
    if (channel === SENT_TO) sentTo = value;
    else if (channel === SUMMED) updates.push({ write: value as PendingWrite, sentTo });
    else if (sentTo !== SUM) updates.push({ write: [channel, value], sentTo });
  }
  return updates;
}

/**
 * A channel ignores what follows an `Overwrite` in one step, so it is given their sum. The updates
 * themselves are then kept aside, since a repeat may yet replace one.
 */
function withSums(loop: Loop, updates: Update[]): Update[] {
  const sums = new Map<string, Update>();
  for (const {
    write: [name, value],
    sentTo,
  } of updates) {
    if (!isOverwrite(value)) continue;
    const terms = updates.filter(({ write }) => write[0] === name);
    if (terms.every((it) => it.sentTo === sentTo)) continue;
    const channel = loop.channels[name]?.fromCheckpoint();
    for (const { write } of terms) channel?.update([copyOf(write[1])]);
    sums.set(name, { write: [name, new Overwrite(channel?.get())], sentTo: SUM });
  }
  const aside = (it: Update): Update => ({ ...it, write: [SUMMED, it.write] });
  return [...updates.map((it) => (sums.has(it.write[0]) ? aside(it) : it)), ...sums.values()];
}

function isOverwrite(value: unknown): boolean {
  return OVERWRITE in Object(value) || Object(value).type === OVERWRITE;
}

function addsUp(loop: Loop, [channel, value]: PendingWrite): boolean {
  return (
    !isOverwrite(value) && ADDING_CHANNELS.includes(loop.channels[channel]?.lc_graph_name ?? "")
  );
}
