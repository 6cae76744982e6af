/** Guards what an attempt does through LangChain's callbacks: its tools, and its whole messages. */

import { setImmediate } from "node:timers/promises";
import { BaseCallbackHandler } from "@langchain/core/callbacks/base";
import type { Callbacks } from "@langchain/core/callbacks/manager";
import type { RunnableConfig } from "@langchain/core/runnables";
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

/** Keeps a node from starting a tool once its run has failed or its attempt is given up. */
export class ToolGate extends BaseCallbackHandler {
  readonly name: string;
  override awaitHandlers = true;
  override raiseError = true;
  readonly #run: Run;
  readonly #attempt: Attempt;

  constructor(run: Run, attempt: Attempt) {
    super();
    this.name = `roost-gate-${run.id}`;
    this.#run = run;
    this.#attempt = attempt;
  }

  override async handleToolStart(
    ...[, , , , , metadata]: Parameters<NonNullable<BaseCallbackHandler["handleToolStart"]>>
  ): Promise<void> {
    // A queue that a node began keeps that node's context, and may serve other runs in it.
    const threadId = String(metadata?.thread_id ?? this.#run.threadId);
    if (threadId !== this.#run.threadId) return;
    if (this.#run.isOver) {
      // A node that waited for the queue's previous job must get to end first.
      await setImmediate();
      if (!this.#attempt.isAtWork) return;
    } else {
      this.#run.stopIfFailed();
    }
    this.#attempt.stopIfGivenUp();
  }

  override copy(): this {
    return this;
  }
}
