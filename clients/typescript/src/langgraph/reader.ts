/** The reads of one thread, for one call of the saver. */

import type { RunnableConfig } from "@langchain/core/runnables";
import {
  type Checkpoint,
  type CheckpointPendingWrite,
  type CheckpointTuple,
  type DeltaChannelHistory,
  ERROR,
  getCheckpointId,
  INTERRUPT,
  maxChannelVersion,
  type SerializerProtocol,
  TASKS,
} from "@langchain/langgraph-checkpoint";
import type { Client } from "../client.js";
import type { Database } from "../database.js";
import { Conflict } from "../errors.js";
import { PLAIN_ANSWER } from "./legacy.js";
import type { Tip } from "./pieces.js";
import { isResult, NULL_TASK_ID } from "./private-types.js";
import type { Query } from "./requests.js";
import { openQuestions, type Row, rowsOf, withoutAnswered } from "./rows.js";
import type { Caller } from "./runs.js";
import { keyOf, Snapshot, type Stored } from "./snapshot.js";
import * as sql from "./sql.js";
import type { Writer } from "./writer.js";

/** Where a saver keeps its threads, and how. */
export interface Place {
  client: Client;
  prefix: string;
  strict: boolean;
  leaseMs: number;
  noSideEffects: readonly string[];
  questionKey: ((value: unknown) => unknown) | undefined;
  saver: {
    serde: SerializerProtocol;
    databaseName(threadId: string): Promise<string>;
    getNextVersion(current: number | undefined): number;
  };
}

/**
 * `running`: a run holds the thread. `died`: one has not ended, and its lease has lapsed.
 * `waiting`: a question is open. `failed`: a node has an error.
 */
export type ThreadStatus = "running" | "died" | "waiting" | "failed" | "idle";

/** Which of a thread's checkpoints to read. */
export interface Selection {
  ns?: string | undefined;
  id?: string;
  /** An id and a namespace. */
  before?: [string, string] | undefined;
}

export class Reader {
  protected readonly id: string;
  /** Tells this thread from those of other savers. */
  protected readonly key: string;
  protected readonly caller: Caller;
  protected readonly writer: Writer;
  protected readonly serde: SerializerProtocol;
  protected readonly place: Place;
  /** What it knows to be stored of each channel. A call that is made by hand knows nothing. */
  protected readonly tips: Map<string, Tip>;

  constructor(place: Place, id: string, caller: Caller) {
    this.id = id;
    this.key = keyOf(place.prefix, id);
    this.caller = caller;
    this.writer = caller.run.writer(place.client, this.key);
    this.serde = place.saver.serde;
    this.place = place;
    this.tips = caller.kind === "graph" ? this.writer.tips : caller.tips;
  }

  async get(config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    const [ns, id, { caller, writer }] = [namespaceOf(config), getCheckpointId(config), this];
    // A subgraph that was given up may still be saving what this one is about to read.
    const earlier = caller.hasBegun ? [] : [...caller.run.saves].filter(([, it]) => it === ns);
    await Promise.all(earlier.map(([save]) => save));
    const { known } = writer;
    // A graph's first save is refused unless this read was current. Nothing leaves the run before
    // that save, so the read itself need not wait for the bucket.
    const isQuick = caller.kind === "graph" && !caller.hasBegun && !this.place.strict;
    const reading = this.database(isQuick).then((it) =>
      Snapshot.read(it, this.serde, choose({ ns, id }, 1)),
    );
    let snapshot = await caller.run.inTurn(reading);
    writer.noteRead(snapshot.stamp, known);
    if (caller.isOver) writer.stopIfOvertaken();
    if (ns && !id && config.configurable?.__pregel_resuming)
      snapshot = await this.#beforeOrphans(snapshot, config);
    const [[stored], place] = [snapshot.checkpoints, keyOf(this.key, ns)];
    if (id && !stored && snapshot.stamp.text && caller.kind !== "hand" && !caller.hasBegun) {
      // It would start from nothing, and hide the thread behind a branch.
      throw new Conflict(sql.THREAD_CHANGED, `the thread has no checkpoint ${id}`);
    }
    if (!caller.hasBegun) {
      caller.noSideEffects = this.place.noSideEffects;
      caller.questionKey = this.place.questionKey;
      caller.savedFor = stored?.caller ?? null;
      caller.earlierRows = () =>
        this.#rowsAt([sql.COMMANDED, [ns, stored?.id ?? null, NULL_TASK_ID, PLAIN_ANSWER]]);
    }
    if (!caller.latest.has(place)) caller.latest.set(place, stored?.latest ?? null);
    if (!stored) return undefined;
    const tuple = await this.tuple(snapshot, stored, this.tips);
    if (caller.kind !== "hand" || stored.id !== stored.latest) return tuple;
    return { ...tuple, pendingWrites: await this.#withoutAnswered(tuple) };
  }

  async status(): Promise<ThreadStatus> {
    const snapshot = await this.#read(choose({ ns: "" }, 1), { values: false, lease: true });
    if (snapshot.lease === "held") return "running";
    if (snapshot.lease === "lapsed") return "died";
    const [stored] = snapshot.checkpoints;
    const writes = stored ? await snapshot.writes(stored, { onlyShown: true }) : [];
    if (openQuestions(writes, [...rowsOf(writes).values()]).length > 0) return "waiting";
    const hasFinished = (task: string): boolean =>
      writes.some((it) => it[0] === task && isResult(it[1]));
    return writes.some(([task, it]) => it === ERROR && !hasFinished(task)) ? "failed" : "idle";
  }

  /** A subgraph's questions are answered at its root's checkpoint. */
  async #withoutAnswered({
    pendingWrites = [],
    metadata,
  }: CheckpointTuple): Promise<CheckpointPendingWrite[]> {
    if (!pendingWrites.some(([, channel]) => channel === INTERRUPT)) return pendingWrites;
    const ofRoot = metadata?.parents?.[""] ? await this.#rowsAt(choose({ ns: "" }, 1)) : [];
    return withoutAnswered(pendingWrites, [...ofRoot, ...rowsOf(pendingWrites).values()]);
  }

  /** The oldest first. */
  async #rowsAt(choice: Query): Promise<Row[]> {
    const snapshot = await this.#read(choice, { values: false });
    const writes = await Promise.all(snapshot.checkpoints.map((it) => snapshot.writes(it)));
    return writes.reverse().flatMap((it) => [...rowsOf(it).values()]);
  }

  /**
   * Passes over what a subgraph saved for a root checkpoint that was itself never saved.
   *
   * Earlier releases left these if a run under `durability: "exit"` or `"async"` died or was
   * refused. The root still shows the earlier question, and an answer must go to that one.
   */
  async #beforeOrphans(latest: Snapshot, config: RunnableConfig): Promise<Snapshot> {
    const current: string | undefined = config.configurable?.checkpoint_map?.[""];
    const isMissing = async (id: string): Promise<boolean> =>
      id !== "" && (await this.#read(choose({ ns: "", id }, 1))).checkpoints.length === 0;
    // If the root is another thread's, this one cannot tell which of its checkpoints exist.
    if (!current || (await rootOf(latest)) === current || (await isMissing(current))) return latest;
    let snapshot = latest;
    while (await isMissing(await rootOf(snapshot))) {
      const [stored] = snapshot.checkpoints;
      if (!stored?.parent) return latest;
      snapshot = await this.#read(choose({ ns: stored.ns, id: stored.parent }, 1));
    }
    return snapshot;
  }

  /** Reads all the ancestors in one request, and so at one moment. */
  async deltaHistories(
    config: RunnableConfig,
    channels: string[],
  ): Promise<Record<string, DeltaChannelHistory>> {
    const ns = namespaceOf(config);
    const open = new Map(
      channels.map((name): [string, DeltaChannelHistory] => [name, { writes: [] }]),
    );
    const histories = Object.fromEntries(open);
    const id = getCheckpointId(config) || (await this.#read(choose({ ns }, 1))).checkpoints[0]?.id;
    if (!id) return histories;
    const lineage = await this.#read([sql.LINEAGE, [ns, id, JSON.stringify(channels)]]);
    const byId = new Map(lineage.checkpoints.map((stored) => [stored.id, stored]));
    const parentOf = (child: Stored): Stored | undefined => byId.get(child.parent ?? "");
    const target = byId.get(id);
    if (!target) throw new Conflict("THREAD_CHANGED", `the thread no longer has checkpoint ${id}`);
    byId.delete(id);
    for (let stored = parentOf(target); stored && open.size > 0; stored = parentOf(stored)) {
      byId.delete(stored.id);
      const writes = await lineage.writes(stored);
      const values = (await lineage.checkpoint(stored)).channel_values;
      for (const [channel, history] of open) {
        history.writes.unshift(...writes.filter((write) => write[1] === channel));
        if (!Object.hasOwn(values, channel)) continue;
        history.seed = values[channel];
        open.delete(channel);
      }
    }
    return histories;
  }

  protected async database(isQuick = false): Promise<Database> {
    const { client, strict, saver } = this.place;
    const name = await saver.databaseName(this.id);
    return client.database(name, isQuick ? { reads: "quick" } : { strict });
  }

  protected configOf(ns: string, id: string): RunnableConfig {
    return { configurable: { thread_id: this.id, checkpoint_ns: ns, checkpoint_id: id } };
  }

  async #read(choice: Query, parts?: Parameters<typeof Snapshot.read>[3]): Promise<Snapshot> {
    return Snapshot.read(await this.database(), this.serde, choice, parts);
  }

  async tuple(
    snapshot: Snapshot,
    stored: Stored,
    tips?: Map<string, Tip>,
  ): Promise<CheckpointTuple> {
    const { ns, id, parent } = stored;
    const checkpoint = await snapshot.checkpoint(stored, tips);
    if (checkpoint.v < 4 && parent) await this.#addSends(checkpoint, { ns, id: parent });
    return {
      config: this.configOf(ns, id),
      checkpoint,
      metadata: await snapshot.metadata(stored),
      pendingWrites: await snapshot.writes(stored, {
        onlyShown: this.caller.kind === "graph" && !this.caller.hasBegun,
      }),
      ...(parent && { parentConfig: this.configOf(ns, parent) }),
    };
  }

  /** Before version 4 of LangGraph's checkpoints, a step's sends were only among its parent's writes. */
  async #addSends(checkpoint: Checkpoint, parent: Selection): Promise<void> {
    const snapshot = await this.#read(choose(parent, 1));
    const writes = await Promise.all(snapshot.checkpoints.map((stored) => snapshot.writes(stored)));
    const sends = writes.flat().filter(([, channel]) => channel === TASKS);
    checkpoint.channel_values[TASKS] = sends.map(([, , send]) => send);
    const versions = Object.values(checkpoint.channel_versions);
    checkpoint.channel_versions[TASKS] =
      versions.length > 0
        ? maxChannelVersion(...versions)
        : this.place.saver.getNextVersion(undefined);
  }
}

async function rootOf(snapshot: Snapshot): Promise<string> {
  const [stored] = snapshot.checkpoints;
  return (stored && (await snapshot.metadata(stored)).parents?.[""]) ?? "";
}

export function choose({ ns, id, before }: Selection, limit: number): Query {
  const conditions: [string, ...string[]][] = [];
  if (ns !== undefined) conditions.push(["ns = ?", ns]);
  if (id) conditions.push(["id = ?", id]);
  if (before) conditions.push(["(id, ns) < (?, ?)", ...before]);
  const texts = conditions.map(([text]) => text);
  return [sql.latest(texts, limit), conditions.flatMap(([, ...args]) => args)];
}

export function namespaceOf(config: RunnableConfig): string {
  return config.configurable?.checkpoint_ns ?? "";
}
