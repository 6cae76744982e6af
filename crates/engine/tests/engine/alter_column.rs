//! libSQL's `ALTER TABLE t ALTER COLUMN x TO x ...`.

use serde_json::json;

use crate::harness::{Client, TestDatabase};
use crate::import::through_a_file;

const SCHEMA: &str = "SELECT group_concat(sql, ';') FROM sqlite_schema";

pub async fn client_after(script: &str) -> Client {
    let mut client = TestDatabase::new().client();
    let result = client.send(&[json!({"type": "sequence", "sql": script})]).await.remove(0);
    assert_eq!(result["type"], "ok", "{result}");
    client
}

/// Also after an export and an import, which has checked the database's integrity.
async fn assert_answers(client: &mut Client, query: &str, expected: &str) {
    assert_eq!(client.sql(query).await, expected);
    assert_eq!(through_a_file(&client.db).await.client().sql(query).await, expected);
}

#[tokio::test]
async fn only_that_columns_definition_is_replaced() {
    let mut client = client_after(
        "CREATE TABLE p (id INTEGER PRIMARY KEY);
        CREATE TABLE \"t(\" (a DECIMAL(1, 2) /* , */, \"b,\" TEXT NOT NULL DEFAULT ',', c, UNIQUE (a, c));
        INSERT INTO \"t(\" VALUES (-1, 'b', 9);
        ALTER TABLE `t(` ALTER COLUMN \"b,\" TO \"b,\" text DEFAULT ';' -- done
        ; alter table main.[t(] alter c to c REFERENCES p (id);
        ALTER TABLE 't(' ALTER COLUMN a TO a DECIMAL(3, 4) CHECK (a > 0 OR c ISNULL) /* end */",
    )
    .await;
    let expected = "CREATE TABLE \"t(\" (a DECIMAL(3, 4) CHECK (a > 0 OR c ISNULL) /* , */, \
        \"b,\" text DEFAULT ';', c REFERENCES p (id), UNIQUE (a, c))";
    assert_answers(&mut client, "SELECT sql FROM sqlite_schema WHERE name = 't('", expected).await;
    client.all_ok(&["INSERT INTO p VALUES (1)", "INSERT INTO \"t(\" VALUES (1, NULL, 1)"]).await;
    assert!(client.error_of("INSERT INTO \"t(\" VALUES (1, '', 2)").await.contains("FOREIGN KEY"));
    assert!(client.error_of("INSERT INTO \"t(\" VALUES (0, '', 1)").await.contains("CHECK"));
}

#[tokio::test]
async fn a_new_type_converts_the_rows_and_their_indexes_and_fires_nothing() {
    let mut client = client_after(
        "CREATE TABLE t (x TEXT UNIQUE, kind AS (typeof(x)) STORED); CREATE INDEX i ON t (x < 5);
        CREATE TABLE child (x REFERENCES t (x) ON UPDATE SET NULL);
        INSERT INTO t (rowid, x) VALUES (7, '10'), (8, '9'), (9, 'ten'); INSERT INTO child VALUES ('10');
        CREATE TRIGGER g AFTER UPDATE ON t BEGIN DELETE FROM child; END;
        CREATE TEMP TRIGGER h AFTER UPDATE ON t BEGIN DELETE FROM child; END;
        ALTER TABLE t ALTER COLUMN x TO x INTEGER UNIQUE",
    )
    .await;
    assert_eq!(
        client.sql("SELECT changes(), total_changes(), * FROM pragma_foreign_keys").await,
        "1,4,1"
    );
    let rows = "SELECT group_concat(rowid || quote(x) || kind, ' ' ORDER BY x), (SELECT x FROM child) FROM t";
    assert_answers(&mut client, rows, "89integer 710integer 9'ten'text,10").await;
    client.all_ok(&["UPDATE t SET x = 1 WHERE x = 9"]).await;
    assert_eq!(client.sql("SELECT count(*) FROM child").await, "0");
}

#[tokio::test]
async fn a_new_collation_reorders_the_indexes() {
    let mut client = client_after(
        "CREATE TABLE t (k PRIMARY KEY, x TEXT) WITHOUT ROWID; CREATE INDEX i ON t (x);
        INSERT INTO t VALUES (1, 'a'), (2, 'B'), (3, 'c'), (4, 'A');
        ALTER TABLE t ALTER COLUMN x TO x TEXT COLLATE NOCASE",
    )
    .await;
    assert_answers(&mut client, "SELECT group_concat(k) FROM t INDEXED BY i WHERE x = 'a'", "1,4")
        .await;
}

#[tokio::test]
async fn rows_from_before_a_column_was_added_keep_its_old_default() {
    let mut client = client_after(
        "CREATE TABLE t (id); INSERT INTO t VALUES (1);
        ALTER TABLE t ADD a DEFAULT 'old'; ALTER TABLE t ALTER COLUMN a TO a DEFAULT 'new';
        ALTER TABLE t ADD b DEFAULT 'old'; ALTER TABLE t ALTER COLUMN b TO b;
        ALTER TABLE t ADD c; ALTER TABLE t ALTER COLUMN c TO c DEFAULT (1 + 1);
        INSERT INTO t (id) VALUES (2)",
    )
    .await;
    let rows = "SELECT group_concat(json_array(a, b, c), '') FROM t";
    assert_answers(&mut client, rows, r#"["old","old",null]["new",null,2]"#).await;
}

#[tokio::test]
async fn a_change_that_the_rows_or_the_keys_forbid_is_refused_and_changes_nothing() {
    let mut client = client_after(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, u TEXT UNIQUE ON CONFLICT REPLACE, n, g AS (n), e F32_BLOB(1));
        CREATE INDEX near ON t (libsql_vector_idx(e));
        INSERT INTO t VALUES (1, '1', NULL, vector('[1]')), (2, '01', 5, NULL);
        CREATE TABLE s (k TEXT, x TEXT, PRIMARY KEY (k)) STRICT, WITHOUT ROWID; INSERT INTO s VALUES ('1', 'a');
        CREATE VIEW v AS SELECT 1 AS x; CREATE VIRTUAL TABLE f USING fts5(x)",
    )
    .await;
    let before = client.sql(SCHEMA).await;
    let rows = "SELECT group_concat(id || quote(u)) FROM t WHERE u IN ('1', '01') AND u <> 1.0";
    for (begin, end) in [("SELECT 1", "SELECT 1"), ("BEGIN", "COMMIT")] {
        client.all_ok(&[begin]).await;
        for (change, reason) in [
            ("t ALTER n TO n NOT NULL DEFAULT 0", "NOT NULL constraint failed: t.n"),
            ("t ALTER u TO u INT UNIQUE ON CONFLICT REPLACE", "UNIQUE constraint failed"),
            ("s ALTER x TO x INTEGER", "cannot store TEXT"),
            ("s ALTER x TO x VARCHAR", "unknown datatype"),
            ("t ALTER e TO e F32_BLOB(2)", "dimensions are different"),
            ("t ALTER u TO u TEXT", "cannot be altered"),
            ("t ALTER n TO n UNIQUE", "cannot be altered"),
            ("t ALTER id TO id INTEGER", "cannot be altered"),
            ("t ALTER id TO id INTEGER PRIMARY KEY DESC", "cannot be altered"),
            ("t ALTER id TO id INTEGER PRIMARY KEY AUTOINCREMENT", "cannot be altered"),
            ("t ALTER id TO id INT PRIMARY KEY", "PRIMARY KEY column"),
            ("s ALTER k TO k INT", "PRIMARY KEY column"),
            ("s ALTER k TO k TEXT COLLATE NOCASE", "PRIMARY KEY column"),
            ("t ALTER n TO n AS (1)", "generated column"),
            ("t ALTER g TO g", "generated column"),
            ("t ALTER n TO m", "use RENAME COLUMN"),
            ("t ALTER n TO u", "duplicate column"),
            ("t ALTER m TO m", "no such column"),
            ("t ALTER n TO n CHECK (m)", "no such column"),
            ("t ALTER n TO n CHECK (f(n))", "no such function"),
            ("t ALTER n TO n COLLATE other", "no such collation"),
            ("t ALTER n TO n DEFAULT (?)", "not constant"),
            ("t ALTER n TO n, m", "syntax error"),
            ("t ALTER n TO n) --", "syntax error"),
            ("t ALTER n TO n CHECK (", "syntax error"),
            ("t ALTER n TO n NOT", "syntax error"),
            ("t ALTER n TO", "syntax error"),
            ("t ALTER e TO CHECK (1)", "column's name"),
            ("v ALTER x TO x", "view"),
            ("f ALTER x TO x", "virtual table"),
            ("f_data ALTER block TO block TEXT", "may not be altered"),
            ("sqlite_master ALTER sql TO sql", "may not be altered"),
        ] {
            let message = client.error_of(&format!("ALTER TABLE {change}")).await;
            assert!(message.contains(reason), "{change}: {message}");
            assert_eq!(client.all(&[SCHEMA, rows]).await, [&before, "2'01',1'1'"], "{change}");
        }
        client.all_ok(&[end]).await;
    }
    assert_eq!(client.db.reader().sql("ALTER TABLE t ALTER n TO n INT").await, "SQLITE_READONLY");
    assert_answers(&mut client, SCHEMA, &before).await;
}

#[tokio::test]
async fn it_is_part_of_its_transaction_and_other_streams_see_it_after() {
    let mut client = client_after("CREATE TABLE t (x TEXT); INSERT INTO t VALUES (1)").await;
    let (mut other, query) =
        (client.db.client(), "SELECT typeof(x), type FROM t, pragma_table_info('t')");
    for (end, expected) in [("ROLLBACK", "text,TEXT"), ("COMMIT", "real,REAL")] {
        client.all_ok(&["BEGIN", "ALTER TABLE t ALTER COLUMN x TO x REAL"]).await;
        assert_eq!(client.sql(query).await, "real,REAL");
        assert_eq!(other.sql(query).await, "text,TEXT");
        client.all_ok(&[end]).await;
        assert_eq!([client.sql(query).await, other.sql(query).await], [expected; 2]);
    }
}

#[tokio::test]
async fn a_check_may_name_its_table() {
    let mut client = client_after(
        "CREATE TABLE t (age); ALTER TABLE t ALTER COLUMN age TO age INT CHECK (t.age > 0)",
    )
    .await;
    let inserts = ["INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (0)"];
    assert_eq!(client.all(&inserts).await, ["", "SQLITE_CONSTRAINT"]);
}

#[tokio::test]
async fn an_empty_table_keeps_a_type_that_its_vector_index_can_have() {
    let mut client = client_after(
        "CREATE TABLE t (x, e F32_BLOB(2)); CREATE INDEX near ON t (libsql_vector_idx(e));
        ALTER TABLE t ALTER COLUMN x TO x TEXT; ALTER TABLE t ALTER COLUMN e TO e F32_BLOB(1)",
    )
    .await;
    assert!(client.error_of("ALTER TABLE t ALTER COLUMN e TO e TEXT").await.contains("F32_BLOB"));
    client.all_ok(&["INSERT INTO t (e) VALUES (NULL), (vector('[1]'))"]).await;
}

#[tokio::test]
async fn a_text_that_a_search_table_has_indexed_is_not_changed_behind_its_back() {
    let alter = "ALTER TABLE t ALTER COLUMN x TO x INTEGER";
    for module in [
        "fts5(x, content=t)",
        "fts5(copy, cont = 'T')",
        "fts5(x, content=v, content_rowid=id)",
        "fts4(x, content=\"t\")",
    ] {
        for begin in ["", "BEGIN"] {
            let mut client = client_after(&format!(
                "CREATE TABLE t (id INTEGER PRIMARY KEY, x TEXT, copy AS (x));
                CREATE VIEW v AS SELECT * FROM t; INSERT INTO t VALUES (1, '007');
                CREATE VIEW broken AS SELECT * FROM absent;
                CREATE VIRTUAL TABLE other USING fts5(x, content=broken);
                CREATE VIRTUAL TABLE s USING {module}; {begin}; INSERT INTO s (s) VALUES ('rebuild')"
            ))
            .await;
            assert!(client.error_of(alter).await.contains("search table s "), "{module}");
            client.all_ok(&["UPDATE t SET x = 7", "INSERT INTO s (s) VALUES ('rebuild')"]).await;
            let found =
                "SELECT quote(x) FROM t WHERE id IN (SELECT rowid FROM s WHERE s MATCH '7')";
            assert_eq!(client.all(&[found, alter, found]).await, ["'7'", "", "7"], "{module}");
        }
    }
}

#[tokio::test]
async fn a_text_that_a_contentless_search_table_may_have_indexed_is_not_changed_either() {
    let alter = "ALTER TABLE t ALTER COLUMN x TO x INTEGER";
    let feed = "TRIGGER feed AFTER DELETE ON t BEGIN \
        INSERT INTO s (s, rowid, words) VALUES ('delete', old.id, old.x); END";
    for (module, trigger, is_refused) in [
        ("fts5(words, content = '')", format!("CREATE {feed}"), true),
        ("fts5(words, content = absent)", format!("CREATE {feed}"), true),
        ("fts5(words, content = '')", format!("CREATE TEMP {feed}"), true),
        ("fts5(X, content = '')", String::new(), true),
        ("fts4(x, content=\"\")", String::new(), true),
        ("fts5(words, content = '')", String::new(), false),
        ("fts5(x)", String::new(), false),
    ] {
        let mut client = client_after(&format!(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, x TEXT); INSERT INTO t VALUES (1, '007');
            CREATE VIRTUAL TABLE s USING {module}; {trigger}"
        ))
        .await;
        if is_refused {
            assert!(client.error_of(alter).await.contains("search table s "), "{module}");
            assert_eq!(client.sql("SELECT quote(x) FROM t").await, "'007'");
            client.all_ok(&["UPDATE t SET x = 7"]).await;
        }
        assert_eq!(client.all(&[alter, "SELECT quote(x) FROM t"]).await, ["", "7"], "{module}");
    }
}

#[tokio::test]
async fn a_conversion_may_not_part_a_child_from_its_parent() {
    const CHILD: &str = "ALTER TABLE c ALTER COLUMN k TO k INTEGER";
    const PARENT: &str = "ALTER TABLE p ALTER COLUMN k TO k TEXT UNIQUE";
    for (key, to, parents, child, alter, is_refused) in [
        ("TEXT PRIMARY KEY", "p", "('007')", "'007'", CHILD, true),
        ("TEXT UNIQUE", "p(k)", "('007'), ('7')", "'007'", CHILD, true),
        ("TEXT PRIMARY KEY", "p", "('007'), ('7')", "'7'", CHILD, false),
        ("INTEGER PRIMARY KEY", "p", "(7)", "'007'", CHILD, false),
        ("INTEGER UNIQUE", "p(k)", "(7)", "'007'", PARENT, true),
        ("INTEGER UNIQUE", "p(k)", "(7)", "'7'", PARENT, false),
    ] {
        let mut client = client_after(&format!(
            "CREATE TABLE p (k {key}); CREATE TABLE c (k TEXT, FOREIGN KEY (k) REFERENCES {to});
            INSERT INTO p VALUES {parents}; INSERT INTO c VALUES ({child}), (NULL)"
        ))
        .await;
        if is_refused {
            assert!(client.error_of(alter).await.contains("FOREIGN KEY"), "{key}");
            assert_eq!(client.sql("SELECT quote(k) FROM c LIMIT 1").await, child);
        } else {
            client.all_ok(&[alter]).await;
        }
        assert_answers(&mut client, "PRAGMA foreign_key_check", "").await;
    }
}
