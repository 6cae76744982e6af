//! SQL that gives a stream something to lose: transactions of either kind, in which triggers and
//! virtual tables run SQL of their own, and TEMP objects that hide permanent ones.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// It works between a SAVEPOINT and a RELEASE of its own, and here for long enough to be stopped.
const OPTIMIZE: &str = "SELECT 1 FROM old AS a, old AS b WHERE optimize(b.old) IS NULL";

pub struct StreamScript(Xoshiro256PlusPlus);

impl StreamScript {
    /// Some of its transactions are about as large as this limit allows.
    pub const TRANSACTION_PAGES: usize = 20;

    pub const SETUP: [&str; 7] = [
        "CREATE TABLE items(x UNIQUE)",
        "CREATE TABLE bulk(x)",
        "CREATE TABLE growing(x)",
        "CREATE VIRTUAL TABLE places USING rtree(id, west, east)",
        "CREATE VIRTUAL TABLE old USING fts4(body)",
        "CREATE VIRTUAL TABLE new USING fts5(body)",
        "CREATE TRIGGER spread AFTER INSERT ON items BEGIN \
            INSERT INTO new VALUES ('word ' || NEW.x); \
            SELECT CASE NEW.x WHEN 0 THEN raise(ROLLBACK, 'no') WHEN 1 THEN raise(FAIL, 'no') END; END",
    ];

    /// All that is permanent, but for the bulk of it.
    pub const INSPECTION: [&str; 5] = [
        "SELECT x FROM main.items ORDER BY x",
        "SELECT count(*) FROM bulk",
        "SELECT id FROM places ORDER BY id",
        "SELECT count(*) FROM old WHERE old MATCH 'word'",
        "SELECT count(*) FROM new('word')",
    ];

    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    /// Statements that are sent together, before any answer is read.
    pub fn next_burst(&mut self) -> Vec<String> {
        let mut burst = match self.0.random_range(0..8) {
            // SQLite caches 64 pages. When no more fit the transaction, a mere read makes it roll back.
            0 => {
                let pages = Self::TRANSACTION_PAGES + self.0.random_range(54..66);
                let reads = ["SELECT count(*) > 0 FROM pragma_table_list", Self::INSPECTION[2]];
                let read = reads[self.0.random_range(0..2usize)];
                vec!["BEGIN".to_owned(), fill(pages), read.to_owned()]
            }
            1 => vec![
                format!("{} INSERT INTO old SELECT 'word' FROM s", series(40)),
                OPTIMIZE.to_owned(),
            ],
            _ => Vec::new(),
        };
        burst.extend((0..self.0.random_range(1..7)).map(|_| self.statement()));
        burst
    }

    fn statement(&mut self) -> String {
        let rng = &mut self.0;
        let (x, point) = (rng.random_range(0..40), rng.random_range(0..2));
        let conflict = ["ABORT", "FAIL", "REPLACE", "ROLLBACK"][rng.random_range(0..4usize)];
        match rng.random_range(0..36) {
            0..=1 => "BEGIN".to_owned(),
            2..=3 => "BEGIN IMMEDIATE".to_owned(),
            4..=6 => "COMMIT".to_owned(),
            7..=8 => "ROLLBACK".to_owned(),
            9..=10 => format!("SAVEPOINT p{point}"),
            11..=12 => format!("RELEASE p{point}"),
            13 => format!("ROLLBACK TO p{point}"),
            14..=17 => format!("INSERT OR {conflict} INTO items VALUES ({}), ({x})", x + 7),
            18 => format!("DELETE FROM items WHERE x % 3 = {}", x % 3),
            19..=21 => fill([x, 50 + x / 2][point]),
            22 => format!("INSERT OR {conflict} INTO places VALUES ({x}, 0, 1)"),
            23 => format!("{} INSERT INTO old SELECT 'word' FROM s", series(x)),
            24 => OPTIMIZE.to_owned(),
            25 => "SELECT count(*) > 0 FROM pragma_table_list".to_owned(),
            26..=27 => "CREATE TEMP TABLE items(x UNIQUE)".to_owned(),
            28 => "CREATE TEMP TRIGGER echo AFTER INSERT ON main.bulk BEGIN \
                DELETE FROM places WHERE id = NEW.rowid % 40; END"
                .to_owned(),
            29 => "SELECT x FROM items ORDER BY x".to_owned(),
            // It compiles only under one number of columns.
            30..=32 => format!("SELECT * FROM growing UNION SELECT 1{}", ", 1".repeat(x % 4)),
            _ => Self::INSPECTION[x % Self::INSPECTION.len()].to_owned(),
        }
    }
}

fn series(count: usize) -> String {
    format!("WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s LIMIT {count})")
}

fn fill(pages: usize) -> String {
    format!("{} INSERT INTO bulk SELECT zeroblob(4000) FROM s", series(pages))
}
