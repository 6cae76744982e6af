/**
 * Makes one call of a graph or a subgraph wait for its saves.
 *
 * Whatever `durability` its caller chose:
 *
 * 1. No node starts until every save that its graph has begun is durable, and each step is saved.
 *    The exceptions are the nodes that have no side effects, and nothing leaves the run ahead of
 *    those. No wait counts in a node's timeout.
 * 2. A task's result reaches its caller, and state reaches a stream, only once it is durable.
 * 3. A graph begins with a save: its input, its `Command`, or else an empty write. That is refused
 *    if another run is under way, or if what the graph has read is not current.
 * 4. Once a save has failed, no node or tool starts, no state is streamed, and the root throws that
 *    error.
 * 5. No node, task or tool starts for an attempt that has been given up.
 * 6. A graph ends only after its saves, and a run only after it has released the lease.
 *
 * It sees each save as LangGraph begins it, so it also covers the time that a subclass or a wrapper
 * of the saver holds one back.
 */

import { setImmediate } from "node:timers/promises";
import type { RunnableConfig } from "@langchain/core/runnables";
import { isCommand, isGraphInterrupt, START } from "@langchain/langgraph";
import { ERROR, INTERRUPT } from "@langchain/langgraph-checkpoint";
import { noteEnd } from "./aborts.js";
import { Abandoned, ATTEMPT, Attempt, countAsWorkOf, unhurried } from "./attempts.js";
import { currentOrigin } from "./branches.js";
import { guardedCallbacks, ToolGate } from "./callbacks.js";
import { Calls, type Slot } from "./calls.js";
import { Commands } from "./commands.js";
import { copyOf } from "./copies.js";
import { Given } from "./given.js";
import { EditsInPlace } from "./in-place.js";
import {
  EVENT_STREAMERS,
  isResult,
  LOOP_FIELDS,
  type Loop,
  NULL_TASK_ID,
  RESUME,
  type Runner,
  type Task,
} from "./private-types.js";
import { Questions } from "./questions.js";
import { branchForReplay, resumeOnlyThisCall } from "./resuming.js";
import { type Caller, type Run, unguarded } from "./runs.js";
import { Clock, STEP_WAITS_MS, takeOverTimeout, withStepTimeout } from "./timeouts.js";
import { toolCaller } from "./tools.js";

// A graph has at most this many saves under way as a node starts.
const MOST_SAVES_AHEAD = 128;

export async function runGuarded(
  graph: Caller,
  loop: Loop,
  runner: Runner,
  runLoop: () => Promise<void>,
): Promise<void> {
  const { run, calledBy } = graph;
  graph.hasBegun = true;
  const guard = graph.usesRoost ? new Guard(graph, loop, runner) : undefined;
  if (!guard && calledBy) countAsWorkOf(calledBy, loop, runner, new Questions(loop, undefined));
  const tick = runner.tick.bind(runner);
  runner.tick = async (options) => {
    const clock = await guard?.beforeStep();
    // A graph that has no saver of its own stops too, if a subgraph's has failed.
    run.stopIfFailed();
    calledBy?.stopIfGivenUp();
    return clock ? withStepTimeout(loop, clock, options, tick) : tick(options);
  };
  // A subgraph's nodes may have side effects, though the node that calls it has none.
  if (calledBy?.ahead) await calledBy.untimed(calledBy.ahead);
  await guard?.beforeInput();
  await runLoop().finally(async () => {
    await guard?.untilSettled();
    if (graph.isRoot) {
      await run.end();
      noteEnd(run);
    }
    if (run.failure) throw run.failure.error;
  });
  if (graph.isRoot && run.complaint) throw run.complaint;
}

class Guard {
  readonly #graph: Caller;
  readonly #run: Run;
  readonly #loop: Loop;
  readonly #runner: Runner;
  readonly #calledBy: Attempt | undefined;
  readonly #commands: Commands;
  readonly #questions: Questions;
  /** Each task's latest attempt, and the functions that stream the messages which it returned. */
  readonly #latest = new WeakMap<
    Task,
    { attempt: Attempt; gate: ToolGate; messages: (() => void)[]; tasks: Promise<unknown>[] }
  >();
  /** Resolves once the saves so far have ended, and the chunks so far have been streamed. */
  #settled: Promise<unknown> = Promise.resolve();
  /** The same as the step began, if it has gone ahead. What its nodes stream is added. */
  #ahead: Promise<unknown> | undefined;
  #hasSaved = false;
  #tasksAtWork = 0;
  #stepClock = new Clock();
  #edits: EditsInPlace | undefined;

  constructor(graph: Caller, loop: Loop, runner: Runner) {
    if (!LOOP_FIELDS.every((field) => field in loop)) {
      throw unguarded("roost-client does not support this release of @langchain/langgraph");
    }
    this.#graph = graph;
    this.#run = graph.run;
    this.#loop = loop;
    this.#runner = runner;
    this.#calledBy = graph.calledBy;
    this.#commands = new Commands(loop, graph);
    this.#questions = new Questions(loop, this.#commands, graph.questionKey);
    // Otherwise there might be no save for a node to wait for, or a wait for each.
    loop.durability = "async";
    loop._exitDeltaWrites = undefined;
    const hasEvents = loop.manager?.handlers.some(({ name }) => EVENT_STREAMERS.includes(name));
    // Only the outermost graph's own stream can be held back, and none of events.
    if (loop.isNested || !graph.isRoot || hasEvents) graph.noSideEffects = [];
    this.#watchSaves();
    this.#holdChunks();
    this.#watchLateTasks();
    this.#watchEnd();
  }

  async beforeInput(): Promise<void> {
    const loop = this.#loop;
    await this.#reading(resumeOnlyThisCall(loop, this.#graph.savedFor));
    branchForReplay(loop);
    // The namespace of a subgraph that remembers its earlier calls has no task's id.
    const isOfOneCall = loop.config.configurable?.checkpoint_ns?.includes(":");
    if (isOfOneCall && loop._hasPersistedParent && loop._loadedLatest) {
      this.#calledBy?.noteSavedBefore(this.#graph.slot);
    }
    const takeInput = loop._first.bind(loop);
    loop._first = async (keys) => {
      // Otherwise its input would be saved, perhaps after its run and in the way of the next.
      await this.#questions.saved;
      this.#calledBy?.stopIfGivenUp();
      const resumedFrom = loop._hasPersistedParent && loop.checkpoint.id;
      // With no input or a `Command`, the node that calls it gives its own leave.
      const hasInput = loop.input != null && !isCommand(loop.input);
      if (isCommand(loop.input)) await this.#commands.take(loop.input, () => takeInput(keys));
      else await takeInput(keys);
      const isHeld = this.#run.isRecovery || (hasInput && this.#waitsForCallersLeave());
      if (isHeld && loop.checkpoint.id === resumedFrom) this.#commands.stopAtBreakpoint();
      await this.#reading(this.#questions.begin());
    };
  }

  /** A step in which a task has saved anything is already past its breakpoint. */
  #waitsForCallersLeave(): boolean {
    const { isNested, _loadedLatest, checkpointPendingWrites: writes } = this.#loop;
    const hasBegun = writes.some(([task, it]) => task !== NULL_TASK_ID && it !== RESUME);
    return this.#run.hasNoLeave && isNested && _loadedLatest && !hasBegun;
  }

  /** Gives the step's clock. */
  async beforeStep(): Promise<Clock> {
    const tasks = Object.values(this.#loop.tasks);
    this.#graph.calls.clear();
    for (const task of tasks) this.#prepare(task);
    this.#claim();
    const isHarmless = ({ name }: Task): boolean =>
      this.#graph.noSideEffects.includes(name) || (name === START && this.#graph.hasPlainStart);
    if (this.#run.saves.size < MOST_SAVES_AHEAD && tasks.every(isHarmless)) {
      this.#ahead = Promise.all([this.#ahead, this.#settled]);
    } else {
      await this.#untilSaved();
    }
    this.#edits = new EditsInPlace(this.#loop);
    this.#stepClock = new Clock(STEP_WAITS_MS);
    return this.#stepClock;
  }

  async untilSettled(): Promise<void> {
    await this.#untilSaved();
    if (this.#hasSaved || !this.#loop.checkpointer) return;
    // It has failed on what may be a stale read. This one is not, and is compared with that.
    this.#graph.isOver = true;
    await this.#reading(this.#loop.checkpointer.getTuple(this.#loop.checkpointConfig));
  }

  async #untilSaved(): Promise<void> {
    this.#graph.outbox.hurry();
    await Promise.all([this.#ahead, this.#settled]);
    this.#ahead = undefined;
  }

  /** Confirms its read with an empty write, if it has made no other save. */
  #claim(): void {
    const { checkpointer, checkpointConfig, _hasPersistedParent } = this.#loop;
    if (!checkpointer || !_hasPersistedParent || this.#hasSaved) return;
    const save = (): Promise<void> => checkpointer.putWrites(checkpointConfig, [], NULL_TASK_ID);
    this.#loop._trackCheckpointerPromise(this.#graph.outbox.inOrder(NULL_TASK_ID, save));
  }

  /** For a read before the input, which fails the run as the graph's first one would. */
  #reading(read: Promise<unknown>): Promise<unknown> {
    const ended = read.catch((error: unknown) => {
      this.#run.failure ??= { error };
    });
    return this.#calledBy?.untimed(ended) ?? ended;
  }

  #watchSaves(): void {
    const [loop, run] = [this.#loop, this.#run];
    const track = loop._trackCheckpointerPromise.bind(loop);
    loop._trackCheckpointerPromise = (save) => {
      track(save);
      const ended: Promise<void> = save
        .catch((error: unknown) => {
          run.failure ??= { error };
        })
        .then(() => void run.saves.delete(ended));
      run.saves.set(ended, loop.config.configurable?.checkpoint_ns ?? "");
      this.#settled = this.#settled.then(() => ended);
      this.#calledBy?.untimed(ended);
      this.#hasSaved = true;
    };
    const [{ checkpointer }, { outbox }, put] = [loop, this.#graph, loop.putWrites.bind(loop)];
    if (!checkpointer) return;
    loop._checkpointerPutAfterPrevious = ({ config, checkpoint, metadata, newVersions }) => {
      const save = (): Promise<unknown> =>
        checkpointer.put(config, checkpoint, metadata, newVersions);
      loop._trackCheckpointerPromise(outbox.inOrder(checkpoint.id, save));
    };
    const putWrites = (...args: Parameters<typeof checkpointer.putWrites>): Promise<unknown> =>
      outbox.inOrder(args[2], () => checkpointer.putWrites(...args));
    loop.putWrites = (taskId, writes, isCached) => {
      if (loop.tasks[taskId] && writes.some(([it]) => isResult(it))) this.#edits?.save(taskId);
      try {
        Object.assign(loop, { checkpointer: { putWrites } });
        put(taskId, [...writes], isCached);
      } finally {
        Object.assign(loop, { checkpointer });
      }
    };
    const tick = loop.tick.bind(loop);
    loop.tick = async (options) => {
      const tasks = Object.values(loop.tasks);
      if (tasks.length > 0 && tasks.every((it) => it.writes.length > 0)) {
        (this.#edits ?? new EditsInPlace(loop)).finish();
        this.#edits = undefined;
      }
      return tick(options);
    };
  }

  #holdChunks(): void {
    const loop = this.#loop;
    const [{ stream }, output] = [loop, loop._outputWrites.bind(loop)];
    const show = stream.push.bind(stream);
    if (this.#graph.noSideEffects.length > 0) {
      // A model's output and custom chunks come straight here.
      stream.push = (chunk) => {
        if (!this.#ahead) return show(chunk);
        this.#ahead = this.#ahead.then(() => this.#run.failure ?? show(chunk));
      };
    }
    const hold = (send: () => void): void => {
      this.#claim();
      this.#settled = this.#settled.then(async () => {
        // Whoever is shown the run's last question must be able to answer it at once.
        if (this.#graph.isRoot && this.#run.isEnding) await this.#run.end();
        if (!this.#run.failure) send();
      });
    };
    const push = (chunk: unknown): void => hold(() => show(withoutRun(chunk)));
    loop.stream = { modes: stream.modes, push };
    loop._outputWrites = (taskId, writes, isCached) => {
      const task = loop.tasks[taskId];
      if (task && !writes.some(([channel]) => channel === ERROR || channel === INTERRUPT)) {
        this.#latest.get(task)?.messages.splice(0).forEach(hold);
      }
      output(taskId, writes, isCached);
    };
  }

  /** A `task` and an error handler begin in the middle of a step. */
  #watchLateTasks(): void {
    const loop = this.#loop;
    const [push, handle] = [loop.acceptPush.bind(loop), loop.scheduleErrorHandler.bind(loop)];
    const stored = new Set(
      loop.checkpointPendingWrites.flatMap(([id, to]) => (to === ERROR ? [] : id)),
    );
    loop.acceptPush = async (caller, slot, call) => {
      const outer = this.#latest.get(caller)?.attempt;
      const task = await push(caller, slot, call);
      if (!task) return undefined;
      const { inside, slots } = this.#callsOf(caller);
      const own = slots.get(`task:${slot}`);
      if (own) own.identity[7] = task.id;
      // An ambiguous call puts its twins' results in doubt, even if it never has one of its own.
      if (own?.identity[4]) this.#graph.inside.push(own);
      if (stored.has(task.id)) outer?.noteSavedBefore(own);
      this.#callsOf(task, own ? [...inside, own] : inside);
      this.#prepare(task, { outer });
      return task;
    };
    loop.scheduleErrorHandler = (...args) => {
      const task = handle(...args);
      // LangGraph starts the handler before it saves the error, so only the attempt can wait.
      if (task) this.#prepare(task, { waitsInAttempt: true });
      return task;
    };
  }

  /** From here on the loop begins no save, so its last commit can release the lease. */
  #watchEnd(): void {
    const [loop, finish] = [this.#loop, this.#loop.finishAndHandleError.bind(this.#loop)];
    loop.finishAndHandleError = (error) => {
      const isPaused = isGraphInterrupt(error);
      if (error === undefined || isPaused) this.#commands.noteStop(isPaused && !loop.isNested);
      if (error === undefined || isPaused) this.#claim();
      const [ns, { isRoot, outbox, run }] = [
        loop.config.configurable?.checkpoint_ns ?? "",
        this.#graph,
      ];
      run.isEnding ||= isRoot;
      outbox.hurry(isRoot && [...run.saves.values()].every((it) => it === ns));
      return finish(error);
    };
  }

  /** Gives a task its answers, and guards each of its attempts. */
  #prepare(task: Task, { outer = this.#calledBy, waitsInAttempt = false } = {}): void {
    const [{ proc }, timed] = [task, takeOverTimeout(task)];
    // A retry is given what the attempt before it has made of the input.
    let given: Given | undefined;
    const asking = this.#questions.prepare(
      task,
      () => ({
        tool: this.#latest.get(task)?.gate.currentTool,
        scope: this.#callsOf(task).scope,
        passedOver: this.#callsOf(task).passedOver,
        attempt: this.#latest.get(task)?.attempt,
        isRacing: Number(this.#latest.get(task)?.gate.atWork.size) > 1,
      }),
      () => given,
    );
    const isCalledTask = outer !== this.#calledBy;
    const invoke = (input: unknown, config: RunnableConfig): Promise<unknown> => {
      const signals = this.#loop.config.configurable?.__pregel_abort_signals;
      const attempt = new Attempt(outer, config.signal, signals, this.#stepClock);
      attempt.run = this.#run;
      if (!isCalledTask) attempt.ahead = this.#ahead?.then(() => this.#run.stopIfFailed());
      attempt.ahead?.catch(() => {});
      return timed(attempt.clock, config, async () => {
        if (isCalledTask && outer?.ahead) await attempt.untimed(outer.ahead);
        if (waitsInAttempt) await this.#untilOutcomeIsSaved(attempt);
        // A retry must not begin again a task that still runs, unless that may be what hangs.
        const earlier = this.#latest.get(task);
        if (earlier && earlier.attempt.givenUpFor === undefined)
          await Promise.allSettled(earlier.tasks);
        await attempt.untimed(
          Promise.all([
            this.#questions.saved,
            this.#run.confirmLeases(),
            outer?.stopUnlessRunner(),
          ]),
        );
        this.#run.stopIfFailed();
        try {
          this.#tasksAtWork += Number(isCalledTask);
          attempt.stopIfGivenUp();
          if (isCalledTask && !given) this.#edits?.noteCall(task.id);
          given?.beginRetry();
          given ??= new Given(input, outer?.given);
          const guarded = this.#guarded(task, attempt, given, config);
          return await asking(() => unhurried(attempt.watching(proc), input, guarded, signals));
        } catch (error) {
          throw isCalledTask && error === outer?.givenUpFor ? this.#abandoned(error) : error;
        } finally {
          this.#tasksAtWork -= Number(isCalledTask);
        }
      });
    };
    // Every task of a node shares its runnable.
    task.proc = Object.assign(Object.create(proc), { invoke });
  }

  #abandoned(cause: unknown): Abandoned {
    const error = new Abandoned("the attempt that called this task was given up", { cause });
    this.#runner.handledExceptions.add(error);
    return error;
  }

  #guarded(task: Task, attempt: Attempt, given: Given, config: RunnableConfig): RunnableConfig {
    attempt.given = given;
    const [{ configurable }, messages] = [config, [] as (() => void)[]];
    const gate = new ToolGate(this.#run, attempt);
    const tasks: Promise<unknown>[] = [];
    this.#latest.set(task, { attempt, gate, messages, tasks });
    const calls = this.#callsOf(task);
    calls.beginAttempt();
    attempt.noteSavedBefore = (slot) => attempt.refusable(() => calls.refuseIfMixed(slot));
    attempt.callsTool = toolCaller(this.#loop, task, calls, attempt, () =>
      this.#untilOutcomeIsSaved(attempt),
    );
    const scratchpad = configurable?.__pregel_scratchpad;
    attempt.callsGraph = (config, names, input, callee) => {
      // Inside a subgraph that is never saved, the config still names this attempt.
      if (config?.configurable?.__pregel_scratchpad !== scratchpad) return [];
      const isUpdated = this.#commands.rows.some(({ update }) => update.length > 0);
      const mayDiffer = isUpdated || input == null || isCommand(input);
      return [
        attempt.refusable(() => calls.take("graph", names, [input], given, callee, mayDiffer)),
        ...calls.inside,
      ];
    };
    const begin = async (func: unknown, name: string, input: unknown[], options: unknown) => {
      const callee = { ...currentOrigin(), func };
      const slot = attempt.refusable(() => calls.take("task", [name], input, given, callee));
      scratchpad.callCounter = slot.number;
      try {
        // A retry is given the same result, which this attempt must not have changed.
        return copyOf(await configurable?.__pregel_call(func, name, input, options));
      } finally {
        await this.#untilOutcomeIsSaved(attempt);
        slot.isBusy = false;
      }
    };
    const call = (...args: Parameters<typeof begin>): Promise<unknown> => {
      const saved = begin(...args).then(
        (result) => {
          attempt.stopIfGivenUp();
          return result;
        },
        // The runner must not ignore the error of this task too.
        (error: unknown) => Promise.reject(error instanceof Abandoned ? error.cause : error),
      );
      // One failed save rejects every task that is under way, and a node awaits one at a time.
      tasks.push(saved.catch(() => {}));
      return saved;
    };
    return {
      ...config,
      callbacks: guardedCallbacks(config, gate, messages),
      configurable: { ...configurable, __pregel_call: call, [ATTEMPT]: attempt },
    };
  }

  /** A called task is prepared anew each time that its caller is retried. */
  #callsOf(task: Task, inside: Slot[] = []): Calls {
    const calls = this.#graph.calls.get(task.id) ?? new Calls(this.#loop, task, inside);
    this.#graph.calls.set(task.id, calls);
    return calls;
  }

  /** For an attempt that is about to learn how another task has ended. */
  async #untilOutcomeIsSaved(attempt: Attempt): Promise<void> {
    // LangGraph begins that save from a chain of promises, which must get to run first.
    const saved = setImmediate().then(() => {
      // Otherwise it lingers for the results of the others.
      if (this.#tasksAtWork === 0) this.#graph.outbox.hurry();
      return this.#settled;
    });
    await attempt.untimed(saved);
    this.#run.stopIfFailed();
  }
}

type StreamedCheckpoint = Partial<Record<"config" | "parentConfig", RunnableConfig>>;

/** A streamed checkpoint has its run's config. Whoever goes on from it must begin a run of their own. */
function withoutRun(chunk: unknown): unknown {
  const [, mode, shown] = chunk as [unknown, string, { payload?: unknown }];
  if (mode !== "checkpoints" && mode !== "debug") return chunk;
  const checkpoint: StreamedCheckpoint = Object(mode === "debug" ? shown.payload : shown);
  for (const key of ["config", "parentConfig"] as const) {
    const config = checkpoint[key];
    if (!config?.configurable) continue;
    // The entries leave out the symbols, under which a run travels.
    const configurable = Object.fromEntries(Object.entries(config.configurable));
    checkpoint[key] = { ...config, configurable };
  }
  return chunk;
}
