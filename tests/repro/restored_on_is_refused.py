"""Since 851c5de8 a stream that has sent a read of `PRAGMA foreign_keys`, OFF and ON counts as having said nothing. So another stream's lone OFF now gets
its plain cascading DELETEs refused. The changelog's step speaks only of DROP TABLE (M1). --control leaves the read out."""
from fleet import *

fleet, baton = Fleet(nodes=1), None


def kept(sql):
    global baton
    reply = json.loads(fleet.http(0, "POST", "/db/a/v3/pipeline", json.dumps({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]}))[1])
    baton = reply["baton"]
    return reply["results"][0].get("error", {}).get("code")


for sql in [*["PRAGMA foreign_keys"] * ("--control" not in sys.argv), "PRAGMA foreign_keys = OFF", "CREATE TABLE p(id INTEGER PRIMARY KEY)",
            "CREATE TABLE c(x REFERENCES p ON DELETE CASCADE)", "PRAGMA foreign_keys = ON", "INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)"]:
    assert not kept(sql)
fleet.sql(0, "a", "PRAGMA foreign_keys = OFF")
error = kept("DELETE FROM p")
verdict(not error, f"a DELETE on a stream whose last pragma was ON got {error or 'no error'}")
