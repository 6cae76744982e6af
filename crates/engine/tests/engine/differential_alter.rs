//! `ALTER COLUMN` on random tables, against a copy of their rows into a table with the new definition.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;

use crate::alter_column::client_after;

const SEEDS: u64 = 1500;
const TYPES: &[&str] = &["", "TEXT", "INTEGER", "REAL", "NUMERIC", "BLOB", "DOUBLE", "VARCHAR(9)"];
const STRICT_TYPES: &[&str] = &["ANY", "TEXT", "INT", "REAL", "BLOB"];
const VALUES: &str = "NULL 0 -0.0 2 3 3.0 2.5 1e15 1e100 9007199254740992 9007199254740993 \
    '3' '3.0' '007' '1e2' '' 'a' 'A' 'b' x'33'";
const GENERATED: &[&str] = &[
    "AS (1)",
    "AS (x / 2) STORED",
    "AS (x / 2)",
    "TEXT AS (x) STORED",
    "REAL AS (x)",
    "AS (x < 'a')",
];
const INDEXES: &[&str] = &[
    "INDEX @ ON #(x)",
    "INDEX @ ON #(x DESC, id)",
    "INDEX @ ON #(g)",
    "INDEX @ ON #(x || '')",
    "INDEX @ ON #(id) WHERE x > 2",
    "INDEX @ ON #(x) WHERE typeof(x) = 'real'",
    "UNIQUE INDEX @ ON #(x)",
];

/// The statements that make a table `#`, but for the definition of its column `x`.
struct Shape {
    is_strict: bool,
    options: String,
    generated: &'static str,
    indexes: Vec<&'static str>,
}

fn pick(rng: &mut StdRng, choices: &[&'static str]) -> &'static str {
    choices.choose(rng).unwrap()
}

fn value(rng: &mut StdRng) -> &'static str {
    pick(rng, &Vec::from_iter(VALUES.split(' ')))
}

impl Shape {
    fn new(rng: &mut StdRng) -> Self {
        let mut options = vec!["STRICT", "WITHOUT ROWID"];
        options.retain(|_| rng.random_bool(0.3));
        Self {
            is_strict: options.contains(&"STRICT"),
            options: options.join(", "),
            generated: pick(rng, GENERATED),
            indexes: INDEXES.iter().copied().filter(|_| rng.random_bool(0.3)).collect(),
        }
    }

    fn definition(&self, rng: &mut StdRng) -> String {
        let kind = pick(rng, if self.is_strict { STRICT_TYPES } else { TYPES });
        let default = format!("DEFAULT {}", value(rng));
        let default = if !self.is_strict && rng.random_bool(0.5) { &default } else { "" };
        format!("x {kind} {default} {}", pick(rng, &["", "", "COLLATE NOCASE"]))
    }

    fn indexes_on(&self, table: &str) -> String {
        let create = |(number, index): (usize, &&str)| {
            format!("CREATE {index};").replace('@', &format!("#{number}")).replace('#', table)
        };
        self.indexes.iter().enumerate().map(create).collect()
    }
}

fn queries(table: &str) -> Vec<String> {
    let filters = VALUES.split(' ').flat_map(|it| [format!("x = {it}"), format!("g > {it}")]);
    let filters = filters.chain(["1", "x > 2", "x || '' = '3.0'"].map(String::from));
    let rows = "ifnull(group_concat(id || ':' || quote(x) || quote(g), ' ' ORDER BY id), '')";
    filters.map(|filter| format!("SELECT {rows} FROM {table} WHERE {filter}")).collect()
}

/// Returns whether the column was altered.
async fn run_seed(seed: u64) -> bool {
    let rng = &mut StdRng::seed_from_u64(seed);
    let shape = Shape::new(rng);
    let Shape { options, generated, .. } = &shape;
    let old = shape.definition(rng);
    let mut script = if generated.ends_with("STORED") || rng.random_bool(0.5) {
        format!("CREATE TABLE t(id INTEGER PRIMARY KEY, {old}, g ANY {generated}) {options};")
    } else {
        // The first row is from before the column.
        format!(
            "CREATE TABLE t(id INTEGER PRIMARY KEY) {options}; INSERT INTO t VALUES (0);
            ALTER TABLE t ADD {old}; ALTER TABLE t ADD g ANY {generated};"
        )
    };
    let one_type = |sql: &str| sql.replace("ANY TEXT", "TEXT").replace("ANY REAL", "REAL");
    script = one_type(&script) + &shape.indexes_on("t");
    let mut client = client_after(&script).await;
    let stock = Connection::open_in_memory().unwrap();
    stock.execute_batch(&script).unwrap();
    for id in 1..rng.random_range(1..9) {
        let insert = format!("INSERT INTO t(id, x) VALUES ({id}, {})", value(rng));
        assert_eq!(client.sql(&insert).await.is_empty(), stock.execute_batch(&insert).is_ok());
    }
    let trigger = "CREATE TRIGGER fires AFTER UPDATE ON t BEGIN DELETE FROM t; END";
    client.all_ok(&[trigger]).await;
    let is_searched = rng.random_bool(0.3);
    if is_searched {
        let search = "CREATE VIRTUAL TABLE s USING fts5(x, content=t, content_rowid=id)";
        client.all_ok(&[search, "INSERT INTO s(s) VALUES ('rebuild')"]).await;
    }

    let new = shape.definition(rng) + pick(rng, &["", "", " NOT NULL", " CHECK (id >= 0)"]);
    let rebuild = one_type(&format!(
        "CREATE TABLE rebuilt(id INTEGER PRIMARY KEY, {new}, g ANY {generated}) {options}; {}
        INSERT INTO rebuilt(id, x) SELECT id, x FROM t NOT INDEXED",
        shape.indexes_on("rebuilt")
    ));
    let answer = |sql: &str| stock.query_row(sql, [], |row| row.get::<_, String>(0)).unwrap();
    let texts = |table| answer(&format!("SELECT quote(group_concat(x ORDER BY id)) FROM {table}"));
    let should_pass =
        stock.execute_batch(&rebuild).is_ok() && (!is_searched || texts("t") == texts("rebuilt"));
    let context = format!("seed {seed}: {script} to {new}");
    let told = client.sql(&format!("ALTER TABLE t ALTER COLUMN x TO {new}")).await;
    assert_eq!(told.is_empty(), should_pass, "{told}, {context}");

    let expected = queries(if should_pass { "rebuilt" } else { "t" });
    for (query, expected) in queries("t").iter().zip(expected) {
        assert_eq!(client.sql(query).await, answer(&expected), "{query}, {context}");
    }
    assert_eq!(client.sql("PRAGMA integrity_check").await, "ok", "{context}");
    if is_searched {
        let check = "INSERT INTO s(s, rank) VALUES ('integrity-check', 1)";
        assert_eq!(client.sql(check).await, "", "{context}");
    }
    should_pass
}

#[tokio::test(start_paused = true)]
async fn an_altered_column_is_as_if_its_table_had_been_rebuilt() {
    let mut altered = 0;
    for seed in 0..SEEDS {
        altered += u64::from(run_seed(seed).await);
    }
    assert!(altered > SEEDS / 2 && altered < SEEDS, "{altered}");
}
