//! A database comes to the disk with its wake, and stays there for as long as it is worth its room.

use futures::future::join_all;
use roost_format::Format;
use roost_layout as layout;
use roost_node::{Config, Request};
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketRequest, Machine, Verb};
use serde_json::json;

use crate::stage::{
    ROUND_TRIP, ROW, Stage, config, pipeline, play, play_seeds, play_with_each_read, seconds,
};
use crate::upgrade::of_format_4;

const NODE: Machine = Machine(0);
const COLD_PAGES: &str = "roost_cold_pages_total";
const DISK_BYTES: &str = r#"roost_cache_bytes{cache="disk"}"#;
const TABLE: &str = "CREATE TABLE t AS WITH RECURSIVE c(i) AS (VALUES (1) UNION ALL \
                     SELECT i + 1 FROM c LIMIT 400) SELECT randomblob(4000) FROM c";
const SCAN: &str = "SELECT count(*) FROM t";

/// Memory holds less than two of the databases.
fn small() -> Config {
    Config { cache_bytes: 8 << 20, sleep_after: seconds(5), ..config() }
}

/// Each has one layer of 1.6 MB.
async fn put_to_sleep(stage: &Stage, databases: usize) {
    for database in 0..databases {
        stage.run(database, &[TABLE]).await;
    }
    join_all((0..databases).map(|database| stage.until_asleep(database))).await;
}

async fn restart(stage: &Stage) {
    stage.crash(NODE);
    stage.start(NODE);
    stage.sim.sleep(seconds(20)).await;
}

async fn layer_reads(stage: &Stage, work: impl Future<Output = ()>) -> usize {
    let requests = stage.bucket.requests_during(work).await;
    let of_a_layer = |key: &str| layout::selects(layout::LAYERS, key);
    let reads = || requests.iter().filter(|it| it.verb == Verb::Get && of_a_layer(&it.key));
    // A node's estimate of a round trip is now and then a little short, and it then hedges just before the reply.
    let is_a_copy = |it: &BucketRequest| {
        let just_before_its_reply = ROUND_TRIP * 9 / 10..ROUND_TRIP;
        let mut earlier = reads().filter(|other| other.key == it.key && other.range == it.range);
        earlier.any(|other| just_before_its_reply.contains(&it.sent.saturating_sub(other.sent)))
    };
    reads().filter(|it| !is_a_copy(it)).count()
}

#[test]
fn a_wake_reads_a_layer_once_and_no_later_request_waits_for_the_bucket() {
    play_with_each_read(1, Config { cache_bytes: 64 << 20, ..small() }, async |stage| {
        put_to_sleep(&stage, 1).await;
        stage.wipe(NODE);
        restart(&stage).await;
        assert_eq!(stage.metric(NODE, DISK_BYTES), 0.0);
        let wake_and_scan = async {
            stage.run(0, &["SELECT 1 FROM t LIMIT 1"]).await;
            assert!(stage.timed(stage.run(0, &[SCAN])).await.1 < stage.witness_wait() + ROUND_TRIP);
        };
        assert_eq!(layer_reads(&stage, wake_and_scan).await, 1);
        assert_eq!(stage.metric(NODE, COLD_PAGES), 0.0);
    });
}

#[test]
fn the_disk_keeps_what_a_sleep_wrote_for_the_next_wake_and_the_next_process() {
    play_with_each_read(1, small(), async |stage| {
        put_to_sleep(&stage, 1).await;
        for _ in 0..2 {
            assert_eq!(layer_reads(&stage, stage.run(0, &[SCAN])).await, 1, "only the head");
            assert_eq!(stage.metric(NODE, COLD_PAGES), 0.0);
            stage.until_asleep(0).await;
            stage.sim.sleep(seconds(10)).await;
            restart(&stage).await;
        }
    });
}

#[test]
fn with_its_map_in_the_record_a_layer_that_is_on_the_disk_costs_a_wake_no_read() {
    play(1, of_format_4(small()), async |stage| {
        put_to_sleep(&stage, 1).await;
        // Until the idempotency records beside its pages have expired.
        for _ in 0..180 {
            stage.run(0, &["CREATE TABLE passing(x)", "DROP TABLE passing"]).await;
            stage.sim.sleep(seconds(4)).await;
        }
        stage.until_asleep(0).await;
        assert_eq!(layer_reads(&stage, stage.run(0, &[SCAN])).await, 0);
    });
}

#[test]
fn a_disk_that_is_not_as_its_catalog_says_gives_no_wrong_page_and_is_used_again_at_once() {
    play(1, small(), async |stage| {
        stage.write(0, Effect::Blob { bytes: 1 << 20 }).await;
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        stage.sim.sleep(seconds(15)).await;
        stage.disk(NODE).shift();
        restart(&stage).await;
        assert!(stage.metric(NODE, DISK_BYTES) > 1e6);
        stage.read_back(1).await;
        assert!(stage.metric(NODE, COLD_PAGES) > 0.0);
        let blamed = "node: going on without the cache's disk: it returns damaged data";
        assert_eq!(stage.sim.times_reached(blamed), 0);
    });
}

#[test]
fn a_disk_that_holds_half_of_the_active_databases_keeps_to_that_half() {
    play(1, Config { disk_bytes: 7 << 20, ..small() }, async |stage| {
        put_to_sleep(&stage, 8).await;
        let scan_each = async || {
            let mut cold = Vec::new();
            for database in 0..8 {
                let before = stage.metric(NODE, COLD_PAGES);
                stage.run(database, &[SCAN]).await;
                cold.push(stage.metric(NODE, COLD_PAGES) > before);
            }
            cold
        };
        for _ in 0..10 {
            scan_each().await;
        }
        // Least recently used, every one would be gone by its turn.
        let cold = scan_each().await;
        assert!(cold.iter().filter(|&&is_cold| !is_cold).count() >= 3, "{cold:?}");
    });
}

#[test]
fn a_default_disk_grows_no_larger_than_what_it_leaves_free() {
    play(1, Config { disk_bytes: 1 << 20, disk_growth_bytes: 1 << 30, ..small() }, async |stage| {
        stage.disk(NODE).set_free_bytes(12 << 20);
        stage.sim.sleep(seconds(15)).await;
        put_to_sleep(&stage, 8).await;
        let held = stage.metric(NODE, DISK_BYTES);
        assert!((4e6..6.4e6).contains(&held), "{held}");
    });
}

fn scan(database: usize) -> Request {
    pipeline(
        database,
        json!({"requests": [{"type": "execute", "stmt": {"sql": SCAN}}]}).to_string(),
    )
}

/// See journal/bugs/unshared_resources.md.
#[test]
#[should_panic(expected = "its pages were evicted")]
fn a_tenant_that_needs_a_quarter_of_the_disk_keeps_it_beside_one_that_wants_it_all() {
    play(1, Config { disk_bytes: 7 << 20, ..small() }, async |stage| {
        put_to_sleep(&stage, 8).await;
        let mut cold_pages = 0.0;
        for _round in 0..3 {
            for database in (1..8).cycle().take(140) {
                let greedy = Request { tenant: "greedy".parse().unwrap(), ..scan(database) };
                stage.request(NODE, greedy).await.unwrap();
                stage.run(0, &["SELECT roost_epoch()"]).await;
            }
            let before = stage.metric(NODE, COLD_PAGES);
            stage.run(0, &[SCAN]).await;
            cold_pages = stage.metric(NODE, COLD_PAGES) - before;
        }
        assert_eq!(cold_pages, 0.0, "its pages were evicted");
    });
}

fn scan_side_by_side_with_few_reads(seeds: u64, disk_bytes: u64, config: Config) {
    const DATABASES: usize = 32;
    let config = Config { disk_bytes, bucket_reads_per_s: 10.0, ..config };
    play_seeds(seeds, 1, config, async |stage| {
        put_to_sleep(&stage, DATABASES).await;
        let keep_scanning = async |database| {
            for _ in 0..5 {
                stage.request(NODE, scan(database)).await.expect("a scan goes unanswered");
            }
        };
        join_all((0..DATABASES).map(&keep_scanning)).await;
    });
}

#[test]
fn scans_are_answered_though_the_bucket_allows_few_reads() {
    scan_side_by_side_with_few_reads(1, 100 << 20, small());
}

/// Only some seeds leave one unanswered. See journal/bugs/small_disk_leaves_unanswered.md.
#[test]
#[should_panic(expected = "a scan goes unanswered")]
fn so_are_they_with_a_disk_for_a_quarter_of_them() {
    scan_side_by_side_with_few_reads(8, 13 << 20, small());
}

#[test]
#[should_panic(expected = "a scan goes unanswered")]
fn and_in_format_4() {
    scan_side_by_side_with_few_reads(8, 13 << 20, of_format_4(small()));
}

/// A known issue: these are in no will. See journal/bugs/cold_start_late.md.
#[test]
#[should_panic(expected = "too late for P5")]
fn databases_that_have_just_woken_are_back_in_time_after_a_restart_with_empty_disks() {
    restart_just_after_many_wakes(config());
}

#[test]
#[should_panic(expected = "too late for P5")]
fn so_are_those_of_format_4() {
    restart_just_after_many_wakes(of_format_4(config()));
}

fn restart_just_after_many_wakes(config: Config) {
    const DATABASES: usize = 300;
    play_seeds(1, 1, config, async |stage| {
        for database in 0..DATABASES {
            stage.write(database, Effect::Blob { bytes: 100_000 }).await;
        }
        stage.until_asleep(DATABASES - 1).await;
        stage.write_all(DATABASES, Manner::DOGGED).await;
        stage.crash(NODE);
        stage.wipe(NODE);
        let bucket_reads_per_s = stage.config.bucket_reads_per_s / 200.0;
        stage.start_with(NODE, Config { bucket_reads_per_s, ..stage.config.clone() });
        let took = stage.write_all(DATABASES, Manner::DOGGED).await;
        assert!(took < seconds(20), "too late for P5: {took:?}");
    });
}

/// One in 200 of 60,000 databases, with that part of the bucket's reads and of its writes.
/// See journal/bugs/cold_start_late.md.
#[test]
fn databases_with_layers_are_back_in_time_after_a_restart_with_empty_disks() {
    const DATABASES: usize = 300;
    let whole = Config { format: Format::V5, ..config() };
    let (bucket_reads_per_s, bucket_writes_per_s) =
        (whole.bucket_reads_per_s / 200.0, whole.bucket_writes_per_s / 200.0);
    play_seeds(1, 1, Config { bucket_reads_per_s, bucket_writes_per_s, ..whole }, async |stage| {
        for database in 0..DATABASES {
            stage.write(database, Effect::Blob { bytes: 100_000 }).await;
        }
        stage.until_asleep(DATABASES - 1).await;
        stage.write_all(DATABASES, Manner::DOGGED).await;
        stage.keep_writing(DATABASES, seconds(30), Manner::DOGGED).await;
        stage.crash(NODE);
        stage.wipe(NODE);
        stage.start(NODE);
        let took = stage.write_all(DATABASES, Manner::DOGGED).await;
        assert!(took < seconds(20), "too late for P5: {took:?}");
    });
}
