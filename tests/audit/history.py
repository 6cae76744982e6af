"""A record, indexed for the checks."""

from bisect import bisect_left
from collections import defaultdict, namedtuple
from functools import cached_property
from itertools import accumulate

from record import succeeded

Row = namedtuple("Row", "seq mark epoch op part")
# A client was told, between `sent` and `done`, that its database had reached `seq`.
Sight = namedtuple("Sight", "db seq mark epoch sent done call")


class History:
    """The truth is each database's log, as read after the loss of every node and disk."""

    def __init__(self, entries):
        self.entries = entries
        self.calls, self.faults, self.heals = entries["call"], entries["fault"], entries["heal"]
        self.descriptions, self.corruptions = entries["description"], entries["corruption"]
        self.exports, self.orders, self.intrusions = entries["export"], entries["order"], entries["intrusion"]
        self.ops = {op["id"]: op for op in entries["op"]}
        self.calls_of, self.final = defaultdict(list), {}
        for call in sorted(self.calls, key=lambda call: call["sent"]):
            self.calls_of[call["op"]].append(call)
            if self.ops[call["op"]]["kind"] == "read back" and succeeded(call):
                self.final[self.db(call)] = dict(call["steps"])
        self.log = {db: {r[0]: Row(*r) for r in final["log"]} for db, final in self.final.items()}
        self.rows_of = defaultdict(list)
        for log in self.log.values():
            for row in log.values():
                self.rows_of[row.op].append(row)
        self.acknowledged = {call["op"] for call in self.calls if call["commits"] and succeeded(call)}
        self.winner = {
            op["name"]: self.rows_of[id][0] for id, op in self.ops.items() if "name" in op and self.rows_of[id]
        }
        self.owner = {(d["name"], d["epoch"]): d["owner"] for d in self.descriptions if d["owner"]}

    @cached_property
    def sights(self):
        in_files = [sight_of(export) for export in self.exports if export.get("head")]
        return [sight for call in self.calls for sight in self.sights_in(call)] + in_files

    def db(self, call):
        return self.ops[call["op"]]["db"]

    def owners_around(self, db, start, end):
        """Those that a database was seen to have, from the last before `start` to the first after `end`."""
        seen = [d for d in self.descriptions if d["name"] == db and d["owner"]]
        first = max((d["epoch"] for d in seen if d["done"] < start), default=0)
        last = min((d["epoch"] for d in seen if d["sent"] > end), default=float("inf"))
        return {d["owner"] for d in seen if first <= d["epoch"] <= last}

    def first_sent(self, op):
        return self.calls_of[op][0]["sent"]

    def sights_in(self, call):
        op = self.ops[call["op"]]
        # A repeat may be given the first reply, which is as old as the first sending. A COMMIT that is
        # sent again is a repeat even with no key.
        copies = (c for c in self.calls_of[op["id"]] if (c["key"], c["commits"]) == (call["key"], call["commits"]))
        sent = next(copies)["sent"] if call["key"] or call["commits"] else call["sent"]
        sight = lambda seq, mark, epoch, *_: Sight(op["db"], seq, mark, epoch, sent, call["done"], call)
        for role, result in call["steps"]:
            if role == "head" and not isinstance(result, str):
                yield sight(*result[0])
            elif role == "name" and result == "SQLITE_CONSTRAINT" and op["name"] in self.winner:
                yield sight(*self.winner[op["name"]])
        if call["commits"] and succeeded(call):
            # The rows that a transaction was shown become facts with its COMMIT.
            rows = self.appended(op["id"]) if "transaction" in op["kind"] else results(call, "append")
            if rows:
                yield sight(*rows[-1][0])

    def rows(self, db, kind):
        """The rows that the ops of one kind left, each with its op."""
        rows = self.log.get(db, {}).values()
        return [(row, self.ops[row.op]) for row in rows if self.ops.get(row.op, {}).get("kind") == kind]

    def appended(self, op):
        """What an interactive transaction's statements returned, once for each."""
        answered = {call["key"]: call for call in self.calls_of[op] if call["status"] == 200}
        return [rows for call in answered.values() for rows in results(call, "append")]

    def highest_before(self, field):
        """Returns a function: the highest `field` that anyone had seen in a database by some time."""
        times, values = defaultdict(list), defaultdict(list)
        for sight in sorted(self.sights, key=lambda sight: sight.done):
            times[sight.db].append(sight.done)
            values[sight.db].append(getattr(sight, field))
        highest = {db: [0, *accumulate(values[db], max)] for db in values}
        return lambda db, time: highest.get(db, [0])[bisect_left(times[db], time)]


def sight_of(export):
    """A file is a strict read. It does not say which epoch answered."""
    call = {key: export[key] for key in ("op", "node", "sent", "done")} | dict(commits=False, strict=True, steps=[])
    return Sight(export["db"], *export["head"], 0, export["sent"], export["done"], call)


def results(call, role):
    return [result for its_role, result in call["steps"] if its_role == role and not isinstance(result, str)]
