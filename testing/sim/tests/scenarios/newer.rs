//! Objects of a format that is newer than the node. It cannot read them, and must not take that
//! for damage that it may write over or seal in as a loss.

use roost_format::{Stored, TermRecord, TermState, keys};
use roost_layout as layout;
use roost_node::Config;
use roost_sim::check::Moment;
use roost_sim::clients::Manner;

use crate::damage::{expect_damage, log_of, replace_the_node};
use crate::stage::{ROW, Stage, config, name, play, seconds};

/// Returns what the key holds then.
fn shift(stage: &Stage, key: &str, step: i8) -> Vec<u8> {
    stage.bucket.tamper(key, |bytes| Some(layout::shift_version(key, bytes, step)));
    stage.bucket.bytes(key)
}

#[test]
fn a_log_passes_over_a_newer_segment_when_its_ring_comes_round() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let cell = stage.bucket.used_cells(layout::LOG).remove(0);
        stage.keep_writing(1, seconds(10), Manner::DOGGED).await;
        let newer = shift(&stage, &cell, 1);
        stage.keep_writing(1, seconds(100), Manner::DOGGED).await;
        assert!(stage.times(Moment::CellReused) > 64);
        assert_eq!(stage.bucket.bytes(&cell), newer);
        stage.read_back(1).await;
    });
}

#[test]
fn a_seal_that_meets_a_newer_segment_is_left_for_a_node_that_can_read_it() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let (term, cells) =
            (stage.bucket.keys(layout::TERMS).remove(0), stage.bucket.used_cells(layout::LOG));
        let mut newer = Vec::new();
        replace_the_node(&stage, || newer.extend(cells.iter().map(|key| shift(&stage, key, 1))))
            .await;
        stage.sim.sleep(seconds(500)).await;
        let record = TermRecord::decode(&stage.bucket.bytes(&term)).unwrap();
        assert_eq!((record.state, record.losses), (TermState::Sealing, vec![]));
        assert!(cells.iter().map(|key| stage.bucket.bytes(key)).eq(newer));

        cells.iter().for_each(|key| drop(shift(&stage, key, -1)));
        stage.until_asleep(0).await;
        stage.read_back(1).await;
    });
}

#[test]
fn a_newer_record_is_written_over_by_neither_its_owner_nor_a_claim_nor_a_sweep() {
    for is_awake in [true, false] {
        play(1, Config { sleep_after: seconds(2), ..config() }, move |stage| async move {
            let record = keys::database(&name(0));
            stage.write(0, ROW).await;
            if !is_awake {
                stage.until_asleep(0).await;
            }
            // A record may bear the earlier of two versions.
            let newer = shift(&stage, &record, 2);
            stage.sim.sleep(seconds(100)).await;
            expect_damage(&stage, "upgrade the node").await;
            assert_eq!(stage.bucket.bytes(&record), newer);
        });
    }
}

#[test]
fn a_term_whose_record_is_newer_is_neither_sealed_nor_swept() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let term = stage.bucket.keys(layout::TERMS).remove(0);
        let (mut newer, mut cells) = (Vec::new(), Vec::new());
        let upgrade =
            || (newer, cells) = (shift(&stage, &term, 1), stage.bucket.used_cells(layout::LOG));
        replace_the_node(&stage, upgrade).await;
        stage.sim.sleep(seconds(500)).await;
        expect_damage(&stage, &term).await;
        assert_eq!(stage.bucket.bytes(&term), newer);
        let log = log_of(&cells[0]);
        assert_eq!(stage.bucket.used_cells(&log), cells);
    });
}
