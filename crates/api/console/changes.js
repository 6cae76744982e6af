// Requests that may change a database: each applies once, and a failure says whether it may have.

import { request } from "./api.js";

/** What the keys must begin with, if a database has lost some of its own. */
let keyStamp = "";

/** The answer may be a proxy's, or be to the browser's second copy and say nothing of the first. */
function explain({ status, code, message }, subject) {
  if (code === "KEYS_LOST") {
    keyStamp = message.match(/after-[0-9a-f]{8}-/)?.[0] ?? "";
    return `This database was damaged lately, and cannot tell whether the ${subject} has run. Look, and then run it again.`;
  }
  const isOfOneCopy = !code || ["BODY_INCOMPLETE", "REPLY_DELETED", "TENANT_SUSPENDED", "TOO_LATE"].includes(code);
  const isRefusal = status < 500 && status !== 429 && !isOfOneCopy;
  return isRefusal ? message : `${message.replace(/\.$/, "")}. The ${subject} may or may not have run.`;
}

/** `subject` is what an error calls the change. */
export function change(subject, path, body, patienceMs) {
  // A browser sends even a POST again, unasked, if a connection that it has used before breaks.
  const key = keyStamp + crypto.getRandomValues(new Uint32Array(4)).join("-");
  return request(path, { method: "POST", key, body: JSON.stringify(body), patienceMs }).catch((error) => {
    throw new Error(explain(error, subject));
  });
}

/** Longer than the gap in a double click, and than a held key takes to begin repeating. */
const BOUNCE_MS = 700;

/**
 * Gives a function that tells whether a submission of `form` only echoes the last, as a double click or a held key does.
 * Disabling the button is not enough, since a change can be over before the second click.
 */
export function watchForBounces(form) {
  let last = -Infinity;
  form.addEventListener("input", () => (last = -Infinity));
  return ({ timeStamp }) => {
    const isBounce = timeStamp - last < BOUNCE_MS;
    last = timeStamp;
    return isBounce;
  };
}
