/** A real fleet on this machine, for tests and examples. It needs Node.js. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

export interface LocalNode {
  name: string;
  url: string;
  pid: number;
}

export interface LocalFleet {
  nodes: LocalNode[];
  urls: string[];
  /** Ends every process, and deletes the data. */
  stop(): Promise<void>;
}

/**
 * Runs `roost dev` with these flags, on free ports and an empty bucket.
 *
 * The command is `$ROOST_BIN`, or else the roost-server package's, or else `roost` on the path.
 */
export async function localFleet(...flags: string[]): Promise<LocalFleet> {
  const data = await mkdtemp(join(tmpdir(), "roost-"));
  const words = ["dev", "--port=0", `--data=${data}`, "--exit-with-stdin", ...flags];
  const dev = spawn(process.env.ROOST_BIN ?? packagedCommand() ?? "roost", words, {
    stdio: ["pipe", "pipe", "inherit"],
  });
  const ended = once(dev, "exit").catch((error: unknown) => error);
  const stop = async (): Promise<void> => {
    if (dev.pid !== undefined) dev.kill("SIGINT");
    await ended;
    await rm(data, { recursive: true, force: true });
  };
  const nodes: LocalNode[] = [];
  for await (const line of createInterface(dev.stdout)) {
    const [, name, url, pid] = /(\w+) +(\S+) +pid (\d+)/.exec(line) ?? [];
    if (name === "bucket") return { nodes, urls: nodes.map((node) => node.url), stop };
    if (name && url) nodes.push({ name, url, pid: Number(pid) });
  }
  await stop();
  const advice = "is the roost command on the path, or named in ROOST_BIN?";
  throw new Error(`roost dev did not start; ${advice}`, { cause: await ended });
}

/** Finds the npm package's command, which is on the path only under `npm run` and `npx`. */
function packagedCommand(): string | undefined {
  try {
    return createRequire(import.meta.url).resolve("roost-server/roost");
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "MODULE_NOT_FOUND") return undefined;
    throw error;
  }
}
