//! Earlier states, over HTTP and by the commands.

use std::time::SystemTime;

use roost_format::Timestamp;
use serde_json::{Value, json};

use crate::harness::{Call, Fleet, Issuer};
use crate::whole_databases::notes_in;

impl Fleet {
    fn post(&self, path: &str, body: Value) -> Call {
        Call::post(self.address(0), &format!("/db/a/{path}"), body.to_string())
    }

    fn look(&self, path: &str) -> Call {
        Call::get(self.address(0), &format!("/db/a/{path}"))
    }

    /// Returns the transaction that it made.
    async fn commit(&self, sql: &str) -> u64 {
        let reply = self.db(0, "a").call(&[sql]).executed().await;
        reply.headers["roost-txid"].to_str().unwrap().parse().unwrap()
    }
}

fn now() -> String {
    Timestamp::from(SystemTime::UNIX_EPOCH.elapsed().unwrap()).to_string()
}

#[tokio::test]
async fn a_bad_delete_is_undone_by_a_restore_and_that_by_another() {
    let fleet = Fleet::start(2).await;
    let db = fleet.db(1, "a");
    db.create_notes().await;
    let good = fleet.commit("INSERT INTO notes VALUES ('kept')").await;
    let before = now();
    let bad = fleet.commit("DELETE FROM notes").await;
    let extent = fleet.look("history").executed().await.json();
    assert_eq!([&extent["oldest"]["txid"], &extent["newest"]["txid"]], [0, bad]);

    for query in [format!("txid={good}"), format!("at={}", before.replace('Z', "+00:00"))] {
        let file = fleet.look(&format!("file?{query}")).executed().await;
        assert_eq!(file.headers["roost-txid"], good.to_string());
        assert_eq!(notes_in(&file.bytes), ["kept"]);
    }
    fleet.post("fork", json!({"to": "b", "txid": good})).executed().await;
    assert_eq!(fleet.db(0, "b").notes().await, ["kept"]);

    let open = db.call(&["BEGIN", "INSERT INTO notes VALUES ('late')"]).executed().await.baton();
    let restore = fleet.post("restore", json!({"at": before})).key("k");
    assert_eq!(restore.executed().await.json(), json!({"name": "a", "txid": bad + 1}));
    let commit = db.stream(Some(&open), &["COMMIT"]).executed().await;
    assert_eq!(commit.sql_error().unwrap(), "TRANSACTION_LOST");
    fleet.commit("INSERT INTO notes VALUES ('new')").await;
    assert_eq!(restore.executed().await.json()["txid"], bad + 1);
    assert_eq!(db.notes().await, ["kept", "new"]);

    fleet.post("restore", json!({"txid": bad})).executed().await;
    assert!(db.notes().await.is_empty());
}

#[tokio::test]
async fn a_state_that_is_misnamed_or_not_kept_is_refused_and_nothing_changes() {
    let fleet = Fleet::start(1).await;
    for call in [fleet.look("history"), fleet.post("restore", json!({"txid": 0}))] {
        assert_eq!(call.executed().await.refusal(), (404, "NO_SUCH_DATABASE".into()));
    }
    fleet.db(0, "a").create_notes().await;
    let extent = fleet.look("history").executed().await.json();
    for (field, value, status, code) in [
        ("txid", json!(99), 400, "IN_THE_FUTURE"),
        ("txid", json!(u64::MAX), 400, "IN_THE_FUTURE"),
        ("txid", json!(-1), 400, "BAD_REQUEST"),
        ("at", json!("9999-01-01T00:00:00Z"), 400, "IN_THE_FUTURE"),
        ("at", json!("1960-01-01T00:00:00Z"), 410, "HISTORY_EXPIRED"),
        ("at", json!("2001-01-01"), 400, "BAD_REQUEST"),
    ] {
        for call in [
            fleet.post("restore", json!({field: value})),
            fleet.post("fork", json!({"to": "b", field: value})),
            fleet.look(&format!("file?{field}={}", value.to_string().replace('"', ""))),
        ] {
            assert_eq!(call.executed().await.refusal(), (status, code.into()), "{value}");
        }
    }
    for call in [
        fleet.post("restore", json!({})),
        fleet.post("restore", json!({"txid": 1, "at": now()})),
        fleet.look("file?txid=1&txid=0"),
    ] {
        assert_eq!(call.executed().await.refusal(), (400, "BAD_REQUEST".into()));
    }
    assert_eq!(fleet.look("history").executed().await.json(), extent);
    assert_eq!(fleet.get(0, "/db/b").await.status, 404);
}

#[tokio::test]
async fn a_token_that_is_read_only_or_for_sql_alone_reaches_no_earlier_state() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let full = issuer.token("--db a").await;
    fleet.db(0, "a").call(&["CREATE TABLE notes (body)"]).token(&full).executed().await;
    let restore = || fleet.post("restore", json!({"txid": 0}));
    for flags in ["--prefix a --read-only", "--prefix a --sql-only", "--db ab"] {
        let token = issuer.token(flags).await;
        for call in [
            restore(),
            fleet.look("file?txid=0"),
            fleet.post("fork", json!({"to": "ab", "txid": 0})),
        ] {
            assert_eq!(call.token(&token).executed().await.refusal(), (403, "FORBIDDEN".into()));
        }
    }
    assert_eq!(restore().token(&full).executed().await.status, 200);
}

#[tokio::test]
async fn the_commands_reach_earlier_states_with_or_without_a_node() {
    let mut fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    let good = fleet.commit("INSERT INTO notes VALUES ('kept')").await.to_string();
    fleet.commit("DELETE FROM notes").await;
    fleet.roost(&["restore", "a"]).await.fails(2, "--txid");
    fleet.roost(&["restore", "a", "--at", "noon"]).await.fails(2, "10m ago");
    fleet.roost(&["restore", "a", "--at", "10m ago"]).await.fails(1, "is not kept");
    fleet.roost(&["fork", "a", "b", "--at", "0s ago"]).await.ok();
    assert!(fleet.db(0, "b").notes().await.is_empty());
    // Binding the refused restore's key took a transaction too.
    let bad = fleet.look("history").executed().await.json()["newest"]["txid"].clone();
    let said = fleet.roost(&["restore", "a", "--txid", &good]).await.ok();
    assert!(said.contains(&format!("roost restore a --txid {bad}")), "{said}");
    let in_the_log = fleet.commit("INSERT INTO notes VALUES ('new')").await.to_string();
    fleet.commit("DELETE FROM notes").await;

    let (bucket, path) = (fleet.setting("ROOST_BUCKET").unwrap(), fleet.file("a.sqlite"));
    let extent = fleet.roost(&["history", "a", "--json"]).await.json();
    for direct in [&[][..], &["--bucket", &bucket]] {
        for (txid, notes) in [(&good, &["kept"][..]), (&in_the_log, &["kept", "new"])] {
            let export = ["export", "a", path.to_str().unwrap(), "--txid", txid];
            fleet.roost(&[&export, direct].concat()).await.ok();
            assert_eq!(notes_in(&std::fs::read(&path).unwrap()), notes);
        }
        let export = ["export", "a", path.to_str().unwrap(), "--txid", "999999", "--json"];
        let refused = fleet.roost(&[&export, direct].concat()).await.err;
        assert!(refused.contains("IN_THE_FUTURE"), "{refused}");
        if direct.is_empty() {
            fleet.kill_and_wipe(0).await;
        }
    }
    let mut unsettled = extent;
    unsettled["settled"] = false.into();
    assert_eq!(
        fleet.roost(&["history", "a", "--json", "--bucket", &bucket]).await.json(),
        unsettled
    );
}
