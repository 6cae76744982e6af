"""A node calls a sub-agent with its own config but another thread id. Its worker is paused past its lease, and another worker recovers and
finishes the run. The first then wakes, and still starts the sub-agent's nodes:
such a graph is a `Run` of its own, and never looks at its caller's run. docs/langgraph.md: "A paused worker that has been replaced
starts no more nodes or tools." With --control the sub-agent keeps the thread id.
"""
import signal
from fleet import *

PROGRAM = """
import sys, uuid, roost
from typing import TypedDict
from langgraph.graph import START, StateGraph
from roost.langgraph import RoostSaver

class State(TypedDict):
    step: int
def think(state):
    print("think", flush=True)
    if "--recovers" not in sys.argv:
        input()
def pay(state):
    print("pay", flush=True)
def agent(state, config):
    own = {} if "--control" in sys.argv else {"thread_id": str(uuid.uuid4())}
    return inner.invoke(state, {**config, "configurable": {**config["configurable"], **own}})

saver = RoostSaver(client := roost.Client(sys.argv[1]), lease_s=2)
inner = StateGraph(State).add_sequence([think, pay]).add_edge(START, "think").compile()
graph = StateGraph(State).add_node(agent).add_edge(START, "agent").compile(checkpointer=saver)
if "--recovers" in sys.argv:
    graph.invoke(None, saver.recovery(next(it for it in client.due("thread.job"))))
else:
    try:
        graph.invoke({"step": 0}, {"configurable": {"thread_id": "job"}})
    except roost.Conflict as error:
        print(error.code)
"""
fleet = Fleet(nodes=1)
env = {"PYTHONPATH": os.environ["ROOST_SRC"] + "/clients/python/src"}
command = [sys.executable, "-c", PROGRAM, f"http://127.0.0.1:{fleet.ports[0]}", *sys.argv[2:]]
first = subprocess.Popen(command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
fleet.processes.append(first)
assert first.stdout.readline() == "think\n"
first.send_signal(signal.SIGSTOP)
second = subprocess.run([*command, "--recovers"], env=env, stdout=subprocess.PIPE, text=True, timeout=90, check=True)
assert second.stdout.split() == ["think", "pay"], second.stdout
first.send_signal(signal.SIGCONT)
later = first.communicate("\n", timeout=60)[0].split()
verdict("pay" not in later, f"after another worker had finished the run, the paused one did {later}")
