import { defineConfig } from "vitest/config";

export default defineConfig({
  // By default Vite compiles no `.cts` file.
  oxc: { include: /\.c?ts$/ },
  test: {
    // LangGraph's conformance tests expect them.
    globals: true,
    globalSetup: "tests/shared-fleet.ts",
    testTimeout: 120_000,
    hookTimeout: 120_000,
  },
});
