// The console, in a real browser, on a real fleet.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";

import { ROOST, startFleet } from "../clients/fleet.js";
import { browser, HOSTILE, open, run, sees } from "./pages.js";

const fleet = await startFleet();
after(() => fleet.stop());

test("opening a database creates nothing, and SQL then does", async (t) => {
  const page = await open(t, fleet.nodes[0].url);
  await page.getByRole("link", { name: "Database" }).click();
  await page.getByLabel("Database").fill("notes");
  await page.keyboard.press("Enter");
  await sees(page, "#run", "Create and run");
  assert.equal((await fetch(`${fleet.nodes[0].url}/db/notes`)).status, 404);

  await run(page, "CREATE TABLE t (x); INSERT INTO t VALUES (9007199254740993)", "The statements ran");
  await run(page, "SELECT x, NULL, x'0102' FROM t", "1 row");
  assert.deepEqual(await page.locator("#rows td").allTextContents(), ["9007199254740993", "NULL", "x'0102'"]);
  await run(page, "SELECT * FROM nowhere", "no such table");
  await run(page, "BEGIN; DELETE FROM t", "rolled back");

  const [owner] = await fleet.ownerAndOther("notes");
  await sees(page, "#details", owner.name);
  await sees(page, "#details", /^\w+\/.*\/notes$/);
});

test("SQL applies once, though the browser sends it again when a connection breaks", async (t) => {
  let repliesToLose = 1;
  const balancer = createServer((front) => {
    const back = connect(new URL(fleet.nodes[0].url).port, "127.0.0.1");
    let isDoomed = false;
    front.on("data", (bytes) => (isDoomed ||= bytes.includes("INSERT") && repliesToLose-- > 0)).pipe(back);
    back.on("data", (bytes) => (isDoomed ? front.destroy() : front.write(bytes)));
    for (const [one, other] of [[front, back], [back, front]]) one.on("error", () => {}).on("close", () => other.destroy());
  });
  await once(balancer.listen(0, "127.0.0.1").unref(), "listening");
  const page = await open(t, `http://127.0.0.1:${balancer.address().port}/#db/once`);
  await run(page, "CREATE TABLE t (x)", "0 rows changed");
  await run(page, "INSERT INTO t VALUES (1)", /1 row changed|may or may not/);
  await run(page, "SELECT count(*) FROM t", /^1 row ·/);
  assert.deepEqual(await page.locator("#rows td").allTextContents(), ["1"]);
});

test("an answer that may follow a commit says so, and a stamp that is asked for is used", async (t) => {
  const answers = [
    { status: 502, body: "<html>" },
    { status: 403, json: { code: "TENANT_SUSPENDED", message: "suspended" } },
    { status: 409, json: { code: "KEYS_LOST", message: "begin it with after-0123abcd- and so on" } },
  ];
  let key, notAfter;
  const page = await open(t, `${fleet.nodes[0].url}/#db/doubts`, (page) =>
    page.route("**/pipeline", (route) => {
      if (!route.request().postData().includes("CREATE")) return route.continue();
      key = route.request().headers()["idempotency-key"];
      notAfter = route.request().headers()["roost-not-after"];
      return answers.length ? route.fulfill(answers.shift()) : route.continue();
    }),
  );
  for (const outcome of ["may or may not have run", "suspended. The SQL may or may not", "cannot tell", "0 rows changed"]) await run(page, "CREATE TABLE t (x)", outcome);
  assert.match(key, /^after-0123abcd-/);
  assert.ok(Math.abs(notAfter - Date.now() / 1000 - 480) < 120);
});

test("a busy database is among the heaviest, and leads to its page", async (t) => {
  const page = await open(t, fleet.nodes[0].url);
  const requests = [{ type: "execute", stmt: { sql: "CREATE TABLE IF NOT EXISTS t AS SELECT zeroblob(1e6)" } }];
  const write = () => fetch(`${fleet.url("busy", fleet.nodes[0])}v3/pipeline`, { method: "POST", body: JSON.stringify({ requests }) });
  const writing = setInterval(write, 200);
  await sees(page, "#tenants", "busy").finally(() => clearInterval(writing));
  await page.locator("#databases").getByRole("link", { name: "busy" }).click();
  await sees(page, "#details", /busy$/);
});

test("hostile results, errors and names stay text", async (t) => {
  const page = await open(t, `${fleet.nodes[0].url}/#db/hostile`, (page) =>
    page.route("**/fleet?*", async (route) => {
      const json = await (await route.fetch()).json();
      json.node = json.nodes[0].name = HOSTILE;
      json.takeovers = [{ node: HOSTILE, by: HOSTILE, reason: HOSTILE, explanation: HOSTILE, at_ms: json.now_ms }];
      await route.fulfill({ json });
    }),
  );
  await run(page, `SELECT '${HOSTILE.replaceAll("'", "''")}' AS [${HOSTILE}]`, "1 row");
  assert.deepEqual(await page.locator("#rows :is(th, td)").allTextContents(), [HOSTILE, HOSTILE]);
  await run(page, `SELECT * FROM [${HOSTILE}]`, HOSTILE);
  await page.getByRole("link", { name: "Fleet" }).click();
  await sees(page, "#nodes", HOSTILE);
  await sees(page, "#takeovers", HOSTILE);
  assert.equal(await page.locator("main img").count(), 0);

  const other = await browser.newPage();
  await other.goto(fleet.nodes[0].url);
  await assert.rejects(other.evaluate(() => (document.body.innerHTML = "<b>")), /TrustedHTML/);
  await other.close();
});

test("a takeover appears with its reason, and a node that has gone says so", async (t) => {
  const [first, second, third] = fleet.nodes;
  const [page, orphan] = await Promise.all([open(t, first.url), open(t, third.url)]);
  await sees(page, "#health", "3 nodes serving");
  await sees(orphan, "#nodes", second.name);
  await page.locator('#charts path.limit[d*="L"]').waitFor({ state: "attached" });

  process.kill(third.pid, "SIGKILL");
  await sees(page, "#takeovers", /refuses connections|does not answer/);
  await sees(page, "#takeovers", /sealed by n\d in/);
  await sees(page, "#charts", third.name);
  await sees(page, "#health", "2 nodes serving");
  await sees(orphan, "#trouble", "does not answer");
});

test("a fleet with keys asks for a token, and shows only what it allows", async (t) => {
  const cwd = mkdtempSync(join(tmpdir(), "roost-keys-"));
  const token = (...flags) => execFileSync(ROOST, ["token", ...flags], { cwd, encoding: "utf8" }).trim();
  token("keygen");
  const locked = await startFleet({ size: 1, flags: ["--keys", join(cwd, "roost.pub")] });
  t.after(() => locked.stop().then(() => rmSync(cwd, { recursive: true })));
  const page = await open(t, locked.nodes[0].url);
  const enter = async (text) => {
    await page.getByLabel("Token").fill(text);
    await page.getByRole("button", { name: "Continue" }).click();
  };

  await enter("nonsense");
  await sees(page, "#refusal", /token/);
  await enter(token("create", "--db", "mine"));
  await sees(page, "#trouble", "admin token");
  await page.getByRole("link", { name: "Databases" }).click();
  await sees(page, "#listed", "Only an admin token");
  await page.goto(`${locked.nodes[0].url}/#db/mine`);
  await run(page, "CREATE TABLE t (x)", "0 rows changed");

  await page.getByRole("button", { name: "Change token" }).click();
  await enter(token("create", "--admin", "--read-only"));
  await sees(page, "#details", "Epoch");
  await run(page, "DROP TABLE t", /read-?only/);
  await page.getByRole("button", { name: "t", exact: true }).click();
  await sees(page, "#pages", "no rows");
  await page.getByRole("link", { name: "Fleet" }).click();
  await sees(page, "#health", "1 node serving");
});
