import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { expect, inject, test } from "vitest";

test("the README's examples run on the built package, and print what they say", () => {
  const blocks = [...readFileSync("README.md", "utf8").matchAll(/```js\n(.*?)```/gs)];
  const examples = blocks.map(([, code]) => code).join("");
  const input = examples.replace(/http:\/\/127.0.0.1:808(\d)/g, (_, n) =>
    String(inject("urls")[n]),
  );
  const promised = [...examples.matchAll(/^ *console.log.*\/\/ (.*)/gm)].map(([, line]) => line);
  const env = { NO_COLOR: "1" };
  const printed = execFileSync(process.execPath, ["--input-type=module"], { input, env });
  expect(printed.toString().trim().split("\n")).toEqual(promised);
});
