//! A value arrives as it is, or its statement fails and changes nothing.

use roost_engine::Caller;
use roost_hrana::{Endpoint, UNSENDABLE, with_finite_floats};
use serde_json::json;

use crate::harness::{TestDatabase, describe, execute, holder, name, offload};
use crate::import::file;

const LATIN_1: &str = "CAST(x'636166e9' AS TEXT)";

/// The reply as text, or why the body was refused.
async fn post(db: &TestDatabase, endpoint: Endpoint, body: impl Into<bytes::Bytes>) -> String {
    match db.engine.parse(&holder(&name()), Caller::ANY_WRITER, endpoint, &body.into()) {
        Ok(request) => {
            let executed = db.opened.execute(&request, db.new_key(), &offload).await.unwrap();
            String::from_utf8(db.publish(executed).into()).unwrap()
        }
        Err(refusal) => format!("{refusal:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn text_that_is_not_utf_8_fails_its_statement_by_name() {
    let mut client = TestDatabase::new().client();
    let error = &client.send(&[execute(&format!("SELECT 1, {LATIN_1} AS town"))]).await[0]["error"];
    assert_eq!(error["code"], UNSENDABLE);
    let expected =
        "column 2 (town) of the result has text that is not valid UTF-8 (byte 0xE9 at offset 3)";
    assert!(error["message"].as_str().unwrap().starts_with(expected), "{error}");
    assert_eq!(
        client.sql(&format!("SELECT hex({LATIN_1}), char(65533)")).await,
        "636166E9,\u{fffd}"
    );
    for text in ["char(55357)", "'\"\\ud83d\"' ->> '$'", "printf('%.20000c', 'a') || x'ff'"] {
        assert_eq!(client.sql(&format!("SELECT {text}")).await, UNSENDABLE, "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_result_cannot_be_sent_is_undone_and_its_transaction_goes_on() {
    for write in [
        "INSERT INTO t VALUES (3)",
        "INSERT OR FAIL INTO t VALUES (4), (3)",
        "INSERT OR ROLLBACK INTO t VALUES (3)",
        "INSERT INTO plain VALUES (3)",
        "UPDATE t SET x = x + 2",
        "DELETE FROM t",
        "INSERT INTO f VALUES (3)",
    ] {
        let db = TestDatabase::with_table().await;
        let mut client = db.client();
        client.all_ok(&["CREATE TABLE plain (x)", "CREATE VIRTUAL TABLE f USING fts5(x)"]).await;
        let write = format!("{write} RETURNING iif(x = 4, x, {LATIN_1})");
        assert_eq!(client.sql(&write).await, UNSENDABLE);
        client.all_ok(&["BEGIN", "INSERT INTO t VALUES (2)", "INSERT INTO f VALUES ('a')"]).await;
        assert_eq!(client.sql(&write).await, UNSENDABLE);
        client.all_ok(&["COMMIT"]).await;
        let all = "SELECT group_concat(x) FROM (SELECT x FROM t UNION ALL SELECT x FROM plain \
            UNION ALL SELECT x FROM f('a OR 3'))";
        assert_eq!(db.fail_over().client().sql(all).await, "1,2,a", "{write}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_infinity_fails_its_statement_only_for_a_client_that_cannot_read_it() {
    let db = TestDatabase::with_table().await;
    let sql = "INSERT INTO t VALUES (-9e999) RETURNING x";
    let pipeline = json!({"requests": [execute(sql)]}).to_string();
    let cursor = json!({"batch": {"steps": [{"stmt": {"sql": sql}}]}}).to_string();
    for reply in [
        post(&db, Endpoint::Cursor, cursor).await,
        post(&db, Endpoint::PipelineV3, with_finite_floats(pipeline.clone().into())).await,
    ] {
        assert!(
            reply.contains("(x) of the result has an infinity") && !reply.contains("e999"),
            "{reply}"
        );
    }
    assert_eq!(db.client().sql("SELECT count(*) FROM t").await, "1");
    assert!(post(&db, Endpoint::PipelineV3, pipeline).await.contains(r#""value":-1e999}"#));
}

#[tokio::test(start_paused = true)]
async fn an_argument_arrives_as_it_is_or_fails_only_its_statement() {
    let db = TestDatabase::new();
    let select = |sql: &str, argument: &str| {
        let stmt = format!(r#"{{"sql":"{sql}","args":[{argument}]}}"#);
        let body = format!(
            r#"{{"requests":[{{"type":"execute","stmt":{stmt}}},{}]}}"#,
            execute("SELECT 'next'")
        );
        post(&db, Endpoint::PipelineV2, body)
    };
    for (argument, expected) in [
        (
            r#"{"type":"text","value":"a\ud83d"}"#,
            "parameter 1 is text with a lone surrogate, U+D83D",
        ),
        (r#"{"value":"\udc26\ud83d","type":"text"}"#, "lone surrogate, U+DC26"),
        (r#"{"type":"text","value":"\ud83d\n"}"#, "lone surrogate, U+D83D"),
        (r#"{"type":"text","value":"\ud83d\udc26"}"#, r#""value":"🐦""#),
        (r#"{"type":"float","value":null}"#, "an infinity or a NaN"),
        (r#"{"type":"float","value": -1e999 }"#, r#""value":-1e999"#),
        (r#"{"type":"float","value":-0.0}"#, r#""value":-0.0"#),
        (r#"{"type":"float","value":5e-324}"#, r#""value":5e-324"#),
    ] {
        let reply = select("SELECT ?", argument).await;
        assert!(reply.contains(expected) && reply.contains("next"), "{argument}: {reply}");
    }
    assert!(select(r"SELECT '\ud83d'", "").await.contains("a string has a lone surrogate"));
}

#[tokio::test(start_paused = true)]
async fn an_imported_files_names_and_texts_are_not_altered() {
    let mut latin_1 = file("CREATE TABLE t (cafX); INSERT INTO t VALUES (1)");
    let at = latin_1.windows(4).position(|it| it == b"cafX").unwrap();
    latin_1[at + 3] = 0xe9;
    let mut client = TestDatabase::new().neighbour_from("latin", &latin_1).client();
    let requests = [
        describe("SELECT * FROM t"),
        execute("SELECT * FROM t"),
        execute("DELETE FROM t RETURNING *"),
    ];
    for result in client.send(&requests).await {
        assert!(result["error"]["message"].as_str().unwrap().starts_with("the name of column 1"));
    }
    assert_eq!(client.sql("WITH v(a) AS (SELECT * FROM t) SELECT +a FROM v").await, "1");

    for (encoding, broken) in [("UTF-16le", "3dd86100"), ("UTF-16be", "d83d0061")] {
        let utf_16 = file(&format!(
            "PRAGMA encoding = '{encoding}'; CREATE TABLE t (x); \
            INSERT INTO t VALUES (x'{broken}'), ('é🐦'), (''); UPDATE t SET x = CAST(x AS TEXT)"
        ));
        let mut client = TestDatabase::new().neighbour_from("wide", &utf_16).client();
        assert_eq!(client.sql("SELECT x FROM t").await, UNSENDABLE);
        assert_eq!(client.sql("SELECT x, x FROM t WHERE rowid = 2").await, "é🐦,é🐦");
        assert_eq!(client.sql("SELECT x, 1 FROM t WHERE rowid = 3").await, ",1");
    }
}

#[tokio::test]
async fn text_that_utf_16_would_alter_is_refused_there_and_nowhere_else() {
    for (encoding, literal, argument, stored) in [
        ("UTF-8", "", "", "\u{fffe}a\u{ffff}\u{feff}\u{fffd}"),
        ("UTF-16le", UNSENDABLE, "ARGS_INVALID", "\u{feff}\u{fffd}"),
    ] {
        let file = file(&format!("PRAGMA encoding = '{encoding}'; CREATE TABLE t (x)"));
        let mut client = TestDatabase::new().neighbour_from("wide", &file).client();
        let insert = |text: &str| {
            let args = [json!({"type": "text", "value": text})];
            json!({"type": "execute", "stmt": {"sql": "INSERT INTO t VALUES (?)", "args": args}})
        };
        let requests = [
            execute("BEGIN"),
            execute("INSERT INTO t VALUES ('\u{fffe}')"),
            insert("a\u{ffff}"),
            insert("\u{feff}\u{fffd}"),
            execute("COMMIT"),
        ];
        let results = client.send(&requests).await;
        let codes =
            Vec::from_iter(results.iter().map(|it| it["error"]["code"].as_str().unwrap_or("")));
        assert_eq!(codes, ["", literal, argument, "", ""]);
        assert_eq!(client.sql("SELECT group_concat(x, '') FROM t").await, stored);
    }
}
