//! SQL dumps and files of older SQLites in `roost import`, and long or undecodable scripts in `roost shell`.

use std::fs::{self, File};

use rusqlite::Connection;

use crate::harness::{Fleet, Ran, run};

/// As SQLite 3.40 dumps it. The search table's index has the real as `1700000000.12346`.
const DUMP: &str = include_str!("scripts/dump-3.40.sql");

impl Fleet {
    async fn import_bytes(&self, content: impl AsRef<[u8]>) -> Ran {
        fs::write(self.file("in"), content).unwrap();
        self.roost(&["import", "a", "in"]).await
    }
}

#[tokio::test]
async fn a_dump_of_an_older_sqlite_is_imported_however_it_was_saved() {
    let fleet = Fleet::start(1).await;
    let from_windows = format!("\u{feff}{}", DUMP.replace('\n', "\r\n"));
    let utf16 = Vec::from_iter(from_windows.encode_utf16().flat_map(u16::to_le_bytes));
    for saved in [DUMP.as_bytes(), from_windows.as_bytes(), &utf16] {
        let ran = fleet.import_bytes(saved).await;
        assert!(ran.exit == 0 && ran.err.contains("Reindexed"), "{ran:?}");
        let db = fleet.db(0, "a");
        assert_eq!(db.run(&["SELECT body FROM words('hello')"]).await, ["hello née"]);
        assert_eq!(db.run(&["INSERT INTO users DEFAULT VALUES RETURNING id"]).await, ["10"]);
        assert_eq!(db.run(&["DELETE FROM words", "PRAGMA integrity_check"]).await, ["ok"]);
    }
}

#[tokio::test]
async fn a_dump_may_do_what_no_request_could() {
    let fleet = Fleet::start(1).await;
    let dump = format!(
        "PRAGMA journal_mode = WAL; CREATE TABLE photos (owner REFERENCES users, bytes);
        INSERT INTO photos VALUES (1, x'{}');
        CREATE TABLE users (id INTEGER PRIMARY KEY); INSERT INTO users VALUES (1); VACUUM;
        CREATE TABLE v (name CHECK (name REGEXP '^a'), e F32_BLOB(2));
        CREATE INDEX near ON v (libsql_vector_idx(e)); INSERT INTO v VALUES ('a', vector32('[1,2]'));
        ANALYZE sqlite_schema; INSERT INTO sqlite_stat4 VALUES ('users', 'i', '1', '0', '0', x'00');",
        "ab".repeat(600_000)
    );
    fleet.import_bytes(dump).await.ok();
    let joined = "SELECT length(bytes) FROM photos JOIN users ON owner = id";
    assert_eq!(fleet.db(0, "a").run(&[joined]).await, ["600000"]);
}

#[tokio::test]
async fn a_dump_that_fails_anywhere_changes_nothing() {
    let fleet = Fleet::start(1).await;
    fleet.import_bytes("CREATE TABLE notes (body); INSERT INTO notes VALUES ('kept')").await.ok();
    let cases: [(&[u8], _); 9] = [
        (b"CREATE TABLE t (x);\n\nINSERT INTO u VALUES (1);", "line 3: no such table: u"),
        (b"CREATE TABLE t (x);\nINSERT INTO t VALUES ('n\xe9e');", "line 2 is not valid UTF-8"),
        (DUMP.strip_suffix("COMMIT;\n").unwrap().as_bytes(), "cut short"),
        (b"BEGIN; CREATE TABLE t (x); ROLLBACK; -- due to errors", "has `ROLLBACK`"),
        (
            b"BEGIN; CREATE TABLE t (x);\nROLLBACK; -- due to errors\nBEGIN; CREATE TABLE u (x); COMMIT;",
            "line 2: it has `ROLLBACK`",
        ),
        (b"BEGIN;\n/****** CORRUPTION ERROR *******/\nCREATE TABLE t (x); COMMIT;", "line 2: it has"),
        (b"-- nothing\n", "creates no table"),
        (b"ATTACH 'other' AS other; CREATE TABLE other.t (x);", "line 1: a dump may not use other"),
        (b"CREATE TABLE t (x); VACUUM INTO 'other';", "line 1: a dump may not use other"),
    ];
    for (dump, message) in cases {
        fleet.import_bytes(dump).await.fails(1, message).fails(1, "nothing changed");
    }
    assert!(!fleet.file("other").exists());
    assert_eq!(fleet.db(0, "a").notes().await, ["kept"]);
}

#[tokio::test]
async fn an_index_that_an_older_sqlite_computed_is_rebuilt_and_a_damaged_one_is_not() {
    let fleet = Fleet::start(1).await;
    let import = async |name: &str, built_on: &str, declared_on: &str| {
        let script = format!(
            "CREATE TABLE t (at, other); INSERT INTO t VALUES (1700000000.123456, 1);
            CREATE INDEX i ON t ({built_on}); CREATE INDEX j ON t (-other); PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = 'CREATE INDEX i ON t ({declared_on})' WHERE name = 'i'"
        );
        Connection::open(fleet.file(name)).unwrap().execute_batch(&script).unwrap();
        let before = fs::read(fleet.file(name)).unwrap();
        let ran = fleet.roost(&["import", "a", name]).await;
        assert!(fs::read(fleet.file(name)).unwrap() == before, "the file was changed");
        ran
    };
    import("damaged", "other", "at").await.fails(1, "integrity check");
    import("older", "format('%!.15g', at)", "CAST(at AS TEXT)").await.ok();
    let found = "SELECT other FROM t INDEXED BY i WHERE CAST(at AS TEXT) = 1700000000.123456 || ''";
    assert_eq!(fleet.db(0, "a").run(&[found]).await, ["1"]);
}

#[tokio::test]
async fn none_of_a_script_runs_if_its_last_line_cannot_be_decoded() {
    let fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    let start = format!("INSERT INTO notes VALUES ('a');\n{}", "-- padding\n".repeat(200_000));
    fs::write(fleet.file("in"), [start.as_bytes(), b"SELECT 'n\xe9e';\n"].concat()).unwrap();
    let script = File::open(fleet.file("in")).unwrap();
    let ran = fleet.command(&["shell", "a"]).stdin(script).output().await.unwrap();
    let said = String::from_utf8(ran.stderr).unwrap();
    assert!(ran.status.code() == Some(1) && said.contains("line 200002 is not valid"), "{said}");
    assert_eq!(fleet.db(0, "a").notes().await, [""; 0]);
}

#[tokio::test]
async fn a_script_goes_in_batches_and_still_stops_at_the_line_that_fails() {
    let fleet = Fleet::start(1).await;
    let insert = |n| format!("INSERT INTO t VALUES ({n});\n");
    let rows = String::from_iter((2..=3000).chain([2, 3001]).map(insert));
    let script = format!("CREATE TABLE t (n UNIQUE);\n{rows}");
    let ran = run(&mut fleet.command(&["shell", "a", "--json"]), &script).await;
    assert_eq!(ran.fails(1, "line 3001: ").json_lines().len(), 3000);
    let kept = fleet.db(0, "a").run(&["SELECT count(*) || ' to ' || max(n) FROM t"]).await;
    assert_eq!(kept, ["2999 to 3000"]);
    let commits = fleet.get(0, "/db/a").await.json()["txid"].as_u64().unwrap();
    assert!(commits < 1000, "{commits}");
}
