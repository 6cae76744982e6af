"""A LangGraph subgraph asks "Pay 5?", and then "Pay 9000?". The worker that got the first "yes" is killed after the subgraph has saved its second
question, and before the root has. The thread still shows "Pay 5?". A "yes" to that pays 9000, which nobody was shown.
Needs langgraph, httpx and aiohttp ($ROOST_SRC/clients/python/requirements.txt)."""
import os, signal, sys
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
        if not config["configurable"]["checkpoint_ns"] and "9000" in str(writes) and "--control" not in sys.argv:
            os.kill(os.getpid(), signal.SIGKILL)
        super().put_writes(config, writes, *rest)


def is_wrong(durability):
    thread, paid = {"configurable": {"thread_id": f"with-{durability}"}}, []

    def worker(saver=RoostSaver):
        pay = lambda amount: lambda _: paid.append(amount) if interrupt(f"Pay {amount}?") == "yes" else None
        cashier = StateGraph(State).add_sequence([("small", pay(5)), ("large", pay(9000))]).add_edge(START, "small").compile()
        builder = StateGraph(State).add_node("cashier", cashier).add_edge(START, "cashier")
        return builder.compile(saver(roost.Client(f"http://127.0.0.1:{fleet.ports[0]}")))

    worker().invoke({"order": 1}, thread, durability=durability)
    if not (child := os.fork()):
        worker(Dying).invoke(Command(resume="yes"), thread, durability=durability)
        os._exit(0)
    os.waitpid(child, 0)
    [asked] = [it.value for it in worker().get_state(thread).interrupts]
    worker().invoke(Command(resume="yes"), thread, durability=durability)
    print(f"durability={durability}: 'yes' to {asked!r} paid {paid}")
    return [f"Pay {it}?" for it in paid] not in ([], [asked])


wrong = list(filter(is_wrong, [None, "sync", "async", "exit"]))
verdict(not wrong, f"an approval went to a question that the thread did not show under {wrong}")
