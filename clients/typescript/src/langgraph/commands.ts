/**
 * The `Command`s of the step at which a graph resumes.
 *
 * A `Command` is judged before anything is saved, so one that is refused saves nothing. Its row and
 * its update are then one transaction, before any node runs. A question has one answer, and a
 * repeat adds nothing. LangGraph itself is left neither the answer nor the update.
 */

import { isDeepStrictEqual } from "node:util";
import { Command, GraphInterrupt, type Send, START } from "@langchain/langgraph";
import { type PendingWrite, TASKS } from "@langchain/langgraph-checkpoint";
import { Conflict, Rejected } from "../errors.js";
import { copyOf } from "./copies.js";
import { digestOf, isMessage } from "./digests.js";
import { ancestors, isEdit } from "./edits.js";
import { legacyUpdates } from "./legacy.js";
import { partsOf } from "./parts.js";
import { type Loop, NULL_TASK_ID, RESUME } from "./private-types.js";
import { Revision } from "./revisions.js";
import { COMMAND, openQuestions, type Row, rowsOf, rowThatAnswers } from "./rows.js";
import type { Caller } from "./runs.js";
import { BRANCH_NEEDED, THREAD_CHANGED } from "./sql.js";

const ADDING_CHANNELS = ["BinaryOperatorAggregate", "DeltaChannel", "Topic"];
const OVERWRITE = "__overwrite__";
const GOTO = "branch:to:";
// LangGraph takes a write to this for an update, and applies it to nothing.
const NO_CHANNEL = "__roost_applied__";

type Metadata = Parameters<typeof isEdit>[0];

export class Commands {
  /** The answers that this run has brought, by question. */
  readonly brought = new Map<string, unknown>();
  /** Those of them that no question has taken, and those whose questions the thread was showing. */
  readonly unused = new Set<string>();
  wereOpen: string[] = [];
  /** Resolves once the rows are saved as they now are. */
  saved: Promise<unknown> = Promise.resolve();
  readonly #loop: Loop;
  readonly #graph: Caller;
  readonly #byKey: Map<string, Row>;
  #checkpointId: string;

  constructor(loop: Loop, graph: Caller) {
    this.#loop = loop;
    this.#graph = graph;
    this.#byKey = rowsOf(loop.checkpointPendingWrites);
    this.#checkpointId = loop.checkpoint.id;
  }

  /** They end with their step. */
  get rows(): Row[] {
    if (this.#loop.checkpoint.id !== this.#checkpointId) this.#byKey.clear();
    this.#checkpointId = this.#loop.checkpoint.id;
    return [...this.#byKey.values()];
  }

  get #open(): string[] {
    return openQuestions(this.#loop.checkpointPendingWrites, this.rows);
  }

  /** @param takeInput Lets LangGraph take what is left of the `Command`. */
  async take(command: Command, takeInput: () => Promise<void>): Promise<void> {
    const [loop, { resume }] = [this.#loop, command];
    // LangGraph refuses the first, and makes the second a branch that has the update.
    if (command.graph === Command.PARENT || (resume == null && loop.addressedCheckpointSuperseded))
      return takeInput();
    const isStrict = loop.config.configurable?.__pregel_strict_resume === true;
    if (resume != null && isStrict && !loop.isNested && !loop.addressedCheckpointSuperseded)
      loop._refuseUnmatchedResume(resume);
    const [row, earlier] = await this.#judgeAnswers(resume);
    if (!loop._hasPersistedParent) {
      // There is no checkpoint to revise, and LangGraph makes one that has the update.
      await takeInput();
      this.#checkpointId = loop.checkpoint.id;
      if (row.reach) this.#save(this.#add(row));
      return;
    }
    const given = this.#writesOf(command);
    if (resume == null && (await this.#hasBegunRun(given))) {
      loop.input = null;
      return takeInput();
    }
    const isCopy = resume != null && !row.reach && Object.keys(row.answers).length === 0;
    if (isCopy && loop.addressedCheckpointSuperseded) {
      const advice = "the thread has gone on with this answer; to replay its step, send no input";
      throw new Conflict(THREAD_CHANGED, advice);
    }
    const staysPaused = resume != null && this.#staysPaused(row, earlier);
    const writes = given.length > 0 ? await this.#judgeUpdate(row, given, earlier) : [];
    if (resume != null && isById(resume) && !loop.isNested) {
      const isAnswer = this.#open.some((id) => id in row.answers);
      const isUpdate = isCopy && given.length > 0 && writes === given;
      this.#graph.run.hasNoLeave ||= !isAnswer && !isUpdate;
    }
    for (const [id, answer] of Object.entries(row.answers)) this.brought.set(id, answer);
    for (const id of this.brought.keys()) this.unused.add(id);
    this.wereOpen = this.#open.filter((id) => this.brought.has(id));
    if (writes.length > 0) this.#revise(row, writes, given);
    else if (row.reach || this.brought.size > 0) this.#save(this.#add(row));

    // With no answer, LangGraph goes on to a new checkpoint if it finds an update.
    const isInput = resume == null && given.length > 0;
    const update = isInput ? { [NO_CHANNEL]: true } : undefined;
    if (isInput) loop.checkpointPendingWrites.push([NULL_TASK_ID, NO_CHANNEL, true]);
    loop.input = Object.assign(Object.create(command), { goto: [], update });
    const { putWrites } = loop;
    loop.putWrites = () => {};
    await takeInput().finally(() => Object.assign(loop, { putWrites }));
    delete loop.config.configurable?.__pregel_resume_map;
    if (staysPaused) pause(loop);
  }

  /** For a run that has no leave to pass one. The last one may have died just short of pausing there. */
  stopAtBreakpoint(): void {
    const [loop, due] = [this.#loop, dueNodes(this.#loop)];
    if (due.length === 0 || this.rows.some((it) => answersOf(it).length > 0)) return;
    if (namesAny(loop.interruptBefore, due) || namesAny(loop.interruptAfter, lastNodes(loop)))
      pause(loop);
  }

  /** An answer that was meant for something before a breakpoint must not pass it. */
  #staysPaused(row: Row, earlier: Row[]): boolean {
    const [{ rows }, { interruptBefore }] = [this, this.#loop];
    if (row.reach || this.#open.length > 0) return false;
    const isPlain = row.plain.length > 0;
    if (rows.at(-1)?.over && !isPlain) return true;
    const isOfThisStep = isPlain
      ? earlier.length === rows.length
      : row.questions.some((id) => rowThatAnswers(rows, id));
    return !isOfThisStep && namesAny(interruptBefore, dueNodes(this.#loop));
  }

  /** Whether a `Command` with this update and no answer began a run that has not ended or paused. */
  async #hasBegunRun(writes: PendingWrite[]): Promise<boolean> {
    const loop = this.#loop;
    if (this.rows.length > 0 || this.#open.length > 0 || dueNodes(loop).length === 0) return false;
    let { source } = loop.checkpointMetadata;
    for await (const step of ancestors(loop, (it) => !isEdit(it))) {
      const last = [...rowsOf(step.pendingWrites ?? []).values()].at(-1);
      if (source === "input" || last) {
        return source === "input" && last?.questions.length === 0 && this.#repeats(writes)(last);
      }
      source = step.metadata?.source ?? source;
    }
    return false;
  }

  /** The last row with an answer, of the steps that have led here since an input. */
  async #ledHere(): Promise<Row | undefined> {
    if (this.#loop.addressedCheckpointSuperseded || this.rows.some((it) => it.over)) return;
    let child: Metadata = this.#loop.checkpointMetadata;
    let isBegunAgain = true;
    for await (const step of ancestors(this.#loop, () => true)) {
      const writes = step.pendingWrites ?? [];
      const rows = [...rowsOf(writes).values()];
      if (isEdit(child) || isUpdateAmidTurn(child, rows)) {
        // An edit of a step that has asked, paused or had an answer makes the next answer a new one.
        if (isBegunAgain && (!rows.every(bringsNoAnswer) || openQuestions(writes, []).length > 0))
          return;
      } else if (child?.source === "loop") isBegunAgain = false;
      else return;
      child = step.metadata;
      const last = rows.findLast((it) => answersOf(it).length > 0);
      if (last) return last;
    }
    return undefined;
  }

  /** Gives the new row, with only its new answers, and the rows that it may be a repeat of. */
  async #judgeAnswers(resume: unknown): Promise<[Row, Row[]]> {
    const [rows, open, row] = [this.rows, this.#open, emptyRow()];
    if (resume == null) return [row, rows];
    const [answer, isPlain] = [copyOf(resume), !isById(resume)];
    row.questions = isPlain ? open : Object.keys(answer);
    if (isPlain) row.plain = [answer];
    if (isPlain && open.length === 0) {
      const own = rows.findLast((it) => it.reach || Object.keys(it.answers).length > 0);
      // A run that went on with this answer may have failed in a later step.
      const last = own ?? (await this.#ledHere());
      if (last && answersOf(last).every((it) => isSame(it, answer))) {
        // If that one was itself a repeat, the first copy's update is further back.
        const isRepeat = bringsNoAnswer(last) && last.questions.length > 0;
        const older = (isRepeat && (await this.#graph.earlierRows?.())) || [];
        return [{ ...row, questions: last.questions }, own ? rows : [...older, last, ...rows]];
      }
      if (own) throw answerInUse();
      return [{ ...row, reach: "next" }, rows];
    }
    const isPast = row.questions.some((id) => !open.includes(id) && !rowThatAnswers(rows, id));
    const earlier = [...((isPast && (await this.#graph.earlierRows?.())) || []), ...rows];
    for (const id of row.questions) {
      const [given, first] = [isPlain ? answer : Object(answer)[id], rowThatAnswers(earlier, id)];
      if (given === undefined) throw new TypeError(`the answer to ${id} is undefined`);
      if (!first) row.answers[id] = given;
      else if (!isSame(first.answers[id], given)) throw answerInUse();
    }
    return [row, earlier];
  }

  /** Gives those of the writes that are to be applied. */
  async #judgeUpdate(row: Row, writes: PendingWrite[], earlier: Row[]): Promise<PendingWrite[]> {
    const [loop, digest] = [this.#loop, digestOf(writes)];
    if (legacyUpdates(loop.checkpointPendingWrites).length > 0) {
      throw new Rejected(
        BRANCH_NEEDED,
        "an earlier release has stored an update at this checkpoint; make a branch with updateState first",
      );
    }
    if (!digest) return writes;
    const messages = messagesIn(writes).map(digestWithId);
    Object.assign(row, { update: [digest], messages, nodes: dueNodes(loop).join() });
    const hasSameUpdate = this.#repeats(writes);
    const hasSameQuestions = (it: Row): boolean =>
      row.questions.length > 0
        ? it.questions.some((id) => row.questions.includes(id))
        : it.questions.length === 0 && !it.over;
    const wholeValues = writes.filter((it) => !addsUp(loop, it) && !it[0].startsWith(GOTO));
    const first = earlier.findLast((it) => hasSameUpdate(it) && hasSameQuestions(it));
    if (first) {
      // A late copy must not set back what the answer to a later question has set.
      const latest = this.rows.at(-1);
      return latest && latest !== first && hasSameQuestions(latest) ? wholeValues : [];
    }
    const isKnown = (id: string): boolean => this.#open.includes(id) || !(id in row.answers);
    if (
      row.questions.length > 0 &&
      !row.questions.some(isKnown) &&
      !isEdit(loop.checkpointMetadata)
    ) {
      const why = "the thread no longer has this question, so the update is not applied either";
      throw new Conflict(THREAD_CHANGED, why);
    }
    if (answersOf(row).length === 0 || this.rows.some(hasSameUpdate)) return writes;
    // After an edit the question has another id, so only the state can tell a repeat.
    let [child, isEdited]: [Metadata, boolean] = [loop.checkpointMetadata, false];
    for await (const step of ancestors(loop, (it) => isEdit(it) || it?.source === "input")) {
      const rows = [...rowsOf(step.pendingWrites ?? []).values()];
      const isUpdate = isUpdateAmidTurn(child, rows);
      if (!isUpdate && !isEdit(child)) break;
      [child, isEdited] = [step.metadata, isEdited || !isUpdate];
      const twin = rows
        .filter((it) => !it.over && !(isUpdate && isOnlyUpdate(it)))
        .findLast((it) => hasSameUpdate(it) && (it.nodes ?? row.nodes) === row.nodes);
      if (!twin) continue;
      row.left = this.#left(writes);
      // Other updates have been applied on top of its own, as they are within one step.
      if (twin.left === row.left || !isEdited) return wholeValues;
      throw new Rejected(
        "UPDATE_IN_DOUBT",
        "the same update came before the thread was edited, and the edit has changed its fields; " +
          "send the answer alone, and make any change with updateState",
      );
    }
    return writes;
  }

  /**
   * Says of a row whether these writes are its update again. A message that is built anew has a new id,
   * so ids do not count, unless they name a message of the thread and so say which one is edited.
   */
  #repeats(writes: PendingWrite[]): (row: Row) => boolean {
    const channels = writes.map(([name]) => this.#loop.channels[name]);
    const known = messagesIn(channels.map((it) => it?.isAvailable() && it.get()));
    const [digest, ids] = [`${digestOf(writes)}`, new Set(known.map(({ id }) => id))];
    const edits = messagesIn(writes).filter(({ id }) => ids.has(id));
    return ({ update, messages }) =>
      update.includes(digest) && edits.every((it) => messages?.includes(digestWithId(it)) ?? true);
  }

  #writesOf({ goto, update }: Command): PendingWrite[] {
    const loop = this.#loop;
    if (update && typeof update !== "object") throw new TypeError("an update must be an object");
    const targets = [goto ?? []].flat() as (string | Send)[];
    const writes: PendingWrite[] = [
      ...targets.map(
        (it): PendingWrite => (typeof it === "string" ? [GOTO + it, "__start__"] : [TASKS, it]),
      ),
      ...(Array.isArray(update) ? update : Object.entries(update ?? {})),
    ];
    // This gives the messages their ids, and under this durability it saves nothing.
    const { durability, checkpointPendingWrites } = loop;
    try {
      Object.assign(loop, { durability: "exit" }).putWrites(NO_CHANNEL, writes);
      // It also takes untracked values out of a `Send`.
      const sends = loop.checkpointPendingWrites.filter(
        ([it, to]) => it === NO_CHANNEL && to === TASKS,
      );
      return writes.map((it) => (it[0] === TASKS ? [TASKS, sends.shift()?.[2]] : it));
    } finally {
      Object.assign(loop, { durability, checkpointPendingWrites });
    }
  }

  #revise(row: Row, writes: PendingWrite[], given: PendingWrite[]): void {
    const [loop, saver] = [this.#loop, this.#loop.checkpointer];
    if (!saver) return;
    const revision = new Revision(loop.checkpoint, saver);
    // A `Send` is named by its place, so one that replaced another would get that one's results.
    const all = [...dueSends(loop).map((it): PendingWrite => [TASKS, it]), ...writes];
    for (const name of new Set(writes.map(([it]) => it))) {
      const channel = loop.channels[name];
      if (channel) revision.apply(name, channel, all);
    }
    loop.checkpointPreviousVersions = { ...loop.checkpoint.channel_versions };
    row.left = this.#left(given);
    const { checkpointConfig: config, prevCheckpointConfig: parent } = loop;
    const isAnswer = writes === given && Object.keys(row.answers).length > 0;
    const at = { config, parent, metadata: loop.checkpointMetadata, isAnswer };
    this.#track(
      loop.checkpoint.id,
      revision.saver(saver, this.#graph, at, [[this.#add(row), row]]),
    );
  }

  #left(writes: PendingWrite[]): string | null {
    const added = writes.filter((it) => addsUp(this.#loop, it) && it[0] !== TASKS);
    const channels = added.map(([name]) => this.#loop.channels[name]);
    return digestOf(channels.map((it) => it?.isAvailable() && it.get())) ?? null;
  }

  /** Gives the digest that is kept for an earlier release's question. It keeps the first one. */
  keptValue(id: string, digest: string | undefined): string | undefined {
    const row = rowThatAnswers(this.rows, id);
    if (row && digest && !row.values?.[id])
      this.#change(row, { values: { ...row.values, [id]: digest } });
    return row?.values?.[id];
  }

  /** Whether only this release has had the answer to a question. */
  isNew(id: string): boolean {
    const first = [...this.#byKey].find(([, it]) => Object.hasOwn(it.answers, id));
    return first !== undefined && first[0] !== `${COMMAND}0`;
  }

  /** Gives this run's answer to the question that an edit has put in the place of its own. */
  rename(old: string, id: string): void {
    const row = rowThatAnswers(this.rows, old);
    this.wereOpen = this.wereOpen.filter((it) => it !== old);
    if (!row || id === old) return;
    this.unused.delete(old);
    this.unused.add(id);
    this.bind(row, id, row.answers[old]);
  }

  /** Lets a question take an answer that named none, or that named it by an id from before an edit. */
  bind(row: Row, id: string, answer: unknown): void {
    row.questions = [...row.questions, id];
    this.#change(row, { answers: { ...row.answers, [id]: answer }, reach: null });
  }

  /** For an answer that no code has seen. Its question is then open again. */
  withdraw(id: string): void {
    const row = rowThatAnswers(this.rows, id);
    if (!row) return;
    const answers = Object.entries(row.answers).filter(([it]) => it !== id);
    this.#change(row, { answers: Object.fromEntries(answers), plain: [] });
  }

  /** Call it if the run stops with no error. The next plain answer is then no repeat. */
  noteStop(isPaused: boolean): void {
    const { rows } = this;
    const last = rows.at(-1);
    const isUnused = last && this.unused.size > 0;
    // With no error, a question that holds the time would be asked for ever, unnoticed.
    if (isUnused && this.#open.length > 0) this.#graph.run.complaint ??= questionChanged();
    if (!last && isPaused && this.#open.length === 0)
      this.#save(this.#add({ ...emptyRow(), over: true }));
    if (!last || last.over) return;
    const waiting = rows.find((it) => it.reach);
    if (waiting && waiting !== last) this.#change(waiting, { reach: null });
    if (waiting || this.#open.length === 0) this.#change(last, { reach: null, over: true });
  }

  #add(row: Row): string {
    const key = COMMAND + (this.#byKey.size + Number(!this.#byKey.has(`${COMMAND}0`)));
    this.#byKey.set(key, row);
    return key;
  }

  #change(row: Row, change: Partial<Row>): void {
    Object.assign(row, change);
    for (const [key, it] of this.#byKey) if (it === row) this.#save(key);
  }

  #save(key: string): void {
    const { checkpointer, checkpointConfig } = this.#loop;
    const write: PendingWrite = [RESUME, { ...this.#byKey.get(key) }];
    this.#track(key, async () => checkpointer?.putWrites(checkpointConfig, [write], key));
  }

  #track(key: string, save: () => Promise<unknown>): void {
    this.saved = this.#graph.outbox.inOrder(key, save);
    this.#loop._trackCheckpointerPromise(this.saved);
  }
}

export function isSame(a: unknown, b: unknown): boolean {
  const digest = digestOf(a);
  return digest ? digest === digestOf(b) : isDeepStrictEqual(a, b);
}

export function answerInUse(): Rejected {
  return new Rejected(
    "ANSWER_IN_USE",
    "the question has another answer, on which the run may have acted; send that answer or no " +
      "input, or begin the step again with updateState",
  );
}

function questionChanged(): Rejected {
  return new Rejected(
    "QUESTION_CHANGED",
    "the answer was to another question than the thread now shows; answer that one, with no " +
      "update. If a question holds a time, a random id or a model's draft, compute that in a task, " +
      "or leave it out of the comparison with the saver's option questionKey",
  );
}

function messagesIn(value: unknown): { id?: unknown }[] {
  return partsOf(value)
    .filter(isMessage)
    .filter(({ id }) => id != null);
}

function digestWithId(message: { id?: unknown }): string {
  return `${digestOf([message.id, message])}`;
}

function emptyRow(): Row {
  return {
    ...{ questions: [], answers: {}, plain: [], reach: null },
    ...{ update: [], nodes: null, left: null, over: false },
  };
}

/** Whether it has only brought an update, alone or with the repeat of an earlier step's answer. */
function bringsNoAnswer({ answers, reach, over }: Row): boolean {
  return Object.keys(answers).length === 0 && !reach && !over;
}

function isOnlyUpdate(row: Row): boolean {
  return bringsNoAnswer(row) && row.plain.length === 0 && row.questions.length === 0;
}

/**
 * LangGraph saves an update with no answer as an input, but amid a turn it begins the step again.
 *
 * @param rows Those of the checkpoint's parent.
 */
function isUpdateAmidTurn(metadata: Metadata, rows: Row[]): boolean {
  const latest = rows.at(-1);
  return metadata?.source === "input" && !!latest?.nodes && isOnlyUpdate(latest);
}

function answersOf({ plain, answers }: Row): unknown[] {
  return [...plain, ...Object.values(answers)];
}

function isById(answer: NonNullable<unknown>): boolean {
  const keys = typeof answer === "object" ? Object.keys(answer) : [];
  return keys.length > 0 && keys.every((key) => /^[0-9a-f]{32}$/.test(key));
}

export function addsUp(loop: Pick<Loop, "channels">, [channel, value]: PendingWrite): boolean {
  const isOverwrite = OVERWRITE in Object(value) || Object(value).type === OVERWRITE;
  return !isOverwrite && ADDING_CHANNELS.includes(loop.channels[channel]?.lc_graph_name ?? "");
}

function pause(loop: Loop): never {
  loop.status = "interrupt_before";
  throw new GraphInterrupt();
}

function namesAny(stops: Loop["interruptBefore"], nodes: string[]): boolean {
  return nodes.some((it) => stops === "*" || stops?.includes(it));
}

/** Those that ran in the step before this one, by the versions that they have seen. */
function lastNodes({ checkpoint: { versions_seen: seen }, nodes }: Loop): string[] {
  const latest = (node: string): number =>
    Math.floor(Math.max(0, ...Object.values(seen[node] ?? {}).map(Number)));
  const last = Math.max(1, ...Object.keys(nodes).map(latest));
  return Object.keys(nodes).filter((it) => it !== START && latest(it) === last);
}

function dueSends({ channels }: Loop): Send[] {
  return channels[TASKS]?.isAvailable() ? (channels[TASKS].get() as Send[]) : [];
}

function dueNodes(loop: Loop): string[] {
  const isTriggered = (name: string): boolean | undefined =>
    loop.nodes[name]?.triggers.some((it) => loop.channels[it]?.isAvailable());
  const names = [
    ...Object.keys(loop.nodes).filter(isTriggered),
    ...dueSends(loop).map((it) => it.node),
  ];
  return names.sort();
}
