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
  type PendingWrite,
  type SerializerProtocol,
} from "@langchain/langgraph-checkpoint";
import type { Client } from "../client.js";
import type { Due } from "../feeds.js";
import { DEFAULT_LEASE_MS } from "../lease.js";
import { checkedName, databaseName } from "../names.js";
import { endAbortedRuns } from "./aborts.js";
import { choose, type Place, type Selection, type ThreadStatus } from "./reader.js";
import { readRows } from "./requests.js";
import { callerOf, RECOVERY } from "./runs.js";
import { Snapshot } from "./snapshot.js";
import { GET_THREAD, RUN_LEASE } from "./sql.js";
import { Thread } from "./thread.js";
import { watchLangGraph } from "./watch.js";

export interface SaverOptions {
  /** The start of each thread's database name: `thread-js.` */
  prefix?: string;
  /** As for `Client.database`. */
  strict?: boolean;
  serde?: SerializerProtocol;
  /** How long a thread is refused to other runs after its worker has died: 30,000. */
  leaseMs?: number;
  // Saves a wait before each of these nodes. Off because only their author knows that they act on
  // nothing. Name the nodes that only call a model. See journal/one-commit-a-step.md.
  /** Nodes that may start before the state that they read is durable. */
  noSideEffects?: readonly string[];
  /** Gives the part of an `interrupt`'s value that must not have changed when it takes its answer. */
  questionKey?(value: unknown): unknown;
}

const PAGE_CHECKPOINTS = 128;
const LONGEST_SUFFIX = `sha256.${"0".repeat(64)}`;
// A `Proxy` around the saver could not reach a private field.
const PLACE = Symbol("place");

/** Keeps each thread in a database of its own. A run waits for its saves, and fails with them. */
export class RoostSaver extends BaseCheckpointSaver {
  private readonly [PLACE]: Place;

  constructor(
    client: Client,
    {
      prefix = "thread-js.",
      strict = false,
      serde,
      leaseMs = DEFAULT_LEASE_MS,
      noSideEffects = [],
      questionKey,
    }: SaverOptions = {},
  ) {
    super(serde);
    // A prefix that is too long fails now, and not at the first id that must be hashed.
    checkedName(prefix + LONGEST_SUFFIX);
    if (!(leaseMs > 0)) throw new RangeError("leaseMs must be over 0");
    if (!Array.isArray(noSideEffects)) throw new TypeError("noSideEffects takes nodes' names");
    const options = { prefix, strict, leaseMs: Math.ceil(leaseMs), noSideEffects };
    this[PLACE] = { client, ...options, questionKey, saver: this };
    watchLangGraph();
  }

  databaseName(threadId: string): Promise<string> {
    return databaseName(this[PLACE].prefix, threadId);
  }

  /** Tells a thread that waits for a person from one that runs, and from one whose worker died. */
  status(threadId: string): Promise<ThreadStatus> {
    return reading(this[PLACE], { configurable: { thread_id: threadId } }, (it) => it.status());
  }

  /**
   * If this, from `client.due`, is a run whose worker has died: the config to resume it with.
   * Give the graph no input. It throws `Conflict` if another worker has got there first.
   */
  async recovery({ db, name, isLease }: Due): Promise<RunnableConfig | undefined> {
    const { client, prefix } = this[PLACE];
    if (!isLease || name !== RUN_LEASE || !db.startsWith(prefix)) return undefined;
    const [rows] = await readRows(client.database(db), [[GET_THREAD, []]]);
    const thread_id = rows?.[0]?.[0];
    // Another saver's prefix may begin with ours.
    if (typeof thread_id !== "string" || (await this.databaseName(thread_id)) !== db) return;
    return { configurable: { thread_id, [RECOVERY]: true } };
  }

  async getTuple(config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    const lacksThread = config.configurable?.thread_id === undefined;
    // A run that has no thread could save nothing, so it fails here, before its first node.
    if (lacksThread && callerOf(config).kind === "hand") return undefined;
    return reading(this[PLACE], config, (thread) => thread.get(config));
  }

  /** With no `thread_id` it goes through one thread after another, and needs an admin's token. */
  async *list(
    config: RunnableConfig,
    { limit = Infinity, before, filter = {} }: CheckpointListOptions = {},
  ): AsyncGenerator<CheckpointTuple> {
    const [{ client, prefix, strict }, caller] = [this[PLACE], callerOf(config)];
    const only = config.configurable?.thread_id === undefined ? undefined : threadOf(config);
    const names = only === undefined ? client.listDatabases(prefix) : [this.databaseName(only)];
    const wanted = Object.entries(filter);
    const beforeId = before && getCheckpointId(before);
    let left = Math.floor(limit);
    for await (const name of names) {
      const database = client.database(name, { strict });
      const selection: Selection = {
        ns: config.configurable?.checkpoint_ns,
        id: getCheckpointId(config),
        before: beforeId ? [beforeId, ""] : undefined,
      };
      for (let hasMore = true; hasMore;) {
        if (!(left > 0)) return;
        const size = wanted.length > 0 ? PAGE_CHECKPOINTS : Math.min(left, PAGE_CHECKPOINTS);
        const page = await caller.reading(() =>
          Snapshot.read(database, this.serde, choose(selection, size)),
        );
        const threadId = only ?? page.threadId;
        // Another saver's prefix may begin with ours.
        if (threadId === undefined || (await this.databaseName(threadId)) !== name) break;
        for (const stored of page.checkpoints) {
          selection.before = [stored.id, stored.ns];
          const metadata: Record<string, unknown> = await page.metadata(stored);
          if (!wanted.every(([key, value]) => isDeepStrictEqual(metadata[key], value))) continue;
          yield await new Thread(this[PLACE], threadId, caller).tuple(page, stored);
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
    return saving(this[PLACE], config, (it) => it.put(config, checkpoint, metadata, newVersions));
  }

  async putWrites(
    config: RunnableConfig,
    writes: PendingWrite[],
    taskId: string,
    taskPath = "",
  ): Promise<void> {
    return saving(this[PLACE], config, (it) => it.putWrites(config, writes, taskId, taskPath));
  }

  /** Deletes the thread's whole database. */
  async deleteThread(threadId: string): Promise<void> {
    await endAbortedRuns(String(threadId));
    await this[PLACE].client.database(await this.databaseName(threadId)).delete();
  }

  override async getDeltaChannelHistory(options: {
    config: RunnableConfig;
    channels: string[];
  }): Promise<Record<string, DeltaChannelHistory>> {
    const { config, channels } = options;
    if (channels.length === 0) return {};
    return reading(this[PLACE], config, (thread) => thread.deltaHistories(config, channels));
  }

  /** The random part keeps two branches of a thread from giving one version to different values. */
  override getNextVersion(current: number | undefined): number {
    return Math.floor(current ?? 0) + 1 + Math.random() / 2;
  }
}

type Work<T> = (thread: Thread) => Promise<T>;

function reading<T>(place: Place, config: RunnableConfig, read: Work<T>): Promise<T> {
  const caller = callerOf(config);
  return caller.reading(async () => {
    await endAbortedRuns(threadOf(config), caller.run);
    return read(new Thread(place, threadOf(config), caller));
  });
}

function saving<T>(place: Place, config: RunnableConfig, save: Work<T>): Promise<T> {
  const caller = callerOf(config);
  return caller.run.failingWith(() => save(new Thread(place, threadOf(config), caller)));
}

function threadOf(config: RunnableConfig): string {
  const id: unknown = config.configurable?.thread_id;
  if (typeof id === "string" || typeof id === "number") return String(id);
  throw new TypeError("give the thread's id, as in { configurable: { thread_id: 'a' } }");
}
