//! What an overload still gets wrong. Tests here are expected to fail.

use std::time::Duration;

use futures::future::join_all;
use roost_node::{Account, Config, Failure, Node, Request, Ruling};
use roost_protocol::scheduler::tuning::cpu::{FLOOD_PER_THREAD_S, HELD_PER_THREAD};
use roost_sim::clients::Manner;
use roost_sim::{CpuCost, Unanswered};
use serde_json::json;

use crate::cpu::{beside, fixed};
use crate::repeats::{NEW, batch};
use crate::stage::{Stage, name, pipeline, play_seeds, seconds};

/// A hundred readers are then too many for a node.
const COST: CpuCost = CpuCost {
    per_poll: Duration::from_micros(600),
    per_stopwatch_reading: Duration::from_micros(600),
};

async fn prepare(stage: &Stage) {
    stage.write_all(1, Manner::DOGGED).await;
    stage.host(stage.owner(0)).unwrap().set_cpu_cost(COST);
}

fn read(number: u32) -> Request {
    let execute = json!({"type": "execute", "stmt": {"sql": format!("SELECT {number}")}});
    pipeline(0, json!({"requests": [execute, {"type": "close"}]}).to_string())
}

/// See journal/bugs/overload_all.md.
#[test]
#[should_panic(expected = "it waits with the retries")]
fn a_read_with_no_key_is_new_again_once_it_has_been_answered() {
    play_seeds(1, 1, fixed(), async |stage| {
        prepare(&stage).await;
        let judge = async |is_answered| {
            let judge = async move |node: Node| {
                let mut attempt = node.begin_attempt(None);
                let ruling = attempt.judge(&Account::own(&name(0)), Some(b"{}"), Duration::ZERO);
                if is_answered {
                    attempt.end();
                }
                Ok(ruling)
            };
            stage.call(stage.owner(0), judge).await.ok()
        };
        let read_for_ever = async |number| {
            loop {
                drop(stage.request(stage.owner(0), read(number)).await);
            }
        };
        let unanswered = beside(join_all((0..100).map(&read_for_ever)), async {
            stage.sim.sleep(seconds(3)).await;
            judge(false).await
        });
        assert_eq!(unanswered.await, Some(Ruling::Wait), "there was no overload");
        stage.sim.sleep(seconds(4)).await;
        judge(true).await;
        assert_eq!(judge(true).await, Some(Ruling::Begin), "it waits with the retries");
    });
}

/// See journal/bugs/flood_refuses_the_innocent.md.
#[test]
#[should_panic(expected = "a calm tenant is shed")]
fn a_tenants_only_request_is_not_shed_in_a_flood_however_many_others_wait() {
    const READERS: usize = 300;
    play_seeds(1, 1, fixed(), async |stage| {
        stage.write_all(READERS, Manner::DOGGED).await;
        prepare(&stage).await;
        let threads = stage.config.threads;
        let rulings = async move |node: Node| {
            (0..2 * FLOOD_PER_THREAD_S * threads).for_each(|_| drop(node.begin_attempt(None)));
            let arrive = |database| {
                let (account, mut attempt) =
                    (Account::own(&name(database)), node.begin_attempt(None));
                let ruling = attempt.judge(&account, Some(b"{}"), Duration::ZERO);
                attempt.hold(&account, 0);
                (ruling, attempt)
            };
            let held =
                Vec::from_iter((1_000_000..).take(2 * HELD_PER_THREAD * threads).map(arrive));
            Ok(Vec::from_iter(held.into_iter().map(|(ruling, _)| ruling)))
        };
        // Each read is of a new tenant, so they fill the lane of the calm.
        let read_for_ever = async |database| {
            for round in 1.. {
                let tenant = name(round * READERS + database).into();
                let request = Request { tenant, ..pipeline(database, read(0).body) };
                drop(stage.request(stage.owner(0), request).await);
            }
        };
        let once_the_lane_is_narrowed = async {
            for _ in 0..100 {
                stage.sim.sleep(Duration::from_millis(300)).await;
                let rulings = stage.call(stage.owner(0), rulings).await.unwrap();
                if rulings[0] == Ruling::Wait {
                    return rulings;
                }
            }
            panic!("there was no overload");
        };
        let rulings =
            beside(join_all((0..READERS).map(&read_for_ever)), once_the_lane_is_narrowed).await;
        assert!(!rulings.contains(&Ruling::Surplus), "a calm tenant is shed");
    });
}

/// See journal/bugs/crowd_refuses_commit.md.
#[test]
#[should_panic(expected = "the read is refused")]
fn a_read_passes_thousands_of_small_writes_that_wait_for_a_transaction() {
    play_seeds(
        1,
        1,
        Config { memory_bytes: 256 << 20, cache_bytes: 32 << 20, ..fixed() },
        async |stage| {
            stage.run(0, &["CREATE TABLE t (x)"]).await;
            let send = async |sql| stage.request(stage.owner(0), batch(None, NEW, &[sql])).await;
            send("BEGIN IMMEDIATE").await.unwrap();
            let writes = join_all((0..5000).map(|_| send("INSERT INTO t VALUES (1)")));
            let read = beside(writes, async {
                stage.sim.sleep(seconds(1)).await;
                send("SELECT count(*) FROM t").await
            });
            let read = read.await;
            let is_refused = matches!(read, Err(Unanswered::Failed(Failure::Overloaded(_))));
            assert!(!is_refused, "the read is refused");
            read.unwrap();
        },
    );
}
