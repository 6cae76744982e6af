/** Recognises a `Command` by id that comes again after the thread has gone past its questions. */

import { isCommand } from "@langchain/langgraph";
import { digestOf } from "./digests.js";
import type { Loop } from "./private-types.js";
import { namedIds } from "./questions.js";

// With a digest of a `Command`, this makes a channel that LangGraph ignores.
const MARK = "__roost_command_";

/** The channel whose write records the loop's input, if that answers by id and writes more. */
export function markOf(loop: Loop): string | undefined {
  if (!isCommand(loop.input) || !namedIds(loop)) return undefined;
  const { resume, update, goto } = loop.input;
  if (!update && [goto ?? []].flat().length === 0) return undefined;
  const digest = digestOf([resume, update, goto]);
  return digest && MARK + digest;
}
