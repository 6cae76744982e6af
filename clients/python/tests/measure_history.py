"""Times `get_state_history` on short and long threads, and counts its requests.

ROOST_BIN=target/release/roost python clients/python/tests/measure_history.py
"""

import statistics
import time
from typing import Any

from conversation import agent, question, thread
from graphs import counting
from proxy import proxy_to

import roost
from roost.langgraph import RoostSaver
from roost.testing import local_fleet


def measure(url: str, name: str, build: Any, given: Any) -> None:
    with roost.Client(url) as client, proxy_to(url) as proxy, roost.Client(proxy.url) as proxied:
        graph = build(RoostSaver(client))
        for turns in range(1, 201):
            graph.invoke(given(), thread(name))
            if turns not in (1, 10, 40, 200):
                continue
            proxy.seen.clear()
            count = len([*build(RoostSaver(proxied)).get_state_history(thread(name))])
            times = []
            for _ in range(3):
                start = time.perf_counter()
                [*graph.get_state_history(thread(name))]
                times.append(time.perf_counter() - start)
            result = f"{len(proxy.seen)} requests, {statistics.median(times) * 1000:.0f} ms"
            print(f"{name}, {turns} turns, {count} checkpoints: {result}", flush=True)


if __name__ == "__main__":
    with local_fleet() as fleet:
        measure(fleet.urls[0], "messages", agent().compile, question)
        measure(fleet.urls[0], "delta", counting, lambda: {"log": [1], "notes": [2]})
