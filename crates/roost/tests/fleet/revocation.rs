//! Stopping one token or one tenant across a fleet, and undoing that.

use std::convert::Infallible;
use std::time::Duration;

use futures::channel::mpsc;
use reqwest::{Body, Client, Method};
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Call, Fleet, Issuer, Socket, until};

/// The code of the refusal, or `None` if the request was executed.
async fn refusal(fleet: &Fleet, node: usize, name: &str, token: &str) -> Option<(u16, String)> {
    let reply = fleet.db(node, name).call(&["SELECT 1"]).token(token).executed().await;
    (reply.status != 200).then(|| reply.refusal())
}

fn revoked() -> Option<(u16, String)> {
    Some((401, "TOKEN_REVOKED".into()))
}

fn suspended() -> Option<(u16, String)> {
    Some((403, "TENANT_SUSPENDED".into()))
}

#[tokio::test]
async fn a_revoked_token_is_refused_by_every_node_until_it_is_reinstated() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(3, &issuer).await;
    let stolen = issuer.token("--db a --subject one").await;
    let other = issuer.token("--db a --subject two").await;
    let id = fleet.operate(&format!("token revoke {stolen} --json")).await.json()["id"].clone();
    let id = id.as_str().unwrap();
    for node in 0..3 {
        until("the news", async || refusal(&fleet, node, "a", &stolen).await == revoked()).await;
        assert_eq!(refusal(&fleet, node, "a", &other).await, None);
    }
    assert!(fleet.operate("token revoked").await.ok().contains(id));

    fleet.operate(&format!("token reinstate {id}")).await.ok();
    for node in 0..3 {
        until("the news", async || refusal(&fleet, node, "a", &stolen).await.is_none()).await;
    }
    fleet.operate("token revoke nonsense").await.fails(2, "neither a token nor");
}

#[tokio::test]
async fn a_token_cannot_revoke_itself_for_less_than_its_life() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let stolen = issuer.token("--admin --subject only").await;
    let path = format!("/revocations/{}", roost_api::token::id_of(&stolen));
    let forestall = Call::new(Method::PUT, fleet.address(0), &path).body(r#"{"expires": 0}"#);
    assert_eq!(forestall.token(&stolen).executed().await.status, 200);
    fleet.operate("tenant suspend other").await.ok();
    assert_eq!(refusal(&fleet, 0, "a", &stolen).await, revoked());
}

#[tokio::test]
async fn only_an_admin_who_may_write_changes_the_rules() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    for flags in ["--prefix acme. --tenant acme", "--admin --read-only", "--metrics"] {
        let token = issuer.token(flags).await;
        for path in [
            "/tenants/acme/suspension",
            "/tenants/acme/quota",
            "/revocations/token-0000000000000000",
        ] {
            for method in [Method::PUT, Method::DELETE] {
                let reply = Call::new(method, fleet.address(0), path).token(&token).send().await;
                assert_eq!(reply.refusal(), (403, "FORBIDDEN".into()));
            }
        }
    }
}

#[tokio::test]
async fn a_suspension_closes_the_tenants_sockets_and_undoes_their_transactions() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(2, &issuer).await;
    let token = issuer.token("--db a --tenant acme").await;
    let mut socket = Socket::connect(fleet.address(1), "a").await;
    assert_eq!(socket.hello(Some(&token)).await["type"], "hello_ok");
    socket.ask(json!({"type": "open_stream", "stream_id": 0})).await.unwrap();
    for sql in ["CREATE TABLE notes (body)", "BEGIN", "INSERT INTO notes VALUES ('lost')"] {
        socket.run(0, sql).await.unwrap();
    }

    fleet.operate("tenant suspend acme").await.ok();
    assert_eq!(socket.next().await, Err(1008));
    let sibling = issuer.token("--prefix b --tenant acme").await;
    assert_eq!(refusal(&fleet, 1, "b", &sibling).await, suspended());
    assert_eq!(refusal(&fleet, 1, "b", &issuer.token("--db b").await).await, None);
    assert_eq!(fleet.get(1, "/db/a/file").await.status, 200);
    assert!(fleet.operate("tenant list").await.ok().contains("suspended"));

    fleet.operate("tenant resume acme").await.ok();
    let statements = ["INSERT INTO notes VALUES ('new')", "SELECT body FROM notes"];
    let notes = fleet.db(0, "a").call(&statements).token(&token);
    assert_eq!(notes.executed().await.column(), ["new"]);
}

#[tokio::test]
async fn an_import_that_is_under_way_ends_with_its_token() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let token = issuer.token("--db a").await;
    let create = fleet.db(0, "a").call(&["CREATE TABLE notes (body)"]);
    create.token(&token).executed().await.column();
    let file = fleet.get(0, "/db/a/file").await.bytes;
    let before = fleet.get(0, "/db/a").await.json()["txid"].clone();

    let (pieces, body) = mpsc::unbounded::<Result<_, Infallible>>();
    pieces.unbounded_send(Ok(file)).unwrap();
    let http = Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
    let import = http.put(format!("http://{}/db/a/file", fleet.address(0))).bearer_auth(&token);
    let revoke_and_finish = async {
        fleet.operate(&format!("token revoke {token}")).await.ok();
        drop(pieces);
    };
    let (reply, ()) = tokio::join!(import.body(Body::wrap_stream(body)).send(), revoke_and_finish);
    assert_eq!(reply.unwrap().status(), 401);
    assert_eq!(fleet.get(0, "/db/a").await.json()["txid"], before);
}

/// Each of its thousand rows takes about a second to check.
#[tokio::test]
async fn the_check_of_a_file_ends_with_its_token() {
    let mut stock = rusqlite::Connection::open_in_memory().unwrap();
    let script = "CREATE TABLE t AS
            WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
            SELECT 100000 AS n FROM n;
        CREATE INDEX i ON t (n * 0);
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = 'CREATE INDEX i ON t \
            (instr(hex(zeroblob(2 * n)), hex(zeroblob(n)) || 1))' WHERE name = 'i'";
    stock.execute_batch(script).unwrap();
    let file = stock.serialize(rusqlite::MAIN_DB).unwrap().to_vec();

    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let token = issuer.token("--db a").await;
    let http = Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
    let import = http.put(format!("http://{}/db/a/file", fleet.address(0))).bearer_auth(&token);
    let revoke = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        fleet.operate(&format!("token revoke {token}")).await.ok();
    };
    let (reply, ()) =
        tokio::join!(import.body(file).timeout(Duration::from_secs(30)).send(), revoke);
    assert_eq!(reply.unwrap().status(), 401);
}

#[tokio::test]
async fn nodes_that_were_frozen_or_have_lost_their_disks_obey_the_rules() {
    let issuer = Issuer::new().await;
    let mut fleet = Fleet::start_with_keys(2, &issuer).await;
    let (stolen, unpaid) = (issuer.token("--db a").await, issuer.token("--db b").await);
    fleet.freeze(1);
    fleet.operate(&format!("token revoke {stolen}")).await.ok();
    fleet.operate("tenant suspend b").await.ok();
    fleet.signal(1, Signal::CONT);
    until("the news", async || refusal(&fleet, 1, "b", &unpaid).await == suspended()).await;

    fleet.kill_and_wipe(0).await;
    fleet.kill_and_wipe(1).await;
    fleet.start_node(0).await;
    assert_eq!(refusal(&fleet, 0, "a", &stolen).await, revoked());
    assert_eq!(refusal(&fleet, 0, "b", &unpaid).await, suspended());
}

#[tokio::test]
async fn without_keys_a_database_is_suspended_by_its_name() {
    let fleet = Fleet::start(1).await;
    fleet.operate("tenant suspend a").await.ok();
    assert_eq!(refusal(&fleet, 0, "a", "").await, suspended());
    assert_eq!(refusal(&fleet, 0, "b", "").await, None);
}

#[tokio::test]
async fn a_late_copy_of_a_change_that_was_refused_changes_no_rule() {
    let fleet = Fleet::start(2).await;
    let quota = |node, tenant: &str| {
        let put = Call::new(Method::PUT, fleet.address(node), &format!("/tenants/{tenant}/quota"));
        put.body(json!({ "databases": 1, "prefix": "shared." }).to_string()).key("k")
    };
    assert_eq!(quota(0, "a").executed().await.status, 200);
    let refused = quota(0, "b").executed().await;
    assert_eq!(refused.status, 400);
    fleet.operate("tenant quota a --databases none").await.ok();
    assert_eq!(quota(1, "b").executed().await.text, refused.text);
    assert_eq!(fleet.get(1, "/tenants").await.json()["tenants"], json!([]));
}
