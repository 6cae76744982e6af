"""A LangGraph subgraph asks "Pay 5?", and then "Pay 9000?". The worker that got the first "yes" is killed after the subgraph has saved its second
question, and before the root has. The thread still shows "Pay 5?". A "yes" to that pays 9000, which nobody was shown.
Needs langgraph, httpx and aiohttp ($ROOST_SRC/clients/python/requirements.txt)."""
import os, signal, sys, time
from typing import TypedDict
from fleet import Fleet, verdict

sys.path.insert(0, os.path.join(os.environ["ROOST_SRC"], "clients/python/src"))
import roost
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from roost.langgraph import RoostSaver

fleet = Fleet(nodes=1)


class State(TypedDict):
    order: int


class Dying(RoostSaver):
    def put_writes(self, config, writes, *rest):
        if not config["configurable"]["checkpoint_ns"] and "Pay 9000?" in str(writes) and "--control" not in sys.argv:
            os.kill(os.getpid(), signal.SIGKILL)
        super().put_writes(config, writes, *rest)


def is_wrong(durability):
    thread, paid = {"configurable": {"thread_id": f"with-{durability}"}}, []

    def worker(saver=RoostSaver):
        pay = lambda amount: lambda _: paid.append(amount) if interrupt(f"Pay {amount}?") == "yes" else None
        cashier = StateGraph(State).add_sequence([("small", pay(5)), ("large", pay(9000))]).add_edge(START, "small").compile()
        builder = StateGraph(State).add_node("cashier", cashier).add_edge(START, "cashier")
        return builder.compile(saver(roost.Client(f"http://127.0.0.1:{fleet.ports[0]}"), lease_s=1))

    worker().invoke({"order": 1}, thread, durability=durability)
    if not (child := os.fork()):
        worker(Dying).invoke(Command(resume="yes"), thread, durability=durability)
        os._exit(0)
    os.waitpid(child, 0)
    while worker().checkpointer.status(f"with-{durability}") == "running":
        time.sleep(0.1)

    def asks():
        return [it.value for it in worker().get_state(thread).interrupts]

    def send(given):
        """The refusal, all that has been paid, and what the thread then asks."""
        try:
            worker().invoke(given, thread, durability=durability)
        except roost.Rejected as refusal:
            return refusal.code, [*paid], asks()
        return None, [*paid], asks()

    # A dead worker's thread refuses a Command, and goes on with no input. In the control no worker has died.
    seen, expected = [asks()], [["Pay 9000?"]]
    if "--control" not in sys.argv:
        seen, expected = [asks(), send(Command(resume="yes")), send(None)], [[], ("WORKER_DIED", [], []), (None, [], ["Pay 9000?"])]
    seen.append(send(Command(resume="yes")))
    print(f"durability={durability}: {seen}")
    return seen != [*expected, (None, [9000], [])]


wrong = list(filter(is_wrong, [None, "sync", "async", "exit"]))
verdict(not wrong, f"an approval went to a question that the thread did not show, or the thread did not go on, under {wrong}")
