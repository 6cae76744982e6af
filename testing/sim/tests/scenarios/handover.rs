//! Moving an open database to its home, here a node that has come back.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_layout as layout;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Cut, Dropped, Machine, Requests, Verb};
use serde_json::{Value, json};

use crate::stage::{ROUND_TRIP, ROW, Stage, config, name, pipeline, play, seconds};

const WRITERS: u32 = 16;

/// Leaves a database of a few megabytes with its home's successor. Returns the home, which is down.
async fn away_from_home(stage: &Stage) -> Machine {
    for _ in 0..6 {
        stage.write(0, Effect::Blob { bytes: 500_000 }).await;
    }
    let home = stage.owner(0);
    stage.crash(home);
    stage.wipe(home);
    stage.write(0, ROW).await;
    home
}

/// Keeps the database in use at every moment. Returns the longest wait of those who never retry.
async fn keep_in_use(stage: &Stage, via: Machine, time: Duration) -> Duration {
    let write = async |writer| {
        stage.sim.sleep(ROUND_TRIP * writer / WRITERS).await;
        stage.keep_writing(1, time, Manner::once_via(via)).await
    };
    join_all((0..WRITERS).map(&write)).await.into_iter().max().unwrap()
}

#[test]
fn a_busy_database_moves_in_a_few_round_trips_and_its_next_owner_reads_nothing_afterwards() {
    play(3, config(), async |stage| {
        let home = away_from_home(&stage).await;
        let come_back = async {
            stage.sim.sleep(seconds(3)).await;
            stage.start(home);
            stage.audit.next(Moment::Released).await;
            let read_all = async {
                stage.sim.sleep(seconds(1)).await;
                stage.clients.read(&name(0), true, Manner::DOGGED).await;
            };
            stage.bucket.requests_during(read_all).await
        };
        let former = stage.owner(0);
        let (requests, longest) = join(come_back, keep_in_use(&stage, former, seconds(12))).await;
        assert_eq!(stage.owner(0), home);
        // The gate, the release, the claim and the commit, and the log's pace before two of them.
        assert!(longest < ROUND_TRIP * 5, "{longest:?}");
        let reads_of = |prefix| {
            let reads = requests.iter().filter(|it| it.verb == Verb::Get);
            reads
                .filter(|it| layout::selects(prefix, &it.key))
                .map(|it| it.from)
                .collect::<Vec<_>>()
        };
        assert_eq!(reads_of(layout::LAYERS), []);
        // A request that reaches the former owner just after the release has it look for the next.
        assert!([vec![], vec![former]].contains(&reads_of(layout::RECORDS)));
        stage.read_back(1).await;
    });
}

#[test]
fn a_database_that_always_has_a_transaction_open_moves_and_loses_none() {
    play(3, config(), async |stage| {
        let home = away_from_home(&stage).await;
        let (manner, end) = (Manner::once_via(stage.owner(0)), stage.sim.now() + seconds(10));
        let transact = async |_| {
            while stage.sim.now() < end {
                stage.clients.transact(&name(0), ROW, ROUND_TRIP, manner).await.unwrap();
            }
        };
        stage.start(home);
        join_all((0..4).map(&transact)).await;
        assert_eq!(stage.owner(0), home);
    });
}

#[test]
fn a_crowd_of_short_transactions_does_not_put_a_move_off() {
    play(3, config(), async |stage| {
        let home = away_from_home(&stage).await;
        let (via, end) = (stage.owner(0), stage.sim.now() + seconds(10));
        let (database, pause) = (name(0), seconds(1) / 200);
        let transact = async |_| {
            while stage.audit.owner(&database) != Some(home) {
                assert!(stage.sim.now() < end, "it has not moved");
                stage.step_by_step(via, &["BEGIN IMMEDIATE", "ROLLBACK"], pause).await;
            }
        };
        stage.start(home);
        join_all((0..500).map(&transact)).await;
    });
}

#[test]
fn a_long_transaction_puts_a_move_off_and_is_not_lost() {
    play(3, config(), async |stage| {
        let home = away_from_home(&stage).await;
        let manner = Manner::once_via(stage.owner(0));
        stage.start(home);
        stage.clients.transact(&name(0), ROW, seconds(4), manner).await.unwrap();
        stage.until(|| stage.audit.owner(&name(0)) == Some(home)).await;
    });
}

#[test]
fn a_stream_with_temp_objects_puts_a_move_off_until_it_is_closed() {
    play(3, config(), async |stage| {
        let home = away_from_home(&stage).await;
        let mut baton = Value::Null;
        let mut send = async |request: Value| {
            let body = json!({"baton": baton, "requests": [request]}).to_string();
            let reply = stage.clients.insist(&name(0), body.into()).await.unwrap();
            let mut reply: Value = serde_json::from_slice(&reply).unwrap();
            assert_eq!(reply["results"][0]["type"], "ok", "{reply}");
            baton = reply["baton"].take();
        };
        let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
        send(execute("CREATE TEMP TABLE scratch(x)")).await;
        stage.start(home);
        for _ in 0..20 {
            stage.sim.sleep(seconds(1)).await;
            send(execute("INSERT INTO scratch VALUES (1)")).await;
        }
        send(json!({"type": "close"})).await;
        stage.until(|| stage.audit.owner(&name(0)) == Some(home)).await;
    });
}

/// A node that turns to a relay hangs up on its calls, and sends them again. The owner has had no fault.
#[test]
fn a_stream_keeps_its_temp_objects_when_its_call_is_sent_again_by_another_way() {
    play(3, config(), async |stage| {
        stage.network.set_dropped_calls(Dropped::Reported);
        stage.run(0, &["CREATE TABLE t(x)"]).await;
        let (owner, via) = (stage.owner(0), stage.all_but(stage.owner(0))[0]);
        let send = async |via, baton: Value, sql: &str| {
            let execute = json!({"type": "execute", "stmt": {"sql": sql}});
            let body = json!({"baton": baton, "requests": [execute]}).to_string();
            let reply = stage.request(via, pipeline(0, body)).await.unwrap();
            let mut reply: Value = serde_json::from_slice(&reply).unwrap();
            assert_eq!(reply["results"][0]["type"], "ok", "{reply}");
            reply["baton"].take()
        };
        let lodger = send(via, Value::Null, "CREATE TEMP TABLE scratch(x)").await;
        let writer = send(owner, Value::Null, "BEGIN IMMEDIATE").await;
        let cut_while_it_waits = async {
            stage.sim.sleep(ROUND_TRIP).await;
            let (cuts, mut writer) = (stage.network.split(&[via], &[owner], Cut::Silent), writer);
            for sql in ["SELECT 1", "SELECT 2", "SELECT 3", "COMMIT"] {
                stage.sim.sleep(5 * ROUND_TRIP).await;
                writer = send(owner, writer, sql).await;
            }
            cuts
        };
        let insert = send(via, lodger, "INSERT INTO t VALUES (1)");
        let (lodger, _cuts) = join(insert, cut_while_it_waits).await;
        send(via, lodger, "SELECT * FROM scratch").await;
    });
}

#[test]
fn a_database_stays_in_service_while_its_home_cannot_read_its_layers() {
    play(3, config(), async |stage| {
        let (home, owner) = (away_from_home(&stage).await, stage.owner(0));
        let _fault =
            stage.bucket.inject(Some(home), BucketFault::Hang(Requests::Under(layout::LAYERS)));
        stage.start(home);
        let longest = keep_in_use(&stage, owner, seconds(15)).await;
        assert!(longest < seconds(1), "{longest:?}");
        assert_eq!(stage.owner(0), owner);
    });
}

#[test]
fn nothing_is_lost_when_either_node_dies_at_either_swap() {
    for moment in [Moment::Released, Moment::Claimed] {
        for kills_home in [false, true] {
            play(3, config(), move |stage| async move {
                let (home, owner) = (away_from_home(&stage).await, stage.owner(0));
                let strike = async {
                    stage.start(home);
                    stage.audit.next(moment).await;
                    stage.crash(if kills_home { home } else { owner });
                };
                let write = |_| stage.keep_writing(1, seconds(8), Manner::DOGGED);
                let ((), waits) = join(strike, join_all((0..4).map(write))).await;
                assert!(waits.iter().all(|&wait| wait < seconds(6)), "{waits:?}");
                stage.read_back(1).await;
            });
        }
    }
}
