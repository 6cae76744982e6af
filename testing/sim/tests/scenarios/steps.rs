//! What each step of an interactive transaction waits for.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::{Format, TxId};
use roost_layout as layout;
use roost_node::{Config, ReadMode, Request, Response};
use roost_sim::world::BucketFault;
use serde_json::{Value, json};

use crate::stage::{ROUND_TRIP, Stage, config, pipeline, play, seconds};

const SCHEMA: [&str; 3] =
    ["CREATE TABLE stock AS SELECT 0 AS n", "CREATE TABLE events(n)", "CREATE TABLE notes(n)"];
const READ: &str = "SELECT n FROM stock";
const TAKE: &str = "UPDATE stock SET n = n + 1";
const LOG: &str = "INSERT INTO events VALUES (1)";
const NOTE: &str = "INSERT INTO notes VALUES (1)";
/// Stands for the request of that name.
pub const CLOSE: &str = "close";
const DEFAULT: Option<ReadMode> = None;
pub const PROVISIONAL: Option<ReadMode> = Some(ReadMode::Provisional);

pub fn in_format_5() -> Config {
    Config { format: Format::V5, ..config() }
}

/// One stream of the first database, through the first node that runs.
pub struct Stream<'a> {
    stage: &'a Stage,
    read: Option<ReadMode>,
    baton: Value,
    txid: Option<TxId>,
}

impl Stage {
    pub fn stream(&self, read: Option<ReadMode>) -> Stream<'_> {
        Stream { stage: self, read, baton: Value::Null, txid: None }
    }

    /// Runs `work` while another client sends `write` 20 times a second. Returns that one's longest wait too.
    async fn beside<T>(&self, write: &str, work: impl Future<Output = T>) -> (T, Duration) {
        let rival = async |number| {
            self.sim.sleep(seconds(1) * number / 20).await;
            self.timed(self.must(&[write])).await.1
        };
        let (output, waits) = join(work, join_all((0..400).map(&rival))).await;
        (output, waits.into_iter().max().unwrap())
    }
}

impl Stream<'_> {
    /// The code of the first error, or else the last value that was read, or else "ok".
    pub async fn send(&mut self, step: &[&str]) -> String {
        let request = |sql: &&str| match *sql {
            CLOSE => json!({"type": "close"}),
            sql => json!({"type": "execute", "stmt": {"sql": sql}}),
        };
        let requests = Vec::from_iter(step.iter().map(request));
        let body = json!({"baton": self.baton, "requests": requests}).to_string();
        let request = Request { read: self.read, ..pipeline(0, body) };
        let Response { body, txid, .. } =
            self.stage.ask(async |node| node.respond(request).await).await.unwrap();
        let mut reply: Value = serde_json::from_slice(&body).unwrap();
        (self.baton, self.txid) = (reply["baton"].take(), txid);
        let results = reply["results"].as_array().unwrap();
        let errors = results.iter().map(|it| &it["error"]["code"]);
        let values =
            results.iter().rev().map(|it| &it["response"]["result"]["rows"][0][0]["value"]);
        errors.chain(values).find_map(Value::as_str).unwrap_or("ok").into()
    }

    /// How many round trips to the bucket each step takes.
    async fn waits(&mut self, steps: &[&[&str]]) -> Vec<u32> {
        let (stage, mut waits) = (self.stage, Vec::new());
        for step in steps {
            let (told, took) = stage.timed(self.send(step)).await;
            assert!(told == "ok" || told.parse::<u64>().is_ok() || step.contains(&"bad"), "{told}");
            waits.push(took.div_duration_f64(ROUND_TRIP).round() as u32);
        }
        waits
    }

    /// Reads the stock, and writes what it has read plus one.
    async fn take_one(&mut self, begin: &str) -> String {
        let seen: u64 = self.send(&[begin, READ]).await.parse().unwrap();
        self.send(&[&format!("UPDATE stock SET n = {}", seen + 1), "COMMIT", CLOSE]).await
    }
}

#[test]
fn each_step_waits_only_for_what_it_shows() {
    type Steps = &'static [&'static [&'static str]];
    const BEGIN: &[&str] = &["BEGIN IMMEDIATE"];
    let cases: [(Option<ReadMode>, Steps, &[u32]); 12] = [
        (DEFAULT, &[BEGIN, &[READ], &[TAKE], &[READ], &["COMMIT"]], &[0, 1, 0, 0, 1]),
        (DEFAULT, &[BEGIN, &[TAKE], &["ROLLBACK"]], &[0, 1, 0]),
        (DEFAULT, &[BEGIN, &["bad"], &[CLOSE]], &[0, 1, 0]),
        (DEFAULT, &[BEGIN, &[TAKE, "COMMIT"]], &[0, 1]),
        (DEFAULT, &[BEGIN, &["ROLLBACK"]], &[0, 0]),
        (DEFAULT, &[BEGIN, &["COMMIT"]], &[0, 1]),
        (DEFAULT, &[&["BEGIN"], &[READ], &[READ], &["COMMIT"]], &[0, 1, 0, 0]),
        (Some(ReadMode::Strict), &[BEGIN, &[READ], &[READ], &["ROLLBACK"]], &[1; 4]),
        (PROVISIONAL, &[BEGIN, &[READ], &[TAKE], &["bad"], &["COMMIT"]], &[0, 0, 0, 0, 1]),
        (PROVISIONAL, &[&["BEGIN", READ], &[TAKE], &["ROLLBACK"], &[READ]], &[0, 0, 1, 0]),
        (PROVISIONAL, &[BEGIN, &[READ], &[CLOSE]], &[0, 0, 1]),
        (PROVISIONAL, &[&["BEGIN", READ], &["COMMIT"]], &[0, 0]),
    ];
    play(2, in_format_5(), move |stage| async move {
        stage.must(&SCHEMA).await;
        for (read, steps, waits) in cases {
            stage.sim.sleep(seconds(1)).await;
            assert_eq!(stage.stream(read).waits(steps).await, waits, "{read:?}: {steps:?}");
        }
    });
}

#[test]
fn a_step_waits_for_a_commit_only_if_it_has_read_a_page_of_it() {
    play(1, config(), async |stage| {
        stage.must(&SCHEMA).await;
        let durable = stage.txid().await;
        let mut stream = stage.stream(Some(ReadMode::Quick));
        let stall = stage.bucket.inject(None, BucketFault::Stall);
        let steps = async {
            stage.sim.sleep(ROUND_TRIP).await;
            assert_eq!(stream.send(&["BEGIN IMMEDIATE", READ, NOTE]).await, "0");
            assert_eq!(stream.txid, Some(TxId(durable)));
            let heal = async {
                stage.sim.sleep(seconds(1)).await;
                drop(stall);
            };
            let count = stage.timed(stream.send(&["SELECT count(*) FROM events"]));
            let ((count, took), ()) = join(count, heal).await;
            assert!(count == "1" && took >= seconds(1), "{count} after {took:?}");
            assert_eq!(stream.txid, Some(TxId(durable + 1)));
        };
        join(stage.must(&[LOG]), steps).await;
    });
}

#[test]
fn a_line_of_transactions_commits_whole_at_one_write_each_or_all_at_once_if_provisional() {
    for (read, count, within) in [(DEFAULT, 170, seconds(20)), (PROVISIONAL, 500, seconds(5))] {
        play(2, in_format_5(), move |stage| async move {
            stage.must(&SCHEMA).await;
            let take = async |_| stage.stream(read).take_one("BEGIN IMMEDIATE").await;
            let (told, took) = stage.timed(join_all((0..count).map(&take))).await;
            assert!(told.iter().all(|it| it == "ok") && took < within, "{told:?} in {took:?}");
            assert_eq!(stage.stream(DEFAULT).send(&[READ]).await, count.to_string());
        });
    }
}

#[test]
fn a_deferred_transaction_does_not_lose_to_writers_while_its_reply_is_held() {
    for (read, rival) in [(DEFAULT, LOG), (DEFAULT, TAKE), (PROVISIONAL, TAKE)] {
        play(2, in_format_5(), move |stage| async move {
            stage.must(&SCHEMA).await;
            let work = async {
                stage.sim.sleep(seconds(1)).await;
                for _ in 0..20 {
                    assert_eq!(stage.stream(read).take_one("BEGIN").await, "ok");
                    stage.sim.sleep(stage.sim.dice().seconds(0.05..0.2)).await;
                }
                // Nor to each other.
                let take = async |_| stage.stream(DEFAULT).take_one("BEGIN").await;
                assert_eq!(join_all((0..10).map(&take)).await, ["ok"; 10]);
            };
            let ((), longest) = stage.beside(rival, work).await;
            assert!(longest < ROUND_TRIP * 4, "{longest:?}");
        });
    }
}

#[test]
fn a_deferred_transaction_whose_client_is_slow_keeps_no_writer_waiting_and_loses_as_on_a_file() {
    play(1, config(), async |stage| {
        stage.must(&SCHEMA).await;
        assert_eq!(stage.stream(DEFAULT).take_one("BEGIN").await, "ok");
        let mut slow = stage.stream(DEFAULT);
        assert_eq!(slow.send(&["BEGIN", READ]).await, "1");
        let (_, took) = stage.timed(stage.must(&[TAKE])).await;
        assert!(took < ROUND_TRIP * 3, "{took:?}");
        assert_eq!(slow.send(&[READ]).await, "1");
        assert_eq!(slow.send(&[NOTE]).await, "SQLITE_BUSY_SNAPSHOT");

        // Nor does it wait for a writer whose client is slow.
        let mut writer = stage.stream(DEFAULT);
        writer.send(&["BEGIN IMMEDIATE", TAKE]).await;
        let (seen, took) = stage.timed(stage.stream(DEFAULT).send(&["BEGIN", READ])).await;
        assert!(seen == "2" && took < ROUND_TRIP * 3, "{seen} after {took:?}");
        assert_eq!(writer.send(&["COMMIT"]).await, "ok");
    });
}

#[test]
fn deferred_transactions_that_only_read_delay_no_writer() {
    play(1, config(), async |stage| {
        stage.must(&SCHEMA).await;
        let look = async || stage.stream(DEFAULT).waits(&[&["BEGIN", READ], &["COMMIT"]]).await;
        look().await;
        let work = async {
            for _ in 0..100 {
                look().await;
            }
        };
        let ((), longest) = stage.beside(LOG, work).await;
        assert!(longest < ROUND_TRIP * 3 / 2, "{longest:?}");
    });
}

#[test]
fn a_provisional_transaction_ends_well_only_if_what_it_saw_has_become_durable() {
    for (end, survives) in
        ["COMMIT", "ROLLBACK", CLOSE].into_iter().flat_map(|end| [(end, true), (end, false)])
    {
        play(2, in_format_5(), move |stage| async move {
            stage.must(&SCHEMA).await;
            let (owner, durable) = (stage.owner(0), stage.txid().await);
            let cut = stage.bucket.inject(Some(owner), BucketFault::Unreachable);
            let take = json!({"requests": [{"type": "execute", "stmt": {"sql": TAKE}}]});
            let take = stage.request(owner, pipeline(0, take.to_string()));
            let steps = async {
                stage.sim.sleep(ROUND_TRIP).await;
                let mut stream = stage.stream(PROVISIONAL);
                assert_eq!(stream.send(&["BEGIN IMMEDIATE", READ]).await, "1");
                assert_eq!(stream.txid, Some(TxId(durable)));
                if !survives {
                    stage.replace_the_owner(0).await;
                }
                let heal = async {
                    stage.sim.sleep(seconds(1)).await;
                    drop(cut);
                };
                let ((told, took), ()) = join(stage.timed(stream.send(&[end])), heal).await;
                let stock = stage.stream(DEFAULT).send(&[READ]).await;
                match survives {
                    true => assert!(told == "ok" && stock == "1" && took > seconds(1), "{end}"),
                    false => assert_eq!((&*told, &*stock), ("TRANSACTION_LOST", "0"), "{end}"),
                }
                if end != CLOSE {
                    assert_eq!(stream.send(&[LOG]).await, "ok", "its transaction has ended");
                }
            };
            let _ = join(take, steps).await;
        });
    }
}

/// An owner of an earlier release may take over, and would let a lost transaction be rolled back.
#[test]
fn in_format_4_a_provisional_step_is_a_default_one() {
    play(2, Config { format: Format::V4, ..config() }, async |stage| {
        stage.must(&SCHEMA).await;
        let steps: &[&[&str]] = &[&["BEGIN IMMEDIATE", READ], &["ROLLBACK"]];
        assert_eq!(stage.stream(PROVISIONAL).waits(steps).await, [1, 0]);
    });
}

#[test]
fn every_commit_that_changed_nothing_gets_its_reply_again_after_a_failover() {
    let cases: [(Option<ReadMode>, &[&str]); 4] = [
        (DEFAULT, &["BEGIN IMMEDIATE", READ]),
        (PROVISIONAL, &["BEGIN IMMEDIATE", READ]),
        (Some(ReadMode::Quick), &["BEGIN", READ]),
        (DEFAULT, &["CREATE TEMP TABLE mine(x)", "BEGIN", READ]),
    ];
    for (read, first) in cases {
        play(2, in_format_5(), move |stage| async move {
            stage.must(&SCHEMA).await;
            let mut stream = stage.stream(read);
            assert_eq!(stream.send(first).await, "0");
            let mut copy = Stream { baton: stream.baton.clone(), ..stream };
            assert_eq!(stream.send(&["COMMIT"]).await, "ok");
            stage.must(&[LOG]).await;
            stage.replace_the_owner(0).await;
            assert_eq!(copy.send(&["COMMIT"]).await, "ok", "{read:?}: {first:?}");
            assert_eq!(copy.txid, stream.txid);
            let next = if first.len() == 3 { "STREAM_EXPIRED" } else { "0" };
            assert_eq!(copy.send(&[READ]).await, next);
        });
    }
}

/// The bucket can be read, so a peek witnesses the rollback at once.
#[test]
fn a_provisional_rollback_that_has_its_witness_still_waits_for_the_commits_that_it_saw() {
    play(1, in_format_5(), async |stage| {
        stage.must(&SCHEMA).await;
        let stall = stage.bucket.inject(None, BucketFault::StallWritesUnder(layout::LOG));
        let steps = async {
            stage.sim.sleep(ROUND_TRIP).await;
            let mut stream = stage.stream(PROVISIONAL);
            assert_eq!(stream.send(&["BEGIN IMMEDIATE", READ]).await, "1");
            let heal = async {
                stage.sim.sleep(seconds(2)).await;
                drop(stall);
            };
            let ((told, took), ()) = join(stage.timed(stream.send(&["ROLLBACK"])), heal).await;
            assert!(told == "ok" && took > seconds(2), "{told} after {took:?}");
        };
        join(stage.must(&[TAKE]), steps).await;
    });
}

/// The flag ends at its default, but the connection keeps a `LIKE` of its own.
#[test]
fn no_stream_gets_a_connection_on_which_another_has_run_a_pragma() {
    play(1, config(), async |stage| {
        stage.must(&SCHEMA).await;
        let on_and_off =
            ["PRAGMA case_sensitive_like = ON", "PRAGMA case_sensitive_like = OFF", CLOSE];
        let own_likes = "SELECT sum(NOT builtin) FROM pragma_function_list WHERE name = 'like'";
        assert_eq!(stage.stream(DEFAULT).send(&on_and_off).await, "ok");
        assert_eq!(stage.stream(DEFAULT).send(&[own_likes, CLOSE]).await, "0");
    });
}
