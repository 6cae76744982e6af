//! A client that turns foreign keys off on one stream, and drops a table on another.

use roost_node::{Caller, Request, Subject};

use crate::repeats::{NEW, batch, told};
use crate::stage::{Stage, config, play, seconds, sleepy};

const OFF: &str = "PRAGMA foreign_keys = OFF";
const ON: &str = "PRAGMA foreign_keys = ON";
const DROP: &str = "DROP TABLE parent";
const NO_EFFECT: &str = "PRAGMA_WITHOUT_EFFECT";

impl Stage {
    async fn make_family(&self, action: &str) {
        let child = format!("CREATE TABLE t(x REFERENCES parent ON DELETE {action})");
        let parent = "CREATE TABLE parent(id INTEGER PRIMARY KEY AUTOINCREMENT)";
        let rows = ["INSERT INTO parent VALUES (1)", "INSERT INTO t VALUES (1)"];
        self.must(&[parent, &child, rows[0], rows[1], "ANALYZE"]).await;
    }

    async fn is_told(&self, statements: &[&str]) -> String {
        told(&self.send(&batch(None, NEW, statements)).await).to_owned()
    }
}

#[test]
fn a_rebuild_keeps_children_if_another_statement_came_between_the_pragma_and_the_close() {
    for (first_stream, action) in [
        (&[OFF, "SELECT 1"][..], "CASCADE"),
        (&[OFF, "CREATE TABLE new_parent(id)"], "SET NULL"),
        // Some clients discard its refusal.
        (&[OFF], "CASCADE"),
    ] {
        play(3, sleepy(), move |stage| async move {
            stage.make_family(action).await;
            stage.is_told(first_stream).await;
            stage.replace_the_owner(0).await;
            assert_eq!(stage.is_told(&[DROP]).await, NO_EFFECT);
            stage.until_asleep(0).await;
            assert_eq!(stage.is_told(&["SELECT 1", "BEGIN", DROP, "COMMIT"]).await, NO_EFFECT);
            stage.must(&[OFF, DROP]).await;
            assert_eq!(stage.rows().await, "1", "the children were deleted");
        });
    }
}

/// SQLite ignores the pragma there, and clients put a transaction around every batch.
#[test]
fn a_rebuild_keeps_children_if_the_pragma_was_in_its_transaction() {
    for pragma in [OFF, "PRAGMA foreign_keys(0)", "PRAGMA foreign_keys = 'No'"] {
        play(1, config(), move |stage| async move {
            stage.make_family("CASCADE").await;
            let rebuild = ["SELECT 1", "BEGIN", pragma, DROP, "COMMIT"];
            assert_eq!(stage.is_told(&rebuild).await, NO_EFFECT);
            stage.must(&["SELECT 1", "BEGIN", "PRAGMA foreign_keys = 1", DROP, "COMMIT"]).await;
        });
    }
}

#[test]
fn a_drop_cascades_for_a_caller_that_has_not_left_foreign_keys_off() {
    type Stream = &'static [&'static str];
    let cases: [(&[Stream], Option<&str>, Stream); 4] = [
        (&[&[OFF, ON]], None, &[DROP]),
        (&[&[OFF, "SELECT 1"], &[ON]], None, &[DROP]),
        (&[&[OFF, "SELECT 1"]], None, &[ON, DROP]),
        (&[&[OFF, "SELECT 1"]], Some("another"), &[DROP]),
    ];
    for (earlier, subject, last) in cases {
        play(1, config(), move |stage| async move {
            stage.make_family("CASCADE").await;
            for statements in earlier {
                stage.must(statements).await;
            }
            let caller = Caller { subject: Subject::of(None, subject), ..Caller::ANY_WRITER };
            let dropped = stage.send(&Request { caller, ..batch(None, NEW, last) }).await;
            assert_eq!((told(&dropped), stage.rows().await), ("ok", "0".into()));
        });
    }
}

#[test]
fn a_script_that_leaves_foreign_keys_off_stops_no_other_work() {
    play(1, config(), async |stage| {
        stage.make_family("CASCADE").await;
        let tree = "CREATE TABLE tree(id PRIMARY KEY, up REFERENCES TREE ON DELETE CASCADE)";
        stage.must(&[OFF, tree, "CREATE VIRTUAL TABLE search USING fts5(x)"]).await;
        let before = stage.txid().await;
        stage.must(&[OFF, "SELECT 1"]).await;
        assert_eq!(stage.txid().await, before);
        stage.must(&["DROP TABLE Tree", "DROP TABLE search", "DELETE FROM parent"]).await;
        assert_eq!(stage.rows().await, "0");
        stage.must(&["DROP TABLE t", DROP]).await;
    });
}

#[test]
fn no_copy_of_a_refused_drop_applies() {
    play(1, config(), async |stage| {
        stage.make_family("CASCADE").await;
        stage.must(&[OFF, "SELECT 1"]).await;
        stage.sim.sleep(seconds(590)).await;
        for _copy in 0..2 {
            assert_eq!(told(&stage.send(&batch(Some("k"), NEW, &[DROP])).await), NO_EFFECT);
            stage.must(&[ON]).await;
        }
    });
}

/// A known issue: such a DELETE is everyday work for a caller that once loaded a dump.
#[test]
#[should_panic(expected = "the children were deleted")]
fn a_delete_on_a_later_stream_than_the_pragmas_keeps_children() {
    play(1, config(), async |stage| {
        stage.make_family("CASCADE").await;
        stage.must(&[OFF, "SELECT 1"]).await;
        stage.is_told(&["DELETE FROM parent"]).await;
        assert_eq!(stage.rows().await, "1", "the children were deleted");
    });
}
