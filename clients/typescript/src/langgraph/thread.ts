/** The saves to one thread. */

import type { RunnableConfig } from "@langchain/core/runnables";
import {
  type ChannelVersions,
  type Checkpoint,
  type CheckpointMetadata,
  type CheckpointTuple,
  ERROR,
  getCheckpointId,
  type PendingWrite,
  WRITES_IDX_MAP,
} from "@langchain/langgraph-checkpoint";
import type { Database } from "../database.js";
import { Conflict, hasCode, lacksTable, Rejected, SqlError } from "../errors.js";
import type { Result, Statement } from "../hrana.js";
import { Lease } from "../lease.js";
import { randomId } from "../names.js";
import type { Slot } from "./calls.js";
import { copyOf } from "./copies.js";
import { refuseLossOfEdits } from "./in-place.js";
import { legacyUpdates } from "./legacy.js";
import { isDelta, NULL_TASK_ID, RESUME } from "./private-types.js";
import { namespaceOf, Reader } from "./reader.js";
import { fits, write } from "./requests.js";
import { Revision } from "./revisions.js";
import { rowsOf } from "./rows.js";
import { CLONES, DEFAULTS, keyOf } from "./snapshot.js";
import * as sql from "./sql.js";
import { dump, putPieces, Values } from "./values.js";
import { conflict } from "./writer.js";

// A row may have 16 MiB.
const LARGEST_WRITE_BYTES = 15 << 20;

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
  [sql.WORKER_DIED]:
    "the thread's last run never ended, so its nodes may have had their effects; to run them " +
    "again, resume it with no input",
  [sql.UPDATE_IN_DOUBT]:
    "an earlier release has taken an answer in this step, perhaps to this question; send the " +
    "answer alone, and make any change with updateState",
};

export class Thread extends Reader {
  override async get(config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    const tuple = await this.#revised(config);
    if (!tuple || this.caller.kind !== "update") return tuple;
    refuseLossOfEdits(tuple.pendingWrites ?? [], this.caller.keepsResultsIn);
    // An edit would take a task that has had an answer for one that has finished, and drop it.
    return { ...tuple, pendingWrites: tuple.pendingWrites?.filter(([, it]) => it !== RESUME) };
  }

  /** A run or an edit first takes the updates that an earlier release left into a revision. */
  async #revised(config: RunnableConfig): Promise<CheckpointTuple | undefined> {
    const [tuple, ns, { caller }] = [await super.get(config), namespaceOf(config), this];
    const isLatest = tuple?.checkpoint.id === caller.latest.get(keyOf(this.key, ns));
    if (!tuple?.metadata || !isLatest || caller.kind === "hand" || caller.hasBegun) return tuple;
    const { checkpoint, metadata, parentConfig: parent, pendingWrites = [] } = tuple;
    const updates = legacyUpdates(pendingWrites);
    if (updates.length === 0) return tuple;
    const revision = new Revision(checkpoint, this.place.saver);
    for (const name of new Set(updates.map(([it]) => it))) {
      let channel = caller.channels[name]?.fromCheckpoint(checkpoint.channel_values[name]);
      if (isDelta(channel) && !(name in checkpoint.channel_values)) {
        const { [name]: history } = await this.deltaHistories(tuple.config, [name]);
        channel = channel?.fromCheckpoint(history?.seed);
        channel?.replayWrites?.(history?.writes ?? []);
      }
      try {
        if (channel) revision.apply(name, channel, updates);
      } catch {
        // Some releases stored an update that its channel refuses, and so failed every later read.
      }
    }
    const drop: Statement = [sql.DROP_RESULTS, [ns, checkpoint.id, NULL_TASK_ID]];
    this.#hold([drop]);
    const configurable = { ...config.configurable, ...tuple.config.configurable };
    const at = { config: { configurable }, parent, metadata };
    await revision.saver(this, caller, at, [...rowsOf(pendingWrites)])();
    return super.get(config);
  }

  async put(
    config: RunnableConfig,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    newVersions: ChannelVersions,
  ): Promise<RunnableConfig> {
    const [ns, parent, { caller }] = [namespaceOf(config), getCheckpointId(config), this];
    const [{ id }, { revising }] = [checkpoint, caller];
    caller.revising = undefined;
    // LangGraph goes on changing the checkpoint's versions while this awaits.
    const copy = copyOf({ ...checkpoint, channel_values: {} });
    const values = new Values(ns, this.serde, caller, this.tips);
    const [about, pieces] = await Promise.all([
      dump(this.serde, metadata),
      values.put(checkpoint, newVersions),
    ]);
    const body = await dump(this.serde, {
      ...copy,
      [DEFAULTS]: values.own,
      [CLONES]: values.clones,
    });
    // A channel may be named twice. An earlier release then finds the version that LangGraph knows.
    const asText = [copy.channel_versions, values.own, values.clones].flatMap(Object.entries);
    const task: string | undefined = config.configurable?.__pregel_task_id;
    if (ns && task && caller.kind === "graph") asText.push([sql.CALLER, task]);
    const versions = asText.map((pair) => pair.map((it) => JSON.stringify(String(it))).join(":"));
    const row = [ns, id, parent || null, `{${versions}}`];
    const checks = revising
      ? Object.keys(newVersions).flatMap((name) => this.#expectNoChild(ns, id, "", 0, name))
      : this.#expectToHideNothing(ns, id, parent);
    if (revising?.isAnswer) checks.push([sql.EXPECT_NO_NOTED_ANSWER, [id]]);
    // The next checkpoint may be of the same commit. If that fails, so does all that follows.
    values.noteSaved();
    if (!revising) caller.latest.set(keyOf(this.key, ns), id);
    const put: Statement = [sql.PUT_CHECKPOINT, [...row, ...about, ...body]];
    await this.#save(id, [...checks, put, ...pieces], caller.inside);
    return this.configOf(ns, id);
  }

  async putWrites(
    config: RunnableConfig,
    writes: PendingWrite[],
    taskId: string,
    taskPath = "",
  ): Promise<void> {
    const [ns, id, { caller }] = [namespaceOf(config), getCheckpointId(config), this];
    if (!id) throw new TypeError("writes need a checkpoint_id in config.configurable");
    const putWrite = async ([channel, value]: PendingWrite, at: number): Promise<Statement[]> => {
      const index = (Object.hasOwn(WRITES_IDX_MAP, channel) && WRITES_IDX_MAP[channel]) || at;
      const before =
        caller.kind === "graph" ? this.#expectNoChild(ns, id, taskId, index, channel) : [];
      const [type, data] = await dump(this.serde, value);
      let stored: [string, Uint8Array | string] = [type, data];
      if (data.length > LARGEST_WRITE_BYTES) {
        const version = randomId();
        before.push(...putPieces([ns, channel, version, type], { base: null, shared: 0, data }));
        stored = [sql.IN_PIECES, version];
      }
      return [...before, [sql.PUT_WRITE, [ns, id, taskId, taskPath, index, channel, ...stored]]];
    };
    const statements = (await Promise.all(writes.map(putWrite))).flat();
    // A step of an update saves its writes first, and they would count if its checkpoint were refused.
    if (caller.kind === "update" || caller.revising) return this.#hold(statements);
    // A call that has only failed leaves nothing that another could be given.
    const isBareError = writes.every(([channel]) => channel === ERROR);
    const calls = isBareError ? undefined : caller.calls.get(taskId);
    const own = calls ? [...calls.inside, ...calls.carried] : [];
    await this.#save(taskId, statements, [...caller.inside, ...own]);
  }

  /** They are sent with the next checkpoint. */
  #hold(statements: Statement[]): void {
    const earlier = this.caller.unsent.get(this.key)?.statements ?? [];
    const send = (): Promise<void> => this.#save("", [], []);
    this.caller.unsent.set(this.key, { statements: [...earlier, ...statements], send });
  }

  #expectNoChild(...args: [string, string, string, number, channel: string]): Statement[] {
    return isDelta(this.caller.channels[args[4]]) ? [[sql.EXPECT_NO_CHILD, args]] : [];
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

  /** @param slots The record of each goes with every save that rests on it, until one of those has succeeded. */
  async #save(key: string, statements: Statement[], slots: Slot[]): Promise<void> {
    const unsent = this.caller.unsent.get(this.key)?.statements ?? [];
    this.caller.unsent.delete(this.key);
    const putRecord = async ({ at, identity }: Slot): Promise<Statement> => [
      sql.PUT_WRITE,
      [...at, "", Number(WRITES_IDX_MAP[RESUME]), RESUME, ...(await dump(this.serde, identity))],
    ];
    const riders = await Promise.all(slots.filter((it) => !it.isSaved).map(putRecord));
    const save = [...unsent, ...riders, ...statements];
    await this.caller.outbox.commit(key, save, (saves, isLast) => this.#send(saves, isLast));
    for (const slot of slots) slot.isSaved = true;
  }

  async #send(saves: Statement[][], isLast: boolean): Promise<void> {
    try {
      if (saves.length === 1 || fits(saves.flat())) {
        const { rows } = await this.#write(this.writer.guarded(this.id, saves.flat()), isLast);
        const [text, count] = rows[0] as [string, number];
        return this.writer.noteSaved({ text, saves: count });
      }
    } catch (error) {
      const meaning = meaningOf(error);
      const isOfOne = error instanceof SqlError && !hasCode(meaning, sql.WORKER_DIED);
      if (saves.length === 1 || !isOfOne) throw meaning;
    }
    // A node's result must not be lost for a fault of the checkpoint that follows it.
    for (const save of saves) await this.#send([save], false);
  }

  async #write(statements: Statement[], isLast: boolean): Promise<Result> {
    const [database, { kind, isRoot, run }] = [await this.database(), this.caller];
    const newLease = (): Lease => new Lease(database, sql.RUN_LEASE, this.place.leaseMs);
    if (kind === "hand") return write(database, statements);
    if (kind === "update" && isRoot) return writeEdit(database, statements, newLease());
    const check = run.hasCommand ? sql.EXPECT_NO_DEATH : run.isRecovery && sql.EXPECT_DEATH;
    const checks = check && !this.writer.lease ? [check] : [];
    this.writer.lease ??= run.hold(newLease());
    return write(database, [...checks, ...statements], { lease: this.writer.lease, isLast });
  }
}

/**
 * An edit holds the lease for its commit alone. But a lapsed lease is the only sign of a dead worker's
 * run, so then the edit fences that worker with a lease that lapses at once.
 */
async function writeEdit(
  database: Database,
  statements: Statement[],
  lease: Lease,
): Promise<Result> {
  const checked = [sql.EXPECT_NO_DEATH, ...statements];
  try {
    if (!fits(checked)) await write(database, [sql.EXPECT_NO_DEATH]);
    return await write(database, checked, { lease, isLast: true }).finally(() => lease.release());
  } catch (error) {
    if (!(error instanceof SqlError && error.message.includes(sql.WORKER_DIED))) throw error;
  }
  let fenced = database;
  const lapsing = database.leasing(`${sql.RUN_LEASE}; ttl=1ms`, (fence) => {
    fenced = database.fenced(fence);
  });
  await write(lapsing, [sql.EXPECT_DEATH]);
  return write(fenced, statements);
}

function meaningOf(error: unknown): unknown {
  if (hasCode(error, "BAD_HEADER")) {
    const advice = "the fleet has no leases; deploy this release, and run `roost upgrade`";
    return new Rejected("UPGRADE_NEEDED", advice, { cause: error });
  }
  if (!(error instanceof SqlError)) return error;
  if (lacksTable(error) || error.message.includes(sql.THREAD_CHANGED)) return conflict();
  if (error.message.includes(sql.RECOVERED))
    return new Conflict(sql.THREAD_CHANGED, "another worker has already resumed this run");
  const refusal = Object.entries(REFUSALS).find(([code]) => error.message.includes(code));
  return refusal ? new Rejected(...refusal) : error;
}
