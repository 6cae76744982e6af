"""`copy_thread` into a thread that has only been read succeeds, but the copy then takes no turn and no update: each raises Conflict,
with one worker and no fault. Needs langgraph, httpx and aiohttp ($ROOST_SRC/clients/python/requirements.txt)."""
import os, sys
from fleet import Fleet, verdict

sys.path.insert(0, os.path.join(os.environ["ROOST_SRC"], "clients/python/src"))
import roost
from langgraph.graph import START, MessagesState, StateGraph
from roost.langgraph import RoostSaver

fleet = Fleet(nodes=1)
source, copy = ({"configurable": {"thread_id": name}} for name in ("source", "copy"))
HI = {"messages": [("user", "Hi.")]}


def worker():
    builder = StateGraph(MessagesState).add_node("model", lambda _: {"messages": [("ai", "Hello.")]}).add_edge(START, "model")
    return builder.compile(RoostSaver(roost.Client(f"http://127.0.0.1:{fleet.ports[0]}")))


def ending(call):
    try:
        call(worker())
    except roost.Conflict:
        return "Conflict"
    return "ok"


worker().invoke(HI, source)
if "--control" not in sys.argv:
    assert not worker().get_state(copy).values  # Is that name free?
worker().checkpointer.copy_thread("source", "copy")
assert len(worker().get_state(copy).values["messages"]) == 2
ends = [ending(call) for call in [lambda it: it.invoke(HI, copy)] * 3 + [lambda it: it.update_state(copy, HI)]]
verdict(set(ends) == {"ok"}, f"three turns and an update of the copy: {ends}")
