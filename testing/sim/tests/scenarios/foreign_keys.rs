//! A client that turns foreign keys off on one stream, and drops a table or deletes a parent on another.

use roost_node::{Caller, Config, Request, Subject};

use crate::repeats::{NEW, batch, by_connection, told};
use crate::stage::{Stage, config, name, play, play_seeds, seconds, sleepy};

const OFF: &str = "PRAGMA foreign_keys = OFF";
const ON: &str = "PRAGMA foreign_keys = ON";
const FORGET: &str = "PRAGMA roost_forget_offs";
const DROP: &str = "DROP TABLE parent";
const DELETE: &str = "DELETE FROM parent";
const NEW_PARENT: &str = "INSERT INTO parent DEFAULT VALUES";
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

    async fn tells(&self, subject: &str, statements: &[&str]) -> String {
        let caller = Caller { subject: Subject::of(None, Some(subject)), ..Caller::ANY_WRITER };
        told(&self.send(&Request { caller, ..batch(None, NEW, statements) }).await).to_owned()
    }
}

#[test]
fn a_drop_keeps_children_unless_its_own_stream_said_on() {
    for earlier in [&["SELECT 1"][..], &[OFF], &[OFF, "CREATE TABLE new_parent(id)"], &[ON]] {
        play(1, config(), move |stage| async move {
            stage.make_family("CASCADE").await;
            stage.must(earlier).await;
            stage.must(&[DROP]).await;
            assert_eq!(stage.rows().await, "1", "the children were deleted");
        });
    }
}

#[test]
fn a_delete_on_a_later_stream_than_the_pragmas_keeps_children() {
    for (first_stream, action) in [(&[OFF, "SELECT 1"][..], "CASCADE"), (&[OFF], "SET NULL")] {
        play(3, sleepy(), move |stage| async move {
            stage.make_family(action).await;
            stage.must(first_stream).await;
            stage.replace_the_owner(0).await;
            assert_eq!(stage.is_told(&[DELETE]).await, NO_EFFECT);
            stage.until_asleep(0).await;
            // A script that uses its own OFF does not settle the earlier one.
            stage.must(&[OFF, "INSERT INTO parent VALUES (2)"]).await;
            assert_eq!(stage.is_told(&["SELECT 1", "BEGIN", DELETE, "COMMIT"]).await, NO_EFFECT);
            stage.must(&[OFF, DELETE]).await;
            assert_eq!(stage.rows().await, "1", "the children were deleted");
        });
    }
}

#[test]
fn another_clients_on_does_not_end_an_off_of_the_same_subject() {
    play_seeds(1, 1, config(), async |stage| {
        stage.make_family("CASCADE").await;
        for statement in [OFF, ON, DELETE] {
            stage.tells("shared by two clients", &[statement]).await;
        }
        assert_eq!(stage.rows().await, "1", "the children were deleted");
    });
}

/// Each case is some requests, by the numbers of their connections, and what a DELETE is then told.
#[test]
fn an_on_ends_an_off_only_by_its_connection_or_after_a_migration() {
    const REBUILD: &str = "ALTER TABLE parent ADD COLUMN name";
    type Requests = &'static [(u32, &'static [&'static str])];
    let cases: [(Requests, &str); 11] = [
        (&[(2, &[OFF]), (2, &[ON])], "ok"),
        (&[(2, &[OFF]), (3, &[ON])], NO_EFFECT),
        (&[(2, &[OFF]), (2, &[NEW_PARENT]), (3, &[ON])], NO_EFFECT),
        (&[(2, &[OFF]), (3, &[OFF, NEW_PARENT, ON])], NO_EFFECT),
        (&[(2, &[OFF]), (3, &[OFF]), (3, &[ON])], NO_EFFECT),
        (&[(2, &[OFF]), (3, &[OFF]), (3, &[ON]), (2, &[ON])], "ok"),
        (
            &[(2, &[OFF]), (3, &["CREATE TABLE IF NOT EXISTS t(x)", "DROP TABLE IF EXISTS u", ON])],
            NO_EFFECT,
        ),
        // A migration tool, through a pool.
        (&[(2, &[OFF]), (3, &[REBUILD]), (4, &[ON])], "ok"),
        (&[(2, &[OFF]), (3, &[REBUILD, ON])], "ok"),
        (&[(2, &[OFF, "SELECT * FROM missing", ON]), (3, &[ON])], "ok"),
        (&[(2, &[OFF]), (3, &[OFF]), (4, &[FORGET])], "ok"),
    ];
    for (requests, expected) in cases {
        play_seeds(1, 2, sleepy(), move |stage| async move {
            stage.make_family("CASCADE").await;
            for &(connection, statements) in requests {
                let caller = by_connection(connection);
                stage.send(&Request { caller, ..batch(None, NEW, statements) }).await.unwrap();
                stage.replace_the_owner(0).await;
                stage.grow(1).await;
            }
            assert_eq!(stage.is_told(&[DELETE]).await, expected, "{requests:?}");
        });
    }
}

#[test]
fn a_streams_on_ends_its_own_off_by_any_connection_and_in_one_commit() {
    play(1, config(), async |stage| {
        stage.make_family("CASCADE").await;
        let before = stage.txid().await;
        let baton = stage.must(&["BEGIN", "COMMIT", OFF]).await["baton"].take();
        stage
            .send(&Request { caller: by_connection(2), ..batch(None, &baton, &[ON]) })
            .await
            .unwrap();
        assert_eq!(stage.txid().await, before + 2);
        stage.must(&[DELETE]).await;
    });
}

#[test]
fn an_unused_off_is_kept_in_a_key_table() {
    play(1, Config { key_table_from: (0, 0), ..sleepy() }, async |stage| {
        stage.make_family("CASCADE").await;
        stage.must(&[OFF]).await;
        let fill = "CREATE TABLE filler AS SELECT randomblob(500000)";
        assert_eq!(stage.tells("another", &[fill]).await, "ok");
        stage.until_asleep(0).await;
        assert!(stage.audit.record(&name(0)).unwrap().layers[0].has_key_table());
        assert_eq!(stage.is_told(&[DELETE]).await, NO_EFFECT);
    });
}

/// SQLite ignores the pragma there, and clients put a transaction around every batch.
#[test]
fn children_are_kept_if_the_pragma_was_in_the_transaction() {
    for pragma in [OFF, "PRAGMA foreign_keys(0)", "PRAGMA foreign_keys = 'No'"] {
        play(1, config(), move |stage| async move {
            stage.make_family("CASCADE").await;
            let delete = ["SELECT 1", "BEGIN", pragma, DELETE, "COMMIT"];
            assert_eq!(stage.is_told(&delete).await, NO_EFFECT);
            stage.must(&["SELECT 1", "BEGIN", pragma, DROP, "COMMIT"]).await;
            assert_eq!(stage.rows().await, "1", "the children were deleted");
        });
    }
}

#[test]
fn actions_fire_for_a_caller_that_has_no_unused_off() {
    type Stream = &'static [&'static str];
    let cases: [(&[Stream], Option<&str>, Stream); 7] = [
        (&[&[OFF, ON]], None, &[DELETE]),
        (&[&[OFF], &[ON]], None, &[DELETE]),
        (&[&[OFF]], None, &[ON, DELETE]),
        (&[&[OFF]], None, &[ON, DROP]),
        (&[&[OFF]], Some("another"), &[DELETE]),
        (&[&[OFF, "BEGIN", NEW_PARENT, "COMMIT", ON]], None, &[DELETE]),
        // SQLite ignores the pragma in a transaction.
        (&[&["SELECT 1", "BEGIN", OFF, "ROLLBACK"]], None, &[DELETE]),
    ];
    for (earlier, subject, last) in cases {
        play(1, config(), move |stage| async move {
            stage.make_family("CASCADE").await;
            for statements in earlier {
                stage.must(statements).await;
            }
            let caller = Caller { subject: Subject::of(None, subject), ..Caller::ANY_WRITER };
            let deleted = stage.send(&Request { caller, ..batch(None, NEW, last) }).await;
            assert_eq!((told(&deleted), stage.rows().await), ("ok", "0".into()));
        });
    }
}

#[test]
fn an_unused_off_stops_no_other_work() {
    play(1, config(), async |stage| {
        stage.make_family("CASCADE").await;
        stage.must(&[OFF]).await;
        let tree = "CREATE TABLE tree(id PRIMARY KEY, up REFERENCES TREE ON DELETE CASCADE)";
        stage.must(&[tree, "INSERT INTO tree VALUES (1, NULL), (2, 1)"]).await;
        stage.must(&["CREATE VIRTUAL TABLE search USING fts5(x)"]).await;
        stage.must(&["DROP TABLE Tree", "DROP TABLE search", "DROP TABLE t", DROP]).await;
    });
}

#[test]
fn an_unused_off_costs_few_commits_and_outlasts_its_record() {
    play(1, config(), async |stage| {
        stage.make_family("CASCADE").await;
        stage.must(&[OFF]).await;
        let before = stage.txid().await;
        stage.must(&[OFF, "SELECT 1"]).await;
        assert_eq!(stage.txid().await, before);
        for _ in 0..40 {
            stage.sim.sleep(seconds(20)).await;
            stage.must(&["SELECT * FROM parent"]).await;
        }
        assert_eq!(stage.is_told(&[DELETE]).await, NO_EFFECT);
    });
}

#[test]
fn an_unused_off_outlasts_an_upgrade_and_is_then_kept_with_no_renewals() {
    play(0, config(), async |stage| {
        stage.begin_in_format_4(2).await;
        stage.make_family("CASCADE").await;
        stage.must(&[OFF]).await;
        stage.upgrade().await;
        stage.until_asleep(0).await;
        assert_eq!(stage.tells("another", &[NEW_PARENT]).await, "ok");
        stage.sim.sleep(seconds(2)).await;
        let before = stage.txid().await;
        for _ in 0..40 {
            stage.sim.sleep(seconds(20)).await;
            assert_eq!(stage.tells("another", &[NEW_PARENT]).await, "ok");
        }
        assert_eq!(stage.txid().await, before + 40);
        stage.replace_the_owner(0).await;
        stage.until_asleep(0).await;
        assert_eq!(stage.is_told(&[DELETE]).await, NO_EFFECT);
    });
}

#[test]
fn an_unused_off_lasts_while_its_caller_is_silent() {
    play(3, config(), async |stage| {
        stage.make_family("CASCADE").await;
        stage.must(&[OFF]).await;
        for _owner in 0..2 {
            for _ in 0..35 {
                stage.sim.sleep(seconds(20)).await;
                assert_eq!(stage.tells("another", &[NEW_PARENT]).await, "ok");
            }
            stage.replace_the_owner(0).await;
        }
        assert_eq!(stage.tells("another", &[ON]).await, "ok");
        assert_eq!(stage.is_told(&[DELETE]).await, NO_EFFECT);
        stage.must(&[ON]).await;
        stage.must(&[DELETE]).await;
        assert_eq!(stage.rows().await, "0");
    });
}

#[test]
fn an_unused_off_outlasts_a_long_sleep_and_many_short_wakes() {
    play(2, Config { sleep_after: seconds(20), ..config() }, async |stage| {
        stage.make_family("CASCADE").await;
        stage.must(&[OFF]).await;
        stage.until_asleep(0).await;
        stage.sim.sleep(seconds(900)).await;
        // Together they keep it awake for longer than a record lasts, and none of them writes.
        for _wake in 0..40 {
            assert_eq!(stage.tells("another", &["SELECT * FROM parent"]).await, "ok");
            stage.until_asleep(0).await;
        }
        assert_eq!(stage.is_told(&[DELETE]).await, NO_EFFECT);
    });
}

#[test]
fn an_unused_off_and_its_end_move_with_the_database() {
    play(3, config(), async |stage| {
        stage.make_family("CASCADE").await;
        let home = stage.owner(0);
        for (pragma, delete) in [(OFF, NO_EFFECT), (ON, "ok")] {
            stage.replace_the_owner(0).await;
            stage.must(&[pragma]).await;
            stage.start(home);
            while stage.audit.owner(&name(0)) != Some(home) {
                stage.sim.sleep(seconds(1)).await;
                assert_eq!(stage.tells("another", &[NEW_PARENT]).await, "ok");
            }
            assert_eq!(stage.is_told(&[DELETE]).await, delete);
        }
    });
}

#[test]
fn an_off_stays_unused_until_its_stream_commits_a_change() {
    for stream in [
        &[OFF, "DELETE FROM parent WHERE id = 7"][..],
        &[OFF, "CREATE TABLE IF NOT EXISTS parent(id)", "DROP TABLE IF EXISTS absent"],
        &[OFF, "BEGIN", NEW_PARENT, "ROLLBACK"],
        &[OFF, "CREATE TEMP TABLE scratch(x)", "DROP TABLE scratch"],
    ] {
        play(1, config(), move |stage| async move {
            stage.make_family("CASCADE").await;
            stage.must(stream).await;
            assert_eq!(stage.is_told(&[DELETE]).await, NO_EFFECT, "{stream:?}");
        });
    }
}

#[test]
fn a_stream_that_uses_its_off_later_settles_only_its_own() {
    for (between, delete) in [("SELECT 1", "ok"), (OFF, NO_EFFECT)] {
        play(1, config(), move |stage| async move {
            stage.make_family("CASCADE").await;
            let baton = stage.must(&["BEGIN", "COMMIT", OFF]).await["baton"].take();
            stage.must(&[between]).await;
            assert_eq!(told(&stage.send(&batch(None, &baton, &[NEW_PARENT])).await), "ok");
            assert_eq!(stage.is_told(&[DELETE]).await, delete);
        });
    }
}

#[test]
fn an_off_that_cannot_be_remembered_is_refused() {
    play(2, config(), async |stage| {
        stage.make_family("CASCADE").await;
        for subject in 0..400 {
            assert_eq!(stage.tells(&subject.to_string(), &[OFF]).await, "ok");
        }
        assert_eq!(stage.is_told(&[OFF]).await, NO_EFFECT);
        stage.must(&[OFF, NEW_PARENT, ON]).await;
        stage.replace_the_owner(0).await;
        assert_eq!(stage.tells("0", &[DELETE]).await, NO_EFFECT);
        assert_eq!(stage.tells("0", &[FORGET]).await, "ok");
        stage.must(&[OFF]).await;
    });
}

#[test]
fn no_copy_of_a_refused_delete_applies() {
    play(1, config(), async |stage| {
        stage.make_family("CASCADE").await;
        stage.must(&[OFF, "SELECT 1"]).await;
        stage.sim.sleep(seconds(590)).await;
        for _copy in 0..2 {
            assert_eq!(told(&stage.send(&batch(Some("k"), NEW, &[DELETE])).await), NO_EFFECT);
            stage.must(&[ON]).await;
        }
    });
}

/// SQLite ignores that `ON`, so on one connection the keys would still be off.
#[test]
fn an_on_inside_a_transaction_ends_no_earlier_off() {
    play(1, config(), async |stage| {
        stage.make_family("CASCADE").await;
        stage.must(&[OFF]).await;
        stage.must(&["SELECT 1", "BEGIN", OFF, NEW_PARENT, ON, "COMMIT"]).await;
        assert_eq!(stage.is_told(&[DELETE]).await, NO_EFFECT);
    });
}

#[test]
fn a_delete_after_a_script_that_left_foreign_keys_off_keeps_children() {
    play(1, config(), async |stage| {
        stage.make_family("CASCADE").await;
        stage.must(&[OFF, NEW_PARENT]).await;
        assert_eq!(stage.is_told(&[DELETE]).await, NO_EFFECT);
        assert_eq!(stage.rows().await, "1", "the children were deleted");
    });
}
