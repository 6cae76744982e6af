"""Prints what the checkpointer's requests cost as a conversation grows.

python tests/measure.py [none|cloud] [THREADS]
"""

import statistics
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from conversation import agent, question, thread

import roost
from roost._plan import Plan, Reply, Send, T
from roost.langgraph import RoostSaver
from roost.testing import local_fleet

TURNS = (1, 2, 50)


@dataclass
class Cost:
    ms: float = 0
    requests: int = 0
    sent: int = 0
    received: int = 0


class Metered(roost.Client):
    """Times whole plans, so serializing and hashing count too."""

    costs: dict[str, list[Cost]]

    def _run(self, plan: Plan[T], *, is_step: bool = False) -> T:
        cost, started = Cost(), time.perf_counter()
        result = super()._run(_counted(plan, cost), is_step=is_step)
        cost.ms = 1000 * (time.perf_counter() - started)
        self.costs[getattr(plan, "__name__", "")].append(cost)
        return result


def _counted(plan: Plan[T], cost: Cost) -> Plan[T]:
    outcome = None
    while True:
        try:
            wish = plan.send(outcome)
        except StopIteration as stop:
            result: T = stop.value
            return result
        outcome = yield wish
        if isinstance(wish, Send) and isinstance(outcome, Reply):
            cost.requests += 1
            cost.sent += len(wish.body) if isinstance(wish.body, bytes) else 0
            cost.received += len(outcome.body)


def main(latency: str = "none", threads: str = "5") -> None:
    by_turn: dict[int, dict[str, list[Cost]]] = defaultdict(lambda: defaultdict(list))
    with local_fleet(f"--latency={latency}") as fleet:

        def converse(thread_id: str) -> tuple[int, Any]:
            with Metered(fleet.urls) as client:
                saver = RoostSaver(client)
                graph = agent().compile(saver)
                for turn in range(1, max(TURNS) + 1):
                    client.costs = by_turn[turn]
                    state = graph.invoke(question(), thread(thread_id), durability="sync")
                database = client.database(saver.database_name(thread_id)).describe()
                return len(saver.serde.dumps_typed(state)[1]), database and database.size_bytes

        # With no latency to wait for, threads would only time their waits for each other.
        with ThreadPoolExecutor(1 if latency == "none" else int(threads)) as pool:
            sizes = list(pool.map(converse, map(str, range(int(threads)))))

    print("bytes of state and of database at the end:", sizes[0])
    for turn in TURNS:
        for call in ("put", "put_writes", "get"):
            costs = by_turn[turn][call]
            times, mean = [cost.ms for cost in costs], statistics.mean
            print(
                f"turn {turn:2} {call:10} n={len(costs):3}"
                f" requests {mean(cost.requests for cost in costs):.2f}"
                f" sent {mean(cost.sent for cost in costs):7.0f}"
                f" received {mean(cost.received for cost in costs):7.0f}"
                f" median {statistics.median(times):6.1f} ms, worst {max(times):6.1f}"
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
