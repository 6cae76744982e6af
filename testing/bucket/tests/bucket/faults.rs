//! Each fault, as a caller meets it.

use std::time::{Duration, Instant};

use futures::future::join_all;
use object_store::aws::AmazonS3;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use roost_bucket::{BucketConfig, Callers, Fault, Latency, Requests};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinHandle;

use crate::rig::*;

const SLOW: BucketConfig = BucketConfig { stall_fraction: 1.0, stall_s: [2.0, 2.0], ..NOTHING };

fn start_put(s3: &AmazonS3, key: &str) -> JoinHandle<()> {
    let (s3, key) = (s3.clone(), key.to_owned());
    tokio::spawn(async move { drop(put(&s3, &key, "x").await.unwrap()) })
}

#[tokio::test]
async fn a_stall_holds_every_caller_but_not_the_control_path() {
    let rig = Rig::new(NOTHING).await;
    let stall = rig.control.inject(Callers::All, Fault::Stall).await.unwrap();
    let puts = [start_put(&rig.s3, "a"), start_put(&rig.caller("bob"), "b")];
    rig.until_stats(|stats| stats.in_flight == 2).await;
    assert_eq!(rig.stats().await.total.puts, 0);
    rig.control.lift(stall).await.unwrap();
    join_all(puts).await.into_iter().for_each(Result::unwrap);
    assert_eq!(keys(&rig.s3).await, ["a", "b"]);
}

#[tokio::test]
async fn a_cut_holds_one_caller_until_the_last_fault_on_it_is_lifted() {
    let rig = Rig::new(NOTHING).await;
    let bob = rig.caller("bob");
    let first = rig.control.inject(Callers::one("alice"), Fault::Cut).await.unwrap();
    rig.control.inject(Callers::one("alice"), Fault::Cut).await.unwrap();
    let held = start_put(&rig.s3, "a");
    rig.until_stats(|stats| stats.in_flight == 1).await;
    rig.control.lift(first).await.unwrap();
    put(&bob, "b", "x").await.unwrap();
    assert_eq!(keys(&bob).await, ["b"]);
    assert!(!held.is_finished());
    rig.control.lift_all().await.unwrap();
    held.await.unwrap();
}

#[tokio::test]
async fn a_cut_catches_requests_in_flight_before_and_after_their_effect() {
    const PUTS: u64 = 100;
    let rig = Rig::new(SLOW).await;
    let puts: Vec<_> = (0..PUTS).map(|n| start_put(&rig.s3, &format!("log/{n}"))).collect();
    rig.until_stats(|stats| stats.total.puts == PUTS && stats.stored_total().objects > 0).await;
    rig.control.inject(Callers::one("alice"), Fault::Cut).await.unwrap();

    // Bob's request takes as long as Alice's would have, and started later.
    put(&rig.caller("bob"), "bob", "x").await.unwrap();
    assert!(rig.stats().await.stored_in("log").objects < PUTS);
    assert!(!puts.iter().any(JoinHandle::is_finished));

    rig.control.lift_all().await.unwrap();
    join_all(puts).await.into_iter().for_each(Result::unwrap);
    assert_eq!(rig.stats().await.stored_in("log").objects, PUTS);
}

#[tokio::test]
async fn a_write_abandoned_in_a_cut_lands_after_it() {
    let rig = Rig::new(NOTHING).await;
    rig.control.inject(Callers::one(""), Fault::Cut).await.unwrap();
    let mut connection = rig.send("PUT /test/k", &[], b"late").await;
    connection.shutdown().await.unwrap();
    let heard = connection.read_to_end(&mut Vec::new()).await.unwrap();
    assert_eq!(heard, 0, "the bucket closes its end too, without a word");
    assert_eq!(get(&rig.s3, "k").await, None);
    rig.control.lift_all().await.unwrap();
    until(async || get(&rig.s3, "k").await.is_some_and(|body| body == "late")).await;
}

#[tokio::test]
async fn requests_take_effect_although_their_callers_hang_up_at_once() {
    let rig = Rig::new(NOTHING).await;
    put(&rig.s3, "doomed", "x").await.unwrap();
    rig.control.inject(Callers::one(""), Fault::Latency(Latency::Harsh)).await.unwrap();
    drop(rig.send("DELETE /test/doomed", &[], b"").await);
    for n in 0..50 {
        drop(rig.send(&format!("PUT /test/log/{n}"), &[], &pattern(0, n * 10_000)).await);
    }
    rig.until_stats(|stats| stats.stored_in("log").objects == 50).await;
    until(async || get(&rig.s3, "doomed").await.is_none()).await;
}

#[tokio::test]
async fn half_a_body_is_never_stored() {
    let rig = Rig::new(NOTHING).await;
    let mut connection = tokio::net::TcpStream::connect(rig.server.address()).await.unwrap();
    connection.write_all(b"PUT /test/k HTTP/1.1\r\ncontent-length: 9\r\n\r\nhalf").await.unwrap();
    rig.until_stats(|stats| stats.in_flight == 1).await;
    drop(connection);
    rig.until_stats(|stats| stats.in_flight == 0).await;
    assert_eq!(get(&rig.s3, "k").await, None);
}

#[tokio::test]
async fn latency_and_single_stalls_delay_the_reply() {
    let rig = Rig::new(BucketConfig { stall_s: [0.3, 0.4], ..NOTHING }).await;
    let faults =
        [(Fault::Latency(Latency::Cloud), 50), (Fault::SingleStalls { fraction: 1.0 }, 350)];
    for (fault, least_ms) in faults {
        rig.control.inject(Callers::All, fault).await.unwrap();
        let began = Instant::now();
        assert!(rig.s3.head(&"missing".into()).await.is_err());
        assert!(began.elapsed() >= Duration::from_millis(least_ms));
    }
}

#[tokio::test]
async fn a_lost_reply_is_applied() {
    let rig = Rig::new(NOTHING).await;
    rig.control.inject(Callers::one(""), Fault::LostReplies { fraction: 1.0 }).await.unwrap();
    assert_eq!(rig.exchange("PUT /test/k", &[], b"x").await.0, 500);
    assert_eq!(get(&rig.s3, "k").await.unwrap(), "x");
}

#[tokio::test]
async fn a_late_write_lands_later_if_its_condition_still_holds() {
    let rig = Rig::new(NOTHING).await;
    rig.control.inject(Callers::one(""), Fault::LateWrites { fraction: 1.0 }).await.unwrap();
    for line in ["PUT /test/taken", "PUT /test/free"] {
        assert_eq!(rig.exchange(line, &["if-none-match: *"], b"late").await.0, 500);
    }
    put_if(&rig.s3, "taken", "first", PutMode::Create).await.unwrap();
    assert_eq!(get(&rig.s3, "free").await, None);
    rig.until_stats(|stats| stats.in_flight == 0).await;
    assert_eq!(get(&rig.s3, "taken").await.unwrap(), "first");
    assert_eq!(get(&rig.s3, "free").await.unwrap(), "late");
}

#[tokio::test]
async fn a_conflict_hits_only_conditional_writes_and_applies_nothing() {
    let rig = Rig::new(NOTHING).await;
    rig.control.inject(Callers::All, Fault::Conflicts { fraction: 1.0 }).await.unwrap();
    assert_eq!(rig.exchange("PUT /test/k", &["if-none-match: *"], b"x").await.0, 409);
    assert_eq!(get(&rig.s3, "k").await, None);
    put(&rig.s3, "k", "x").await.unwrap();
}

#[tokio::test]
async fn the_config_can_be_replaced_but_not_by_nonsense() {
    let rig = Rig::new(BucketConfig { lost_reply_fraction: 1.0, ..NOTHING }).await;
    assert!(put(&rig.s3, "k", "x").await.is_err());
    rig.control.set_config(&NOTHING).await.unwrap();
    assert!(
        rig.control.set_config(&BucketConfig { stall_fraction: 2.0, ..NOTHING }).await.is_err()
    );
    assert!(rig.control.inject(Callers::All, Fault::Throttle { factor: -1.0 }).await.is_err());
    assert_eq!(rig.exchange("POST /_control", &[], b"{").await.0, 400);
    put(&rig.s3, "k", "x").await.unwrap();
}

#[tokio::test]
async fn a_slow_route_delays_requests_and_they_still_take_effect() {
    let rig = Rig::new(NOTHING).await;
    let slow = Fault::SlowRoute { extra_s: 0.3, ramp_s: 0.0 };
    rig.control.inject(Callers::one("alice"), slow).await.unwrap();
    let began = Instant::now();
    put(&rig.s3, "a", "x").await.unwrap();
    assert_eq!(get(&rig.s3, "a").await.unwrap(), "x");
    assert!(began.elapsed() >= Duration::from_millis(600));
}

#[tokio::test]
async fn proxy_errors_strike_one_class_of_one_callers_requests_and_apply_none_of_them() {
    use Requests::*;
    // Whether a GET, a LIST, a PUT of 1 KB, a larger one and a delete get through.
    for (requests, passed) in [
        (Reads, [false, false, true, true, true]),
        (Writes, [true, true, false, false, true]),
        (LargeWrites, [true, true, true, false, true]),
        (Deletes, [true, true, true, true, false]),
        (All, [false; 5]),
    ] {
        let rig = Rig::new(NOTHING).await;
        let (alice, bob) = (&rig.s3, &rig.caller("bob"));
        let errors = Fault::ProxyErrors { requests, status: 403 };
        rig.control.inject(Callers::one("alice"), errors).await.unwrap();
        put(bob, "old", "x").await.unwrap();

        let answered = [
            alice.get(&"old".into()).await.is_ok(),
            alice.list_with_delimiter(None).await.is_ok(),
            put(alice, "small", pattern(0, 1_024)).await.is_ok(),
            put(alice, "large", pattern(0, 1_025)).await.is_ok(),
            alice.delete(&"old".into()).await.is_ok(),
        ];
        assert_eq!(answered, passed, "{requests:?}");
        let keys = keys(bob).await;
        let has = |key: &str| keys.iter().any(|stored| stored == key);
        assert_eq!([has("small"), has("large"), !has("old")], passed[2..], "{requests:?}");
        let refused = passed.iter().filter(|&&passed| !passed).count();
        assert_eq!(rig.stats().await.total.proxy_errors, refused as u64);
    }
}

#[tokio::test]
async fn only_the_stores_own_404_says_no_such_key() {
    let rig = Rig::new(NOTHING).await;
    let (status, reply) = rig.exchange("GET /test/a", &[], b"").await;
    assert!(status == 404 && reply.contains("<Code>NoSuchKey</Code>"), "{reply}");

    let errors = Fault::ProxyErrors { requests: Requests::Reads, status: 404 };
    rig.control.inject(Callers::All, errors).await.unwrap();
    let (status, reply) = rig.exchange("GET /test/a", &[], b"").await;
    assert!(status == 404 && reply.contains("<html>") && !reply.contains("NoSuchKey"), "{reply}");
}
