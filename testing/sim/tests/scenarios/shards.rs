//! The layout of keys that has the hash first. The simulated bucket finds nothing under a key that is
//! spelt in the other layout than its fleet's.

use std::collections::BTreeSet;

use roost_format::keys::{self, Layout, Shard};
use roost_format::{DatabaseName, FleetRecord, Format, Stored};
use roost_layout as layout;
use roost_node::{Config, Inspector, ListingQuery};
use roost_sim::clients::Manner;
use roost_sim::world::{Machine, Verb};

use crate::stage::{Stage, config, name, play, play_seeds, seconds};

const OPERATOR: Machine = Machine(99);

fn of_format_4() -> Config {
    Config { format: Format::V4, ..config() }
}

fn layout_of(stage: &Stage) -> Layout {
    FleetRecord::decode(&stage.bucket.bytes(keys::FLEET)).unwrap().layout
}

/// Each inspector begins by listing the terms and the databases of the older layout.
const CHECKS_OF_THE_LAYOUT: usize = 2;

/// The names on all pages, sorted, and how many listings that took.
async fn list_all(stage: &Stage, prefix: &str, limit: usize) -> (Vec<DatabaseName>, usize) {
    let mut query = ListingQuery {
        prefix: prefix.into(),
        after: None,
        limit,
        deleted: true,
        ..Default::default()
    };
    let list = async move |inspector: Inspector| {
        let mut names = Vec::new();
        loop {
            let page = inspector.list(&query).await.unwrap();
            names.extend(page.databases);
            query = ListingQuery { after: page.next, ..query };
            if query.after.is_none() {
                return names;
            }
        }
    };
    let mut names = Vec::new();
    let listing = async { names = stage.inspect(OPERATOR, 1000.0, list).await };
    let requests = stage.bucket.requests_during(listing).await;
    names.sort();
    (names, requests.iter().filter(|it| it.verb == Verb::List).count())
}

#[test]
fn a_new_fleet_of_format_4_has_the_hash_first_and_an_upgraded_one_keeps_its_layout() {
    for (is_upgraded, expected) in [(false, Layout::HashFirst), (true, Layout::KindFirst)] {
        play(0, of_format_4(), move |stage| async move {
            if is_upgraded {
                stage.create_in(Format::V3);
                stage.upgrade().await;
            }
            stage.grow(2).await;
            stage.write_all(8, Manner::DOGGED).await;
            stage.upgrade().await;
            stage.crash(stage.owner(0));
            stage.write_all(8, Manner::DOGGED).await;
            stage.read_back(8).await;
            assert_eq!(layout_of(&stage), expected);
        });
    }
}

#[test]
fn a_listing_has_each_name_once_and_a_prefix_takes_one_request_for_each_shard() {
    const NAMES: usize = 2500;
    play_seeds(1, 0, of_format_4(), async |stage| {
        stage.create_in(Format::V4);
        (0..NAMES).for_each(|n| stage.bucket.restore(&keys::database(&name(n)), Vec::new()));
        stage.bucket.restore(layout::STRAY_AMONG_RECORDS, Vec::new());
        for prefix in ["", "e", "e1", "e20", "e2499", "0", "f", "e//", "é"] {
            let mut expected = Vec::from_iter((0..NAMES).map(name));
            expected.retain(|name| name.as_str().starts_with(prefix));
            expected.sort();
            assert_eq!(list_all(&stage, prefix, 700).await.0, expected, "{prefix}");
        }
        assert_eq!(
            list_all(&stage, "e20", 1000).await.1,
            CHECKS_OF_THE_LAYOUT + usize::from(Shard::COUNT)
        );
    });
}

#[test]
fn a_listing_that_takes_many_rounds_has_each_name_once_in_either_layout() {
    const NAMES: usize = 70_000;
    for (format, listings) in [(Format::V3, 83), (Format::V4, 128)] {
        play_seeds(1, 0, of_format_4(), move |stage| async move {
            stage.create_in(format);
            let mut expected = Vec::from_iter((0..NAMES).map(name));
            expected.iter().for_each(|it| stage.bucket.restore(&keys::database(it), Vec::new()));
            expected.sort();
            let ((names, requests), took) =
                stage.timed(list_all(&stage, "", ListingQuery::MAX_LIMIT)).await;
            assert!(names == expected, "{format:?}: {} names", names.len());
            // One listing after another would take 7 s.
            assert!(took < seconds(2), "{format:?}: {took:?}");
            assert_eq!(requests, CHECKS_OF_THE_LAYOUT + listings, "{format:?}");
        });
    }
}

#[test]
fn a_long_listing_reads_only_the_records_of_deleted_databases() {
    play(1, Config { sleep_after: seconds(5), ..of_format_4() }, async |stage| {
        for database in 0..10 {
            stage.run(database, &["CREATE TABLE t (x)"]).await;
        }
        stage.delete(9).await.unwrap();
        stage.sim.sleep(seconds(30)).await;
        stage.run(0, &["INSERT INTO t VALUES (1)"]).await;
        let query = ListingQuery { long: true, ..ListingQuery::default() };
        let (list, mut details) =
            (async move |it: Inspector| it.list(&query).await.unwrap(), Vec::new());
        let listing =
            async { details = stage.inspect(OPERATOR, 1000.0, list).await.details.unwrap() };
        let mut reads = stage.bucket.requests_during(listing).await;
        reads.retain(|it| it.from == OPERATOR && it.verb == Verb::Get && it.key != keys::FLEET);
        assert_eq!(Vec::from_iter(reads.into_iter().map(|it| it.key)), [keys::database(&name(9))]);
        assert_eq!(details.len(), 9);
        for it in details {
            assert_eq!((it.size_bytes, it.written_ms.is_none()), (Some(8192), it.name == name(0)));
        }
    });
}

#[test]
fn a_fleet_that_has_lost_its_record_can_still_be_read_and_is_not_created_again() {
    play(1, of_format_4(), async |stage| {
        stage.write_all(1, Manner::DOGGED).await;
        stage.crash(Machine(0));
        for key in [keys::FLEET.to_owned()].into_iter().chain(stage.bucket.keys(layout::MEMBERS)) {
            stage.bucket.tamper(&key, |_| None);
        }
        let exists = async |it: Inspector| it.state(&name(0)).await.unwrap().unwrap().exists();
        assert!(stage.inspect(OPERATOR, 1000.0, exists).await);
        assert_eq!(stage.refusal_to_start().await.unwrap().key, keys::FLEET);
    });
}

/// Twelve random ids would share a shard two times in three.
#[test]
fn nodes_that_join_in_turn_put_their_logs_in_different_shards() {
    play(0, of_format_4(), async |stage| {
        for _ in 0..12 {
            stage.grow(1).await;
        }
        let members = stage.bucket.keys(layout::MEMBERS);
        let terms = members.iter().filter_map(|key| layout::term_of(key));
        assert_eq!(BTreeSet::from_iter(terms.map(Shard::of_term)).len(), 12);
    });
}
