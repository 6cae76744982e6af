//! The `fleet` object: one that is foreign, damaged or lost hides no database, and nor does a new secret.

use roost_format::backup::Placeholder;
use roost_format::keys::{self, Layout};
use roost_format::{DatabaseName, FleetRecord, Format, PolicyRecord, Stored};
use roost_node::world::{Bucket, Condition, Runtime};

use crate::harness::{Fleet, until};

/// A fleet of one node with no databases. It was created in this layout, and has the latest format.
pub async fn start_in(layout: Layout) -> Fleet {
    let mut fleet = Fleet::start(0).await;
    if layout == Layout::KindFirst {
        let record = FleetRecord { secret: [7; 32], format: Format::V3, layout };
        fleet.objects().set(keys::POLICY, Some(PolicyRecord::default().encode().into())).await;
        fleet.objects().set(keys::FLEET, Some(record.encode().into())).await;
        fleet.operate("upgrade").await.ok();
    }
    fleet.add_nodes(1).await;
    fleet
}

/// The same, stopped, with one note in `a`.
pub async fn fleet_in(layout: Layout) -> Fleet {
    let mut fleet = start_in(layout).await;
    fleet.db(0, "a").create_notes().await;
    fleet.db(0, "a").run(&["INSERT INTO notes VALUES ('kept')"]).await;
    fleet.drain(0).await;
    fleet
}

#[tokio::test]
async fn a_fleet_keeps_its_data_when_given_the_record_of_one_with_the_other_layout() {
    let (old, new) = tokio::join!(fleet_in(Layout::KindFirst), fleet_in(Layout::HashFirst));
    let of_old = old.objects().get(keys::FLEET).await;
    let of_new = new.objects().get(keys::FLEET).await;
    for (mut fleet, foreign, layout) in
        [(old, of_new, Layout::KindFirst), (new, of_old, Layout::HashFirst)]
    {
        fleet.objects().set(keys::FLEET, foreign).await;
        let bucket = fleet.setting("ROOST_BUCKET").unwrap();
        assert_eq!(fleet.roost(&["list", "--bucket", &bucket]).await.ok().trim(), "a");
        fleet.start_node(0).await;
        assert_eq!(fleet.db(0, "a").notes().await, ["kept"]);
        let stored = fleet.objects().get(keys::FLEET).await.unwrap();
        assert_eq!(FleetRecord::decode(&stored).unwrap().layout, layout);
    }
}

#[tokio::test]
async fn a_prefix_with_databases_in_both_layouts_is_refused() {
    let fleet = fleet_in(Layout::HashFirst).await;
    let (objects, key) = (fleet.objects(), keys::database(&"a".parse::<DatabaseName>().unwrap()));
    let record = objects.get(&key).await.unwrap();
    objects.0.put(Runtime::Log, &key, record.into(), Condition::Absent).await;
    fleet.refused_start(fleet.flags).await.fails(1, "both layouts");
    fleet.roost(&["verify"]).await.fails(7, "both layouts");
}

#[tokio::test]
async fn a_backup_with_a_damaged_or_lost_record_gives_up_its_databases_and_denies_none() {
    for layout in [Layout::KindFirst, Layout::HashFirst] {
        let (live, vault) = (fleet_in(layout).await, Fleet::start(0).await);
        live.back_up_into(&vault).await.ok();
        let bucket = vault.setting("ROOST_BUCKET").unwrap();
        let read = async |words| vault.operate(&format!("{words} --bucket {bucket}")).await;
        // A manifest vouches for the names, whatever has become of the placeholder.
        for damaged in [Some(b"damaged".to_vec()), None] {
            vault.objects().set(keys::FLEET, damaged).await;
            assert_eq!(read("list").await.ok().trim(), "a");
            read("export b none").await.fails(3, "b");
        }
        vault.restore_in_place().await;
        for key in vault.objects().keys(keys::GENERATIONS).await {
            vault.objects().set(&key, None).await;
        }
        for (damaged, export) in
            [(Some(b"damaged".to_vec()), "export a one"), (None, "export a two")]
        {
            vault.objects().set(keys::FLEET, damaged).await;
            assert_eq!(read("list").await.ok().trim(), "a");
            read(export).await.ok();
            for words in ["export b three", "inspect b", "history b"] {
                read(words).await.fails(7, "fleet");
            }
            let verified = read("verify").await;
            assert!(verified.exit == 7 && verified.out.contains("1 database"), "{verified:?}");
        }
    }
}

/// Follows "Replace the secret" in docs/security.md.
#[tokio::test]
async fn the_manuals_way_to_replace_the_secret_keeps_data_quarantine_and_backups() {
    const CRASH: &[&str] = &["SELECT roost_crash('segv')"];
    for layout in [Layout::KindFirst, Layout::HashFirst] {
        let (mut live, mut vault) = (fleet_in(layout).await, Fleet::start(0).await);
        live.start_node(0).await;
        live.db(0, "a").call(CRASH).try_send().await;
        until("the crash", async || !live.ended().is_empty()).await;
        live.start_node(0).await;
        let baton = live.db(0, "a").call(&["SELECT 1"]).executed().await.baton();
        live.back_up_into(&vault).await.ok();
        live.operate("fleet replace-secret").await.fails(1, "running: n0");

        live.drain(0).await;
        if layout == Layout::KindFirst {
            // As an earlier build leaves a fleet.
            for key in live.objects().keys(keys::PEERS).await {
                live.objects().set(&key, None).await;
            }
            live.objects().set(keys::SETTINGS, None).await;
            live.operate("fleet replace-secret").await.fails(7, "roost fleet set");
            live.operate("fleet set --retain 1d --tokens optional --max-token-life none")
                .await
                .ok();
        }
        live.operate("fleet replace-secret").await.ok();
        live.start_node(0).await;

        let resumed = live.db(0, "a").stream(Some(&baton), &["SELECT 1"]).executed().await;
        assert_eq!(resumed.refusal().1, "BATON_INVALID");
        live.db(0, "a").run(&["INSERT INTO notes VALUES ('new')"]).await;
        let bucket = vault.setting("ROOST_BUCKET").unwrap();
        let earlier = vault.backed_up(&bucket, keys::FLEET).await;
        live.back_up_into(&vault).await.ok();
        let later = vault.backed_up(&bucket, keys::FLEET).await;
        assert_ne!(later, earlier, "the backup's secret followed from the old one");
        let lineage = async || match Placeholder::decode(&vault.objects().get(keys::FLEET).await?) {
            Ok(Placeholder::Backup { lineage, .. }) => Some(lineage),
            _ => None,
        };
        let sound = lineage().await.unwrap();
        vault.objects().set(keys::FLEET, Some(b"damaged".to_vec())).await;
        live.back_up_into(&vault).await.ok();
        assert_eq!(lineage().await, Some(sound));

        vault.start_another().await;
        for fleet in [live, vault] {
            assert_eq!(fleet.db(0, "a").notes().await, ["kept", "new"]);
            assert_eq!(fleet.db(0, "a").call(CRASH).executed().await.refusal().1, "QUARANTINED");
        }
    }
}
