//! The catalogue vouches for every name, so a record that is removed or set back is damage on any node.

use futures::future::{join, join_all};
use roost_format::catalogue::Head;
use roost_format::keys::{self, Layout, Shard};
use roost_format::{DatabaseName, Format, Stored};
use roost_layout::{self as layout, seed};
use roost_node::toolkit::{Purpose, read_record};
use roost_node::{Account, Caller, Config, Failure, Inspector, ListingQuery, Node, Upgrade};
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, BucketRequest, Machine, Requests, Verb};
use roost_sim::{Fleet, Unanswered};

use crate::damage::{FLIP_FIRST, Harm, REMOVE, expect_damage, replace_the_node};
use crate::stage::{
    ROUND_TRIP, ROW, Stage, config, forgetful, name, pipeline, play, seconds, sleepy,
};

const CREATE: &str = "CREATE TABLE t (x)";

fn catalogued(config: Config) -> Config {
    Config { format: Format::V5, ..config }
}

/// So that a part's turn comes only twice a minute.
fn on_a_short_budget(config: Config) -> Config {
    Config { bucket_writes_per_s: 175.0, ..catalogued(config) }
}

/// With so few recent entries that a part soon has two runs.
fn spilling() -> Config {
    Config { catalogue_spill_at: 1, ..catalogued(sleepy()) }
}

fn first_part() -> Shard {
    Shard::of_name(&name(0))
}

/// The databases in the same part as the first, which is the first of them.
fn neighbours() -> impl Iterator<Item = usize> {
    (0..).filter(|&database| Shard::of_name(&name(database)) == first_part())
}

fn count(requests: &[BucketRequest], verb: Verb, selector: &str) -> usize {
    requests.iter().filter(|it| it.verb == verb && layout::selects(selector, &it.key)).count()
}

impl Stage {
    fn head(&self) -> Head {
        Head::decode(&self.bucket.bytes(&keys::catalogue_head(first_part()))).unwrap()
    }

    /// Adds empty sleepers to a fleet that has none, and no node.
    fn seed_with_catalogue(&self, names: &[DatabaseName]) {
        for name in names {
            self.bucket.preload(seed::objects(Format::V5, name, &[], || self.sim.dice().bits()));
        }
        for part in Shard::all() {
            let own = names.iter().filter(|name| Shard::of_name(name) == part);
            self.bucket.preload(seed::catalogue(part, &Vec::from_iter(own.cloned())));
        }
    }

    /// So that nothing rests on what a node remembers.
    async fn replace_every_node(&self) {
        self.running().into_iter().for_each(|machine| self.crash(machine));
        self.grow(1).await;
    }

    fn remove_every_trace(&self, database: usize) {
        let name = name(database);
        let traces =
            [keys::database(&name), keys::creation_marker(&name), keys::lender_marker(&name)];
        for key in traces.iter().filter(|&key| self.bucket.keys(key).contains(key)) {
            self.bucket.tamper(key, REMOVE);
        }
    }

    /// Gives the first database's part two runs. That database is in the lower one alone.
    async fn fill_the_first_part(&self) {
        for database in neighbours().take(24) {
            self.write(database, ROW).await;
            self.sim.sleep(seconds(3)).await;
        }
        assert_eq!((self.head().names.runs.len(), self.head().names.entry(&name(0))), (2, None));
    }

    async fn is_described(&self, database: usize) -> Result<bool, Unanswered> {
        let describe = async move |node: Node| node.describe(&Account::own(&name(database))).await;
        Ok(self.call(self.running()[0], describe).await?.is_some())
    }

    async fn expect_damage_to(&self, database: usize) {
        let described = self.is_described(database).await;
        assert!(matches!(described, Err(Unanswered::Failed(Failure::Damaged(_)))), "{described:?}");
        let create = r#"{"requests":[{"type":"execute","stmt":{"sql":"CREATE TABLE t (x)"}}]}"#;
        let created = self.request(self.running()[0], pipeline(database, create)).await;
        assert!(matches!(created, Err(Unanswered::Failed(Failure::Damaged(_)))), "{created:?}");
    }
}

#[test]
fn a_database_of_which_nothing_is_left_is_damaged_until_it_is_deleted_or_imported() {
    for is_deleted in [true, false] {
        play(3, catalogued(sleepy()), move |stage| async move {
            stage.run(0, &[CREATE]).await;
            let file = stage.export(0).await.unwrap();
            stage.until_asleep(0).await;
            let epoch = stage.audit.record(&name(0)).unwrap().epoch;
            stage.remove_every_trace(0);
            stage.replace_every_node().await;
            stage.expect_damage_to(0).await;
            let unlisted = async |it: Inspector| it.check_catalogue(first_part()).await;
            assert_eq!(stage.inspect(Machine(9), 1000.0, unlisted).await, Ok(vec![name(0)]));

            if is_deleted {
                stage.delete(0).await.unwrap();
                assert!(!stage.is_described(0).await.unwrap());
                stage.run(0, &[CREATE]).await;
            } else {
                stage.import(Account::own(&name(0)), "repair", &file).await.unwrap();
            }
            stage.run(0, &["INSERT INTO t VALUES (1)"]).await;
            assert!(stage.audit.record(&name(0)).unwrap().epoch > epoch);
        });
    }
}

#[test]
fn an_older_record_is_refused_though_its_entry_is_only_in_a_run() {
    play(2, spilling(), async |stage| {
        let record = keys::database(&name(0));
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        let older = stage.bucket.bytes(&record);
        stage.fill_the_first_part().await;
        // A spill writes its run before it deletes any, and one whose node dies leaves that to the next.
        let objects = || stage.bucket.keys(&keys::catalogue_part(first_part()));
        let are_few = async || {
            let are_few = stage.sim.eventually(seconds(3), || objects().len() <= 4).await;
            assert!(are_few, "{:?}", objects());
        };
        are_few().await;
        let newest = stage.bucket.bytes(&record);
        stage.bucket.tamper(&record, |_| Some(older));
        stage.replace_every_node().await;
        expect_damage(&stage, &record).await;
        let states = async |it: Inspector| {
            (it.state(&name(0)).await.is_ok(), it.state_however_old(&name(0)).await.is_ok())
        };
        assert_eq!(stage.inspect(Machine(9), 1000.0, states).await, (false, true));
        stage.bucket.tamper(&record, |_| Some(newest));
        // A node remembers the damage that a wake has found for some seconds.
        stage.sim.sleep(seconds(30)).await;
        stage.read_back(1).await;
        are_few().await;
    });
}

/// The dead term's log cannot tell, since it is not swept yet and knows of no later record.
#[test]
fn so_is_the_record_of_an_owner_whose_successor_has_come_and_gone() {
    play(1, catalogued(sleepy()), async |stage| {
        let record = keys::database(&name(0));
        stage.write(0, ROW).await;
        let older = stage.bucket.bytes(&record);
        replace_the_node(&stage, || ()).await;
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        stage.bucket.tamper(&record, |_| Some(older));
        stage.replace_every_node().await;
        assert_eq!(stage.times(Moment::Swept), 0);
        // Nor may the sweep give it a new epoch.
        for _ in 0..2 {
            expect_damage(&stage, &record).await;
            stage.sim.sleep(seconds(100)).await;
        }
    });
}

#[test]
fn a_wake_reads_a_head_and_a_block_of_each_run_in_the_round_trip_of_its_record() {
    play(1, spilling(), async |stage| {
        stage.fill_the_first_part().await;
        let database = neighbours().nth(20).unwrap();
        let read = async || {
            let (_, took) = stage.timed(stage.is_described(database)).await;
            assert!(took < ROUND_TRIP * 3 / 2, "{took:?}");
        };
        for _ in 0..3 {
            stage.sim.sleep(seconds(7)).await;
            let mut requests = stage.bucket.requests_during(read()).await;
            // Work in the background looks up names in other parts.
            let part = keys::catalogue_part(first_part());
            requests.retain(|it| it.verb == Verb::Get && it.key.starts_with(&part));
            // A request that is a hair slower than usual is hedged by a copy, as its round trip ends.
            let (began, all) = (requests[0].sent, requests.clone());
            let is_a_hedge = |it: &BucketRequest| {
                let is_its_first = |first: &BucketRequest| {
                    first.sent == began && (&first.key, &first.range) == (&it.key, &it.range)
                };
                it.sent > began + ROUND_TRIP * 9 / 10 && all.iter().any(is_its_first)
            };
            requests.retain(|it| !is_a_hedge(it));
            assert!(matches!(requests.len(), 2..=3), "{requests:?}");
        }
    });
}

/// The record is read before a claim, and the catalogue after that claim's entry has landed.
#[test]
fn an_entry_is_not_held_against_a_read_that_it_has_overtaken() {
    for has_slept in [false, true] {
        play(1, catalogued(sleepy()), move |stage| async move {
            if has_slept {
                stage.write(0, ROW).await;
                stage.until_asleep(0).await;
            }
            let stall = BucketFault::StallUnder(layout::CATALOGUE);
            let stall = stage.bucket.inject(Some(Machine(9)), stall);
            let read = async |it: Inspector| {
                it.layout().await;
                read_record(&it.store, Purpose::Cleanup, &name(0)).await.map(|it| it.0.epoch)
            };
            let overtake = async {
                stage.sim.sleep(seconds(2)).await;
                stage.write(0, ROW).await;
                stage.until(|| stage.audit.is_vouched_for(&name(0))).await;
                drop(stall);
            };
            let (found, ()) = join(stage.inspect(Machine(9), 1000.0, read), overtake).await;
            assert_eq!(found, Ok(stage.audit.record(&name(0)).unwrap().epoch));
        });
    }
}

#[test]
fn a_listing_has_the_names_that_the_store_leaves_out_or_has_lost() {
    for layout in [Layout::HashFirst, Layout::KindFirst] {
        play(0, catalogued(config()), move |stage| async move {
            // One part has runs, and more lost names than a round of listings takes from it.
            let names = Vec::from_iter((0..300).chain(neighbours().skip(20).take(2500)).map(name));
            stage.create_with(Format::V5, layout);
            stage.seed_with_catalogue(&names);
            for name in names.iter().step_by(2) {
                stage.bucket.tamper(&keys::database(name), REMOVE);
            }
            stage.grow(1).await;
            let _short = stage.bucket.inject(None, BucketFault::ShortListings);
            for prefix in ["", "e1"] {
                let mut query = ListingQuery { prefix: prefix.into(), ..ListingQuery::default() };
                let mut listed = Vec::new();
                while listed.is_empty() || query.after.is_some() {
                    let asked = query.clone();
                    let list =
                        async move |node: Node| node.list(&asked, Caller::ANY_WRITER, None).await;
                    let page = stage.call(stage.running()[0], list).await.unwrap();
                    listed.extend(page.databases);
                    query.after = page.next;
                }
                let mut wanted = names.clone();
                wanted.retain(|name| name.as_str().starts_with(prefix));
                wanted.sort();
                listed.sort();
                assert!(listed == wanted, "{} of {}", listed.len(), wanted.len());
            }
        });
    }
}

#[test]
fn an_unused_name_takes_no_listing() {
    play(1, catalogued(config()), async |stage| {
        let _no_listings = stage.bucket.inject(None, BucketFault::Hang(Requests::Listings));
        let (is_there, took) = stage.timed(stage.is_described(0)).await;
        assert!(!is_there.unwrap() && took < ROUND_TRIP * 5 / 2, "{took:?}");
    });
}

#[test]
fn the_wakes_of_many_nodes_share_their_writes_and_no_head_is_swapped_twice_in_a_second() {
    play(6, catalogued(config()), async |stage| {
        let create = async |(turn, database): (u32, usize)| {
            stage.sim.sleep(seconds(1) * turn / 10).await;
            stage.write(database, ROW).await;
        };
        let all = async {
            join_all((0..).zip(neighbours().take(200)).map(&create)).await;
            stage.sim.sleep(seconds(8)).await;
        };
        let requests = stage.bucket.requests_during(all).await;
        let swaps = count(&requests, Verb::Put, &keys::catalogue_head(first_part()));
        assert!(swaps <= 12, "{swaps}");
        assert_eq!(stage.head().names.recent.len(), 200);
    });
}

#[test]
fn a_keeper_that_does_not_answer_delays_no_wake_and_loses_no_entry() {
    play(3, catalogued(config()), async |stage| {
        let stalled = BucketFault::StallWritesUnder(layout::CATALOGUE);
        let (slow, others) = (Machine(0), stage.all_but(Machine(0)));
        let _stalled = stage.bucket.inject(Some(slow), stalled);
        let longest = stage.write_all(60, Manner::DOGGED).await;
        assert!(longest < ROUND_TRIP * 4, "{longest:?}");
        let theirs = Vec::from_iter((0..60).filter(|&it| others.contains(&stage.owner(it))));
        stage.sim.sleep(seconds(20)).await;
        assert!(theirs.into_iter().all(|it| stage.audit.is_vouched_for(&name(it))));
    });
}

#[test]
fn a_log_keeps_what_the_catalogue_lacks_and_its_sweep_enters_that() {
    play(1, catalogued(sleepy()), async |stage| {
        let hanging = BucketFault::Hang(Requests::WritesUnder(layout::CATALOGUE));
        let _hanging = stage.bucket.inject(Some(Machine(0)), hanging);
        stage.run(0, &[CREATE]).await;
        // An export makes a checkpoint, after which the record needs nothing from the log.
        stage.export(0).await.unwrap();
        stage.sim.sleep(seconds(400)).await;
        assert!(stage.audit.owner(&name(0)).is_some() && !stage.audit.is_vouched_for(&name(0)));
        replace_the_node(&stage, || ()).await;
        stage.until(|| stage.times(Moment::Swept) > 0).await;
        stage.remove_every_trace(0);
        stage.replace_every_node().await;
        stage.expect_damage_to(0).await;
    });
}

#[test]
fn a_node_that_shuts_down_leaves_its_last_entries() {
    play(1, on_a_short_budget(config()), async |stage| {
        stage.write_all(10, Manner::DOGGED).await;
        assert!(!(0..10).all(|it| stage.audit.is_vouched_for(&name(it))));
        stage.drain(Machine(0)).await;
        assert!((0..10).all(|it| stage.audit.is_vouched_for(&name(it))));
    });
}

#[test]
fn an_import_is_vouched_for_though_its_node_dies_as_it_answers() {
    play(3, on_a_short_budget(sleepy()), async |stage| {
        let record = keys::database(&name(0));
        stage.run(1, &[CREATE]).await;
        let file = stage.export(1).await.unwrap();
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        let older = stage.bucket.bytes(&record);
        let (imported, took) = stage.timed(stage.import(Account::own(&name(0)), "a", &file)).await;
        assert!(imported.is_ok() && took < seconds(2), "{took:?}");
        stage.replace_every_node().await;
        stage.sim.sleep(seconds(600)).await;
        stage.bucket.tamper(&record, |_| Some(older));
        expect_damage(&stage, &record).await;
    });
}

/// The main job's workload has this budget, and about as many wakes.
#[test]
fn entries_take_about_a_hundredth_of_a_short_budget() {
    play(4, on_a_short_budget(config()), async |stage| {
        let create = async |database: usize| {
            stage.sim.sleep(seconds(1) * database as u32 / 15).await;
            stage.write(database, ROW).await;
        };
        let all = async {
            join_all((0..900).map(&create)).await;
            stage.sim.sleep(seconds(31)).await;
        };
        let requests = stage.bucket.requests_during(all).await;
        let swaps = count(&requests, Verb::Put, layout::CATALOGUE);
        assert!(swaps <= 3 * usize::from(Shard::COUNT) + 10, "{swaps}");
        assert!((0..900).all(|it| stage.audit.is_vouched_for(&name(it))));
    });
}

#[test]
fn a_damaged_part_stops_only_creations_in_it_until_it_is_made_anew() {
    let harms: [(bool, Harm); 4] = [
        (true, REMOVE),
        (true, FLIP_FIRST),
        (false, REMOVE),
        (false, |it| Some(vec![0; it.len()])),
    ];
    for (is_head, harm) in harms {
        play(2, spilling(), move |stage| async move {
            stage.fill_the_first_part().await;
            let lower_run = keys::catalogue_run(first_part(), stage.head().names.runs[1].id);
            let key = if is_head { keys::catalogue_head(first_part()) } else { lower_run };
            stage.bucket.tamper(&key, harm);
            let check = async |it: Inspector| it.check_catalogue(first_part()).await;
            assert_eq!(stage.inspect(Machine(9), 1000.0, check).await.unwrap_err().key, key);

            let (unused, elsewhere) = (neighbours().nth(30).unwrap(), 1);
            assert_ne!(Shard::of_name(&name(elsewhere)), first_part());
            stage.expect_damage_to(unused).await;
            for database in [0, elsewhere] {
                stage.write(database, ROW).await;
                stage.until_asleep(database).await;
            }

            assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V5));
            stage.write(unused, ROW).await;
            let sleeper = neighbours().nth(1).unwrap();
            stage.remove_every_trace(sleeper);
            stage.expect_damage_to(sleeper).await;
        });
    }
}

impl Stage {
    /// Writes to the first database twice, and returns its record from between. No log has either commit afterwards.
    async fn outdated_record(&self) -> Vec<u8> {
        self.write(0, ROW).await;
        self.until_asleep(0).await;
        let older = self.bucket.bytes(&keys::database(&name(0)));
        self.write(0, ROW).await;
        self.until_swept_and_asleep().await;
        older
    }

    async fn until_swept_and_asleep(&self) {
        self.until_asleep(0).await;
        self.sim.sleep(seconds(5)).await;
        self.replace_every_node().await;
        self.sim.sleep(seconds(120)).await;
    }

    fn damage_the_first_part(&self) {
        self.bucket.tamper(&keys::catalogue_head(first_part()), FLIP_FIRST);
    }

    async fn listings(&self) -> [Result<Vec<DatabaseName>, ()>; 2] {
        let query = ListingQuery::default;
        let by_a_node = async move |node: Node| node.list(&query(), Caller::ANY_WRITER, None).await;
        let by_a_node = match self.call(self.running()[0], by_a_node).await {
            Err(Unanswered::Failed(Failure::Damaged(_))) => Err(()),
            listing => Ok(listing.unwrap()),
        };
        let direct = async move |it: Inspector| it.list(&query()).await.map_err(drop);
        [by_a_node, self.inspect(Machine(9), 1000.0, direct).await].map(|it| Ok(it?.databases))
    }
}

#[test]
fn the_feed_refuses_an_older_record_while_its_part_is_damaged_and_once_that_is_made_anew() {
    for (names_an_owner, is_met_before_the_repair) in
        [(false, true), (false, false), (true, true), (true, false)]
    {
        play(1, catalogued(sleepy()), move |stage| async move {
            let (record, neighbour) = (keys::database(&name(0)), neighbours().nth(1).unwrap());
            stage.write(neighbour, ROW).await;
            let older = if names_an_owner {
                // A claim with no commit, of which its term's sweep knows nothing.
                stage.run(0, &[CREATE]).await;
                stage.until_swept_and_asleep().await;
                stage.run(0, &["DELETE FROM t WHERE 0"]).await;
                assert!(stage.audit.owner(&name(0)).is_some());
                stage.crash(stage.owner(0));
                let older = stage.bucket.bytes(&record);
                stage.grow(1).await;
                stage.run(0, &["INSERT INTO t VALUES (1)"]).await;
                stage.until_swept_and_asleep().await;
                older
            } else {
                stage.outdated_record().await
            };
            let newest = stage.bucket.bytes(&record);
            stage.damage_the_first_part();
            stage.bucket.tamper(&record, |_| Some(older));
            let is_exported = async |it: Inspector| it.state(&name(0)).await.is_ok();
            if is_met_before_the_repair {
                assert!(!stage.inspect(Machine(9), 1000.0, is_exported).await);
                stage.expect_damage_to(0).await;
                stage.write(neighbour, ROW).await;
            }
            assert_eq!(stage.upgrade().await, Upgrade::Done(Format::V5));
            stage.replace_every_node().await;
            stage.expect_damage_to(0).await;
            assert!(!stage.inspect(Machine(9), 1000.0, is_exported).await);
            stage.write(neighbour, ROW).await;

            stage.bucket.tamper(&record, |_| Some(newest));
            stage.sim.sleep(seconds(30)).await;
            assert!(stage.is_described(0).await.unwrap());
        });
    }
}

#[test]
fn a_database_that_the_feed_refuses_can_be_replaced_and_no_txid_comes_twice() {
    play(1, catalogued(sleepy()), async |stage| {
        let (older, txid) =
            (stage.outdated_record().await, || stage.audit.record(&name(0)).unwrap().txid);
        let last = txid();
        stage.damage_the_first_part();
        stage.bucket.tamper(&keys::database(&name(0)), |_| Some(older));
        stage.expect_damage_to(0).await;
        stage.delete(0).await.unwrap();
        assert!(txid() > last);
        stage.run(0, &[CREATE]).await;
    });
}

#[test]
fn a_listing_fails_while_a_part_is_damaged_and_then_has_the_lost_names_that_the_feed_has() {
    play(1, catalogued(sleepy()), async |stage| {
        stage.outdated_record().await;
        stage.damage_the_first_part();
        stage.remove_every_trace(0);
        assert_eq!(stage.listings().await, [Err(()), Err(())]);
        let backup = stage.on_an_empty_bucket();
        let totals = stage.back_up(Machine(9), &backup, false, seconds(600)).await;
        assert_eq!(totals.unwrap().unwrap().unreadable, 1);
        stage.upgrade().await;
        assert_eq!(stage.listings().await, [Ok(vec![name(0)]), Ok(vec![name(0)])]);
        stage.expect_damage_to(0).await;
    });
}

#[test]
fn a_backup_beside_a_damaged_part_does_not_take_a_version_that_is_back_for_unchanged() {
    play(1, catalogued(sleepy()), async |stage| {
        let (record, backup) = (keys::database(&name(0)), stage.on_an_empty_bucket());
        let back_up = async || {
            let totals = stage.back_up(Machine(9), &backup, false, seconds(600)).await;
            totals.unwrap().unwrap().unreadable
        };
        stage.outdated_record().await;
        stage.damage_the_first_part();
        assert_eq!(back_up().await, 0);
        let older = stage.bucket.bytes(&record);
        stage.write(0, ROW).await;
        stage.until_swept_and_asleep().await;
        stage.bucket.tamper(&record, |_| Some(older));
        assert_eq!(back_up().await, 1);
    });
}

#[test]
fn a_wake_in_a_damaged_part_reads_the_feed_only_back_to_its_last_write_and_a_node_reads_it_once() {
    play(1, catalogued(sleepy()), async |stage| {
        let [recent, old, older] = [0, 1, 2].map(|it| neighbours().nth(it).unwrap());
        for database in [older, old].into_iter().chain([1; 400]).chain([recent]) {
            stage.write(database, ROW).await;
            stage.sim.sleep(seconds(6)).await;
        }
        stage.until_asleep(recent).await;
        stage.damage_the_first_part();
        let mut reads = Vec::new();
        for database in [recent, old, older] {
            let requests = stage.bucket.requests_during(stage.write(database, ROW)).await;
            let is_one =
                |it: &&BucketRequest| it.verb == Verb::Get && it.key.contains(keys::BATCHES);
            reads.push(requests.iter().filter(is_one).count());
        }
        assert!(reads[0] < 150 && reads[1] > 250 && reads[2] < 10, "{reads:?}");
    });
}

/// Nothing in the bucket then knows of the later commit. See `journal/bugs/damaged_catalogue_vouches.md`.
#[test]
#[should_panic(expected = "the older record is believed")]
fn an_older_record_is_refused_beside_a_damaged_part_when_the_feed_has_forgotten_it() {
    play(1, catalogued(forgetful(sleepy())), async |stage| {
        let older = stage.outdated_record().await;
        for _ in 0..20 {
            stage.write(1, ROW).await;
            stage.sim.sleep(seconds(60)).await;
        }
        stage.damage_the_first_part();
        stage.bucket.tamper(&keys::database(&name(0)), |_| Some(older));
        assert!(stage.is_described(0).await.is_err(), "the older record is believed");
    });
}

fn lose_a_name_and_its_part_after(minutes: usize) {
    play(1, catalogued(forgetful(sleepy())), move |stage| async move {
        stage.outdated_record().await;
        for _ in 0..minutes {
            stage.write(1, ROW).await;
            stage.sim.sleep(seconds(60)).await;
        }
        stage.damage_the_first_part();
        stage.remove_every_trace(0);
        stage.upgrade().await;
        stage.replace_every_node().await;
        assert!(!matches!(stage.is_described(0).await, Ok(false)), "the name is called unused");
        stage.expect_damage_to(0).await;
    });
}

#[test]
fn a_part_that_is_made_anew_keeps_a_removed_name_that_the_feed_has() {
    lose_a_name_and_its_part_after(1);
}

#[test]
#[should_panic(expected = "the name is called unused")]
fn a_part_that_is_made_anew_keeps_a_removed_name_that_the_feed_has_forgotten() {
    lose_a_name_and_its_part_after(20);
}

/// Why the feed has never had a commit.
#[derive(Clone, Copy, PartialEq)]
enum Unfed {
    MadeInFormat4,
    FeedBegunAnew,
    /// Its entry hangs, and the database gets another home meanwhile.
    EntryOnItsWay,
}

fn set_back_a_commit(unfed: Unfed, is_part_damaged: bool) {
    play(0, catalogued(sleepy()), move |stage| async move {
        if unfed == Unfed::MadeInFormat4 {
            stage.create_in(Format::V4);
        }
        stage.grow(1).await;
        let mut _muted = None;
        let older = if unfed == Unfed::EntryOnItsWay {
            stage.outdated_record().await;
            let older = stage.bucket.bytes(&keys::database(&name(0)));
            let hang = BucketFault::Hang(Requests::WritesUnder(layout::INDEX));
            _muted = Some(stage.bucket.inject(None, hang));
            stage.write(0, ROW).await;
            stage.until_asleep(0).await;
            let way = || stage.node(stage.running()[0]).unwrap().way_to(&name(0)).unwrap();
            while way()[0] == way()[1] {
                stage.grow(1).await;
            }
            stage.sim.sleep(seconds(30)).await;
            older
        } else {
            let older = stage.outdated_record().await;
            // The last sweep of the term that made the commit would enter it in the feed.
            stage.sim.sleep(seconds(900)).await;
            if unfed == Unfed::FeedBegunAnew {
                stage.bucket.tamper(keys::INDEX_HEAD, REMOVE);
            }
            stage.upgrade().await;
            stage.replace_every_node().await;
            stage.sim.sleep(seconds(120)).await;
            older
        };
        if is_part_damaged {
            stage.damage_the_first_part();
        }
        stage.bucket.tamper(&keys::database(&name(0)), |_| Some(older));
        assert!(stage.is_described(0).await.is_err(), "the older record is believed");
        stage.expect_damage_to(0).await;
    });
}

#[test]
fn a_sound_part_refuses_an_older_record_whose_later_commit_the_feed_never_had() {
    for unfed in [Unfed::MadeInFormat4, Unfed::FeedBegunAnew, Unfed::EntryOnItsWay] {
        set_back_a_commit(unfed, false);
    }
}

#[test]
#[should_panic(expected = "the older record is believed")]
fn a_damaged_part_does_not_hide_a_commit_from_before_the_upgrade() {
    set_back_a_commit(Unfed::MadeInFormat4, true);
}

#[test]
#[should_panic(expected = "the older record is believed")]
fn a_damaged_part_does_not_hide_a_commit_from_before_the_feed_was_begun_anew() {
    set_back_a_commit(Unfed::FeedBegunAnew, true);
}

#[test]
#[should_panic(expected = "the older record is believed")]
fn a_damaged_part_does_not_hide_a_commit_that_has_yet_to_reach_the_feed() {
    set_back_a_commit(Unfed::EntryOnItsWay, true);
}

#[test]
fn an_upgrade_enters_the_sleepers_and_can_be_cut_short_and_run_again() {
    play(0, catalogued(sleepy()), async |stage| {
        stage.begin_in_format_4(2).await;
        stage.write_all(100, Manner::DOGGED).await;
        for database in 0..100 {
            stage.until_asleep(database).await;
        }
        let vouched = || (0..100).filter(|&it| stage.audit.is_vouched_for(&name(it))).count();
        // Each attempt lives a second longer, until one has entered something.
        for life in (1..).take_while(|_| vouched() == 0) {
            assert!(stage.upgrade_unless_killed(seconds(life)).await.is_none());
        }
        let at_first = vouched();
        assert!((1..100).contains(&at_first), "{at_first}");
        stage.write(100, ROW).await;
        let requests = stage.bucket.requests_during(stage.upgrade()).await;
        assert_eq!(vouched(), 100);
        // The search for timers comes second, and reads each record once. An owner's is read again after its log.
        let is_of_timers = |it: &BucketRequest| {
            it.from == Fleet::OPERATOR && layout::selects(layout::INDEX, &it.key)
        };
        let (entering, searching) =
            requests.split_at(requests.iter().position(is_of_timers).unwrap());
        assert!(count(entering, Verb::Get, layout::RECORDS) <= 100 - at_first + 1);
        assert!(count(searching, Verb::Get, layout::RECORDS) <= 101 + 1);
        stage.remove_every_trace(0);
        stage.replace_every_node().await;
        stage.expect_damage_to(0).await;
    });
}

#[test]
fn an_upgrade_protects_the_forks_of_a_lender_that_has_no_lenders_marker() {
    // A backup's creation marker is empty, like that of a database which has never lent.
    for harm_to_marker in [REMOVE, |_| Some(Vec::new())] {
        play(0, catalogued(forgetful(sleepy())), move |stage| async move {
            stage.begin_in_format_4(1).await;
            stage.write(0, Effect::Blob { bytes: 500_000 }).await;
            stage.until_asleep(0).await;
            stage.fork(0, 1).await;
            stage.until_asleep(0).await;
            stage.crash(Machine(0));
            stage.bucket.tamper(&keys::lender_marker(&name(0)), REMOVE);
            stage.upgrade().await;
            stage.bucket.tamper(&keys::database(&name(0)), REMOVE);
            stage.bucket.tamper(&keys::creation_marker(&name(0)), harm_to_marker);
            stage.grow(1).await;
            stage.expect_damage_to(0).await;
            stage.delete(0).await.unwrap();
            stage.sim.sleep(seconds(900)).await;
            let check = async |it: Inspector| it.check_database(&name(1)).await.damaged;
            assert_eq!(stage.inspect(Machine(9), 1000.0, check).await, []);
        });
    }
}

#[test]
fn a_term_is_in_the_catalogue_from_when_it_joins_until_it_has_been_swept() {
    play(2, catalogued(config()), async |stage| {
        stage.write(0, ROW).await;
        let (owner, term) = (stage.owner(0), stage.audit.record(&name(0)).unwrap().owner.unwrap());
        let head = || stage.bucket.bytes(&keys::catalogue_head(Shard::of_term(term)));
        let has_term = || Head::decode(&head()).unwrap().terms.contains(&term);
        stage.until(has_term).await;
        stage.crash(owner);
        assert!(stage.sim.eventually(seconds(600), || !has_term()).await);
    });
}

/// The second node spills nothing, so the first one's spill still wins.
#[test]
fn a_spill_keeps_the_entries_that_came_while_it_wrote_its_run() {
    play(1, spilling(), async |stage| {
        stage.sim.sleep(seconds(30)).await;
        let (head, runs) = (&*keys::catalogue_head(first_part()).leak(), stage.head().names.runs);
        let (spiller, ()) =
            join(stage.audit.next(Moment::CatalogueSpilled), stage.write(0, ROW)).await;
        let stall = stage.bucket.inject(Some(spiller), BucketFault::StallUnder(head));
        stage.start_with(Machine(1), catalogued(config()));
        stage.until(|| stage.has_settled()).await;
        let mut later = neighbours().skip(1);
        let later = loop {
            let database = later.next().unwrap();
            stage.write(database, ROW).await;
            if stage.owner(database) != spiller {
                break name(database);
            }
        };
        stage.until(|| stage.head().names.entry(&later).is_some()).await;
        assert_eq!(stage.head().names.runs, runs);
        drop(stall);
        // The audit fails the run if the catalogue loses an entry.
        stage.until(|| stage.head().names.runs != runs).await;
    });
}
