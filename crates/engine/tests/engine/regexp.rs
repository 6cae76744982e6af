//! `REGEXP`: its answers, and that no pattern escapes a statement's limits.

use std::time::Duration;

use roost_engine::{ExecuteError, Limits};

use crate::harness::TestDatabase;
use crate::import::through_a_file;

#[tokio::test(start_paused = true)]
async fn patterns_match_as_in_libsql() {
    let mut client = TestDatabase::new().client();
    for (text, pattern, expected) in [
        ("abc", "b", "1"),
        ("abc", "c", "1"),
        ("abc", "^b", "0"),
        ("abc", "^a.c$", "1"),
        ("abc", "B", "0"),
        ("ÉCOLE", "(?i)^é[a-z]+$", "1"),
        ("", "", "1"),
        ("", "a", "0"),
        ("é", "^.$", "1"),
        ("a1 b", r"^\w\d\s\S$", "1"),
        ("é", r"\w", "0"),
        ("é", r"^[\W\d]$", "1"),
        ("é", r"\p{L}", "1"),
        ("\u{17f}", r"(?i)\w", "0"),
        ("\u{212a}", r"(?i)^\W$", "1"),
        ("\u{17f}", r"(?i)[\w.-]", "0"),
        ("\u{17f}", r"(?i:[^\w])", "1"),
        ("É", r"(?i)[\wà-ü]", "1"),
        ("É", r"((?i)x)?[\wé]", "0"),
        ("É", r"(?i)(?-i:[\wé])", "0"),
        ("A", r"(?i)[\w--a]", "0"),
        ("A", r"(?i)[\W[:lower:]]", "1"),
        ("aéb", r"\B", "0"),
        ("aéb", r"\B|b", "1"),
        ("a€€b", r"\B", "1"),
        ("un café noir", r"\bnoir\b", "1"),
        ("peignoir", r"\bnoir", "0"),
        ("a-b@example.com", r"^[\w.-]{1,64}@[\w-]{1,63}(\.[a-z]{2,63})+$", "1"),
    ] {
        let sql = format!("SELECT '{text}' REGEXP '{pattern}'");
        assert_eq!(client.sql(&sql).await, expected, "{sql}");
    }
    let others = "SELECT 12 REGEXP 2, x'ff6180' REGEXP 'a', 'a' NOT REGEXP 'b', \
        (NULL REGEXP 'a') IS NULL, ('a' REGEXP NULL) IS NULL, char(97, 0, 98) REGEXP 'b$'";
    assert_eq!(client.sql(others).await, "1,1,1,1,1,1");
    let each_its_own = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 40) \
        SELECT sum(a.i REGEXP '^' || b.i || '$') FROM n a, n b";
    assert_eq!(client.sql(each_its_own).await, "40");
}

#[tokio::test(start_paused = true)]
async fn a_bad_or_huge_pattern_is_refused_with_its_reason() {
    let mut client = TestDatabase::new().client();
    for (pattern, reason) in [
        ("(".to_owned(), "unclosed group"),
        (r"(a)\1".to_owned(), "backreferences are not supported"),
        (r"\p{Nothing}".to_owned(), "property not found"),
        ("((a{1000}){1000}){1000}".to_owned(), "too complex"),
        ("(((){99999}){99999}){99999}a{999999}".to_owned(), "too complex"),
        ("a".repeat(4097), "4096 bytes"),
        ("(".repeat(2000) + &")".repeat(2000), "nested"),
        (format!("(?i){}", r"\p{Any}".repeat(65)), "64 classes"),
    ] {
        let message = client.error_of(&format!("SELECT 'a' REGEXP '{pattern}'")).await;
        assert!(message.contains("regexp: ") && message.contains(reason), "{message}");
    }
}

/// Nearly each byte takes the DFA to a state that it has not seen.
const SLOW: &str = "SELECT hex(randomblob(30000)) REGEXP '[0-7].{300}x'";

#[tokio::test(start_paused = true)]
async fn one_slow_match_is_stopped() {
    let limits = Limits { statement_time: Duration::from_millis(1), ..Limits::default() };
    let mut client = TestDatabase::with_limits(limits).client();
    assert_eq!(client.sql(SLOW).await, "SQLITE_INTERRUPT");
    assert_eq!(client.sql("SELECT hex(randomblob(30000)) REGEXP '(.*)*x'").await, "0");
}

/// See journal/bugs/uncounted_sql_holds_a_thread.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it ran to its end")]
async fn so_is_the_compiling_of_one_large_pattern() {
    let limits = Limits { statement_time: Duration::from_micros(100), ..Limits::default() };
    let mut client = TestDatabase::with_limits(limits).client();
    // The compiler finds this too complex only after a megabyte of work.
    let answer = client.sql("SELECT 'a' REGEXP '(a{1000}){1000}'").await;
    assert_eq!(answer, "SQLITE_INTERRUPT", "it ran to its end");
}

#[tokio::test(start_paused = true)]
async fn a_request_pays_for_its_patterns() {
    let db = TestDatabase::new();
    db.limit_memory(8 << 20);
    let patterns = |count| {
        let each = (0..count).map(|i| format!("'a' REGEXP '{i}a{{20000}}'"));
        format!("SELECT {}", Vec::from_iter(each).join(", "))
    };
    assert_eq!(db.client().sql(&patterns(1)).await, "0");
    let refused = db.client().attempt(&[&patterns(16)], 1).await.map(|it| it.reply);
    assert!(matches!(refused, Err(ExecuteError::OverShare(_))), "{refused:?}");
}

#[tokio::test]
async fn a_schema_that_uses_it_survives_an_export_and_an_import() {
    let db = TestDatabase::new();
    let schema = [
        "CREATE TABLE t (x CHECK (x REGEXP '^[a-z]+$'))",
        "CREATE INDEX i ON t (x) WHERE x REGEXP '^a'",
        "INSERT INTO t VALUES ('ab'), ('b')",
    ];
    db.client().all_ok(&schema).await;
    let mut client = through_a_file(&db).await.client();
    assert_eq!(client.sql("SELECT x FROM t INDEXED BY i WHERE x REGEXP '^a'").await, "ab");
    assert_eq!(client.sql("INSERT INTO t VALUES ('A')").await, "SQLITE_CONSTRAINT");
}
