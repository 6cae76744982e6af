//! A listing is a look: what it shows after a request's 504 stays true.

use std::time::Duration;

use futures::future::join;
use roost_format::{DatabaseName, keys};
use roost_layout as layout;
use roost_node::{Account, Caller, Config, Failure, Inspector, ListingQuery, Node};
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::world::{BucketFault, Machine, Refuser, Requests};
use serde_json::json;

use crate::damage::{REMOVE, replace_the_node};
use crate::repeats::batch;
use crate::stage::{ROUND_TRIP, ROW, Stage, config, name, pipeline, play, play_seeds, seconds};

const CREATE: &str = "CREATE TABLE t (x)";
const SOURCE: usize = 1;

/// A request that changes whether the first database exists.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Delete,
    /// Of a database that has lost its layer.
    DeleteDamaged,
    Fork,
    Import,
    Sql(&'static str),
}

impl Stage {
    async fn list(&self, via: Machine) -> Result<Vec<DatabaseName>, Unanswered> {
        let list =
            async |node: Node| node.list(&ListingQuery::default(), Caller::ANY_WRITER, None).await;
        let listing = self.call(via, list).await?;
        // A page that ends early says nothing of the names after it.
        if listing.next.is_some() { Err(Unanswered::Broken) } else { Ok(listing.databases) }
    }

    async fn is_listed(&self, via: Machine) -> Result<bool, Unanswered> {
        Ok(self.list(via).await?.contains(&name(0)))
    }

    fn home(&self) -> Machine {
        let [_, home] = self.node(self.running()[0]).unwrap().way_to(&name(0)).unwrap();
        self.running().into_iter().find(|machine| format!("{machine:?}") == home).unwrap()
    }
}

/// From `delay` into the change, the bucket holds all that the owner sends under `prefix`, and
/// applies it only after the client has had its answer and has listed.
fn list_after_a_stall(change: Change, prefix: &'static str, delay: Duration, owner_dies: bool) {
    play_seeds(1, 2, config(), move |stage| async move {
        stage.run(SOURCE, &[CREATE]).await;
        let file = stage.export(SOURCE).await.unwrap();
        if change == Change::Delete {
            stage.run(0, &[CREATE]).await;
        }
        if change == Change::DeleteDamaged {
            stage.run(0, &["CREATE TABLE t AS SELECT randomblob(500000)"]).await;
            stage.until_asleep(0).await;
            let mut layers = stage.bucket.keys(layout::LAYERS);
            layers.retain(|key| key.contains(&format!("/{}/", name(0))));
            assert!(!layers.is_empty());
            layers.iter().for_each(|key| stage.bucket.tamper(key, REMOVE));
        }
        let deletes = matches!(change, Change::Delete | Change::DeleteDamaged);
        let owner = stage.home();
        let via = stage.all_but(owner)[0];
        let request = async move |node: Node| {
            let (target, by) = (Account::own(&name(0)), Caller::ANY_WRITER);
            match change {
                Change::Delete | Change::DeleteDamaged => node.delete(&target, by, None).await,
                Change::Fork => node.fork(&Account::own(&name(SOURCE)), &target, by, None).await,
                Change::Import => {
                    let file = futures::stream::iter([Ok::<_, Failure>(file)]);
                    node.import(&target, by, None, file).await
                }
                Change::Sql(sql) => {
                    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}]});
                    node.request(pipeline(0, body.to_string())).await.map(drop)
                }
            }
        };
        let stall = async {
            stage.sim.sleep(delay).await;
            // The peer is stalled too, or it would take over and finish the request.
            [owner, via].map(|it| stage.bucket.inject(Some(it), BucketFault::StallUnder(prefix)))
        };
        let (answer, [owners_stall, peers_stall]) = join(stage.call(via, request), stall).await;
        drop(peers_stall);
        if owner_dies {
            stage.crash(owner);
        }
        let mut first = stage.is_listed(via).await;
        if owner_dies && first.is_err() {
            first = Ok(stage.is_listed(via).await.expect("a successor settles it"));
        }
        drop(owners_stall);
        let case = format!("{change:?}, {prefix} stalled after {delay:?}, death: {owner_dies}");
        for pause in [Duration::ZERO, seconds(15)] {
            stage.sim.sleep(pause).await;
            let later = stage.is_listed(via).await.unwrap();
            assert_ne!(first, Ok(!later), "{case}");
            assert!(answer.is_err() || later != deletes, "{case}");
            let describe = async |node: Node| node.describe(&Account::own(&name(0))).await;
            let exists = match stage.call(via, describe).await {
                Err(Unanswered::Failed(Failure::Damaged(_))) if change == Change::DeleteDamaged => {
                    true
                }
                found => found.unwrap().is_some(),
            };
            assert_eq!(exists, later, "{case}");
        }
    });
}

/// Stalls each of the change's first `round_trips` in turn.
fn list_after_each_stall(change: Change, prefix: &'static str, round_trips: u32) {
    for trip in 0..round_trips {
        for owner_dies in [false, true] {
            list_after_a_stall(change, prefix, ROUND_TRIP * trip + ROUND_TRIP * 9 / 10, owner_dies);
        }
    }
}

#[test]
fn a_listing_settles_a_deletion() {
    list_after_each_stall(Change::Delete, keys::DATABASES, 4);
}

#[test]
fn a_listing_settles_the_deletion_of_a_damaged_database() {
    list_after_each_stall(Change::DeleteDamaged, keys::DATABASES, 20);
}

/// The bucket holds each write in turn of the deletion of a database that no claim can land on. Either its dead
/// owner's log has lost a pack, or its record has a flipped bit that its head does not show.
fn list_after_a_deletion_with_no_claim(deleter_dies: bool, is_record_damaged: bool) {
    for writes in 0..2 {
        play_seeds(1, 1, config(), move |stage| async move {
            stage.write(0, ROW).await;
            stage.sim.sleep(seconds(15)).await;
            let pack = stage.bucket.keys(layout::PACKS).remove(0);
            let flip = |mut bytes: Vec<u8>| {
                *bytes.last_mut()? ^= 1;
                Some(bytes)
            };
            let damage = || match is_record_damaged {
                true => stage.bucket.tamper(&keys::database(&name(0)), flip),
                false => stage.bucket.tamper(&pack, REMOVE),
            };
            replace_the_node(&stage, damage).await;
            stage.sim.sleep(seconds(15)).await;
            let (deleter, record) =
                (stage.running()[0], || stage.bucket.bytes(&keys::database(&name(0))));
            let before = record();
            let stall = async {
                while writes > 0 && record() == before {
                    stage.sim.sleep(ROUND_TRIP / 10).await;
                }
                stage.bucket.inject(Some(deleter), BucketFault::StallWritesUnder(keys::DATABASES))
            };
            let delete = async |node: Node| {
                node.delete(&Account::own(&name(0)), Caller::ANY_WRITER, None).await
            };
            let (_, stall) = join(stage.call(deleter, delete), stall).await;
            if deleter_dies {
                stage.crash(deleter);
                stage.grow(1).await;
            }
            let first = stage.is_listed(stage.running()[0]).await;
            drop(stall);
            stage.sim.sleep(seconds(15)).await;
            let later = stage.is_listed(stage.running()[0]).await.unwrap();
            assert!(first != Ok(!later), "the deletion landed after the listing");
        });
    }
}

#[test]
fn a_listing_settles_the_deletion_of_a_database_whose_log_is_damaged() {
    list_after_a_deletion_with_no_claim(false, false);
}

#[test]
fn a_listing_settles_that_deletion_even_if_its_node_has_died() {
    list_after_a_deletion_with_no_claim(true, false);
}

#[test]
fn a_listing_settles_the_deletion_of_a_database_whose_record_is_damaged() {
    for deleter_dies in [false, true] {
        list_after_a_deletion_with_no_claim(deleter_dies, true);
    }
}

#[test]
fn a_listing_settles_a_fork() {
    list_after_each_stall(Change::Fork, keys::DATABASES, 12);
}

#[test]
fn a_listing_settles_an_import() {
    list_after_each_stall(Change::Import, keys::DATABASES, 10);
}

#[test]
fn a_listing_settles_a_creation() {
    for sql in [CREATE, "SELECT 1"] {
        for prefix in [keys::DATABASES, keys::CREATION_MARKERS] {
            list_after_each_stall(Change::Sql(sql), prefix, 3);
        }
    }
}

#[test]
fn an_abandoned_creation_stays_so_when_the_claim_that_borrowed_its_commit_dies() {
    play(3, Config { borrow_from: (0, Duration::ZERO), ..config() }, async |stage| {
        let creator = stage.home();
        let no_marker = BucketFault::Hang(Requests::WritesUnder(keys::CREATION_MARKERS));
        let _no_marker = stage.bucket.inject(Some(creator), no_marker);
        // It commits a record, and no page.
        let first_use = batch(Some("k"), &json!(null), &["PRAGMA foreign_keys = OFF"]);
        let die = async {
            stage.sim.sleep(seconds(1)).await;
            stage.crash(creator);
        };
        join(stage.request(creator, first_use), die).await.0.unwrap_err();

        let describe = async |node: Node| node.describe(&Account::own(&name(0))).await;
        let stop_checkpoints = async {
            stage.until(|| stage.times(Moment::Borrowed) > 0).await;
            let writes = Requests::WritesUnder(keys::DATABASES);
            stage.bucket.inject(None, BucketFault::Errors(writes, Refuser::Policy))
        };
        let (first, fault) = join(stage.call(stage.running()[0], describe), stop_checkpoints).await;
        assert!(first.unwrap().is_none());
        stage.crash(stage.owner(0));
        drop(fault);
        let record = || stage.audit.record(&name(0)).unwrap();
        assert_eq!(record().borrowed.len(), 1);

        stage.until(|| record().owner.is_none()).await;
        assert!(stage.call(stage.running()[0], describe).await.unwrap().is_none(), "it came back");
    });
}

#[test]
fn a_database_whose_deletion_was_announced_too_late_carries_on() {
    play(2, config(), async |stage| {
        stage.write(0, ROW).await;
        let hang = BucketFault::Hang(Requests::WritesUnder(keys::DATABASES));
        let hang = stage.bucket.inject(None, hang);
        stage.delete(0).await.unwrap_err();
        drop(hang);
        stage.sim.sleep(seconds(20)).await;
        stage.write(0, ROW).await;
        stage.export(0).await.unwrap();
        stage.until_asleep(0).await;
        assert_eq!(stage.times(Moment::Claimed), 1);
        stage.read_back(1).await;
    });
}

#[test]
fn a_listing_from_the_bucket_names_a_deletion_that_may_still_land() {
    play(1, config(), async |stage| {
        stage.run(0, &[CREATE]).await;
        stage.run(1, &[CREATE]).await;
        let die_once_announced = async {
            stage.sim.eventually(seconds(1), || stage.times(Moment::Checkpointed) > 0).await;
            stage.crash(stage.owner(0));
        };
        join(stage.delete(0), die_once_announced).await.0.unwrap_err();
        let list = async |it: Inspector| it.list(&ListingQuery::default()).await.unwrap();
        let listing = stage.inspect(Machine(9), 1000.0, list).await;
        assert_eq!((listing.databases.len(), listing.in_doubt), (2, vec![name(0)]));
    });
}

#[test]
fn a_listing_neither_waits_for_nor_claims_the_databases_of_a_frozen_node() {
    play(3, config(), async |stage| {
        for database in 0..24 {
            stage.run(database, &[[CREATE, "SELECT 1"][database % 2]]).await;
        }
        let frozen = stage.owner(0);
        let _frozen = stage.host(frozen).unwrap().freeze(None);
        let claims = stage.times(Moment::Claimed);
        for _before_and_after_its_seal in 0..2 {
            let (listed, took) = stage.timed(stage.list(stage.all_but(frozen)[0])).await;
            assert!(listed.unwrap().len() == 24 && took < seconds(1), "{took:?}");
            stage.sim.sleep(seconds(8)).await;
        }
        assert_eq!(stage.times(Moment::Claimed), claims);
    });
}
