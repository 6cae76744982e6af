//! When the actions of foreign keys fire. The simulator's `foreign_keys.rs` follows a caller across streams.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tokio::time::sleep;

use crate::harness::{TestDatabase, execute, offload, outcome};

const ON: &str = "PRAGMA foreign_keys = ON";
const OFF: &str = "PRAGMA foreign_keys = OFF";
const READ: &str = "PRAGMA foreign_keys";
const CHILDREN: &str = "SELECT count(x) FROM child";
const REFUSED: &str = "PRAGMA_WITHOUT_EFFECT";

async fn family(actions: &str) -> Arc<TestDatabase> {
    let db = TestDatabase::with_table().await;
    let child = format!("CREATE TABLE child(x REFERENCES t(x) {actions})");
    db.client().all_ok(&[&child, "INSERT INTO child VALUES (1)"]).await;
    db
}

#[tokio::test(start_paused = true)]
async fn a_drop_reaches_children_only_if_its_own_stream_said_on() {
    for (action, if_on) in [
        ("CASCADE", ["", "0"]),
        ("SET NULL", ["", "0"]),
        ("SET DEFAULT", ["", "0"]),
        ("RESTRICT", ["SQLITE_CONSTRAINT", "1"]),
        ("NO ACTION", ["SQLITE_CONSTRAINT", "1"]),
    ] {
        for (before, is_on) in [
            (&[][..], false),
            (&[ON], true),
            (&[ON, "BEGIN", OFF, "COMMIT"], false),
            // SQLite ignores the pragma in a transaction.
            (&["BEGIN", OFF, ON, "COMMIT"], false),
            (&[ON, "BEGIN", ON, "COMMIT"], true),
            // On a file these would have read 0, and put that back.
            (&[READ, OFF, ON], false),
            (&["SELECT * FROM pragma_foreign_keys", OFF, ON], false),
            (&[READ, "BEGIN", OFF, "COMMIT", ON], false),
            (&[READ, OFF, ON, OFF, ON], false),
            (&[READ, ON], true),
            (&[OFF, READ, ON], true),
            (&["BEGIN", OFF, "COMMIT", READ, ON], true),
            (&["BEGIN", OFF, READ, "COMMIT", ON], true),
            (&["BEGIN", OFF, "COMMIT", READ, OFF, ON], false),
            (&[READ, "BEGIN", OFF, READ, "COMMIT", ON], false),
            (&[ON, READ, OFF, ON], true),
            (&[READ, OFF, ON, ON], true),
        ] {
            for per_request in [1, usize::MAX] {
                let db = family(&format!("ON DELETE {action}")).await;
                let mut client = db.client();
                for statements in before.chunks(per_request) {
                    client.all_ok(statements).await;
                }
                client.db = db.fail_over();
                client.db.client().all_ok(&[ON]).await;
                let told = client.all(&["DROP TABLE t", CHILDREN]).await;
                assert_eq!(told, if is_on { if_on } else { ["", "1"] }, "{action}, {before:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn another_streams_off_stops_no_cascade_of_a_stream_that_has_put_the_default_back() {
    for (before, told) in [
        (&[READ, OFF, ON][..], ["", "0"]),
        (&[READ, OFF, ON, READ, OFF, ON], ["", "0"]),
        (&[READ], [REFUSED, "1"]),
        // SQLite ignores both in a transaction.
        (&[READ, "BEGIN", OFF, ON, "COMMIT"], [REFUSED, "1"]),
        (&[READ, OFF, ON, "BEGIN", OFF, "COMMIT"], [REFUSED, "1"]),
    ] {
        let db = family("ON DELETE CASCADE").await;
        let mut client = db.client();
        client.all_ok(before).await;
        let mut request = client.request(&[execute("DELETE FROM t"), execute(CHILDREN)]);
        request.expect_foreign_keys_off();
        let executed = db.opened.execute(&request, db.new_key(), &offload).await.unwrap();
        let outcomes = Vec::from_iter(client.accept(executed).iter().map(outcome));
        assert_eq!(outcomes, told, "{before:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_drop_that_waits_behind_the_creation_of_a_child_does_not_cascade_to_it() {
    for begin in ["SELECT 1", "BEGIN"] {
        let db = TestDatabase::with_table().await;
        let (mut other, mut client) = (db.client(), db.client());
        let child = "CREATE TABLE child(x REFERENCES t(x) ON DELETE CASCADE)";
        other.all_ok(&["BEGIN", child, "INSERT INTO child VALUES (1)"]).await;
        client.all_ok(&[begin]).await;
        let commit = async {
            sleep(Duration::from_secs(1)).await;
            other.all_ok(&["COMMIT"]).await;
        };
        assert_eq!(join(client.all(&["DROP TABLE t", "COMMIT"]), commit).await.0[0], "", "{begin}");
        assert_eq!(other.sql(CHILDREN).await, "1");
    }
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_expects_them_off_is_refused_only_if_an_action_changes_a_row() {
    let relay = "CREATE TRIGGER g AFTER INSERT ON relay BEGIN DELETE FROM t; END";
    for action in ["CASCADE", "SET NULL", "SET DEFAULT"] {
        for (sql, told, sum) in [
            ("DELETE FROM t", REFUSED, "3"),
            ("DELETE FROM t WHERE rowid = 1 RETURNING x", REFUSED, "3"),
            ("UPDATE OR IGNORE t SET x = x + 10", REFUSED, "3"),
            ("UPDATE OR FAIL t SET x = 7 WHERE x = 1", REFUSED, "3"),
            ("REPLACE INTO t VALUES (5), (1)", REFUSED, "3"),
            ("INSERT INTO t VALUES (1) ON CONFLICT DO UPDATE SET x = 7", REFUSED, "3"),
            ("INSERT INTO relay VALUES (1)", REFUSED, "3"),
            ("DELETE FROM t WHERE x = 2", "", "1"),
            ("UPDATE t SET x = x", "", "3"),
        ] {
            let db = family(&format!("ON DELETE {action} ON UPDATE {action}")).await;
            let mut client = db.client();
            client
                .all_ok(&["CREATE TABLE relay(x)", relay, "BEGIN", "INSERT INTO t VALUES (2)"])
                .await;
            let mut request = client.request(&[execute(sql), execute(sql), execute("COMMIT")]);
            request.expect_foreign_keys_off();
            let executed = db.opened.execute(&request, db.new_key(), &offload).await.unwrap();
            let outcomes = Vec::from_iter(client.accept(executed).iter().map(outcome));
            assert_eq!(outcomes, [told, told, ""], "{action}, {sql}");
            let after = ["SELECT sum(x) FROM t", "SELECT x FROM child", "PRAGMA integrity_check"];
            assert_eq!(client.all(&after).await, [sum, "1", "ok"], "{action}, {sql}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_drop_settles_the_violations_of_its_own_rows_and_no_others() {
    for reply in ["", "DEFERRABLE INITIALLY DEFERRED", "ON DELETE CASCADE", "ON DELETE RESTRICT"] {
        for (mend, committed) in [("DELETE FROM child", ""), ("SELECT 1", "SQLITE_CONSTRAINT")] {
            let mut client = family("DEFERRABLE INITIALLY DEFERRED").await.client();
            let posts = format!(
                "CREATE TABLE posts(id INTEGER PRIMARY KEY, \
                author REFERENCES t(x) DEFERRABLE INITIALLY DEFERRED, up REFERENCES posts {reply})"
            );
            let likes = "CREATE TABLE likes(post REFERENCES posts ON DELETE CASCADE)";
            let rows = "INSERT INTO posts VALUES (1, 1, 1), (2, 1, 1), (3, 1, 4), (4, 1, NULL)";
            client.all_ok(&[&posts, likes, rows, "INSERT INTO likes VALUES (1)"]).await;
            client.all_ok(&["BEGIN", "DELETE FROM t", "DROP TABLE posts", mend]).await;
            let told = client.all(&["COMMIT", "SELECT * FROM likes"]).await;
            assert_eq!(told, [committed, "1"], "{reply}, {mend}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_rename_is_refused_if_it_would_take_children_along_against_an_off() {
    let parent = "SELECT \"table\" FROM pragma_foreign_key_list('child')";
    for (before, legacy, expected) in [
        (["BEGIN", OFF], true, [REFUSED, "t"]),
        ([OFF, "BEGIN"], true, ["", "t"]),
        ([ON, "BEGIN"], true, ["", "old"]),
        (["BEGIN", OFF], false, ["", "old"]),
    ] {
        let mut client = family("").await.client();
        client.all_ok(&before).await;
        client.all_ok(&[&format!("PRAGMA legacy_alter_table = {legacy}")]).await;
        let told = client.all(&["ALTER TABLE t RENAME TO old", parent]).await;
        assert_eq!(told, expected, "{before:?}, {legacy}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_pragmas_value_is_read_as_sqlite_reads_it() {
    let values = "1 1.0 0.5 .5 0x1 0x0 0xFFFFFFFF 256 -1 +1 '+1' 1e0 '1st' '0x' '0x1g' 2147483648 \
        000000000001 TRUE full ''";
    for value in values.split(' ') {
        let mut client = family("ON DELETE CASCADE").await.client();
        let pragma = format!("PRAGMA foreign_keys = {value}");
        let told = client.all(&[&pragma, "PRAGMA foreign_keys", "DROP TABLE t", CHILDREN]).await;
        assert_eq!(told[3], if told[1] == "1" { "0" } else { "1" }, "{value}");
        let news = client.attempt(&[ON, &pragma], 99).await.unwrap().foreign_keys.unwrap();
        assert_eq!(news.left_off, told[1] == "0", "{value}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_orphans_of_a_drop_cancel_no_other_violation() {
    let blogs = "CREATE TABLE blogs(id INTEGER PRIMARY KEY)";
    let posts = "CREATE TABLE posts(blog REFERENCES blogs DEFERRABLE INITIALLY DEFERRED)";
    let rows = ["INSERT INTO blogs VALUES (1)", "INSERT INTO posts VALUES (1)"];
    let ways = [
        [blogs, "DELETE FROM posts"],
        [blogs, "UPDATE posts SET blog = NULL"],
        [blogs, rows[0]],
        ["SELECT 1", "DROP TABLE posts"],
    ];
    for mend in ways {
        for (begin, end) in [("BEGIN", "COMMIT"), ("SAVEPOINT s", "RELEASE s")] {
            for (parent, told) in [(9, "SQLITE_CONSTRAINT"), (1, "")] {
                let mut client = family("DEFERRABLE INITIALLY DEFERRED").await.client();
                let child = format!("INSERT INTO child VALUES ({parent})");
                client.all_ok(&[blogs, posts, rows[0], rows[1]]).await;
                client.all_ok(&[begin, &child, "DROP TABLE blogs"]).await;
                client.all_ok(&mend).await;
                assert_eq!(client.sql(end).await, told, "{mend:?}, {end}");
                if !told.is_empty() {
                    client.all_ok(&["DELETE FROM child WHERE x = 9", end]).await;
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_drop_only_the_release_that_commits_checks_keys() {
    for inner in [
        &["SAVEPOINT b", "RELEASE b"][..],
        &["SAVEPOINT A", "RELEASE a", "SAVEPOINT A", "RELEASE a"],
        &["SAVEPOINT b", "SAVEPOINT a", "ROLLBACK TO b"],
    ] {
        let mut client = family("DEFERRABLE INITIALLY DEFERRED").await.client();
        client.all_ok(&["SAVEPOINT a", "DROP TABLE t", "CREATE TABLE t(x UNIQUE)"]).await;
        client.all_ok(&["INSERT INTO child VALUES (9)", "INSERT INTO t VALUES (1)"]).await;
        client.all_ok(inner).await;
        assert_eq!(client.sql("RELEASE a").await, "SQLITE_CONSTRAINT", "{inner:?}");
        client.all_ok(&["INSERT INTO t VALUES (9)", "RELEASE a"]).await;
    }
}
