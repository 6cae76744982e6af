// Finding, browsing, forking and restoring databases in the console.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";

import { ROOST, startFleet } from "../clients/fleet.js";
import { browse, cells, HOSTILE, open, press, run, sees } from "./pages.js";

const fleet = await startFleet();
const [{ url }] = fleet.nodes;
after(() => fleet.stop());

/** Runs a script, and gives its last transaction. */
async function write(database, sql) {
  const requests = [{ type: "sequence", sql }, { type: "close" }];
  const reply = await fetch(`${fleet.url(database)}v3/pipeline`, { method: "POST", body: JSON.stringify({ requests }) });
  assert.equal((await reply.json()).results[0].error, undefined);
  return reply.headers.get("Roost-Txid");
}

test("the list comes a page at a time, and narrows to what is typed", async (t) => {
  const names = Array.from({ length: 230 }, (_, number) => `many-${number}`);
  await Promise.all(names.map((name) => write(name, "CREATE TABLE t (x)")));
  const page = await open(t, `${url}/#db/`);
  await sees(page, "#listed", "so far");
  while ((await page.locator("#listed").getByText(/databases/).textContent()).includes("so far")) await press(page, "Find more");
  assert.deepEqual(await page.locator("#names a", { hasText: "many-" }).allTextContents(), names);

  await page.getByLabel("Database").fill("many-22");
  await sees(page, "#listed", /^11 databases$/);
  await page.getByRole("link", { name: "many-229" }).click();
  await sees(page, "#details", /many-229$/);
  assert.ok(await page.locator("#list").isHidden());
});

test("a table is browsed a page at a time, whatever its name and the size of its values", async (t) => {
  const table = `"${HOSTILE.replaceAll('"', '""')}"`;
  await write(
    "browsed",
    `CREATE TABLE ${table} ("a ""b""", long, picture, twice AS ("a ""b""" * 2));
    WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 120)
    INSERT INTO ${table} SELECT i, iif(i = 1, hex(zeroblob(50000)), NULL), zeroblob(iif(i = 1, 2 << 20, 0)) FROM n;
    CREATE VIRTUAL TABLE words USING fts5(body); INSERT INTO words VALUES ('hello');
    CREATE VIEW one AS SELECT 1.5`,
  );
  const page = await open(t, `${url}/#db/browsed`);
  await browse(page, HOSTILE, "rows 1 to 50");
  assert.deepEqual(await page.locator("#tables button").allTextContents(), [HOSTILE, "one", "words"]);
  assert.deepEqual(await cells(page, ":first-child"), ["1", `${"0".repeat(2000)}…`, `x'${"0".repeat(2000)}…' (2 MiB)`, "2"]);
  assert.equal((await browse(page, "Next", "rows 51 to 100"))[0], "51");
  await browse(page, "Last", "rows 71 to 120");
  assert.deepEqual(await cells(page, ":last-child"), ["120", "NULL", "x''", "240"]);
  assert.ok(await page.getByRole("button", { name: "Next" }).isDisabled());
  assert.deepEqual(await browse(page, "words", "words"), ["hello"]);
  assert.deepEqual(await browse(page, "one", "one"), ["1.5"]);
});

test("no SQL is sent to a sleeper until its tables are asked for", async (t) => {
  await write("sleeper", "CREATE TABLE dreams (x)");
  let statements = 0;
  const page = await open(t, `${url}/#db/sleeper`, (page) => {
    page.on("request", (sent) => (statements += sent.url().endsWith("/pipeline")));
    return page.route(`${url}/db/sleeper`, async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), owner: null } }));
  });
  await sees(page, "#tables", "Wake it");
  assert.equal(statements, 0);
  await press(page, "Wake it and show its tables");
  await sees(page, "#tables", "dreams");
});

test("an earlier state is forked and restored, and the restore is undone", async (t) => {
  const good = await write("undone", "CREATE TABLE notes (body); INSERT INTO notes VALUES ('kept')");
  await write("undone", "UPDATE notes SET body = 'spoilt'");
  const page = await open(t, `${url}/#db/undone`);
  await sees(page, "#kept", `transaction ${Number(good) + 1},`);
  assert.ok(await page.locator("#restore").isDisabled());

  await page.getByLabel("After transaction").fill(good);
  page.once("dialog", (question) => question.dismiss());
  await press(page, "Restore");
  await page.getByLabel("The fork's name").fill("undone-before");
  await press(page, "Fork");
  await sees(page, "#travelled", "Forked to");
  await press(page, "Fork");
  await sees(page, "#travelled", "choose another name");
  assert.deepEqual(await browse(page, "notes", "rows 1 to 1"), ["spoilt"]);
  const fork = await open(t, `${url}/#db/undone-before`);
  await run(fork, "SELECT body FROM notes", "1 row");
  assert.deepEqual(await cells(fork), ["kept"]);

  page.on("dialog", (question) => question.accept());
  await press(page, "Restore");
  await sees(page, "#travelled", `after transaction ${good}.`);
  assert.deepEqual(await browse(page, "notes", "rows 1 to 1"), ["kept"]);
  await press(page, "Undo");
  await sees(page, "#travelled", `after transaction ${Number(good) + 1}.`);

  await page.getByLabel("or at").fill("2999-01-01T00:00");
  await press(page, "Restore");
  await sees(page, "#travelled .bad", "has not reached 299");
  await run(page, "SELECT body FROM notes", "1 row");
  assert.deepEqual(await cells(page), ["spoilt"]);
});

/** Holds back the requests whose URL or body has `mark`, until the function that it gives is called. */
async function holdBack(page, mark) {
  let release;
  const released = new Promise((resolve) => (release = resolve));
  await page.route("**/db/*/**", async (route) => {
    if (`${route.request().url()} ${route.request().postData()}`.includes(mark)) await released;
    await route.continue();
  });
  return release;
}

test("nothing of one database is done or shown under the name of another", async (t) => {
  await Promise.all(["alpha", "beta"].map((name) => write(name, `CREATE TABLE of_${name} (x)`)));
  const page = await open(t, `${url}/#db/alpha`);
  await sees(page, "#tables", "of_alpha");
  const release = await holdBack(page, "slowly");
  await run(page, "SELECT 'slowly'", "Running");
  await page.getByLabel("Database").fill("beta");
  for (const control of ["#run", "#fork-name"]) assert.ok(await page.locator(control).isHidden());
  await page.keyboard.press("Enter");
  await browse(page, "of_beta", "no rows");
  await Promise.all([page.waitForEvent("requestfinished", (sent) => sent.postData()?.includes("slowly")), release()]);
  assert.deepEqual([await page.locator("#outcome").textContent(), await cells(page)], ["", []]);
  await page.goBack();
  await sees(page, "#rows", "slowly");
});

test("a double click or a held key makes one change", async (t) => {
  await write("twice", "CREATE TABLE t (x)");
  // The page's time stands still, so the presses are close together on any machine.
  const page = await open(t, `${url}/#db/twice`, (page) => page.addInitScript(() => Object.defineProperty(Event.prototype, "timeStamp", { get: () => window.timeMs ?? 0 })));
  await run(page, "INSERT INTO t VALUES (1)", "1 row changed");
  await press(page, "Run");
  await sees(page, "#outcome", "1 row changed");
  await page.evaluate(() => (window.timeMs = 5000));
  await page.getByLabel("SQL").dispatchEvent("keydown", { key: "Enter", ctrlKey: true, repeat: true });
  await sees(page, "#outcome", "1 row changed");
  assert.deepEqual(await browse(page, "t", "rows 1 to"), ["1"]);
  await press(page, "Run");
  await sees(page, "#outcome", "1 row changed");
  assert.deepEqual(await browse(page, "t", "rows 1 to"), ["1", "1"]);

  await page.getByLabel("The fork's name").fill("twice-forked");
  await press(page, "Fork");
  await press(page, "Fork");
  await sees(page, "#travelled .good", /Forked to.*another name/);
});

test("a script that fails says where, and what stays", async (t) => {
  const page = await open(t, `${url}/#db/partly`);
  const trigger = "CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT CASE 1 WHEN 1 THEN ';' END; END";
  await run(page, `CREATE TABLE t (x); -- ;\n${trigger}; DELETE FROM nowhere; DROP TABLE t`, /Statement 3 of 4 \(DELETE FROM nowhere\) failed.*2 statements before it stay\./);
  await run(page, "INSERT INTO t VALUES (1); BEGIN; INSERT INTO t VALUES (2)", /Statement \d of 3.*rolled back.*before it stay/);
  assert.deepEqual(await browse(page, "t", "rows 1 to"), ["1"]);
});

test("the outcome of a change is there for someone who has been away", async (t) => {
  const txid = await write("away", "CREATE TABLE t (x)");
  const page = await open(t, `${url}/#db/away`);
  page.on("dialog", (question) => question.accept());
  const restore = () => page.getByLabel("After transaction").fill(txid).then(() => press(page, "Restore"));
  for (const [mark, begin, where, outcome] of [
    ["nowhere", () => run(page, "DELETE FROM nowhere", "Running"), "#outcome", "no such table"],
    ["/restore", restore, "#travelled", "Restored"],
  ]) {
    const release = await holdBack(page, mark);
    await begin();
    await page.getByRole("link", { name: "Fleet" }).click();
    await page.goBack();
    await sees(page, where, /Running|Working/);
    await page.getByRole("link", { name: "Fleet" }).click();
    await Promise.all([page.waitForEvent("requestfinished", (sent) => `${sent.url()} ${sent.postData()}`.includes(mark)), release()]);
    await page.goBack();
    await sees(page, where, outcome);
  }
});

test("the time that is shown for a transaction names that transaction", async (t) => {
  await write("timed", "CREATE TABLE t (x)");
  const txid = await write("timed", "INSERT INTO t VALUES ('last')");
  const page = await open(t, `${url}/#db/timed`);
  await sees(page, "#kept", `transaction ${txid},`);
  for (const [n, state] of (await page.locator("#kept dd").allTextContents()).entries()) {
    const [transaction, day, time] = state.split(", ");
    // The field takes a time only in its shortest spelling.
    const shortest = time.replace(/(\.\d*?)0+$/, "$1").replace(/(:00)?\.$/, "");
    await page.getByLabel("or at").fill(`${new Date(`${day} UTC`).toISOString().slice(0, 10)}T${shortest}`);
    await page.getByLabel("The fork's name").fill(`timed-${n}`);
    await press(page, "Fork");
    await sees(page, "#travelled", `timed-${n}, as it was after ${transaction}.`);
  }
  await page.getByRole("link", { name: "timed-1" }).click();
  await sees(page, "#details", /timed-1$/);
  await run(page, "SELECT x FROM t", "1 row");
});

test("values are shown as the command prints them, in a result and in a table", async (t) => {
  await write("exact", "CREATE TABLE t (a, b, c, d, e, f); INSERT INTO t VALUES (1.0, -0.0, 1234567890123456789.0, 'a' || char(0) || 'b', x'00ff', 1e999)");
  const printed = execFileSync(ROOST, ["sql", "--url", url, "--prefix", "exact", "SELECT * FROM t"], { encoding: "utf8", stdio: "pipe" });
  const expected = printed.split("\n")[1].split("\t").slice(1);
  const page = await open(t, `${url}/#db/exact`);
  await run(page, "SELECT * FROM t", "1 row");
  assert.deepEqual(await cells(page), expected);
  assert.deepEqual(await browse(page, "t", "rows 1 to"), expected);
});

test("paging back shows each row once, and neither bad text nor many columns hide a table", async (t) => {
  const columns = Array.from({ length: 2000 }, (_, n) => `c${n} DEFAULT ${n}`);
  await write(
    "awkward",
    `CREATE TABLE long AS WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 70) SELECT i FROM n;
    CREATE TABLE bad AS SELECT CAST(x'61ff62' AS TEXT); CREATE TABLE wide (${columns}); INSERT INTO wide DEFAULT VALUES`,
  );
  const page = await open(t, `${url}/#db/awkward`);
  for (const [button, rows] of [["long", "1 to 50"], ["Last", "21 to 70"], ["Previous", "1 to 20"], ["Next", "21 to 70"]]) await browse(page, button, `rows ${rows}`);
  assert.deepEqual(await browse(page, "bad", "bad"), ["a\ufffdb"]);
  assert.equal((await browse(page, "wide", "wide")).at(-1), "1999");
});

test("a query's rows are not shown again after a restore or a deletion", async (t) => {
  const empty = await write("stale", "CREATE TABLE t (x)");
  const page = await open(t, `${url}/#db/stale`);
  const restore = () => fetch(`${url}/db/stale/restore`, { method: "POST", body: JSON.stringify({ txid: Number(empty) }) });
  const remove = () => fetch(`${url}/db/stale`, { method: "DELETE" });
  const fill = (word) => write("stale", `CREATE TABLE IF NOT EXISTS t (x); DELETE FROM t; INSERT INTO t VALUES ('${word}')`);
  const replace = () => remove().then((reply) => fill("new").then(() => reply));
  for (const [n, undo] of [restore, remove, replace].entries()) {
    await fill("gone");
    await run(page, `SELECT x, ${n} FROM t`, "1 row");
    assert.ok((await undo()).ok);
    await press(page, "Open");
    await sees(page, "#outcome", "the database has changed");
    assert.deepEqual(await cells(page), []);
  }

  await write("stale", "UPDATE t SET x = 'gone'");
  const release = await holdBack(page, "slowly");
  await run(page, "SELECT *, 'slowly' FROM t", "Running");
  await page.getByRole("link", { name: "Fleet" }).click();
  await Promise.all([page.waitForEvent("requestfinished", (sent) => sent.postData()?.includes("slowly")), release()]);
  await remove();
  await page.goBack();
  await sees(page, "#outcome", "the database has changed");
  assert.deepEqual(await cells(page), []);
});

test("paging skips no row when others delete, and says so where it cannot tell", async (t) => {
  await write(
    "moving",
    `CREATE TABLE plain AS WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200) SELECT i FROM n;
    CREATE TABLE shadowed AS SELECT i, 0 AS rowid FROM plain;
    CREATE TABLE keyed (i, a COLLATE NOCASE, b, PRIMARY KEY (a COLLATE BINARY, b)) WITHOUT ROWID;
    INSERT INTO keyed SELECT i, iif(i < 60, 'Z''', 'a') || char(0), i / 7.0 FROM plain;
    CREATE VIRTUAL TABLE words USING fts5(i); INSERT INTO words SELECT i FROM plain;
    CREATE TABLE base AS SELECT i FROM plain; CREATE VIEW seen AS SELECT i FROM base`,
  );
  const page = await open(t, `${url}/#db/moving`);
  for (const table of ["plain", "shadowed", "keyed", "words"]) {
    await browse(page, table, table);
    await write("moving", `DELETE FROM ${table} WHERE i <= 10 OR i = 50`);
    assert.equal((await browse(page, "Next", "rows 40 to 89"))[0], "51");
    await write("moving", `DELETE FROM ${table} WHERE i <= 20`);
    await browse(page, "Previous", "rows 1 to 29");
    assert.equal((await cells(page, ":last-child"))[0], "49");
  }
  await browse(page, "seen", "seen");
  await browse(page, "Next", "rows 51 to 100");
  assert.equal(await page.locator("#pages .bad").count(), 0);
  await write("moving", "DELETE FROM base WHERE i <= 10");
  await browse(page, "Next", "rows may have moved");
});

test("a write whose reply was lost applies once when it is run again, even after a reload", async (t) => {
  await write("lost", "CREATE TABLE t (x)");
  const page = await open(t, `${url}/#db/lost`);
  const insert = "INSERT INTO t VALUES (1)";
  let losses = 2;
  await page.route("**/pipeline", async (route) => {
    if (!route.request().postData().includes(insert) || losses-- <= 0) return route.continue();
    await route.fetch();
    await route.abort();
  });
  await run(page, insert, "may or may not");
  await run(page, "SELECT 1", "1 row");
  await run(page, insert, "may or may not");
  await page.reload();
  await run(page, insert, /1 row changed.*ran once/);
  assert.deepEqual(await browse(page, "t", "rows 1 to"), ["1"]);
  await run(page, `${insert};`, /1 row changed[^,]*$/);
  assert.deepEqual(await browse(page, "t", "rows 1 to"), ["1", "1"]);
});

test("a statement that fails says whether it kept rows", async (t) => {
  await write("failing", "CREATE TABLE t (x UNIQUE); INSERT INTO t VALUES (0)");
  const page = await open(t, `${url}/#db/failing`);
  await run(page, "INSERT OR FAIL INTO t VALUES (1), (2), (0)", /UNIQUE.*changed 2 rows before it failed, and that stays/);
  await run(page, "INSERT INTO t VALUES (3); INSERT OR FAIL INTO t VALUES (4), (0)", /Statement 2 of 2.*changed 1 row before/);
  await run(page, "INSERT INTO t VALUES (5), (0)", /UNIQUE constraint failed: t.x$/);
  await run(page, "INSERT INTO t VALUES (6); CREATE UNIQUE INDEX i ON t (x * 0)", /1 statement before it stay\.$/);
  await run(page, "BEGIN; INSERT OR FAIL INTO t VALUES (7), (0); COMMIT", /did not commit\.$/);
  assert.deepEqual(await browse(page, "t", "rows 1 to"), ["0", "1", "2", "3", "4", "6"]);
});

test("the fleet's own accounts are not among the heaviest databases", async (t) => {
  const idle = await startFleet({ size: 1 });
  t.after(() => idle.stop());
  await fetch(`${idle.url("real")}v3/pipeline`, { method: "POST", body: JSON.stringify({ requests: [{ type: "sequence", sql: "CREATE TABLE t (x)" }] }) });
  const page = await open(t, idle.nodes[0].url);
  await sees(page, "#databases", "real");
  assert.deepEqual(await page.locator("#databases td:first-child").allTextContents(), ["real"]);
});
