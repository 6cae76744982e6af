/**
 * Says which run or update a call of the saver belongs to.
 *
 * A run is one call of a root graph, with all its subgraphs. It travels in the config, and never in
 * the asynchronous context, where a queue or a timer would pass it on to other runs.
 */

import { AsyncLocalStorage } from "node:async_hooks";
import { setImmediate } from "node:timers/promises";
import type { RunnableConfig } from "@langchain/core/runnables";
import { Rejected } from "../errors.js";
import type { Statement } from "../hrana.js";
import { randomId } from "../names.js";
import type { Attempt } from "./attempts.js";
import type { KeptUpdates } from "./kept-updates.js";
import { Writer } from "./writer.js";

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
  /** Whether its input answers an interrupt. */
  hasAnswer = false;
  /** The saves under way, each with its namespace. None of these promises rejects. */
  readonly saves = new Map<Promise<void>, string>();
  readonly #writers = new Map<object, Map<string, Writer>>();
  #lastCall: Promise<void> | undefined;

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
   * Makes the run's calls of the saver return in the order in which they began.
   *
   * LangGraph names a node's tasks and subgraphs by the order of their calls. If replies could
   * overtake each other, so could the code that awaits them. A resumed run would then make its
   * calls in another order, and each would get the answer or the result of another.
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

/** One call of a graph or a subgraph, one update, or one call of the saver that is made by hand. */
export class Caller {
  readonly kind: "graph" | "update" | "hand";
  readonly run: Run;
  readonly isRoot: boolean;
  /** Whether the run that has called it, of this thread or another, answers an interrupt. */
  readonly parentHasAnswer: boolean;
  /** Set by its first read, so it is also true of a saver that wraps a RoostSaver. */
  usesRoost = false;
  /** Until then its reads are the graph's own, and afterwards those of its nodes. */
  hasBegun = false;
  isOver = false;
  /** The attempt that has called it, which may be another thread's. */
  calledBy: Attempt | undefined;
  /** The task whose call saved the checkpoint that it began from. Earlier releases stored none. */
  savedFor: string | null = null;
  /** The checkpoint at which each save of a `Command` has the earlier ones' updates too. */
  sendsAllUpdatesAt: string | undefined;
  /** For a graph that is given a `Command`: resolves to whether its channels have accepted that. */
  isInputTaken: Promise<boolean> | undefined;
  /** Whether a `Command` has written to a channel at an ancestor of the checkpoint that it read. */
  wasWrittenEarlier: ((channel: string) => Promise<boolean>) | undefined;
  keptUpdates: KeptUpdates | undefined;
  deltaChannels: readonly string[] = [];
  /** The latest checkpoint that it has read or saved, by thread and namespace. */
  readonly latest = new Map<string, string | null>();
  /** For an update: the writes that wait to be sent with their step's checkpoint, by thread. */
  readonly unsent = new Map<string, { statements: Statement[]; send: () => Promise<void> }>();

  constructor(kind: Caller["kind"], threadId = "", parent?: Caller) {
    this.kind = kind;
    // A graph that a node calls for another thread is a run of its own.
    this.run = parent?.run.threadId === threadId ? parent.run : new Run(threadId);
    this.parentHasAnswer = parent?.run.hasAnswer ?? false;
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
