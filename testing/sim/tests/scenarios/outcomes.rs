//! What a reply says of its request's outcome: the state that it names, and settling one that is in doubt.

use std::num::NonZeroU32;

use futures::future::join;
use roost_format::{Format, TxId};
use roost_node::{
    Account, Caller, Config, Failure, Node, Particulars, ReadMode, Request, Response,
};
use roost_sim::world::BucketFault;
use serde_json::Value;

use crate::repeats::{NEW, batch, told};
use crate::stage::{ROUND_TRIP, Stage, config, name, play, seconds};

const CREATE: &str = "CREATE TABLE IF NOT EXISTS t(x)";
const INSERT: &str = "INSERT INTO t VALUES (1)";
const SELECT: &str = "SELECT * FROM t";

fn in_format_5() -> Config {
    Config { format: Format::V5, ..config() }
}

impl Stage {
    /// The code of the first error or else "ok", and the txid that the reply names.
    async fn named(&self, request: &Request) -> (String, Option<u64>) {
        let request = request.clone();
        let Response { body, txid, .. } =
            self.ask(async |node| node.respond(request).await).await.unwrap();
        (told(&Ok(serde_json::from_slice(&body).unwrap())).into(), txid.map(|TxId(txid)| txid))
    }

    async fn settle(&self, key: &'static str) -> Result<Value, Failure> {
        let settle = self.ask(async move |node| {
            node.settle(&Account::own(&name(0)), Caller::ANY_WRITER, key).await
        });
        Ok(serde_json::from_slice(&settle.await?.body).unwrap())
    }
}

#[test]
fn a_transaction_that_has_missed_a_table_goes_on_in_that_state_and_names_it() {
    play(1, config(), async |stage| {
        stage.must(&["CREATE TABLE other(x)"]).await;
        let before = Some(stage.txid().await);
        let missed = stage.send(&batch(None, NEW, &["BEGIN", SELECT])).await;
        assert_eq!(told(&missed), "SQLITE_ERROR");
        stage.must(&[CREATE, "INSERT INTO other VALUES (1)"]).await;
        let again = batch(None, &missed.unwrap()["baton"], &["SAVEPOINT stays_open", SELECT]);
        let again = stage.send(&again).await;
        assert_eq!(told(&again), "SQLITE_ERROR");
        let commit = batch(None, &again.unwrap()["baton"], &["COMMIT"]);
        assert_eq!(stage.named(&commit).await, ("ok".into(), before));
    });
}

#[test]
fn a_readers_commit_names_its_snapshot_even_once_the_transaction_is_lost() {
    play(2, config(), async |stage| {
        stage.must(&[CREATE]).await;
        let snapshot = Some(stage.txid().await);
        let baton = stage.must(&["BEGIN", SELECT]).await["baton"].take();
        stage.must(&[INSERT]).await;
        let commit = batch(None, &baton, &["COMMIT"]);
        assert_eq!(stage.named(&commit).await, ("ok".into(), snapshot));
        stage.replace_the_owner(0).await;
        assert_eq!(stage.named(&commit).await, ("ok".into(), snapshot));
        let rollback = batch(None, &baton, &["ROLLBACK"]);
        assert_eq!(stage.named(&rollback).await, ("ok".into(), snapshot));
    });
}

#[test]
fn a_step_with_no_snapshot_names_no_state_from_before_an_acknowledged_commit() {
    type Steps = &'static [&'static str];
    let cases: [(Steps, bool, Steps); 5] = [
        (&["BEGIN"], false, &["SELECT 1"]),
        (&["BEGIN", "SELECT 1"], false, &["SELECT roost_epoch()", "COMMIT"]),
        (&["SAVEPOINT s"], false, &["SELEC"]),
        (&["BEGIN"], true, &["ROLLBACK"]),
        (&["BEGIN", INSERT], true, &["ROLLBACK", "SELECT 1"]),
    ];
    for (first, is_lost, last) in cases {
        play(1, in_format_5(), move |stage| async move {
            stage.must(&[CREATE]).await;
            let baton = stage.must(first).await["baton"].take();
            if is_lost {
                stage.sim.sleep(seconds(100)).await;
            }
            // Its connection goes back to the pool having seen none of the commits.
            let reader = stage.must(&["BEGIN", SELECT]).await["baton"].take();
            stage.must(&[INSERT]).await;
            stage.must(&[INSERT]).await;
            stage.named(&batch(None, &reader, &["COMMIT"])).await;
            let acknowledged = Some(stage.txid().await);
            let (_, named) = stage.named(&batch(None, &baton, last)).await;
            assert_eq!(named, acknowledged, "{first:?}, {last:?}");
        });
    }
}

#[test]
fn a_transaction_that_only_takes_the_write_lock_leaves_a_deleted_database_deleted() {
    const LOCK: &str = "BEGIN IMMEDIATE";
    const TEMP: &str = "CREATE TEMP TABLE own(x)";
    const SCHEMA: &str = "SELECT * FROM sqlite_schema";
    let cases: [(&'static [&'static [&'static str]], bool); 12] = [
        (&[&[LOCK, "COMMIT"]], false),
        (&[&[LOCK, "COMMIT", "BEGIN"], &["ROLLBACK"]], false),
        (&[&[LOCK, "COMMIT", "BEGIN", SCHEMA], &[SCHEMA, "COMMIT"]], false),
        (&[&[LOCK, "COMMIT", LOCK, CREATE], &[INSERT, "ROLLBACK"]], false),
        (&[&[LOCK, "COMMIT", "BEGIN", SCHEMA], &[CREATE, INSERT, "COMMIT"]], true),
        (&[&[LOCK, "COMMIT", CREATE, LOCK, "COMMIT", INSERT]], true),
        (&[&[LOCK], &["SELECT 1", "COMMIT"]], false),
        (&[&["BEGIN EXCLUSIVE", "DROP TABLE IF EXISTS t", "COMMIT", LOCK, "COMMIT"]], false),
        (&[&[LOCK, "SAVEPOINT s", CREATE, "ROLLBACK TO s", "COMMIT"]], false),
        (&[&[LOCK, TEMP, "COMMIT"], &[LOCK, "COMMIT"], &[LOCK, CREATE, INSERT, "COMMIT"]], true),
        (&[&[LOCK, "COMMIT", LOCK], &[CREATE, INSERT, "COMMIT"]], true),
        (&[&[LOCK, "PRAGMA user_version = 1", "COMMIT"]], true),
    ];
    for (requests, exists) in cases {
        play(2, in_format_5(), move |stage| async move {
            let account = || Account::own(&name(0));
            stage.must(&[CREATE, INSERT]).await;
            let delete =
                async move |node: Node| node.delete(&account(), Caller::ANY_WRITER, None).await;
            stage.ask(delete).await.unwrap();
            let mut baton = Value::Null;
            for statements in requests {
                let answer = stage.send(&batch(None, &baton, statements)).await;
                assert_eq!(told(&answer), "ok", "{statements:?}");
                baton = answer.unwrap()["baton"].take();
            }
            let found = stage.ask(async move |node| node.describe(&account()).await).await;
            assert_eq!(found.unwrap().is_some(), exists, "{requests:?}");
            stage.must(&[CREATE, "DELETE FROM t", INSERT]).await;
            stage.replace_the_owner(0).await;
            assert_eq!(stage.rows().await, "1");
        });
    }
}

#[test]
fn any_other_lost_transaction_is_told_so_and_names_no_state() {
    type Steps = &'static [&'static str];
    let cases: [(Steps, ReadMode, Steps); 5] = [
        (&["BEGIN", INSERT], ReadMode::Witnessed, &["COMMIT"]),
        (&["BEGIN", "DELETE FROM t WHERE 0"], ReadMode::Witnessed, &["COMMIT"]),
        (&["BEGIN IMMEDIATE", SELECT], ReadMode::Witnessed, &["COMMIT"]),
        (&["BEGIN", SELECT], ReadMode::Witnessed, &[SELECT, "COMMIT"]),
        (&["BEGIN", SELECT], ReadMode::Witnessed, &[INSERT, "COMMIT"]),
    ];
    for (first, read, last) in cases {
        play(1, in_format_5(), move |stage| async move {
            stage.must(&[CREATE]).await;
            let begin = Request { read: Some(read), ..batch(None, NEW, first) };
            let baton = stage.send(&begin).await.unwrap()["baton"].take();
            stage.sim.sleep(seconds(100)).await;
            for _copy in 0..2 {
                let told = stage.named(&batch(Some("k"), &baton, last)).await;
                assert_eq!(told, ("TRANSACTION_LOST".into(), None), "{first:?}, {last:?}");
            }
            let (told, txid) = stage.named(&batch(None, &baton, &["ROLLBACK"])).await;
            assert!(told == "ok" && txid.is_some(), "{told} at {txid:?}");
        });
    }
}

#[test]
fn settling_a_key_gives_its_reply_or_keeps_every_copy_from_applying() {
    play(2, in_format_5(), async |stage| {
        let write = |key| batch(Some(key), NEW, &[CREATE, INSERT]);
        assert_eq!(told(&stage.settle("late").await), "CANCELLED");
        assert!(
            stage
                .ask(async |node| node.describe(&Account::own(&name(0))).await)
                .await
                .unwrap()
                .is_none()
        );
        let reply = stage.send(&write("done")).await;
        stage.replace_the_owner(0).await;
        assert_eq!(stage.settle("done").await, reply);
        assert_eq!(told(&stage.send(&write("late")).await), "CANCELLED");
        assert_eq!(told(&stage.settle("late").await), "CANCELLED");
        let delete = |key| {
            stage.ask(async move |node| {
                node.delete(&Account::own(&name(0)), Caller::ANY_WRITER, Some(key)).await
            })
        };
        assert_eq!(told(&delete("late").await.map(|()| Value::Null)), "CANCELLED");
        assert_eq!(stage.rows().await, "1");
        delete("deletion").await.unwrap();
        assert_eq!(stage.settle("deletion").await.unwrap()["ok"], true);
        assert_eq!(told(&stage.settle("done").await), "REPLY_DELETED");
    });
}

#[test]
fn a_step_whose_writes_may_be_committed_never_settles_as_cancelled() {
    play(2, in_format_5(), async |stage| {
        stage.must(&[CREATE]).await;
        let step = async |key, baton: &Value, sql: &[&str]| {
            stage.send(&batch(Some(key), baton, sql)).await.unwrap()["baton"].take()
        };
        let baton = step("first", NEW, &["BEGIN", INSERT]).await;
        assert_eq!(told(&stage.settle("first").await), "STEP_OF_TRANSACTION");
        let baton = step("second", &baton, &["SAVEPOINT stays_open", INSERT]).await;
        step("commit", &baton, &["COMMIT"]).await;
        step("lost", NEW, &["BEGIN", INSERT]).await;
        for _ in 0..2 {
            for key in ["first", "second"] {
                assert_eq!(told(&stage.settle(key).await), "STEP_OF_TRANSACTION");
            }
            assert_eq!(told(&stage.settle("commit").await), "ok");
            stage.replace_the_owner(0).await;
            stage.grow(1).await;
        }
        assert_eq!(told(&stage.settle("lost").await), "CANCELLED");
        assert_eq!(stage.rows().await, "2");
    });
}

#[test]
fn a_settlement_waits_for_a_commit_that_the_bucket_is_holding() {
    play(1, in_format_5(), async |stage| {
        stage.must(&[CREATE]).await;
        let stall = stage.bucket.inject(None, BucketFault::Stall);
        let write = batch(Some("k"), NEW, &[INSERT]);
        assert!(stage.sim.within(ROUND_TRIP, stage.send(&write)).await.is_none());
        let heal = async {
            stage.sim.sleep(seconds(2)).await;
            drop(stall);
        };
        let ((settled, took), ()) = join(stage.timed(stage.settle("k")), heal).await;
        assert!(told(&settled) == "ok" && took >= seconds(2), "{settled:?} after {took:?}");
    });
}

#[test]
fn an_owner_refuses_a_copy_that_a_frozen_node_has_kept_past_its_date() {
    play(2, Config { sleep_after: seconds(3600), ..in_format_5() }, async |stage| {
        stage.must(&[CREATE]).await;
        let (owner, other) = (stage.owner(0), stage.all_but(stage.owner(0))[0]);
        let now_s = roost_node::world::Host::wall_clock(&stage.host(owner).unwrap()).as_secs();
        let not_after_s = NonZeroU32::new(now_s as u32 + 480);
        let caller = Caller {
            particulars: Particulars { not_after_s, ..Default::default() },
            ..Caller::ANY_WRITER
        };
        let write = Request { caller, ..batch(Some("k"), NEW, &[INSERT]) };
        let first = stage.request(owner, write.clone()).await.unwrap();
        stage.sim.sleep(seconds(540)).await;
        assert_eq!(stage.request(other, write.clone()).await.unwrap(), first);
        // Only records that have been checkpointed expire.
        stage.export(0).await.unwrap();
        stage.sim.sleep(seconds(100)).await;
        // The simulator's nodes check no date as they take a request, just as one whose clock has stopped.
        let late = format!("{:?}", stage.request(other, write).await);
        assert!(late.contains("TOO_LATE"), "{late}");
        let settle =
            stage.ask(async move |node| node.settle(&Account::own(&name(0)), caller, "k").await);
        assert_eq!(told(&settle.await.map(|_| Value::Null)), "TOO_LATE");
        assert_eq!(stage.rows().await, "1");
    });
}
