"""Every kind of virtual table, after seeded inserts and deletes, must give the same answers after an export and an import,
and after `sqlite3 .dump` and an import. Only a dump that has lost rowids which a search table needs may be refused.
It needs the `sqlite3` command."""
import random, subprocess
from fleet import BIN, Fleet, each, verdict

SEEDS, ROWS = 2, 120
WORDS, VECTOR = "'w' || (i % 7) || ' x' || i", "json_array(i, i % 5)"
SEARCH = ["SELECT rowid, * FROM t WHERE t MATCH 'w3' ORDER BY 1"]
NEAR = "SELECT quote(e), distance FROM t WHERE e MATCH '[50.3, 0]' AND k = 9"


def virtual(module, columns, values, queries):
    return [f"CREATE VIRTUAL TABLE t USING {module}"], columns, values, queries, []


def external(table, module, options="content=t"):
    found = ["SELECT body FROM t WHERE rowid IN (SELECT rowid FROM s WHERE s MATCH 'w3') ORDER BY 1"]
    search = [f"CREATE VIRTUAL TABLE s USING {module}(body, {options})",
              f"INSERT INTO s(rowid, body) SELECT rowid, body FROM {'shown' if 'shown' in options else 't'}"]
    view = "CREATE VIEW shown AS SELECT rowid AS rowid, body FROM t WHERE body NOT LIKE '%5'"
    return [f"CREATE TABLE t({table})", view], "rowid, body", f"i, {WORDS}", found, search


# The schema, the columns of `t` with its key first, their values for row `i`, the queries, and what to run last.
KINDS = {
    **{module: virtual(module, "rowid, body", f"i, {WORDS}", SEARCH) for module in [
        "fts3(body)", "fts4(body, prefix=2)", "fts5(body)", "fts5(body, columnsize=0, detail=none)",
        "fts5(body, content='', contentless_delete=1)"]},
    **{module: virtual(module, "id, a, b", "i, i / 3, i + 1", ["SELECT * FROM t WHERE a < 30 AND b > 40 ORDER BY 1"])
       for module in ["rtree(id, a, b, +note)", "rtree_i32(id, a, b)"]},
    **{f"{module}({options}) on {table}": external(table, module, options) for table in ("id INTEGER PRIMARY KEY, body", "body")
       for module, no_sizes in (("fts4", "matchinfo=fts3"), ("fts5", "columnsize=0"))
       for options in ("content=t", f"content='t', {no_sizes}", "content=shown", "content=''")},
    "fts5vocab": (["CREATE VIRTUAL TABLE t USING fts5(body)", "CREATE VIRTUAL TABLE v USING fts5vocab(t, row)"],
                  "rowid, body", f"i, {WORDS}", ["SELECT * FROM v"], []),
    "vec0": virtual("vec0(e float[2], n integer, tag text, +note text, chunk_size=8)", "rowid, e, n, tag, note",
                    f"i, {VECTOR}, i, 'a tag that is long ' || i, 'n' || i", [NEAR, "SELECT rowid, quote(e), n, tag, note FROM t ORDER BY 1"]),
    "vec0 in partitions": virtual("vec0(id text primary key, p integer partition key, e float[2], f bit[8], chunk_size=8)", "id, p, e, f",
                                  f"i || '', i / 10, {VECTOR}, vec_bit(CAST(char(i) AS BLOB))",
                                  [NEAR, "SELECT id, p, quote(e), quote(f) FROM t ORDER BY 1"]),
    "vector_top_k": (["CREATE TABLE t(id INTEGER PRIMARY KEY, e F32_BLOB(2))", "CREATE INDEX near ON t(libsql_vector_idx(e))"],
                     "id, e", f"i, vector({VECTOR})", ["SELECT id FROM vector_top_k('near', '[9, 1]', 9)"], []),
}


def roost(*words):
    return subprocess.run([BIN / "roost", *words, "--url", f"http://127.0.0.1:{fleet.ports[0]}"],
                          capture_output=True, text=True, env={"HOME": str(fleet.dir), "TMPDIR": str(fleet.dir)})


def differences(case):
    seed, kind = case
    (schema, columns, values, queries, last), rng, db = KINDS[kind], random.Random(seed), f"d{seed}"
    starts = [rng.randrange(ROWS - 40) for _ in range(2)]
    script = [*schema, f"INSERT INTO t({columns}) SELECT {values} FROM (SELECT value AS i FROM json_each('{list(range(1, ROWS))}'))",
              *(f"DELETE FROM t WHERE {columns.split(',')[0]} + 0 BETWEEN {at} AND {at + rng.randrange(20, 30)}" for at in starts), *last]
    assert (made := fleet.sql(0, db, *script)) == (200, [[]] * len(script)), (kind, made)
    before = fleet.sql(0, db, *queries)
    assert before[0] == 200 and all(isinstance(rows, list) and rows for rows in before[1]), (kind, before)
    file, wrong = fleet.dir / f"{db}.db", []
    assert roost("export", db, file).returncode == 0
    for number, dump in enumerate([None, ".dump", ".dump --preserve-rowids"]):
        source = file.with_suffix(".sql") if dump else file
        if dump:
            source.write_bytes(subprocess.check_output(["sqlite3", file, dump]))
        imported = roost("import", f"{db}-{number}", source, "--yes")
        is_rightly_refused = dump == ".dump" and kind.endswith("on body") and "--preserve-rowids" in imported.stderr
        if not is_rightly_refused and fleet.sql(0, f"{db}-{number}", *queries) != before:
            wrong.append(f"{kind} through {dump or 'a file'} {imported.stderr[-200:] if imported.returncode else ''}")
    return wrong


fleet = Fleet()
fleet.start(0, "--sqlite-vec")
wrong = sorted({it for found in each(differences, enumerate(list(KINDS) * SEEDS), threads=4) for it in found})
verdict(not wrong, f"answers changed for {wrong}" if wrong else f"{len(KINDS)} kinds of table kept their answers")
