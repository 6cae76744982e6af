"""A node's steady clocks jump twelve minutes ahead, while its wall clock and the store's stay right. The repeat of a write that is seconds old,
with its key and its `Roost-Not-After`, is then applied again. With `--control` no clock jumps.

Breaks docs/api.md: "A repeat within ten minutes, through any node and across any failure, gets the first reply and applies nothing".
"""
import sys, time
from fleet import Fleet, StoppedClock, verdict

fleet, not_after = Fleet(), int(time.time()) + 480
clock = StoppedClock(fleet)
fleet.start(0, env=clock.env)


def write(key: str) -> list:
    sql, headers = f"INSERT INTO t VALUES ('{key}') RETURNING rowid", {"Idempotency-Key": key, "Roost-Not-After": not_after}
    return next(reply[1] for _ in range(20) if (reply := fleet.sql(0, "db", sql, headers=headers))[0] == 200)


assert fleet.sql(0, "db", "CREATE TABLE t(x)")[0] == 200
replies = [write("once")]
# The key goes only if the database is left idle after a jump, so there are up to five.
for jump in range(1, 6):
    clock.hide(0 if "--control" in sys.argv else 2**64 - jump * 720 * 10**9)
    time.sleep(4)
    for k in range(3):
        write(f"other{jump}.{k}")
        replies.append(write("once"))
        time.sleep(1)
    if replies[-1] != replies[0]:
        break
[[[count]]] = fleet.sql(0, "db", "SELECT count(*) FROM t WHERE x = 'once'")[1]
verdict(count == "1" and replies[-1] == replies[0], f"the keyed write applied {count} times; its first reply was {replies[0]} and its last {replies[-1]}")
