//! Deleting by idleness: a listing finds the old transactions, and each owner deletes only at that one.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::Format;
use roost_node::{Account, Caller, Config, Details, Failure, ListingQuery, Node, Retention};
use roost_sim::world::Machine;
use serde_json::{Value, json};

use crate::stage::{ROUND_TRIP, Stage, name, pipeline, play, seconds, sleepy};

const IDLE: Duration = Duration::from_secs(40);
const VIA: Machine = Machine(0);
const FIRST_ROW: [&str; 1] = ["CREATE TABLE t AS SELECT 1 AS x"];

async fn list_idle(stage: &Stage) -> Vec<Details> {
    idle_for(stage, IDLE).await
}

async fn idle_for(stage: &Stage, time: Duration) -> Vec<Details> {
    let query = ListingQuery { idle: Some(time), ..ListingQuery::default() };
    let list = async move |node: Node| node.list(&query, Caller::ANY_WRITER, None).await;
    stage.call(VIA, list).await.unwrap().details.unwrap()
}

/// Whether it was deleted.
async fn delete(stage: &Stage, idle: &Details) -> bool {
    loop {
        let (account, txid) = (Account::own(&idle.name), idle.txid.unwrap());
        let delete = async move |node: Node| match node
            .delete_at(&account, Caller::ANY_WRITER, Some("idle"), txid)
            .await
        {
            Err(Failure::BadRequest { code, .. }) => {
                assert_eq!(code, Failure::DATABASE_CHANGED);
                Ok(false)
            }
            other => other.map(|()| true),
        };
        if let Ok(is_deleted) = stage.call(VIA, delete).await {
            return is_deleted;
        }
        stage.sim.sleep(ROUND_TRIP).await;
    }
}

/// The last statement's first value. It is sent under one key until it is answered.
async fn ask(stage: &Stage, database: usize, key: &str, statements: &[&str]) -> Value {
    let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
    let body = json!({"requests": Vec::from_iter(statements.iter().map(execute))});
    let mut request = pipeline(database, body.to_string());
    request.idempotency_key = Some(key.into());
    loop {
        if let Ok(reply) = stage.request(VIA, request.clone()).await {
            let reply: Value = serde_json::from_slice(&reply).unwrap();
            let last = &reply["results"][statements.len() - 1];
            assert_eq!(last["type"], "ok", "{reply}");
            return last["response"]["result"]["rows"][0][0]["value"].clone();
        }
        stage.sim.sleep(ROUND_TRIP).await;
    }
}

#[test]
fn only_old_sleepers_are_idle_and_listing_them_wakes_none() {
    for format in [Format::V4, Format::V5] {
        play(1, Config { format, ..sleepy() }, async |stage| {
            join_all((0..4).map(|database| stage.run(database, &FIRST_ROW))).await;
            stage.delete(1).await.unwrap();
            stage.sim.sleep(IDLE - seconds(1)).await;
            assert_eq!(list_idle(&stage).await, []);
            stage.run(2, &["INSERT INTO t VALUES (2)"]).await;
            stage.sim.sleep(IDLE - seconds(1)).await;
            stage.run(3, &["INSERT INTO t VALUES (2)"]).await;
            let idle = list_idle(&stage).await;
            assert_eq!(Vec::from_iter(idle.iter().map(|it| it.name.clone())), [name(0)]);
            assert_eq!(list_idle(&stage).await, idle);
        });
    }
}

#[test]
fn an_expiry_of_history_is_no_write_but_a_write_after_it_is() {
    let retention = seconds(600);
    let config = Config { format: Format::V4, retain: Retention(retention), ..sleepy() };
    play(1, config, move |stage| async move {
        join_all((0..2).map(|database| stage.run(database, &FIRST_ROW))).await;
        stage.sim.sleep(retention - seconds(10)).await;
        let written_ms = list_idle(&stage).await[0].written_ms.unwrap();
        assert_eq!(idle_for(&stage, retention).await, []);
        stage.sim.sleep(retention / 2).await;
        let idle = idle_for(&stage, retention).await;
        assert_eq!(idle.len(), 2);
        // It has moved a little, so the visitor has come.
        assert!((1..250_000).contains(&(idle[0].written_ms.unwrap() - written_ms)));
        stage.run(0, &["INSERT INTO t VALUES (2)"]).await;
        stage.sim.sleep(IDLE / 2).await;
        assert_eq!(list_idle(&stage).await, idle[1..]);
    });
}

#[test]
fn a_write_just_after_a_pause_that_both_clocks_missed_is_not_taken_for_an_old_one() {
    for restarts in [false, true] {
        play(1, Config { format: Format::V4, ..sleepy() }, move |stage| async move {
            stage.run(0, &FIRST_ROW).await;
            let host = stage.host(VIA).unwrap();
            let unseen = [host.freeze(None), host.stop_clock()];
            stage.sim.sleep(seconds(900)).await;
            drop(unseen);
            stage.run(0, &["INSERT INTO t VALUES (2)"]).await;
            if restarts {
                stage.crash(VIA);
                stage.start(VIA);
            }
            // Each read writes the record again, and only the second comes after ten idle minutes.
            for (pause, count) in [(100, 0), (700, 1)] {
                stage.sim.sleep(seconds(pause)).await;
                stage.run(0, &["SELECT roost_epoch()"]).await;
                stage.until_asleep(0).await;
                stage.sim.sleep(seconds(3)).await;
                assert_eq!(idle_for(&stage, seconds(600)).await.len(), count);
            }
        });
    }
}

#[test]
fn a_write_that_races_the_deletion_of_an_idle_database_is_never_lost() {
    const DATABASES: usize = 24;
    for (format, crashes) in [(Format::V5, false), (Format::V5, true), (Format::V4, true)] {
        play(3, Config { format, ..sleepy() }, move |stage| async move {
            join_all((0..DATABASES).map(|database| stage.run(database, &FIRST_ROW))).await;
            stage.sim.sleep(2 * IDLE).await;
            let idle = list_idle(&stage).await;
            // The writes begin from well before their deletions to well after.
            let race = async |database: usize| {
                let write = async {
                    stage.sim.sleep(ROUND_TRIP / 2 * database as u32).await;
                    let sql = ["CREATE TABLE IF NOT EXISTS t (x)", "INSERT INTO t VALUES (2)"];
                    ask(&stage, database, "write", &sql).await;
                };
                let deletion = async {
                    stage.sim.sleep(4 * ROUND_TRIP).await;
                    delete(&stage, idle.iter().find(|it| it.name == name(database)).unwrap()).await
                };
                let ((), is_deleted) = join(write, deletion).await;
                let sum = ask(&stage, database, "read", &["SELECT sum(x) FROM t"]).await;
                assert_eq!(sum, if is_deleted { "2" } else { "3" }, "{database}");
                is_deleted
            };
            let crash = async {
                stage.sim.sleep(7 * ROUND_TRIP).await;
                if crashes {
                    stage.crash(Machine(1));
                }
            };
            let (deleted, ()) = join(join_all((0..DATABASES).map(&race)), crash).await;
            assert!(deleted.contains(&true) && deleted.contains(&false), "{deleted:?}");
        });
    }
}
