// Requests to the node that served this page, and the token that they may need.

import { $ } from "./dom.js";

let signingIn = null;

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

/** Gives the reply's JSON. A 401 executed nothing, so the request is sent again with a new token. */
export async function request(path, { patienceMs = 30_000, key, ...options } = {}) {
  for (;;) {
    const { token } = sessionStorage;
    $("change-token").hidden = !token;
    const headers = { ...(token && { Authorization: `Bearer ${token}` }), ...(key && { "Idempotency-Key": key }) };
    const signal = AbortSignal.timeout(patienceMs);
    const reply = await fetch(path, { ...options, headers, signal }).catch(() => {
      throw new Error(`${location.host} does not answer. Every node serves this console.`);
    });
    const body = await reply.json().catch(() => ({ message: `HTTP status ${reply.status}` }));
    if (reply.ok) return body;
    if (reply.status !== 401) throw Object.assign(new Error(body.message), { status: reply.status, code: body.code });
    if (token === sessionStorage.token) await askForToken(token ? body.message : "");
  }
}
