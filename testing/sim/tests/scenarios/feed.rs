//! The feed of changes shows every durable change, and says so when it cannot.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::index::{Change, Extent, Names};
use roost_format::{DatabaseName, Format, Stored, TermRecord, TermState, TxId, keys};
use roost_layout as layout;
use roost_node::{Account, Caller, ChangesQuery, Config, Cursor, Failure, Node, Retention};
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Cut, Machine, Requests, Verb};
use roost_sim::{Fleet, Unanswered};

use crate::damage::{FLIP_FIRST, REMOVE};
use crate::stage::{ROW, Stage, config, forgetful, name, play, play_seeds, seconds, sleepy};

const CREATE: &str = "CREATE TABLE t (x)";
const NO_BATCHES: BucketFault = BucketFault::Hang(Requests::WritesUnder(layout::INDEX));

#[derive(Clone)]
struct Reader {
    query: ChangesQuery,
    /// The last of each database, and how many entries there have been.
    seen: BTreeMap<DatabaseName, Change>,
    entries: usize,
}

impl Reader {
    fn of(prefix: &str, is_exact: bool, limit: usize, cursor: Option<Cursor>) -> Self {
        let names = Names { prefix: prefix.into(), is_exact };
        let query = ChangesQuery { names, cursor, limit, wait: Duration::ZERO };
        Self { query, seen: BTreeMap::new(), entries: 0 }
    }

    async fn begin(fleet: &Fleet) -> Self {
        let mut reader = Self::of("", false, 1000, None);
        assert_eq!(reader.page(fleet).await, Ok(0));
        reader.query.wait = seconds(5);
        reader
    }

    async fn page(&mut self, fleet: &Fleet) -> Result<usize, Unanswered> {
        self.page_via(fleet, fleet.sim.dice().pick(&fleet.running())).await
    }

    async fn page_via(&mut self, fleet: &Fleet, via: Machine) -> Result<usize, Unanswered> {
        let page = fleet.changes(via, self.query.clone()).await?;
        assert!(page.changes.len() <= self.query.limit);
        for (name, change) in &page.changes {
            let last = self.seen.entry(name.clone()).or_insert(*change);
            *last = (*change).max(*last);
        }
        (self.query.cursor, self.entries) = (Some(page.cursor), self.entries + page.changes.len());
        Ok(page.changes.len())
    }

    /// Returns how long it took until it had the last change of every database.
    async fn catch_up(&mut self, stage: &Stage) -> Duration {
        let (began, changed) = (stage.sim.now(), stage.audit.changed());
        let has = |seen: &BTreeMap<_, Change>, (name, txid): &(DatabaseName, TxId)| {
            seen.get(name).is_some_and(|change| change.txid >= *txid)
        };
        while !changed.iter().all(|it| has(&self.seen, it)) {
            assert!(stage.sim.now() < began + seconds(200), "{changed:?} against {:?}", self.seen);
            self.page(stage).await.unwrap();
        }
        stage.sim.now() - began
    }

    async fn until_it_has(
        &mut self,
        stage: &Stage,
        database: usize,
        is_deleted: bool,
        time: Duration,
    ) {
        let end = stage.sim.now() + time;
        while self.seen.get(&name(database)).is_none_or(|it| it.is_deleted != is_deleted) {
            assert!(stage.sim.now() < end, "{:?}", self.seen);
            self.page(stage).await.unwrap();
        }
    }

    async fn expect(&mut self, fleet: &Fleet, code: &str) -> String {
        match self.page(fleet).await {
            Err(Unanswered::Failed(Failure::BadRequest { code: own, message })) if own == code => {
                message
            }
            Err(Unanswered::Failed(Failure::Damaged(message))) if code == "DAMAGED" => message,
            other => panic!("{other:?}"),
        }
    }
}

impl Stage {
    async fn wipe_every_node(&self) {
        self.running().into_iter().for_each(|machine| self.crash(machine));
        self.grow(1).await;
    }

    /// Has the only node import the first database as the second. That swap lands only after an upgrade and `then`.
    pub async fn import_across_an_upgrade(&self, is_killed: bool, then: impl Future<Output = ()>) {
        let (owner, file) = (self.running()[0], self.export(0).await.unwrap());
        let is_imported = || self.audit.record(&name(1)).unwrap().page_count > 0;
        let hold_up = async {
            while self.audit.record(&name(1)).is_none() {
                self.sim.sleep(Duration::from_millis(10)).await;
            }
            let stall =
                self.bucket.inject(Some(owner), BucketFault::StallWritesUnder(layout::RECORDS));
            self.sim.sleep(seconds(2)).await;
            if is_killed {
                self.crash(owner);
            }
            self.upgrade().await;
            self.grow(usize::from(is_killed)).await;
            then.await;
            assert!(!is_imported());
            drop(stall);
        };
        _ = join(self.import(Account::own(&name(1)), "import", &file), hold_up).await;
        self.until(is_imported).await;
    }

    /// The machine that writes the next batch.
    pub async fn keeper_of_the_index(&self) -> Machine {
        join(self.audit.next(Moment::BatchWritten), self.write(99, ROW)).await.0
    }
}

#[test]
fn every_kind_of_change_is_shown_within_seconds_and_nothing_is_woken() {
    play(3, sleepy(), async |stage| {
        let (mut reader, mut late) = (Reader::begin(&stage).await, Reader::begin(&stage).await);
        let mut expect = async |database, is_deleted| {
            assert!(reader.catch_up(&stage).await < seconds(5));
            assert_eq!(reader.seen[&name(database)].is_deleted, is_deleted);
        };
        stage.run(0, &[CREATE]).await;
        expect(0, false).await;
        let (file, txid) = (stage.export(0).await.unwrap(), stage.audit.changed()[0].1);
        stage.import(Account::own(&name(1)), "import", &file).await.unwrap();
        expect(1, false).await;
        stage.fork(1, 2).await;
        expect(2, false).await;
        stage.run(0, &["INSERT INTO t VALUES (1)"]).await;
        let restore = async move |node: Node| {
            let point = roost_format::Point::TxId(txid);
            node.restore(&Account::own(&name(0)), point, Caller::ANY_WRITER, None).await
        };
        stage.call(stage.running()[0], restore).await.unwrap();
        expect(0, false).await;
        stage.delete(1).await.unwrap();
        expect(1, true).await;
        // This commits a refusal, and leaves the name without a database.
        let settle = async |node: Node| {
            node.settle(&Account::own(&name(1)), Caller::ANY_WRITER, "key").await
        };
        stage.call(stage.running()[0], settle).await.unwrap_err();
        expect(1, true).await;
        stage.run(1, &[CREATE]).await;
        expect(1, false).await;

        join_all((0..3).map(|database| stage.until_asleep(database))).await;
        let requests = stage.bucket.requests_during(late.catch_up(&stage)).await;
        assert!(!requests.iter().any(|it| layout::selects(layout::RECORDS, &it.key)));
        assert_eq!((late.entries, late.seen), (3, reader.seen));
    });
}

#[test]
fn a_commit_that_is_not_durable_is_not_shown() {
    play(1, config(), async |stage| {
        let mut reader = Reader::begin(&stage).await;
        stage.write(0, ROW).await;
        reader.catch_up(&stage).await;
        let stall = stage.bucket.inject(None, BucketFault::StallWritesUnder(layout::LOG));
        let read = async {
            assert_eq!(reader.page(&stage).await, Ok(0));
            drop(stall);
        };
        join(stage.write(0, ROW), read).await;
        reader.catch_up(&stage).await;
    });
}

#[test]
fn what_no_node_had_entered_is_shown_after_all_are_wiped_though_its_databases_had_gone_to_sleep() {
    play(3, sleepy(), async |stage| {
        let mut reader = Reader::begin(&stage).await;
        let fault = stage.bucket.inject(None, NO_BATCHES);
        stage.write_all(6, Manner::DOGGED).await;
        stage.delete(0).await.unwrap();
        stage.fork(1, 6).await;
        // Long enough for every pack to be dropped that only checkpoints decide about.
        stage.sim.sleep(seconds(30)).await;
        stage.running().into_iter().for_each(|machine| stage.crash(machine));
        drop(fault);
        stage.grow(2).await;
        reader.catch_up(&stage).await;
        assert_eq!(reader.seen.len(), 7);
        assert!(reader.seen[&name(0)].is_deleted);
    });
}

#[test]
fn a_deletion_whose_swap_lands_after_its_owner_was_sealed_is_shown_or_never_lands() {
    for held_s in [15, 60] {
        play(2, sleepy(), move |stage| async move {
            let mut reader = Reader::begin(&stage).await;
            stage.write(0, ROW).await;
            let owner = stage.owner(0);
            stage.until_asleep(0).await;
            reader.catch_up(&stage).await;
            stage.sim.sleep(seconds(20)).await;
            let delete = async |node: Node| {
                node.delete(&Account::own(&name(0)), Caller::ANY_WRITER, None).await
            };
            // The swap waits for this, and the deletion's announcement does not.
            let no_entry =
                stage.bucket.inject(None, BucketFault::StallWritesUnder(layout::CATALOGUE));
            let strike = async {
                stage
                    .until(|| stage.audit.record(&name(0)).unwrap().head().announces_deletion())
                    .await;
                let fault = BucketFault::StallWritesUnder(layout::RECORDS);
                let stall = stage.bucket.inject(Some(owner), fault);
                drop(no_entry);
                stage.sim.sleep(seconds(2)).await;
                stage.crash(owner);
                stage.sim.sleep(seconds(held_s)).await;
                drop(stall);
            };
            assert_eq!(join(stage.call(owner, delete), strike).await.0, Err(Unanswered::Broken));
            stage.sim.sleep(seconds(1)).await;
            let record = stage.audit.record(&name(0)).unwrap();
            assert_eq!((record.owner, record.page_count == 0), (None, held_s == 15));
            reader.catch_up(&stage).await;
            assert_eq!(reader.seen[&name(0)].is_deleted, held_s == 15);
        });
    }
}

#[test]
fn an_import_of_format_4_that_lands_after_an_upgrade_and_its_nodes_death_is_shown() {
    play(0, Config { format: Format::V5, ..sleepy() }, async |stage| {
        stage.begin_in_format_4(1).await;
        stage.run(0, &[CREATE]).await;
        let mut reader = Reader::of("", false, 1000, None);
        stage.import_across_an_upgrade(true, async { reader = Reader::begin(&stage).await }).await;
        reader.until_it_has(&stage, 1, false, seconds(60)).await;
    });
}

#[test]
fn the_deletion_of_a_damaged_database_is_shown_though_its_node_dies_before_it_answers() {
    // The last lands between the two sweeps.
    for (kind, held_s) in [(layout::RECORDS, 0), (layout::LAYERS, 0), (layout::LAYERS, 100)] {
        play(1, sleepy(), move |stage| async move {
            let mut reader = Reader::begin(&stage).await;
            stage.write(0, Effect::Blob { bytes: 500_000 }).await;
            stage.until_asleep(0).await;
            reader.catch_up(&stage).await;
            stage.bucket.keys(kind).iter().for_each(|key| stage.bucket.tamper(key, FLIP_FIRST));
            stage.wipe_every_node().await;
            // No sweep of the first node must find the name.
            stage.sim.sleep(seconds(500)).await;
            let (owner, faults) = (stage.running()[0], stage.bucket.inject(None, NO_BATCHES));
            let strike = async {
                let term = stage.bucket.keys(layout::TERMS);
                let has_intent = |key: &String| {
                    let record = TermRecord::decode(&stage.bucket.bytes(key)).unwrap();
                    record.state == TermState::Open && !record.gc_intents.is_empty()
                };
                while !term.iter().any(has_intent) {
                    stage.sim.sleep(Duration::from_millis(10)).await;
                }
                let stall = BucketFault::StallWritesUnder(layout::RECORDS);
                let stall = stage.bucket.inject(Some(owner), stall);
                stage.sim.sleep(seconds(3)).await;
                stage.wipe_every_node().await;
                stage.sim.sleep(seconds(held_s)).await;
                drop((stall, faults));
            };
            assert_eq!(join(stage.delete(0), strike).await.0, Err(Unanswered::Broken));
            reader.until_it_has(&stage, 0, true, seconds(60 + 3 * held_s)).await;
        });
    }
}

#[test]
fn the_feed_goes_on_when_its_keeper_dies_between_a_batch_and_the_head() {
    play(3, config(), async |stage| {
        let mut reader = Reader::begin(&stage).await;
        let keeper = stage.keeper_of_the_index().await;
        stage.crash(keeper);
        stage.write_all(6, Manner::DOGGED).await;
        assert!(reader.catch_up(&stage).await < seconds(6));
    });
}

#[test]
fn nodes_that_cannot_reach_each_other_race_for_the_chain_and_lose_no_change() {
    play_seeds(6, 2, config(), async |stage| {
        let mut reader = Reader::begin(&stage).await;
        stage.write_all(8, Manner::DOGGED).await;
        let [a, b] = stage.running()[..] else { unreachable!() };
        let _late = stage.bucket.inject(None, BucketFault::LateWrites(layout::INDEX));
        let cuts = stage.network.split(&[a], &[b], Cut::Silent);
        let write = async |database| {
            for _ in 0..40 {
                let manner = Manner::once_via(if database % 2 == 0 { a } else { b });
                stage
                    .sim
                    .within(seconds(1), stage.clients.write(&name(database), ROW, manner))
                    .await;
                stage.sim.sleep(seconds(1)).await;
            }
        };
        join_all((0..8).map(&write)).await;
        drop(cuts);
        reader.catch_up(&stage).await;
    });
}

#[test]
fn pages_of_any_size_give_each_name_of_a_prefix_once_and_no_other() {
    const DATABASES: usize = 700;
    play_seeds(1, 2, config(), async |stage| {
        let cursor = Reader::begin(&stage).await.query.cursor;
        for _ in 0..3 {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            stage.sim.sleep(seconds(4)).await;
        }
        for (prefix, is_exact, limit) in [
            ("", false, 10_000),
            ("", false, 97),
            ("e1", false, 7),
            ("e1", true, 1),
            ("f", false, 5),
        ] {
            let mut reader = Reader::of(prefix, is_exact, limit, cursor.clone());
            let mut before = None;
            while std::mem::replace(&mut before, reader.query.cursor.clone()) != reader.query.cursor
            {
                reader.page(&stage).await.unwrap();
            }
            let mut expected = stage.audit.changed();
            expected
                .retain(|(it, _)| it.as_str().starts_with(prefix) && (!is_exact || *it == name(1)));
            let seen = Vec::from_iter(reader.seen.into_iter().map(|(name, it)| (name, it.txid)));
            assert_eq!((reader.entries, seen), (expected.len(), expected));
        }
    });
}

#[test]
fn a_reader_catches_up_after_the_retention_and_a_much_older_cursor_expires_with_its_batches() {
    play_seeds(1, 1, Config { retain: Retention(seconds(300)), ..config() }, async |stage| {
        let (mut back_in_time, mut too_late) =
            (Reader::begin(&stage).await, Reader::begin(&stage).await);
        let write_for = async |time_s: u64| {
            for round in 0..time_s / 10 {
                join(stage.write(round as usize % 20, ROW), stage.sim.sleep(seconds(10))).await;
            }
        };
        write_for(1200).await;
        too_late.expect(&stage, Failure::CURSOR_EXPIRED).await;
        back_in_time.query.cursor = Reader::begin(&stage).await.query.cursor;
        write_for(300).await;
        back_in_time.catch_up(&stage).await;
        assert!((90..110).contains(&stage.bucket.keys(keys::BATCHES).len()));
    });
}

#[test]
fn an_idle_fleet_leaves_the_index_alone_and_a_busy_one_writes_it_twice_in_two_seconds() {
    play(4, forgetful(config()), async |stage| {
        let count = async |verb: Option<Verb>, work: futures::future::LocalBoxFuture<'_, ()>| {
            let requests = stage.bucket.requests_during(work).await;
            let of_the_index = requests.iter().filter(|it| layout::selects(layout::INDEX, &it.key));
            of_the_index.filter(|it| verb == Some(it.verb) || verb.is_none()).count()
        };
        let busy = async { _ = stage.keep_writing(20, seconds(40), Manner::DOGGED).await };
        assert!((36..=42).contains(&count(Some(Verb::Put), Box::pin(busy)).await));
        stage.sim.sleep(seconds(5)).await;
        assert_eq!(count(None, Box::pin(stage.sim.sleep(seconds(200)))).await, 0);

        let reader = Reader::begin(&stage).await;
        let crowd = async {
            let follow = async |mut reader: Reader| _ = reader.catch_up(&stage).await;
            join(
                join_all(vec![reader; 200].into_iter().map(&follow)),
                stage.write_all(20, Manner::DOGGED),
            )
            .await;
        };
        assert!(count(Some(Verb::Get), Box::pin(crowd)).await < 100);
    });
}

#[test]
fn a_batch_that_is_lost_is_an_error_for_whoever_needs_it() {
    for harm in [REMOVE, FLIP_FIRST] {
        play(1, config(), move |stage| async move {
            let (mut early, mut reader) =
                (Reader::begin(&stage).await, Reader::begin(&stage).await);
            stage.write(0, ROW).await;
            reader.catch_up(&stage).await;
            stage.bucket.tamper(&keys::batch(0), harm);
            stage.wipe_every_node().await;
            assert!(early.expect(&stage, "DAMAGED").await.contains(&keys::batch(0)));
            stage.write(0, ROW).await;
            reader.catch_up(&stage).await;
        });
    }
}

#[test]
fn a_head_that_is_lost_is_an_error_and_then_ends_every_cursor_while_commits_go_on() {
    for is_mended_by_hand in [true, false] {
        play_seeds(1, 2, config(), move |stage| async move {
            let mut reader = Reader::begin(&stage).await;
            stage.bucket.tamper(keys::INDEX_HEAD, REMOVE);
            stage.write_all(4, Manner::DOGGED).await;
            stage.sim.sleep(seconds(1)).await;
            assert!(reader.expect(&stage, "DAMAGED").await.contains("roost upgrade"));
            if is_mended_by_hand {
                stage.upgrade().await;
            } else {
                assert!(stage.keep_writing(1, seconds(330), Manner::DOGGED).await < seconds(1));
            }
            stage.sim.sleep(seconds(1)).await;
            reader.expect(&stage, Failure::CURSOR_EXPIRED).await;
            let mut reader = Reader::begin(&stage).await;
            stage.write_all(4, Manner::DOGGED).await;
            reader.catch_up(&stage).await;
        });
    }
}

/// Returns a reader from before three changes, and one from after them. The head then says what it did at first.
async fn set_the_head_back(stage: &Stage) -> [Reader; 2] {
    let (early, old) = (Reader::begin(stage).await, stage.bucket.bytes(keys::INDEX_HEAD));
    let mut late = early.clone();
    for database in 0..3 {
        stage.write(database, ROW).await;
        late.catch_up(stage).await;
    }
    stage.bucket.tamper(keys::INDEX_HEAD, |_| Some(old));
    stage.sim.sleep(seconds(1)).await;
    [early, late]
}

#[test]
fn a_head_that_is_set_back_catches_up_with_the_next_batch() {
    play(1, config(), async |stage| {
        let readers = set_the_head_back(&stage).await;
        stage.write(3, ROW).await;
        stage.sim.sleep(seconds(6)).await;
        assert_eq!(Extent::of(&stage.bucket.bytes(keys::INDEX_HEAD)).unwrap().next, 4);
        for mut reader in readers {
            reader.catch_up(&stage).await;
        }
    });
}

#[test]
fn a_head_that_is_set_back_in_an_idle_fleet_catches_up_for_a_reader_on_either_side_of_it() {
    for is_late in [false, true] {
        play(2, config(), move |stage| async move {
            let mut reader = set_the_head_back(&stage).await[usize::from(is_late)].clone();
            assert_eq!(reader.page(&stage).await.map(drop), Ok(()));
            assert!(reader.catch_up(&stage).await < seconds(10));
            assert_eq!(Extent::of(&stage.bucket.bytes(keys::INDEX_HEAD)).unwrap().next, 3);
        });
    }
}

#[test]
fn a_head_that_is_set_back_past_an_expired_batch_is_an_error_and_takes_no_batch() {
    play_seeds(1, 1, forgetful(config()), async |stage| {
        let (early, old) = (Reader::begin(&stage).await, stage.bucket.bytes(keys::INDEX_HEAD));
        for _ in 0..9 {
            join(stage.write(0, ROW), stage.sim.sleep(seconds(100))).await;
        }
        let readers = [early, Reader::begin(&stage).await];
        stage.bucket.tamper(keys::INDEX_HEAD, |_| Some(old));
        stage.write(1, ROW).await;
        stage.sim.sleep(seconds(10)).await;
        assert!(!stage.bucket.keys(keys::BATCHES).contains(&keys::batch(0)));
        for mut reader in readers.clone() {
            assert!(reader.expect(&stage, "DAMAGED").await.contains(keys::INDEX_HEAD));
        }
        stage.upgrade().await;
        for mut reader in readers {
            reader.expect(&stage, Failure::CURSOR_EXPIRED).await;
        }
    });
}

#[test]
fn a_cursor_that_the_feed_has_not_reached_is_a_bad_request() {
    play(1, config(), async |stage| {
        let mut reader = Reader::begin(&stage).await;
        let given = reader.query.cursor.unwrap().to_string();
        reader.query.cursor = Some(given.replace("-0-0-", "-7-0-").parse().unwrap());
        assert!(reader.expect(&stage, "BAD_REQUEST").await.contains("has not reached"));
    });
}

#[test]
fn a_cursor_of_the_original_has_expired_in_a_restored_fleet() {
    play_seeds(1, 1, sleepy(), async |stage| {
        let mut reader = Reader::begin(&stage).await;
        stage.write(0, ROW).await;
        let (backup, restored) = (stage.on_an_empty_bucket(), stage.on_an_empty_bucket());
        stage.back_up(Machine(9), &backup, false, seconds(600)).await.unwrap().unwrap();
        backup.restore(None, &restored, seconds(600)).await.unwrap().unwrap();
        restored.start(Machine(20));
        stage.until(|| restored.node(Machine(20)).is_some_and(|node| node.is_ready())).await;
        reader.expect(&restored, Failure::CURSOR_EXPIRED).await;
    });
}

#[test]
fn format_4_refuses_the_feed_and_a_node_that_is_late_to_notice_the_upgrade_loses_no_change() {
    play(0, Config { format: Format::V5, ..config() }, async |stage| {
        stage.begin_in_format_4(5).await;
        stage.write_all(20, Manner::DOGGED).await;
        stage.sim.sleep(seconds(20)).await;
        let mut reader = Reader::of("", false, 1000, None);
        assert!(reader.expect(&stage, "UPGRADE_NEEDED").await.contains("roost upgrade"));
        stage.upgrade().await;
        // Only the node that is asked notices at once. The others take up to seven seconds.
        let (asked, began) = (stage.running()[0], stage.sim.now());
        reader.page_via(&stage, asked).await.unwrap();
        let deletions = join_all((10..20).map(|database| stage.delete(database)));
        let (_, deleted) = join(stage.write_all(10, Manner::DOGGED), deletions).await;
        assert!(deleted.iter().all(Result::is_ok));
        reader.query.wait = seconds(5);
        while reader.seen.len() < 20 {
            assert!(stage.sim.now() < began + seconds(30), "{:?}", reader.seen);
            reader.page_via(&stage, asked).await.unwrap();
        }
    });
}

#[test]
fn the_feed_goes_on_when_each_batch_takes_longer_than_its_keeper_holds_a_call() {
    play(3, config(), async |stage| {
        let mut reader = Reader::begin(&stage).await;
        let slow = BucketFault::SlowRoute { by: Duration::from_millis(1800), over: seconds(20) };
        let _slow = stage.bucket.inject(None, slow);
        stage.sim.sleep(seconds(20)).await;
        for _ in 0..3 {
            stage.write_all(9, Manner::DOGGED).await;
            assert!(reader.catch_up(&stage).await < seconds(40));
        }
        stage.sim.sleep(seconds(40)).await;
        let batches = stage.times(Moment::BatchWritten);
        stage.sim.sleep(seconds(40)).await;
        assert_eq!(stage.times(Moment::BatchWritten), batches);
    });
}

#[test]
fn the_feed_goes_on_when_its_keeper_is_frozen_or_alone_cannot_write_it() {
    for is_frozen in [true, false] {
        play(3, config(), move |stage| async move {
            let mut reader = Reader::begin(&stage).await;
            let keeper = stage.keeper_of_the_index().await;
            let fault = match is_frozen {
                true => stage.host(keeper).unwrap().freeze(None),
                false => stage.bucket.inject(Some(keeper), NO_BATCHES),
            };
            let via = stage.all_but(keeper)[0];
            let database = (0..).find(|&it| {
                let [own, home] = stage.node(via).unwrap().way_to(&name(it)).unwrap();
                own == home
            });
            let name = name(database.unwrap());
            let began = stage.sim.now();
            stage.clients.write(&name, ROW, Manner::once_via(via)).await.unwrap();
            while !reader.seen.contains_key(&name) {
                assert!(stage.sim.now() < began + seconds(30));
                reader.page_via(&stage, via).await.unwrap();
            }
            drop(fault);
        });
    }
}
