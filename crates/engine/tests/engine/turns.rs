//! Who gets the writer's turn next, and who must not keep it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, join3};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::harness::{Access, FETCH_TIME, TestDatabase, execute};

const HOLD: Duration = Duration::from_millis(100);
const APPEND: &str = "INSERT INTO t SELECT max(x) + 1 FROM t";

/// Four transactions in line, each of which keeps the turn for [`HOLD`]. Returns when the last ended.
async fn interactive_line(db: &Arc<TestDatabase>) -> Duration {
    let began = Instant::now();
    let transact = async || {
        let mut client = db.client();
        client.all_ok(&["BEGIN IMMEDIATE", APPEND]).await;
        sleep(HOLD).await;
        client.all_ok(&["COMMIT"]).await;
    };
    join_all((0..4).map(|_| transact())).await;
    began.elapsed()
}

async fn time_of(db: &Arc<TestDatabase>, after: Duration, requests: &[Value]) -> Duration {
    sleep(after).await;
    let began = Instant::now();
    let results = db.client().send(requests).await;
    assert!(results.iter().all(|it| it["type"] == "ok"), "{results:?}");
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_batch_waits_for_one_interactive_transaction_and_not_for_their_line() {
    let whole = ["BEGIN IMMEDIATE", APPEND, "COMMIT"].map(execute);
    let closed = [execute(APPEND), execute(APPEND), json!({"type": "close"})];
    for requests in [&whole[..], &closed, &[execute(APPEND)]] {
        let db = TestDatabase::with_table().await;
        let batches = (0..3).map(|nth| time_of(&db, HOLD * nth + HOLD / 10, requests));
        let (line, waits) = join(interactive_line(&db), join_all(batches)).await;
        assert!(waits.iter().all(|&wait| wait <= HOLD), "{requests:?}: {waits:?}");
        assert!(line < HOLD * 5, "{line:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_batches_pass_a_transaction_only_for_as_long_as_the_last_one_took() {
    let db = TestDatabase::with_table().await;
    let slow = async || {
        sleep(HOLD / 10).await;
        let request = db.client().request(&[execute(APPEND), json!({"type": "close"})]);
        let executed = db.opened.execute(&request, db.new_key(), &crate::harness::offload).await;
        // Its write has the turn until it is published.
        sleep(HOLD).await;
        db.publish(executed.unwrap());
    };
    let (line, _) = join(interactive_line(&db), join_all((0..20).map(|_| slow()))).await;
    assert!(line < HOLD * 11, "{line:?}");
}

#[tokio::test(start_paused = true)]
async fn a_writer_lets_others_have_the_turn_while_it_fetches_a_page() {
    let db = TestDatabase::with_table().await;
    db.client().all_ok(&["CREATE TABLE cold(x)", "INSERT INTO cold VALUES (0)"]).await;
    db.checkpoint();
    // The schema, the header and all of `t` are then in memory.
    db.client().all_ok(&[APPEND]).await;
    db.base().set(Access::Slow);
    let cold = ["BEGIN IMMEDIATE", APPEND, "UPDATE cold SET x = x + 1", "COMMIT"].map(execute);
    let warm = [execute(APPEND)];
    let arrives = async {
        sleep(FETCH_TIME / 2).await;
        db.base().set(Access::Cached);
    };
    let (cold, warm, ()) =
        join3(time_of(&db, Duration::ZERO, &cold), time_of(&db, FETCH_TIME / 10, &warm), arrives)
            .await;
    assert!(
        warm < FETCH_TIME / 10 && (FETCH_TIME..FETCH_TIME * 2).contains(&cold),
        "{warm:?} {cold:?}"
    );
    assert_eq!(db.client().sql("SELECT max(x) + 10 * (SELECT x FROM cold) FROM t").await, "14");
}
