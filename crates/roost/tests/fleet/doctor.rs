//! `roost doctor`, and a node's start, on buckets that are unfit in ways that a few requests do not show.

use std::time::Duration;

use roost_bucket::{Callers, Fault, Requests, Settings};
use roost_layout as layout;
use serde_json::Value;

use crate::harness::{Fleet, PATIENCE, run, until};

fn expiring(prefix: &str) -> Settings {
    Settings { expire_prefix: Some(prefix.into()), ..Settings::default() }
}

/// The checks that have this grade.
async fn graded(fleet: &Fleet, grade: &str, flags: &[&str]) -> Vec<String> {
    let ran = fleet.roost(&[&["doctor", "--samples=10", "--json"], flags].concat()).await;
    let report: Value = serde_json::from_str(&ran.out).unwrap();
    assert_eq!(ran.exit, if report["fit"] == true { 0 } else { 8 }, "{ran:?}");
    let checks = report["checks"].as_array().unwrap().iter();
    let checks = checks.filter(|check| check["grade"] == grade);
    checks.map(|check| check["name"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test]
async fn a_harmful_setting_is_found_in_the_settings_alone_and_in_the_replies_alone() {
    let fleet = Fleet::start(0).await;
    let cases: [(Settings, &[&str]); 8] = [
        (expiring(""), &["lifecycle rules"]),
        (expiring(&format!("test/{}", layout::prefix_of(layout::LOG))), &["lifecycle rules"]),
        (expiring(&format!("test/{}", layout::prefix_of(layout::RECORDS))), &["lifecycle rules"]),
        (expiring("test/probes/"), &[]),
        (expiring("test/other/"), &[]),
        (expiring(layout::LOG), &[]),
        (Settings { versioning: true, ..Settings::default() }, &["versioning"]),
        (Settings { object_lock: true, ..Settings::default() }, &["object lock"]),
    ];
    for (settings, failures) in cases {
        for (deny_settings, plain_replies) in [(false, false), (false, true), (true, false)] {
            let settings = Settings { deny_settings, plain_replies, ..settings.clone() };
            fleet.bucket.set_settings(settings.clone());
            assert_eq!(graded(&fleet, "failed", &["--races=10"]).await, failures, "{settings:?}");
            assert_eq!(fleet.objects().keys("").await, [""; 0]);
        }
    }
}

#[tokio::test]
async fn what_cannot_be_known_is_said() {
    let fleet = Fleet::start(0).await;
    assert_eq!(graded(&fleet, "unknown", &["--races=10"]).await, ["durability"]);
    fleet.bucket.set_settings(Settings {
        deny_settings: true,
        plain_replies: true,
        ..expiring("")
    });
    let said = fleet.roost(&["doctor", "--samples=10", "--races=10"]).await.ok();
    let unknown = "Check for yourself: lifecycle rules, versioning, object lock, durability.";
    assert!(said.contains(unknown) && said.contains("could have been missed"), "{said}");
}

/// With the default number of races, each half of this fails by chance once in 23,000 runs.
#[tokio::test]
async fn a_store_that_fails_one_race_in_a_hundred_is_caught() {
    let fleet = Fleet::start(0).await;
    for settings in [
        Settings { broken_create_fraction: 0.01, ..Settings::default() },
        Settings { broken_swap_fraction: 0.01, ..Settings::default() },
    ] {
        fleet.bucket.set_settings(settings);
        let failures = graded(&fleet, "failed", &["--requests-per-s=10000"]).await;
        assert!(failures.contains(&"races".into()), "{failures:?}");
    }
}

#[tokio::test]
async fn a_store_that_ignores_conditions_on_larger_objects_is_caught() {
    let fleet = Fleet::start(0).await;
    for bytes in [1 << 10, 4 << 20] {
        fleet.bucket.set_settings(Settings {
            unconditional_above_bytes: Some(bytes),
            ..Settings::default()
        });
        assert_eq!(graded(&fleet, "failed", &["--races=10"]).await, ["conditional writes"]);
        assert_eq!(fleet.objects().keys("").await, [""; 0]);
    }
}

#[tokio::test]
async fn a_store_whose_large_conditional_writes_are_not_atomic_is_caught() {
    let fleet = Fleet::start(0).await;
    for bytes in [100 << 10, 4 << 20] {
        fleet
            .bucket
            .set_settings(Settings { racy_above_bytes: Some(bytes), ..Settings::default() });
        assert_eq!(graded(&fleet, "failed", &["--races=40"]).await, ["races"]);
    }
}

#[tokio::test]
async fn a_store_that_loses_data_by_default_fails_unless_it_is_said_to_be_configured() {
    let fleet = Fleet::start(0).await;
    for (name, lacks) in [("SeaweedFS 30GB 4.48", "durability"), ("Tigris OS", "consistency")] {
        fleet
            .bucket
            .set_settings(Settings { server_name: name.parse().ok(), ..Settings::default() });
        assert_eq!(graded(&fleet, "failed", &["--races=10"]).await, [lacks]);
        assert!(
            graded(&fleet, "failed", &["--races=10", "--store-is-configured"]).await.is_empty()
        );
    }
}

#[tokio::test]
async fn a_node_starts_on_a_store_that_loses_data_by_default_only_if_it_is_said_to_be_configured() {
    for name in ["SeaweedFS 30GB 4.48", "Tigris OS"] {
        let mut fleet = Fleet::start_with_flags(0, &["--store-is-configured"]).await;
        let server_name = name.parse().ok();
        fleet.bucket.set_settings(Settings { server_name, ..Settings::default() });
        let serve = ["serve", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--data=n0"];
        run(&mut fleet.command(&serve), "").await.fails(1, "--store-is-configured");
        assert!(!fleet.objects().keys("").await.contains(&roost_format::keys::FLEET.into()));

        fleet.add_nodes(1).await;
        fleet.db(0, "notes").create_notes().await;
    }
}

#[tokio::test]
async fn no_backup_is_written_to_such_a_store_unless_it_is_said_to_be_configured() {
    let (live, vault) = (Fleet::start(1).await, Fleet::start(0).await);
    live.db(0, "notes").create_notes().await;
    for name in ["SeaweedFS 30GB 4.48", "Tigris OS"] {
        let server_name = name.parse().ok();
        vault.bucket.set_settings(Settings { server_name, ..Settings::default() });
        live.back_up_into(&vault).await.fails(8, "--store-is-configured");
    }
    let before = vault.objects().keys("").await;
    live.db(0, "later").create_notes().await;
    live.back_up_into(&vault).await.fails(8, "--store-is-configured");
    assert_eq!(vault.objects().keys("").await, before);

    let [to, endpoint] = ["ROOST_BUCKET", "ROOST_ENDPOINT"].map(|it| vault.setting(it).unwrap());
    let args = ["backup", "--to", &to, "--to-endpoint", &endpoint, "--store-is-configured"];
    assert_eq!(live.roost(&args).await.exit, 0);
}

#[tokio::test]
async fn no_node_serves_on_a_store_whose_large_conditional_writes_are_not_atomic() {
    let mut fleet = Fleet::start(0).await;
    let serve = ["serve", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--data=n0"];
    let racy = Settings { racy_above_bytes: Some(100 << 10), ..Settings::default() };
    // A verdict that has been copied from another store is dated long after its races.
    fleet.objects().set("probes/verdict", Some(b"passed 1000".into())).await;
    fleet.bucket.set_settings(racy);
    run(&mut fleet.command(&serve), "").await.fails(1, "does not enforce conditional writes");
    assert!(!fleet.objects().keys("").await.contains(&roost_format::keys::FLEET.into()));

    // A later start does not get another chance, until the operator gives it one.
    fleet.bucket.set_settings(Settings::default());
    run(&mut fleet.command(&serve), "").await.fails(1, "delete probes/verdict");
    fleet.objects().set("probes/verdict", None).await;
    fleet.add_nodes(1).await;

    // Only the first node holds large races.
    fleet
        .bucket
        .set_settings(Settings { racy_above_bytes: Some(100 << 10), ..Settings::default() });
    fleet.add_nodes(1).await;
}

#[tokio::test]
async fn no_backup_is_written_to_a_store_whose_large_conditional_writes_are_not_atomic() {
    let (live, vault) = (Fleet::start(1).await, Fleet::start(0).await);
    live.db(0, "notes").create_notes().await;
    vault
        .bucket
        .set_settings(Settings { racy_above_bytes: Some(100 << 10), ..Settings::default() });
    live.back_up_into(&vault).await.fails(8, "does not enforce conditional writes");
    assert_eq!(vault.objects().keys("").await, ["probes/verdict"]);
}

#[tokio::test]
async fn a_running_node_leaves_a_bucket_that_is_given_an_expiry() {
    let mut fleet = Fleet::start(1).await;
    fleet.db(0, "notes").create_notes().await;
    fleet.bucket.set_settings(expiring(&format!("test/{}", layout::prefix_of(layout::LOG))));
    let exit = tokio::time::timeout(PATIENCE, fleet.exits_cleanly(0)).await;
    assert!(!exit.expect("the node serves on"));

    fleet.bucket.set_settings(Settings::default());
    fleet.start_node(0).await;
    assert_eq!(fleet.get(0, "/db/notes").await.status, 200);
}

#[tokio::test]
async fn objects_that_doctor_could_not_delete_do_not_disturb_a_fleet() {
    let mut fleet = Fleet::start(1).await;
    fleet.kill_and_wipe(0).await;
    let objects = fleet.objects();
    for key in objects.keys("").await {
        objects.set(&key, None).await;
    }
    for root in roost_format::keys::ROOTS
        .iter()
        .filter(|root| root.ends_with('/') && **root != layout::MEMBERS)
    {
        objects.set(&format!("{root}probes/0123/0000007"), Some(b"witness".into())).await;
    }
    fleet.start_node(0).await;
    fleet.db(0, "notes").create_notes().await;
    assert_eq!(fleet.roost(&["list"]).await.ok().trim(), "notes");
    fleet.roost(&["verify"]).await.ok();
}

#[tokio::test]
async fn a_node_that_starts_on_a_bucket_with_an_expiry_logs_an_error() {
    let mut fleet = Fleet::start_with_flags(1, &["--allow-expiry"]).await;
    let errors = |fleet: &Fleet| {
        let lines = fleet.log(0).into_iter().map(|line| line.to_string());
        lines.filter(|line| line.contains("ERROR") && line.contains("lifecycle rules")).count()
    };
    for settings in [
        expiring(&format!("test/{}", layout::prefix_of(layout::LAYERS))),
        Settings { deny_settings: true, ..expiring("") },
    ] {
        fleet.kill_and_wipe(0).await;
        let before = errors(&fleet);
        fleet.bucket.set_settings(settings);
        fleet.start_node(0).await;
        until("the node to report the rule", async || errors(&fleet) > before).await;
    }
}

#[tokio::test]
async fn a_node_does_not_start_on_a_bucket_with_an_expiry_unless_told_to() {
    let mut fleet = Fleet::start(1).await;
    fleet.kill_and_wipe(0).await;
    fleet.bucket.set_settings(expiring(&format!("test/{}", layout::prefix_of(layout::LAYERS))));
    let serve = ["serve", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--data=n0"];
    let refuses = async || run(&mut fleet.command(&serve), "").await.fails(1, "--allow-expiry");
    refuses().await;

    // Nor does it go on, if the store says so only after the node has stopped waiting.
    let control = fleet.bucket.control();
    for fault in [Fault::Stall, Fault::ProxyErrors { requests: Requests::Reads, status: 503 }] {
        let fault = control.inject(Callers::All, fault).await.unwrap();
        let lift = async {
            tokio::time::sleep(Duration::from_secs(4)).await;
            control.lift(fault).await.unwrap();
        };
        tokio::join!(refuses(), lift);
    }
}

/// A new prefix that was left out would be open to a lifecycle rule, unnoticed.
#[test]
fn doctor_looks_under_every_documented_prefix() {
    let formats = include_str!("../../../../docs/internals/formats.md");
    let table = formats.lines().skip_while(|line| !line.starts_with("| key |")).skip(2);
    let keys: Vec<_> = table.map_while(|row| row.strip_prefix("| `")).collect();
    assert!(!keys.is_empty());
    for key in keys.iter().filter(|key| !key.starts_with("probes/") && !key.starts_with("backup/"))
    {
        assert!(roost_format::keys::ROOTS.iter().any(|root| key.starts_with(root)), "{key}");
    }
}
