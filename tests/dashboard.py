#!/usr/bin/env python3
"""Has Prometheus scrape two working nodes, and asks it every query of deploy/grafana.json. Each must give numbers.

    tests/dashboard.py DIR_WITH_THE_BINARIES PROMETHEUS
"""

import json
import math
import shutil
import sys
import time
from pathlib import Path
from string import Template
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

sys.path.insert(0, str(Path(__file__).resolve().parent / "repro"))
from fleet import Fleet, free_port, is_listening

LIMIT_S = 120

dashboard = json.loads((Path(__file__).resolve().parents[1] / "deploy/grafana.json").read_text())
values = {it["name"]: it["query"] for it in dashboard["templating"]["list"]} | {"__rate_interval": "30s"}
queries = {Template(it["expr"]).substitute(values) for panel in dashboard["panels"] for it in panel.get("targets", [])}
fleet, port = Fleet(nodes=2), free_port()


def has_numbers(query: str) -> bool:
    """A query that Prometheus cannot parse raises an error."""
    reply = build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{port}/api/v1/query?{urlencode({'query': query})}")
    return any(math.isfinite(float(it["value"][1])) for it in json.load(reply)["data"]["result"])


targets = [f"127.0.0.1:{it}" for it in fleet.ports.values()]
scrape = {"job_name": "roost", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
(config := fleet.dir / "prometheus.yml").write_text(json.dumps({"scrape_configs": [scrape]}))
flags = [f"--config.file={config}", f"--storage.tsdb.path={fleet.dir / 'series'}", f"--web.listen-address=127.0.0.1:{port}"]
fleet.spawn("prometheus", [Path(shutil.which(sys.argv[2]) or sys.argv[2]).resolve(), *flags], {})

count, empty, deadline = len(queries), queries, time.monotonic() + LIMIT_S
while empty and time.monotonic() < deadline:
    name = f"db{time.monotonic_ns()}"
    fleet.sql(0, name, "CREATE TABLE t(x)")
    fleet.sql(1, name, "SELECT * FROM t")
    time.sleep(1)
    if is_listening(port) and "Server is ready" in (fleet.dir / "prometheus.log").read_text():
        empty = {query for query in empty if not has_numbers(query)}
if empty:
    sys.exit("FAILED these queries give nothing:\n" + "\n".join(sorted(empty)))
print(f"All {count} queries give numbers.")
