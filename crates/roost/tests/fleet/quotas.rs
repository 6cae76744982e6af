//! A tenant's quotas on its databases, its stored bytes and its rate.

use std::time::Instant;

use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};

use roost_layout as layout;

use crate::harness::{Call, Fleet, Issuer, Reply, Socket, until};

const CREATE: &str = "CREATE TABLE IF NOT EXISTS notes (body)";
const ADD_100_KB: &str = "INSERT INTO notes VALUES (randomblob(100000))";

fn too_many() -> (u16, String) {
    (403, "DATABASE_QUOTA_EXCEEDED".into())
}

fn full() -> (u16, String) {
    (403, "STORAGE_QUOTA_EXCEEDED".into())
}

impl Fleet {
    async fn stored(&self) -> Value {
        self.operate("tenant show acme --json").await.json()["stored"].take()
    }

    async fn sql(&self, name: &str, statements: &[&str]) -> Reply {
        self.db(0, name).call(statements).executed().await
    }
}

#[tokio::test]
async fn of_many_creations_at_once_exactly_as_many_succeed_as_there_is_room_for() {
    let fleet = Fleet::start(3).await;
    for name in ["acme.old", "acme2.other"] {
        fleet.db(0, name).create_notes().await;
    }
    let shown = fleet.operate("tenant quota acme --databases 5").await.ok();
    assert!(shown.contains("1 of 5"), "{shown}");

    let create =
        async |n: usize| fleet.db(n % 3, &format!("acme.{n}")).call(&[CREATE]).executed().await;
    let replies = join_all((0..20).map(create)).await;
    let (made, refused): (Vec<_>, Vec<_>) = (0..20).partition(|&n| replies[n].status == 200);
    assert_eq!(made.len(), 4);
    assert!(refused.iter().all(|&n| replies[n].refusal() == too_many()));
    assert!(replies[refused[0]].text.contains("was not executed"));
    assert_eq!(fleet.operate("list").await.ok().lines().count(), 6);

    // Those that exist may grow, nothing may be forked, and a deletion makes room.
    fleet.db(1, "acme.old").run(&[ADD_100_KB]).await;
    let fork = Call::post(fleet.address(1), "/db/acme2.other/fork", r#"{"to": "acme.fork"}"#);
    assert_eq!(fork.executed().await.refusal(), too_many());
    fleet.operate("delete acme.old --yes").await.ok();
    until("the room", async || fleet.stored().await["databases"] == 4).await;
    assert_eq!(fork.executed().await.status, 200);

    assert_eq!(create(refused[0]).await.refusal(), too_many());
    fleet.operate("tenant quota acme --databases none").await.ok();
    until("the news", async || create(refused[0]).await.status == 200).await;
    fleet.operate("verify").await.ok();
}

#[tokio::test]
async fn a_full_tenant_can_read_and_delete_and_so_make_room() {
    let fleet = Fleet::start(2).await;
    fleet.operate("tenant quota acme --storage 1MiB").await.ok();
    let mut rows = 0;
    let refused = loop {
        match fleet.sql("acme.1", &[CREATE, ADD_100_KB]).await {
            added if added.status == 200 => rows += 1,
            refused => break refused,
        }
    };
    assert_eq!((rows, refused.refusal()), (10, full()));
    assert_eq!(fleet.sql("acme.2", &[CREATE]).await.refusal(), full());
    let file = fleet.get(0, "/db/acme.1/file").await.bytes;
    let import = |path| Call::new(Method::PUT, fleet.address(1), path).body(file.clone());
    assert_eq!(import("/db/acme.2/file").executed().await.refusal(), full());
    assert_eq!(import("/db/acme.1/file").executed().await.status, 200);
    assert_eq!(fleet.sql("acme.1", &["SELECT count(*) FROM notes"]).await.column(), ["10"]);

    // A transaction that is refused at its end is undone as a whole.
    let db = fleet.db(1, "acme.1");
    let begun = db.call(&["BEGIN", "INSERT INTO notes VALUES (1)", ADD_100_KB]).executed().await;
    assert_eq!(db.stream(Some(&begun.baton()), &["COMMIT"]).executed().await.refusal(), full());
    assert_eq!(db.run(&["SELECT count(*) FROM notes"]).await, ["10"]);

    db.run(&["DELETE FROM notes WHERE rowid > 2", ADD_100_KB]).await;
    db.run(&["VACUUM"]).await;
    until("the room", async || fleet.sql("acme.2", &[CREATE, ADD_100_KB]).await.status == 200)
        .await;
}

#[tokio::test]
async fn a_delete_that_makes_the_file_grow_is_not_refused() {
    let fleet = Fleet::start(1).await;
    let fill = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
        INSERT INTO words SELECT hex(randomblob(8)) FROM n";
    let db = fleet.db(0, "acme.1");
    db.run(&["CREATE VIRTUAL TABLE words USING fts5(body)", fill]).await;
    db.run(&["VACUUM"]).await;
    fleet.operate("tenant quota acme --storage 1GiB").await.ok();
    let limit = fleet.stored().await["bytes"].as_u64().unwrap();
    fleet.operate(&format!("tenant quota acme --storage {limit}")).await.ok();

    let mut batches = 0..40;
    let delete = |batch| format!("DELETE FROM words WHERE rowid % 40 = {batch}");
    while fleet.stored().await["bytes"] == limit {
        let delete = delete(batches.next().expect("tombstones take pages"));
        let mixed =
            ["BEGIN IMMEDIATE", &delete, "CREATE TABLE more AS SELECT zeroblob(130000)", "COMMIT"];
        assert_eq!(fleet.sql("acme.1", &mixed).await.refusal(), full());
        db.run(&["BEGIN IMMEDIATE", &delete, "COMMIT"]).await;
    }
}

#[tokio::test]
async fn a_delete_that_is_contrived_to_write_cannot_fill_the_bucket() {
    let fleet = Fleet::start(1).await;
    fleet.operate("tenant quota acme --storage 1MiB").await.ok();
    // Deleting a row writes a tombstone for each word that the view now gives for it.
    let view = "CREATE VIEW source AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30000)
        SELECT 1 AS id, group_concat(hex(randomblob(50)), ' ') AS body FROM n";
    let index = "CREATE VIRTUAL TABLE words USING fts5(body, content=source, content_rowid=id)";
    let row =
        "INSERT INTO words (rowid, body) VALUES (1, replace(hex(zeroblob(30000)), '00', 'a '))";
    fleet.db(0, "acme.1").run(&[view, index, row]).await;
    let deleted = fleet.sql("acme.1", &["DELETE FROM words WHERE rowid = 1"]).await;
    assert_eq!(deleted.refusal(), full());
}

#[tokio::test]
async fn a_quota_cannot_be_escaped_by_another_name_or_another_token() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    fleet.operate("tenant quota acme --databases 1").await.ok();
    let create = async |name, flags| {
        let token = issuer.token(flags).await;
        fleet.db(0, name).call(&[CREATE]).token(&token).executed().await
    };
    create("acme.1", "--prefix acme. --tenant acme").await.column();
    assert_eq!(create("acme.2", "--db acme.2").await.refusal(), too_many());
    let elsewhere = create("x", "--db x --tenant acme").await;
    assert!(elsewhere.refusal() == too_many() && elsewhere.text.contains("start with acme."));
    fleet.operate("tenant quota rival --databases 9 --prefix ac").await.fails(1, "quota of acme");

    let keys = fleet.objects().keys(layout::RECORDS).await;
    let ledger = keys.iter().find_map(|key| Some(&key[key.find("/.")?..])).unwrap();
    assert_eq!(fleet.get(0, &format!("/db{ledger}")).await.refusal(), (400, "BAD_NAME".into()));
}

#[tokio::test]
async fn the_count_outlasts_every_node_and_disk() {
    let mut fleet = Fleet::start(2).await;
    fleet.operate("tenant quota acme --databases 2").await.ok();
    for name in ["acme.1", "acme.2"] {
        fleet.db(1, name).create_notes().await;
    }
    fleet.kill_and_wipe(0).await;
    fleet.kill_and_wipe(1).await;
    fleet.start_node(0).await;
    assert_eq!(fleet.sql("acme.3", &[CREATE]).await.refusal(), too_many());
    assert_eq!(fleet.stored().await, json!({ "databases": 2, "bytes": 2 << 16 }));
}

#[tokio::test]
async fn a_rate_holds_for_sockets_too_and_what_it_refuses_is_not_executed() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(1, &issuer).await;
    let (token, other) =
        (issuer.token("--prefix a --tenant acme").await, issuer.token("--db b").await);
    let sql = |sql| fleet.db(0, "a").call(&[sql]).token(&token);
    sql(CREATE).executed().await.column();
    fleet.operate("tenant quota acme --rate 1").await.ok();

    let (began, insert) = (Instant::now(), sql("INSERT INTO notes VALUES (1)"));
    let replies = join_all((0..100).map(|_| insert.send())).await;
    let (executed, refused): (Vec<_>, Vec<_>) = replies.iter().partition(|it| it.status == 200);
    assert!((1..=began.elapsed().as_secs() + 1).contains(&(executed.len() as u64)));
    for reply in refused {
        assert_eq!(reply.refusal(), (429, "RATE_LIMITED".into()));
        assert!(reply.headers.contains_key("retry-after"));
    }
    assert_eq!(fleet.db(0, "b").call(&["SELECT 1"]).token(&other).send().await.column(), ["1"]);
    let count = sql("SELECT count(*) FROM notes").executed().await.column();
    assert_eq!(count, [executed.len().to_string()]);

    let mut socket = Socket::connect(fleet.address(0), "a").await;
    socket.hello(Some(&token)).await;
    socket.ask(json!({"type": "open_stream", "stream_id": 0})).await.unwrap();
    until("a refusal", async || socket.run(0, "SELECT 1").await == Err("RATE_LIMITED".into()))
        .await;
}
