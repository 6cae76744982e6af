//! Any number of requests may be paused at once, so a request has paid for all that it holds whenever it
//! pauses. The allocator counts for the whole process, so this test has one to itself.

#![expect(clippy::disallowed_methods, reason = "the tests are the outside world")]

#[path = "engine/counting.rs"]
mod counting;
#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "engine/harness.rs"]
mod harness;

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::poll;
use harness::{TestDatabase, execute};
use roost_memory::Use;
use serde_json::{Value, json};

const MIB: usize = 1 << 20;

/// The most that the pipeline holds beyond its charge, while it waits for a thread.
async fn uncharged_bytes(requests: &[Value]) -> usize {
    let db = TestDatabase::new();
    // In a reply, each of these characters takes six bytes.
    let table = format!("CREATE TABLE t (x '{}')", "\u{1}".repeat(20_000));
    db.client().all_ok(&[&table, "INSERT INTO t VALUES (1)"]).await;
    let ledger = db.limit_memory(1024 * MIB);
    let request = db.client().request(requests);
    let (before, most) = (counting::live_bytes(), AtomicUsize::new(0));
    let look = || {
        let charged: usize = Use::ALL.into_iter().map(|purpose| ledger.held_bytes(purpose)).sum();
        most.fetch_max(counting::live_bytes().saturating_sub(before + charged), Relaxed);
    };
    let offload = |slice: Box<dyn FnOnce() + Send>| {
        look();
        slice();
    };
    let mut running = pin!(db.opened.execute(&request, db.new_key(), &offload));
    while poll!(&mut running).is_pending() {
        look();
        tokio::task::yield_now().await;
    }
    most.load(Relaxed)
}

#[tokio::test(start_paused = true)]
async fn a_request_that_pauses_has_paid_for_what_it_holds() {
    // Their types come to just under 8 MiB, so the reply's buffer has little room to spare.
    let columns = ["x"; 69].join(",");
    let numbers = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 400000)";
    let slow = format!("{numbers} SELECT {columns} FROM n, t");
    let padding = format!("SELECT 1 /*{}*/;", " ".repeat(100_000));
    let mut unpaid = Vec::new();
    for (what, requests) in [
        ("a random blob", vec![execute("SELECT length(randomblob(8000000))")]),
        ("columns", vec![json!({"type": "execute", "stmt": {"sql": slow, "want_rows": false}})]),
        (
            "a script",
            vec![json!({"type": "sequence", "sql": format!("{slow};{}", padding.repeat(80))})],
        ),
    ] {
        let bytes = uncharged_bytes(&requests).await;
        unpaid.extend((bytes > 2 * MIB).then_some((what, bytes)));
    }
    assert_eq!(unpaid, []);
}
