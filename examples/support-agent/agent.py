"""A support agent. It streams its replies, asks before it refunds, and follows up later.

Each chat is one database. That has LangGraph's checkpoints, and the three tables below.
"""

import time
from typing import Annotated, Any

from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessageChunk
from langchain_core.runnables import RunnableConfig
from langchain_core.tools import InjectedToolCallId, tool
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition
from langgraph.types import interrupt

import roost
from roost.langgraph import RoostSaver

TABLES = [
    # What the chat's page shows. A reply is a `begin`, its words, and an `end`.
    "CREATE TABLE IF NOT EXISTS events (id INTEGER PRIMARY KEY, kind TEXT, text TEXT)",
    "CREATE TABLE IF NOT EXISTS refunds (call TEXT PRIMARY KEY, euros INTEGER)",
    # Roost knows this table, and hands each row to a worker when it is due.
    """CREATE TABLE IF NOT EXISTS roost_timers
       (name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)""",
]
ADD_EVENT = "INSERT INTO events (kind, text) VALUES (?, ?)"
FOLLOW_UP_MS = 2000


def build(client: roost.AsyncClient, saver: RoostSaver, model: BaseChatModel) -> Any:
    def chat_of(config: RunnableConfig) -> roost.AsyncDatabase:
        return client.database(saver.database_name(config["configurable"]["thread_id"]))

    @tool
    async def refund(
        euros: int, call: Annotated[str, InjectedToolCallId], config: RunnableConfig
    ) -> str:
        """Refunds the customer, if a person agrees."""
        # The run ends here. The answer may come days later, to any worker.
        if interrupt(f"Refund {euros} euros?") != "yes":
            return "declined"
        due_ms = round(time.time() * 1000) + FOLLOW_UP_MS
        # The refund and its reminder commit together. A tool runs again if its worker dies before
        # its result is saved, so the call's id keeps it from counting twice.
        await chat_of(config).batch(
            [
                ("INSERT OR IGNORE INTO refunds VALUES (?, ?)", [call, euros]),
                (
                    "INSERT INTO roost_timers SELECT ?, ?, ? WHERE changes() = 1",
                    [call, due_ms, f"Have your {euros} euros arrived?"],
                ),
            ]
        )
        return "refunded"

    async def reply(state: MessagesState, config: RunnableConfig) -> MessagesState:
        chat = chat_of(config)
        message: Any = AIMessageChunk(content="")
        await chat.batch([*TABLES, (ADD_EVENT, ["begin", ""])])
        async for chunk in model.bind_tools([refund]).astream(state["messages"]):
            message += chunk
            if chunk.text:
                await chat.execute(ADD_EVENT, ["word", chunk.text])
        await chat.execute(ADD_EVENT, ["end", ""])
        return {"messages": [message]}

    graph = StateGraph(MessagesState).add_node(reply).add_node("tools", ToolNode([refund]))
    graph.add_edge(START, "reply").add_conditional_edges("reply", tools_condition)
    return graph.add_edge("tools", "reply").compile(saver)
