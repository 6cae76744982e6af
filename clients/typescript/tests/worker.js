// A worker for `leases.test.ts`, in a process of its own. It approves a thread's question, says when
// its node has begun, and sends the email once it is told to go on.

import { once } from "node:events";
import { Annotation, Command, interrupt, START, StateGraph } from "@langchain/langgraph";
import { tool } from "langchain";
import { z } from "zod";
import { Client } from "../dist/index.js";
import { RoostSaver } from "../dist/langgraph/index.js";

const [url, threadId, leaseMs] = process.argv.slice(2);
const send = tool(async () => process.send("sent"), { name: "send", schema: z.object({}) });
const log = Annotation({ reducer: (all, more) => [...all, ...more], default: () => [] });
const ask = async () => {
  const answer = interrupt("May I?");
  process.send("begun");
  await once(process, "message");
  await send.invoke({});
  return { log: [answer] };
};
const ended = await new StateGraph(Annotation.Root({ log }))
  .addNode("ask", ask)
  .addEdge(START, "ask")
  .compile({ checkpointer: new RoostSaver(new Client(url), { leaseMs: Number(leaseMs) }) })
  .invoke(new Command({ resume: "yes" }), { configurable: { thread_id: threadId } })
  .catch((error) => error);
process.send(ended.code ?? "done", () => process.disconnect());
