import { expect, test } from "vitest";
import * as errors from "../src/errors.js";

test("an error keeps its name when a minifier renames its class", () => {
  const { REFUSALS: _, hasCode: __, lacksTable: ___, ...classes } = errors;
  for (const [name, kind] of Object.entries<typeof errors.RoostError>(classes)) {
    class Minified extends kind {}
    expect(new Minified("CODE", "message").name).toBe(name);
  }
});
