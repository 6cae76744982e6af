//! Large replies, which are left in layers behind key tables.

use std::ops::Range;

use bytes::Bytes;
use roost_format::{Format, Point, TxId};
use roost_layout as layout;
use roost_memory::Use;
use roost_node::{Account, Caller, Config, Failure, Node, Request};
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::world::{Climate, Machine};
use serde_json::{Value, json};

use crate::stage::{ROUND_TRIP, Stage, config, name, pipeline, play, play_seeds, seconds};

/// The reply is different each time that it runs, and takes 100 KB however it is compressed.
const WRITE: &str = "INSERT INTO t VALUES (1) RETURNING randomblob(100000)";

/// It checkpoints a database at 128 KB, and leaves about 28 MiB to be charged.
fn cramped() -> Config {
    Config { memory_bytes: 128 << 20, cache_bytes: 8 << 20, ..config() }
}

impl Stage {
    async fn keyed(&self, key: usize, sql: &str) -> Result<Bytes, Unanswered> {
        let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}]}).to_string();
        let request = Request { idempotency_key: Some(key.to_string()), ..pipeline(0, body) };
        self.request(self.running()[0], request).await
    }

    /// Three writes a second. Returns their replies.
    async fn write_under(&self, keys: Range<usize>) -> Vec<Bytes> {
        self.run(0, &["CREATE TABLE IF NOT EXISTS t(x)"]).await;
        let mut replies = Vec::new();
        for key in keys {
            replies.push(self.keyed(key, WRITE).await.unwrap());
            self.sim.sleep(ROUND_TRIP * 2).await;
        }
        self.sim.sleep(seconds(5)).await;
        replies
    }

    /// Every key, from the first on, must get its reply again, and apply nothing.
    async fn repeat_all(&self, replies: &[Bytes]) {
        let before = self.rows_written().await;
        for (key, reply) in replies.iter().enumerate() {
            assert!(self.keyed(key, WRITE).await.unwrap() == reply, "key {key}");
        }
        assert_eq!(self.rows_written().await, before);
    }

    async fn rows_written(&self) -> String {
        let body = r#"{"requests":[{"type":"execute","stmt":{"sql":"SELECT count(*), roost_epoch() FROM t"}}]}"#;
        let reply = self.request(self.running()[0], pipeline(0, body)).await.unwrap();
        let reply: Value = serde_json::from_slice(&reply).unwrap();
        reply["results"][0]["response"]["result"]["rows"][0][0]["value"].as_str().unwrap().into()
    }
}

fn code_of(answer: Result<Bytes, Unanswered>) -> String {
    match answer {
        Err(Unanswered::Failed(Failure::BadRequest { code, .. })) => code.to_string(),
        other => panic!("{:?}", other.map(|reply| reply.len())),
    }
}

#[test]
fn a_database_keeps_more_replies_than_its_node_has_memory_and_repeats_each_after_a_failover() {
    play_seeds(1, 1, cramped(), async |stage| {
        let replies = stage.write_under(0..400).await;
        assert!(stage.times(Moment::KeyTableMerged) > 0);
        assert!(stage.node(Machine(0)).unwrap().memory().held_bytes(Use::Writes) < 1 << 20);
        stage.repeat_all(&replies).await;

        stage.crash(Machine(0));
        // To read the 40 MB of replies would take it longer than a request may.
        stage.bucket.set_climate(Climate { link_bytes_per_s: 1e6, ..Climate::steady(ROUND_TRIP) });
        stage.start(Machine(1));
        stage.sim.sleep(seconds(10)).await;
        let (written, took) = stage.timed(stage.keyed(400, "INSERT INTO t VALUES (2)")).await;
        assert!(written.is_ok() && took < seconds(10), "{took:?}");
        stage.repeat_all(&replies).await;
        assert_eq!(stage.rows_written().await, "401");
    });
}

#[test]
fn another_request_under_such_a_key_is_refused_with_no_read() {
    play(1, cramped(), async |stage| {
        stage.write_under(0..10).await;
        let reuse = async {
            assert_eq!(
                code_of(stage.keyed(0, "INSERT INTO t VALUES (2)").await),
                "IDEMPOTENCY_KEY_REUSED"
            );
        };
        let requests = stage.bucket.requests_during(reuse).await;
        assert!(requests.iter().all(|request| !layout::selects(layout::LAYERS, &request.key)));
    });
}

#[test]
fn an_import_carries_such_replies_over_and_a_deletion_only_their_keys() {
    play(1, Config { cache_bytes: 8 << 20, ..config() }, async |stage| {
        let replies = stage.write_under(0..10).await;
        assert!(stage.times(Moment::KeyTable) > 0);
        let file = stage.export(0).await.unwrap();
        stage.import(Account::own(&name(0)), "import", &file).await.unwrap();
        stage.repeat_all(&replies).await;

        stage.write_under(10..20).await;
        stage.delete(0).await.unwrap();
        for key in 0..20 {
            assert_eq!(code_of(stage.keyed(key, WRITE).await), Failure::REPLY_DELETED);
        }
    });
}

#[test]
fn a_repeat_whose_reply_is_damaged_does_not_run_again_and_other_writes_go_on() {
    play(1, cramped(), async |stage| {
        stage.write_under(0..10).await;
        let oldest = *stage.audit.record(&name(0)).unwrap().layers.last().unwrap();
        assert!(oldest.has_key_table());
        stage.bucket.tamper(&roost_format::keys::layer(&name(0), oldest.id), |mut bytes| {
            bytes[oldest.index_bytes as usize + 50_000] ^= 1;
            Some(bytes)
        });
        let is_damaged = |answer| matches!(answer, Err(Unanswered::Failed(Failure::Damaged(_))));
        assert!(is_damaged(stage.keyed(0, WRITE).await));
        stage.write_under(10..30).await;
        assert!(is_damaged(stage.keyed(0, WRITE).await));
        assert_eq!(stage.rows_written().await, "30");
    });
}

#[test]
fn a_smaller_successor_takes_writes_beside_such_replies_under_a_quota_too() {
    play_seeds(1, 1, config(), async |stage| {
        stage.allow_bytes(1 << 30).await;
        let mut replies = stage.write_under(0..300).await;
        let held_bytes = |node| stage.node(Machine(node)).unwrap().memory().held_bytes(Use::Writes);
        assert!(held_bytes(0) > 300 * 100_000, "memory must bound what an owner adds");
        stage.crash(Machine(0));
        stage.start_with(Machine(1), Config { memory_bytes: 256 << 20, ..cramped() });
        stage.sim.sleep(seconds(10)).await;
        assert_eq!(stage.rows_written().await, "300");
        stage.sim.sleep(seconds(20)).await;
        let written = stage.keyed(999, "INSERT INTO t VALUES (2)").await;
        assert!(written.is_ok(), "the successor takes no write: {written:?}");
        replies.extend(stage.write_under(300..330).await);
        assert!(held_bytes(1) > 30 * 100_000, "and what its successor adds");
        stage.repeat_all(&replies).await;
    });
}

#[test]
fn a_smaller_successor_takes_writes_after_such_replies_were_carried_over() {
    let cases = [(Format::V5, false), (Format::V4, false), (Format::V4, true)];
    for (format, is_restore) in cases {
        play_seeds(1, 1, Config { format, ..config() }, move |stage| async move {
            let replies = stage.write_under(0..300).await;
            // The second reads the replies from behind the table that the first wrote.
            for (txid, key) in [(TxId(50), "first"), (TxId(51), "second")] {
                if is_restore {
                    let restore = async move |node: Node| {
                        let (account, to) = (Account::own(&name(0)), Point::TxId(txid));
                        node.restore(&account, to, Caller::ANY_WRITER, None).await
                    };
                    stage.call(Machine(0), restore).await.unwrap();
                } else {
                    let file = stage.export(0).await.unwrap();
                    stage.import(Account::own(&name(0)), key, &file).await.unwrap();
                }
                stage.run(0, &["INSERT INTO t VALUES (2)"]).await;
            }
            stage.crash(Machine(0));
            stage.start_with(Machine(1), Config { format, memory_bytes: 256 << 20, ..cramped() });
            stage.sim.sleep(seconds(10)).await;
            stage.rows_written().await;
            let written = stage.keyed(999, "INSERT INTO t VALUES (3)").await;
            assert!(written.is_ok(), "the successor takes no write: {written:?}");
            stage.repeat_all(&replies).await;
        });
    }
}

/// See journal/bugs/smaller_successor.md.
#[test]
#[should_panic(expected = "its replies have stopped its writes")]
fn a_database_under_a_quota_takes_writes_though_its_replies_outgrow_its_share_of_memory() {
    play_seeds(1, 1, cramped(), async |stage| {
        stage.allow_bytes(1 << 30).await;
        stage.write_under(0..1).await;
        for key in 1..400 {
            if stage.keyed(key, WRITE).await.is_err() {
                // No checkpoint that is merely late can still be the cause then.
                stage.sim.sleep(seconds(20)).await;
                let written = stage.keyed(key, WRITE).await.map(drop);
                assert!(written.is_ok(), "its replies have stopped its writes: {written:?}");
            }
            stage.sim.sleep(ROUND_TRIP * 2).await;
        }
    });
}
