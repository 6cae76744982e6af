// The twin of answers.py, which runs it.
import { Annotation, Command, END, MemorySaver, START, Send, StateGraph, interrupt, task } from "@langchain/langgraph";
import { createHash } from "node:crypto";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const { URL, FIRST, COUNT, LIE } = process.env;
const saver = LIE ? new MemorySaver() : new RoostSaver(new Client(URL.split(",")), { questionKey: (it) => it.replace(/^[ab]+/, "") });
const State = Annotation.Root({ log: Annotation({ reducer: (a, b) => a.concat(b), default: () => [] }) });
const counts = {};
const count = (what) => (counts[what] = (counts[what] ?? 0) + 1);
class Outage extends Error {}

async function play(seed) {
  let [throws, failing, shown, paid] = [0, [], [], {}];
  const roll = (limit) => createHash("sha256").update(`${seed} ${throws++}`).digest().readUInt32BE() % limit;
  const pick = (items) => items[roll(items.length)];
  const [drafts, meant, nodes, story, wrong, commands, accepted, refused] = [{}, {}, [], [], [], [], new Set(), new Set()];
  const config = { configurable: { thread_id: `t${seed}` } };

  function build(prefix, checkpointer, isSaved) {
    const [builder, names] = [new StateGraph(State), ["a", "b"].slice(0, 1 + roll(2)).map((it) => prefix + it)];
    const shape = pick(["chain", "chain", "parallel", "sends"]);
    story.push(`${prefix || "root"}: ${shape} of ${names}, saver ${prefix && checkpointer}`);
    names.forEach((name, at) => {
      builder.addNode(name, ...node(name, isSaved));
      if (shape !== "sends") builder.addEdge((shape === "chain" && names[at - 1]) || START, name);
    });
    if (shape === "sends") builder.addConditionalEdges(START, (state) => names.map((it) => new Send(it, state)), [...names, END]);
    const interruptBefore = names.filter(() => isSaved && roll(100) < 15);
    story.push(...interruptBefore.map((it) => `it stops before ${it}`));
    return builder.compile({ checkpointer, interruptBefore });
  }

  function node(name, isSaved) {
    if (roll(10) < [5, 2, 0][name.length - 1]) {
      const [own, calls] = [isSaved ? pick([undefined, true, false]) : undefined, pick([1, 1, 2])];
      const inner = build(name, own, isSaved && own !== false);
      story.push(`${name} calls it ${calls} times`);
      return [async () => {
        for (let it = 0; it < calls; it++) await inner.invoke({ log: [] });
        return {};
      }, { subgraphs: [inner] }];
    }
    const [questions, isInTask, isNumbered] = [1 + roll(2), roll(4) === 0, roll(10) < 7];
    const pay = task("pay", (answer) => ((paid[answer] = (paid[answer] ?? 0) + 1), answer));
    nodes.push(name);
    story.push(`${name} asks ${questions}${isInTask ? " in tasks" : ""}`);
    async function ask(number) {
      const question = `${name}${number * isNumbered} draft ${drafts[name + number] ?? 0}`;
      const answer = interrupt(question);
      count("answers taken");
      if (meant[answer] !== question) wrong.push(`${JSON.stringify(answer)} was for ${meant[answer]}, and went to ${question}`);
      if (isSaved && (await pay(answer)) !== answer) wrong.push(`${answer} got another receipt`);
    }
    const delay = pick([0, 0, 100]);
    return [async () => {
      await new Promise((resolve) => setTimeout(resolve, delay));
      for (let it = 0; it < questions; it++) await (isInTask ? task("ask", ask) : ask)(it);
      if (failing.includes(name)) throw new Outage();
      return {};
    }];
  }

  async function send(given, at = config) {
    const outcome = await graph.invoke(given, at).then(() => "ok", (error) => {
      if (error instanceof Outage || error.errors?.every((it) => it instanceof Outage || it.errors)) return "outage";
      return error.code ?? error.errors?.find((it) => it.code)?.code ?? `${error}`;
    });
    for (const it of given?.update?.log ?? []) (["ok", "outage", "QUESTION_CHANGED", "CALL_CHANGED"].includes(outcome) ? accepted : refused).add(it);
    count(outcome);
    story.push(`${JSON.stringify(given && [given.resume, given.update])} -> ${outcome}`);
  }

  async function answer(k) {
    const [first, resume] = [pick(shown), {}];
    for (const [n, it] of shown.entries()) if (it === first || roll(2)) meant[(resume[it.id] = `yes ${k}.${n}`)] = it.value;
    const isPlain = shown.length === 1 && roll(2);
    const command = { resume: isPlain ? resume[first.id] : resume, ...(roll(10) < 3 && { update: { log: [`update ${k}`] } }) };
    if (!isPlain) commands.push(command);
    await send(new Command(command));
  }

  async function edit(state, k) {
    const inner = state.tasks.map((it) => it.state).filter((it) => it?.next?.length);
    const at = inner.length && roll(2) ? pick(inner).config : config;
    await graph.updateState(at, { log: [`edit ${k}`] });
    if (at === config) accepted.add(`edit ${k}`);
    count("edits");
    story.push(`edit ${k} of ${at.configurable.checkpoint_ns?.slice(0, 6) ?? "root"}`);
  }

  const graph = build("", saver, true);
  await send({ log: [] });
  let state;
  for (let k = 0; (state = await graph.getState(config, { subgraphs: true })).tasks.length; k++) {
    if (k === 30) {
      count("unfinished");
      break;
    }
    if (!story.at(-1).startsWith("edit")) {
      shown = [...new Map(state.tasks.flatMap((it) => it.interrupts).map((it) => [it.id, it])).values()];
      story.push(`shows ${shown.map((it) => `${it.id.slice(-4)}: ${it.value}`)}`);
    }
    const isCalm = k > 14;
    failing = nodes.filter(() => !isCalm && roll(100) < 25);
    if (!isCalm && roll(10) < 3) {
      const changed = pick(nodes) + roll(2);
      drafts[changed] = (drafts[changed] ?? 0) + 1;
      story.push(`${story.pop()}; ${changed} changes`);
    }
    const what = story.at(-2).endsWith("CALL_CHANGED") && !story.at(-1).startsWith("edit") ? "edit" : isCalm ? "answer" : pick(["answer", "answer", "answer", "answer", "edit", "edit", "copy", "none", "replay"]);
    if (what === "answer" && shown.length) await answer(k);
    else if (what === "copy" && commands.length) await send(new Command(pick(commands)));
    else if (what === "replay" && roll(10) < 4) {
      const history = [];
      for await (const it of graph.getStateHistory(config)) if (it.metadata.step >= 0) history.push(it);
      const past = pick(history);
      story.push(`replay of step ${past.metadata.step}, ${past.metadata.source}`);
      accepted.clear();
      for (const it of past.values.log) accepted.add(it);
      commands.splice(0, Infinity, ...commands.filter((it) => !it.update));
      await send(null, past.config);
    } else if (what === "edit") await edit(state, k).catch((error) => /Ambiguous update|not found/.test(error) || Promise.reject(error));
    else await send(null);
  }
  const log = state.values.log.map(String);
  for (const it of new Set([...log, ...accepted])) {
    const times = log.filter((each) => each === it).length;
    if (times !== (refused.has(it) && !accepted.has(it) ? 0 : 1)) wrong.push(`${it} is there ${times} times`);
  }
  for (const [it, n] of Object.entries(paid)) if (n > 1) wrong.push(`${it} was paid ${n} times`);
  return { seed, wrong, story };
}

const [seeds, broken] = [Array.from({ length: Number(COUNT) }, (_, k) => Number(FIRST) + k), []];
await Promise.all(Array.from({ length: 8 }, async () => {
  while (seeds.length) broken.push(...[await play(seeds.pop())].filter((it) => it.wrong.length));
}));
broken.sort((a, b) => a.story.length - b.story.length);
for (const it of broken.slice(0, 5)) console.log([it.seed, it.wrong, ...it.story].join("\n    "));
console.log(counts, broken.slice(0, 40).map((it) => `${it.seed}: ${it.wrong[0]}`));
process.exit(Number(broken.length > 0));
