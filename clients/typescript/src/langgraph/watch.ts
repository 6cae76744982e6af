/**
 * Wraps the methods of LangGraph's graphs through which every run and update goes.
 *
 * LangGraph tells a checkpointer nothing of runs, and has no public hook between a save and what
 * follows it. A graph that never calls a RoostSaver behaves as it does without these wrappers.
 */

import { AsyncLocalStorage } from "node:async_hooks";
import type { RunnableConfig } from "@langchain/core/runnables";
import { AsyncLocalStorageProviderSingleton } from "@langchain/core/singletons";
import { isCommand, START } from "@langchain/langgraph";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { Pregel } from "@langchain/langgraph/pregel";
import { noteEnd, watchAbort } from "./aborts.js";
import { attemptOf } from "./attempts.js";
import { currentOrigin, type Origin } from "./branches.js";
import type { Callee, Slot } from "./calls.js";
import loadCommonJs from "./commonjs.cjs";
import { runGuarded } from "./guard.js";
import { fieldsLeftToResults } from "./in-place.js";
import type { Graph, Tools } from "./private-types.js";
import { Caller, graphOf, RECOVERY, RunFailed, updates, withGraph } from "./runs.js";

const watched = new Set<Graph>();
// A graph begins in a stream's callback, whose stack no longer shows who has called it.
const calledFrom = new AsyncLocalStorage<Origin>();

export function watchLangGraph(): void {
  if (watched.size > 0) return;
  watch(Pregel.prototype as unknown as Graph, ToolNode.prototype as unknown as Tools);
  let commonJs: { Pregel: { prototype: Graph }; ToolNode: { prototype: Tools } };
  try {
    commonJs = (loadCommonJs as () => typeof commonJs)();
  } catch {
    // Some bundles have no `require`. If one runs another copy all the same, it gets UNGUARDED_RUN.
    return;
  }
  watch(commonJs.Pregel.prototype, commonJs.ToolNode.prototype);
}

function watch(graphs: Graph, tools: Tools): void {
  const { _streamIterator: stream, _runLoop: runLoop, bulkUpdateState: update } = graphs;
  // A release that lacks one of them is left alone, so its runs get UNGUARDED_RUN.
  if (watched.has(graphs) || ![stream, runLoop, update].every(Boolean)) return;
  watched.add(graphs);

  const { runTool } = tools;
  tools.runTool = function (call, config, state) {
    const work = (): Promise<unknown> => runTool.call(this, call, config, state);
    return attemptOf(config)?.callsTool?.(call, config, work) ?? work();
  };

  const begin = graphs.stream;
  graphs.stream = function (input, options) {
    const work = (): unknown => begin.call(this, input, options);
    const ambient = AsyncLocalStorageProviderSingleton.getRunnableConfig();
    const isCalled = attemptOf(options) ?? attemptOf(ambient);
    if (!isLateTurn(this, options))
      return isCalled ? calledFrom.run(currentOrigin(), work) : work();
    return AsyncLocalStorageProviderSingleton.getInstance().run(undefined, work);
  };

  graphs._streamIterator = async function* (input, options) {
    const ambient = AsyncLocalStorageProviderSingleton.getRunnableConfig();
    const configs = [options, this.config, ambient];
    const threadId = configs.map((it) => it?.configurable?.thread_id).find((it) => it != null);
    const parent = graphOf(options) ?? graphOf(ambient);
    const graph = new Caller("graph", String(threadId), parent, this.channels);
    if (graph.isRoot) watchAbort(graph.run, options?.signal);
    graph.hasPlainStart = this.builder !== undefined && !this.builder.branches[START];
    graph.run.hasCommand ||= graph.isRoot && isCommand(input);
    graph.run.isRecovery ||= !parent && input == null && !!options?.configurable?.[RECOVERY];
    const attempt = attemptOf(options) ?? attemptOf(ambient);
    if (!graph.isRoot || attempt?.isAtWork) graph.calledBy = attempt;
    graph.run.hasNoLeave ||= graph.run.isRecovery || !!(graph.calledBy && parent?.run.hasNoLeave);
    if (!graph.isRoot) {
      attempt?.subgraphs.push(
        new Promise((resolve) => {
          graph.noteEnded = resolve;
        }),
      );
    }
    let slots: Slot[] = [];
    try {
      const nodes = Object.keys(this.nodes).filter((it) => it !== START);
      const names = graph.isRoot ? nodes.map((it) => `${it} in thread ${threadId}`) : nodes;
      slots = graph.calledBy?.callsGraph(options, names, input, calleeOf(this, options)) ?? [];
      graph.slot = slots[0];
      if (!graph.isRoot) graph.inside = [...(parent?.inside ?? []), ...slots];
      yield* stream.call(
        this,
        input,
        withGraph(slots[0] ? inSlot(options, slots[0]) : options, graph),
      );
    } catch (error) {
      if (graph.isRoot) await graph.run.end().then(() => noteEnd(graph.run));
      else graph.run.stopIfFailed();
      throw error instanceof RunFailed ? error.cause : error;
    } finally {
      if (slots[0]) slots[0].isBusy = false;
      graph.noteEnded();
    }
  };

  graphs._runLoop = function (params) {
    const [graph, work] = [graphOf(params.loop.config), () => runLoop.call(this, params)];
    return graph
      ? runGuarded(graph, params.loop, params.runner, work).finally(graph.noteEnded)
      : work();
  };

  graphs.bulkUpdateState = async function (config, steps) {
    const graph = graphOf(config);
    const threadId = String(config?.configurable?.thread_id);
    const caller = new Caller("update", threadId, graph, this.channels);
    caller.keepsResultsIn = fieldsLeftToResults(this, config, steps[0]);
    try {
      const edit = (): Promise<RunnableConfig> => update.call(this, config, steps);
      const saved = await updates.run({ update: caller, graph }, edit);
      for (const { send } of caller.unsent.values()) await send();
      return saved;
    } finally {
      caller.isOver = true;
    }
  };
}

function calleeOf(graph: Graph, options: RunnableConfig | undefined): Callee {
  const given = Object.entries({ ...graph.config?.configurable, ...options?.configurable });
  const own = given.filter(([key]) => !/^(__|checkpoint_)/.test(key));
  const settings = [Object.fromEntries(own), Object(options).context];
  return { ...(calledFrom.getStore() ?? currentOrigin()), func: graph.builder ?? graph, settings };
}

/** LangGraph takes a subgraph's number from its caller's scratchpad, which parallel calls share. */
function inSlot(options: RunnableConfig | undefined, { number, takers }: Slot): RunnableConfig {
  const own = { __pregel_scratchpad: { subgraphCounter: number } };
  const resuming = takers > 1 && { __pregel_resuming: true };
  return { ...options, configurable: { ...options?.configurable, ...own, ...resuming } };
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
