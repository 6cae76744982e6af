//! A record that is set back or removed before the catalogue has heard of its last wake is damage all the same.

use futures::future::join;
use roost_format::{Damage, Format, keys};
use roost_layout as layout;
use roost_node::{Account, Caller, Config, Failure, Inspector, ListingQuery, Node};
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Cut, Machine, Requests};

use crate::damage::{REMOVE, expect_damage};
use crate::stage::{ROW, Stage, name, pipeline, play, seconds, sleepy};

const DATABASES: usize = 12;
const OPERATOR: Machine = Machine(9);

fn catalogued() -> Config {
    Config { format: Format::V5, ..sleepy() }
}

impl Stage {
    /// From now on the running nodes make no entries.
    fn mute_catalogue(&self) -> impl Sized + use<> {
        let mute = |machine| {
            let hang = BucketFault::Hang(Requests::WritesUnder(layout::CATALOGUE));
            self.bucket.inject(Some(machine), hang)
        };
        Vec::from_iter(self.running().into_iter().map(mute))
    }

    fn records(&self) -> Vec<Vec<u8>> {
        (0..DATABASES).map(|it| self.bucket.bytes(&keys::database(&name(it)))).collect()
    }

    async fn records_of_sleepers(&self) -> Vec<Vec<u8>> {
        self.write_all(DATABASES, Manner::DOGGED).await;
        self.until(|| (0..DATABASES).all(|it| self.audit.owner(&name(it)).is_none())).await;
        self.records()
    }

    /// With no `older` records, they are removed with their markers.
    fn set_back(&self, older: &[Vec<u8>]) {
        for database in 0..DATABASES {
            let (name, older) = (name(database), older.get(database).cloned());
            if older.is_none() {
                self.bucket.tamper(&keys::creation_marker(&name), REMOVE);
            }
            self.bucket.tamper(&keys::database(&name), |_| older);
        }
    }

    /// All at once, by a read that could be answered with no claim, and then by a request that could create them.
    async fn expect_damage_through(&self, via: Machine) {
        for sql in ["SELECT 1", "CREATE TABLE other (x)"] {
            let body = format!(r#"{{"requests":[{{"type":"execute","stmt":{{"sql":"{sql}"}}}}]}}"#);
            let ask =
                async |database| match self.request(via, pipeline(database, body.clone())).await {
                    // An attempt has gone to a dead node that was not yet sealed.
                    Err(Unanswered::Failed(Failure::OutcomeUnknown(_))) => {
                        self.request(via, pipeline(database, body.clone())).await
                    }
                    answer => answer,
                };
            for answer in futures::future::join_all((0..DATABASES).map(&ask)).await {
                assert!(
                    matches!(answer, Err(Unanswered::Failed(Failure::Damaged(_)))),
                    "{answer:?}"
                );
            }
        }
    }
}

#[test]
fn a_dead_homes_log_shows_a_wake_that_the_catalogue_lacks() {
    for (is_removed, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        play(2, catalogued(), move |stage| async move {
            let older = if is_removed { Vec::new() } else { stage.records_of_sleepers().await };
            let muted = stage.mute_catalogue();
            stage.write_all(DATABASES, Manner::DOGGED).await;
            stage.running().into_iter().for_each(|machine| stage.crash(machine));
            stage.set_back(&older);
            drop(muted);
            let via = if is_restarted { Machine(0) } else { Machine(2) };
            stage.start(via);
            stage.until(|| stage.node(via).is_some_and(|node| node.is_ready())).await;
            // The first way of asking leaves an entry, so the last two databases are each asked about in another.
            let describe = async |node: Node| node.describe(&Account::own(&name(10))).await;
            let described = stage.call(via, describe).await;
            assert!(
                matches!(described, Err(Unanswered::Failed(Failure::Damaged(_)))),
                "{described:?}"
            );
            stage.until(|| stage.has_settled()).await;
            assert!(matches!(stage.export(11).await, Err(Unanswered::Failed(Failure::Damaged(_)))));
            stage.expect_damage_through(via).await;
            assert_eq!(stage.times(Moment::Swept), 0);
        });
    }
}

#[test]
fn a_backup_and_an_export_from_the_bucket_look_in_the_logs_too() {
    #[derive(Clone, Copy, PartialEq)]
    enum Wakers {
        Alive,
        Dead,
        Sealed,
    }
    for is_removed in [false, true] {
        for wakers in [Wakers::Alive, Wakers::Dead, Wakers::Sealed] {
            play(2, catalogued(), move |stage| async move {
                let (backup, mut older) = (stage.on_an_empty_bucket(), Vec::new());
                let back_up = async || {
                    stage.back_up(OPERATOR, &backup, false, seconds(600)).await.unwrap().unwrap()
                };
                if !is_removed {
                    // The next run then lists the very versions that this one has copied.
                    older = stage.records_of_sleepers().await;
                    assert_eq!(back_up().await.copied, DATABASES as u64);
                }
                let _muted = stage.mute_catalogue();
                stage.write_all(DATABASES, Manner::DOGGED).await;
                if wakers != Wakers::Alive {
                    stage.running().into_iter().for_each(|machine| stage.crash(machine));
                }
                stage.set_back(&older);
                if wakers == Wakers::Sealed {
                    stage.grow(1).await;
                    stage.until(|| stage.has_settled()).await;
                }
                let export = async |it: Inspector| it.state(&name(0)).await.map(drop);
                let refusal = stage.inspect(OPERATOR, 1000.0, export).await.unwrap_err();
                let damage = if is_removed { Damage::Missing } else { Damage::Older };
                assert_eq!((refusal.key, refusal.damage), (keys::database(&name(0)), damage));
                assert_eq!(back_up().await.unreadable, DATABASES as u64);
                assert_eq!(stage.times(Moment::Swept), 0);
            });
        }
    }
}

#[test]
fn a_survivor_looks_there_too_and_the_database_can_then_be_replaced() {
    play(3, catalogued(), async |stage| {
        let older = stage.records_of_sleepers().await;
        stage.sim.sleep(seconds(60)).await;
        let muted = stage.mute_catalogue();
        stage.write(0, ROW).await;
        let record = keys::database(&name(0));
        let (owner, epoch) = (stage.owner(0), stage.audit.record(&name(0)).unwrap().epoch);
        stage.crash(owner);
        stage.bucket.tamper(&record, |_| Some(older[0].clone()));
        drop(muted);
        expect_damage(&stage, &record).await;
        stage.delete(0).await.unwrap();
        assert!(stage.audit.record(&name(0)).unwrap().epoch > epoch);
    });
}

#[test]
fn a_sweep_does_not_release_a_record_whose_successor_has_died_unheard_of() {
    play(3, Config { sleep_after: seconds(9000), ..catalogued() }, async |stage| {
        let record = keys::database(&name(0));
        stage.write(0, ROW).await;
        stage.crash(stage.owner(0));
        let (older, muted) = (stage.bucket.bytes(&record), stage.mute_catalogue());
        stage.write(0, ROW).await;
        // So that the first term's sweep comes well before the second's.
        stage.sim.sleep(seconds(15)).await;
        stage.crash(stage.owner(0));
        stage.bucket.tamper(&record, |_| Some(older));
        drop(muted);
        stage.sim.sleep(seconds(100)).await;
        expect_damage(&stage, &record).await;
    });
}

#[test]
fn a_failover_that_is_short_of_reads_looks_up_what_no_will_vouches_for() {
    play(1, Config { bucket_reads_per_s: 8.0, ..catalogued() }, async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        stage.crash(Machine(0));
        let older = stage.records();
        stage.grow(1).await;
        stage.records_of_sleepers().await;
        stage.sim.sleep(seconds(5)).await;
        stage.crash(Machine(1));
        stage.set_back(&older);
        let via = stage.grow(1).await[0];
        assert_eq!(stage.times(Moment::Swept), 0);
        stage.expect_damage_through(via).await;
    });
}

#[test]
fn a_wake_in_a_settled_fleet_waits_for_no_other_node() {
    play(3, catalogued(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let homes = Vec::from_iter((0..DATABASES).map(|it| stage.owner(it)));
        stage.sim.sleep(seconds(30)).await;
        stage.all_but(homes[0]).into_iter().for_each(|machine| stage.crash(machine));
        for database in (0..DATABASES).filter(|&it| homes[it] == homes[0]) {
            let (name, once) = (name(database), Manner::once_via(homes[0]));
            let (written, took) = stage.timed(stage.clients.write(&name, ROW, once)).await;
            assert!(written.is_some() && took < seconds(1) / 2, "{took:?}");
        }
    });
}

/// A part's turn then comes twice a minute, and earlier homes are asked for over a minute.
fn unhurried() -> Config {
    Config { bucket_writes_per_s: 175.0, ..catalogued() }
}

impl Stage {
    /// It goes to no other node unless this one sends it there. False if the database is damaged.
    async fn creates_a_table(&self, via: Machine, database: usize) -> bool {
        let body = r#"{"requests":[{"type":"execute","stmt":{"sql":"CREATE TABLE once (x)"}}]}"#;
        match self.request(via, pipeline(database, body)).await {
            Err(Unanswered::Failed(Failure::Damaged(_))) => false,
            reply => !String::from_utf8_lossy(&reply.unwrap()).contains("already exists"),
        }
    }

    fn peers_of(&self, machine: Machine) -> usize {
        self.node(machine).unwrap().fleet().nodes.len() - 1
    }

    fn is_home(&self, machine: Machine, database: usize) -> bool {
        let [own, home] = self.node(machine).unwrap().way_to(&name(database)).unwrap();
        own == home
    }

    /// Replaces the only node by two that join together, and then cannot list the members while this is kept.
    async fn join_unseen(&self) -> [impl Sized + use<>; 2] {
        self.drain(Machine(0)).await;
        let marks = self.bucket.inject(None, BucketFault::StallWritesUnder(layout::MEMBERS));
        (1..=2).for_each(|it| drop(self.start(Machine(it))));
        self.sim.sleep(seconds(3)).await;
        let hang = BucketFault::Hang(Requests::Listings);
        let blind = [1, 2].map(|it| self.bucket.inject(Some(Machine(it)), hang));
        drop(marks);
        // A joiner goes on announcing itself for some seconds.
        self.sim.sleep(seconds(5)).await;
        assert_eq!([1, 2].map(|it| self.peers_of(Machine(it))), [0, 0]);
        blind
    }

    /// Returns a database whose home the second has become, once that has heard of the first.
    async fn until_one_sees_the_other(&self) -> usize {
        self.until(|| self.peers_of(Machine(2)) == 1).await;
        assert_eq!(self.peers_of(Machine(1)), 0);
        (0..DATABASES).find(|&it| self.is_home(Machine(2), it)).unwrap()
    }

    fn put_back(&self, database: usize, older: &[Vec<u8>]) {
        self.bucket.tamper(&keys::database(&name(database)), |_| Some(older[database].clone()));
    }
}

#[test]
fn a_node_asks_back_a_rival_of_which_it_has_heard_nothing_else() {
    play(1, unhurried(), async |stage| {
        let older = stage.records_of_sleepers().await;
        let [_first, second] = stage.join_unseen().await;
        drop(second);
        let database = stage.until_one_sees_the_other().await;
        let hang = BucketFault::Hang(Requests::WritesUnder(layout::CATALOGUE));
        let _muted = stage.bucket.inject(Some(Machine(2)), hang);
        assert!(stage.creates_a_table(Machine(2), database).await);
        stage.put_back(database, &older);
        assert!(!stage.creates_a_table(Machine(1), database).await);
    });
}

fn move_homes_while_entries_hang(is_split: bool) {
    play(1, catalogued(), move |stage| async move {
        let older = stage.records_of_sleepers().await;
        let hang = BucketFault::Hang(Requests::WritesUnder(layout::CATALOGUE));
        let muted = stage.bucket.inject(None, hang);
        for database in 0..DATABASES {
            assert!(stage.creates_a_table(Machine(0), database).await);
        }
        let new = stage.grow(1).await[0];
        // A database is then released for a handover, and not claimed. The new node would give up if it alone were slow.
        let hang = BucketFault::Hang(Requests::WritesUnder(layout::RECORDS));
        let unclaimed = stage.bucket.inject(Some(new), hang);
        let is_released = |&it: &usize| stage.audit.owner(&name(it)).is_none();
        stage.until(|| (0..DATABASES).any(|it| is_released(&it))).await;
        let unclaimed = (unclaimed, stage.bucket.inject(Some(Machine(0)), hang));
        let _split = is_split.then(|| stage.network.split(&[Machine(0)], &[new], Cut::Silent));
        stage.sim.sleep(seconds(30)).await;
        let database = (0..DATABASES).find(is_released).unwrap();
        assert!(stage.is_home(new, database) && !stage.audit.is_vouched_for(&name(database)));
        stage.put_back(database, &older);
        drop(unclaimed);
        let unmute = async {
            stage.sim.sleep(seconds(10)).await;
            drop(muted);
        };
        assert!(!join(stage.creates_a_table(new, database), unmute).await.0, "a commit is lost");
    });
}

#[test]
fn a_new_home_goes_on_asking_an_old_one_whose_entries_hang() {
    move_homes_while_entries_hang(false);
}

/// This and the next three are what `journal/earlier-homes.md` says is left.
#[test]
#[should_panic(expected = "a commit is lost")]
fn so_it_does_if_the_two_are_cut_off_from_each_other() {
    move_homes_while_entries_hang(true);
}

#[test]
#[should_panic(expected = "a commit is lost")]
fn two_nodes_that_have_not_heard_of_each_other_refuse_a_record_that_is_put_back_between_them() {
    play(1, unhurried(), async |stage| {
        let older = stage.records_of_sleepers().await;
        let _blind = stage.join_unseen().await;
        let hang = BucketFault::Hang(Requests::WritesUnder(layout::CATALOGUE));
        let _muted = stage.bucket.inject(Some(Machine(2)), hang);
        assert!(stage.creates_a_table(Machine(2), 0).await);
        stage.put_back(0, &older);
        assert!(!stage.creates_a_table(Machine(1), 0).await, "a commit is lost");
    });
}

#[test]
#[should_panic(expected = "a commit is lost")]
fn a_claim_that_is_on_its_way_does_not_win_on_a_record_that_has_been_put_back() {
    play(1, unhurried(), async |stage| {
        let older = stage.records_of_sleepers().await;
        let [_first, second] = stage.join_unseen().await;
        drop(second);
        let database = stage.until_one_sees_the_other().await;
        let stall = BucketFault::StallWritesUnder(layout::RECORDS);
        let [first, second] = [1, 2].map(|it| stage.bucket.inject(Some(Machine(it)), stall));
        let overtake = async {
            let land = async {
                stage.sim.sleep(seconds(1)).await;
                drop(first);
            };
            assert!(join(stage.creates_a_table(Machine(1), database), land).await.0);
            stage.put_back(database, &older);
            drop(second);
        };
        let follow = async {
            stage.sim.sleep(seconds(1) / 2).await;
            stage.creates_a_table(Machine(2), database).await
        };
        assert!(!join(follow, overtake).await.0, "a commit is lost");
    });
}

#[test]
#[should_panic(expected = "the listing is short")]
fn a_listing_has_a_name_that_is_removed_before_its_entry_has_landed() {
    play(1, catalogued(), async |stage| {
        let _muted = stage.mute_catalogue();
        stage.write(0, ROW).await;
        stage.bucket.tamper(&keys::database(&name(0)), REMOVE);
        let list =
            async |node: Node| node.list(&ListingQuery::default(), Caller::ANY_WRITER, None).await;
        let listed = stage.call(Machine(0), list).await.unwrap().databases;
        assert!(listed == [name(0)], "the listing is short");
    });
}
