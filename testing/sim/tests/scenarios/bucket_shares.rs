//! One tenant wants more of the bucket than there is, and another must hardly notice.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use roost_layout as layout;
use roost_node::{Config, Failure, Request};
use roost_sim::Unanswered;
use roost_sim::clients::Manner;
use roost_sim::world::{Climate, Machine};
use serde_json::{Value, json};

use crate::stage::{
    ROUND_TRIP, ROW, Stage, config, name, pipeline, play, play_seeds, seconds, sleepy,
};

const NODE: Machine = Machine(0);
/// The calm tenants have the databases below this.
const FLOODED: usize = 1000;

async fn send_as_the_flood(stage: &Stage, number: usize, sql: &str) -> Result<Bytes, Unanswered> {
    let body =
        format!(r#"{{"requests":[{{"type":"sequence","sql":"{sql}"}},{{"type":"close"}}]}}"#);
    let request = Request { tenant: "flood".parse().unwrap(), ..pipeline(FLOODED + number, body) };
    stage.request(NODE, request).await
}

/// Creates databases at this rate, however long they take, and returns how each ended.
async fn create(stage: &Stage, per_s: u32, for_s: u32) -> Vec<Result<Bytes, Unanswered>> {
    let create = async |number| {
        stage.sim.sleep(seconds(1) * number / per_s).await;
        send_as_the_flood(stage, number as usize, "CREATE TABLE t (x)").await
    };
    join_all((0..per_s * for_s).map(create)).await
}

/// The longest commit of an open database, and the longest creation, of calm tenants in 20 s.
async fn longest_calm_waits(stage: &Stage) -> [Duration; 2] {
    let wait = async |database: usize, after_ms: usize| {
        stage.sim.sleep(Duration::from_millis(after_ms as u64)).await;
        let name = name(database);
        let write = stage.clients.write(&name, ROW, Manner::once_via(NODE));
        let (state, took) = stage.timed(write).await;
        assert!(state.is_some(), "a calm tenant was refused");
        took
    };
    let commits = join_all((0..1000).map(|n| wait(0, 19 * n)));
    let (commits, creations) = join(commits, join_all((1..40).map(|n| wait(n, 500 * n)))).await;
    [commits, creations].map(|waits| waits.into_iter().max().unwrap())
}

#[test]
fn a_flood_of_creations_is_refused_and_slows_no_other_tenant() {
    let config = Config { bucket_writes_per_s: 100.0, bucket_reads_per_s: 150.0, ..config() };
    play(1, config, async |stage| {
        stage.write(0, ROW).await;
        let (ends, [commit, creation]) =
            join(create(&stage, 100, 20), longest_calm_waits(&stage)).await;
        assert!(
            commit < ROUND_TRIP * 3 / 2 && creation < ROUND_TRIP * 5,
            "{commit:?} {creation:?}"
        );

        let refusals = ends.iter().filter_map(|end| end.as_ref().err());
        let count = refusals
            .inspect(|it| {
                assert!(matches!(it, Unanswered::Failed(Failure::Overloaded(_))), "{it:?}")
            })
            .count();
        assert!((500..1500).contains(&count), "{count} were refused");
        assert_eq!(stage.bucket.keys(layout::RECORDS).len(), 40 + ends.len() - count);
    });
}

#[test]
fn a_flood_of_large_commits_on_a_narrow_link_slows_no_other_tenant() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        stage.bucket.set_climate(Climate { link_bytes_per_s: 3e6, ..Climate::steady(ROUND_TRIP) });
        let rewrite = async |number| {
            let sql = "CREATE TABLE IF NOT EXISTS t (x); \
                REPLACE INTO t (rowid, x) VALUES (1, randomblob(1000000))";
            while stage.sim.now() < seconds(25) {
                let _ = send_as_the_flood(&stage, number, sql).await;
            }
        };
        let (_, [commit, creation]) =
            join(join_all((0..32).map(rewrite)), longest_calm_waits(&stage)).await;
        assert!(commit < ROUND_TRIP * 3 && creation < ROUND_TRIP * 6, "{commit:?} {creation:?}");
    });
}

/// A known issue: each wake is a write, so the bucket's limit bounds how many can be answered in time.
#[test]
#[should_panic(expected = "a tenant was refused its only wake")]
fn no_tenant_is_refused_its_only_wake_however_many_others_want_one() {
    play_seeds(1, 1, Config { bucket_writes_per_s: 10.0, ..sleepy() }, async |stage| {
        const TENANTS: usize = 300;
        for database in 0..TENANTS {
            stage.write(database, ROW).await;
        }
        stage.until(|| (0..TENANTS).all(|it| stage.audit.owner(&name(it)).is_none())).await;
        let read = r#"{"requests":[{"type":"execute","stmt":{"sql":"SELECT roost_epoch()"}}]}"#;
        let ends = join_all((0..TENANTS).map(|it| stage.request(NODE, pipeline(it, read)))).await;
        let is_refused = |end: &_| format!("{end:?}").contains("its share of the bucket");
        assert!(!ends.iter().any(is_refused), "a tenant was refused its only wake");
    });
}

#[test]
fn first_commits_past_the_buckets_limit_are_refused_and_then_served() {
    play_seeds(1, 1, Config { bucket_writes_per_s: 10.0, ..config() }, async |stage| {
        let longest = stage.write_all(300, Manner::DOGGED).await;
        // Each needs a claim and a creation marker, and the log has its part.
        assert!((seconds(30)..seconds(150)).contains(&longest), "{longest:?}");
    });
}

#[test]
fn a_database_that_is_used_while_its_sleep_waits_for_a_write_stays_awake() {
    let config = Config { bucket_writes_per_s: 10.0, sleep_after: seconds(10), ..config() };
    play(1, config, async |stage| {
        let send = async |database, baton: &Value, sql: &str| {
            let execute = json!({ "type": "execute", "stmt": { "sql": sql } });
            let body = json!({ "baton": baton, "requests": [execute] }).to_string();
            let reply = stage.request(NODE, pipeline(database, body)).await.unwrap();
            let mut reply: Value = serde_json::from_slice(&reply).unwrap();
            assert_eq!(reply["results"][0]["type"], "ok", "{reply}");
            reply["baton"].take()
        };
        stage.write_all(30, Manner::DOGGED).await;
        let rest_and_return = async |database| {
            send(database, &Value::Null, "SELECT 1").await;
            stage.sim.sleep(seconds(10) + seconds(1) * database as u32 / 15).await;
            let baton = send(database, &Value::Null, "CREATE TEMP TABLE scratch(x)").await;
            stage.sim.sleep(seconds(2)).await;
            send(database, &baton, "SELECT * FROM scratch").await;
        };
        join_all((0..30).map(&rest_and_return)).await;
    });
}
