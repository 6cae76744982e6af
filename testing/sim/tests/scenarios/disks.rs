//! The disk is a cache, so a node goes on without one that is bad, and uses it again when it is not.

use bytes::Bytes;
use futures::future::join;
use futures::stream;
use roost_layout as layout;
use roost_node::{Account, Config, Failure, Node};
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{DiskFault, Machine, Verb};

use crate::stage::{Stage, config, name, play, seconds};

const NODE: Machine = Machine(0);
const READS_BYPASSED: &str = r#"roost_disk_bypassed{operations="reads"}"#;
const WRITES_BYPASSED: &str = r#"roost_disk_bypassed{operations="writes"}"#;

fn little_memory() -> Config {
    Config { cache_bytes: 8 << 20, sleep_after: seconds(600), ..config() }
}

/// Twice what memory holds. Checkpoints put it on the disk, if they can.
async fn fill(stage: &Stage) {
    for _ in 0..40 {
        stage.write(0, Effect::Row { bytes: 400 << 10 }).await;
    }
    stage.sim.sleep(seconds(10)).await;
}

async fn layer_reads_of_a_scan(stage: &Stage) -> usize {
    let requests = stage.bucket.requests_during(stage.read_back(1)).await;
    requests
        .iter()
        .filter(|it| it.verb == Verb::Get && layout::selects(layout::LAYERS, &it.key))
        .count()
}

/// A slow disk is quick half of the time, so it is left and taken back by turns.
async fn is_soon(stage: &Stage, bypassed: &str) -> bool {
    stage.sim.eventually(seconds(10), || stage.metric(NODE, bypassed) == 1.0).await
}

#[test]
fn a_scan_goes_round_a_bad_disk_and_uses_it_again_when_it_has_recovered() {
    for fault in [DiskFault::Hung, DiskFault::Slow, DiskFault::Unreadable, DiskFault::Corrupt] {
        play(1, little_memory(), move |stage| async move {
            fill(&stage).await;
            assert_eq!(layer_reads_of_a_scan(&stage).await, 0);

            let bad = stage.disk(NODE).inject(fault);
            let scan = stage.sim.within(seconds(6), stage.read_back(1));
            let ended = join(scan, is_soon(&stage, READS_BYPASSED)).await;
            assert_eq!(ended, (Some(()), true), "{fault:?}");

            drop(bad);
            stage.sim.sleep(seconds(5)).await;
            stage.read_back(1).await;
            assert_eq!(stage.metric(NODE, READS_BYPASSED), 0.0, "{fault:?}");
            assert_eq!(layer_reads_of_a_scan(&stage).await, 0, "{fault:?}");
        });
    }
}

#[test]
fn checkpoints_go_on_when_the_disk_takes_no_writes() {
    for fault in [DiskFault::Hung, DiskFault::Slow, DiskFault::Full] {
        play(1, little_memory(), move |stage| async move {
            let bad = stage.disk(NODE).inject(fault);
            let filled = stage.sim.within(seconds(30), fill(&stage));
            let ended = join(filled, is_soon(&stage, WRITES_BYPASSED)).await;
            assert_eq!(ended, (Some(()), true), "{fault:?}");
            assert!(stage.metric(NODE, "roost_uncheckpointed_bytes") < 1e6, "{fault:?}");
            stage.clients.read(&name(0), true, Manner::once_via(NODE)).await.unwrap();

            drop(bad);
            fill(&stage).await;
            assert_eq!(stage.metric(NODE, WRITES_BYPASSED), 0.0, "{fault:?}");
            assert_eq!(stage.times(Moment::SealBegun), 0);
        });
    }
}

#[test]
fn an_import_that_needs_a_hung_disk_is_refused_and_not_left_waiting() {
    play(1, little_memory(), async |stage| {
        let _hung = stage.disk(NODE).inject(DiskFault::Hung);
        let file = stream::iter([Ok::<_, Failure>(Bytes::from(vec![0; 1 << 20]))]);
        let import = stage.call(NODE, async |node: Node| {
            node.import(&Account::own(&name(0)), roost_node::Caller::ANY_WRITER, None, file).await
        });
        let ended = stage.sim.within(seconds(6), import).await;
        assert!(matches!(ended, Some(Err(Unanswered::Failed(Failure::Retry(_))))), "{ended:?}");
    });
}

#[test]
fn an_import_takes_nothing_from_a_disk_that_has_dropped_its_writes() {
    play(1, little_memory(), async |stage| {
        stage.write(1, Effect::Blob { bytes: 2 << 20 }).await;
        let file = stream::iter([Ok::<_, Failure>(stage.export(1).await.unwrap())]);
        let _stale = stage.disk(NODE).inject(DiskFault::Stale);
        let import = stage.call(NODE, async |node: Node| {
            node.import(&Account::own(&name(0)), roost_node::Caller::ANY_WRITER, None, file).await
        });
        let ended = import.await;
        assert!(matches!(ended, Err(Unanswered::Failed(Failure::Retry(_)))), "{ended:?}");
    });
}
