// A real fleet for the tests: `roost dev` on free ports.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const ROOST =
  process.env.ROOST_BIN ?? fileURLToPath(new URL("../../target/release/roost", import.meta.url));

export async function startFleet({ size = 3, flags = [], withKeys = false } = {}) {
  const data = mkdtempSync(join(tmpdir(), "roost-"));
  const command = ["dev", "--port=0", `--nodes=${size}`, "--data", data, "--exit-with-stdin"];
  const token = (...args) => execFileSync(ROOST, ["token", ...args], { cwd: data, encoding: "utf8" }).trim();
  if (withKeys) {
    token("keygen");
    command.push("--keys", join(data, "roost.pub"));
  }
  const dev = spawn(ROOST, [...command, ...flags], { stdio: ["pipe", "pipe", "inherit"] });
  const nodes = [];
  for await (const line of createInterface(dev.stdout)) {
    const [, name, url, pid] = line.match(/(n\d+) +(\S+) +pid (\d+)/) ?? [];
    if (name && nodes.push({ name, url, pid: Number(pid) }) === size) break;
  }
  if (nodes.length < size) throw new Error("roost dev did not start");
  dev.stdout.resume();
  const headers = withKeys ? { Authorization: `Bearer ${token("create", "--admin")}` } : {};
  const get = async (node, path) => (await fetch(`${node.url}${path}`, { headers })).json();
  // A database that is made before the nodes have met may change its owner soon afterwards.
  const deadline = Date.now() + 90_000;
  for (const node of nodes) {
    while (size > 1 && (await get(node, "/fleet")).nodes?.length !== size) {
      if (Date.now() > deadline) {
        dev.kill("SIGINT");
        throw new Error("the nodes did not meet");
      }
      await sleep(20);
    }
  }

  return {
    nodes,
    token: (...flags) => token("create", ...flags),
    url: (database, node = nodes[0], scheme = "http") => `${node.url.replace("http", scheme)}/db/${database}/`,
    /** The database's owner, and another node. */
    async ownerAndOther(database) {
      const { owner } = await get(nodes[0], `/db/${database}`);
      return [nodes.find((n) => n.name === owner), nodes.find((n) => n.name !== owner)];
    },
    async stop() {
      dev.kill("SIGINT");
      await once(dev, "exit");
      rmSync(data, { recursive: true });
    },
  };
}
