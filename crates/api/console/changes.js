// Requests that may change a database: each applies once, and a failure says whether it may have.

import { lastArrival, request } from "./api.js";

/** What the keys must begin with, if a database has lost some of its own. */
let keyStamp = "";

/** After these, no copy under the same key can be executed or answered. */
const ENDS_KEY = ["KEYS_LOST", "REPLY_DELETED", "TOO_LATE"];

/** The answer may be a proxy's, or be to the browser's second copy and say nothing of the first. */
const isRefusal = ({ status, code }) => code && status < 500 && status !== 429 && !["BODY_INCOMPLETE", "TENANT_SUSPENDED"].includes(code);

/** A short name for a request, since a script may not fit in the tab's storage. It is 64 bits of FNV-1a. */
function nameOf(text) {
  const mix = (hash, byte) => BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
  return `unsettled-${new TextEncoder().encode(text).reduce(mix, 0xcbf29ce484222325n)}`;
}

/**
 * `subject` is what an error calls the change. Its key is kept until its outcome is known, even if the page is reloaded.
 * So the same change, made again meanwhile, is a repeat, and its reply has `isRepeat`.
 */
export async function change(subject, path, fields, patienceMs) {
  const body = JSON.stringify(fields);
  const name = nameOf(path + body);
  const isRepeat = name in sessionStorage;
  // A browser sends even a POST again, unasked, if a connection that it has used before breaks.
  sessionStorage[name] ??= JSON.stringify({ key: keyStamp + crypto.getRandomValues(new Uint32Array(4)).join("-"), notAfter: lastArrival() });
  try {
    const reply = await request(path, { method: "POST", body, patienceMs, ...JSON.parse(sessionStorage[name]) });
    delete sessionStorage[name];
    return { ...reply, isRepeat };
  } catch (error) {
    const cause = error.message.replace(/\.$/, "");
    if (ENDS_KEY.includes(error.code)) {
      keyStamp = cause.match(/after-[0-9a-f]{8}-/)?.[0] ?? keyStamp;
      delete sessionStorage[name];
      throw new Error(`The database cannot tell whether the ${subject} has run (${error.code}). Look, and then run it again.`);
    }
    // The refusal of a repeat says nothing of the first copy.
    if (isRepeat || !isRefusal(error)) throw new Error(`${cause}. The ${subject} may or may not have run. Run it again unchanged, and it applies once.`);
    delete sessionStorage[name];
    throw error;
  }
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
