//! The manual's procedures that copy, replace or remove stored data, each followed as it is written, on a
//! new fleet and on one that was upgraded from format 3.

use std::time::SystemTime;

use roost_format::{FleetRecord, Stored, Timestamp, keys};
use roost_layout as layout;
use roost_node::world::{Bucket, Condition, Runtime};
use rustix::process::Signal;

use crate::harness::{Fleet, Objects};

const MANUAL: [&str; 3] = [
    include_str!("../../../../docs/backup.md"),
    include_str!("../../../../docs/bucket.md"),
    include_str!("../../../../docs/history.md"),
];
/// The manual's prefixes, and what each adds to the fleet's here.
const PREFIXES: [(&str, &str); 3] =
    [("s3://live/fleet", ""), ("s3://vault/fleet", VAULT), ("s3://vault/drill", DRILL)];
const VAULT: &str = "-vault";
const DRILL: &str = "-drill";
const BACK_UP: &str = "roost backup --bucket s3://live/fleet --to s3://vault/fleet";

/// Runs the story on both kinds of fleet. Each has one node, and `agent-7` with a layer and the note `kept`.
async fn on_both_fleets(story: impl AsyncFn(Fleet)) {
    let play = async |layout| {
        let mut fleet = crate::fleet_record::start_in(layout).await;
        fleet.db(0, "agent-7").create_notes().await;
        fleet.run("CREATE TABLE messages AS SELECT randomblob(300000)").await;
        fleet.stop().await;
        fleet.start_node(0).await;
        fleet.run("INSERT INTO notes VALUES ('kept')").await;
        story(fleet).await;
    };
    tokio::join!(play(keys::Layout::HashFirst), play(keys::Layout::KindFirst));
}

impl Fleet {
    /// Runs a command that the manual gives.
    async fn follow(&self, line: &str) -> String {
        self.follow_with(line, &[]).await
    }

    /// The same, with `values` in the place of some of its examples.
    async fn follow_with(&self, line: &str, values: &[(&str, &str)]) -> String {
        assert!(MANUAL.iter().any(|page| page.contains(line)), "the manual has no `{line}`");
        let mut line = line.strip_prefix("roost ").unwrap().to_owned();
        for (example, suffix) in PREFIXES {
            line = line.replace(example, &self.beside(suffix));
        }
        let line = values.iter().fold(line, |line, (example, value)| line.replace(example, value));
        self.operate(&line).await.ok()
    }

    fn beside(&self, suffix: &str) -> String {
        self.setting("ROOST_BUCKET").unwrap() + suffix
    }

    fn objects_beside(&self, suffix: &str) -> Objects {
        self.objects_at(&self.beside(suffix))
    }

    async fn run(&self, sql: &str) {
        self.db(0, "agent-7").run(&[sql]).await;
    }

    async fn expect_notes(&self, notes: &[&str]) {
        assert_eq!(self.db(0, "agent-7").notes().await, notes);
    }

    async fn number(&self, name: &str, field: &str) -> u64 {
        self.get(0, &format!("/db/{name}")).await.json()[field].as_u64().unwrap()
    }

    async fn stop(&mut self) {
        self.signal(0, Signal::TERM);
        assert!(self.exits_cleanly(0).await);
    }

    /// Has `agent-7` write one more layer, stops the node, and returns that layer's key.
    async fn stop_after_a_new_layer(&mut self) -> String {
        self.operate("export agent-7 checkpoint.sqlite").await.ok();
        let before = self.objects().keys(layout::LAYERS).await;
        self.run("INSERT INTO messages VALUES (randomblob(200000))").await;
        self.operate("export agent-7 checkpoint.sqlite").await.ok();
        self.stop().await;
        self.objects()
            .keys(layout::LAYERS)
            .await
            .into_iter()
            .find(|it| !before.contains(it))
            .unwrap()
    }

    async fn object_of_the_backup(&self, key: &str) -> Option<Vec<u8>> {
        let fleet = FleetRecord::decode(&self.objects().get(keys::FLEET).await?).unwrap();
        let vault = self.setting("ROOST_BUCKET")? + VAULT;
        self.backed_up(&vault, &fleet.layout.stored(key)).await
    }

    async fn restore_one_database(&self) {
        self.follow("roost export agent-7 agent-7.sqlite --bucket s3://vault/fleet").await;
        self.follow("roost import agent-7 agent-7.sqlite").await;
    }

    async fn restore_txid(&self, txid: u64) {
        self.follow_with("roost restore agent-7 --txid 1042", &[("1042", &txid.to_string())]).await;
    }
}

#[tokio::test]
async fn one_database_is_restored_from_a_backup_and_that_is_undone() {
    on_both_fleets(async |fleet| {
        fleet.follow(BACK_UP).await;
        fleet.run("INSERT INTO notes VALUES ('later')").await;
        let later = fleet.number("agent-7", "txid").await;
        fleet.restore_one_database().await;
        fleet.expect_notes(&["kept"]).await;
        fleet.restore_txid(later).await;
        fleet.follow(BACK_UP).await;
        fleet.run("DELETE FROM notes").await;
        fleet.restore_one_database().await;
        fleet.expect_notes(&["kept", "later"]).await;
    })
    .await;
}

#[tokio::test]
async fn a_fleet_is_restored_after_a_drill() {
    on_both_fleets(async |mut fleet| {
        fleet.operate("tenant quota agent-7 --databases 5").await.ok();
        fleet.follow(BACK_UP).await;
        fleet.follow("roost backup list --bucket s3://vault/fleet").await;
        fleet.follow("roost backup restore --bucket s3://vault/fleet --to s3://vault/drill").await;
        fleet.follow("roost verify --bucket s3://vault/drill").await;
        for suffix in [DRILL, ""] {
            fleet.kill_and_wipe(0).await;
            fleet.suffix = suffix;
            fleet.start_node(0).await;
            fleet.expect_notes(&["kept"]).await;
            fleet.run(&format!("INSERT INTO notes VALUES ('later{suffix}')")).await;
        }
        fleet.follow(BACK_UP).await;
        fleet.db(0, "newer").create_notes().await;
        let epochs = [fleet.number("agent-7", "epoch").await, fleet.number("newer", "epoch").await];

        fleet.kill_and_wipe(0).await;
        fleet.suffix = VAULT;
        fleet.start_node(0).await;
        fleet.follow_with("roost tenant recount", &[("recount", "recount agent-7")]).await;
        fleet.follow(BACK_UP).await;
        fleet.expect_notes(&["kept", "later"]).await;
        fleet.db(0, "newer").create_notes().await;
        for (name, before) in ["agent-7", "newer"].into_iter().zip(epochs) {
            assert!(fleet.number(name, "epoch").await > before + 16_000_000);
        }
    })
    .await;
}

#[tokio::test]
async fn another_tools_copy_of_a_stopped_fleet_is_a_sound_fleet() {
    on_both_fleets(async |mut fleet| {
        fleet.stop().await;
        let [Objects(from), Objects(to)] = ["", DRILL].map(|it| fleet.objects_beside(it));
        for key in from.list(Runtime::Log, "", None).await.unwrap() {
            let object = from.get(Runtime::Log, &key, None).await.unwrap().unwrap();
            to.put(Runtime::Log, &key, object.bytes, Condition::Absent).await;
        }
        let copy = format!("--bucket={}", fleet.beside(DRILL));
        fleet.refused_start(&[&copy]).await.fails(1, "roost fleet adopt");
        fleet.follow("roost fleet adopt --bucket s3://vault/drill").await;
        fleet.suffix = DRILL;
        fleet.follow("roost verify").await;
        fleet.start_node(0).await;
        fleet.expect_notes(&["kept"]).await;
        fleet.run("DELETE FROM notes").await;
        assert!(fleet.number("agent-7", "txid").await > 1 << 36);
    })
    .await;
}

#[tokio::test]
async fn a_lost_layer_is_put_back_from_a_backup_with_its_history() {
    on_both_fleets(async |mut fleet| {
        let key = fleet.stop_after_a_new_layer().await;
        fleet.follow(BACK_UP).await;
        fleet.objects().set(&key, None).await;
        fleet.operate("verify").await.fails(7, "found damage");
        fleet.objects().set(&key, fleet.object_of_the_backup(&key).await).await;
        fleet.follow("roost verify").await;
    })
    .await;
}

#[tokio::test]
async fn a_damaged_database_is_restored_from_a_backup_and_keeps_its_sound_states() {
    on_both_fleets(async |mut fleet| {
        fleet.follow(BACK_UP).await;
        fleet.run("INSERT INTO notes VALUES ('later')").await;
        let later = fleet.number("agent-7", "txid").await;
        let key = fleet.stop_after_a_new_layer().await;
        fleet.objects().set(&key, None).await;
        fleet.start_node(0).await;
        fleet.restore_one_database().await;
        fleet.expect_notes(&["kept"]).await;
        fleet.restore_txid(later).await;
        fleet.expect_notes(&["kept", "later"]).await;
    })
    .await;
}

#[tokio::test]
async fn a_database_whose_log_is_damaged_is_saved_and_imported() {
    on_both_fleets(async |mut fleet| {
        fleet.operate("export agent-7 checkpoint.sqlite").await.ok();
        let (objects, mut is_damaged) = (fleet.objects(), false);
        // The node may pack the commit before it is killed, and then no segment matters.
        while !is_damaged {
            fleet.run("INSERT INTO messages VALUES ('may be lost')").await;
            fleet.kill_and_wipe(0).await;
            for key in objects.keys(layout::LOG).await {
                objects.set(&key, objects.get(&key).await.map(|it| vec![1; it.len()])).await;
            }
            is_damaged = fleet
                .operate(&format!("export agent-7 x --bucket {}", fleet.beside("")))
                .await
                .exit
                == 7;
            fleet.start_node(0).await;
        }
        fleet
            .follow("roost export agent-7 agent-7.sqlite --bucket s3://live/fleet --allow-older")
            .await;
        fleet.follow("roost import agent-7 agent-7.sqlite").await;
        fleet.expect_notes(&["kept"]).await;
    })
    .await;
}

#[tokio::test]
async fn a_lost_policy_is_put_back_from_a_backup_or_from_an_empty_fleet() {
    on_both_fleets(async |mut fleet| {
        fleet.follow(BACK_UP).await;
        fleet.operate("tenant suspend agent-7").await.ok();
        fleet.kill_and_wipe(0).await;
        fleet.suffix = DRILL;
        fleet.start_node(0).await;
        fleet.suffix = "";
        for source in [VAULT, DRILL] {
            fleet.kill_and_wipe(0).await;
            let policy = match source {
                VAULT => fleet.object_of_the_backup(keys::POLICY).await,
                _ => fleet.objects_beside(source).get(keys::POLICY).await,
            };
            fleet.objects().set(keys::POLICY, policy).await;
            fleet.start_node(0).await;
            assert_eq!(fleet.db(0, "agent-7").call(&["SELECT 1"]).send().await.status, 403);
        }
    })
    .await;
}

#[tokio::test]
async fn a_mistake_is_looked_at_undone_done_again_and_made_final() {
    on_both_fleets(async |fleet| {
        let before = Timestamp::from(SystemTime::UNIX_EPOCH.elapsed().unwrap()).to_string();
        let (then, kept) = ([("'1m ago'", &*before)], fleet.number("agent-7", "txid").await);
        fleet.run("DELETE FROM notes").await;
        fleet.follow_with("roost fork agent-7 agent-7-before --at '1m ago'", &then).await;
        assert_eq!(fleet.db(0, "agent-7-before").notes().await, ["kept"]);
        let restored = fleet.follow_with("roost restore agent-7 --at '1m ago'", &then).await;
        fleet.expect_notes(&["kept"]).await;
        fleet.operate(restored.split_once("To undo that: roost ").unwrap().1.trim()).await.ok();
        fleet.expect_notes(&[]).await;

        fleet.follow("roost export agent-7 agent-7.sqlite").await;
        fleet.follow("roost import agent-7 agent-7.sqlite --yes").await;
        fleet.follow("roost delete agent-7 --yes").await;
        fleet.follow("roost import agent-7 agent-7.sqlite").await;
        fleet.operate(&format!("restore agent-7 --txid {kept}")).await.fails(1, "is not kept");
        fleet.expect_notes(&[]).await;
        assert_eq!(fleet.db(0, "agent-7-before").notes().await, ["kept"]);
        fleet.follow("roost verify").await;
    })
    .await;
}
