// Makes docs/console.png: a fleet under load, one of whose nodes is killed and another stopped.
// Usage: node picture.js FILE

import { request } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { startFleet } from "../clients/fleet.js";
import { launch } from "./browser.js";

const SESSIONS = 1500;
const CREATE = "CREATE TABLE turns (body BLOB)";
const WRITE = "INSERT INTO turns VALUES (randomblob(600))";
const READ = "SELECT max(rowid) FROM turns";
/** Sessions are dealt to these in turn, so a name that is there more often has more. */
const TENANTS = ["acme", "acme", "acme", "acme", "birch", "birch", "cobalt", "cobalt", "dune", "ember", "fjord"];

const fleet = await startFleet({ size: 14, flags: ["--latency=cloud"], withKeys: true });
const tokens = TENANTS.map((tenant) => fleet.token(`--prefix=${tenant}.`, `--tenant=${tenant}`));
const [killed, stopped, ...others] = fleet.nodes.toReversed();
let isOver = false;

async function session(number) {
  const tenant = number % TENANTS.length;
  const headers = { Authorization: `Bearer ${tokens[tenant]}` };
  const url = `${fleet.url(`${TENANTS[tenant]}.session-${number}`, others[number % others.length])}v3/pipeline`;
  await sleep(Math.random() * 15_000);
  for (let sql = CREATE; !isOver; sql = Math.random() < 0.7 ? WRITE : READ) {
    const body = JSON.stringify({ requests: [{ type: "execute", stmt: { sql } }, { type: "close" }] });
    // Not fetch, which would need more than a core for this.
    await new Promise((done) => request(url, { method: "POST", headers }, (reply) => done(reply.toArray())).end(body));
    await sleep(Math.random() * 1500);
  }
}

const sessions = Array.from({ length: SESSIONS }, (_, number) => session(number));
const browser = await launch();
const page = await browser.newPage({ viewport: { width: 1400, height: 1180 }, deviceScaleFactor: 1.5 });
await page.goto(fleet.nodes[0].url);
await page.getByLabel("Token").fill(fleet.token("--admin", "--read-only"));
await page.keyboard.press("Enter");
await sleep(45_000);
process.kill(stopped.pid, "SIGTERM");
await sleep(30_000);
process.kill(killed.pid, "SIGKILL");
await sleep(30_000);
await page.screenshot({ path: process.argv[2] });

isOver = true;
await Promise.all([...sessions, browser.close()]);
await fleet.stop();
