"""Under the default durability, the "messages" stream shows the whole messages that a node returns, such as a tool's result, before they are saved.
They are state, and no model's tokens. Here the save is refused, so the user has been shown a booking that the thread never holds. Both savers.
Needs langgraph, httpx and aiohttp, Node.js, and `npm ci` in $ROOST_SRC/clients/typescript."""
import json, os, subprocess, sys
from fleet import Fleet, verdict

sys.path.insert(0, os.path.join(os.environ["ROOST_SRC"], "clients/python/src"))
import roost
from langchain_core.messages import ToolMessage
from langgraph.graph import START, MessagesState, StateGraph
from roost.langgraph import RoostSaver

MODE = "updates" if "--control" in sys.argv else "messages"
PROGRAM = """
import { ToolMessage } from "@langchain/core/messages";
import { MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const [checkpointer, shown] = [new RoostSaver(new Client([process.env.URL])), []];
const graph = new StateGraph(MessagesAnnotation).addNode("book", async () => {
  await checkpointer.deleteThread("trip");
  return { messages: [new ToolMessage("Booked", "1")] };
}).addEdge(START, "book").compile({ checkpointer });
try {
  for await (const it of await graph.stream({ messages: [] }, { configurable: { thread_id: "trip" }, streamMode: process.env.MODE })) shown.push(it);
} catch (error) {
  if (error.name === "Conflict") console.log(JSON.stringify(shown));
}
"""
fleet, shown = Fleet(nodes=1), {"Python": []}
saver = RoostSaver(roost.Client(url := f"http://127.0.0.1:{fleet.ports[0]}"))


def book(state):
    saver.delete_thread("trip")
    return {"messages": [ToolMessage("Booked", tool_call_id="1")]}


graph = StateGraph(MessagesState).add_node(book).add_edge(START, "book").compile(saver)
try:
    for chunk in graph.stream({"messages": []}, {"configurable": {"thread_id": "trip"}}, stream_mode=MODE):
        shown["Python"].append(chunk)
    raise AssertionError("the save was not refused")
except roost.Conflict:
    pass
shown["TypeScript"] = json.loads(subprocess.check_output(
    ["node", "--input-type=module", "-e", PROGRAM], cwd=os.environ["ROOST_SRC"] + "/clients/typescript", timeout=60,
    env={**os.environ, "URL": url, "MODE": MODE}))
wrong = [language for language, chunks in shown.items() if "Booked" in str(chunks)]
verdict(not wrong, f"the {MODE} stream showed a node's result that was never saved in {wrong}")
