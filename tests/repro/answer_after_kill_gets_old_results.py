"""Told to pay A and B, a node pays A in a task, and its worker is killed. The thread still shows the question. A new answer, [B], gets A's receipt.
`--control` raises in place of the kill."""
import os, signal, sys, time
from typing import TypedDict
from fleet import Fleet, verdict

sys.path.insert(0, os.path.join(os.environ["ROOST_SRC"], "clients/python/src"))
import roost
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from roost.langgraph import RoostSaver

fleet, thread = Fleet(nodes=1), {"configurable": {"thread_id": "t"}}
is_faulty, pay = True, task(lambda to: f"receipt of {to}")


class State(TypedDict):
    receipts: dict


def node(_):
    receipts = {}
    for to in interrupt("Which orders?"):
        receipts[to] = pay(to).result()
        if is_faulty:
            if "--control" not in sys.argv:
                os.kill(os.getpid(), signal.SIGKILL)
            raise ConnectionError("the bank is down")
    return {"receipts": receipts}


def graph():
    saver = RoostSaver(roost.Client(f"http://127.0.0.1:{fleet.ports[0]}"), lease_s=1)
    return StateGraph(State).add_node("node", node).add_edge(START, "node").compile(saver)


def in_a_worker(given):
    if not (worker := os.fork()):
        try:
            graph().invoke(given, thread)
        finally:
            os._exit(0)
    os.waitpid(worker, 0)
    while graph().checkpointer.status("t") == "running":
        time.sleep(0.1)


in_a_worker({"receipts": {}})
in_a_worker(Command(resume=["A", "B"]))
is_faulty = False
in_a_worker(Command(resume=["B"]))
receipts = graph().invoke(None, thread)["receipts"]
verdict(receipts == {to: f"receipt of {to}" for to in "AB"}, f"the thread has {receipts}")
