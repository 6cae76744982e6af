/**
 * What is stored of a step's `Command`s: one row for each. No I/O.
 *
 * A row is a pending write under a task id that LangGraph does not know, and so passes over. It is
 * thus read, copied and encrypted with its checkpoint. See journal/one-row-for-a-command.md.
 */

import { type CheckpointPendingWrite, INTERRUPT } from "@langchain/langgraph-checkpoint";
import { legacyRow } from "./legacy.js";
import { isResult } from "./private-types.js";

/** With a number from 1, this makes a row's task id. Row 0 stands for an earlier release's notes. */
export const COMMAND = "command:";

export interface Row {
  /** The ids that it was sent to. */
  questions: string[];
  /** By question. */
  answers: Record<string, unknown>;
  /** Digests of the questions that an earlier release asked, by their ids. */
  values?: Record<string, string>;
  /** The answer, if that named no question. */
  plain: [unknown] | [];
  /** Set while the plain answer waits for the next question that is asked. */
  reach: "next" | null;
  /** The digest of its `update` and `goto`, if it has either. */
  update: string[];
  /** Digests of that update's messages, each with its id. An earlier release kept none. */
  messages?: string[];
  /** The nodes that were due, and a digest of what the update left in fields that accumulate. */
  nodes: string | null;
  left: string | null;
  /** Whether its run stopped in this step with no error, as at a breakpoint. */
  over: boolean;
}

/** In the order of their `Command`s, by task id. */
export function rowsOf(writes: readonly CheckpointPendingWrite[]): Map<string, Row> {
  const stored = writes.filter(([key]) => key.startsWith(COMMAND));
  stored.sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  const legacy = legacyRow(writes);
  const rows = new Map(legacy ? [[`${COMMAND}0`, legacy]] : []);
  for (const [key, , row] of stored) rows.set(key, row as Row);
  return rows;
}

export function rowThatAnswers(rows: Iterable<Row>, id: string): Row | undefined {
  return [...rows].findLast((row) => Object.hasOwn(row.answers, id));
}

/** The ids of the questions that no row answers, and whose tasks have not finished. */
export function openQuestions(writes: readonly CheckpointPendingWrite[], rows: Row[]): string[] {
  const finished = new Set(writes.filter(([, it]) => isResult(it)).map(([task]) => task));
  const asked = writes.filter(([task, it]) => it === INTERRUPT && !finished.has(task));
  const ids = asked.flatMap(([, , questions]) => [questions].flat().map((it) => Object(it).id));
  return [...new Set<string>(ids)].filter((id) => id && !rowThatAnswers(rows, id));
}

export function withoutAnswered(
  writes: readonly CheckpointPendingWrite[],
  rows: Row[],
): CheckpointPendingWrite[] {
  return writes.flatMap((write): CheckpointPendingWrite[] => {
    const [task, channel, value] = write;
    if (channel !== INTERRUPT) return [write];
    const asked = [value].flat();
    const open = asked.filter((it) => !rowThatAnswers(rows, Object(it).id));
    if (open.length === asked.length) return [write];
    return open.length > 0 ? [[task, channel, open]] : [];
  });
}
