//! Whatever SQL spends its time on, it shares its thread and stops when its time is up.
//!
//! The clock stands still, so time is the number of calls of the progress handler. Work that does
//! not call it takes no time, and ends with a result where these tests expect it to be stopped.

use std::pin::pin;
use std::time::Duration;

use futures::poll;
use roost_engine::{ExecuteError, Limits};
use roost_oracle::loops::{self, QUERIES, SETUP, STOCK_DIGEST};
use serde_json::json;

use crate::harness::{Client, TestDatabase, offloaded_runs, outcome, slow_down_draws};

/// 250 calls of the progress handler.
const SHORT: Duration = Duration::from_micros(500);

/// SQL for a text that is `piece`, `count` times.
fn repeated(piece: &str, count: usize) -> String {
    format!("replace(printf('%.*c', {count}, '~'), '~', '{piece}')")
}

fn list(count: usize, separator: &str, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(separator)
}

/// A client with `statement_time`, of a database that was prepared at leisure.
async fn hurried(prepare: &[&str], statement_time: Duration) -> Client {
    let prepared = TestDatabase::new();
    prepared.client().all_ok(prepare).await;
    prepared.fail_over_to(Limits { statement_time, ..Limits::default() }).client()
}

async fn assert_all_stopped(prepare: &[&str], attacks: &[String]) {
    assert_stops_all(hurried(prepare, SHORT).await, attacks).await;
}

async fn assert_stops_all(mut client: Client, attacks: &[String]) {
    for attack in attacks {
        let outcomes = client.all(&[attack, "SELECT 1"]).await;
        assert!(outcomes == ["SQLITE_INTERRUPT", "1"], "{attack:.150} gave {:.50}", outcomes[0]);
    }
}

/// Each takes time in the product of its arguments' lengths. `x` is a long run of `a`.
fn slow_calls() -> [String; 9] {
    let (needle, others) = (repeated("a", 4000), repeated("b", 4000));
    [
        "instr(x, substr(x, 30000) || 'b')".to_owned(),
        "replace(x, substr(x, 30000) || 'b', '')".to_owned(),
        format!("ltrim(x, {others} || 'a')"),
        format!("rtrim(x, {others} || 'a')"),
        format!("unhex(replace(x, 'a', 'z'), {others} || 'z')"),
        format!("x LIKE '%' || {needle} || 'b'"),
        format!("x LIKE '%' || {needle} || '!%' ESCAPE '!'"),
        format!("replace(x, 'a', 'é') LIKE '%' || {} || 'b'", repeated("é", 2000)),
        format!("x GLOB '*[' || {others} || ']'"),
    ]
}

const LONG_RUN: &str = "printf('%.*c', 60000, 'a')";

#[tokio::test(start_paused = true)]
async fn a_slow_function_is_stopped_wherever_the_schema_hides_it() {
    for call in slow_calls() {
        let insert = |table| format!("INSERT INTO {table}(x) VALUES ({LONG_RUN})");
        let prepare = [
            &format!("CREATE TABLE source AS SELECT {LONG_RUN} AS x"),
            &format!("CREATE VIEW hidden AS SELECT {call} FROM source"),
            &format!("CREATE TABLE checked(x CHECK (({call}) IS NOT 7))"),
            &format!("CREATE TABLE generated(x, y AS ({call}) STORED)"),
            "CREATE TABLE indexed_(x)",
            &format!("CREATE INDEX slow ON indexed_({call})"),
            "CREATE TABLE watched(x)",
            "CREATE TRIGGER slow AFTER INSERT ON watched BEGIN SELECT * FROM hidden; END",
        ];
        let mut attacks = Vec::from(["checked", "generated", "indexed_", "watched"].map(insert));
        attacks.push("SELECT * FROM hidden".to_owned());
        attacks.push(format!("CREATE INDEX late ON source({call})"));
        assert_all_stopped(&prepare, &attacks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_function_shares_its_thread() {
    let (text, pattern) = (repeated("a", 30_000), repeated("a", 4000));
    let view = format!("CREATE VIEW hidden AS SELECT {text} LIKE '%' || {pattern} || 'b'");
    let mut client = hurried(&[&view], Limits::default().statement_time).await;
    let mut slow = pin!(client.sql("SELECT * FROM hidden"));
    for _ in 0..3 {
        assert!(poll!(&mut slow).is_pending());
    }
}

#[tokio::test(start_paused = true)]
async fn json_sorts_and_programs_with_no_loop_are_stopped() {
    let object = list(4000, ",", |key| format!("\"{key}\":0"));
    let array = repeated("0,", 200_000);
    let prepare = [
        &format!(
            "CREATE TABLE t AS SELECT '{{{object}}}' AS object, jsonb('[' || {array} || '0]') AS array"
        ),
        "CREATE TABLE long AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1000) \
            SELECT printf('%.*c', 3900, 'a') || random() AS x FROM n",
    ];
    let lengths = list(400, " + ", |_| "length(array)".to_owned());
    let attacks = [
        "SELECT json_patch(object, object) FROM t".to_owned(),
        format!("SELECT json_extract(array, {}) FROM t", list(900, ",", |_| "'$[#-1]'".to_owned())),
        format!("SELECT {lengths} FROM t"),
        "SELECT length(x) FROM long ORDER BY x".to_owned(),
    ];
    assert_all_stopped(&prepare, &attacks).await;
}

#[tokio::test(start_paused = true)]
async fn full_text_searches_are_stopped() {
    let prepare = [
        "CREATE VIRTUAL TABLE new USING fts5(body)",
        "CREATE VIRTUAL TABLE old USING fts4(body)",
        &format!("INSERT INTO new VALUES ({})", repeated("a ", 4000)),
        "INSERT INTO old SELECT * FROM new",
    ];
    let any = list(300, " OR ", |_| "a".to_owned());
    let attacks = [
        "SELECT snippet(new, 0, '', '', '', 8) FROM new('a')".to_owned(),
        format!("SELECT rowid FROM new('{any}') ORDER BY rank"),
        format!("SELECT highlight(new, 0, '', '') FROM new('{any}')"),
        format!("SELECT rowid FROM new('NEAR(' || {} || ')')", repeated("a ", 300)),
        format!("SELECT snippet(old) FROM old WHERE old MATCH '{any}'"),
        format!("SELECT offsets(old) FROM old WHERE old MATCH '{any}'"),
        format!("SELECT matchinfo(old, 's') FROM old WHERE old MATCH '{any}'"),
        format!("SELECT matchinfo(old, {}) FROM old WHERE old MATCH 'a'", repeated("y", 9000)),
    ];
    assert_all_stopped(&prepare, &attacks).await;
}

#[tokio::test(start_paused = true)]
async fn the_compiler_is_stopped() {
    let prepare = [
        &format!("CREATE TABLE wide({})", list(2000, ",", |n| format!("c{n}"))),
        "CREATE TABLE narrow(x)",
        &format!(
            "CREATE INDEX some ON narrow(x) WHERE {}",
            list(14, " OR ", |n| format!("x = {n}"))
        ),
        &format!(
            "CREATE TRIGGER t AFTER UPDATE OF {} ON wide BEGIN SELECT 1; END",
            list(4000, ",", |_| "c1999".into())
        ),
        &format!(
            "CREATE VIEW uses AS SELECT 1 IN ({}) FROM narrow",
            list(5000, ",", |_| "x".into())
        ),
    ];
    let sums = |from| list(1000, ",", |n| format!("x + {}", from + n));
    let attacks = [
        format!("SELECT {} FROM {}, narrow", sums(0), list(20, ",", |_| "wide".into())),
        format!("SELECT {} FROM narrow ORDER BY {}", sums(0), sums(1000)),
        format!("SELECT {} FROM narrow", list(1500, ",", |n| format!("sum(x + {n})"))),
        // Whether this implies the index's condition takes time that doubles with each level.
        format!("SELECT 1 FROM narrow WHERE {}x{}", "iif(".repeat(14), ", 1)".repeat(14)),
        format!("UPDATE wide SET {}", list(1999, ",", |n| format!("c{n} = NULL"))),
        "ALTER TABLE narrow RENAME x TO y".to_owned(),
    ];
    // Time enough to parse this schema.
    assert_stops_all(hurried(&prepare, 8 * SHORT).await, &attacks).await;
}

#[tokio::test(start_paused = true)]
async fn quick_sql_stays_on_its_thread_whatever_words_it_has() {
    let mut client = TestDatabase::new().client();
    client
        .all_ok(&[
            "CREATE TABLE players(rank, name CHECK (trim(name) != ''))",
            "INSERT INTO players VALUES (1, replace('vec0 like', 'like', 'match'))",
            "SELECT rank FROM players WHERE name LIKE '%match'",
        ])
        .await;
    assert_eq!(offloaded_runs(), 0);
    client.all_ok(&["SELECT length(randomblob(100000) || '')"]).await;
    assert_ne!(offloaded_runs(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_request_leaves_the_shared_thread_after_one_very_long_tick() {
    for (millis, is_offloaded) in [(20, false), (200, true)] {
        slow_down_draws(Duration::from_millis(millis));
        TestDatabase::new().client().all_ok(&["SELECT random()", "SELECT 1"]).await;
        assert_eq!(offloaded_runs() > 0, is_offloaded);
    }
}

#[tokio::test(start_paused = true)]
async fn the_patched_loops_give_stock_sqlites_results_and_plans() {
    let mut client = TestDatabase::new().client();
    client.all_ok(SETUP).await;
    assert_eq!(loops::digest(&client.all(QUERIES).await), STOCK_DIGEST);
    let plan = client.sql("EXPLAIN QUERY PLAN SELECT word FROM words WHERE word LIKE 'ab%'").await;
    assert!(plan.contains("by_word (word>? AND word<?)"), "{plan}");
}

/// The padding moves the moment at which its time runs out through the query.
#[tokio::test(start_paused = true)]
async fn a_query_that_is_cut_short_anywhere_never_gives_a_wrong_answer() {
    let mut at_leisure = TestDatabase::new().client();
    at_leisure.all_ok(SETUP).await;
    let expected = at_leisure.all(QUERIES).await;
    let (mut stopped, mut finished) = (0, 0);
    for ticks in [2, 3, 5, 9, 17, 65] {
        let statement_time = Duration::from_micros(2 * ticks);
        let limits = Limits { statement_time, ..Limits::default() };
        let mut client = at_leisure.db.fail_over_to(limits).client();
        for padding in (0..64_000).step_by(1500) {
            let padding = format!("SELECT length(printf('%.*c', {padding}, 'a'))");
            for (query, expected) in QUERIES.iter().zip(&expected) {
                let Ok(executed) = client.attempt(&[&padding, query], client.db.new_key()).await
                else {
                    continue;
                };
                match outcome(&client.accept(executed)[1]).as_str() {
                    "SQLITE_INTERRUPT" | "SQLITE_NOMEM" => stopped += 1,
                    outcome if outcome == expected => finished += 1,
                    outcome => panic!("{query} gave {outcome:.200}"),
                }
            }
        }
    }
    assert!(stopped > 500 && finished > 500, "{stopped} were stopped and {finished} finished");
}

/// Each word is added to each of the indexes, in a loop that burns no fuel and soon allocates nothing.
fn many_prefixes() -> [String; 2] {
    let prefixes = list(20_000, ",", |_| "9".to_owned());
    [
        format!("CREATE VIRTUAL TABLE f USING fts4(body, prefix='{prefixes}')"),
        format!("INSERT INTO f VALUES ({})", repeated("a ", 20_000)),
    ]
}

#[tokio::test(start_paused = true)]
async fn a_loop_that_burns_no_fuel_leaves_the_shared_thread_even_on_a_warm_connection() {
    let [create, insert] = many_prefixes();
    let mut client = hurried(&[&create], Duration::from_millis(20)).await;
    client.all_ok(&["SELECT * FROM f"]).await;
    let before = offloaded_runs();
    let statements = [insert.as_str()];
    let mut slow = pin!(client.attempt(&statements, client.db.new_key()));
    let mut pauses = 0;
    while offloaded_runs() == before {
        assert!(poll!(&mut slow).is_pending());
        pauses += 1;
    }
    assert!(pauses > 3, "it shared its thread {pauses} times");
}

/// To the client, `attack` must look like any other statement that has run out of time.
async fn assert_abandoned(prepare: &[&str], attack: &str) {
    let prepared = TestDatabase::new();
    prepared.client().all_ok(&[&["CREATE TABLE t(x)"], prepare].concat()).await;
    let limits = Limits { statement_time: 20 * SHORT, time_to_stop: SHORT, ..Limits::default() };
    let mut client = prepared.fail_over_to(limits).client();
    let (insert, count) = ("INSERT INTO t VALUES (1)", "SELECT count(*) FROM t");
    let (stopped, lost) = ("SQLITE_INTERRUPT", "TRANSACTION_LOST");
    assert_eq!(client.all(&[insert, attack, attack, count]).await, ["", stopped, stopped, "1"]);

    let transaction = ["BEGIN", insert, attack, insert, "COMMIT", count];
    assert_eq!(client.all(&transaction).await, ["", "", stopped, lost, lost, "1"]);
    client.all_ok(&["BEGIN", insert]).await;
    assert_eq!(client.all(&[attack, insert]).await, [stopped, lost]);
    assert_eq!(client.all(&["ROLLBACK", count]).await, ["", "1"]);

    let script = json!({"type": "sequence", "sql": format!("{insert}; {attack}; {insert}")});
    let steps = [insert, attack, insert].map(|sql| json!({"stmt": {"sql": sql}}));
    let results = client.send(&[script, json!({"type": "batch", "batch": {"steps": steps}})]).await;
    assert_eq!(outcome(&results[0]), stopped);
    assert_eq!(results[1]["response"]["result"]["step_errors"][1]["code"], stopped);

    // TEMP objects go with the connection, and the client must not reach `main.t` unawares.
    client.all_ok(&["CREATE TEMP TABLE t(x)"]).await;
    assert_eq!(client.sql(attack).await, "STREAM_EXPIRED");
    assert_eq!(client.db.fail_over().client().sql(count).await, "4");
}

#[tokio::test(start_paused = true)]
async fn a_loop_that_does_not_stop_is_abandoned_and_fails_only_its_statement() {
    let [create, insert] = many_prefixes();
    assert_abandoned(&[&create], &insert).await;

    // FTS5 hashes a word from its end, as `h = (h << 3) ^ h ^ byte`, so these pairs hash alike.
    let word = |n: usize| list(12, "", |bit| ["ia", "rb"][n >> bit & 1].to_owned());
    let (colliding, first) = (list(4096, " ", word), word(0) + " ");
    let insert = format!("INSERT INTO f VALUES ('{colliding} ' || {})", repeated(&first, 20_000));
    assert_abandoned(&["CREATE VIRTUAL TABLE f USING fts5(body, detail=none)"], &insert).await;
}

/// The pager looks at each open savepoint for each page that is written.
#[tokio::test(start_paused = true)]
async fn a_write_under_many_savepoints_is_stopped() {
    let mut client = hurried(&["CREATE TABLE t(x)"], SHORT).await;
    client.all_ok(&["SAVEPOINT s"; 5000]).await;
    let insert = "INSERT INTO t VALUES (zeroblob(1000000)), (1)";
    assert_eq!(client.sql(insert).await, "SQLITE_INTERRUPT");
}

/// A B-tree looks through all its open cursors whenever it opens one, or closes one. That goes on
/// after a statement has been stopped, and on a shared thread if its client has hung up.
#[tokio::test(start_paused = true)]
async fn work_in_a_b_tree_is_stopped() {
    let indexes = Vec::from_iter((0..40).map(|n| format!("CREATE INDEX i{n} ON deep(x)")));
    let mut prepare = vec![
        "CREATE TABLE deep(x)",
        "CREATE TRIGGER deeper AFTER INSERT ON deep WHEN new.x < 200 BEGIN \
            INSERT INTO deep VALUES (new.x + 1); END",
    ];
    prepare.extend(indexes.iter().map(String::as_str));
    let mut client = hurried(&prepare, 10 * SHORT).await;
    client.all_ok(&["PRAGMA recursive_triggers = ON"]).await;
    assert_stops_all(client, &["INSERT INTO deep VALUES (0)".to_owned()]).await;
}

/// The limit moves the moment of the jump through the statement.
#[tokio::test(start_paused = true)]
async fn a_write_that_is_stopped_or_abandoned_anywhere_is_applied_whole_or_not_at_all() {
    let mut at_leisure = TestDatabase::new().client();
    let tables = [
        "CREATE VIRTUAL TABLE new USING fts5(body, prefix='1 2 3')",
        "CREATE VIRTUAL TABLE old USING fts4(body, prefix='1,2,3')",
        "CREATE VIEW both_(body) AS SELECT 1",
        "CREATE TRIGGER split INSTEAD OF INSERT ON both_ BEGIN \
            INSERT INTO old VALUES (new.body); INSERT INTO new VALUES (new.body); END",
    ];
    at_leisure.all_ok(&tables).await;
    let insert = format!("INSERT INTO both_ VALUES ('{}')", list(1000, " ", |n| format!("w{n}")));
    let (mut applied, mut stopped, mut abandoned) = (0, 0, 0);
    let mut db = at_leisure.db;
    for (ticks, has_temp) in (4..).step_by(3).flat_map(|ticks| [(ticks, false), (ticks, true)]) {
        let statement_time = Duration::from_micros(2 * ticks);
        let time_to_stop = Duration::from_micros(ticks % 2 * 1000);
        db = db.fail_over_to(Limits { statement_time, time_to_stop, ..Limits::default() });
        let mut client = db.client();
        // Only by losing a TEMP table can a client tell that its statement was abandoned.
        if has_temp
            && let Ok(made) = client.attempt(&["CREATE TEMP TABLE x(a)"], db.new_key()).await
        {
            client.accept(made);
        }
        match client.attempt(&[&insert], db.new_key()).await {
            Ok(executed) => match outcome(&client.accept(executed)[0]).as_str() {
                "SQLITE_INTERRUPT" => stopped += 1,
                "STREAM_EXPIRED" if has_temp => abandoned += 1,
                "" => applied += 1,
                other => panic!("{other} after {ticks} ticks"),
            },
            // The shortest limits leave no time to open the database.
            Err(ExecuteError::Busy) if stopped == 0 => {}
            Err(error) => panic!("{error} after {ticks} ticks"),
        }
        db = db.fail_over_to(Limits::default());
        let checks = [
            "SELECT count(*) FROM new('w999')",
            "SELECT count(*) FROM old WHERE old MATCH 'w999'",
            "PRAGMA integrity_check",
        ];
        let count = applied.to_string();
        assert_eq!(db.client().all(&checks).await, [&count, &count, "ok"]);
        if applied == 6 {
            break;
        }
    }
    assert!(stopped > 20 && abandoned > 3, "{stopped} were stopped and {abandoned} abandoned");
}

/// Each name is found by a search through all, in SQLite and among the arguments.
#[tokio::test(start_paused = true)]
async fn looking_up_thousands_of_parameters_by_name_is_stopped() {
    let mut client = hurried(&[], 4 * SHORT).await;
    let sql = format!("SELECT 1 IN ({})", list(2000, ",", |n| format!(":p{n}")));
    let value = json!({"type": "null"});
    let named = Vec::from_iter((0..2000).map(|n| json!({"name": format!("p{n}"), "value": value})));
    let requests = [
        json!({"type": "execute", "stmt": {"sql": sql, "args": vec![value; 2000]}}),
        json!({"type": "execute", "stmt": {"sql": sql, "named_args": named}}),
        json!({"type": "describe", "sql": sql}),
    ];
    let results = client.send(&requests).await;
    let codes = Vec::from_iter(results.iter().map(|result| result["error"]["code"].as_str()));
    assert_eq!(codes, [None, Some("SQLITE_INTERRUPT"), Some("SQLITE_INTERRUPT")]);
}
