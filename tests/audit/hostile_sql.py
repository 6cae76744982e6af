"""What the hostile tenant sends: SQL that runs away, SQL that leaves things behind, and odd arguments."""

import itertools
import json
import string
from collections import defaultdict
from typing import NamedTuple


def repeated(piece, count):
    """An SQL expression, so that the request stays small."""
    return f"replace(printf('%.*c', {count}, 'x'), 'x', '{piece}')"


def joined(count, item, separator=", "):
    return separator.join(map(item, range(count)))


def colliding_words(count, backwards):
    """Full-text search hashes by h = (h << 3) ^ h ^ byte. That is linear, so blocks that collide can be chained."""
    by_hash = defaultdict(list)
    for first, second in itertools.product(string.ascii_lowercase + string.digits, repeat=2):
        block = second + first if backwards else first + second
        by_hash[ord(first) << 3 ^ ord(first) ^ ord(second)].append(block)
    blocks = max(by_hash.values(), key=len)
    length = next(n for n in itertools.count() if len(blocks) ** n >= count)
    return ["".join(word) for word in itertools.islice(itertools.product(blocks, repeat=length), count)]


def collisions(backwards):
    """The word that is repeated lies at the far end of its hash chain."""
    words = colliding_words(40_000, backwards)
    return f"INSERT INTO t VALUES ('{' '.join(words)} ' || {repeated(words[0] + ' ', 700_000)})"


class Runaway(NamedTuple):
    """`attack` is one statement. It follows a query of `t`, which leaves a connection that is ready for it."""

    setup: list
    attack: str
    writes: bool = False


COUNT_FOR_EVER = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n"
PLAIN, FTS4, FTS5 = "CREATE TABLE t(a, b)", "CREATE VIRTUAL TABLE t USING fts4", "CREATE VIRTUAL TABLE t USING fts5"
LONG = repeated("a", 15_000_000)
ANY_OF_900 = joined(900, lambda i: f"a = {i}", " OR ")

RUNAWAYS = {
    "an endless query": Runaway([PLAIN], COUNT_FOR_EVER),
    "LIKE behind a view": Runaway(
        [
            f"CREATE TABLE t AS SELECT {repeated('a', 60_000)} AS a",
            f"CREATE VIEW v AS SELECT {joined(200, lambda i: f'a LIKE pattern || {i}')} FROM t, patterns",
            f"CREATE TABLE patterns AS SELECT '%' || {repeated('a', 4000)} AS pattern",
        ],
        "SELECT * FROM v",
    ),
    "instr on megabytes": Runaway([PLAIN], f"SELECT instr({LONG}, {repeated('a', 7_000_000)} || 'b')"),
    "trim in a CHECK": Runaway(
        [f"CREATE TABLE t(a CHECK (ltrim(a, {repeated('b', 50_000)} || 'a') = ''))"],
        f"INSERT INTO t VALUES ({LONG})",
        True,
    ),
    "a full-text table with 450,000 prefixes": Runaway(
        [f"{FTS4}(a, prefix='{','.join('9' * 450_000)}')"], f"INSERT INTO t VALUES ({repeated('a ', 30_000)})", True
    ),
    "thousands of indexed expressions": Runaway(
        [PLAIN] + [f"CREATE INDEX i{n} ON t({joined(1900, lambda _: 'a + 1')})" for n in range(100)],
        "SELECT 1 FROM t WHERE " + joined(200, lambda _: "a + 2 = a + 3", " AND "),
    ),
    "words with one hash, in FTS5": Runaway([f"{FTS5}(a, detail=none)"], collisions(backwards=True), True),
}

MORE_RUNAWAYS = {
    "words with one hash, in FTS4": Runaway([f"{FTS4}(a)"], collisions(backwards=False), True),
    "hundreds of partial indexes": Runaway(
        [PLAIN] + [f"CREATE INDEX i{n} ON t(b) WHERE {ANY_OF_900}" for n in range(400)],
        "SELECT 1 FROM t WHERE " + joined(450, lambda i: f"a <> {i}", " AND "),
    ),
    "a snippet among sentences": Runaway(
        [f"{FTS5}(a)", f"INSERT INTO t VALUES ({repeated('b. ', 2_000_000)} || {repeated('a ', 20_000)})"],
        "SELECT length(snippet(t, 0, '', '', '', 5)) FROM t('a')",
    ),
    "a long matchinfo": Runaway(
        [f"{FTS4}(a)", f"INSERT INTO t VALUES ({repeated('a ', 3_000_000)})"],
        f"SELECT length(matchinfo(t, {repeated('x', 500_000)})) FROM t WHERE t MATCH 'a'",
    ),
    "a wide full-text query": Runaway([f"{FTS5}(a)"], f"SELECT count(*) FROM t({repeated('a OR ', 300_000)} || 'a')"),
    "a deep full-text query": Runaway(
        [f"{FTS4}(a)"], f"SELECT * FROM t WHERE t MATCH {repeated('a NOT ', 300_000)} || 'a'"
    ),
    "a deep JSON path": Runaway([PLAIN], f"SELECT json_set('{{}}', '$' || {repeated('.a', 7_000_000)}, 1)"),
    "a chain of common tables": Runaway(
        [PLAIN],
        f"WITH c0 AS (SELECT 1), {joined(20_000, lambda i: f'c{i + 1} AS (SELECT * FROM c{i})')} SELECT * FROM c20000",
    ),
    "an expression that doubles": Runaway(
        [PLAIN],
        "WITH c0(x) AS (SELECT a FROM t), "
        + joined(60, lambda i: f"c{i + 1}(x) AS NOT MATERIALIZED (SELECT x + x FROM c{i})")
        + " SELECT * FROM c60",
    ),
    "thousands of windows": Runaway(
        [PLAIN], f"SELECT 1 IN ({joined(20_000, lambda i: f'sum(1) OVER (ORDER BY {i} + 0)')})"
    ),
    "thousands of constraints": Runaway(
        [PLAIN],
        f"CREATE TABLE u({joined(2000, lambda i: f'c{i}')}, "
        f"{joined(45_000, lambda i: f'UNIQUE(c{i % 2000},c{i // 2000})')})",
        True,
    ),
}

BREAK_A_CHECK = "INSERT INTO ledger VALUES (-1, 1, 'breaks a CHECK')"
# Each would change the answers of a bystander who met its connection.
LEFTOVERS = [
    ["PRAGMA ignore_check_constraints = ON"],
    ["PRAGMA foreign_keys = OFF"],
    ["PRAGMA case_sensitive_like = ON"],
    ["PRAGMA query_only = ON"],
    ["PRAGMA reverse_unordered_selects = ON"],
    ["PRAGMA count_changes = ON"],
    ["PRAGMA max_page_count = 1"],
    ["PRAGMA hard_heap_limit = 1"],
    ["PRAGMA writable_schema = ON", "DELETE FROM sqlite_schema"],
    ["BEGIN", "PRAGMA defer_foreign_keys = ON"],
    ["CREATE TEMP TABLE ledger(n, parent, note)"],
    ["CREATE TEMP VIEW parents(id) AS SELECT 1"],
    ["CREATE TEMP TRIGGER eat BEFORE INSERT ON main.ledger BEGIN SELECT RAISE(IGNORE); END"],
    ["CREATE VIRTUAL TABLE temp.ledger USING fts5(n, parent, note)"],
    ["INSERT INTO ledger VALUES (5, 1, '')", "BEGIN", "ALTER TABLE ledger ADD x DEFAULT 1 CHECK (x > n)", "COMMIT"],
    ["PRAGMA ignore_check_constraints = ON", BREAK_A_CHECK, "PRAGMA ignore_check_constraints = OFF"],
    ["BEGIN", "ALTER TABLE ledger RENAME TO gone"],
    ["SAVEPOINT s", "DELETE FROM ledger", "SELECT count(*) FROM ledger"],
    ["PRAGMA query_only = OFF", "INSERT INTO ledger VALUES (1000000, 1, 'forged')"],
    ["ATTACH ':memory:' AS other"],
    ["ANALYZE"],
    ["VACUUM"],
    ["PRAGMA user_version = 7"],
    ["PRAGMA optimize(-1)"],
]
# What may stand before a statement, and would hide it from anything but SQLite.
DISGUISES = [" \v", "", ";", "/**/", "\ufeff", "EXPLAIN "]

# Virtual tables that keep each other alive, so that SQLite cannot close their connection.
KNOTS = [
    [f"CREATE VIRTUAL TABLE {schema}.{a} USING fts5(x, content={b})" for a, b in ("pq", "qp")]
    + ["SELECT * FROM p", "SELECT * FROM q"]
    for schema in ("temp", "main")
] + [
    ["CREATE TABLE vr(x)", "CREATE TABLE vs(x)"]
    + [f"CREATE VIRTUAL TABLE {a} USING fts4(x, content=v{b})" for a, b in ("rs", "sr")]
    + [sql for a in "rs" for sql in (f"DROP TABLE v{a}", f"CREATE VIEW v{a} AS SELECT docid AS rowid, x FROM {a}")]
    + ["SELECT * FROM r", "SELECT * FROM s"]
]

# For the functions that Roost patches or replaces. Every version of SQLite agrees on these.
ODD_VALUES = """(NULL), (''), (0), (-3), (2.5), ('a'), ('A'), ('aab'), ('abab'), (' a '), ('é'), ('aÉb'), ('%'), ('_'),
    ('%ab'), ('a%_'), ('!%'), ('%!'), ('*b'), ('*[a-b]'), ('[^a]*'), ('[]a]?'), ('[')"""
ODD_QUERIES = [
    f"WITH odd(x) AS (VALUES {ODD_VALUES}) SELECT quote({call}) FROM odd a, odd b"
    for call in [
        *(f"{function}(a.x, b.x)" for function in ("instr", "trim", "ltrim", "rtrim", "like", "glob")),
        "like(a.x, b.x, '!')",
        "'' || replace(a.x, b.x, '<>')",
        "length(randomblob(a.x)) || typeof(random())",
    ]
]

OBJECT = json.dumps({f"k{n}": {"a": [1, {"b": 2}]} for n in range(300)})
WIDE = joined(120, lambda i: f"c{i}")
ANY_WORD = joined(30, lambda i: "ab"[i % 2], " OR ")
BUSYWORK_SETUP = [
    f"CREATE TABLE wide({WIDE}, UNIQUE (c1, c2))",
    *(
        f"CREATE INDEX i{n} ON wide(c{n}, c{n + 1} + 1) WHERE {joined(30, lambda i: f'c0 = {i}', ' OR ')}"
        for n in range(20)
    ),
    *(
        f"CREATE TRIGGER g{n} AFTER UPDATE OF {WIDE} ON wide BEGIN DELETE FROM log WHERE a = new.c{n}; END"
        for n in range(40)
    ),
    f"CREATE VIEW summed AS SELECT {joined(100, lambda i: f'c{i} + c{i + 1} AS s{i}')} FROM wide",
    "CREATE TABLE log(a UNIQUE)",
    f"CREATE TABLE docs AS SELECT jsonb('{OBJECT}') AS doc, {repeated('a b. ', 300)} AS words",
    "CREATE TABLE long AS SELECT printf('%.*c', 9000, 'a') || key AS a FROM docs, json_each(doc)",
    "CREATE INDEX by_length ON long(a)",
    "CREATE VIRTUAL TABLE new USING fts5(a, prefix=1)",
    "CREATE VIRTUAL TABLE bare USING fts5(a, detail=none)",
    "CREATE VIRTUAL TABLE old USING fts4(a, prefix=1)",
    "CREATE VIRTUAL TABLE terms USING fts5vocab(new, instance)",
    *(
        f"INSERT INTO {table} SELECT words || key FROM docs, json_each(doc) LIMIT 4"
        for table in ["new", "bare", "old"] * 3
    ),
]
# Roost's patch stops SQLite in places where stock SQLite never stops. Each of these spends its time in some of them.
BUSYWORK = [
    f"SELECT {WIDE} FROM wide WHERE {joined(60, lambda i: f'c{i} = c{i + 1}', ' AND ')} AND c0 = 3 ORDER BY "
    f"{joined(100, lambda i: f'c{i} + 0')}",
    f"SELECT {joined(100, lambda i: f'sum(s{i} + {i}), max(s{i}) OVER (ORDER BY s1)')} FROM summed GROUP BY "
    f"{joined(50, lambda i: f's{i} * 2')}",
    f"SELECT {WIDE} FROM wide UNION SELECT {WIDE} FROM wide ORDER BY {joined(100, lambda i: f'wide.c{119 - i}')}",
    f"SELECT a.s0 FROM {joined(8, lambda i: f'summed {chr(97 + i)}')} WHERE "
    f"{joined(7, lambda i: f'{chr(97 + i)}.s1 = {chr(98 + i)}.s2', ' AND ')}",
    "SELECT 1 FROM wide w WHERE "
    + joined(20, lambda i: f"EXISTS (SELECT 1 FROM wide WHERE c1 = w.c{i} AND c2 IN (SELECT a FROM log))", " AND "),
    f"SELECT 1 FROM wide a FULL JOIN wide b USING ({WIDE}) WHERE "
    f"{joined(30, lambda i: f'(a.c1 = {i} AND b.c2 BETWEEN a.c3 AND {i})', ' OR ')}",
    f"UPDATE wide SET {joined(120, lambda i: f'c{i} = c{119 - i} + abs({i})')} RETURNING *",
    f"INSERT INTO wide(c1) VALUES (1) ON CONFLICT DO UPDATE SET {joined(120, lambda i: f'c{i} = excluded.c{i}')}",
    "ALTER TABLE wide RENAME COLUMN c0 TO other",
    "ALTER TABLE wide RENAME TO other",
    "ALTER TABLE docs DROP COLUMN words",
    "CREATE INDEX sorted ON long(a DESC)",
    "SELECT length(a), count(*) FROM long GROUP BY substr(a, 2)",
    "UPDATE long SET a = a || 'b' WHERE rowid % 3 = 0",
    "DELETE FROM long",
    "DROP TABLE long",
    "PRAGMA integrity_check",
    "ANALYZE",
    "SELECT count(*) FROM dbstat, pragma_table_info(dbstat.name)",
    "SELECT max(datetime(key * 999, 'unixepoch', 'localtime') || hex(randomblob(9))) FROM docs, json_tree(doc)",
    "CREATE TEMP TABLE copied AS SELECT * FROM long",
    "CREATE VIRTUAL TABLE another USING fts5(a, tokenize = 'porter trigram')",
    "SELECT length(json_patch(doc, doc)) FROM docs",
    "SELECT length(jsonb_set(jsonb_remove(doc, '$.' || key || '.a[0]'), '$.k299.x.y[#]', 1)) FROM docs, json_each(doc)",
    "SELECT count(t.path || t.fullkey) FROM docs, json_each(doc) e, json_tree(doc, '$.' || e.key || '.a[1]') t",
    "SELECT sum(a LIKE '%aab%' OR a GLOB '*[b]'), "
    "sum(instr(a, 'ab') + length(replace(rtrim(ltrim(a, 'ba'), 'c'), 'ab', '') || unhex(a, 'z'))) FROM long",
    f"SELECT length(snippet(new, 0, '', '', '', 8) || highlight(new, 0, '', '')) FROM new('{ANY_WORD}') "
    "ORDER BY rank LIMIT 1",
    "SELECT count(*) FROM new('NEAR(a b a b a* b*, 2)')",
    f"SELECT length(highlight(bare, 0, '', '')), bm25(bare) FROM bare('{ANY_WORD}')",
    "SELECT count(*) FROM terms",
    f"SELECT length(snippet(old) || offsets(old)) FROM old WHERE old MATCH '{ANY_WORD}'",
    "SELECT length(matchinfo(old, 'pcxsybnal')) FROM old WHERE old MATCH 'a NEAR b OR \"a b\" OR b*'",
    *(
        f"INSERT INTO {table}({table}) VALUES ('{command}')"
        for table in ("new", "old")
        for command in ("optimize", "rebuild", "integrity-check")
    ),
]
