// A proxy to a real node, which records requests and spoils them to order. It only passes on a
// client's question for the time.

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { inject, onTestFinished } from "vitest";

export interface Fault {
  forwards?: boolean;
  /** What to answer. With none, the connection is closed. */
  status?: number;
  problem?: { code: string; message?: string };
  sendsHalf?: boolean;
}

export const LOST_REPLY: Fault = { forwards: true };

export function refusal(status: number, code: string, forwards = false): Fault {
  return { status, forwards, problem: { code, message: "spoilt" } };
}

export async function startProxy(whenOver = onTestFinished) {
  const proxy = {
    url: "",
    /** One for each of the next requests. */
    faults: [] as Fault[],
    /** For the requests after those. It may also hold one back. */
    judge: async (_body: string): Promise<Fault | undefined> => undefined,
    seen: [] as { headers: Record<string, string>; body: string }[],
  };
  const server = createServer(async (request, response) => {
    if (request.url === "/health") {
      response.end(await (await fetch(`${inject("urls")[0]}/health`)).text());
      return;
    }
    const body = await buffer(request);
    const ours = Object.entries(request.headers).filter(([name]) => /^(roost|idem)/.test(name));
    const headers = Object.fromEntries(ours) as Record<string, string>;
    proxy.seen.push({ headers, body: body.toString() });
    const fault = proxy.faults.shift() ?? (await proxy.judge(body.toString()));
    if (!fault || fault.forwards) {
      const options = { method: request.method, headers, body: body.length ? body : undefined };
      const reply = await fetch(`${inject("urls")[0]}${request.url}`, options as RequestInit);
      const bytes = Buffer.from(await reply.arrayBuffer());
      if (!fault || fault.sendsHalf) {
        const passed = [...reply.headers].filter(([name]) => name.startsWith("roost-"));
        response.writeHead(reply.status, Object.fromEntries(passed));
        response.end(fault ? bytes.subarray(0, bytes.length / 2) : bytes);
        return;
      }
    }
    if (!fault.status) response.destroy();
    else response.writeHead(fault.status).end(JSON.stringify(fault.problem) ?? "<html>");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  whenOver(() => server.close().closeAllConnections());
  proxy.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return proxy;
}
