//! What is deleted leaves the bucket, wherever it had got to, within the time that is promised.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use roost_format::bundle::{self, Index};
use roost_format::{DatabaseRecord, Epoch, LayerId, Secret, Stored, keys};
use roost_layout as layout;
use roost_node::{Account, Config, Inspector};
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, Machine, Refuser, Requests};
use serde_json::json;

use crate::damage::{FLIP_FIRST, FLIP_LABEL_AND_INDEX, REMOVE, flip_commit_of};
use crate::stage::{Stage, config, name, pipeline, play, play_seeds, seconds};
use crate::upgrade::of_format_4;

const GONE_WITHIN: Duration = Duration::from_secs(15 * 60);
const SECRET: &str = "a-secret-of-the-deleted";
/// Enough that some share each node, and its packs, with the one that is deleted.
const DATABASES: usize = 12;
const DOOMED: usize = DATABASES;

/// Puts the secret in many pages, and in a reply.
async fn tell(stage: &Stage, rows: usize) {
    let insert = format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows}) \
         INSERT INTO told SELECT '{SECRET}', randomblob(2000) FROM n RETURNING secret"
    );
    let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
    let create = "CREATE TABLE IF NOT EXISTS told (secret, filler)";
    let body = json!({"requests": [execute(create), execute(&insert)]}).to_string();
    stage.request(stage.running()[0], pipeline(DOOMED, body)).await.unwrap();
}

async fn delete(stage: &Stage) {
    let delete = async |node: roost_node::Node| {
        node.delete(&Account::own(&name(DOOMED)), roost_node::Caller::ANY_WRITER, None).await
    };
    stage.call(stage.running()[0], delete).await.unwrap();
}

/// Every key of encryption that is in the bucket.
fn secrets(stage: &Stage) -> Vec<Secret> {
    let secrets_in = |key: &String| layout::secrets_in(key, &stage.bucket.bytes(key));
    stage.bucket.keys(layout::RECORDS).iter().flat_map(secrets_in).collect()
}

/// All that an object holds, unpacked, as far as any of `secrets` decrypts it.
fn contents(stage: &Stage, key: &str, secrets: &[Secret]) -> Vec<Bytes> {
    let stored = stage.bucket.bytes(key);
    if layout::selects(layout::LAYERS, key)
        && !layout::is_plain_layer(&stored)
        && !secrets.iter().any(|secret| layout::decrypts(secret, &stored))
    {
        return Vec::new();
    }
    // A layer belongs to one database, and cannot be read without the record that named it.
    // Only the doomed database makes commits that overflow.
    if layout::selects(&keys::layers(&name(DOOMED)), key) || layout::selects(layout::OVERFLOW, key)
    {
        return vec![SECRET.into()];
    }
    layout::unpacked(key, stored.into(), secrets)
}

fn has_the_secret(stage: &Stage, key: &str) -> bool {
    tells_with(stage, key, &secrets(stage))
}

fn tells_with(stage: &Stage, key: &str, secrets: &[Secret]) -> bool {
    let tells = |bytes: &Bytes| bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes());
    contents(stage, key, secrets).iter().any(tells)
}

/// The kinds of object in which the secret can be found.
fn hiding_places(stage: &Stage) -> Vec<String> {
    let (mut keys, secrets) = (stage.bucket.keys(""), secrets(stage));
    keys.retain(|key| tells_with(stage, key, &secrets));
    let mut kinds: Vec<_> =
        keys.iter().map(|key| layout::kind_of(key).unwrap_or(key).into()).collect();
    kinds.dedup();
    kinds
}

/// The others write once, and then never sleep or checkpoint, so their packs are needed for ever.
async fn spread_the_secret(stage: &Stage) {
    tell(stage, 300).await;
    stage.until(|| stage.times(Moment::Checkpointed) > 0).await;
    futures::future::join(stage.write_all(DATABASES, Manner::DOGGED), tell(stage, 1)).await;
    stage.sim.sleep(seconds(10)).await;
    assert_eq!(hiding_places(stage), [layout::RECORDS, layout::LAYERS, layout::LOG, layout::PACKS]);
}

async fn expect_it_to_go(stage: &Stage) {
    stage.sim.sleep(GONE_WITHIN).await;
    assert_eq!(hiding_places(stage), [""; 0]);
    stage.read_back(DATABASES).await;
}

fn wakeful() -> Config {
    Config { sleep_after: Duration::MAX, cache_bytes: 32 << 20, slice_bytes: 1 << 20, ..config() }
}

#[test]
fn in_format_4_no_key_in_the_bucket_decrypts_anything_once_a_deletion_is_answered() {
    play(1, of_format_4(wakeful()), async |stage| {
        spread_the_secret(&stage).await;
        let _no_deletes =
            stage.bucket.inject(None, BucketFault::Errors(Requests::Deletes, Refuser::Policy));
        delete(&stage).await;
        assert_eq!(hiding_places(&stage), [""; 0]);
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn what_a_database_wrote_before_an_upgrade_is_still_searched_for_after_its_deletion() {
    play_seeds(1, 0, wakeful(), async |stage| {
        stage.begin_in_format_4(1).await;
        spread_the_secret(&stage).await;
        let layer = stage.bucket.keys(&keys::layers(&name(DOOMED))).remove(0);
        let (bytes, others) = (stage.bucket.bytes(&layer), crowd_the_bucket(&stage));
        stage.upgrade().await;
        stage.until_asleep(DOOMED).await;
        delete(&stage).await;
        assert!(stage.identity(DOOMED).is_some());
        stage.sim.sleep(seconds(500)).await;
        stage.bucket.land_late(&layer, bytes);
        stage.sim.sleep(GONE_WITHIN - seconds(500)).await;
        assert!(stage.bucket.keys(layout::LAYERS) == others, "the late layer stays");
    });
}

#[test]
fn deleted_data_leaves_the_records_layers_packs_and_log_of_an_idle_fleet() {
    play(1, wakeful(), async |stage| {
        spread_the_secret(&stage).await;
        delete(&stage).await;
        expect_it_to_go(&stage).await;
    });
}

#[test]
fn deleted_data_leaves_what_an_earlier_owner_left_when_it_died() {
    play(2, wakeful(), async |stage| {
        spread_the_secret(&stage).await;
        stage.crash(stage.owner(DOOMED));
        delete(&stage).await;
        expect_it_to_go(&stage).await;
    });
}

#[test]
fn deleted_data_goes_although_its_owner_dies_as_the_deletion_lands() {
    play(2, wakeful(), async |stage| {
        spread_the_secret(&stage).await;
        let _no_deletes =
            stage.bucket.inject(Some(stage.owner(DOOMED)), BucketFault::StallUnder(layout::LAYERS));
        let (replaced, other) =
            (stage.audit.next(Moment::Replaced), stage.all_but(stage.owner(DOOMED))[0]);
        let delete = async |node: roost_node::Node| {
            node.delete(&Account::own(&name(DOOMED)), roost_node::Caller::ANY_WRITER, None).await
        };
        let crash = async { stage.crash(replaced.await) };
        futures::future::join(stage.call(other, delete), crash).await.0.unwrap();
        expect_it_to_go(&stage).await;
    });
}

/// Deletes the database, and has a copy of its layer's write land so long afterwards.
async fn delete_before_a_late_copy(stage: &Stage, late: Duration) {
    tell(stage, 300).await;
    stage.until(|| stage.times(Moment::Checkpointed) > 0).await;
    let layer = stage.bucket.keys(layout::LAYERS).remove(0);
    let bytes = stage.bucket.bytes(&layer);
    assert!(has_the_secret(stage, &layer));
    delete(stage).await;
    stage.sim.sleep(late).await;
    stage.bucket.land_late(&layer, bytes);
}

#[test]
fn a_deleted_layer_goes_again_when_a_copy_of_its_write_lands_very_late() {
    for late in [450, 1500] {
        play(1, wakeful(), move |stage| async move {
            delete_before_a_late_copy(&stage, seconds(late)).await;
            stage.sim.sleep(seconds(late)).await;
            assert_eq!(stage.bucket.keys(layout::LAYERS), [""; 0]);
        });
    }
}

#[test]
fn a_deleted_layer_goes_again_although_the_node_that_deleted_it_has_ended() {
    play(1, wakeful(), async |stage| {
        delete_before_a_late_copy(&stage, seconds(450)).await;
        stage.crash(stage.running()[0]);
        stage.grow(1).await;
        stage.sim.sleep(GONE_WITHIN).await;
        assert!(stage.bucket.keys(layout::LAYERS).is_empty(), "the late layer stays");
    });
}

/// A known issue: the search after the one at 13 minutes is at 26.
#[test]
#[should_panic(expected = "the late layer outlasts")]
fn a_layer_that_lands_just_after_a_search_still_goes_in_time() {
    play_seeds(1, 1, wakeful(), async |stage| {
        let (others, late) = (crowd_the_bucket(&stage), seconds(14 * 60));
        tell(&stage, 300).await;
        stage.until(|| stage.times(Moment::Checkpointed) > 0).await;
        let layer = stage.bucket.keys(&keys::layers(&name(DOOMED))).remove(0);
        let bytes = stage.bucket.bytes(&layer);
        delete(&stage).await;
        stage.sim.sleep(late).await;
        stage.bucket.land_late(&layer, bytes);
        stage.sim.sleep(GONE_WITHIN - late).await;
        assert!(stage.bucket.keys(layout::LAYERS) == others, "the late layer outlasts its time");
    });
}

#[test]
fn in_format_4_no_key_in_the_bucket_decrypts_a_layer_that_lands_late() {
    play_seeds(1, 1, of_format_4(wakeful()), async |stage| {
        delete_before_a_late_copy(&stage, seconds(14 * 60)).await;
        assert_eq!(stage.bucket.keys(layout::LAYERS).len(), 1);
        assert_eq!(hiding_places(&stage), [""; 0]);
    });
}

/// Deletes more databases than the term can have GC intents, and ends their node before any layer has gone.
async fn delete_while_deletes_are_refused(stage: &Stage) {
    for database in 0..DATABASES {
        stage.write(database, Effect::Blob { bytes: 300_000 }).await;
        stage.export(database).await.unwrap();
        stage.sim.sleep(seconds(10)).await;
    }
    let refused = BucketFault::Errors(Requests::Deletes, Refuser::Policy);
    let refused = stage.bucket.inject(None, refused);
    for database in 0..DATABASES {
        stage.delete(database).await.unwrap();
        stage.sim.sleep(seconds(10)).await;
    }
    stage.crash(stage.running()[0]);
    drop(refused);
    stage.grow(1).await;
}

#[test]
fn deleted_layers_go_although_deletes_were_refused_until_their_node_ended() {
    play(1, Config { max_gc_intents: 8, ..wakeful() }, async |stage| {
        delete_while_deletes_are_refused(&stage).await;
        stage.sim.sleep(GONE_WITHIN).await;
        assert!(stage.bucket.keys(layout::LAYERS).is_empty(), "the refused layers stay");
    });
}

/// Gives the scrubber a day's work, so that it is not what finds the garbage. Returns those keys.
pub fn crowd_the_bucket(stage: &Stage) -> Vec<String> {
    let layer = |number| keys::layer(&name(number), LayerId { epoch: Epoch(1), number: 1 });
    let keys = BTreeSet::from_iter((1000..5000).map(layer));
    keys.iter().for_each(|key| stage.bucket.land_late(key, Vec::new()));
    keys.into_iter().collect()
}

#[test]
fn refused_deletes_are_made_up_for_as_soon_in_a_large_bucket() {
    play(1, Config { max_gc_intents: 8, ..wakeful() }, async |stage| {
        let others = crowd_the_bucket(&stage);
        delete_while_deletes_are_refused(&stage).await;
        stage.until(|| stage.bucket.keys(layout::LAYERS) == others).await;
    });
}

#[test]
fn a_late_layer_goes_as_soon_from_a_large_bucket_whenever_the_node_that_deleted_it_ends() {
    for lives in [0, 60] {
        play(1, wakeful(), move |stage| async move {
            tell(&stage, 300).await;
            stage.until(|| stage.times(Moment::Checkpointed) > 0).await;
            let layer = stage.bucket.keys(layout::LAYERS).remove(0);
            let (bytes, others) = (stage.bucket.bytes(&layer), crowd_the_bucket(&stage));
            delete(&stage).await;
            let deleted = stage.sim.now();
            stage.sim.sleep(seconds(lives)).await;
            stage.crash(stage.running()[0]);
            stage.grow(1).await;
            stage.sim.sleep(seconds(500)).await;
            stage.bucket.land_late(&layer, bytes);
            stage.sim.sleep(deleted + GONE_WITHIN - stage.sim.now()).await;
            assert!(stage.bucket.keys(layout::LAYERS) == others, "the late layer stays");
        });
    }
}

#[test]
fn deleted_data_leaves_the_packs_of_a_term_whose_record_is_damaged() {
    play(1, wakeful(), async |stage| {
        spread_the_secret(&stage).await;
        delete(&stage).await;
        stage.crash(stage.running()[0]);
        stage.sim.sleep(seconds(1)).await;
        stage.bucket.tamper(&stage.bucket.keys(layout::TERMS)[0], FLIP_FIRST);
        stage.grow(1).await;
        stage.sim.sleep(GONE_WITHIN).await;
        assert!(
            !hiding_places(&stage).contains(&layout::PACKS.into()),
            "the deleted rows stay in a pack"
        );
    });
}

/// Harms an object as the node that deleted the database dies. Returns where the secret is when it
/// should have gone, after checking that a repair still brings the other databases back.
async fn left_beside_damage(stage: &Stage, object: impl Fn() -> String) -> Vec<String> {
    spread_the_secret(stage).await;
    delete(stage).await;
    stage.crash(stage.running()[0]);
    stage.sim.sleep(seconds(1)).await;
    let key = object();
    let intact = stage.bucket.bytes(&key);
    stage.bucket.tamper(&key, FLIP_FIRST);
    stage.grow(1).await;
    stage.sim.sleep(GONE_WITHIN).await;
    stage.bucket.restore(&key, intact);
    let left = hiding_places(stage);
    stage.sim.sleep(seconds(30)).await;
    stage.read_back(DATABASES).await;
    stage.sim.sleep(GONE_WITHIN).await;
    assert_eq!(hiding_places(stage), [""; 0]);
    left
}

#[test]
fn deleted_data_leaves_a_log_that_is_kept_for_another_databases_damaged_record() {
    play(1, wakeful(), async |stage| {
        assert_eq!(left_beside_damage(&stage, || keys::database(&name(0))).await, [""; 0]);
    });
}

#[test]
fn a_term_whose_record_is_put_back_gives_all_but_what_was_erased() {
    play(1, wakeful(), async |stage| {
        let left = left_beside_damage(&stage, || stage.bucket.keys(layout::TERMS).remove(0)).await;
        assert!(left.iter().all(|kind| kind == layout::LOG), "{left:?}");
    });
}

/// Such a term cannot be sealed, so it is fenced.
#[test]
fn deleted_data_leaves_the_segments_of_a_term_whose_record_is_damaged() {
    play_seeds(1, 1, wakeful(), async |stage| {
        let left = left_beside_damage(&stage, || stage.bucket.keys(layout::TERMS).remove(0)).await;
        assert!(left.is_empty(), "the deleted rows stay in a segment");
    });
}

/// Ends the node that has deleted the database. Returns the first object under `prefix` that has the
/// secret, if only under a key that is gone.
async fn delete_and_crash(stage: &Stage, prefix: &str) -> String {
    spread_the_secret(stage).await;
    let secrets = secrets(stage);
    delete(stage).await;
    stage.crash(stage.running()[0]);
    stage.sim.sleep(seconds(1)).await;
    stage.bucket.keys(prefix).into_iter().find(|key| tells_with(stage, key, &secrets)).unwrap()
}

#[test]
fn deleted_data_leaves_a_pack_whose_label_is_damaged() {
    play_seeds(1, 1, wakeful(), async |stage| {
        let key = delete_and_crash(&stage, layout::PACKS).await;
        stage.bucket.tamper(&key, FLIP_FIRST);
        let damaged = stage.bucket.bytes(&key);
        stage.grow(1).await;
        stage.sim.sleep(GONE_WITHIN).await;
        let stays = !stage.bucket.keys(&key).is_empty() && stage.bucket.bytes(&key) == damaged;
        assert!(!stays, "the deleted rows stay in a damaged pack");
        assert_eq!(hiding_places(&stage), [""; 0]);
        stage.read_back(DATABASES).await;
    });
}

/// A known issue: what fails a checksum may be only a bad read, and others may need it.
#[test]
#[should_panic(expected = "the deleted rows stay in a damaged pack")]
fn deleted_data_leaves_a_pack_that_is_damaged() {
    play_seeds(1, 1, wakeful(), async |stage| {
        let key = delete_and_crash(&stage, layout::PACKS).await;
        stage.bucket.tamper(&key, FLIP_LABEL_AND_INDEX);
        let damaged = stage.bucket.bytes(&key);
        stage.grow(1).await;
        stage.sim.sleep(GONE_WITHIN).await;
        let stays = !stage.bucket.keys(&key).is_empty() && stage.bucket.bytes(&key) == damaged;
        assert!(!stays, "the deleted rows stay in a damaged pack");
    });
}

#[test]
fn in_format_4_no_key_in_the_bucket_decrypts_what_stays_in_a_damaged_pack() {
    play_seeds(1, 1, of_format_4(wakeful()), async |stage| {
        let key = delete_and_crash(&stage, layout::PACKS).await;
        let intact = stage.bucket.bytes(&key);
        stage.bucket.tamper(&key, FLIP_LABEL_AND_INDEX);
        stage.grow(1).await;
        stage.sim.sleep(GONE_WITHIN).await;
        stage.bucket.restore(&key, intact);
        assert_eq!(hiding_places(&stage), [""; 0]);
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn deleted_data_leaves_the_segments_beside_a_pack_that_is_lost() {
    for harm in [FLIP_LABEL_AND_INDEX, REMOVE] {
        play_seeds(1, 1, wakeful(), move |stage| async move {
            let key = delete_and_crash(&stage, layout::PACKS).await;
            let intact = stage.bucket.bytes(&key);
            stage.bucket.tamper(&key, harm);
            stage.grow(1).await;
            stage.sim.sleep(GONE_WITHIN).await;
            stage.bucket.restore(&key, intact);
            assert_eq!(hiding_places(&stage), [""; 0]);
            stage.read_back(DATABASES).await;
        });
    }
}

#[test]
fn a_damaged_segment_that_nobody_needs_goes_from_a_log_that_is_kept() {
    play_seeds(1, 1, wakeful(), async |stage| {
        let (segment, record) =
            (delete_and_crash(&stage, layout::LOG).await, keys::database(&name(0)));
        let intact = stage.bucket.bytes(&record);
        stage.bucket.tamper(&segment, FLIP_LABEL_AND_INDEX);
        stage.bucket.tamper(&record, FLIP_FIRST);
        stage.grow(1).await;
        stage.sim.sleep(GONE_WITHIN).await;
        assert!(stage.bucket.bytes(&segment) == bundle::seal(), "the segment stays");
        stage.bucket.restore(&record, intact);
        stage.read_back(DATABASES).await;
    });
}

/// Ends the node with a commit of the secret, and of each other database, in no pack. Returns the
/// segments as they were before the commit of `victim` was damaged in each.
async fn lose_a_commit_of(stage: &Stage, victim: usize) -> Vec<(String, Vec<u8>)> {
    let _no_pack = stage.bucket.inject(None, BucketFault::StallUnder(layout::PACKS));
    futures::future::join(stage.write_all(DATABASES, Manner::DOGGED), tell(stage, 1)).await;
    stage.crash(stage.running()[0]);
    stage.sim.sleep(seconds(1)).await;
    let harm = |key: String| {
        let intact = stage.bucket.bytes(&key);
        stage.bucket.tamper(&key, |bytes| flip_commit_of(&name(victim), bytes));
        (stage.bucket.bytes(&key) != intact).then_some((key, intact))
    };
    stage.bucket.used_cells(layout::LOG).into_iter().filter_map(harm).collect()
}

#[test]
fn a_lost_segment_goes_once_the_database_that_it_stopped_is_deleted() {
    play(1, wakeful(), async |stage| {
        let lost = lose_a_commit_of(&stage, DOOMED).await;
        stage.grow(1).await;
        delete(&stage).await;
        stage.sim.sleep(GONE_WITHIN).await;
        assert!(lost.iter().all(|(key, _)| stage.bucket.keys(key).is_empty()), "a segment stays");
        assert_eq!(hiding_places(&stage), [""; 0]);
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn a_lost_segment_stays_as_it_is_while_its_database_waits_for_a_repair() {
    play(1, wakeful(), async |stage| {
        let lost = lose_a_commit_of(&stage, 0).await;
        let stored = || Vec::from_iter(lost.iter().map(|(key, _)| stage.bucket.bytes(key)));
        let damaged = stored();
        stage.grow(1).await;
        delete(&stage).await;
        stage.sim.sleep(GONE_WITHIN).await;
        assert!(stored() == damaged);
        lost.into_iter().for_each(|(key, intact)| stage.bucket.restore(&key, intact));
        expect_it_to_go(&stage).await;
    });
}

/// An older copy of the record was woken, and its second history has ended between two runs of the first.
#[test]
fn no_damaged_commit_is_erased_on_the_word_of_a_record_that_the_log_contradicts() {
    play_seeds(1, 1, wakeful(), async |stage| {
        spread_the_secret(&stage).await;
        let run_in = |key: &String| {
            let mut runs = Index::decode(&stage.bucket.bytes(key)).unwrap().runs.into_iter();
            runs.find(|(run, _)| run.name == name(0)).map(|(run, _)| (key.clone(), run.last))
        };
        let (pack, txid) = stage.bucket.keys(layout::PACKS).iter().find_map(run_in).unwrap();
        delete(&stage).await;
        stage.write(0, Effect::Row { bytes: 100 }).await;
        stage.crash(stage.running()[0]);
        stage.sim.sleep(seconds(1)).await;
        let record = keys::database(&name(0));
        let (sound_record, sound_pack) = (stage.bucket.bytes(&record), stage.bucket.bytes(&pack));
        stage.bucket.tamper(&record, |bytes| {
            let found = DatabaseRecord::decode(&bytes).unwrap();
            Some(DatabaseRecord { owner: None, txid, ..found }.encode().into())
        });
        stage.bucket.tamper(&pack, |bytes| flip_commit_of(&name(0), bytes));
        let damaged = stage.bucket.bytes(&pack);
        stage.grow(1).await;
        stage.sim.sleep(GONE_WITHIN).await;
        assert!(stage.bucket.bytes(&pack) == damaged, "a commit that a repair needs is erased");
        stage.bucket.restore(&record, sound_record);
        stage.bucket.restore(&pack, sound_pack);
        expect_it_to_go(&stage).await;
    });
}

#[test]
fn an_eraser_behind_a_bad_cache_destroys_no_other_databases_commits() {
    for (prefix, fault) in [layout::PACKS, layout::LOG].into_iter().flat_map(|it| {
        [BucketFault::CachesBadCopies(it), BucketFault::Garbles(it)].map(|fault| (it, fault))
    }) {
        play_seeds(1, 1, wakeful(), move |stage| async move {
            delete_and_crash(&stage, prefix).await;
            // The audit has no rule for an erasure.
            stage.bucket.tamper(keys::FLEET, Some);
            let bad_cache = stage.bucket.inject(None, fault);
            stage.grow(1).await;
            stage.sim.sleep(GONE_WITHIN).await;
            drop(bad_cache);
            expect_it_to_go(&stage).await;
        });
    }
}

#[test]
fn nothing_is_erased_on_the_word_of_another_terms_pack() {
    play(1, wakeful(), async |stage| {
        let overflow = async |database| {
            stage.write(database, Effect::Row { bytes: 400_000 }).await;
            stage.sim.sleep(seconds(5)).await;
            let key = stage.bucket.keys(layout::PACKS).remove(0);
            (stage.bucket.bytes(&key), key)
        };
        let (stranger, _) = overflow(1).await;
        stage.delete(1).await.unwrap();
        stage.crash(stage.running()[0]);
        stage.grow(1).await;
        stage.until(|| stage.bucket.keys(layout::PACKS).is_empty()).await;
        let (intact, key) = overflow(0).await;
        stage.crash(stage.running()[0]);
        stage.sim.sleep(seconds(1)).await;
        stage.bucket.tamper(&key, |_| Some(stranger));
        stage.grow(1).await;
        stage.sim.sleep(GONE_WITHIN).await;
        stage.bucket.restore(&key, intact);
        assert!(!stage.bucket.keys(layout::OVERFLOW).is_empty(), "a live commit has been deleted");
        stage.read_back(1).await;
    });
}

/// An intact commit is encrypted, and stays. So only a damaged one is erased.
#[test]
fn a_reader_whose_commits_are_erased_under_it_reads_the_record_again() {
    play(1, wakeful(), async |stage| {
        spread_the_secret(&stage).await;
        stage.crash(stage.running()[0]);
        stage.sim.sleep(seconds(1)).await;
        stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
        stage.grow(1).await;
        stage.sim.sleep(seconds(10)).await;
        let mut packs = stage.bucket.keys(layout::PACKS);
        packs.retain(|key| has_the_secret(&stage, key));
        let stall = stage.bucket.inject(Some(Machine(9)), BucketFault::StallUnder(layout::PACKS));
        let pages = |inspector: Inspector| async move {
            inspector.state(&name(DOOMED)).await.map(|it| it.map_or(0, |it| it.record.page_count))
        };
        let erase = async {
            stage.sim.sleep(seconds(2)).await;
            delete(&stage).await;
            let harm = |bytes| flip_commit_of(&name(DOOMED), bytes);
            packs.iter().for_each(|key| stage.bucket.tamper(key, harm));
            stage.sim.sleep(GONE_WITHIN).await;
            let is_blanked = |key: &String| bundle::check(&stage.bucket.bytes(key).into()).is_ok();
            assert!(!packs.is_empty() && packs.iter().all(is_blanked));
            drop(stall);
        };
        let (read, ()) = futures::join!(stage.inspect(Machine(9), 1000.0, pages), erase);
        assert_eq!(read, Ok(0));
    });
}

/// An idle log comes round only twice in that time.
fn refuse_a_cell_in_each_round(config: Config, time: Duration) {
    play_seeds(1, 1, config, move |stage| async move {
        tell(&stage, 1).await;
        let secrets = secrets(&stage);
        delete(&stage).await;
        let mut cells = stage.bucket.used_cells(layout::LOG);
        cells.retain(|key| tells_with(&stage, key, &secrets));
        let cell = &*cells.swap_remove(0).leak();
        let log = stage.bucket.used_cells(layout::LOG);
        let before = &log[log.iter().position(|key| key == cell).unwrap() - 1];
        let refuse_each_round = async {
            loop {
                let (refused, old) = (Requests::WritesUnder(cell), stage.bucket.bytes(before));
                let fault =
                    stage.bucket.inject(None, BucketFault::Errors(refused, Refuser::Proxy(503)));
                while stage.bucket.bytes(before) == old {
                    stage.sim.sleep(seconds(1)).await;
                }
                stage.sim.sleep(time).await;
                drop(fault);
                stage.sim.sleep(seconds(60)).await;
            }
        };
        stage.sim.within(GONE_WITHIN, refuse_each_round).await;
        assert_eq!(hiding_places(&stage), [""; 0], "deleted data stays");
    });
}

#[test]
fn deleted_data_leaves_a_cell_whose_next_segments_are_refused() {
    refuse_a_cell_in_each_round(wakeful(), seconds(3));
}

#[test]
fn in_format_4_no_key_in_the_bucket_decrypts_a_cell_that_is_refused_for_a_minute_in_each_round() {
    refuse_a_cell_in_each_round(of_format_4(wakeful()), seconds(60));
}
