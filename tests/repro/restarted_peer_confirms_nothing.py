"""An owner is replaced during a pause that its clock does not count, and its peer is restarted meanwhile, as in a deploy. When it wakes it
reaches that peer at once, and is told that another term is there. It takes that for no answer, and gives a read the old state.

Needs a C compiler. A preloaded library hides the pause from that one process. (libfaketime misses the clock that Roost reads.)
"""
import contextlib, signal, socket, sys, threading, time
from fleet import KEYS, Fleet, StoppedClock, free_port, verdict

fleet, is_paused = Fleet("--latency", "cloud"), False
door = socket.create_server(("127.0.0.1", free_port()))


def pump(source, sink):
    with contextlib.suppress(OSError):
        while (data := source.recv(65536)) and not is_paused:
            sink.sendall(data)
        while is_paused:
            time.sleep(0.005)
        sink.shutdown(socket.SHUT_RDWR)


def keep_door():
    """A paused machine receives nothing, where a stopped process's kernel would keep its peers' messages for it."""
    while True:
        outer, args = door.accept()[0], fleet.nodes[0].args
        with contextlib.suppress(OSError):
            inner = socket.create_connection(tuple(args[args.index("--peer-listen") + 1].split(":")))
            for ends in (outer, inner), (inner, outer):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=keep_door, daemon=True).start()
clock = StoppedClock(fleet)
fleet.start(0, "--advertise", "%s:%d" % door.getsockname(), env=clock.env)
fleet.start(1)
time.sleep(2)
[db] = fleet.databases_on(0, 1)
# Within the brief's 50 to 600 ms, for the most part. Without this it is a matter of luck.
fleet.ports["bucket"] = fleet.bucket_port
assert fleet.http("bucket", "POST", "/_control", '{"inject": {"callers": "all", "fault": {"slow_route": {"extra_s": 0.1, "ramp_s": 0.1}}}}')[0] == 200
assert fleet.sql(0, db, "INSERT INTO t VALUES ('old')", "SELECT roost_owner()") == (200, [[], [["n0"]]])
time.sleep(2)
assert fleet.sql(0, db, "SELECT x FROM t", headers={"Roost-Read": "strict"}) == (200, [[["old"]]])

fleet.nodes[0].send_signal(signal.SIGSTOP)
time.sleep(0.05)
paused, is_paused = time.monotonic_ns(), True
assert fleet.sql(1, db, "UPDATE t SET x = 'new' RETURNING x") == (200, [[["new"]]])
if "--control" not in sys.argv:
    fleet.nodes[1].terminate()
    fleet.nodes[1].wait()
    fleet.nodes[1] = fleet.spawn("n1", fleet.nodes[1].args, KEYS)
    while fleet.http(1, "GET", "/ready")[0] != 200:
        assert fleet.nodes[1].poll() is None
        time.sleep(0.1)
assert fleet.sql(1, db, "SELECT x FROM t") == (200, [[["new"]]])
clock.hide(time.monotonic_ns() - paused)
is_paused = False
time.sleep(0.05)
fleet.nodes[0].send_signal(signal.SIGCONT)
read = fleet.sql(0, db, "SELECT x FROM t")
verdict(read != (200, [[["old"]]]), f"after 'new' was acknowledged, a read through the node that had been paused got {read}")
