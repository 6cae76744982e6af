//! A busy term's databases pass to their heirs with no swap of their records, and with few reads.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::{Damage, Format, Ring, Stored, TermRecord, keys};
use roost_layout as layout;
use roost_node::{Config, Inspector, WillLimits};
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{BucketFault, BucketRequest, Machine, Requests, Verb};

use crate::damage::{FLIP_FIRST, REMOVE, expect_damage};
use crate::stage::{ROW, Stage, config, name, play, play_seeds, seconds};

const DATABASES: usize = 40;
const OPERATOR: Machine = Machine(9);

/// However few databases a term has, it makes a will.
fn bequeathing() -> Config {
    let wills = WillLimits { from: Duration::ZERO, sheets_after: 2, ..WillLimits::default() };
    Config { format: Format::V5, wills, ..config() }
}

/// No heir swaps a record of its own accord.
fn unhurried() -> Config {
    let wills = WillLimits { swap_after: seconds(9000), ..bequeathing().wills };
    Config { wills, sleep_after: seconds(9000), ..bequeathing() }
}

fn terms(stage: &Stage) -> Vec<TermRecord> {
    let read = |key: &String| TermRecord::decode(&stage.bucket.bytes(key)).unwrap();
    stage.bucket.keys(layout::TERMS).iter().map(read).collect()
}

fn is_listed(stage: &Stage, database: usize) -> bool {
    let record = stage.audit.record(&name(database)).unwrap();
    terms(stage).iter().any(|term| term.bequeaths(&record) && !term.will.sheets.is_empty())
}

/// Every database is in its owner's will, and has commits in the log.
async fn bequeath(stage: &Stage, databases: usize) {
    stage.keep_writing(databases, seconds(15), Manner::DOGGED).await;
    stage.until(|| (0..databases).all(|database| is_listed(stage, database))).await;
}

/// The first database's owner dies, and its heir commits to it. Returns the heir.
async fn inherit(stage: &Stage) -> Machine {
    bequeath(stage, 1).await;
    stage.crash(stage.owner(0));
    stage.write(0, ROW).await;
    assert!(stage.audit.record(&name(0)).unwrap().is_inherited());
    stage.owner(0)
}

fn of_records(requests: &[BucketRequest], verb: Verb) -> usize {
    let is_one = |it: &&BucketRequest| it.verb == verb && layout::selects(layout::RECORDS, &it.key);
    // A joiner tries a swap of a key that does not exist.
    requests.iter().filter(is_one).filter(|it| keys::name_of(&it.key).is_some()).count()
}

async fn until_swept(stage: &Stage, terms: u64) {
    assert!(stage.sim.eventually(seconds(600), || stage.times(Moment::Swept) >= terms).await);
}

#[test]
fn a_fleet_that_restarts_writes_no_record_and_reads_few_until_it_serves_again() {
    for is_drained in [false, true] {
        let config = Config { bucket_reads_per_s: 30.0, ..bequeathing() };
        play(3, config, move |stage| async move {
            bequeath(&stage, 3 * DATABASES).await;
            let machines = stage.running();
            if is_drained {
                join_all(machines.iter().map(|&machine| stage.drain(machine))).await;
            }
            machines.iter().for_each(|&machine| stage.crash(machine));
            machines.iter().for_each(|&machine| drop(stage.start(machine)));
            stage.until(|| stage.has_settled()).await;
            let serve = stage.write_all(3 * DATABASES, Manner::DOGGED);
            let requests = stage.bucket.requests_during(serve).await;
            assert_eq!(of_records(&requests, Verb::Put), 0);
            let reads = of_records(&requests, Verb::Get);
            assert!(reads < 3 * DATABASES / 2, "{reads}");
            until_swept(&stage, 3).await;
            stage.read_back(3 * DATABASES).await;
        });
    }
}

#[test]
fn the_heirs_of_one_node_are_named_by_its_seal_and_are_the_next_homes() {
    play(4, bequeathing(), async |stage| {
        bequeath(&stage, DATABASES).await;
        stage.crash(stage.owner(0));
        let serve = stage.write_all(DATABASES, Manner::DOGGED);
        assert_eq!(of_records(&stage.bucket.requests_during(serve).await, Verb::Put), 0);
        assert_eq!([Moment::HeirsNamed, Moment::HeirsNamedLate].map(|it| stage.times(it)), [1, 0]);
        // A sweep is due 30 s after one listing, and begins at another. A second attempt would come two minutes later.
        stage.keep_writing(DATABASES, seconds(60), Manner::DOGGED).await;
        assert_eq!([Moment::Released, Moment::Swept].map(|it| stage.times(it).min(1)), [0, 1]);
        stage.read_back(DATABASES).await;
    });
}

/// The heirs had handed the databases to that node, and remember that.
#[test]
fn a_node_that_is_back_at_once_sends_callers_to_its_heirs() {
    play(2, bequeathing(), async |stage| {
        stage.write_all(DATABASES, Manner::DOGGED).await;
        let newcomer = stage.grow(1).await[0];
        stage.keep_writing(DATABASES, seconds(15), Manner::DOGGED).await;
        bequeath(&stage, DATABASES).await;
        stage.crash(newcomer);
        stage.start(newcomer);
        stage.until(|| stage.has_settled() && stage.times(Moment::HeirsNamed) == 1).await;
        assert!((0..DATABASES).all(|database| stage.owner(database) != newcomer));
        assert!(stage.write_all(DATABASES, Manner::DOGGED).await < seconds(3));
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn a_term_with_few_databases_or_of_format_4_makes_no_will() {
    let few = Config { format: Format::V5, ..config() };
    for config in [few, Config { format: Format::V4, ..bequeathing() }] {
        play_seeds(1, 1, config, async |stage| {
            stage.keep_writing(DATABASES, seconds(20), Manner::DOGGED).await;
            assert!(terms(&stage).iter().all(|term| term.will == Default::default()));
        });
    }
}

#[test]
fn a_deletion_is_not_sent_while_the_will_lists_its_database() {
    play(2, bequeathing(), async |stage| {
        bequeath(&stage, 1).await;
        let (owner, before) = (stage.owner(0), stage.audit.record(&name(0)));
        let no_renewals = BucketFault::Hang(Requests::WritesUnder(layout::TERMS));
        let _no_renewals = stage.bucket.inject(Some(owner), no_renewals);
        let die = async {
            stage.sim.sleep(seconds(2)).await;
            assert_eq!(stage.audit.record(&name(0)), before);
            stage.crash(owner);
        };
        if join(stage.delete(0), die).await.0.is_err() {
            stage.delete(0).await.unwrap();
        }
        assert!(stage.export(0).await.is_err());
    });
}

#[test]
fn a_dead_heirs_commits_are_found_by_a_claim_and_by_a_sweep() {
    for is_asked_for in [true, false] {
        play(3, unhurried(), move |stage| async move {
            stage.crash(inherit(&stage).await);
            if is_asked_for {
                stage.write(0, ROW).await;
            }
            until_swept(&stage, 2).await;
            assert_eq!(stage.times(Moment::TakenFromHeir), 1);
            stage.read_back(1).await;
        });
    }
}

#[test]
fn an_heirs_commits_outlast_an_older_copy_of_its_testators_record() {
    for is_asked_for in [true, false] {
        play(3, unhurried(), move |stage| async move {
            bequeath(&stage, 1).await;
            let key = keys::term(stage.audit.record(&name(0)).unwrap().owner.unwrap());
            stage.crash(stage.owner(0));
            let older = stage.bucket.bytes(&key);
            stage.write(0, ROW).await;
            let newest = stage.audit.record(&name(0)).unwrap().last_txid().next();
            stage.running().into_iter().for_each(|machine| stage.crash(machine));
            stage.bucket.tamper(&key, |_| Some(older));
            let state =
                async |it: Inspector| it.state(&name(0)).await.unwrap().unwrap().record.txid;
            assert_eq!(stage.inspect(OPERATOR, 1000.0, state).await, newest);
            stage.grow(1).await;
            if !is_asked_for {
                until_swept(&stage, 3).await;
            }
            stage.read_back(1).await;
        });
    }
}

#[test]
fn if_its_copy_is_gone_too_the_next_heir_finds_them_in_the_log_and_refuses() {
    play(1, unhurried(), async |stage| {
        bequeath(&stage, 1).await;
        let key = keys::term(stage.audit.record(&name(0)).unwrap().owner.unwrap());
        stage.crash(Machine(0));
        let older = stage.bucket.bytes(&key);
        stage.start(Machine(0));
        stage.write(0, ROW).await;
        stage.crash(Machine(0));
        // A write of the dead node's that is still on its way would undo the harm.
        stage.sim.sleep(seconds(1)).await;
        assert!(stage.audit.record(&name(0)).unwrap().is_inherited());
        stage.bucket.tamper(&key, |_| Some(older));
        stage.bucket.tamper(&stage.bucket.keys(layout::HEIRS)[0], REMOVE);
        let export = async |it: Inspector| it.state(&name(0)).await.map(drop);
        assert_eq!(
            stage.inspect(OPERATOR, 1000.0, export).await.unwrap_err().damage,
            Damage::Older
        );
        let totals = stage.back_up(OPERATOR, &stage.on_an_empty_bucket(), false, seconds(60)).await;
        assert_eq!(totals.unwrap().unwrap().unreadable, 1);
        stage.start(Machine(0));
        stage.until(|| stage.has_settled()).await;
        expect_damage(&stage, &keys::database(&name(0))).await;
    });
}

#[test]
fn a_sweep_has_a_living_heir_take_in_what_nobody_has_asked_for() {
    play(3, bequeathing(), async |stage| {
        bequeath(&stage, DATABASES).await;
        stage.crash(stage.owner(0));
        until_swept(&stage, 1).await;
        assert!(stage.times(Moment::SwappedByHeir) > 0 && stage.times(Moment::Settled) == 0);
        stage.read_back(DATABASES).await;
    });
}

#[test]
fn a_reader_of_the_bucket_finds_an_heirs_commits_and_no_damage() {
    play(2, unhurried(), async |stage| {
        inherit(&stage).await;
        let terms = Vec::from_iter(terms(&stage).iter().map(|it| it.member.term));
        let check = |inspector: Inspector| async move {
            for term in terms {
                assert_eq!(inspector.check_term(term).await.damaged, []);
            }
            inspector.check_database(&name(0)).await
        };
        let verdict = stage.inspect(OPERATOR, 1000.0, check).await;
        assert_eq!(verdict.damaged, []);
        // An export begins with a checkpoint.
        stage.export(0).await.unwrap();
        assert_eq!(verdict.state.unwrap().record.txid, stage.audit.record(&name(0)).unwrap().txid);
    });
}

#[test]
fn an_heir_that_has_deleted_a_database_does_not_bring_it_back_from_a_sheet() {
    play(1, bequeathing(), async |stage| {
        bequeath(&stage, 2).await;
        stage.crash(Machine(0));
        stage.start(Machine(0));
        stage.until(|| stage.has_settled()).await;
        stage.delete(0).await.unwrap();
        // The second record that names the dead term has its sheets read.
        stage.write(1, ROW).await;
        stage.sim.sleep(seconds(1)).await;
        assert!(stage.export(0).await.is_err());
    });
}

/// The sheet's copy is from before the heir's swap, and a wake that takes a bequest has no swap to lose.
/// The heir's log would give the copy away too, but a busy log soon forgets a sleeper's epoch.
#[test]
fn an_heir_that_has_put_a_database_to_sleep_does_not_wake_it_from_a_sheet() {
    for has_written in [false, true] {
        play(1, Config { ring: Ring::of(40), ..bequeathing() }, move |stage| async move {
            bequeath(&stage, 2).await;
            stage.crash(Machine(0));
            let wills = WillLimits { swap_after: seconds(1), ..stage.config.wills };
            let hasty = Config { wills, sleep_after: seconds(2), ..stage.config.clone() };
            stage.start_with(Machine(0), hasty);
            if has_written {
                stage.write(0, ROW).await
            } else {
                stage.read_back(1).await
            };
            let busy_until = stage.sim.now() + seconds(20);
            while stage.sim.now() < busy_until {
                stage.write(2, ROW).await;
            }
            assert_eq!(stage.audit.record(&name(0)).unwrap().owner, None);
            // The second record that names the dead term has its sheets read.
            stage.write(1, ROW).await;
            stage.sim.sleep(seconds(1)).await;
            let requests = stage.bucket.requests_during(stage.write(0, ROW)).await;
            let is_of_a_sheet = |it: &BucketRequest| {
                it.verb == Verb::Get && layout::selects(layout::PACKS, &it.key)
            };
            assert!(requests.iter().any(is_of_a_sheet), "the copy was not read: {requests:?}");
            stage.crash(Machine(0));
            stage.start(Machine(0));
            stage.read_back(3).await;
        });
    }
}

#[test]
fn a_sheet_that_is_damaged_or_gone_only_costs_reads() {
    for harm in [FLIP_FIRST, REMOVE] {
        play(1, Config { bucket_reads_per_s: 20.0, ..bequeathing() }, move |stage| async move {
            bequeath(&stage, DATABASES).await;
            stage.crash(Machine(0));
            for sheet in terms(&stage).iter().flat_map(|term| &term.will.sheets) {
                stage.bucket.tamper(&keys::pack(sheet.pack.id), harm);
            }
            stage.start(Machine(0));
            let serve = stage.write_all(DATABASES, Manner::DOGGED);
            assert_eq!(of_records(&stage.bucket.requests_during(serve).await, Verb::Put), 0);
            stage.read_back(DATABASES).await;
        });
    }
}

#[test]
fn no_term_has_the_key_to_a_databases_copy_once_its_deletion_is_answered() {
    for is_killed in [false, true] {
        play(2, unhurried(), move |stage| async move {
            bequeath(&stage, DATABASES).await;
            let listed = stage.audit.record(&name(0)).unwrap();
            let keys = || {
                let record =
                    terms(&stage).into_iter().find(|it| Some(it.member.term) == listed.owner);
                record.unwrap().will.copy_keys
            };
            assert!(keys().contains_key(&listed.serial));
            if is_killed {
                stage.crash(stage.owner(0));
                stage.write(0, ROW).await;
            }
            stage.delete(0).await.unwrap();
            assert!(!keys().contains_key(&listed.serial) && !keys().is_empty());
            let mut copies = stage.bucket.keys(layout::HEIRS).into_iter();
            let will = |key: String| TermRecord::decode(&stage.bucket.bytes(&key)).unwrap().will;
            assert_eq!(copies.any(|key| will(key).copy_keys.is_empty()), is_killed);
        });
    }
}

#[test]
fn a_record_that_is_lost_is_not_replaced_behind_its_heir() {
    play(3, unhurried(), async |stage| {
        let heir = inherit(&stage).await;
        stage.bucket.tamper(&keys::database(&name(0)), REMOVE);
        stage.write(0, ROW).await;
        // The heir knows better than the bucket, and its first swap puts the record back.
        stage.export(0).await.unwrap();
        stage.crash(heir);
        stage.read_back(1).await;
    });
}

#[test]
fn a_database_that_was_deleted_while_its_testators_record_was_lost_stays_deleted() {
    play(1, bequeathing(), async |stage| {
        bequeath(&stage, 3).await;
        stage.crash(Machine(0));
        let key = keys::term(stage.audit.record(&name(0)).unwrap().owner.unwrap());
        let sound = stage.bucket.bytes(&key);
        stage.bucket.tamper(&key, REMOVE);
        stage.grow(1).await;
        stage.delete(0).await.unwrap();
        stage.drain(stage.running()[0]).await;
        stage.bucket.restore(&key, sound);
        stage.start(Machine(0));
        // These have the sheets read.
        for database in 1..3 {
            stage.write(database, ROW).await;
        }
        assert!(stage.export(0).await.is_err());
        assert_eq!(stage.metric(Machine(0), "roost_inheritances_total"), 2.0);
    });
}

#[test]
fn a_layer_that_a_dead_heir_had_not_named_yet_is_deleted() {
    play(3, unhurried(), async |stage| {
        let heir = inherit(&stage).await;
        stage.write(0, Effect::Blob { bytes: 300_000 }).await;
        let no_swap = BucketFault::Hang(Requests::WritesUnder(layout::RECORDS));
        let _no_swap = stage.bucket.inject(Some(heir), no_swap);
        let die = async {
            stage.audit.next(Moment::LayerWritten).await;
            stage.crash(heir);
            stage.bucket.keys(layout::LAYERS)
        };
        let (_, orphans) = join(stage.export(0), die).await;
        stage.until(|| !stage.bucket.keys(layout::LAYERS).contains(&orphans[0])).await;
        stage.read_back(1).await;
    });
}

/// One node is too few to be left a fleet's databases, so its seals name no heirs.
#[test]
fn a_claim_first_settles_who_the_heirs_are() {
    play(3, bequeathing(), async |stage| {
        bequeath(&stage, 1).await;
        stage.running().into_iter().for_each(|machine| stage.crash(machine));
        stage.grow(1).await;
        stage.write(0, ROW).await;
        stage.read_back(1).await;
    });
}
