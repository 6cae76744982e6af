/** The private parts of LangGraph that the saver relies on. */

import type { BaseCallbackHandler } from "@langchain/core/callbacks/base";
import type { RunnableConfig } from "@langchain/core/runnables";
import type {
  BaseCheckpointSaver,
  ChannelVersions,
  Checkpoint,
  CheckpointMetadata,
  CheckpointPendingWrite,
  PendingWrite,
} from "@langchain/langgraph-checkpoint";

export const NULL_TASK_ID = "00000000-0000-0000-0000-000000000000";
export const RESUME = "__resume__";

/** Whether a write to this channel shows that its task has finished. */
export function isResult(channel: string): boolean {
  return !["__error__", "__error_source_node__", "__interrupt__", RESUME].includes(channel);
}

export function isDelta(channel: Channel | undefined): boolean {
  return channel?.lc_graph_name === "DeltaChannel";
}

/** A node, a `task` or an error handler, ready to run. */
export interface Task {
  id: string;
  name: string;
  input: unknown;
  path?: unknown[];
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

export interface Channel {
  lc_graph_name: string;
  /** Gives one of the same kind, which is empty if nothing was stored. */
  fromCheckpoint(stored?: unknown): Channel;
  update(values: unknown[]): unknown;
  isAvailable(): boolean;
  get(): unknown;
  checkpoint(): unknown;
  /** Only a `DeltaChannel` has this. */
  replayWrites?(writes: CheckpointPendingWrite[]): void;
}

/** One call of a graph or a subgraph, after its read. */
export interface Loop {
  input: unknown;
  config: RunnableConfig;
  durability: string;
  manager?: { handlers: { name: string }[] };
  isNested: boolean;
  interruptBefore: string[] | "*" | undefined;
  interruptAfter: string[] | "*" | undefined;
  /** Whether it began from a checkpoint that is not the latest. */
  addressed: boolean;
  addressedCheckpointSuperseded: boolean;
  checkpointer?: BaseCheckpointSaver;
  checkpoint: Checkpoint;
  /** The next checkpoint stores the channels whose versions differ from these. */
  checkpointPreviousVersions: ChannelVersions;
  checkpointMetadata: CheckpointMetadata;
  checkpointConfig: RunnableConfig;
  prevCheckpointConfig: RunnableConfig | undefined;
  checkpointPendingWrites: CheckpointPendingWrite[];
  channels: Record<string, Channel>;
  nodes: Record<string, { triggers: string[] }>;
  outputKeys: string | string[];
  status: string;
  step: number;
  /** False in a replay, where a task that has finished runs again. */
  skipDoneTasks: boolean;
  tasks: Record<string, Task>;
  stream: { modes: Set<string>; push(chunk: unknown): void };
  /** Set only if the graph saves nothing until it ends. */
  _exitDeltaWrites: unknown;
  /** The next checkpoint stores these whole. */
  _deltaChannelsForcedSnapshot: Set<string>;
  _hasPersistedParent: boolean;
  /** False if it has no saver, or was told which checkpoint to read. */
  _loadedLatest: boolean;
  _checkpointerPutAfterPrevious(save: {
    config: RunnableConfig;
    checkpoint: Checkpoint;
    metadata: CheckpointMetadata;
    newVersions: ChannelVersions;
  }): void;
  /** Ends a step whose tasks have all finished, and prepares the next. */
  tick(options: unknown): Promise<boolean>;
  _emit(chunks: [mode: string, payload: unknown][]): void;
  _refuseUnmatchedResume(resume: unknown): void;
  /** Takes the input. */
  _first(inputKeys: unknown): Promise<void>;
  finishAndHandleError(error: unknown): unknown;
  /** Is given each save as it begins. */
  _trackCheckpointerPromise(save: Promise<unknown>): void;
  putWrites(taskId: string, writes: PendingWrite[], isCached?: boolean): void;
  /** Streams a task's writes, once their save has begun. */
  _outputWrites(taskId: string, writes: PendingWrite[], isCached?: boolean): void;
  /** Prepares a `task` that a node has called. */
  acceptPush(caller: Task, slot: number, call: unknown): Promise<Task | undefined>;
  scheduleErrorHandler(...args: unknown[]): Task | undefined;
}

export const LOOP_FIELDS: readonly (keyof Loop)[] = [
  "addressed",
  "addressedCheckpointSuperseded",
  "channels",
  "checkpoint",
  "checkpointConfig",
  "checkpointMetadata",
  "checkpointPendingWrites",
  "checkpointPreviousVersions",
  "durability",
  "finishAndHandleError",
  "interruptAfter",
  "interruptBefore",
  "isNested",
  "prevCheckpointConfig",
  "putWrites",
  "stream",
  "tasks",
  "nodes",
  "skipDoneTasks",
  "status",
  "step",
  "tick",
  "_checkpointerPutAfterPrevious",
  "_deltaChannelsForcedSnapshot",
  "_exitDeltaWrites",
  "_first",
  "_hasPersistedParent",
  "_loadedLatest",
  "_outputWrites",
  "_refuseUnmatchedResume",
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

/** Those of the handlers that serve `streamEvents` and `streamLog`. */
export const EVENT_STREAMERS = ["event_stream_tracer", "log_stream_tracer"];

export interface MessageStreamer extends BaseCallbackHandler {
  streamFn(chunk: [unknown, string, [unknown, { langgraph_checkpoint_ns?: string }]]): void;
  handleChainEnd(...args: unknown[]): unknown;
}

export interface StepOptions {
  timeout?: number | undefined;
}

export interface Runner {
  /** The errors of tasks that do not fail the step. */
  handledExceptions: WeakSet<object>;
  /** Runs one step's tasks. Their timeouts begin here. */
  tick(options: StepOptions): Promise<void>;
}

/** A `ToolNode`. It gives the same config to all the calls of one message. */
export interface Tools {
  runTool(call: object, config: RunnableConfig, state: unknown): Promise<unknown>;
}

export interface UpdateStep {
  updates: { values?: unknown; asNode?: string }[];
}

export interface Graph {
  config?: RunnableConfig;
  /** It has each node's routers. A graph that is not built of nodes and edges has none. */
  builder?: { branches: Record<string, unknown> };
  checkpointer?: BaseCheckpointSaver | boolean;
  stream(input: unknown, options?: RunnableConfig): unknown;
  /** Every kind of call of a graph comes here, before its read. */
  _streamIterator(input: unknown, options?: RunnableConfig): AsyncGenerator<unknown>;
  _runLoop(params: { loop: Loop; runner: Runner }): Promise<void>;
  bulkUpdateState(config: RunnableConfig, steps: UpdateStep[]): Promise<RunnableConfig>;
  channels: Loop["channels"];
  nodes: Loop["nodes"];
}
