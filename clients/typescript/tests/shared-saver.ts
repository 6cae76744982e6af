// A client and savers on the shared fleet.

import type { PendingWrite } from "@langchain/langgraph-checkpoint";
import { inject, onTestFinished } from "vitest";
import { Client } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { linger } from "../src/langgraph/outbox.js";
import { Death } from "./disturbed.js";

export const client = new Client(inject("urls"));
export const checkpointer = new RoostSaver(client);

/** In this test a commit is sent only when its graph waits for it, however slow the machine is. */
export function lingerLong(): void {
  const { ms } = linger;
  linger.ms = 60_000;
  onTestFinished(() => void Object.assign(linger, { ms }));
}

/** A saver that dies at a write to `channel` if `isTime`. Its other saves go on meanwhile. */
export function dyingAtAWriteTo(channel: string, isTime: () => boolean | Promise<boolean>) {
  const isWatched = ([name]: PendingWrite) => name === channel;
  class Dying extends RoostSaver {
    override async putWrites(...args: Parameters<RoostSaver["putWrites"]>) {
      if (args[1].some(isWatched) && (await isTime())) throw new Death();
      return super.putWrites(...args);
    }
  }
  return new Dying(client);
}
