//! The buckets in `tests/stored`, which earlier builds wrote. Every later build must open each.

use std::fs;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use roost_format::{DatabaseRecord, FleetRecord, Format, Stored, keys, v1};
use serde_json::Value;

use crate::harness::{Call, Fleet, Issuer, Objects};

pub struct StoredBucket {
    manifest: Value,
    pub objects: Vec<(String, Vec<u8>)>,
}

impl StoredBucket {
    pub fn read(name: &str) -> Self {
        let path = format!("{}/../../tests/stored/{name}", env!("CARGO_MANIFEST_DIR"));
        let [manifest, contents] =
            ["json", "bin"].map(|extension| fs::read(format!("{path}.{extension}")).unwrap());
        let (manifest, mut rest): (Value, _) =
            (serde_json::from_slice(&manifest).unwrap(), &contents[..]);
        let object = |line: &Value| {
            let (key, length) = line.as_str().unwrap().split_once(' ').unwrap();
            (key.to_owned(), rest.split_off(..length.parse().unwrap()).unwrap().to_vec())
        };
        let objects = manifest["objects"].as_array().unwrap().iter().map(object).collect();
        Self { manifest, objects }
    }

    pub async fn upload(&self, objects: &Objects) {
        for (key, bytes) in &self.objects {
            objects.set(key, Some(bytes.clone())).await;
        }
    }

    /// Every row of every database, but for those in `except`.
    pub async fn check_rows(&self, fleet: &Fleet, token: &str, except: &[&str]) {
        const EVERY_ROW: [&str; 3] = [
            "SELECT id || ' ' || quote(body) FROM notes ORDER BY id",
            "SELECT 'found ' || rowid FROM words('note') ORDER BY rowid",
            "SELECT * FROM pragma_integrity_check WHERE integrity_check != 'ok'",
        ];
        let shortened = |row: String| match row.len() {
            ..100 => row,
            _ => format!("crc32 {}", crc32fast::hash(row.as_bytes())),
        };
        let databases = self.manifest["rows"].as_object().unwrap();
        for (name, expected) in databases.iter().filter(|(name, _)| !except.contains(&&name[..])) {
            let mut rows = Vec::new();
            for query in EVERY_ROW {
                let reply = fleet.db(0, name).call(&[query]).token(token).executed().await;
                assert_eq!(reply.sql_error(), None, "{name}");
                rows.extend(reply.column().into_iter().map(shortened));
            }
            assert_eq!(Value::from(rows), *expected, "{name}");
        }
    }

    /// Sends each request again, with a new token of the same caller. Each node forwards some.
    async fn check_repeats(&self, fleet: &Fleet, issuer: &Issuer) {
        for request in self.manifest["requests"].as_array().unwrap() {
            let text = |field: &str| request[field].as_str().unwrap();
            let token = issuer.token(text("caller")).await;
            let body = BASE64_STANDARD.decode(text("body")).unwrap();
            let call = |node, body: Vec<u8>| {
                let call =
                    Call::new(text("method").parse().unwrap(), fleet.address(node), text("path"));
                call.body(body).token(&token).key(text("key"))
            };
            for node in 0..fleet.size() {
                let reply = call(node, body.clone()).send().await;
                assert_eq!((reply.status, &reply.text[..]), (200, text("reply")), "{request}");
            }
            if text("path").ends_with("pipeline") {
                let reply = call(0, [&body[..], b" "].concat()).send().await;
                assert_eq!(reply.refusal().1, "IDEMPOTENCY_KEY_REUSED", "{request}");
            }
        }
    }
}

async fn check_rules(fleet: &Fleet, issuer: &Issuer) {
    assert!(fleet.operate("token revoked").await.ok().contains("token-0123456789abcdef"));
    for (name, scope, code) in [
        ("idle.a", "--prefix idle. --tenant idle", "TENANT_SUSPENDED"),
        ("acme.fifth", "--prefix acme. --tenant acme", "DATABASE_QUOTA_EXCEEDED"),
    ] {
        let create = fleet.db(0, name).call(&["CREATE TABLE t (x)"]);
        assert_eq!(create.token(&issuer.token(scope).await).send().await.refusal().1, code);
    }
    fleet.operate("delete acme.new").await.ok();
    fleet.operate("fork acme.awake acme.copy").await.ok();
}

/// Takes the changelog's steps. A node stays out until each is done, and none touches a database.
async fn migrate(fleet: &Fleet, stored: &StoredBucket, issuer: &Issuer) {
    let (objects, with_keys) =
        (fleet.objects(), format!("--keys={}", issuer.keys_file().display()));
    if FleetRecord::decode(&objects.get(keys::FLEET).await.unwrap()).unwrap().format < Format::V4 {
        fleet.refused_start(&[&with_keys]).await.fails(1, "run `roost upgrade`");
        fleet.operate("upgrade").await.ok();
        for (key, bytes) in stored.objects.iter().filter(|it| it.0.starts_with(keys::DATABASES)) {
            assert_eq!(objects.get(key).await.as_ref(), Some(bytes), "{key}");
        }
    }
    let has_run = !objects.keys(roost_layout::TERMS).await.is_empty();
    if has_run && objects.get(keys::SETTINGS).await.is_none() {
        fleet.refused_start(&["--retain=0"]).await.fails(1, "roost fleet set");
        fleet.operate("fleet set --retain 100y").await.fails(7, "all three");
        fleet.operate("fleet set --retain 100y --tokens required --max-token-life none").await.ok();
        fleet.refused_start(&[]).await.fails(1, "give it --keys");
        fleet.refused_start(&[&with_keys, "--retain=0"]).await.fails(1, "shorter --retain");
    }
}

async fn open(name: &str) {
    let (stored, issuer) = (StoredBucket::read(name), Issuer::new().await);
    let mut fleet = Fleet::start_with_keys(0, &issuer).await;
    if name.starts_with("format-1") {
        stored.upload(&fleet.original()).await;
        fleet.convert(&[]).await.ok();
        for (key, bytes) in stored.objects.iter().filter(|it| it.0.starts_with(keys::DATABASES)) {
            let (old, _) = v1::database_record(bytes).unwrap();
            let new = DatabaseRecord::decode(&fleet.objects().get(key).await.unwrap()).unwrap();
            assert_eq!(new.epoch.0, old.epoch.0 + u64::from(old.owner.is_some()), "{key}");
        }
    } else {
        stored.upload(&fleet.objects()).await;
    }
    fleet.roost(&["verify"]).await.ok();
    let past = || stored.manifest["past"].as_object().into_iter().flatten();
    for (file, state) in past() {
        let (state, bucket) = (state.as_str().unwrap(), fleet.setting("ROOST_BUCKET").unwrap());
        fleet.operate(&format!("export {state} {file} --bucket {bucket}")).await.ok();
    }

    migrate(&fleet, &stored, &issuer).await;
    fleet.add_nodes(2).await;
    for (file, _) in past() {
        fleet.operate(&format!("import {file} {file}")).await.ok();
    }
    let admin = issuer.token("--admin").await;
    stored.check_rows(&fleet, &admin, &[]).await;
    stored.check_repeats(&fleet, &issuer).await;
    stored.check_rows(&fleet, &admin, &[]).await;
    fleet.roost(&["upgrade"]).await.ok();
    for node in 0..fleet.size() {
        fleet.kill_and_wipe(node).await;
        fleet.start_node(node).await;
    }
    stored.check_repeats(&fleet, &issuer).await;
    stored.check_rows(&fleet, &admin, &[]).await;
    assert_eq!(fleet.get(0, "/db/deleted").await.status, 404);
    let write = fleet.db(0, "imported").call(&["INSERT INTO notes (body) VALUES (1) RETURNING id"]);
    assert_eq!(write.token(&admin).key("a new key").executed().await.column(), ["8"]);
    if stored.manifest["has_rules"] == true {
        check_rules(&fleet, &issuer).await;
    }
    fleet.roost(&["verify"]).await.ok();
}

#[tokio::test]
async fn a_bucket_of_format_1_with_the_early_layouts_is_converted_and_opens() {
    open("format-1-9353c57").await;
}

#[tokio::test]
async fn a_bucket_of_format_1_with_the_late_layouts_is_converted_and_opens() {
    open("format-1-b536d18").await;
}

#[tokio::test]
async fn a_bucket_of_format_2_opens() {
    open("format-2-6eb8f3a7").await;
}

#[tokio::test]
async fn a_bucket_of_format_3_opens() {
    open("format-3-d96828e8").await;
}

#[tokio::test]
async fn a_bucket_of_format_4_opens() {
    open("format-4-d2c3ce81").await;
}

#[tokio::test]
async fn so_does_one_of_the_last_release() {
    open("format-4-aa27ec44").await;
}

#[tokio::test]
async fn the_first_write_since_a_migration_can_be_undone_by_its_time() {
    let mut fleet = Fleet::start(0).await;
    StoredBucket::read("format-3-d96828e8").upload(&fleet.objects()).await;
    fleet.operate("upgrade").await.ok();
    fleet.operate("fleet set --retain 1d --tokens optional --max-token-life none").await.ok();
    fleet.add_nodes(1).await;
    let db = fleet.db(0, "imported");
    db.run(&["SELECT roost_owner()"]).await;
    let claimed = fleet.get(0, "/db/imported/history").await.json()["newest"]["at"].take();
    db.run(&["DELETE FROM notes"]).await;
    fleet.operate(&format!("restore imported --at {}", claimed.as_str().unwrap())).await.ok();
    assert_eq!(db.run(&["SELECT body FROM notes"]).await, ["a note"]);
}

#[tokio::test]
async fn a_backup_of_each_format_is_served() {
    let serve = async |format: u8| {
        let stored = StoredBucket::read(&format!("backup-{format}-aa27ec44"));
        let issuer = Issuer::new().await;
        let mut fleet = Fleet::start_with_keys(0, &issuer).await;
        stored.upload(&fleet.objects()).await;
        fleet.roost(&["verify"]).await.ok();
        migrate(&fleet, &stored, &issuer).await;
        // A restored fleet refuses the harness's token, which is from before the restore.
        fleet.start_another().await;
        let admin = issuer.token("--admin").await;
        stored.check_rows(&fleet, &admin, &[]).await;
        stored.check_repeats(&fleet, &issuer).await;
        fleet.roost(&["upgrade"]).await.ok();
        stored.check_rows(&fleet, &admin, &[]).await;
        fleet.roost(&["verify"]).await.ok();
    };
    futures::future::join_all([2, 3, 4].map(serve)).await;
}
