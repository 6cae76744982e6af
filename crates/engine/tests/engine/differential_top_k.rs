//! `vector_top_k` against a sort of the whole table, in every kind of join and for every kind of key.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::alter_column::client_after;

const SEEDS: u64 = 4;
/// A key's type, its table's options, and the key of row `i`.
const KEYS: [(&str, &str, &str); 7] = [
    ("INTEGER", "", "i * 3 - 9"),
    ("INTEGER", "WITHOUT ROWID", "i * 3 - 9"),
    ("TEXT", "WITHOUT ROWID", "'key ' || i"),
    ("TEXT COLLATE NOCASE", "WITHOUT ROWID", "char(65 + i + i % 2 * 32)"),
    ("BLOB", "WITHOUT ROWID", "CAST('key ' || i AS BLOB)"),
    ("REAL", "WITHOUT ROWID", "i / 4.0"),
    ("", "WITHOUT ROWID", "iif(i % 2, i / 2, i / 2 || 'th')"),
];
/// Each has the neighbours as `v`, in place of `#`, and some keys as `h`.
const SOURCES: [&str; 13] = [
    "hits h JOIN # v ON v.id = h.id",
    "hits h CROSS JOIN # v ON v.id <> h.id",
    "hits h LEFT JOIN # v ON v.id = h.id",
    "hits h RIGHT JOIN # v ON v.id = h.id",
    "hits h FULL JOIN # v ON v.id = h.id",
    "hits h FULL JOIN # v USING (id)",
    "# v LEFT JOIN hits h ON v.id = h.id",
    "# v RIGHT JOIN hits h ON v.id = h.id",
    "# v FULL JOIN hits h ON v.id = h.id",
    "hits h FULL JOIN # v ON v.id = h.id OR v.id = h.other",
    "# h FULL JOIN # v ON v.id = h.id AND h.id IN (SELECT id FROM hits)",
    "hits h JOIN t v ON v.id = h.id WHERE v.id IN (SELECT id FROM #)",
    "hits h JOIN t v ON v.id = h.id WHERE NOT EXISTS (SELECT 1 FROM # n WHERE n.id = v.id)",
];

async fn run_seed(seed: u64, (kind, options, key): (&str, &str, &str)) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let metric = ["cos", "l2"][seed as usize % 2];
    let filter = ["1", "tag LIKE 'a%'"][seed as usize / 2 % 2];
    let mut script = format!(
        "CREATE TABLE t(id {kind} PRIMARY KEY, tag, e F32_BLOB(2)) {options};
        CREATE INDEX near ON t(libsql_vector_idx(e, 'metric={metric}')) WHERE {filter};
        CREATE TABLE hits(id, other);"
    );
    for i in 0..20 {
        let [x, y] = [(); 2].map(|()| rng.random_range(-2..3));
        let (tag, is_hit) = (["a", "A", "b"].choose(rng).unwrap(), rng.random_bool(0.4));
        let row = format!("FROM (SELECT {i} AS i)");
        script += &format!(
            "INSERT INTO t SELECT {key}, '{tag}', iif(i <> 7, vector('[{x}, {y}]')) {row}
                WHERE true ON CONFLICT DO NOTHING;
            INSERT INTO hits SELECT {key}, (SELECT min(id) FROM t) {row} WHERE {is_hit};"
        );
    }
    let (count, target) = (rng.random_range(2..15), format!("'[1, {}]'", rng.random_range(-2..3)));
    script += &format!(
        "CREATE TABLE nearest(id); INSERT INTO nearest SELECT id FROM t WHERE e NOTNULL AND {filter}
            ORDER BY vector_distance_{metric}(e, {target}) NULLS LAST, id LIMIT {count};
        PRAGMA case_sensitive_like = ON"
    );
    let mut client = client_after(&script).await;
    for source in SOURCES {
        let query = format!("SELECT quote(h.id), quote(v.id) FROM {source} ORDER BY 1, 2");
        let search = format!("vector_top_k('near', {target}, {count})");
        let expected = client.sql(&query.replace('#', "nearest")).await;
        assert!(!expected.starts_with("SQL"), "{query}: {expected}");
        let found = client.sql(&query.replace('#', &search)).await;
        assert_eq!(found, expected, "seed {seed}, {kind} {options}: {query}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_joins_as_a_table_of_the_nearest_rows_does() {
    for key in KEYS {
        for seed in 0..SEEDS {
            run_seed(seed, key).await;
        }
    }
}
