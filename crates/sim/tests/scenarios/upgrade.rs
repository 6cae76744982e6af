//! A fleet of format 3 moves to format 4 under load.

use futures::future::join;
use roost_format::{Damage, Format, Point, SettingsRecord, Stored, TxId, keys};
use roost_layout as layout;
use roost_node::{Account, Config, Failure, Node, Retention, Upgrade};
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Machine, Requests};

use crate::stage::{ROW, Stage, config, name, play, seconds};

const BUSY: usize = 12;
const SLEEPER: usize = BUSY;
const LARGE: Effect = Effect::Blob { bytes: 300_000 };

pub fn of_format_4(config: Config) -> Config {
    Config { format: Format::V4, ..config }
}

/// For the stories of fleets that an earlier build created.
pub fn of_format_3(config: Config) -> Config {
    Config { format: Format::V3, ..config }
}

impl Stage {
    /// For a stage with no nodes yet. They could serve format 4, and their fleet has not been upgraded.
    pub async fn begin_in_format_3(&self, nodes: usize) {
        self.create_in(Format::V3);
        self.grow(nodes).await;
    }

    pub fn has_life(&self, database: usize) -> bool {
        self.audit.record(&name(database)).unwrap().life.is_some()
    }
}

#[test]
fn nodes_are_replaced_one_at_a_time_and_then_every_busy_database_changes_and_no_sleeper() {
    play(0, of_format_4(Config { sleep_after: seconds(20), ..config() }), async |stage| {
        let machines = [0, 1, 2].map(Machine);
        for machine in machines {
            stage.start_with(machine, Config { format: Format::V3, ..stage.config.clone() });
        }
        stage.until(|| stage.has_settled()).await;
        for database in [0, SLEEPER] {
            stage.write(database, LARGE).await;
            stage.until_asleep(database).await;
        }
        let sleeper = || stage.bucket.bytes(&keys::database(&name(SLEEPER)));
        let asleep = sleeper();

        let deploy = async {
            for machine in machines {
                assert!(matches!(stage.upgrade().await, Upgrade::HeldUpBy(_)));
                stage.drain(machine).await;
                stage.crash(machine);
                stage.start(machine);
                stage.until(|| stage.has_settled()).await;
            }
            assert!(!(0..BUSY).any(|database| stage.has_life(database)));
            assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V4));
        };
        let (longest, ()) =
            join(stage.keep_writing(BUSY, seconds(90), Manner::DOGGED), deploy).await;
        assert!(longest < seconds(3), "a write waited for {longest:?}");
        assert!((0..BUSY).all(|database| stage.has_life(database)));
        assert!(sleeper() == asleep, "a sleeper was rewritten");

        stage.write(SLEEPER, ROW).await;
        assert!(stage.has_life(SLEEPER));
        machines.into_iter().for_each(|machine| stage.crash(machine));
        stage.grow(1).await;
        stage.read_back(BUSY + 1).await;
    });
}

#[test]
fn a_node_without_the_switch_refuses_a_fleet_of_format_4() {
    play(0, Config { format: Format::V3, ..config() }, async |stage| {
        stage.create_in(Format::V4);
        let refusal = stage.refusal_to_start().await.unwrap();
        assert_eq!((refusal.key.as_str(), refusal.damage), (keys::FLEET, Damage::Newer(4)));
    });
}

#[test]
fn a_node_that_has_not_noticed_the_upgrade_takes_over_from_one_that_has() {
    play(0, of_format_4(config()), async |stage| {
        stage.begin_in_format_3(2).await;
        stage.write(0, ROW).await;
        let (owner, unaware) = (stage.owner(0), stage.all_but(stage.owner(0))[0]);
        let _blind =
            stage.bucket.inject(Some(unaware), BucketFault::Hang(Requests::Under(layout::FLEET)));
        stage.upgrade().await;
        stage.keep_writing(1, seconds(20), Manner::DOGGED).await;
        assert!(stage.has_life(0));
        stage.crash(owner);
        stage.write(0, LARGE).await;
        stage.until_asleep(0).await;
        assert!(stage.audit.record(&name(0)).unwrap().layers[0].secret().is_some());
        stage.read_back(1).await;
    });
}

#[test]
fn a_claim_borrows_plain_commits_and_the_next_replays_those_and_encrypted_ones() {
    let borrowing = Config { borrow_from: Default::default(), ..config() };
    play(0, of_format_4(borrowing), async |stage| {
        stage.begin_in_format_3(1).await;
        let no_layers =
            stage.bucket.inject(None, BucketFault::Hang(Requests::Under(layout::LAYERS)));
        stage.write(0, LARGE).await;
        for _ in 0..2 {
            stage.crash(stage.owner(0));
            stage.upgrade().await;
            stage.grow(1).await;
            stage.write(0, ROW).await;
        }
        assert_eq!([Moment::Upgraded, Moment::BorrowedTwice].map(|it| stage.times(it)), [1, 1]);
        drop(no_layers);
        stage.until_asleep(0).await;
        stage.read_back(1).await;
    });
}

#[test]
fn no_node_denies_that_there_is_history_once_the_upgrade_is_done() {
    play(0, of_format_4(config()), async |stage| {
        stage.begin_in_format_3(1).await;
        let ask = async |node: Node| Ok(node.history(&Account::own(&name(0))).await.unwrap_err());
        assert_eq!(stage.call(Machine(0), ask).await.unwrap(), Failure::no_history());
        assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V4));
        assert_eq!(stage.call(Machine(0), ask).await.unwrap(), Failure::no_database(&name(0)));
    });
}

#[test]
fn a_database_that_is_exported_again_and_again_begins_its_history_all_the_same() {
    play(0, of_format_4(config()), async |stage| {
        stage.begin_in_format_3(1).await;
        stage.write(0, LARGE).await;
        let before = stage.export(0).await.unwrap();
        assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V4));
        for _ in 0..8 {
            stage.sim.sleep(seconds(5)).await;
            assert!(stage.export(0).await.unwrap() == before);
        }
        assert!(stage.has_life(0));
    });
}

#[test]
fn a_commit_with_no_stamp_is_named_only_by_times_that_are_known_to_be_after_it() {
    play(0, of_format_4(config()), async |stage| {
        stage.begin_in_format_3(1).await;
        stage.write(0, ROW).await;
        stage.sim.sleep(seconds(10)).await;
        stage.write(0, ROW).await;
        assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V4));
        let three_seconds_back = async |node: Node| {
            let account = Account::own(&name(0));
            let newest = node.history(&account).await?.newest;
            let export = node.export_at(&account, Some(Point::At(newest.at - seconds(3)))).await;
            Ok((newest.txid, export.map(|it| it.txid).map_err(|it| it.to_string())))
        };
        let (_, refusal) = stage.call(Machine(0), three_seconds_back).await.unwrap();
        assert!(refusal.unwrap_err().contains("is not kept"));

        stage.until_asleep(0).await;
        let unstamped = stage.audit.record(&name(0)).unwrap().txid;
        stage.run(0, &["SELECT roost_owner()"]).await;
        stage.sim.sleep(seconds(5)).await;
        stage.run(0, &["CREATE TABLE mistake (x)"]).await;
        assert_eq!(stage.call(Machine(0), three_seconds_back).await.unwrap().1, Ok(unstamped));
    });
}

#[test]
fn a_sleeper_that_is_written_just_after_the_upgrade_has_a_history() {
    play(0, of_format_4(crate::stage::sleepy()), async |stage| {
        stage.begin_in_format_3(1).await;
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V4));
        stage.write(0, ROW).await;
        assert!(stage.has_life(0));
    });
}

#[test]
fn so_has_one_that_was_read_just_before_it_or_whose_node_is_slow_to_read_the_format() {
    for is_slow in [false, true] {
        play(0, of_format_4(config()), move |stage| async move {
            stage.begin_in_format_3(1).await;
            stage.write(0, ROW).await;
            stage.until_asleep(0).await;
            if !is_slow {
                stage.run(0, &["SELECT 1"]).await;
                assert_eq!(stage.audit.owner(&name(0)), None);
            }
            let stall = is_slow.then(|| {
                stage.bucket.inject(Some(Machine(0)), BucketFault::StallUnder(layout::FLEET))
            });
            assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V4));
            let end_the_stall = async {
                stage.sim.sleep(seconds(8)).await;
                drop(stall);
            };
            let write = async {
                stage.write(0, ROW).await;
                assert!(stage.has_life(0), "is_slow: {is_slow}");
            };
            join(write, end_the_stall).await;
        });
    }
}

#[test]
fn the_history_of_an_epoch_from_before_the_upgrade_names_its_latest_commit() {
    play(0, of_format_4(config()), async |stage| {
        stage.begin_in_format_3(1).await;
        stage.run(0, &["CREATE TABLE t (x)"]).await;
        stage.run(0, &["INSERT INTO t VALUES (1)"]).await;
        assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V4));
        let ask = async |node: Node| node.history(&Account::own(&name(0))).await;
        let extent = stage.call(Machine(0), ask).await.unwrap();
        assert_eq!((extent.oldest.txid.0, extent.newest.txid.0), (2, 2));
    });
}

/// See journal/bugs/upgrade_misses_a_frozen_node.md.
#[test]
#[should_panic(expected = "the upgrade shuts out a node")]
fn a_node_of_the_earlier_build_that_is_frozen_holds_the_upgrade_up() {
    play(0, of_format_4(config()), async |stage| {
        stage.begin_in_format_3(2).await;
        let earlier = stage.start_with(Machine(2), of_format_3(config()));
        stage.until(|| stage.has_settled()).await;
        let _frozen = earlier.freeze(None);
        assert!(matches!(stage.upgrade().await, Upgrade::HeldUpBy(_)));
        stage.keep_writing(BUSY, seconds(20), Manner::DOGGED).await;
        assert!(
            matches!(stage.upgrade().await, Upgrade::HeldUpBy(_)),
            "the upgrade shuts out a node"
        );
    });
}

/// A known issue: see journal/bugs/shortest_retention_wins.md.
#[test]
#[should_panic(expected = "the history is gone")]
fn the_short_retention_of_a_first_upgraded_node_that_runs_alone_destroys_no_history() {
    play(
        1,
        of_format_4(Config { retain: Retention(seconds(86_400)), ..config() }),
        async |stage| {
            stage.run(0, &["CREATE TABLE t AS SELECT 1"]).await;
            stage.drain(Machine(0)).await;
            stage.crash(Machine(0));
            let retain = Retention(seconds(0));
            // What such a node stores in a fleet that only earlier releases have served.
            let first =
                SettingsRecord { retain: retain.0, expects_peers: true, ..Default::default() };
            stage.bucket.tamper(keys::SETTINGS, |_| Some(first.encode().into()));
            stage.start_with(
                Machine(1),
                Config { retain, is_retain_given: true, ..stage.config.clone() },
            );
            stage.sim.sleep(seconds(16 * 60)).await;
            stage.run(0, &["DELETE FROM t"]).await;
            stage.export(0).await.unwrap();

            stage.grow(1).await;
            let export = async |node: Node| {
                node.export_at(&Account::own(&name(0)), Some(Point::TxId(TxId(1)))).await.map(drop)
            };
            let exported = stage.call(Machine(1), export).await;
            assert!(
                !format!("{exported:?}").contains(Failure::HISTORY_EXPIRED),
                "the history is gone"
            );
            exported.unwrap();
        },
    );
}
