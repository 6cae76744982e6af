import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    // LangGraph's conformance tests expect them.
    globals: true,
    globalSetup: "tests/shared-fleet.ts",
    testTimeout: 120_000,
    hookTimeout: 120_000,
  },
});
