/**
 * Reads the question that `interrupt` is asking.
 *
 * Once a question has an answer, LangGraph.js passes its value to nothing, and an ES module's export
 * cannot be replaced. Our own `interrupt` hands the value over. For LangGraph's, this pauses V8's
 * debugger, in this thread, on the caller's frame. Attaching takes some tens of milliseconds, so it is
 * done only for a task that has answers. See journal/questions-by-value.md.
 */

import type { Debugger, Session } from "node:inspector";
import { createRequire } from "node:module";
import { interrupt as stockInterrupt } from "@langchain/langgraph";

const KEPT_MS = 5000;
const SLOT = "__roostQuestion";

let attached: { session: Session; timer: NodeJS.Timeout } | undefined;

let handedOver: [unknown] | undefined;

/** LangGraph's `interrupt`, whose question the saver can read with no `node:inspector`. */
export const interrupt = ((...args: Parameters<typeof stockInterrupt>) => {
  handedOver = [args[0]];
  try {
    return stockInterrupt(...args);
  } finally {
    handedOver = undefined;
  }
}) as typeof stockInterrupt;

/** Gives the first argument of the caller of the function `below`, or nothing if it cannot. */
export function questionAbove(below: string): [unknown] | undefined {
  if (handedOver) return handedOver;
  try {
    attached ??= attach();
  } catch {
    // This runtime has no inspector, or forbids it.
    return undefined;
  }
  const { session, timer } = attached;
  session.once("Debugger.paused", ({ params }: { params: Debugger.PausedEventDataType }) => {
    const frames = params.callFrames;
    const at = frames.findIndex((it) => it.functionName === below);
    const expression = `void (globalThis.${SLOT} = [arguments[0]])`;
    const callFrameId = at >= 0 && frames[at + 1]?.callFrameId;
    if (callFrameId) session.post("Debugger.evaluateOnCallFrame", { callFrameId, expression });
  });
  timer.refresh();
  session.post("Debugger.pause");
  session.removeAllListeners("Debugger.paused");
  const found: [unknown] | undefined = Object(globalThis)[SLOT];
  delete Object(globalThis)[SLOT];
  return found;
}

function attach(): NonNullable<typeof attached> {
  const inspector = createRequire(process.execPath)("node:inspector");
  const session: Session = new inspector.Session();
  session.connect();
  session.post("Debugger.enable");
  const detach = (): void => {
    attached = undefined;
    session.disconnect();
  };
  return { session, timer: setTimeout(detach, KEPT_MS).unref() };
}
