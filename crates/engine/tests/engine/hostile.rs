//! Some streams do anything at all, while a database beside them is held against stock SQLite.
//!
//! A case also fails by crashing. `ROOST_FUZZ_CASES` and `ROOST_FUZZ_FIRST` choose the seeds, and with
//! `--nocapture` each is printed as it begins.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::poll;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roost_engine::Limits;
use roost_oracle::{AutoVacuum, Hostile, Stock};
use serde_json::{Value, json};

use crate::harness::{Access, Client, TestDatabase, execute, offload};

const USUAL_CASES: u64 = 30;
const ROUNDS: usize = 40;
const SCARCE_BYTES: usize = 512 << 10;

struct Case {
    rng: StdRng,
    sql: Hostile,
    schema: Vec<String>,
    victim: Arc<TestDatabase>,
    memory_is_scarce: bool,
}

impl Case {
    fn new(seed: u64) -> Self {
        let memory_is_scarce = seed.is_multiple_of(3);
        let victim = TestDatabase::with_limits(Limits {
            memory_bytes: if memory_is_scarce { SCARCE_BYTES } else { 16 << 20 },
            transaction_bytes: 1 << 20,
            value_bytes: 1 << 20,
            reply_bytes: 2 << 20,
            // In ticks of SQLite's, since the clock stands still.
            statement_time: Duration::from_micros([200, 800, 3000][(seed / 3 % 3) as usize]),
            time_to_stop: Duration::from_secs(seed % 2),
            ..Limits::default()
        });
        let mut sql = Hostile::new(seed);
        // A stock SQLite has been sent that.
        let schema =
            [vec!["PRAGMA user_version = 1".to_owned()], sql.statements("schema")].concat();
        Self { rng: StdRng::seed_from_u64(seed), sql, schema, victim, memory_is_scarce }
    }

    /// It has the victim's schema, to the byte.
    async fn twin(&self) -> Client {
        let twin = self.victim.neighbour("twin");
        for sql in &self.schema {
            twin.client().all_ok(&[sql]).await;
        }
        twin.client()
    }

    /// Its virtual tables are damaged from the start.
    fn stranger(&mut self) -> Client {
        let mut stock = Stock::new(AutoVacuum::None);
        for sql in [self.schema.clone(), self.sql.statements("damaged")].concat() {
            // Many of them fail.
            let _ = stock.follow(&sql, "");
        }
        self.victim.neighbour_from("stranger", &stock.file()).client()
    }

    /// Any outcome will do. Now and then the sender hangs up part of the way.
    async fn attack(&mut self, attacker: &mut Client, mut requests: Vec<Value>) {
        if self.memory_is_scarce {
            // Rows count as memory even if their statement then fails, as this one does. So it moves
            // the point at which a later allocation is refused.
            let (rows, bytes) = (self.rng.random_range(30..52), self.rng.random_range(9500..9999));
            let ballast = format!(
                "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) \
                SELECT iif(i < {rows}, printf('%.{bytes}c', '.'), json('?' || i)) FROM n"
            );
            requests.insert(self.rng.random_range(0..requests.len()), execute(&ballast));
        }
        let (db, request) = (attacker.db.clone(), attacker.request(&requests));
        let mut running = Box::pin(db.opened.execute(&request, db.new_key(), &offload));
        let patience =
            if self.rng.random_ratio(1, 8) { self.rng.random_range(1..20) } else { 9999 };
        for _ in 0..patience {
            match poll!(&mut running) {
                Poll::Ready(Ok(executed)) => return drop(attacker.accept(executed)),
                Poll::Ready(Err(_)) => break,
                Poll::Pending => tokio::task::yield_now().await,
            }
        }
        attacker.baton = Value::Null;
    }

    async fn compare(&self, stock: &mut Stock, sql: &[String]) -> Result<(), String> {
        let outcomes = self.victim.client().all(&Vec::from_iter(sql.iter().map(|s| &**s))).await;
        sql.iter().zip(outcomes).try_for_each(|(sql, outcome)| stock.follow(sql, &outcome))
    }

    async fn behave(&mut self, stock: &mut Stock) -> Result<(), String> {
        let sql = [(); 6].map(|()| self.sql.statements("plain")).concat();
        self.compare(stock, &sql).await
    }

    async fn run(mut self) -> Result<(), String> {
        let mut stock = Stock::new(AutoVacuum::None);
        for sql in self.schema.chunks(1) {
            self.compare(&mut stock, sql).await?;
        }
        // The twin is replaced often, so that it stays like the victim.
        let (mut twin, mut stranger) = (self.twin().await, self.stranger());
        let mut reader = self.victim.reader();
        let close = json!({"type": "close"});
        for _ in 0..ROUNDS {
            for attacker in [&mut twin, &mut reader, &mut stranger] {
                let mut requests = self.sql.requests("anything");
                requests.extend(self.rng.random_ratio(1, 2).then(|| close.clone()));
                self.attack(attacker, requests).await;
                self.behave(&mut stock).await?;
            }
            // A writer of the victim itself, which commits nothing.
            let uncommitted = self.sql.requests("uncommitted");
            let mut writer = self.victim.client();
            for request in uncommitted {
                // A statement may roll the transaction back, so each begins one if need be.
                self.attack(&mut writer, vec![execute("BEGIN"), request]).await;
            }
            self.attack(&mut writer, vec![close.clone()]).await;
            self.behave(&mut stock).await?;

            match self.rng.random_range(0..12) {
                0..=3 => twin = self.twin().await,
                4 => stranger = stranger.db.fail_over().client(),
                5 => stranger.db.base().set(Access::Yielding),
                _ => {}
            }
        }
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn no_sql_crashes_the_engine_or_changes_the_answers_of_others() {
    let setting = |name| std::env::var(name).ok().map(|text| text.parse().expect("a number"));
    let first = setting("ROOST_FUZZ_FIRST").unwrap_or(0);
    let mut failures = Vec::new();
    for seed in first..first + setting("ROOST_FUZZ_CASES").unwrap_or(USUAL_CASES) {
        println!("seed {seed}");
        failures.extend(Case::new(seed).run().await.err().map(|why| format!("seed {seed}: {why}")));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}
