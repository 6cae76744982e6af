"""Each step of a LangGraph.js `bulkUpdateState` reads the thread anew, and so forgets what the update first saw. Another worker's whole turn
that lands between two steps gives no Conflict. Both are acknowledged, and that turn is gone from the thread's state.

It needs Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
"""
from fleet import *

PROGRAM = r"""
import { Annotation, Command, START, StateGraph, interrupt } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const [url, control] = [process.env.URL, process.env.CONTROL === "1"];
const client = new Client(url);
const config = { configurable: { thread_id: "t" } };
const State = Annotation.Root({ log: Annotation({ reducer: (a, b) => a.concat(b), default: () => [] }) });

// An ordinary proxy, which can hold a request back for a while.
const { createServer } = await import("node:http");
let before = async () => {};
const proxy = createServer(async (request, response) => {
  const chunks = [];
  for await (const chunk of request) chunks.push(chunk);
  const body = Buffer.concat(chunks);
  await before(body.toString());
  const headers = Object.entries(request.headers).filter(([name]) => /^(roost-|idempotency-)/.test(name));
  const reply = await fetch(url + request.url, { method: request.method, headers, body: body.length ? body : undefined });
  response.writeHead(reply.status, [...reply.headers].filter(([name]) => name.startsWith("roost-")).flat());
  response.end(Buffer.from(await reply.arrayBuffer()));
});
await new Promise((resolve) => proxy.listen(0, "127.0.0.1", resolve));
const slowClient = new Client(`http://127.0.0.1:${proxy.address().port}`);

const worker = (client) => new StateGraph(State).addNode("model", (state) => ({ log: [`done: ${state.log.at(-1)}`] }))
  .addEdge(START, "model").compile({ checkpointer: new RoostSaver(client) });
const [editor, other] = [worker(slowClient), worker(client)];
await other.invoke({ log: ["hello"] }, config);
let [hasSaved, turn] = [false, undefined];
const takeTurn = () => (turn = other.invoke({ log: ["pay"] }, config));
if (control) await takeTurn();
before = async (body) => {
  if (hasSaved && !turn) await takeTurn();
  hasSaved ||= body.includes("INTO checkpoints");
};
const steps = ["edit 1", "edit 2"].map((text) => ({ updates: [{ values: { log: [text] }, asNode: "model" }] }));
const update = await editor.bulkUpdateState(config, steps).then(() => "succeeded", (error) => `threw ${error.code}`);
if (!turn) throw new Error("the other worker took no turn");
const { log } = (await other.getState(config)).values;
console.log(JSON.stringify([log.includes("done: pay"), `a turn returned [${(await turn).log}]; the update ${update}; the thread has [${log}]`]));
process.exit(0);
"""

fleet, package = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients/typescript"
env = {"PATH": os.environ["PATH"], "URL": f"http://127.0.0.1:{fleet.ports[0]}", "LANGSMITH_TRACING": "false",
       "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(["node", "--input-type=module", "-e", PROGRAM], cwd=package, env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(*json.loads(ran.stdout.splitlines()[-1]))
