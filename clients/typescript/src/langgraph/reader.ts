/** The reads of one thread, for one call of the saver. */

import type { RunnableConfig } from "@langchain/core/runnables";
import {
  type Checkpoint,
  type CheckpointTuple,
  type DeltaChannelHistory,
  getCheckpointId,
  maxChannelVersion,
  type SerializerProtocol,
  TASKS,
} from "@langchain/langgraph-checkpoint";
import type { Client } from "../client.js";
import type { Database } from "../database.js";
import { Conflict } from "../errors.js";
import type { Tip } from "./pieces.js";
import { NULL_TASK_ID } from "./private-types.js";
import { type Query, readRows } from "./requests.js";
import type { Caller } from "./runs.js";
import { keyOf, Snapshot, type Stored } from "./snapshot.js";
import * as sql from "./sql.js";
import type { Writer } from "./writer.js";

/** Where a saver keeps its threads, and how. */
export interface Place {
  client: Client;
  prefix: string;
  strict: boolean;
  saver: {
    serde: SerializerProtocol;
    databaseName(threadId: string): Promise<string>;
    getNextVersion(current: undefined): number;
  };
}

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
  readonly #place: Place;

  constructor(place: Place, id: string, caller: Caller) {
    this.id = id;
    this.key = keyOf(place.prefix, id);
    this.caller = caller;
    this.writer = caller.run.writer(place.client, this.key);
    this.serde = place.saver.serde;
    this.#place = place;
  }

  async get(config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    const [ns, id, { caller, writer }] = [namespaceOf(config), getCheckpointId(config), this];
    const start = caller.keptUpdates?.takeStart();
    if (start) return start;
    // A subgraph that was given up may still be saving what this one is about to read.
    const earlier = caller.hasBegun ? [] : [...caller.run.saves].filter(([, it]) => it === ns);
    await Promise.all(earlier.map(([save]) => save));
    const { known } = writer;
    let snapshot = await caller.run.inTurn(this.#read(choose({ ns, id }, 1)));
    writer.noteRead(snapshot.stamp, known);
    if (ns && !id && config.configurable?.__pregel_resuming)
      snapshot = await this.#beforeOrphans(snapshot, config);
    const [[stored], place] = [snapshot.checkpoints, keyOf(this.key, ns)];
    if (id && !stored && snapshot.stamp.text && caller.kind !== "hand" && !caller.hasBegun) {
      // It would start from nothing, and hide the thread behind a branch.
      throw new Conflict(sql.THREAD_CHANGED, `the thread has no checkpoint ${id}`);
    }
    if (!caller.hasBegun) {
      caller.savedFor = stored?.caller ?? null;
      caller.wasWrittenEarlier = this.#searchBefore(ns, stored?.id ?? null);
    }
    if (!caller.latest.has(place)) caller.latest.set(place, stored?.latest ?? null);
    const tips = caller.kind === "graph" ? writer.tips : undefined;
    const tuple = stored && (await this.tuple(snapshot, stored, tips));
    caller.keptUpdates?.noteRead(tuple, stored?.id === stored?.latest);
    return tuple;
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

  #searchBefore(ns: string, id: string | null): Caller["wasWrittenEarlier"] {
    return async (channel) => {
      const query: Query = [sql.EARLIER_WRITE, [ns, id, NULL_TASK_ID, channel]];
      const rows = (await readRows(await this.database(), [query])).flat();
      for (const [isBranch, type, data] of rows as [number, string, Uint8Array][]) {
        // An edit of an earlier checkpoint leaves out the updates that were sent there.
        if (!isBranch || (await this.serde.loadsTyped(type, data)).source !== "update") return true;
      }
      return false;
    };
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

  protected async database(): Promise<Database> {
    const { client, strict, saver } = this.#place;
    return client.database(await saver.databaseName(this.id), { strict });
  }

  protected configOf(ns: string, id: string): RunnableConfig {
    return { configurable: { thread_id: this.id, checkpoint_ns: ns, checkpoint_id: id } };
  }

  async #read(choice: Query): Promise<Snapshot> {
    return Snapshot.read(await this.database(), this.serde, choice);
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
      pendingWrites: await snapshot.writes(stored),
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
        : this.#place.saver.getNextVersion(undefined);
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
