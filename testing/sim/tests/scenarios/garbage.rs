//! Objects that no record names. Each way of leaving one is played, and then it must go.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use roost_format::{Epoch, LayerId, PAGE_BYTES, keys};
use roost_layout as layout;
use roost_node::{Account, Config};
use roost_sim::check::Moment;
use roost_sim::clients::Effect;
use roost_sim::world::{BucketFault, Requests};

use crate::damage::replace_the_node;
use crate::stage::{
    ROW, Stage, config, forgetful, name, pipeline, play, play_seeds, seconds, sleepy,
    with_and_without_history,
};

const SMALL: Effect = Effect::Blob { bytes: 300_000 };
/// Its layer absorbs that of the small one.
const LARGE: Effect = Effect::Blob { bytes: 1_000_000 };

fn has_orphans(stage: &Stage) -> bool {
    let named = stage.audit.record(&name(0)).unwrap().layers;
    stage.bucket.keys(&keys::layers(&name(0))).len()
        > named.iter().flat_map(|it| it.parts()).count()
}

/// With `in_use` a successor holds the database all along, and otherwise nobody asks for it.
async fn expect_orphans_to_go(stage: &Stage, in_use: bool) {
    expect_orphans_to_go_after(stage, Duration::ZERO, in_use).await;
}

async fn expect_orphans_to_go_after(stage: &Stage, kept_for: Duration, in_use: bool) {
    assert!(has_orphans(stage));
    let began = stage.sim.now();
    while has_orphans(stage) {
        assert!(stage.sim.now() - began < seconds(60) + kept_for);
        if in_use {
            stage.write(0, ROW).await;
        }
        stage.sim.sleep(seconds(1)).await;
    }
    stage.read_back(1).await;
}

#[test]
fn a_layer_goes_whose_writer_died_before_naming_it() {
    for in_use in [true, false] {
        play(3, sleepy(), move |stage| async move {
            stage.write(0, SMALL).await;
            stage.crash(stage.audit.next(Moment::LayerWritten).await);
            expect_orphans_to_go(&stage, in_use).await;
        });
    }
}

/// The scrubber looks at three databases in a minute, so it cannot stand in for the sweep here.
#[test]
fn the_sweep_finds_the_orphans_of_more_databases_than_the_scrubber_could() {
    const DATABASES: usize = 8;
    play(1, sleepy(), async |stage| {
        join_all((0..DATABASES).map(|database| stage.write(database, SMALL))).await;
        let no_swaps =
            stage.bucket.inject(None, BucketFault::Hang(Requests::Under(layout::RECORDS)));
        let layers = |database| stage.bucket.keys(&keys::layers(&name(database)));
        stage.until(|| (0..DATABASES).all(|database| !layers(database).is_empty())).await;
        let orphans = stage.bucket.keys(layout::LAYERS);
        replace_the_node(&stage, || drop(no_swaps)).await;
        let are_gone = || stage.bucket.keys(layout::LAYERS).iter().all(|it| !orphans.contains(it));
        assert!(stage.sim.eventually(seconds(60), are_gone).await);
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn a_layer_goes_whose_owner_died_between_its_release_and_the_deletion() {
    for in_use in [true, false] {
        for config in with_and_without_history(sleepy()) {
            play(3, config, move |stage| async move {
                stage.write(0, SMALL).await;
                stage.until_asleep(0).await;
                stage.write(0, LARGE).await;
                stage.crash(stage.audit.next(Moment::LayersMerged).await);
                expect_orphans_to_go_after(&stage, stage.history_lasts(), in_use).await;
            });
        }
    }
}

#[test]
fn a_layer_goes_that_a_frozen_owner_writes_long_after_its_last_sweep() {
    play(3, sleepy(), async |stage| {
        stage.write(0, SMALL).await;
        let owner = stage.owner(0);
        let held = stage.bucket.inject(Some(owner), BucketFault::StallUnder(layout::LAYERS));
        // The owner must not have time to give up its term, which would end its attempts at the layer.
        stage
            .until(|| stage.sim.times_reached("node: a request to the bucket is overdue") > 0)
            .await;
        let cut_off = stage.bucket.inject(Some(owner), BucketFault::Stall);
        stage.sim.sleep(seconds(500)).await;
        assert_eq!(stage.bucket.keys(layout::MEMBERS).len(), 2);
        drop((held, cut_off));
        stage.until(|| has_orphans(&stage)).await;
        expect_orphans_to_go(&stage, false).await;
    });
}

#[test]
fn a_layer_goes_that_a_late_copy_has_brought_back() {
    for config in with_and_without_history(sleepy()) {
        play(1, config, async |stage| {
            let late = stage.bucket.inject(None, BucketFault::LateWrites(layout::LAYERS));
            for _ in 0..8 {
                stage.write(0, SMALL).await;
                stage.until_asleep(0).await;
            }
            drop(late);
            stage.sim.sleep(seconds(400)).await;
            stage.outlast_history().await;
            assert!(!has_orphans(&stage));
            stage.read_back(1).await;
        });
    }
}

#[test]
fn a_search_spares_a_dropped_layer_that_an_old_snapshot_may_read() {
    for config in with_and_without_history(Config { cache_bytes: 8 << 20, ..config() }) {
        play(2, config, async |stage| {
            stage.write(0, SMALL).await;
            stage.audit.next(Moment::Checkpointed).await;
            let (layer, owner) = (stage.bucket.keys(layout::LAYERS).remove(0), stage.owner(0));
            stage.crash(owner);
            stage.write(0, ROW).await;
            stage.sim.sleep(seconds(15)).await;
            let body =
                r#"{"requests":[{"type":"sequence","sql":"BEGIN; SELECT * FROM sqlite_schema"}]}"#;
            stage.request(stage.running()[0], pipeline(0, body)).await.unwrap();

            stage.write(0, LARGE).await;
            stage.audit.next(Moment::LayersMerged).await;
            stage.audit.next(Moment::Swept).await;
            assert!(stage.bucket.keys(layout::LAYERS).contains(&layer));
            stage.outlast_history().await;
            stage.until(|| !has_orphans(&stage)).await;
        });
    }
}

/// The scrubber goes round a bucket of a few databases and terms several times in this.
const ROUNDS: Duration = Duration::from_secs(600);

fn copies(stage: &Stage, prefixes: &[&str]) -> Vec<(String, Vec<u8>)> {
    let keys = prefixes.iter().flat_map(|prefix| stage.bucket.used_cells(prefix));
    keys.map(|key| (key.clone(), stage.bucket.bytes(&key))).collect()
}

#[test]
fn the_scrubber_finds_a_late_layer_that_nothing_leads_to() {
    let wakeful = Config { sleep_after: Duration::MAX, ..config() };
    for config in [sleepy(), wakeful].into_iter().flat_map(with_and_without_history) {
        play(2, config, async |stage| {
            stage.write(0, SMALL).await;
            stage.export(0).await.unwrap();
            let (key, bytes) = copies(&stage, &[layout::LAYERS]).remove(0);
            stage.write(0, LARGE).await;
            stage.export(0).await.unwrap();
            stage.sim.sleep(ROUNDS).await;
            // The history of a database that never sleeps expires with its next checkpoint.
            if stage.audit.record(&name(0)).unwrap().names_key(&key) {
                assert_eq!(stage.config.sleep_after, Duration::MAX);
                stage.write(0, ROW).await;
                stage.export(0).await.unwrap();
                stage.sim.sleep(ROUNDS).await;
            }
            assert!(!has_orphans(&stage));
            stage.bucket.land_late(&key, bytes);
            assert!(has_orphans(&stage));
            assert!(stage.sim.eventually(ROUNDS, || !has_orphans(&stage)).await);
            stage.read_back(1).await;
        });
    }
}

#[test]
fn whatever_a_swept_term_wrote_goes_again_however_late_it_lands() {
    for kind in [layout::LOG, layout::PACKS, layout::OVERFLOW] {
        play(1, config(), move |stage| async move {
            stage.write(0, LARGE).await;
            stage.sim.sleep(seconds(5)).await;
            let (key, bytes) = copies(&stage, &[kind]).remove(0);
            stage.crash(stage.running()[0]);
            stage.grow(1).await;
            stage.sim.sleep(ROUNDS).await;
            // As when the last of the deferred searches has been made.
            stage.bucket.tamper(&stage.bucket.keys(layout::SEARCHES)[0], |_| None);
            assert!(stage.bucket.keys(&key).is_empty());
            stage.bucket.land_late(&key, bytes);
            assert!(stage.sim.eventually(ROUNDS, || stage.bucket.keys(&key).is_empty()).await);
            stage.read_back(1).await;
        });
    }
}

#[test]
fn the_scrubber_changes_nothing_beside_a_record_that_is_removed_damaged_or_set_back() {
    for case in 0..3 {
        play(1, sleepy(), move |stage| async move {
            let key = keys::database(&name(0));
            let mut versions = Vec::new();
            for effect in [SMALL, LARGE, ROW] {
                stage.write(0, effect).await;
                stage.until_asleep(0).await;
                versions.push((stage.bucket.bytes(&key), copies(&stage, &[layout::LAYERS])));
            }
            stage.sim.sleep(seconds(10)).await;
            // An orphan by the older record too, which would have that swapped for one of a later epoch.
            let (older, layers) = versions.remove(0);
            let stray = keys::layer(&name(0), LayerId { epoch: Epoch(1), number: 99 });
            stage.bucket.land_late(&stray, layers[0].1.clone());
            stage.bucket.tamper(&key, |_| [None, Some(vec![1]), Some(older)][case].clone());
            let before = copies(&stage, &[layout::RECORDS, layout::LAYERS]);
            stage.sim.sleep(ROUNDS).await;
            assert!(copies(&stage, &[layout::RECORDS, layout::LAYERS]) == before);
        });
    }
}

#[test]
fn deferred_searches_take_no_layers_from_beside_a_record_that_is_set_back() {
    play(1, sleepy(), async |stage| {
        let key = keys::database(&name(0));
        stage.write(0, SMALL).await;
        stage.until_asleep(0).await;
        let (older, (_, layer)) =
            (stage.bucket.bytes(&key), copies(&stage, &[layout::LAYERS]).remove(0));
        stage.run(1, &["CREATE TABLE t AS SELECT randomblob(1000000)"]).await;
        let file = stage.export(1).await.unwrap();
        stage.import(Account::own(&name(0)), "k", &file).await.unwrap();
        stage.until_asleep(1).await;
        stage.sim.sleep(seconds(10)).await;
        let stray = keys::layer(&name(0), LayerId { epoch: Epoch(1), number: 99 });
        stage.bucket.land_late(&stray, layer);
        stage.bucket.tamper(&key, |_| Some(older));
        let before = copies(&stage, &[layout::LAYERS]);
        stage.sim.sleep(ROUNDS * 3).await;
        assert!(
            copies(&stage, &[layout::LAYERS]) == before,
            "{:?}",
            stage.bucket.keys(layout::LAYERS)
        );
    });
}

fn filling(kept_bytes: usize, gone_bytes: usize) -> [String; 2] {
    [("kept", kept_bytes), ("gone", gone_bytes)]
        .map(|(table, bytes)| format!("CREATE TABLE {table} AS SELECT randomblob({bytes}) AS x"))
}

/// The `shrinking` changes too few pages to need a layer.
async fn expect_at_most(stage: &Stage, shrinking: &[&str], bytes: usize) {
    stage.until_asleep(0).await;
    stage.run(0, shrinking).await;
    stage.until_asleep(0).await;
    assert!(stage.audit.record(&name(0)).unwrap().page_count as usize * PAGE_BYTES <= bytes);
    stage.sim.sleep(seconds(30) + stage.history_lasts()).await;
    let layers = stage.bucket.keys(layout::LAYERS).into_iter();
    let stored_bytes: usize = layers.map(|key| stage.bucket.bytes(&key).len()).sum();
    assert!(stored_bytes <= bytes, "{stored_bytes}");
    stage.run(0, &["SELECT hex(substr(x, -1)) FROM kept"]).await;
}

#[test]
fn the_pages_that_a_database_gives_back_leave_the_bucket() {
    for config in with_and_without_history(sleepy()) {
        play_seeds(1, 1, config, async |stage| {
            let [kept, gone] = filling(100_000, 2_000_000);
            stage.run(0, &[&kept, &gone]).await;
            expect_at_most(&stage, &["DROP TABLE gone", "VACUUM"], 500_000).await;
        });
    }
}

async fn expect_at_most_after_a_death(stage: &Stage, bytes: usize) {
    stage.crash(stage.owner(0));
    stage.until_asleep(0).await;
    stage.sim.sleep(seconds(900)).await;
    stage.outlast_history().await;
    let layers = stage.bucket.keys(layout::LAYERS).into_iter();
    let stored_bytes: usize = layers.map(|key| stage.bucket.bytes(&key).len()).sum();
    assert!(stored_bytes <= bytes, "the pages stay: {stored_bytes}");
}

#[test]
fn so_do_those_whose_owner_dies_first() {
    for config in with_and_without_history(sleepy()) {
        play_seeds(1, 2, config, async |stage| {
            let [kept, gone] = filling(100_000, 2_000_000);
            stage.run(0, &[&kept, &gone]).await;
            stage.until_asleep(0).await;
            stage.run(0, &["DROP TABLE gone", "VACUUM"]).await;
            expect_at_most_after_a_death(&stage, 500_000).await;
        });
    }
}

/// Only an imported file can shrink without having all its pages written again.
fn file_that_can_shrink(kept_bytes: usize, gone_bytes: usize) -> Bytes {
    let mut stock = rusqlite::Connection::open_in_memory().unwrap();
    let [kept, gone] = filling(kept_bytes, gone_bytes);
    stock.execute_batch(&format!("PRAGMA auto_vacuum = FULL; {kept}; {gone}")).unwrap();
    stock.serialize(rusqlite::MAIN_DB).unwrap().to_vec().into()
}

fn shrink_an_import(slice_bytes: usize, kept_bytes: usize, gone_bytes: usize) {
    for config in with_and_without_history(Config { slice_bytes, ..sleepy() }) {
        play_seeds(1, 1, config, move |stage| async move {
            let file = file_that_can_shrink(kept_bytes, gone_bytes);
            stage.import(Account::own(&name(0)), "k", &file).await.unwrap();
            expect_at_most(&stage, &["DROP TABLE gone"], kept_bytes + 400_000).await;
        });
    }
}

#[test]
fn so_do_those_in_a_slice_of_an_import() {
    shrink_an_import(2 << 20, 100_000, 5_000_000);
}

#[test]
fn so_do_those_beside_more_pages_than_a_release_may_merge() {
    shrink_an_import(32 << 20, 9_000_000, 12_000_000);
}

/// See journal/bugs/returned_pages_stay.md.
#[test]
#[should_panic(expected = "the pages stay")]
fn so_do_those_whose_owner_dies_after_it_has_given_back_only_half() {
    play_seeds(1, 2, forgetful(sleepy()), async |stage| {
        let file = file_that_can_shrink(2_000_000, 2_500_000);
        stage.import(Account::own(&name(0)), "k", &file).await.unwrap();
        stage.run(0, &["DROP TABLE gone"]).await;
        expect_at_most_after_a_death(&stage, 2_400_000).await;
    });
}

/// See journal/bugs/garbage_outlasts_its_times.md.
#[test]
#[should_panic(expected = "the late layer stays")]
fn a_layer_that_lands_after_all_searches_goes_in_six_minutes_among_many_databases() {
    const DATABASES: usize = 60;
    play_seeds(1, 1, forgetful(sleepy()), async |stage| {
        join_all((0..DATABASES).map(|database| stage.write(database, SMALL))).await;
        stage.sim.sleep(ROUNDS).await;
        let late = copies(&stage, &[layout::LAYERS]);
        join_all((0..DATABASES).map(|database| stage.write(database, Effect::Shrink))).await;
        stage.sim.sleep(ROUNDS).await;
        let are_gone = || late.iter().all(|(key, _)| stage.bucket.keys(key).is_empty());
        assert!(are_gone());
        late.iter().for_each(|(key, bytes)| stage.bucket.land_late(key, bytes.clone()));
        assert!(stage.sim.eventually(seconds(360), are_gone).await, "the late layer stays");
    });
}
