// What the console's tests do with a page.

import assert from "node:assert/strict";
import { after, before } from "node:test";

import { launch } from "./browser.js";

export const HOSTILE = `<img src=x onerror="document.title='owned'">`;

export let browser;
before(async () => (browser = await launch()));
after(() => browser.close());

/** The test fails if the page throws, breaks its policy, or asks anything of another host. */
export async function open(t, url, prepare = () => {}) {
  const page = await browser.newPage();
  const complaints = [];
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (line) => /Security Policy|Trusted/.test(line.text()) && complaints.push(line.text()));
  page.on("request", (sent) => sent.url().startsWith(new URL(url).origin) || complaints.push(sent.url()));
  t.after(async () => {
    // A route that is still answering a poll would throw once its page has closed.
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
    assert.deepEqual(complaints, []);
  });
  await prepare(page);
  await page.goto(url);
  return page;
}

export const sees = (page, where, text) => page.locator(where).getByText(text).first().waitFor();

export async function run(page, sql, outcome) {
  await page.getByLabel("SQL").fill(sql);
  await page.keyboard.press("Control+Enter");
  await sees(page, "#outcome", outcome);
}

export const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
export const cells = (page, row = "") => page.locator(`#rows tbody tr${row} td`).allTextContents();

export async function browse(page, table, caption) {
  await press(page, table);
  await sees(page, "#pages", caption);
  return cells(page);
}
