"""Several `Command`s to one step. `commands.test.ts` tries the same in TypeScript."""

import contextlib
from typing import Annotated, Any

import pytest
from conversation import thread
from disturbed import Death, dying_after
from graphs import Logged, Turns
from langchain_core.messages import HumanMessage, RemoveMessage
from langgraph._internal._constants import NULL_TASK_ID
from langgraph.func import entrypoint, task
from langgraph.graph import END, START, StateGraph, add_messages
from langgraph.types import Command, Overwrite, Send, StateUpdate, interrupt
from test_langgraph_durability import chain, run

import roost
from roost.langgraph import RoostSaver


class Order(Turns):
    amount: int


class DeltaOrder(Logged):
    amount: int


class Shop:
    """Asks, and then pays. The bank is down for the first `outages` payments."""

    def __init__(
        self, saver: RoostSaver, name: str, schema: Any = Order, asks: int = 1, outages: int = 0
    ) -> None:
        self.config, self.paid = thread(name), list[Any]()

        def pay(state: Any) -> None:
            self.paid.append(([interrupt(it) for it in range(asks)], state["amount"]))
            if len(self.paid) <= outages:
                raise ConnectionError

        self.graph: Any = StateGraph(schema).add_node(pay).add_edge(START, "pay").compile(saver)
        self.graph.invoke({"log": [], "amount": 9000}, self.config)

    def send(self, resume: Any = None, **update: Any) -> None:
        with contextlib.suppress(ConnectionError):
            self.graph.invoke(Command(resume=resume, update=update), self.config)

    def state(self) -> Any:
        return self.graph.get_state(self.config)


@pytest.mark.parametrize("schema", [Order, DeltaOrder])
@pytest.mark.parametrize("is_by_id", [False, True])
def test_a_command_that_is_sent_again_counts_once(
    client: roost.Client, name: str, schema: Any, is_by_id: bool
) -> None:
    shop = Shop(RoostSaver(client), name, schema, asks=2, outages=1)
    for copies in (1, 2):
        answer = {shop.state().interrupts[0].id: "yes"} if is_by_id else "yes"
        for _ in range(copies):
            shop.send(answer, log=[1], amount=5)
            assert shop.state().values == {"log": [1] * copies, "amount": 5}
    assert shop.paid == [(["yes", "yes"], 5)] * 2


@pytest.mark.parametrize("schema", [Order, DeltaOrder])
def test_other_commands_all_count_and_the_latest_whole_value_stands(
    client: roost.Client, name: str, schema: Any
) -> None:
    shop = Shop(RoostSaver(client), name, schema, outages=1)
    for log in (Overwrite([0]), Overwrite([1])):
        shop.send(log=log, amount=70)
    assert shop.state().values == {"log": [1], "amount": 70}

    shop = Shop(RoostSaver(client), f"{name}-2", schema, outages=1)
    for answer, item in [(None, 1), (None, 1), ("yes", 2), ("yes", 3)]:
        shop.send(answer, log=[item], amount=item)
    assert shop.state().values == {"log": [1, 1, 2, 3], "amount": 3}


def test_an_update_that_its_reducer_refuses_is_not_saved(client: roost.Client, name: str) -> None:
    shop = Shop(RoostSaver(client), name)
    with pytest.raises(TypeError):
        shop.send("yes", log=5)
    shop.graph.invoke(None, shop.config)
    assert (shop.state().values, shop.paid) == ({"log": [], "amount": 9000}, [])


@pytest.mark.parametrize("schema", [Order, DeltaOrder])
@pytest.mark.parametrize("is_by_id", [False, True])
def test_an_answer_and_its_update_are_one_save(
    client: roost.Client, name: str, schema: Any, is_by_id: bool
) -> None:
    for saves, state in enumerate([([], 9000, 1), ([1], 5, 0)]):
        shop = Shop(RoostSaver(client), f"{name}-{saves}", schema)
        answer = {shop.state().interrupts[0].id: "yes"} if is_by_id else "yes"
        dying = shop.graph.copy({"checkpointer": dying_after(client, saves)})
        with pytest.raises(Death):
            dying.invoke(Command(resume=answer, update={"log": [1], "amount": 5}), shop.config)
        assert (*shop.state().values.values(), len(shop.state().interrupts)) == state
        shop.send(answer, log=[1], amount=5)
        assert (shop.paid[-1], shop.state().values["log"]) == ((["yes"], 5), [1])


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
@pytest.mark.parametrize("opened_by", ["a breakpoint", "an edit"])
@pytest.mark.parametrize("dies", ["in the node", "after it"])
async def test_an_open_answer_goes_to_one_question_across_a_death(
    client: roost.Client, name: str, call: str, opened_by: str, dies: str
) -> None:
    saver, config, paid, txids = RoostSaver(client), thread(name), list[int](), dict[str, Any]()
    database = client.database(saver.database_name(name))

    def note(moment: str) -> None:
        txids[moment] = database.execute("SELECT 1").txid

    def pay(amount: int) -> None:
        interrupt(amount)
        paid.append(amount)
        note("in the node")

    cashier = chain(lambda _: pay(5), lambda _: note("after it"), lambda _: pay(9000)).compile()
    builder = StateGraph(Turns).add_node("sub", cashier).add_edge(START, "sub")
    graph: Any = builder.compile(saver, interrupt_before=["sub"] * (opened_by == "a breakpoint"))

    def edit() -> None:
        paused = graph.get_state(config, subgraphs=True).tasks[0].state
        graph.update_state(paused.config, {"log": ["a note"]})

    await run(graph, call, {"log": []}, config)
    if opened_by == "an edit":
        edit()
    await run(graph, call, Command(resume="yes"), config)
    database.restore(txids[dies])
    await run(graph, call, None, config)
    edit()
    await run(graph, call, None, config)
    assert paid == ([5, 5] if dies == "in the node" else [5])


def test_after_a_resume_another_tasks_call_of_a_subgraph_that_remembers_runs(
    client: roost.Client, name: str
) -> None:
    agent = chain(lambda state: {"log": [f"did {state['log'][-1]}"]}).compile(True)

    @task
    def call(order: str) -> Any:
        return agent.invoke({"log": [order]})["log"][-1]

    @entrypoint(checkpointer=RoostSaver(client))
    def flow(_: Any) -> Any:
        return [call("draft").result(), interrupt("send?"), call("send").result()]

    flow.invoke("go", thread(name))
    assert flow.invoke(Command(resume="yes"), thread(name)) == ["did draft", "yes", "did send"]


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_equal_commands_at_two_breakpoints_of_a_subgraph_both_count(
    client: roost.Client, name: str, call: str
) -> None:
    inner = chain(lambda _: None, lambda _: None).compile(interrupt_before="*")
    graph = chain(lambda _: inner.invoke({"log": []})).compile(RoostSaver(client))
    await run(graph, call, {"log": []}, thread(name))
    for _ in range(2):
        await run(graph, call, Command(update={"log": [1]}), thread(name))
    assert graph.get_state(thread(name)).values == {"log": [1, 1]}


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_a_message_counts_once_though_its_reducer_gives_it_an_id(
    client: roost.Client, name: str, is_rebuilt: bool
) -> None:
    class Chat(Order):
        messages: Annotated[list[Any], add_messages]

    shop, message = Shop(RoostSaver(client), name, Chat, outages=1), HumanMessage("Hi.")
    for _ in range(2):
        shop.send("yes", messages=[HumanMessage("Hi.") if is_rebuilt else message])
    assert len(shop.state().values["messages"]) == 1


@pytest.mark.parametrize("is_inside", [False, True])
def test_a_subgraph_that_is_never_saved_takes_no_answer_to_a_later_question(
    client: roost.Client, name: str, is_inside: bool
) -> None:
    def note(_: Any) -> None:
        interrupt("send a note?")

    def both(state: Any) -> None:
        payer = chain(lambda _: heard.append(interrupt("pay 9000?")), *[note] * is_inside)
        note(payer.compile(False).invoke(state))

    graph, heard = chain(both).compile(RoostSaver(client)), list[str]()
    graph.invoke({"log": []}, thread(name))
    for answer in ("no", "yes"):
        graph.invoke(Command(resume=answer), thread(name))
    assert heard == ["no", "no"]
    assert len(graph.get_state(thread(name)).interrupts) == is_inside


def test_equal_commands_to_a_finished_thread_all_count(client: roost.Client, name: str) -> None:
    shop = Shop(RoostSaver(client), name, asks=0)
    for item in (1, 1, 2, 1):
        shop.send(log=[item])
    assert shop.state().values["log"] == [1, 1, 2, 1]


def test_so_do_those_whose_stream_is_closed_at_a_question(client: roost.Client, name: str) -> None:
    shop = Shop(RoostSaver(client), name)
    for _ in range(2):
        with contextlib.closing(shop.graph.stream(Command(update={"log": [1]}), shop.config)) as it:
            assert "__interrupt__" in next(it)
    assert shop.state().values["log"] == [1, 1]


def test_a_repeat_adds_nothing_but_is_the_latest_word_on_a_whole_value(
    client: roost.Client, name: str
) -> None:
    shop = Shop(RoostSaver(client), name, outages=2)
    for item in (5, 9000, 5):
        shop.send("yes", log=[item], amount=item)
    assert shop.state().values == {"log": [5, 9000], "amount": 5}


def test_an_update_is_saved_as_it_was_before_its_reducer(client: roost.Client, name: str) -> None:
    class Queue(Order):
        queue: Annotated[list[int], lambda old, new: [*old, new.pop()]]

    shop = Shop(RoostSaver(client), name, Queue, asks=2)
    shop.send("yes", queue=[1, 2])
    assert shop.state().values["queue"] == [2]


def test_an_edited_subgraph_takes_no_answer_to_its_neighbours_question(
    client: roost.Client, name: str
) -> None:
    config, paid = {**thread(name), "max_concurrency": 1}, list[int]()

    def pay(amount: int) -> Any:
        return lambda _: paid.append(interrupt(amount) and amount)

    large = chain(pay(9000)).compile(interrupt_before="*")
    builder = StateGraph(Turns).add_node("large", large).add_node("small", pay(5))
    builder.add_edge(START, "large").add_edge(START, "small")
    graph: Any = builder.compile(RoostSaver(client))
    graph.invoke({"log": []}, config)
    graph.update_state(graph.get_state(config, subgraphs=True).tasks[0].state.config, {"log": [1]})
    graph.invoke(Command(resume="yes"), config)
    assert paid == [5]


def test_a_subgraph_that_remembers_is_answered_inside_one_that_is_never_saved(
    client: roost.Client, name: str
) -> None:
    inner = chain(lambda _: {"log": [interrupt("pay?")]}).compile(True)
    middle = chain(lambda state: inner.invoke(state)).compile(False)
    graph = chain(lambda state: middle.invoke(state)).compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    assert "yes" in graph.invoke(Command(resume="yes"), thread(name))["log"]


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_a_command_by_id_counts_once_though_its_node_has_ended(
    client: roost.Client, name: str, call: str
) -> None:
    graph = chain(*[lambda _: interrupt("more?") and None] * 3).compile(RoostSaver(client))
    await run(graph, call, {"log": []}, config := thread(name))
    first = graph.get_state(config).interrupts[0].id
    for item in (1, 1, None, 1, 2, 2):
        command: Any = Command(resume={first: "yes"}, update={"log": [item]})
        await run(graph, call, command if item else Command(resume="yes"), config)
    assert graph.get_state(config).values == {"log": [1, 2]}


def test_a_late_copy_sets_no_value_back(client: roost.Client, name: str) -> None:
    shop = Shop(RoostSaver(client), name, asks=3)
    shop.send(first := {shop.state().interrupts[0].id: "yes"}, amount=70)
    shop.send("yes", amount=5)
    shop.send(first, amount=70)
    assert shop.state().values["amount"] == 5


def test_equal_sets_in_another_order_are_a_repeat(client: roost.Client, name: str) -> None:
    shop = Shop(RoostSaver(client), name, outages=1)
    # These two share a slot, so they keep their order. That of strings differs between processes.
    for members in ([0, 8], [8, 0]):
        shop.send("yes", log=[{"ids": frozenset([frozenset(members)])}])
    assert len(shop.state().values["log"]) == 1


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
@pytest.mark.parametrize("asker", ["the node", "a task", "a subgraph"])
@pytest.mark.parametrize("has_refused", [False, True])
async def test_an_edited_subgraph_takes_no_answer_to_a_later_question(
    client: roost.Client, name: str, call: str, asker: str, has_refused: bool
) -> None:
    config, approved = thread(name), list[str]()

    def ask(question: str) -> None:
        approved.extend([question] * (interrupt(question) == "yes"))

    def close(state: Any) -> None:
        if asker == "a subgraph":
            chain(lambda _: ask("delete?")).compile().invoke(state)
        else:
            task(ask)("delete?").result() if asker == "a task" else ask("delete?")
        ask("receipt?")

    inner = chain(lambda _: None, close).compile()
    builder = StateGraph(Turns).add_node("sub", inner).add_edge(START, "sub")
    graph: Any = builder.compile(RoostSaver(client))
    await run(graph, call, {"log": []}, config)
    if has_refused:
        await run(graph, call, Command(resume="no"), config)
    for _ in range(2):
        paused = graph.get_state(config, subgraphs=True).tasks[0].state
        graph.update_state(paused.config, {"log": ["a note"]}, next(iter(inner.builder.nodes)))
    with pytest.raises(roost.Rejected) if has_refused else contextlib.nullcontext():
        await run(graph, call, Command(resume="yes"), config)
    assert approved == ([] if has_refused else ["delete?"])
    assert graph.get_state(config).interrupts[0].value == ("receipt?" if approved else "delete?")


@pytest.mark.parametrize("kind", ["a removal", "an edit"])
def test_a_command_for_another_message_is_no_repeat(
    client: roost.Client, name: str, kind: str
) -> None:
    class Chat(Order):
        messages: Annotated[list[Any], add_messages]

    shop = Shop(RoostSaver(client), name, Chat, outages=9)
    shop.graph.invoke({"messages": (first := [HumanMessage(it) for it in "ab"])}, shop.config)
    shop.send("yes", messages=(later := [HumanMessage("c"), HumanMessage("d")]))
    for it in (str(it.id) for it in [*first, *later] for _ in range(2)):
        change = RemoveMessage(it) if kind == "a removal" else HumanMessage("x", id=it)
        shop.send("yes", messages=[change], log=[1])
    values = shop.state().values
    assert [it.content for it in values["messages"]] == ["x"] * 4 * (kind == "an edit")
    assert values["log"] == [1] * 4


@pytest.mark.parametrize("schema", [Order, DeltaOrder])
def test_additions_after_an_overwrite_count(client: roost.Client, name: str, schema: Any) -> None:
    shop = Shop(RoostSaver(client), name, schema, asks=3, outages=1)
    for log in (Overwrite([0]), [1], [2]):
        shop.send("yes", log=log)
    assert shop.state().values["log"] == [0, 1, 2]
    shop.send("yes", log=[2])
    assert (shop.state().values["log"], shop.state().tasks) == ([0, 1, 2], ())


@pytest.mark.parametrize("asker", ["a node", "a task", "a subgraph"])
@pytest.mark.parametrize("is_by_id", [False, True])
@pytest.mark.parametrize("dies", [False, True])
def test_an_answered_question_is_not_shown_and_takes_no_other_answer_until_an_edit(
    client: roost.Client, name: str, asker: str, is_by_id: bool, dies: bool
) -> None:
    saver, config, heard, txids = RoostSaver(client), thread(name), list[Any](), list[Any]()
    database = client.database(saver.database_name(name))

    def pay(_: Any) -> None:
        heard.append([interrupt("payee?"), interrupt("pay?")])
        txids.append(database.execute("SELECT 1").txid)
        if len(heard) == 1:
            raise ConnectionError

    def send(answer: str, **update: Any) -> None:
        shown[:] = graph.get_state(config).interrupts or shown
        resume = {shown[0].id: answer} if is_by_id else answer
        with contextlib.suppress(ConnectionError):
            graph.invoke(Command(resume=resume, update=update), config)

    nodes = {"a task": lambda it: task(pay)(it).result(), "a subgraph": chain(pay).compile().invoke}
    graph, shown = chain(lambda state: nodes.get(asker, pay)(state)).compile(saver), list[Any]()
    graph.invoke({"log": []}, config)
    send("ann")
    send("yes")
    if dies:
        database.restore(txids[0])
    assert (graph.get_state(config).interrupts, graph.get_state(config).next) == ((), ("node0",))
    txid = database.execute("SELECT 1").txid
    with pytest.raises(roost.Rejected, match="ANSWER_IN_USE"):
        send("no", log=["user said no"])
    assert database.execute("SELECT 1").txid == txid
    graph.update_state(config, {"log": []}, START)
    graph.invoke(None, config)
    send("ann")
    send("no")
    assert (heard, graph.get_state(config).values) == ([["ann", "yes"], ["ann", "no"]], {"log": []})


def test_nor_does_a_question_of_an_earlier_step_or_one_in_a_map(
    client: roost.Client, name: str
) -> None:
    graph = chain(*[lambda _: {"log": [interrupt("pay?")]}] * 2).compile(RoostSaver(client))
    [first] = graph.invoke({"log": []}, config := thread(name))["__interrupt__"]
    [second] = graph.invoke(Command(resume={first.id: "yes"}), config)["__interrupt__"]
    with pytest.raises(roost.Rejected, match="ANSWER_IN_USE"):
        graph.invoke(Command(resume={first.id: "no", second.id: "yes"}), config)
    answers: Any = Command(resume={first.id: "yes", second.id: "no"})
    assert graph.invoke(answers, config) == {"log": ["yes", "no"]}
    assert [len(it.interrupts) for it in graph.get_state_history(config)] == [0, 1, 1, 0]


def test_a_second_commands_send_does_not_take_the_firsts_result(
    client: roost.Client, name: str
) -> None:
    builder = chain(lambda _: interrupt("more?") and None)
    graph = builder.add_node("pay", lambda it: it).compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    for payee in ("ann", "bob"):
        graph.invoke(Command(goto=Send("pay", {"log": [payee]})), thread(name))
    assert graph.invoke(Command(resume="no"), thread(name)) == {"log": ["ann", "bob"]}


@pytest.mark.parametrize("is_written", [False, True])
def test_so_do_those_to_a_field_that_has_no_empty_value(
    client: roost.Client, name: str, is_written: bool
) -> None:
    class Chat(Order):
        messages: Annotated[list[Any] | None, add_messages]

    shop = Shop(RoostSaver(client), name, Chat, asks=4)
    if is_written:
        shop.graph.invoke({"messages": [HumanMessage("old")]}, shop.config)
    for messages in (Overwrite([HumanMessage("a")]), [("user", "b"), ("user", "c")]):
        shop.send("yes", messages=messages)
    shop.send("yes", messages=[RemoveMessage(shop.state().values["messages"][1].id)])
    assert [it.content for it in shop.state().values["messages"]] == ["a", "c"]


@pytest.mark.parametrize("kind", ["a task", "a subgraph"])
@pytest.mark.parametrize("is_by_id", [False, True])
def test_another_answer_is_refused_if_calls_have_acted_on_the_first(
    client: roost.Client, name: str, kind: str, is_by_id: bool
) -> None:
    tried, config = list[str](), thread(name)

    def pay(state: Any) -> Any:
        tried.append(state["log"][0])
        if len(tried) == 1:
            raise ConnectionError

    def node(_: Any) -> Any:
        order = {"log": [interrupt("whom?")]}
        task(pay)(order).result() if kind == "a task" else chain(pay).compile().invoke(order)
        return order

    graph = chain(node).compile(RoostSaver(client))
    asked = graph.invoke({"log": []}, config)["__interrupt__"][0].id

    def send(answer: str) -> Any:
        return graph.invoke(Command(resume={asked: answer} if is_by_id else answer), config)

    with pytest.raises(ConnectionError):
        send("ann")
    with pytest.raises(roost.Rejected, match="ANSWER_IN_USE"):
        send("bob")
    assert (graph.invoke(None, config), tried) == ({"log": ["ann"]}, ["ann", "ann"])


@pytest.mark.parametrize("schema", [Order, DeltaOrder])
@pytest.mark.parametrize("copies", [0, 2])
@pytest.mark.parametrize("way", ["by thread", "by checkpoint", "async", "in two steps", "cleared"])
async def test_an_update_is_there_after_an_edit(
    client: roost.Client, name: str, schema: Any, copies: int, way: str
) -> None:
    shop = Shop(RoostSaver(client), name, schema, asks=2)
    shop.send(answer := {shop.state().interrupts[0].id: "yes"}, log=[1], amount=7)
    config = shop.state().config if way == "by checkpoint" else shop.config
    if way == "async":
        await shop.graph.aupdate_state(config, {"log": [2]})
    else:
        first = {"in two steps": StateUpdate({}, START), "cleared": StateUpdate(None, END)}.get(way)
        last = StateUpdate({"log": [2]}, START)
        shop.graph.bulk_update_state(config, [[it] for it in (first, last) if it])
    for _ in range(copies):
        shop.send(answer, log=[1], amount=7)
    assert shop.state().values == {"log": [1, 2], "amount": 7}
    shop.graph.invoke(None, shop.config)
    for _ in range(2):
        shop.send("yes")
    assert (shop.paid, shop.state().values["log"]) == ([(["yes", "yes"], 7)], [1, 2])


def test_an_edit_follows_the_update_and_decides_what_is_next(
    client: roost.Client, name: str
) -> None:
    class Chat(Order):
        messages: Annotated[list[Any], add_messages]

    shop = Shop(RoostSaver(client), name, Chat)
    update = {"amount": 7, "messages": [HumanMessage("a"), HumanMessage("b")]}
    shop.graph.invoke(Command(update=update, goto=["pay", Send("pay", update)]), shop.config)
    removal = RemoveMessage(shop.state().values["messages"][0].id)
    shop.graph.update_state(shop.config, {"amount": 5, "messages": [removal]}, "pay")
    state = shop.state()
    assert [it.content for it in state.values["messages"]] == ["b"]
    assert (state.values["amount"], state.next) == (5, ())


@pytest.mark.parametrize("schema", [Order, DeltaOrder])
def test_a_branch_from_a_checkpoint_has_the_update_that_its_history_shows(
    client: roost.Client, name: str, schema: Any
) -> None:
    shop = Shop(RoostSaver(client), name, schema)
    before = shop.state()
    shop.send(answer := {before.interrupts[0].id: "yes"}, log=[1])
    assert shop.graph.get_state(before.config).values["log"] == [1]
    shop.graph.update_state(before.config, {"log": [2]})
    shop.send(answer, log=[1])
    assert shop.state().values["log"] == [1, 2]


def test_an_edit_mends_updates_that_cannot_stand_together(client: roost.Client, name: str) -> None:
    shop = Shop(saver := RoostSaver(client), name)
    writes = [("amount", 1), ("amount", 2), ("log", [1])]
    saver.put_writes(shop.state().config, writes, NULL_TASK_ID)
    shop.graph.update_state(shop.config, {"amount": 5})
    assert shop.state().values == {"log": [1], "amount": 5}


@pytest.mark.parametrize("is_by_id", [False, True])
@pytest.mark.parametrize("ends", ["error death", "death error", "error death error", "error error"])
def test_another_answer_is_refused_however_the_runs_with_the_first_have_ended(
    client: roost.Client, name: str, is_by_id: bool, ends: str
) -> None:
    saver, config, txids = RoostSaver(client), thread(name), list[Any]()
    database = client.database(saver.database_name(name))

    def node(_: Any) -> Any:
        payee = interrupt("whom?")
        if end == "error":
            raise ConnectionError
        receipt = task(lambda: payee)().result()
        txids.append(database.execute("SELECT 1").txid)
        return {"log": [payee, receipt]}

    graph = chain(node).compile(saver)
    asked = graph.invoke({"log": []}, config)["__interrupt__"][0].id

    def send(answer: str) -> Any:
        return graph.invoke(Command(resume={asked: answer} if is_by_id else answer), config)

    for end in ends.split():
        with contextlib.suppress(ConnectionError):
            send("ann")
        if end == "death":
            database.restore(txids.pop())
    end = "success"
    with pytest.raises(roost.Rejected, match="ANSWER_IN_USE"):
        send("bob")
    assert send("ann") == {"log": ["ann", "ann"]}


@pytest.mark.parametrize("is_by_id", [False, True])
def test_the_same_answer_is_taken_though_its_node_has_changed_it(
    client: roost.Client, name: str, is_by_id: bool
) -> None:
    config, outages = thread(name), [ConnectionError] * 3

    def node(_: Any) -> Any:
        interrupt(task(lambda: "a draft")().result()).setdefault("currency", "EUR")
        if outages:
            raise outages.pop()

    graph = chain(node).compile(RoostSaver(client))
    asked = graph.invoke({"log": []}, config)["__interrupt__"][0].id

    def send(amount: int) -> Any:
        answer = {"pay": amount}
        return graph.invoke(Command(resume={asked: answer} if is_by_id else answer), config)

    while outages:
        with pytest.raises(ConnectionError):
            send(5)
        for _ in range(2):
            with pytest.raises(roost.Rejected, match="ANSWER_IN_USE"):
                send(6)
    send(5)


def test_a_no_to_a_question_that_a_subgraph_has_left_pays_nothing(
    client: roost.Client, name: str
) -> None:
    config, tried = thread(name), list[Any]()

    def pay(state: Any) -> None:
        tried.append(state["log"][-1])
        raise ConnectionError

    inner = chain(lambda _: {"log": [interrupt("pay?")]}, pay).compile()
    graph = chain(lambda state: inner.invoke(state)).compile(RoostSaver(client))
    graph.invoke({"log": []}, config)
    with pytest.raises(ConnectionError):
        graph.invoke(Command(resume="yes"), config)
    with pytest.raises(roost.Rejected, match="ANSWER_IN_USE"):
        graph.invoke(Command(resume="no"), config)
    assert (graph.get_state(config).interrupts, tried) == ((), ["yes"])


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
@pytest.mark.parametrize("stop", ["an error", "a breakpoint", "the end"])
async def test_a_plain_answer_sent_again_after_its_step_is_new_only_at_a_breakpoint(
    client: roost.Client, name: str, call: str, stop: str
) -> None:
    paid, outages = list[int](), [ConnectionError] * (stop == "an error")

    def pay(amount: int) -> None:
        if amount > 5 and outages:
            raise outages.pop()
        paid.append(interrupt(amount) and amount)

    builder = chain(lambda _: pay(5), *[lambda _: pay(9000)] * (stop != "the end"))
    graph = builder.compile(RoostSaver(client), interrupt_before=["node1"] * ("break" in stop))
    await run(graph, call, {"log": []}, thread(name))
    for _ in range(2):
        with contextlib.suppress(ConnectionError):
            await run(graph, call, Command(resume="yes", update={"log": [1]}), thread(name))
    expected = ([5, 9000], [1, 1]) if stop == "a breakpoint" else ([5], [1])
    assert (paid, graph.get_state(thread(name)).values["log"]) == expected


def test_an_answer_to_a_question_that_a_new_input_has_replaced_brings_no_update(
    client: roost.Client, name: str
) -> None:
    shop = Shop(RoostSaver(client), name)
    answer = {shop.state().interrupts[0].id: "yes"}
    shop.graph.invoke({"log": []}, shop.config)
    with pytest.raises(roost.Conflict):
        shop.send(answer, log=["approved"])
    assert shop.state().values["log"] == []
