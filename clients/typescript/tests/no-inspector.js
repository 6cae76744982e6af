// For `tools.test.ts`, which runs it where `node:inspector` is forbidden. Its node asks to pay 10, and
// then 20, and then 1000.

import { Annotation, Command, START, StateGraph, interrupt as stock } from "@langchain/langgraph";
import { Client } from "../dist/index.js";
import { interrupt, RoostSaver } from "../dist/langgraph/index.js";

const checkpointer = new RoostSaver(new Client(process.argv[2]));
const thread = { configurable: { thread_id: crypto.randomUUID() } };
const amounts = [10, 10, 20];

function run(ask, input) {
  const pay = () => {
    const amount = amounts.shift() ?? 1000;
    if (ask(amount)) console.log(`paid ${amount}`);
    return {};
  };
  return new StateGraph(Annotation.Root({ log: Annotation }))
    .addNode("pay", pay)
    .addEdge(START, "pay")
    .compile({ checkpointer })
    .invoke(input, thread)
    .catch((error) => console.log(error.code));
}

await run(stock, { log: [] });
await run(stock, new Command({ resume: "yes" }));
await run(interrupt, null);
await run(interrupt, new Command({ resume: "yes" }));
await run(interrupt, new Command({ resume: "yes" }));
