/** Recognises a `Command` by id that comes again after the thread has gone past its questions. */

import { createHash } from "node:crypto";
import { BaseMessage } from "@langchain/core/messages";
import { isCommand } from "@langchain/langgraph";
import type { Loop } from "./private-types.js";
import { namedIds } from "./questions.js";

// With a digest of a `Command`, this makes a channel that LangGraph ignores.
const MARK = "__roost_command_";

/** The channel whose write records the loop's input, if that answers by id and writes more. */
export function markOf(loop: Loop): string | undefined {
  if (!isCommand(loop.input) || !namedIds(loop)) return undefined;
  const { resume, update, goto } = loop.input;
  if (!update && [goto ?? []].flat().length === 0) return undefined;
  try {
    const text = JSON.stringify([resume, update, goto], comparable);
    return MARK + createHash("sha256").update(text).digest("hex").slice(0, 32);
  } catch {
    // It is circular, or too large for one string.
    return undefined;
  }
}

function comparable(this: Record<string, unknown>, key: string, value: unknown): unknown {
  const given = this[key];
  // LangGraph gives an id to a message that has none, so a repeat may have one.
  if (BaseMessage.isInstance(given) && given.type !== "remove") {
    return { ...given.toDict().data, type: given.type, id: undefined };
  }
  if (value instanceof Map || value instanceof Set) return [...value];
  return typeof value === "bigint" ? String(value) : value;
}
