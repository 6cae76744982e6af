/**
 * Ties each save to the read that it follows, and makes a run wait for its saves.
 *
 * LangGraph tells a checkpointer nothing of runs. But a run, like an `updateState`, begins by
 * calling `getTuple`, and all that it does later descends from that caller. So `getTuple` leaves a
 * `Writer` in its caller's asynchronous context, where `put` and `putWrites` find it.
 *
 * By default LangGraph also starts a step while the last is still being saved, so a tool could act
 * on a plan that is then lost. To prevent that, `getTuple` leaves a LangChain callback there too.
 * LangChain awaits it before each node, task and tool.
 */

import { AsyncLocalStorage } from "node:async_hooks";
import { BaseCallbackHandler } from "@langchain/core/callbacks/base";
import { registerConfigureHook, setContextVariable } from "@langchain/core/context";
import type { RunnableConfig } from "@langchain/core/runnables";
import { Rejected } from "../errors.js";
import type { Writer } from "./writer.js";

/** The fields that LangGraph's own config adds, as far as they matter here. */
interface GraphConfig extends RunnableConfig {
  /** Only a run has one. */
  writer?: unknown;
  durability?: string;
}

interface Entry {
  saver: Runs;
  threadId: string;
  writer: Writer;
}

interface Context {
  /** The runs that the caller is inside, the innermost first. */
  runs: Entry[];
  /** The caller's latest read that began no run. */
  read?: Entry | undefined;
}

const contexts = new AsyncLocalStorage<Context>();
// Before version 24, Node.js follows promises only once some storage has been used. Until then
// `enterWith` would put the first run's context on the whole process.
contexts.run({ runs: [] }, () => {});

export function isOfRun(config: GraphConfig): boolean {
  return config.writer !== undefined;
}

/** One saver's view of the context. */
export class Runs {
  readonly #newWriter: (threadId: string) => Writer;

  constructor(newWriter: (threadId: string) => Writer) {
    this.#newWriter = newWriter;
  }

  /** It must be called before the first `await`, or it cannot reach its caller's context. */
  beginRead(config: GraphConfig, threadId: string): Writer {
    const { runs = [], read } = contexts.getStore() ?? {};
    const entry = { saver: this, threadId, writer: this.#newWriter(threadId) };
    if (!isOfRun(config)) {
      contexts.enterWith({ runs, read: entry });
      return entry.writer;
    }
    // A subgraph saves, and fails, as part of its parent's run.
    const parent = config.configurable?.checkpoint_ns && this.#find(runs, threadId);
    if (parent) return parent;
    contexts.enterWith({ runs: [entry, ...runs], read });
    if (config.durability !== "async") {
      const gate = new Gate(entry.writer);
      registerConfigureHook({ contextVar: gate.name });
      setContextVariable(gate.name, gate);
    }
    return entry.writer;
  }

  /** A save that follows no read, as when checkpoints are copied in, expects nothing. */
  writerFor(config: GraphConfig, threadId: string): Writer {
    const { runs = [], read } = contexts.getStore() ?? {};
    if (!isOfRun(config)) return this.#find([read], threadId) ?? this.#newWriter(threadId);
    const writer = this.#find(runs, threadId);
    if (writer) return writer;
    const advice = "a subclass or a wrapper must call getTuple before it awaits anything";
    throw new Rejected("UNGUARDED_RUN", `this run cannot be made to wait for its saves; ${advice}`);
  }

  forgetRead(): void {
    contexts.enterWith({ runs: contexts.getStore()?.runs ?? [] });
  }

  #find(entries: (Entry | undefined)[], threadId: string): Writer | undefined {
    return entries.find((entry) => entry?.saver === this && entry.threadId === threadId)?.writer;
  }
}

class Gate extends BaseCallbackHandler {
  readonly name: string;
  override awaitHandlers = true;
  override raiseError = true;
  readonly #writer: Writer;

  constructor(writer: Writer) {
    super();
    this.name = `roost-gate-${writer.id}`;
    this.#writer = writer;
  }

  override handleChainStart(): Promise<void> {
    return this.#writer.untilDurable();
  }

  override handleToolStart(): Promise<void> {
    return this.#writer.untilDurable();
  }

  override copy(): this {
    return this;
  }
}
