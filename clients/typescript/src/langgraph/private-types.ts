/** The private parts of LangGraph that the saver relies on. */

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
  /** Each attempt is one call of `invoke`. */
  proc: { invoke(input: unknown, config: RunnableConfig): Promise<unknown> };
}

/** One call of a graph or a subgraph, after its read. */
export interface Loop {
  input: unknown;
  config: RunnableConfig & { durability?: string };
  durability: string;
  checkpointer?: BaseCheckpointSaver;
  checkpoint: { id: string };
  checkpointMetadata: CheckpointMetadata;
  checkpointConfig: RunnableConfig;
  checkpointPendingWrites: CheckpointPendingWrite[];
  deltaChannels: Record<string, unknown>;
  tasks: Record<string, Task>;
  stream: { modes: Set<string>; push(chunk: unknown): void };
  _hasPersistedParent: boolean;
  /** False if it has no saver, or was told which checkpoint to read. */
  _loadedLatest: boolean;
  _pendingInterruptIds(): Set<string>;
  /** Is given each save as it begins. */
  _trackCheckpointerPromise(save: Promise<unknown>): void;
  /** Prepares a `task` that a node has called. */
  acceptPush(...args: unknown[]): Promise<Task | undefined>;
  scheduleErrorHandler(...args: unknown[]): Task | undefined;
}

export const LOOP_FIELDS: readonly (keyof Loop)[] = [
  "checkpoint",
  "checkpointConfig",
  "checkpointMetadata",
  "checkpointPendingWrites",
  "deltaChannels",
  "durability",
  "stream",
  "tasks",
  "_hasPersistedParent",
  "_loadedLatest",
  "_pendingInterruptIds",
  "_trackCheckpointerPromise",
  "acceptPush",
  "scheduleErrorHandler",
];

export interface Runner {
  /** Runs one step's tasks. Their timeouts begin here. */
  tick(options: unknown): Promise<void>;
}

export interface Graph {
  config?: RunnableConfig;
  /** Every kind of call of a graph comes here, before its read. */
  _streamIterator(input: unknown, options?: RunnableConfig): AsyncGenerator<unknown>;
  _runLoop(params: { loop: Loop; runner: Runner }): Promise<void>;
  bulkUpdateState(config: RunnableConfig, steps: unknown): Promise<RunnableConfig>;
}
