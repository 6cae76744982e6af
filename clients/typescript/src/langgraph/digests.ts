/** Digests that are equal for what a caller sends and for its repeat, in any process. */

import { createHash } from "node:crypto";
import { BaseMessage } from "@langchain/core/messages";

/** Undefined for a value that is circular, or too large for one string. */
export function digestOf(value: unknown): string | undefined {
  try {
    const text = JSON.stringify(value, comparable);
    return createHash("sha256").update(text).digest("hex").slice(0, 32);
  } catch {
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
