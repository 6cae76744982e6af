"""An agent that calls one tool in each turn, and so grows by about 4 KB."""

import random
from pydoc_data.topics import topics

from langchain_core.messages import AIMessage, HumanMessage, ToolMessage
from langchain_core.runnables import RunnableConfig
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import tools_condition

# Real words in no order, which compress no better than prose does.
_WORDS = " ".join(topics.values()).split()


def words(count: int) -> str:
    return " ".join(random.choices(_WORDS, k=count))


def question() -> MessagesState:
    return {"messages": [HumanMessage(words(40))]}


def thread(thread_id: str) -> RunnableConfig:
    return {"configurable": {"thread_id": thread_id}}


def _model(state: MessagesState) -> MessagesState:
    if isinstance(state["messages"][-1], ToolMessage):
        return {"messages": [AIMessage(words(130))]}
    call = {"name": "search", "args": {"query": words(6)}, "id": "call"}
    return {"messages": [AIMessage("", tool_calls=[call])]}


def _tools(state: MessagesState) -> MessagesState:
    return {"messages": [ToolMessage(words(320), tool_call_id="call")]}


def agent() -> StateGraph[MessagesState]:
    graph = StateGraph(MessagesState).add_node("model", _model).add_node("tools", _tools)
    graph.add_edge(START, "model").add_edge("tools", "model")
    return graph.add_conditional_edges("model", tools_condition)
