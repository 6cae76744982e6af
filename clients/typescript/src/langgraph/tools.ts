/**
 * Keeps the finished calls of a `ToolNode` from running again.
 *
 * All the calls of a message are one task, which a question or an error of any of them ends with
 * nothing saved. So here such a call waits for the others, and saves their results before it throws.
 * Each is a row of its own, which a `ToolNode` whose calls all succeed never writes.
 */

import { Command, isCommand } from "@langchain/langgraph";
import type { Attempt } from "./attempts.js";
import { type Calls, inToolCall, type ToolScope } from "./calls.js";
import { copyOf } from "./copies.js";
import { digestOf } from "./digests.js";
import { type Loop, RESUME, type Task } from "./private-types.js";

/** `batch` is the same object for the calls of one message, which all begin at once. */
export type ToolCaller = (
  call: object,
  batch: object,
  work: () => Promise<unknown>,
) => Promise<unknown>;

interface Batch {
  running: Promise<unknown>[];
  unsaved: Map<string, unknown>;
}

export function toolCaller(
  loop: Loop,
  task: Task,
  calls: Calls,
  attempt: Attempt,
  untilSaved: () => Promise<void>,
): ToolCaller {
  const [batches, { id: checkpointId }] = [new WeakMap<object, Batch>(), loop.checkpoint];
  const made: (string | undefined)[] = [];
  return async (call, of, work) => {
    const batch: Batch = batches.get(of) ?? { running: [], unsaved: new Map() };
    batches.set(of, batch);
    const digest = digestOf([Object(call).id, Object(call).name, Object(call).args]);
    const key = `tool:${task.id}:${digest}:${made.filter((it) => it === digest).length}`;
    made.push(digest);
    const saved = loop.skipDoneTasks && loop.checkpointPendingWrites.find(([it]) => it === key);
    const run = async (): Promise<unknown> => {
      if (saved) calls.passedOver.push(...(Object(saved[2]).answered ?? []));
      if (saved) return revived(saved[2]);
      const [position, answered] = [batch.running.length, new Set<string>()];
      const isParallel = (): boolean => batch.running.length > 1;
      const scope: ToolScope = { calls, position, isParallel, answered };
      const result = await inToolCall.run(scope, work);
      if (digest && !scope.isInDoubt)
        batch.unsaved.set(key, { ...storable(result), answered: [...answered] });
      return result;
    };
    const running = run();
    batch.running.push(running);
    return running.catch(async (error: unknown) => {
      await Promise.allSettled(batch.running);
      // The results of an attempt that was given up may only say so.
      if (attempt.givenUpFor !== undefined || loop.checkpoint.id !== checkpointId) throw error;
      for (const [it, result] of batch.unsaved) loop.putWrites(it, [[RESUME, result]]);
      batch.unsaved.clear();
      await untilSaved();
      throw error;
    });
  };
}

// The serializer gives no `Command` back.
function storable(result: unknown): object {
  if (!isCommand(result)) return { message: result };
  const { graph, goto, update } = result;
  return { command: { graph, goto, update } };
}

function revived(stored: unknown): unknown {
  const { message, command } = copyOf(Object(stored));
  return message ?? new Command(command);
}
