"""An agent pays five invoices, and the node that holds its thread is killed after the third.

It starts a fleet of its own and needs no network, since the model follows a script:

    ROOST_BIN=../../target/release/roost python examples/survive_a_kill.py
"""

import time
from collections.abc import Iterator

from langchain_core.language_models import GenericFakeChatModel
from langchain_core.messages import AIMessage, HumanMessage, ToolMessage
from langchain_core.runnables import RunnableConfig
from langchain_core.tools import tool
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition

import roost
from roost.langgraph import RoostSaver
from roost.testing import local_fleet

INVOICES = [101, 102, 103, 104, 105]
THREAD = "accounts-42"
CONFIG: RunnableConfig = {"configurable": {"thread_id": THREAD}}

payments: list[int] = []
started = time.monotonic()


def say(news: str) -> None:
    print(f"{time.monotonic() - started:5.1f} s  {news}", flush=True)


@tool
def pay(invoice: int) -> str:
    """Pays an invoice."""
    payments.append(invoice)
    say(f"paid invoice {invoice}")
    return f"paid {invoice}"


def script() -> Iterator[AIMessage]:
    for invoice in INVOICES:
        call = {"name": "pay", "args": {"invoice": invoice}, "id": f"call-{invoice}"}
        yield AIMessage("", tool_calls=[call])
    yield AIMessage("All are paid.")


def agent() -> StateGraph[MessagesState]:
    model = GenericFakeChatModel(messages=script())
    graph = StateGraph(MessagesState)
    graph.add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", ToolNode([pay]))
    graph.add_edge(START, "model")
    graph.add_conditional_edges("model", tools_condition)
    graph.add_edge("tools", "model")
    return graph


def main() -> None:
    with local_fleet() as fleet:
        with roost.Client(fleet.urls) as client:
            saver = RoostSaver(client)
            database = client.database(saver.database_name(THREAD))
            request: MessagesState = {"messages": [HumanMessage("Pay the open invoices.")]}
            victim = None
            # No step starts until the one before it is in the bucket.
            for _ in agent().compile(saver).stream(request, CONFIG):
                if len(payments) == 3 and victim is None:
                    victim = fleet.owner(database)
                    victim.kill()
                    say(f"KILLED {victim.name}, which owned {database.name}")
            say(f"finished; {fleet.owner(database).name} owns {database.name} now")

        # A client that remembers nothing shows what the fleet has kept.
        with roost.Client(fleet.urls) as client:
            messages = agent().compile(RoostSaver(client)).get_state(CONFIG).values["messages"]

    receipts = [message.content for message in messages if isinstance(message, ToolMessage)]
    assert payments == INVOICES, payments
    assert receipts == [f"paid {invoice}" for invoice in INVOICES], receipts
    assert len(messages) == 2 * len(INVOICES) + 2, messages
    say(f"all {len(messages)} messages are kept, and each invoice was paid once")


if __name__ == "__main__":
    main()
