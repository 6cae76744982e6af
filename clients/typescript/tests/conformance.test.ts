// LangGraph's own tests of a checkpointer.

import { randomUUID } from "node:crypto";
import { deltaChannelHistoryTests, validate } from "@langchain/langgraph-checkpoint-validation";
import { afterAll } from "vitest";
import { Client } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { localFleet } from "../src/testing.js";

// A fleet of its own, since each listing of all threads goes through every name in the bucket.
const fleet = await localFleet("--nodes=1");
afterAll(fleet.stop);

const initializer = {
  checkpointerName: "RoostSaver",
  createCheckpointer: () => new RoostSaver(new Client(fleet.urls), { prefix: `${randomUUID()}.` }),
};
validate(initializer);
deltaChannelHistoryTests(initializer);
