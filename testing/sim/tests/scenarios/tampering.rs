//! Older copies that are put back, seals that have expired, and what can still be read after damage.

use std::time::Duration;

use futures::TryStreamExt;
use roost_format::bundle::{self, Label};
use roost_format::{Format, Point, Ring, Slot, Stored, TermRecord, TermState, TxId, keys};
use roost_layout as layout;
use roost_node::{Account, Caller, Config, Edit, Failure, Inspector, Node};
use roost_sim::Unanswered;
use roost_sim::world::{BucketFault, Cut, Machine};

use crate::damage::{REMOVE, expect_damage, replace_the_node};
use crate::stage::{Stage, config, name, pipeline, play, seconds, sleepy};

const CREATE: &str = "CREATE TABLE t (x)";
const INSERT: &str = "INSERT INTO t VALUES (1)";
/// Enough for a layer of its own.
const INSERT_MUCH: &str = "INSERT INTO t VALUES (randomblob(400000))";

impl Stage {
    /// `None` if the database is reported as damaged.
    async fn rows_unless_damaged(&self) -> Option<u64> {
        let count = r#"{"requests":[{"type":"execute","stmt":{"sql":"SELECT count(*) FROM t"}}]}"#;
        let reply = match self.request(self.running()[0], pipeline(0, count)).await {
            Err(Unanswered::Failed(Failure::Damaged(_))) => return None,
            reply => reply.unwrap(),
        };
        let reply: serde_json::Value = serde_json::from_slice(&reply).unwrap();
        let count = &reply["results"][0]["response"]["result"]["rows"][0][0]["value"];
        Some(count.as_str().map_or(0, |it| it.parse().unwrap()))
    }

    /// Adds two rows, and then puts back the record of the sleep before. Returns an export that has one.
    async fn set_the_record_back(&self) -> bytes::Bytes {
        let record = keys::database(&name(0));
        self.run(0, &[CREATE]).await;
        self.until_asleep(0).await;
        let older = self.bucket.bytes(&record);
        self.run(0, &[INSERT]).await;
        let file = self.export(0).await.unwrap();
        self.run(0, &[INSERT]).await;
        self.until_asleep(0).await;
        self.sim.sleep(seconds(1)).await;
        self.bucket.tamper(&record, |_| Some(older));
        file
    }

    /// Both commits are only in the log. Returns the first, which has one row.
    async fn lose_the_second_commit(&self) -> TxId {
        let account = || Account::own(&name(0));
        self.run(0, &[CREATE, INSERT]).await;
        let history = async move |node: Node| node.history(&account()).await;
        let sound = self.call(Machine(0), history).await.unwrap().newest.txid;
        self.sim.sleep(seconds(10)).await;
        let spared = self.bucket.keys(layout::PACKS);
        self.run(0, &[INSERT]).await;
        self.sim.sleep(seconds(10)).await;
        replace_the_node(self, || remove_all_but(self, layout::PACKS, &spared)).await;
        expect_damage(self, layout::PACKS).await;
        sound
    }
}

fn remove_all_but(stage: &Stage, prefix: &str, spared: &[String]) {
    let keys = stage.bucket.keys(prefix).into_iter().filter(|key| !spared.contains(key));
    keys.for_each(|key| stage.bucket.tamper(&key, REMOVE));
}

/// Its log is in its first round.
fn thaw_an_owner_whose_seals_have_expired(is_pause_hidden: bool) {
    play(1, config(), move |stage| async move {
        stage.run(0, &[CREATE]).await;
        let (owner, term) = (stage.owner(0), stage.audit.record(&name(0)).unwrap().owner.unwrap());
        let host = stage.host(owner).unwrap();
        let paused = (host.freeze(None), is_pause_hidden.then(|| host.stop_clock()));
        let successor = Machine(1);
        let _no_news = stage.network.split(&[owner], &[successor], Cut::Silent);
        stage.start(successor);
        stage.sim.sleep(seconds(100)).await;
        let record = TermRecord::decode(&stage.bucket.bytes(&keys::term(term))).unwrap();
        assert_eq!(record.state, TermState::Sealed);
        remove_all_but(&stage, &keys::log(term), &[]);

        let _slow_to_learn =
            stage.bucket.inject(Some(owner), BucketFault::StallUnder(layout::TERMS));
        drop(paused);
        let insert =
            format!(r#"{{"requests":[{{"type":"execute","stmt":{{"sql":"{INSERT}"}}}}]}}"#);
        let reply = stage.request(owner, pipeline(0, insert)).await;
        assert!(reply.is_err(), "a replaced owner acknowledges a write");
    });
}

#[test]
fn a_replaced_owner_acknowledges_nothing_though_its_seals_have_expired() {
    thaw_an_owner_whose_seals_have_expired(false);
}

#[test]
fn nor_if_its_clock_has_not_counted_the_pause() {
    thaw_an_owner_whose_seals_have_expired(true);
}

#[test]
fn an_older_copy_of_a_dead_terms_record_loses_no_commit_unnoticed() {
    for (age_s, is_drained) in [5, 30, 200].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        play(1, config(), move |stage| async move {
            stage.run(0, &[CREATE]).await;
            let term = stage.bucket.keys(layout::TERMS).remove(0);
            let (older, end) = (stage.bucket.bytes(&term), stage.sim.now() + seconds(age_s));
            let mut rows = 0;
            while stage.sim.now() < end {
                stage.run(0, &[INSERT]).await;
                rows += 1;
            }
            if is_drained {
                stage.drain(Machine(0)).await;
            }
            stage.crash(Machine(0));
            stage.sim.sleep(seconds(1)).await;
            stage.bucket.tamper(&term, |_| Some(older));
            stage.grow(1).await;
            let found = stage.rows_unless_damaged().await;
            assert!(found.is_none_or(|it| it == rows), "{age_s} {is_drained}: {found:?} of {rows}");
        });
    }
}

/// The seals then fill the window after that watermark, so that the log seems to end there.
fn set_a_sealed_terms_record_back_by_a_round(do_seals_name_their_slots: bool) {
    // A sleep would move the commits into the database's record.
    let config = Config { ring: Ring::of(100), sleep_after: seconds(600), ..config() };
    play(1, config, move |stage| async move {
        stage.run(0, &[CREATE]).await;
        let key = stage.bucket.keys(layout::TERMS).remove(0);
        let record = || TermRecord::decode(&stage.bucket.bytes(&key)).unwrap();
        stage.until(|| !record().packs.is_empty()).await;
        let older = record();
        let packs = Vec::from_iter(older.packs.iter().map(|pack| keys::pack(pack.id)));
        let packs = Vec::from_iter(packs.into_iter().map(|key| (stage.bucket.bytes(&key), key)));
        stage.run(0, &[INSERT]).await;

        let last = Slot(older.watermark.0 + older.ring.cells() - 1);
        let newest = Ok(Label::Segment(older.member.term, last));
        while Label::of(&stage.bucket.bytes(&older.key_of(last))) != newest {
            stage.sim.sleep(Duration::from_millis(10)).await;
        }
        stage.crash(Machine(0));
        stage.grow(1).await;
        stage.until(|| record().state == TermState::Sealed).await;
        assert_eq!(record().seals[0], last.next());
        stage.running().into_iter().for_each(|machine| stage.crash(machine));

        let txid = async |it: Inspector| it.state(&name(0)).await.map(|it| it.unwrap().record.txid);
        let latest = stage.inspect(Machine(9), 1000.0, txid).await.unwrap();
        for &slot in record().seals.iter().filter(|_| !do_seals_name_their_slots) {
            stage.bucket.tamper(&older.key_of(slot), |_| Some(bundle::seal().into()));
        }
        stage.bucket.tamper(&key, |_| Some(older.encode().into()));
        packs.into_iter().for_each(|(bytes, key)| stage.bucket.restore(&key, bytes));
        let found = stage.inspect(Machine(9), 1000.0, txid).await;
        assert!(found.is_err() || found == Ok(latest), "a command reads an older state");
        stage.grow(1).await;
        assert_ne!(stage.rows_unless_damaged().await, Some(0), "an acknowledged row is gone");
    });
}

#[test]
fn nor_does_one_whose_watermark_is_a_whole_round_before_the_first_seal() {
    set_a_sealed_terms_record_back_by_a_round(true);
}

/// A known issue: see journal/placeholders.md.
#[test]
#[should_panic(expected = "a command reads an older state")]
fn nor_if_an_earlier_release_wrote_the_seals() {
    set_a_sealed_terms_record_back_by_a_round(false);
}

/// As when a store's objects are encrypted anew. Cells that were put back from a round before would look the same.
#[test]
fn a_dead_log_whose_free_cells_have_new_dates_is_served() {
    play(1, config(), async |stage| {
        stage.run(0, &[CREATE, INSERT]).await;
        stage.crash(Machine(0));
        stage.sim.sleep(seconds(60)).await;
        let used = stage.bucket.used_cells(layout::LOG);
        let free = stage.bucket.keys(layout::LOG).into_iter().filter(|key| !used.contains(key));
        free.take(3).for_each(|key| stage.bucket.tamper(&key, Some));
        stage.grow(1).await;
        assert_eq!(stage.rows_unless_damaged().await, Some(1));
    });
}

#[test]
fn a_record_that_is_set_back_is_refused_until_its_database_is_replaced() {
    for (nodes, is_deleted) in [(1, false), (3, false), (3, true)] {
        play(nodes, sleepy(), move |stage| async move {
            let file = stage.set_the_record_back().await;
            for _ in 0..2 {
                expect_damage(&stage, &keys::database(&name(0))).await;
                stage.sim.sleep(seconds(100)).await;
            }
            if is_deleted {
                stage.delete(0).await.unwrap();
                stage.run(0, &[CREATE, INSERT]).await;
            } else {
                stage.import(Account::own(&name(0)), "repair", &file).await.unwrap();
            }
            assert_eq!(stage.rows_unless_damaged().await, Some(1));
        });
    }
}

#[test]
fn a_record_that_is_set_back_is_refused_by_a_node_that_never_had_it() {
    set_a_record_back_for_a_new_node(Format::V5);
}

/// A known issue: with no catalogue, no other object names the record's epoch.
#[test]
#[should_panic(expected = "an acknowledged row is gone")]
fn in_format_4_a_record_that_is_set_back_is_refused_by_a_node_that_never_had_it() {
    set_a_record_back_for_a_new_node(Format::V4);
}

fn set_a_record_back_for_a_new_node(format: Format) {
    play(1, Config { format, ..sleepy() }, async |stage| {
        stage.set_the_record_back().await;
        stage.crash(Machine(0));
        stage.grow(1).await;
        assert_ne!(stage.rows_unless_damaged().await, Some(0), "an acknowledged row is gone");
    });
}

/// A known issue: only the record has the key of those commits, and says where they are.
#[test]
#[should_panic(expected = "sound commits are out of reach")]
fn the_commits_in_a_log_can_be_saved_without_their_databases_record() {
    play(1, config(), async |stage| {
        stage.run(0, &[CREATE, INSERT]).await;
        stage.crash(Machine(0));
        stage.bucket.tamper(&keys::database(&name(0)), REMOVE);
        let is_read = async |it: Inspector| it.state_however_old(&name(0)).await.is_ok();
        assert!(stage.inspect(Machine(9), 1000.0, is_read).await, "sound commits are out of reach");
    });
}

#[test]
fn sound_earlier_states_are_exported_and_forked_while_the_latest_is_damaged() {
    for kind in [layout::LAYERS, layout::PACKS, layout::TERMS] {
        play(1, Config { format: Format::V4, ..config() }, move |stage| async move {
            let (from, to) = (|| Account::own(&name(0)), || Account::own(&name(1)));
            stage.run(0, &[&[CREATE][..], &[INSERT_MUCH; 8]].concat()).await;
            let sound = stage.export(0).await.unwrap();
            let history = async move |node: Node| node.history(&from()).await;
            let earlier = stage.call(Machine(0), history).await.unwrap().newest;
            let spared = stage.bucket.keys(layout::LAYERS);
            stage.run(0, &[INSERT_MUCH]).await;
            let latest = stage.call(Machine(0), history).await.unwrap().newest;
            if kind == layout::LAYERS {
                stage.export(0).await.unwrap();
            }
            stage.sim.sleep(seconds(10)).await;
            replace_the_node(&stage, || remove_all_but(&stage, kind, &spared)).await;
            expect_damage(&stage, kind).await;

            let export_at = |point| {
                stage.call(stage.running()[0], async move |node: Node| {
                    let chunks = node.export_at(&from(), Some(point)).await?.chunks;
                    Ok(chunks.try_collect::<Vec<_>>().await?.concat())
                })
            };
            assert!(export_at(Point::TxId(earlier.txid)).await.unwrap() == sound);
            for lost in [Point::TxId(latest.txid), Point::At(latest.at)] {
                let refusal = export_at(lost).await.err();
                assert!(matches!(refusal, Some(Unanswered::Failed(Failure::Damaged(_)))), "{lost}");
            }
            let fork = async move |node: Node| {
                let point = Some(Point::TxId(earlier.txid));
                node.fork_at((&from(), point), &to(), Caller::ANY_WRITER, None).await
            };
            stage.call(stage.running()[0], fork).await.unwrap();
            assert!(stage.export(1).await.unwrap() == sound);
        });
    }
}

#[test]
fn so_is_a_state_that_is_only_in_the_log_before_the_damage() {
    play(1, Config { format: Format::V4, ..config() }, async |stage| {
        let account = || Account::own(&name(0));
        let sound = stage.lose_the_second_commit().await;
        let export = async move |node: Node| {
            Ok(node.export_at(&account(), Some(Point::TxId(sound))).await?.txid)
        };
        assert_eq!(stage.call(stage.running()[0], export).await.unwrap(), sound);
    });
}

/// A known issue: see journal/bugs/damage_hides_earlier_states.md.
#[test]
#[should_panic(expected = "a sound state cannot be restored")]
fn a_sound_earlier_state_is_restored_while_the_latest_is_damaged() {
    play(1, Config { format: Format::V4, ..config() }, async |stage| {
        let sound = Point::TxId(stage.lose_the_second_commit().await);
        let restore = async move |node: Node| {
            node.restore(&Account::own(&name(0)), sound, Caller::ANY_WRITER, None).await
        };
        let restored = stage.call(stage.running()[0], restore).await;
        let is_refused = matches!(restored, Err(Unanswered::Failed(Failure::Damaged(_))));
        assert!(!is_refused, "a sound state cannot be restored");
        restored.unwrap();
        assert_eq!(stage.rows_unless_damaged().await, Some(1));
    });
}

/// The same issue.
#[test]
#[should_panic(expected = "the history is hidden")]
fn the_history_names_a_sound_state_while_the_latest_is_damaged() {
    play(1, Config { format: Format::V4, ..config() }, async |stage| {
        let sound = stage.lose_the_second_commit().await;
        let history = async |node: Node| node.history(&Account::own(&name(0))).await;
        let extent = stage.call(stage.running()[0], history).await;
        let is_refused = matches!(extent, Err(Unanswered::Failed(Failure::Damaged(_))));
        assert!(!is_refused, "the history is hidden");
        assert!(extent.unwrap().oldest.txid <= sound);
    });
}

/// A known issue: the bucket is just as it rightly was before the edit.
#[test]
#[should_panic(expected = "the suspension is undone")]
fn an_older_policy_undoes_no_edit_though_the_copies_of_the_rules_are_removed() {
    play(1, config(), async |stage| {
        let older = stage.bucket.bytes(keys::POLICY);
        stage.edit(Machine(0), Edit::Suspend(name(0).into())).await;
        stage.crash(Machine(0));
        stage.sim.sleep(seconds(5)).await;
        remove_all_but(&stage, layout::RULES, &[]);
        stage.bucket.restore(keys::POLICY, older);
        stage.grow(1).await;
        let in_force = stage.node(stage.running()[0]).unwrap().in_force();
        assert!(!in_force.rules.suspended.is_empty(), "the suspension is undone");
    });
}
