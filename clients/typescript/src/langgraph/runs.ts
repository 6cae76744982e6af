/**
 * Says which run or update a call of the saver belongs to.
 *
 * A run is one call of a root graph, with all its subgraphs. It travels in the config, and never in
 * the asynchronous context, where a queue or a timer would pass it on to other runs.
 */

import { AsyncLocalStorage } from "node:async_hooks";
import { setImmediate } from "node:timers/promises";
import type { RunnableConfig } from "@langchain/core/runnables";
import { Conflict, Rejected, RoostError, SqlError } from "../errors.js";
import type { Statement } from "../hrana.js";
import type { Lease } from "../lease.js";
import { randomId } from "../names.js";
import type { Attempt } from "./attempts.js";
import type { Calls, Slot } from "./calls.js";
import { Outbox } from "./outbox.js";
import type { Tip } from "./pieces.js";
import type { Channel } from "./private-types.js";
import type { Row } from "./rows.js";
import { Writer } from "./writer.js";

// The caller of a run that has failed should not wait long for its error.
const RELEASE_AFTER_FAILURE_MS = 5000;

/** Carries a failure up to the root. Like an interrupt, it is neither retried nor handled. */
export class RunFailed extends Error {
  readonly is_bubble_up = true;
}

/** A run fails as a whole: once a save has failed, every later one fails with the same error. */
export class Run {
  readonly id = randomId();
  readonly threadId: string;
  failure: { error: unknown } | undefined;
  isOver = false;
  /** Its root graph has begun its last save. */
  isEnding = false;
  /** Its input may be a copy, and is no consent to run a dead worker's nodes again. */
  hasCommand = false;
  /** It takes over from a worker that has died, with no leave to pass a breakpoint. */
  isRecovery = false;
  /**
   * Its input, or its caller's, is a recovery, a copy or a late answer. None of those may take a
   * subgraph past its breakpoint.
   */
  hasNoLeave = false;
  /** It is thrown once the run has stopped by itself. */
  complaint: Rejected | undefined;
  /** The saves under way, each with its namespace. None of these promises rejects. */
  readonly saves = new Map<Promise<void>, string>();
  readonly #writers = new Map<object, Map<string, Writer>>();
  readonly #leases: Lease[] = [];
  #lastCall: Promise<void> | undefined;
  #ended: Promise<unknown> | undefined;

  constructor(threadId = "") {
    this.threadId = threadId;
  }

  /** Its writers share an id, since two clients may reach one database. */
  writer(client: object, database: string): Writer {
    const writers = this.#writers.get(client) ?? new Map<string, Writer>();
    const writer = writers.get(database) ?? new Writer(this.id);
    this.#writers.set(client, writers.set(database, writer));
    return writer;
  }

  hold(lease: Lease): Lease {
    lease.signal.addEventListener("abort", () => {
      this.failure ??= { error: lease.signal.reason };
    });
    this.#leases.push(lease);
    return lease;
  }

  /** A worker that has been paused must not start anything before it knows that it is still the one. */
  async confirmLeases(): Promise<void> {
    const confirm = (): Promise<unknown> => Promise.all(this.#leases.map((it) => it.confirm()));
    await this.failingWith(confirm).catch(() => {});
  }

  /** Waits for the saves, as a subgraph that was given up may still make some, and releases the lease. */
  end(): Promise<unknown> {
    // After an outage a node may have had its effect unsaved, which only a lease that lapses can show.
    const release = (lease: Lease): Promise<void> =>
      isOutage(this.failure?.error)
        ? lease.abandon()
        : lease.release(this.failure && RELEASE_AFTER_FAILURE_MS);
    if (this.#writers.size === 0) return Promise.resolve();
    this.#ended ??= this.untilSaved().then(() => Promise.all(this.#leases.map(release)));
    return this.#ended;
  }

  async failingWith<T>(work: () => Promise<T>): Promise<T> {
    if (this.failure) throw this.failure.error;
    try {
      return await work();
    } catch (error) {
      this.failure ??= { error };
      throw this.failure.error;
    }
  }

  /**
   * Makes the run's reads return in the order in which they began.
   *
   * Subgraphs that an earlier release saved are known only by the order of their calls. If replies
   * could overtake each other, so could the code that awaits them.
   */
  inTurn<T>(call: Promise<T>): Promise<T> {
    const ended = Promise.allSettled([this.#lastCall, call]).then(() => {});
    this.#lastCall = ended;
    return ended.then(() => call);
  }

  async untilSaved(): Promise<void> {
    do {
      await Promise.all(this.saves.keys());
      // The end of one save may begin the next.
      await setImmediate();
    } while (this.saves.size > 0);
  }

  stopIfFailed(): void {
    if (!this.failure) return;
    throw new RunFailed("RoostSaver has failed in this run", { cause: this.failure.error });
  }
}

/** After any other failure, each recovery would run the node and then be refused again. */
function isOutage(error: unknown): boolean {
  const isAnswer = [Conflict, Rejected, SqlError].some((kind) => error instanceof kind);
  return error instanceof RoostError && !isAnswer;
}

/** One call of a graph or a subgraph, one update, or one call of the saver that is made by hand. */
export class Caller {
  readonly kind: "graph" | "update" | "hand";
  readonly run: Run;
  readonly isRoot: boolean;
  /** Those of its graph, as they are declared. */
  readonly channels: Readonly<Record<string, Channel>>;
  /** Set by its first read, so it is also true of a saver that wraps a RoostSaver. */
  usesRoost = false;
  /** Until then its reads are the graph's own, and afterwards those of its nodes. */
  hasBegun = false;
  isOver = false;
  /** The attempt that has called it, which may be another thread's. */
  calledBy: Attempt | undefined;
  /** Tells that attempt that this subgraph has ended, whether or not its stream has been read. */
  noteEnded = (): void => {};
  /** The task whose call saved the checkpoint that it began from. Earlier releases stored none. */
  savedFor: string | null = null;
  /** Reads the rows of the `Command`s that came before the checkpoint which it began from. */
  earlierRows: (() => Promise<Row[]>) | undefined;
  revising: { isAnswer: boolean } | undefined;
  /** Its start has no router, and so only copies its input. */
  hasPlainStart = false;
  readonly outbox = new Outbox();
  /** The nodes that may start before its saves are durable, as its saver names them. */
  noSideEffects: readonly string[] = [];
  questionKey: ((value: unknown) => unknown) | undefined;
  /** For an update: whether it keeps a stopped step's results, and leaves a field's value to them. */
  keepsResultsIn: ((field: string) => boolean) | undefined;
  /** For a subgraph: its slot, and those of the calls that it runs inside. */
  inside: Slot[] = [];
  slot: Slot | undefined;
  /** Those of the step's tasks, by id. */
  readonly calls = new Map<string, Calls>();
  /** For an update: the values that it has read or saved. A run's are with its `Writer`. */
  readonly tips = new Map<string, Tip>();
  /** The latest checkpoint that it has read or saved, by thread and namespace. */
  readonly latest = new Map<string, string | null>();
  /** For an update or a revision: the writes that wait to be sent with their step's checkpoint, by thread. */
  readonly unsent = new Map<string, { statements: Statement[]; send: () => Promise<void> }>();

  constructor(kind: Caller["kind"], threadId = "", parent?: Caller, channels = {}) {
    this.kind = kind;
    // A graph that a node calls for another thread is a run of its own.
    this.run = parent?.run.threadId === threadId ? parent.run : new Run(threadId);
    this.channels = channels;
    this.isRoot = this.run !== parent?.run;
  }

  /** A graph's own read fails its run. Otherwise a retry would begin a subgraph again from nothing. */
  reading<T>(read: () => Promise<T>): Promise<T> {
    if (this.kind !== "graph" || this.hasBegun) return read();
    this.usesRoost = true;
    const reading = this.run.failingWith(read);
    return this.calledBy?.untimed(reading) ?? reading;
  }
}

/** In a config: its run takes over from a worker that has died, and is refused if none has. */
export const RECOVERY = "__roost_recovery";

// LangGraph copies a symbol along with the rest of a config, but does not store it.
const GRAPH = Symbol("roost.graph");

export function graphOf(config: RunnableConfig | undefined): Caller | undefined {
  return (config?.configurable as { [GRAPH]?: Caller } | undefined)?.[GRAPH];
}

export function withGraph(config: RunnableConfig | undefined, graph: Caller): RunnableConfig {
  return { ...config, configurable: { ...config?.configurable, [GRAPH]: graph } };
}

/**
 * The update that is under way, and the graph whose node called it, if any. Each step of an update
 * has a new config, so this cannot go there.
 */
export const updates = new AsyncLocalStorage<{ update: Caller; graph: Caller | undefined }>();

export function callerOf(config: RunnableConfig & { writer?: unknown }): Caller {
  const [graph, updating] = [graphOf(config), updates.getStore()];
  // An update calls the graph's routers, and a run that one of those begins inherits its context.
  if (updating && !updating.update.isOver && (!graph || graph === updating.graph)) {
    return updating.update;
  }
  if (graph) return graph;
  // LangGraph gives a `writer` only to the config of a run.
  if (config.writer === undefined) return new Caller("hand");
  throw unguarded(
    "its graph comes from another copy of @langchain/langgraph than the one that roost-client " +
      "finds (see `npm ls @langchain/langgraph`), or a wrapper of the saver has dropped part of " +
      "config.configurable",
  );
}

export function unguarded(cause: string): Rejected {
  return new Rejected("UNGUARDED_RUN", `this run cannot be made to wait for its saves: ${cause}`);
}
