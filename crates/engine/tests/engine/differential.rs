//! Random SQL, run on the engine and on stock SQLite, while the engine's pages go through cuts,
//! replays of the log and failovers.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roost_oracle::{AutoVacuum, Script, Stock};

use crate::harness::{Access, Client, TestDatabase};

const SEEDS: u64 = 24;
const REQUESTS: usize = 250;

async fn compare(client: &mut Client, stock: &mut Stock, sql: &[String], seed: u64) {
    let outcomes = client.all(&Vec::from_iter(sql.iter().map(String::as_str))).await;
    for (sql, outcome) in sql.iter().zip(outcomes) {
        assert_eq!(stock.follow(sql, &outcome), Ok(()), "seed {seed}");
    }
}

async fn run_seed(seed: u64) {
    let (mut rng, mut script) = (StdRng::seed_from_u64(seed), Script::new(seed));
    let mut client = TestDatabase::new().client();
    let mut stock = Stock::new(AutoVacuum::None);
    compare(&mut client, &mut stock, &["PRAGMA user_version = 1".to_owned()], seed).await;
    for _ in 0..REQUESTS {
        compare(&mut client, &mut stock, &script.next_request(), seed).await;

        let db = Arc::clone(&client.db);
        match rng.random_range(0..20) {
            0..=1 => {
                let replayed = db.recover();
                db.checkpoint();
                assert!(replayed == db.base().pages, "seed {seed}: the log and the cut differ");
            }
            2 => drop(db.opened.cut()),
            3..=4 if !stock.in_transaction() => {
                client.db = db.fail_over();
                client.db.base().set([Access::Cached, Access::Yielding][seed as usize % 2]);
                compare(&mut client, &mut stock, &Script::inspection(), seed).await;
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
