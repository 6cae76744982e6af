/**
 * Makes one call of a graph or a subgraph wait for its saves.
 *
 * Unless the caller chose `durability: "async"` or `"exit"`:
 *
 * 1. No node starts until every save that its graph has begun is durable. The wait comes before the
 *    node's timeout begins.
 * 2. A task's result reaches its caller, and state reaches a stream, only once it is durable.
 *
 * Under any durability:
 *
 * 3. A graph that resumes first claims the thread, with its answer or else an empty write, and waits
 *    for that. The saver refuses the write if another worker has written since the read.
 * 4. Once a save has failed, no node or tool starts, no state is streamed, and the root throws that
 *    error.
 * 5. A subgraph starts no node for an attempt that has been given up.
 * 6. A graph ends only after its saves.
 *
 * It sees each save as LangGraph begins it, so it also covers the time that a subclass or a wrapper
 * of the saver holds one back.
 */

import { setImmediate } from "node:timers/promises";
import { BaseCallbackHandler } from "@langchain/core/callbacks/base";
import type { RunnableConfig } from "@langchain/core/runnables";
import { isCommand } from "@langchain/langgraph";
import type { PendingWrite } from "@langchain/langgraph-checkpoint";
import { Answers } from "./answers.js";
import { LOOP_FIELDS, type Loop, NULL_TASK_ID, type Runner, type Task } from "./private-types.js";
import { Questions } from "./questions.js";
import { resumeOnlyThisCall } from "./resuming.js";
import { type Caller, type Run, unguarded } from "./runs.js";

// In a config: the signals of the attempts that a subgraph is inside.
const ATTEMPTS = Symbol("roost.attempts");

export async function runGuarded(
  graph: Caller,
  loop: Loop,
  runner: Runner,
  runLoop: () => Promise<void>,
): Promise<void> {
  const { run } = graph;
  graph.hasBegun = true;
  if (graph.isRoot) run.hasAnswer = isCommand(loop.input) && loop.input.resume != null;
  const guard = graph.usesRoost ? new Guard(graph, loop) : undefined;
  const tick = runner.tick.bind(runner);
  runner.tick = async (options) => {
    await guard?.beforeStep();
    // A graph that has no saver of its own stops too, if a subgraph's has failed.
    run.stopIfFailed();
    return tick(options);
  };
  await runLoop().finally(async () => {
    await guard?.untilSettled();
    run.isOver ||= graph.isRoot;
    if (run.failure) throw run.failure.error;
  });
}

class Guard {
  readonly #run: Run;
  readonly #loop: Loop;
  readonly #waits: boolean;
  readonly #toolGate: ToolGate;
  /** LangGraph gives a subgraph its node's signal only if the node passes its config on. */
  readonly #attempts: (AbortSignal | undefined)[];
  /** Resolves once the saves so far have ended, and the chunks so far have been streamed. */
  #settled: Promise<unknown> = Promise.resolve();
  #hasSaved = false;
  #answers: Answers | undefined;
  /** Resolves once the claim and the answers are saved. */
  #claimed: Promise<unknown> | undefined;

  constructor(graph: Caller, loop: Loop) {
    if (!LOOP_FIELDS.every((field) => field in loop)) {
      throw unguarded("roost-client does not support this release of @langchain/langgraph");
    }
    this.#run = graph.run;
    this.#loop = loop;
    this.#waits = loop.durability !== "exit" && loop.config.durability !== "async";
    this.#toolGate = new ToolGate(graph.run);
    this.#attempts = graph.isRoot ? [] : (Object(loop.config.configurable)[ATTEMPTS] ?? []);
    graph.deltaChannels = Object.keys(loop.deltaChannels);
    this.#watchSaves();
    this.#holdChunks();
    this.#watchLateTasks();
    resumeOnlyThisCall(loop, graph.run);
    Questions.bind(loop, graph.isRoot, this.#saveWrites.bind(this));
  }

  async beforeStep(): Promise<void> {
    const isFirstStep = this.#answers === undefined;
    for (const task of Object.values(this.#loop.tasks)) this.#prepare(task);
    if (isFirstStep) this.#claim();
    await (this.#waits ? this.#settled : this.#claimed);
    this.#stopIfGivenUp();
  }

  async untilSettled(): Promise<void> {
    await this.#settled;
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
      this.#hasSaved = true;
    };
  }

  #holdChunks(): void {
    const { stream } = this.#loop;
    const show = (chunk: unknown): void => {
      if (!this.#run.failure) stream.push(withoutRun(chunk));
    };
    const hold = (chunk: unknown): void => {
      this.#settled = this.#settled.then(() => show(chunk));
    };
    this.#loop.stream = { modes: stream.modes, push: this.#waits ? hold : show };
  }

  /** A `task` and an error handler begin in the middle of a step. */
  #watchLateTasks(): void {
    const loop = this.#loop;
    const [push, handle] = [loop.acceptPush.bind(loop), loop.scheduleErrorHandler.bind(loop)];
    loop.acceptPush = async (...args) => {
      const task = await push(...args);
      if (task) this.#prepare(task);
      await this.#claimed;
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
    const isResuming = this.#loop.config.configurable?.__pregel_resuming;
    if (!this.#loop._hasPersistedParent || !(isResuming || this.#waits)) return;
    if (!this.#hasSaved) this.#saveWrites(NULL_TASK_ID, []);
    this.#claimed = this.#settled;
  }

  #saveWrites(taskId: string, writes: PendingWrite[]): void {
    const { checkpointer, checkpointConfig } = this.#loop;
    const save = async (): Promise<void> =>
      checkpointer?.putWrites(checkpointConfig, writes, taskId);
    this.#loop._trackCheckpointerPromise(save());
    this.#claimed = this.#settled;
  }

  #loadAnswers(): Answers {
    const { config, checkpointPendingWrites } = this.#loop;
    const isPlain = this.#run.hasAnswer && !config.configurable?.__pregel_resume_map;
    return new Answers(checkpointPendingWrites, isPlain, this.#saveWrites.bind(this));
  }

  /** Gives a task its answer, and guards each of its attempts. */
  #prepare(task: Task, { waitsInAttempt = false } = {}): void {
    this.#answers ??= this.#loadAnswers();
    const [answers, { proc }] = [this.#answers, task];
    Questions.withholdStrayAnswers(task);
    answers.before(task);
    const invoke = async (input: unknown, config: RunnableConfig): Promise<unknown> => {
      if (waitsInAttempt) {
        await this.#untilOutcomeIsSaved();
        this.#stopIfGivenUp(config);
      }
      this.#run.stopIfFailed();
      try {
        return await proc.invoke(input, this.#guarded(config));
      } catch (error) {
        answers.afterError(task, error);
        throw error;
      }
    };
    // Every task of a node shares its runnable.
    task.proc = Object.assign(Object.create(proc), { invoke });
  }

  #guarded(config: RunnableConfig): RunnableConfig {
    const { callbacks = [], configurable } = config;
    const call = (...args: unknown[]): Promise<unknown> => {
      const outcome: Promise<unknown> = configurable?.__pregel_call(...args);
      const saved = outcome
        .finally(() => this.#untilOutcomeIsSaved())
        .then((result) => {
          // A task's own error aborts the step too, and must reach its caller as it is.
          this.#stopIfGivenUp(config);
          return result;
        });
      // One failed save rejects every task that is under way, and a node awaits one at a time.
      saved.catch(() => {});
      return saved;
    };
    const gate = [this.#toolGate];
    return {
      ...config,
      callbacks: Array.isArray(callbacks) ? [...callbacks, ...gate] : callbacks.copy(gate),
      configurable: {
        ...configurable,
        __pregel_call: call,
        [ATTEMPTS]: [...this.#attempts, config.signal],
      },
    };
  }

  /** For an attempt that is about to learn how another task has ended. */
  async #untilOutcomeIsSaved(): Promise<void> {
    if (this.#waits) {
      // LangGraph begins that save from a chain of promises, which must get to run first.
      await setImmediate();
      await this.#settled;
    }
    this.#run.stopIfFailed();
  }

  /** An attempt may time out while it waits, and another take its place. */
  #stopIfGivenUp({ signal }: RunnableConfig = {}): void {
    for (const attempt of [...this.#attempts, signal]) attempt?.throwIfAborted();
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

/** Keeps a node that is still at work from starting a tool once its run has failed. */
class ToolGate extends BaseCallbackHandler {
  readonly name: string;
  override awaitHandlers = true;
  override raiseError = true;
  readonly #run: Run;

  constructor(run: Run) {
    super();
    this.name = `roost-gate-${run.id}`;
    this.#run = run;
  }

  override handleToolStart(
    ...[, , , , , metadata]: Parameters<NonNullable<BaseCallbackHandler["handleToolStart"]>>
  ): void {
    // A queue that a node began keeps that node's context, and may serve other runs in it.
    const threadId = String(metadata?.thread_id ?? this.#run.threadId);
    if (!this.#run.isOver && threadId === this.#run.threadId) this.#run.stopIfFailed();
  }

  override copy(): this {
    return this;
  }
}
