/**
 * Applies a `Command`'s update once, and stores the values as a revision of the same checkpoint.
 *
 * A new checkpoint would rename the step's tasks and questions. Pending writes, which is how
 * LangGraph stores an update, are applied again at each read, and left out by some edits.
 */

import type { RunnableConfig } from "@langchain/core/runnables";
import {
  type BaseCheckpointSaver,
  type ChannelVersions,
  type Checkpoint,
  type CheckpointMetadata,
  copyCheckpoint,
  DeltaSnapshot,
  maxChannelVersion,
  type PendingWrite,
} from "@langchain/langgraph-checkpoint";
import { type Channel, isDelta, RESUME } from "./private-types.js";
import type { Row } from "./rows.js";
import type { Caller } from "./runs.js";

type Saver = Pick<BaseCheckpointSaver, "put" | "putWrites">;

export class Revision {
  readonly #checkpoint: Checkpoint;
  readonly #versions: ChannelVersions = {};
  readonly #version: number;

  constructor(checkpoint: Checkpoint, saver: Pick<BaseCheckpointSaver, "getNextVersion">) {
    const versions = Object.values(checkpoint.channel_versions);
    this.#checkpoint = checkpoint;
    this.#version = saver.getNextVersion(maxChannelVersion(0, ...versions) as number);
  }

  /** Changes the channel and the checkpoint, or throws if the channel refuses its writes. */
  apply(name: string, channel: Channel, writes: readonly PendingWrite[]): void {
    if (!channel.update(writes.filter(([it]) => it === name).map(([, value]) => value))) return;
    if (channel.lc_graph_name === "UntrackedValue") return;
    const value = isDelta(channel) ? new DeltaSnapshot(channel.get()) : channel.checkpoint();
    this.#checkpoint.channel_values[name] = value;
    this.#checkpoint.channel_versions[name] = this.#versions[name] = this.#version;
  }

  /** Gives what saves the rows and the values, as they now are, in one transaction. */
  saver(
    saver: Saver,
    caller: Caller,
    at: {
      config: RunnableConfig;
      parent: RunnableConfig | undefined;
      metadata: CheckpointMetadata;
      /** It has the update of a new answer. */
      isAnswer?: boolean;
    },
    rows: [string, Row][],
  ): () => Promise<void> {
    const checkpoint = copyCheckpoint(this.#checkpoint);
    const checkpoint_id = at.parent?.configurable?.checkpoint_id;
    const configurable = { ...at.config.configurable, checkpoint_id };
    return async () => {
      // The checkpoint's save ends this.
      caller.revising = { isAnswer: at.isAnswer ?? false };
      for (const [key, row] of rows) await saver.putWrites(at.config, [[RESUME, row]], key);
      await saver.put({ ...at.config, configurable }, checkpoint, at.metadata, this.#versions);
    };
  }
}
