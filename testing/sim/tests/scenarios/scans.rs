//! Requests that read all of a database which is several times larger than the node's caches.

use std::sync::Mutex;

use futures::future::{join, join_all};
use roost_node::Config;
use roost_sim::clients::{Effect, Manner};

use crate::stage::{ROUND_TRIP, Stage, config, name, play, play_seeds, seconds};

fn cramped(disk_bytes: u64) -> Config {
    Config { cache_bytes: 8 << 20, disk_bytes, sleep_after: seconds(3), ..config() }
}

/// Sixty chunks of blobs and as many of rows, which is the round trips of a scan that does not read
/// ahead. An integrity check goes through the rows backwards, and through each row forwards.
async fn fill(stage: &Stage) {
    for _ in 0..5 {
        stage.write(0, Effect::Blob { bytes: 1500 << 10 }).await;
    }
    for _ in 0..40 {
        stage.write(0, Effect::Row { bytes: 400 << 10 }).await;
    }
    stage.until_asleep(0).await;
}

async fn round_trips<T>(stage: &Stage, work: impl Future<Output = T>) -> u32 {
    stage.timed(work).await.1.div_duration_f64(ROUND_TRIP) as u32
}

#[test]
fn a_scan_of_more_than_the_caches_hold_waits_for_few_of_its_chunks() {
    static OF_DELETES: Mutex<Vec<u32>> = Mutex::new(Vec::new());
    for disk_bytes in [0, 8 << 20] {
        play_seeds(11, 1, cramped(disk_bytes), async |stage| {
            fill(&stage).await;
            let database = name(0);
            let read = stage.clients.read(&database, true, Manner::DOGGED);
            let of_blobs = round_trips(&stage, read).await;
            let of_check = round_trips(&stage, stage.read_back(1)).await;
            let of_delete = round_trips(&stage, stage.write(0, Effect::Shrink)).await;
            assert!(of_blobs <= 20, "{of_blobs}");
            assert!(of_check <= 45, "{of_check}");
            // Over two dozen runs it takes 25 to 45.
            assert!(of_delete <= 50, "{of_delete}");
            OF_DELETES.lock().unwrap().push(of_delete);
        });
        let mut of_deletes = std::mem::take(&mut *OF_DELETES.lock().unwrap());
        of_deletes.sort_unstable();
        assert!(of_deletes[of_deletes.len() / 2] <= 40, "{of_deletes:?}");
    }
}

#[test]
fn a_successor_checks_more_than_its_caches_hold_in_few_round_trips() {
    play(2, cramped(8 << 20), async |stage| {
        fill(&stage).await;
        stage.write(0, Effect::Row { bytes: 100 }).await;
        stage.crash(stage.owner(0));
        let took = round_trips(&stage, stage.read_back(1)).await;
        assert!(took <= 80, "{took}, with the failover");
    });
}

#[test]
fn scans_that_wait_for_the_writers_turn_hold_up_neither_the_writer_nor_a_neighbour() {
    const ROWS: &str = "CREATE TABLE t AS WITH RECURSIVE c(i) AS (VALUES (1) UNION ALL \
                        SELECT i + 1 FROM c LIMIT ?) SELECT randomblob(4000) FROM c";
    play(1, cramped(0), async |stage| {
        stage.run(0, &[&ROWS.replace('?', "12000")]).await;
        stage.run(1, &[&ROWS.replace('?', "3000")]).await;
        join(stage.until_asleep(0), stage.until_asleep(1)).await;

        let transaction = async |k: usize| {
            let rows =
                |first: usize| format!("FROM t WHERE rowid BETWEEN {first} AND {}", first + 300);
            let [read, write] = [k * 1000, k * 1000 + 500].map(rows);
            let [read, write] = [format!("SELECT count(*) {read}"), format!("DELETE {write}")];
            stage.run(0, &["BEGIN", &read, &write, "COMMIT"]).await;
        };
        let neighbour = async {
            stage.sim.sleep(seconds(2)).await;
            round_trips(&stage, stage.run(1, &["SELECT count(*) FROM t"])).await
        };
        let (_, took) = join(join_all((0..12).map(&transaction)), neighbour).await;
        assert!(took <= 20, "{took}");
    });
}
