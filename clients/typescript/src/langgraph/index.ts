/** A LangGraph.js checkpointer that gives each thread a database of its own. */

export { RoostSaver, type SaverOptions } from "./saver.js";
