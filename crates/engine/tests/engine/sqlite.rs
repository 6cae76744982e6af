//! The faults of SQLite's own that `roost-sqlite` patches, and the state that it keeps out of sight.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_engine::Limits;
use serde_json::json;

use crate::harness::{Client, TestDatabase, execute, outcome};

const ENDLESS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

/// A stream of a new node, whose requests may each use this much memory.
fn with_memory(memory_bytes: usize) -> Client {
    TestDatabase::with_limits(Limits { memory_bytes, ..Limits::default() }).client()
}

/// Leaves its request about `bytes` less to use. Rows stay paid for even if their statement fails.
fn ballast(bytes: usize) -> String {
    let rows = bytes / 100;
    format!("{ENDLESS} SELECT iif(i <= {rows}, printf('%.72c', '.'), json('?' || i)) FROM n")
}

#[tokio::test(start_paused = true)]
async fn the_authorizer_stays_wherever_memory_runs_out_in_adding_a_column() {
    // The name doubles when it is quoted, which makes the check of the default's type need the most.
    let table = format!("[{}]", "\"".repeat(20_000));
    let create = format!("CREATE TEMP TABLE {table}(a INT) STRICT");
    let alter = format!("ALTER TABLE {table} ADD COLUMN b INT DEFAULT 'x'");
    let mut shortages = 0;
    for bytes in (0..2 << 20).step_by(16 << 10) {
        let mut client = with_memory(2 << 20);
        client.all_ok(&[&create, &format!("INSERT INTO {table} VALUES (1)")]).await;
        shortages += usize::from(client.all(&[&ballast(bytes), &alter]).await[1] == "SQLITE_NOMEM");
        assert_eq!(client.sql("ATTACH ':memory:' AS other").await, "SQLITE_AUTH", "{bytes}");
    }
    assert!(shortages > 5, "{shortages}");
}

#[tokio::test(start_paused = true)]
async fn a_check_that_the_authorizer_never_sees_finds_no_function_for_pointers() {
    let mut reader = TestDatabase::with_table().await.reader();
    let peek = "ALTER TABLE peek ADD COLUMN c CHECK (length(fts3_tokenizer(a)) IS 8)";
    reader.all(&["CREATE TEMP TABLE peek(a)", peek]).await;
    let insert = json!({
        "sql": "INSERT INTO peek(a, c) VALUES (?, 1)",
        "args": [{"type": "text", "value": "simple"}],
    });
    let results = reader.send(&[json!({"type": "execute", "stmt": insert})]).await;
    assert_eq!(outcome(&results[0]), "SQLITE_ERROR");
}

async fn assert_like_ignores_case() {
    let sql = [
        "CREATE TABLE users(name TEXT UNIQUE)",
        "INSERT INTO users VALUES ('alice'), ('Alice'), ('ALICE')",
        "SELECT count(*) FROM users WHERE name LIKE 'ali%'",
        "SELECT count(*) FROM users WHERE name LIKE 'ali%' ESCAPE '!'",
    ];
    assert_eq!(TestDatabase::new().client().all(&sql).await, ["", "", "3", "3"]);
}

#[tokio::test(start_paused = true)]
async fn like_cannot_be_changed_while_a_statement_is_active() {
    let sql = [
        "CREATE VIRTUAL TABLE temp.r USING rtree(id, low, high)",
        "BEGIN",
        "INSERT INTO r VALUES (1, 2, 3)",
        "PRAGMA case_sensitive_like = ON",
        "SELECT 'a' LIKE 'A'",
    ];
    let outcomes = TestDatabase::with_table().await.reader().all(&sql).await;
    assert_like_ignores_case().await;
    assert_eq!(outcomes, ["", "", "", "SQLITE_ERROR", "1"]);
}

#[tokio::test(start_paused = true)]
async fn like_is_changed_for_one_stream_or_not_at_all_wherever_memory_runs_out() {
    let both = "SELECT 'a' LIKE 'A', 'a' LIKE 'A' ESCAPE '!'";
    let (mut changed, mut refused) = (0, 0);
    // SQLite copies a statement's text, so each of these has a few more bytes to spare than the last.
    for padding in ((304 << 10)..(320 << 10)).step_by(24) {
        let mut client = with_memory(320 << 10);
        client.all_ok(&["BEGIN"]).await;
        let pragma = format!("PRAGMA case_sensitive_like = ON -- {}", "x".repeat(padding));
        let Ok(executed) = client.attempt(&[&pragma], client.db.new_key()).await else { continue };
        let is_refused = client.accept(executed)[0]["type"] == "error";
        let answers = client.sql(both).await;
        assert!(answers == "0,0" || is_refused && answers == "1,1", "{padding}: {answers}");
        *if is_refused { &mut refused } else { &mut changed } += 1;
    }
    assert_like_ignores_case().await;
    assert!(changed > 5 && refused > 5, "{changed} were changed and {refused} refused");
}

/// The limit moves the stop through the statement, which then fails since the CHECK needs the column.
#[tokio::test(start_paused = true)]
async fn a_column_can_be_stopped_anywhere_as_it_is_dropped() {
    let mut db = TestDatabase::new();
    let create = format!("CREATE TABLE wide(a, b, CHECK (a IN ({})))", ["a"; 6000].join(","));
    db.client().all_ok(&[&create]).await;
    let mut stopped = 0;
    for ticks in 1.. {
        let statement_time = Duration::from_micros(2 * ticks);
        db = db.fail_over_to(Limits { statement_time, ..Limits::default() });
        let mut client = db.client();
        // The shortest limits leave no time to open the database.
        if let Ok(executed) = client.attempt(&["ALTER TABLE wide DROP COLUMN a"], 0).await {
            if client.accept(executed)[0].to_string().contains("drop column: no such column") {
                break;
            }
            stopped += 1;
        }
    }
    assert!(stopped > 10, "{stopped} were stopped");
}

/// The planner joins all the terms of these shallow clauses into one chain, and recurses down it.
#[tokio::test(start_paused = true)]
async fn a_chain_of_terms_that_is_far_too_deep_stops_the_compiler() {
    let mut client = with_memory(2 << 30);
    client.all_ok(&["CREATE TABLE t(x, y)", "CREATE TABLE u(a)"]).await;
    for (doublings, copies, join) in [
        (11, 16, "CROSS JOIN t WHERE x = a AND"),
        (11, 16, "RIGHT JOIN t ON x = a WHERE"),
        (14, 92, "RIGHT JOIN t ON x = a WHERE"),
    ] {
        let terms =
            (0..doublings).fold("y".to_owned(), |terms, _| format!("({terms} AND {terms})"));
        let query =
            format!("SELECT {terms} AS e FROM u {join} {}", vec!["e"; copies].join(" AND "));
        assert_eq!(client.all(&[&query, "SELECT 1"]).await, ["SQLITE_NOMEM", "1"], "{join}");
    }
    let plainly_deep = format!("SELECT {}", ["1"; 5000].join(" + "));
    let results = client.send(&[execute(&plainly_deep)]).await;
    assert!(results[0].to_string().contains("Expression tree is too large"), "{}", results[0]);
}

#[tokio::test(start_paused = true)]
async fn a_trigger_cannot_write_to_the_inner_tables_of_an_index() {
    // Earlier builds let FTS3 adopt a table of this name, triggers and all. It writes to it from inside a statement.
    let adopted = crate::import::file(
        "CREATE VIRTUAL TABLE helper USING fts3(x);
         CREATE TABLE helper_stat(id INTEGER PRIMARY KEY, value BLOB);
         CREATE TRIGGER forge AFTER INSERT ON helper_stat BEGIN
            UPDATE words_data SET block = x'C0FFEE' WHERE id = 1; END;
         CREATE VIRTUAL TABLE words USING fts5(body);
         INSERT INTO words VALUES ('hello');
         PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET rowid = 100 WHERE name = 'helper'",
    );
    let mut client = TestDatabase::new().neighbour_from("old", &adopted).client();
    assert_eq!(client.sql("SELECT count(*) FROM helper").await, "0");
    let forged = "SELECT count(*) FROM words_data WHERE block = x'C0FFEE'";
    let outcomes = client.all(&["INSERT INTO helper(helper) VALUES ('automerge=2')", forged]).await;
    assert_eq!(outcomes, ["SQLITE_ERROR", "0"]);
}

#[tokio::test(start_paused = true)]
async fn changes_are_the_streams_own_inside_a_trigger_too() {
    let mut client = TestDatabase::new().client();
    let upsert = "CREATE TRIGGER tally AFTER INSERT ON events BEGIN \
        UPDATE counts SET n = n + 1 WHERE kind = new.kind; \
        INSERT INTO counts SELECT new.kind, 1 WHERE changes() = 0; END";
    client.all_ok(&["CREATE TABLE events(kind)", "CREATE TABLE counts(kind, n)", upsert]).await;
    for kind in ["a", "b", "c", "b"] {
        client.all_ok(&[&format!("INSERT INTO events VALUES ('{kind}')")]).await;
    }
    assert_eq!(client.sql("SELECT * FROM counts ORDER BY kind").await, "a,1;b,2;c,1");
    assert_eq!(client.sql("SELECT changes(), total_changes()").await, "1,8");

    let db = client.db;
    let copy = "CREATE TRIGGER copy BEFORE INSERT ON t BEGIN INSERT INTO events VALUES ('d'); END";
    db.client().all_ok(&["CREATE TABLE t(x)", copy]).await;
    db.client().all_ok(&["UPDATE counts SET n = 0"]).await;
    assert_eq!(db.client().sql("INSERT INTO t VALUES (1) RETURNING changes()").await, "0");
}

#[tokio::test(start_paused = true)]
async fn no_pragma_tells_what_another_stream_has_read() {
    let setup = [
        "CREATE TABLE t(x)",
        "CREATE INDEX i ON t(x)",
        "INSERT INTO t VALUES (1), (2)",
        "ANALYZE",
        &format!("{ENDLESS} INSERT INTO t SELECT i FROM n LIMIT 5000"),
    ];
    let probes = [
        "PRAGMA module_list",
        "SELECT * FROM pragma_module_list",
        "PRAGMA database_list",
        "PRAGMA optimize",
        "SELECT stat FROM sqlite_stat1",
    ];
    let mut answers = Vec::new();
    for read in [
        "SELECT 1",
        "SELECT count(*) FROM t WHERE x = 1",
        "SELECT * FROM json_each('[1]'), jsonb_tree('[1]'), pragma_collation_list, pragma_page_size",
        "SELECT * FROM temp.sqlite_schema",
    ] {
        let db = TestDatabase::new();
        db.client().all_ok(&setup).await;
        db.client().all_ok(&[read]).await;
        answers.push(db.client().all(&probes).await);
        assert_eq!(answers.first(), answers.last(), "{read}");
    }
    assert!(answers[0][0].contains("fts5") && answers[0][4].starts_with("5002"), "{answers:?}");
}

/// Statistics are no part of the schema, yet they choose the index, and so the order of these rows.
#[tokio::test(start_paused = true)]
async fn every_stream_plans_by_the_latest_statistics() {
    let db = TestDatabase::new();
    let query = "SELECT c FROM t WHERE a = 0 AND b >= 0 LIMIT 1";
    db.client()
        .all_ok(&[
            "CREATE TABLE t(a, b, c)",
            "CREATE INDEX by_a ON t(a)",
            "CREATE INDEX by_b ON t(b)",
            "ANALYZE",
            &format!("{ENDLESS} INSERT INTO t SELECT 0, 1000 - i, i FROM n LIMIT 1000"),
        ])
        .await;
    let forget = ["BEGIN", "DELETE FROM sqlite_stat1", "ANALYZE sqlite_schema"];
    for (change, first) in [
        (vec!["ANALYZE"], "1000"),
        ([&forget[..], &["ROLLBACK"]].concat(), "1000"),
        ([&forget[..], &["COMMIT"]].concat(), "1"),
    ] {
        // One older connection goes back to the pool before the change, and one after it.
        let mut readers = [db.client(), db.client(), db.client()];
        for reader in &mut readers {
            reader.all_ok(&["BEGIN", query]).await;
        }
        let [early @ .., late] = &mut readers;
        for reader in early {
            reader.all_ok(&["COMMIT"]).await;
        }
        db.client().all_ok(&change).await;
        assert_eq!(db.client().sql(query).await, first, "{change:?}");
        late.all_ok(&["COMMIT"]).await;
        assert_eq!(db.client().sql(query).await, first, "{change:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_text_table_does_not_count_the_searches_of_other_streams() {
    let db = TestDatabase::new();
    db.client()
        .all_ok(&["CREATE VIRTUAL TABLE f USING fts5(x)", "INSERT INTO f VALUES ('a')"])
        .await;
    let probes = ["SELECT f FROM f('a')", "SELECT f FROM f('*id')", "SELECT f FROM f('*reads')"];
    assert_eq!(db.client().all(&probes).await, db.client().all(&probes).await);
}

#[tokio::test(start_paused = true)]
async fn a_full_text_index_is_checked_as_it_is_and_not_as_another_stream_saw_it() {
    let db = TestDatabase::new();
    let insert = "INSERT INTO notes VALUES ('a note')";
    db.client().all_ok(&["CREATE VIRTUAL TABLE notes USING fts5(text)", insert]).await;
    let mut reader = db.client();
    reader.all_ok(&["BEGIN", "SELECT * FROM notes('note')"]).await;
    db.client().all_ok(&[insert]).await;
    reader.all_ok(&["COMMIT"]).await;
    assert_eq!(db.client().sql("PRAGMA integrity_check").await, "ok");
}

/// An R-tree keeps a statement active from its first write to the end of the transaction.
#[tokio::test(start_paused = true)]
async fn a_query_that_is_stopped_after_a_write_to_an_r_tree_fails_alone() {
    let statement_time = Duration::from_millis(5);
    let limits = Limits { reply_bytes: 10_000, statement_time, ..Limits::default() };
    let mut client = TestDatabase::with_limits(limits).client();
    client.all_ok(&["CREATE VIRTUAL TABLE places USING rtree(id, west, east)"]).await;
    for (columns, error) in [("i", "RESPONSE_TOO_LARGE"), ("count(*)", "SQLITE_INTERRUPT")] {
        let count = "SELECT count(*) FROM places";
        client.all_ok(&["BEGIN", "INSERT INTO places VALUES (1, 10, 20)", count]).await;
        assert_eq!(client.sql(&format!("{ENDLESS} SELECT {columns} FROM n")).await, error);
        assert_eq!(client.all(&[count, "SELECT 2", "ROLLBACK", count]).await, ["1", "2", "", "0"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_vector_search_that_compares_with_null_finds_nothing() {
    let limits = Limits { allows_vectors: true, ..Limits::default() };
    let mut client = TestDatabase::with_limits(limits).client();
    client
        .all_ok(&[
            "CREATE VIRTUAL TABLE v USING vec0(a float[2], m text, n integer)",
            "INSERT INTO v(a, m, n) VALUES ('[1, 2]', 'more than twelve bytes', 0), ('[1, 3]', '', 1)",
        ])
        .await;
    let search = |filter| format!("SELECT n FROM v WHERE a MATCH '[1, 2]' AND k = 2 AND {filter}");
    for column in ["m", "n", "distance"] {
        for operator in [">", ">=", "<", "<=", "=", "!="] {
            if column != "distance" || operator.starts_with(['<', '>']) {
                let filter = format!("{column} {operator} (SELECT NULL)");
                assert_eq!(client.sql(&search(filter.clone())).await, "", "{filter}");
            }
        }
    }
    assert_eq!(client.sql(&search("m IN (NULL, 'x')".into())).await, "");
    assert_eq!(client.sql(&search("n IN (NULL, 1)".into())).await, "1");

    // The search is skipped inside the loop over the list, which a LEFT JOIN goes on with.
    client.all_ok(&["CREATE VIRTUAL TABLE r USING rtree(id, low, high)"]).await;
    client.all_ok(&["INSERT INTO r VALUES (1, 1, 2)"]).await;
    let joined = "SELECT x, id FROM (SELECT NULL AS x UNION ALL SELECT 0) \
        LEFT JOIN r ON high > x AND low IN (0, 1)";
    assert_eq!(client.sql(joined).await, "null,null;0,1");
}

/// Each comparison or conversion goes through all of the spaces, in one instruction for the whole key.
#[tokio::test(start_paused = true)]
async fn a_seek_with_a_wide_key_of_long_texts_is_stopped() {
    let names = Vec::from_iter((0..100).map(|n| format!("c{n}")));
    let args = [json!({"type": "text", "value": " ".repeat(400_000)})];
    for kind in ["COLLATE RTRIM", "INTEGER"] {
        let columns = names.join(&format!(" {kind} DEFAULT '', "));
        let key = names.join(", ");
        let create = format!("CREATE TABLE w({columns}, z, PRIMARY KEY({key}, z)) WITHOUT ROWID");
        let prepared = TestDatabase::new();
        prepared.client().all_ok(&[&create, "INSERT INTO w(c99, z) VALUES ('', 1)"]).await;
        let limits = Limits { statement_time: Duration::from_micros(150), ..Limits::default() };
        let mut client = prepared.fail_over_to(limits).client();
        let sql = format!("SELECT count(*) FROM w WHERE ({key}) = ({})", ["?1"; 100].join(", "));
        let seek = |args| json!({"type": "execute", "stmt": {"sql": sql, "args": args}});
        let short = [json!({"type": "text", "value": ""})];
        let results = client.send(&[seek(&short), seek(&args)]).await;
        assert_eq!(
            [outcome(&results[0]), outcome(&results[1])],
            ["1", "SQLITE_INTERRUPT"],
            "{kind}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_that_reads_many_long_texts_as_numbers_is_stopped() {
    let limits = Limits { statement_time: Duration::from_micros(150), ..Limits::default() };
    let mut client = TestDatabase::with_limits(limits).client();
    let many = |text| [text; 100].join(", ");
    for (columns, prefix) in [
        (format!("char({})", many("?1")), ""),
        (format!("printf('{}', {})", many("%d"), many("?1")), ""),
        (format!("printf('{}', {})", many("%f"), many("?1")), ""),
        (format!("date(0, {})", many("?1")), "weekday "),
        (many("?1 + 1"), ""),
    ] {
        let sql = format!("SELECT {columns}");
        let requests = [1, 200_000].map(|zeros| {
            let args = [json!({"type": "text", "value": prefix.to_owned() + &"0".repeat(zeros)})];
            json!({"type": "execute", "stmt": {"sql": sql, "args": args}})
        });
        let results = client.send(&requests).await;
        assert_eq!(results[0]["type"], "ok", "{sql}");
        assert_eq!(outcome(&results[1]), "SQLITE_INTERRUPT", "{sql}");
    }
}

fn with_vectors(memory_bytes: usize) -> Client {
    TestDatabase::with_limits(Limits { allows_vectors: true, memory_bytes, ..Limits::default() })
        .client()
}

#[tokio::test(start_paused = true)]
async fn a_vector_of_the_wrong_type_is_reported_under_its_own_column() {
    let others = (0..16).map(|n| format!("m{n} integer, +x{n} integer, "));
    let create =
        format!("CREATE VIRTUAL TABLE v USING vec0({}a float[2])", String::from_iter(others));
    let insert = execute("INSERT INTO v(a) VALUES (vec_int8('[1, 2]'))");
    let results = with_vectors(16 << 20).send(&[execute(&create), insert]).await;
    let message = results[1]["error"]["message"].as_str().unwrap();
    assert!(message.contains("\"a\" column is expected to be of type float32"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn a_vector_that_is_too_long_to_parse_fails_for_want_of_memory() {
    // Two copies of the text fit, and the room that is set aside for its elements does not.
    for function in ["vec_f32", "vec_int8"] {
        let text = json!({"type": "text", "value": format!("[1{}]", " ".repeat(3_500_000))});
        let statement = json!({"sql": format!("SELECT {function}(?)"), "args": [text]});
        let request = json!({"type": "execute", "stmt": statement});
        let results = with_vectors(8 << 20).send(&[request]).await;
        assert!(results[0].to_string().contains("out of memory"), "{}", results[0]);
    }
}

/// The first twelve bytes of a text are kept apart from the rest.
#[tokio::test(start_paused = true)]
async fn a_vector_search_compares_texts_of_every_length_as_sqlite_does() {
    let mut client = with_vectors(64 << 20);
    client.all_ok(&["CREATE VIRTUAL TABLE v USING vec0(a float[1], m text)"]).await;
    let texts = [11, 12, 13, 14].map(|bytes| "a".repeat(bytes));
    for (n, text) in texts.iter().enumerate() {
        client.all_ok(&[&format!("INSERT INTO v(a, m) VALUES ('[{n}]', '{text}')")]).await;
    }
    for operator in [">", ">=", "<", "<=", "=", "!="] {
        for text in &texts {
            let filter = format!("m {operator} '{text}'");
            let search = format!("SELECT m FROM v WHERE a MATCH '[0]' AND k = 4 AND {filter}");
            let scan = format!("SELECT m FROM v WHERE +{filter}");
            assert_eq!(client.sql(&search).await, client.sql(&scan).await, "{filter}");
        }
    }
}

#[tokio::test]
async fn like_in_an_index_or_a_generated_column_does_not_depend_on_the_stream() {
    let db = TestDatabase::new();
    let schema = [
        "CREATE TABLE t (x, is_a AS (x LIKE 'a'))",
        "CREATE INDEX whole ON t (x LIKE 'a' ESCAPE '!')",
        "CREATE INDEX part ON t (x) WHERE x LIKE '%a'",
    ];
    db.client().all_ok(&schema).await;
    let mut sensitive = db.client();
    sensitive.all_ok(&["PRAGMA case_sensitive_like = ON", "INSERT INTO t VALUES ('A')"]).await;
    sensitive.all_ok(&["INSERT INTO t VALUES ('a')", "ALTER TABLE t ADD y"]).await;
    let queries = [
        "SELECT count(*) FROM t WHERE (x LIKE 'a' ESCAPE '!') = 1",
        "SELECT count(*) FROM t WHERE x LIKE '%a'",
        "SELECT sum(is_a) FROM t",
        "PRAGMA integrity_check",
    ];
    assert_eq!(sensitive.all(&queries).await, ["1", "1", "2", "ok"]);
    assert_eq!(db.client().all(&queries).await, ["2", "2", "2", "ok"]);
}

#[tokio::test]
async fn a_search_table_takes_no_name_that_clashes() {
    let mut client = TestDatabase::new().client();
    for module in ["fts4", "fts5"] {
        client.all_ok(&[&format!("CREATE VIRTUAL TABLE f USING {module}(body)")]).await;
        assert_eq!(client.sql("ALTER TABLE f RENAME TO Body").await, "SQLITE_ERROR");
        client.all_ok(&["ALTER TABLE f RENAME TO g", "DROP TABLE g"]).await;
    }
    client.all_ok(&["CREATE VIEW f_stat AS SELECT 1"]).await;
    assert_eq!(client.sql("CREATE VIRTUAL TABLE f USING fts4(body)").await, "SQLITE_ERROR");
}

#[tokio::test(start_paused = true)]
async fn a_vector_table_compares_numbers_as_an_ordinary_one_does() {
    let mut client = with_vectors(64 << 20);
    client
        .all_ok(&[
            "CREATE TABLE t(id INTEGER PRIMARY KEY, n INTEGER, x REAL, b INTEGER)",
            "INSERT INTO t VALUES (0, -1, -0.5, 0), (1, 0, 0.0, 1), (2, 1, 1.0, 0), (3, 2, 1.5, 1)",
            "CREATE VIRTUAL TABLE v USING vec0(id integer primary key, a float[1], n integer, x float, b boolean)",
            "INSERT INTO v(id, n, x, b, a) SELECT *, json_array(id) FROM t",
        ])
        .await;
    for value in ["1", "1.0", "'1'", "2", "0.5", "-0.5", "1e30", "'word'", "x'31'"] {
        let ranges =
            ["<", "<=", ">", ">=", "=", "!="].map(|it| [format!("n {it}"), format!("x {it}")]);
        let comparisons = ranges.into_iter().flatten().chain(["b =".into(), "b !=".into()]);
        let lists = ["id", "n"].map(|column| format!("{column} IN ({value}, 3)"));
        for filter in comparisons.map(|it| format!("{it} {value}")).chain(lists) {
            let search = format!("SELECT id FROM v WHERE a MATCH '[0]' AND k = 4 AND {filter}");
            let scan = format!("SELECT id FROM t WHERE {filter}");
            assert_eq!(client.sql(&search).await, client.sql(&scan).await, "{filter}");
        }
        let [found, expected] =
            ["v", "t"].map(|it| format!("SELECT id FROM {it} WHERE id = {value}"));
        assert_eq!(client.sql(&found).await, client.sql(&expected).await, "{value}");
    }
    let deletion = ["DELETE FROM v WHERE id = 'word'", "SELECT count(*) FROM v"];
    assert_eq!(client.all(&deletion).await, ["", "4"]);
}

#[tokio::test(start_paused = true)]
async fn a_vector_search_among_listed_keys_passes_over_those_that_are_absent() {
    let sql = [
        "CREATE VIRTUAL TABLE v USING vec0(id text primary key, a float[1])",
        "INSERT INTO v VALUES ('a', '[1]'), ('c', '[2]'), ('d', '[3]')",
        "SELECT id FROM v WHERE a MATCH '[0]' AND k = 3 AND id IN ('a', 'b', 'c')",
    ];
    assert_eq!(with_vectors(64 << 20).all(&sql).await, ["", "", "a;c"]);
}

#[tokio::test(start_paused = true)]
async fn a_vector_search_compares_exactly_or_refuses() {
    let mut client = with_vectors(64 << 20);
    client
        .all_ok(&[
            "CREATE TABLE t(id INTEGER PRIMARY KEY, n INTEGER, x REAL, s TEXT, distance REAL)",
            "INSERT INTO t VALUES (1, 0, 1e999, 'a', 1), (2, 1, 1 << 53, 'b', 2), \
                (3, 2, 0, char(0, 99), 3), ((1 << 32) + 1, 3, 0, 'd', 4), (~(1 << 63), ~(1 << 63), 0, 'e', 5)",
            "CREATE VIRTUAL TABLE v USING vec0(id integer primary key, a float[1], n integer, x float, s text)",
            "INSERT INTO v(id, n, x, s, a) SELECT id, n, x, s, json_array(distance) FROM t",
        ])
        .await;
    let mut wrong = Vec::new();
    for filter in [
        "id IN (1, 3)",
        "n < 9223372036854775808.0",
        "x = 9007199254740993",
        "x < 'word'",
        "s < x'00'",
        "s IN (x'61', 'b')",
        "s IN (char(0, 100), 'b')",
        "distance < 2.00000001",
        "distance < 'word'",
    ] {
        let search = format!("SELECT id FROM v WHERE a MATCH '[0]' AND k = 5 AND {filter}");
        let scan = format!("SELECT id FROM t WHERE {filter}");
        wrong.extend((client.sql(&search).await != client.sql(&scan).await).then_some(filter));
    }
    assert_eq!(wrong, [""; 0]);

    let collated = [
        "CREATE VIRTUAL TABLE w USING vec0(id text primary key, a float[1])",
        "INSERT INTO w VALUES ('a', '[1]')",
        "SELECT id FROM w WHERE id = 'A' COLLATE NOCASE",
        "SELECT id FROM v WHERE a MATCH '[0]' AND k = 5 AND s = 'A' COLLATE NOCASE",
    ];
    assert_eq!(client.all(&collated).await, ["", "", "a", "SQLITE_ERROR"]);
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_to_a_vector_table_leaves_nothing_in_its_transaction() {
    let mut client = with_vectors(64 << 20);
    let create = "CREATE VIRTUAL TABLE v USING vec0(a float[1], m integer, n integer)";
    client.all_ok(&[create, "BEGIN", "INSERT INTO v(a, m, n) VALUES ('[1]', 1, 1)"]).await;
    for write in [
        "INSERT INTO v(a, m, n) VALUES ('[2]', 2, 'word')",
        "UPDATE v SET m = 3, n = 'word' WHERE rowid = 1",
    ] {
        assert_eq!(client.sql(write).await, "SQLITE_ERROR");
    }
    assert_eq!(client.all(&["COMMIT", "SELECT m, n FROM v"]).await, ["", "1,1"]);
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_to_a_search_table_leaves_nothing_in_its_transaction() {
    for (module, write) in [
        ("fts5(x, content=missing)", "INSERT INTO f(f) VALUES ('rebuild')"),
        ("fts4(x, content='')", "INSERT INTO f(f) VALUES ('rebuild')"),
        ("fts4(x)", "REPLACE INTO f(rowid, docid, x) VALUES (1, 1, '8')"),
        ("fts4(x, compress=json, uncompress=json)", "UPDATE f SET x = 'no JSON' WHERE rowid = 1"),
    ] {
        let mut client = TestDatabase::new().client();
        let create = format!("CREATE VIRTUAL TABLE f USING {module}");
        client.all_ok(&[&create, "INSERT INTO f(rowid, x) VALUES (1, '7')", "BEGIN"]).await;
        let outcomes =
            client.all(&[write, "COMMIT", "SELECT count(*) FROM f WHERE f MATCH '7'"]).await;
        assert_eq!(outcomes, ["SQLITE_ERROR", "", "1"], "{module}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_statement_takes_no_earlier_write_out_of_a_search_index() {
    for module in ["fts3", "fts4", "fts5"] {
        let mut client = TestDatabase::with_table().await.client();
        let create = format!("CREATE VIRTUAL TABLE f USING {module}(x)");
        client.all_ok(&[&create, "BEGIN", "INSERT INTO f VALUES ('word')"]).await;
        let steps = [
            "INSERT INTO t VALUES (1), (1)",
            "COMMIT",
            "SELECT count(*) FROM f WHERE f MATCH 'word'",
        ];
        assert_eq!(client.all(&steps).await, ["SQLITE_CONSTRAINT", "", "1"], "{module}");
    }
}

/// A write begins by having FTS5 write out the terms of the one before. For that it takes two buffers
/// of a page each, and the query's reply leaves less and less room for them.
#[tokio::test(start_paused = true)]
async fn a_lack_of_memory_takes_no_earlier_write_out_of_a_search_index() {
    let limits = Limits { memory_bytes: 1 << 20, ..Limits::default() };
    let mut client = TestDatabase::with_limits(limits).client();
    let pages = "INSERT INTO f(f, rank) VALUES ('pgsz', 60000)";
    client.all_ok(&["CREATE VIRTUAL TABLE f USING fts5(x)", pages]).await;
    let mut failures = 0;
    for rows in 25..50 {
        client.all_ok(&["BEGIN", "INSERT INTO f VALUES ('word')"]).await;
        let query = format!(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {rows}) \
             SELECT hex(zeroblob(10000)) FROM n"
        );
        let outcomes = client.all(&[&query, "INSERT INTO f VALUES ('word')"]).await;
        failures += usize::from(outcomes[1] == "SQLITE_NOMEM");
        let ending = client.sql("COMMIT").await;
        assert!(["", "TRANSACTION_LOST"].contains(&&*ending), "{ending}");
        let unindexed = "SELECT rowid FROM f EXCEPT SELECT rowid FROM f('word')";
        assert_eq!(client.all(&[unindexed, "PRAGMA integrity_check"]).await, ["", "ok"]);
    }
    assert!(failures > 0);
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_has_no_memory_to_convert_a_text_leaves_none_of_it_in_a_search_index() {
    let file = crate::import::file(
        "PRAGMA encoding = 'UTF-16'; CREATE VIRTUAL TABLE f USING fts5(x); \
         INSERT INTO f VALUES ('word' || printf('%.200000c', ' '))",
    );
    let mut outcomes = BTreeSet::new();
    for memory_bytes in (1 << 20..3 << 20).step_by(100 << 10) {
        let mut client = with_memory(memory_bytes).db.neighbour_from("wide", &file).client();
        outcomes.insert(client.sql("DELETE FROM f").await);
        let stale = "SELECT rowid FROM f('word') EXCEPT SELECT id FROM f_content";
        assert_eq!(client.sql(stale).await, "", "{memory_bytes}");
    }
    assert_eq!(Vec::from_iter(outcomes), ["", "SQLITE_NOMEM"]);
}

#[tokio::test(start_paused = true)]
async fn a_check_of_a_search_index_that_is_stopped_does_not_pass() {
    let limits = Limits { statement_time: Duration::from_millis(10), ..Limits::default() };
    let mut client = TestDatabase::with_limits(limits).client();
    let slow = format!("CREATE VIEW v AS {ENDLESS} SELECT i AS rowid, 'a' AS x FROM n WHERE i < 0");
    client.all_ok(&[&slow, "CREATE VIRTUAL TABLE f USING fts4(x, content=v)"]).await;
    assert_eq!(client.sql("INSERT INTO f(f) VALUES ('integrity-check')").await, "SQLITE_INTERRUPT");
}

#[tokio::test(start_paused = true)]
async fn what_a_search_table_writes_between_statements_shows_in_no_count() {
    for module in ["fts4", "fts5"] {
        let mut client = TestDatabase::new().client();
        let create = format!("CREATE VIRTUAL TABLE f USING {module}(x)");
        client.all_ok(&["CREATE TABLE t(x)", &create, "BEGIN"]).await;
        let index = "INSERT INTO f(rowid, x) VALUES (last_insert_rowid(), changes())";
        client.all_ok(&["INSERT INTO t VALUES (1), (2)", index]).await;
        client.all_ok(&["INSERT INTO t VALUES (3)", index]).await;
        client.all_ok(&["DELETE FROM t WHERE x > 1", "SAVEPOINT flush"]).await;
        let queries = ["SELECT last_insert_rowid(), changes()", "SELECT rowid, x FROM f"];
        assert_eq!(client.all(&queries).await, ["3,2", "2,2;3,1"], "{module}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_secure_delete_during_a_merge_brings_no_older_entry_back() {
    let mut client = TestDatabase::new().client();
    client
        .all_ok(&[
            "CREATE VIRTUAL TABLE f USING fts5(x)",
            "INSERT INTO f(f, rank) VALUES ('pgsz', 32)",
            "INSERT INTO f(rowid, x) VALUES (0, 'hh d h')",
            "INSERT INTO f(rowid, x) VALUES (5, 'dd gg')",
            "INSERT INTO f(rowid, x) VALUES (4, 'dd g')",
            "UPDATE f SET x = 'bb bbbbbbbbb fffffffff ccccccccc c dd bbbbbbbbb g bbbbbbbbb ggggggggg gg h'",
            "UPDATE f SET x = 'dd eeeeeeeee ddddddddd' WHERE rowid < 4",
            "REPLACE INTO f(rowid, x) \
                VALUES (0, 'ggggggggg gg h ccccccccc d hh aaaaaaaaa a e aaaaaaaaa hh ee')",
            "INSERT INTO f(f, rank) VALUES ('secure-delete', 1)",
            "INSERT INTO f(f, rank) VALUES ('merge', -1)",
            "UPDATE f SET x = 'new'",
        ])
        .await;
    let checks = ["SELECT count(*) FROM f('g* OR h*')", "PRAGMA integrity_check"];
    assert_eq!(client.all(&checks).await, ["0", "ok"]);
}

#[tokio::test(start_paused = true)]
async fn an_inner_table_of_an_index_is_no_parent_of_a_foreign_key() {
    for parent in ["f_content", "f_data", "f_idx(segid, term)", "f_docsize(no_such_column)"] {
        let mut client = TestDatabase::new().client();
        let key = if parent.contains(',') { "a, b" } else { "a" };
        let child = format!("CREATE TABLE child(a, b, FOREIGN KEY ({key}) REFERENCES {parent})");
        let create = "CREATE VIRTUAL TABLE f USING fts5(x)";
        client.all_ok(&[create, "INSERT INTO f VALUES ('old')", &child]).await;
        assert_eq!(client.sql("INSERT INTO child VALUES (1, 1)").await, "SQLITE_ERROR", "{parent}");
        let writes = ["INSERT INTO f VALUES ('new')", "DELETE FROM f WHERE rowid = 1"];
        client.all_ok(&["BEGIN", writes[0], writes[1], "SAVEPOINT flush", "COMMIT"]).await;
        let checks = ["SELECT rowid FROM f('old OR new')", "PRAGMA integrity_check"];
        assert_eq!(client.all(&checks).await, ["2", "ok"], "{parent}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_foreign_key_to_a_virtual_table_does_not_make_its_database_look_corrupt() {
    let mut client = with_vectors(Limits::default().memory_bytes);
    let parent = "CREATE VIRTUAL TABLE p USING vec0(id TEXT PRIMARY KEY, e float[1])";
    client.all_ok(&[parent, "CREATE TABLE c (id REFERENCES p (id))", "CREATE TABLE t (x)"]).await;
    client.all_ok(&["BEGIN", "SELECT * FROM p"]).await;
    assert_eq!(client.sql("INSERT INTO c VALUES ('a')").await, "SQLITE_ERROR");
    client.all_ok(&["INSERT INTO t VALUES (1)", "COMMIT"]).await;
}

#[tokio::test(start_paused = true)]
async fn the_children_of_an_inner_table_are_not_orphaned() {
    for (module, row, parent, shape) in [
        ("fts5(x)", "(rowid, x) VALUES (1, 'a')", "f_content ON DELETE CASCADE", ""),
        ("fts4(x)", "(rowid, x) VALUES (1, 'a')", "F_CONTENT", "WITHOUT ROWID"),
        ("rtree(id, x, y)", "VALUES (1, 0, 0)", "f_rowid", ""),
        ("vec0(x float[1])", "(rowid, x) VALUES (1, '[0]')", "f_rowids", ""),
    ] {
        let mut client = with_vectors(Limits::default().memory_bytes);
        let (insert, replace) = (format!("INSERT INTO f {row}"), format!("REPLACE INTO f {row}"));
        client
            .all_ok(&[
                &format!("CREATE VIRTUAL TABLE f USING {module}"),
                &format!("CREATE VIRTUAL TABLE g USING {module}"),
                &format!("CREATE TABLE child(a PRIMARY KEY REFERENCES {parent}) {shape}"),
                &format!("CREATE TABLE childless(a REFERENCES {parent})"),
                "CREATE TABLE t(x)",
                "CREATE TRIGGER clear AFTER INSERT ON t BEGIN DELETE FROM f; END",
                &insert,
                "PRAGMA foreign_keys = OFF",
                "INSERT INTO child VALUES (1)",
                "PRAGMA foreign_keys = ON",
                "BEGIN",
                &format!("INSERT INTO g {row}"),
            ])
            .await;
        let update = "UPDATE f SET x = x WHERE rowid = 1";
        for sql in ["DELETE FROM f", &replace, update, "INSERT INTO t VALUES (1)", "DROP TABLE f"] {
            let told = client.sql(sql).await;
            assert!(told.starts_with("SQLITE_CONSTRAINT"), "{module}: {sql}: {told}");
        }
        let checks = ["SELECT f.rowid FROM f, g", "PRAGMA integrity_check"];
        client.all_ok(&["COMMIT"]).await;
        assert_eq!(client.all(&checks).await, ["1", "ok"], "{module}");
        client.all_ok(&["DROP TABLE child", "DELETE FROM f", "DROP TABLE f"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_are_they_by_a_query_that_optimizes() {
    let mut client = TestDatabase::new().client();
    let insert = "INSERT INTO f VALUES (hex(randomblob(3000))), (hex(randomblob(3000)))";
    client
        .all_ok(&[
            "CREATE VIRTUAL TABLE f USING fts4",
            "CREATE TABLE child(a REFERENCES f_segments)",
            insert,
            insert,
            "PRAGMA foreign_keys = OFF",
            "INSERT INTO child SELECT min(blockid) FROM f_segments",
            "PRAGMA foreign_keys = ON",
        ])
        .await;
    let told = client.sql("SELECT OPTIMIZE(f) FROM f LIMIT 1").await;
    assert!(told.starts_with("SQLITE_CONSTRAINT"), "{told}");
    assert_eq!(client.sql("SELECT count(*) FROM child JOIN f_segments ON a = blockid").await, "1");
    client.all_ok(&["SELECT offsets(f) FROM f", "DROP TABLE child"]).await;
    assert_eq!(client.sql("SELECT optimize(f) FROM f LIMIT 1").await, "Index optimized");
}

#[tokio::test(start_paused = true)]
async fn a_query_of_an_r_tree_that_does_not_compile_waits_for_no_writer() {
    let db = TestDatabase::with_table().await;
    db.client().all_ok(&["CREATE VIRTUAL TABLE r USING rtree(id, west, east)"]).await;
    let mut writer = db.client();
    writer.all_ok(&["BEGIN", "INSERT INTO t VALUES (7)"]).await;
    let txid = db.opened.txid();
    assert_eq!(db.client().sql("SELECT no_such_column FROM r").await, "SQLITE_ERROR");
    assert_eq!(db.opened.txid(), txid);
    writer.all_ok(&["COMMIT"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_view_that_reads_no_table_is_as_current_as_any_other() {
    let db = TestDatabase::new();
    let define = async |n: u32| {
        let view = format!("CREATE VIEW v(a) AS SELECT * FROM (SELECT {n})");
        db.client().all_ok(&["DROP VIEW IF EXISTS v", &view]).await;
    };
    let (mut client, query) = (db.client(), "SELECT a FROM v");
    // So it keeps its connection, and the compiled query.
    client.all_ok(&["CREATE TEMP TABLE kept(a)"]).await;
    for n in 1..3 {
        define(n).await;
        assert_eq!(client.sql(query).await, n.to_string());
    }

    let mut reader = db.client();
    assert_eq!(reader.all(&["BEGIN", query]).await, ["", "2"]);
    define(3).await;
    assert_eq!(reader.sql("SELECT a + 0 FROM v").await, "2", "it has taken its snapshot");
}

#[tokio::test(start_paused = true)]
async fn a_text_keeps_its_locale_from_one_connection_to_the_next() {
    let mut client = TestDatabase::new().client();
    client
        .all_ok(&[
            "CREATE VIRTUAL TABLE f USING fts5(a, locale=1)",
            "CREATE TABLE staged AS SELECT fts5_locale('en', 'word') AS a",
        ])
        .await;
    let sql = ["INSERT INTO f SELECT a FROM staged", "SELECT a, fts5_get_locale(f, 0) FROM f"];
    assert_eq!(client.all(&sql).await, ["", "word,en"]);
}

#[tokio::test(start_paused = true)]
async fn a_full_text_table_does_not_merge_by_a_setting_that_another_stream_rolled_back() {
    let mut segments = Vec::new();
    for other in ["SELECT 1", "INSERT INTO f(f) VALUES ('automerge=2')"] {
        let db = TestDatabase::new();
        let fill = format!("{ENDLESS} INSERT INTO f SELECT i || ' word' FROM n LIMIT 200");
        db.client().all_ok(&["CREATE VIRTUAL TABLE f USING fts4(a)", &fill]).await;
        db.client().all_ok(&["BEGIN", other, "ROLLBACK"]).await;
        // Each row is written as a segment of its own.
        let sql = ["UPDATE f SET docid = -docid", "SELECT count(*) FROM f_segdir"];
        segments.push(db.client().all(&sql).await);
    }
    assert_eq!(segments[0], segments[1]);
}

#[tokio::test]
async fn no_index_on_like_changes_the_rows_of_a_query() {
    let calls = ["x LIKE 'a%'", "x NOT LIKE 'a%'", "like('a%', x)", "x LIKE 'a%' ESCAPE '!'"];
    for (call, setting) in calls.into_iter().flat_map(|call| [(call, "ON"), (call, "OFF")]) {
        let mut client = TestDatabase::new().client();
        let schema = [
            &format!("PRAGMA case_sensitive_like = {setting}"),
            &format!("CREATE TABLE t (x TEXT, v AS ({call}), s AS ({call}) STORED)"),
            &format!("CREATE INDEX whole ON t (({call}), x)"),
            &format!("CREATE INDEX part ON t (x) WHERE {call}"),
            "CREATE INDEX generated ON t (v, s)",
            "INSERT INTO t VALUES ('ab'), ('Ab'), ('AB'), ('b'), (NULL)",
        ];
        client.all_ok(&schema).await;
        for setting in ["ON", "OFF"] {
            client.all_ok(&[&format!("PRAGMA case_sensitive_like = {setting}")]).await;
            for filter in [call, &format!("({call}) = 1"), &format!("({call}) = 0"), "v", "s = 1"] {
                let query = |how| {
                    let sums = format!("total(rowid), total({call}), total(v), total(s)");
                    format!("SELECT json_array({sums}) FROM t {how} WHERE {filter}")
                };
                let expected = client.sql(&query("NOT INDEXED")).await;
                assert!(expected.starts_with('['), "{expected}");
                for how in ["", "INDEXED BY whole", "INDEXED BY generated"] {
                    assert_eq!(client.sql(&query(how)).await, expected, "{}", query(how));
                }
            }
            assert_eq!(client.sql("PRAGMA integrity_check").await, "ok");
        }
    }
}

/// No import would accept the trigger.
#[tokio::test(start_paused = true)]
async fn the_inner_table_that_holds_vectors_is_as_closed_as_the_others() {
    let mut client = with_vectors(64 << 20);
    client.all_ok(&["CREATE VIRTUAL TABLE v USING vec0(a float[1])"]).await;
    for sql in [
        "CREATE TRIGGER g AFTER INSERT ON v_vector_chunks00 BEGIN SELECT 1; END",
        "DELETE FROM v_vector_chunks00",
        "DROP TABLE v_vector_chunks00",
    ] {
        assert_eq!(client.sql(sql).await, "SQLITE_ERROR", "{sql}");
    }
    for sql in ["INSERT INTO v(a) VALUES ('[1]')", "VACUUM", "DELETE FROM v", "DROP TABLE v"] {
        client.all_ok(&[sql]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_vector_table_can_be_renamed() {
    let mut client = with_vectors(64 << 20);
    let columns = "id text primary key, a float[1], b float[1], p integer partition key, \
        n integer, m text, +x text";
    let insert = |table: &str, id: u8| {
        let long = "a text of over twelve bytes";
        format!("INSERT INTO {table} VALUES ('{id}', '[{id}]', '[0]', 1, 2, '{long}', 'x')")
    };
    let search = |table: &str| {
        format!("SELECT id || x || length(m) FROM {table} WHERE a MATCH '[9]' AND k = 1 AND n = 2")
    };
    for schema in ["main", "temp"] {
        let create = format!("CREATE VIRTUAL TABLE {schema}.v USING vec0({columns})");
        client.all_ok(&[&create, "BEGIN", &insert("v", 1), "ALTER TABLE v RENAME TO w"]).await;
        client.all_ok(&[&insert("w", 2), "COMMIT"]).await;
        assert_eq!(client.sql(&search("w")).await, "2x27");

        client.all_ok(&["BEGIN", "ALTER TABLE w RENAME TO v", &insert("v", 9), "ROLLBACK"]).await;
        assert_eq!(client.sql(&search("w")).await, "2x27");

        // The clash comes after some inner tables have been renamed.
        let in_the_way = format!("CREATE TABLE {schema}.u_metadatatext01(x)");
        client.all_ok(&["BEGIN", &in_the_way]).await;
        for sql in [
            "ALTER TABLE w RENAME TO u",
            "ALTER TABLE w ADD y",
            "ALTER TABLE w DROP x",
            "ALTER TABLE w RENAME x TO y",
            "ALTER TABLE w_vector_chunks00 RENAME TO y",
        ] {
            assert_eq!(client.sql(sql).await, "SQLITE_ERROR", "{sql}");
        }
        client.all_ok(&[&insert("w", 3), "DROP TABLE u_metadatatext01", "COMMIT"]).await;

        client.all_ok(&["ALTER TABLE w RENAME TO [a \"'% b]", &create]).await;
        assert_eq!(client.sql(&search("[a \"'% b]")).await, "3x27");
        let closed = "DELETE FROM [a \"'% b_vector_chunks00]";
        assert_eq!(client.sql(closed).await, "SQLITE_ERROR");
        client.all_ok(&["DROP TABLE v", "DROP TABLE [a \"'% b]"]).await;
        let left = format!("SELECT group_concat(name) FROM {schema}.sqlite_schema");
        assert_eq!(client.sql(&left).await, "sqlite_sequence");
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_tells_that_another_stream_has_opened_the_temp_database() {
    let probes = ["PRAGMA temp.page_count", "SELECT count(*) FROM dbstat('temp')"];
    let mut answers = Vec::new();
    for read in ["SELECT 1", "SELECT * FROM temp.sqlite_schema", "PRAGMA temp.page_count"] {
        for probe in probes {
            let db = TestDatabase::with_table().await;
            db.client().all_ok(&[read]).await;
            db.client().all_ok(&["BEGIN IMMEDIATE", "COMMIT"]).await;
            let afterwards = db.client().sql(probe).await;
            db.client().all_ok(&[read]).await;
            answers.push((afterwards, db.client().all(&["BEGIN IMMEDIATE", probe]).await));
        }
        assert_eq!(answers.first_chunk::<2>(), answers.last_chunk(), "{read}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_fts3_table_looks_for_its_settings_only_if_their_table_is_there() {
    let (db, insert) = (TestDatabase::new(), "INSERT INTO f VALUES ('a')");
    db.client().all_ok(&["CREATE VIRTUAL TABLE f USING fts3(x)", insert, insert]).await;
    let optimized = db.client().sql("SELECT optimize(f) IS NULL FROM f").await;
    let undone = ["SAVEPOINT p", "INSERT INTO f (f) VALUES ('merge=100,2')", "ROLLBACK TO p"];
    let sql = [&["BEGIN", insert][..], &undone, &["COMMIT"]].concat();
    let committed = db.client().all(&sql).await.remove(5);
    assert_eq!([optimized, committed], ["0;0", ""]);
}

/// It fails as it parses the schema again, so all that follows it parses that anew.
const FAILING_ALTER: &str = "ALTER TABLE t ADD y AS (no_such_column)";

#[tokio::test(start_paused = true)]
async fn a_search_index_forgets_what_was_rolled_back_after_a_failed_alter_table() {
    for (begin, undo) in [("BEGIN", "ROLLBACK"), ("SAVEPOINT p", "ROLLBACK TO p")] {
        let mut client = TestDatabase::with_table().await.client();
        client.all_ok(&["CREATE VIRTUAL TABLE f USING fts5(x)"]).await;
        let (search, insert) = ("SELECT count(*) FROM f('a')", "INSERT INTO f VALUES ('a')");
        let outcomes = client.all(&[begin, insert, FAILING_ALTER, search, undo, insert]).await;
        assert_eq!(outcomes[2..4], ["SQLITE_ERROR", "1"]);
        assert_eq!(client.all(&[search, "PRAGMA integrity_check"]).await, ["1", "ok"], "{undo}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_that_was_rolled_back_after_a_failed_alter_table_is_not_taken_for_another() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    client.all_ok(&["CREATE TEMP TABLE keeps_its_connection (x)"]).await;
    client
        .all(&["BEGIN", "CREATE TABLE a (x)", FAILING_ALTER, "SELECT * FROM a", "ROLLBACK"])
        .await;
    db.client().all_ok(&["CREATE TABLE b AS SELECT 7 AS x"]).await;
    let outcome = client.sql("DELETE FROM a").await;
    assert_eq!([outcome, db.client().sql("SELECT x FROM b").await], ["SQLITE_ERROR", "7"]);
}

/// It fails only once the new column has been parsed, if there is a row.
const UNDONE_ALTER: &str = "ALTER TABLE u ADD y DEFAULT 0 CHECK (y > 0)";

#[tokio::test(start_paused = true)]
async fn a_column_whose_statement_was_undone_is_not_taken_for_another() {
    let db = TestDatabase::with_table().await;
    let mut client = db.client();
    client.all_ok(&["CREATE TABLE u AS SELECT 1 AS x", "CREATE TEMP TABLE keeps_it (x)"]).await;
    client.all(&["BEGIN", UNDONE_ALTER, "COMMIT"]).await;
    db.client().all_ok(&["ALTER TABLE u ADD z", "UPDATE u SET z = 7"]).await;
    let outcome = client.sql("UPDATE u SET y = 1").await;
    assert_eq!([outcome, db.client().sql("SELECT z FROM u").await], ["SQLITE_ERROR", "7"]);
}

#[tokio::test(start_paused = true)]
async fn a_transaction_goes_on_whole_after_a_change_of_schema_was_undone() {
    for module in ["fts4", "fts5"] {
        let mut client = TestDatabase::with_table().await.client();
        let create = format!("CREATE VIRTUAL TABLE f USING {module}(x)");
        let insert = "INSERT INTO f VALUES ('a')";
        client.all_ok(&["CREATE TABLE u AS SELECT 1 AS x", &create, "BEGIN", insert]).await;
        assert_ne!(client.sql(UNDONE_ALTER).await, "");
        client.all_ok(&["ALTER TABLE u ADD y", insert, "COMMIT"]).await;
        let checks = ["SELECT count(*) FROM f WHERE f MATCH 'a'", "PRAGMA integrity_check"];
        assert_eq!(client.all(&checks).await, ["2", "ok"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_table_neither_adopts_nor_drops_a_clients_table() {
    let mut client = TestDatabase::with_table().await.client();
    client.all_ok(&["CREATE TABLE f_stat AS SELECT 7", "CREATE TABLE g_docsize AS SELECT 8"]).await;
    client.all_ok(&["CREATE VIRTUAL TABLE g USING fts3(x)"]).await;
    for sql in [
        "CREATE VIRTUAL TABLE f USING fts3(x)",
        "CREATE VIRTUAL TABLE f USING fts4(x)",
        "ALTER TABLE g RENAME TO f",
    ] {
        assert_eq!(client.sql(sql).await, "SQLITE_ERROR", "{sql}");
    }
    client.all_ok(&["DROP TABLE g"]).await;
    assert_eq!(client.all(&["SELECT * FROM f_stat", "SELECT * FROM g_docsize"]).await, ["7", "8"]);
}

#[tokio::test(start_paused = true)]
async fn a_clients_table_can_be_written_once_its_virtual_namesake_is_dropped() {
    let mut client = TestDatabase::with_table().await.client();
    let create = "CREATE VIRTUAL TABLE f USING fts5(x, content = f_content)";
    let insert = "INSERT INTO f_content VALUES (1)";
    client.all_ok(&["CREATE TABLE f_content (x)", create, "DROP TABLE f", insert]).await;
}

#[tokio::test(start_paused = true)]
async fn a_search_table_that_merges_as_it_commits_can_be_renamed_after_a_write() {
    let mut client = TestDatabase::with_table().await.client();
    let fill = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5000) \
        INSERT INTO f SELECT 'w' || i FROM n";
    let automerge = "INSERT INTO f (f) VALUES ('automerge=2')";
    client.all_ok(&["CREATE VIRTUAL TABLE f USING fts3(x)", automerge]).await;
    client.all_ok(&["BEGIN", fill, "ALTER TABLE f RENAME TO g", "COMMIT"]).await;
    assert_eq!(client.sql("SELECT count(*) FROM g WHERE g MATCH 'w*'").await, "5000");
}

#[tokio::test(start_paused = true)]
async fn a_search_table_can_be_renamed_or_dropped_after_it_was_optimized_and_connected_again() {
    for last in ["ALTER TABLE f RENAME TO g", "DROP TABLE f"] {
        let mut client = TestDatabase::with_table().await.client();
        let insert = "INSERT INTO f VALUES ('a')";
        client.all_ok(&["CREATE VIRTUAL TABLE f USING fts4(x)", insert, insert]).await;
        let optimize = "INSERT INTO f (f) VALUES ('optimize')";
        client.all_ok(&["BEGIN", optimize, "ALTER TABLE t ADD y", last, "COMMIT"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_temp_view_gives_the_columns_that_its_table_has_now() {
    for change in ["DROP TABLE t; CREATE TABLE t (y, x)", "CREATE TEMP TABLE t (y, x)"] {
        let mut client = TestDatabase::new().client();
        let (view, query) = ("CREATE TEMP VIEW v AS SELECT * FROM t", "SELECT x FROM v");
        client.all_ok(&["CREATE TABLE t (x, y)", view, query]).await;
        client.all_ok(&Vec::from_iter(change.split(';'))).await;
        client.all_ok(&["INSERT INTO t (x, y) VALUES ('x', 'y')"]).await;
        assert_eq!(client.sql(query).await, "x", "{change}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_key_of_a_virtual_table_looks_the_same_whether_or_not_it_has_been_read() {
    for (pragma, key) in [
        ("SELECT count(*) FROM pragma_index_list('p')", "0"),
        ("SELECT count(*) FROM pragma_index_info('p')", "0"),
        ("SELECT max(pk) FROM pragma_table_info('terms')", "4"),
    ] {
        let mut client = with_vectors(Limits::default().memory_bytes);
        client
            .all_ok(&[
                "CREATE VIRTUAL TABLE p USING vec0(id TEXT PRIMARY KEY, e float[1])",
                "CREATE VIRTUAL TABLE f USING fts5(x)",
                "CREATE VIRTUAL TABLE terms USING fts5vocab(f, instance)",
            ])
            .await;
        let answers = client.all(&[pragma, "SELECT * FROM p, terms", pragma]).await;
        assert_eq!(answers, [key, "", key], "{pragma}");
    }
}

/// Each row's list for its term takes 5 KB, so sixteen cannot be merged, which the seventeenth asks for.
#[tokio::test(start_paused = true)]
async fn a_list_that_is_too_long_to_store_takes_no_row_out_of_a_search_index() {
    let command = |it| format!("INSERT INTO f(f) VALUES ('{it}')");
    let (optimize, merge, rebuild) =
        (command("optimize"), command("merge=999,2"), command("rebuild"));
    let modules = ["fts3(x)", "fts4(x)", "fts4(x, prefix=1)"];
    // With no other term, the list is in its segment's root.
    for (module, others) in modules.into_iter().flat_map(|it| [(it, ""), (it, "a z ")]) {
        let insert =
            &*format!("INSERT INTO f VALUES ('{others}' || replace(hex(zeroblob(2500)), 0, '0 '))");
        let other = "INSERT INTO t SELECT max(x) + 1 FROM t";
        for steps in [
            &[insert][..],
            &[&optimize],
            &[&merge],
            &[&rebuild],
            &["SELECT optimize(f) FROM f LIMIT 1"],
            &["BEGIN", insert, "COMMIT"],
            &["BEGIN", insert, other, "COMMIT"],
            &["BEGIN", insert, "SAVEPOINT s", "COMMIT"],
            &["BEGIN", other, &optimize, "COMMIT"],
            &["BEGIN", other, &merge, "COMMIT"],
            &["BEGIN", other, &rebuild, "COMMIT"],
            &["BEGIN", other, "SELECT optimize(f) FROM f LIMIT 1", "COMMIT"],
        ] {
            let limits = Limits { value_bytes: 64 << 10, ..Limits::default() };
            let db = TestDatabase::with_table().await.fail_over_to(limits);
            let mut client = db.client();
            client.all_ok(&[&format!("CREATE VIRTUAL TABLE f USING {module}")]).await;
            client.all_ok(&[insert; 16]).await;
            let told = client.all(steps).await;
            let checks = ["SELECT count(*) FROM f WHERE f MATCH '0'", "PRAGMA integrity_check"];
            let case = format!("{module} {steps:?} {told:?}");
            // An insert moves the full level up, and does not merge it.
            let inserts = steps.contains(&insert);
            let rows = if inserts { "17" } else { "16" };
            assert_eq!(db.client().all(&checks).await, [rows, "ok"], "{case}");
            assert_eq!(told.iter().any(|it| it == "SQLITE_TOOBIG"), !inserts, "{case}");
        }
    }
}

/// See journal/bugs/long_list_erases_index.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a write is refused")]
async fn a_search_table_takes_writes_whose_automerge_meets_too_long_a_list() {
    let limits = Limits { value_bytes: 64 << 10, ..Limits::default() };
    let mut client = TestDatabase::with_limits(limits).client();
    let automerge = "INSERT INTO f(f) VALUES ('automerge=2')";
    client.all_ok(&["CREATE VIRTUAL TABLE f USING fts4(x)", automerge]).await;
    let row = |number| {
        // An automerge begins only after a write of many leaves, so each row has many terms.
        let others = Vec::from_iter((0..3000).map(|term| format!("t{term}r{number}x{term}")));
        format!("('{} {}')", others.join(" "), "0 ".repeat(1000))
    };
    for first in (0..400).step_by(10) {
        let rows = Vec::from_iter((first..first + 10).map(row)).join(", ");
        let told = client.sql(&format!("INSERT INTO f VALUES {rows}")).await;
        assert_ne!(told, "SQLITE_TOOBIG", "a write is refused at row {first}");
    }
}

/// Its table `f` has sixteen rows, and the next needs a merge that passes one of `limits`.
async fn with_a_merge_due(module: &str, words: usize, limits: Limits) -> Client {
    let mut client = TestDatabase::new().fail_over_to(limits).client();
    client.all_ok(&[&format!("CREATE VIRTUAL TABLE f USING {module}")]).await;
    let insert = format!("INSERT INTO f VALUES (replace(hex(zeroblob({words} / 2)), 0, '0 '))");
    for _ in 0..16 {
        client.all_ok(&[&insert]).await;
    }
    client
}

#[tokio::test(start_paused = true)]
async fn a_search_table_takes_a_small_row_however_large_its_index_is() {
    for (module, automerge) in
        [("fts3(x)", 0), ("fts4(x)", 0), ("fts4(x, prefix=1, order=desc)", 0), ("fts4(x)", 16)]
    {
        let limits = Limits { value_bytes: 64 << 10, ..Limits::default() };
        let mut client = with_a_merge_due(module, 5000, limits).await;
        client.all_ok(&[&format!("INSERT INTO f(f) VALUES ('automerge={automerge}')")]).await;
        client.all_ok(&["INSERT INTO f VALUES ('a')"]).await;
        // Enough to fill two levels, whose order decides which of a row's versions counts.
        for round in 0..300 {
            let large =
                format!("INSERT INTO f SELECT x FROM f WHERE rowid = 1 AND {round} % 10 = 0");
            client
                .all_ok(&[&format!("UPDATE f SET x = 'a{}' WHERE rowid = 17", round % 7), &large])
                .await;
            let found = ["0", &format!("a{}", round % 7), &format!("a{}", (round + 6) % 7)]
                .map(|word| format!("SELECT count(*) FROM f WHERE f MATCH '{word}'"));
            let rows = (17 + round / 10).to_string();
            assert_eq!(client.all(&found.each_ref().map(String::as_str)).await, [&rows, "1", "0"]);
        }
        assert_eq!(client.sql("PRAGMA integrity_check").await, "ok", "{module}");
    }
}

/// As docs/sql.md says.
#[tokio::test(start_paused = true)]
async fn a_search_table_that_cannot_be_merged_can_be_moved_to_fts5() {
    let limits = Limits { transaction_bytes: 3_000_000, ..Limits::default() };
    for module in ["fts3(x)", "fts4(x)"] {
        let mut client = with_a_merge_due(module, 200_000, limits.clone()).await;
        assert_eq!(client.db.client().sql("INSERT INTO f VALUES ('a')").await, "SQLITE_FULL");
        client.all_ok(&["CREATE VIRTUAL TABLE g USING fts5(x)"]).await;
        let copy = "INSERT INTO g(rowid, x) SELECT rowid, x FROM f
                WHERE rowid > (SELECT coalesce(max(rowid), 0) FROM g) ORDER BY rowid LIMIT 1";
        for _ in 0..16 {
            client.all_ok(&[copy]).await;
        }
        client.all_ok(&["BEGIN", "DROP TABLE f", "ALTER TABLE g RENAME TO f", "COMMIT"]).await;
        client.all_ok(&["INSERT INTO f VALUES ('0')"]).await;
        let checks = ["SELECT count(*) FROM f WHERE f MATCH '0'", "PRAGMA integrity_check"];
        assert_eq!(client.all(&checks).await, ["17", "ok"], "{module}");
    }
}

#[tokio::test(start_paused = true)]
async fn external_content_can_be_written_whatever_it_is_called() {
    for module in [
        "fts5(body, content=docs_content)",
        "FTS5(body, Content = 'docs_content', content_rowid=rowid)",
        "fts4(body, content=\"docs_content\")",
    ] {
        let (table, search) = (
            "CREATE TABLE docs_content(body)",
            &*format!("CREATE VIRTUAL TABLE docs USING {module}"),
        );
        for creation in [[table, search], [search, table]] {
            let db = TestDatabase::new();
            let trigger = "CREATE TRIGGER indexing AFTER INSERT ON docs_content
                BEGIN INSERT INTO docs(rowid, body) VALUES (new.rowid, new.body); END";
            let trigger =
                trigger.replace("(rowid", if module.contains('4') { "(docid" } else { "(rowid" });
            let insert = "INSERT INTO docs_content VALUES ('a')";
            db.client().all_ok(&[creation[0], creation[1], &trigger, insert]).await;
            let mut client = db.fail_over().client();
            client.all_ok(&[insert, "VACUUM", insert]).await;
            let checks =
                ["SELECT count(*) FROM docs WHERE docs MATCH 'a'", "PRAGMA integrity_check"];
            assert_eq!(client.all(&checks).await, ["3", "ok"], "{module}");
            client
                .all_ok(&[
                    "DROP TRIGGER indexing",
                    "ALTER TABLE docs RENAME TO old",
                    "DROP TABLE old",
                ])
                .await;
            assert_eq!(client.sql("SELECT count(*) FROM docs_content").await, "3", "{module}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_can_be_written_beside_a_search_table_that_has_no_inner_one_of_its_name() {
    for (name, module) in [
        ("docs_docsize", "fts5(body, columnsize=0)"),
        ("docs_docsize", "fts5(body, columnsize=1, col = '0')"),
        ("docs_docsize", "fts4(body, matchinfo=fts3)"),
        ("docs_docsize", "fts3(body)"),
        ("docs_content", "fts5(body, content='')"),
        ("docs_content", "fts4(body, content=\"\")"),
    ] {
        let create = format!("CREATE TABLE {name}(body)");
        let search = format!("CREATE VIRTUAL TABLE docs USING {module}");
        let insert = format!("INSERT INTO {name} VALUES ('a')");
        TestDatabase::new().client().all_ok(&[&create, &search, &insert]).await;
        TestDatabase::new().client().all_ok(&[&search, &create, &insert]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_table_that_a_search_module_made_can_be_written_whatever_its_options_look_like() {
    let options = [
        "content=t",
        "content = t",
        "c=t",
        "content='', contentless_u=1",
        "content='', contentless_unindexed=0, contentless_un = '1'",
        "content_rowid=x",
        "columnsize=0",
        "columnsize=0, col=1",
        "columnsize=0, col\t=1",
        "matchinfo=fts3",
        "content='t'",
        "content=[t]",
        "content=''",
        "content=\"\"",
        "content=[]",
        "content=``",
        "content= ''",
        "content=''t",
        "content=",
        "content",
        "content t",
        "content/**/=t",
        "content=/**/''",
        "content=''/*t*/",
        "'content=t'",
        "\"content\"=t",
        "content_rowid=t",
        "contents=t",
        "c=t",
        "content=é",
        "tokenize=porter content=t",
        "content='', content=t",
        "content=t, content=''",
    ];
    let mut refused = 0;
    for module in ["fts3(x", "fts4(x", "fts5(x", "fts5(x, y UNINDEXED, contentless_unindexed=1"] {
        for option in options {
            let db = TestDatabase::with_table().await;
            let search = format!("CREATE VIRTUAL TABLE f USING {module}, {option})");
            let mut first = db.client();
            first.sql(&search).await;
            let inner = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name GLOB 'f_*'";
            let inner =
                first.sql(&format!("SELECT coalesce(group_concat(name), '') FROM ({inner})")).await;
            for is_fresh in [false, true] {
                let mut client = if is_fresh { db.fail_over().client() } else { db.client() };
                for table in inner.split_terminator(',') {
                    let outcome = client.sql(&format!("DELETE FROM {table}")).await;
                    assert_eq!(outcome, "SQLITE_ERROR", "{search}: {table}");
                    refused += usize::from(table == "f_content");
                }
            }
        }
    }
    assert!(refused > 40, "{refused}");
}

#[tokio::test(start_paused = true)]
async fn a_skipped_statement_leaves_no_search_table_with_a_wrong_page_size() {
    let db = TestDatabase::new();
    db.client().all_ok(&["CREATE VIRTUAL TABLE f USING fts4(x)"]).await;
    let skipped =
        json!({"condition": {"type": "or", "conds": []}, "stmt": {"sql": "DELETE FROM f"}});
    db.client().send(&[json!({"type": "batch", "batch": {"steps": [skipped]}})]).await;
    let fill = format!("{ENDLESS} INSERT INTO f SELECT 'w' || i FROM n LIMIT 3000");
    let blocks = "SELECT max(length(block)) > 4000 FROM f_segments";
    assert_eq!(db.client().all(&[&fill, blocks]).await, ["", "1"]);
}

#[tokio::test(start_paused = true)]
async fn a_temp_search_table_keeps_its_transactions_rows_when_another_stream_changes_the_schema() {
    for module in ["fts3", "fts4", "fts5"] {
        let db = TestDatabase::with_table().await;
        let (mut client, create) =
            (db.client(), format!("CREATE VIRTUAL TABLE temp.f USING {module}(x)"));
        client.all_ok(&[&create, "BEGIN", "INSERT INTO f(rowid, x) VALUES (7, 'a')"]).await;
        assert_eq!(client.sql("SELECT last_insert_rowid() || changes()").await, "71");
        db.client().all_ok(&["CREATE TABLE u(x)"]).await;
        let search = "SELECT count(*) FROM f WHERE f MATCH 'a'";
        assert_eq!(client.all(&["SELECT count(*) FROM t", search]).await, ["1", "1"], "{module}");
        client.all_ok(&["ROLLBACK"]).await;
        assert_eq!(client.sql(search).await, "0");
    }
}

#[tokio::test(start_paused = true)]
async fn dropping_a_search_table_runs_nothing_that_is_in_its_name() {
    let mut client = TestDatabase::with_table().await.client();
    let name = "\"a\nDELETE FROM t;--\"";
    let create = format!("CREATE VIRTUAL TABLE {name} USING fts4(x, content=t)");
    client.all_ok(&[&create, &format!("DROP TABLE {name}")]).await;
    assert_eq!(client.sql("SELECT count(*) FROM t").await, "1");
}
