/** Reads what earlier releases stored of a `Command`. Nothing writes these any more. No I/O. */

import { isDeepStrictEqual } from "node:util";
import type { CheckpointPendingWrite, PendingWrite } from "@langchain/langgraph-checkpoint";
import { digestOf } from "./digests.js";
import { NULL_TASK_ID, RESUME } from "./private-types.js";
import type { Row } from "./rows.js";

/** The task id of the latest plain answer, which was stored with the ids of its questions. */
export const PLAIN_ANSWER = "plain-answer";
// A write to this preceded each update, and named its questions.
const SENT_TO = "__roost_sent_to__";

type Writes = readonly CheckpointPendingWrite[];

/** Updates were pending writes, which LangGraph applies at each read. */
export function legacyUpdates(writes: Writes): PendingWrite[] {
  const updates = writes.filter(([task, channel]) => task === NULL_TASK_ID && channel !== RESUME);
  return updates.map(([, channel, value]) => [channel, value]);
}

/** One row for all the step's `Command`s, which tells a repeat of any of them. */
export function legacyRow(writes: Writes): Row | undefined {
  const kept = writes.find(([task]) => task === PLAIN_ANSWER)?.[2] as [string[], unknown];
  const copy = writes.find(([task, channel]) => task === NULL_TASK_ID && channel === RESUME);
  // LangGraph's copy was a separate save. If they differ, either may be the newer, so neither counts.
  const isSound = kept && (!copy || isDeepStrictEqual(copy[2], kept[1]));
  const answered = isSound ? kept[0].filter((id) => id !== "next") : [];
  const updates = new Map<string, PendingWrite[]>();
  let sentTo = "";
  for (const [channel, value] of legacyUpdates(writes)) {
    // An update that followed an `Overwrite` was kept aside, beside their sum.
    const write = (channel === "__roost_summed__" ? value : [channel, value]) as PendingWrite;
    if (channel === SENT_TO) sentTo = String(value);
    else if (!write[0].startsWith("__roost_")) {
      updates.set(sentTo, [...(updates.get(sentTo) ?? []), write]);
    }
  }
  if (answered.length === 0 && updates.size === 0) return undefined;
  const updated = [...updates.keys()].flatMap((it) => it.match(/(?<![^,])[0-9a-f]{32}/g) ?? []);
  return {
    questions: [...answered, ...updated],
    answers: Object.fromEntries(answered.map((id) => [id, kept[1]])),
    plain: [],
    reach: null,
    update: [...updates.values()].flatMap((it) => digestOf(it) ?? []),
    nodes: null,
    left: null,
    over: false,
  };
}

/** A task's own answers, with one by id that was stored beside them until the task had ended. */
export function withLegacyAnswer(writes: Writes, taskId: string, own: unknown[]): unknown[] {
  const kept = writes.find(([task]) => task === `answer:${taskId}`)?.[2] ?? [];
  const [at = Infinity, answer] = kept as [number?, unknown?];
  return at <= own.length ? own.toSpliced(at, 1, answer) : own;
}
