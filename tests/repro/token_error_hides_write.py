"""Both clients ask their token function again for each retry. If it fails then, they forget that the first copy is in doubt, and let
its error out as the call's own. A write that has committed ends with no `OutcomeUnknown`: with the client's own ValueError or RangeError
for a token file that is being rewritten, or with `NotExecuted` if the function reads the token from another Roost fleet that is down.

The bucket stalls for 6 s, so that there is a retry. In the control the token stays at hand.
It needs `pip install ./clients/python`, Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
"""
from fleet import *
import roost, signal

PROGRAM = r"""
import { readFileSync } from "node:fs";
import { Client } from "./dist/index.js";
const client = new Client(process.env.URL, { token: () => readFileSync(process.env.FILE, "utf8") });
await client.database("a").execute("INSERT INTO t VALUES ('js file')").then(() => console.log("success"), (e) => console.log(e.constructor.name));
"""
fleet, vault = Fleet(), Fleet(nodes=1)
command = lambda *words: subprocess.run([BIN / "roost", "token", *words], cwd=fleet.dir, check=True, capture_output=True, text=True).stdout
command("keygen")
file = fleet.dir / "token"
file.write_text(token := command("create", "--db", "a"))
fleet.start(0, "--keys", fleet.dir / "roost.pub")
url = f"http://127.0.0.1:{fleet.ports[0]}"
tokens = roost.Client(f"http://127.0.0.1:{vault.ports[0]}", deadline_s=2).database("tokens")
tokens.batch(["CREATE TABLE t (token)", ("INSERT INTO t VALUES (?)", [token])])
db = roost.Client(url, token=token).database("a")
db.execute("CREATE TABLE t (x)")


def write(case):
    if case == "js file":
        return subprocess.run(["node", "--input-type=module", "-e", PROGRAM], cwd=Path(os.environ["ROOST_SRC"]) / "clients/typescript", check=True,
                              env={"PATH": os.environ["PATH"], "URL": url, "FILE": file}, stdout=subprocess.PIPE, text=True).stdout.strip()
    source = file.read_text if case == "python file" else lambda: tokens.execute("SELECT * FROM t").rows[0][0]
    try:
        roost.Client(url, token=source).database("a").execute("INSERT INTO t VALUES (?)", [case])
        return "success"
    except Exception as error:
        return type(error).__name__


cases = ["python file", "python vault", "js file"]
fleet.processes[0].send_signal(signal.SIGSTOP)
threading.Timer(6.5, fleet.processes[0].send_signal, [signal.SIGCONT]).start()
if "--control" not in sys.argv:
    threading.Timer(3, lambda: (file.write_text(""), vault.kill(0))).start()
told = dict(zip(cases, each(write, cases)))
time.sleep(3)
applied = [x for (x,) in db.execute("SELECT x FROM t").rows]
verdict(all(told[case] in ("success", "OutcomeUnknown") for case in applied), f"the calls ended with {told}, and the table has {sorted(applied)}")
