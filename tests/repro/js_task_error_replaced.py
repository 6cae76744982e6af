"""Under the LangGraph.js RoostSaver, code that catches a failed task's error gets an AbortError in its place, so it cannot tell what went wrong,
and skips its compensation. MemorySaver gives the task's own error. It needs Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
"""
import json, os, subprocess, sys
from fleet import Fleet, verdict

PROGRAM = """
import { entrypoint, MemorySaver, task } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const checkpointer = process.env.CONTROL ? new MemorySaver() : new RoostSaver(new Client([process.env.URL]));
const [pay, caught] = [task("pay", async () => { throw new Error("card declined"); }), []];
const order = entrypoint({ name: "order", checkpointer }, () => pay().catch((error) => void caught.push(error.message)));
for (const durability of [undefined, "sync", "async", "exit"])
  await order.invoke(1, { configurable: { thread_id: `with-${durability}` }, durability }).catch(() => {});
console.log(JSON.stringify(caught));
"""
fleet = Fleet(nodes=1)
caught = json.loads(subprocess.check_output(
    ["node", "--input-type=module", "-e", PROGRAM], cwd=os.environ["ROOST_SRC"] + "/clients/typescript", timeout=90,
    env={**os.environ, "URL": f"http://127.0.0.1:{fleet.ports[0]}", "CONTROL": "1" * ("--control" in sys.argv)}))
verdict(caught == ["card declined"] * 4, f"a task threw 'card declined', and its caller caught {caught}")
