/** A LangGraph.js checkpointer that gives each thread a database of its own. */

export { interrupt } from "./peek.js";
export type { ThreadStatus } from "./reader.js";
export { RoostSaver, type SaverOptions } from "./saver.js";
