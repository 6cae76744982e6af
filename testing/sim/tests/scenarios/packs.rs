//! Packs are written side by side, and neither a slow one nor a merge holds up the log for long.

use std::time::Duration;

use futures::future::join;
use roost_format::{Stored, TermRecord};
use roost_layout as layout;
use roost_node::Config;
use roost_protocol::packs::{MOST_SURPLUS_PACKS, PackLimits};
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::BucketFault::Hang;
use roost_sim::world::{Requests, Verb};

use crate::stage::{ROUND_TRIP, Stage, config, play, seconds};

const DATABASES: usize = 4;
const A_ROLL: Effect = Effect::Blob { bytes: 11_000 };
const MANY_ROLLS: Effect = Effect::Blob { bytes: 55_000 };
/// A pack of one [`A_ROLL`] is smaller, and so is a segment that also carries the one before.
const LARGE_BYTES: usize = 50_000;
const LARGE_WRITES: Requests = Requests::WritesOver { bytes: LARGE_BYTES };
const SWALLOWED: &str = "bucket: a request was swallowed";

fn with_small_rolls(few: usize) -> Config {
    Config { packs: PackLimits { roll_bytes: 10_000, few }, ..config() }
}

fn term(stage: &Stage) -> TermRecord {
    TermRecord::decode(&stage.bucket.bytes(&stage.bucket.keys(layout::TERMS)[0])).unwrap()
}

/// Each commit cuts the one before it as a roll.
async fn keep_rolling(stage: &Stage, time: Duration) {
    let end = stage.sim.now() + time;
    for database in (0..DATABASES).cycle().take_while(|_| stage.sim.now() < end) {
        stage.write(database, A_ROLL).await;
        stage.sim.sleep(ROUND_TRIP).await;
    }
}

async fn replace_the_node(stage: &Stage) {
    stage.crash(stage.owner(0));
    stage.grow(1).await;
    stage.read_back(DATABASES).await;
}

#[test]
fn no_watermark_passes_a_pack_that_later_ones_have_overtaken() {
    play(1, with_small_rolls(100), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        stage.write(0, MANY_ROLLS).await;
        let fault = stage.bucket.inject(None, Hang(LARGE_WRITES));
        keep_rolling(&stage, seconds(2)).await;
        let stuck = term(&stage);
        keep_rolling(&stage, seconds(3)).await;
        assert_eq!(term(&stage).watermark, stuck.watermark);
        assert!(stage.bucket.keys(layout::PACKS).len() > stuck.packs.len() + 10);
        drop(fault);
        replace_the_node(&stage).await;
        stage.until(|| stage.bucket.keys(layout::PACKS).is_empty()).await;
    });
}

#[test]
fn a_pack_that_has_been_overtaken_is_sent_again_before_its_time() {
    play(1, with_small_rolls(100), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        stage.write(0, MANY_ROLLS).await;
        let fault = stage.bucket.inject(None, Hang(LARGE_WRITES));
        let blip = async {
            assert!(
                stage.sim.eventually(seconds(2), || stage.sim.times_reached(SWALLOWED) > 0).await
            );
            drop(fault);
            // The store would send its second copy after 1.6 s.
            stage.bucket.requests_during(stage.sim.sleep(Duration::from_millis(1300))).await
        };
        let (mut requests, ()) = join(blip, keep_rolling(&stage, seconds(4))).await;
        requests.retain(|it| it.verb == Verb::Put && layout::selects(layout::PACKS, &it.key));
        assert_eq!(requests.iter().filter(|request| request.bytes > LARGE_BYTES).count(), 1);
        assert_eq!(stage.times(Moment::SealBegun), 0);
        replace_the_node(&stage).await;
    });
}

#[test]
fn the_watermark_goes_on_while_no_merge_lands() {
    play(1, with_small_rolls(8), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let fault = stage.bucket.inject(None, Hang(LARGE_WRITES));
        keep_rolling(&stage, seconds(4)).await;
        assert!(stage.sim.times_reached(SWALLOWED) > 0);
        for _ in 0..4 {
            let before = term(&stage).watermark;
            keep_rolling(&stage, seconds(2)).await;
            assert!(term(&stage).watermark > before);
        }
        assert!(term(&stage).packs.len() > 20);
        drop(fault);
        replace_the_node(&stage).await;
    });
}

#[test]
fn packs_pile_up_only_so_far_while_no_merge_lands() {
    play(1, with_small_rolls(8), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let fault = stage.bucket.inject(None, Hang(LARGE_WRITES));
        keep_rolling(&stage, seconds(30)).await;
        assert_eq!(term(&stage).packs.len(), 8 + MOST_SURPLUS_PACKS);
        drop(fault);
        keep_rolling(&stage, seconds(30)).await;
        assert!(term(&stage).packs.len() <= 16, "{}", term(&stage).packs.len());
        assert_eq!(stage.times(Moment::SealBegun), 0);
        stage.sim.sleep(seconds(10)).await;
        assert_eq!(stage.bucket.keys(layout::PACKS).len(), term(&stage).packs.len());
        replace_the_node(&stage).await;
    });
}

#[test]
fn a_busy_log_names_few_packs_and_deletes_the_others() {
    play(1, with_small_rolls(8), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        keep_rolling(&stage, seconds(20)).await;
        assert!(stage.times(Moment::PackWritten) > 80);
        assert!(term(&stage).packs.len() <= 16, "{}", term(&stage).packs.len());
        stage.sim.sleep(seconds(10)).await;
        assert_eq!(stage.bucket.keys(layout::PACKS).len(), term(&stage).packs.len());
        replace_the_node(&stage).await;
    });
}
