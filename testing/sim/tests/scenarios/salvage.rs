//! A database that is too damaged to wake can be deleted, or replaced by its backup.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use futures::{TryStreamExt, stream};
use roost_format::{
    Format, Quota, Sender, Slot, Stored, TermId, TermRecord, TermState, TokenId, bundle, keys,
};
use roost_layout as layout;
use roost_memory::Use;
use roost_node::{
    Account, Admitted, Caller, Config, Description, Edit, Failure, KeyStamp, Node, Request,
};
use roost_sim::Unanswered;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Machine};
use serde_json::json;

use crate::damage::{
    FLIP_FIRST, FLIP_LABEL_AND_INDEX, Harm, REMOVE, expect_damage, replace_the_node,
};
use crate::stage::{
    ROUND_TRIP, ROW, Stage, config, name, pipeline, play, seconds, with_and_without_history,
};

const CHECK: &str = r#"{"requests":[{"type":"execute","stmt":{"sql":"PRAGMA integrity_check"}}]}"#;

impl Stage {
    pub async fn export(&self, database: usize) -> Result<Bytes, Unanswered> {
        let export = async move |node: Node| {
            let chunks = node.export(&Account::own(&name(database))).await?.chunks;
            Ok(chunks.try_collect::<Vec<_>>().await?.concat().into())
        };
        self.call(self.running()[0], export).await
    }

    pub async fn import(
        &self,
        to: Account,
        key: &'static str,
        file: &Bytes,
    ) -> Result<(), Unanswered> {
        let imported = self.import_once(to.clone(), key.into(), file).await;
        match imported.as_ref().err().and_then(stamp_in) {
            // As our clients do, for a request that they know to be new.
            Some(stamp) => self.import_once(to, format!("{stamp}{key}"), file).await,
            None => imported,
        }
    }

    async fn import_once(&self, to: Account, key: String, file: &Bytes) -> Result<(), Unanswered> {
        let file = stream::iter([Ok::<_, Failure>(file.clone())]);
        let import =
            async move |node: Node| node.import(&to, Caller::ANY_WRITER, Some(&key), file).await;
        self.call(self.running()[0], import).await
    }

    pub async fn delete(&self, database: usize) -> Result<(), Unanswered> {
        let delete = async move |node: Node| {
            node.delete(&Account::own(&name(database)), Caller::ANY_WRITER, None).await
        };
        self.call(self.running()[0], delete).await
    }

    async fn describe(&self) -> Option<Description> {
        let describe = async |node: Node| node.describe(&own()).await;
        self.call(self.running()[0], describe).await.unwrap()
    }
}

fn stamp_in(unanswered: &Unanswered) -> Option<KeyStamp> {
    let Unanswered::Failed(failure) = unanswered else { return None };
    KeyStamp::named_in(&failure.to_string())
}

fn own() -> Account {
    Account::own(&name(0))
}

fn sliced() -> Config {
    Config { slice_bytes: 128 << 10, ..config() }
}

/// Leaves the first database with a layer, and with a commit that only a pack has. Returns a backup.
async fn fill(stage: &Stage) -> Bytes {
    stage.write(0, Effect::Blob { bytes: 500_000 }).await;
    let backup = stage.export(0).await.unwrap();
    stage.write(0, ROW).await;
    stage.sim.sleep(seconds(10)).await;
    backup
}

#[test]
fn a_database_is_deleted_or_restored_whichever_of_its_objects_is_damaged() {
    with_and_without_history(sliced()).iter().for_each(delete_or_restore_after_any_damage);
}

fn delete_or_restore_after_any_damage(config: &Config) {
    for kind in [layout::LAYERS, layout::PACKS, layout::TERMS, layout::RECORDS] {
        for (harm, is_restored) in
            [(FLIP_FIRST, true), (REMOVE, true), (FLIP_FIRST, false), (REMOVE, false)]
        {
            play(1, config.clone(), move |stage| async move {
                let backup = fill(&stage).await;
                let (before, old_layers) =
                    (stage.describe().await.unwrap(), stage.bucket.keys(layout::LAYERS));
                let harm_all = || {
                    stage.bucket.keys(kind).iter().for_each(|key| stage.bucket.tamper(key, harm))
                };
                replace_the_node(&stage, harm_all).await;
                expect_damage(&stage, kind).await;
                if is_restored {
                    // Clients that go on asking must not keep it from ever finishing.
                    let ask = async {
                        for _ in 0..100 {
                            _ = stage.request(stage.running()[0], pipeline(0, CHECK)).await;
                            stage.sim.sleep(seconds(1) / 10).await;
                        }
                    };
                    join(stage.import(own(), "restore", &backup), ask).await.0.unwrap();
                    assert!(stage.export(0).await.unwrap() == backup, "{kind}");
                    let after = stage.describe().await.unwrap();
                    assert!(after.epoch > before.epoch && after.txid > before.txid, "{after:?}");
                    stage.outlast_history().await;
                } else {
                    stage.delete(0).await.unwrap();
                    assert!(stage.describe().await.is_none());
                }
                stage
                    .until(|| {
                        stage
                            .bucket
                            .keys(layout::LAYERS)
                            .iter()
                            .all(|key| !old_layers.contains(key))
                    })
                    .await;
                stage.sim.sleep(seconds(400)).await;
                assert_eq!(stage.export(0).await.ok(), is_restored.then_some(backup), "{kind}");
            });
        }
    }
}

#[test]
fn an_import_that_is_refused_leaves_the_damage_to_be_repaired() {
    play(1, sliced(), async |stage| {
        let backup = fill(&stage).await;
        let pack = stage.bucket.keys(layout::PACKS).remove(0);
        let intact = stage.bucket.bytes(&pack);
        replace_the_node(&stage, || stage.bucket.tamper(&pack, FLIP_FIRST)).await;
        let prefix = "e".parse().unwrap();
        let quota = Quota { requests_per_s: None, databases: None, bytes: Some(1), prefix };
        let tenant = || "acme".parse().unwrap();
        stage.edit(stage.running()[0], Edit::SetQuota(tenant(), quota)).await;
        assert!(stage.import(own(), "restore", &backup).await.is_err());
        stage.edit(stage.running()[0], Edit::RemoveQuota(tenant())).await;
        stage.bucket.tamper(&pack, |_| Some(intact));
        stage.sim.sleep(seconds(45)).await;
        stage.read_back(1).await;
    });
}

#[test]
fn a_repeat_does_not_replace_a_damaged_database_again() {
    play(1, sliced(), async |stage| {
        let backup = fill(&stage).await;
        stage.import(Account::own(&name(1)), "first", &backup).await.unwrap();
        let layer = stage.bucket.keys(&keys::layers(&name(1))).remove(0);
        stage.bucket.tamper(&layer, FLIP_FIRST);
        stage.import(Account::own(&name(1)), "first", &backup).await.unwrap();
        assert!(stage.export(1).await.is_err());
    });
}

#[test]
fn an_object_that_the_bucket_denies_but_lists_is_not_given_up() {
    for kind in [layout::LAYERS, layout::PACKS, layout::RECORDS] {
        play(1, config(), move |stage| async move {
            fill(&stage).await;
            let lying = stage.bucket.inject(None, BucketFault::DeniesKeys(kind));
            replace_the_node(&stage, || ()).await;
            assert!(stage.delete(0).await.is_err(), "{kind}");
            drop(lying);
            stage.sim.sleep(seconds(5)).await;
            stage.read_back(1).await;
        });
    }
}

#[test]
fn a_database_whose_record_is_damaged_is_not_deleted_behind_its_owners_back() {
    play(3, config(), async |stage| {
        stage.write(0, ROW).await;
        let home = stage.owner(0);
        stage.crash(home);
        stage.write(0, ROW).await;
        let owner = stage.owner(0);
        // An open transaction keeps it from moving home.
        let (database, manner) =
            (name(0), Manner { accepts_damage: true, ..Manner::once_via(owner) });
        let transaction = stage.timed(stage.clients.transact(&database, ROW, seconds(12), manner));
        let delete = async {
            stage.sim.sleep(seconds(1)).await;
            stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
            stage.start(home);
            stage.sim.sleep(seconds(4)).await;
            stage.timed(stage.delete(0)).await
        };
        let ((committed, _), (deleted, took)) = join(transaction, delete).await;
        assert!(committed.is_none() || deleted.is_err() || took > seconds(6), "{took:?}");
    });
}

/// A node that starts `later` knows of the owner only by its entry among the members.
async fn delete_behind_an_unlisted_owner(stage: &Stage, later: Duration) {
    stage.run(0, &["CREATE TABLE t (x)"]).await;
    let owner = stage.owner(0);
    stage.bucket.tamper(&stage.bucket.keys(layout::MEMBERS)[0], REMOVE);
    stage.sim.sleep(later).await;
    stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
    let newcomer = Machine(1);
    stage.start(newcomer);
    stage.sim.sleep(seconds(3)).await;
    let delete = async |node: Node| node.delete(&own(), Caller::ANY_WRITER, None).await;
    // An owner learns of the damage from the swap that it loses, and cannot tell that it did not land.
    if stage.call(newcomer, delete).await.is_err() {
        stage.call(newcomer, delete).await.unwrap();
    }
    let insert = r#"{"requests":[{"type":"execute","stmt":{"sql":"INSERT INTO t VALUES (1)"}}]}"#;
    let reply = stage.request(owner, pipeline(0, insert)).await.unwrap();
    let is_gone = String::from_utf8_lossy(&reply).contains("no such table");
    assert!(is_gone, "a write to the deleted database is acknowledged");
}

#[test]
fn nor_behind_that_of_an_owner_whose_entry_among_the_members_was_removed() {
    play(1, config(), async |stage| delete_behind_an_unlisted_owner(&stage, seconds(10)).await);
}

#[test]
fn nor_before_that_owner_has_missed_its_entry() {
    play(1, config(), async |stage| {
        let owner = Some(stage.running()[0]);
        let not_yet = stage.bucket.inject(owner, BucketFault::StallUnder(layout::MEMBERS));
        // It cannot begin another term until the stall is over.
        let relent = async {
            stage.sim.sleep(seconds(20)).await;
            drop(not_yet);
        };
        join(delete_behind_an_unlisted_owner(&stage, Duration::ZERO), relent).await;
    });
}

/// The owner is frozen, and loses its entry, its database's record, and what `harm` takes of its term's.
async fn delete_behind_a_frozen_unlisted_owner(stage: &Stage, harm: Harm) {
    stage.run(0, &["CREATE TABLE t (x)"]).await;
    let (owner, term) = (stage.owner(0), stage.audit.record(&name(0)).unwrap().owner.unwrap());
    let frozen = stage.host(owner).unwrap().freeze(None);
    stage.sim.sleep(seconds(1)).await;
    let _slow_to_learn = stage.bucket.inject(Some(owner), BucketFault::StallUnder(layout::TERMS));
    stage.bucket.tamper(&keys::member(term), REMOVE);
    stage.bucket.tamper(&keys::term(term), harm);
    stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
    delete_through_a_newcomer(stage).await;
    drop(frozen);
    let insert = r#"{"requests":[{"type":"execute","stmt":{"sql":"INSERT INTO t VALUES (1)"}}]}"#;
    if let Ok(reply) = stage.request(owner, pipeline(0, insert)).await {
        let is_gone = String::from_utf8_lossy(&reply).contains("no such table");
        assert!(is_gone, "a write to the deleted database is acknowledged");
    }
}

async fn delete_through_a_newcomer(stage: &Stage) {
    let newcomer = Machine(1);
    stage.start(newcomer);
    stage.sim.sleep(seconds(3)).await;
    let delete = async |node: Node| node.delete(&own(), Caller::ANY_WRITER, None).await;
    for _ in 0..5 {
        if stage.call(newcomer, delete).await.is_ok() {
            return;
        }
    }
    panic!("the database cannot be deleted");
}

#[test]
fn nor_while_that_owner_is_frozen() {
    for harm in [Some, FLIP_FIRST] {
        play(1, config(), move |stage| async move {
            delete_behind_a_frozen_unlisted_owner(&stage, harm).await;
        });
    }
}

/// The simulator's network needs no keys, so the story writes the registration that a real node would have.
#[test]
fn nor_if_only_its_registration_is_left() {
    play(1, config(), async |stage| {
        let term = layout::term_of(&stage.bucket.used_cells(layout::LOG)[0]).unwrap();
        stage.bucket.restore(&keys::peer_key(term, 0, "digest"), Vec::new());
        delete_behind_a_frozen_unlisted_owner(&stage, REMOVE).await;
    });
}

/// A known issue: with no catalogue, only its log is left to lead to it.
#[test]
#[should_panic(expected = "a write to the deleted database is acknowledged")]
fn nor_in_format_4_if_its_terms_record_is_removed_too() {
    play(1, Config { format: Format::V4, ..config() }, async |stage| {
        delete_behind_a_frozen_unlisted_owner(&stage, REMOVE).await
    });
}

/// With no registration either, only the catalogue is left to lead to it.
#[test]
fn nor_if_its_terms_record_is_removed_too() {
    play(1, Config { format: Format::V5, ..config() }, async |stage| {
        delete_behind_a_frozen_unlisted_owner(&stage, REMOVE).await
    });
}

#[test]
fn the_search_for_an_owner_ends_among_many_terms_and_disturbs_none_that_is_swept_or_never_joined() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let model = TermRecord::decode(&stage.bucket.bytes(&stage.bucket.keys(layout::TERMS)[0]));
        let add = |term, state| {
            let mut record = TermRecord { state, ..model.clone().unwrap() };
            record.member.term = term;
            stage.bucket.restore(&keys::term(term), record.encode().into());
            record
        };
        let (never_joined, swept) = (TermId(0), TermId(1));
        add(never_joined, TermState::Open);
        let seal = add(swept, TermState::Sealed).key_of(Slot(0));
        stage.bucket.restore(&seal, bundle::seal().into());
        stage.bucket.tamper(&keys::term(swept), FLIP_FIRST);
        (1..40_000).for_each(|it| drop(add(TermId(u64::MAX / 40_000 * it), TermState::Sealed)));
        stage.crash(stage.owner(0));
        stage.sim.sleep(seconds(1)).await;
        stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
        delete_through_a_newcomer(&stage).await;
        assert_eq!(stage.bucket.keys(&keys::log(never_joined)), [""; 0]);
        assert_eq!(stage.bucket.keys(&keys::log(swept)), [seal]);
    });
}

/// That search passes over a term whose log is empty.
#[test]
fn a_term_claims_nothing_before_its_first_segment_has_landed() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        let (machine, record) = (stage.owner(0), || stage.bucket.bytes(&keys::database(&name(0))));
        stage.crash(machine);
        stage.start(machine);
        stage.sim.sleep(seconds(10)).await;
        stage.crash(machine);
        let before = record();
        let _stalled = stage.bucket.inject(None, BucketFault::StallUnder(layout::LOG));
        stage.start(machine);
        stage.sim.sleep(seconds(2)).await;
        let describe = async |node: Node| node.describe(&own()).await;
        assert!(stage.call(machine, describe).await.is_err());
        assert!(record() == before, "the database is claimed");
    });
}

#[test]
fn an_owner_whose_terms_record_is_lost_is_fenced_before_its_database_is_deleted() {
    // After the longer life its log has gone round the ring.
    for (is_record_lost_too, life) in [(false, 0), (true, 0), (false, 600)] {
        play(3, config(), move |stage| async move {
            stage.sim.sleep(seconds(life)).await;
            stage.run(0, &["CREATE TABLE t (x)"]).await;
            let (owner, record) = (stage.owner(0), stage.audit.record(&name(0)).unwrap());
            // It will be slow to learn of the loss, and its log can give it a new read lease first.
            let _stalled = stage.bucket.inject(Some(owner), BucketFault::StallUnder(layout::TERMS));
            let frozen = stage.host(owner).unwrap().freeze(None);
            stage.bucket.tamper(&keys::term(record.owner.unwrap()), REMOVE);
            if is_record_lost_too {
                stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
            }
            stage.sim.sleep(seconds(20)).await;
            let delete = async |node: Node| node.delete(&own(), Caller::ANY_WRITER, None).await;
            stage.call(stage.all_but(owner)[0], delete).await.unwrap();
            drop(frozen);
            let insert =
                r#"{"requests":[{"type":"execute","stmt":{"sql":"INSERT INTO t VALUES (1)"}}]}"#;
            if let Ok(reply) = stage.request(owner, pipeline(0, insert)).await {
                assert!(String::from_utf8_lossy(&reply).contains("no such table"), "{reply:?}");
            }
        });
    }
}

#[test]
fn a_database_that_has_lost_a_segment_is_deleted_and_stays_so_when_that_is_put_back() {
    for harm in [FLIP_LABEL_AND_INDEX, REMOVE] {
        play(1, config(), move |stage| async move {
            stage.write_all(2, Manner::DOGGED).await;
            let carriers = stage.bucket.used_cells(layout::LOG);
            let intact = Vec::from_iter(carriers.iter().map(|key| stage.bucket.bytes(key)));
            stage.sim.sleep(seconds(1)).await;
            let harm_all = || carriers.iter().for_each(|key| stage.bucket.tamper(key, harm));
            replace_the_node(&stage, harm_all).await;
            expect_damage(&stage, layout::LOG).await;
            stage.delete(0).await.unwrap();
            carriers.iter().zip(intact).for_each(|(key, bytes)| stage.bucket.restore(key, bytes));
            stage.sim.sleep(seconds(100)).await;
            assert!(stage.describe().await.is_none());
            stage.clients.read_back(&name(1)).await;
        });
    }
}

#[test]
fn a_fork_does_not_replace_a_damaged_database() {
    play(1, sliced(), async |stage| {
        fill(&stage).await;
        stage.write(1, ROW).await;
        let record = keys::database(&name(0));
        replace_the_node(&stage, || stage.bucket.tamper(&record, FLIP_FIRST)).await;
        let fork = async |node: Node| {
            node.fork(&Account::own(&name(1)), &own(), Caller::ANY_WRITER, Some("fork")).await
        };
        let forked = stage.call(stage.running()[0], fork).await;
        assert!(matches!(forked, Err(Unanswered::Failed(Failure::Damaged(_)))), "{forked:?}");
        expect_damage(&stage, &record).await;
    });
}

#[test]
fn imports_that_race_for_a_damaged_database_leave_one_of_them_whole() {
    for kind in [layout::LAYERS, layout::RECORDS] {
        play(1, sliced(), move |stage| async move {
            let first = fill(&stage).await;
            let second = stage.export(0).await.unwrap();
            let harm_all =
                || stage.bucket.keys(kind).iter().for_each(|key| stage.bucket.tamper(key, REMOVE));
            replace_the_node(&stage, harm_all).await;
            let (one, other) =
                join(stage.import(own(), "one", &first), stage.import(own(), "other", &second))
                    .await;
            assert!(one.is_ok() && other.is_ok(), "{one:?} {other:?}");
            stage.sim.sleep(seconds(400)).await;
            let machine = stage.running()[0];
            stage.crash(machine);
            stage.wipe(machine);
            stage.grow(1).await;
            assert!([first, second].contains(&stage.export(0).await.unwrap()));
        });
    }
}

#[test]
fn a_term_that_was_fenced_without_its_record_loses_nothing_once_that_is_put_back() {
    for life in [0, 600] {
        play(1, config(), move |stage| async move {
            stage.sim.sleep(seconds(life)).await;
            stage.keep_writing(2, seconds(5), Manner::DOGGED).await;
            let term = stage.bucket.keys(layout::TERMS).remove(0);
            let mut intact = Vec::new();
            let remove = || {
                intact = stage.bucket.bytes(&term);
                stage.bucket.tamper(&term, REMOVE);
            };
            replace_the_node(&stage, remove).await;
            stage.delete(0).await.unwrap();
            stage.bucket.restore(&term, intact);
            stage.sim.sleep(seconds(30)).await;
            stage.clients.read_back(&name(1)).await;
            assert!(stage.describe().await.is_none());
        });
    }
}

#[test]
fn fencing_a_full_log_without_its_record_costs_other_databases_nothing() {
    play(1, config(), async |stage| {
        stage.write_all(2, Manner::DOGGED).await;
        let stall = stage.bucket.inject(None, BucketFault::StallUnder(layout::PACKS));
        let room = || stage.metric(stage.owner(0), "roost_ring_free_slots");
        while room() > 8.0 {
            stage.write_all(2, Manner::DOGGED).await;
        }
        stage.until(|| room() == 0.0).await;
        let term = stage.bucket.keys(layout::TERMS).remove(0);
        let mut intact = Vec::new();
        let remove = || {
            intact = stage.bucket.bytes(&term);
            stage.bucket.tamper(&term, REMOVE);
            drop(stall);
        };
        replace_the_node(&stage, remove).await;
        stage.delete(0).await.unwrap();
        stage.bucket.restore(&term, intact);
        stage.sim.sleep(seconds(30)).await;
        stage.clients.read_back(&name(1)).await;
    });
}

#[test]
fn epoch_and_txid_never_go_back_whatever_the_clocks_say() {
    for kind in [layout::RECORDS, layout::TERMS] {
        play(1, config(), move |stage| async move {
            let backup = fill(&stage).await;
            for key in ["a", "b", "c", "d", "e", "f"] {
                stage.run(0, &["CREATE TABLE more (x)"]).await;
                stage.run(0, &["DROP TABLE more"]).await;
                let before = stage.describe().await.unwrap();
                let lost = match kind {
                    layout::TERMS => {
                        keys::term(stage.audit.record(&name(0)).unwrap().owner.unwrap())
                    }
                    _ => keys::database(&name(0)),
                };
                replace_the_node(&stage, || stage.bucket.tamper(&lost, REMOVE)).await;
                stage.host(stage.running()[0]).unwrap().jump_wall_clock();
                stage.import(own(), key, &backup).await.unwrap();
                let after = stage.describe().await.unwrap();
                assert!(after.epoch > before.epoch && after.txid > before.txid, "{after:?}");
            }
        });
    }
}

#[test]
fn epoch_and_txid_do_not_go_back_when_the_marker_is_lost_with_the_record() {
    play(1, config(), async |stage| {
        let backup = fill(&stage).await;
        for (key, is_marker_lost) in [("a", false), ("b", false), ("c", true), ("d", true)] {
            stage.run(0, &["CREATE TABLE more (x)"]).await;
            let before = stage.describe().await.unwrap();
            let harm = || {
                stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
                if is_marker_lost {
                    stage.bucket.tamper(&keys::creation_marker(&name(0)), FLIP_FIRST);
                }
            };
            replace_the_node(&stage, harm).await;
            stage.import(own(), key, &backup).await.unwrap();
            let after = stage.describe().await.unwrap();
            assert!(after.epoch > before.epoch && after.txid > before.txid, "{after:?}");
        }
    });
}

#[test]
fn a_database_under_a_quota_is_restored_and_deleted_though_several_objects_are_damaged() {
    static ALL: [&str; 7] = [
        layout::LAYERS,
        layout::PACKS,
        layout::OVERFLOW,
        layout::LOG,
        layout::TERMS,
        layout::RECORDS,
        layout::MARKERS,
    ];
    let some: [&[&str]; 5] = [
        &[layout::OVERFLOW],
        &[layout::RECORDS, layout::MARKERS],
        &[layout::TERMS, layout::MARKERS],
        &ALL[..4],
        &ALL,
    ];
    for (kinds, harm) in some.into_iter().flat_map(|it| [(it, FLIP_FIRST), (it, REMOVE)]) {
        play(1, sliced(), move |stage| async move {
            let prefix = "e".parse().unwrap();
            let quota =
                Quota { requests_per_s: None, databases: Some(9), bytes: Some(1 << 30), prefix };
            stage.edit(stage.running()[0], Edit::SetQuota("acme".parse().unwrap(), quota)).await;
            let backup = fill(&stage).await;
            stage.write(0, Effect::Blob { bytes: 300_000 }).await;
            let harm_all = || {
                let keys = kinds.iter().flat_map(|kind| stage.bucket.keys(kind));
                for key in keys.collect::<Vec<_>>() {
                    // A marker is empty, and has no byte to flip.
                    stage.bucket.tamper(&key, |bytes| harm([bytes, vec![0; 16]].concat()));
                }
            };
            replace_the_node(&stage, harm_all).await;
            // The ledger was on that node too. The damaged database cannot be measured yet.
            let recount = async |node: Node| {
                node.recount(&"acme".parse().unwrap(), None, Caller::ANY_WRITER, None).await
            };
            _ = stage.call(stage.running()[0], recount).await;
            assert!(stage.import(own(), "restore", &backup).await.is_ok(), "{kinds:?}");
            stage.call(stage.running()[0], recount).await.unwrap();
            let stored = async |node: Node| node.stored(&"acme".parse().unwrap()).await;
            let stored = stage.call(stage.running()[0], stored).await.unwrap().unwrap();
            assert!(stored.databases == 1 && stored.bytes >= backup.len() as u64, "{stored:?}");
            assert!(stage.export(0).await.unwrap() == backup, "{kinds:?}");
            stage.delete(0).await.unwrap();
        });
    }
}

#[test]
fn a_repeat_applies_nothing_to_the_backup_that_replaced_a_damaged_database() {
    play(1, config(), async |stage| {
        let send = async |sql: &str, key: Option<&str>| {
            let body = json!({ "requests": [{ "type": "execute", "stmt": { "sql": sql } }] });
            let mut request = pipeline(0, body.to_string());
            request.idempotency_key = key.map(Into::into);
            stage.request(stage.running()[0], request).await
        };
        send("CREATE TABLE t (x)", None).await.unwrap();
        send("INSERT INTO t VALUES (1)", Some("once")).await.unwrap();
        let backup = stage.export(0).await.unwrap();
        replace_the_node(&stage, || stage.bucket.tamper(&keys::database(&name(0)), REMOVE)).await;
        stage.import(own(), "restore", &backup).await.unwrap();
        _ = send("INSERT INTO t VALUES (1)", Some("once")).await;
        assert!(stage.export(0).await.unwrap() == backup, "the repeat applied again");
    });
}

/// Imports a file under the key "first", writes on top of it, and loses every object of one kind.
async fn import_and_lose(stage: &Stage, kind: &str) -> Bytes {
    stage.run(0, &["CREATE TABLE t (x)"]).await;
    let file = stage.export(0).await.unwrap();
    stage.import(own(), "first", &file).await.unwrap();
    // Enough for the next checkpoint to move the import's key to a layer.
    stage.run(0, &["INSERT INTO t VALUES (randomblob(500000))"]).await;
    stage.export(0).await.unwrap();
    let lose = || stage.bucket.keys(kind).iter().for_each(|key| stage.bucket.tamper(key, REMOVE));
    replace_the_node(stage, lose).await;
    file
}

#[test]
fn a_deletion_that_waits_for_the_marker_spares_a_damaged_database_once_its_token_is_revoked() {
    play(1, config(), async |stage| {
        import_and_lose(&stage, layout::RECORDS).await;
        let (via, token) = (stage.running()[0], TokenId([1; 8]));
        let pauses = stage.node(via).unwrap().pauses();
        let admitted = Some(Admitted { signer: None, is_suspendable: true, pauses });
        let thief = Caller { sender: Sender::Token(token), admitted, ..Caller::ANY_WRITER };
        let delete = async move |node: Node| node.delete(&own(), thief, Some("k")).await;
        let revoke = async {
            while stage.bucket.keys(layout::JUMPS).is_empty() {
                stage.sim.sleep(ROUND_TRIP / 10).await;
            }
            let _stall = stage.bucket.inject(None, BucketFault::StallUnder(layout::MARKERS));
            stage.edit(via, Edit::Revoke(token, None)).await;
            stage.sim.sleep(seconds(10)).await;
        };
        let (deleted, ()) = join(stage.call(via, delete), revoke).await;
        assert!(deleted.is_err(), "the revoked token deleted it");
        // Its announcement has taken the lost record's place, and is no record.
        expect_damage(&stage, layout::RECORDS).await;
        stage.delete(0).await.unwrap();
    });
}

#[test]
fn a_repeat_of_an_import_whose_key_was_lost_does_not_undo_a_restore() {
    for kind in [layout::RECORDS, layout::LAYERS] {
        play(1, config(), move |stage| async move {
            let file = import_and_lose(&stage, kind).await;
            stage.import(own(), "restore", &file).await.unwrap();
            stage.run(0, &["CREATE TABLE since (x)"]).await;
            let repeat = stage.import_once(own(), "first".into(), &file).await;
            assert!(repeat.as_ref().err().and_then(stamp_in).is_some(), "{kind}: {repeat:?}");
            assert!(stage.export(0).await.unwrap() != file);
        });
    }
}

#[test]
fn a_repeat_of_an_import_whose_key_was_lost_does_not_replace_the_damaged_database() {
    for kind in [layout::RECORDS, layout::LAYERS] {
        play(1, config(), move |stage| async move {
            let file = import_and_lose(&stage, kind).await;
            _ = stage.import_once(own(), "first".into(), &file).await;
            assert!(stage.export(0).await.is_err(), "the repeat replaced the database");
            stage.import_once(own(), "restore".into(), &file).await.unwrap();
        });
    }
}

#[test]
fn nor_does_a_repeat_of_a_deletion_that_replaced_it_before() {
    play(1, config(), async |stage| {
        let delete = async |node: Node| node.delete(&own(), Caller::ANY_WRITER, Some("k")).await;
        let harm = || stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
        for is_repeat in [false, true] {
            stage.run(0, &["CREATE TABLE t (x)"]).await;
            replace_the_node(&stage, harm).await;
            assert_eq!(stage.call(stage.running()[0], delete).await.is_err(), is_repeat);
        }
        expect_damage(&stage, layout::RECORDS).await;
        stage.sim.sleep(seconds(1200)).await;
        stage.call(stage.running()[0], delete).await.unwrap();
    });
}

#[test]
fn nor_does_one_whose_marker_was_lost_too() {
    for (kind, harm) in
        [(layout::RECORDS, FLIP_FIRST), (layout::LAYERS, FLIP_FIRST), (layout::LAYERS, REMOVE)]
    {
        play(1, config(), move |stage| async move {
            let file = import_and_lose(&stage, kind).await;
            stage.bucket.tamper(&keys::creation_marker(&name(0)), harm);
            for _ in 0..2 {
                _ = stage.import_once(own(), "first".into(), &file).await;
                assert!(stage.export(0).await.is_err(), "the repeat replaced the database");
            }
            stage.import(own(), "restore", &file).await.unwrap();
        });
    }
}

#[test]
fn nor_does_one_whose_marker_was_lost_and_has_been_written_again() {
    for harm in [FLIP_FIRST, REMOVE] {
        play(1, config(), move |stage| async move {
            stage.run(0, &["CREATE TABLE t (x)"]).await;
            let file = stage.export(0).await.unwrap();
            stage.import(own(), "first", &file).await.unwrap();
            stage.bucket.tamper(&keys::creation_marker(&name(0)), harm);
            stage.import_once(own(), "second".into(), &file).await.unwrap();
            stage.run(0, &["CREATE TABLE since (x)"]).await;
            let lose = || stage.bucket.tamper(&keys::database(&name(0)), REMOVE);
            replace_the_node(&stage, lose).await;
            _ = stage.import_once(own(), "first".into(), &file).await;
            assert!(stage.export(0).await.is_err(), "the repeat replaced the database");
        });
    }
}

impl Stage {
    /// Its file arrives only after `upload_s`.
    async fn import_slowly(&self, key: &'static str, file: &Bytes, upload_s: u64) -> String {
        let (send, sent) = futures::channel::oneshot::channel();
        let slow = Box::pin(stream::once(async { Ok::<Bytes, Failure>(sent.await.unwrap()) }));
        let import =
            async move |node: Node| node.import(&own(), Caller::ANY_WRITER, Some(key), slow).await;
        let upload = async {
            // Keys age only while their database is awake.
            for _ in 0..upload_s / 10 {
                self.sim.sleep(seconds(10)).await;
                self.run(0, &["SELECT 1"]).await;
            }
            _ = send.send(file.clone());
        };
        format!("{:?}", join(self.call(self.running()[0], import), upload).await.0)
    }
}

#[test]
fn a_copy_of_an_import_that_outlasts_the_key_of_another_erases_no_later_write() {
    for (other_at_s, upload_s, told) in
        [(0, 100, "Ok"), (0, 900, Failure::REPLY_DELETED), (200, 1100, Failure::REPLY_DELETED)]
    {
        play(1, config(), move |stage| async move {
            stage.run(0, &["CREATE TABLE t (x)"]).await;
            let file = stage.export(0).await.unwrap();
            let other = async {
                stage.sim.sleep(seconds(other_at_s)).await;
                stage.import(own(), "k", &file).await.unwrap();
                stage.run(0, &["CREATE TABLE since (x)"]).await;
                stage.export(0).await.unwrap()
            };
            let (slow, since) = join(stage.import_slowly("k", &file, upload_s), other).await;
            assert!(stage.export(0).await.unwrap() == since, "it applied again");
            assert!(slow.contains(told), "{slow}");
            assert_eq!(stage.import_slowly("new", &file, 900).await, "Ok(())");
        });
    }
}

/// The copy arrives just by its date, and its tenant is over its share when the owner is first asked.
#[test]
fn nor_does_one_that_arrives_late_and_whose_first_question_is_refused() {
    for (refused_s, told) in [(10, Failure::REPLY_DELETED), (200, "OutcomeUnknown")] {
        play(1, config(), move |stage| async move {
            stage.run(0, &["CREATE TABLE t (x)"]).await;
            let (via, file) = (stage.running()[0], stage.export(0).await.unwrap());
            stage.import(own(), "k", &file).await.unwrap();
            stage.run(0, &["CREATE TABLE since (x)"]).await;
            let since = stage.export(0).await.unwrap();
            let keep_awake = async |time_s| {
                for _ in 0..time_s / 5 {
                    let read = pipeline(0, r#"{"requests":[]}"#);
                    let read = stage.request(via, Request { tenant: name(1).into(), ..read });
                    join(read, stage.sim.sleep(seconds(5))).await.0.unwrap();
                }
            };
            keep_awake(490).await;
            let (send, sent) = futures::channel::oneshot::channel();
            let slow = Box::pin(stream::once(async { Ok::<Bytes, Failure>(sent.await.unwrap()) }));
            let import = async move |node: Node| {
                node.import(&own(), Caller::ANY_WRITER, Some("k"), slow).await
            };
            let upload = async {
                keep_awake(55).await;
                let holder = stage.node(via).unwrap().memory().holder(&own());
                let backlog = holder.charge(Use::Requests, holder.ledger_bytes() / 2);
                keep_awake(refused_s).await;
                drop(backlog);
                keep_awake(120).await;
                _ = send.send(file.clone());
            };
            let ending = format!("{:?}", join(stage.call(via, import), upload).await.0);
            assert!(stage.export(0).await.unwrap() == since, "it applied again");
            assert!(ending.contains(told), "{ending}");
        });
    }
}

/// The owner answers no question about the key in time, and by then it has been asked to swap.
#[test]
fn an_import_that_is_not_found_after_its_504_never_applies() {
    play(2, sliced(), async |stage| {
        stage.run(0, &["CREATE TABLE t AS SELECT randomblob(3000000)"]).await;
        let (via, file) = (stage.all_but(stage.owner(0))[0], stage.export(0).await.unwrap());
        stage.run(0, &["DROP TABLE t"]).await;
        let (send, sent) = futures::channel::oneshot::channel();
        let slow = Box::pin(stream::once(async { Ok::<Bytes, Failure>(sent.await.unwrap()) }));
        let import =
            async move |node: Node| node.import(&own(), Caller::ANY_WRITER, Some("k"), slow).await;
        let import_and_write = async {
            _ = stage.call(via, import).await;
            stage.run(0, &["CREATE TABLE since (x)"]).await;
        };
        let stall = async |prefix, time_s| {
            let _stalled = stage.bucket.inject(None, BucketFault::StallUnder(prefix));
            stage.sim.sleep(seconds(time_s)).await;
        };
        let hold_up_layers = async {
            stage.sim.sleep(seconds(57)).await;
            _ = send.send(file.clone());
            for _ in 0..4 {
                stall(layout::LAYERS, 9).await;
                stage.sim.sleep(3 * ROUND_TRIP).await;
            }
        };
        let hold_up_the_owner = async {
            stage.sim.sleep(seconds(59)).await;
            stall(layout::MARKERS, 52).await;
        };
        futures::join!(import_and_write, hold_up_layers, hold_up_the_owner);
        stage.sim.sleep(seconds(10)).await;
        stage.run(0, &["SELECT * FROM since"]).await;
    });
}

#[test]
fn a_slow_restore_is_told_the_stamp_when_the_marker_is_lost_too() {
    play(1, config(), async |stage| {
        let file = import_and_lose(&stage, layout::RECORDS).await;
        stage
            .bucket
            .keys(layout::MARKERS)
            .iter()
            .for_each(|key| stage.bucket.tamper(key, |_| Some(vec![1; 40])));
        let (send, sent) = futures::channel::oneshot::channel();
        let slow = Box::pin(stream::once(async { Ok::<Bytes, Failure>(sent.await.unwrap()) }));
        let import =
            async move |node: Node| node.import(&own(), Caller::ANY_WRITER, Some("k"), slow).await;
        let upload = async {
            stage.sim.sleep(seconds(200)).await;
            _ = send.send(file);
        };
        let told = join(stage.call(stage.running()[0], import), upload).await.0.unwrap_err();
        assert!(stamp_in(&told).is_some(), "{told:?}");
    });
}

#[test]
fn a_slow_import_is_told_the_stamp_once_keys_have_been_lost() {
    play(1, config(), async |stage| {
        let file = import_and_lose(&stage, layout::RECORDS).await;
        stage.import(own(), "restore", &file).await.unwrap();
        let told = stage.import_slowly("first", &file, 200).await;
        assert!(KeyStamp::named_in(&told).is_some(), "{told}");
    });
}

#[test]
fn the_note_of_a_slow_imports_key_lasts_as_long_as_its_record_would_have() {
    play(1, config(), async |stage| {
        stage.run(0, &["CREATE TABLE t (x)"]).await;
        let file = stage.export(0).await.unwrap();
        assert_eq!(stage.import_slowly("first", &file, 1200).await, "Ok(())");
        stage.sim.sleep(seconds(120)).await;
        stage.run(0, &["CREATE TABLE since (x)"]).await;
        replace_the_node(&stage, || stage.bucket.tamper(&keys::database(&name(0)), REMOVE)).await;
        _ = stage.import_once(own(), "first".into(), &file).await;
        assert!(stage.export(0).await.is_err(), "the repeat replaced the database");
    });
}

#[test]
fn a_marker_that_the_bucket_denies_for_a_while_lets_no_repeat_through() {
    play(1, config(), async |stage| {
        let file = import_and_lose(&stage, layout::LAYERS).await;
        expect_damage(&stage, layout::LAYERS).await;
        let lying = stage.bucket.inject(None, BucketFault::DeniesKeys(layout::MARKERS));
        let heal = async {
            stage.sim.sleep(seconds(10)).await;
            drop(lying);
        };
        _ = join(stage.import_once(own(), "first".into(), &file), heal).await;
        stage.sim.sleep(seconds(10)).await;
        assert!(stage.export(0).await.is_err(), "the repeat replaced the database");
    });
}

#[test]
fn a_database_whose_terms_record_is_lost_can_be_deleted_however_long_a_lease_is() {
    play(1, Config { lease: seconds(60), ..config() }, async |stage| {
        stage.write(0, ROW).await;
        let term = stage.bucket.keys(layout::TERMS).remove(0);
        replace_the_node(&stage, || stage.bucket.tamper(&term, REMOVE)).await;
        stage.delete(0).await.unwrap();
    });
}

/// The deletion has filled the ring's first round with seals, and the sealer reads them all.
#[test]
fn a_term_that_was_fenced_without_its_record_is_soon_sealed_once_that_is_put_back() {
    play(1, config(), async |stage| {
        stage.run(0, &["CREATE TABLE t (x)"]).await;
        stage.write(1, ROW).await;
        let key = stage.bucket.keys(layout::TERMS).remove(0);
        let intact = stage.bucket.bytes(&key);
        replace_the_node(&stage, || stage.bucket.tamper(&key, REMOVE)).await;
        stage.delete(0).await.unwrap();
        stage.bucket.restore(&key, intact);
        let served = async {
            while stage.request(stage.running()[0], pipeline(1, CHECK)).await.is_err() {
                stage.sim.sleep(seconds(1)).await;
            }
        };
        let ((), waited) = stage.timed(served).await;
        assert!(waited < seconds(20), "{waited:?}");
        stage.clients.read_back(&name(1)).await;
    });
}

#[test]
fn a_keyless_deletion_whose_first_call_went_to_a_frozen_owner_is_carried_out() {
    play(3, config(), async |stage| {
        stage.write(0, ROW).await;
        let (owner, via) = (stage.owner(0), stage.all_but(stage.owner(0))[0]);
        let _frozen = stage.host(owner).unwrap().freeze(None);
        stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
        let delete = async |node: Node| node.delete(&own(), Caller::ANY_WRITER, None).await;
        stage.call(via, delete).await.expect("the deletion is left in doubt");
    });
}
