// The built package in a real browser, on a page of another origin.

import { execSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { chromium } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { localFleet } from "../src/testing.js";

const PAGE = `<script type="importmap">{"imports": {"js-base64": "/node_modules/js-base64/base64.mjs"}}</script>
<script type="module">
  import { Client } from "/dist/index.js";
  window.use = async (url, deadlineMs) => {
    const client = new Client(url, { token: "any", deadlineMs });
    const [a, b] = [client.database("a"), client.database("b", { strict: true })];
    await a.execute("CREATE TABLE t AS SELECT ? AS x", [new Uint8Array([7])]);
    await b.importFile(await a.exportFile());
    return [(await b.execute("SELECT x FROM t")).rows[0][0][0], await a.delete(), await a.describe()];
  };
</script>`;

test("a page of an allowed site uses a database, and another site's cannot", async () => {
  const site = createServer(async ({ url }, response) => {
    if (!url?.endsWith("js")) return response.setHeader("Content-Type", "text/html").end(PAGE);
    return response.setHeader("Content-Type", "text/javascript").end(await readFile(`.${url}`));
  });
  await once(site.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => site.close().closeAllConnections());
  const { port } = site.address() as AddressInfo;
  const fleet = await localFleet("--nodes=1", `--allow-origin=http://127.0.0.1:${port}`);
  onTestFinished(fleet.stop);
  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
  const browser = await chromium.launch({
    executablePath,
    args: ["--disable-gpu", "--disable-quic"],
  });
  onTestFinished(() => browser.close());

  const page = await browser.newPage();
  await page.goto(`http://localhost:${port}`);
  await expect(page.evaluate(`use("${fleet.urls[0]}", 500)`)).rejects.toThrow("NO_REPLY");
  await page.goto(`http://127.0.0.1:${port}`);
  expect(await page.evaluate(`use("${fleet.urls[0]}")`)).toEqual([7, true, null]);
});
