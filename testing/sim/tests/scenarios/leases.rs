//! A database's named leases and their fences, one behaviour at a time. `roost-sim run --leases` mixes them with faults.

use std::time::Duration;

use futures::future::join;
use roost_format::{Fence, Format, MAX_LEASES, Point, TxId};
use roost_node::{Account, Caller, Config, Failure, Leasing, Request};
use roost_sim::Unanswered;
use serde_json::Value;

use crate::repeats::{NEW, batch, told};
use crate::stage::{ROUND_TRIP, Stage, config, name, pipeline, play, seconds, sleepy};

const CREATE: &str = "CREATE TABLE IF NOT EXISTS t(x)";
const INSERT: &str = "INSERT INTO t VALUES (1)";
const TTL: Duration = Duration::from_secs(30);

fn in_format_5(config: Config) -> Config {
    Config { format: Format::V5, ..config }
}

fn take(name: &str, ttl: Duration) -> Leasing {
    Leasing::Take(name.parse().unwrap(), ttl)
}

fn bearing(leasing: Leasing, request: Request) -> Request {
    Request { leasing: Some(Box::new(leasing)), ..request }
}

fn only(leasing: Leasing) -> Request {
    bearing(leasing, pipeline(0, r#"{"requests":[]}"#))
}

fn value(reply: &Value, step: usize) -> &str {
    let result = &reply["results"][0]["response"]["result"]["step_results"][step];
    result["rows"][0][0]["value"].as_str().unwrap()
}

impl Stage {
    /// The fence in the reply, or the code of the refusal.
    async fn fence_of(&self, request: Request) -> Result<Fence, String> {
        match self.call(self.running()[0], async |node| node.respond(request).await).await {
            Ok(response) => Ok(*response.fence.unwrap()),
            Err(Unanswered::Failed(Failure::BadRequest { code, .. })) => Err(code),
            Err(other) => panic!("{other:?}"),
        }
    }

    async fn take(&self, ttl: Duration) -> Result<Fence, String> {
        self.fence_of(only(take("run", ttl))).await
    }

    async fn renew(&self, fence: &Fence, ttl: Duration) -> Result<Fence, String> {
        self.fence_of(only(Leasing::Renew(fence.clone(), ttl))).await
    }

    async fn insert_under(&self, fence: &Fence) -> String {
        let request = bearing(Leasing::Under(fence.clone()), batch(None, NEW, &[CREATE, INSERT]));
        told(&self.send(&request).await).into()
    }

    async fn lease_state(&self) -> String {
        value(&self.must(&["SELECT roost_lease('run')"]).await, 0).into()
    }
}

fn refused(code: &str) -> Result<Fence, String> {
    Err(code.into())
}

#[test]
fn a_fence_outlasts_its_time_and_ends_with_the_next_grant() {
    play(1, in_format_5(config()), async |stage| {
        let first = stage.take(seconds(5)).await.unwrap();
        assert_eq!(stage.take(TTL).await, refused("LEASE_HELD"));
        assert_eq!(stage.lease_state().await, "held");
        stage.sim.sleep(seconds(5)).await;
        assert_eq!(stage.lease_state().await, "lapsed");
        assert_eq!(stage.insert_under(&first).await, "ok");

        let second = stage.take(TTL).await.unwrap();
        let txid = stage.txid().await;
        let keyed = bearing(Leasing::Under(first.clone()), batch(Some("k"), NEW, &[INSERT]));
        assert_eq!(told(&stage.send(&keyed).await), "FENCED");
        assert_eq!(stage.renew(&first, TTL).await, refused("FENCED"));
        assert_eq!(stage.fence_of(only(Leasing::Release(first))).await, refused("FENCED"));
        assert_eq!(stage.renew(&second, TTL).await.as_ref(), Ok(&second));
        assert_eq!((stage.txid().await, stage.rows().await), (txid, "1".into()));

        for _ in 0..2 {
            stage.fence_of(only(Leasing::Release(second.clone()))).await.unwrap();
        }
        assert_eq!(stage.renew(&second, TTL).await, refused("FENCED"));
        assert_eq!(stage.lease_state().await, "free");
        assert_eq!(stage.insert_under(&second).await, "ok");
    });
}

#[test]
fn a_pipeline_takes_and_releases_a_lease_with_its_own_commit() {
    play(2, in_format_5(sleepy()), async |stage| {
        stage.must(&[CREATE]).await;
        let (txid, save) = (stage.txid().await, |key| batch(Some(key), NEW, &[INSERT]));
        let first = bearing(take("run", 10 * TTL), save("first"));
        let (fence, took) = stage.timed(stage.fence_of(first.clone())).await;
        assert!(took < 2 * ROUND_TRIP, "{took:?}");
        assert_eq!(stage.txid().await, txid + 1);
        let rival = bearing(take("run", TTL), save("rival"));
        assert_eq!(stage.fence_of(rival.clone()).await, refused("LEASE_HELD"));

        stage.replace_the_owner(0).await;
        assert_eq!(stage.fence_of(first.clone()).await, fence);
        stage.until_asleep(0).await;
        assert_eq!(stage.fence_of(first).await, fence);
        let settled = stage.ask(async |node| {
            node.settle(&Account::own(&name(0)), Caller::ANY_WRITER, "first").await
        });
        assert_eq!(settled.await.unwrap().fence.as_deref(), fence.as_ref().ok());
        let other_terms = bearing(take("run", TTL), save("first"));
        assert_eq!(stage.fence_of(other_terms).await, refused("IDEMPOTENCY_KEY_REUSED"));

        stage.fence_of(bearing(Leasing::Release(fence.unwrap()), save("last"))).await.unwrap();
        // Its client has been told that it ran nothing.
        assert_eq!(stage.fence_of(rival).await, refused("LEASE_HELD"));
        stage.fence_of(bearing(take("run", Duration::ZERO), save("edit"))).await.unwrap();
        assert_eq!((stage.lease_state().await, stage.rows().await), ("free".into(), "3".into()));
    });
}

#[test]
fn a_pipeline_that_fails_and_changes_nothing_takes_no_lease() {
    play(1, in_format_5(config()), async |stage| {
        stage.must(&[CREATE]).await;
        let first = stage.take(ROUND_TRIP).await.unwrap();
        stage.sim.sleep(ROUND_TRIP).await;
        let sql = ["INSERT INTO t SELECT * FROM missing"];
        let refused = bearing(take("run", TTL), batch(Some("refused"), NEW, &sql));
        for request in [refused.clone(), refused] {
            let response = stage.ask(async |node| node.respond(request).await).await.unwrap();
            assert_eq!((response.fence, stage.lease_state().await), (None, "lapsed".into()));
        }
        assert_eq!(stage.insert_under(&first).await, "ok");
        let partly =
            bearing(take("run", TTL), batch(None, NEW, &[INSERT, "SELECT * FROM missing"]));
        assert_ne!(stage.fence_of(partly).await, Ok(first));
    });
}

#[test]
fn a_transaction_is_fenced_at_its_commit_and_gives_up_the_writers_turn() {
    play(1, in_format_5(config()), async |stage| {
        stage.must(&[CREATE]).await;
        for is_borne_by_the_commit in [false, true] {
            let under = Leasing::Under(stage.take(ROUND_TRIP).await.unwrap());
            let begin = bearing(under.clone(), batch(None, NEW, &["BEGIN", INSERT]));
            let baton = stage.send(&begin).await.unwrap()["baton"].take();
            stage.sim.sleep(ROUND_TRIP).await;
            let next = stage.take(ROUND_TRIP).await.unwrap();
            let commit = batch(None, &baton, &["COMMIT"]);
            let under_next = bearing(Leasing::Under(next.clone()), commit.clone());
            assert_eq!(told(&stage.send(&under_next).await), "BAD_REQUEST");
            let commit = if is_borne_by_the_commit { bearing(under, commit) } else { commit };
            assert_eq!(told(&stage.send(&commit).await), "FENCED");
            let (answer, took) = stage.timed(stage.insert_under(&next)).await;
            assert!(answer == "ok" && took < 3 * ROUND_TRIP, "{answer} after {took:?}");
        }
        assert_eq!(stage.rows().await, "2");
    });
}

#[test]
fn no_lease_is_granted_to_a_transaction_that_has_begun() {
    play(1, in_format_5(config()), async |stage| {
        stage.must(&[CREATE]).await;
        let baton = stage.must(&["BEGIN", "SELECT * FROM t"]).await["baton"].take();
        let later_step = bearing(take("run", TTL), batch(None, &baton, &["SELECT * FROM t"]));
        assert_eq!(stage.fence_of(later_step).await, refused("BAD_REQUEST"));
        assert_eq!(stage.lease_state().await, "free");
    });
}

#[test]
fn a_write_that_waits_for_its_turn_is_fenced_by_a_grant_that_comes_meanwhile() {
    play(1, in_format_5(config()), async |stage| {
        stage.must(&[CREATE]).await;
        let fence = stage.take(ROUND_TRIP).await.unwrap();
        let baton = stage.must(&["BEGIN IMMEDIATE"]).await["baton"].take();
        let overtake = async {
            stage.sim.sleep(2 * ROUND_TRIP).await;
            stage.take(TTL).await.unwrap();
            stage.send(&batch(None, &baton, &["ROLLBACK"])).await.unwrap();
        };
        assert_eq!(join(stage.insert_under(&fence), overtake).await.0, "FENCED");
        assert_eq!(stage.rows().await, "0");
    });
}

#[test]
fn a_renewal_that_commits_nothing_holds_through_a_sleep_and_a_failover() {
    play(3, in_format_5(sleepy()), async |stage| {
        let fence = stage.take(TTL).await.unwrap();
        stage.until_asleep(0).await;
        stage.sim.sleep(TTL - seconds(8)).await;
        let (txid, renewed) = (stage.txid().await, stage.sim.now());
        stage.renew(&fence, TTL).await.unwrap();
        assert_eq!(stage.txid().await, txid);
        stage.replace_the_owner(0).await;
        stage.sim.sleep(renewed + TTL - seconds(2) - stage.sim.now()).await;
        assert_eq!(stage.take(TTL).await, refused("LEASE_HELD"));
        assert_eq!(stage.insert_under(&fence).await, "ok");
    });
}

#[test]
fn a_lease_lapses_while_its_database_sleeps_and_stays_so_until_it_is_renewed() {
    play(2, in_format_5(sleepy()), async |stage| {
        stage.must(&[CREATE]).await;
        let fence = stage.take(TTL).await.unwrap();
        stage.sim.sleep(2 * TTL).await;
        assert_eq!(stage.lease_state().await, "lapsed");
        stage.until_asleep(0).await;
        assert_eq!(stage.lease_state().await, "lapsed");
        assert_eq!(stage.audit.owner(&name(0)), None, "only the first reader wakes it");
        for _ in 0..2 {
            stage.must(&[CREATE, INSERT]).await;
            stage.until_asleep(0).await;
            stage.must(&[INSERT]).await;
            assert_eq!(stage.lease_state().await, "lapsed");
        }
        stage.renew(&fence, TTL).await.unwrap();
        stage.replace_the_owner(0).await;
        assert_eq!(stage.lease_state().await, "held");
    });
}

#[test]
fn a_lapse_that_has_been_told_outlasts_a_failover_whether_or_not_its_database_slept() {
    for config in [config(), sleepy()] {
        play(3, in_format_5(config), async |stage| {
            stage.must(&[CREATE]).await;
            stage.take(seconds(20)).await.unwrap();
            stage.sim.sleep(seconds(25)).await;
            assert_eq!(stage.lease_state().await, "lapsed");
            stage.must(&[INSERT]).await;
            let txid = stage.txid().await;
            stage.replace_the_owner(0).await;
            assert_eq!((stage.lease_state().await, stage.txid().await), ("lapsed".into(), txid));
        });
    }
}

#[test]
fn a_transaction_reads_a_lease_and_rows_of_one_state() {
    play(1, in_format_5(config()), async |stage| {
        stage.must(&[CREATE]).await;
        let begun = stage.must(&["BEGIN", "SELECT roost_lease('run')"]).await;
        stage.fence_of(bearing(take("run", TTL), batch(None, NEW, &[INSERT]))).await.unwrap();
        let look = ["SELECT count(*) FROM t", "SELECT roost_lease('run')", "COMMIT"];
        let reply = stage.send(&batch(None, &begun["baton"], &look)).await.unwrap();
        assert_eq!([value(&begun, 1), value(&reply, 0), value(&reply, 1)], ["free", "0", "free"]);
    });
}

#[test]
fn a_write_does_not_commit_behind_a_change_of_a_lease_that_it_asked_about() {
    const ONE: &str = "SELECT roost_lease('run')";
    const MANY: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000) \
        SELECT count(roost_lease(iif(i < 2000, 'n' || i, 'run'))) FROM n";
    let cases = [
        ("BEGIN", ONE, "grant", "0"),
        ("BEGIN IMMEDIATE", ONE, "grant", "0"),
        ("BEGIN IMMEDIATE", ONE, "release", "0"),
        ("BEGIN IMMEDIATE", MANY, "grant", "0"),
        ("BEGIN IMMEDIATE", ONE, "renewal", "1"),
        ("BEGIN IMMEDIATE", ONE, "another's grant", "1"),
        ("BEGIN IMMEDIATE", "SELECT 1", "grant", "1"),
    ];
    for (begin, query, change, rows) in cases {
        play(1, in_format_5(config()), move |stage| async move {
            stage.must(&[CREATE]).await;
            let then = match change {
                "release" => Leasing::Release(stage.take(TTL).await.unwrap()),
                "renewal" => Leasing::Renew(stage.take(TTL).await.unwrap(), 2 * TTL),
                "grant" => take("run", TTL),
                _ => take("other", TTL),
            };
            let begun = stage.must(&[begin, query]).await;
            stage.fence_of(only(then)).await.unwrap();
            let ended = stage.send(&batch(None, &begun["baton"], &[INSERT, "COMMIT"])).await;
            let outcome = if rows == "1" { "ok" } else { "TRANSACTION_LOST" };
            assert_eq!(told(&ended), outcome, "{begin}; {query}; {change}");
            assert_eq!(value(&stage.must(&["SELECT count(*) FROM t"]).await, 0), rows);
        });
    }
}

#[test]
fn a_transaction_that_takes_a_lease_may_ask_about_it() {
    play(1, in_format_5(config()), async |stage| {
        stage.must(&[CREATE]).await;
        let first = batch(None, NEW, &["BEGIN", "SELECT roost_lease('run')"]);
        let begun = stage.send(&bearing(take("run", TTL), first)).await.unwrap();
        let ended = stage.send(&batch(None, &begun["baton"], &[INSERT, "COMMIT"])).await;
        assert_eq!(told(&ended), "ok");
    });
}

#[test]
fn a_replacement_ends_every_fence_and_a_fork_inherits_none() {
    for kind in ["restore", "import", "delete"] {
        play(1, in_format_5(config()), move |stage| async move {
            let fence = stage.take(TTL).await.unwrap();
            assert_eq!(stage.insert_under(&fence).await, "ok");
            let point = Point::TxId(TxId(stage.txid().await));
            let replace = stage.call(stage.running()[0], async move |node| {
                let ([own, copy], caller) =
                    ([0, 1].map(|it| Account::own(&name(it))), Caller::ANY_WRITER);
                node.fork(&own, &copy, caller, None).await?;
                match kind {
                    "restore" => node.restore(&own, point, caller, None).await.map(drop),
                    "import" => {
                        node.import(&own, caller, None, node.export(&own).await?.chunks).await
                    }
                    _ => node.delete(&own, caller, None).await,
                }
            });
            replace.await.unwrap();
            assert_eq!(stage.insert_under(&fence).await, "FENCED", "{kind}");
            assert_eq!(stage.lease_state().await, "free");
            stage.take(TTL).await.unwrap();
            assert_eq!(stage.lease_state().await, "held");
            let in_the_fork = Request { name: name(1), ..only(Leasing::Renew(fence, TTL)) };
            assert_eq!(stage.fence_of(in_the_fork).await, refused("FENCED"));
        });
    }
}

#[test]
fn a_full_database_forgets_only_leases_that_were_released() {
    play(2, in_format_5(config()), async |stage| {
        let take =
            async |number: usize| stage.fence_of(only(take(&number.to_string(), seconds(1)))).await;
        let mut fences = Vec::new();
        for number in 0..MAX_LEASES {
            fences.push(take(number).await.unwrap());
        }
        assert_eq!(take(MAX_LEASES).await, refused("TOO_MANY_LEASES"));
        stage.fence_of(only(Leasing::Release(fences[7].clone()))).await.unwrap();
        take(MAX_LEASES).await.unwrap();
        stage.replace_the_owner(0).await;
        assert_eq!(stage.insert_under(&fences[7]).await, "FENCED");
        assert_eq!(stage.insert_under(&fences[0]).await, "ok");
        assert_eq!(take(7).await, refused("TOO_MANY_LEASES"));
    });
}

#[test]
fn a_request_that_is_fenced_creates_no_database() {
    play(1, in_format_5(config()), async |stage| {
        let fence = stage.fence_of(Request { name: name(1), ..only(take("run", TTL)) }).await;
        assert_eq!(stage.insert_under(&fence.unwrap()).await, "FENCED");
        assert!(stage.audit.record(&name(0)).is_none());
    });
}

#[test]
fn a_reader_takes_no_lease() {
    play(1, in_format_5(config()), async |stage| {
        let (fence, caller) =
            (stage.take(TTL).await.unwrap(), Caller { read_only: true, ..Caller::ANY_WRITER });
        for leasing in
            [take("other", TTL), Leasing::Renew(fence.clone(), TTL), Leasing::Release(fence)]
        {
            assert_eq!(
                stage.fence_of(Request { caller, ..only(leasing) }).await,
                refused("FORBIDDEN")
            );
        }
    });
}

#[test]
fn leases_are_refused_in_format_4_and_work_as_soon_as_the_fleet_is_upgraded() {
    play(0, in_format_5(config()), async |stage| {
        stage.create_in(Format::V4);
        stage.grow(2).await;
        stage.must(&[CREATE]).await;
        let fence = Fence { name: "run".parse().unwrap(), grant: roost_format::GrantId([1; 16]) };
        assert_eq!(stage.take(TTL).await, refused("UPGRADE_NEEDED"));
        assert_eq!(stage.insert_under(&fence).await, "UPGRADE_NEEDED");
        stage.upgrade().await;
        let fence = stage.take(TTL).await.unwrap();
        stage.replace_the_owner(0).await;
        assert_eq!(stage.insert_under(&fence).await, "ok");
    });
}
