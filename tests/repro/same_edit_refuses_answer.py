"""A node puts a system message in front of its state's messages, in place, gives them to a task, and asks. The answer brings an update that adds a
message. The node makes the very same edit, and gets CALL_CHANGED, as does each later resume. With --retry there is no update: the node has a retry
policy, and its first attempt failed after the edit. docs/langgraph.md: "The state that the node was given does not count... A resume is refused if it
changes that state in place in another way, but a retry is not". The savers of 83884523 and aa27ec44 finish.
With --js it is LangGraph.js. With --control there is no update and no failure."""
from fleet import *

PYTHON = """
import os, roost
from langchain_core.messages import AIMessage, SystemMessage
from langgraph.func import task
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from roost.langgraph import RoostSaver

draft, outages = task(name="draft")(lambda messages: "a draft"), [1] * (os.environ["KIND"] == "retry")
def write(state):
    state["messages"].insert(0, SystemMessage("Be brief"))
    if outages and outages.pop():
        raise ConnectionError
    return {"messages": [AIMessage(interrupt(draft(state["messages"]).result()))]}
builder = StateGraph(MessagesState).add_node(write, retry_policy=RetryPolicy(initial_interval=0.01, jitter=False)).add_edge(START, "write")
graph, config = builder.compile(RoostSaver(roost.Client(os.environ["URL"]))), {"configurable": {"thread_id": "t"}}
graph.invoke({"messages": ["hi"]}, config)
for given in Command(resume="yes", update={"messages": ["note"]} if os.environ["KIND"] == "update" else None), Command(resume="yes"), None:
    try:
        print(graph.invoke(given, config)["messages"][-1].content)
        break
    except roost.Rejected as refusal:
        print(refusal.code)
"""
JS = """
import { AIMessage, SystemMessage } from "@langchain/core/messages";
import { Command, MessagesAnnotation, START, StateGraph, interrupt, task } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const [draft, config] = [task("draft", async () => "a draft"), { configurable: { thread_id: "t" } }];
let outages = Number(process.env.KIND === "retry");
const graph = new StateGraph(MessagesAnnotation).addNode("write", async (state) => {
  state.messages.unshift(new SystemMessage("Be brief"));
  if (outages-- > 0) throw new Error("down");
  return { messages: [new AIMessage(interrupt(await draft(state.messages)))] };
}, { retryPolicy: { initialInterval: 10, jitter: false, logWarning: false } }).addEdge(START, "write").compile({ checkpointer: new RoostSaver(new Client(process.env.URL)) });
await graph.invoke({ messages: ["hi"] }, config);
const update = process.env.KIND === "update" ? { messages: ["note"] } : undefined;
for (const given of [new Command({ resume: "yes", update }), new Command({ resume: "yes" }), null]) {
  try {
    console.log((await graph.invoke(given, config)).messages.at(-1).content);
    break;
  } catch (refusal) {
    if (!refusal.code) throw refusal;
    console.log(refusal.code);
  }
}
"""
fleet, clients = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients"
env = {"PATH": os.environ["PATH"], "PYTHONPATH": str(clients / "python/src"), "URL": f"http://127.0.0.1:{fleet.ports[0]}",
       "KIND": "control" if "--control" in sys.argv else "retry" if "--retry" in sys.argv else "update"}
command = ["node", "--input-type=module", "-e", JS] if "--js" in sys.argv else [sys.executable, "-B", "-c", PYTHON]
events = subprocess.run(command, cwd=clients / "typescript", env=env, stdout=subprocess.PIPE, text=True, timeout=90, check=True).stdout.split()
verdict(events == ["yes"], f"the resumes gave {events}")
