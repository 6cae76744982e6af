//! A fleet of format 4 moves to format 5 under load.

use futures::future::join;
use roost_format::{Damage, Format, Identity, keys};
use roost_layout as layout;
use roost_node::{Config, Upgrade};
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Machine, Requests};

use crate::stage::{ROW, Stage, config, name, play, seconds};

const BUSY: usize = 12;
const SLEEPER: usize = BUSY;
const LARGE: Effect = Effect::Blob { bytes: 300_000 };

pub fn of_format_4(config: Config) -> Config {
    Config { format: Format::V4, ..config }
}

fn of_format_5(config: Config) -> Config {
    Config { format: Format::V5, ..config }
}

impl Stage {
    /// For a stage with no nodes yet. They could serve format 5, and their fleet has not been upgraded.
    pub async fn begin_in_format_4(&self, nodes: usize) {
        self.create_in(Format::V4);
        self.grow(nodes).await;
    }

    pub fn identity(&self, database: usize) -> Option<Identity> {
        self.audit.record(&name(database)).unwrap().identity()
    }

    fn is_upgraded(&self, database: usize) -> bool {
        self.identity(database).is_some()
    }
}

#[test]
fn nodes_are_replaced_one_at_a_time_and_then_every_busy_database_changes_and_no_sleeper() {
    play(0, of_format_5(Config { sleep_after: seconds(20), ..config() }), async |stage| {
        let machines = [0, 1, 2].map(Machine);
        for machine in machines {
            stage.start_with(machine, Config { format: Format::V4, ..stage.config.clone() });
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
            assert!(!(0..BUSY).any(|database| stage.is_upgraded(database)));
            assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V5));
        };
        let (longest, ()) =
            join(stage.keep_writing(BUSY, seconds(90), Manner::DOGGED), deploy).await;
        assert!(longest < seconds(3), "a write waited for {longest:?}");
        assert!((0..BUSY).all(|database| stage.is_upgraded(database)));
        assert!(sleeper() == asleep, "a sleeper was rewritten");

        stage.write(SLEEPER, ROW).await;
        assert!(stage.is_upgraded(SLEEPER));
        machines.into_iter().for_each(|machine| stage.crash(machine));
        stage.grow(1).await;
        stage.read_back(BUSY + 1).await;
    });
}

#[test]
fn a_node_without_the_switch_refuses_a_fleet_of_format_5() {
    play(0, Config { format: Format::V4, ..config() }, async |stage| {
        stage.create_in(Format::V5);
        let refusal = stage.refusal_to_start().await.unwrap();
        assert_eq!((refusal.key.as_str(), refusal.damage), (keys::FLEET, Damage::Newer(5)));
    });
}

#[test]
fn a_node_refuses_a_fleet_from_before_format_4_until_that_is_upgraded() {
    for format in [Format::V2, Format::V3] {
        play(0, config(), move |stage| async move {
            stage.create_in(format);
            let refusal = stage.refusal_to_start().await.unwrap();
            assert_eq!(refusal.damage, Damage::NeedsUpgrade(format as u8));
            assert_eq!(stage.upgrade().await, Upgrade::Done(stage.config.format));
            stage.grow(1).await;
            stage.write(0, ROW).await;
        });
    }
}

#[test]
fn a_node_that_has_not_noticed_the_upgrade_takes_over_from_one_that_has() {
    play(0, of_format_5(config()), async |stage| {
        stage.begin_in_format_4(2).await;
        stage.write(0, ROW).await;
        let (owner, unaware) = (stage.owner(0), stage.all_but(stage.owner(0))[0]);
        let _blind =
            stage.bucket.inject(Some(unaware), BucketFault::Hang(Requests::Under(layout::FLEET)));
        stage.upgrade().await;
        stage.keep_writing(1, seconds(20), Manner::DOGGED).await;
        assert!(stage.is_upgraded(0));
        stage.crash(owner);
        stage.write(0, LARGE).await;
        stage.until_asleep(0).await;
        assert!(stage.is_upgraded(0));
        stage.read_back(1).await;
    });
}

#[test]
fn a_database_that_is_exported_again_and_again_is_upgraded_all_the_same() {
    play(0, of_format_5(config()), async |stage| {
        stage.begin_in_format_4(1).await;
        stage.write(0, LARGE).await;
        let before = stage.export(0).await.unwrap();
        assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V5));
        for _ in 0..8 {
            stage.sim.sleep(seconds(5)).await;
            assert!(stage.export(0).await.unwrap() == before);
        }
        assert!(stage.is_upgraded(0));
    });
}

#[test]
fn a_sleeper_that_is_written_just_after_the_upgrade_has_the_new_format() {
    play(0, of_format_5(crate::stage::sleepy()), async |stage| {
        stage.begin_in_format_4(1).await;
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V5));
        stage.write(0, ROW).await;
        assert!(stage.is_upgraded(0));
    });
}

#[test]
fn so_has_one_that_was_read_just_before_it_or_whose_node_is_slow_to_read_the_format() {
    for is_slow in [false, true] {
        play(0, of_format_5(config()), move |stage| async move {
            stage.begin_in_format_4(1).await;
            stage.write(0, ROW).await;
            stage.until_asleep(0).await;
            if !is_slow {
                stage.run(0, &["SELECT 1"]).await;
                assert_eq!(stage.audit.owner(&name(0)), None);
            }
            let stall = is_slow.then(|| {
                stage.bucket.inject(Some(Machine(0)), BucketFault::StallUnder(layout::FLEET))
            });
            assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V5));
            let end_the_stall = async {
                stage.sim.sleep(seconds(8)).await;
                drop(stall);
            };
            let write = async {
                stage.write(0, ROW).await;
                assert!(stage.is_upgraded(0), "is_slow: {is_slow}");
            };
            join(write, end_the_stall).await;
        });
    }
}

/// See journal/bugs/upgrade_misses_a_frozen_node.md.
#[test]
#[should_panic(expected = "the upgrade shuts out a node")]
fn a_node_of_the_earlier_build_that_is_frozen_holds_the_upgrade_up() {
    play(0, of_format_5(config()), async |stage| {
        stage.begin_in_format_4(2).await;
        let earlier = stage.start_with(Machine(2), of_format_4(config()));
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

#[test]
fn a_busy_database_takes_an_identity_at_the_upgrade_and_keeps_it_until_it_is_replaced() {
    play(0, Config { format: Format::V5, ..config() }, async |stage| {
        stage.begin_in_format_4(2).await;
        stage.keep_writing(1, seconds(10), Manner::DOGGED).await;
        assert_eq!(stage.identity(0), None);
        assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V5));
        stage.keep_writing(1, seconds(20), Manner::DOGGED).await;
        let first = stage.identity(0).unwrap();
        stage.crash(stage.owner(0));
        stage.write(0, LARGE).await;
        stage.until_asleep(0).await;
        assert_eq!(stage.identity(0), Some(first));
        stage.read_back(1).await;

        stage.run(1, &["CREATE TABLE t (x)"]).await;
        let created = stage.identity(1).unwrap();
        stage.delete(1).await.unwrap();
        let deleted = stage.identity(1).unwrap();
        assert!(created != first && deleted != created);
    });
}

#[test]
fn a_claim_that_borrows_commits_of_format_4_stores_the_identity_that_it_serves() {
    let borrowing = Config { borrow_from: Default::default(), format: Format::V5, ..config() };
    play(0, borrowing, async |stage| {
        stage.begin_in_format_4(1).await;
        let no_layers =
            stage.bucket.inject(None, BucketFault::Hang(Requests::Under(layout::LAYERS)));
        stage.write(0, LARGE).await;
        stage.crash(stage.owner(0));
        stage.upgrade().await;
        stage.grow(1).await;
        stage.write(0, ROW).await;
        assert!(!stage.audit.record(&name(0)).unwrap().borrowed.is_empty());
        let claimed = stage.identity(0).unwrap();
        drop(no_layers);
        stage.until_asleep(0).await;
        assert_eq!(stage.identity(0), Some(claimed));
        stage.read_back(1).await;
    });
}
