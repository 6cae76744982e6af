// One fleet for all the tests that harm no node.

import type { TestProject } from "vitest/node";
import { localFleet } from "../src/testing.js";

declare module "vitest" {
  interface ProvidedContext {
    urls: string[];
  }
}

export default async function setUp(project: TestProject) {
  const fleet = await localFleet();
  project.provide("urls", fleet.urls);
  return fleet.stop;
}
