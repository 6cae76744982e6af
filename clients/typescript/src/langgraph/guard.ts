/**
 * Makes one call of a graph or a subgraph wait for its saves.
 *
 * Whatever `durability` its caller chose:
 *
 * 1. No node starts until every save that its graph has begun is durable, and each step is saved.
 *    No wait counts in a node's timeout.
 * 2. A task's result reaches its caller, and state reaches a stream, only once it is durable.
 * 3. A graph that resumes first claims the thread, with its answer or else an empty write, and waits
 *    for that. The saver refuses the write if another worker has written since the read.
 * 4. Once a save has failed, no node or tool starts, no state is streamed, and the root throws that
 *    error.
 * 5. No node, task or tool starts for an attempt that has been given up.
 * 6. A graph ends only after its saves.
 *
 * It sees each save as LangGraph begins it, so it also covers the time that a subclass or a wrapper
 * of the saver holds one back.
 */

import { setImmediate } from "node:timers/promises";
import type { RunnableConfig } from "@langchain/core/runnables";
import { isCommand, isGraphBubbleUp } from "@langchain/langgraph";
import { ERROR, INTERRUPT, type PendingWrite } from "@langchain/langgraph-checkpoint";
import { noteEnd } from "./aborts.js";
import { Answers } from "./answers.js";
import { Abandoned, ATTEMPT, Attempt, countAsWorkOf } from "./attempts.js";
import { guardedCallbacks, ToolGate } from "./callbacks.js";
import { keepUpdates, noteStops, saveUpdatesOnceTaken } from "./commands.js";
import { LOOP_FIELDS, type Loop, NULL_TASK_ID, type Runner, type Task } from "./private-types.js";
import { hasFailedAlone, Questions, retractFailure } from "./questions.js";
import { resumeOnlyThisCall } from "./resuming.js";
import { type Caller, type Run, unguarded } from "./runs.js";
import { takeOverTimeout } from "./timeouts.js";

export async function runGuarded(
  graph: Caller,
  loop: Loop,
  runner: Runner,
  runLoop: () => Promise<void>,
): Promise<void> {
  const { run } = graph;
  graph.hasBegun = true;
  if (graph.calledBy) graph.calledBy.hasCalled = true;
  const isAnswered = isCommand(loop.input) && loop.input.resume != null;
  // A subgraph of another thread is still given its parent's answer.
  if (graph.isRoot) run.hasAnswer = isAnswered || (loop.isNested && graph.parentHasAnswer);
  const guard = graph.usesRoost ? new Guard(graph, loop, runner) : undefined;
  if (!guard && graph.calledBy) countAsWorkOf(graph.calledBy, loop, runner);
  const tick = runner.tick.bind(runner);
  runner.tick = async (options) => {
    await guard?.beforeStep();
    // A graph that has no saver of its own stops too, if a subgraph's has failed.
    run.stopIfFailed();
    graph.calledBy?.stopIfGivenUp();
    return tick(options);
  };
  await guard?.beforeInput(graph);
  await runLoop().finally(async () => {
    await guard?.untilSettled();
    if (graph.isRoot) {
      // A subgraph that was given up may still be saving.
      if (guard) await run.untilSaved();
      noteEnd(run);
    }
    if (run.failure) throw run.failure.error;
  });
}

class Guard {
  readonly #run: Run;
  readonly #loop: Loop;
  readonly #runner: Runner;
  readonly #calledBy: Attempt | undefined;
  /** Each task's latest attempt, and the functions that stream the messages which it returned. */
  readonly #latest = new WeakMap<Task, { attempt: Attempt; messages: (() => void)[] }>();
  /** Resolves once the saves so far have ended, and the chunks so far have been streamed. */
  #settled: Promise<unknown> = Promise.resolve();
  #hasSaved = false;
  #updatesSaved: Promise<unknown> | undefined;
  #answers: Answers | undefined;
  /** Resolves once the claim and the answers are saved. */
  #claimed: Promise<unknown> | undefined;

  constructor(graph: Caller, loop: Loop, runner: Runner) {
    if (!LOOP_FIELDS.every((field) => field in loop)) {
      throw unguarded("roost-client does not support this release of @langchain/langgraph");
    }
    this.#run = graph.run;
    this.#loop = loop;
    this.#runner = runner;
    this.#calledBy = graph.calledBy;
    if (loop.durability === "exit") {
      // Otherwise there would be no save for a node to wait for.
      loop.durability = "async";
      loop._exitDeltaWrites = undefined;
    }
    graph.deltaChannels = Object.keys(loop.deltaChannels);
    this.#watchSaves();
    this.#holdChunks();
    this.#watchLateTasks();
  }

  async beforeInput(graph: Caller): Promise<void> {
    const save = this.#saveWrites.bind(this);
    await this.#reading(resumeOnlyThisCall(this.#loop, graph.savedFor));
    saveUpdatesOnceTaken(this.#loop, graph, () => {
      this.#updatesSaved = this.#settled;
    });
    await this.#reading(keepUpdates(this.#loop, graph));
    noteStops(this.#loop, save);
    await this.#reading(Questions.bind(this.#loop, save));
    const takeInput = this.#loop._first.bind(this.#loop);
    this.#loop._first = (keys) => {
      // Otherwise its input would be saved, perhaps after its run and in the way of the next.
      this.#calledBy?.stopIfGivenUp();
      return takeInput(keys);
    };
  }

  async beforeStep(): Promise<void> {
    const isFirstStep = this.#answers === undefined;
    Questions.saveNewAnswer(this.#loop);
    if (isFirstStep) Questions.markBystanders(this.#loop);
    for (const task of Object.values(this.#loop.tasks)) this.#prepare(task);
    if (isFirstStep) this.#claim();
    await this.#settled;
  }

  async untilSettled(): Promise<void> {
    await this.#settled;
  }

  /** For a read before the input, which fails the run as the graph's first one would. */
  #reading(read: Promise<void>): Promise<void> {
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
  }

  #holdChunks(): void {
    const loop = this.#loop;
    const [{ stream }, output] = [loop, loop._outputWrites.bind(loop)];
    const hold = (show: () => void): void => {
      this.#settled = this.#settled.then(() => this.#run.failure ?? show());
    };
    const push = (chunk: unknown): void => hold(() => stream.push(withoutRun(chunk)));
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
    loop.acceptPush = async (caller, ...args) => {
      const outer = this.#latest.get(caller)?.attempt;
      const task = await push(caller, ...args);
      if (task) this.#prepare(task, { outer });
      if (this.#claimed) await (outer?.untimed(this.#claimed) ?? this.#claimed);
      return task;
    };
    loop.scheduleErrorHandler = (...args) => {
      const task = handle(...args);
      // LangGraph starts the handler before it saves the error, so only the attempt can wait.
      if (task) this.#prepare(task, { waitsInAttempt: true });
      return task;
    };
  }

  #claim(): void {
    if (!this.#loop._hasPersistedParent) return;
    if (!this.#hasSaved) this.#saveWrites(NULL_TASK_ID, []);
    this.#claimed = this.#settled;
  }

  #saveWrites(taskId: string, writes: PendingWrite[]): Promise<void> {
    const { checkpointer, checkpointConfig } = this.#loop;
    const save = async (): Promise<void> => {
      // A later run must not find an answer without the update that came with it.
      if (this.#updatesSaved) await this.#updatesSaved;
      if (this.#run.failure) throw this.#run.failure.error;
      await checkpointer?.putWrites(checkpointConfig, writes, taskId);
    };
    const saving = save();
    this.#loop._trackCheckpointerPromise(saving);
    this.#claimed = this.#settled;
    return saving;
  }

  #loadAnswers(): Answers {
    const { config, checkpointPendingWrites } = this.#loop;
    const isPlain = this.#run.hasAnswer && !config.configurable?.__pregel_resume_map;
    return new Answers(checkpointPendingWrites, isPlain, this.#saveWrites.bind(this));
  }

  /** Gives a task its answer, and guards each of its attempts. */
  #prepare(task: Task, { outer = this.#calledBy, waitsInAttempt = false } = {}): void {
    this.#answers ??= this.#loadAnswers();
    const [answers, { proc }, timed] = [this.#answers, task, takeOverTimeout(task)];
    Questions.withholdStrayAnswers(task);
    const save = this.#saveWrites.bind(this);
    const refusal = Questions.replaceFailedAnswer(this.#loop, task, save);
    if (refusal) this.#run.failure ??= { error: refusal };
    answers.before(task);
    const attempts: Attempt[] = [];
    let isNoted = hasFailedAlone(this.#loop, task.id);
    const invoke = (input: unknown, config: RunnableConfig): Promise<unknown> => {
      const signals = this.#loop.config.configurable?.__pregel_abort_signals;
      const attempt = new Attempt(outer, config.signal, signals);
      attempts.push(attempt);
      return timed(attempt.clock, config, async () => {
        if (waitsInAttempt || isNoted) await this.#untilOutcomeIsSaved(attempt);
        if (isNoted && attempt.givenUpFor === undefined) {
          isNoted = false;
          retractFailure(task.id, save);
          await this.#untilOutcomeIsSaved(attempt);
        }
        this.#run.stopIfFailed();
        try {
          attempt.stopIfGivenUp();
          return await attempt.watching(proc).invoke(input, this.#guarded(task, attempt, config));
        } catch (error) {
          answers.afterError(task, error);
          // Once its attempt is given up, a save could come after its run.
          if (attempt.givenUpFor === undefined && !isGraphBubbleUp(error)) {
            const how = { hasCalled: attempts.some((it) => it.hasCalled), kept: answers };
            isNoted = Questions.noteFailure(this.#loop, task, how, save);
          }
          const isCalledTask = outer !== this.#calledBy;
          throw isCalledTask && error === outer?.givenUpFor ? this.#abandoned(error) : error;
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

  #guarded(task: Task, attempt: Attempt, config: RunnableConfig): RunnableConfig {
    const [{ configurable }, messages] = [config, [] as (() => void)[]];
    this.#latest.set(task, { attempt, messages });
    const call = (...args: unknown[]): Promise<unknown> => {
      attempt.hasCalled = true;
      const outcome: Promise<unknown> = configurable?.__pregel_call(...args);
      const saved = outcome
        .finally(() => this.#untilOutcomeIsSaved(attempt))
        .then(
          (result) => {
            attempt.stopIfGivenUp();
            return result;
          },
          // The runner must not ignore the error of this task too.
          (error: unknown) => Promise.reject(error instanceof Abandoned ? error.cause : error),
        );
      // One failed save rejects every task that is under way, and a node awaits one at a time.
      saved.catch(() => {});
      return saved;
    };
    return {
      ...config,
      callbacks: guardedCallbacks(config, new ToolGate(this.#run, attempt), messages),
      configurable: { ...configurable, __pregel_call: call, [ATTEMPT]: attempt },
    };
  }

  /** For an attempt that is about to learn how another task has ended. */
  async #untilOutcomeIsSaved(attempt: Attempt): Promise<void> {
    // LangGraph begins that save from a chain of promises, which must get to run first.
    await attempt.untimed(setImmediate().then(() => this.#settled));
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
