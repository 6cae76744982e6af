//! What an overload still gets wrong. Tests here are expected to fail.

use futures::future::join_all;
use roost_node::{Config, Failure};
use roost_sim::Unanswered;

use crate::cpu::{beside, fixed};
use crate::repeats::{NEW, batch};
use crate::stage::{play_seeds, seconds};

/// See journal/bugs/crowd_refuses_commit.md.
#[test]
#[should_panic(expected = "the read is refused")]
fn a_read_passes_thousands_of_small_writes_that_wait_for_a_transaction() {
    play_seeds(
        1,
        1,
        Config { memory_bytes: 256 << 20, cache_bytes: 32 << 20, ..fixed() },
        async |stage| {
            stage.run(0, &["CREATE TABLE t (x)"]).await;
            let send = async |sql| stage.request(stage.owner(0), batch(None, NEW, &[sql])).await;
            send("BEGIN IMMEDIATE").await.unwrap();
            let writes = join_all((0..5000).map(|_| send("INSERT INTO t VALUES (1)")));
            let read = beside(writes, async {
                stage.sim.sleep(seconds(1)).await;
                send("SELECT count(*) FROM t").await
            });
            let read = read.await;
            let is_refused = matches!(read, Err(Unanswered::Failed(Failure::Overloaded(_))));
            assert!(!is_refused, "the read is refused");
            read.unwrap();
        },
    );
}
