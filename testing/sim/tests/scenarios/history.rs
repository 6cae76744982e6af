//! Earlier states: that they are kept, that they expire, and what becomes of their objects.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{join, join_all};
use roost_format::{
    DeferredSearch, Format, Point, SearchId, Stored, Subject, Timestamp, TxId, keys,
};
use roost_layout as layout;
use roost_node::{Account, Caller, Config, Failure, Inspector, Node, Retention};
use roost_protocol::archiving::ArchiveLimits;
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::world::{BucketFault, BucketRequest, Climate, Machine, Requests, Verb};
use rusqlite::{Connection, MAIN_DB};

use crate::damage::{REMOVE, expect_damage, replace_the_node};
use crate::stage::{ROUND_TRIP, ROW, Stage, name, play, play_seeds, seconds, sleepy};

const OPERATOR: Machine = Machine(9);
const DAY_S: u64 = 24 * 3600;

fn keeping(retain_s: u64) -> Config {
    Config { format: Format::V4, retain: Retention(seconds(retain_s)), ..sleepy() }
}

fn account() -> Account {
    Account::own(&name(0))
}

fn version_in(file: &[u8]) -> u64 {
    let mut stock = Connection::open_in_memory().unwrap();
    stock.deserialize_read_exact(MAIN_DB, file, file.len(), true).unwrap();
    let sql = "SELECT version FROM t, pragma_integrity_check WHERE integrity_check = 'ok'";
    stock.query_row(sql, [], |row| row.get::<_, u32>(0)).unwrap().into()
}

impl Stage {
    /// Replaces all of the database's contents, so that its old layers are dropped.
    async fn write_version(&self, version: u64, bytes: usize) -> TxId {
        let create = format!("CREATE TABLE t AS SELECT {version} AS version, randomblob({bytes})");
        self.run(0, &["BEGIN", "DROP TABLE IF EXISTS t", &create, "COMMIT"]).await;
        self.oldest_and_newest().await.1
    }

    /// One to each wake, with a `pause_s` after it.
    async fn write_versions(&self, count: u64, bytes: usize, pause_s: u64) -> Vec<TxId> {
        let mut txids = Vec::new();
        for version in 0..count {
            txids.push(self.write_version(version, bytes).await);
            self.until_asleep(0).await;
            self.sim.sleep(seconds(pause_s)).await;
        }
        txids
    }

    async fn oldest_and_newest(&self) -> (TxId, TxId) {
        let ask = async |node: Node| node.history(&account()).await;
        let extent = self.call(self.running()[0], ask).await.unwrap();
        (extent.oldest.txid, extent.newest.txid)
    }

    /// The error is a refusal's code, or the message about damage.
    async fn version_at(&self, txid: TxId) -> Result<u64, String> {
        self.version_as_of(Point::TxId(txid)).await
    }

    /// The time of the newest transaction.
    async fn written_at(&self) -> Timestamp {
        let ask = async |node: Node| node.history(&account()).await;
        self.call(self.running()[0], ask).await.unwrap().newest.at
    }

    async fn version_as_of(&self, point: Point) -> Result<u64, String> {
        let export = async move |node: Node| {
            let export = node.export_at(&account(), Some(point)).await?;
            export.chunks.try_collect::<Vec<_>>().await
        };
        match self.call(self.running()[0], export).await {
            Ok(chunks) => Ok(version_in(&chunks.concat())),
            Err(Unanswered::Failed(Failure::BadRequest { code, .. } | Failure::Damaged(code))) => {
                Err(code)
            }
            Err(other) => panic!("{other:?}"),
        }
    }

    /// The same with no node.
    async fn version_in_the_bucket(&self, txid: TxId) -> Result<u64, String> {
        let read = async move |inspector: Inspector| {
            let latest = inspector.state(&name(0)).await.unwrap().unwrap();
            let state = inspector.state_at(latest, Point::TxId(txid)).await?;
            Ok(inspector.file(&state).await.unwrap().try_collect::<Vec<_>>().await.unwrap())
        };
        match self.inspect(OPERATOR, 1000.0, read).await {
            Ok(chunks) => Ok(version_in(&chunks.concat())),
            Err(Failure::BadRequest { code, .. }) => Err(code),
            Err(other) => panic!("{other:?}"),
        }
    }

    async fn expect_versions(&self, txids: &[TxId]) {
        for (version, &txid) in (0..).zip(txids) {
            assert_eq!(self.version_at(txid).await, Ok(version));
        }
    }

    async fn restore(&self, via: Machine, txid: TxId) -> TxId {
        let restore = async move |it: Node| {
            it.restore(&account(), Point::TxId(txid), Caller::ANY_WRITER, None).await
        };
        self.call(via, restore).await.unwrap()
    }

    /// Leaves the first layer as it is, and gives the database a new one in the place of its second.
    async fn write_on_top(&self, version: u64) -> TxId {
        let update = format!("UPDATE t SET version = {version}");
        let fill = "CREATE TABLE u AS SELECT randomblob(300000)";
        self.run(0, &[&update, "DROP TABLE IF EXISTS u", fill]).await;
        self.until_asleep(0).await;
        self.oldest_and_newest().await.1
    }

    async fn write_base(&self) {
        self.write_version(0, 1).await;
        self.run(0, &["CREATE TABLE base AS SELECT randomblob(3000000)"]).await;
        // So that the next commit begins a span, whose base this is.
        self.sim.sleep(seconds(80)).await;
    }

    fn bytes_in_objects(&self) -> usize {
        self.bucket.keys(layout::LAYERS).iter().map(|key| self.bucket.bytes(key).len()).sum()
    }

    async fn verify(&self) -> Vec<String> {
        let check = async |inspector: Inspector| inspector.check_database(&name(0)).await.damaged;
        self.inspect(OPERATOR, 1000.0, check).await.into_iter().map(|it| it.key).collect()
    }

    /// Whether the bucket has no object of the database but its present layers.
    fn has_only_the_present(&self) -> bool {
        let record = self.audit.record(&name(0)).unwrap();
        record.history().oldest().is_none()
            && self.bucket.keys(layout::LAYERS).iter().all(|key| record.names_key(key))
    }
}

#[test]
fn a_sleepers_history_is_kept_for_the_retention_and_then_costs_nothing() {
    play(2, keeping(600), async |stage| {
        let txids = stage.write_versions(4, 400_000, 120).await;
        stage.expect_versions(&txids).await;
        let wakes = stage.times(Moment::Claimed);
        assert!(stage.sim.eventually(seconds(900), || stage.has_only_the_present()).await);
        assert!(stage.times(Moment::Claimed) == wakes && stage.times(Moment::Visited) <= 4);
        stage.until(|| stage.bucket.keys(layout::SEARCHES).is_empty()).await;
        assert_eq!(stage.version_at(txids[2]).await, Err(Failure::HISTORY_EXPIRED.into()));
        assert_eq!(stage.version_at(txids[3]).await, Ok(3));
    });
}

/// The node runs for a minute or two a day, and its clock is wrong each time.
#[test]
fn a_month_is_kept_whole_and_what_is_older_goes() {
    play_seeds(1, 1, keeping(30 * DAY_S), async |stage| {
        stage.sim.allow_more(seconds(100 * DAY_S));
        let (machine, mut txids) = (stage.running()[0], Vec::new());
        let pass_a_day = async || {
            stage.sim.sleep(seconds(60)).await;
            stage.crash(machine);
            stage.sim.sleep(seconds(DAY_S - 120)).await;
            stage.start(machine).jump_wall_clock();
            stage.until(|| stage.has_settled()).await;
        };
        for day in 0..50_usize {
            txids.push(stage.write_version(day as u64, 200_000).await);
            pass_a_day().await;
            let oldest = day.saturating_sub(29);
            assert_eq!(stage.version_at(txids[oldest]).await, Ok(oldest as u64), "on day {day}");
        }
        assert_eq!(stage.version_at(txids[5]).await, Err(Failure::HISTORY_EXPIRED.into()));
        for _ in 0..40 {
            pass_a_day().await;
        }
        assert!(stage.has_only_the_present());
    });
}

#[test]
fn the_bytes_of_a_database_that_never_sleeps_level_off() {
    play_seeds(1, 1, Config { sleep_after: seconds(20), ..keeping(200) }, async |stage| {
        let mut stored = Vec::new();
        for version in 0..300 {
            stage.write_version(version, 100_000).await;
            stage.sim.sleep(seconds(10)).await;
            stored.push(stage.bytes_in_objects());
        }
        // A checkpoint takes 8 MB of the 30.
        assert!(stored.iter().all(|&bytes| bytes < 10 << 20), "{stored:?}");
        assert_eq!(stage.times(Moment::Claimed), 1);
    });
}

#[test]
fn wrong_clocks_expire_nothing_early_and_keep_nothing_for_ever() {
    play_seeds(6, 2, keeping(600), async |stage| {
        let mut txids = Vec::new();
        for version in 0..5 {
            stage.running().into_iter().for_each(|it| stage.host(it).unwrap().jump_wall_clock());
            txids.push(stage.write_version(version, 1000).await);
            stage.sim.sleep(seconds(110)).await;
        }
        stage.expect_versions(&txids).await;
        assert!(stage.sim.eventually(seconds(900), || stage.has_only_the_present()).await);
    });
}

#[test]
fn commits_that_only_a_dead_log_has_join_the_history_and_expire() {
    play(2, keeping(300), async |stage| {
        let txids = [stage.write_version(0, 300_000).await, stage.write_version(1, 300_000).await];
        stage.crash(stage.owner(0));
        assert_eq!(stage.version_in_the_bucket(txids[0]).await, Ok(0));
        stage.until_asleep(0).await;
        assert_eq!(stage.version_in_the_bucket(txids[0]).await, Ok(0));
        assert!(stage.sim.eventually(seconds(700), || stage.has_only_the_present()).await);
    });
}

/// Each restore closes a span.
#[test]
fn many_spans_leave_the_record_small_outlast_a_search_for_orphans_and_expire_in_order() {
    play_seeds(1, 2, Config { part_bytes: 100_000, ..keeping(3000) }, async |stage| {
        stage.sim.allow_more(seconds(4000));
        let mut txids = stage.write_versions(2, 200_000, 0).await;
        for count in 0..80 {
            txids.push(stage.restore(stage.running()[0], txids[count]).await);
            stage.sim.sleep(seconds(25)).await;
        }
        let record = stage.audit.record(&name(0)).unwrap();
        assert!(record.history().closed.len() < 25);
        let stray = keys::layer(&name(0), roost_format::LayerId::drawn(record.epoch, 7));
        stage.bucket.land_late(&stray, vec![0]);
        let search = DeferredSearch { subject: Subject::Layers(vec![name(0)]), age: seconds(0) };
        stage
            .bucket
            .land_late(&keys::search(SearchId { due_s: 0, number: 7 }), search.encode().to_vec());
        stage.until(|| !stage.bucket.keys(layout::LAYERS).contains(&stray)).await;
        assert_eq!(stage.verify().await, [""; 0]);

        stage.sim.sleep(seconds(2000)).await;
        let (oldest, _) = stage.oldest_and_newest().await;
        assert!(txids[0] < oldest && oldest < txids[60], "{oldest} of {txids:?}");
        for (count, txid) in (0..).zip(txids) {
            let expected =
                if txid < oldest { Err(Failure::HISTORY_EXPIRED.into()) } else { Ok(count % 2) };
            assert_eq!(stage.version_at(txid).await, expected);
        }
        assert!(stage.sim.eventually(seconds(3000), || stage.has_only_the_present()).await);
    });
}

#[test]
fn a_restore_and_a_fork_copy_only_the_layers_that_have_gone_and_outlast_the_history() {
    play(2, keeping(300), async |stage| {
        stage.write_base().await;
        let txid = stage.write_on_top(1).await;
        stage.write_on_top(2).await;
        let (before, via) = (stage.bytes_in_objects(), stage.running()[0]);
        let fork = async move |it: Node| {
            let (to, point) = (Account::own(&name(1)), Some(Point::TxId(txid)));
            it.fork_at((&account(), point), &to, Caller::ANY_WRITER, None).await
        };
        stage.call(via, fork).await.unwrap();
        let restored = stage.restore(via, txid).await;
        let copied = stage.bytes_in_objects() - before;
        assert!((400_000..800_000).contains(&copied), "{copied}");
        assert!(stage.sim.eventually(seconds(900), || stage.audit.history_is_gone().is_ok()).await);
        stage.sim.sleep(seconds(30)).await;
        assert_eq!(stage.version_at(restored).await, Ok(1));

        stage.delete(0).await.unwrap();
        stage.sim.sleep(seconds(300)).await;
        stage.fork(1, 0).await;
        assert_eq!(stage.version_at(stage.oldest_and_newest().await.1).await, Ok(1));
        for database in [0, 1] {
            stage.delete(database).await.unwrap();
        }
        assert!(stage.sim.eventually(seconds(900), || stage.bytes_in_objects() == 0).await);
    });
}

#[test]
fn a_restore_does_not_bring_back_a_layer_that_was_dropped_meanwhile() {
    play(2, keeping(300), async |stage| {
        stage.write_base().await;
        let base = stage.audit.record(&name(0)).unwrap().layers[0].id;
        let txid = stage.write_on_top(1).await;
        stage.run(0, &["UPDATE t SET version = 2"]).await;
        let (owner, other) = (stage.owner(0), stage.all_but(stage.owner(0))[0]);
        let stall = stage.bucket.inject(Some(other), BucketFault::StallUnder(layout::LAYERS));
        let has_it = || stage.audit.record(&name(0)).unwrap().has_layer(base);
        let drop_it = async {
            stage.sim.sleep(seconds(2)).await;
            stage.run(0, &["DROP TABLE base", "VACUUM"]).await;
            let export = async |it: Node| it.export(&account()).await.map(drop);
            stage.call(owner, export).await.unwrap();
            assert!(!has_it());
            drop(stall);
        };
        let (restored, ()) = join(stage.restore(other, txid), drop_it).await;
        assert!(!has_it());
        assert_eq!(stage.version_at(restored).await, Ok(1));
    });
}

/// A refusal binds its key by a transaction of its own.
#[test]
fn a_refused_request_does_not_end_a_state() {
    play(1, keeping(300), async |stage| {
        let txids = stage.write_versions(2, 1000, 0).await;
        let refused = async |it: Node| {
            it.restore(&account(), Point::TxId(TxId(99)), Caller::ANY_WRITER, Some("k")).await
        };
        stage.call(stage.running()[0], refused).await.unwrap_err();
        assert!(stage.sim.eventually(seconds(900), || stage.has_only_the_present()).await);
        assert_eq!(stage.oldest_and_newest().await.0, txids[1].next());
        for version in 2..4 {
            assert_eq!(stage.version_at(txids[0]).await, Err(Failure::HISTORY_EXPIRED.into()));
            assert_eq!(stage.version_at(txids[1]).await, Ok(1));
            stage.write_version(version, 1000).await;
        }
    });
}

#[test]
fn a_deletion_takes_the_history_out_of_the_bucket() {
    play(2, keeping(600), async |stage| {
        let txids = stage.write_versions(3, 400_000, 160).await;
        stage.delete(0).await.unwrap();
        let is_empty = || stage.bucket.keys(layout::LAYERS).is_empty();
        assert!(stage.sim.eventually(seconds(10), is_empty).await);
        stage.write_version(9, 10).await;
        assert_eq!(stage.version_at(txids[2]).await, Err(Failure::HISTORY_EXPIRED.into()));
    });
}

#[test]
fn a_node_that_keeps_nothing_drops_what_another_kept() {
    play(1, keeping(DAY_S), async |stage| {
        stage.write_versions(3, 400_000, 0).await;
        let machine = stage.running()[0];
        stage.crash(machine);
        stage.start_with(machine, keeping(0));
        stage.until(|| stage.has_settled()).await;
        let txid = stage.write_version(3, 400_000).await;
        assert_eq!(stage.oldest_and_newest().await, (txid, txid));
        assert!(stage.sim.eventually(seconds(20), || stage.has_only_the_present()).await);
    });
}

#[test]
fn verify_finds_each_lost_object_of_the_history_and_the_present_does_without_them() {
    play_seeds(1, 1, keeping(1200), async |stage| {
        let txids = stage.write_versions(4, 400_000, 200).await;
        let record = stage.audit.record(&name(0)).unwrap();
        let mut old = stage.bucket.keys(layout::LAYERS);
        old.retain(|key| !record.has_layer(keys::part_of(&name(0), key).unwrap().layer));
        assert_eq!(old.len(), 3);
        for key in &old {
            let bytes = stage.bucket.bytes(key);
            stage.bucket.tamper(key, |_| None);
            assert_eq!(stage.verify().await, std::slice::from_ref(key));
            stage.bucket.restore(key, bytes);
        }
        old.iter().for_each(|key| stage.bucket.tamper(key, |_| None));
        assert!(stage.version_at(txids[0]).await.unwrap_err().contains("it is missing"));
        let txid = stage.write_version(4, 400_000).await;
        assert_eq!(stage.version_at(txid).await, Ok(4));
        assert!(stage.sim.eventually(seconds(2400), || stage.has_only_the_present()).await);
    });
}

#[test]
fn an_import_over_damage_keeps_the_sound_states_and_has_a_time() {
    for kind in [layout::LAYERS, layout::PACKS, layout::TERMS] {
        play(1, Config { sleep_after: seconds(60), ..keeping(600) }, move |stage| async move {
            let expired = Err(Failure::HISTORY_EXPIRED.into());
            let sound =
                [stage.write_version(0, 400_000).await, stage.write_version(1, 400_000).await];
            let (backup, spared) =
                (stage.export(0).await.unwrap(), stage.bucket.keys(layout::LAYERS));
            let (lost, lost_at) = (stage.write_version(2, 400_000).await, stage.written_at().await);
            if kind == layout::LAYERS {
                stage.export(0).await.unwrap();
            }
            stage.sim.sleep(seconds(10)).await;
            let harm = || {
                let keys = stage.bucket.keys(kind).into_iter().filter(|key| !spared.contains(key));
                keys.for_each(|key| stage.bucket.tamper(&key, REMOVE));
            };
            replace_the_node(&stage, harm).await;
            expect_damage(&stage, kind).await;
            stage.import(account(), "repair", &backup).await.unwrap();

            let imported_at = stage.written_at().await;
            stage.sim.sleep(seconds(400)).await;
            stage.write_version(3, 100).await;
            assert_eq!(stage.version_as_of(Point::At(imported_at + seconds(1))).await, Ok(1));
            assert_eq!(stage.version_at(sound[0]).await, Ok(0));
            if kind != layout::LAYERS {
                assert_eq!(stage.version_at(sound[1]).await, Ok(1));
                assert_eq!(stage.version_at(lost).await, expired);
                assert_eq!(stage.version_as_of(Point::At(lost_at)).await, expired);
                assert_eq!(stage.verify().await, [""; 0]);
            }
            assert!(stage.sim.eventually(seconds(2000), || stage.has_only_the_present()).await);
        });
    }
}

#[test]
fn an_import_keeps_the_states_that_come_before_a_lost_commit_in_a_dead_log() {
    for is_borrowed in [false, true] {
        let config =
            Config { sleep_after: seconds(60), borrow_from: Default::default(), ..keeping(600) };
        play(1, config, move |stage| async move {
            let mut sound = vec![stage.write_version(0, 100).await];
            let backup = stage.export(0).await.unwrap();
            let no_checkpoint =
                stage.bucket.inject(None, BucketFault::Hang(Requests::Under(layout::LAYERS)));
            sound.push(stage.write_version(1, 400_000).await);
            if is_borrowed {
                replace_the_node(&stage, || ()).await;
            }
            sound.push(stage.write_version(2, 100).await);
            assert_eq!(stage.audit.record(&name(0)).unwrap().borrowed.is_empty(), !is_borrowed);
            let spared = stage.bucket.keys(layout::OVERFLOW);
            let lost = [stage.write_version(3, 400_000).await, stage.write_version(4, 100).await];
            let harm = || {
                let keys = stage.bucket.keys(layout::OVERFLOW).into_iter();
                keys.filter(|key| !spared.contains(key))
                    .for_each(|key| stage.bucket.tamper(&key, REMOVE));
            };
            replace_the_node(&stage, harm).await;
            drop(no_checkpoint);
            expect_damage(&stage, layout::OVERFLOW).await;
            stage.import(account(), "repair", &backup).await.unwrap();

            stage.expect_versions(&sound).await;
            for txid in lost {
                assert_eq!(stage.version_at(txid).await, Err(Failure::HISTORY_EXPIRED.into()));
            }
            assert_eq!(stage.verify().await, [""; 0]);
        });
    }
}

fn archiving(retain_s: u64) -> Config {
    let archives = ArchiveLimits { fewest_databases: 1, ..ArchiveLimits::default() };
    Config { archives, sleep_after: seconds(20), ..keeping(retain_s) }
}

impl Stage {
    fn archives(&self) -> Vec<String> {
        let mut listed = self.bucket.keys(layout::ARCHIVES);
        listed.retain(|key| key != keys::ARCHIVE_CUTOFF);
        listed
    }
}

#[test]
fn sleepers_share_an_archive_and_their_history_expires_with_no_swap() {
    play(2, Config { archives: ArchiveLimits::default(), ..archiving(300) }, async |stage| {
        let txids = [stage.write_version(0, 50_000).await, stage.write_version(1, 50_000).await];
        join_all((1..80).map(|database| stage.write(database, ROW))).await;
        let records = || Vec::from_iter((0..80).map(|it| stage.audit.record(&name(it)).unwrap()));
        stage.until(|| records().iter().all(|record| record.owner.is_none())).await;
        let asleep = records();
        assert!(stage.archives().len() == 2 && asleep[0].history().inline_bytes() == 0);
        stage.sim.sleep(seconds(270)).await;
        assert_eq!(stage.version_in_the_bucket(txids[0]).await, Ok(0));

        assert!(stage.sim.eventually(seconds(400), || stage.archives().is_empty()).await);
        assert!(records() == asleep && stage.bucket.keys(layout::SEARCHES).is_empty());
        assert_eq!(stage.oldest_and_newest().await, (txids[1], txids[1]));
        assert_eq!(stage.verify().await, [""; 0]);
        let expired = Err(Failure::HISTORY_EXPIRED.into());
        assert_eq!(stage.version_in_the_bucket(txids[0]).await, expired);
        assert_eq!(stage.version_at(txids[0]).await, expired);
        assert_eq!(stage.version_at(txids[1]).await, Ok(1));
    });
}

/// Its end is a commit that its owner checkpoints, one that a successor replays, or a restore.
#[test]
fn a_state_outlasts_its_archive_by_as_long_as_it_was_the_latest() {
    for ending in 0..3 {
        play_seeds(1, 2, archiving(600), move |stage| async move {
            let txids = [stage.write_version(0, 1000).await, stage.write_version(1, 1000).await];
            stage.sim.sleep(seconds(590)).await;
            let first = stage.archives().remove(0);
            match ending {
                0 => _ = stage.restore(stage.running()[0], txids[0]).await,
                _ => _ = stage.write_version(2, 1000).await,
            }
            if ending == 2 {
                stage.crash(stage.owner(0));
            }
            assert!(
                stage.sim.eventually(seconds(590), || !stage.archives().contains(&first)).await
            );
            assert_eq!(stage.version_in_the_bucket(txids[1]).await, Ok(1));
            assert_eq!(stage.verify().await, [""; 0]);
            assert!(
                stage.sim.eventually(seconds(900), || stage.audit.history_is_gone().is_ok()).await
            );
        });
    }
}

#[test]
fn a_commit_after_the_archive_is_kept_and_a_lost_archive_is_damage() {
    play(1, archiving(600), async |stage| {
        let mut txids = vec![stage.write_version(0, 1000).await];
        stage.audit.next(Moment::ArchiveWritten).await;
        stage.sim.sleep(ROUND_TRIP * 2).await;
        txids.extend([stage.write_version(1, 1000).await, stage.write_version(2, 1000).await]);
        stage.until_asleep(0).await;
        assert_eq!([Moment::Claimed, Moment::ArchiveNamed].map(|it| stage.times(it)), [1, 1]);
        stage.expect_versions(&txids).await;

        let used = stage.archives().pop().unwrap();
        stage.bucket.tamper(&used, |_| None);
        assert_eq!(stage.verify().await, [used]);
        assert_eq!(stage.version_at(txids[0]).await, Ok(0));
        assert!(stage.version_at(txids[1]).await.unwrap_err().contains("it is missing"));
        assert_eq!(stage.version_at(txids[2]).await, Ok(2));
    });
}

#[test]
fn a_deletion_leaves_no_key_to_what_an_archive_has() {
    play_seeds(1, 1, archiving(DAY_S), async |stage| {
        let txids = stage.write_versions(2, 1000, 0).await;
        let runs = stage.audit.record(&name(0)).unwrap().history().open.clone().unwrap().runs;
        let has_a_secret = |key: &String| {
            stage
                .bucket
                .bytes(key)
                .windows(32)
                .any(|it| runs.iter().any(|run| run.secret().0 == it))
        };
        let holders = || stage.bucket.keys(layout::ALL).into_iter().filter(has_a_secret).count();
        assert_eq!((stage.archives().len(), holders()), (2, 1));
        stage.delete(0).await.unwrap();
        assert_eq!(holders(), 0);
        stage.write_version(9, 10).await;
        assert_eq!(stage.version_at(txids[0]).await, Err(Failure::HISTORY_EXPIRED.into()));
    });
}

#[test]
fn a_node_with_a_shorter_retention_leaves_the_archives_of_others() {
    play_seeds(1, 1, archiving(1200), async |stage| {
        let txids = stage.write_versions(2, 1000, 0).await;
        let machine = stage.running()[0];
        stage.crash(machine);
        stage.start_with(machine, archiving(0));
        stage.sim.sleep(seconds(1100)).await;
        assert_eq!(stage.version_in_the_bucket(txids[0]).await, Ok(0));
        assert!(stage.sim.eventually(seconds(900), || stage.archives().is_empty()).await);
    });
}

#[test]
fn the_oldest_state_that_is_named_can_be_read_though_its_span_has_left_the_record() {
    play(1, archiving(600), async |stage| {
        stage.write_versions(2, 1000, 200).await;
        // This one's layer takes the archived spans out of the record.
        stage.write_versions(1, 400_000, 0).await;
        for _ in 0..60 {
            stage.sim.sleep(seconds(15)).await;
            let oldest = async |it: Inspector| {
                let latest = it.state(&name(0)).await.unwrap().unwrap();
                it.history(&latest).await.unwrap().oldest.txid
            };
            let named = async || {
                [stage.inspect(OPERATOR, 1000.0, oldest).await, stage.oldest_and_newest().await.0]
            };
            for (way, txid) in named().await.into_iter().enumerate() {
                let is_kept = async move |it: Inspector| {
                    let latest = it.state(&name(0)).await.unwrap().unwrap();
                    it.state_at(latest, Point::TxId(txid)).await.is_ok()
                };
                assert!(
                    stage.inspect(OPERATOR, 1000.0, is_kept).await || named().await[way] > txid
                );
            }
        }
    });
}

/// By how much the stamps of two commits misstate the time between them.
async fn stamps_error(stage: &Stage, between: impl Future<Output = ()>) -> Duration {
    let write = async |version| {
        stage.write_version(version, 100).await;
        (stage.sim.now(), stage.written_at().await)
    };
    let (before, (), after) = (write(0).await, between.await, write(1).await);
    after.1.since(before.1).abs_diff(after.0 - before.0)
}

#[test]
fn a_slow_reading_of_the_stores_clock_is_soon_replaced() {
    play(1, keeping(DAY_S), async |stage| {
        stage.host(stage.running()[0]).unwrap().jump_wall_clock();
        let stall_the_next_reading = async {
            stage.sim.sleep(seconds(58) - stage.sim.now()).await;
            let stall = stage.bucket.inject(None, BucketFault::Stall);
            stage.sim.sleep(seconds(15)).await;
            drop(stall);
            stage.sim.sleep(seconds(10)).await;
        };
        assert!(stamps_error(&stage, stall_the_next_reading).await < seconds(3));
    });
}

/// Version 1 is written just after a pause that both of its node's clocks missed. Returns the time of version 0.
async fn write_after_a_hidden_pause(stage: &Stage) -> Timestamp {
    stage.write_version(0, 100).await;
    let began = stage.written_at().await;
    stage.sim.sleep(seconds(130)).await;
    let host = stage.host(stage.running()[0]).unwrap();
    let unseen = [host.freeze(None), host.stop_clock()];
    stage.sim.sleep(seconds(300)).await;
    drop(unseen);
    stage.write_version(1, 100).await;
    began
}

#[test]
fn a_time_within_a_pause_that_both_clocks_missed_is_refused_and_times_around_it_are_not() {
    play(1, keeping(DAY_S), async |stage| {
        let began = write_after_a_hidden_pause(&stage).await;
        let after = async |count| stage.version_as_of(Point::At(began + seconds(count))).await;
        assert_eq!(after(134).await, Err("BAD_REQUEST".into()));
        stage.sim.sleep(seconds(100)).await;
        assert_eq!(after(300).await, Err("BAD_REQUEST".into()));
        assert_eq!([after(30).await, after(460).await], [Ok(0), Ok(1)]);
        assert_eq!(stage.version_as_of(Point::At(stage.written_at().await)).await, Ok(1));
    });
}

#[test]
fn a_time_within_a_hidden_pause_is_refused_even_if_the_node_died_just_after_it() {
    play_seeds(1, 1, keeping(DAY_S), async |stage| {
        let (began, machine) = (write_after_a_hidden_pause(&stage).await, stage.running()[0]);
        stage.crash(machine);
        stage.grow(1).await;
        let version = stage.version_as_of(Point::At(began + seconds(300))).await;
        assert!(version != Ok(1), "the state is too late");
    });
}

#[test]
fn a_commit_whose_node_has_leapt_ahead_and_dies_is_not_taken_for_a_later_one() {
    play(1, Config { sleep_after: seconds(60), ..keeping(DAY_S) }, async |stage| {
        stage.write_version(0, 100).await;
        let (began, true_began) = (stage.written_at().await, stage.sim.now());
        // Short of a lease, so that it keeps its term.
        stage.host(Machine(0)).unwrap().leap(seconds(8));
        stage.run(0, &["UPDATE t SET version = 1"]).await;
        let later = began + (stage.sim.now() - true_began) + seconds(3);
        stage.crash(Machine(0));
        stage.grow(1).await;
        stage.sim.sleep(seconds(60)).await;
        assert!(stage.version_as_of(Point::At(later)).await != Ok(0), "the state is too early");
    });
}

/// As a node leaves it that leaps ahead amid a commit, and dies before it has heard from the bucket.
#[test]
fn a_stamp_that_lies_ahead_is_doubted_by_the_next_owner_though_that_only_reads() {
    play(1, keeping(DAY_S), async |stage| {
        stamp_ten_minutes_ahead(&stage).await;
        stage.run(0, &["BEGIN IMMEDIATE", "SELECT * FROM t", "ROLLBACK"]).await;
        stage.sim.sleep(seconds(2)).await;
        assert_eq!(stage.bucket.keys(layout::CLOCKS).len(), 1);
    });
}

/// Returns the true time of version 0.
async fn stamp_ten_minutes_ahead(stage: &Stage) -> Timestamp {
    stage.write_versions(1, 100, 0).await;
    let began = stage.written_at().await;
    stage.bucket.tamper(&keys::database(&name(0)), |bytes| {
        let mut record = roost_format::DatabaseRecord::decode(&bytes).unwrap();
        record.life.history.written_at = began + seconds(600);
        Some(record.encode().into())
    });
    began
}

/// Version 1 is stamped ten minutes ahead. Returns its transaction, and a time at which it was the latest.
async fn write_after_a_fast_clock(stage: &Stage) -> (TxId, Point) {
    let began = stamp_ten_minutes_ahead(stage).await;
    let wanted = stage.write_version(1, 100).await;
    stage.sim.sleep(seconds(60)).await;
    stage.write_version(2, 100).await;
    (wanted, Point::At(began + seconds(50)))
}

#[test]
fn no_time_names_a_state_while_the_stamps_are_ahead() {
    play(1, keeping(DAY_S), async |stage| {
        let (wanted, time) = write_after_a_fast_clock(&stage).await;
        assert_eq!(stage.version_as_of(time).await, Err("BAD_REQUEST".into()));
        assert_eq!(stage.version_at(wanted).await, Ok(1));
    });
}

#[test]
fn no_time_names_a_wrong_state_once_the_clock_has_caught_up_with_the_stamps() {
    play_seeds(1, 1, keeping(DAY_S), async |stage| {
        let (_, time) = write_after_a_fast_clock(&stage).await;
        stage.sim.sleep(seconds(600)).await;
        assert!(stage.version_as_of(time).await != Ok(0), "the state is too early");
    });
}

#[test]
fn exports_that_follow_each_other_do_not_keep_the_history() {
    play(1, keeping(10), async |stage| {
        let deleted = stage.write_version(0, 100).await;
        stage.write_version(1, 100).await;
        for _ in 0..15 {
            stage.export(0).await.unwrap();
            stage.sim.sleep(seconds(20)).await;
        }
        assert_eq!(stage.version_at(deleted).await, Err(Failure::HISTORY_EXPIRED.into()));
    });
}

/// The simulator cannot see memory that is not charged, so the time on a narrow link shows how much is read.
/// See journal/bugs/past_state_outgrows_node.md.
#[test]
#[should_panic(expected = "it read more than it has memory for")]
fn a_small_node_reads_no_more_of_a_large_run_than_an_earlier_state_needs() {
    play_seeds(1, 1, keeping(DAY_S), async |stage| {
        // One checkpoint waits, so the next saves all the other commits as one run.
        let no_layers =
            stage.bucket.inject(None, BucketFault::Hang(Requests::Under(layout::LAYERS)));
        let mut txids = Vec::new();
        for version in 0..24 {
            txids.push(stage.write_version(version, 3_000_000).await);
        }
        drop(no_layers);
        stage.until_asleep(0).await;
        stage.drain(Machine(0)).await;
        stage.crash(Machine(0));
        let small = Config { memory_bytes: 128 << 20, cache_bytes: 8 << 20, ..keeping(DAY_S) };
        stage.start_with(Machine(1), small);
        stage.until(|| stage.has_settled()).await;
        let link_bytes_per_s = 4e6;
        stage.bucket.set_climate(Climate { link_bytes_per_s, ..Climate::steady(ROUND_TRIP) });
        let (version, took) = stage.timed(stage.version_at(txids[8])).await;
        assert_eq!(version, Ok(8));
        let room = stage.node(Machine(1)).unwrap().memory().capacity_bytes() as f64;
        let time_allowed = Duration::from_secs_f64(room / link_bytes_per_s) + ROUND_TRIP * 10;
        assert!(took < time_allowed, "it read more than it has memory for, in {took:?}");
    });
}

/// The audit fails the run if an object goes that the record still names.
#[test]
fn a_checkpoint_deletes_nothing_before_its_swap_has_landed() {
    for retain_s in [0, 60] {
        play(1, keeping(retain_s), async |stage| {
            for version in 0..10 {
                stage.write_version(version, 200_000).await;
                let stall =
                    stage.bucket.inject(None, BucketFault::StallWritesUnder(layout::RECORDS));
                stage.sim.sleep(seconds(15)).await;
                drop(stall);
                stage.until_asleep(0).await;
            }
            assert!(stage.times(Moment::LayerDeleted) > 0);
        });
    }
}

/// The audit fails the run if an object goes that the record still names.
#[test]
fn a_visitor_whose_swap_loses_to_a_claim_deletes_nothing() {
    play(1, keeping(300), async |stage| {
        stage.write_versions(2, 200_000, 60).await;
        let record = &*keys::database(&name(0)).leak();
        let hang = stage.bucket.inject(None, BucketFault::Hang(Requests::WritesUnder(record)));
        let is_swap = |it: &BucketRequest| it.verb == Verb::Put && it.key == record;
        while !stage.bucket.requests_during(stage.sim.sleep(ROUND_TRIP)).await.iter().any(is_swap) {
        }
        drop(hang);
        for _ in 0..30 {
            stage.run(0, &["UPDATE t SET version = version + 1"]).await;
            stage.sim.sleep(seconds(1)).await;
        }
        assert_eq!(stage.times(Moment::Visited), 0, "the visitor's swap has won");
    });
}

#[test]
fn a_state_that_expires_under_its_reader_is_not_called_damaged() {
    play(1, keeping(300), async |stage| {
        let (txid, own) = (stage.write_versions(3, 400_000, 60).await[0], stage.clone());
        let read = async move |inspector: Inspector| {
            let latest = inspector.state(&name(0)).await.unwrap().unwrap();
            assert!(own.sim.eventually(seconds(900), || own.has_only_the_present()).await);
            inspector.state_at(latest, Point::TxId(txid)).await.err()
        };
        let failure = stage.inspect(OPERATOR, 1000.0, read).await;
        let has_expired = matches!(&failure, Some(Failure::BadRequest { code, .. }) if code == Failure::HISTORY_EXPIRED);
        assert!(has_expired, "{failure:?}");
    });
}

/// The state has two layers. The lower is still the database's, and the upper has been merged away.
#[test]
fn a_fork_of_an_earlier_state_copies_the_pages_that_hide_those_of_a_layer_which_it_shares() {
    play(1, keeping(600), async |stage| {
        let fill = "CREATE TABLE t AS WITH RECURSIVE c(i) AS (VALUES (1) UNION ALL \
                    SELECT i + 1 FROM c LIMIT 800) SELECT i, randomblob(4000) AS body FROM c";
        let rewrite = "UPDATE t SET body = randomblob(4000) WHERE i <= 80";
        for sql in [fill, rewrite, "CREATE TABLE u(x)"] {
            stage.run(0, &[sql]).await;
            // So that the next commit begins a span, whose base this is.
            stage.sim.sleep(seconds(160)).await;
        }
        let (txid, then) = (stage.oldest_and_newest().await.1, stage.export(0).await.unwrap());
        stage.run(0, &[rewrite]).await;
        stage.until_asleep(0).await;
        let fork = async move |it: Node| {
            let (to, point) = (Account::own(&name(1)), Some(Point::TxId(txid)));
            it.fork_at((&account(), point), &to, Caller::ANY_WRITER, None).await
        };
        stage.call(stage.running()[0], fork).await.unwrap();
        assert_eq!(stage.times(Moment::Shared), 1);
        assert!(stage.export(1).await.unwrap() == then);
    });
}

#[test]
fn a_deletion_takes_the_history_out_of_the_bucket_though_the_present_has_no_layer() {
    play(1, keeping(600), async |stage| {
        let small = stage.write_version(0, 10).await;
        stage.write_versions(2, 400_000, 160).await;
        stage.restore(stage.running()[0], small).await;
        stage.sim.sleep(seconds(160)).await;
        assert!(
            stage.audit.record(&name(0)).unwrap().layers.is_empty() && stage.bytes_in_objects() > 0
        );
        stage.delete(0).await.unwrap();
        assert!(stage.sim.eventually(seconds(10), || stage.bytes_in_objects() == 0).await);
    });
}

/// Its commit lands, and it dies before any reply could show it the store's clock.
#[test]
fn a_sealer_doubts_the_times_of_a_pause_that_its_node_never_noticed() {
    play(
        1,
        Config { format: Format::V5, sleep_after: seconds(600), ..keeping(DAY_S) },
        async |stage| {
            stage.write_version(0, 100).await;
            let (began, host) = (stage.written_at().await, stage.host(Machine(0)).unwrap());
            stage.sim.sleep(seconds(30)).await;
            let unseen = [host.freeze(None), host.stop_clock()];
            stage.sim.sleep(seconds(300)).await;
            host.set_wall_clock_error(-300.0);
            drop(unseen);
            let deaf = stage.bucket.inject(None, BucketFault::Deaf);
            stage.sim.within(seconds(1), stage.run(0, &["UPDATE t SET version = 1"])).await;
            stage.crash(Machine(0));
            drop(deaf);
            stage.grow(1).await;
            assert_eq!(stage.version_at(stage.oldest_and_newest().await.1).await, Ok(1));
            let within_the_pause = stage.version_as_of(Point::At(began + seconds(200))).await;
            assert_eq!(within_the_pause, Err("BAD_REQUEST".into()));
        },
    );
}

/// No node runs when the store's clock goes wrong, so none sees it jump.
#[test]
fn a_time_is_refused_if_the_stores_clock_and_the_nodes_name_different_states() {
    play(1, Config { format: Format::V5, ..keeping(DAY_S) }, async |stage| {
        stage.write_version(0, 100).await;
        let (began, true_began) = (stage.written_at().await, stage.sim.now());
        stage.sim.sleep(seconds(60)).await;
        stage.crash(Machine(0));
        stage.bucket.set_clock_error(100.0);
        stage.grow(1).await;
        stage.write_version(1, 100).await;
        let later = began + (stage.sim.now() - true_began) + seconds(50);
        stage.sim.sleep(seconds(200)).await;
        assert_eq!(stage.version_as_of(Point::At(later)).await, Err("BAD_REQUEST".into()));
    });
}

/// The commit that ends the state is stamped with a time from before the pause.
#[test]
fn a_pause_that_both_clocks_missed_does_not_shorten_the_retention() {
    play(
        1,
        Config { format: Format::V5, sleep_after: seconds(20), ..keeping(900) },
        async |stage| {
            let (txid, host) = (stage.write_version(0, 100).await, stage.host(Machine(0)).unwrap());
            let unseen = [host.freeze(None), host.stop_clock()];
            stage.sim.sleep(seconds(400)).await;
            host.set_wall_clock_error(-400.0);
            drop(unseen);
            let ended = stage.sim.now();
            stage.write_version(1, 100).await;
            stage.sim.sleep(seconds(30)).await;
            stage.write_version(2, 100).await;
            stage.sim.sleep(ended + seconds(890) - stage.sim.now()).await;
            assert_eq!(stage.version_at(txid).await, Ok(0));
        },
    );
}
