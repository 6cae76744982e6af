//! Backing up a running fleet, and serving the backup.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, join3, select};
use roost_format::backup::manifest_key;
use roost_format::{
    DatabaseRecord, EPOCH_LEAD, Epoch, FORK_NOTES_LAST, Format, Incarnation, Point, Stored, TermId,
    TxId, keys,
};
use roost_layout as layout;
use roost_node::{Account, Address, Adoption, Caller, Config, Inspector, Node, Retention};
use roost_sim::clients::Effect;
use roost_sim::world::{BucketFault, Machine, Requests};
use roost_sim::{BackupOptions, Fleet};
use roost_tools::backup::{Stopped, Totals, generations};
use serde_json::{Value, json};

use crate::damage::FLIP_FIRST;
use crate::repeats::{NEW, batch};
use crate::stage::{ROW, Stage, config, name, pipeline, play, play_seeds, seconds, sleepy};
use crate::upgrade::of_format_4;

const OPERATOR: Machine = Machine(9);
const LARGE: Effect = Effect::Row { bytes: 400_000 };

async fn back_up(original: &Fleet, target: &Fleet, checks_all: bool) -> Result<Totals, Stopped> {
    original.back_up(OPERATOR, target, checks_all, seconds(600)).await.expect("it ends")
}

async fn back_up_keeping(original: &Fleet, target: &Fleet, keep: u32) -> Totals {
    let options = BackupOptions { keep: Some(keep), ..BackupOptions::default() };
    original.back_up_with(OPERATOR, target, options).await.expect("it ends").unwrap()
}

/// A fleet with no nodes, which has a generation of the backup. Earlier releases' backups are such fleets.
async fn restored(backup: &Fleet, generation: Option<u64>) -> Arc<Fleet> {
    let fleet = backup.on_an_empty_bucket();
    let totals = backup.restore(generation, &fleet, seconds(600)).await.expect("it ends").unwrap();
    assert_eq!(totals.damaged, 0);
    fleet
}

async fn numbers(backup: &Fleet) -> Vec<u64> {
    let listed = backup.inspect(OPERATOR, 1000.0, async |it| generations(&it).await).await;
    listed.into_iter().map(|(number, _)| number).collect()
}

/// The record that the latest generation has.
async fn copy_of(backup: &Fleet, database: usize) -> Option<DatabaseRecord> {
    let read = async move |it: Inspector| it.state(&name(database)).await;
    Some(backup.inspect_generation(OPERATOR, None, read).await.unwrap()?.record)
}

/// The keys of the parts of layers in a backup, whichever generations name them.
fn layer_keys(backup: &Fleet) -> Vec<String> {
    let mut keys = backup.bucket.keys(keys::BACKUP_DATA);
    keys.retain(|key| !key.ends_with("/record"));
    keys
}

fn layer_bytes(backup: &Fleet) -> Vec<Vec<u8>> {
    layer_keys(backup).iter().map(|key| backup.bucket.bytes(key)).collect()
}

fn first_txid(fleet: &Fleet) -> TxId {
    Incarnation::decode(&fleet.bucket.bytes(keys::INCARNATION)).unwrap().first_txid
}

async fn fill(stage: &Stage, databases: usize) -> Arc<Fleet> {
    for database in 0..databases {
        stage.write(database, LARGE).await;
    }
    join_all((0..databases).map(|database| stage.until_asleep(database))).await;
    stage.on_an_empty_bucket()
}

/// Its transaction in a fleet or in a backup's latest generation, once every byte of it has been checked.
async fn sound_txid(fleet: &Fleet, database: usize) -> TxId {
    let check = async move |it: Inspector| it.check_database(&name(database)).await;
    let verdict = fleet.inspect_generation(OPERATOR, None, check).await;
    assert_eq!(verdict.damaged, []);
    verdict.state.unwrap().record.txid
}

async fn contents(fleet: &Fleet, database: usize) -> Value {
    let sql = "SELECT count(*), sum(length(data)), sum(data = copy), \
        (SELECT * FROM pragma_integrity_check) FROM blobs";
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}]}).to_string();
    let reply = fleet.request(fleet.running()[0], pipeline(database, body)).await.unwrap();
    let reply: Value = serde_json::from_slice(&reply).unwrap();
    let row = &reply["results"][0]["response"]["result"]["rows"][0];
    assert_eq!(row[3]["value"], "ok", "{reply}");
    row.clone()
}

async fn serve(stage: &Stage, backup: &Fleet) {
    backup.start(Machine(20));
    stage.until(|| backup.node(Machine(20)).is_some_and(|node| node.is_ready())).await;
}

#[test]
fn a_first_run_reports_a_database_of_which_only_the_catalogue_knows() {
    play(1, Config { format: Format::V5, ..sleepy() }, async |stage| {
        let backup = fill(&stage, 3).await;
        for key in [keys::database(&name(1)), keys::creation_marker(&name(1))] {
            stage.bucket.tamper(&key, |_| None);
        }
        let totals = back_up(&stage, &backup, false).await.unwrap();
        assert_eq!((totals.copied, totals.unreadable), (2, 1));
    });
}

#[test]
fn a_run_reads_each_part_of_the_catalogue_once_and_still_refuses_a_record_that_is_set_back() {
    play(1, Config { format: Format::V5, ..sleepy() }, async |stage| {
        let backup = fill(&stage, 40).await;
        let key = keys::database(&name(1));
        stage.until_asleep(1).await;
        let older = stage.bucket.bytes(&key);
        stage.write(1, ROW).await;
        join_all((0..40).map(|database| stage.until_asleep(database))).await;
        stage.crash(Machine(0));
        stage.bucket.tamper(&key, |_| Some(older));
        let run = async {
            let totals = back_up(&stage, &backup, false).await.unwrap();
            assert_eq!((totals.copied, totals.unreadable), (39, 1));
        };
        let requests = stage.bucket.requests_during(run).await;
        let reads = requests.iter().filter(|it| it.key.contains("catalogue/")).count();
        assert!(reads < 64 + 20, "{reads}");
    });
}

#[test]
fn a_record_that_is_set_back_to_the_version_of_the_last_run_does_not_pass_for_unchanged() {
    play(1, Config { format: Format::V5, ..sleepy() }, async |stage| {
        let (backup, key) = (fill(&stage, 2).await, keys::database(&name(1)));
        back_up(&stage, &backup, false).await.unwrap();
        let older = stage.bucket.bytes(&key);
        stage.write(1, ROW).await;
        stage.until_asleep(1).await;
        stage.bucket.tamper(&key, |_| Some(older));
        let totals = back_up(&stage, &backup, false).await.unwrap();
        assert_eq!((totals.unchanged, totals.unreadable), (1, 1));
    });
}

#[test]
fn rival_and_killed_runs_under_load_and_a_crash_leave_every_acknowledged_commit() {
    const DATABASES: usize = 3;
    play(3, config(), async |stage| {
        let backup = stage.on_an_empty_bucket();
        let write = async |rounds| {
            for _ in 0..rounds {
                join_all((0..DATABASES).map(|database| stage.write(database, LARGE))).await;
                stage.sim.sleep(seconds(1)).await;
            }
        };
        write(7).await;
        back_up(&stage, &backup, false).await.unwrap();
        let (victim, survivor) = (stage.owner(0), stage.all_but(stage.owner(0))[0]);
        let load = async {
            write(15).await;
            stage.crash(victim);
            write(15).await;
        };
        let acknowledged = async |database| {
            let describe = async move |it: Node| it.describe(&Account::own(&name(database))).await;
            stage.call(survivor, describe).await.unwrap().unwrap().txid
        };
        let backups = async {
            for _ in 0..8 {
                let before = join_all((0..DATABASES).map(acknowledged)).await;
                let life = stage.sim.dice().seconds(0.5..4.0);
                let killed = stage.back_up(OPERATOR, &backup, false, life);
                let [one, other] = [(); 2].map(|()| back_up(&stage, &backup, false));
                let (_, one, other) = join3(killed, one, other).await;
                assert_eq!(one.unwrap().unreadable + other.unwrap().unreadable, 0);
                for (database, txid) in before.into_iter().enumerate() {
                    assert!(sound_txid(&backup, database).await >= txid);
                }
            }
        };
        join(load, backups).await;
        back_up(&stage, &backup, false).await.unwrap();
        serve(&stage, &backup).await;
        for database in 0..DATABASES {
            assert_eq!(contents(&backup, database).await, contents(&stage, database).await);
        }
        assert_eq!(back_up(&stage, &backup, false).await, Err(Stopped::TargetServed));
    });
}

#[test]
fn a_later_run_reads_no_unchanged_sleeper_and_carries_changes_and_deletions_over() {
    play(2, sleepy(), async |stage| {
        let backup = fill(&stage, 4).await;
        assert_eq!(back_up(&stage, &backup, false).await.unwrap().copied, 4);
        let again = async {
            let totals = back_up(&stage, &backup, false).await;
            assert_eq!(totals, Ok(Totals { generation: 2, unchanged: 4, ..Totals::default() }));
        };
        let requests = stage.bucket.requests_during(again).await;
        assert!(requests.iter().all(|it| !it.key.ends_with("/e1")));

        stage.write(0, ROW).await;
        stage.delete(1).await.unwrap();
        let totals = back_up_keeping(&stage, &backup, 1).await;
        assert_eq!((totals.copied, totals.unchanged, totals.deleted), (1, 2, 1));
        assert!(totals.written_bytes < 200_000, "{totals:?}");
        let layers = layer_keys(&backup);
        assert!(!layers.is_empty() && layers.iter().all(|key| !key.contains("/e1!")));
    });
}

#[test]
fn a_fork_is_whole_in_a_backup_without_its_parent_and_can_be_forked_there() {
    play(2, crate::forks::sharing(), async |stage| {
        let backup = fill(&stage, 1).await;
        stage.fork(0, 1).await;
        stage.fork(1, 2).await;
        let expected = contents(&stage, 0).await;
        stage.delete(0).await.unwrap();
        assert_eq!(stage.audit.record(&name(2)).unwrap().loans().count(), 1);
        assert_eq!(back_up(&stage, &backup, false).await.unwrap().copied, 2);
        stage.run(2, &["CREATE TABLE later (x)"]).await;
        let totals = back_up(&stage, &backup, true).await.unwrap();
        assert!(totals.copied == 1 && totals.written_bytes < 200_000, "{totals:?}");
        for database in 0..3 {
            let record = copy_of(&backup, database).await.unwrap();
            assert_eq!(record.pins().chain(record.loans()).count(), 0);
            sound_txid(&backup, database).await;
        }

        serve(&stage, &backup).await;
        let fork_and_delete = async |node: Node| {
            let [first, second, third] = [1, 2, 3].map(|it| Account::own(&name(it)));
            node.delete(&first, Caller::ANY_WRITER, None).await?;
            node.fork(&second, &third, Caller::ANY_WRITER, None).await?;
            node.delete(&second, Caller::ANY_WRITER, None).await
        };
        backup.call(Machine(20), fork_and_delete).await.unwrap();
        stage.sim.sleep(seconds(500)).await;
        assert_eq!(contents(&backup, 3).await, expected);
    });
}

#[test]
fn no_repair_of_a_parent_that_has_forgotten_its_fork_takes_that_forks_layers() {
    for is_put_back in [false, true] {
        play_seeds(1, 1, crate::forks::sharing(), move |stage| async move {
            let (backup, key) = (fill(&stage, 1).await, keys::database(&name(0)));
            back_up(&stage, &backup, false).await.unwrap();
            let backup = restored(&backup, None).await;
            stage.fork(0, 1).await;
            stage.until_asleep(0).await;
            assert_eq!(stage.audit.record(&name(1)).unwrap().loans().count(), 1);
            if is_put_back {
                stage.bucket.tamper(&key, |_| Some(backup.bucket.bytes(&key)));
            } else {
                stage.bucket.tamper(&key, FLIP_FIRST);
                stage.bucket.tamper(&keys::creation_marker(&name(0)), FLIP_FIRST);
            }
            stage.delete(0).await.unwrap();
            stage.sim.sleep(seconds(900)).await;
            sound_txid(&stage, 1).await;
        });
    }
}

#[test]
fn a_log_that_is_too_large_for_a_record_becomes_an_encrypted_layer_once() {
    play(1, sleepy(), async |stage| {
        let backup = fill(&stage, 1).await;
        back_up(&stage, &backup, false).await.unwrap();
        let (before, txid) = (layer_keys(&backup).len(), sound_txid(&backup, 0).await);
        stage.run(0, &["CREATE TABLE t AS SELECT randomblob(3000000)"]).await;
        stage.crash(stage.owner(0));
        let stuck =
            backup.bucket.inject(None, BucketFault::Hang(Requests::WritesUnder(keys::GENERATIONS)));
        assert!(stage.back_up(OPERATOR, &backup, false, seconds(20)).await.is_none());
        drop(stuck);
        assert!(layer_keys(&backup).len() > before);
        assert_eq!(sound_txid(&backup, 0).await, txid);

        back_up(&stage, &backup, false).await.unwrap();
        assert_eq!(back_up_keeping(&stage, &backup, 1).await.written_bytes, 0);
        assert_eq!(layer_keys(&backup).len(), before + 1, "the killed run's layer is pruned");
        let record = copy_of(&backup, 0).await.unwrap();
        assert!(
            record.layers.iter().all(|it| it.secret().is_some() && it.id.epoch <= record.epoch)
        );
        assert!(sound_txid(&*restored(&backup, None).await, 0).await > txid);
    });
}

/// A run that has listed every name when `change` begins, and reads no changed database until that has ended.
async fn back_up_around(stage: &Stage, backup: &Fleet, change: impl Future) -> Totals {
    let stall = backup.bucket.inject(None, BucketFault::StallUnder(keys::BACKUP_DATA));
    let meanwhile = async {
        stage.sim.sleep(seconds(10)).await;
        change.await;
        drop(stall);
    };
    join(back_up_keeping(stage, backup, 1), meanwhile).await.0
}

#[test]
fn contents_that_move_to_a_name_which_a_run_has_passed_are_in_its_generation() {
    // Whether the run is the first, the new name was in use, and the old one is used again.
    let cases =
        [(true, false, false), (false, false, false), (false, false, true), (false, true, false)];
    for (format, (is_first, was_taken, is_reused)) in
        [Format::V4, Format::V5].into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        play(1, Config { format, ..sleepy() }, move |stage| async move {
            let backup = fill(&stage, 1).await;
            if was_taken {
                stage.write(1, ROW).await;
                stage.until_asleep(1).await;
            }
            if !is_first {
                back_up(&stage, &backup, false).await.unwrap();
            }
            stage.write(0, ROW).await;
            let expected = contents(&stage, 0).await;
            let rename = async {
                if was_taken {
                    stage.delete(1).await.unwrap();
                }
                rename(&stage, 0, 1).await;
                if is_reused {
                    stage.run(0, &["CREATE TABLE later (x)"]).await;
                }
                // The last release leaves no notes.
                for key in stage.bucket.keys(layout::FORKS).iter().filter(|_| format == Format::V4)
                {
                    stage.bucket.tamper(key, |_| None);
                }
            };
            let totals = back_up_around(&stage, &backup, rename).await;
            assert_eq!(totals.copied + totals.unchanged, 1 + u64::from(is_reused), "{totals:?}");
            assert_eq!(totals.deleted, u64::from(!is_first && !is_reused));
            serve(&stage, &backup).await;
            assert_eq!(contents(&backup, 1).await, expected);
        });
    }
}

#[test]
fn contents_that_are_forked_away_before_an_import_takes_their_name_are_in_the_generation() {
    play_seeds(1, 1, Config { format: Format::V5, ..sleepy() }, async |stage| {
        let (sizes, backup) = (fill_small(&stage, 2).await, stage.on_an_empty_bucket());
        back_up(&stage, &backup, false).await.unwrap();
        // This changes the record's version and not its `txid`, so the import is the very next transaction.
        stage.fork(0, 2).await;
        stage.delete(2).await.unwrap();
        let file = stage.export(1).await.unwrap();
        let displace = async {
            stage.fork(0, 3).await;
            stage.import(Account::own(&name(0)), "key", &file).await.unwrap();
        };
        back_up_around(&stage, &backup, displace).await;
        expect_sizes(&backup, &sizes).await;
    });
}

#[test]
fn contents_that_pass_through_a_name_which_is_then_used_again_are_in_the_generation() {
    play_seeds(1, 1, Config { format: Format::V5, ..sleepy() }, async |stage| {
        let (sizes, backup) = (fill_small(&stage, 1).await, stage.on_an_empty_bucket());
        let pass_through = async {
            rename(&stage, 0, 1).await;
            rename(&stage, 1, 2).await;
            stage.run(1, &["CREATE TABLE later (x)"]).await;
        };
        back_up_around(&stage, &backup, pass_through).await;
        expect_sizes(&backup, &sizes).await;
    });
}

#[test]
fn a_run_that_sleeps_until_its_number_has_been_pruned_writes_a_later_generation() {
    play_seeds(1, 1, sleepy(), async |stage| {
        let (backup, sleeper) = (fill(&stage, 1).await, Machine(8));
        let frozen =
            backup.bucket.inject(Some(sleeper), BucketFault::StallWritesUnder(keys::GENERATIONS));
        let rivals = async {
            stage.sim.sleep(seconds(10)).await;
            stage.write(0, LARGE).await;
            for _ in 0..2 {
                back_up_keeping(&stage, &backup, 1).await;
            }
            drop(frozen);
        };
        let (late, ()) = join(stage.back_up(sleeper, &backup, false, seconds(600)), rivals).await;
        assert_eq!(late.unwrap().unwrap().generation, 3);
        assert_eq!(backup.bucket.keys(keys::GENERATIONS), [manifest_key(3)]);
        assert_eq!(sound_txid(&backup, 0).await, sound_txid(&stage, 0).await);
    });
}

async fn rename(stage: &Stage, from: usize, to: usize) {
    stage.fork(from, to).await;
    stage.delete(from).await.unwrap();
}

/// Each database has another number of pages, by which its contents are known.
async fn fill_small(stage: &Stage, databases: usize) -> Vec<u32> {
    let mut sizes = Vec::new();
    for database in 0..databases {
        let bytes = (database + 1) * 10_000;
        stage.run(database, &[&format!("CREATE TABLE t AS SELECT zeroblob({bytes})")]).await;
        stage.until_asleep(database).await;
        sizes.push(stage.audit.record(&name(database)).unwrap().page_count);
    }
    sizes
}

/// Runs a backup whose writes land at uneven times, and kills it ever later. The latest generation must always have
/// contents of each of these `sizes`.
async fn back_up_and_watch(stage: &Stage, backup: &Fleet, sizes: &[u32]) {
    let _uneven = backup.bucket.inject(None, BucketFault::LateWrites(keys::BACKUP));
    for fifths in 1.. {
        let options =
            BackupOptions { keep: Some(1), life: seconds(fifths) / 5, ..BackupOptions::default() };
        let ended = stage.back_up_with(OPERATOR, backup, options).await;
        expect_sizes(&backup.on_a_copy(), sizes).await;
        if let Some(totals) = ended {
            return assert_eq!(totals.unwrap().unreadable, 0);
        }
    }
}

async fn expect_sizes(backup: &Fleet, sizes: &[u32]) {
    let read = async |it: Inspector| {
        let mut found = Vec::new();
        for name in it.names(None).await.names {
            found.push(it.state(&name).await.unwrap().unwrap().record.page_count);
        }
        found
    };
    let found = backup.inspect_generation(OPERATOR, None, read).await;
    assert!(sizes.iter().all(|it| found.contains(it)), "the backup has it under no name");
}

#[test]
fn small_contents_that_rotate_among_names_are_in_the_backup_at_every_moment() {
    play_seeds(4, 1, sleepy(), async |stage| {
        let (sizes, backup) = (fill_small(&stage, 3).await, stage.on_an_empty_bucket());
        back_up(&stage, &backup, false).await.unwrap();
        stage.delete(2).await.unwrap();
        rename(&stage, 1, 2).await;
        rename(&stage, 0, 1).await;
        stage.run(0, &["CREATE TABLE later (x)"]).await;
        stage.run(2, &["PRAGMA user_version = 1"]).await;
        back_up_and_watch(&stage, &backup, &sizes[..2]).await;
    });
}

#[test]
fn the_copy_of_a_renamed_database_stays_until_its_new_name_can_be_read_or_is_deleted() {
    // Whether the old name is used again, and whether it is the new name's record that is damaged.
    for (is_reused, hides_loans) in [(false, false), (true, false), (false, true), (true, true)] {
        play_seeds(1, 1, crate::forks::sharing(), move |stage| async move {
            let backup = fill(&stage, 2).await;
            back_up_keeping(&stage, &backup, 1).await;
            let txid = sound_txid(&backup, 0).await;
            rename(&stage, 0, 2).await;
            rename(&stage, 2, 3).await;
            stage.delete(1).await.unwrap();
            if is_reused {
                stage.run(0, &["CREATE TABLE later (x)"]).await;
            }
            let damaged =
                if hides_loans { keys::database(&name(3)) } else { keys::layers(&name(0)) };
            stage.bucket.keys(&damaged).iter().for_each(|key| stage.bucket.tamper(key, |_| None));

            // No commit and no deletion of a sound database is withheld meanwhile.
            let Totals { unreadable, copied, deleted, .. } =
                back_up(&stage, &backup, false).await.unwrap();
            assert_eq!(
                (unreadable, copied, deleted),
                (1, is_reused.into(), 2 - u64::from(is_reused))
            );
            assert_eq!(back_up(&stage, &backup, false).await.unwrap().unreadable, 1);
            assert_eq!(sound_txid(&*restored(&backup, Some(1)).await, 0).await, txid);

            stage.delete(3).await.unwrap();
            let Totals { unreadable, pruned, .. } = back_up(&stage, &backup, false).await.unwrap();
            assert_eq!((unreadable, pruned), (0, 3));
            assert!(sound_txid(&backup, 0).await > txid);
        });
    }
}

#[test]
fn contents_that_change_places_are_both_in_the_backup_at_every_moment() {
    play_seeds(1, 1, sleepy(), async |stage| {
        let (sizes, backup) = (fill_small(&stage, 2).await, stage.on_an_empty_bucket());
        back_up(&stage, &backup, false).await.unwrap();
        for (from, to) in [(0, 2), (1, 0), (2, 1)] {
            rename(&stage, from, to).await;
        }
        back_up_and_watch(&stage, &backup, &sizes).await;
    });
}

/// A run finds the first database renamed each time that it looks, so many times.
async fn back_up_behind_renames(stage: &Stage, backup: &Fleet, renames: usize) -> Totals {
    let stall = |database| {
        let record = keys::database(&name(database)).leak();
        stage.bucket.inject(Some(OPERATOR), BucketFault::StallUnder(record))
    };
    let mut stalled = stall(0);
    let keep_renaming = async move {
        for from in 0..renames {
            stage.sim.sleep(seconds(4)).await;
            let next = stall(from + 1);
            rename(stage, from, from + 1).await;
            drop(std::mem::replace(&mut stalled, next));
        }
        drop(stalled);
        std::future::pending::<Totals>().await
    };
    select(pin!(keep_renaming), pin!(back_up_keeping(stage, backup, 1))).await.factor_first().0
}

#[test]
fn contents_that_are_renamed_ahead_of_each_of_a_runs_looks_are_in_its_generation() {
    play_seeds(1, 1, Config { format: Format::V5, ..config() }, async |stage| {
        let (sizes, backup) = (fill_small(&stage, 1).await, stage.on_an_empty_bucket());
        assert_eq!(back_up_behind_renames(&stage, &backup, 30).await.unreadable, 0);
        expect_sizes(&backup, &sizes).await;
    });
}

#[test]
fn a_run_that_never_catches_up_with_a_rename_says_so_and_prunes_nothing() {
    play_seeds(1, 1, Config { format: Format::V5, ..sleepy() }, async |stage| {
        let (_, backup) = (fill_small(&stage, 1).await, stage.on_an_empty_bucket());
        back_up(&stage, &backup, false).await.unwrap();
        stage.run(0, &["CREATE TABLE later (x)"]).await;
        assert_eq!(back_up_behind_renames(&stage, &backup, 1000).await.unreadable, 1);
        assert_eq!(numbers(&backup).await, [1, 2]);
    });
}

#[test]
fn a_run_of_format_4_that_ends_among_replacements_says_that_it_may_lack_a_rename_and_prunes_nothing()
 {
    play_seeds(1, 1, of_format_4(sleepy()), async |stage| {
        let (_, backup) = (fill_small(&stage, 1).await, stage.on_an_empty_bucket());
        back_up(&stage, &backup, false).await.unwrap();
        stage.run(0, &["CREATE TABLE later (x)"]).await;
        assert!(back_up_behind_renames(&stage, &backup, 8).await.may_lack_a_rename);
        assert_eq!(numbers(&backup).await, [1, 2]);
    });
}

#[test]
fn the_notes_of_forks_stay_for_their_time_and_then_go() {
    play_seeds(1, 1, sleepy(), async |stage| {
        fill_small(&stage, 1).await;
        stage.fork(0, 1).await;
        let own = stage.bucket.keys(layout::FORKS);
        let (_, now) = keys::fork_note_of(&own[0]).unwrap();
        let note = |child, age| {
            let key = keys::fork_note(&name(child % 7), &name(child), now - age);
            stage.bucket.restore(&key, Vec::new());
            key
        };
        (10..2510).for_each(|child| _ = note(child, FORK_NOTES_LAST));
        let mut kept = [own[0].clone(), note(2, FORK_NOTES_LAST - seconds(3600))];
        kept.sort();
        stage.sim.sleep(seconds(1900)).await;
        assert_eq!(stage.bucket.keys(layout::FORKS), kept);
    });
}

#[test]
fn each_generation_that_is_kept_can_be_restored_and_the_others_leave_nothing() {
    play_seeds(1, 1, sleepy(), async |stage| {
        let (backup, mut states) = (fill(&stage, 2).await, Vec::new());
        back_up_keeping(&stage, &backup, 2).await;
        stage.delete(1).await.unwrap();
        for _ in 2..=4 {
            stage.write(0, LARGE).await;
            states.push(contents(&stage, 0).await);
            back_up(&stage, &backup, false).await.unwrap();
        }
        assert_eq!(numbers(&backup).await, [3, 4]);
        assert!(layer_keys(&backup).iter().all(|key| !key.contains("/e1!")));
        assert_eq!(backup.bucket.keys(keys::BACKUP_NAMES).len(), 2);
        let pruned = backup.restore(Some(2), &stage.on_an_empty_bucket(), seconds(60)).await;
        assert_eq!(pruned, Some(Err(Stopped::NoGeneration(Some(2)))));
        for (generation, machine) in [(3, Machine(10)), (4, Machine(11))] {
            let fleet = restored(&backup, Some(generation)).await;
            start_and_run(&stage, &fleet, machine, "SELECT 1").await;
            assert_eq!(contents(&fleet, 0).await, states[generation as usize - 2]);
        }
    });
}

#[test]
fn a_restore_that_is_killed_lets_no_node_start_and_goes_on_with_its_own_generation() {
    play_seeds(1, 1, sleepy(), async |stage| {
        let (backup, fleet) = (fill(&stage, 2).await, stage.on_an_empty_bucket());
        back_up(&stage, &backup, false).await.unwrap();
        let expected = contents(&stage, 1).await;
        let stuck =
            fleet.bucket.inject(None, BucketFault::Hang(Requests::WritesUnder(layout::MARKERS)));
        assert!(backup.restore(None, &fleet, seconds(10)).await.is_none());
        drop(stuck);
        assert!(fleet.refusal_to_start().await.is_some());
        stage.write(1, ROW).await;
        back_up(&stage, &backup, false).await.unwrap();
        let other = backup.restore(Some(2), &fleet, seconds(60)).await;
        assert!(matches!(other, Some(Err(Stopped::TargetInUse(_)))), "{other:?}");
        assert_eq!(backup.restore(None, &fleet, seconds(60)).await.unwrap().unwrap().generation, 1);
        serve(&stage, &fleet).await;
        assert_eq!(contents(&fleet, 1).await, expected);
        assert_eq!(
            backup.restore(None, &fleet, seconds(60)).await,
            Some(Err(Stopped::TargetServed))
        );
        assert_eq!(
            back_up(&stage, &*restored(&backup, None).await, false).await,
            Err(Stopped::TargetHasNoGenerations)
        );
    });
}

#[test]
fn nodes_that_start_together_on_a_backup_restore_it_and_change_no_generation() {
    for loses_its_placeholder in [false, true] {
        play(1, sleepy(), move |stage| async move {
            let backup = fill(&stage, 3).await;
            back_up(&stage, &backup, false).await.unwrap();
            if loses_its_placeholder {
                backup.bucket.tamper(keys::FLEET, |_| None);
            }
            let before = objects(&backup, keys::BACKUP);
            // The last one sleeps through the others' start, and through their deletion.
            let frozen = backup
                .bucket
                .inject(Some(Machine(22)), BucketFault::StallWritesUnder(layout::RECORDS));
            backup.start(Machine(22));
            backup.start(Machine(21));
            serve(&stage, &backup).await;
            let delete =
                async |it: Node| it.delete(&Account::own(&name(2)), Caller::ANY_WRITER, None).await;
            backup.call(Machine(20), delete).await.unwrap();
            drop(frozen);
            stage.until(|| backup.has_settled()).await;
            assert_eq!(contents(&backup, 1).await, contents(&stage, 1).await);
            assert_eq!(copy_of(&backup, 2).await.unwrap().page_count, 0);
            assert!(objects(&backup, keys::BACKUP) == before);
            sound_txid(&*restored(&backup, Some(1)).await, 2).await;
        });
    }
}

#[test]
fn a_database_that_is_damaged_in_a_backup_is_damaged_in_the_restored_fleet_and_no_other_is() {
    play_seeds(1, 1, sleepy(), async |stage| {
        let (backup, fleet) = (fill(&stage, 3).await, stage.on_an_empty_bucket());
        back_up(&stage, &backup, false).await.unwrap();
        for key in backup.bucket.keys(keys::BACKUP_DATA) {
            if key.contains(if key.ends_with("/record") { "/e0!" } else { "/e1!" }) {
                backup.bucket.tamper(&key, FLIP_FIRST);
            }
        }
        let totals = backup.restore(None, &fleet, seconds(600)).await.unwrap().unwrap();
        assert_eq!((totals.databases, totals.damaged), (1, 2));
        for database in 0..2 {
            let check = async move |it: Inspector| it.check_database(&name(database)).await.damaged;
            assert_ne!(fleet.inspect(OPERATOR, 1000.0, check).await, []);
        }
        sound_txid(&fleet, 2).await;
    });
}

/// The run has made its last check of the prefix when the restore begins, and then writes its manifest.
#[test]
fn no_run_prunes_the_generation_that_is_being_restored_in_the_backups_own_prefix() {
    play(1, sleepy(), async |stage| {
        let backup = fill(&stage, 3).await;
        back_up_keeping(&stage, &backup, 1).await;
        fill(&stage, 3).await;
        let late = backup.bucket.inject(None, BucketFault::StallWritesUnder(keys::GENERATIONS));
        let begin = async {
            stage.sim.sleep(seconds(30)).await;
            let hanging = BucketFault::Hang(Requests::WritesUnder(layout::LAYERS));
            let _hanging = backup.bucket.inject(None, hanging);
            assert_eq!(backup.restore(None, &backup, seconds(5)).await, None);
            drop(late);
        };
        let (run, ()) = join(back_up_keeping(&stage, &backup, 1), begin).await;
        assert_eq!((run.generation, run.pruned), (2, 0));
        let totals = backup.restore(None, &backup, seconds(600)).await.unwrap().unwrap();
        assert_eq!((totals.generation, totals.databases, totals.damaged), (1, 3, 0));
    });
}

#[test]
fn a_generation_that_is_pruned_under_its_readers_is_not_called_damaged() {
    for stalled in [keys::BACKUP_NAMES, keys::BACKUP_DATA] {
        play(1, sleepy(), move |stage| async move {
            let (backup, fleet) = (fill(&stage, 1).await, stage.on_an_empty_bucket());
            back_up_keeping(&stage, &backup, 1).await;
            fill(&stage, 1).await;
            let reader = Fleet::OPERATOR;
            let stall = backup.bucket.inject(Some(reader), BucketFault::StallUnder(stalled));
            let prune = async {
                stage.sim.sleep(seconds(5)).await;
                let run = back_up_keeping(&stage, &backup, 1).await;
                assert_eq!(run.pruned, 1);
                drop(stall);
            };
            let check = async |it: Inspector| it.check_database(&name(0)).await.damaged;
            let (checked, restored, ()) = join3(
                backup.try_to_inspect_generation(reader, None, check),
                backup.restore(None, &fleet, seconds(600)),
                prune,
            )
            .await;
            assert_eq!(checked, Err(Stopped::Pruned(1)));
            assert_eq!(restored, Some(Err(Stopped::Pruned(1))));
            assert_eq!(backup.restore(None, &fleet, seconds(600)).await, restored);
        });
    }
}

#[test]
fn a_damaged_manifest_or_chunk_stops_a_restore_and_neither_a_run_nor_an_earlier_generation() {
    for damaged in [keys::GENERATIONS, keys::BACKUP_NAMES] {
        play_seeds(1, 1, sleepy(), move |stage| async move {
            let backup = fill(&stage, 1).await;
            for _ in 0..2 {
                back_up_keeping(&stage, &backup, 3).await;
            }
            backup.bucket.tamper(backup.bucket.keys(damaged).last().unwrap(), FLIP_FIRST);
            let latest = backup.restore(None, &stage.on_an_empty_bucket(), seconds(600)).await;
            assert!(matches!(latest, Some(Err(Stopped::Unreadable(_)))), "{latest:?}");
            for number in 3..=5 {
                assert_eq!(back_up(&stage, &backup, false).await.unwrap().generation, number);
                for generation in [1, number].into_iter().filter(|it| it + 3 > number) {
                    sound_txid(&*restored(&backup, Some(generation)).await, 0).await;
                }
            }
            assert_eq!(backup.bucket.keys(keys::GENERATIONS), [3, 4, 5].map(manifest_key));
        });
    }
}

#[test]
fn a_generation_of_many_chunks_is_listed_whole_and_takes_a_rename_into_its_place() {
    const SLEEPERS: usize = 9000;
    play_seeds(1, 1, sleepy(), async |stage| {
        let (sizes, backup) = (fill_small(&stage, 1).await, stage.on_an_empty_bucket());
        for database in 2..SLEEPERS {
            let mut record =
                DatabaseRecord { has_marker: true, ..DatabaseRecord::unused(name(database)) };
            record.give_life(|| 1);
            stage.bucket.restore(&keys::database(&name(database)), record.encode().into());
        }
        stage.bucket.tamper(keys::FLEET, Some);
        let totals = back_up_behind_renames(&stage, &backup, 1).await;
        assert_eq!(totals.copied, SLEEPERS as u64 - 1);
        assert_eq!(copy_of(&backup, 1).await.unwrap().page_count, sizes[0]);
        let again = async {
            assert_eq!(back_up_keeping(&stage, &backup, 1).await.unchanged, totals.copied)
        };
        assert!(stage.bucket.requests_during(again).await.len() < SLEEPERS / 4);
        assert_eq!(backup.bucket.keys(keys::BACKUP_NAMES).len(), 3);
        let second = stage.on_an_empty_bucket();
        assert_eq!(back_up(&backup, &second, false).await.unwrap().copied, totals.copied);
    });
}

#[test]
fn no_node_starts_on_a_first_backup_that_was_interrupted() {
    play(1, sleepy(), async |stage| {
        let backup = fill(&stage, 2).await;
        let fault = BucketFault::Hang(Requests::WritesUnder(keys::GENERATIONS));
        let stuck = backup.bucket.inject(None, fault);
        assert!(stage.back_up(OPERATOR, &backup, false, seconds(10)).await.is_none());
        drop(stuck);
        assert!(backup.refusal_to_start().await.is_some());
        assert_eq!(back_up(&stage, &backup, false).await.unwrap().written_bytes, 0);
        serve(&stage, &backup).await;
        assert_eq!(contents(&backup, 1).await, contents(&stage, 1).await);
    });
}

#[test]
fn a_later_run_that_is_killed_before_its_manifest_changes_nothing_that_a_restore_sees() {
    play(1, sleepy(), async |stage| {
        let backup = fill(&stage, 1).await;
        back_up_keeping(&stage, &backup, 1).await;
        let before = objects(&*restored(&backup, None).await, layout::ALL);
        stage.delete(0).await.unwrap();
        stage.write(1, ROW).await;
        stage.run(2, &["SELECT 1"]).await;
        let stuck =
            backup.bucket.inject(None, BucketFault::Hang(Requests::WritesUnder(keys::GENERATIONS)));
        assert!(stage.back_up(OPERATOR, &backup, false, seconds(10)).await.is_none());
        let fleet = restored(&backup, None).await;
        assert!(before.iter().all(
            |(key, bytes)| key.starts_with(layout::JUMPS) || fleet.bucket.bytes(key) == *bytes
        ));
        assert_eq!(fleet.bucket.keys(layout::ALL).len(), before.len());
        drop(stuck);
        back_up(&stage, &backup, false).await.unwrap();
        assert!(!copy_of(&backup, 2).await.unwrap().rests_on_marker());
        serve(&stage, &backup).await;
        assert_eq!(contents(&backup, 1).await, contents(&stage, 1).await);
    });
}

#[test]
fn a_backup_of_a_fleet_with_the_hash_first_is_resumed_kept_up_and_served_in_that_layout() {
    play(1, Config { format: Format::V4, ..sleepy() }, async |stage| {
        let backup = fill(&stage, 3).await;
        let fault = BucketFault::Hang(Requests::WritesUnder(keys::GENERATIONS));
        let stuck = backup.bucket.inject(None, fault);
        assert!(stage.back_up(OPERATOR, &backup, false, seconds(10)).await.is_none());
        assert!(!layer_keys(&backup).is_empty());
        drop(stuck);
        back_up(&stage, &backup, false).await.unwrap();
        stage.write(0, ROW).await;
        stage.delete(2).await.unwrap();
        let totals = back_up(&stage, &backup, false).await.unwrap();
        assert_eq!((totals.copied, totals.unchanged, totals.deleted), (1, 1, 1));
        serve(&stage, &backup).await;
        for database in 0..2 {
            assert_eq!(contents(&backup, database).await, contents(&stage, database).await);
        }
        assert_eq!(back_up(&stage, &backup, false).await, Err(Stopped::TargetServed));
    });
}

#[test]
fn damage_in_the_backup_is_mended_and_damage_in_the_original_replaces_no_good_copy() {
    play(1, sleepy(), async |stage| {
        let spoil = |fleet: &Fleet, keys: Vec<String>| {
            for key in keys {
                fleet.bucket.tamper(&key, |bytes| Some(bytes.into_iter().rev().collect()));
            }
        };
        let backup = fill(&stage, 1).await;
        back_up(&stage, &backup, false).await.unwrap();
        let (txid, copied) = (sound_txid(&backup, 0).await, stage.bucket.keys(layout::LAYERS));
        spoil(&backup, backup.bucket.keys(keys::BACKUP_DATA));
        assert!(back_up(&stage, &backup, true).await.unwrap().written_bytes > 400_000);
        assert_eq!(sound_txid(&backup, 0).await, txid);
        assert_eq!(sound_txid(&*restored(&backup, Some(1)).await, 0).await, txid);

        stage.write(0, LARGE).await;
        stage.until_asleep(0).await;
        let layers = stage.bucket.keys(layout::LAYERS).into_iter();
        spoil(&stage, layers.filter(|it| !copied.contains(it)).collect());
        assert_eq!(back_up_keeping(&stage, &backup, 1).await.unreadable, 1);
        assert_eq!(sound_txid(&backup, 0).await, txid);
    });
}

#[test]
fn a_backup_has_none_of_the_history_and_begins_its_own() {
    let config = Config { format: Format::V4, retain: Retention(seconds(600)), ..sleepy() };
    play(1, config, async |stage| {
        let backup = fill(&stage, 1).await;
        for _ in 0..3 {
            stage.sim.sleep(seconds(160)).await;
            stage.write(0, LARGE).await;
            back_up(&stage, &backup, false).await.unwrap();
            sound_txid(&backup, 0).await;
        }
        assert!(stage.audit.record(&name(0)).unwrap().history().may_name_objects());
        let copied = sound_txid(&backup, 0).await;
        serve(&stage, &backup).await;
        assert_eq!(contents(&backup, 0).await, contents(&stage, 0).await);
        let sql = json!({"requests": [{"type": "execute", "stmt": {"sql": "DELETE FROM blobs"}}]});
        backup.request(Machine(20), pipeline(0, sql.to_string())).await.unwrap();
        let ask = async |it: Node| it.history(&Account::own(&name(0))).await;
        let extent = backup.call(Machine(20), ask).await.unwrap();
        let skipped = first_txid(&backup);
        assert!(skipped.0 > copied.0 + (1 << 35));
        assert_eq!((extent.oldest.txid, extent.newest.txid), (skipped, skipped.next()));
    });
}

fn flip(fleet: &Fleet, key: &str, offset: usize) {
    fleet.bucket.tamper(key, |mut bytes| {
        bytes[offset] ^= 1;
        Some(bytes)
    });
}

fn objects(fleet: &Fleet, selector: &str) -> Vec<(String, Vec<u8>)> {
    Vec::from_iter(
        fleet.bucket.keys(selector).into_iter().map(|it| (it.clone(), fleet.bucket.bytes(&it))),
    )
}

#[test]
fn a_restore_does_not_bring_the_originals_damage_into_the_backup() {
    play(
        1,
        Config { format: Format::V4, retain: Retention(seconds(240)), ..sleepy() },
        async |stage| {
            let backup = fill(&stage, 1).await;
            back_up(&stage, &backup, false).await.unwrap();
            let (txid, sound) = (sound_txid(&backup, 0).await, objects(&stage, layout::LAYERS));
            // So that the next commit begins a span, and the restore keeps the layer.
            stage.sim.sleep(seconds(80)).await;
            stage.run(0, &["CREATE TABLE mistake (x)"]).await;
            let restore = async move |it: Node| {
                it.restore(&Account::own(&name(0)), Point::TxId(txid), Caller::ANY_WRITER, None)
                    .await
            };
            let restored = stage.call(stage.running()[0], restore).await.unwrap();
            flip(&stage, &sound[0].0, 50_000);
            back_up(&stage, &backup, false).await.unwrap();
            assert_eq!(sound_txid(&backup, 0).await, restored);
        },
    );
}

#[test]
fn a_layer_that_is_damaged_on_both_sides_loses_no_sound_part() {
    play(1, Config { part_bytes: 256 << 10, ..sleepy() }, async |stage| {
        let backup = fill(&stage, 1).await;
        back_up(&stage, &backup, false).await.unwrap();
        let (originals, copies, sound) =
            (stage.bucket.keys(layout::LAYERS), layer_keys(&backup), layer_bytes(&backup));
        flip(&stage, &originals[0], 50_000);
        flip(&backup, &copies[1], 1000);
        assert_eq!(back_up(&stage, &backup, true).await.unwrap().unreadable, 1);
        stage.bucket.restore(&originals[0], backup.bucket.bytes(&copies[0]));
        assert_eq!(back_up(&stage, &backup, true).await.unwrap().unreadable, 0);
        assert!(layer_bytes(&backup) == sound);
    });
}

#[test]
fn objects_are_copied_whole_and_their_history_yields_only_to_a_sound_one() {
    play(1, Config { format: Format::V4, ..sleepy() }, async |stage| {
        let backup = fill(&stage, 1).await;
        let (keys, sound): (Vec<_>, Vec<_>) = objects(&stage, layout::LAYERS).into_iter().unzip();
        let expect_whole = async |checks_all| {
            assert_eq!(back_up(&stage, &backup, checks_all).await.unwrap().unreadable, 0);
            assert!(layer_bytes(&backup) == sound);
        };
        expect_whole(false).await;

        let history_at = stage.audit.record(&name(0)).unwrap().layers[0].most_bytes() as usize;
        let copy = &layer_keys(&backup)[0];
        backup.bucket.tamper(copy, |bytes| Some(bytes[..history_at].to_vec()));
        expect_whole(true).await;

        for (damaged, key) in [(&*backup, copy), (&*stage, &keys[0])] {
            flip(damaged, key, history_at + 100);
            expect_whole(true).await;
        }
    });
}

/// Starts a node, which runs a statement on the first database.
async fn start_and_run(stage: &Stage, fleet: &Fleet, machine: Machine, sql: &str) {
    fleet.start(machine);
    stage.until(|| fleet.node(machine).is_some_and(|node| node.is_ready())).await;
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}]});
    fleet.request(machine, pipeline(0, body.to_string())).await.unwrap();
}

#[test]
fn an_original_that_was_put_back_is_copied_again_or_refused_and_never_called_unchanged() {
    const SMALL: &str = "CREATE TABLE t AS SELECT 1";
    const BIG: &str = "CREATE TABLE t AS SELECT randomblob(300000)";
    const EMPTY: &str = "DELETE FROM blobs";
    // The same `txid` with other rows, a lower one, and the same with another layer under one key.
    let cases = [(SMALL, EMPTY, true), (SMALL, "SELECT 1", false), (BIG, BIG, true)];
    for format in [Format::V4, Format::V5] {
        for (abandoned, acknowledged, is_copied) in cases {
            play(
                1,
                Config { format, sleep_after: seconds(20), ..config() },
                move |stage| async move {
                    let backup = stage.on_an_empty_bucket();
                    stage.write(0, ROW).await;
                    stage.drain(stage.running()[0]).await;
                    let until_released = async |fleet: &Fleet| {
                        stage.until(|| fleet.audit.record(&name(0)).unwrap().owner.is_none()).await;
                    };
                    let [first, second] = [(); 2].map(|()| stage.on_a_copy());
                    start_and_run(&stage, &first, Machine(10), abandoned).await;
                    until_released(&first).await;
                    back_up(&first, &backup, false).await.unwrap();
                    let before = objects(&backup, keys::BACKUP_DATA);
                    let txid = sound_txid(&backup, 0).await;

                    start_and_run(&stage, &second, Machine(11), acknowledged).await;
                    if acknowledged == BIG {
                        until_released(&second).await;
                    }
                    let Totals { copied, unchanged, unreadable, .. } =
                        back_up(&second, &backup, false).await.unwrap();
                    assert_eq!(
                        (copied, unchanged, unreadable),
                        (is_copied.into(), 0, (!is_copied).into())
                    );
                    assert_eq!(sound_txid(&backup, 0).await, txid);
                    assert!(before.iter().all(|(key, bytes)| backup.bucket.bytes(key) == *bytes));
                    if is_copied {
                        serve(&stage, &backup).await;
                        assert_eq!(contents(&backup, 0).await, contents(&second, 0).await);
                    }
                },
            );
        }
    }
}

#[test]
fn a_database_that_only_the_backup_has_is_reported_and_one_that_it_has_lost_is_copied_again() {
    play(1, sleepy(), async |stage| {
        let backup = fill(&stage, 1).await;
        let earlier = stage.on_a_copy();
        stage.write(1, ROW).await;
        back_up(&stage, &backup, false).await.unwrap();
        for key in backup.bucket.keys(keys::BACKUP_DATA).iter().filter(|it| it.contains("/e0!")) {
            backup.bucket.tamper(key, |_| None);
        }
        let totals = back_up(&earlier, &backup, false).await.unwrap();
        assert_eq!((totals.copied + totals.unchanged, totals.unreadable), (1, 1));
        assert_eq!(sound_txid(&backup, 0).await, sound_txid(&stage, 0).await);
        assert_eq!(sound_txid(&backup, 1).await, sound_txid(&stage, 1).await);
    });
}

#[test]
fn a_name_that_the_backup_lacks_begins_above_its_epochs_in_each_earlier_fleet() {
    play(1, sleepy(), async |stage| {
        let (backup, second) = (fill(&stage, 1).await, stage.on_an_empty_bucket());
        back_up(&stage, &backup, false).await.unwrap();
        back_up(&backup, &second, false).await.unwrap();
        let mut epochs = Vec::new();
        for (fleet, machine) in [&*stage, &backup, &second].into_iter().zip((10..).map(Machine)) {
            start_and_run(&stage, fleet, machine, "SELECT 1").await;
            let body = r#"{"requests":[{"type":"execute","stmt":{"sql":"CREATE TABLE t (x)"}}]}"#;
            fleet.request(machine, pipeline(1, body)).await.unwrap();
            epochs.push(fleet.audit.record(&name(1)).unwrap().epoch.0);
        }
        assert!(epochs.is_sorted_by(|earlier, later| earlier + 1_000_000 < *later), "{epochs:?}");
    });
}

#[test]
fn epochs_rise_through_repairs_on_both_sides_of_a_restore() {
    play(1, sleepy(), async |stage| {
        let backup = fill(&stage, 1).await;
        back_up(&stage, &backup, false).await.unwrap();
        serve(&stage, &backup).await;
        let mut epochs = Vec::new();
        for fleet in [&*stage, &backup] {
            let (machine, record) = (fleet.running()[0], || fleet.audit.record(&name(0)).unwrap());
            fleet.request(machine, batch(None, NEW, &["SELECT roost_epoch()"])).await.unwrap();
            epochs.push(record().epoch);
            stage.until(|| record().owner.is_none()).await;
            fleet.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
            let delete = async |node: Node| {
                node.delete(&Account::own(&name(0)), Caller::ANY_WRITER, None).await
            };
            fleet.call(machine, delete).await.unwrap();
            epochs.push(record().epoch);
            assert!(record().txid < TxId(1 << 52));
        }
        assert!(epochs.is_sorted_by(|earlier, later| earlier < later), "{epochs:?}");
    });
}

#[test]
fn in_a_restored_fleet_the_backups_txid_names_its_state_and_the_next_names_none() {
    play(1, Config { format: Format::V4, ..sleepy() }, async |stage| {
        let backup = fill(&stage, 2).await;
        back_up(&stage, &backup, false).await.unwrap();
        let txids = [sound_txid(&backup, 0).await, sound_txid(&backup, 1).await];
        start_and_run(&stage, &backup, Machine(20), "DELETE FROM blobs").await;
        let work = async move |node: Node| {
            let ([first, second], by) =
                ([0, 1].map(|it| Account::own(&name(it))), Caller::ANY_WRITER);
            let lost = node.restore(&first, Point::TxId(txids[0].next()), by, None).await;
            assert!(format!("{lost:?}").contains("HISTORY_EXPIRED"), "{lost:?}");
            node.restore(&first, Point::TxId(txids[0]), by, None).await?;
            node.delete_at(&second, by, None, txids[1]).await
        };
        backup.call(Machine(20), work).await.unwrap();
        assert_eq!(contents(&backup, 0).await, contents(&stage, 0).await);
    });
}

#[test]
fn a_name_that_the_backup_lacks_gives_no_txid_that_the_original_gave() {
    play(1, sleepy(), async |stage| {
        let backup = stage.on_an_empty_bucket();
        back_up(&stage, &backup, false).await.unwrap();
        stage.write(0, ROW).await;
        start_and_run(&stage, &backup, Machine(20), "CREATE TABLE t (x)").await;
        assert!(
            sound_txid(&backup, 0).await > sound_txid(&stage, 0).await,
            "a txid has come again"
        );
    });
}

/// Why the first database cannot be put back to this transaction, if it cannot.
async fn refusal_to_restore(fleet: &Fleet, txid: TxId) -> Option<String> {
    let restore = async move |node: Node| {
        node.restore(&Account::own(&name(0)), Point::TxId(txid), Caller::ANY_WRITER, None).await
    };
    fleet.call(fleet.running()[0], restore).await.err().map(|it| format!("{it:?}"))
}

#[test]
fn fleets_that_are_restored_from_one_generation_refuse_each_others_txids() {
    // A repair has taken the second's `txid` past that of any incarnation.
    for is_repaired in [false, true] {
        play(1, sleepy(), move |stage| async move {
            let backup = fill(&stage, 1).await;
            if is_repaired {
                stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
                stage.delete(0).await.unwrap();
            }
            back_up(&stage, &backup, false).await.unwrap();
            let (twins, mut txids) =
                ([restored(&backup, None).await, restored(&backup, None).await], Vec::new());
            for (twin, machine) in twins.iter().zip([10, 11].map(Machine)) {
                start_and_run(&stage, twin, machine, "CREATE TABLE t AS SELECT random()").await;
                txids.push(sound_txid(twin, 0).await);
                stage.until(|| twin.audit.owner(&name(0)).is_none()).await;
                start_and_run(&stage, twin, machine, "DELETE FROM t").await;
                assert_eq!(
                    sound_txid(twin, 0).await,
                    txids.last().unwrap().next(),
                    "it skips once"
                );
            }
            for (twin, own) in twins.iter().zip([0, 1]) {
                assert!(refusal_to_restore(twin, txids[1 - own]).await.is_some());
                assert_eq!(refusal_to_restore(twin, txids[own]).await, None);
            }
        });
    }
}

#[test]
fn txids_rise_through_a_row_of_restores_even_for_a_name_that_none_of_the_backups_has() {
    play_seeds(6, 1, sleepy(), async |stage| {
        let (mut backup, mut last) = (stage.on_an_empty_bucket(), TxId(0));
        back_up(&stage, &backup, false).await.unwrap();
        for machine in (10..14).map(Machine) {
            let (fleet, next) = (backup, stage.on_an_empty_bucket());
            fleet.start(machine);
            stage.until(|| fleet.has_settled()).await;
            back_up(&fleet, &next, false).await.unwrap();
            start_and_run(&stage, &fleet, machine, "CREATE TABLE t (x)").await;
            let txid = sound_txid(&fleet, 0).await;
            assert!(txid > last && txid == first_txid(&fleet).next());
            assert_eq!(refusal_to_restore(&fleet, TxId(0)).await, None, "0 is the empty database");
            (backup, last) = (next, txid);
        }
    });
}

#[test]
fn a_fleet_that_an_earlier_release_restored_goes_on_skipping_as_it_began() {
    play_seeds(1, 1, sleepy(), async |stage| {
        let backup = fill(&stage, 1).await;
        back_up(&stage, &backup, false).await.unwrap();
        let txid = sound_txid(&backup, 0).await;
        serve(&stage, &backup).await;
        backup.crash(Machine(20));
        backup.bucket.tamper(keys::INCARNATION, |_| None);
        start_and_run(&stage, &backup, Machine(20), "CREATE TABLE t (x)").await;
        assert_eq!(sound_txid(&backup, 0).await.0, txid.0 + (1 << 36) + 1);
    });
}

#[test]
fn an_adopted_copy_keeps_its_history_and_its_logs_and_gives_no_number_that_the_original_gave() {
    // With the second, a claim would rather borrow the commits that are in the original's log.
    for borrow_from in [config().borrow_from, (0, Duration::ZERO)] {
        play(1, Config { borrow_from, ..config() }, move |stage| async move {
            stage.write(0, LARGE).await;
            let (early, before) = (sound_txid(&stage, 0).await, contents(&stage, 0).await);
            stage.write(0, ROW).await;
            let (copied, at_the_copy) = (sound_txid(&stage, 0).await, contents(&stage, 0).await);
            let copy = stage.on_a_copy();
            assert!(matches!(stage.adopt(Address::default()).await, Adoption::HeldUpBy(_)));
            stage.write(0, ROW).await;
            assert!(matches!(copy.adopt(Address::default()).await, Adoption::Done(_)));

            start_and_run(&stage, &copy, Machine(10), "DELETE FROM blobs").await;
            assert_eq!(sound_txid(&copy, 0).await, first_txid(&copy).next());
            assert!(copy.audit.record(&name(0)).unwrap().epoch.0 > EPOCH_LEAD);
            let refusal = refusal_to_restore(&copy, sound_txid(&stage, 0).await).await;
            assert!(refusal.is_some_and(|it| it.contains("HISTORY_EXPIRED")));
            for (txid, expected) in
                [(early, before), (first_txid(&copy), at_the_copy.clone()), (copied, at_the_copy)]
            {
                assert_eq!(refusal_to_restore(&copy, txid).await, None);
                assert_eq!(contents(&copy, 0).await, expected);
            }
            sound_txid(&copy, 0).await;
        });
    }
}

#[test]
fn a_restored_fleet_gives_no_txid_that_the_original_gave() {
    play(1, sleepy(), async |stage| {
        let backup = fill(&stage, 1).await;
        back_up(&stage, &backup, false).await.unwrap();
        stage.write(0, ROW).await;
        start_and_run(&stage, &backup, Machine(20), "CREATE TABLE t (x)").await;
        assert!(
            sound_txid(&backup, 0).await > sound_txid(&stage, 0).await,
            "a txid has come again"
        );
    });
}

#[test]
fn a_parent_whose_marker_is_copied_from_a_backup_still_keeps_its_forks_layers() {
    // The last is the lead that backups of format 4 first had.
    for lead in [None, Some(EPOCH_LEAD), Some(1 << 24)] {
        play_seeds(1, 1, crate::forks::sharing(), move |stage| async move {
            stage.bucket.restore(&keys::peer_key(TermId(1), 0, "digest"), Vec::new());
            let backup = fill(&stage, 1).await;
            back_up(&stage, &backup, false).await.unwrap();
            let backup = restored(&backup, None).await;
            stage.fork(0, 1).await;
            stage.until_asleep(0).await;
            let (key, marker) = (keys::database(&name(0)), keys::creation_marker(&name(0)));
            let copy = lead.map(|lead| {
                let record = DatabaseRecord::decode(&backup.bucket.bytes(&key)).unwrap();
                let epoch = Epoch(record.epoch.0 - EPOCH_LEAD + lead);
                DatabaseRecord { epoch, ..record }.encode().to_vec()
            });
            stage.bucket.tamper(&key, |_| copy);
            stage.bucket.tamper(&marker, |_| Some(backup.bucket.bytes(&marker)));
            stage.delete(0).await.unwrap();
            stage.sim.sleep(seconds(900)).await;
            sound_txid(&stage, 1).await;
        });
    }
}

/// Has a name lose its record and its creation marker, and then be replaced and deleted.
async fn reuse_after_removal(stage: &Stage, database: usize) {
    stage.until_asleep(database).await;
    for key in [keys::database(&name(database)), keys::creation_marker(&name(database))] {
        stage.bucket.tamper(&key, |_| None);
    }
    // A refusal is as good as a new beginning.
    _ = stage.sql(database, &["CREATE TABLE later (x)"]).await;
    for _ in 0..2 {
        stage.delete(database).await.unwrap();
        stage.run(database, &["CREATE TABLE later AS SELECT randomblob(400000)"]).await;
        stage.until_asleep(database).await;
    }
    stage.delete(database).await.unwrap();
}

async fn expect_its_layers(stage: &Stage, fork: usize) {
    stage.sim.sleep(seconds(900)).await;
    let check = async move |it: Inspector| it.check_database(&name(fork)).await.damaged;
    assert_eq!(stage.inspect(OPERATOR, 1000.0, check).await, [], "the fork has lost its layers");
}

#[test]
fn a_lender_that_loses_its_record_and_marker_keeps_its_forks_layers_and_deletes_later_ones() {
    // The second has no layer of its own, and only lends on.
    for lender in [0, 1] {
        play_seeds(1, 1, crate::forks::sharing(), move |stage| async move {
            fill(&stage, 1).await;
            stage.fork(0, 1).await;
            stage.fork(1, 2).await;
            let shared = stage.bucket.keys(layout::LAYERS);
            reuse_after_removal(&stage, lender).await;
            stage.delete(1 - lender).await.unwrap();
            expect_its_layers(&stage, 2).await;
            assert_eq!(stage.bucket.keys(layout::LAYERS), shared);
        });
    }
}

/// Leaves the first database as an earlier release does after a fork.
async fn lend_without_a_lenders_marker(stage: &Stage) {
    fill(stage, 1).await;
    stage.fork(0, 1).await;
    stage.until_asleep(0).await;
    stage.bucket.tamper(&keys::lender_marker(&name(0)), |_| None);
}

#[test]
fn an_earlier_releases_lender_gets_its_marker_from_a_wake_or_the_scrubber() {
    for (wakes, within) in [(true, seconds(1)), (false, seconds(300))] {
        play_seeds(1, 1, crate::forks::sharing(), move |stage| async move {
            lend_without_a_lenders_marker(&stage).await;
            if wakes {
                stage.run(0, &["CREATE TABLE more (x)"]).await;
            }
            let is_marked = || !stage.bucket.keys(&keys::lender_marker(&name(0))).is_empty();
            assert!(stage.sim.eventually(within, is_marked).await);
        });
    }
}

/// A known issue: with no catalogue and no marker, nothing that a creation reads tells of the fork.
#[test]
#[should_panic(expected = "the fork has lost its layers")]
fn in_format_4_a_lender_that_loses_its_record_and_marker_keeps_its_forks_layers() {
    play_seeds(1, 1, Config { format: Format::V4, ..crate::forks::sharing() }, async |stage| {
        lend_without_a_lenders_marker(&stage).await;
        reuse_after_removal(&stage, 0).await;
        expect_its_layers(&stage, 1).await;
    });
}

/// The lender's record is lost, and its creation marker is replaced by a backup's, which is empty.
fn delete_a_damaged_lender_in_format_4(has_lenders_marker: bool) {
    let config = Config { format: Format::V4, ..crate::forks::sharing() };
    play_seeds(1, 1, config, move |stage| async move {
        fill(&stage, 1).await;
        stage.fork(0, 1).await;
        stage.until_asleep(0).await;
        if !has_lenders_marker {
            stage.bucket.tamper(&keys::lender_marker(&name(0)), |_| None);
        }
        stage.bucket.tamper(&keys::database(&name(0)), |_| None);
        stage.bucket.tamper(&keys::creation_marker(&name(0)), |_| Some(Vec::new()));
        stage.delete(0).await.unwrap();
        expect_its_layers(&stage, 1).await;
    });
}

#[test]
fn in_format_4_the_repair_of_a_lender_keeps_its_forks_layers() {
    delete_a_damaged_lender_in_format_4(true);
}

/// See `journal/bugs/repair_destroys_sound_fork.md`.
#[test]
#[should_panic(expected = "the fork has lost its layers")]
fn in_format_4_so_does_that_of_one_with_no_lenders_marker() {
    delete_a_damaged_lender_in_format_4(false);
}

#[test]
fn an_earlier_releases_lender_that_loses_its_record_and_marker_keeps_its_forks_layers() {
    play_seeds(1, 0, Config { format: Format::V5, ..crate::forks::sharing() }, async |stage| {
        stage.begin_in_format_4(1).await;
        lend_without_a_lenders_marker(&stage).await;
        stage.upgrade().await;
        reuse_after_removal(&stage, 0).await;
        expect_its_layers(&stage, 1).await;
    });
}

#[test]
fn a_database_that_has_kept_a_backups_lead_is_served_from_a_copy_of_the_next_backup() {
    serve_a_copy_with_twice_the_lead(|record| record);
}

/// A known issue: it cannot be told from a record that was copied from such a backup.
#[test]
#[should_panic(expected = "backup's copy")]
fn an_earlier_releases_copy_with_such_a_lead_is_served_too() {
    serve_a_copy_with_twice_the_lead(|record| DatabaseRecord { serial: 0, ..record });
}

fn serve_a_copy_with_twice_the_lead(as_written: fn(DatabaseRecord) -> DatabaseRecord) {
    play(1, sleepy(), move |stage| async move {
        let (backup, key) = (fill(&stage, 1).await, keys::database(&name(0)));
        stage.bucket.tamper(&key, |bytes| {
            let record = DatabaseRecord::decode(&bytes).unwrap();
            let epoch = Epoch(record.epoch.0 + EPOCH_LEAD);
            Some(DatabaseRecord { epoch, ..record }.encode().to_vec())
        });
        back_up(&stage, &backup, false).await.unwrap();
        serve(&stage, &backup).await;
        // A copy dates the objects in any order.
        backup.bucket.restore(&keys::peer_key(TermId(1), 0, "digest"), Vec::new());
        stage.sim.sleep(seconds(2)).await;
        let copy = as_written(DatabaseRecord::decode(&backup.bucket.bytes(&key)).unwrap());
        backup.bucket.tamper(&key, |_| Some(copy.encode().to_vec()));
        assert_eq!(contents(&backup, 0).await, contents(&stage, 0).await);
    });
}

#[test]
fn a_backups_record_in_the_original_drops_no_commit_unnoticed() {
    for has_owner in [true, false] {
        play(1, sleepy(), move |stage| async move {
            let (backup, key) = (fill(&stage, 1).await, keys::database(&name(0)));
            back_up(&stage, &backup, false).await.unwrap();
            let backup = restored(&backup, None).await;
            stage.write(0, ROW).await;
            // A real node registers a key as it starts, and a simulated one has none.
            stage.bucket.restore(&keys::peer_key(TermId(1), 0, "digest"), Vec::new());
            let (owner, rows) = (stage.owner(0), contents(&stage, 0).await);
            stage.bucket.tamper(&key, |_| Some(backup.bucket.bytes(&key)));
            if has_owner {
                stage.sim.sleep(seconds(120)).await;
                return assert_eq!(contents(&stage, 0).await, rows);
            }
            stage.crash(owner);
            stage.start(owner);
            stage.sim.sleep(seconds(600)).await;
            let body =
                json!({"requests": [{"type": "execute", "stmt": {"sql": "SELECT 1 FROM blobs"}}]});
            let answer = stage.request(owner, pipeline(0, body.to_string())).await;
            assert!(format!("{answer:?}").contains("backup's copy"), "{answer:?}");
            stage.delete(0).await.unwrap();
        });
    }
}
