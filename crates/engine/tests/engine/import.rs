//! Files from outside: ordinary ones of every shape, damaged ones, and hostile ones.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, pending};
use futures::{FutureExt, poll};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roost_engine::{ImportError, Limits, Spool};
use roost_format::{Account, PAGE_BYTES, empty_database};
use roost_memory::{Ledger, Use};
use rusqlite::config::DbConfig;
use rusqlite::types::Value;
use rusqlite::{Connection, MAIN_DB};
use serde_json::json;

use crate::export::export;
use crate::harness::{TestDatabase, holder, name, offload, offloaded_runs};

const CONTENTS: &str = "
    CREATE TABLE plain (a, b CHECK (b > 0), c AS (a || b) STORED);
    CREATE TABLE counted (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE COLLATE NOCASE);
    CREATE TABLE keyed (k PRIMARY KEY, v) WITHOUT ROWID;
    CREATE INDEX on_expression ON keyed (length(v)) WHERE k > 3;
    CREATE VIRTUAL TABLE words USING fts5(body);
    CREATE VIRTUAL TABLE old_words USING fts4(content='counted');
    CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
    CREATE TABLE words_notes (body);
    CREATE INDEX on_notes ON words_notes (body);
    CREATE VIEW both AS SELECT * FROM plain, counted;
    CREATE VIEW needs_its_application AS SELECT a_function_of_its_own(a) FROM plain;
    CREATE TRIGGER echo AFTER INSERT ON counted BEGIN INSERT INTO words VALUES (new.name); END;
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200)
        INSERT INTO plain SELECT 'é' || i, i FROM n;
    INSERT INTO keyed SELECT b, zeroblob(b * 10) FROM plain;
    INSERT INTO counted (name) SELECT a FROM plain;
    INSERT INTO boxes SELECT b, b, b + 1 FROM plain;
    DELETE FROM plain WHERE b % 3 = 0;
    INSERT INTO old_words (old_words) VALUES ('rebuild');
    PRAGMA user_version = 7;
    ANALYZE;";

const QUERIES: [&str; 6] = [
    "SELECT rowid, * FROM plain",
    "SELECT * FROM keyed",
    "SELECT * FROM sqlite_sequence",
    "SELECT rowid FROM words('é17')",
    "SELECT type, name, sql FROM sqlite_schema ORDER BY name",
    "SELECT * FROM pragma_integrity_check, pragma_user_version, pragma_encoding, pragma_auto_vacuum",
];

#[derive(Default)]
pub struct InMemory(pub Vec<u8>);

impl Spool for InMemory {
    fn len_bytes(&self) -> u64 {
        self.0.len() as u64
    }

    fn has_failed(&self) -> bool {
        false
    }

    fn read<'a>(&'a mut self, offset: u64, out: &'a mut [u8]) -> BoxFuture<'a, io::Result<()>> {
        let rest = self.0.get(offset as usize..).unwrap_or_default();
        out.copy_from_slice(&rest[..out.len()]);
        async { Ok(()) }.boxed()
    }

    fn write<'a>(&'a mut self, offset: u64, bytes: &'a [u8]) -> BoxFuture<'a, io::Result<()>> {
        self.0.resize(self.0.len().max(offset as usize + bytes.len()), 0);
        self.0[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        async { Ok(()) }.boxed()
    }
}

/// The engine sets SQLite's allocator, so it must come first in the process.
fn stock() -> Connection {
    drop(TestDatabase::new());
    Connection::open_in_memory().unwrap()
}

pub fn file(script: &str) -> Vec<u8> {
    let mut stock = stock();
    stock.execute_batch(script).unwrap();
    stock.serialize(MAIN_DB).unwrap().to_vec()
}

fn answers(file: &[u8]) -> Vec<Vec<Vec<Value>>> {
    let mut stock = stock();
    stock.deserialize_read_exact(MAIN_DB, file, file.len(), true).unwrap();
    let answer = |query| {
        let mut statement = stock.prepare(query).unwrap();
        let columns = statement.column_count();
        let rows = statement.query_map([], |row| (0..columns).map(|at| row.get(at)).collect());
        rows.unwrap().map(Result::unwrap).collect()
    };
    QUERIES.map(answer).into()
}

pub async fn import_within(limits: Limits, file: Vec<u8>) -> Result<Vec<u8>, ImportError> {
    let engine = TestDatabase::with_limits(limits).engine.clone();
    let imported = engine
        .import(&holder(&name()), InMemory(file), InMemory::default(), None, &offload)
        .await?;
    Ok(imported.spool.0[..imported.page_count as usize * PAGE_BYTES].to_vec())
}

pub async fn import(file: Vec<u8>) -> Result<Vec<u8>, ImportError> {
    import_within(Limits::default(), file).await
}

async fn assert_refused(file: Vec<u8>, reason: &str) {
    match import(file).await.map(drop) {
        Err(ImportError::BadFile(why)) => assert!(why.contains(reason), "{why:?} for {reason:?}"),
        other => panic!("{other:?} for {reason:?}"),
    }
}

#[tokio::test]
async fn ordinary_files_of_every_shape_keep_their_contents_and_rowids() {
    for page_size in [512, 4096, 65536] {
        for (encoding, auto_vacuum) in [("UTF-8", 0), ("UTF-16le", 1), ("UTF-16be", 2)] {
            let mut given = file(&format!(
                "PRAGMA page_size = {page_size}; PRAGMA encoding = '{encoding}'; \
                 PRAGMA auto_vacuum = {auto_vacuum}; {CONTENTS}"
            ));
            let expected = answers(&given);
            assert_refused([&given[..18], &[2, 2], &given[20..]].concat(), "WAL mode").await;
            // With room that was set aside for growth.
            given.extend(vec![0; page_size]);
            let imported = import(given).await.unwrap();
            assert_eq!(imported[16..20], [16, 0, 1, 1]);
            assert_eq!(answers(&imported), expected);
        }
    }
    import(empty_database().into()).await.unwrap();
}

#[tokio::test]
async fn a_header_that_lies_is_refused() {
    let sound = file(CONTENTS);
    let with = |at: usize, bytes: &[u8]| {
        let mut file = sound.clone();
        file[at..][..bytes.len()].copy_from_slice(bytes);
        file
    };
    assert_refused(Vec::new(), "not a SQLite database").await;
    assert_refused(with(56, &[0, 0, 0, 4]), "text encoding, 4,").await;
    assert_refused(with(56, &[0, 0, 1, 1]), "text encoding, 257,").await;
    assert_refused(with(44, &[0, 0, 1, 4]), "schema format, 260,").await;
    assert_refused(with(0, b"PK"), "not a SQLite database").await;
    assert_refused(with(16, &[3, 0]), "page size").await;
    assert_refused(with(19, &[3]), "format is unknown").await;
    assert_refused(with(28, &[0x7f; 4]), "pages that it claims").await;
    assert_refused(with(36, &[0x7f; 4]), "integrity check").await;
    assert_refused(sound[..sound.len() - PAGE_BYTES].into(), "pages that it claims").await;
    assert_refused(sound[..sound.len() - 1].into(), "middle of a page").await;
}

#[tokio::test]
async fn a_page_that_is_both_free_and_in_use_does_not_get_past_a_partial_integrity_check() {
    let mut given = file(
        "CREATE TABLE kept (a); INSERT INTO kept VALUES ('kept'); CREATE TABLE dropped (a); \
         INSERT INTO dropped VALUES (zeroblob(5000)); DROP TABLE dropped; CREATE VIEW last AS SELECT 1",
    );
    let trunk = u32::from_be_bytes(given[32..36].try_into().unwrap()) as usize;
    // The first free leaf becomes the root of the table that is kept.
    given[(trunk - 1) * PAGE_BYTES + 8..][..4].copy_from_slice(&2u32.to_be_bytes());
    assert_refused(given, "2nd reference").await;
}

#[tokio::test]
async fn a_schema_that_no_client_could_have_made_is_refused() {
    let forged = |kind: &str, name: &str, table: &str, root: u32, sql: &str| {
        file(&format!(
            "CREATE TABLE t (a); CREATE TABLE spare (a); INSERT INTO t VALUES (1); \
             PRAGMA writable_schema = ON; DELETE FROM sqlite_schema WHERE rootpage = {root}; \
             INSERT INTO sqlite_schema VALUES ('{kind}', '{name}', '{table}', {root}, \"{sql}\")"
        ))
    };
    let table = |sql| forged("table", "x", "x", 3, sql);
    let trigger = |sql| forged("trigger", "x", "t", 0, sql);
    for (file, reason) in [
        (table("ATTACH '/etc/passwd' AS x"), "malformed"),
        (table("CREATE TABLE x (a); ATTACH 'other' AS other"), "malformed"),
        (table("CREATE TABLE x AS SELECT 1"), "malformed"),
        (table("CREATE TABLE x (a CHECK (load_extension('evil')))"), "load_extension"),
        (
            table("CREATE TABLE x (a, b AS (sqlite_rename_test(a, a, a, a, a, a, a)))"),
            "sqlite_rename",
        ),
        (forged("table", "sqlite_x", "sqlite_x", 3, "CREATE TABLE sqlite_x (a)"), "reserved"),
        (forged("table", "x", "x", 0, "CREATE VIRTUAL TABLE x USING fsdir('/')"), "no such module"),
        (trigger("CREATE TEMP TRIGGER x AFTER INSERT ON t BEGIN SELECT 1; END"), "TEMP"),
        (forged("index", "x", "t", 3, "CREATE INDEX x ON t (a)"), "integrity check"),
        (forged("table", "x", "x", 99, "CREATE TABLE x (a)"), "malformed"),
    ] {
        assert_refused(file, reason).await;
    }
    let shared = "CREATE TABLE a (a); CREATE TABLE b (b); PRAGMA writable_schema = ON; \
        UPDATE sqlite_schema SET rootpage = 2";
    assert_refused(file(shared), "integrity check").await;
}

#[tokio::test]
async fn sqlites_own_tables_must_be_as_sqlite_makes_them() {
    let made = "CREATE TABLE t (x INTEGER PRIMARY KEY AUTOINCREMENT); ANALYZE";
    import(file(made)).await.unwrap();
    for (name, columns) in
        [("sqlite_sequence", "name"), ("sqlite_stat1", "tbl, idx, stat CHECK (0)")]
    {
        let sql = format!("CREATE TABLE {name} ({columns})");
        let forge = format!("UPDATE sqlite_schema SET sql = '{sql}' WHERE name = '{name}'");
        assert_refused(file(&format!("{made}; PRAGMA writable_schema = ON; {forge}")), name).await;
    }
}

#[tokio::test]
async fn the_statistics_of_an_old_sqlite_are_imported() {
    for columns in ["tbl,idx,neq,nlt,sample", "tbl,idx,neq,nlt,ndlt,sample"] {
        let old = format!("PRAGMA writable_schema = ON; CREATE TABLE sqlite_stat3({columns})");
        let imported = import(file(&format!("{old}; CREATE TABLE t (x UNIQUE)"))).await.unwrap();
        let mut client = TestDatabase::new().neighbour_from("old", &imported).client();
        client.all_ok(&["INSERT INTO t VALUES (1)", "ANALYZE", "VACUUM", "DROP TABLE t"]).await;
    }
}

#[tokio::test]
async fn an_imported_view_or_trigger_finds_no_function_that_reaches_outside() {
    let schema = "CREATE TABLE t (a); INSERT INTO t VALUES (1); \
        CREATE VIEW loads AS SELECT load_extension('evil'); \
        CREATE VIEW peeks AS SELECT fts3_tokenizer('simple'); \
        CREATE TRIGGER x AFTER UPDATE OF a ON t BEGIN SELECT load_extension('evil'); END";
    let imported = import(file(schema)).await.unwrap();
    let mut client = TestDatabase::new().neighbour_from("imported", &imported).client();
    for sql in ["SELECT * FROM loads", "SELECT * FROM peeks", "UPDATE t SET a = 2"] {
        let results = client.send(&[crate::harness::execute(sql)]).await;
        assert!(results[0].to_string().contains("no such function"), "{}", results[0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_schema_that_takes_too_long_to_check_is_refused() {
    let views = |count| {
        file(&format!(
            "PRAGMA writable_schema = ON; \
             WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count}) \
             INSERT INTO sqlite_schema \
                SELECT 'view', 'v' || i, 'v' || i, 0, 'CREATE VIEW v' || i || ' AS SELECT 1' FROM n"
        ))
    };
    let limits = Limits { statement_time: Duration::from_millis(1), ..Limits::default() };
    let refusal = import_within(limits.clone(), views(20_000)).await.map(drop);
    assert_eq!(refusal, Err(ImportError::BadFile("checking it takes too long".into())));
    // These can be parsed in time, and that is all that SQL asks of a schema.
    import_within(limits, views(2000)).await.unwrap();
}

#[tokio::test]
async fn a_virtual_tables_own_data_cannot_be_a_view_or_have_a_trigger() {
    let forged = |change: &str| {
        file(&format!(
            "CREATE VIRTUAL TABLE f USING fts5(a); PRAGMA writable_schema = ON; {change}"
        ))
    };
    let trigger = "INSERT INTO sqlite_schema VALUES ('trigger', 'g', 'F_data' || char(0, 65), 0, \
        'CREATE TRIGGER g AFTER INSERT ON f_data BEGIN SELECT 1; END'); \
        UPDATE sqlite_schema SET rowid = 100 WHERE name = 'f'";
    let view = "UPDATE sqlite_schema SET type = 'view', rootpage = 0, \
        sql = 'CREATE VIEW f_docsize AS SELECT 1 AS id, 2 AS sz' WHERE name = 'f_docsize'";
    for change in [trigger, view] {
        assert_refused(forged(change), "reserved").await;
    }
}

async fn export_of(script: &str) -> Vec<u8> {
    let db = TestDatabase::new();
    let made = db.client().send(&[json!({ "type": "sequence", "sql": script })]).await;
    assert_eq!(made[0]["type"], "ok", "{made:?}");
    export(pages_of(&db)).await.unwrap_or_else(|error| panic!("{error}: {script:.200}"))
}

/// Another database, made by exporting this one and importing the file.
pub async fn through_a_file(db: &TestDatabase) -> Arc<TestDatabase> {
    db.neighbour_from("imported", &import(export(pages_of(db)).await.unwrap()).await.unwrap())
}

fn pages_of(db: &TestDatabase) -> Vec<u8> {
    Vec::from_iter(db.recover().values().flat_map(|page| page.to_vec()))
}

#[tokio::test]
async fn whatever_sql_can_build_can_be_imported() {
    let many = |each: fn(usize) -> String, count| String::from_iter((0..count).map(each));
    let mut refusals = Vec::new();
    for script in [
        "CREATE TABLE t (x); CREATE VIRTUAL TABLE f USING fts4(x, content=t); \
         INSERT INTO t VALUES ('a'), ('b'); INSERT INTO f (docid, x) VALUES (1, 'a')",
        "CREATE TABLE t (x, y); CREATE VIRTUAL TABLE f USING fts4(content=t, notindexed=y); \
         INSERT INTO f (docid, x) VALUES (1, 'a'); DROP TABLE t",
        "CREATE TABLE t (x); CREATE VIRTUAL TABLE f USING fts5(x, content=t); \
         INSERT INTO f (rowid, x) VALUES (1, 'a'); DROP TABLE t",
        "CREATE VIRTUAL TABLE f USING fts4(x, compress=hex, uncompress=lower); INSERT INTO f VALUES ('a')",
        "CREATE VIRTUAL TABLE f USING fts4(x, compress=zip, uncompress=unzip)",
        "CREATE TABLE t (x); CREATE VIRTUAL TABLE content USING fts4(content=t)",
        "CREATE TABLE t (x); CREATE VIRTUAL TABLE [a b] USING fts4(content=t, languageid=content)",
        "CREATE VIRTUAL TABLE r USING rtree(id, a, b); CREATE TABLE t (x REFERENCES r_parent(none))",
        "CREATE TABLE f_docsize (id INTEGER PRIMARY KEY); CREATE TABLE t (x REFERENCES f_docsize); \
         INSERT INTO t VALUES (NULL); DROP TABLE f_docsize; CREATE VIRTUAL TABLE f USING fts5(x)",
        "CREATE VIRTUAL TABLE f USING fts4; INSERT INTO f VALUES ('a'); \
         CREATE VIEW v AS SELECT docid AS rowid, optimize(f) AS x FROM f; \
         CREATE VIRTUAL TABLE g USING fts4(x, content=v)",
        "CREATE TABLE docs_source (body); CREATE VIRTUAL TABLE docs USING fts4(content=docs_source)",
        "CREATE TABLE f_content (x); CREATE TRIGGER g AFTER INSERT ON f_content BEGIN SELECT 1; END; \
         CREATE VIRTUAL TABLE f USING fts4(content=f_content)",
        "CREATE VIRTUAL TABLE f USING fts5(x); CREATE VIRTUAL TABLE v USING fts5vocab(f, row); \
         ALTER TABLE f RENAME TO g",
        "CREATE TABLE t (x); CREATE VIEW v AS SELECT * FROM t; \
         CREATE TRIGGER g INSTEAD OF INSERT ON V BEGIN SELECT 1; END; DROP TABLE t",
        "CREATE VIEW v AS SELECT name, sum(pgsize) FROM dbstat GROUP BY name",
        "CREATE TABLE t (x); ALTER TABLE t ADD COLUMN y AS (no_such_function(x))",
        "CREATE TABLE t (x); ALTER TABLE t ADD COLUMN y DEFAULT (no_such_function())",
        "CREATE TABLE t (x); CREATE INDEX i ON t (x); CREATE VIEW v AS SELECT 1; \
         INSERT INTO t VALUES (1); ALTER TABLE t ADD COLUMN y INT AS (no_such_function(x))",
        "CREATE TABLE t (x); INSERT INTO t VALUES ('not JSON'); CREATE VIEW v AS SELECT 1; \
         ALTER TABLE t ADD COLUMN y INT AS (x ->> 'y')",
        "CREATE TABLE t (x); INSERT INTO t VALUES (1); ALTER TABLE t ADD COLUMN y TEXT DEFAULT 5; \
         ALTER TABLE t ADD COLUMN z INT DEFAULT '5'",
        "CREATE TABLE t (x UNIQUE CHECK (x > 0)); PRAGMA ignore_check_constraints = ON; \
         INSERT INTO t VALUES (0); CREATE VIEW v AS SELECT load_extension('evil')",
        "CREATE VIRTUAL TABLE f USING fts5(x, content=''); INSERT INTO f (rowid, x) VALUES (1, 'a'); \
         INSERT INTO f (f, rowid, x) VALUES ('delete', 1, 'b'); INSERT INTO f (rowid, x) VALUES (1, 'a')",
        "CREATE TABLE t (x); ALTER TABLE t ADD COLUMN y CHECK (y < random())",
        "CREATE TABLE t (x); ALTER TABLE t ADD COLUMN y AS (x COLLATE no_such_collation)",
        &many(|n| format!("CREATE TABLE t{n} (id TEXT PRIMARY KEY, x UNIQUE);"), 3400),
        // No view is compiled, and the last of these would take for ever.
        &many(
            |n| format!("CREATE VIEW v{} AS SELECT * FROM v{n} UNION SELECT * FROM v{n};", n + 1),
            2000,
        ),
    ] {
        if let Err(refusal) = import(export_of(script).await).await {
            refusals.push(format!("{}: {refusal}", &script[..script.len().min(90)]));
        }
    }
    assert_eq!(refusals, [""; 0]);
    let by_a_client = [crate::harness::execute("PRAGMA importing = ON")];
    assert_eq!(TestDatabase::new().client().send(&by_a_client).await[0]["type"], "error");
}

/// SQLite makes an object by a statement that quotes the object's own, and so is longer.
#[tokio::test]
async fn an_object_that_alter_table_has_made_long_can_be_imported() {
    let quotes = "'".repeat(300_000);
    let uses = ["x"; 300].join(",");
    for script in [
        format!(
            "CREATE TABLE t (x); ALTER TABLE t ADD y /*{quotes}*/; ALTER TABLE t ADD z /*{quotes}*/"
        ),
        format!(
            "CREATE TABLE t (x); CREATE VIEW v AS SELECT 1 IN ({uses}) FROM t; \
             ALTER TABLE t RENAME x TO [{}]",
            &quotes[..3000]
        ),
        format!(
            "CREATE VIRTUAL TABLE f USING fts5(x /*{}*/); ALTER TABLE f RENAME TO {}",
            " ".repeat(900_000),
            "g".repeat(100_000)
        ),
    ] {
        assert_eq!(import(export_of(&script).await).await.map(drop), Ok(()), "{script:.50}");
    }
    assert_refused(file(&format!("CREATE TABLE t (x /*{}*/)", quotes.repeat(4))), "too big").await;
}

#[tokio::test]
async fn an_index_on_like_can_be_imported_whatever_its_writers_case_sensitivity() {
    let script = "CREATE TABLE t (x); CREATE INDEX i ON t (x LIKE 'a'); PRAGMA case_sensitive_like = ON; \
         INSERT INTO t VALUES ('A')";
    let export = export_of(script).await;
    assert!(import(export.clone()).await.unwrap() == export);
}

#[tokio::test]
async fn concat_reads_no_further_than_the_text_of_a_blob_in_utf_16() {
    let file = import(file("PRAGMA encoding = 'UTF-16le'; CREATE TABLE t (x)")).await.unwrap();
    let mut client = TestDatabase::new().neighbour_from("wide", &file).client();
    // In UTF-8 the first is shorter, and the second longer.
    for (blob, text) in [("x'610062006300'", "abc"), ("x'ac20ac20'", "\u{20ac}\u{20ac}")] {
        let query = format!("SELECT concat({blob}, '.'), concat_ws({blob}, '<', '>')");
        assert_eq!(client.sql(&query).await, format!("{text}.,<{text}>"));
    }
}

#[tokio::test]
async fn a_search_table_in_utf_16_keeps_the_text_that_it_has_indexed() {
    let script = "PRAGMA encoding = 'UTF-16le'; \
        CREATE VIRTUAL TABLE f USING fts5(a, b, tokenize=ascii, locale=1)";
    let file = import(file(script)).await.unwrap();
    let odd = "CAST(x'00d8' AS TEXT)";
    let mut client = TestDatabase::new().neighbour_from("wide", &file).client();
    let localized = |text| format!("INSERT INTO f VALUES (fts5_locale('en', {text}), 1)");
    let plain = format!("INSERT INTO f VALUES ({odd}, 1)");
    client.all_ok(&[&plain, &localized("'\u{20ac}'"), "UPDATE f SET b = 2"]).await;
    assert_eq!(client.sql("PRAGMA integrity_check").await, "ok");
    assert_eq!(client.sql(&localized(odd)).await, "SQLITE_MISMATCH");
}

#[tokio::test]
async fn no_check_that_an_import_would_refuse_is_added_while_checks_are_ignored() {
    let mut client = TestDatabase::with_table().await.client();
    let known = "ALTER TABLE t ADD y CHECK (abs(t.x) > y)";
    client.all_ok(&["PRAGMA ignore_check_constraints = ON", known]).await;
    assert_eq!(client.sql("ALTER TABLE t ADD z CHECK (abs(unknown(z)))").await, "SQLITE_ERROR");
}

#[tokio::test]
async fn no_check_that_an_import_would_refuse_is_added_for_never_being_evaluated() {
    let mut client = TestDatabase::with_table().await.client();
    assert_eq!(client.sql("ALTER TABLE t ADD y CHECK (1 OR unknown(y))").await, "SQLITE_ERROR");
}

#[tokio::test]
async fn sql_leaves_no_index_stale() {
    for script in [
        r#"CREATE INDEX i ON t (x || "y"); INSERT INTO t VALUES (1); ALTER TABLE t ADD Y"#,
        r#"CREATE INDEX i ON t (x) WHERE x = "y"; INSERT INTO t VALUES ('y'); ALTER TABLE t ADD y"#,
        r#"ALTER TABLE t ADD v AS (x || "y"); CREATE INDEX i ON t (v); INSERT INTO t VALUES (1);
           ALTER TABLE t ADD y"#,
        "CREATE INDEX i ON t (x + true); INSERT INTO t VALUES (1); ALTER TABLE t ADD [true]",
        "CREATE INDEX i ON t (x + true); INSERT INTO t VALUES (5); ALTER TABLE t RENAME x TO [true]",
        "ALTER TABLE t ADD [false]; CREATE INDEX i ON t (x + false); INSERT INTO t VALUES (1, 2);
         ALTER TABLE t DROP [false]",
        "CREATE INDEX i ON t (json_quote(x)); INSERT INTO t VALUES (json('[1]'))",
        "CREATE INDEX i ON t (x) WHERE json_quote(x) = '[1]'; INSERT INTO t VALUES (1);
         UPDATE t SET x = json('[1]')",
        "ALTER TABLE t ADD s AS (json(x)) STORED; ALTER TABLE t ADD v AS (json_array(x, s));
         CREATE INDEX i ON t (v); INSERT INTO t VALUES (json('[1]'))",
        "ALTER TABLE t ADD s AS (json_array(x)) STORED; ALTER TABLE t ADD y; CREATE INDEX i ON t (s);
         INSERT INTO t (x) VALUES (json('[1]')); UPDATE t SET y = 1",
        r#"ALTER TABLE t ADD s AS ("y") STORED; CREATE INDEX i ON t (x) WHERE s IS NULL;
           INSERT INTO t VALUES (1); ALTER TABLE t ADD y; ALTER TABLE t ADD z; UPDATE t SET z = 2"#,
    ] {
        let export = export_of(&format!("CREATE TABLE t (x); {script}")).await;
        assert!(import(export.clone()).await == Ok(export), "{script}");
    }
}

#[tokio::test]
async fn a_column_that_would_make_the_rows_break_a_unique_index_is_not_added() {
    for (begin, commit) in [("SELECT 1", "SELECT 1"), ("BEGIN", "COMMIT")] {
        let db = TestDatabase::new();
        let mut client = db.client();
        let index = r#"CREATE UNIQUE INDEX i ON t (x) WHERE "y" IS NULL"#;
        client.all_ok(&[begin, "CREATE TABLE t (x)", index, "INSERT INTO t VALUES (1), (1)"]).await;
        assert!(client.sql("ALTER TABLE t ADD y").await.starts_with("SQLITE_CONSTRAINT"));
        assert_eq!(client.sql("SELECT count(*) FROM pragma_table_info('t')").await, "1");
        client.all_ok(&["INSERT INTO t VALUES (1)", commit, "ALTER TABLE t ADD z"]).await;
        import(pages_of(&db)).await.unwrap();
    }
}

#[tokio::test]
async fn a_damaged_row_is_found_by_any_index() {
    for index in ["(x)", r#"("x")"#, "(lower(x))", "(x) WHERE x IS NOT NULL", "(json_quote(x))"] {
        let mut given = file(&format!(
            "CREATE TABLE t (x); CREATE INDEX i ON t {index}; INSERT INTO t VALUES ('owes 100')"
        ));
        let row = given.windows(8).position(|bytes| bytes == b"owes 100").unwrap();
        given[row + 5] = b'9';
        assert_refused(given, "missing from index").await;
    }
}

#[tokio::test]
async fn a_row_that_cannot_be_decoded_is_found() {
    let mut given = file("CREATE TABLE t (x NOT NULL); INSERT INTO t VALUES ('owes 100')");
    let row = given.windows(8).position(|bytes| bytes == b"owes 100").unwrap();
    // The text is now said to be longer than its row.
    given[row - 1] += 2;
    assert_refused(given, "malformed").await;
}

#[tokio::test]
async fn a_replace_that_would_change_the_row_that_it_updates_is_refused() {
    for (shape, taken) in [("", "u = 1"), ("", "k = 1"), ("WITHOUT ROWID", "u = 1")] {
        let db = TestDatabase::new();
        let mut client = db.client();
        let columns = "k INTEGER PRIMARY KEY, u UNIQUE, parent REFERENCES t ON DELETE SET NULL";
        client
            .all_ok(&[
                &format!("CREATE TABLE t ({columns}) {shape}"),
                "CREATE INDEX i ON t (parent)",
                "INSERT INTO t VALUES (1, 1, NULL), (2, 2, 1), (3, 3, NULL)",
            ])
            .await;
        let replace = |row| format!("UPDATE OR REPLACE t SET {taken} WHERE k = {row}");
        let parents = "SELECT sum(parent), count(*) FROM t";
        let sql = ["BEGIN", &replace(2), parents, &replace(3), parents, "COMMIT"];
        assert_eq!(client.all(&sql).await, ["", "SQLITE_CONSTRAINT", "1,3", "", "null,2", ""]);
        import(pages_of(&db)).await.unwrap();
    }
}

/// A rewrite takes time by the square of the number of tables.
#[tokio::test]
async fn an_export_with_views_and_virtual_tables_is_not_rewritten() {
    let export = export_of(
        "CREATE TABLE t (x); INSERT INTO t VALUES (zeroblob(9000)); DELETE FROM t;
         CREATE VIRTUAL TABLE f USING fts5(x); CREATE VIEW v AS SELECT 1",
    )
    .await;
    assert!(import(export.clone()).await == Ok(export));
}

#[tokio::test(start_paused = true)]
async fn a_check_does_not_queue_for_a_thread_again_with_each_page() {
    let file = file("CREATE TABLE t AS SELECT zeroblob(4000000)");
    let before = offloaded_runs();
    import(file).await.unwrap();
    assert!(offloaded_runs() - before < 100, "{}", offloaded_runs() - before);
}

#[tokio::test(start_paused = true)]
async fn a_check_that_is_ended_for_anothers_memory_does_not_blame_its_file() {
    let file = file(
        "CREATE TABLE t AS WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300000)
         SELECT i FROM n; CREATE INDEX i ON t (i)",
    );
    let (ledger, engine) = (Ledger::new(1 << 30), TestDatabase::new().engine.clone());
    let holder = |n: usize| ledger.holder(&Account::own(&format!("db{n}").parse().unwrap()));
    let holders = Vec::from_iter((0..1000).map(holder));
    let _hoard = holders[1].charge(Use::Writes, 600 << 20);
    let mut calm = holders[2].charge(Use::Writes, 0);
    let mut owed = pin!(calm.resize_or_wait(1000, |_| pending()));
    assert!(poll!(&mut owed).is_pending());
    let import = engine.import(&holders[0], InMemory(file), InMemory::default(), None, &offload);
    let refusal = import.await.err();
    assert!(matches!(refusal, Some(ImportError::OverShare(_))), "{refusal:?}");
}

#[tokio::test(start_paused = true)]
async fn checking_a_file_takes_little_more_memory_than_its_schema() {
    let many = |count, each: &dyn Fn(usize) -> String| Vec::from_iter((0..count).map(each));
    let columns = many(1000, &|n| format!("c{n} INT NOT NULL")).join(",");
    let statement_time = Duration::from_secs(3600);
    let limits = Limits { memory_bytes: 16 << 20, statement_time, ..Limits::default() };
    let mut refusals = Vec::new();
    for statements in [
        many(50, &|n| format!("CREATE TABLE t{n} ({columns})")),
        many(1, &|_| format!("CREATE TABLE {} ({columns})", "t".repeat(50_000))),
    ] {
        let db = TestDatabase::with_limits(limits.clone());
        for statement in &statements {
            db.client().all_ok(&[statement]).await;
        }
        if let Err(refusal) = import_within(limits.clone(), pages_of(&db)).await {
            refusals.push(format!("{:.30}: {refusal}", statements[0]));
        }
    }
    assert_eq!(refusals, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn virtual_tables_that_cannot_all_be_connected_at_once_are_imported() {
    let statement_time = Duration::from_secs(3600);
    let limits = Limits { memory_bytes: 8 << 20, statement_time, ..Limits::default() };
    let db = TestDatabase::with_limits(limits.clone());
    for batch in 0..12 {
        let create = |n| format!("CREATE VIRTUAL TABLE r{batch}_{n} USING rtree(id, a, b);");
        let script = json!({"type": "sequence", "sql": String::from_iter((0..100).map(create))});
        assert_eq!(db.client().send(&[script]).await[0]["type"], "ok");
    }
    assert_eq!(import_within(limits, pages_of(&db)).await.map(drop), Ok(()));
}

/// A parsed schema has the name once, and the catalogue once more for each index.
#[tokio::test(start_paused = true)]
async fn many_indexes_of_a_table_with_a_long_name_are_imported() {
    let statement_time = Duration::from_secs(3600);
    let limits = Limits { memory_bytes: 8 << 20, statement_time, ..Limits::default() };
    let name = "t".repeat(50_000);
    let indexes = String::from_iter((0..150).map(|n| format!("CREATE INDEX i{n} ON t (x);")));
    let script = format!("CREATE TABLE t (x); {indexes} ALTER TABLE t RENAME TO {name}");
    let roomy = TestDatabase::with_limits(Limits { statement_time, ..Limits::default() });
    let made = roomy.client().send(&[json!({"type": "sequence", "sql": script})]).await;
    assert_eq!(made[0]["type"], "ok");
    // They could all have been made one by one within the limit, as this is.
    let db = roomy.fail_over_to(limits.clone());
    db.client().all_ok(&[&format!("CREATE INDEX last ON {name} (x)")]).await;
    assert_eq!(import_within(limits, pages_of(&db)).await.map(drop), Ok(()));
}

/// Each has the code of all the columns that its own is computed from.
#[tokio::test(start_paused = true)]
async fn indexes_that_cannot_all_be_compiled_at_once_are_checked_one_by_one() {
    let statement_time = Duration::from_secs(3600);
    let limits = Limits { memory_bytes: 2 << 20, statement_time, ..Limits::default() };
    let doubled = Vec::from_iter((0..11).map(|n| format!("g{} AS (g{n} + g{n})", n + 1))).join(",");
    for (key, rowid) in [("", ""), ("PRIMARY KEY", "WITHOUT ROWID")] {
        let db = TestDatabase::with_limits(limits.clone());
        let table = format!("CREATE TABLE t (g0 {key}, {doubled}) {rowid}");
        db.client().all_ok(&[&table, "INSERT INTO t VALUES (1)"]).await;
        for n in 0..40 {
            let index = format!("CREATE INDEX i{n} ON t (g11 + {n}) WHERE g0 + {n} > 9");
            db.client().all_ok(&[&index]).await;
        }
        assert_eq!(import_within(limits.clone(), pages_of(&db)).await.map(drop), Ok(()));

        for (sound, damaged) in [("+ 39)", "- 39)"), ("20 > 9", "20 < 9"), (" 0 > 9", " 0 < 9")] {
            let mut file = pages_of(&db);
            let at = file.windows(sound.len()).rposition(|it| it == sound.as_bytes()).unwrap();
            file[at..][..sound.len()].copy_from_slice(damaged.as_bytes());
            let refusal = import_within(limits.clone(), file).await.map(drop).unwrap_err();
            assert!(refusal.to_string().contains("integrity check"), "{damaged}: {refusal}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_schema_as_large_as_sql_can_make_it_is_imported() {
    let statement_time = Duration::from_secs(3600);
    let limits = Limits { memory_bytes: 32 << 20, statement_time, ..Limits::default() };
    let db = TestDatabase::with_limits(limits.clone());
    db.client().all_ok(&["CREATE VIEW v AS SELECT 1"]).await;
    let columns = format!("x DEFAULT '{}'", "x".repeat(400_000));
    for n in 0.. {
        let (create, mut client) = (format!("CREATE TABLE t{n} ({columns})"), db.client());
        let made = client.attempt(&[&create], db.new_key()).await;
        if !made.is_ok_and(|made| client.accept(made)[0]["type"] == "ok") {
            break;
        }
    }
    import_within(limits, pages_of(&db)).await.unwrap();
}

#[tokio::test]
async fn a_search_index_is_held_against_its_own_content() {
    for module in ["fts4", "fts5"] {
        let made = format!("CREATE VIRTUAL TABLE f USING {module}(x); INSERT INTO f VALUES ('a')");
        assert_refused(file(&format!("{made}; DELETE FROM f_content")), "integrity check").await;
    }
}

#[tokio::test]
async fn the_triggers_of_a_wide_table_are_checked_in_little_memory() {
    let columns = Vec::from_iter((0..1000).map(|n| format!("c{n}{}", "x".repeat(900))));
    let trigger = |n: usize| {
        let spell = |(at, letter): (usize, char)| {
            if n >> at & 1 == 1 { letter.to_ascii_uppercase() } else { letter }
        };
        let table = String::from_iter("abcdefghijklmn".chars().enumerate().map(spell));
        format!("CREATE TRIGGER g{n} AFTER INSERT ON {table} BEGIN SELECT 1; END;")
    };
    let triggers = String::from_iter((0..2000).map(trigger));
    let given = file(&format!("CREATE TABLE abcdefghijklmn ({}); {triggers}", columns.join(",")));
    // An import has half as much again, which makes 32 MB.
    import_within(Limits { memory_bytes: (32 << 20) / 3 * 2, ..Limits::default() }, given)
        .await
        .unwrap();
}

#[tokio::test]
async fn a_file_that_outgrows_the_limit_when_rewritten_is_refused() {
    // Only one of these rows fits in a larger page.
    let rows = "INSERT INTO t VALUES (zeroblob(2100));".repeat(50);
    let given = file(&format!("PRAGMA page_size = 512; CREATE TABLE t (a); {rows}"));
    let limits = Limits { database_bytes: given.len() as u64, ..Limits::default() };
    assert_eq!(import_within(limits, given).await, Err(ImportError::TooLarge));
}

#[tokio::test]
async fn a_damaged_file_is_refused_or_else_is_intact_to_stock_sqlite() {
    let sound = [1024, 4096].map(|size| file(&format!("PRAGMA page_size = {size}; {CONTENTS}")));
    let (mut dice, mut refused) = (StdRng::seed_from_u64(0), 0);
    for round in 0..300 {
        let mut file = sound[round % 2].clone();
        // A page's structure is at its start.
        let page = dice.random_range(0..file.len() / 1024) * 1024;
        file[page + dice.random_range(0..if page == 0 { 1024 } else { 24 })] = dice.random();
        match import(file).await {
            Ok(imported) => {
                let mut stock = stock();
                stock.deserialize_read_exact(MAIN_DB, &imported[..], imported.len(), true).unwrap();
                stock.execute_batch("PRAGMA ignore_check_constraints = ON").unwrap();
                // SQL too can put an index out of step with its external content, so that alone may be.
                let out_of_step = "malformed inverted index for FTS4 table main.old_words";
                let findings = "SELECT group_concat(integrity_check) FROM pragma_integrity_check";
                let verdict: String = stock.query_row(findings, [], |row| row.get(0)).unwrap();
                assert!(verdict == "ok" || verdict == out_of_step, "round {round}: {verdict}");
            }
            Err(ImportError::BadFile(_)) => refused += 1,
            Err(other) => panic!("round {round}: {other}"),
        }
    }
    assert!(refused > 50, "{refused}");
}

/// 12 KB, with one row whose index entry takes hours to work out.
fn file_with_a_slow_index() -> Vec<u8> {
    let run = |bytes: u32| format!("printf('%.*c', n * {bytes}, 'a')");
    let index =
        format!("CREATE INDEX i ON t (instr({}, {} || 'b'))", run(15_000_000), run(7_000_000));
    file(&format!(
        "CREATE TABLE t (n); INSERT INTO t VALUES (1); CREATE INDEX i ON t (n + 0); \
         PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = \"{index}\" WHERE name = 'i'"
    ))
}

#[tokio::test(start_paused = true)]
async fn a_file_whose_index_takes_for_ever_to_check_is_refused() {
    let limits = Limits { statement_time: Duration::from_millis(1), ..Limits::default() };
    let refusal = import_within(limits, file_with_a_slow_index()).await.map(drop);
    assert_eq!(refusal, Err(ImportError::BadFile("checking it takes too long".into())));
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_import_stops_and_gives_back_its_thread() {
    let db = TestDatabase::new();
    let holder = holder(&name());
    let import = db.engine.import(
        &holder,
        InMemory(file_with_a_slow_index()),
        InMemory::default(),
        None,
        &offload,
    );
    assert!(import.now_or_never().is_none());
    assert_eq!(db.client().sql("SELECT length(randomblob(100000))").await, "100000");
}

/// Each row had a statement's time. The clock stands still, so that is counted in steps of SQLite's.
#[tokio::test(start_paused = true)]
async fn an_export_with_a_slow_index_can_be_imported() {
    let limits = Limits { statement_time: Duration::from_micros(200), ..Limits::default() };
    let db = TestDatabase::with_limits(limits.clone());
    let schema =
        ["CREATE TABLE t (n)", "CREATE INDEX i ON t (instr(printf('%.*c', n, 'a'), 'ab'))"];
    for sql in schema.into_iter().chain(["INSERT INTO t VALUES (500000)"; 1000]) {
        db.client().all_ok(&[sql]).await;
    }
    import_within(limits, pages_of(&db)).await.unwrap();
}

/// A shorter limit stands for a slower node.
/// See journal/bugs/backup_refused.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the export is refused")]
async fn a_much_slower_node_can_import_it_too() {
    let within = |ms| Limits { statement_time: Duration::from_millis(ms), ..Limits::default() };
    let db = TestDatabase::with_limits(within(10_000));
    let index = "CREATE INDEX i ON t (x REGEXP '[0-7].{300}x')";
    db.client().all_ok(&["CREATE TABLE t AS SELECT hex(randomblob(30000)) AS x", index]).await;
    import_within(within(10_000), pages_of(&db)).await.unwrap();
    import_within(within(1), pages_of(&db)).await.expect("the export is refused");
}

/// Its clock stands still, so time is counted in steps of SQLite's.
#[tokio::test(start_paused = true)]
async fn whatever_sql_had_the_time_to_build_there_is_time_to_check() {
    let limits = Limits { statement_time: Duration::from_millis(5), ..Limits::default() };
    let slow = |n: usize| format!("instr(printf('%.*c', n, 'a'), 'ab{n}')");
    let words = "replace(printf('%.*c', 2000, 'a'), 'a', 'abcdefgh ')";
    let indexes = |n| format!("CREATE INDEX i{n} ON t ({})", slow(n));
    let partial = |n| format!("CREATE INDEX i{n} ON t (n) WHERE {}", slow(n));
    let documents = |_| format!("INSERT INTO f VALUES ({words})");
    let one_row = "CREATE TABLE t AS SELECT 1000000 AS n";
    let cases: [(&str, &dyn Fn(usize) -> String); 4] = [
        (one_row, &indexes),
        (one_row, &partial),
        ("CREATE VIRTUAL TABLE f USING fts4(x, prefix='1,2,3')", &documents),
        ("CREATE VIRTUAL TABLE f USING fts5(x, detail=none, prefix='1,2,3')", &documents),
    ];
    for (first, next) in cases {
        let db = TestDatabase::with_limits(limits.clone());
        for sql in [first.to_owned()].into_iter().chain((0..200).map(next)) {
            db.client().all_ok(&[&sql]).await;
        }
        let imported = import_within(limits.clone(), pages_of(&db)).await.map(drop);
        assert_eq!(imported, Ok(()), "{}", next(0));
    }
}

/// Each node names the next as both of its children, so the check finds a row at each of 2^39 steps.
#[tokio::test(start_paused = true)]
async fn a_file_whose_check_finds_rows_for_ever_is_refused() {
    let knot = file(
        "CREATE VIRTUAL TABLE r USING rtree(id, a, b);
         CREATE TEMP TABLE n AS
            WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40)
            SELECT i, format('%016x%016x', i + 1, 0) AS cell, length(data) AS size FROM n, r_node;
         REPLACE INTO r_node
            SELECT i, unhex('00270002' || cell || cell || hex(zeroblob(size - 36))) FROM n;
         INSERT INTO r_parent SELECT i + 1, i FROM n;
         INSERT INTO r_rowid VALUES (41, 40);",
    );
    let limits = Limits { statement_time: Duration::from_millis(5), ..Limits::default() };
    let refusal = import_within(limits, knot).await.map(drop);
    assert_eq!(refusal, Err(ImportError::BadFile("checking it takes too long".into())));
}

#[tokio::test(start_paused = true)]
async fn a_vector_table_that_was_renamed_without_its_inner_tables_can_go_back() {
    let db = TestDatabase::with_limits(Limits { allows_vectors: true, ..Limits::default() });
    let create = "CREATE VIRTUAL TABLE v USING vec0(a float[1])";
    db.client().all_ok(&[create, "INSERT INTO v(a) VALUES ('[1]')"]).await;
    let (mut stock, pages) = (stock(), pages_of(&db));
    stock.deserialize_read_exact(MAIN_DB, &pages[..], pages.len(), false).unwrap();
    let rename = "PRAGMA writable_schema = ON; UPDATE sqlite_schema \
        SET name = 'w', tbl_name = 'w', sql = replace(sql, ' v ', ' w ') WHERE name = 'v'";
    stock.execute_batch(rename).unwrap();

    let mut client = db.neighbour_from("old", &stock.serialize(MAIN_DB).unwrap()).client();
    let steps = ["DROP TABLE w", "ALTER TABLE w RENAME TO v", "SELECT count(*) FROM v"];
    assert_eq!(client.all(&steps).await, ["SQLITE_ERROR", "", "1"]);
    client.all_ok(&["ALTER TABLE v RENAME TO w"]).await;
    import_within(Limits { allows_vectors: true, ..Limits::default() }, pages_of(&client.db))
        .await
        .unwrap();
}

fn texts_in(file: &[u8], query: &str) -> Vec<String> {
    let mut stock = stock();
    stock.deserialize_read_exact(MAIN_DB, file, file.len(), true).unwrap();
    let mut statement = stock.prepare(query).unwrap();
    statement.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

fn with_edited_schema(edit: &str) -> Vec<u8> {
    file(&format!(
        "PRAGMA page_size = 1024; CREATE TABLE t (x); INSERT INTO t VALUES ('kept'); \
         CREATE UNIQUE INDEX i ON t (x); CREATE VIEW v AS SELECT x FROM t; \
         CREATE TRIGGER g AFTER DELETE ON t BEGIN SELECT 1; END; \
         CREATE VIRTUAL TABLE f USING fts5(x); \
         PRAGMA writable_schema = ON; UPDATE sqlite_schema SET {edit}"
    ))
}

#[tokio::test]
async fn a_rewrite_keeps_every_object_in_whatever_case_its_statement_is_written() {
    let given = with_edited_schema("sql = 'create' || substr(sql, 7)");
    let imported = import(given.clone()).await.unwrap();
    let names = "SELECT name FROM sqlite_schema ORDER BY name";
    assert_eq!(texts_in(&imported, names), texts_in(&given, names));
    assert_eq!(texts_in(&imported, "SELECT x FROM v"), ["kept"]);
}

#[tokio::test]
async fn a_file_is_refused_if_a_drop_or_a_rewrite_could_miss_a_row_of_its_schema() {
    let made = "CREATE TABLE t (x UNIQUE); CREATE INDEX i ON t (x); CREATE VIEW v AS SELECT 1; \
        CREATE TRIGGER g AFTER INSERT ON T BEGIN SELECT 1; END; CREATE TABLE u (x)";
    import(file(made)).await.unwrap();
    let edited = |edit: &str, name| {
        let edit = format!("UPDATE sqlite_schema SET {edit} WHERE name = '{name}'");
        file(&format!("{made}; PRAGMA writable_schema = ON; {edit}"))
    };
    for name in ["u", "i", "v", "g", "sqlite_autoindex_t_1"] {
        for column in ["type", "name", "tbl_name"] {
            for value in ["upper(@)", "CAST(@ AS BLOB)", "@ || char(0)"] {
                let edit = format!("{column} = {}", value.replace('@', column));
                if (name, edit.as_str()) != ("g", "tbl_name = upper(tbl_name)") {
                    assert_refused(edited(&edit, name), "schema").await;
                }
            }
        }
    }
    assert_refused(edited("rootpage = CAST(rootpage AS BLOB)", "u"), "schema").await;
    assert_refused(edited("tbl_name = 'u'", "sqlite_autoindex_t_1"), "schema").await;
}

/// No check would see its root page, and it would come to life once its namesake is dropped.
#[tokio::test]
async fn a_file_is_refused_if_a_row_of_its_schema_hides_behind_a_namesake() {
    let made = "CREATE TABLE T (x); CREATE INDEX I ON T (x); \
        CREATE TRIGGER T AFTER INSERT ON T BEGIN SELECT 1; END; CREATE TABLE u (x)";
    import(file(made)).await.unwrap();
    for row in [
        "'table', 't', 't', 2, 'CREATE TABLE IF NOT EXISTS t (x)'",
        "'index', 'i', 'u', 2, 'CREATE INDEX IF NOT EXISTS i ON u (x)'",
    ] {
        let forge =
            format!("PRAGMA writable_schema = ON; INSERT INTO sqlite_schema VALUES ({row})");
        assert_refused(file(&format!("{made}; {forge}")), "schema").await;
    }
}

/// The check would see only the key's root page, and a DROP would free the table's too.
#[tokio::test]
async fn a_file_is_refused_if_a_table_without_rowids_has_another_root_than_its_key() {
    let forged = "CREATE TABLE v (x); CREATE TABLE w (a PRIMARY KEY) WITHOUT ROWID; \
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET rootpage = 2; \
        INSERT INTO sqlite_schema VALUES ('index', 'sqlite_autoindex_w_1', 'w', 3, NULL)";
    assert_refused(file(forged), "schema").await;
}

/// That format ignores `DESC`, so its indexes do not fit a file of the present one.
#[tokio::test]
async fn a_rewrite_keeps_the_rowids_of_a_file_in_the_legacy_format() {
    let mut old = stock();
    old.set_db_config(DbConfig::SQLITE_DBCONFIG_LEGACY_FILE_FORMAT, true).unwrap();
    let script = "PRAGMA page_size = 1024; CREATE TABLE t (x); CREATE INDEX i ON t (x DESC); \
        INSERT INTO t VALUES ('a'), ('b'), ('c'); DELETE FROM t WHERE x = 'a'; \
        ALTER TABLE t ADD COLUMN y DEFAULT '!'";
    old.execute_batch(script).unwrap();
    let imported = import(old.serialize(MAIN_DB).unwrap().to_vec()).await.unwrap();
    let query = "SELECT rowid || x || y FROM t ORDER BY x DESC";
    assert_eq!(texts_in(&imported, query), ["3c!", "2b!"]);
    assert_eq!(texts_in(&imported, "PRAGMA integrity_check"), ["ok"]);
}

#[tokio::test]
async fn external_content_may_have_its_triggers_whatever_it_is_called() {
    for (module, id) in [("fts4", "docid"), ("fts5", "rowid")] {
        let given = file(&format!(
            "CREATE TABLE f_content (x); CREATE VIRTUAL TABLE f USING {module}(x, content=f_content); \
             CREATE TRIGGER g AFTER INSERT ON f_content \
             BEGIN INSERT INTO f ({id}, x) VALUES (new.rowid, new.x); END; \
             INSERT INTO f_content VALUES ('a')"
        ));
        let imported = import(given).await.unwrap();
        assert_eq!(texts_in(&imported, "SELECT x FROM f WHERE f MATCH 'a'"), ["a"]);
    }
}
