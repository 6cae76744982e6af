//! More requests for one database than are let in at once.

use futures::future::{join, join_all};
use roost_node::Request;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Machine};
use serde_json::{Value, json};

use crate::stage::{ROUND_TRIP, ROW, config, name, pipeline, play, play_with_each_read, seconds};

#[test]
fn a_crowd_that_a_failover_holds_up_is_delayed_and_not_refused() {
    play(4, config(), async |stage| {
        stage.write(0, ROW).await;
        let victim = stage.owner(0);
        let manner = Manner::once_via(stage.all_but(victim)[0]);
        stage.crash(victim);
        let write = async |_| stage.clients.write(&name(0), ROW, manner).await.unwrap();
        join_all((0..1_500).map(write)).await;
    });
}

#[test]
fn a_crowd_that_waits_for_a_transaction_holds_up_neither_its_end_nor_other_databases() {
    // The crowd alone could take every stack.
    let mut config = config();
    config.limits.requests_per_node = 500;
    play(4, config, async |stage| {
        stage.write_all(8, Manner::DOGGED).await;
        let manner = Manner::once_via(stage.owner(0));
        let write =
            async |database| stage.clients.write(&name(database), ROW, manner).await.unwrap();
        let others = async {
            stage.sim.sleep(seconds(1)).await;
            let neighbours = stage.timed(join_all((1..8).map(&write)));
            let (_, (_, took)) = join(join_all((0..1_000).map(|_| write(0))), neighbours).await;
            assert!(took < ROUND_TRIP * 2, "{took:?}");
        };
        let busy = name(0);
        let transaction = stage.clients.transact(&busy, ROW, seconds(2), manner);
        let ((committed, took), ()) = join(stage.timed(transaction), others).await;
        assert!(committed.is_some() && took < seconds(2) + ROUND_TRIP * 3, "{took:?}");
    });
}

#[test]
fn a_read_does_not_wait_for_the_writers_that_wait_for_a_transaction() {
    for writers in [70, 2_000] {
        play_with_each_read(4, config(), move |stage| async move {
            stage.write(0, ROW).await;
            let (busy, manner) = (name(0), Manner::once_via(stage.all_but(stage.owner(0))[0]));
            let write = async |_| stage.clients.write(&busy, ROW, manner).await.unwrap();
            let crowd = async {
                stage.sim.sleep(seconds(1)).await;
                join_all((0..writers).map(write)).await
            };
            let read = async {
                stage.sim.sleep(seconds(2)).await;
                let select = r#"{"requests": [{"type": "execute", "stmt": {"sql": "SELECT 1"}}]}"#;
                let (read, took) =
                    stage.timed(stage.request(Machine(0), pipeline(0, select))).await;
                assert!(read.is_ok() && took < stage.witness_wait() + ROUND_TRIP, "{took:?}");
            };
            let transaction = stage.clients.transact(&busy, ROW, seconds(4), manner);
            assert!(join(transaction, join(crowd, read)).await.0.is_some());
        });
    }
}

#[test]
fn a_transaction_that_has_begun_does_not_wait_behind_a_whole_crowd_to_write() {
    play(1, config(), async |stage| {
        stage.run(0, &["CREATE TABLE late(x)"]).await;
        stage.write(0, ROW).await;
        // Together they take longer than a writer may wait for the turn, but not than a request may wait.
        let pause = seconds(1) / 10;
        let hold = |_| stage.step_by_step(Machine(0), &["BEGIN IMMEDIATE", "ROLLBACK"], pause);
        let late = ["BEGIN", "INSERT INTO late VALUES (1)", "ROLLBACK"];
        join(stage.step_by_step(Machine(0), &late, pause * 5), join_all((0..125).map(hold))).await;
    });
}

#[test]
fn a_tenant_whose_waiting_writers_want_every_stack_leaves_some_for_its_neighbour() {
    let mut config = config();
    config.limits.requests_per_node = 200;
    play(1, config, async |stage| {
        stage.write_all(9, Manner::DOGGED).await;
        let begin = r#"{"requests": [{"type": "execute", "stmt": {"sql": "BEGIN IMMEDIATE"}}]}"#;
        let wait_for_the_turn = |number: usize| {
            let request = pipeline(1 + number % 8, begin);
            stage.request(Machine(0), Request { tenant: "greedy".parse().unwrap(), ..request })
        };
        let neighbour = async {
            stage.sim.sleep(seconds(1)).await;
            stage.clients.write(&name(0), ROW, Manner::once_via(Machine(0))).await.unwrap();
        };
        join(join_all((0..400).map(wait_for_the_turn)), neighbour).await;
    });
}

#[test]
fn a_transaction_is_not_idle_while_its_reply_waits_for_the_bucket() {
    play(1, config(), async |stage| {
        let send = async |baton: &Value, sql: &[&str]| {
            let execute = |sql| json!({ "type": "execute", "stmt": { "sql": sql } });
            let body =
                json!({ "baton": baton, "requests": Vec::from_iter(sql.iter().map(execute)) });
            let reply = stage.request(Machine(0), pipeline(0, body.to_string())).await.unwrap();
            serde_json::from_slice::<Value>(&reply).unwrap()
        };
        let insert = "INSERT INTO t VALUES (1)";
        stage.run(0, &["CREATE TABLE t(x)"]).await;
        let stall = stage.bucket.inject(None, BucketFault::Stall);
        let write_after = async |trips| {
            stage.sim.sleep(ROUND_TRIP * trips).await;
            stage.run(0, &[insert]).await;
        };
        let transaction = async {
            stage.sim.sleep(ROUND_TRIP).await;
            let begun = send(&Value::Null, &["BEGIN IMMEDIATE", insert]).await;
            stage.sim.sleep(seconds(1)).await;
            let ended = send(&begun["baton"], &["COMMIT"]).await;
            assert_eq!(ended["results"][0]["type"], "ok", "{ended}");
        };
        let recover = async {
            stage.sim.sleep(seconds(6)).await;
            drop(stall);
        };
        join(join(write_after(0), write_after(2)), join(transaction, recover)).await;
    });
}
