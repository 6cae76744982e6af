//! Delete, export, import and fork, over HTTP and on real processes.

use reqwest::Method;
use rusqlite::{Connection, MAIN_DB};
use serde_json::json;

use crate::harness::{Call, Fleet};

/// A file with `rows` notes, each beside 4 KB that do not compress.
pub fn file_of_notes(settings: &str, rows: usize) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file");
    let fill = format!(
        "{settings}; CREATE TABLE notes (body TEXT, filler); \
         WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows}) \
         INSERT INTO notes SELECT 'é' || i, randomblob(4000) FROM n"
    );
    Connection::open(&path).unwrap().execute_batch(&fill).unwrap();
    std::fs::read(path).unwrap()
}

/// The notes in a file that stock SQLite finds intact.
pub fn notes_in(file: &[u8]) -> Vec<String> {
    let mut stock = Connection::open_in_memory().unwrap();
    stock.deserialize_read_exact(MAIN_DB, file, file.len(), true).unwrap();
    let column = |sql| -> Vec<String> {
        let mut statement = stock.prepare(sql).unwrap();
        statement.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    };
    assert_eq!(column("PRAGMA integrity_check"), ["ok"]);
    column("SELECT body FROM notes ORDER BY rowid")
}

impl Fleet {
    pub fn delete(&self, node: usize, name: &str) -> Call {
        Call::new(Method::DELETE, self.address(node), &format!("/db/{name}"))
    }

    pub fn export(&self, node: usize, name: &str) -> Call {
        Call::get(self.address(node), &format!("/db/{name}/file"))
    }

    pub fn import(&self, node: usize, name: &str, file: Vec<u8>) -> Call {
        Call::new(Method::PUT, self.address(node), &format!("/db/{name}/file")).body(file)
    }

    pub fn fork(&self, node: usize, from: &str, to: &str) -> Call {
        Call::post(self.address(node), &format!("/db/{from}/fork"), json!({"to": to}).to_string())
    }
}

#[tokio::test]
async fn a_deleted_database_stays_gone_until_it_is_written_and_its_numbers_go_on() {
    let mut fleet = Fleet::start(3).await;
    fleet.db(0, "a").create_notes().await;
    let (owner, other) = fleet.owner_and_other("a").await;
    let db = fleet.db(other, "a");
    let old_write =
        db.call(&["CREATE TABLE IF NOT EXISTS notes (body)", "INSERT INTO notes VALUES ('old')"]);
    let old_write = old_write.key("old");
    old_write.executed().await.column();
    let open = db.call(&["BEGIN", "CREATE TABLE late (body)"]).executed().await.baton();
    let before = fleet.get(other, "/db/a").await.json();

    let deletion = fleet.delete(other, "a").key("deletion");
    assert_eq!(deletion.executed().await.json(), json!({"name": "a"}));
    fleet.kill_and_wipe(owner).await;
    let commit = db.stream(Some(&open), &["COMMIT"]).executed().await;
    assert_eq!(commit.sql_error().unwrap(), "TRANSACTION_LOST");
    assert_eq!(old_write.executed().await.refusal(), (410, "REPLY_DELETED".into()));
    assert_eq!(db.run(&["SELECT count(*) FROM sqlite_schema"]).await, ["0"]);
    let nothing_deleted = fleet.delete(other, "a").key("nothing");
    for gone in
        [&Call::get(fleet.address(other), "/db/a"), &fleet.export(other, "a"), &nothing_deleted]
    {
        assert_eq!(gone.executed().await.refusal(), (404, "NO_SUCH_DATABASE".into()));
    }

    db.create_notes().await;
    assert_eq!(deletion.executed().await.status, 200);
    assert_eq!(nothing_deleted.executed().await.status, 404);
    assert_eq!(old_write.executed().await.status, 410);
    assert!(db.notes().await.is_empty());
    let after = fleet.get(other, "/db/a").await.json();
    for number in ["epoch", "txid"] {
        assert!(after[number].as_u64() > before[number].as_u64(), "{before} {after}");
    }
}

#[tokio::test]
async fn an_import_replaces_a_database_once_and_survives_its_owner() {
    let mut fleet = Fleet::start(3).await;
    fleet.db(0, "a").run(&["CREATE TABLE before (body)"]).await;
    let (owner, other) = fleet.owner_and_other("a").await;
    let settings = "PRAGMA page_size = 1024; PRAGMA encoding = 'UTF-16le'; \
        PRAGMA auto_vacuum = FULL";
    let import = fleet.import(other, "a", file_of_notes(settings, 1500)).key("import");
    assert_eq!(import.executed().await.json(), json!({"name": "a"}));
    fleet.kill_and_wipe(owner).await;

    let db = fleet.db(other, "a");
    db.run(&["DELETE FROM notes WHERE rowid > 2", "INSERT INTO notes VALUES ('ü', 0)"]).await;
    assert_eq!(import.executed().await.status, 200);
    assert_eq!(db.run(&["SELECT name FROM sqlite_schema"]).await, ["notes"]);
    assert_eq!(db.notes().await, ["é1", "é2", "ü"]);
    assert_eq!(notes_in(&fleet.export(other, "a").executed().await.bytes), ["é1", "é2", "ü"]);
    let another = fleet.import(other, "a", file_of_notes("", 1)).key("import");
    assert_eq!(another.executed().await.refusal(), (400, "IDEMPOTENCY_KEY_REUSED".into()));
}

#[tokio::test]
async fn a_bad_file_or_a_bad_fork_changes_and_creates_nothing() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    let before = fleet.get(0, "/db/a").await.json();
    let mut damaged = file_of_notes("", 20);
    damaged[4096..8192].fill(0xff);
    let in_wal_mode = file_of_notes("PRAGMA journal_mode = WAL", 1);
    for (file, name) in
        [(damaged, "a"), (in_wal_mode, "a"), (b"hello".to_vec(), "new"), (Vec::new(), "new")]
    {
        assert_eq!(
            fleet.import(0, name, file).executed().await.refusal(),
            (400, "BAD_FILE".into())
        );
    }
    for (call, status) in [
        (fleet.fork(0, "none", "new"), 404),
        (fleet.fork(0, "a", "a"), 409),
        (fleet.fork(0, "a", "../b"), 400),
        (Call::post(fleet.address(0), "/db/a/fork", "{}"), 400),
        (fleet.export(0, "new"), 404),
    ] {
        assert_eq!(call.executed().await.refusal().0, status);
    }
    assert_eq!(fleet.get(0, "/db/a").await.json(), before);
    assert_eq!(fleet.get(0, "/db/new").await.status, 404);
}

#[tokio::test]
async fn an_export_is_of_one_moment_though_writes_go_on_and_its_owner_dies() {
    let mut fleet = Fleet::start(3).await;
    // Far more than the sockets between the node and this test can hold.
    let file = file_of_notes("", 10_000);
    assert_eq!(fleet.import(0, "a", file.clone()).executed().await.status, 200);
    fleet.db(0, "a").run(&["UPDATE notes SET body = 'changed' WHERE rowid = 9000"]).await;
    let (owner, other) = fleet.owner_and_other("a").await;

    let export = fleet.export(other, "a").begin().await;
    assert_eq!(export.content_length(), Some(file.len() as u64));
    assert_eq!(export.headers()["roost-txid"], "2");
    let db = fleet.db(other, "a");
    db.run(&["UPDATE notes SET body = 'too late' WHERE rowid % 10 = 0"]).await;
    fleet.kill_and_wipe(owner).await;
    db.run(&["DELETE FROM notes WHERE rowid = 1"]).await;

    let mut expected = notes_in(&file);
    expected[8999] = "changed".into();
    assert!(notes_in(&export.bytes().await.unwrap()) == expected);
}

#[tokio::test]
async fn a_deletion_at_a_txid_takes_no_later_write() {
    let fleet = Fleet::start(2).await;
    let delete_at =
        |txid: &str| Call::new(Method::DELETE, fleet.address(1), &format!("/db/a/txid/{txid}"));
    let txid = async || fleet.get(0, "/db/a").await.json()["txid"].to_string();
    let db = fleet.db(0, "a");
    let write = async |note: &str| {
        let insert = format!("INSERT INTO notes VALUES ('{note}')");
        db.run(&["BEGIN", "CREATE TABLE IF NOT EXISTS notes (body)", &insert, "COMMIT"]).await
    };
    let changed = (409, "DATABASE_CHANGED".to_owned());

    write("seen").await;
    let old = txid().await;
    write("unseen").await;
    assert_eq!(delete_at(&old).key("k").executed().await.refusal(), changed);
    assert_eq!(delete_at("-1").executed().await.refusal(), (400, "BAD_REQUEST".into()));
    let reuse = delete_at(&txid().await).key("k").executed().await;
    assert_eq!(reuse.refusal().1, "IDEMPOTENCY_KEY_REUSED");
    assert_eq!(db.notes().await, ["seen", "unseen"]);

    let last = txid().await;
    let deletion = delete_at(&last).key("deletion");
    assert_eq!(deletion.executed().await.status, 200);
    assert_eq!(delete_at(&last).executed().await.refusal(), (404, "NO_SUCH_DATABASE".into()));
    write("new").await;
    assert_eq!(deletion.executed().await.status, 200);
    assert_eq!(delete_at(&last).executed().await.refusal(), changed);
    assert_eq!(db.notes().await, ["new"]);

    for round in 0..5 {
        let (deletion, note) = (delete_at(&txid().await), round.to_string());
        tokio::join!(deletion.executed(), write(&note));
        assert!(db.notes().await.contains(&note));
    }
}

#[tokio::test]
async fn a_fork_and_its_source_go_their_own_ways() {
    let fleet = Fleet::start(2).await;
    assert_eq!(fleet.import(0, "a", file_of_notes("", 200)).executed().await.status, 200);
    fleet.db(0, "a").run(&["INSERT INTO notes VALUES ('before', 0)"]).await;
    let notes = fleet.db(0, "a").notes().await;
    let fork = fleet.fork(1, "a", "b").key("fork");
    assert_eq!(fork.executed().await.json(), json!({"name": "b"}));
    assert_eq!(fleet.fork(0, "a", "b").executed().await.refusal(), (409, "DATABASE_EXISTS".into()));

    fleet.db(0, "a").run(&["INSERT INTO notes VALUES ('after', 0)"]).await;
    assert_eq!(fleet.delete(0, "a").executed().await.status, 200);
    assert_eq!(fork.executed().await.status, 200);
    assert_eq!(fleet.fork(1, "b", "a").executed().await.status, 200);
    assert_eq!(fleet.delete(1, "b").executed().await.status, 200);
    assert_eq!(notes_in(&fleet.export(1, "a").executed().await.bytes), notes);
}

#[tokio::test]
async fn a_database_that_was_only_read_is_exported_and_forked_as_an_empty_one() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a").run(&["SELECT 1"]).await;
    assert_eq!(fleet.fork(0, "a", "b").executed().await.status, 200);
    let file = fleet.export(0, "b").executed().await.bytes;
    assert_eq!(fleet.import(0, "c", file.into()).executed().await.status, 200);
    fleet.db(0, "c").create_notes().await;
    assert!(notes_in(&fleet.export(0, "c").executed().await.bytes).is_empty());
}
