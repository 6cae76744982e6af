//! libSQL's vector SQL. The expected blobs and distances are what libSQL itself gives.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roost_engine::Limits;

use crate::harness::TestDatabase;
use crate::import::{file, import, through_a_file};

const NEAREST: &str = "SELECT group_concat(name, '') \
    FROM vector_top_k('near', vector('[1, 0.1]'), 9) top JOIN t ON t.rowid = top.id";

async fn with_vectors() -> Arc<TestDatabase> {
    let db = TestDatabase::new();
    let sql = [
        "CREATE TABLE t (name TEXT, e F32_BLOB(2))",
        "INSERT INTO t VALUES ('z', vector('[0, 0]')), ('b', vector('[0, 1]')), ('n', NULL)",
        "CREATE INDEX near ON t (libsql_vector_idx(e))",
        "INSERT INTO t VALUES ('c', '[5, 4]'), ('a', vector32('[1, 0]'))",
    ];
    db.client().all_ok(&sql).await;
    db
}

#[tokio::test(start_paused = true)]
async fn the_functions_give_what_libsql_gives() {
    let mut client = TestDatabase::new().client();
    for (expression, expected) in [
        ("hex(vector(' [ 1 , +2., .5 ] '))", "0000803F000000400000003F"),
        ("hex(vector32(x'0000803f01'))", "0000803F"),
        ("hex(vector64(vector('[1]')))", "000000000000F03F02"),
        ("hex(vector16('[1,2.3,3]'))", "003C9A40004205"),
        ("hex(vectorb16('[1,2.3,3.01]'))", "803F1340404006"),
        ("hex(vector8('[1,2,3.5]'))", "0066FF00A1A0203C0000803F000104"),
        ("hex(vector8('[1,1]'))", "00000000000000000000803F000204"),
        ("hex(vector1bit('[1,-1,0]'))", "010D03"),
        ("hex(vector1bit('[1,1,1,1,1,1,1,1,1]'))", "FF01001703"),
        ("typeof(vector('[]')) || vector_extract(x'')", "blob[]"),
        ("vector_extract(vector('[0.1, 100000, -2]'))", "[0.1,100000,-2]"),
        ("vector_extract(vector8('[1,2,3.5]'))", "[1,2,3.5]"),
        ("vector_extract(vector1bit('[1,-1,0]'))", "[1,-1,-1]"),
        ("vector_distance_cos('[1,2]', vector('[3,4]')) = 0.01613008975982666", "1"),
        ("vector_distance_l2(vector64('[1,2]'), '[3,4]') = 2.8284270763397217", "1"),
        ("vector_distance_l2('[1,1,1,1,1,1,1,1,1]', '[0,0,0,0,0,0,0,0,0]') = 3", "1"),
        ("vector_distance_cos(vector1bit('[1,-1,1]'), vector1bit('[-1,1,1]')) = 2", "1"),
        ("vector_distance_cos('[0,0]', '[1,2]') IS NULL", "1"),
        // libSQL prints only six digits.
        ("vector_extract(vector('[0.12345678, 1e-7]'))", "[0.12345678,1e-7]"),
        ("vector_extract(vector64('[0.123456789012]'))", "[0.123456789012]"),
    ] {
        assert_eq!(client.sql(&format!("SELECT {expression}")).await, expected, "{expression}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_is_exact_and_sees_its_own_transaction() {
    let db = with_vectors().await;
    let mut client = db.client();
    assert_eq!(db.reader().sql(NEAREST).await, "acbz");
    assert_eq!(
        client.sql("SELECT rowid, * FROM vector_top_k('main.NEAR', '[0, 1]', 1.0)").await,
        "2,2"
    );
    assert_eq!(client.sql("SELECT count(*) FROM vector_top_k('near', '[0, 1]', 0)").await, "0");
    let each = "SELECT group_concat(id) FROM t, vector_top_k('near', t.e, 1) WHERE name < 'n'";
    assert_eq!(client.sql(each).await, "2,4,5");

    let changes =
        ["BEGIN", "DELETE FROM t WHERE name = 'c'", "UPDATE t SET e = '[-1, 0]' WHERE name = 'a'"];
    client.all_ok(&changes).await;
    assert_eq!(client.sql(NEAREST).await, "baz");
    assert_eq!(db.client().sql(NEAREST).await, "acbz");
    client
        .all_ok(&["ROLLBACK", "DELETE FROM t WHERE rowid IN vector_top_k('near', '[0, 1]', 1)"])
        .await;
    assert_eq!(client.sql(NEAREST).await, "acz");
}

#[tokio::test(start_paused = true)]
async fn an_index_has_its_metric_its_where_clause_and_its_tables_key() {
    let mut client = with_vectors().await.client();
    let sql = [
        "DROP INDEX near",
        "CREATE INDEX near ON t (libsql_vector_idx(e, 'metric=l2', 'max_neighbors=20')) \
            WHERE t.name NOT IN ('a', ')') -- a comment",
        "ALTER TABLE t RENAME e TO \"the \"\"vector\"",
        "CREATE TABLE w (k TEXT PRIMARY KEY, e FLOAT64(2)) WITHOUT ROWID",
        "CREATE INDEX wide ON w (libsql_vector_idx(e))",
        "INSERT INTO w VALUES ('x', vector64('[1, 1]'))",
        "ALTER TABLE w RENAME TO found",
        "VACUUM",
    ];
    client.all_ok(&sql).await;
    assert_eq!(client.sql(NEAREST).await, "zbc");
    assert_eq!(client.sql("SELECT * FROM vector_top_k('wide', '[1, 0]', 5)").await, "x");
    assert_eq!(client.sql("PRAGMA integrity_check").await, "ok");
}

#[tokio::test(start_paused = true)]
async fn bad_input_is_refused_with_its_reason() {
    let mut client = with_vectors().await.client();
    client.all_ok(&["CREATE TABLE empty (x TEXT, e F32_BLOB(2))", "BEGIN"]).await;
    for (sql, reason) in [
        ("SELECT vector(NULL)", "got NULL"),
        ("SELECT vector(1)", "must start with '['"),
        ("SELECT vector('[1 2]')", "invalid float at position 0"),
        ("SELECT vector('[1, NaN]')", "invalid float at position 1"),
        ("SELECT vector('[1e39]')", "out of range"),
        ("SELECT vector(x'0000')", "not a vector"),
        ("SELECT vector(zeroblob(4 * 65537))", "65536 dimensions"),
        ("SELECT vector_distance_cos('[1]', '[1, 2]')", "dimensions are different"),
        ("INSERT INTO t VALUES ('x', '[1, 2]'), ('y', '[1, 2, 3]')", "different: 3 != 2"),
        ("UPDATE t SET e = vector64('[1, 2]')", "types are different"),
        ("CREATE INDEX i ON empty (libsql_vector_idx(x))", "such as F32_BLOB(3)"),
        ("CREATE INDEX i ON empty (libsql_vector_idx(e, 'metric=dot'))", "'metric=dot'"),
        ("CREATE INDEX i ON empty (libsql_vector_idx(e), x)", "has one key"),
        ("CREATE INDEX i ON empty (libsql_vector_idx())", "has one key"),
        ("CREATE INDEX i ON empty (libsql_vector_idx(vector(e)))", "has one key"),
        ("SELECT * FROM vector_top_k('i', '[1, 2]', 1)", "no such vector index: i"),
        ("SELECT * FROM vector_top_k(NULL, '[1, 2]', 1)", "no such vector index"),
        ("SELECT * FROM vector_top_k('near', '[1]', 1)", "dimensions are different"),
        ("SELECT * FROM vector_top_k('near', NULL, 1)", "is NULL"),
        ("SELECT * FROM vector_top_k('near', '[1, 2]', -1)", "non-negative integer"),
        ("SELECT * FROM vector_top_k('near', '[1, 2]')", "an index, a vector and a count"),
    ] {
        let message = client.error_of(sql).await;
        assert!(message.contains(reason), "{sql}: {message}");
    }
    client.all_ok(&["COMMIT"]).await;
    assert_eq!(client.sql(NEAREST).await, "acbz");
}

#[tokio::test(start_paused = true)]
async fn any_blob_is_read_as_a_vector_or_refused() {
    let (mut client, mut rng) = (TestDatabase::new().client(), StdRng::seed_from_u64(0));
    let mut read = 0;
    for _ in 0..2000 {
        let byte = |_| ["00", "03", "09", "7f", "80", "ff"][rng.random_range(0..6)];
        let data = String::from_iter((0..16).map(byte));
        let blob =
            format!("x'{}0{}'", &data[..2 * rng.random_range(0..=16)], rng.random_range(0..8));
        let to = ["vector", "vector64", "vector16", "vectorb16", "vector8", "vector1bit"]
            [rng.random_range(0..6)];
        let sql =
            format!("SELECT vector_extract({to}({blob})), vector_distance_cos({blob}, {blob})");
        let answer = client.sql(&sql).await;
        assert!(answer.starts_with('[') || answer == "SQLITE_ERROR", "{sql}: {answer}");
        read += usize::from(answer.starts_with('['));
    }
    assert!(read > 200, "{read}");
}

#[tokio::test(start_paused = true)]
async fn a_long_search_is_stopped_or_cut_off() {
    let mut db = with_vectors().await;
    let fill = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 20000) \
        INSERT INTO t SELECT '', vector('[-1, ' || i || ']') FROM n";
    db.client().all_ok(&[fill]).await;
    for time_to_stop in [Duration::from_secs(1), Duration::ZERO] {
        let statement_time = Duration::from_micros(200);
        db = db.fail_over_to(Limits { statement_time, time_to_stop, ..Limits::default() });
        assert_eq!(db.client().sql(NEAREST).await, "SQLITE_INTERRUPT");
        // Few instructions, but each is slow.
        let wide = "SELECT sum(vector_distance_l2(zeroblob(200000 + 0 * rowid), zeroblob(200000))) FROM t WHERE rowid < 90";
        assert_eq!(db.client().sql(wide).await, "SQLITE_INTERRUPT");
        assert_eq!(db.client().sql("SELECT name FROM t LIMIT 1").await, "z");
    }
}

#[tokio::test]
async fn an_index_survives_a_failover_an_export_and_an_import() {
    let mut client = through_a_file(&with_vectors().await.fail_over()).await.client();
    assert_eq!(client.sql(NEAREST).await, "acbz");
    assert_eq!(client.sql("INSERT INTO t VALUES ('y', '[1]')").await, "SQLITE_ERROR");
}

#[tokio::test]
async fn a_file_of_libsqls_is_imported_without_its_graphs() {
    // There the index's own b-tree is empty.
    let theirs = file(
        "CREATE TABLE t (name TEXT, e F32_BLOB(2)); CREATE INDEX near ON t (e) WHERE 0; \
        INSERT INTO t VALUES ('b', vector('[0, 1]')), ('a', vector('[1, 0]')); \
        CREATE TABLE libsql_vector_meta_shadow (name TEXT PRIMARY KEY, metadata BLOB) WITHOUT ROWID; \
        INSERT INTO libsql_vector_meta_shadow VALUES ('near', x'01'); \
        CREATE TABLE near_shadow (index_key INTEGER, data BLOB, PRIMARY KEY (index_key)); \
        CREATE INDEX near_shadow_idx ON near_shadow (index_key); \
        PRAGMA writable_schema = ON; \
        UPDATE sqlite_schema SET sql = 'CREATE INDEX near ON t (libsql_vector_idx(e))' WHERE name = 'near'",
    );
    let imported = import(theirs).await.unwrap();
    let mut client = TestDatabase::new().neighbour_from("theirs", &imported).client();
    assert_eq!(client.sql(NEAREST).await, "ab");
    assert_eq!(client.sql("SELECT count(*) FROM t INDEXED BY near").await, "2");
    assert_eq!(client.sql("SELECT group_concat(name) FROM sqlite_schema").await, "t,near");
}

#[tokio::test]
async fn a_users_table_with_the_name_of_one_of_libsqls_is_imported() {
    let cases = [
        ("(note)", "('mine')"),
        ("(name, metadata)", "('mine', 1)"),
        ("(name, metadata, note)", "('near', 1, 2)"),
        ("(name, metadata)", "('near', 1), ('mine', 2)"),
    ];
    for (columns, values) in cases {
        let mine = file(&format!(
            "CREATE TABLE t (e F32_BLOB(2)); CREATE INDEX near ON t (e); \
            CREATE TABLE libsql_vector_meta_shadow {columns}; \
            INSERT INTO libsql_vector_meta_shadow VALUES {values}; \
            CREATE TABLE near_shadow (note, data); PRAGMA writable_schema = ON; \
            UPDATE sqlite_schema SET sql = 'CREATE INDEX near ON t (libsql_vector_idx(e))' WHERE name = 'near'"
        ));
        let imported = import(mine).await.unwrap();
        let mut client = TestDatabase::new().neighbour_from("mine", &imported).client();
        let names = client.sql("SELECT group_concat(name) FROM sqlite_schema").await;
        assert_eq!(names, "t,near,libsql_vector_meta_shadow,near_shadow", "{columns}");
    }
}

#[tokio::test(start_paused = true)]
async fn distances_are_right_at_any_scale() {
    let mut client = TestDatabase::new().client();
    for n in ["1e-320", "1e-160", "1e-100", "1", "1e100", "1e300"] {
        let [a, b] = [format!("vector64('[{n}, 0]')"), format!("vector64('[{n}, {n}]')")];
        let sql = format!(
            "SELECT format('%.3f %.3f %.3f %.3f', vector_distance_cos({a}, {a}), \
            vector_distance_cos({a}, {b}), vector_distance_cos(vector64('[1e150, 0]'), {b}), \
            vector_distance_l2({a}, {b}) / {n})"
        );
        assert_eq!(client.sql(&sql).await, "0.000 0.293 0.293 1.000", "{n}");
    }
}
