"""The record of a run: ops, calls, descriptions, faults and heals, on one clock."""

import gzip
import json
import time
from collections import defaultdict


class Record:
    def __init__(self):
        self.entries = defaultdict(list)
        self.origin = time.monotonic()
        self.acknowledged, self.calls_seen = set(), 0

    def now(self):
        return round(time.monotonic() - self.origin, 6)

    def add(self, table, /, **fields):
        self.entries[table].append(fields)
        return fields

    def was_acknowledged(self, op):
        """Whether a request that decides `op` has been answered, with no error."""
        for call in self.entries["call"][self.calls_seen :]:
            if call["commits"] and succeeded(call):
                self.acknowledged.add(call["op"])
        self.calls_seen = len(self.entries["call"])
        return op in self.acknowledged

    def save(self, path):
        with gzip.open(path, "wt", compresslevel=1) as file:
            file.write(json.dumps(self.entries))


def load(path):
    with gzip.open(path, "rt") as file:
        return json.load(file)


def errors(call):
    return [result for _, result in call["steps"] if isinstance(result, str)]


def succeeded(call):
    return call["status"] == 200 and not errors(call)
