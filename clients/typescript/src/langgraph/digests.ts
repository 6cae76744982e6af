/** Digests that are equal for a value, its repeat in any process, and its copy from the serializer. */

import { createHash } from "node:crypto";
import { type AIMessage, BaseMessage } from "@langchain/core/messages";

const ROLES = ["user", "human", "assistant", "ai", "system", "developer", "tool"];
// Any error may have these. LangGraph adds the last as a task throws it.
const OF_ANY_ERROR = ["name", "message", "stack", "pregelTaskId"];

export interface Details {
  /** Gives what stands for a message's id. */
  rankOf?: ((id: unknown) => unknown) | undefined;
  /** An error's own fields count, though it loses them when it is saved and loaded. */
  hasErrorFields?: boolean;
}

export function isMessage(value: unknown): value is { id?: unknown } {
  if (typeof value !== "object" || value === null) return false;
  return (
    BaseMessage.isInstance(value) || (ROLES.includes(Object(value).role) && "content" in value)
  );
}

/**
 * Undefined for a value that is too large for one string, or is circular and no call's argument.
 *
 * @param objects For a call's arguments. It is given the functions and the instances of classes, which
 *   may hold more than JSON shows. In a circular value those are not read, since a client is one.
 */
export function digestOf(
  value: unknown,
  objects?: unknown[],
  details: Details = {},
): string | undefined {
  const known = objects?.length ?? 0;
  for (const seen of objects ? [undefined, new Map<unknown, number>()] : [undefined]) {
    try {
      const text = JSON.stringify([value], comparable(new WeakMap(), details, objects, seen));
      return createHash("sha256").update(text).digest("hex").slice(0, 32);
    } catch {
      // The first pass fails at a circle, after it has read what the second does not.
      objects?.splice(known);
    }
  }
  objects?.push(value);
  return undefined;
}

/**
 * @param sorted Has one copy of each object, so that `JSON.stringify` still finds a circle.
 * @param seen For a circular value: the number of each object, which stands for it from then on.
 */
function comparable(
  sorted: WeakMap<object, object>,
  { rankOf, hasErrorFields }: Details,
  objects?: unknown[],
  seen?: Map<unknown, number>,
) {
  return function (this: Record<string, unknown>, key: string, value: unknown): unknown {
    const given = this[key];
    if (seen?.has(given)) return { "[seen]": seen.get(given) };
    if (Object(given) === given) seen?.set(given, seen.size);
    // LangGraph gives an id to a message that has none, so a repeat has another.
    if (BaseMessage.isInstance(given) && given.type !== "remove") {
      const { type, name, content, additional_kwargs, tool_calls } = given as AIMessage;
      const { tool_call_id, artifact, status, role, metadata, invalid_tool_calls } = Object(given);
      const ofItsKind = { tool_call_id, artifact, status, role, metadata, invalid_tool_calls };
      const [data, rank] = [
        [type, name, content, additional_kwargs, tool_calls, ofItsKind],
        rankOf?.(given.id),
      ];
      return rank ? [...data, rank] : data;
    }
    // The serializer gives a `Buffer` back as its JSON.
    const isBuffer =
      Object(value).type === "Buffer" && `${Object.keys(Object(value))}` === "type,data";
    const bytes = isBuffer ? Object(value).data : value instanceof Uint8Array && value;
    if (bytes) return Buffer.from(bytes).toString("base64");
    // These keep their data in no field that JSON shows.
    if ([Map, Set, URLSearchParams, Headers].some((kind) => value instanceof kind))
      return [...Object(value)];
    if (value instanceof ArrayBuffer) return new Uint8Array(value);
    if (value instanceof Error) {
      const own = hasErrorFields ? ownFields(value) : [];
      return own.length > 0 ? [value.message, own] : value.message;
    }
    if (typeof value === "bigint" || value instanceof RegExp) return String(value);
    if (typeof value === "function") objects?.push(value);
    if (typeof value !== "object" || value === null || Array.isArray(value)) return value;
    // A node's config is no data, and differs in each run.
    if (Object(value).configurable?.__pregel_task_id) return "config";
    const isInstance = ![null, Object.prototype].includes(Object.getPrototypeOf(value));
    if (isInstance && objects?.push(value) && seen) return null;
    const hasId = ROLES.includes(Object(value).role) && "content" in value;
    const entries = Object.entries(value).filter(([name]) => !(hasId && name === "id"));
    const rank = hasId && rankOf?.(Object(value).id);
    if (rank) entries.push(["id", rank]);
    entries.sort(([a], [b]) => (a < b ? -1 : 1));
    return sorted.get(value) ?? sorted.set(value, Object.fromEntries(entries)).get(value);
  };
}

/** None if it holds more than plain values: with a response comes the id of its request. */
function ownFields(error: Error): [string, unknown][] {
  const own = Object.entries(error).filter(([name]) => !OF_ANY_ERROR.includes(name));
  return own.some(([, it]) => Object(it) === it) ? [] : own.sort(([a], [b]) => (a < b ? -1 : 1));
}
