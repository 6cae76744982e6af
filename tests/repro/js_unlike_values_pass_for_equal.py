"""The JavaScript saver takes some unlike values for equal. A task gets another call's result if their arguments are circular, as an order is
whose lines refer to it. And a "yes" goes to a question about another record, if that has the fields `role` and `content` and only its `id` differs.
`--control` leaves out the reference, and renames `content`.

It needs Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
"""
from fleet import *

PROGRAM = r"""
import { Annotation, Command, START, StateGraph, interrupt, task } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const [checkpointer, isControl] = [new RoostSaver(new Client(process.env.URL)), process.env.CONTROL === "1"];
const pay = task("pay", (order) => `the receipt of order ${order.id}`);
const uses = {
  ask: (id) => `the ${interrupt({ grant: { id, role: "admin", [isControl ? "scope" : "content"]: "all files" } })} to user 1`,
  async call(id) {
    const order = { id, lines: [] };
    order.lines.push(isControl ? {} : { order });
    const receipt = await pay(order);
    interrupt("Go on?");
    return receipt;
  },
};
const wrong = [];
for (const [thread_id, use] of Object.entries(uses)) {
  const [ids, config] = [[1, 2], { configurable: { thread_id } }];
  const graph = new StateGraph(Annotation.Root({ done: Annotation() })).addNode("node", async () => {
    const id = ids.shift();
    return { done: `number ${id} got ${await use(id)}` };
  }).addEdge(START, "node").compile({ checkpointer });
  const [shown] = (await graph.invoke({ done: "" }, config)).__interrupt__;
  try {
    wrong.push((await graph.invoke(new Command({ resume: { [shown.id]: "yes" } }), config)).done);
  } catch (error) {
    if (!["QUESTION_CHANGED", "CALL_CHANGED"].includes(error.code)) throw error;
  }
}
console.log(JSON.stringify([wrong.length === 0, wrong.join(", and ") || "the changed question and the changed call were refused"]));
"""

fleet, package = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients/typescript"
env = {"PATH": os.environ["PATH"], "URL": f"http://127.0.0.1:{fleet.ports[0]}", "LANGSMITH_TRACING": "false",
       "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(["node", "--input-type=module", "-e", PROGRAM], cwd=package, env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(*json.loads(ran.stdout.splitlines()[-1]))
