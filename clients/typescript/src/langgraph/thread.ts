/** The saves to one thread. */

import { isDeepStrictEqual } from "node:util";
import type { RunnableConfig } from "@langchain/core/runnables";
import {
  type ChannelVersions,
  type Checkpoint,
  type CheckpointMetadata,
  getCheckpointId,
  type PendingWrite,
  WRITES_IDX_MAP,
} from "@langchain/langgraph-checkpoint";
import { Rejected, SqlError } from "../errors.js";
import type { Statement } from "../hrana.js";
import { randomId } from "../names.js";
import { copyOf } from "./copies.js";
import { cut, type Piece, split, type Tip } from "./pieces.js";
import { NULL_TASK_ID } from "./private-types.js";
import { namespaceOf, Reader } from "./reader.js";
import { lacksTable, write } from "./requests.js";
import { DEFAULTS, keyOf } from "./snapshot.js";
import * as sql from "./sql.js";
import { conflict } from "./writer.js";

// A row may have 16 MiB.
const LARGEST_WRITE_BYTES = 15 << 20;
const DEFAULT_VERSION_CHARS = 12;

const REFUSALS = {
  [sql.CLOCK_BEHIND]:
    "this machine's clock is behind that of the thread's last writer, so nobody would read the " +
    "checkpoint",
  [sql.PARALLEL_SUBGRAPH]:
    "a subgraph that has `checkpointer: true` was called twice at once, so one call would hide " +
    "what the other saved; call it once at a time",
  [sql.BRANCH_NEEDED]:
    "this would change a DeltaChannel in the checkpoints after the one that it starts from; " +
    "make a branch with updateState first",
};

export class Thread extends Reader {
  async put(
    config: RunnableConfig,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    newVersions: ChannelVersions,
  ): Promise<RunnableConfig> {
    const [ns, parent, { caller }] = [namespaceOf(config), getCheckpointId(config), this];
    const { id, channel_values: values, channel_versions: versions } = checkpoint;
    // LangGraph goes on changing the checkpoint's versions while this awaits.
    const copy = copyOf({ ...checkpoint, channel_values: {} });
    const defaults: Record<string, string> = {};
    const tips = new Map<string, Tip>();
    const putValue = async (channel: string, version?: string): Promise<Statement[]> => {
      const [type, bytes] = await this.#dump(values[channel]);
      // Only a run's versions are sure to be new, and so to be stored with these very bytes.
      const previous =
        caller.kind === "graph" ? this.writer.tips.get(keyOf(ns, channel)) : undefined;
      if (version === undefined) {
        if (previous && Buffer.compare(previous.bytes, bytes) === 0) {
          defaults[channel] = previous.version;
          return [];
        }
        // `Infinity` would come back as null, and an instance of a class as a plain object.
        const loaded: unknown = await this.serde.loadsTyped(type, bytes.slice());
        if (!isDeepStrictEqual(loaded, values[channel])) return [];
        defaults[channel] = randomId().slice(0, DEFAULT_VERSION_CHARS);
      }
      const [piece, tip] = cut(String(version ?? defaults[channel]), bytes, previous);
      tips.set(keyOf(ns, channel), tip);
      return putPieces([ns, channel, tip.version, type], piece);
    };
    const changed = Object.entries(newVersions).filter(([name]) => Object.hasOwn(values, name));
    // A channel that has never been written has no version, though its default may be random.
    const unwritten = Object.keys(values).filter(
      (name) => !(name in versions || name in newVersions),
    );
    const [about, ...pieces] = await Promise.all([
      this.#dump(metadata),
      ...changed.map(([name, version]) => putValue(name, String(version))),
      ...unwritten.map((name) => putValue(name).catch(() => [])),
    ]);
    const body = await this.#dump({ ...copy, [DEFAULTS]: defaults });
    const asText = Object.entries({ ...defaults, ...copy.channel_versions }).map(
      ([name, version]) => [name, String(version)],
    );
    const task: string | undefined = config.configurable?.__pregel_task_id;
    if (ns && task && caller.kind === "graph") asText.push([sql.CALLER, task]);
    const row = [ns, id, parent || null, JSON.stringify(Object.fromEntries(asText))];
    await this.#save([
      ...this.#expectToHideNothing(ns, id, parent),
      [sql.PUT_CHECKPOINT, [...row, ...about, ...body]],
      ...pieces.flat(),
    ]);
    for (const [key, tip] of tips) this.writer.tips.set(key, tip);
    caller.latest.set(keyOf(this.key, ns), id);
    return this.configOf(ns, id);
  }

  async putWrites(
    config: RunnableConfig,
    writes: PendingWrite[],
    taskId: string,
    taskPath: string,
  ): Promise<void> {
    const [ns, id, { caller }] = [namespaceOf(config), getCheckpointId(config), this];
    if (!id) throw new TypeError("writes need a checkpoint_id in config.configurable");
    const putWrite = async ([channel, value]: PendingWrite, at: number): Promise<Statement[]> => {
      const index = (Object.hasOwn(WRITES_IDX_MAP, channel) && WRITES_IDX_MAP[channel]) || at;
      const before: Statement[] = caller.deltaChannels.includes(channel)
        ? [[sql.EXPECT_NO_CHILD, [ns, id, taskId, index, channel]]]
        : [];
      const [type, data] = await this.#dump(value);
      let stored: [string, Uint8Array | string] = [type, data];
      if (data.length > LARGEST_WRITE_BYTES) {
        const version = randomId();
        before.push(...putPieces([ns, channel, version, type], { base: null, shared: 0, data }));
        stored = [sql.IN_PIECES, version];
      }
      return [...before, [sql.PUT_WRITE, [ns, id, taskId, taskPath, index, channel, ...stored]]];
    };
    const statements = (await Promise.all(writes.map(putWrite))).flat();
    if ((await caller.isInputTaken) === false) return;
    if (taskId === NULL_TASK_ID && writes.length > 0 && id === caller.sendsAllUpdatesAt) {
      statements.unshift([sql.DROP_RESULTS, [ns, id, taskId]]);
    }
    if (caller.kind !== "update") return this.#save(statements);
    // A step saves its writes before its checkpoint, and they would count even if that were refused.
    const earlier = caller.unsent.get(this.key)?.statements ?? [];
    const send = (): Promise<void> => this.#save([]);
    caller.unsent.set(this.key, { statements: [...earlier, ...statements], send });
  }

  /** Ids are made from the time, and the greatest of a namespace is its state. */
  #expectToHideNothing(ns: string, id: string, parent: string): Statement[] {
    const latest = this.caller.latest.get(keyOf(this.key, ns));
    if (id < parent) throw new Rejected(sql.CLOCK_BEHIND, REFUSALS[sql.CLOCK_BEHIND]);
    if (this.caller.kind === "hand") return [];
    const isGreatest: Statement = [sql.EXPECT_GREATEST, [ns, id]];
    // In a replay, a subgraph passes over the checkpoints that came later.
    return latest === undefined
      ? [isGreatest]
      : [[sql.EXPECT_LATEST, [ns, id, latest]], isGreatest];
  }

  async #save(statements: readonly Statement[]): Promise<void> {
    const unsent = this.caller.unsent.get(this.key)?.statements ?? [];
    this.caller.unsent.delete(this.key);
    const database = await this.database();
    const guarded = this.writer.guarded(this.id, [...unsent, ...statements]);
    const { rows } = await write(database, guarded).catch((error: unknown) => {
      throw meaningOf(error);
    });
    const [text, saves] = rows[0] as [string, number];
    this.writer.noteSaved({ text, saves });
  }

  /** The serializer gives a `Uint8Array` back as it is, and a node may edit that later. */
  async #dump(value: unknown): Promise<[string, Uint8Array]> {
    const [type, bytes] = await this.serde.dumpsTyped(value);
    return [type, new Uint8Array(bytes)];
  }
}

function putPieces(
  [ns, channel, version, type]: [string, string, string, string],
  piece: Piece,
): Statement[] {
  return split(version, piece).map(([link, { base, shared, data }]) => [
    sql.PUT_PIECE,
    [ns, channel, link, type, base, shared, data],
  ]);
}

function meaningOf(error: unknown): unknown {
  if (!(error instanceof SqlError)) return error;
  if (lacksTable(error) || error.message.includes(sql.THREAD_CHANGED)) return conflict();
  const refusal = Object.entries(REFUSALS).find(([code]) => error.message.includes(code));
  return refusal ? new Rejected(...refusal) : error;
}
