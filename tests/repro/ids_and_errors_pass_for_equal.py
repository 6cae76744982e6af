"""Both savers take two values for equal that differ only in a message's id, with `error` in an error's own fields, or with `order` in the order of a mapping.
A "yes" then goes to a changed question, and a task's result to a changed call. With `js` the saver is JavaScript's. `--control` adds a plain field that differs too."""
from fleet import *

PYTHON = r"""
import os
from typing import TypedDict
import roost
from langchain_core.messages import HumanMessage
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from roost.langgraph import RoostSaver

def draft(k):
    error = Exception("Declined")
    error.account = k
    values = {"id": HumanMessage("Hello", id=f"m{k}"), "error": error, "order": dict.fromkeys(["ab", "ba"][k], 1)}
    return [values[os.environ["KIND"]], k * int(os.environ["CONTROL"])]

@task
def look(_):
    return "seen"

saver = RoostSaver(roost.Client(os.environ["URL"]))
for name, ask in {"question": interrupt, "call": lambda it: look(it).result() and interrupt("Go on?")}.items():
    drafts, config = map(draft, range(2)), {"configurable": {"thread_id": name}}
    builder = StateGraph(TypedDict("State", {"answer": str})).add_node("ask", lambda _: {"answer": ask(next(drafts))})
    graph = builder.add_edge(START, "ask").compile(saver)
    graph.invoke({"answer": ""}, config)
    try:
        assert graph.invoke(Command(resume="yes"), config)["answer"] == "yes"
        print(name)
    except roost.Rejected as error:
        assert error.code == f"{name.upper()}_CHANGED", error
"""
JS = r"""
import { HumanMessage } from "@langchain/core/messages";
import { Annotation, Command, START, StateGraph, interrupt, task } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const draft = (k) => [
  {
    id: new HumanMessage({ content: "Hello", id: `m${k}` }),
    error: Object.assign(new Error("Declined"), { account: k }),
    order: [{ a: 1, b: 1 }, { b: 1, a: 1 }][k],
  }[process.env.KIND],
  k * process.env.CONTROL,
];
const [checkpointer, look] = [new RoostSaver(new Client(process.env.URL)), task("look", () => "seen")];
for (const [name, ask] of Object.entries({ question: interrupt, call: async (it) => (await look(it)) && interrupt("Go on?") })) {
  const [drafts, config] = [[0, 1].map(draft), { configurable: { thread_id: name } }];
  const graph = new StateGraph(Annotation.Root({ answer: Annotation() })).addNode("ask", async () => ({ answer: await ask(drafts.shift()) }))
    .addEdge(START, "ask").compile({ checkpointer });
  await graph.invoke({ answer: "" }, config);
  const outcome = await graph.invoke(new Command({ resume: "yes" }), config).catch((error) => error);
  if (outcome.answer === "yes") console.log(name);
  else if (outcome.code !== `${name.toUpperCase()}_CHANGED`) throw outcome;
}
"""
fleet, clients = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients"
command = ["node", "--input-type=module", "-e", JS] if "js" in sys.argv else [sys.executable, "-B", "-c", PYTHON]
env = {"PATH": os.environ["PATH"], "PYTHONPATH": clients / "python/src", "URL": f"http://127.0.0.1:{fleet.ports[0]}",
       "KIND": next((it for it in sys.argv if it in ("error", "order")), "id"), "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(command, cwd=clients / "typescript", env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(not ran.stdout, f'a change went unseen in: {", ".join(ran.stdout.split()) or "no case"}')
