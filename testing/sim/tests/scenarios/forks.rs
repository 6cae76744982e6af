//! Forks that share their parent's layers. Those stay while any fork needs them, and no longer.

use std::pin::pin;
use std::time::Duration;

use futures::future::{join, join_all, select};
use roost_format::{Point, TxId, keys};
use roost_layout as layout;
use roost_node::{Account, Caller, Config, Inspector, Node};
use roost_protocol::retention::Retention;
use roost_protocol::scheduler::tuning::transfers::TURN_WAIT;
use roost_sim::check::Moment;
use roost_sim::world::{BucketFault, Machine, Verb};

use crate::damage::FLIP_FIRST;
use crate::deletion::crowd_the_bucket;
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

    async fn expect_the_parents_layers_to_go(&self) {
        let are_gone = || self.bucket.keys(&keys::layers(&name(0))).is_empty();
        self.sim.sleep(GONE_WITHIN).await;
        assert!(are_gone(), "layers stay");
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

/// A parent's swap with a pin lands after the pin's note has been dealt with, and within the six minutes that a write may take.
#[test]
fn a_pin_whose_note_has_gone_does_not_keep_a_deleted_parents_layers() {
    play_seeds(1, 2, sharing(), async |stage| {
        stage.fill_the_parent().await;
        crowd_the_bucket(&stage);
        let record = &*keys::database(&name(0)).leak();
        stage.run(0, &["DELETE FROM t WHERE i = 1"]).await;
        let stall = stage.bucket.inject(None, BucketFault::StallWritesUnder(record));
        let [from, to] = [0, 1].map(|database| Account::own(&name(database)));
        let fork = async move |node: Node| node.fork(&from, &to, Caller::ANY_WRITER, None).await;
        stage.call(Machine(0), fork).await.unwrap_err();
        stage.sim.sleep(seconds(200)).await;
        drop(stall);
        stage.until(|| stage.pins(0) == 1).await;
        stage.delete(0).await.unwrap();
        stage.expect_the_parents_layers_to_go().await;
    });
}

/// Either gives the name a new history, which has nothing of the loan.
#[test]
fn a_deleted_fork_returns_its_loan_although_its_name_has_since_refused_a_key_or_been_used() {
    for is_used in [false, true] {
        let config = Config { retain: Retention(seconds(86_400)), ..sharing() };
        play_seeds(1, 2, config, move |stage| async move {
            stage.fill_the_parent().await;
            for (parent, child) in [(0, 1), (1, 2)] {
                stage.fork(parent, child).await;
                stage.delete(parent).await.unwrap();
            }
            let undo = async |node: Node| {
                let (account, point) = (Account::own(&name(1)), Point::TxId(TxId(1)));
                node.restore(&account, point, Caller::ANY_WRITER, Some("undo")).await
            };
            stage.call(Machine(0), undo).await.unwrap_err();
            for sql in [FILL, "DROP TABLE t"].repeat(if is_used { 6 } else { 0 }) {
                stage.run(1, &[sql]).await;
                stage.until_asleep(1).await;
            }
            stage.until_asleep(1).await;
            stage.delete(2).await.unwrap();
            stage.expect_the_parents_layers_to_go().await;
        });
    }
}

#[test]
fn a_review_that_has_failed_for_half_an_hour_is_made_soon_after_it_can_be() {
    play_seeds(1, 1, sharing(), async |stage| {
        stage.fill_the_parent().await;
        stage.fork(0, 1).await;
        stage.delete(0).await.unwrap();
        crowd_the_bucket(&stage);
        let record = &*keys::database(&name(0)).leak();
        let garbling = stage.bucket.inject(None, BucketFault::Garbles(record));
        stage.delete(1).await.unwrap();
        stage.sim.sleep(seconds(2100)).await;
        drop(garbling);
        stage.expect_the_parents_layers_to_go().await;
    });
}

/// A known issue: see journal/bugs/deleted_fork_keeps_loan.md.
#[test]
#[should_panic(expected = "layers stay")]
fn a_parents_layers_go_with_its_last_fork_while_the_searches_of_other_databases_hang() {
    play_seeds(1, 1, sharing(), async |stage| {
        stage.fill_the_parent().await;
        stage.fork(0, 1).await;
        stage.delete(0).await.unwrap();
        crowd_the_bucket(&stage);
        let mut stalls = Vec::new();
        for other in 2..8 {
            stage.run(other, &[FILL]).await;
            stage.until_asleep(other).await;
        }
        for other in 2..8 {
            stage.delete(other).await.unwrap();
            let layers = &*keys::layers(&name(other)).leak();
            stalls.push(stage.bucket.inject(None, BucketFault::StallUnder(layers)));
            stage.sim.sleep(seconds(60)).await;
        }
        stage.sim.sleep(seconds(900)).await;
        stage.delete(1).await.unwrap();
        stage.expect_the_parents_layers_to_go().await;
    });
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

fn shares_all(stage: &Stage, fork: usize) -> bool {
    let layers = stage.audit.record(&name(fork)).unwrap().layers.clone();
    !layers.is_empty() && layers.iter().all(|it| it.id.is_on_loan())
}

/// A known issue: see journal/bugs/search_forks_refused.md.
#[test]
#[should_panic(expected = "the source is copied")]
fn a_fork_shares_a_search_index_in_descending_order_from_which_nothing_was_deleted() {
    play_seeds(1, 1, sharing(), async |stage| {
        stage.run(0, &["CREATE VIRTUAL TABLE s USING fts4(x, order=desc)", FILL]).await;
        for _ in 0..3 {
            stage.run(0, &["INSERT INTO s SELECT hex(randomblob(99)) FROM t"]).await;
        }
        stage.until_asleep(0).await;
        stage.fork(0, 1).await;
        assert!(shares_all(&stage, 1), "the source is copied");
    });
}

#[test]
fn forks_share_a_search_index_of_several_segments_and_only_the_first_reads_it() {
    for module in ["fts5", "fts4"] {
        play_seeds(1, 2, sharing(), move |stage| async move {
            stage.run(0, &[&format!("CREATE VIRTUAL TABLE s USING {module}(x)"), FILL]).await;
            for _ in 0..3 {
                stage.run(0, &["INSERT INTO s SELECT hex(randomblob(99)) FROM t"]).await;
            }
            stage.until_asleep(0).await;
            join_all((1..129).map(|child| stage.fork(0, child))).await;
            let requests = stage.bucket.requests_during(stage.fork(0, 129)).await;
            assert!((1..130).all(|child| shares_all(&stage, child)), "{module}");
            let is_a_read = |verb, key| verb == Verb::Get && layout::selects(layout::LAYERS, key);
            let reads = requests.iter().filter(|it| is_a_read(it.verb, &it.key)).count();
            let layers = stage.audit.record(&name(0)).unwrap().layers.len();
            assert!(reads <= layers, "{reads} reads of {layers} layers");
        });
    }
}

#[test]
fn a_fork_that_copies_keeps_nothing_of_its_deleted_source() {
    play_seeds(1, 2, sharing(), async |stage| {
        delete_a_word(&stage, "fts5").await;
        stage.fork(0, 1).await;
        stage.delete(0).await.unwrap();
        let are_gone = || stage.bucket.keys(&keys::layers(&name(0))).is_empty();
        assert!(!are_gone() && stage.sim.eventually(seconds(180), are_gone).await);
        assert_eq!(stage.audit.record(&name(1)).unwrap().loans().count(), 0);
        assert_eq!(count(&stage, 1, IN_FTS5).await, 0);
        assert_eq!(count(&stage, 1, "t").await, 500);
    });
}

#[test]
fn a_purged_fork_is_no_larger_than_its_source_and_keeps_its_rowids() {
    play_seeds(1, 1, sharing(), async |stage| {
        delete_a_word(&stage, "fts5").await;
        let more = "INSERT INTO s SELECT hex(randomblob(999)) FROM t";
        stage.run(0, &[more, "DELETE FROM t WHERE i < 9"]).await;
        stage.fork(0, 1).await;
        let [source, fork] = [0, 1].map(|it| stage.audit.record(&name(it)).unwrap().page_count);
        assert!(fork <= source, "{fork} pages from {source}");
        assert_eq!(count(&stage, 1, IN_FTS5).await, 0);
        assert_eq!(count(&stage, 1, "t WHERE rowid = i").await, 492);
    });
}

/// One word's entries take more than a value may, so no merge of the whole index can succeed.
#[test]
fn a_search_index_that_cannot_be_merged_is_rebuilt_for_a_fork_or_else_the_fork_is_refused() {
    let mut config = sharing();
    config.limits.value_bytes = 3 << 19;
    play_seeds(1, 1, config, async |stage| {
        for (database, content) in [(0, ""), (2, ", content=c")] {
            let create = format!("CREATE VIRTUAL TABLE s USING fts4(x{content})");
            let insert = "INSERT INTO s (rowid, x) SELECT 1, x FROM c";
            stage
                .run(database, &["CREATE TABLE c AS SELECT 'forgotten' AS x", &create, insert])
                .await;
            for row in 2..14 {
                let words = "replace(hex(zeroblob(75000)), 0, 'a ')";
                stage
                    .run(database, &[&format!("INSERT INTO s (rowid, x) VALUES ({row}, {words})")])
                    .await;
            }
            stage.run(database, &["DELETE FROM s WHERE rowid = 1", "DELETE FROM c"]).await;
        }
        stage.fork(0, 1).await;
        assert_ne!(count(&stage, 0, IN_FTS4).await, 0);
        assert_eq!(count(&stage, 1, IN_FTS4).await, 0);
        assert_eq!(count(&stage, 1, "s WHERE s MATCH 'a'").await, 12);
        assert!(!stage.export(0).await.unwrap().windows(7).any(|it| it == b"rgotten"));

        let [from, to] = [2, 3].map(|database| Account::own(&name(database)));
        let fork = async move |node: Node| node.fork(&from, &to, Caller::ANY_WRITER, None).await;
        let refusal = format!("{:?}", stage.call(Machine(0), fork).await.unwrap_err());
        assert!(refusal.contains("may hold deleted words"), "{refusal}");
        stage.export(2).await.unwrap();
    });
}

#[test]
fn forks_that_must_copy_wait_for_each_other_for_as_long_as_that_takes() {
    play_seeds(1, 2, sharing(), async |stage| {
        delete_a_word(&stage, "fts5").await;
        let (_, took) = stage.timed(join_all((1..129).map(|child| stage.fork(0, child)))).await;
        assert!(took > TURN_WAIT, "{took:?}");
        assert_eq!(count(&stage, 128, IN_FTS5).await, 0);
    });
}

/// The fork's record can be read, so each review of the pin finds the fork undecided.
#[test]
fn a_pin_outlasts_its_reviews_while_its_forks_swap_is_on_its_way() {
    play(1, sharing(), async |stage| {
        stage.fill_the_parent().await;
        let original = stage.export(0).await.unwrap();
        let [from, to] = [0, 1].map(|database| Account::own(&name(database)));
        let fork = async move |node: Node| node.fork(&from, &to, Caller::ANY_WRITER, None).await;
        let pinned = stage.audit.next(Moment::Checkpointed);
        let hold_it_up = async {
            pinned.await;
            let record = &*keys::database(&name(1)).leak();
            let _stall = stage.bucket.inject(None, BucketFault::StallWritesUnder(record));
            stage.delete(0).await.unwrap();
            stage.sim.sleep(GONE_WITHIN).await;
            assert_eq!(stage.pins(0), 1);
        };
        _ = join(stage.call(Machine(0), fork), hold_it_up).await;
        stage.until(|| stage.times(Moment::Shared) == 1).await;
        assert!(stage.export(1).await.unwrap() == original);
    });
}
