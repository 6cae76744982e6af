"""A script whose lines all end in CRLF or CR is to be read with LF, in strings too. `roost shell` skips that if its pipe stays open for 2 s, as
behind ssh or a download. The same bytes then store other values, and a CR script that opens with a comment runs nothing. Both exit with 0."""
import subprocess, sys, time
from fleet import BIN, Fleet, each, verdict

CONTROL = sys.argv[2:] == ["--control"]
SCRIPT = "-- the system prompt\nINSERT INTO t VALUES ('one\ntwo');\n"
fleet = Fleet(nodes=1)


def stored(case):
    name, line_end = case
    assert fleet.sql(0, name, "CREATE TABLE t(x)") == (200, [[]])
    shell = subprocess.Popen([BIN / "roost", "shell", name], stdin=subprocess.PIPE, bufsize=0, env={"ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
    shell.stdin.write(SCRIPT.replace("\n", line_end).encode())
    time.sleep(0 if CONTROL else 3.5)
    shell.stdin.close()
    return shell.wait(), fleet.sql(0, name, "SELECT x FROM t")[1][0]


found = each(stored, [("crlf", "\r\n"), ("cr", "\r")])
verdict(all(rows == ([] if code else [["one\ntwo"]]) for code, rows in found), f"exit code and rows, with CRLF and with CR: {found}")
