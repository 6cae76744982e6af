// Requests to the node that served this page, and the token that they may need.

import { $ } from "./dom.js";

// A key lasts ten minutes, and no copy of its request may arrive after that.
const LAST_ARRIVAL_MS = 480_000;

let signingIn = null;
/** How far the node's clock is ahead of this machine's. */
let leadMs = 0;

export function askForToken(refusal = "") {
  signingIn ??= new Promise((resolve) => {
    $("refusal").textContent = refusal;
    $("sign-in").showModal();
    $("sign-in").onclose = () => {
      // Anything but a token's own characters would make every later request throw.
      const token = $("token").value.replace(/[^\w.-]/g, "");
      if (token) sessionStorage.token = token;
      $("token").value = "";
      signingIn = null;
      resolve();
    };
  });
  return signingIn;
}

/** An SQL float stays as the node wrote it. As a JavaScript number, 1.0 would be shown as the integer 1. */
function keepFloats(name, value, context) {
  return name === "value" && this.type === "float" ? (context?.source ?? value) : value;
}

/** The `Roost-Not-After` for a key that is first used now. */
export const lastArrival = () => Math.round((Date.now() + leadMs + LAST_ARRIVAL_MS) / 1000);

/** Gives the reply's JSON, and its `Roost-Txid` as `seenTxid`. After a 401 the request is sent again, with a new token and the same key. */
export async function request(path, { patienceMs = 30_000, key, notAfter, ...options } = {}) {
  for (;;) {
    const { token } = sessionStorage;
    $("change-token").hidden = !token;
    const headers = { ...(token && { Authorization: `Bearer ${token}` }), ...(key && { "Idempotency-Key": key, "Roost-Not-After": notAfter }) };
    const signal = AbortSignal.timeout(patienceMs);
    const reply = await fetch(path, { ...options, headers, signal }).catch(() => {
      throw new Error(`${location.host} does not answer. Every node serves this console.`);
    });
    leadMs = Date.parse(reply.headers.get("Date")) - Date.now() || leadMs;
    const parsed = reply.text().then((json) => JSON.parse(json, keepFloats));
    const body = await parsed.catch(() => {
      if (reply.ok) throw new Error("The reply broke off.");
      return { message: `HTTP status ${reply.status}` };
    });
    if (reply.ok) return Object.assign(body, { seenTxid: reply.headers.get("Roost-Txid") });
    if (reply.status !== 401) throw Object.assign(new Error(body.message), { status: reply.status, code: body.code });
    if (token === sessionStorage.token) await askForToken(token ? body.message : "");
  }
}
