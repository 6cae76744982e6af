//! One stream, kept over HTTP or on a WebSocket, held against stock SQLite while it runs into tight
//! limits, failovers, another writer and changes of schema.
//!
//! Stock SQLite meets none of those. It runs just the statements that the client was not told had
//! been refused, and loses just what the client was told is lost. So the two part ways if the
//! engine loses anything in silence, or is in a transaction when the client believes it is not.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roost_engine::Limits;
use roost_format::PAGE_BYTES;
use roost_oracle::{AutoVacuum, Stock, StreamScript};
use serde_json::json;

use crate::harness::{Client, TestDatabase, outcome};
use crate::socket::Socket;

const SEEDS: u64 = 120;
const BURSTS: usize = 60;

const LOST: &str = "TRANSACTION_LOST";
const EXPIRED: &str = "STREAM_EXPIRED";
const CLOSED: &str = "STREAM_CLOSED";
/// Stands for any failure of a whole request.
const REFUSED: &str = "RETRY";
/// A statement that gets one of these has had no effect, but may have cost its transaction.
const LIMITS: [&str; 4] = ["SQLITE_FULL", "SQLITE_INTERRUPT", "SQLITE_BUSY", REFUSED];

enum Stream {
    Http(Client),
    Socket(Socket),
}

impl Stream {
    fn db(&mut self) -> &mut Arc<TestDatabase> {
        match self {
            Self::Http(client) => &mut client.db,
            Self::Socket(socket) => &mut socket.db,
        }
    }

    async fn all(&mut self, sql: &[&str], per_call: usize) -> Vec<String> {
        match self {
            Self::Socket(socket) => socket.all(sql, per_call).await,
            Self::Http(client) => match client.attempt(sql, client.db.new_key()).await {
                Ok(executed) => client.accept(executed).iter().map(outcome).collect(),
                Err(_) => vec![REFUSED.to_owned(); sql.len()],
            },
        }
    }

    /// `None` if the stream has been ended.
    async fn in_transaction(&mut self) -> Option<bool> {
        let ask = [json!({"type": "get_autocommit"})];
        let results = match self {
            Self::Http(client) => client.send(&ask).await,
            Self::Socket(socket) => socket.send(&ask, 1).await,
        };
        results[0]["response"]["is_autocommit"].as_bool().map(|is_autocommit| !is_autocommit)
    }
}

/// What the client has been told.
struct Belief {
    stock: Stock,
    /// Something has happened that may cost the stream its transaction or its TEMP objects.
    may_lose: bool,
    /// In this burst, it was told something that it could not act on before it sent the rest.
    is_halted: bool,
    /// That was the failure of the latest statement, a BEGIN, so another may take its place.
    may_begin_again: bool,
}

impl Belief {
    fn follow(&mut self, sql: &str, outcome: &str) -> Result<(), String> {
        let is_limit = LIMITS.contains(&outcome);
        if std::mem::take(&mut self.may_begin_again) && sql.starts_with("BEGIN") {
            self.is_halted = false;
        }
        if self.is_halted && !is_limit && ![EXPIRED, CLOSED].contains(&outcome) {
            return Err(format!("{sql} ran behind a refusal, and gave {outcome}"));
        }
        self.may_lose |= outcome == LOST && self.stock.is_behind_unseen_rollback(sql);
        // That query swallows the error that makes SQLite roll back.
        self.may_lose |= is_limit || outcome == LOST && sql.contains("pragma_table_list");
        if [LOST, EXPIRED, CLOSED].contains(&outcome) && !self.may_lose {
            return Err(format!("{sql} gave {outcome} for no reason"));
        }
        match outcome {
            _ if is_limit => {
                let begins = sql.starts_with("BEGIN") || sql.starts_with("SAVEPOINT");
                self.may_begin_again = begins && !self.stock.in_transaction() && !self.is_halted;
                self.is_halted |= self.may_begin_again;
            }
            CLOSED => self.is_halted = true,
            EXPIRED if self.stock.in_transaction() => return Err(format!("{sql} gave {outcome}")),
            EXPIRED => {
                self.stock.lose_temp_objects();
                self.is_halted = true;
            }
            _ => {
                if outcome == LOST {
                    self.stock.lose_transaction();
                }
                return self.stock.follow(sql, outcome);
            }
        }
        Ok(())
    }
}

async fn run_seed(seed: u64) -> Result<(), String> {
    let (mut rng, mut script) = (StdRng::seed_from_u64(seed), StreamScript::new(seed));
    let tight = |rng: &mut StdRng| Limits {
        transaction_bytes: StreamScript::TRANSACTION_PAGES * PAGE_BYTES,
        statement_time: Duration::from_micros(rng.random_range(400..1200)),
        ..Limits::default()
    };
    let db = TestDatabase::new();
    db.client().all_ok(&StreamScript::SETUP).await;
    let db = db.fail_over_to(tight(&mut rng));
    let mut stream = match seed % 2 {
        0 => Stream::Http(db.client()),
        _ => Stream::Socket(Socket::new(&db)),
    };
    let mut stock = Stock::new(AutoVacuum::None);
    StreamScript::SETUP.iter().try_for_each(|sql| stock.follow(sql, ""))?;
    let mut belief = Belief { stock, may_lose: false, is_halted: false, may_begin_again: false };

    for burst in 0..BURSTS {
        let (db, is_between) = (stream.db().clone(), !belief.stock.in_transaction());
        let mut rival = None;
        match rng.random_range(0..12) {
            0 => (*stream.db(), belief.may_lose) = (db.fail_over_to(tight(&mut rng)), true),
            1..=2 if is_between => {
                let changes = match rng.random_range(0..3) {
                    0 => vec!["DROP TABLE growing".to_owned(), StreamScript::SETUP[2].to_owned()],
                    _ => vec![format!("ALTER TABLE growing ADD c{burst}")],
                };
                for sql in changes {
                    belief.follow(&sql, &db.client().sql(&sql).await)?;
                }
            }
            // It has the writer's turn until it is dropped.
            3 if is_between => {
                rival = db.client().attempt(&["DELETE FROM growing"], db.new_key()).await.ok();
            }
            _ => {}
        }
        let sql = script.next_burst();
        let sql = Vec::from_iter(sql.iter().map(String::as_str));
        let outcomes = stream.all(&sql, rng.random_range(1..7)).await;
        drop(rival);
        let context = |error| format!("in burst {burst}, {sql:?} gave {outcomes:?}: {error}");
        belief.is_halted = false;
        for (sql, outcome) in sql.iter().zip(&outcomes) {
            belief.follow(sql, outcome).map_err(context)?;
        }

        belief.stock.has_unseen_rollback = false;
        match (stream.in_transaction().await, &mut stream) {
            (Some(is_open), _) if is_open == belief.stock.in_transaction() => {}
            (None, Stream::Socket(socket)) if belief.may_lose => {
                socket.reopen().await;
                belief.stock.lose_transaction();
                if belief.stock.in_transaction() {
                    belief.stock.follow("ROLLBACK", "")?;
                }
                belief.stock.lose_temp_objects();
                belief.may_lose = false;
            }
            (is_open, _) => return Err(context(format!("in a transaction: {is_open:?}"))),
        }
        if !belief.stock.in_transaction() {
            let mut inspector = stream.db().client();
            let outcomes = inspector.all(&StreamScript::INSPECTION).await;
            if rng.random() {
                // Keeps its connection from the pool, so the stream must connect the virtual tables itself.
                inspector.all_ok(&["PRAGMA foreign_keys = ON"]).await;
            }
            belief.is_halted = false;
            for (sql, outcome) in StreamScript::INSPECTION.iter().zip(&outcomes) {
                belief.follow(sql, outcome).map_err(context)?;
            }
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stream_is_always_in_the_state_that_its_client_was_told() {
    let mut failures = Vec::new();
    for seed in 0..SEEDS {
        failures
            .extend(run_seed(seed).await.map_err(|error| format!("seed {seed}: {error}")).err());
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
