//! Objects that are damaged or missing. Each stops only what depends on it, and the error names it.

use std::ops::Range;

use futures::future::join;
use roost_format::bundle::{self, Index, Label};
use roost_format::{Cell, DatabaseName, Format, Slot, keys};
use roost_layout as layout;
use roost_node::{Config, Failure, Inspector};
use roost_protocol::log::RING;
use roost_protocol::packs::PackLimits;
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Cut, Machine, Requests, Verb};

use crate::stage::{
    ROW, Stage, config, name, pipeline, play, seconds, sleepy, with_and_without_history,
};

pub type Harm = fn(Vec<u8>) -> Option<Vec<u8>>;

pub const FLIP_FIRST: Harm = |bytes| Some(layout::flip_head(bytes));
const FLIP_MIDDLE: Harm = |bytes| Some(layout::flip(bytes.clone(), bytes.len() / 2));
pub const FLIP_LABEL_AND_INDEX: Harm = |bytes| Some(layout::flip_label_and_index(bytes));
const TRUNCATE: Harm = |bytes| Some(bytes[..bytes.len() / 2].to_vec());
pub const REMOVE: Harm = |_| None;

pub fn flip_commit_of(database: &DatabaseName, bytes: Vec<u8>) -> Option<Vec<u8>> {
    Some(layout::flip_commit_of(database, bytes))
}

/// The prefix of the log that this cell is of.
pub fn log_of(cell: &str) -> String {
    keys::log(layout::term_of(cell).unwrap())
}

/// Reads every page of the first database, which must fail and name `object`.
pub async fn expect_damage(stage: &Stage, object: &str) {
    let body = r#"{"requests":[{"type":"execute","stmt":{"sql":"PRAGMA integrity_check"}}]}"#;
    match stage.request(stage.running()[0], pipeline(0, body)).await {
        Err(Unanswered::Failed(Failure::Damaged(why))) => {
            assert!(layout::is_named_in(object, &why), "{why}")
        }
        other => panic!("{object}: {other:?}"),
    }
}

/// The first database stays stopped, through sweeps and sleeps, and the second carries on.
async fn expect_only_the_first_to_stop(stage: &Stage, object: &str) {
    for _ in 0..2 {
        expect_damage(stage, object).await;
        stage.write(1, ROW).await;
        stage.clients.read_back(&name(1)).await;
        stage.sim.sleep(seconds(100)).await;
    }
}

pub async fn replace_the_node(stage: &Stage, meanwhile: impl FnOnce()) {
    stage.crash(stage.owner(0));
    stage.sim.sleep(seconds(1)).await;
    meanwhile();
    stage.grow(1).await;
}

#[test]
fn a_damaged_or_missing_record_stops_only_its_database() {
    for harm in [FLIP_FIRST, FLIP_MIDDLE, TRUNCATE, REMOVE] {
        play(2, sleepy(), move |stage| async move {
            stage.write_all(2, Manner::DOGGED).await;
            stage.until_asleep(0).await;
            stage.bucket.tamper(&keys::database(&name(0)), harm);
            expect_only_the_first_to_stop(&stage, &keys::database(&name(0))).await;
        });
    }
}

#[test]
fn a_record_is_missed_though_its_creator_died_before_any_checkpoint() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let record = keys::database(&name(0));
        replace_the_node(&stage, || stage.bucket.tamper(&record, REMOVE)).await;
        expect_only_the_first_to_stop(&stage, &record).await;
    });
}

#[test]
fn a_birth_mark_that_its_creator_never_wrote_is_written_by_the_successor_or_the_sweep() {
    for has_successor in [true, false] {
        play(1, config(), move |stage| async move {
            let creator = stage.running()[0];
            let hold_the_mark = async {
                stage.audit.next(Moment::Claimed).await;
                stage.bucket.inject(Some(creator), BucketFault::StallUnder(layout::MARKERS))
            };
            let (database, once) = (name(0), Manner::once_via(creator));
            let write = stage.sim.within(seconds(1), stage.clients.write(&database, ROW, once));
            let (_held, acknowledged) = join(hold_the_mark, write).await;
            assert!(acknowledged.is_none(), "a commit was acknowledged before the marker landed");
            replace_the_node(&stage, || assert!(stage.bucket.keys(layout::MARKERS).is_empty()))
                .await;
            if has_successor {
                stage.write(0, ROW).await;
            }
            stage.until_asleep(0).await;
            stage.bucket.tamper(&keys::database(&name(0)), REMOVE);
            expect_damage(&stage, &keys::database(&name(0))).await;
        });
    }
}

#[test]
fn an_owner_writes_again_a_record_that_was_removed_or_set_back() {
    for is_removed in [true, false] {
        play(1, Config { sleep_after: seconds(5), ..config() }, move |stage| async move {
            let record = keys::database(&name(0));
            stage.write(0, ROW).await;
            stage.until_asleep(0).await;
            let older = stage.bucket.bytes(&record);
            stage.write(0, ROW).await;
            stage.bucket.tamper(&record, |_| (!is_removed).then_some(older));
            stage.until_asleep(0).await;
            stage.read_back(1).await;
            assert_eq!(stage.times(Moment::SealBegun), 0);
        });
    }
}

#[test]
fn an_older_record_whose_layer_has_been_merged_away_stops_only_its_database() {
    for config in with_and_without_history(sleepy()) {
        play(1, config, async |stage| {
            let record = keys::database(&name(0));
            stage.write(0, Effect::Blob { bytes: 500_000 }).await;
            stage.until_asleep(0).await;
            let (older, layer) =
                (stage.bucket.bytes(&record), stage.bucket.keys(layout::LAYERS).remove(0));
            stage.write(0, Effect::Blob { bytes: 2_000_000 }).await;
            stage.outlast_history().await;
            stage.until(|| !stage.bucket.keys(layout::LAYERS).contains(&layer)).await;
            stage.until_asleep(0).await;
            stage.bucket.tamper(&record, |_| Some(older));
            expect_only_the_first_to_stop(&stage, &record).await;
            stage.crash(Machine(0));
            stage.grow(1).await;
            // With no catalogue, only the node that wrote the later record knows which object is at fault.
            let blamed = if stage.config.format >= Format::V5 { &record } else { &layer };
            expect_only_the_first_to_stop(&stage, blamed).await;
        });
    }
}

#[test]
fn a_damaged_or_missing_layer_stops_only_its_database() {
    for harm in [FLIP_FIRST, FLIP_MIDDLE, TRUNCATE, REMOVE] {
        play(2, sleepy(), move |stage| async move {
            stage.write(0, Effect::Blob { bytes: 500_000 }).await;
            stage.until_asleep(0).await;
            let layer = stage.bucket.keys(layout::LAYERS).remove(0);
            stage.bucket.tamper(&layer, harm);
            // Its last owner's disk has an intact copy of the pages.
            for machine in stage.running() {
                stage.crash(machine);
                stage.wipe(machine);
            }
            stage.grow(2).await;
            expect_only_the_first_to_stop(&stage, &layer).await;
        });
    }
}

#[test]
fn a_damaged_commit_in_a_pack_stops_only_its_database() {
    play(1, config(), async |stage| {
        stage.write_all(2, Manner::DOGGED).await;
        stage.sim.sleep(seconds(15)).await;
        let pack = stage.bucket.keys(layout::PACKS).remove(0);
        replace_the_node(&stage, || stage.bucket.tamper(&pack, |b| flip_commit_of(&name(0), b)))
            .await;
        expect_only_the_first_to_stop(&stage, &pack).await;
    });
}

#[test]
fn a_pack_that_is_missing_or_has_no_index_stops_only_its_terms_databases() {
    for harm in [FLIP_FIRST, REMOVE] {
        play(1, config(), move |stage| async move {
            stage.write(0, ROW).await;
            stage.sim.sleep(seconds(15)).await;
            let pack = stage.bucket.keys(layout::PACKS).remove(0);
            replace_the_node(&stage, || stage.bucket.tamper(&pack, harm)).await;
            expect_only_the_first_to_stop(&stage, &pack).await;
        });
    }
}

#[test]
fn a_commit_that_is_damaged_in_every_segment_stops_only_its_database() {
    play(1, config(), async |stage| {
        stage.write_all(2, Manner::DOGGED).await;
        assert_eq!(stage.times(Moment::PackWritten), 0);
        let segments = stage.bucket.used_cells(layout::LOG);
        let log = &log_of(&segments[0]);
        let harm_all = || {
            for segment in stage.bucket.used_cells(layout::LOG) {
                stage.bucket.tamper(&segment, |bytes| flip_commit_of(&name(0), bytes));
            }
        };
        replace_the_node(&stage, harm_all).await;
        expect_only_the_first_to_stop(&stage, log).await;
    });
}

#[test]
fn segments_that_were_removed_before_they_were_packed_are_missed() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let carriers = stage.bucket.used_cells(layout::LOG);
        stage.sim.sleep(seconds(1)).await;
        assert_eq!(stage.times(Moment::PackWritten), 0);
        let log = &log_of(&carriers[0]);
        let remove_all = || carriers.iter().for_each(|key| stage.bucket.tamper(key, REMOVE));
        replace_the_node(&stage, remove_all).await;
        expect_only_the_first_to_stop(&stage, log).await;
    });
}

/// A seal ends at a window of free slots, so a cell that was emptied must not look free.
#[test]
fn a_whole_window_of_removed_segments_does_not_pass_for_the_end_of_the_log() {
    for (from, to, length) in [(1, 40, 70), (0, 40, 50)] {
        play(1, config(), move |stage| async move {
            stage.write(0, ROW).await;
            let first = stage.bucket.used_cells(layout::LOG).remove(0);
            let log = &log_of(&first);
            let term = layout::term_of(&first).unwrap();
            let cell = |cell| keys::cell(term, Cell(cell));
            let no_watermark =
                stage.bucket.inject(None, BucketFault::Hang(Requests::Under(layout::TERMS)));
            while stage.bucket.used_cells(&cell(length)).is_empty() {
                stage.write(0, ROW).await;
            }
            stage.crash(stage.owner(0));
            stage.sim.sleep(seconds(1)).await;
            drop(no_watermark);
            (from..to).for_each(|it| stage.bucket.tamper(&cell(it), REMOVE));
            let is_missed = |it: Inspector| async move { it.state(&name(0)).await.is_err() };
            assert!(stage.inspect(Machine(9), 1000.0, is_missed).await, "an export would be older");
            stage.grow(1).await;
            expect_damage(&stage, log).await;
        });
    }
}

/// Fills a young log to a few slots beyond the `hole`, while its watermark stays before that.
/// Then its node dies, and the segments in the hole are removed.
async fn die_with_a_hole(stage: &Stage, hole: Range<u16>) {
    stage.write(0, ROW).await;
    let term = stage.audit.record(&name(0)).unwrap().owner.unwrap();
    let cell = |slot: u16| keys::cell(term, RING.cell(Slot(slot.into())));
    let has_landed = |slot: u16| {
        let label = Ok(Label::Segment(term, Slot(RING.first_slot().0 + u64::from(slot))));
        stage.bucket.keys(&cell(slot)).iter().any(|it| Label::of(&stage.bucket.bytes(it)) == label)
    };
    let write_until = async |last| {
        while !has_landed(last) {
            stage.write(0, ROW).await;
        }
    };
    write_until(hole.start - 5).await;
    let _no_watermark =
        stage.bucket.inject(None, BucketFault::Hang(Requests::Under(layout::TERMS)));
    write_until(hole.end - 1).await;
    for _ in 0..5 {
        stage.write(0, ROW).await;
    }
    stage.crash(stage.owner(0));
    stage.sim.sleep(seconds(1)).await;
    hole.for_each(|it| stage.bucket.tamper(&cell(it), REMOVE));
}

async fn expect_the_hole_to_be_noticed(stage: &Stage) {
    let read = pipeline(0, r#"{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1"}}]}"#);
    match stage.request(stage.running()[0], read).await {
        Err(Unanswered::Failed(Failure::Damaged(_))) => {}
        Ok(_) => panic!("the hole passes for the end"),
        Err(other) => panic!("{other:?}"),
    }
}

#[test]
fn a_window_of_removed_segments_is_noticed_while_listings_hang() {
    play(1, config(), async |stage| {
        die_with_a_hole(&stage, 20..70).await;
        // A node needs a listing to join, and so to begin the seal.
        let hang_listings = async {
            while stage.times(Moment::SealBegun) == 0 {
                stage.sim.sleep(seconds(1) / 1000).await;
            }
            stage.bucket.inject(None, BucketFault::Hang(Requests::Listings))
        };
        let (_, _no_listings) = join(stage.grow(1), hang_listings).await;
        expect_the_hole_to_be_noticed(&stage).await;
    });
}

#[test]
fn a_window_of_removed_segments_is_noticed_if_it_ends_the_rings_first_round() {
    play(1, config(), async |stage| {
        die_with_a_hole(&stage, 440..512).await;
        stage.grow(1).await;
        expect_the_hole_to_be_noticed(&stage).await;
    });
}

#[test]
fn a_window_of_removed_segments_is_noticed_if_it_reaches_into_the_second_round() {
    play(1, config(), async |stage| {
        die_with_a_hole(&stage, 470..550).await;
        let is_missed = |it: Inspector| async move { it.state(&name(0)).await.is_err() };
        assert!(stage.inspect(Machine(9), 1000.0, is_missed).await, "an export would be older");
        stage.grow(1).await;
        expect_the_hole_to_be_noticed(&stage).await;
    });
}

/// The losses of the segments before the hole are taken back once the cache is gone.
#[test]
fn a_window_of_removed_segments_is_noticed_though_the_sealer_can_read_none_after_it() {
    for end in [512, 550] {
        play(1, config(), move |stage| async move {
            die_with_a_hole(&stage, 470..end).await;
            let garbling = stage.bucket.inject(None, BucketFault::CachesBadCopies(layout::LOG));
            stage.grow(1).await;
            stage.sim.sleep(seconds(30)).await;
            drop(garbling);
            stage.sim.sleep(seconds(10)).await;
            expect_the_hole_to_be_noticed(&stage).await;
        });
    }
}

/// A hole ends the ring's first round, and every segment after it is harmed.
fn harm_all_after_a_hole(harm: Harm) {
    play(1, config(), move |stage| async move {
        die_with_a_hole(&stage, 470..512).await;
        for key in stage.bucket.used_cells(layout::LOG) {
            if let Ok(Label::Segment(_, Slot(1024..))) = Label::of(&stage.bucket.bytes(&key)) {
                stage.bucket.tamper(&key, harm);
            }
        }
        let is_missed = |it: Inspector| async move { it.state(&name(0)).await.is_err() };
        let is_missed = stage.inspect(Machine(9), 1000.0, is_missed).await;
        stage.grow(1).await;
        expect_the_hole_to_be_noticed(&stage).await;
        assert!(is_missed, "an export would be older");
    });
}

#[test]
fn a_window_of_removed_segments_is_noticed_though_every_later_label_is_damaged() {
    harm_all_after_a_hole(FLIP_FIRST);
}

#[test]
fn a_window_of_removed_segments_is_noticed_though_nothing_is_left_of_the_later_ones() {
    harm_all_after_a_hole(|_| Some(b"noise".into()));
}

#[test]
fn needless_segments_that_are_written_over_do_not_stop_a_young_log() {
    play(1, config(), async |stage| {
        die_with_a_hole(&stage, 200..200).await;
        let log = stage.bucket.used_cells(layout::LOG);
        log[..100].iter().for_each(|key| stage.bucket.tamper(key, |_| Some(b"noise".into())));
        stage.grow(1).await;
        let ((), waited) = stage.timed(stage.read_back(1)).await;
        assert!(waited < seconds(10), "{waited:?}");
    });
}

/// Mending finds a hole's slots one after another, from its end. Meanwhile they are not among the losses.
#[test]
fn the_eraser_spares_a_segment_that_was_put_back_before_it_was_missed() {
    play(1, config(), async |stage| {
        stage.write_all(2, Manner::DOGGED).await;
        let term = stage.audit.record(&name(0)).unwrap().owner.unwrap();
        let no_watermark = stage.bucket.inject(None, BucketFault::StallUnder(layout::TERMS));
        while stage.bucket.used_cells(&keys::log(term)).len() < 450 {
            stage.write_all(2, Manner::DOGGED).await;
        }
        stage.crash(stage.owner(0));
        stage.sim.sleep(seconds(1)).await;
        drop(no_watermark);
        let with_bytes = |key: &String| (key.clone(), stage.bucket.bytes(key));
        let hole = Vec::from_iter(
            stage.bucket.used_cells(&keys::log(term))[20..440].iter().map(with_bytes),
        );
        hole.iter().for_each(|(key, _)| stage.bucket.tamper(key, REMOVE));
        stage.grow(1).await;
        stage.delete(1).await.unwrap();
        stage.sim.sleep(seconds(300)).await;
        hole.into_iter().for_each(|(key, bytes)| stage.bucket.restore(&key, bytes));
        stage.sim.sleep(seconds(200)).await;
        let mend = async {
            let ask = || stage.request(stage.running()[0], pipeline(0, r#"{"requests":[]}"#));
            while ask().await.is_err() {
                stage.sim.sleep(seconds(6)).await;
            }
        };
        stage.sim.within(seconds(300), mend).await.expect("the other database does not come back");
        stage.read_back(1).await;
    });
}

#[test]
fn a_window_of_removed_segments_is_noticed_behind_a_fence() {
    play(1, config(), async |stage| {
        stage.write(1, ROW).await;
        die_with_a_hole(&stage, 470..550).await;
        let key = stage.bucket.keys(layout::TERMS).remove(0);
        let intact = stage.bucket.bytes(&key);
        stage.bucket.tamper(&key, REMOVE);
        stage.grow(1).await;
        stage.delete(1).await.unwrap();
        stage.bucket.restore(&key, intact);
        let is_missed = |it: Inspector| async move { it.state(&name(0)).await.is_err() };
        assert!(stage.inspect(Machine(9), 1000.0, is_missed).await, "an export would be older");
        stage.sim.sleep(seconds(30)).await;
        expect_the_hole_to_be_noticed(&stage).await;
    });
}

#[test]
fn a_window_of_removed_segments_is_noticed_if_a_later_one_is_listed() {
    for (from, to) in [(20, 70), (440, 505)] {
        play(1, config(), move |stage| async move {
            die_with_a_hole(&stage, from..to).await;
            stage.grow(1).await;
            expect_the_hole_to_be_noticed(&stage).await;
        });
    }
}

#[test]
fn segments_that_are_restored_after_the_seal_bring_their_database_back() {
    for harm in [FLIP_LABEL_AND_INDEX, TRUNCATE, REMOVE] {
        play(1, config(), move |stage| async move {
            stage.write(0, ROW).await;
            let carriers = stage.bucket.used_cells(layout::LOG);
            let backups: Vec<_> = carriers.iter().map(|key| stage.bucket.bytes(key)).collect();
            stage.sim.sleep(seconds(1)).await;
            let harm_all = || carriers.iter().for_each(|key| stage.bucket.tamper(key, harm));
            replace_the_node(&stage, harm_all).await;
            expect_only_the_first_to_stop(&stage, layout::LOG).await;
            for (key, backup) in carriers.iter().zip(backups) {
                stage.bucket.tamper(key, |_| Some(backup));
            }
            stage.sim.sleep(seconds(5)).await;
            stage.read_back(2).await;
        });
    }
}

#[test]
fn a_seal_that_is_put_over_a_damaged_segment_does_not_take_its_loss_back() {
    play(1, config(), async |stage| {
        let before = stage.bucket.used_cells(layout::LOG);
        stage.write(0, ROW).await;
        let mut carriers = stage.bucket.used_cells(layout::LOG);
        carriers.retain(|key| !before.contains(key));
        let holds_a_commit =
            |key: &String| !Index::decode(&stage.bucket.bytes(key)).unwrap().runs.is_empty();
        carriers.retain(holds_a_commit);
        stage.sim.sleep(seconds(1)).await;
        let change_all =
            |harm: Harm| carriers.iter().for_each(|key| stage.bucket.tamper(key, harm));
        replace_the_node(&stage, || change_all(FLIP_LABEL_AND_INDEX)).await;
        expect_only_the_first_to_stop(&stage, layout::LOG).await;
        change_all(|_| Some(bundle::seal().into()));
        stage.sim.sleep(seconds(10)).await;
        expect_only_the_first_to_stop(&stage, layout::LOG).await;
    });
}

#[test]
fn a_carried_copy_makes_up_for_a_damaged_segment() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let carrier = stage.bucket.used_cells(layout::LOG).pop().unwrap();
        let harm = |bytes| flip_commit_of(&name(0), bytes);
        replace_the_node(&stage, || stage.bucket.tamper(&carrier, harm)).await;
        stage.read_back(1).await;
    });
}

/// Nothing shows whether it held only copies.
#[test]
fn but_not_for_one_that_is_missing() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let carrier = stage.bucket.used_cells(layout::LOG).pop().unwrap();
        replace_the_node(&stage, || stage.bucket.tamper(&carrier, REMOVE)).await;
        expect_damage(&stage, &carrier).await;
    });
}

#[test]
fn a_damaged_or_missing_term_record_stops_only_its_databases() {
    for harm in [FLIP_MIDDLE, REMOVE] {
        play(1, config(), move |stage| async move {
            stage.write(0, ROW).await;
            let term = stage.bucket.keys(layout::TERMS).remove(0);
            replace_the_node(&stage, || stage.bucket.tamper(&term, harm)).await;
            expect_only_the_first_to_stop(&stage, &term).await;
        });
    }
}

#[test]
fn a_term_record_that_is_lost_while_its_node_lives_stops_only_its_databases() {
    for harm in [FLIP_MIDDLE, REMOVE] {
        play(3, config(), move |stage| async move {
            stage.write(0, ROW).await;
            let term = keys::term(stage.audit.record(&name(0)).unwrap().owner.unwrap());
            stage.bucket.tamper(&term, harm);
            stage.sim.sleep(seconds(5)).await;
            expect_only_the_first_to_stop(&stage, &term).await;
        });
    }
}

#[test]
fn an_older_term_record_whose_pack_has_been_merged_away_stops_only_its_databases() {
    // Merged before the ring comes round, or the older record would miss its segments first.
    let packs = PackLimits { few: 2, ..PackLimits::default() };
    play(1, Config { packs, ..config() }, async |stage| {
        stage.write(0, ROW).await;
        stage.sim.sleep(seconds(15)).await;
        let [term, pack] =
            [layout::TERMS, layout::PACKS].map(|kind| stage.bucket.keys(kind).remove(0));
        let older = stage.bucket.bytes(&term);
        while stage.bucket.keys(layout::PACKS).contains(&pack) {
            stage.write(0, ROW).await;
        }
        replace_the_node(&stage, || stage.bucket.tamper(&term, |_| Some(older))).await;
        expect_only_the_first_to_stop(&stage, &pack).await;
    });
}

#[test]
fn a_node_does_not_start_without_its_fleets_secret() {
    // Only its absence stops the making of new databases.
    for (harm, databases) in [(FLIP_MIDDLE, 2), (REMOVE, 1)] {
        play(1, config(), move |stage| async move {
            stage.write(0, ROW).await;
            stage.bucket.tamper(keys::FLEET, harm);
            let refusal = stage.refusal_to_start().await.unwrap().to_string();
            assert!(refusal.contains("object fleet"), "{refusal}");
            stage.write_all(databases, Manner::DOGGED).await;
        });
    }
}

#[test]
fn a_replaced_owner_does_not_report_a_layer_that_its_successor_has_merged_away() {
    const SPILLS: Effect = Effect::Row { bytes: 3_000_000 };
    // With a disk its merge would read nothing from the bucket.
    for config in with_and_without_history(Config { disk_bytes: 0, ..sleepy() }) {
        play(3, config, async |stage| {
            stage.write(0, SPILLS).await;
            stage.until_asleep(0).await;
            stage.write(0, SPILLS).await;
            let (owner, others) = (stage.owner(0), stage.all_but(stage.owner(0)));
            let stall = |prefix| stage.bucket.inject(Some(owner), BucketFault::StallUnder(prefix));
            // Its release has to merge the first layer, and is left waiting for that.
            let merge_waits = stall(layout::LAYERS);
            let reads = stage.bucket.requests_during(stage.sim.sleep(seconds(5))).await;
            assert!(
                reads
                    .iter()
                    .any(|it| it.verb == Verb::Get && layout::selects(layout::LAYERS, &it.key))
            );

            let _unaware =
                [layout::LOG, layout::TERMS, layout::MEMBERS, layout::RECORDS].map(stall);
            let _cut = stage.network.split(&[owner], &others, Cut::Refused);
            let via_successor = Manner { via: Some(others[0]), ..Manner::DOGGED };
            stage.clients.write(&name(0), SPILLS, via_successor).await;
            stage.outlast_history().await;
            stage.until(|| stage.times(Moment::LayerDeleted) > 0).await;
            drop(merge_waits);
            stage.sim.sleep(seconds(5)).await;
            assert!(stage.sim.times_reached("bucket: a read of layers found nothing") > 0);
        });
    }
}
