"""A worker dies in a sub-agent that has a thread id of its own, just after the step before the sub-agent's breakpoint is saved. The recovery passes
that breakpoint, and pays. docs/langgraph.md: "A recovery passes no breakpoint that its graph was compiled with." With --control the sub-agent
keeps its caller's thread id.
"""
from fleet import *

PROGRAM = """
import sys, threading, time, roost
from typing import TypedDict
from langgraph.graph import START, StateGraph
from roost.langgraph import RoostSaver

class State(TypedDict):
    x: int
def agent(state, config):
    own = {} if "--control" in sys.argv else {"thread_id": "helper"}
    try:
        inner.invoke(state, {**config, "configurable": {**config["configurable"], **own}})
    finally:
        has_stopped.set()
def slow(state):
    if "--recovers" not in sys.argv:
        has_stopped.wait()
    print("slow", flush=True)
    time.sleep(0 if "--recovers" in sys.argv else 60)

has_stopped = threading.Event()
saver = RoostSaver(client := roost.Client(sys.argv[1]), lease_s=2)
inner = StateGraph(State).add_sequence([("draft", lambda _: None), ("pay", lambda _: print("paid"))]).add_edge(START, "draft")
inner = inner.compile(interrupt_before=["pay"])
graph = StateGraph(State).add_node(agent).add_node(slow).add_edge(START, "agent").add_edge(START, "slow").compile(saver)
if "--recovers" in sys.argv:
    graph.invoke(None, saver.recovery(next(client.due("thread.job"))))
else:
    graph.invoke({"x": 0}, {"configurable": {"thread_id": "job"}})
"""
fleet = Fleet(nodes=1)
env = {"PYTHONPATH": os.environ["ROOST_SRC"] + "/clients/python/src"}
command = [sys.executable, "-c", PROGRAM, f"http://127.0.0.1:{fleet.ports[0]}", *sys.argv[2:]]
first = subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True)
fleet.processes.append(first)
assert first.stdout.readline() == "slow\n"
first.kill()
did = subprocess.run([*command, "--recovers"], env=env, stdout=subprocess.PIPE, text=True, timeout=90, check=True).stdout.split()
verdict("paid" not in did, f"the recovery did {did}")
