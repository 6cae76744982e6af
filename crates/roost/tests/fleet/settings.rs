//! The settings that belong to the whole fleet, and `roost fleet`.

use roost_format::keys;
use serde_json::json;

use crate::harness::{Call, Fleet, Issuer, until};
use crate::whole_databases::notes_in;

async fn status_with(fleet: &Fleet, node: usize, token: &str) -> u16 {
    Call::get(fleet.address(node), "/fleet").token(token).send().await.status
}

#[tokio::test]
async fn a_node_cannot_shorten_the_fleets_retention_and_an_operator_can() {
    let mut fleet = Fleet::start_with_flags(1, &["--retain=30d"]).await;
    for flag in ["--retain=0", "--retain=29d"] {
        fleet.refused_start(&[flag]).await.fails(1, "roost fleet set --retain");
    }
    fleet.drain(0).await;
    fleet.flags = &[];
    fleet.start_node(0).await;
    let retained_s =
        async |fleet: &Fleet| fleet.operate("fleet show --json").await.json()["retain_s"].take();
    assert_eq!(retained_s(&fleet).await, 30 * 86400);

    fleet.db(0, "a").create_notes().await;
    let keeps_history = async || {
        fleet.db(0, "a").run(&["INSERT INTO notes VALUES ('more')"]).await;
        let extent = fleet.get(0, "/db/a/history").await.json();
        extent["oldest"]["txid"] != extent["newest"]["txid"]
    };
    assert!(keeps_history().await);
    fleet.operate("fleet set --retain 0").await.ok();
    until("the running node to obey", async || !keeps_history().await).await;
    fleet.add_nodes(1).await;
    assert_eq!(retained_s(&fleet).await, 0);
}

#[tokio::test]
async fn a_history_has_no_gap_after_the_retention_was_zero_for_a_while() {
    let fleet = Fleet::start(1).await;
    let (db, mut count) = (fleet.db(0, "a"), 0);
    db.create_notes().await;
    for (retain, logged) in [("0", "0s"), ("1h", "1h")] {
        fleet.roost(&["fleet", "set", "--retain", retain]).await.ok();
        until("the node to obey", async || {
            fleet
                .log(0)
                .iter()
                .any(|it| it.to_string().contains(&format!(r#""retain":"{logged}""#)))
        })
        .await;
        db.run(&["INSERT INTO notes VALUES ('more')"]).await;
        count += 1;
    }
    // An export makes a checkpoint.
    for _ in 0..3 {
        fleet.get(0, "/db/a/file").await;
        db.run(&["INSERT INTO notes VALUES ('more')"]).await;
        count += 1;
    }
    let oldest = fleet.get(0, "/db/a/history").await.json()["oldest"]["txid"].as_u64().unwrap();
    assert!(oldest < count);
    for txid in oldest..=count {
        let file = fleet.get(0, &format!("/db/a/file?txid={txid}")).await;
        assert_eq!(notes_in(&file.bytes).len() as u64 + 1, txid);
    }
    fleet.operate("verify").await.ok();
}

#[tokio::test]
async fn a_node_that_would_accept_more_than_the_fleet_stays_out() {
    let issuer = Issuer::new().await;
    let mut fleet = Fleet::start_with_keys_and_flags(1, &issuer, &["--max-token-life=2h"]).await;
    fleet.refused_start(&[]).await.fails(1, "give it --keys");
    fleet.refused_start(&["--insecure"]).await.fails(1, "give it --keys");
    let keys = format!("--keys={}", issuer.keys_file().display());
    fleet.refused_start(&[&keys, "--max-token-life=3h"]).await.fails(1, "may last for 2h");

    fleet.flags = &[];
    fleet.add_nodes(1).await;
    let lasting = issuer.token("--admin --expires-in 3h").await;
    assert_eq!(status_with(&fleet, 1, &lasting).await, 401);
    fleet.operate("fleet set --max-token-life none").await.ok();
    until("the limit to go", async || status_with(&fleet, 0, &lasting).await == 200).await;

    for loss in [None, Some(b"damaged".to_vec())] {
        let before = fleet.objects().get(keys::SETTINGS).await;
        fleet.objects().set(keys::SETTINGS, loss).await;
        until("a node to mend it", async || fleet.objects().get(keys::SETTINGS).await == before)
            .await;
    }
}

/// So it goes when the first node that is upgraded is the one with the wrong flags.
#[tokio::test]
async fn the_strictest_flags_win_although_a_laxer_node_came_first() {
    let issuer = Issuer::new().await;
    let mut fleet = Fleet::start_with_flags(1, &["--retain=0"]).await;
    fleet.flags = Vec::leak(vec![&*format!("--keys={}", issuer.keys_file().display()).leak()]);
    fleet.start_another().await;
    assert!(!fleet.exits_cleanly(0).await);
    assert_eq!(
        fleet.operate("fleet show --json").await.json(),
        json!({"retain_s": 86400, "tokens": "required", "max_token_life_s": null, "refuses_tokens_before": null})
    );
    fleet.operate("fleet set --tokens optional").await.ok();
    fleet.flags = &[];
    fleet.start_node(0).await;
    fleet.db(0, "a").create_notes().await;
}

#[tokio::test]
async fn a_restored_fleet_refuses_the_tokens_that_may_have_been_revoked_since_its_backup() {
    let issuer = Issuer::new().await;
    let live = Fleet::start_with_keys(1, &issuer).await;
    let mut vault = Fleet::start_with_keys(0, &issuer).await;
    live.back_up_into(&vault).await.ok();
    let stolen = issuer.token("--admin").await;
    live.operate(&format!("token revoke {stolen}")).await.ok();

    vault.refused_start(&[]).await.fails(1, "give it --keys");
    vault.start_another().await;
    let refusal = Call::get(vault.address(0), "/fleet").token(&stolen).send().await.refusal();
    assert_eq!(refusal, (401, "TOKEN_REVOKED".into()));
    let fresh = issuer.token("--admin").await;
    assert_eq!(status_with(&vault, 0, &fresh).await, 200);

    vault.roost(&["token", "revoke", &stolen, "--token", &fresh]).await.ok();
    vault.operate("fleet set --accept-earlier-tokens").await.ok();
    until("earlier tokens to work", async || vault.get(0, "/fleet").await.status == 200).await;
    assert_eq!(status_with(&vault, 0, &stolen).await, 401);
}

#[tokio::test]
async fn lost_settings_never_pass_for_ones_that_demand_nothing() {
    let issuer = Issuer::new().await;
    let mut live = Fleet::start_with_keys_and_flags(1, &issuer, &["--retain=30d"]).await;
    let vault = Fleet::start(0).await;
    live.back_up_into(&vault).await.ok();
    let copied = vault.objects().all().await;
    live.drain(0).await;
    live.objects().set(keys::SETTINGS, None).await;

    let commands = ["verify", "fleet show", "fleet replace-secret", "fleet set --retain 30d"];
    let (backup, keyless, commands) = tokio::join!(
        live.back_up_into(&vault),
        live.refused_start(&[]),
        futures::future::join_all(commands.map(|words| live.operate(words))),
    );
    backup.fails(7, "settings");
    keyless.fails(1, "all three settings");
    for ran in commands {
        assert!(ran.exit == 7 && format!("{ran:?}").contains("settings"), "{ran:?}");
    }
    assert!(vault.objects().all().await == copied);
    live.operate("fleet set --retain 30d --tokens required --max-token-life none").await.ok();
    live.start_node(0).await;
    live.back_up_into(&vault).await.ok();
}

#[tokio::test]
async fn a_backup_that_loses_its_settings_before_or_after_its_restore_refuses_earlier_tokens() {
    let issuer = Issuer::new().await;
    let live = Fleet::start_with_keys(1, &issuer).await;
    let mut vault = Fleet::start_with_keys(0, &issuer).await;
    live.back_up_into(&vault).await.ok();
    let stolen = issuer.token("--admin").await;
    let set = "fleet set --retain 1d --tokens required --max-token-life none";

    vault.restore_in_place().await;
    vault.objects().set(keys::SETTINGS, None).await;
    vault.refused_start(&[]).await.fails(1, "all three settings");
    vault.operate(set).await.ok();
    vault.start_another().await;
    let fresh = issuer.token("--admin").await;
    assert_eq!(status_with(&vault, 0, &stolen).await, 401);

    vault.drain(0).await;
    vault.objects().set(keys::SETTINGS, None).await;
    vault.operate(set).await.ok();
    vault.start_node(0).await;
    assert_eq!(status_with(&vault, 0, &stolen).await, 401);
    assert_eq!(status_with(&vault, 0, &fresh).await, 200);
}
