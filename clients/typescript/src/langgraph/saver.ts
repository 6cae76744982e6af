import { isDeepStrictEqual } from "node:util";
import type { RunnableConfig } from "@langchain/core/runnables";
import {
  BaseCheckpointSaver,
  type ChannelVersions,
  type Checkpoint,
  type CheckpointListOptions,
  type CheckpointMetadata,
  type CheckpointTuple,
  type DeltaChannelHistory,
  getCheckpointId,
  maxChannelVersion,
  type PendingWrite,
  type SerializerProtocol,
  TASKS,
  WRITES_IDX_MAP,
} from "@langchain/langgraph-checkpoint";
import type { Client } from "../client.js";
import type { Database } from "../database.js";
import { Conflict, Rejected } from "../errors.js";
import type { Statement } from "../hrana.js";
import { checkedName, databaseName } from "../names.js";
import { cut, type Tip } from "./pieces.js";
import type { Query } from "./reading.js";
import { isOfRun, Runs } from "./runs.js";
import { keyOf, Snapshot, type Stored } from "./snapshot.js";
import * as sql from "./sql.js";
import { Writer } from "./writer.js";

export interface SaverOptions {
  /** The start of each thread's database name: `thread-js.` */
  prefix?: string;
  /** As for `Client.database`. */
  strict?: boolean;
  serde?: SerializerProtocol;
}

/** Which of a thread's checkpoints to read. */
interface Selection {
  ns?: string | undefined;
  id?: string;
  /** An id and a namespace. */
  before?: [string, string] | undefined;
}

const PAGE_CHECKPOINTS = 128;
const LONGEST_SUFFIX = `sha256.${"0".repeat(64)}`;

/** Keeps each thread in a database of its own. A run waits for its saves, and fails with them. */
export class RoostSaver extends BaseCheckpointSaver {
  readonly #client: Client;
  readonly #prefix: string;
  readonly #strict: boolean;
  readonly #runs = new Runs((threadId) => new Writer(threadId, () => this.#database(threadId)));

  constructor(client: Client, { prefix = "thread-js.", strict = false, serde }: SaverOptions = {}) {
    super(serde);
    // A prefix that is too long fails now, and not at the first id that must be hashed.
    checkedName(prefix + LONGEST_SUFFIX);
    this.#client = client;
    this.#prefix = prefix;
    this.#strict = strict;
  }

  databaseName(threadId: string): Promise<string> {
    return databaseName(this.#prefix, threadId);
  }

  async getTuple(config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    if (config.configurable?.thread_id === undefined) return undefined;
    const threadId = threadOf(config);
    const writer = this.#runs.beginRead(config, threadId);
    const selection = { ns: namespaceOf(config), id: getCheckpointId(config) };
    const snapshot = await this.#read(threadId, choose(selection, 1));
    writer.noteRead(snapshot.stamp);
    const [stored] = snapshot.checkpoints;
    return stored && this.#tuple(threadId, snapshot, stored, writer.tips);
  }

  /** With no `thread_id` it goes through one thread after another, and needs an admin's token. */
  async *list(
    config: RunnableConfig,
    { limit = Infinity, before, filter = {} }: CheckpointListOptions = {},
  ): AsyncGenerator<CheckpointTuple> {
    const only = config.configurable?.thread_id === undefined ? undefined : threadOf(config);
    const names =
      only === undefined ? this.#client.listDatabases(this.#prefix) : [this.databaseName(only)];
    const wanted = Object.entries(filter);
    const beforeId = before && getCheckpointId(before);
    let left = Math.floor(limit);
    for await (const name of names) {
      const database = this.#client.database(name, { strict: this.#strict });
      const selection: Selection = {
        ns: config.configurable?.checkpoint_ns,
        id: getCheckpointId(config),
        before: beforeId ? [beforeId, ""] : undefined,
      };
      for (let hasMore = true; hasMore;) {
        if (!(left > 0)) return;
        const size = wanted.length > 0 ? PAGE_CHECKPOINTS : Math.min(left, PAGE_CHECKPOINTS);
        const page = await Snapshot.read(database, this.serde, choose(selection, size));
        const threadId = only ?? page.threadId;
        // Another saver's prefix may begin with ours.
        if (threadId === undefined || (await this.databaseName(threadId)) !== name) break;
        for (const stored of page.checkpoints) {
          selection.before = [stored.id, stored.ns];
          const metadata: Record<string, unknown> = await page.metadata(stored);
          if (!wanted.every(([key, value]) => isDeepStrictEqual(metadata[key], value))) continue;
          yield await this.#tuple(threadId, page, stored);
          if (--left === 0) return;
        }
        hasMore = page.checkpoints.length === size;
      }
    }
  }

  async put(
    config: RunnableConfig,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    newVersions: ChannelVersions,
  ): Promise<RunnableConfig> {
    const [threadId, ns, parent] = [threadOf(config), namespaceOf(config), getCheckpointId(config)];
    const { id, channel_values: values, channel_versions: versions } = checkpoint;
    const writer = this.#runs.writerFor(config, threadId);
    await writer.save(async (tips) => {
      // Ids are made from the time, and the greatest is the thread's state.
      if (id < parent) {
        const message = "this machine's clock is behind that of the thread's last writer";
        throw new Rejected("CLOCK_BEHIND", `${message}, so nobody would read the checkpoint`);
      }
      const putPiece = async ([channel, version]: [string, unknown]): Promise<Statement> => {
        const [type, bytes] = await this.serde.dumpsTyped(values[channel]);
        // Only a run's versions are sure to be new, and so to be stored with these very bytes.
        const previous = isOfRun(config) ? writer.tips.get(keyOf(ns, channel)) : undefined;
        const [{ base, shared, data }, tip] = cut(String(version), bytes, previous);
        tips.set(keyOf(ns, channel), tip);
        return [sql.PUT_PIECE, [ns, channel, tip.version, type, base, shared, data]];
      };
      const changed = Object.entries(newVersions).filter(([name]) => Object.hasOwn(values, name));
      const asText = Object.entries(versions).map(([name, version]) => [name, String(version)]);
      const [about, body, ...pieces] = await Promise.all([
        this.serde.dumpsTyped(metadata),
        this.serde.dumpsTyped({ ...checkpoint, channel_values: {} }),
        ...changed.map(putPiece),
      ]);
      const row = [ns, id, parent || null, JSON.stringify(Object.fromEntries(asText))];
      return [[sql.PUT_CHECKPOINT, [...row, ...about, ...body]], ...pieces];
    });
    return configOf(threadId, ns, id);
  }

  // Not `async`: a throw stops an unguarded run at once, and a rejection only when it has ended.
  putWrites(
    config: RunnableConfig,
    writes: PendingWrite[],
    taskId: string,
    taskPath = "",
  ): Promise<void> {
    const [threadId, ns, id] = [threadOf(config), namespaceOf(config), getCheckpointId(config)];
    if (!id) throw new TypeError("writes need a checkpoint_id in config.configurable");
    const putWrite = async ([channel, value]: PendingWrite, place: number): Promise<Statement> => {
      const index = (Object.hasOwn(WRITES_IDX_MAP, channel) && WRITES_IDX_MAP[channel]) || place;
      const typed = await this.serde.dumpsTyped(value);
      return [sql.PUT_WRITE, [ns, id, taskId, taskPath, index, channel, ...typed]];
    };
    return this.#runs.writerFor(config, threadId).save(() => Promise.all(writes.map(putWrite)));
  }

  /** Deletes the thread's whole database. */
  async deleteThread(threadId: string): Promise<void> {
    this.#runs.forgetRead();
    await (await this.#database(threadId)).delete();
  }

  /** Reads all the ancestors in one request, and so at one moment. */
  override async getDeltaChannelHistory(options: {
    config: RunnableConfig;
    channels: string[];
  }): Promise<Record<string, DeltaChannelHistory>> {
    const { config, channels } = options;
    if (channels.length === 0) return {};
    const [threadId, ns] = [threadOf(config), namespaceOf(config)];
    const open = new Map(
      channels.map((name): [string, DeltaChannelHistory] => [name, { writes: [] }]),
    );
    const histories = Object.fromEntries(open);
    const id =
      getCheckpointId(config) || (await this.#read(threadId, choose({ ns }, 1))).checkpoints[0]?.id;
    if (!id) return histories;
    const lineage = await this.#read(threadId, [sql.LINEAGE, [ns, id, JSON.stringify(channels)]]);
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

  /** The random part keeps two branches of a thread from giving one version to different values. */
  override getNextVersion(current: number | undefined): number {
    return Math.floor(current ?? 0) + 1 + Math.random() / 2;
  }

  async #database(threadId: string): Promise<Database> {
    return this.#client.database(await this.databaseName(threadId), { strict: this.#strict });
  }

  async #read(threadId: string, choice: Query): Promise<Snapshot> {
    return Snapshot.read(await this.#database(threadId), this.serde, choice);
  }

  async #tuple(
    threadId: string,
    snapshot: Snapshot,
    stored: Stored,
    tips?: Map<string, Tip>,
  ): Promise<CheckpointTuple> {
    const { ns, id, parent } = stored;
    const checkpoint = await snapshot.checkpoint(stored, tips);
    if (checkpoint.v < 4 && parent) await this.#addSends(checkpoint, threadId, { ns, id: parent });
    return {
      config: configOf(threadId, ns, id),
      checkpoint,
      metadata: await snapshot.metadata(stored),
      pendingWrites: await snapshot.writes(stored),
      ...(parent && { parentConfig: configOf(threadId, ns, parent) }),
    };
  }

  /** Before version 4 of LangGraph's checkpoints, a step's sends were only among its parent's writes. */
  async #addSends(checkpoint: Checkpoint, threadId: string, parent: Selection): Promise<void> {
    const snapshot = await this.#read(threadId, choose(parent, 1));
    const writes = await Promise.all(snapshot.checkpoints.map((stored) => snapshot.writes(stored)));
    const sends = writes.flat().filter(([, channel]) => channel === TASKS);
    checkpoint.channel_values[TASKS] = sends.map(([, , send]) => send);
    const versions = Object.values(checkpoint.channel_versions);
    checkpoint.channel_versions[TASKS] =
      versions.length > 0 ? maxChannelVersion(...versions) : this.getNextVersion(undefined);
  }
}

function choose({ ns, id, before }: Selection, limit: number): Query {
  const conditions: [string, ...string[]][] = [];
  if (ns !== undefined) conditions.push(["ns = ?", ns]);
  if (id) conditions.push(["id = ?", id]);
  if (before) conditions.push(["(id, ns) < (?, ?)", ...before]);
  const texts = conditions.map(([text]) => text);
  return [sql.latest(texts, limit), conditions.flatMap(([, ...args]) => args)];
}

function threadOf(config: RunnableConfig): string {
  const id: unknown = config.configurable?.thread_id;
  if (typeof id === "string" || typeof id === "number") return String(id);
  throw new TypeError("give the thread's id, as in { configurable: { thread_id: 'a' } }");
}

function namespaceOf(config: RunnableConfig): string {
  return config.configurable?.checkpoint_ns ?? "";
}

function configOf(threadId: string, ns: string, id: string): RunnableConfig {
  return { configurable: { thread_id: threadId, checkpoint_ns: ns, checkpoint_id: id } };
}
