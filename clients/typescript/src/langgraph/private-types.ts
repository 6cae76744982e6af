/** The private parts of LangGraph that the saver relies on. */

import type { BaseCallbackHandler } from "@langchain/core/callbacks/base";
import type { RunnableConfig } from "@langchain/core/runnables";
import type {
  BaseCheckpointSaver,
  CheckpointMetadata,
  CheckpointPendingWrite,
  PendingWrite,
} from "@langchain/langgraph-checkpoint";

export const NULL_TASK_ID = "00000000-0000-0000-0000-000000000000";
export const RESUME = "__resume__";

/** A node, a `task` or an error handler, ready to run. */
export interface Task {
  id: string;
  writes: PendingWrite[];
  config: RunnableConfig;
  timeout?: { runTimeout?: number; idleTimeout?: number } | undefined;
  /** Each attempt is one call of `invoke`. */
  proc: Proc;
}

export interface Proc {
  invoke(input: unknown, config: RunnableConfig): Promise<unknown>;
  /** In a sequence: the node's own code, which the writing of its result follows. */
  first?: Proc;
}

interface Channel {
  lc_graph_name: string;
  /** Gives one of the same kind, which is empty if nothing was stored. */
  fromCheckpoint(stored?: unknown): Channel;
  update(values: unknown[]): unknown;
  get(): unknown;
}

/** One call of a graph or a subgraph, after its read. */
export interface Loop {
  input: unknown;
  config: RunnableConfig;
  durability: string;
  isNested: boolean;
  /** Whether it began from a checkpoint that is not the latest. */
  addressedCheckpointSuperseded: boolean;
  checkpointer?: BaseCheckpointSaver;
  checkpoint: { id: string };
  checkpointMetadata: CheckpointMetadata;
  checkpointConfig: RunnableConfig;
  prevCheckpointConfig: RunnableConfig | undefined;
  checkpointPendingWrites: CheckpointPendingWrite[];
  channels: Record<string, Channel>;
  deltaChannels: Record<string, unknown>;
  tasks: Record<string, Task>;
  stream: { modes: Set<string>; push(chunk: unknown): void };
  /** Set only if the graph saves nothing until it ends. */
  _exitDeltaWrites: unknown;
  _hasPersistedParent: boolean;
  /** False if it has no saver, or was told which checkpoint to read. */
  _loadedLatest: boolean;
  _pendingInterruptIds(): Set<string>;
  /** Takes the input. Once the channels have a `Command`'s updates, it calls one of the next two. */
  _first(inputKeys: unknown): Promise<void>;
  _putCheckpoint(...args: unknown[]): unknown;
  _emitValuesWithCheckpointMeta(...args: unknown[]): unknown;
  finishAndHandleError(error: unknown): unknown;
  /** Is given each save as it begins. */
  _trackCheckpointerPromise(save: Promise<unknown>): void;
  putWrites(taskId: string, writes: PendingWrite[], isCached?: boolean): void;
  /** Streams a task's writes, once their save has begun. */
  _outputWrites(taskId: string, writes: PendingWrite[], isCached?: boolean): void;
  /** Prepares a `task` that a node has called. */
  acceptPush(caller: Task, ...args: unknown[]): Promise<Task | undefined>;
  scheduleErrorHandler(...args: unknown[]): Task | undefined;
}

export const LOOP_FIELDS: readonly (keyof Loop)[] = [
  "addressedCheckpointSuperseded",
  "channels",
  "checkpoint",
  "checkpointConfig",
  "checkpointMetadata",
  "checkpointPendingWrites",
  "deltaChannels",
  "durability",
  "finishAndHandleError",
  "isNested",
  "prevCheckpointConfig",
  "putWrites",
  "stream",
  "tasks",
  "_emitValuesWithCheckpointMeta",
  "_exitDeltaWrites",
  "_first",
  "_hasPersistedParent",
  "_loadedLatest",
  "_outputWrites",
  "_pendingInterruptIds",
  "_putCheckpoint",
  "_trackCheckpointerPromise",
  "acceptPush",
  "scheduleErrorHandler",
];

/** What can end a step: its caller, its timeout, and either of those or a task's error. */
export type StepSignals = Partial<
  Record<"externalAbortSignal" | "timeoutAbortSignal" | "composedAbortSignal", AbortSignal>
>;

/** The names of the callback handlers that serve the stream mode `"messages"`. */
export const MESSAGE_STREAMERS = ["StreamMessagesHandler", "StreamProtocolMessagesHandler"];

export interface MessageStreamer extends BaseCallbackHandler {
  streamFn(chunk: [unknown, string, [unknown, { langgraph_checkpoint_ns?: string }]]): void;
  handleChainEnd(...args: unknown[]): unknown;
}

export interface Runner {
  /** The errors of tasks that do not fail the step. */
  handledExceptions: WeakSet<object>;
  /** Runs one step's tasks. Their timeouts begin here. */
  tick(options: unknown): Promise<void>;
}

export interface Graph {
  config?: RunnableConfig;
  checkpointer?: BaseCheckpointSaver | boolean;
  stream(input: unknown, options?: RunnableConfig): unknown;
  /** Every kind of call of a graph comes here, before its read. */
  _streamIterator(input: unknown, options?: RunnableConfig): AsyncGenerator<unknown>;
  _runLoop(params: { loop: Loop; runner: Runner }): Promise<void>;
  bulkUpdateState(config: RunnableConfig, steps: EditStep[]): Promise<RunnableConfig>;
  channels: Loop["channels"];
  triggerToNodes: Record<string, string[]>;
}

export interface EditStep {
  updates: { values?: unknown; asNode?: string }[];
}
