import { test } from "vitest";

/** A test that is expected to fail, and only by the assertion whose message matches `symptom`. */
export function knownBug(name: string, symptom: RegExp, body: () => Promise<void>): void {
  test.fails(name, () =>
    body().catch((error) => {
      if (error.name === "AssertionError" && symptom.test(error.message)) throw error;
      // `test.fails` would accept any throw, but reports a test that returns.
      console.warn("This is not the known bug:", error);
    }),
  );
}
