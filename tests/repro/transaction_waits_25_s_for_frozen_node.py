"""After a node freezes, `transaction()` takes over 25 s to begin in both clients, though the fleet has failed over in about 5.

Trigger: the node that the client keeps to is frozen, or cut off with no reset. The client has the URLs of two sound nodes as well.
It has made a call before, or else its question for the time would lead it to one of those.
Promise: B6 and P5, back within 20 s; D89 and N62, the client carries on through a failover. With a deadline of 25 s or less, the call fails
without having tried a second node.
Cause: a `BEGIN` is sent as any later step is, with a first patience of 25 s (`_step` in _stream.py and transaction.ts), where `execute` has 5.
Needs `pip install ./clients/python`, Node.js, and `npm ci` in $ROOST_SRC/clients/typescript. `--control` writes with `execute`.
"""
from fleet import *
import random, roost, signal

PROGRAM = r"""
import { once } from "node:events";
import { Client } from "./dist/index.js";
Math.random = () => 0; // The client keeps to a node that it chooses at random.
const db = new Client(process.env.URLS.split(" "), { direct: false }).database("a"), write = (it) => it.execute("INSERT INTO t VALUES (1)");
await write(db);
console.log("ready");
await once(process.stdin, "data");
await (process.env.CONTROL ? write(db) : db.transaction(write));
"""
fleet, CONTROL = Fleet(nodes=3), "--control" in sys.argv
urls = [f"http://127.0.0.1:{port}" for port in fleet.ports.values()]
fleet.sql(0, "a", "CREATE TABLE t(x)")
random.seed(1)  # The client keeps to a node that it chooses at random: with this seed, the first.
db = roost.Client(urls, direct=False).database("a")
db.execute("INSERT INTO t VALUES (1)")
program = subprocess.Popen(["node", "--input-type=module", "-e", PROGRAM], cwd=Path(os.environ["ROOST_SRC"]) / "clients/typescript", text=True,
                           env={"PATH": os.environ["PATH"], "URLS": " ".join(urls), "CONTROL": "1" * CONTROL}, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
fleet.processes.append(program)
assert program.stdout.readline() == "ready\n"


def seconds_of(client):
    began = time.time()
    if client == "TypeScript":
        program.communicate("\n")
        assert program.returncode == 0
    elif CONTROL:
        db.execute("INSERT INTO t VALUES (1)")
    else:
        with db.transaction() as transaction:
            transaction.execute("INSERT INTO t VALUES (1)")
    return round(time.time() - began, 1)


fleet.nodes[0].send_signal(signal.SIGSTOP)
python, typescript = each(seconds_of, ["Python", "TypeScript"])
verdict(max(python, typescript) < 20, f"the write took {python} s in Python and {typescript} s in TypeScript")
