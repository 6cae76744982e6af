/**
 * Stores the values of one checkpoint's channels, so that a read gives back what its nodes saw.
 *
 * LangGraph says which channels have been written. But a channel that never was has a default, which
 * may be random, and a node may have edited a value in place. So every value is compared with what
 * is stored, and one that differs gets a version of the saver's own.
 */

import { isDeepStrictEqual } from "node:util";
import { deserialize, serialize } from "node:v8";
import type {
  ChannelVersions,
  Checkpoint,
  SerializerProtocol,
} from "@langchain/langgraph-checkpoint";
import { Rejected } from "../errors.js";
import type { Statement } from "../hrana.js";
import { randomId } from "../names.js";
import { digestOf } from "./digests.js";
import { cut, type Piece, split, type Tip } from "./pieces.js";
import type { Caller } from "./runs.js";
import { keyOf } from "./snapshot.js";
import * as sql from "./sql.js";

const OWN_VERSION_CHARS = 12;

type Typed = [type: string, bytes: Uint8Array];

export class Values {
  /** The saver's own versions, by channel. */
  readonly own: Record<string, string> = {};
  /** The same, for defaults that the serializer would change, such as a `Date`. */
  readonly clones: Record<string, string> = {};
  readonly #ns: string;
  readonly #serde: SerializerProtocol;
  readonly #caller: Caller;
  readonly #stored: Map<string, Tip>;
  readonly #added = new Map<string, Tip>();

  constructor(ns: string, serde: SerializerProtocol, caller: Caller, stored: Map<string, Tip>) {
    this.#ns = ns;
    this.#serde = serde;
    this.#caller = caller;
    this.#stored = stored;
  }

  async put(checkpoint: Checkpoint, newVersions: ChannelVersions): Promise<Statement[]> {
    const putValue = async ([name, value]: [string, unknown]): Promise<Statement[]> => {
      const version = checkpoint.channel_versions[name];
      if (name in newVersions) {
        return this.#add(name, String(newVersions[name]), await dump(this.#serde, value));
      }
      if (version === undefined) return this.#putDefault(name, value);
      if (this.#caller.kind === "hand") return [];
      const statements = this.#putAs(this.own, name, await dump(this.#serde, value));
      if (this.own[name] === String(version)) delete this.own[name];
      return statements;
    };
    return (await Promise.all(Object.entries(checkpoint.channel_values).map(putValue))).flat();
  }

  noteSaved(): void {
    for (const [key, tip] of this.#added) this.#stored.set(key, tip);
  }

  async #putDefault(name: string, value: unknown): Promise<Statement[]> {
    const serde = this.#serde;
    const plain = await ifKept(
      value,
      () => dump(serde, value),
      (it) => serde.loadsTyped(it[0], it[1].slice()),
    );
    if (plain) return this.#putAs(this.own, name, plain);
    const clone = await ifKept(value, async () => serialize(value), deserialize);
    if (clone) return this.#putAs(this.clones, name, await dump(serde, new Uint8Array(clone)));
    // Each read makes it anew, which is right only if that gives the same.
    const made = this.#caller.channels[name]?.fromCheckpoint();
    if (!made || (made.isAvailable() && digestOf(made.checkpoint(), []) === digestOf(value, [])))
      return [];
    throw new Rejected(
      "UNSAVED_DEFAULT",
      `the default of ${name} cannot be stored, and is not the same each time that it is made; ` +
        "use plain data, or an UntrackedValue",
    );
  }

  #putAs(versions: Record<string, string>, name: string, value: Typed): Statement[] {
    const tip = this.#tip(name);
    const isStored = tip && Buffer.compare(tip.bytes, value[1]) === 0;
    versions[name] = isStored ? tip.version : randomId().slice(0, OWN_VERSION_CHARS);
    return isStored ? [] : this.#add(name, versions[name], value);
  }

  #add(name: string, version: string, [type, bytes]: Typed): Statement[] {
    // Only a run's versions are sure to be new, and so to be stored with these very bytes.
    const previous = this.#caller.kind === "graph" ? this.#tip(name) : undefined;
    const [piece, tip] = cut(version, bytes, previous);
    this.#added.set(keyOf(this.#ns, name), tip);
    return putPieces([this.#ns, name, version, type], piece);
  }

  #tip(name: string): Tip | undefined {
    return this.#stored.get(keyOf(this.#ns, name));
  }
}

/** The stored form of a value, if that gives it back equal. */
async function ifKept<T>(
  value: unknown,
  store: () => Promise<T>,
  load: (stored: T) => unknown,
): Promise<T | undefined> {
  try {
    const stored = await store();
    return isDeepStrictEqual(await load(stored), value) ? stored : undefined;
  } catch {
    return undefined;
  }
}

/** The serializer gives a `Uint8Array` back as it is, and a node may edit that later. */
export async function dump(serde: SerializerProtocol, value: unknown): Promise<Typed> {
  const [type, bytes] = await serde.dumpsTyped(value);
  return [type, new Uint8Array(bytes)];
}

export function putPieces(
  [ns, channel, version, type]: [string, string, string, string],
  piece: Piece,
): Statement[] {
  return split(version, piece).map(([link, { base, shared, data }]) => [
    sql.PUT_PIECE,
    [ns, channel, link, type, base, shared, data],
  ]);
}
