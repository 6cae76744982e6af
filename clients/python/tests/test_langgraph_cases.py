"""The table of cases that both savers run: `saver-cases.json`."""

import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from conversation import thread
from disturbed import Death, Disturbed
from langgraph.checkpoint.memory import InMemorySaver
from proxy import LOST_REPLY, Proxy
from shapes import CASES, build, state_of, take

import roost
from roost.langgraph import RoostSaver

RUNS = [
    (shape, durability)
    for shape, case in CASES["shapes"].items()
    for durability in ([None] if "update" in case["turns"][-1] else CASES["durabilities"])
]


async def undisturbed(shape: str, saver: Any, config: Any, durability: Any) -> dict[str, Any]:
    """All that a user sees of the last turn."""
    acts: list[str] = []
    graph = build(CASES["shapes"][shape]["graph"], saver, lambda name, _: acts.append(name))
    for turn in CASES["shapes"][shape]["turns"]:
        acts.clear()
        returned = await take(graph, turn, config, durability)
    history = [(it.values, it.next) for it in graph.get_state_history(config)]
    state = state_of(graph, config)
    return {"returned": returned, "acts": sorted(acts), "state": state, "history": history}


@pytest.mark.parametrize(("shape", "durability"), RUNS)
async def test_an_undisturbed_run_is_as_under_langgraphs_own_saver(
    client: roost.Client, name: str, shape: str, durability: Any
) -> None:
    # RoostSaver saves each step under any durability, as LangGraph's does by default.
    expected = await undisturbed(shape, InMemorySaver(), thread(name), None)
    assert await undisturbed(shape, RoostSaver(client), thread(name), durability) == expected


@pytest.mark.parametrize("file", CASES["stored"])
async def test_a_thread_of_an_earlier_release_goes_on_unless_it_is_deleted(
    client: roost.Client, name: str, file: str
) -> None:
    kind, (*earlier, turn) = CASES["stored"][file]["graph"], CASES["stored"][file]["turns"]
    database = client.database(RoostSaver(client).database_name(name))
    database.import_file(Path(__file__).parent / "stored" / file)
    deleting = Disturbed(client, lambda _: database.delete())
    with pytest.raises(roost.Conflict):
        await take(build(kind, deleting), turn, thread(name))
    assert deleting.ended == 0

    database.import_file(Path(__file__).parent / "stored" / file)
    seen, reference = [], build(kind, InMemorySaver())
    for each in earlier:
        await take(reference, each, thread(name))
    # That release's tests asked in other words, and an answer goes only to its own question.
    for graph in (build(kind, RoostSaver(client), words="May I?"), reference):
        returned = await take(graph, turn, thread(name))
        seen.append((returned, [it.values for it in graph.get_state_history(thread(name))]))
    assert seen[0] == seen[1]


def contents(database: roost.Database) -> object:
    tables = database.execute("SELECT name FROM sqlite_schema WHERE type = 'table'").rows
    return [it.rows for it in database.batch([f"SELECT * FROM {name}" for (name,) in tables])]


@pytest.mark.usefixtures("lapsing_leases")
@pytest.mark.parametrize("event", CASES["events"])
@pytest.mark.parametrize(("shape", "durability"), RUNS)
async def test_an_event_before_each_save(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    tmp_path: Path,
    name: str,
    shape: str,
    durability: Any,
    event: str,
) -> None:
    kind, (*earlier, turn) = CASES["shapes"][shape]["graph"], CASES["shapes"][shape]["turns"]
    expected = await undisturbed(shape, InMemorySaver(), thread(name), durability)
    other = build(kind, plain := RoostSaver(client))
    for each in earlier:
        await take(other, each, thread(name), durability)
    stored, _, asked = state_of(other, thread(name))

    async def disturb(at: int) -> bool:
        """Whether the turn had as many saves as that."""
        config, file = thread(f"{name}-{at}"), tmp_path / f"{at}.sqlite"
        database = client.database(plain.database_name(f"{name}-{at}"))
        plain.copy_thread(name, f"{name}-{at}")
        acts, early, noted = list[str](), list[str](), dict[str, Any]()

        def before(save: int) -> None:
            if event == "the worker's death" and save >= at:
                raise Death
            if save == at - 1 and event == "a restore":
                noted["txid"] = database.execute("SELECT 1").txid
            if save == at - 1 and event == "an import":
                database.export_file(file)
            if save == at:
                # Outside the run's context, where a rival would pass for a subgraph.
                with ThreadPoolExecutor() as elsewhere:
                    elsewhere.submit(events[event]).result()
                noted["contents"] = contents(database)

        events: dict[str, Callable[[], object]] = {
            "a rival's turn": lambda: other.invoke({"log": ["rival"]}, config, durability="exit"),
            "a deletion": database.delete,
            "a restore": lambda: database.restore(noted["txid"]),
            "an import": lambda: database.import_file(file),
            "a stall": lambda: time.sleep(0.03),
            "a lost reply": lambda: proxy.faults.append(LOST_REPLY),
        }

        def act(name: str, log: list[str]) -> None:
            acts.append(name)
            early.extend(it for it in log if it not in stored and repr(it) not in saver.durable)
            if kind != "parallel" and saver.ended < saver.begun:
                early.append(name)

        saver = Disturbed(proxied if event == "a lost reply" else client, before)
        saver.is_updating = "update" in turn
        try:
            # Both of LangGraph's loops meet each event, each before every other save.
            is_async = (at + (durability == "sync")) % 2 == 1
            ended = await take(build(kind, saver, act), turn, config, durability, is_async)
        except (roost.Conflict, Death) as error:
            ended = type(error)
        assert not early, f"it acted on what was not saved, at save {at}"

        if saver.begun <= at or CASES["events"][event] == "goes on":
            assert (ended, sorted(acts)) == (expected["returned"], expected["acts"]), at
            assert state_of(other, config) == expected["state"], at
        elif CASES["events"][event] == "is refused":
            assert (ended, saver.ended) == (roost.Conflict, at)
            assert contents(database) == noted["contents"], at
        elif "update" in turn:
            assert (ended, state_of(other, config)[0]) == (Death, stored + at * [turn["update"]])
        else:
            assert ended is Death
            if "input" not in turn and state_of(other, config)[2] == asked:
                plain.copy_thread(f"{name}-{at}", again := f"{name}-{at}-again")
                await take(other, turn, thread(again))
                assert state_of(other, thread(again)) == expected["state"], f"answered again, {at}"
            if plain.get_tuple(config):
                other.invoke(None, config)
            log, _, asks = state_of(other, config)
            if not {*turn.values()} <= {*log} and asks == asked:
                assert not acts, f"what it acted on is lost, at save {at}"
                await take(other, turn, config)
            assert state_of(other, config) == expected["state"], at
        return saver.begun > at

    # To undo nothing changes nothing.
    needs_a_save = event in ("a restore", "an import") or (event == "a deletion" and not earlier)
    for at in itertools.count(int(needs_a_save)):
        if not await disturb(at):
            break
    assert at > 0
