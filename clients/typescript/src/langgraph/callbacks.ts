/** Guards what an attempt does through LangChain's callbacks: its tools, and its whole messages. */

import { BaseCallbackHandler } from "@langchain/core/callbacks/base";
import type { Callbacks } from "@langchain/core/callbacks/manager";
import type { RunnableConfig } from "@langchain/core/runnables";
import { AsyncLocalStorageProviderSingleton } from "@langchain/core/singletons";
import type { Attempt } from "./attempts.js";
import { MESSAGE_STREAMERS, type MessageStreamer } from "./private-types.js";
import type { Run } from "./runs.js";

/** Adds to `messages` a function that streams each message which the attempt returns. */
export function guardedCallbacks(
  { callbacks = [], configurable }: RunnableConfig,
  gate: ToolGate,
  messages: (() => void)[],
): Callbacks {
  if (Array.isArray(callbacks)) return [...callbacks, gate];
  const guarded = callbacks.copy([gate]);
  for (const streamer of callbacks.inheritableHandlers) {
    if (!MESSAGE_STREAMERS.includes(streamer.name)) continue;
    guarded.removeHandler(streamer);
    guarded.addHandler(holding(streamer as MessageStreamer, configurable?.checkpoint_ns, messages));
  }
  return guarded;
}

/** LangGraph streams a node's messages as it returns, before their save has begun. */
function holding(streamer: MessageStreamer, taskNs: string, held: (() => void)[]): MessageStreamer {
  function handleChainEnd(this: MessageStreamer, ...args: unknown[]): unknown {
    const streamFn: MessageStreamer["streamFn"] = (chunk) => {
      const [, , [, metadata]] = chunk;
      // The nodes of a subgraph inherit this handler.
      if (metadata.langgraph_checkpoint_ns === taskNs) held.push(() => streamer.streamFn(chunk));
      else this.streamFn(chunk);
    };
    return streamer.handleChainEnd.apply(Object.assign(Object.create(this), { streamFn }), args);
  }
  return Object.assign(Object.create(streamer), { handleChainEnd });
}

type ToolCall = [name: string, input: string];

/** Keeps a node from starting a tool once its run has failed or its attempt is given up. */
export class ToolGate extends BaseCallbackHandler {
  readonly name: string;
  override awaitHandlers = true;
  override raiseError = true;
  /** The ids of the runs of its tools that have not ended. */
  readonly atWork = new Set<string>();
  readonly #run: Run;
  readonly #attempt: Attempt;
  /** By the ids of their runs, and those of their tool calls. */
  readonly #tools = new Map<unknown, ToolCall>();

  constructor(run: Run, attempt: Attempt) {
    super();
    this.name = `roost-gate-${run.id}`;
    this.#run = run;
    this.#attempt = attempt;
  }

  /** The attempt's tool whose code is running, if any. */
  get currentTool(): ToolCall | undefined {
    const { callbacks, metadata } = Object(AsyncLocalStorageProviderSingleton.getRunnableConfig());
    return (
      this.#tools.get(callbacks?.getParentRunId?.()) ?? this.#tools.get(metadata?.lc_tool_call_id)
    );
  }

  override async handleToolStart(
    ...[, input, runId, , , metadata, name = "", callId]: Parameters<
      NonNullable<BaseCallbackHandler["handleToolStart"]>
    >
  ): Promise<void> {
    for (const id of [runId, callId ?? runId]) this.#tools.set(id, [name, input]);
    this.atWork.add(runId);
    // A queue that a node began keeps that node's context, and may serve other runs in it.
    const threadId = String(metadata?.thread_id ?? this.#run.threadId);
    if (threadId !== this.#run.threadId) return;
    await this.#attempt.stopUnlessRunner();
    this.#attempt.stopIfGivenUp();
  }

  override handleToolEnd(_: unknown, runId: string): void {
    this.atWork.delete(runId);
  }

  override handleToolError(_: unknown, runId: string): void {
    this.atWork.delete(runId);
  }

  override copy(): this {
    return this;
  }
}
