//! What one node read at one moment is no verdict on the bucket.

use futures::future::{join, join_all};
use roost_format::bundle::Label;
use roost_format::{Ring, Slot, Stored, TermId, TermRecord, TermState, keys};
use roost_layout as layout;
use roost_node::{Account, Caller, Config, Failure, Inspector, Node};
use roost_protocol::log::{READ_LEASE_OUTLASTED, RING};
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::BucketFault::{
    CachesBadCopies, CachesBadCopiesByUrl, CannotCopy, CopiesAnyVersion, CutsObjects, Garbles,
    Hang, LateWrites, RepeatsCopies, StallUnder,
};
use roost_sim::world::{Cut, Machine, Requests};

use crate::damage::{FLIP_FIRST, REMOVE, replace_the_node};
use crate::stage::{ROUND_TRIP, ROW, Stage, config, name, pipeline, play, seconds, sleepy};

const DATABASES: usize = 6;
const GARBLED: Machine = Machine(0);

fn term_of_the_first(stage: &Stage) -> TermId {
    stage.audit.record(&name(0)).unwrap().owner.unwrap()
}

fn record_of(stage: &Stage, term: TermId) -> TermRecord {
    TermRecord::decode(&stage.bucket.bytes(&keys::term(term))).unwrap()
}

async fn expect_a_whole_sweep(stage: &Stage, term: TermId) {
    let is_swept = |record: TermRecord| record.losses.is_empty() && record.packs.is_empty();
    stage.until(|| is_swept(record_of(stage, term))).await;
    stage.read_back(DATABASES).await;
}

#[test]
fn losses_that_a_seal_recorded_while_every_route_garbled_the_log_are_taken_back() {
    for has_successors in [true, false] {
        play(2, config(), move |stage| async move {
            stage.write_all(DATABASES, Manner::DOGGED).await;
            let (owner, term) = (stage.owner(0), term_of_the_first(&stage));
            let _nothing_is_packed = stage.bucket.inject(Some(owner), StallUnder(layout::PACKS));
            stage.keep_writing(DATABASES, seconds(2), Manner::DOGGED).await;
            let garbling = stage.bucket.inject(None, CachesBadCopies(layout::LOG));
            let sealed = stage.audit.next(Moment::SealFinished);
            stage.crash(owner);
            sealed.await;
            assert!(!record_of(&stage, term).losses.is_empty());
            drop(garbling);
            if has_successors {
                assert!(stage.write_all(DATABASES, Manner::DOGGED).await < seconds(8));
            }
            expect_a_whole_sweep(&stage, term).await;
        });
    }
}

#[test]
fn a_command_does_not_confirm_a_loss_that_only_a_sealer_saw() {
    play(2, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let owner = stage.owner(0);
        let _nothing_is_packed = stage.bucket.inject(Some(owner), StallUnder(layout::PACKS));
        stage.keep_writing(DATABASES, seconds(2), Manner::DOGGED).await;
        let garbling = stage.bucket.inject(None, CachesBadCopies(layout::LOG));
        let sealed = stage.audit.next(Moment::SealFinished);
        stage.crash(owner);
        sealed.await;
        stage.running().into_iter().for_each(|machine| stage.crash(machine));
        drop(garbling);
        let read = |it: roost_node::Inspector| async move { it.state(&name(0)).await.err() };
        let told = format!("{:?}", stage.inspect(Machine(9), 1000.0, read).await);
        assert!(told.contains("Unread") || told.contains("may be sound"), "{told}");
    });
}

/// The ring has come round, so its free slots hold segments, which the sealer cannot read.
#[test]
fn a_deposed_owner_commits_nothing_in_a_slot_that_its_sealer_could_not_read() {
    play(2, Config { ring: Ring::of(40), ..config() }, async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        stage.sim.sleep(seconds(50)).await;
        let (owner, term) = (stage.owner(0), term_of_the_first(&stage));
        let cut = stage.network.split(&[owner], &stage.all_but(owner), Cut::Silent);
        let [held, unaware] = [layout::LOG, layout::TERMS]
            .map(|prefix| stage.bucket.inject(Some(owner), StallUnder(prefix)));
        let garbling = stage.bucket.inject(None, CachesBadCopies(layout::LOG));
        let sealed = stage.audit.next(Moment::SealFinished);
        let land_after_the_seal = async {
            sealed.await;
            drop((garbling, held));
        };
        let first = name(0);
        let write = stage.clients.write(&first, ROW, Manner::once_via(owner));
        let (acknowledged, ()) = join(write, land_after_the_seal).await;
        assert!(acknowledged.is_none());
        drop((cut, unaware));
        stage.read_back(DATABASES).await;
        expect_a_whole_sweep(&stage, term).await;
    });
}

/// What happens to the bucket besides the bad copies.
#[derive(Clone, Copy, PartialEq)]
enum Harm {
    Nothing,
    DatabasesRecord,
    TermsRecord,
    /// So many of the ring's first cells are removed with it, so that the log seems to be empty.
    TermsRecordAndCells(usize),
    /// All that the ring's second round has written is removed with it, and the rest can be read.
    TermsRecordAndLastRound,
    /// The cells get what they held a round before, so the owner finds versions that it did not announce.
    OlderSegments,
}

/// The ring has come round, and the owner is sealed while it is frozen and no node can read its log.
/// Then another node is asked to delete its database, and it thaws and is sent a write.
async fn delete_behind_a_frozen_owner(stage: Stage, cut: Cut, harm: Harm) {
    stage.run(0, &["CREATE TABLE t (x)"]).await;
    stage.sim.sleep(seconds(50)).await;
    let (owner, term) = (stage.owner(0), term_of_the_first(&stage));
    if harm == Harm::OlderSegments {
        let cells = stage.bucket.used_cells(&keys::log(term));
        let older = Vec::from_iter(cells.iter().map(|key| stage.bucket.bytes(key)));
        stage.sim.sleep(seconds(50)).await;
        cells.iter().zip(older).for_each(|(key, it)| stage.bucket.tamper(key, |_| Some(it)));
    }
    let _cut = stage.network.split(&[owner], &stage.all_but(owner), cut);
    let _unaware = stage.bucket.inject(Some(owner), StallUnder(layout::TERMS));
    let frozen = stage.host(owner).unwrap().freeze(None);
    let garbling = (harm != Harm::TermsRecordAndLastRound)
        .then(|| stage.bucket.inject(None, CachesBadCopies(layout::LOG)));
    let is_record_lost = matches!(
        harm,
        Harm::TermsRecord | Harm::TermsRecordAndCells(_) | Harm::TermsRecordAndLastRound
    );
    if is_record_lost {
        stage.bucket.tamper(&keys::term(term), REMOVE);
    }
    if harm == Harm::TermsRecordAndLastRound {
        let cells = stage.bucket.used_cells(&keys::log(term));
        let is_new = |key: &&String| matches!(Label::of(&stage.bucket.bytes(key)), Ok(Label::Segment(_, slot)) if slot.0 >= 2 * cells.len() as u64);
        let last_round = Vec::from_iter(cells.iter().filter(is_new));
        assert!((1..cells.len()).contains(&last_round.len()), "{}", last_round.len());
        last_round.into_iter().for_each(|key| stage.bucket.tamper(key, REMOVE));
    }
    if let Harm::TermsRecordAndCells(count) = harm {
        let cells = stage.bucket.keys(&keys::log(term));
        cells.iter().take(count).for_each(|key| stage.bucket.tamper(key, REMOVE));
    }
    stage.sim.sleep(seconds(30)).await;
    if harm == Harm::DatabasesRecord {
        stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
    }
    // This ends the audit, which allows for no replacement of a damaged database.
    stage.bucket.tamper(keys::FLEET, Some);
    let deleted = delete_through(&stage, stage.all_but(owner)[0]).await;
    drop((garbling, frozen));
    let insert = r#"{"requests":[{"type":"execute","stmt":{"sql":"INSERT INTO t VALUES (1)"}}]}"#;
    let reply = stage.request(owner, pipeline(0, insert)).await;
    let has_written = reply.is_ok_and(|reply| !String::from_utf8_lossy(&reply).contains("error"));
    assert!(!(deleted.is_ok() && has_written), "a write to a deleted database was acknowledged");
    deleted.unwrap();
}

async fn delete_through(stage: &Stage, via: Machine) -> Result<(), Unanswered> {
    let delete =
        async |node: Node| node.delete(&Account::own(&name(0)), Caller::ANY_WRITER, None).await;
    stage.call(via, delete).await
}

fn small_ring() -> Config {
    Config { ring: Ring::of(40), sleep_after: seconds(600), ..config() }
}

#[test]
fn an_owner_whose_log_nobody_can_read_acknowledges_nothing_once_its_database_is_deleted() {
    for harm in [Harm::Nothing, Harm::DatabasesRecord] {
        play(2, small_ring(), move |stage| delete_behind_a_frozen_owner(stage, Cut::Silent, harm));
    }
}

#[test]
fn nor_does_one_that_is_behind_a_firewall_that_refuses_connections() {
    play(2, small_ring(), |stage| delete_behind_a_frozen_owner(stage, Cut::Refused, Harm::Nothing));
}

#[test]
fn nor_does_one_whose_term_has_lost_its_record() {
    let harm = Harm::TermsRecord;
    play(2, small_ring(), move |stage| delete_behind_a_frozen_owner(stage, Cut::Silent, harm));
}

#[test]
fn nor_does_one_whose_log_has_lost_its_start_too() {
    // Its next slot lies past the first window, and only the smaller ring has come round.
    for (cells, removed) in [(512, 512), (512, 32), (72, 32)] {
        let (ring, harm) = (Ring::of(cells), Harm::TermsRecordAndCells(removed));
        play(2, Config { ring, ..small_ring() }, move |stage| async move {
            stage.sim.sleep(seconds(if cells == 72 { 45 } else { 0 })).await;
            delete_behind_a_frozen_owner(stage, Cut::Silent, harm).await;
        });
    }
}

/// The owner is about to replace an old segment, and nothing says which.
#[test]
fn nor_does_one_whose_log_has_lost_its_end_too() {
    play(2, Config { ring: Ring::of(100), ..small_ring() }, async |stage| {
        stage.sim.sleep(seconds(70)).await;
        delete_behind_a_frozen_owner(stage, Cut::Silent, Harm::TermsRecordAndLastRound).await;
    });
}

#[test]
fn nor_does_one_whose_cells_are_not_as_it_announced() {
    let harm = Harm::OlderSegments;
    play(2, small_ring(), move |stage| delete_behind_a_frozen_owner(stage, Cut::Refused, harm));
}

#[test]
fn a_database_whose_log_is_all_noise_is_deleted_whether_or_not_its_owner_answers() {
    for (is_silent, is_record_lost) in [(false, false), (true, false), (true, true)] {
        play(2, small_ring(), move |stage| async move {
            stage.run(0, &["CREATE TABLE t (x)"]).await;
            stage.sim.sleep(seconds(50)).await;
            let (owner, term) = (stage.owner(0), term_of_the_first(&stage));
            let other = stage.all_but(owner)[0];
            let _cut = is_silent.then(|| stage.network.split(&[owner], &[other], Cut::Silent));
            let cells = stage.bucket.used_cells(&keys::log(term));
            stage.crash(owner);
            cells.iter().for_each(|key| stage.bucket.tamper(key, |_| Some(b"noise".into())));
            if is_record_lost {
                stage.bucket.tamper(&keys::term(term), REMOVE);
            }
            stage.sim.sleep(seconds(30)).await;
            if is_record_lost {
                let _no_copies = stage.bucket.inject(None, CannotCopy);
                let refusal = format!("{:?}", delete_through(&stage, other).await);
                assert!(refusal.contains(&keys::log(term)), "{refusal}");
                cells.iter().for_each(|key| stage.bucket.tamper(key, REMOVE));
            }
            delete_through(&stage, other).await.unwrap();
        });
    }
}

#[test]
fn a_database_whose_term_has_lost_both_its_record_and_its_log_is_deleted() {
    play(1, small_ring(), async |stage| {
        stage.run(0, &["CREATE TABLE t (x)"]).await;
        stage.sim.sleep(seconds(50)).await;
        let term = term_of_the_first(&stage);
        let objects = [stage.bucket.used_cells(&keys::log(term)), vec![keys::term(term)]].concat();
        let harm =
            || objects.iter().for_each(|it| stage.bucket.tamper(it, |_| Some(b"noise".into())));
        replace_the_node(&stage, harm).await;
        stage.delete(0).await.expect("the damaged database cannot be deleted");
    });
}

/// The second database's last commits are in segments alone. The term's record is removed, and the
/// first database is deleted `meanwhile`. Then the record is put back.
async fn fence_and_put_back(stage: &Stage, meanwhile: impl AsyncFnOnce(TermId)) {
    stage.write_all(3, Manner::DOGGED).await;
    stage.until(|| stage.times(Moment::CellReused) > 8).await;
    let term = term_of_the_first(stage);
    let no_pack = stage.bucket.inject(None, StallUnder(layout::PACKS));
    stage.write_all(3, Manner::DOGGED).await;
    let mut intact = Vec::new();
    let remove = || {
        intact = stage.bucket.bytes(&keys::term(term));
        stage.bucket.tamper(&keys::term(term), REMOVE);
        drop(no_pack);
    };
    replace_the_node(stage, remove).await;
    meanwhile(term).await;
    stage.bucket.restore(&keys::term(term), intact);
    stage.sim.sleep(seconds(30)).await;
}

fn roomy_ring() -> Config {
    Config { ring: Ring::of(64), ..small_ring() }
}

/// The second deletion cannot read the first one's seals either.
#[test]
fn a_fence_behind_a_bad_cache_destroys_no_other_databases_commits() {
    for is_sealed_behind_it in [false, true] {
        play(1, roomy_ring(), move |stage| async move {
            let mut garbling = None;
            let delete = async |_| {
                garbling = Some(stage.bucket.inject(None, CachesBadCopies(layout::LOG)));
                stage.delete(0).await.unwrap();
                stage.delete(2).await.unwrap();
                garbling.take_if(|_| !is_sealed_behind_it);
            };
            fence_and_put_back(&stage, delete).await;
            drop(garbling);
            stage.sim.sleep(seconds(10)).await;
            stage.clients.read_back(&name(1)).await;
        });
    }
}

#[test]
fn nor_does_one_whose_copies_are_made_again_after_its_seals() {
    for ignores_versions in [false, true] {
        play(1, roomy_ring(), move |stage| async move {
            let _store = ignores_versions.then(|| stage.bucket.inject(None, CopiesAnyVersion));
            let delete = async |_| {
                let faults = [CachesBadCopies(layout::LOG), RepeatsCopies]
                    .map(|it| stage.bucket.inject(None, it));
                assert_eq!(stage.delete(0).await.is_err(), ignores_versions);
                drop(faults);
                stage.sim.sleep(seconds(2)).await;
            };
            fence_and_put_back(&stage, delete).await;
            let back = stage.sim.within(seconds(60), stage.clients.read_back(&name(1))).await;
            assert!(back.is_some(), "the other database does not come back");
        });
    }
}

/// An earlier build's copies had no condition, so a proxy could do this.
#[test]
fn a_seal_in_place_of_what_it_set_aside_is_a_loss_until_that_is_put_back() {
    play(1, roomy_ring(), async |stage| {
        let (mut intact, mut log) = (Vec::new(), String::new());
        let delete = async |term| {
            let _garbling = stage.bucket.inject(None, CachesBadCopies(layout::LOG));
            stage.delete(0).await.unwrap();
            let copies = stage.bucket.keys(&keys::packs(term));
            for source in stage.bucket.used_cells(&keys::log(term)) {
                for copy in copies.iter().filter(|key| layout::is_set_aside_from(key, &source)) {
                    intact.push((copy.clone(), stage.bucket.bytes(copy)));
                    stage.bucket.restore(copy, stage.bucket.bytes(&source));
                }
            }
            log = keys::log(term);
        };
        fence_and_put_back(&stage, delete).await;
        match stage.request(stage.running()[0], pipeline(1, r#"{"requests":[]}"#)).await {
            Err(Unanswered::Failed(Failure::Damaged(why))) => {
                assert!(why.contains(&log) && !why.contains("version"), "{why}");
            }
            other => panic!("{other:?}"),
        }
        intact.into_iter().for_each(|(key, bytes)| stage.bucket.restore(&key, bytes));
        stage.sim.sleep(seconds(10)).await;
        stage.clients.read_back(&name(1)).await;
    });
}

/// The sealer's losses bear the versions of the first fence's seals, which the second sets aside.
#[test]
fn losses_that_were_recorded_between_two_fences_are_taken_back() {
    play(1, roomy_ring(), async |stage| {
        let (mut garbling, mut key) = (None, String::new());
        let delete = async |term| {
            garbling = Some(stage.bucket.inject(None, CachesBadCopies(layout::LOG)));
            key = keys::term(term);
            stage.delete(0).await.unwrap();
        };
        fence_and_put_back(&stage, delete).await;
        let sealed = stage.bucket.bytes(&key);
        stage.bucket.tamper(&key, REMOVE);
        stage.delete(2).await.unwrap();
        stage.bucket.restore(&key, sealed);
        drop(garbling);
        stage.sim.sleep(seconds(10)).await;
        stage.clients.read_back(&name(1)).await;
    });
}

fn set_aside(stage: &Stage) -> usize {
    stage.bucket.keys(layout::PACKS).iter().filter(|key| keys::is_set_aside(key)).count()
}

/// The node has the share of one among eighty.
#[test]
fn a_fence_on_a_small_budget_ends_and_holds_up_no_other_tenant() {
    let config = Config { bucket_writes_per_s: 44.0, sleep_after: seconds(900), ..config() };
    play(1, config, async |stage| {
        stage.write(0, ROW).await;
        stage.sim.sleep(seconds(450)).await;
        let term = keys::term(term_of_the_first(&stage));
        replace_the_node(&stage, || stage.bucket.tamper(&term, REMOVE)).await;
        let delete = async { while stage.delete(0).await.is_err() {} };
        let create = async {
            for database in 1..5 {
                stage.sim.sleep(seconds(2)).await;
                let ((), took) = stage.timed(stage.write(database, ROW)).await;
                assert!(took < seconds(2), "{took:?}");
            }
        };
        let (_, took) = stage.timed(join(delete, create)).await;
        assert!(took < seconds(120), "{took:?}");
        let writes = set_aside(&stage) + 512;
        assert!(writes as f64 / took.as_secs_f64() < 44.0, "{writes} writes in {took:?}");
    });
}

/// The keys of a log's cells, by the slots that they hold.
fn cells_in_order(stage: &Stage, term: TermId) -> Vec<String> {
    let mut cells = stage.bucket.used_cells(&keys::log(term));
    cells.sort_by_key(|key| match Label::of(&stage.bucket.bytes(key)) {
        Ok(Label::Segment(_, slot)) => slot,
        other => panic!("{other:?}"),
    });
    cells
}

#[test]
fn a_fence_does_not_hide_that_the_last_segments_were_removed() {
    play(1, roomy_ring(), async |stage| {
        let harm_and_delete = async |term| {
            cells_in_order(&stage, term)[54..]
                .iter()
                .for_each(|it| stage.bucket.tamper(it, REMOVE));
            stage.delete(0).await.unwrap();
        };
        fence_and_put_back(&stage, harm_and_delete).await;
        let exported = stage.export(1).await;
        assert!(matches!(exported, Err(Unanswered::Failed(Failure::Damaged(_)))), "it is older");
    });
}

fn expect_no_alarm(stage: &Stage) {
    for machine in stage.running() {
        assert_eq!(stage.metric(machine, "roost_damage_total"), 0.0);
    }
}

/// These clients take `DAMAGED` for a broken promise.
#[test]
fn a_node_whose_reads_are_garbled_hands_over_once_and_reports_no_damage() {
    for fault in [
        Garbles(""),
        Garbles(layout::RECORDS),
        Garbles(layout::LAYERS),
        CutsObjects(""),
        CachesBadCopies(layout::RECORDS),
    ] {
        play(3, sleepy(), move |stage| async move {
            let databases = || 0..2 * DATABASES;
            join_all(databases().map(|it| stage.write(it, Effect::Blob { bytes: 300_000 }))).await;
            join_all(databases().map(|it| stage.until_asleep(it))).await;
            let in_force = stage.bucket.inject(Some(GARBLED), fault);
            let via_a_peer = Manner { via: Some(Machine(1)), ..Manner::DOGGED };
            for _ in 0..10 {
                assert!(stage.write_all(2 * DATABASES, via_a_peer).await < seconds(15));
                stage.sim.sleep(seconds(5)).await;
            }
            assert_eq!(stage.times(Moment::SealBegun), 1, "{fault:?}");
            assert!(!stage.node(GARBLED).unwrap().is_ready());
            drop(in_force);
            assert!(stage.sim.eventually(seconds(20), || stage.has_settled()).await);
            stage.read_back(2 * DATABASES).await;
            expect_no_alarm(&stage);
        });
    }
}

#[test]
fn bad_copies_in_a_cache_that_goes_by_the_url_are_bypassed() {
    for (nodes, prefix) in
        [(1, layout::RECORDS), (2, layout::RECORDS), (1, layout::LAYERS), (2, layout::LAYERS)]
    {
        play(nodes, sleepy(), move |stage| async move {
            stage.write(0, Effect::Blob { bytes: 500_000 }).await;
            stage.until_asleep(0).await;
            for machine in (0..nodes).map(Machine) {
                stage.crash(machine);
                stage.start(machine);
            }
            stage.until(|| stage.has_settled()).await;
            let _garbling = stage.bucket.inject(None, CachesBadCopiesByUrl(prefix));
            assert!(stage.export(0).await.is_ok(), "{prefix}");
            stage.write(0, ROW).await;
            expect_no_alarm(&stage);
        });
    }
}

/// A known issue: every reply to every node is what it would be if the object were damaged.
#[test]
#[should_panic(expected = "a sound bucket is called damaged")]
fn a_bad_copy_that_every_route_serves_is_not_called_damage() {
    play(2, sleepy(), async |stage| {
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        let _garbling = stage.bucket.inject(None, CachesBadCopies(layout::RECORDS));
        let exported = stage.export(0).await;
        let is_damage = matches!(exported, Err(Unanswered::Failed(Failure::Damaged(_))));
        assert!(!is_damage, "a sound bucket is called damaged");
    });
}

#[test]
fn a_failover_ends_though_one_survivors_reads_are_garbled() {
    for prefix in [layout::LOG, layout::PACKS, layout::OVERFLOW, layout::TERMS, ""] {
        for survivor in 0..2 {
            play(3, config(), move |stage| async move {
                let databases = || 0..3 * DATABASES;
                stage.keep_writing(3 * DATABASES, seconds(5), Manner::DOGGED).await;
                let large = Effect::Blob { bytes: 300_000 };
                join_all(databases().map(|it| stage.write(it, large))).await;
                let (owner, term) = (stage.owner(0), term_of_the_first(&stage));
                let survivors = stage.all_but(owner);
                let _garbling = stage.bucket.inject(Some(survivors[survivor]), Garbles(prefix));
                stage.crash(owner);
                let via_the_other = Manner { via: Some(survivors[1 - survivor]), ..Manner::DOGGED };
                let longest = stage.write_all(3 * DATABASES, via_the_other).await;
                assert!(longest < seconds(20), "{prefix}: {longest:?}");
                assert_eq!(record_of(&stage, term).losses, []);
                expect_no_alarm(&stage);
            });
        }
    }
}

#[test]
fn objects_that_every_route_cuts_short_are_waited_for() {
    play(3, sleepy(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        join_all((0..DATABASES).map(|it| stage.until_asleep(it))).await;
        let trouble = async {
            let _cutting = stage.bucket.inject(None, CutsObjects(""));
            stage.sim.sleep(seconds(30)).await;
        };
        join(trouble, stage.write_all(DATABASES, Manner::DOGGED)).await;
        assert_eq!(stage.times(Moment::SealBegun), 0);
        expect_no_alarm(&stage);
    });
}

#[test]
fn a_seal_waits_out_replies_that_every_route_garbles() {
    play(2, config(), async |stage| {
        stage.keep_writing(DATABASES, seconds(2), Manner::DOGGED).await;
        let trouble = async {
            let _garbling = stage.bucket.inject(None, Garbles(layout::LOG));
            stage.crash(stage.owner(0));
            stage.sim.sleep(seconds(10)).await;
        };
        join(trouble, stage.write_all(DATABASES, Manner::DOGGED)).await;
        expect_no_alarm(&stage);
    });
}

/// A copy of a renewal is refused because an earlier copy has won, and reads the record to find that out.
#[test]
fn a_write_that_won_is_not_taken_for_lost_when_it_is_read_back_garbled() {
    play(2, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let trouble = async {
            let faults = [Garbles(layout::TERMS), LateWrites(layout::TERMS)];
            let _in_force = faults.map(|fault| stage.bucket.inject(None, fault));
            stage.sim.sleep(seconds(10)).await;
        };
        join(trouble, stage.keep_writing(DATABASES, seconds(30), Manner::DOGGED)).await;
        assert_eq!(stage.times(Moment::SealBegun), 0);
        expect_no_alarm(&stage);
    });
}

#[test]
fn a_garbled_reply_is_not_kept_on_the_disk_and_then_blamed_on_it() {
    play(1, Config { cache_bytes: 8 << 20, sleep_after: seconds(20), ..config() }, async |stage| {
        // Twice what memory holds, so that the second scan is of the disk.
        for _ in 0..40 {
            stage.write(0, Effect::Row { bytes: 400 << 10 }).await;
        }
        stage.until_asleep(0).await;
        let blink = async {
            for _ in 0..20 {
                let garbling = stage.bucket.inject(None, Garbles(layout::LAYERS));
                stage.sim.sleep(ROUND_TRIP * 2).await;
                drop(garbling);
                stage.sim.sleep(ROUND_TRIP * 2).await;
            }
        };
        join(stage.read_back(1), blink).await;
        stage.read_back(1).await;
        let blamed = "node: going on without the cache's disk: it returns damaged data";
        assert_eq!(stage.sim.times_reached(blamed), 0);
    });
}

/// An owner of an earlier build may have filled a lost slot just before it was read again, and so hold a read lease.
#[test]
fn no_loss_is_taken_back_within_a_read_lease_of_reading_its_slot() {
    play(2, config(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let (owner, term) = (stage.owner(0), term_of_the_first(&stage));
        let _nothing_is_packed = stage.bucket.inject(Some(owner), StallUnder(layout::PACKS));
        stage.keep_writing(DATABASES, seconds(2), Manner::DOGGED).await;
        let garbling = stage.bucket.inject(None, CachesBadCopies(layout::LOG));
        let sealed = stage.audit.next(Moment::SealFinished);
        stage.crash(owner);
        sealed.await;
        drop(garbling);
        let mended = stage.timed(stage.until(|| record_of(&stage, term).losses.is_empty()));
        let (((), took), _) = join(mended, stage.write_all(DATABASES, Manner::DOGGED)).await;
        assert!(took >= READ_LEASE_OUTLASTED, "{took:?}");
    });
}

/// The log ends early in its first round, hundreds of slots before it would need its first cells again.
#[test]
fn a_fence_makes_no_loss_of_a_needless_segment_that_was_removed() {
    play(1, Config { sleep_after: seconds(600), ..config() }, async |stage| {
        stage.keep_writing(2, seconds(8), Manner::DOGGED).await;
        let term = term_of_the_first(&stage);
        let needless = stage.bucket.used_cells(&keys::log(term)).remove(0);
        let intact = fence(&stage, || stage.bucket.tamper(&needless, REMOVE)).await;
        let no_seal = stage.bucket.inject(Some(stage.running()[0]), StallUnder(layout::TERMS));
        stage.bucket.restore(&keys::term(term), intact);
        let read = |inspector: Inspector| async move { inspector.state(&name(1)).await.map(drop) };
        let read = stage.inspect(Machine(9), 1000.0, read).await;
        drop(no_seal);
        stage.sim.sleep(seconds(30)).await;
        assert_eq!((record_of(&stage, term).losses, read), (vec![], Ok(())));
        stage.clients.read_back(&name(1)).await;
    });
}

/// Ends the first database's owner, removes its term's record, and deletes the database. Returns the record.
async fn fence(stage: &Stage, meanwhile: impl FnOnce()) -> Vec<u8> {
    let (key, mut intact) = (keys::term(term_of_the_first(stage)), Vec::new());
    let remove = || {
        intact = stage.bucket.bytes(&key);
        stage.bucket.tamper(&key, REMOVE);
        meanwhile();
    };
    replace_the_node(stage, remove).await;
    stage.delete(0).await.unwrap();
    intact
}

#[test]
fn nor_of_one_that_never_landed_though_the_sealer_cannot_read_the_fence() {
    play(1, Config { sleep_after: seconds(600), ..config() }, async |stage| {
        stage.write_all(2, Manner::DOGGED).await;
        let swallowing = stage.bucket.inject(None, Hang(Requests::Writes));
        stage.sim.sleep(seconds(2)).await;
        drop(swallowing);
        stage.keep_writing(2, seconds(15), Manner::DOGGED).await;
        let term = term_of_the_first(&stage);
        let passed = record_of(&stage, term).watermark.0 - RING.first_slot().0;
        let has_no_segment = |slot| {
            let key = keys::cell(term, RING.cell(Slot(slot)));
            layout::is_placeholder(&key, &stage.bucket.bytes(&key))
        };
        assert!((0..passed).any(has_no_segment));
        let intact = fence(&stage, || ()).await;
        let garbling = stage.bucket.inject(None, CachesBadCopies(layout::LOG));
        stage.bucket.restore(&keys::term(term), intact);
        stage.until(|| record_of(&stage, term).state == TermState::Sealed).await;
        drop(garbling);
        stage.sim.sleep(seconds(60)).await;
        assert_eq!(record_of(&stage, term).losses, []);
        stage.clients.read_back(&name(1)).await;
    });
}

/// An earlier build takes any segment there that is not at a lost cell's key for one that is in the packs.
#[test]
fn a_fence_leaves_no_segment_among_the_cells() {
    play(1, roomy_ring(), async |stage| {
        stage.write(0, ROW).await;
        let log = keys::log(term_of_the_first(&stage));
        fence(&stage, || ()).await;
        for key in stage.bucket.keys(&log) {
            assert_eq!(Label::of(&stage.bucket.bytes(&key)), Ok(Label::Seal), "{key}");
        }
    });
}
