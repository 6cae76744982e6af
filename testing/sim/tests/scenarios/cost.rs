//! What operations cost in bucket requests and round trips. Time here is simulated, so it is exact.

use std::time::Duration;

use futures::future::{join, join_all, join3};
use roost_format::Ring;
use roost_layout as layout;
use roost_node::Config;
use roost_protocol::log::RING;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketRequest, Climate, Machine, Verb};

use crate::stage::{ROUND_TRIP, ROW, config, name, play, play_with_each_read, seconds, sleepy};

/// What is not a round trip: the wait for the next segment, and transfers.
const SLACK: Duration = Duration::from_millis(60);

fn count(requests: &[BucketRequest], verb: Verb, prefix: &str) -> usize {
    requests
        .iter()
        .filter(|request| request.verb == verb && layout::selects(prefix, &request.key))
        .count()
}

#[test]
fn a_wake_and_its_first_commit_take_three_round_trips_at_any_size() {
    play(3, sleepy(), async |stage| {
        stage.write(1, Effect::Blob { bytes: 4 << 20 }).await;
        for database in [0, 1] {
            // A wake teaches the record which pages the next will want.
            for _ in 0..2 {
                stage.write(database, ROW).await;
                stage.until_asleep(database).await;
            }
            let ((), took) = stage.timed(stage.write(database, ROW)).await;
            assert!(took < ROUND_TRIP * 3 + SLACK, "e{database} took {took:?}");
        }
        assert!(!stage.audit.record(&name(1)).unwrap().layers.is_empty());
    });
}

#[test]
fn a_small_database_wakes_and_sleeps_with_one_read_and_two_writes() {
    play(3, sleepy(), async |stage| {
        let wake_and_sleep = async || {
            stage.write(0, ROW).await;
            stage.until_asleep(0).await;
        };
        wake_and_sleep().await;
        let requests = stage.bucket.requests_during(wake_and_sleep()).await;
        assert_eq!(count(&requests, Verb::Get, layout::RECORDS), 1);
        assert_eq!(count(&requests, Verb::Put, layout::RECORDS), 2);
        // The scrubber lists the whole fleet's layers at its own pace.
        let is_scrubbers =
            |it: &&BucketRequest| it.verb == Verb::List && it.key.ends_with("layers/");
        let mut others = requests.iter().filter(|it| !is_scrubbers(it));
        assert!(others.all(|request| !layout::selects(layout::LAYERS, &request.key)));
        // These writes create their tables if need be, as a new database's would.
        assert_eq!(count(&requests, Verb::Get, layout::MARKERS), 1);
        assert_eq!(count(&requests, Verb::Put, layout::MARKERS), 0);
        let database = name(0);
        let read = async { _ = stage.clients.read(&database, false, Manner::DOGGED).await };
        let requests = stage.bucket.requests_during(read).await;
        assert!(requests.iter().all(|request| !layout::selects(layout::MARKERS, &request.key)));
    });
}

#[test]
fn a_creation_costs_one_write_more_than_a_wake_and_no_more_time() {
    play(3, sleepy(), async |stage| {
        let create_and_sleep = async {
            let ((), took) = stage.timed(stage.write(0, ROW)).await;
            assert!(took < ROUND_TRIP * 3 + SLACK, "{took:?}");
            stage.until_asleep(0).await;
        };
        let requests = stage.bucket.requests_during(create_and_sleep).await;
        assert_eq!(count(&requests, Verb::Put, layout::RECORDS), 2);
        assert_eq!(count(&requests, Verb::Put, layout::MARKERS), 1);
    });
}

#[test]
fn a_wake_reads_its_record_twice_at_once_where_delays_vary() {
    play(1, sleepy(), async |stage| {
        stage.bucket.set_climate(Climate { spread: 3.0, ..Climate::steady(ROUND_TRIP) });
        let wake_all = async || {
            for database in 0..20 {
                stage.write(database, ROW).await;
            }
            stage.until_asleep(19).await;
        };
        wake_all().await;
        let requests = stage.bucket.requests_during(wake_all()).await;
        assert!(count(&requests, Verb::Get, layout::RECORDS) >= 2 * 20);
    });
}

#[test]
fn a_database_that_lacks_its_marker_is_not_created_anew() {
    play(1, sleepy(), async |stage| {
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        stage.bucket.tamper(&stage.bucket.keys(layout::MARKERS)[0], |_| None);
        // The marker's absence is then known before the record has come.
        stage.bucket.set_climate(Climate { bytes_per_s: 1e4, ..Climate::steady(ROUND_TRIP) });
        stage.write(0, ROW).await;
        stage.read_back(1).await;
    });
}

#[test]
fn a_warm_read_waits_for_one_round_trip_and_a_quick_one_for_none() {
    play_with_each_read(3, config(), async |stage| {
        stage.write(0, ROW).await;
        let read = async |strict| {
            let manner = Manner { strict, ..Manner::DOGGED };
            stage.timed(stage.clients.read(&name(0), false, manner)).await.1
        };
        let (least, took) = (stage.witness_wait(), read(false).await);
        assert!((least..least + ROUND_TRIP / 10).contains(&took), "{took:?}");
        assert!((ROUND_TRIP..ROUND_TRIP + SLACK).contains(&read(true).await));
    });
}

#[test]
fn an_idle_fleets_traffic_does_not_depend_on_its_databases() {
    play(3, Config { sleep_after: seconds(400), ..config() }, async |stage| {
        // Long enough to even out the rounds that are drawn at random, and those that are minutes apart.
        let idle = async || {
            stage.sim.sleep(seconds(15)).await;
            let requests = stage.bucket.requests_during(stage.sim.sleep(seconds(240))).await;
            // The scrubber's listing is of no database, and is made with none too.
            let is_of = |kind, key: &str| {
                layout::selects(kind, key) && key != layout::prefix_of(layout::LAYERS)
            };
            for kind in [layout::MARKERS, layout::RECORDS, layout::LAYERS] {
                assert!(requests.iter().all(|request| !is_of(kind, &request.key)));
            }
            requests.len()
        };
        let with_none = idle().await;
        stage.write_all(300, Manner::DOGGED).await;
        let awake = idle().await;
        for database in 0..300 {
            stage.until_asleep(database).await;
        }
        let asleep = idle().await;
        assert!(awake.max(asleep) < with_none * 21 / 20, "{with_none}, {awake}, {asleep}");
    });
}

#[test]
fn the_scrubber_makes_as_many_requests_for_many_databases_with_layers_as_for_none() {
    play(1, sleepy(), async |stage| {
        let scrubbing = async || {
            stage.sim.sleep(seconds(400)).await;
            let requests = stage.bucket.requests_during(stage.sim.sleep(seconds(600))).await;
            let of = |kind| requests.iter().filter(|it| layout::selects(kind, &it.key)).count();
            of(layout::LAYERS) + of(layout::RECORDS)
        };
        let with_none = scrubbing().await;
        join_all((0..40).map(|it| stage.write(it, Effect::Blob { bytes: 200_000 }))).await;
        let with_many = scrubbing().await;
        assert!(with_many <= with_none + 1, "{with_none}, {with_many}");
    });
}

#[test]
fn a_commit_of_ten_megabytes_delays_no_other_database() {
    play(1, config(), async |stage| {
        stage.write_all(11, Manner::DOGGED).await;
        let large = stage.write(10, Effect::Blob { bytes: 5 << 20 });
        let ((), longest) = join(large, stage.keep_writing(10, seconds(5), Manner::DOGGED)).await;
        assert!(longest < ROUND_TRIP + SLACK, "{longest:?}");
    });
}

#[test]
fn one_database_takes_eight_hundred_commits_a_second() {
    play(2, config(), async |stage| {
        stage.write(0, ROW).await;
        let commit = async |number: u32| {
            stage.sim.sleep(seconds(1) * number / 800).await;
            stage.timed(stage.write(0, ROW)).await.1
        };
        let mut waits = Vec::new();
        let commits = async { waits = join_all((0..2400).map(&commit)).await };
        let requests = stage.bucket.requests_during(commits).await;
        assert!(waits.iter().all(|&wait| wait < ROUND_TRIP + SLACK), "{:?}", waits.iter().max());
        assert!(count(&requests, Verb::Put, "") < 200);
        stage.read_back(1).await;
    });
}

#[test]
fn a_database_that_cannot_sleep_for_an_open_transaction_is_still_checkpointed() {
    let config = Config { cache_bytes: 1 << 20, sleep_after: ROUND_TRIP, ..config() };
    play(1, config, async |stage| {
        stage.write(0, ROW).await;
        // Between two rounds, so that the transaction opens before the debt has been counted.
        stage.sim.sleep(ROUND_TRIP).await;
        let debt = stage.write(0, Effect::Blob { bytes: 2 << 20 });
        let left_open = async {
            stage.sim.sleep(Duration::from_millis(1)).await;
            let manner = Manner::once_via(Machine(0));
            stage.clients.transact(&name(0), ROW, seconds(20), manner).await.unwrap();
        };
        let other = async {
            stage.sim.sleep(seconds(5)).await;
            stage.clients.write(&name(1), ROW, Manner::once_via(Machine(0))).await.unwrap();
        };
        join3(debt, left_open, other).await;
    });
}

#[test]
fn nothing_piles_up_on_a_budget_that_the_log_alone_uses_up() {
    play(1, Config { bucket_writes_per_s: 3.0, ring: Ring::of(39), ..config() }, async |stage| {
        stage.keep_writing(1, seconds(200), Manner::DOGGED).await;
        let [segments, packs] =
            [layout::LOG, layout::PACKS].map(|prefix| stage.bucket.used_cells(prefix).len());
        assert!(segments < 40 && packs <= 12, "{segments} segments and {packs} packs");
        assert!(stage.times(Moment::CellReused) > 100);
    });
}

#[test]
fn a_busy_log_stays_within_its_ring_and_deletes_no_segment() {
    play(1, config(), async |stage| {
        let busy = async { _ = stage.keep_writing(1, seconds(300), Manner::DOGGED).await };
        let requests = stage.bucket.requests_during(busy).await;
        assert!(count(&requests, Verb::Put, layout::LOG) > 2 * RING.cells() as usize);
        assert_eq!(count(&requests, Verb::Delete, layout::LOG), 0);
        assert_eq!(stage.bucket.keys(layout::LOG).len(), RING.cells() as usize);
    });
}

#[test]
fn a_scan_with_no_disk_and_a_tiny_cache_fetches_each_chunk_about_once() {
    play(1, Config { cache_bytes: 1 << 20, disk_bytes: 0, ..sleepy() }, async |stage| {
        stage.write(0, Effect::Blob { bytes: 2 << 20 }).await;
        stage.until_asleep(0).await;
        let scan = async {
            stage.clients.read(&name(0), true, Manner::once_via(Machine(0))).await.unwrap()
        };
        let requests = stage.bucket.requests_during(scan).await;
        // A thousand pages are seventeen chunks.
        let reads = count(&requests, Verb::Get, layout::LAYERS);
        assert!(reads <= 1 + 17, "{reads}");
    });
}
