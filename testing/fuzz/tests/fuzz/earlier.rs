//! The buckets of formats 2 and 3 in `tests/stored`, with limits that real nodes cannot be given.

use std::sync::Arc;
use std::time::Duration;

use roost_format::{DatabaseRecord, Format, Stored, keys};
use roost_fuzz::rig::{Objects, Rig, rows};
use roost_node::world::Runtime;
use roost_node::{Account, Caller, Config, Inspector, Operator, Upgrade, upgrade_fleet};
use roost_sim::world::Host;
use serde_json::Value;

use crate::formats::read_bundle;

/// It has plain commits in a pack, in segments and in an overflow object, of a term that is open.
const AWAKE: &str = "acme.awake";

/// The objects, and how many notes [`AWAKE`] has.
fn stored(name: &str) -> (Objects, usize) {
    let path = format!("{}/../../tests/stored/{name}", env!("CARGO_MANIFEST_DIR"));
    let [manifest, contents] =
        ["json", "bin"].map(|extension| std::fs::read(format!("{path}.{extension}")).unwrap());
    let manifest: Value = serde_json::from_slice(&manifest).unwrap();
    let mut rest = bytes::Bytes::from(contents);
    let object = |line: &Value| {
        let (key, length) = line.as_str().unwrap().split_once(' ').unwrap();
        (key.to_owned(), rest.split_to(length.parse().unwrap()))
    };
    let rows = manifest["rows"][AWAKE].as_array().unwrap().iter();
    let notes = rows.filter(|row| !row.as_str().unwrap().starts_with("found")).count();
    (manifest["objects"].as_array().unwrap().iter().map(object).collect(), notes)
}

async fn migrate(rig: &Rig) {
    let process = rig.sim.new_process("operator");
    let (host, bucket) = (Arc::new(Host::new(&rig.sim, process)), Arc::new(rig.bucket.clone()));
    let steps = async move {
        let upgraded = upgrade_fleet(host.clone(), bucket.clone(), Format::RELEASED).await;
        assert_eq!(upgraded, Ok(Upgrade::Done(Format::RELEASED)));
        let operator = Operator::new(host, bucket);
        operator.change_settings(true, |it| it.retain = Duration::from_secs(3600)).await.unwrap();
    };
    rig.sim.call(process, Some(Runtime::Requests), steps).await.unwrap();
}

#[test]
fn a_claim_borrows_plain_commits_and_the_next_replays_those_and_encrypted_ones() {
    for name in ["format-2-6eb8f3a7", "format-3-d96828e8"] {
        let (objects, notes) = stored(name);
        let at_the_crash = Rig::run(1, objects, async |rig| {
            migrate(&rig).await;
            let borrowing = Config { borrow_from: Default::default(), ..Config::new("a", "a") };
            let node = rig.start_with(borrowing).await.unwrap();
            while rows(&node, AWAKE, "INSERT INTO notes (body) VALUES ('new')").await.is_none() {
                rig.sleep_s(1).await;
            }
            rig.bucket.objects()
        });
        let record = &at_the_crash[&keys::database(&AWAKE.parse().unwrap())];
        let record = DatabaseRecord::decode(record).unwrap();
        assert_eq!((record.format(), record.borrowed.len()), (Format::RELEASED, 1));
        assert!(record.has_plain_past());

        let counted = Rig::run(2, at_the_crash, async |rig| {
            let node = rig.start("b").await.unwrap();
            rig.sleep_s(30).await;
            rows(&node, AWAKE, "SELECT count(*) FROM notes").await.unwrap()
        });
        assert_eq!(counted[0][0]["value"], (notes + 1).to_string());
    }
}

#[test]
fn plain_commits_are_erased_from_a_log_that_is_kept_and_their_reader_reads_the_record_again() {
    let (mut objects, _) = stored("format-3-d96828e8");
    let record_of = |name: &str| keys::database(&name.parse().unwrap());
    let owner_of = |name: &str| DatabaseRecord::decode(&objects[&record_of(name)]).unwrap().owner;
    // Two nodes had three databases awake. The damaged record of one keeps the log that has the other.
    let pairs = [(AWAKE, "acme.new"), (AWAKE, "acme.layered"), ("acme.new", "acme.layered")];
    let (doomed, damaged) = pairs.into_iter().find(|(a, b)| owner_of(a) == owner_of(b)).unwrap();
    objects.insert(record_of(damaged), "damaged".into());
    let before = objects[&record_of(doomed)].clone();

    Rig::run(1, objects, async move |rig| {
        migrate(&rig).await;
        let (node, name) = (rig.start("a").await.unwrap(), doomed.parse().unwrap());
        rig.sleep_s(15).await;
        node.delete(&Account::own(&name), Caller::ANY_WRITER, None).await.unwrap();
        rig.sleep_s(15 * 60).await;
        let bundles = rig.bucket.objects().into_values().filter_map(|it| read_bundle(&it).ok());
        let commits = Vec::from_iter(bundles.flat_map(|it| it.1).filter(|it| it.name == name));
        assert!(!commits.is_empty() && commits.iter().all(|it| it.is_blank()), "{commits:?}");

        let host = Arc::new(Host::new(&rig.sim, rig.sim.new_process("reader")));
        let reader = Inspector::new(host, Arc::new(rig.bucket.clone()), 1000.0);
        rig.bucket.answer_next_read(&record_of(doomed), before);
        let pages = reader.state(&name).await.map(|it| it.map_or(0, |it| it.record.page_count));
        assert_eq!(pages, Ok(0));
    });
}
