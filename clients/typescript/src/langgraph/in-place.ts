/**
 * Keeps what a node has edited in place. No I/O.
 *
 * A checkpoint stores such an edit, since a `DeltaChannel` that has one is stored whole. But the step
 * may stop after that node has finished, and a result has no edit. So each field that has changed is
 * stored as a row ahead of the result. An unfinished node may have made the change, and will make it
 * again. So a resume runs those on the checkpoint's values, and only then puts the row's in place.
 */

import type { RunnableConfig } from "@langchain/core/runnables";
import { END } from "@langchain/langgraph";
import type { CheckpointPendingWrite } from "@langchain/langgraph-checkpoint";
import { Rejected } from "../errors.js";
import { addsUp, isSame } from "./commands.js";
import { copyOf } from "./copies.js";
import { areSameParts, partsOf } from "./parts.js";
import {
  type Channel,
  type Graph,
  isDelta,
  isResult,
  type Loop,
  RESUME,
  type UpdateStep,
} from "./private-types.js";

export const EDIT = "edit:";

interface Edit {
  value: unknown;
  /** That of the field, which a `Command` may since have updated. Null if edits have collided. */
  version: string | null;
}

/** Those of one step. */
export class EditsInPlace {
  readonly #loop: Loop;
  readonly #stored: Map<string, Edit>;
  readonly #parts: Map<string, unknown[]>;
  readonly #edited = new Set<string>();
  /** The fields as each called task found them. Those that found a field alike share its parts. */
  readonly #found = new Map<string, Map<string, unknown[]>>();
  #lastFound: Map<string, unknown[]>;

  constructor(loop: Loop) {
    const rows = loop.skipDoneTasks ? loop.checkpointPendingWrites : [];
    const edits = rows.filter(([key]) => key.startsWith(EDIT));
    this.#loop = loop;
    this.#stored = new Map(edits.map(([key, , it]) => [key.slice(EDIT.length), it as Edit]));
    this.#parts = new Map(this.#fields().map(([name, it]) => [name, partsOf(it.get())]));
    this.#lastFound = this.#parts;
  }

  /** What a node has edited before it calls a task is no part of that task's result. */
  noteCall(taskId: string): void {
    const fields = this.#fields().map(([name, channel]): [string, unknown[]] => {
      const [last = [], now] = [this.#lastFound.get(name), partsOf(channel.get())];
      return [name, areSameParts(now, last) ? last : now];
    });
    this.#lastFound = new Map(fields);
    this.#found.set(taskId, this.#lastFound);
  }

  /** Call it just before a task's result is saved, and with no task once the step has ended. */
  save(taskId?: string): void {
    const found = this.#found.get(taskId ?? "");
    this.#found.delete(taskId ?? "");
    for (const [name, channel] of this.#fields()) {
      const [before = [], now] = [this.#parts.get(name), partsOf(channel.get())];
      if (areSameParts(now, before) || areSameParts(now, found?.get(name) ?? [])) continue;
      const stored = this.#stored.get(name);
      const value = isDelta(channel) ? channel.get() : channel.checkpoint();
      const isSound = !stored || (stored.version !== null && isSame(stored.value, value));
      const edit = { value: copyOf(value), version: isSound ? this.#version(name) : null };
      if (stored) this.#stored.set(name, isSound ? stored : edit);
      this.#parts.set(name, now);
      this.#edited.add(name);
      if (taskId) this.#loop.putWrites(EDIT + name, [[RESUME, edit]]);
    }
  }

  /** Call it once all the step's nodes have finished. */
  finish(): void {
    const { channels, outputKeys, _deltaChannelsForcedSnapshot: storedWhole } = this.#loop;
    // A node that has only taken an answer saves no result.
    this.save();
    for (const name of [...this.#edited, ...this.#stored.keys()]) {
      if (isDelta(channels[name])) storedWhole.add(name);
    }
    if (this.#stored.size === 0) return;
    for (const [name, { value, version }] of this.#stored) {
      if (version === null || (version !== this.#version(name) && !this.#edited.has(name))) {
        throw editInDoubt(name, "it has had another change since");
      }
      const channel = this.#edited.has(name) ? undefined : channels[name];
      if (channel) channels[name] = channel.fromCheckpoint(value);
    }
    // A run returns the last values that it has streamed, and LangGraph streams none for this.
    if (typeof outputKeys === "string" || !this.#loop.stream.modes.has("values")) return;
    const shown = outputKeys.filter((it) => channels[it]?.isAvailable());
    this.#loop._emit([
      ["values", Object.fromEntries(shown.map((it) => [it, channels[it]?.get()]))],
    ]);
  }

  #version(name: string): string {
    return String(this.#loop.checkpoint.channel_versions[name]);
  }

  #fields(): [string, Channel][] {
    return Object.entries(this.#loop.channels).filter(
      ([name, it]) =>
        !name.startsWith("__") && it.lc_graph_name !== "UntrackedValue" && it.isAvailable(),
    );
  }
}

/** For an update that takes in a stopped step's results: the fields that it does not set whole. */
export function fieldsLeftToResults(
  graph: Graph,
  config: RunnableConfig,
  first: UpdateStep | undefined,
): ((field: string) => boolean) | undefined {
  const { values, asNode } = first?.updates[0] ?? {};
  if (asNode !== END && config?.configurable?.checkpoint_id !== undefined) return undefined;
  return (field) => !(field in Object(values)) || addsUp(graph, [field, Object(values)[field]]);
}

/** An update can neither drop a finished node's edit, nor keep what may be an unfinished one's. */
export function refuseLossOfEdits(
  writes: CheckpointPendingWrite[],
  isLeftToResults: ((field: string) => boolean) | undefined,
): void {
  if (!writes.some(([, channel]) => isResult(channel) && channel !== "__return__")) return;
  const edited = writes.flatMap(([key]) => (key.startsWith(EDIT) ? key.slice(EDIT.length) : []));
  const lost = edited.find((it) => isLeftToResults?.(it));
  if (lost) throw editInDoubt(lost, "this update would drop that");
}

function editInDoubt(field: string, why: string): Rejected {
  return new Rejected(
    "EDIT_IN_DOUBT",
    `a node edited ${field} in place before the run stopped, and ${why}; return changes from ` +
      "nodes, and set that whole field with updateState, by an Overwrite if it has a reducer",
  );
}
