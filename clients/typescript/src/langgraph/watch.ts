/**
 * Wraps the methods of LangGraph's graphs through which every run and update goes.
 *
 * LangGraph tells a checkpointer nothing of runs, and has no public hook between a save and what
 * follows it. A graph that never calls a RoostSaver behaves as it does without these wrappers.
 */

import type { RunnableConfig } from "@langchain/core/runnables";
import { AsyncLocalStorageProviderSingleton } from "@langchain/core/singletons";
import { Pregel } from "@langchain/langgraph/pregel";
import { noteEnd, watchAbort } from "./aborts.js";
import { attemptOf } from "./attempts.js";
import loadCommonJs from "./commonjs.cjs";
import { runGuarded } from "./guard.js";
import { KeptUpdates } from "./kept-updates.js";
import type { Graph } from "./private-types.js";
import { Caller, graphOf, RunFailed, updates, withGraph } from "./runs.js";

const watched = new Set<Graph>();

export function watchLangGraph(): void {
  if (watched.size > 0) return;
  watch(Pregel.prototype as unknown as Graph);
  let commonJs: { Pregel: { prototype: Graph } };
  try {
    commonJs = (loadCommonJs as () => typeof commonJs)();
  } catch {
    // Some bundles have no `require`. If one runs another copy all the same, it gets UNGUARDED_RUN.
    return;
  }
  watch(commonJs.Pregel.prototype);
}

function watch(graphs: Graph): void {
  const { _streamIterator: stream, _runLoop: runLoop, bulkUpdateState: update } = graphs;
  // A release that lacks one of them is left alone, so its runs get UNGUARDED_RUN.
  if (watched.has(graphs) || ![stream, runLoop, update].every(Boolean)) return;
  watched.add(graphs);

  const begin = graphs.stream;
  graphs.stream = function (input, options) {
    const work = (): unknown => begin.call(this, input, options);
    if (!isLateTurn(this, options)) return work();
    return AsyncLocalStorageProviderSingleton.getInstance().run(undefined, work);
  };

  graphs._streamIterator = async function* (input, options) {
    const ambient = AsyncLocalStorageProviderSingleton.getRunnableConfig();
    const configs = [options, this.config, ambient];
    const threadId = configs.map((it) => it?.configurable?.thread_id).find((it) => it != null);
    const graph = new Caller("graph", String(threadId), graphOf(options) ?? graphOf(ambient));
    if (graph.isRoot) watchAbort(graph.run, options?.signal);
    const attempt = attemptOf(options) ?? attemptOf(ambient);
    if (!graph.isRoot || attempt?.isAtWork) graph.calledBy = attempt;
    try {
      yield* stream.call(this, input, withGraph(options, graph));
    } catch (error) {
      if (graph.isRoot) noteEnd(graph.run);
      else graph.run.stopIfFailed();
      throw error instanceof RunFailed ? error.cause : error;
    }
  };

  graphs._runLoop = function (params) {
    const [graph, work] = [graphOf(params.loop.config), () => runLoop.call(this, params)];
    return graph ? runGuarded(graph, params.loop, params.runner, work) : work();
  };

  graphs.bulkUpdateState = async function (config, steps) {
    const graph = graphOf(config);
    const caller = new Caller("update", String(config?.configurable?.thread_id), graph);
    const kept = new KeptUpdates(this);
    caller.keptUpdates = kept;
    try {
      const saved = await updates.run({ update: caller, graph }, () =>
        kept.during(config, steps, (it) => update.call(this, it, steps)),
      );
      for (const { send } of caller.unsent.values()) await send();
      return saved;
    } finally {
      caller.isOver = true;
    }
  };
}

/**
 * A timer or a queue that a node began keeps that node's context after its run. LangGraph would take
 * a turn that it begins for that node's subgraph, and save it where no read of the thread looks.
 */
function isLateTurn(graph: Graph, options: RunnableConfig | undefined): boolean {
  const ambient = AsyncLocalStorageProviderSingleton.getRunnableConfig();
  const isLate = graphOf(ambient)?.run.isOver && attemptOf(ambient)?.isAtWork === false;
  const hasOwnConfig = !graphOf(options) && options?.configurable?.thread_id != null;
  return Boolean(isLate && hasOwnConfig && typeof graph.checkpointer === "object");
}
