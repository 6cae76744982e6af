// Finding, browsing, forking and restoring databases in the console.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { startFleet } from "../clients/fleet.js";
import { HOSTILE, open, run, sees } from "./pages.js";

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

const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
const cells = (page, row = "") => page.locator(`#rows tbody tr${row} td`).allTextContents();

async function browse(page, table, caption) {
  await press(page, table);
  await sees(page, "#pages", caption);
  return cells(page);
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
  assert.deepEqual(await cells(page, ":first-child"), ["1", `${"0".repeat(2000)}…`, "blob of 2 MiB", "2"]);
  assert.equal((await browse(page, "Next", "rows 51 to 100"))[0], "51");
  await browse(page, "Last", "rows 71 to 120");
  assert.deepEqual(await cells(page, ":last-child"), ["120", "NULL", "blob of 0 B", "240"]);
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
