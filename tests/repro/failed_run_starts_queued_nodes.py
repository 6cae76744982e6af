"""A Python LangGraph run fans out to more nodes or @tasks than it may run at once. Its thread is deleted in the first, so that one's save
raises Conflict. The run still starts all the others, one after another, and a retry policy starts new attempts. None can be saved.
Needs langgraph, httpx and aiohttp ($ROOST_SRC/clients/python/requirements.txt)."""
import asyncio, os, sys, time
from typing import TypedDict
from fleet import Fleet, each, verdict

sys.path.insert(0, os.path.join(os.environ["ROOST_SRC"], "clients/python/src"))
import roost
from langgraph.func import entrypoint, task
from langgraph.graph import START, StateGraph
from langgraph.types import RetryPolicy, Send
from roost.langgraph import RoostSaver

CONTROL = "--control" in sys.argv  # The same payments, in steps that follow each other.
fleet = Fleet(nodes=1)
client = roost.Client(f"http://127.0.0.1:{fleet.ports[0]}")


class State(TypedDict):
    n: int


def play(case):
    shape, call = case
    name, refused, late = f"{shape}-{call}", [], []

    class Watched(RoostSaver):
        def put_writes(self, *args, **options):
            try:
                return super().put_writes(*args, **options)
            except roost.Conflict:
                refused.append(time.monotonic())
                raise

        async def aput_writes(self, *args, **options):
            return await asyncio.to_thread(self.put_writes, *args, **options)

    def pay(state):
        if refused and time.monotonic() > refused[0] + 0.1:
            late.append(state["n"])
        if state["n"] == 0:
            time.sleep(0.5)
            RoostSaver(client).delete_thread(name)
        time.sleep(0.3)
        return {"n": state["n"] + 1} if shape == "chain" else None

    def flaky(state):
        pay({"n": 1})
        raise ConnectionError

    config, builder = {"configurable": {"thread_id": name}, "max_concurrency": 2}, StateGraph(State).add_node(pay)
    if shape == "chain":
        builder.add_edge(START, "pay").add_edge("pay", "pay")
    elif shape == "retry":
        builder.add_node(flaky, retry_policy=RetryPolicy(max_attempts=8, initial_interval=0.1, backoff_factor=1, jitter=False))
        builder.add_edge(START, "pay").add_edge(START, "flaky")
    else:
        builder.add_conditional_edges(START, lambda _: [Send("pay", {"n": n}) for n in range(20)])
    graph = builder.compile(Watched(client))
    if shape == "tasks":
        graph = entrypoint(Watched(client))(lambda _: [it.result() for it in [task(pay)({"n": n}) for n in range(12)]])
    try:
        graph.invoke({"n": 0}, config) if call == "invoke" else asyncio.run(graph.ainvoke({"n": 0}, config))
    except Exception as error:
        print(f"{name}: raised {type(error).__name__}, and started {len(late)} after a save had raised Conflict")
    assert refused
    return len(late)


shapes = ["chain"] if CONTROL else ["sends", "retry", "tasks"]
late = sum(each(play, [(shape, call) for shape in shapes for call in ("invoke", "ainvoke") if (shape, call) != ("tasks", "ainvoke")]))
verdict(not late, f"{late} nodes, tasks or attempts started in runs whose saves had failed")
