//! Random SQL, run on the engine and on stock SQLite, while the engine's pages go through cuts,
//! replays of the log and failovers.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use crate::harness::{Access, Entity};

const SEEDS: u64 = 24;
const REQUESTS: usize = 250;
const TABLES: u32 = 3;

fn random_statement(rng: &mut StdRng) -> String {
    let table = format!("t{}", rng.random_range(0..TABLES));
    let (id, n, point) = (rng.random_range(0..400), rng.random_range(2..9), rng.random_range(0..3));
    let len = [10, 300, 3000, 70_000][rng.random_range(0..4usize)] + rng.random_range(0..200);
    let body = format!("CAST(printf('%.{len}c', char({})) AS BLOB)", rng.random_range(65..91));
    let rows = (600_000 / len).min(rng.random_range(1..300));
    let conflict = ["ABORT", "FAIL", "IGNORE", "REPLACE", "ROLLBACK"][rng.random_range(0..5usize)];
    match rng.random_range(0..36) {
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
        34 => "SELECT * FROM pragma_user_version, pragma_page_count".to_owned(),
        _ => summary(&table),
    }
}

fn summary(table: &str) -> String {
    format!("SELECT id, n, length(body), hex(substr(body, -2)) FROM {table} ORDER BY id")
}

/// As the harness's `outcome`, but with every error alike.
fn run_stock(stock: &Connection, sql: &str) -> String {
    let run = || {
        let mut statement = stock.prepare(sql)?;
        let rows = statement.query_map([], |row| {
            let cells = (0..).map_while(|index| match row.get_ref(index).ok()? {
                ValueRef::Integer(integer) => Some(integer.to_string()),
                text => Some(text.as_str().unwrap().to_owned()),
            });
            Ok(Vec::from_iter(cells).join(","))
        });
        rows?.collect::<rusqlite::Result<Vec<_>>>()
    };
    run().map_or_else(|_| "SQLITE".to_owned(), |rows| rows.join(";"))
}

async fn compare(
    client: &mut crate::harness::Client,
    stock: &Connection,
    sql: &[String],
    seed: u64,
) {
    let outcomes = client.all(&Vec::from_iter(sql.iter().map(String::as_str))).await;
    for (sql, outcome) in sql.iter().zip(outcomes) {
        let outcome = if outcome.starts_with("SQLITE_") { "SQLITE" } else { &outcome };
        assert_eq!(outcome, run_stock(stock, sql), "seed {seed}: {sql}");
    }
}

async fn run_seed(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut client = Entity::new().client();
    let stock = Connection::open_in_memory().unwrap();
    compare(&mut client, &stock, &["PRAGMA user_version = 1".to_owned()], seed).await;
    for _ in 0..REQUESTS {
        let sql = Vec::from_iter((0..rng.random_range(1..5)).map(|_| random_statement(&mut rng)));
        compare(&mut client, &stock, &sql, seed).await;

        let entity = Arc::clone(&client.entity);
        match rng.random_range(0..20) {
            0..=1 => {
                let replayed = entity.recover();
                entity.checkpoint();
                assert!(replayed == entity.base().pages, "seed {seed}: the log and the cut differ");
            }
            2 => drop(entity.db.cut()),
            3..=4 if stock.is_autocommit() => {
                client.entity = entity.fail_over();
                client.entity.base().set([Access::Cached, Access::Yielding][seed as usize % 2]);
                let mut checks = Vec::from_iter((0..TABLES).map(|n| summary(&format!("t{n}"))));
                checks.push("PRAGMA integrity_check".to_owned());
                compare(&mut client, &stock, &checks, seed).await;
            }
            _ => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn random_sql_gives_what_stock_sqlite_gives() {
    for seed in 0..SEEDS {
        run_seed(seed).await;
    }
}
