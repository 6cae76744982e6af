//! Waiting for a database to change.

use std::time::Duration;

use futures::future::{join, join_all, select};
use roost_format::{Format, Point, TxId};
use roost_node::{Account, Caller, Config, Failure, Node};
use roost_sim::Unanswered;
use roost_sim::world::{BucketFault, Cut, Machine};

use crate::repeats::{NEW, batch};
use crate::stage::{ROUND_TRIP, ROW, Stage, config, forgetful, name, play, seconds, sleepy};

async fn wait(
    stage: &Stage,
    via: Machine,
    after: TxId,
    limit: Duration,
) -> Result<Option<TxId>, Unanswered> {
    let account = Account::own(&name(0));
    let wait = async move |node: Node| node.wait_for_change(&account, after, limit, None).await;
    Ok(stage.call(via, wait).await?.map(|found| found.txid))
}

/// Writes a row. Returns a node that is not the owner, and the row's transaction.
async fn begin(stage: &Stage) -> (Machine, TxId) {
    stage.write(0, ROW).await;
    let via = stage.all_but(stage.owner(0))[0];
    (via, wait(stage, via, TxId(0), seconds(60)).await.unwrap().unwrap())
}

/// What a wait that spans `change` returns. It must end within `slack` of the change, and not sooner.
async fn across(
    stage: &Stage,
    (via, after): (Machine, TxId),
    slack: Duration,
    change: impl Future<Output = ()>,
) -> Option<TxId> {
    let later = async {
        stage.sim.sleep(seconds(27)).await;
        change.await;
    };
    let waited = stage.timed(wait(stage, via, after, seconds(120)));
    let ((found, waited), ((), changed)) = join(waited, stage.timed(later)).await;
    assert!(waited.abs_diff(changed) < slack, "{waited:?}, {changed:?}");
    found.unwrap()
}

#[test]
fn a_wait_ends_as_the_next_commit_is_acknowledged_through_any_node() {
    play(3, config(), async |stage| {
        let (other, mut txid) = begin(&stage).await;
        for via in [other, stage.owner(0)] {
            let found = across(&stage, (via, txid), ROUND_TRIP / 4, stage.write(0, ROW)).await;
            txid = TxId(txid.0 + 1);
            assert_eq!(found, Some(txid));
        }
    });
}

#[test]
fn a_wait_is_not_told_of_a_commit_that_the_bucket_does_not_have() {
    play(3, config(), async |stage| {
        let (via, txid) = begin(&stage).await;
        let slow_write = async {
            let fault = BucketFault::SlowRoute { by: seconds(2), over: Duration::from_millis(1) };
            let _slow = stage.bucket.inject(None, fault);
            stage.sim.sleep(seconds(4)).await;
            stage.write(0, ROW).await;
        };
        assert!(across(&stage, (via, txid), ROUND_TRIP, slow_write).await > Some(txid));
    });
}

#[test]
fn a_wait_outlasts_the_death_of_the_owner() {
    play(3, config(), async |stage| {
        let (via, txid) = begin(&stage).await;
        let change = async {
            stage.crash(stage.owner(0));
            stage.sim.sleep(seconds(15)).await;
            stage.write(0, ROW).await;
        };
        assert_eq!(across(&stage, (via, txid), ROUND_TRIP, change).await, Some(TxId(txid.0 + 1)));
    });
}

#[test]
fn a_wait_outlasts_sleeps_and_ends_at_its_limit_or_with_a_deletion() {
    play(3, sleepy(), async |stage| {
        let (via, txid) = begin(&stage).await;
        let (found, took) = stage.timed(wait(&stage, via, txid, seconds(11))).await;
        assert!(found.unwrap() == Some(txid) && (seconds(11)..seconds(12)).contains(&took));
        let delete =
            async |node: Node| node.delete(&Account::own(&name(0)), Caller::ANY_WRITER, None).await;
        let change = async { stage.call(via, delete).await.unwrap() };
        assert_eq!(across(&stage, (via, txid), seconds(2), change).await, None);
    });
}

/// Deletes the database, and has another in its place as soon as can be.
async fn delete_and_use_again(stage: &Stage, via: Machine, by_a_fork: bool) {
    let (own, other) = (Account::own(&name(0)), Account::own(&name(1)));
    let replace = async move |node: Node| {
        node.delete(&own, Caller::ANY_WRITER, None).await?;
        if by_a_fork { node.fork(&other, &own, Caller::ANY_WRITER, None).await } else { Ok(()) }
    };
    stage.call(via, replace).await.unwrap();
    if !by_a_fork {
        stage.request(via, batch(None, NEW, &["CREATE TABLE t(x)"])).await.unwrap();
    }
}

#[test]
fn a_deletion_ends_a_wait_even_if_the_name_is_in_use_again_before_the_wait_can_look() {
    let cases = [Format::V4, Format::V5].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for ((format, by_a_fork), limit_s) in cases.flat_map(|it| [(it, 4), (it, 60)]) {
        play(3, forgetful(Config { format, ..config() }), move |stage| async move {
            stage.run(1, &["CREATE TABLE t(x)"]).await;
            let via = stage.running()[0];
            // An earlier deletion must neither end the wait, nor hide the later one.
            stage.must(&["CREATE TABLE t(x)"]).await;
            delete_and_use_again(&stage, via, by_a_fork).await;
            let (txid, clock) = (TxId(stage.txid().await), stage.clone());
            let held_up = async move |node: Node| {
                let account = Account::own(&name(0));
                let mut wait =
                    Box::pin(node.wait_for_change(&account, txid, seconds(limit_s), None));
                // Its task is held up from within the first held call until long after that has ended.
                select(&mut wait, Box::pin(clock.sim.sleep(seconds(1)))).await;
                clock.sim.sleep(seconds(15)).await;
                Ok(wait.await?.map(|found| found.txid))
            };
            let change = async {
                stage.sim.sleep(seconds(10)).await;
                delete_and_use_again(&stage, via, by_a_fork).await;
            };
            assert_eq!(join(stage.call(via, held_up), change).await.0, Ok(None));
            // To a wait that begins now, that is a change like any other.
            assert!(wait(&stage, via, txid, seconds(60)).await.unwrap() > Some(txid));
        });
    }
}

#[test]
fn a_restore_ends_a_wait_as_a_change_even_just_after_a_deletion() {
    play(3, config(), async |stage| {
        let via = stage.running()[0];
        stage.must(&["CREATE TABLE t(x)"]).await;
        delete_and_use_again(&stage, via, false).await;
        let txid = TxId(stage.txid().await);
        let restore = async move |node: Node| {
            node.restore(&Account::own(&name(0)), Point::TxId(txid), Caller::ANY_WRITER, None).await
        };
        let change = async { assert_eq!(stage.call(via, restore).await, Ok(txid.next())) };
        assert_eq!(across(&stage, (via, txid), seconds(2), change).await, Some(txid.next()));
    });
}

#[test]
fn a_draining_node_sends_its_waiters_elsewhere() {
    play(3, config(), async |stage| {
        let (via, txid) = begin(&stage).await;
        let drain = async {
            stage.sim.sleep(seconds(1)).await;
            stage.drain(via).await;
        };
        let (ended, took) = stage.timed(join(wait(&stage, via, txid, seconds(60)), drain)).await;
        assert!(matches!(ended.0, Err(Unanswered::Failed(Failure::Retry(_)))) && took < seconds(3));
    });
}

#[test]
fn a_wait_outlasts_a_slow_failover_whenever_that_begins() {
    for begins_s in 24..32 {
        play(3, config(), move |stage| async move {
            let (via, txid) = begin(&stage).await;
            let change = async {
                stage.sim.sleep(seconds(begins_s)).await;
                stage.crash(stage.owner(0));
                let stall = stage.bucket.inject(None, BucketFault::Stall);
                stage.sim.sleep(seconds(15)).await;
                drop(stall);
                stage.write(0, ROW).await;
            };
            let (found, ()) = join(wait(&stage, via, txid, seconds(120)), change).await;
            assert_eq!(found, Ok(Some(TxId(txid.0 + 1))));
        });
    }
}

#[test]
fn a_node_that_is_cut_off_sends_its_waiters_elsewhere() {
    play(3, config(), async |stage| {
        let (via, txid) = begin(&stage).await;
        let _cuts = stage.network.split(&[via], &stage.all_but(via), Cut::Silent);
        let (ended, took) = stage.timed(wait(&stage, via, txid, seconds(300))).await;
        assert!(matches!(ended, Err(Unanswered::Failed(Failure::Retry(_)))) && took < seconds(45));
    });
}

#[test]
fn a_crowd_of_waits_lets_in_the_write_that_ends_it() {
    let small = Config { memory_bytes: 256 << 20, cache_bytes: 32 << 20, ..config() };
    play(3, small, async |stage| {
        let (other, txid) = begin(&stage).await;
        let vias = [other, stage.owner(0)].into_iter().cycle().take(6000);
        let crowd = join_all(vias.map(|via| wait(&stage, via, txid, seconds(60))));
        let write = async {
            stage.sim.sleep(seconds(10)).await;
            stage.timed(stage.write(0, ROW)).await.1
        };
        let (found, took) = join(crowd, write).await;
        assert!(took < seconds(1), "{took:?}");
        assert_eq!(found.iter().filter(|&it| *it == Ok(Some(TxId(txid.0 + 1)))).count(), 6000);
    });
}

#[test]
fn a_wait_is_told_of_every_commit_that_was_acknowledged_before_it_began() {
    play(3, config(), async |stage| {
        let (via, txid) = begin(&stage).await;
        let clock = stage.clone();
        let both = async move |node: Node| {
            let account = Account::own(&name(0));
            let wait = || Box::pin(node.wait_for_change(&account, txid, seconds(60), None));
            // The first wait's task is held up, so the answer to its call lies unread through a second commit.
            let mut first = wait();
            select(&mut first, Box::pin(clock.sim.sleep(seconds(1)))).await;
            clock.sim.sleep(seconds(3)).await;
            let second = wait().await?;
            Ok([first.await?, second].map(|found| found.unwrap().txid))
        };
        let commits = async {
            stage.sim.sleep(seconds(2)).await;
            let statements = ["CREATE TABLE a(x)", "CREATE TABLE b(x)"];
            stage.step_by_step(stage.owner(0), &statements, ROUND_TRIP).await;
        };
        let (found, ()) = join(stage.call(via, both), commits).await;
        assert_eq!(found, Ok([TxId(txid.0 + 1), TxId(txid.0 + 2)]));
    });
}
