//! What an overload still gets wrong. Tests here are expected to fail.

use std::time::Duration;

use futures::future::join_all;
use roost_node::{Account, Node, Request, Ruling};
use roost_sim::CpuCost;
use roost_sim::clients::Manner;
use serde_json::json;

use crate::cpu::{beside, fixed};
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
