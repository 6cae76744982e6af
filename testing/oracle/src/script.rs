//! SQL that grows and shrinks a few tables, and often fails.

use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const TABLES: u32 = 3;
/// A body repeats only after more than a page, or the database would compress to almost nothing.
const PERIOD: usize = 4099;
pub(crate) const DATA_VERSION: &str = "PRAGMA data_version";

/// The requests of one stream.
pub struct Script(Xoshiro256PlusPlus);

impl Script {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn next_request(&mut self) -> Vec<String> {
        (0..self.0.random_range(1..5)).map(|_| random_statement(&mut self.0)).collect()
    }

    /// A request that reads every page.
    pub fn inspection() -> Vec<String> {
        let tables = (0..TABLES).map(|table| summary(&format!("t{table}")));
        tables.chain(["PRAGMA integrity_check".to_owned(), DATA_VERSION.to_owned()]).collect()
    }
}

fn random_statement(rng: &mut Xoshiro256PlusPlus) -> String {
    let table = format!("t{}", rng.random_range(0..TABLES));
    let (id, n, point) = (rng.random_range(0..400), rng.random_range(2..9), rng.random_range(0..3));
    let len = [10, 300, 3000, 70_000][rng.random_range(0..4usize)] + rng.random_range(0..200);
    let body = random_body(rng, len);
    let rows = (600_000 / len).min(rng.random_range(1..300));
    let conflict = ["ABORT", "FAIL", "IGNORE", "REPLACE", "ROLLBACK"][rng.random_range(0..5usize)];
    match rng.random_range(0..39) {
        0..=2 => format!("CREATE TABLE {table}(id INTEGER PRIMARY KEY, n, body)"),
        3 if n < 5 => format!("DROP TABLE {table}"),
        3 => format!("ALTER TABLE {table} ADD c{n} DEFAULT {id}"),
        4 => format!("CREATE INDEX {table}_n ON {table}(n, substr(body, 1, 200))"),
        5 => format!("DROP INDEX {table}_n"),
        6..=9 => {
            format!("INSERT INTO {table}(id, n, body) VALUES ({id}, {n}, {body}) RETURNING id")
        }
        10..=13 => format!(
            "WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s LIMIT {rows}) \
             INSERT OR {conflict} INTO {table}(id, n, body) SELECT {id} + i * {n}, i, {body} FROM s"
        ),
        14..=15 => format!("UPDATE {table} SET n = n + 1 WHERE id % {n} = 0"),
        16..=17 => format!("UPDATE {table} SET body = {body} WHERE id BETWEEN {id} AND {id} + 9"),
        18..=19 => format!("DELETE FROM {table} WHERE id % {n} <> 0"),
        20 => format!("DELETE FROM {table}"),
        21..=22 => "BEGIN".to_owned(),
        23..=26 => "COMMIT".to_owned(),
        27 => "ROLLBACK".to_owned(),
        28 => format!("SAVEPOINT p{point}"),
        29 => format!("RELEASE p{point}"),
        30..=31 => format!("ROLLBACK TO p{point}"),
        32 => "VACUUM".to_owned(),
        33 => format!("PRAGMA user_version = {id}"),
        34 => "SELECT * FROM pragma_user_version, pragma_page_count, pragma_freelist_count".into(),
        35 => format!("PRAGMA incremental_vacuum({id})"),
        36 => "SELECT changes(), total_changes(), last_insert_rowid()".to_owned(),
        37 => DATA_VERSION.to_owned(),
        _ => summary(&table),
    }
}

fn random_body(rng: &mut Xoshiro256PlusPlus, len: usize) -> String {
    let noise = Alphanumeric.sample_string(rng, len.min(PERIOD));
    let repeated = format!("replace(printf('%.{}c', '.'), '.', '{noise}')", len.div_ceil(PERIOD));
    format!("CAST(substr({repeated}, 1, {len}) AS BLOB)")
}

/// A wrong page changes a short body's ends, and breaks a long one's period.
fn summary(table: &str) -> String {
    format!(
        "SELECT id, n, length(body), hex(substr(body, 1, 4)), hex(substr(body, -4)), \
         substr(body, 1, max(length(body) - {PERIOD}, 0)) = substr(body, {PERIOD} + 1) \
         FROM {table} ORDER BY id"
    )
}
