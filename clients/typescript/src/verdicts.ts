/**
 * What one failed attempt proves. No I/O.
 *
 * A refusal always says that the copy which it answers was not executed. But a proxy, or a browser
 * itself, may have sent an earlier copy without telling us, and that one may have committed. So
 * "nothing was applied" needs a refusal that holds for every copy.
 */

import { jsonOf, type NoReply, type Reply } from "./http.js";

/** The owner gives these, having found no earlier copy under the key. It will run no later one. */
export const FROM_THE_OWNER: ReadonlySet<string> = new Set([
  "BAD_FILE",
  "BAD_TIMER",
  "CANCELLED",
  "DATABASE_EXISTS",
  "DATABASE_QUOTA_EXCEEDED",
  "FENCED",
  "LEASE_HELD",
  "NO_SUCH_DATABASE",
  "OUT_OF_MEMORY",
  "QUARANTINED",
  "RESPONSE_TOO_LARGE",
  "SCHEMA_TOO_LARGE",
  "STORAGE_QUOTA_EXCEEDED",
  "TOO_LARGE_FOR_NODE",
  "TOO_MANY_COLD_PAGES",
  "TOO_MANY_LEASES",
  "UPGRADE_NEEDED",
]);

/** The request's own bytes are at fault, so no node can have taken them. */
export const MALFORMED: ReadonlySet<string> = new Set([
  "BAD_HEADER",
  "BAD_NAME",
  "BAD_REQUEST",
  "BATON_INVALID",
  "BODY_TOO_LARGE",
  "FILE_TOO_LARGE",
  "FORBIDDEN",
  "METHOD_NOT_ALLOWED",
  "NOT_FOUND",
  "TOKEN_MISSING",
]);

export interface Failure {
  /** What the attempt says about itself, and no earlier one. */
  verdict: "unreached" | "untrusted" | "busy" | "rejected" | "in doubt";
  code: string;
  message: string;
  retryAfterMs?: number;
  /** With `TOO_LATE`, the node's clock. */
  nodeTimeMs?: number | undefined;
}

export function judge(outcome: Reply | NoReply): Failure {
  if ("breakdown" in outcome) {
    const { breakdown, message } = outcome;
    if (breakdown === "unreached") return { verdict: breakdown, code: "UNREACHABLE", message };
    if (breakdown !== "untrusted") return { verdict: "in doubt", code: "NO_REPLY", message };
    const advice = "for a private authority, set NODE_EXTRA_CA_CERTS";
    return { verdict: breakdown, code: "UNTRUSTED", message: `${message}; ${advice}` };
  }
  const { status, headers } = outcome;
  const problem = jsonOf(outcome);
  const code = String(problem?.code ?? `HTTP_${status}`);
  const message = String(problem?.message ?? "this reply is not Roost's, or is not whole");
  if (code === "RETRY" || code === "BODY_INCOMPLETE" || status === 429) {
    const retryAfterMs = Math.max(0, 1000 * Number(headers.get("Retry-After")) || 0);
    return { verdict: "busy", code, message, retryAfterMs };
  }
  // A proxy's 408, 502 or 503 says nothing of what the node behind it did.
  const isRefusal = (status >= 300 && status < 500 && status !== 408) || code === "DAMAGED";
  const nodeTimeMs = typeof problem?.now === "number" ? 1000 * problem.now : undefined;
  return { verdict: isRefusal ? "rejected" : "in doubt", code, message, nodeTimeMs };
}
