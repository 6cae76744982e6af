//! A checkpoint's merge is paid for in full, and keeps no request waiting.

use roost_node::Config;
use roost_protocol::scheduler::memory::Use;
use roost_sim::check::Moment;

use crate::stage::{ROUND_TRIP, Stage, config, name, play, seconds};

fn drowsy() -> Config {
    Config { sleep_after: seconds(5), disk_bytes: 0, ..config() }
}

async fn write_and_sleep(stage: &Stage, statements: &[&str]) {
    stage.run(0, statements).await;
    stage.until_asleep(0).await;
}

#[test]
fn a_large_merge_is_done_before_the_database_is_closed_for_its_sleep() {
    play(1, drowsy(), async |stage| {
        write_and_sleep(&stage, &["CREATE TABLE t AS SELECT randomblob(10000000)"]).await;
        stage.run(0, &["INSERT INTO t VALUES (randomblob(6000000))"]).await;
        stage.audit.next(Moment::LayersMerged).await;
        assert!(stage.audit.owner(&name(0)).is_some());
        stage.until_asleep(0).await;
        assert_eq!(stage.audit.record(&name(0)).unwrap().layers.len(), 1);
    });
}

#[test]
fn a_small_write_that_sets_off_the_collection_of_garbage_is_charged_for_all_that_is_merged() {
    play(1, drowsy(), async |stage| {
        let kept = "CREATE TABLE kept AS SELECT randomblob(2000000)";
        write_and_sleep(&stage, &[kept, "CREATE TABLE t AS SELECT randomblob(3000000) AS x"]).await;
        // Zeros take no room, so what hides the old pages is a small layer.
        stage.run(0, &["UPDATE t SET x = zeroblob(3000000)"]).await;
        stage.until_asleep(0).await;
        assert_eq!(stage.times(Moment::LayersMerged), 0);

        stage.run(0, &["INSERT INTO kept VALUES (randomblob(300000))"]).await;
        let (node, mut most_bytes) = (stage.node(stage.owner(0)).unwrap(), 0);
        while stage.audit.owner(&name(0)).is_some() {
            most_bytes = node.memory().held_bytes(Use::Checkpoints).max(most_bytes);
            stage.sim.sleep(ROUND_TRIP / 2).await;
        }
        assert_eq!(stage.audit.record(&name(0)).unwrap().layers.len(), 1);
        assert!(most_bytes > 2 * 2_300_000, "{most_bytes}");
    });
}
