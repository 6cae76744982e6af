//! A read that waits for its database to change.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::TxId;
use roost_node::{Account, Caller, Config, Failure, Node};
use roost_sim::Unanswered;
use roost_sim::world::{BucketFault, Machine};
use serde_json::{Value, json};

use crate::stage::{ROUND_TRIP, Stage, config, name, pipeline, play, seconds, sleepy};

const CREATE: &str = "CREATE TABLE IF NOT EXISTS t(x)";
const INSERT: &str = "INSERT INTO t VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM t";

async fn tail_with(
    stage: &Stage,
    via: Machine,
    sql: &str,
    (after, limit): (TxId, Duration),
) -> Result<(Value, TxId), Unanswered> {
    let requests = [json!({"type": "execute", "stmt": {"sql": sql}}), json!({"type": "close"})];
    let request = pipeline(0, json!({ "requests": requests }).to_string());
    let reply = stage.call(via, async move |node: Node| node.tail(request, after, limit).await);
    let reply = reply.await?;
    let mut body: Value = serde_json::from_slice(&reply.body).unwrap();
    Ok((body["results"][0].take(), reply.txid.unwrap()))
}

/// How many rows it shows, and its transaction.
async fn tail(stage: &Stage, via: Machine, after: TxId) -> (u64, TxId) {
    let (result, txid) = tail_with(stage, via, COUNT, (after, seconds(120))).await.unwrap();
    let count = result["response"]["result"]["rows"][0][0]["value"].as_str();
    (count.unwrap_or_else(|| panic!("{result}")).parse().unwrap(), txid)
}

/// What a tail that spans `change` returns. It must end within a quarter of a round trip of that.
async fn across(
    stage: &Stage,
    (via, after): (Machine, TxId),
    change: impl Future<Output = ()>,
) -> (u64, TxId) {
    let later = async {
        stage.sim.sleep(seconds(27)).await;
        change.await;
    };
    let ((found, waited), ((), changed)) =
        join(stage.timed(tail(stage, via, after)), stage.timed(later)).await;
    assert!(waited.abs_diff(changed) < ROUND_TRIP / 4, "{waited:?}, {changed:?}");
    found
}

fn is_missing(ended: Result<(Value, TxId), Unanswered>) -> bool {
    ended == Err(Unanswered::Failed(Failure::no_database(&name(0))))
}

#[test]
fn a_tail_has_its_rows_as_their_commit_is_acknowledged_through_any_node() {
    play(3, config(), async |stage| {
        stage.run(0, &[CREATE]).await;
        let mut txid = tail(&stage, stage.owner(0), TxId(0)).await.1;
        for (rows, via) in (1..).zip(stage.running()) {
            let found = across(&stage, (via, txid), stage.run(0, &[INSERT])).await;
            txid = txid.next();
            assert_eq!(found, (rows, txid));
        }
    });
}

#[test]
fn a_tail_can_start_before_its_database_exists_and_creates_none() {
    play(3, sleepy(), async |stage| {
        let via = stage.running()[1];
        let ended = stage.timed(tail_with(&stage, via, CREATE, (TxId(0), seconds(11)))).await;
        assert!(is_missing(ended.0) && (seconds(11)..seconds(12)).contains(&ended.1));
        assert_eq!(across(&stage, (via, TxId(0)), stage.run(0, &[CREATE, INSERT])).await.0, 1);

        let delete =
            async |node: Node| node.delete(&Account::own(&name(0)), Caller::ANY_WRITER, None).await;
        stage.call(via, delete).await.unwrap();
        assert!(is_missing(tail_with(&stage, via, COUNT, (TxId(0), seconds(3))).await));
        let again = stage.run(0, &[CREATE, INSERT, INSERT]);
        assert_eq!(across(&stage, (via, TxId(0)), again).await.0, 2);
    });
}

#[test]
fn a_tail_runs_when_its_time_is_up_and_cannot_write() {
    play(3, sleepy(), async |stage| {
        stage.run(0, &[CREATE, INSERT]).await;
        let via = stage.running()[1];
        let (_, txid) = tail(&stage, via, TxId(0)).await;
        let (ended, took) = stage.timed(tail_with(&stage, via, INSERT, (txid, seconds(11)))).await;
        let (result, shown) = ended.unwrap();
        assert_eq!((&result["error"]["code"], shown), (&json!("SQLITE_READONLY"), txid));
        assert!((seconds(11)..seconds(12)).contains(&took), "{took:?}");
    });
}

#[test]
fn a_tail_shows_no_row_that_the_bucket_does_not_have() {
    play(3, config(), async |stage| {
        stage.run(0, &[CREATE]).await;
        let via = stage.all_but(stage.owner(0))[0];
        let (_, txid) = tail(&stage, via, TxId(0)).await;
        let slow_write = async {
            let fault = BucketFault::SlowRoute { by: seconds(2), over: Duration::from_millis(1) };
            let _slow = stage.bucket.inject(None, fault);
            stage.sim.sleep(seconds(4)).await;
            stage.run(0, &[INSERT]).await;
        };
        let (((rows, _), shown), ((), acknowledged)) =
            join(stage.timed(tail(&stage, via, txid)), stage.timed(slow_write)).await;
        assert!(rows == 1 && acknowledged > seconds(6), "{acknowledged:?}");
        assert!(shown + ROUND_TRIP / 4 > acknowledged, "{shown:?}, {acknowledged:?}");
    });
}

#[test]
fn a_tail_outlasts_a_failover_and_a_move() {
    play(4, config(), async |stage| {
        stage.run(0, &[CREATE]).await;
        let mut txid = tail(&stage, stage.owner(0), TxId(0)).await.1;
        for (rows, is_killed) in [(1, true), (2, false)] {
            let owner = stage.owner(0);
            let change = async {
                if is_killed {
                    stage.crash(owner)
                } else {
                    stage.drain(owner).await
                }
                stage.sim.sleep(seconds(15)).await;
                stage.run(0, &[INSERT]).await;
            };
            let found = across(&stage, (stage.all_but(owner)[0], txid), change).await;
            assert!(found.0 == rows && found.1 > txid, "{found:?}");
            txid = found.1;
        }
    });
}

#[test]
fn a_tail_of_a_busy_database_does_not_wait_for_later_commits() {
    play(3, config(), async |stage| {
        stage.run(0, &[CREATE]).await;
        let via = stage.all_but(stage.owner(0))[0];
        let write = async |number| {
            stage.sim.sleep(ROUND_TRIP * number / 5).await;
            stage.run(0, &[INSERT]).await;
            stage.sim.now()
        };
        let read = async {
            let (mut seen, mut after) = (Vec::new(), TxId(0));
            while seen.len() < 200 {
                let rows;
                (rows, after) = tail(&stage, via, after).await;
                seen.resize(rows as usize, stage.sim.now());
            }
            seen
        };
        let (mut acknowledged, seen) = join(join_all((0..200).map(&write)), read).await;
        acknowledged.sort();
        // At worst a row just misses one read, and the next waits for its witness.
        let behind = seen.iter().zip(acknowledged).map(|(seen, at)| seen.saturating_sub(at)).max();
        assert!(behind < Some(ROUND_TRIP * 3 / 2), "{behind:?}");
    });
}

#[test]
fn a_crowd_of_tails_lets_in_the_write_that_ends_it() {
    let small = Config { memory_bytes: 256 << 20, cache_bytes: 32 << 20, ..config() };
    play(3, small, async |stage| {
        stage.run(0, &[CREATE]).await;
        let (_, txid) = tail(&stage, stage.owner(0), TxId(0)).await;
        let vias = stage.running().into_iter().cycle().take(1500);
        let crowd = join_all(vias.map(|via| tail(&stage, via, txid)));
        let write = async {
            stage.sim.sleep(seconds(10)).await;
            stage.timed(stage.run(0, &[INSERT])).await.1
        };
        let (found, took) = join(crowd, write).await;
        assert!(took < seconds(1), "{took:?}");
        assert!(found.iter().all(|found| *found == (1, txid.next())));
    });
}
