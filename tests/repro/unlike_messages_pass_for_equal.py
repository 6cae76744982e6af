"""Both savers take messages for equal that differ only in a tool's `artifact` or `status`. Python's does so for the removals of two messages too.
A "yes" then goes to a question that was never shown. With `js` the saver is JavaScript's. `--control` adds a plain field that differs too."""
from fleet import *

PYTHON = r"""
import os
from typing import TypedDict
import roost
from langchain_core.messages import RemoveMessage, ToolMessage
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from roost.langgraph import RoostSaver

DRAFTS = {
    "artifact": lambda k: ToolMessage("A payment", tool_call_id="1", artifact={"euros": [10, 90_000][k]}),
    "status": lambda k: ToolMessage("A check", tool_call_id="1", status=["success", "error"][k]),
    "removal": lambda k: RemoveMessage(id=["greeting", "contract"][k]),
}
saver = RoostSaver(roost.Client(os.environ["URL"]))
for name, draft in DRAFTS.items():
    questions, config = iter([draft(k), k * int(os.environ["CONTROL"])] for k in range(2)), {"configurable": {"thread_id": name}}
    builder = StateGraph(TypedDict("State", {"answer": str})).add_node("ask", lambda _: {"answer": interrupt(next(questions))})
    graph = builder.add_edge(START, "ask").compile(saver)
    graph.invoke({"answer": ""}, config)
    try:
        assert graph.invoke(Command(resume="yes"), config)["answer"] == "yes"
        print(name)
    except roost.Rejected as error:
        assert error.code == "QUESTION_CHANGED", error
"""
JS = r"""
import { ToolMessage } from "@langchain/core/messages";
import { Annotation, Command, START, StateGraph, interrupt } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const DRAFTS = {
  artifact: (k) => new ToolMessage({ content: "A payment", tool_call_id: "1", artifact: { euros: [10, 90000][k] } }),
  status: (k) => new ToolMessage({ content: "A check", tool_call_id: "1", status: ["success", "error"][k] }),
};
const checkpointer = new RoostSaver(new Client(process.env.URL));
for (const [name, draft] of Object.entries(DRAFTS)) {
  const [questions, config] = [[0, 1].map((k) => [draft(k), k * process.env.CONTROL]), { configurable: { thread_id: name } }];
  const graph = new StateGraph(Annotation.Root({ answer: Annotation() })).addNode("ask", () => ({ answer: interrupt(questions.shift()) }))
    .addEdge(START, "ask").compile({ checkpointer });
  await graph.invoke({ answer: "" }, config);
  const outcome = await graph.invoke(new Command({ resume: "yes" }), config).catch((error) => error);
  if (outcome.answer === "yes") console.log(name);
  else if (outcome.code !== "QUESTION_CHANGED") throw outcome;
}
"""
fleet, clients = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients"
command = ["node", "--input-type=module", "-e", JS] if "js" in sys.argv else [sys.executable, "-B", "-c", PYTHON]
env = {"PATH": os.environ["PATH"], "PYTHONPATH": clients / "python/src", "URL": f"http://127.0.0.1:{fleet.ports[0]}", "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(command, cwd=clients / "typescript", env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(not ran.stdout, f'a "yes" went to a changed question in: {", ".join(ran.stdout.split()) or "no case"}')
