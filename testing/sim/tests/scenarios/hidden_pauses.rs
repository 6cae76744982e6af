//! An owner that is paused together with its clock wakes with a read lease that looks fresh.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::keys;
use roost_node::{Account, Caller, Config, Node, Request};
use roost_sim::Unanswered;
use roost_sim::world::{BucketFault, Cut, InForce, Machine, Requests, Verb};
use serde_json::{Value, json};

use crate::damage::REMOVE;
use crate::stage::{ROUND_TRIP, Stage, config, name, pipeline, play, seconds, with_quick_reads};
use crate::steps::{PROVISIONAL, in_format_5};

const READ: &str = "SELECT x FROM t";

impl Stage {
    /// Returns the database's owner.
    async fn store_old_value(&self) -> Machine {
        self.run(0, &["CREATE TABLE t AS SELECT 'old' AS x"]).await;
        self.owner(0)
    }

    async fn execute(&self, via: Machine, baton: &Value, sql: &str) -> Result<Value, Unanswered> {
        let body = json!({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]});
        let reply = self.request(via, pipeline(0, body.to_string())).await?;
        Ok(serde_json::from_slice(&reply).unwrap())
    }

    async fn read_value(&self, via: Machine) -> Value {
        value_in(&self.execute(via, &Value::Null, READ).await.unwrap())
    }

    /// What is sent to a paused machine is lost, so it wakes with no news of its seal.
    fn pause_unseen(&self, machine: Machine) -> Vec<InForce> {
        let host = self.host(machine).unwrap();
        let lose = |peer| self.network.block_dials(peer, machine, Cut::Unroutable);
        let lost = self.all_but(machine).into_iter().map(lose);
        lost.chain([host.freeze(None), host.stop_clock()]).collect()
    }

    async fn store_new_value_without(&self, owner: Machine) {
        let via = self.all_but(owner)[0];
        self.execute(via, &Value::Null, "UPDATE t SET x = 'new'").await.unwrap();
        // A seal is announced for three seconds.
        self.sim.sleep(seconds(5)).await;
    }

    /// `read` is waiting in the owner's socket when the pause ends.
    async fn wake_to<T>(&self, pause: Vec<InForce>, read: impl Future<Output = T>) -> T {
        let wake = async {
            self.sim.sleep(ROUND_TRIP).await;
            drop(pause);
        };
        join(read, wake).await.0
    }

    /// How long each of 40 reads in a row takes, shortest first.
    async fn read_times(&self, via: Machine) -> Vec<Duration> {
        let mut times = Vec::new();
        for _ in 0..40 {
            times.push(self.timed(self.read_value(via)).await.1);
        }
        times.sort();
        times
    }
}

fn value_in(reply: &Value) -> Value {
    reply["results"][0]["response"]["result"]["rows"][0][0]["value"].clone()
}

/// Its route to the bucket is slow, so only a peer can tell it of the seal in time.
#[test]
fn a_replaced_owner_answers_no_read_from_its_old_state() {
    for nodes in [2, 3, 5] {
        play(nodes, with_quick_reads(config()), async |stage| {
            let owner = stage.store_old_value().await;
            let begun = stage.execute(owner, &Value::Null, "BEGIN").await.unwrap();
            let pause = stage.pause_unseen(owner);
            stage.store_new_value_without(owner).await;
            let slow = BucketFault::SlowRoute { by: seconds(1), over: Duration::from_millis(1) };
            let _slow = stage.bucket.inject(Some(owner), slow);
            let describe = async |node: Node| node.describe(&Account::own(&name(0))).await;
            let reads = async {
                futures::join!(
                    stage.read_value(owner),
                    stage.execute(owner, &begun["baton"], READ),
                    stage.call(owner, describe),
                )
            };
            let (value, in_transaction, described) = stage.wake_to(pause, reads).await;
            let is_stale = [
                value != "new",
                in_transaction.is_ok_and(|reply| value_in(&reply) == "old"),
                described.unwrap().unwrap().txid.0 < 2,
            ];
            assert_eq!(is_stale, [false; 3]);
        });
    }
}

#[test]
fn a_read_is_fresh_although_every_peer_was_restarted_during_the_pause() {
    for delay in [None, Some(seconds(1))] {
        play(3, with_quick_reads(config()), move |stage| async move {
            let owner = stage.store_old_value().await;
            let pause = stage.pause_unseen(owner);
            stage.store_new_value_without(owner).await;
            for peer in stage.all_but(owner) {
                stage.crash(peer);
                stage.start(peer);
                stage.sim.sleep(seconds(10)).await;
            }
            let slow = |by| BucketFault::SlowRoute { by, over: Duration::from_millis(1) };
            let _slow = delay.map(|by| stage.bucket.inject(Some(owner), slow(by)));
            assert_eq!(stage.wake_to(pause, stage.read_value(owner)).await, "new");
        });
    }
}

/// Seals are announced only to nodes that hold a term.
#[test]
fn a_node_that_has_drained_confirms_no_read() {
    for is_forwarded in [false, true] {
        play(4, with_quick_reads(config()), move |stage| async move {
            let owner = stage.store_old_value().await;
            let drained = stage.all_but(owner)[2];
            stage.read_value(drained).await;
            let pause = stage.pause_unseen(owner);
            stage.drain(drained).await;
            let _no_listings = stage.bucket.inject(Some(drained), BucketFault::Stall);
            stage.store_new_value_without(owner).await;
            let read =
                stage.execute(if is_forwarded { drained } else { owner }, &Value::Null, READ);
            assert!(!stage.wake_to(pause, read).await.is_ok_and(|it| value_in(&it) == "old"));
        });
    }
}

#[test]
fn a_dead_or_frozen_watcher_delays_one_read_a_little() {
    for (peer, is_dead) in [(0, false), (0, true), (1, false), (1, true)] {
        play(3, with_quick_reads(config()), move |stage| async move {
            let owner = stage.store_old_value().await;
            let peer = stage.all_but(owner)[peer];
            let _frozen = stage.host(peer).unwrap().freeze(None);
            if is_dead {
                stage.crash(peer);
            }
            let times = stage.read_times(owner).await;
            assert!(times[39] < ROUND_TRIP / 2 && times[38] < ROUND_TRIP / 10, "{times:?}");
        });
    }
}

#[test]
fn the_lease_alone_decides_if_neither_a_peer_nor_the_bucket_answers() {
    play(2, with_quick_reads(config()), async |stage| {
        let owner = stage.store_old_value().await;
        let _frozen = stage.host(stage.all_but(owner)[0]).unwrap().freeze(None);
        let _stall = stage.bucket.inject(None, BucketFault::Stall);
        let (value, took) = stage.timed(stage.read_value(owner)).await;
        assert!(value == "old" && took < ROUND_TRIP * 4, "{value} after {took:?}");
    });
}

#[test]
fn forwarded_reads_ask_no_question_and_direct_reads_share_theirs() {
    play(3, with_quick_reads(config()), async |stage| {
        let owner = stage.store_old_value().await;
        let before = stage.network.short_messages();
        join_all((0..200).map(|_| stage.read_value(owner))).await;
        let messages = stage.network.short_messages() - before;
        assert!(messages < 20, "{messages}");

        let peers = stage.all_but(owner);
        let mute = |&peer| stage.network.block_dials(owner, peer, Cut::Silent);
        let _cannot_ask = Vec::from_iter(peers.iter().map(mute));
        let times = stage.read_times(peers[0]).await;
        assert!(times[39] < ROUND_TRIP / 5, "{times:?}");
    });
}

/// No peer can tell the owner of its seal, and the bucket is too slow for a quick read to wait for.
#[test]
fn only_a_quick_read_is_stale_when_the_owner_wakes_with_no_peer() {
    for (config, is_quick) in [(config(), false), (with_quick_reads(config()), true)] {
        play(3, config, move |stage| async move {
            let owner = stage.store_old_value().await;
            let begun = stage.execute(owner, &Value::Null, "BEGIN").await.unwrap();
            let pause = stage.pause_unseen(owner);
            stage.store_new_value_without(owner).await;
            let mute = |peer| stage.network.block_dials(owner, peer, Cut::Silent);
            let _alone = Vec::from_iter(stage.all_but(owner).into_iter().map(mute));
            let slow = BucketFault::SlowRoute { by: seconds(2), over: Duration::from_millis(1) };
            let _slow = stage.bucket.inject(Some(owner), slow);
            let is_old = async |baton: &Value| {
                stage.execute(owner, baton, READ).await.is_ok_and(|reply| value_in(&reply) == "old")
            };
            let as_a_writer = async {
                let begun = stage.execute(owner, &Value::Null, "BEGIN IMMEDIATE").await;
                is_old(&begun.unwrap_or_default()["baton"]).await
            };
            let described = async {
                let describe = async |node: Node| node.describe(&Account::own(&name(0))).await;
                stage.call(owner, describe).await.is_ok_and(|found| found.unwrap().txid.0 < 2)
            };
            let reads = async {
                futures::join!(
                    is_old(&Value::Null),
                    is_old(&begun["baton"]),
                    as_a_writer,
                    described
                )
            };
            let is_stale = <[bool; 4]>::from(stage.wake_to(pause, reads).await);
            assert_eq!(is_stale, [is_quick; 4]);
        });
    }
}

/// As above. Its steps may show the old value, but then nothing may say that they stand.
#[test]
fn a_provisional_transaction_on_a_replaced_owner_does_not_end_well() {
    for end in ["COMMIT", "ROLLBACK"] {
        play(3, in_format_5(), move |stage| async move {
            let owner = stage.store_old_value().await;
            let pause = stage.pause_unseen(owner);
            stage.store_new_value_without(owner).await;
            let mute = |peer| stage.network.block_dials(owner, peer, Cut::Silent);
            let _alone = Vec::from_iter(stage.all_but(owner).into_iter().map(mute));
            let slow = BucketFault::SlowRoute { by: seconds(2), over: Duration::from_millis(1) };
            let _slow = stage.bucket.inject(Some(owner), slow);
            let steps = async {
                let mut reply = Value::Null;
                for sql in ["BEGIN IMMEDIATE", READ, end] {
                    assert_eq!(value_in(&reply) == "old", sql == end);
                    let execute = json!({"type": "execute", "stmt": {"sql": sql}});
                    let body = json!({"baton": reply["baton"], "requests": [execute]});
                    let request = Request { read: PROVISIONAL, ..pipeline(0, body.to_string()) };
                    let answer = stage.request(owner, request).await;
                    assert!(answer.is_ok() || sql == end);
                    reply = serde_json::from_slice(&answer.unwrap_or_default()).unwrap_or_default();
                }
                reply
            };
            assert_ne!(stage.wake_to(pause, steps).await["results"][0]["type"], "ok");
        });
    }
}

#[test]
fn a_transaction_waits_for_a_witness_only_when_it_takes_its_snapshot() {
    play(3, config(), async |stage| {
        let owner = stage.store_old_value().await;
        for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
            let steps = [begin, READ, "UPDATE t SET x = 'new'", READ, READ, "ROLLBACK"];
            let ((), took) = stage.timed(stage.step_by_step(owner, &steps, Duration::ZERO)).await;
            assert!((ROUND_TRIP..ROUND_TRIP * 3 / 2).contains(&took), "{begin}: {took:?}");
        }
    });
}

/// One node's part of 13,000 reads a second on 80 nodes, with its part of the bucket's writes.
#[test]
fn reads_share_their_witnesses_within_the_budget_for_writes() {
    const WRITES_PER_S: f64 = 3500.0 / 80.0;
    play(1, Config { bucket_writes_per_s: WRITES_PER_S, ..config() }, async |stage| {
        let owner = stage.store_old_value().await;
        let read = async |number| {
            stage.sim.sleep(seconds(80) * number / 13_000).await;
            stage.timed(stage.read_value(owner)).await.1
        };
        let mut waits = Vec::new();
        let read_all = async { waits = join_all((0..1000).map(&read)).await };
        let (requests, took) = stage.timed(stage.bucket.requests_during(read_all)).await;
        let per_s =
            requests.iter().filter(|it| it.verb == Verb::Put).count() as f64 / took.as_secs_f64();
        let longest = waits.into_iter().max().unwrap();
        println!("{per_s} segments a second, {longest:?}");
        assert!(per_s < WRITES_PER_S && longest < ROUND_TRIP * 2, "{per_s}, {longest:?}");
    });
}

/// A fence leaves the record alone, so a look at that would find the term open.
#[test]
fn no_read_is_stale_after_a_fence_without_the_record_although_that_is_put_back() {
    play(3, config(), async |stage| {
        let owner = stage.store_old_value().await;
        let key = keys::term(stage.audit.record(&name(0)).unwrap().owner.unwrap());
        let _stalled = stage.bucket.inject(Some(owner), BucketFault::Hang(Requests::Writes));
        stage.sim.sleep(ROUND_TRIP).await;
        let (pause, intact) = (stage.pause_unseen(owner), stage.bucket.bytes(&key));
        stage.bucket.tamper(&key, REMOVE);
        stage.sim.sleep(seconds(20)).await;
        let own = Account::own(&name(0));
        let delete = async move |node: Node| node.delete(&own, Caller::ANY_WRITER, None).await;
        stage.call(stage.all_but(owner)[0], delete).await.unwrap();
        let others =
            stage.all_but(owner).into_iter().map(|it| stage.host(it).unwrap().freeze(None));
        let _no_sealer = Vec::from_iter(others);
        stage.bucket.restore(&key, intact);
        let read = stage.wake_to(pause, stage.execute(owner, &Value::Null, READ)).await;
        assert!(!read.is_ok_and(|reply| value_in(&reply) == "old"));
    });
}

/// The earlier read's peek has found its cell free, and the answer waits in the owner's socket.
#[test]
fn a_peek_from_before_the_pause_witnesses_no_later_read() {
    play(3, config(), async |stage| {
        let owner = stage.store_old_value().await;
        let deaf = stage.bucket.inject(Some(owner), BucketFault::Deaf);
        let later = async {
            stage.sim.sleep(ROUND_TRIP).await;
            let pause = stage.pause_unseen(owner);
            stage.store_new_value_without(owner).await;
            let hear = async {
                stage.sim.sleep(ROUND_TRIP * 2).await;
                drop(deaf);
            };
            join(stage.wake_to(pause, stage.execute(owner, &Value::Null, READ)), hear).await.0
        };
        let (_, read) = join(stage.execute(owner, &Value::Null, READ), later).await;
        assert!(!read.is_ok_and(|reply| value_in(&reply) == "old"));
    });
}

#[test]
fn reads_cost_no_write_unless_the_bucket_cannot_be_read() {
    for fault in [None, Some(BucketFault::Hang(Requests::Reads))] {
        play(1, config(), move |stage| async move {
            let owner = stage.store_old_value().await;
            let _fault = fault.map(|fault| stage.bucket.inject(None, fault));
            let mut times = Vec::new();
            let read = async { times = stage.read_times(owner).await };
            let requests = stage.bucket.requests_during(read).await;
            let writes = requests.iter().filter(|it| it.verb == Verb::Put).count();
            assert_eq!(writes >= times.len(), fault.is_some(), "{writes}");
            assert!(times[38] < ROUND_TRIP * 3 / 2 && times[39] < ROUND_TRIP * 5, "{times:?}");
        });
    }
}
