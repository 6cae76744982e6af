//! Forks that share their parent's layers. Those stay while any fork needs them, and no longer.

use std::pin::pin;
use std::time::Duration;

use futures::future::{join, join_all, select};
use roost_format::{Point, TxId, keys};
use roost_layout as layout;
use roost_node::{Account, Caller, Config, Inspector, Node};
use roost_protocol::retention::Retention;
use roost_sim::check::Moment;
use roost_sim::world::{BucketFault, Machine, Verb};

use crate::damage::FLIP_FIRST;
use crate::stage::{
    ROUND_TRIP, Stage, config, name, play, play_seeds, seconds, with_and_without_history,
};
use crate::upgrade::of_format_4;

const FILL: &str = "CREATE TABLE t AS WITH RECURSIVE c(i) AS (VALUES (1) UNION ALL \
                    SELECT i + 1 FROM c LIMIT 500) SELECT i, randomblob(4000) AS body FROM c";
const GONE_WITHIN: Duration = Duration::from_secs(15 * 60);

pub fn sharing() -> Config {
    of_format_4(Config { sleep_after: seconds(5), retain: Retention(Duration::ZERO), ..config() })
}

impl Stage {
    async fn fill_the_parent(&self) {
        self.run(0, &[FILL]).await;
        self.until_asleep(0).await;
    }

    pub async fn fork(&self, from: usize, to: usize) {
        self.fork_state(from, None, to).await;
    }

    async fn fork_state(&self, from: usize, point: Option<Point>, to: usize) {
        let [from, to] = [from, to].map(|database| Account::own(&name(database)));
        let fork = async move |node: Node| {
            node.fork_at((&from, point), &to, Caller::ANY_WRITER, None).await
        };
        self.call(self.running()[0], fork).await.unwrap();
    }

    fn pins(&self, database: usize) -> usize {
        self.audit.record(&name(database)).unwrap().pins().count()
    }

    async fn expect_no_layers(&self) {
        let are_gone = || self.bucket.keys(layout::LAYERS).is_empty();
        assert!(self.sim.eventually(GONE_WITHIN, are_gone).await, "layers stay");
    }
}

#[test]
fn a_fork_writes_no_layer_and_takes_a_few_round_trips_and_then_goes_its_own_way() {
    play(2, sharing(), async |stage| {
        stage.fill_the_parent().await;
        stage.run(0, &["DELETE FROM t WHERE i = 1"]).await;
        stage.fork(0, 1).await;
        let mut took = Duration::ZERO;
        let fork = async { took = stage.timed(stage.fork(0, 2)).await.1 };
        let requests = stage.bucket.requests_during(fork).await;
        assert!(
            !requests
                .iter()
                .any(|it| it.verb == Verb::Put && layout::selects(layout::LAYERS, &it.key))
        );
        assert!(took < ROUND_TRIP * 6, "{took:?}");

        let original = stage.export(0).await.unwrap();
        stage.run(0, &["DELETE FROM t WHERE i > 9"]).await;
        stage.run(1, &["UPDATE t SET body = 1 WHERE i = 7"]).await;
        assert!(stage.export(2).await.unwrap() == original);
        assert!(stage.export(1).await.unwrap() != original);
    });
}

#[test]
fn forks_that_come_together_share_the_swaps_of_their_parent() {
    play(2, sharing(), async |stage| {
        stage.fill_the_parent().await;
        stage.fork(0, 1).await;
        let forks = join_all((2..6).map(|child| stage.fork(0, child)));
        let requests = stage.bucket.requests_during(forks).await;
        let parent = keys::database(&name(0));
        let swaps = requests.iter().filter(|it| it.verb == Verb::Put && it.key == parent).count();
        assert!(stage.pins(0) == 5 && (1..4).contains(&swaps), "{swaps} swaps");
    });
}

#[test]
fn a_layer_outlasts_its_database_and_a_chain_of_forks_and_goes_with_the_last() {
    for config in with_and_without_history(sharing()) {
        play(2, config, async |stage| {
            stage.fill_the_parent().await;
            let original = stage.export(0).await.unwrap();
            // The last takes the name of the first.
            for (parent, child) in [(0, 1), (1, 2), (2, 0)] {
                stage.fork(parent, child).await;
                stage.delete(parent).await.unwrap();
            }
            assert_eq!(stage.times(Moment::Shared), 3);
            stage.sim.sleep(GONE_WITHIN).await;
            assert!(stage.export(0).await.unwrap() == original);
            let check = async |it: Inspector| it.check_database(&name(0)).await.damaged;
            assert_eq!(stage.inspect(Machine(9), 1000.0, check).await, []);

            stage.delete(0).await.unwrap();
            stage.running().into_iter().for_each(|machine| stage.crash(machine));
            stage.grow(1).await;
            stage.expect_no_layers().await;
            assert_eq!([0, 1, 2].map(|database| stage.pins(database)), [0; 3]);
        });
    }
}

#[test]
fn a_long_chain_and_many_forks_of_one_template_leave_nothing_once_all_are_deleted() {
    const LINKS: usize = 60;
    for config in with_and_without_history(sharing()) {
        play_seeds(1, 2, config, async |stage| {
            stage.fill_the_parent().await;
            for parent in 0..LINKS {
                stage.fork(parent, parent + 1).await;
                stage.delete(parent).await.unwrap();
            }
            let children = || LINKS + 1..LINKS + 100;
            let (_, took) = stage.timed(join_all(children().map(|it| stage.fork(LINKS, it)))).await;
            assert!(took < seconds(3), "{took:?}");
            stage.delete(LINKS).await.unwrap();
            stage.sim.sleep(seconds(200)).await;
            assert_eq!((stage.pins(0), stage.pins(LINKS)), (1, children().len()));
            join_all(children().map(async |it| stage.delete(it).await.unwrap())).await;
            stage.expect_no_layers().await;
        });
    }
}

#[test]
fn a_fork_of_a_database_with_no_layers_needs_no_pin() {
    play_seeds(1, 2, sharing(), async |stage| {
        stage.run(0, &["CREATE TABLE t AS SELECT 7"]).await;
        stage.fork(0, 1).await;
        assert!(stage.pins(0) == 0 && stage.export(1).await == stage.export(0).await);
    });
}

#[test]
fn a_fork_keeps_its_loan_until_its_history_has_expired_and_a_busy_parent_then_drops_the_pin() {
    play_seeds(1, 2, Config { retain: Retention(seconds(300)), ..sharing() }, async |stage| {
        stage.fill_the_parent().await;
        stage.fork(0, 1).await;
        stage.run(1, &["UPDATE t SET body = randomblob(4000)"]).await;
        stage.until_asleep(1).await;
        assert!(!stage.audit.record(&name(1)).unwrap().layers.iter().any(|it| it.id.is_on_loan()));
        let began = stage.sim.now();
        while stage.pins(0) > 0 && stage.sim.now() < began + GONE_WITHIN {
            stage.run(0, &["UPDATE t SET body = random() WHERE rowid = 1"]).await;
            stage.sim.sleep(seconds(3)).await;
        }
        assert!(stage.pins(0) == 0 && stage.sim.now() > began + seconds(290));
    });
}

#[test]
fn a_pin_stays_while_its_fork_can_still_land_and_goes_once_it_cannot() {
    for does_land in [true, false] {
        for config in with_and_without_history(sharing()) {
            play_seeds(1, 1, config, move |stage| async move {
                stage.fill_the_parent().await;
                let original = stage.export(0).await.unwrap();
                let [from, to] = [0, 1].map(|database| Account::own(&name(database)));
                let fork =
                    async move |node: Node| node.fork(&from, &to, Caller::ANY_WRITER, None).await;
                let pinned = stage.audit.next(Moment::Checkpointed);
                let hold_it_up = async {
                    pinned.await;
                    let record = &*keys::database(&name(1)).leak();
                    let _stall = does_land
                        .then(|| stage.bucket.inject(None, BucketFault::StallUnder(record)));
                    if !does_land {
                        stage.crash(Machine(0));
                        stage.grow(1).await;
                    }
                    stage.delete(0).await.unwrap();
                    stage.sim.sleep(seconds(if does_land { 200 } else { 0 })).await;
                    assert_eq!(stage.pins(0), 1);
                };
                _ = join(stage.call(Machine(0), fork), hold_it_up).await;
                if does_land {
                    stage.until(|| stage.times(Moment::Shared) == 1).await;
                    assert!(stage.export(1).await.unwrap() == original);
                } else {
                    stage.expect_no_layers().await;
                }
            });
        }
    }
}

#[test]
fn the_pin_of_an_abandoned_fork_goes_although_its_name_is_kept_awake() {
    for config in with_and_without_history(sharing()) {
        play_seeds(3, 2, config, async |stage| {
            stage.fill_the_parent().await;
            let pinned = stage.audit.next(Moment::Checkpointed);
            let give_up = async move |node: Node| {
                let [from, to] = [0, 1].map(|database| Account::own(&name(database)));
                let fork = node.fork(&from, &to, Caller::ANY_WRITER, None);
                select(pin!(fork), pin!(pinned)).await;
                Ok(())
            };
            stage.call(Machine(0), give_up).await.unwrap();
            stage.delete(0).await.unwrap();
            assert_eq!((stage.pins(0), stage.times(Moment::Shared)), (1, 0));
            let keep_awake = async {
                loop {
                    stage.run(1, &["SELECT 1"]).await;
                    stage.sim.sleep(seconds(2)).await;
                }
            };
            select(pin!(stage.expect_no_layers()), pin!(keep_awake)).await;
        });
    }
}

#[test]
fn deleting_a_parent_whose_record_is_lost_takes_nothing_from_its_fork() {
    play_seeds(1, 1, sharing(), async |stage| {
        stage.fill_the_parent().await;
        let original = stage.export(0).await.unwrap();
        stage.fork(0, 1).await;
        stage.fork(1, 2).await;
        for parent in [0, 1] {
            stage.until_asleep(parent).await;
            stage.bucket.tamper(&keys::database(&name(parent)), FLIP_FIRST);
            stage.delete(parent).await.unwrap();
        }
        stage.sim.sleep(GONE_WITHIN).await;
        assert!(stage.export(2).await.unwrap() == original);
    });
}

/// A known issue: the lost record had the only list of its forks.
#[test]
#[should_panic(expected = "layers stay")]
fn the_layers_of_such_a_parent_go_with_its_last_fork() {
    play_seeds(1, 1, sharing(), async |stage| {
        stage.fill_the_parent().await;
        stage.fork(0, 1).await;
        stage.until_asleep(0).await;
        stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
        stage.delete(0).await.unwrap();
        stage.delete(1).await.unwrap();
        stage.expect_no_layers().await;
    });
}

/// Gives the parent a search table from which a word has been deleted.
async fn delete_a_word(stage: &Stage, module: &str) {
    let create = format!("CREATE VIRTUAL TABLE s USING {module}(x)");
    let insert = "INSERT INTO s VALUES ('kept'), ('forgotten')";
    stage.run(0, &[&create, insert, "DELETE FROM s WHERE x = 'forgotten'"]).await;
    stage.fill_the_parent().await;
}

async fn count(stage: &Stage, database: usize, from: &str) -> u32 {
    let reply = stage.sql(database, &[&format!("SELECT count(*) FROM {from}")]).await.unwrap();
    reply["response"]["result"]["rows"][0][0]["value"].as_str().unwrap().parse().unwrap()
}

const IN_FTS5: &str = "s_data WHERE instr(block, CAST('rgotten' AS BLOB))";
const IN_FTS4: &str = "s_segdir WHERE instr(root, CAST('rgotten' AS BLOB))";

#[test]
fn a_fork_has_no_deleted_words_that_an_incremental_merge_kept() {
    play(2, sharing(), |stage| async move {
        let leftovers = "(SELECT block FROM s_segments UNION ALL SELECT root FROM s_segdir) \
                         WHERE instr(block, CAST('rgotten' AS BLOB))";
        for sql in [
            "CREATE VIRTUAL TABLE s USING fts4(x, prefix='2,3')",
            "INSERT INTO s VALUES ('kept'), ('forgotten')",
            "DELETE FROM s WHERE x = 'forgotten'",
            "INSERT INTO s(s) VALUES ('merge=500,2')",
        ] {
            stage.run(0, &[sql]).await;
        }
        stage.fill_the_parent().await;
        stage.fork(0, 1).await;
        stage.fork(1, 2).await;
        assert_ne!(count(&stage, 0, leftovers).await, 0);
        assert_eq!(count(&stage, 1, leftovers).await, 0);
        assert_eq!(count(&stage, 1, "s WHERE s MATCH 'ke*'").await, 1);
        assert!(stage.audit.record(&name(2)).unwrap().layers.iter().all(|it| it.id.is_on_loan()));
    });
}

#[test]
fn a_fork_has_no_deleted_words_and_its_own_forks_share_again() {
    for (module, leftovers) in [("fts5", IN_FTS5), ("fts4", IN_FTS4)] {
        let config = Config { retain: Retention(seconds(3600)), ..sharing() };
        play(2, config, move |stage| async move {
            let boxes = "CREATE VIRTUAL TABLE r USING rtree(id, low, high)";
            stage.run(0, &[boxes, "INSERT INTO r VALUES (1, 2, 3)"]).await;
            delete_a_word(&stage, module).await;
            let earlier = Some(Point::TxId(TxId(stage.txid().await)));
            stage.run(0, &["DELETE FROM t WHERE i = 1"]).await;
            stage.fork(0, 1).await;
            stage.fork_state(0, earlier, 2).await;
            stage.fork(1, 3).await;
            assert!(
                stage.audit.record(&name(3)).unwrap().layers.iter().all(|it| it.id.is_on_loan())
            );
            assert_ne!(count(&stage, 0, leftovers).await, 0);
            for (fork, rows) in [(1, 499), (2, 500), (3, 499)] {
                assert_eq!(count(&stage, fork, leftovers).await, 0, "{module}, fork {fork}");
                assert_eq!(count(&stage, fork, "s WHERE s MATCH 'kept'").await, 1);
                assert_eq!(count(&stage, fork, "t").await, rows);
                stage
                    .run(
                        fork,
                        &[
                            "INSERT INTO s VALUES ('new')",
                            "INSERT INTO s(s) VALUES ('integrity-check')",
                        ],
                    )
                    .await;
            }
            for database in 0..4 {
                stage.delete(database).await.unwrap();
            }
            stage.expect_no_layers().await;
        });
    }
}
