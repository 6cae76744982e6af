"""A node is killed between filling its ring and creating its term's record, three times, and then starts. The placeholders of the terms that never got a record stay in the bucket.
That breaks D60, which gives even a late write six minutes. With --control each start is killed once it has joined."""
import layout
from fleet import *

f, PATIENCE_S = Fleet("--latency", "none", nodes=1), 420


def start_and_die() -> None:
    has_filled = threading.Event()

    def meddle(method: str, path: str) -> tuple[int, bytes] | None:
        if method == "PUT" and layout.is_request_for(layout.TERMS, path) and "--control" not in sys.argv:
            has_filled.set()
            return 503, b""

    f.start(1, endpoint=f.proxy(meddle), wait=False)
    deadline = time.monotonic() + 120
    while not has_filled.is_set() and f.http(1, "GET", "/ready")[0] != 200:
        assert time.monotonic() < deadline, "the node neither filled a ring nor joined"
        time.sleep(0.1)
    f.kill(1)


def strays() -> list[str]:
    """The cells of logs that no term's record names."""
    keys = layout.sizes(lambda query: f.ask_bucket("GET", f"/repro{query}")[1].decode())
    named = {key[-16:] for key in keys if layout.selects(layout.TERMS, key)}
    return [key for key in keys if layout.selects(layout.LOG, key) and key.split("/")[-2] not in named]


for _ in range(3):
    start_and_die()
f.start(1)
began = time.monotonic()
while (left := strays()) and time.monotonic() < began + PATIENCE_S:
    time.sleep(10)
verdict(not left, f"{len(left)} cells that nothing names were in the bucket {time.monotonic() - began:.0f} s after the last death")
