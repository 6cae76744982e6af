//! Buckets as real nodes left them, with every kind of object, and what their databases hold.

use std::sync::LazyLock;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use roost_format::catalogue::Head;
use roost_format::{
    DatabaseRecord, FleetRecord, Format, LayerRef, PolicyRecord, Secret, Stored, keys,
};
use roost_fuzz::Dice;
use roost_fuzz::rig::{Objects, Rig, rows};
use roost_layout as layout;
use serde_json::Value;

/// Small and large, asleep and with commits in the log.
pub const NAMES: [&str; 4] = ["small", "large", "small-awake", "large-awake"];
pub const READ: &str = "SELECT id, hex(substr(body, 1, 9)), hex(substr(body, -9)) FROM t";
/// It has been run once, so a repeat must find its idempotency record.
pub const FIRST_WRITE: &str = "INSERT INTO t (body) VALUES (randomblob(20)) RETURNING id";

pub struct Specimen {
    /// With a log that is still open, and then with that log sealed.
    pub buckets: [Objects; 2],
    /// What `READ` gives for each of `NAMES`.
    pub contents: Vec<Value>,
}

pub static SPECIMEN: LazyLock<Specimen> = LazyLock::new(|| specimen(Format::V4));
static LATEST: LazyLock<Specimen> = LazyLock::new(|| specimen(Format::V5));

pub fn any_specimen(dice: &mut Dice) -> &'static Specimen {
    [&SPECIMEN, &LATEST].into_iter().choose(dice).unwrap()
}

pub fn secrets_in(objects: &Objects) -> Vec<Secret> {
    objects.iter().flat_map(|(key, stored)| layout::secrets_in(key, stored)).collect()
}

fn specimen(format: Format) -> Specimen {
    // As in a fleet that was upgraded, so that the tests can name any object by its key.
    let fleet = FleetRecord { secret: [7; 32], format, layout: keys::Layout::KindFirst };
    let mut created = Objects::from([
        (keys::FLEET.into(), fleet.encode()),
        (keys::POLICY.into(), PolicyRecord::default().encode()),
    ]);
    let head = |part| (keys::catalogue_head(part), Head::new(part, 0, true).encode());
    created.extend(keys::Shard::all().filter(|_| format >= Format::V5).map(head));
    let index = (keys::INDEX_HEAD.into(), roost_format::index::Head::default().encode());
    created.extend((format >= Format::V5).then_some(index));
    let (open, contents) = Rig::run(1, created, |rig| fill(rig, format));
    let sealed = Rig::run(2, open.clone(), async |rig| {
        rig.start("n0").await.unwrap();
        rig.sleep_s(8).await;
        rig.bucket.objects()
    });
    for kind in
        [layout::FLEET, layout::TERMS, layout::LOG, layout::PACKS, layout::RECORDS, layout::LAYERS]
    {
        assert!(open.keys().any(|key| layout::selects(kind, key)), "no {kind}");
    }
    Specimen { buckets: [open, sealed], contents }
}

async fn fill(rig: Rig, format: Format) -> (Objects, Vec<Value>) {
    let node = rig.start_in(format, "n0").await.unwrap();
    let run = async |name, sql: &str| rows(&node, name, sql).await.unwrap();
    for name in NAMES {
        run(name, "CREATE TABLE t (id INTEGER PRIMARY KEY, body BLOB)").await;
        run(name, FIRST_WRITE).await;
        for row in (0..60).filter(|_| name.starts_with("large")) {
            run(name, &format!("INSERT INTO t VALUES (100 + {row}, randomblob(3500))")).await;
        }
    }
    rig.sleep_s(10).await;
    for round in 0..17 {
        rig.sleep_s(1).await;
        for name in &NAMES[2..] {
            run(name, &format!("INSERT INTO t VALUES (200 + {round}, randomblob(30))")).await;
        }
    }
    let objects = rig.bucket.objects();
    let mut contents = Vec::new();
    for name in NAMES {
        contents.push(run(name, READ).await);
    }
    (objects, contents)
}

/// One object whose key starts with `kind`.
pub fn any<'a>(dice: &mut Dice, objects: &'a Objects, kind: &str) -> (&'a String, &'a Bytes) {
    objects.iter().filter(|(key, _)| layout::selects(kind, key)).choose(dice).unwrap()
}

/// A layer: the record that names it, its reference there, and its key.
pub fn any_layer(dice: &mut Dice, objects: &Objects) -> (DatabaseRecord, LayerRef, String) {
    let name = NAMES.iter().filter(|name| name.starts_with("large")).choose(dice).unwrap();
    let record = DatabaseRecord::decode(&objects[&keys::database(&name.parse().unwrap())]).unwrap();
    let layer = record.layers[0];
    let key = keys::layer(&record.name, layer.id);
    (record, layer, key)
}
