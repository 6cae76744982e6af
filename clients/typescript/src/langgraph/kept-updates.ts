/**
 * Lets an edit that names the thread's latest checkpoint keep the updates of its `Command`s.
 *
 * Until its step ends, an update is only among the checkpoint's pending writes. LangGraph applies
 * those only if the edit names no checkpoint. So the edit's first read stops it, before it has done
 * anything, and it begins again without the name. It is then given what was read, with no pending
 * writes but the updates, so that it takes no task for finished that it otherwise would not.
 */

import type { RunnableConfig } from "@langchain/core/runnables";
import { END } from "@langchain/langgraph";
import { type CheckpointTuple, TASKS } from "@langchain/langgraph-checkpoint";
import { copyOf } from "./copies.js";
import { type EditStep, type Graph, NULL_TASK_ID } from "./private-types.js";

// The edits in these names apply every pending write, or none, whatever their config.
const NOT_NODES = [END, "__copy__", "__input__"];

export class KeptUpdates {
  readonly #graph: Graph;
  #mayStop = false;
  #start: CheckpointTuple | undefined;

  constructor(graph: Graph) {
    this.#graph = graph;
  }

  async during<T>(
    config: RunnableConfig,
    steps: EditStep[],
    edit: (config: RunnableConfig) => Promise<T>,
  ): Promise<T> {
    const { checkpoint_id: id, ...unnamed } = config?.configurable ?? {};
    const { values, asNode } = steps?.[0]?.updates?.[0] ?? {};
    const isOfNode = asNode === undefined ? values != null : !NOT_NODES.includes(asNode);
    this.#mayStop = Boolean(id && !unnamed.checkpoint_ns && isOfNode);
    try {
      return await edit(config);
    } catch (error) {
      if (!this.#start) throw error;
      return edit({ ...config, configurable: unnamed });
    }
  }

  /** Is given each read of the edit, and throws if that must begin again. */
  noteRead(read: CheckpointTuple | undefined, isLatest: boolean): void {
    const mayStop = this.#mayStop;
    this.#mayStop = false;
    if (!mayStop || !isLatest || !read) return;
    const updates = read.pendingWrites?.filter(([task]) => task === NULL_TASK_ID) ?? [];
    const fields = [...new Set(updates.map(([, name]) => name))].filter((name) => {
      const values = updates.filter((it) => it[1] === name).map((it) => it[2]);
      return this.#takes(name, read.checkpoint.channel_values[name], values);
    });
    if (fields.length === 0) return;
    this.#start = { ...read, pendingWrites: updates.filter(([, name]) => fields.includes(name)) };
    throw new Error("RoostSaver begins this edit again, to keep a Command's update");
  }

  /** The first read of an edit that has begun again. */
  takeStart(): CheckpointTuple | undefined {
    const start = this.#start;
    this.#start = undefined;
    return start;
  }

  #takes(name: string, stored: unknown, values: unknown[]): boolean {
    const channel = this.#graph.channels[name];
    // The edit, and not a `goto`, decides what runs next.
    if (!channel || name === TASKS || this.#graph.triggerToNodes[name]) return false;
    // Its value is not at hand.
    if (channel.lc_graph_name === "DeltaChannel") return true;
    try {
      channel.fromCheckpoint(copyOf(stored)).update(copyOf(values));
      return true;
    } catch {
      // Earlier releases stored updates that their channel refuses, and an edit is the way out.
      return false;
    }
  }
}
