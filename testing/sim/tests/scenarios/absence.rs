//! A log is deleted only on positive evidence, and a record that a log no longer continues is refused.

use std::pin::pin;

use futures::future::{join_all, select};
use roost_format::{Format, keys};
use roost_layout as layout;
use roost_node::{Account, Caller, Config, Failure, Node, Request};
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::BucketFault::{CutsObjects, DeniesKeys, ShortListings};
use roost_sim::world::{BucketFault, Cut, InForce, Machine};

use crate::damage::{expect_damage, replace_the_node};
use crate::stage::{ROW, Stage, config, name, pipeline, play, seconds, sleepy};

const DATABASES: usize = 4;
/// A record and its creation marker together make a database look unused. Short listings come apart,
/// because they hide the dead term from its sweeper, which then meets none of the other lies.
const LIES: [&[BucketFault]; 12] = [
    &[DeniesKeys(layout::RECORDS), DeniesKeys(layout::MARKERS)],
    &[DeniesKeys(layout::RECORDS)],
    &[DeniesKeys(layout::TERMS)],
    &[DeniesKeys(layout::PACKS)],
    &[DeniesKeys(layout::LOG)],
    &[DeniesKeys(layout::LAYERS)],
    &[DeniesKeys("")],
    &[CutsObjects(layout::LOG)],
    &[CutsObjects(layout::RECORDS)],
    &[CutsObjects("")],
    &[ShortListings],
    &[ShortListings, DeniesKeys("")],
];

fn tell(stage: &Stage, lies: &[BucketFault]) -> Vec<InForce> {
    lies.iter().map(|&lie| stage.bucket.inject(None, lie)).collect()
}

/// Leaves commits in layers, in records, in packs and in segments.
async fn fill(stage: &Stage) {
    stage.write(0, Effect::Blob { bytes: 500_000 }).await;
    stage.until_asleep(0).await;
    stage.keep_writing(DATABASES, seconds(8), Manner::DOGGED).await;
}

/// For longer than a sweep waits. Requests may fail, but the clients check every answer that they get.
async fn keep_asking(stage: &Stage, databases: usize) {
    let manner = Manner { attempts: 1, accepts_damage: true, ..Manner::DOGGED };
    let end = stage.sim.now() + seconds(90);
    let ask = async |database| {
        stage.clients.read(&name(database), true, manner).await;
        stage.clients.write(&name(database), ROW, manner).await;
    };
    while stage.sim.now() < end {
        join_all((0..databases).map(&ask)).await;
        stage.sim.sleep(seconds(6)).await;
    }
}

fn drowsy() -> Config {
    Config { sleep_after: seconds(5), ..config() }
}

fn damage_reports(stage: &Stage, machine: Machine) -> u64 {
    let metrics = stage.node(machine).unwrap().metrics();
    let count = metrics.lines().find_map(|line| line.strip_prefix("roost_damage_total "));
    count.unwrap().parse().unwrap()
}

#[test]
fn a_failover_loses_nothing_while_the_bucket_denies_what_it_holds() {
    for lies in LIES {
        for is_from_the_start in [true, false] {
            play(2, drowsy(), move |stage| async move {
                fill(&stage).await;
                let (owner, sealed) = (stage.owner(0), stage.audit.next(Moment::SealFinished));
                let packs = keys::packs(stage.audit.record(&name(0)).unwrap().owner.unwrap());
                stage.crash(owner);
                if !is_from_the_start {
                    sealed.await;
                }
                let lying = tell(&stage, lies);
                // The others are left to the sweep.
                keep_asking(&stage, DATABASES / 2).await;
                drop(lying);
                let is_swept = || stage.bucket.keys(&packs).is_empty();
                assert!(stage.sim.eventually(seconds(600), is_swept).await, "{lies:?}");
                stage.read_back(DATABASES).await;
            });
        }
    }
}

#[test]
fn a_running_fleet_gives_no_wrong_answer_while_the_bucket_denies_what_it_holds() {
    for lies in LIES {
        for nodes in [1, 3] {
            play(nodes, drowsy(), move |stage| async move {
                fill(&stage).await;
                let lying = tell(&stage, lies);
                keep_asking(&stage, DATABASES).await;
                drop(lying);
                stage.write_all(DATABASES, Manner::DOGGED).await;
                stage.read_back(DATABASES).await;
            });
        }
    }
}

#[test]
fn a_sweep_keeps_the_commits_of_a_database_whose_record_is_too_old() {
    play(1, drowsy(), async |stage| {
        let record = keys::database(&name(0));
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        let asleep = stage.bucket.bytes(&record);
        stage.write(0, ROW).await;
        let newest = stage.bucket.bytes(&record);
        replace_the_node(&stage, || stage.bucket.tamper(&record, |_| Some(asleep))).await;
        stage.sim.sleep(seconds(100)).await;
        assert!(damage_reports(&stage, stage.running()[0]) > 0);
        stage.bucket.tamper(&record, |_| Some(newest));
        stage.read_back(1).await;
    });
}

/// As in a copy of a running fleet whose records were taken before its logs.
#[test]
fn a_record_from_before_a_checkpoint_is_refused_once_the_log_has_dropped_its_commits() {
    for is_drained in [false, true] {
        play(1, sleepy(), move |stage| async move {
            let record = keys::database(&name(0));
            stage.write(0, ROW).await;
            let older = stage.bucket.bytes(&record);
            stage.until_asleep(0).await;
            if is_drained {
                stage.drain(Machine(0)).await;
            } else {
                stage.sim.sleep(seconds(10)).await;
            }
            stage.crash(Machine(0));
            stage.bucket.tamper(&record, |_| Some(older));
            stage.grow(1).await;
            for _ in 0..2 {
                expect_damage(&stage, &record).await;
                stage.sim.sleep(seconds(100)).await;
            }
        });
    }
}

#[test]
fn a_record_from_before_a_sweep_is_refused() {
    for has_successor in [false, true] {
        play(1, config(), move |stage| async move {
            let record = keys::database(&name(0));
            stage.write(0, ROW).await;
            let older = stage.bucket.bytes(&record);
            replace_the_node(&stage, || ()).await;
            if has_successor {
                stage.write(0, ROW).await;
            }
            stage.until(|| stage.times(Moment::Swept) > 0).await;
            stage.until_asleep(0).await;
            stage.bucket.tamper(&record, |_| Some(older));
            expect_damage(&stage, &record).await;
        });
    }
}

/// A node that was sealed while it lived sweeps its old term too, six minutes later.
#[test]
fn a_sweeper_that_another_overtakes_reports_no_damage() {
    play(3, config(), async |stage| {
        stage.write(0, ROW).await;
        let (slow, sealed) = (stage.owner(0), stage.audit.next(Moment::SealFinished));
        let _cut_off = stage.network.split(&[slow], &stage.all_but(slow), Cut::Silent);
        sealed.await;
        let stall =
            |machine| stage.bucket.inject(Some(machine), BucketFault::StallUnder(layout::PACKS));
        let (stalled, others) = (stall(slow), stage.all_but(slow).into_iter().map(stall));
        let others: Vec<_> = others.collect();
        stage.sim.sleep(seconds(380)).await;
        drop(others);
        stage.until(|| stage.bucket.keys(layout::PACKS).is_empty()).await;
        drop(stalled);
        stage.sim.sleep(seconds(30)).await;
        assert_eq!(damage_reports(&stage, slow), 0);
    });
}

fn remove_all(stage: &Stage, prefixes: &[&str]) {
    for key in prefixes.iter().flat_map(|prefix| stage.bucket.keys(prefix)) {
        stage.bucket.tamper(&key, |_| None);
    }
}

/// Only in format 4 can a name start again, since no catalogue knows that it was used.
#[test]
fn a_name_that_was_given_up_never_gets_its_old_commits_back() {
    // Its commits are still in segments, or in a pack that the other database keeps alive.
    for pause in [0, 20] {
        play(1, Config { format: Format::V4, ..drowsy() }, move |stage| async move {
            let insert = async |life| {
                let insert = format!("INSERT INTO t VALUES ('{life}')");
                stage.sql(1, &["CREATE TABLE IF NOT EXISTS t (life)", &insert]).await.unwrap();
            };
            let start_again = async {
                for _ in 0..40 {
                    insert("old").await;
                }
                stage.until_asleep(1).await;
                stage.sim.sleep(seconds(pause)).await;
                remove_all(&stage, &[&keys::database(&name(1)), &keys::creation_marker(&name(1))]);
                insert("new").await;
            };
            let neighbour = stage.keep_writing(1, seconds(200), Manner::DOGGED);
            select(pin!(start_again), pin!(neighbour)).await;
            stage.crash(Machine(0));
            stage.start(Machine(0));
            stage.until(|| stage.has_settled()).await;
            let found = stage.sql(1, &["SELECT group_concat(life) FROM t"]).await.ok().unwrap();
            assert_eq!(found["response"]["result"]["rows"][0][0]["value"], "new");
        });
    }
}

/// Asks about a sleeper that `hide` has taken out of the bucket's sight.
fn describe_a_hidden_sleeper(format: Format, is_node_new: bool, hide: fn(&Stage) -> Vec<InForce>) {
    play(1, Config { format, ..sleepy() }, move |stage| async move {
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        if is_node_new {
            stage.crash(Machine(0));
            stage.grow(1).await;
        }
        let _hidden = hide(&stage);
        // Not every short listing leaves the record out.
        for _ in 0..10 {
            let describe = async |node: Node| node.describe(&Account::own(&name(0))).await;
            let described = stage.call(stage.running()[0], describe).await;
            assert!(!matches!(described, Ok(None)), "the database is called unused");
        }
    });
}

fn remove_record_and_marker(stage: &Stage) -> Vec<InForce> {
    remove_all(stage, &[&keys::database(&name(0)), &keys::creation_marker(&name(0))]);
    Vec::new()
}

fn deny_and_leave_out(stage: &Stage) -> Vec<InForce> {
    tell(stage, &[LIES[0], &[ShortListings]].concat())
}

#[test]
fn a_node_does_not_call_a_database_unused_that_it_has_put_to_sleep() {
    describe_a_hidden_sleeper(config().format, false, remove_record_and_marker);
    describe_a_hidden_sleeper(config().format, false, deny_and_leave_out);
}

/// A known issue: with no catalogue, a new node has no third witness that the name was used.
#[test]
#[should_panic(expected = "the database is called unused")]
fn in_format_4_a_record_that_is_removed_with_its_creation_marker_is_missed() {
    describe_a_hidden_sleeper(Format::V4, true, remove_record_and_marker);
}

/// The same known issue.
#[test]
#[should_panic(expected = "the database is called unused")]
fn in_format_4_a_database_that_is_neither_given_nor_listed_is_not_called_missing() {
    describe_a_hidden_sleeper(Format::V4, true, deny_and_leave_out);
}

#[test]
fn a_record_that_is_removed_with_its_creation_marker_is_missed() {
    describe_a_hidden_sleeper(Format::V5, true, remove_record_and_marker);
}

#[test]
fn no_name_is_unused_while_the_fleets_record_has_expired() {
    play(1, sleepy(), async |stage| {
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        remove_all(&stage, &[keys::FLEET, layout::RECORDS, layout::MARKERS]);
        expect_damage(&stage, "object fleet").await;
        let describe = async |node: Node| node.describe(&Account::own(&name(0))).await;
        let described = stage.call(Machine(0), describe).await;
        assert!(matches!(described, Err(Unanswered::Failed(Failure::Damaged(_)))));
        assert!(damage_reports(&stage, Machine(0)) > 0);

        stage.crash(Machine(0));
        remove_all(&stage, &[layout::MEMBERS, keys::POLICY]);
        let refusal = stage.refusal_to_start().await.unwrap().to_string();
        assert!(refusal.contains("object fleet"), "{refusal}");
    });
}

#[test]
fn a_database_that_the_bucket_denies_but_lists_is_not_called_missing() {
    play(1, sleepy(), async |stage| {
        stage.write(0, ROW).await;
        stage.until_asleep(0).await;
        let _lying = tell(&stage, LIES[0]);
        for (database, is_unused) in [(0, false), (1, true)] {
            let ask = async move |node: Node| {
                let account = Account::own(&name(database));
                let caller = Caller { read_only: true, ..Caller::ANY_WRITER };
                let read = Request { caller, ..pipeline(database, r#"{"requests":[]}"#) };
                let described = node.describe(&account).await;
                Ok([
                    described.and_then(|it| it.ok_or(Failure::no_database(&name(database)))).err(),
                    node.export(&account).await.err(),
                    node.request(read).await.err(),
                ])
            };
            for failure in stage.call(Machine(0), ask).await.ok().unwrap() {
                let is_called_missing = failure.unwrap() == Failure::no_database(&name(database));
                assert_eq!(is_called_missing, is_unused);
            }
        }
    });
}

#[test]
fn a_database_that_the_bucket_neither_gives_nor_lists_is_not_called_missing() {
    describe_a_hidden_sleeper(Format::V5, true, deny_and_leave_out);
}
