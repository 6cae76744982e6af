"""SQLite files that no client could have made with SQL, and the SQL that uses what is in them."""

import sqlite3

SCHEMA = """
    CREATE TABLE t(id INTEGER PRIMARY KEY, a TEXT, b);
    CREATE INDEX by_a ON t(a, length(b));
    CREATE TABLE w(k PRIMARY KEY, v) WITHOUT ROWID;
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200)
        INSERT INTO t SELECT i, 'a b w' || (i % 17) || ' x' || i, zeroblob(i % 50 * i % 3000) FROM n;
    INSERT INTO w SELECT a, id FROM t;
    DELETE FROM t WHERE id % 4 = 0;
    ANALYZE;
"""
# A table with content elsewhere, or none, has nothing that its index could be checked against.
MODULES = [
    "fts5(a)",
    "fts5(a, content='', prefix='1 2')",
    "fts5(a, content='', contentless_delete=1)",
    "fts5(a, content=t, content_rowid=id, detail=none)",
    "fts4(a)",
    "fts4(a, content='')",
    "fts4(a, content=t, prefix='1', order=desc)",
    "rtree(id, low, high)",
    None,
]
USES = [
    "SELECT count(*), max(a) FROM t WHERE a > 'a'",
    "SELECT count(*) FROM t JOIN w ON k = a",
    "SELECT rowid FROM m WHERE m MATCH 'a b OR w1* OR \"b w3\"' ORDER BY rowid DESC",
    "SELECT snippet(m, 0, '', '', '', 4) FROM m('NEAR(a w2) OR x*') ORDER BY rank",
    "SELECT snippet(m), offsets(m), matchinfo(m, 'pcxnalsyb') FROM m WHERE m MATCH 'a NEAR w2 OR x*'",
    "SELECT count(*) FROM m WHERE low > 5",
    "INSERT INTO m(rowid, a) SELECT id + 1000, a FROM t",
    "INSERT INTO m SELECT id + 1000, id, id + 1 FROM t",
    "DELETE FROM m WHERE rowid % 3 = 0",
    "INSERT INTO m(m) VALUES ('merge=50,2')",
    "INSERT INTO m(m, rank) VALUES ('merge', -50)",
    "INSERT INTO m(m) VALUES ('optimize')",
    "UPDATE t SET b = zeroblob(2000) WHERE id % 5 = 0",
    "DELETE FROM t WHERE id % 2",
    "PRAGMA incremental_vacuum",
    "SELECT count(*) FROM dbstat",
    "PRAGMA integrity_check",
    "VACUUM",
    "DROP TABLE m",
]


def sound_database(rng):
    db = sqlite3.connect(":memory:", isolation_level=None)
    db.execute(f"PRAGMA page_size = {rng.choice([512, 4096, 4096, 4096, 65536])}")
    db.execute(f"PRAGMA auto_vacuum = {rng.randrange(3)}")
    db.execute(f"PRAGMA encoding = '{rng.choice(['UTF-8', 'UTF-8', 'UTF-16be'])}'")
    db.executescript(SCHEMA)
    module = rng.choice(MODULES)
    try:
        db.execute(f"CREATE VIRTUAL TABLE m USING {module}")
    except sqlite3.OperationalError:
        return db  # None, or an option that is newer than Python's SQLite.
    fill = "m SELECT id, id, id + 2" if module.startswith("rtree") else "m(rowid, a) SELECT id, a"
    for part in range(3):
        db.execute(f"INSERT INTO {fill} FROM t WHERE id % 3 = {part}")
    return db


def scrambled(data, rng, start=0, end=None):
    data = bytearray(data)
    for _ in range(rng.choice([1, 1, 2, 6])):
        at = rng.randrange(start, min(end or len(data), len(data)))
        data[at] = rng.choice([0, 1, 0x7F, 0x80, 0xFF, data[at] ^ 1, rng.randrange(256)])
    return bytes(data)


def damage_the_header(db, rng):
    return scrambled(db.serialize(), rng, 16, 108)


def damage_a_page(db, rng):
    data, (size,) = db.serialize(), db.execute("PRAGMA page_size").fetchone()
    start = rng.randrange(0, len(data), size)
    return scrambled(data, rng, start, start + rng.choice([16, size]))


def damage_a_modules_own_rows(db, rng):
    """The b-trees stay sound, so only the module can notice."""
    tables = [name for (name,) in db.execute("SELECT name FROM sqlite_schema WHERE name GLOB 'm_*'")]
    for table in rng.sample(tables, min(2, len(tables))):
        rows = [list(row) for row in db.execute(f"SELECT * FROM {table}")]
        if rows:
            row = rng.choice(rows)
            at = rng.choice([-1, -1, rng.randrange(len(row))])
            is_blob = isinstance(row[at], bytes) and row[at]
            row[at] = (
                scrambled(row[at], rng, 0, rng.choice([12, None])) if is_blob else rng.choice([-1, 0, 2**31, 2**63 - 1])
            )
            db.execute(f"REPLACE INTO {table} VALUES ({', '.join('?' * len(row))})", row)
    return db.serialize()


def forge_the_schema(db, rng):
    change = rng.choice([
        "rootpage = 1", "rootpage = 2", "rootpage = -1", "rootpage = 4000000000", "rootpage = NULL", "sql = NULL",
        "type = upper(type)", "type = 'view'", "tbl_name = 'sqlite_master'", "sql = CAST(sql AS BLOB)",
        "sql = sql || '; ATTACH ''x'' AS x'", "sql = sql || char(0) || 'x'", "sql = replace(sql, ')', ', z AS (1))')",
        "sql = replace(sql, 'PRIMARY KEY', '')", "sql = 'CREATE VIEW ' || name || ' AS SELECT * FROM m'",
        "sql = 'CREATE VIRTUAL TABLE ' || name || ' USING fts5(a, content=m)', rootpage = 0",
        "sql = 'CREATE TABLE ' || name || '(x)'", "sql = 'PRAGMA hard_heap_limit = 1'",
    ])  # fmt: skip
    names = [name for (name,) in db.execute("SELECT name FROM sqlite_schema")]
    db.execute("PRAGMA writable_schema = ON")
    db.execute(f"UPDATE sqlite_schema SET {change} WHERE name = ?", [rng.choice(names)])
    return db.serialize()


def hostile_file(rng):
    """Returns what was done to it, and its bytes."""
    harm = rng.choice([damage_the_header, damage_a_page, forge_the_schema] + [damage_a_modules_own_rows] * 2)
    return harm.__name__, harm(sound_database(rng), rng)
