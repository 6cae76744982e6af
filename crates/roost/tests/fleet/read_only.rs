//! Attacks by someone who holds a good token for a database, on what it does not allow there.

use futures::future::join_all;
use reqwest::Method;
use serde_json::json;

use crate::harness::{Call, Fleet, Issuer, Reply};

/// Two nodes, so that callers are forwarded too, and a database `a` with one note.
struct Scene {
    fleet: Fleet,
    issuer: Issuer,
    writer: String,
    reader: String,
}

impl Scene {
    async fn new() -> Self {
        let issuer = Issuer::new().await;
        let fleet = Fleet::start_with_keys(2, &issuer).await;
        let writer = issuer.token("--prefix a").await;
        let reader = issuer.token("--prefix a --read-only").await;
        let scene = Self { fleet, issuer, writer, reader };
        let schema = [
            "CREATE TABLE notes AS SELECT 'first' AS body",
            "CREATE VIRTUAL TABLE words USING fts5(body)",
        ];
        scene.sql(0, &scene.writer, None, &schema).await.column();
        scene
    }

    async fn sql(&self, node: usize, token: &str, baton: Option<&str>, sql: &[&str]) -> Reply {
        self.fleet.db(node, "a").stream(baton, sql).token(token).executed().await
    }

    async fn notes(&self) -> Vec<String> {
        self.sql(0, &self.reader, None, &["SELECT body FROM notes"]).await.column()
    }

    async fn txid(&self) -> u64 {
        self.fleet.get(0, "/db/a").await.json()["txid"].as_u64().unwrap()
    }
}

#[tokio::test]
async fn a_reader_changes_nothing_by_any_statement_or_route() {
    let scene = Scene::new().await;
    let Scene { fleet, reader, .. } = &scene;
    let before = scene.txid().await;
    let attempts: [&[&str]; _] = [
        &["INSERT INTO notes VALUES ('x')"],
        &["WITH x AS (SELECT 1) DELETE FROM notes RETURNING body"],
        &["UPDATE notes SET body = 1 WHERE false"],
        &["DROP TABLE notes"],
        &["CREATE INDEX i ON notes (body)"],
        &["ALTER TABLE notes RENAME TO gone"],
        &["INSERT INTO words (words) VALUES ('rebuild')"],
        &["PRAGMA user_version = 7"],
        &["PRAGMA incremental_vacuum"],
        &["VACUUM"],
        &["ANALYZE"],
        &["BEGIN IMMEDIATE"],
        &["BEGIN EXCLUSIVE"],
        &["PRAGMA query_only = OFF", "DELETE FROM notes"],
        &["SAVEPOINT s", "DELETE FROM notes", "RELEASE s"],
        &["BEGIN", "SELECT * FROM notes", "DELETE FROM notes", "COMMIT"],
        &["BEGIN TRANSACTION READONLY", "COMMIT", "DELETE FROM notes"],
        &[
            "CREATE TEMP TABLE bait (x)",
            "CREATE TEMP TRIGGER t AFTER INSERT ON bait BEGIN DELETE FROM notes; END",
            "INSERT INTO bait VALUES (1)",
        ],
    ];
    for (node, attempt) in (0..2).flat_map(|node| attempts.map(|attempt| (node, attempt))) {
        let code = scene.sql(node, reader, None, attempt).await.sql_error();
        assert_eq!(code.as_deref(), Some("SQLITE_READONLY"), "{attempt:?}");
    }
    // Whether these fail is SQLite's business, as long as they write nothing.
    let sly = ["PRAGMA optimize = 0x10002", "SELECT * FROM pragma_optimize(0x10002)", "REINDEX"];
    scene.sql(0, reader, None, &sly).await;

    let post = |path, body: serde_json::Value| Call::post(fleet.address(0), path, body.to_string());
    let script =
        json!({ "requests": [{ "type": "sequence", "sql": "SELECT 1; DELETE FROM notes" }] });
    let cursor = json!({ "batch": { "steps": [{ "stmt": { "sql": "DELETE FROM notes" } }] } });
    for call in [post("/db/a/v3/pipeline", script), post("/db/a/v3/cursor", cursor)] {
        assert!(call.token(reader).executed().await.text.contains("SQLITE_READONLY"));
    }
    let file = Call::get(fleet.address(0), "/db/a/file").token(reader).executed().await;
    assert_eq!(file.status, 200);
    for call in [
        Call::new(Method::DELETE, fleet.address(0), "/db/a"),
        Call::new(Method::PUT, fleet.address(0), "/db/a/file").body(file.bytes),
        post("/db/a/fork", json!({ "to": "a2" })),
    ] {
        assert_eq!(call.token(reader).send().await.refusal(), (403, "FORBIDDEN".into()));
    }
    assert_eq!((scene.txid().await, scene.notes().await), (before, vec!["first".into()]));

    // Nor does the connection that a reader has used stay read-only for the next caller.
    scene.sql(0, &scene.writer, None, &["DELETE FROM notes"]).await.column();
}

#[tokio::test]
async fn a_reader_creates_no_database_and_does_not_keep_a_writer_from_creating_it() {
    let Scene { fleet, writer, reader, .. } = &Scene::new().await;
    let select = |node| fleet.db(node, "a2").call(&["SELECT 1"]).token(reader);
    let export = Call::get(fleet.address(0), "/db/a2/file").token(reader);
    for call in [select(0), select(1), export] {
        assert_eq!(call.executed().await.refusal(), (404, "NO_SUCH_DATABASE".into()));
    }
    assert_eq!(fleet.get(0, "/db/a2").await.status, 404);

    let pester =
        |index: usize| async move { while select(index % 2).send().await.status != 200 {} };
    let create = fleet.db(0, "a2").call(&["CREATE TABLE t (x)", "SELECT roost_epoch()"]);
    let create = create.token(writer);
    let (_, created) = tokio::join!(join_all((0..16).map(pester)), create.executed());
    assert_eq!(created.column(), ["1"]);
}

#[tokio::test]
async fn readers_hold_up_no_writer_and_wait_for_none() {
    let scene = Scene::new().await;
    let Scene { fleet, writer, reader, .. } = &scene;
    let grab = ["BEGIN IMMEDIATE", "BEGIN", "DELETE FROM notes", "SELECT * FROM notes"];
    let grab = fleet.db(0, "a").call(&grab).token(reader);
    let first = grab.executed().await.baton();
    // As many transactions as it is allowed.
    while grab.send().await.status == 200 {}

    let open = scene.sql(1, writer, None, &["BEGIN", "INSERT INTO notes VALUES ('second')"]).await;
    // Had this waited for the turn, the writer would have been evicted as idle.
    let refused = scene.sql(0, reader, None, &["DELETE FROM notes"]).await;
    assert_eq!(refused.sql_error().as_deref(), Some("SQLITE_READONLY"));
    assert_eq!(scene.sql(1, writer, Some(&open.baton()), &["COMMIT"]).await.sql_error(), None);
    // And had this held the turn, it would have been evicted for the writer.
    let snapshot = scene.sql(0, reader, Some(&first), &["SELECT body FROM notes"]).await;
    assert_eq!(snapshot.column(), ["first"]);
}

#[tokio::test]
async fn a_baton_is_of_no_use_to_another_caller() {
    let scene = Scene::new().await;
    let Scene { issuer, writer, reader, .. } = &scene;
    let other = issuer.token("--db a --subject mallory").await;
    let open = scene.sql(0, writer, None, &["BEGIN", "INSERT INTO notes VALUES ('draft')"]).await;
    for thief in [reader, &other] {
        for sql in ["COMMIT", "ROLLBACK", "SELECT body FROM notes"] {
            let reply = scene.sql(1, thief, Some(&open.baton()), &[sql]).await;
            assert_eq!(reply.refusal(), (400, "BATON_INVALID".into()));
        }
    }
    assert_eq!(scene.notes().await, ["first"]);
    assert_eq!(scene.sql(1, writer, Some(&open.baton()), &["COMMIT"]).await.sql_error(), None);
    assert_eq!(scene.notes().await, ["first", "draft"]);
}

#[tokio::test]
async fn guessing_anothers_idempotency_key_shows_nothing_and_spoils_nothing() {
    let scene = Scene::new().await;
    let Scene { fleet, issuer, writer, reader } = &scene;
    let other = issuer.token("--db a --subject mallory").await;
    let keyed = async |token: &str, key, sql: &[&str]| {
        fleet.db(1, "a").call(sql).key(key).token(token).executed().await
    };

    let take = ["DELETE FROM notes RETURNING body"];
    assert_eq!(keyed(writer, "1", &take).await.column(), ["first"]);
    assert_eq!(keyed(reader, "1", &take).await.sql_error().as_deref(), Some("SQLITE_READONLY"));
    assert!(keyed(&other, "1", &take).await.column().is_empty());
    // Not even that the key is in use.
    assert_eq!(keyed(reader, "1", &["SELECT 'mine'"]).await.column(), ["mine"]);

    // A key that others have used first is still new to the writer.
    let add = ["INSERT INTO notes VALUES ('added')"];
    keyed(reader, "2", &add).await;
    keyed(&other, "2", &take).await.column();
    keyed(writer, "2", &add).await.column();
    assert_eq!(scene.notes().await, ["added"]);

    // A repeat of the request that opened a transaction is given its baton.
    let begin = ["BEGIN", "SELECT hex(randomblob(8))"];
    let opened = keyed(writer, "3", &begin).await;
    assert_eq!(keyed(writer, "3", &begin).await.text, opened.text);
    assert_ne!(keyed(reader, "3", &begin).await.column(), opened.column());
}
