/** Some of a thread's checkpoints, read at one moment and deserialized when they are asked for. */

import { deserialize } from "node:v8";
import {
  type Checkpoint,
  type CheckpointMetadata,
  type CheckpointPendingWrite,
  INTERRUPT,
  type SerializerProtocol,
} from "@langchain/langgraph-checkpoint";
import type { Database } from "../database.js";
import type { Value } from "../hrana.js";
import type { LeaseState } from "../lease.js";
import { join, type Piece, type Tip } from "./pieces.js";
import { type Query, readRows } from "./requests.js";
import * as sql from "./sql.js";
import type { Stamp } from "./writer.js";

type Typed = [type: string, data: Uint8Array];
type CheckpointRow = [
  ns: string,
  id: string,
  parent: string | null,
  latest: string,
  caller: string | null,
  ...Typed,
  ...Typed,
];
type PieceRow = [string, string, string, string, string | null, number, Uint8Array];
type WriteRow = [
  ns: string,
  checkpoint: string,
  task: string,
  channel: string,
  ...Typed,
  isCalled: number,
];

export interface Stored {
  ns: string;
  id: string;
  parent: string | null;
  /** The latest checkpoint of its namespace. */
  latest: string;
  /** The task that called its subgraph. */
  caller: string | null;
  metadata: Typed;
  body: Typed;
}

/** In a checkpoint's body: where values are stored that LangGraph has given no version of their own. */
export const DEFAULTS = "roost_defaults";
/** The same, for defaults that are stored as structured clones. */
export const CLONES = "roost_clones";

export function keyOf(...parts: string[]): string {
  return JSON.stringify(parts);
}

export class Snapshot {
  readonly threadId: string | undefined;
  readonly stamp: Stamp;
  readonly lease: LeaseState | undefined;
  /** The latest first. */
  readonly checkpoints: Stored[];
  readonly #serde: SerializerProtocol;
  readonly #pieces = new Map<string, Piece & { type: string }>();
  readonly #writes = new Map<string, WriteRow[]>();

  /** @param choice From `sql.latest` or `sql.LINEAGE`, with its arguments. */
  static async read(
    database: Database,
    serde: SerializerProtocol,
    choice: Query,
    { values = true, lease = false } = {},
  ): Promise<Snapshot> {
    const contents = sql.contentsOf(choice[0], values).map((query): Query => [query, choice[1]]);
    if (lease) contents.push([sql.GET_LEASE, []]);
    return new Snapshot(serde, await readRows(database, [[sql.GET_THREAD, []], ...contents]));
  }

  private constructor(
    serde: SerializerProtocol,
    [thread, checkpoints, pieces, writes, lease]: Value[][][],
  ) {
    this.#serde = serde;
    const [id, text = null, saves = 0] = (thread?.[0] ?? []) as [string?, string?, number?];
    this.threadId = id;
    this.lease = lease?.[0]?.[0] as LeaseState | undefined;
    this.stamp = { text, saves };
    this.checkpoints = (checkpoints as CheckpointRow[]).map(
      ([ns, id, parent, latest, caller, ...rest]) => {
        return {
          ns,
          id,
          parent,
          latest,
          caller,
          metadata: [rest[0], rest[1]],
          body: [rest[2], rest[3]],
        };
      },
    );
    for (const [ns, channel, version, type, base, shared, data] of pieces as PieceRow[]) {
      this.#pieces.set(keyOf(ns, channel) + version, { type, base, shared, data });
    }
    for (const row of writes as WriteRow[]) {
      const key = keyOf(row[0], row[1]);
      if (!this.#writes.has(key)) this.#writes.set(key, []);
      this.#writes.get(key)?.push(row);
    }
  }

  metadata(stored: Stored): Promise<CheckpointMetadata> {
    return this.#serde.loadsTyped(...stored.metadata);
  }

  /** @param tips Is told the bytes of each value, by namespace and channel. */
  async checkpoint({ ns, body }: Stored, tips?: Map<string, Tip>): Promise<Checkpoint> {
    type Body = Checkpoint & Partial<Record<typeof DEFAULTS | typeof CLONES, object>>;
    const {
      [DEFAULTS]: defaults,
      [CLONES]: clones = {},
      ...checkpoint
    }: Body = await this.#serde.loadsTyped(...body);
    const versions = { ...checkpoint.channel_versions, ...defaults, ...clones };
    for (const [channel, version] of Object.entries(versions)) {
      const key = keyOf(ns, channel);
      // An empty channel has a version and no value.
      if (!this.#pieces.has(key + version)) continue;
      const value = await this.#value(key, String(version), tips);
      checkpoint.channel_values[channel] =
        channel in clones ? deserialize(value as Uint8Array) : value;
    }
    return checkpoint;
  }

  /** A called task saves its question before its node does, and the thread shows only the node's. */
  writes({ ns, id }: Stored, { onlyShown = false } = {}): Promise<CheckpointPendingWrite[]> {
    const load = async (row: WriteRow): Promise<CheckpointPendingWrite> => {
      const [, , task, channel, type, data] = row;
      const value =
        type === sql.IN_PIECES
          ? this.#value(keyOf(ns, channel), String(data))
          : this.#serde.loadsTyped(type, data);
      return [task, channel, await value];
    };
    const isWanted = (row: WriteRow): boolean => !(onlyShown && row[3] === INTERRUPT && row[6]);
    return Promise.all((this.#writes.get(keyOf(ns, id)) ?? []).filter(isWanted).map(load));
  }

  #value(key: string, version: string, tips?: Map<string, Tip>): Promise<unknown> {
    const tip = join(version, (link) => this.#pieces.get(key + link));
    // The serializer gives bytes back as they are, and a node may edit them.
    tips?.set(key, { ...tip, bytes: tip.bytes.slice() });
    return this.#serde.loadsTyped(String(this.#pieces.get(key + version)?.type), tip.bytes);
  }
}
