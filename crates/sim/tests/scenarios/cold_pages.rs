//! A database comes to the disk with its wake, and stays there for as long as it is worth its room.

use futures::future::join_all;
use roost_layout as layout;
use roost_node::Config;
use roost_sim::clients::Effect;
use roost_sim::world::{Machine, Verb};

use crate::stage::{ROUND_TRIP, ROW, Stage, config, play, seconds, with_quick_reads};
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
    requests.iter().filter(|it| it.verb == Verb::Get && of_a_layer(&it.key)).count()
}

#[test]
fn a_wake_reads_a_layer_once_and_no_later_request_waits_for_the_bucket() {
    play(1, with_quick_reads(Config { cache_bytes: 64 << 20, ..small() }), async |stage| {
        put_to_sleep(&stage, 1).await;
        stage.wipe(NODE);
        restart(&stage).await;
        assert_eq!(stage.metric(NODE, DISK_BYTES), 0.0);
        let wake_and_scan = async {
            stage.run(0, &["SELECT 1 FROM t LIMIT 1"]).await;
            assert!(stage.timed(stage.run(0, &[SCAN])).await.1 < ROUND_TRIP);
        };
        assert_eq!(layer_reads(&stage, wake_and_scan).await, 1);
        assert_eq!(stage.metric(NODE, COLD_PAGES), 0.0);
    });
}

#[test]
fn the_disk_keeps_what_a_sleep_wrote_for_the_next_wake_and_the_next_process() {
    play(1, with_quick_reads(small()), async |stage| {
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
