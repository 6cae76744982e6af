"""The TypeScript client's time limit for a silent node also runs while it uploads. So it cuts off an import that is making steady progress,
at 25 s and one more for each 1.6 MB, and throws NO_REPLY. A file of 60 MB thus never gets through 0.85 MB/s. Python's client imports it.

An import "that is under way may outlast" the deadline. The control has a fast link. It takes 80 s.
It needs `pip install ./clients/python`, Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
"""
from fleet import *
import contextlib, roost, sqlite3

PROGRAM = r"""
import { openAsBlob } from "node:fs";
import { Client } from "./dist/index.js";
const db = new Client(process.env.URL).database("js");
console.log(await db.importFile(await openAsBlob(process.env.FILE)).then(() => "success", (error) => error.code));
"""
fleet, link = Fleet(nodes=1), socket.create_server(("127.0.0.1", free_port()))
url, file = f"http://127.0.0.1:{link.getsockname()[1]}", fleet.dir / "file"
sqlite3.connect(file).executescript(f"CREATE TABLE t AS {rows(600, 100_000)}")


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65_536):
            sink.sendall(data)
            time.sleep(0 if "--control" in sys.argv else len(data) / 850_000)
        sink.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        ends = link.accept()[0], socket.create_connection(("127.0.0.1", fleet.ports[0]))
        for way in (ends, ends[::-1]):
            threading.Thread(target=pump, args=way, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
js = subprocess.Popen(["node", "--input-type=module", "-e", PROGRAM], cwd=Path(os.environ["ROOST_SRC"]) / "clients/typescript",
                      env={"PATH": os.environ["PATH"], "URL": url, "FILE": file}, stdout=subprocess.PIPE, text=True)
roost.Client(url).database("python").import_file(file)
told = js.communicate()[0].strip()
assert js.returncode == 0
verdict(told == "success", f"Python's import succeeded, and TypeScript's ended with {told}")
