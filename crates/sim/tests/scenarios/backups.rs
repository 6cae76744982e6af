//! Backing up a running fleet, and serving the backup.

use std::pin::pin;
use std::sync::Arc;

use futures::future::{Either, join, join_all, join3, select};
use roost_format::{DatabaseRecord, EPOCH_LEAD, Epoch, Format, Point, Stored, TermId, TxId, keys};
use roost_layout as layout;
use roost_node::backup::{Stopped, Totals};
use roost_node::{Account, Caller, Config, Inspector, Node, Retention};
use roost_sim::Fleet;
use roost_sim::clients::Effect;
use roost_sim::world::{BucketFault, Machine};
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

async fn fill(stage: &Stage, databases: usize) -> Arc<Fleet> {
    for database in 0..databases {
        stage.write(database, LARGE).await;
    }
    join_all((0..databases).map(|database| stage.until_asleep(database))).await;
    stage.on_an_empty_bucket()
}

/// Its transaction, once every byte of it has been checked.
async fn sound_txid(fleet: &Fleet, database: usize) -> TxId {
    let check = async move |it: Inspector| it.check_database(&name(database)).await;
    let verdict = fleet.inspect(OPERATOR, 1000.0, check).await;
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
            assert_eq!(totals, Ok(Totals { unchanged: 4, ..Totals::default() }));
        };
        let requests = stage.bucket.requests_during(again).await;
        assert!(requests.iter().all(|it| !it.key.ends_with("/e1")));

        stage.write(0, ROW).await;
        stage.delete(1).await.unwrap();
        let totals = back_up(&stage, &backup, false).await.unwrap();
        assert_eq!((totals.copied, totals.unchanged, totals.deleted), (1, 2, 1));
        assert!(totals.written_bytes < 200_000, "{totals:?}");
        let layers = backup.bucket.keys(layout::LAYERS);
        assert!(!layers.is_empty() && layers.iter().all(|key| !key.contains("/e1/")));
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
            let record = backup.audit.record(&name(database)).unwrap();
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
fn a_run_that_is_killed_after_a_spill_leaves_no_layer_of_a_later_epoch_than_its_record() {
    play(1, sleepy(), async |stage| {
        let backup = fill(&stage, 1).await;
        back_up(&stage, &backup, false).await.unwrap();
        let before = backup.bucket.keys(layout::LAYERS).len();
        stage.run(0, &["CREATE TABLE t AS SELECT randomblob(3000000)"]).await;
        stage.crash(stage.owner(0));
        let records = roost_sim::world::Requests::WritesUnder(layout::RECORDS);
        let _stuck = backup.bucket.inject(None, BucketFault::Hang(records));
        assert!(stage.back_up(OPERATOR, &backup, false, seconds(20)).await.is_none());
        let (layers, record) =
            (backup.bucket.keys(layout::LAYERS), backup.audit.record(&name(0)).unwrap());
        assert!(layers.len() > before);
        assert!(
            layers
                .iter()
                .all(|key| keys::part_of(&name(0), key).unwrap().layer.epoch <= record.epoch)
        );
    });
}

/// A run that has listed every name when `change` begins, and reads no changed database until that has ended.
async fn back_up_around(stage: &Stage, backup: &Fleet, change: impl Future) -> Totals {
    let stall = backup.bucket.inject(None, BucketFault::StallUnder(layout::LAYERS));
    let meanwhile = async {
        stage.sim.sleep(seconds(10)).await;
        change.await;
        drop(stall);
    };
    join(back_up(stage, backup, false), meanwhile).await.0.unwrap()
}

#[test]
fn contents_that_move_to_a_name_which_a_run_has_passed_are_in_the_backup_at_every_moment() {
    // Whether the run is the first, the new name was in use, and the old one is used again.
    for (is_first, was_taken, is_reused) in
        [(true, false, false), (false, false, false), (false, false, true), (false, true, false)]
    {
        play(1, sleepy(), move |stage| async move {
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
                stage.fork(0, 1).await;
                stage.delete(0).await.unwrap();
                if is_reused {
                    stage.run(0, &["CREATE TABLE later (x)"]).await;
                }
            };
            let watch = async {
                let is_large =
                    |it| backup.audit.record(&name(it)).is_some_and(|it| it.page_count > 90);
                stage.until(|| !(is_first || is_large(0) || is_large(1))).await;
            };
            let run = back_up_around(&stage, &backup, rename);
            let Either::Left((totals, _)) = select(pin!(run), pin!(watch)).await else {
                panic!("the backup has it under neither name");
            };
            assert_eq!(totals.copied + totals.unchanged, 1 + u64::from(is_reused), "{totals:?}");
            assert_eq!(totals.deleted, u64::from(!is_first && !is_reused));
            serve(&stage, &backup).await;
            assert_eq!(contents(&backup, 1).await, expected);
        });
    }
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

/// Runs a backup whose writes land at uneven times, and fails if it ever lacks contents of one of these `sizes`.
async fn back_up_and_watch(stage: &Stage, backup: &Fleet, sizes: &[u32]) {
    let _uneven = backup.bucket.inject(None, BucketFault::LateWrites(layout::RECORDS));
    let has = |size: &u32| {
        (0..4).any(|it| backup.audit.record(&name(it)).is_some_and(|it| it.page_count == *size))
    };
    let watch = async {
        while sizes.iter().all(has) {
            stage.sim.sleep(seconds(1) / 100).await;
        }
    };
    let Either::Left((totals, _)) = select(pin!(back_up(stage, backup, false)), pin!(watch)).await
    else {
        panic!("the backup has it under neither name");
    };
    assert_eq!(totals.unwrap().unreadable, 0);
}

#[test]
fn small_contents_that_rotate_among_names_are_in_the_backup_at_every_moment() {
    play_seeds(4, 1, of_format_4(sleepy()), async |stage| {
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
    for (is_reused, hides_loans) in [(false, false), (true, false), (false, true)] {
        play_seeds(1, 1, crate::forks::sharing(), move |stage| async move {
            let backup = fill(&stage, 2).await;
            back_up(&stage, &backup, false).await.unwrap();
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

            let Totals { unreadable, deleted, deletions_held_back, .. } =
                back_up(&stage, &backup, false).await.unwrap();
            assert_eq!(sound_txid(&backup, 0).await, txid);
            assert_eq!(unreadable, 1 + u64::from(is_reused));
            assert_eq!(deleted, u64::from(!hides_loans));
            assert_eq!(deleted + deletions_held_back, 2 - u64::from(is_reused));

            stage.delete(3).await.unwrap();
            assert_eq!(back_up(&stage, &backup, false).await.unwrap().unreadable, 0);
            assert!(sound_txid(&backup, 0).await > txid);
        });
    }
}

/// A known issue: no store swaps two records at once.
#[test]
#[should_panic(expected = "under neither name")]
fn contents_that_change_places_are_both_in_the_backup_at_every_moment() {
    play_seeds(1, 1, of_format_4(sleepy()), async |stage| {
        let (sizes, backup) = (fill_small(&stage, 2).await, stage.on_an_empty_bucket());
        back_up(&stage, &backup, false).await.unwrap();
        for (from, to) in [(0, 2), (1, 0), (2, 1)] {
            rename(&stage, from, to).await;
        }
        back_up_and_watch(&stage, &backup, &sizes).await;
    });
}

/// A known issue: a run that waited for the renames to stop might never end.
#[test]
#[should_panic(expected = "under no name")]
fn contents_that_are_renamed_ahead_of_every_pass_are_in_the_backup() {
    play_seeds(1, 1, of_format_4(sleepy()), async |stage| {
        let (sizes, backup) = (fill_small(&stage, 1).await, stage.on_an_empty_bucket());
        // A run looks for a name's marker in the target after it has listed the name, and before it reads it.
        let stall = |database| {
            let marker = keys::creation_marker(&name(database)).leak();
            backup.bucket.inject(None, BucketFault::StallUnder(marker))
        };
        let keep_renaming = async {
            let mut _stalled = stall(0);
            for from in 0.. {
                stage.sim.sleep(seconds(20)).await;
                rename(&stage, from, from + 1).await;
                _stalled = stall(from + 1);
            }
        };
        select(pin!(keep_renaming), pin!(back_up(&stage, &backup, false))).await;
        let mut copies = (0..200).filter_map(|it| backup.audit.record(&name(it)));
        assert!(copies.any(|it| it.page_count == sizes[0]), "the backup has it under no name");
    });
}

#[test]
fn no_node_starts_on_a_first_backup_that_was_interrupted() {
    play(1, sleepy(), async |stage| {
        let backup = fill(&stage, 2).await;
        let fault = BucketFault::Hang(roost_sim::world::Requests::WritesUnder(layout::RECORDS));
        let stuck = backup.bucket.inject(None, fault);
        assert!(stage.back_up(OPERATOR, &backup, false, seconds(10)).await.is_none());
        drop(stuck);
        assert!(backup.refusal_to_start().await.is_some());
        back_up(&stage, &backup, false).await.unwrap();
        serve(&stage, &backup).await;
        assert_eq!(contents(&backup, 1).await, contents(&stage, 1).await);
    });
}

#[test]
fn a_later_run_that_is_killed_between_a_record_and_its_marker_leaves_no_damage() {
    play(1, sleepy(), async |stage| {
        let backup = fill(&stage, 1).await;
        back_up(&stage, &backup, false).await.unwrap();
        stage.write(1, ROW).await;
        stage.run(2, &["SELECT 1"]).await;
        let markers = roost_sim::world::Requests::WritesUnder(roost_format::keys::CREATION_MARKERS);
        let stuck = backup.bucket.inject(None, BucketFault::Hang(markers));
        assert!(stage.back_up(OPERATOR, &backup, false, seconds(10)).await.is_none());
        for database in 0..3 {
            sound_txid(&backup, database).await;
        }
        drop(stuck);
        back_up(&stage, &backup, false).await.unwrap();
        assert!(!backup.audit.record(&name(2)).unwrap().rests_on_marker());
        serve(&stage, &backup).await;
        assert_eq!(contents(&backup, 1).await, contents(&stage, 1).await);
    });
}

#[test]
fn a_backup_of_a_fleet_with_the_hash_first_is_resumed_kept_up_and_served_in_that_layout() {
    play(1, Config { format: Format::V4, ..sleepy() }, async |stage| {
        let backup = fill(&stage, 3).await;
        let fault = BucketFault::Hang(roost_sim::world::Requests::WritesUnder(layout::RECORDS));
        let stuck = backup.bucket.inject(None, fault);
        assert!(stage.back_up(OPERATOR, &backup, false, seconds(10)).await.is_none());
        assert!(!backup.bucket.keys(layout::LAYERS).is_empty());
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
        let spoil = |fleet: &Fleet, spared: &[String]| {
            for key in fleet.bucket.keys(layout::LAYERS).iter().filter(|it| !spared.contains(it)) {
                fleet.bucket.tamper(key, |bytes| Some(bytes.into_iter().rev().collect()));
            }
        };
        let backup = fill(&stage, 1).await;
        back_up(&stage, &backup, false).await.unwrap();
        let txid = sound_txid(&backup, 0).await;
        spoil(&backup, &[]);
        assert_eq!(back_up(&stage, &backup, true).await.unwrap().copied, 1);
        assert_eq!(sound_txid(&backup, 0).await, txid);

        stage.write(0, LARGE).await;
        stage.until_asleep(0).await;
        spoil(&stage, &backup.bucket.keys(layout::LAYERS));
        assert_eq!(back_up(&stage, &backup, false).await.unwrap().unreadable, 1);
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
        let skipped = TxId(copied.0 + (1 << 36));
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
            let (txid, sound) = (sound_txid(&backup, 0).await, objects(&backup, layout::LAYERS));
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
        let sound = objects(&backup, layout::LAYERS);
        flip(&stage, &sound[0].0, 50_000);
        flip(&backup, &sound[1].0, 1000);
        assert_eq!(back_up(&stage, &backup, true).await.unwrap().unreadable, 1);
        stage.bucket.restore(&sound[0].0, backup.bucket.bytes(&sound[0].0));
        assert_eq!(back_up(&stage, &backup, true).await.unwrap().unreadable, 0);
        assert!(objects(&backup, layout::LAYERS) == sound);
    });
}

#[test]
fn objects_are_copied_whole_and_their_history_yields_only_to_a_sound_one() {
    play(1, Config { format: Format::V4, ..sleepy() }, async |stage| {
        let backup = fill(&stage, 1).await;
        let sound = objects(&stage, layout::LAYERS);
        let expect_whole = async |checks_all| {
            assert_eq!(back_up(&stage, &backup, checks_all).await.unwrap().unreadable, 0);
            assert!(objects(&backup, layout::LAYERS) == sound);
        };
        expect_whole(false).await;

        // As an earlier release would have left it.
        let layer_bytes = stage.audit.record(&name(0)).unwrap().layers[0].most_bytes() as usize;
        let key = &sound[0].0;
        backup.bucket.tamper(key, |bytes| Some(bytes[..layer_bytes].to_vec()));
        for fingerprints in backup.bucket.keys(roost_format::keys::BACKUP) {
            backup.bucket.tamper(&fingerprints, |_| None);
        }
        expect_whole(false).await;

        for damaged in [&*backup, &*stage] {
            flip(damaged, key, layer_bytes + 100);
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
    let cases = [(SMALL, EMPTY, true), (SMALL, "SELECT 1", false), (BIG, BIG, false)];
    for format in [Format::V3, Format::V4] {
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
                    let before = objects(&backup, layout::LAYERS);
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
                    assert!(objects(&backup, layout::LAYERS) == before);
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
        backup.bucket.tamper(&roost_format::keys::database(&name(0)), |_| None);
        let totals = back_up(&earlier, &backup, false).await.unwrap();
        assert_eq!((totals.copied, totals.unreadable), (1, 1));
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
fn an_unchanged_copy_with_an_earlier_releases_lead_is_given_the_full_one() {
    play(1, sleepy(), async |stage| {
        let backup = fill(&stage, 1).await;
        back_up(&stage, &backup, false).await.unwrap();
        let full = backup.audit.record(&name(0)).unwrap();
        let epoch = Epoch(full.epoch.0 - EPOCH_LEAD + (1 << 24));
        let earlier = DatabaseRecord { epoch, ..full.clone() }.encode();
        backup.bucket.tamper(&keys::database(&name(0)), |_| Some(earlier.into()));
        back_up(&stage, &backup, false).await.unwrap();
        let stored = backup.bucket.bytes(&keys::database(&name(0)));
        assert_eq!(DatabaseRecord::decode(&stored).unwrap().epoch, full.epoch);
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

/// An open bug: see journal/bugs/txid_wrong_in_a_deploy.md.
#[test]
#[should_panic(expected = "a txid has come again")]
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

/// A known issue: until either has come, nothing that a creation reads tells of the fork.
#[test]
#[should_panic(expected = "the fork has lost its layers")]
fn an_earlier_releases_lender_that_loses_its_record_and_marker_keeps_its_forks_layers() {
    play_seeds(1, 1, crate::forks::sharing(), async |stage| {
        lend_without_a_lenders_marker(&stage).await;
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
