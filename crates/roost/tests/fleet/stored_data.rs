//! The commands that go to the bucket itself, and what a node makes of another format there.

use std::cell::Cell;
use std::fs;

use roost_format::{DatabaseRecord, FleetRecord, Format, Stored, TermRecord, TermState, keys};
use roost_layout as layout;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Fleet, Ran, run, until};
use crate::whole_databases::{file_of_notes, notes_in};

impl Fleet {
    async fn import_notes(&self, name: &str, rows: usize) {
        fs::write(self.file("in"), file_of_notes("", rows)).unwrap();
        self.roost(&["import", name, "in"]).await.ok();
    }

    async fn export_from_bucket(&self, name: &str) -> Ran {
        self.roost(&["export", name, "out", "--bucket", &self.setting("ROOST_BUCKET").unwrap()])
            .await
    }

    async fn notes_in_bucket(&self, name: &str) -> Vec<String> {
        self.export_from_bucket(name).await.ok();
        notes_in(&fs::read(self.file("out")).unwrap())
    }

    async fn add_note(&self, name: &str, body: &str) {
        self.db(0, name).run(&[&format!("INSERT INTO notes (body) VALUES ('{body}')")]).await;
    }

    /// The record of the one term that there has been.
    async fn term(&self) -> TermRecord {
        let key = self.objects().keys(layout::TERMS).await.remove(0);
        TermRecord::decode(&self.objects().get(&key).await.unwrap()).unwrap()
    }

    async fn damaged_objects(&self) -> Vec<String> {
        let ran = self.roost(&["verify", "--json"]).await.fails(7, "DAMAGED");
        let object = |line: &Value| Some(line["object"].as_str()?.to_owned());
        let mut objects: Vec<_> = ran.json_lines().iter().filter_map(object).collect();
        objects.dedup();
        for named in &mut objects {
            let key = keys::Layout::key_of(named).0.into_owned();
            assert_eq!(*named, self.objects().stored_key(&key).await);
            *named = key;
        }
        objects
    }
}

#[tokio::test]
async fn with_every_node_killed_the_bucket_alone_gives_all_that_was_acknowledged() {
    let mut fleet = Fleet::start(3).await;
    let names = ["a", "b", "c", "d"];
    for name in names {
        fleet.import_notes(name, 60).await;
        fleet.add_note(name, "in a pack").await;
    }
    let objects = fleet.objects();
    until("a pack", async || !objects.keys(layout::PACKS).await.is_empty()).await;
    fleet.roost(&["delete", "d"]).await.ok();
    fleet.db(0, "d").create_notes().await;
    fleet.db(0, "new").create_notes().await;
    let mut expected = Vec::new();
    for name in names.into_iter().chain(["new"]) {
        fleet.add_note(name, "in a segment").await;
        expected.push((name, fleet.db(0, name).notes().await));
    }
    // All at once, so that none is left to seal another.
    (0..3).for_each(|node| fleet.signal(node, Signal::KILL));
    for node in 0..3 {
        fleet.kill_and_wipe(node).await;
    }

    for (name, notes) in &expected {
        assert_eq!(fleet.notes_in_bucket(name).await, *notes);
    }
    let before = objects.all().await;
    let totals = &fleet.roost(&["verify", "--json"]).await.json()["totals"];
    assert!(totals["databases"] == 5 && totals["commits_in_logs"].as_u64() >= Some(5), "{totals}");
    fleet.export_from_bucket("none").await.fails(3, "no database named none");
    fleet.export_from_bucket("a").await.ok();
    assert!(objects.all().await == before, "something was written");
    assert_eq!(fleet.term().await.state, TermState::Open);
}

#[tokio::test]
async fn verify_and_export_raise_no_false_alarm_beside_a_busy_fleet_and_a_failover() {
    let mut fleet = Fleet::start(3).await;
    fleet.import_notes("replaced", 200).await;
    fleet.db(0, "a").create_notes().await;
    fleet.db(0, "large").run(&["CREATE TABLE blobs AS SELECT 0 AS bytes"]).await;
    let (owner, other) = fleet.owner_and_other("a").await;
    let (acknowledged, is_done) = (Cell::new(0), Cell::new(false));
    let write = async {
        while !is_done.get() {
            fleet.db(other, "a").run(&["INSERT INTO notes VALUES ('x')"]).await;
            acknowledged.update(|count| count + 1);
        }
    };
    // Each drops layers, and the large commits bring checkpoints.
    let churn = async {
        let url = format!("--url=http://{}", fleet.address(other));
        while !is_done.get() {
            fleet.roost(&["import", "replaced", "in", &url]).await.ok();
            fleet.db(other, "large").run(&["UPDATE blobs SET bytes = randomblob(2000000)"]).await;
        }
    };
    let check = async {
        for round in 0..8 {
            if round == 4 {
                fleet.signal(owner, Signal::KILL);
            }
            let verified = fleet.roost(&["verify"]).await;
            // One that cannot be read in five tries is said to be unchecked, and no more.
            assert!(
                matches!(verified.exit, 0 | 1) && !verified.out.contains("DAMAGED"),
                "{verified:?}"
            );
            let at_least = acknowledged.get();
            assert!(fleet.notes_in_bucket("a").await.len() >= at_least);
        }
        is_done.set(true);
    };
    tokio::join!(write, churn, check);
    fleet.kill_and_wipe(owner).await;
    fleet.roost(&["verify"]).await.ok();
}

#[tokio::test]
async fn verify_names_each_object_that_is_damaged_or_missing() {
    let mut fleet = Fleet::start(1).await;
    fleet.import_notes("a", 60).await;
    fleet.add_note("a", "in a pack").await;
    until("a pack", async || !fleet.term().await.packs.is_empty()).await;
    fleet.add_note("a", "in a segment").await;
    fleet.kill_and_wipe(0).await;

    let (objects, term, name) = (fleet.objects(), fleet.term().await, "a".parse().unwrap());
    let layer = objects.keys(layout::LAYERS).await.remove(0);
    let (record, pack) = (keys::database(&name), keys::pack(term.packs[0].id));
    for key in [keys::FLEET, keys::POLICY, &keys::term(term.member.term), &record, &layer, &pack] {
        let intact = objects.get(key).await.unwrap();
        let mut flipped = intact.clone();
        flipped[intact.len() - 5] ^= 1;
        for harmed in [Some(flipped), Some(intact[..intact.len() / 2].to_vec()), None] {
            objects.set(key, harmed).await;
            assert_eq!(fleet.damaged_objects().await, [key]);
        }
        if ![keys::FLEET, keys::POLICY].contains(&key) {
            fleet.export_from_bucket("a").await.fails(7, &objects.stored_key(key).await);
        }
        objects.set(key, Some(intact)).await;
    }
    fleet.roost(&["verify", "a"]).await.ok();
    let segment = term.key_of(term.watermark);
    objects.set(&segment, Some(b"nonsense".to_vec())).await;
    objects.set(&keys::creation_marker(&name), None).await;
    assert_eq!(fleet.damaged_objects().await, [segment, keys::creation_marker(&name)]);
}

#[tokio::test]
async fn verify_refuses_a_copy_whose_records_are_older_than_its_log() {
    let mut fleet = Fleet::start(1).await;
    let objects = fleet.objects();
    fleet.import_notes("asleep", 1).await;
    fleet.import_notes("awake", 1).await;
    fleet.add_note("awake", "early").await;
    let [asleep, awake, unborn] =
        ["asleep", "awake", "unborn"].map(|name| keys::database(&name.parse().unwrap()));
    let early = [objects.get(&asleep).await, objects.get(&awake).await, None];

    fleet.add_note("asleep", "late").await;
    fleet.db(0, "unborn").create_notes().await;
    fleet.import_notes("awake", 5).await;
    let replaced = DatabaseRecord::decode(early[1].as_ref().unwrap()).unwrap();
    until("a renewal", async || fleet.term().await.superseded.includes(&replaced)).await;
    fleet.kill_and_wipe(0).await;
    assert!(fleet.roost(&["verify"]).await.ok().contains("cannot show that a copy"));

    let mut records = [asleep, awake.clone(), unborn];
    for (key, bytes) in records.iter().zip(early) {
        objects.set(key, bytes).await;
    }
    objects.set(&keys::creation_marker(&"unborn".parse().unwrap()), None).await;
    let mut damaged = fleet.damaged_objects().await;
    damaged.sort();
    records.sort();
    assert_eq!(damaged, records);

    fleet.export_from_bucket("awake").await.fails(7, "older copy");
    let bucket = fleet.setting("ROOST_BUCKET").unwrap();
    fleet.roost(&["export", "awake", "out", "--bucket", &bucket, "--allow-older"]).await.ok();
    fleet.start_node(0).await;
    fleet
        .roost(&["sql", "awake", "SELECT * FROM notes"])
        .await
        .fails(7, &objects.stored_key(&awake).await);
}

#[tokio::test]
async fn verify_notices_an_older_record_of_which_no_log_has_a_trace() {
    // In format 4 only the count of wakes shows it.
    let mut fleet = Fleet::start_with_flags(1, &["--test-format=4"]).await;
    let (objects, record) = (fleet.objects(), keys::database(&"a".parse().unwrap()));
    fleet.import_notes("a", 1).await;
    let older = objects.get(&record).await;
    // An import goes through no log, and leaves its database asleep.
    fleet.import_notes("a", 2).await;
    fleet.signal(0, Signal::TERM);
    assert!(fleet.exits_cleanly(0).await);
    fleet.roost(&["verify"]).await.ok();

    objects.set(&record, older).await;
    assert_eq!(fleet.damaged_objects().await, [layout::RECORDS]);
    fleet.roost(&["verify", "--lost-wakes=1"]).await.ok();
}

#[tokio::test]
async fn verify_names_a_record_that_is_older_or_gone_and_a_part_of_the_catalogue() {
    let mut fleet = Fleet::start_with_flags(1, &["--test-format=5"]).await;
    let (objects, name) = (fleet.objects(), "a".parse().unwrap());
    let (record, head) = (keys::database(&name), keys::catalogue_head(keys::Shard::of_name(&name)));
    fleet.import_notes("a", 1).await;
    let older = objects.get(&record).await;
    fleet.import_notes("a", 2).await;
    fleet.signal(0, Signal::TERM);
    assert!(fleet.exits_cleanly(0).await);
    let newest = objects.get(&record).await;

    objects.set(&keys::creation_marker(&name), None).await;
    for harmed in [older, None] {
        objects.set(&record, harmed).await;
        assert_eq!(fleet.damaged_objects().await, [&*record]);
    }
    objects.set(&record, newest).await;
    objects.set(&keys::creation_marker(&name), Some(Default::default())).await;
    objects.set(&head, None).await;
    assert_eq!(fleet.damaged_objects().await, [head]);
    fleet.roost(&["upgrade"]).await.ok();
    fleet.roost(&["verify"]).await.ok();
}

#[tokio::test]
async fn verify_finds_a_database_that_only_sqlite_can_tell_is_damaged() {
    let mut fleet = Fleet::start_with_flags(1, &["--sqlite-vec"]).await;
    let schema = "CREATE VIRTUAL TABLE texts USING fts5(body); INSERT INTO texts VALUES ('hello'); \
        CREATE VIRTUAL TABLE points USING vec0(at float[2]); INSERT INTO points (at) VALUES ('[1,2]')";
    fleet.roost(&["sql", "sound", schema]).await.ok();
    fleet.kill_and_wipe(0).await;
    let mut file = file_of_notes("", 20);
    file[4096..8192].fill(0xff);
    for (key, bytes) in
        roost_layout::seed::objects(Format::RELEASED, &"broken".parse().unwrap(), &file, || 1)
    {
        fleet.objects().set(&key, Some(bytes.into())).await;
    }
    fleet.roost(&["verify", "--quick"]).await.ok();
    let ran = fleet.roost(&["verify"]).await.fails(7, "1 database");
    assert!(
        ran.out.starts_with("DAMAGED database broken") && !ran.out.contains("sound"),
        "{ran:?}"
    );
}

#[tokio::test]
async fn verify_finds_no_damage_in_a_search_index_that_covers_only_some_rows() {
    let fleet = Fleet::start(1).await;
    let index = "CREATE VIRTUAL TABLE f USING fts4(x, content=t)";
    fleet.db(0, "a").run(&["CREATE TABLE t (x)", index, "INSERT INTO t VALUES ('a')"]).await;
    fleet.roost(&["verify", "a"]).await.ok();
}

#[tokio::test]
async fn doctor_passes_a_sound_bucket_and_leaves_nothing_in_it() {
    let fleet = Fleet::start(0).await;
    let report = fleet.roost(&["doctor", "--samples=20", "--races=24", "--json"]).await.json();
    assert!(report["fit"] == true && report["timing"]["write_ms"]["p99"].is_number(), "{report}");
    assert_eq!(fleet.objects().keys("").await, [""; 0]);
    fleet.roost(&["verify"]).await.fails(1, "no fleet has ever run");
}

#[tokio::test]
async fn stray_keys_hinder_neither_a_first_start_nor_verify() {
    let mut fleet = Fleet::start(1).await;
    fleet.kill_and_wipe(0).await;
    let objects = fleet.objects();
    for key in objects.keys("").await {
        objects.set(&key, None).await;
    }
    for key in layout::STRAYS_AMONG_TERMS {
        objects.set(key, Some(Vec::new())).await;
    }
    fleet.start_node(0).await;
    fleet.db(0, "a").create_notes().await;
    assert_eq!(fleet.roost(&["verify", "--json"]).await.json()["totals"]["terms"], 1);
}

/// `fleet` with another version in its envelope.
fn of_version(record: Vec<u8>, version: u8) -> Vec<u8> {
    let own = FleetRecord::decode(&record).unwrap().format;
    layout::shift_version(layout::FLEET, record, version as i8 - own as i8)
}

#[tokio::test]
async fn a_node_does_not_start_in_a_fleet_of_another_format() {
    let mut fleet = Fleet::start(1).await;
    fleet.kill_and_wipe(0).await;
    let objects = fleet.objects();
    let ours = objects.get(keys::FLEET).await.unwrap();
    for (version, advice) in [
        (Format::RELEASED as u8 + 1, "upgrade the node"),
        (1, "roost upgrade --bucket OLD --to NEW"),
    ] {
        objects.set(keys::FLEET, Some(of_version(ours.clone(), version))).await;
        let before = (objects.get(keys::FLEET).await, objects.keys(layout::TERMS).await);
        let serve = ["serve", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--data=n0"];
        run(&mut fleet.command(&serve), "").await.fails(1, advice);
        let verified = fleet.roost(&["verify"]).await.fails(1, "could not be checked");
        assert!(verified.out.contains("UNCHECKED fleet"));
        assert_eq!((objects.get(keys::FLEET).await, objects.keys(layout::TERMS).await), before);
    }
}

#[tokio::test]
async fn a_fleet_of_the_earlier_format_serves_and_is_upgraded_once_no_earlier_node_has_a_term() {
    let mut fleet = Fleet::start(1).await;
    fleet.kill_and_wipe(0).await;
    let objects = fleet.objects();
    let new = FleetRecord::decode(&objects.get(keys::FLEET).await.unwrap()).unwrap();
    for key in objects.keys("").await.iter().filter(|key| *key != keys::POLICY) {
        objects.set(key, None).await;
    }
    let upgraded = FleetRecord { layout: keys::Layout::KindFirst, ..new }.encode().to_vec();
    let earlier = Some(of_version(upgraded.clone(), new.format as u8 - 1));
    objects.set(keys::FLEET, earlier.clone()).await;
    fleet.start_node(0).await;
    fleet.db(0, "notes").create_notes().await;
    fleet.kill_and_wipe(0).await;
    objects.set(&objects.keys(layout::MEMBERS).await[0], Some(Vec::new())).await;
    fleet.roost(&["upgrade"]).await.fails(1, "are of an earlier build");

    fleet.start_node(0).await;
    let notes = fleet.db(0, "notes").notes().await;
    fleet.roost(&["verify"]).await.ok();
    assert_eq!(objects.get(keys::FLEET).await, earlier);
    for _ in 0..2 {
        fleet.roost(&["upgrade"]).await.ok();
        assert_eq!(objects.get(keys::FLEET).await.unwrap(), upgraded);
    }
    assert_eq!(fleet.db(0, "notes").notes().await, notes);
}

/// The first owner dies with a commit that is larger than a part. Whether its checkpoint had stored
/// that or the successor's claim spills it, the last node has only the parts to read it from.
#[tokio::test]
async fn a_layer_in_parts_outlives_two_owners_and_is_verified_and_deleted_whole() {
    const FILL: &str = "CREATE TABLE blobs AS
        WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 700)
        SELECT randomblob(50000) AS bytes FROM n";
    // To reach the end of a blob, SQLite reads all of its pages.
    const ENDS: &str = "SELECT hex(substr(bytes, -8)) FROM blobs ORDER BY rowid";
    let mut fleet = Fleet::start(3).await;
    let acknowledged = fleet.db(0, "large").run(&[FILL, ENDS]).await;
    assert_eq!(acknowledged.len(), 700);

    let (owner, other) = fleet.owner_and_other("large").await;
    fleet.kill_and_wipe(owner).await;
    assert_eq!(fleet.db(other, "large").run(&[ENDS]).await, acknowledged);
    fleet.start_node(owner).await;
    let (successor, last) = fleet.owner_and_other("large").await;
    fleet.kill_and_wipe(successor).await;
    assert_eq!(fleet.db(last, "large").run(&[ENDS]).await, acknowledged);
    fleet.roost(&["verify"]).await.ok();

    let (objects, name) = (fleet.objects(), "large".parse().unwrap());
    let layers = async || {
        DatabaseRecord::decode(&objects.get(&keys::database(&name)).await.unwrap()).unwrap().layers
    };
    until("the last owner to write the layer", async || !layers().await.is_empty()).await;
    let parts: Vec<_> = layers().await[0].parts().map(|part| keys::part(&name, part)).collect();
    assert_eq!(parts.len(), 9);
    let saved = objects.get(&parts[1]).await;
    objects.set(&parts[1], None).await;
    assert_eq!(fleet.damaged_objects().await, parts[1..2]);
    objects.set(&parts[1], saved).await;

    fleet.roost(&["delete", "large", &format!("--url=http://{}", fleet.address(last))]).await.ok();
    let are_gone =
        async || !objects.keys(layout::LAYERS).await.iter().any(|key| parts.contains(key));
    until("all parts to go", are_gone).await;
}

#[tokio::test]
async fn commands_go_on_writing_to_a_restored_database_that_refuses_plain_keys() {
    let mut fleet = Fleet::start(1).await;
    fleet.import_notes("a", 1).await;
    fleet.kill_and_wipe(0).await;
    fleet.objects().set(&keys::database(&"a".parse().unwrap()), Some(b"noise".into())).await;
    fleet.start_node(0).await;
    fleet.import_notes("a", 2).await;
    fleet.import_notes("a", 3).await;
    fleet.roost(&["sql", "a", "INSERT INTO notes (body) VALUES ('new')"]).await.ok();
    assert_eq!(fleet.notes_in_bucket("a").await.len(), 4);
    // Each refusal would cost a shell its TEMP tables.
    let script = "CREATE TEMP TABLE t (x);\nINSERT INTO t VALUES (1);\n";
    run(&mut fleet.command(&["shell", "a"]), script).await.ok();
}

#[tokio::test]
async fn no_export_of_a_fork_has_what_was_deleted_before_it() {
    let fleet = Fleet::start(1).await;
    // Several chunks, with overflow chains in each.
    fleet.import_notes("a", 300).await;
    let secrets = "SELECT replace(hex(zeroblob(rowid * 5)), '00', 'secret ') FROM notes";
    for (fork, table) in
        [("plain", "TABLE plain (x)"), ("search", "VIRTUAL TABLE search USING fts5(x)")]
    {
        let (create, fill) = (format!("CREATE {table}"), format!("INSERT INTO {fork} {secrets}"));
        fleet.db(0, "a").run(&[&create, &fill]).await;
        let shorten = format!("UPDATE {fork} SET x = hex(zeroblob(rowid * 9))");
        fleet.db(0, "a").run(&[&shorten, &format!("DELETE FROM {fork} WHERE rowid % 2")]).await;
        assert_eq!(fleet.fork(0, "a", fork).executed().await.status, 200);

        let from_node = fleet.export(0, fork).executed().await.bytes;
        assert!(!from_node.windows(6).any(|bytes| bytes == b"secret"), "{fork}");
        assert_eq!(notes_in(&from_node).len(), 300);
        fleet.export_from_bucket(fork).await.ok();
        let from_bucket = fs::read(fleet.file("out")).unwrap();
        assert!(!from_bucket.windows(6).any(|bytes| bytes == b"secret"), "{fork}");
        assert_eq!(notes_in(&from_bucket).len(), 300);
        assert_eq!(fleet.import(0, "back", from_bucket).executed().await.status, 200);
    }
}
