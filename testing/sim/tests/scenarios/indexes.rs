//! Indexes that hold the results of an earlier release's SQL functions.

use std::time::Duration;

use roost_format::{FUNCTIONS_VERSION, Format, Point, TxId};
use roost_layout::seed;
use roost_node::{Account, Caller, Config, Node};
use serde_json::{Value, json};

use crate::stage::{Stage, config, name, pipeline, play, seconds};

const STALE: usize = 1;
const BY_INDEX: &str = r"SELECT count(*) FROM t INDEXED BY i WHERE (x REGEXP '\B') = 1";

/// Leaves a sleeper of format 4 whose index has `was` where its schema says `REGEXP`, and upgrades the fleet.
async fn upgrade_with_an_index_of(stage: &Stage, kind: &str, was: &str) {
    leave_an_index_of(stage, kind, was, 0).await;
    stage.upgrade().await;
}

/// Only one of its rows has a place where `\B` matches.
async fn leave_an_index_of(stage: &Stage, kind: &str, was: &str, hundreds_of_rows: usize) {
    stage.begin_in_format_4(1).await;
    let index = format!(r"CREATE {kind} i ON t (x {was} '\B')");
    stage
        .run(0, &["CREATE TABLE t (x)", &index, "INSERT INTO t VALUES ('a'), ('b'), ('ab')"])
        .await;
    for _ in 0..hundreds_of_rows {
        stage.run(0, &[&format!("INSERT INTO t VALUES {}", ["('c')"; 100].join(","))]).await;
    }
    let mut file = stage.export(0).await.unwrap().to_vec();
    let at = file.windows(was.len()).position(|it| it == was.as_bytes()).unwrap();
    file[at..at + was.len()].copy_from_slice(b"REGEXP");
    stage
        .bucket
        .preload(seed::objects(Format::V4, &name(STALE), &file, || stage.sim.dice().bits()));
}

async fn ask(stage: &Stage, database: usize, sql: &str) -> Result<Value, String> {
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]});
    let reply = stage.request(stage.running()[0], pipeline(database, body.to_string())).await;
    let reply: Value = serde_json::from_slice(&reply.map_err(|it| format!("{it:?}"))?).unwrap();
    assert_eq!(reply["results"][0]["type"], "ok", "{reply}");
    Ok(reply["results"][0]["response"]["result"]["rows"][0][0]["value"].clone())
}

fn of_format_5() -> Config {
    Config { format: Format::V5, ..config() }
}

#[test]
fn a_stale_index_is_rebuilt_before_the_first_read_and_again_after_a_restore_or_a_fork() {
    play(0, of_format_5(), async |stage| {
        upgrade_with_an_index_of(&stage, "INDEX", "<>    ").await;
        stage.fork(STALE, 2).await;
        for database in [STALE, 2] {
            assert_eq!(ask(&stage, database, BY_INDEX).await, Ok("1".into()));
        }
        stage.until_asleep(STALE).await;
        let record = stage.audit.record(&name(STALE)).unwrap();
        assert_eq!(record.additions().unwrap().functions_version, FUNCTIONS_VERSION);

        let restore = async |node: Node| {
            let account = Account::own(&name(STALE));
            node.restore(&account, Point::TxId(TxId(1)), Caller::ANY_WRITER, None).await
        };
        stage.call(stage.running()[0], restore).await.unwrap();
        assert_eq!(ask(&stage, STALE, BY_INDEX).await, Ok("1".into()));
        assert_eq!(ask(&stage, STALE, "PRAGMA integrity_check").await, Ok("ok".into()));
    });
}

#[test]
fn a_sound_index_takes_no_commit_and_a_sleeper_without_one_is_still_read_with_no_claim() {
    play(0, of_format_5(), async |stage| {
        upgrade_with_an_index_of(&stage, "INDEX", "REGEXP").await;
        assert_eq!(ask(&stage, STALE, BY_INDEX).await, Ok("1".into()));
        stage.until_asleep(STALE).await;
        assert_eq!(stage.audit.record(&name(STALE)).unwrap().txid, TxId(1));

        stage.run(2, &["CREATE TABLE u AS SELECT 7"]).await;
        stage.fork(2, 3).await;
        stage.sim.sleep(seconds(1)).await;
        let asleep = stage.audit.record(&name(3)).unwrap().epoch;
        assert_eq!(ask(&stage, 3, "SELECT * FROM u").await, Ok("7".into()));
        assert_eq!(stage.audit.record(&name(3)).unwrap().epoch, asleep);
    });
}

#[test]
fn a_stale_index_that_cannot_be_rebuilt_answers_nothing_until_it_is_dropped() {
    play(0, of_format_5(), async |stage| {
        stage.sim.expect_damage();
        upgrade_with_an_index_of(&stage, "UNIQUE INDEX", "||    ").await;
        let refusal = ask(&stage, STALE, BY_INDEX).await.unwrap_err();
        assert!(refusal.contains("Drop that index") && refusal.contains("UNIQUE"), "{refusal}");
        ask(&stage, STALE, &format!("{BY_INDEX} AND x <> 'drop'")).await.unwrap_err();
        ask(&stage, STALE, "DROP INDEX i").await.unwrap();
        assert_eq!(ask(&stage, STALE, "SELECT count(*) FROM t").await, Ok("3".into()));
    });
}

#[test]
fn a_stale_index_is_rebuilt_in_format_4_too() {
    play(0, of_format_5(), async |stage| {
        leave_an_index_of(&stage, "INDEX", "<>    ", 0).await;
        assert_eq!(ask(&stage, STALE, BY_INDEX).await, Ok("1".into()));
    });
}

#[test]
fn a_stale_index_is_rebuilt_although_no_client_could_check_its_table_in_time() {
    let mut hurried = of_format_5();
    hurried.limits.statement_time = Duration::from_micros(400);
    play(0, hurried, async |stage| {
        leave_an_index_of(&stage, "INDEX", "<>    ", 100).await;
        stage.upgrade().await;
        assert_eq!(ask(&stage, STALE, BY_INDEX).await, Ok("1".into()));
        let check = json!({"requests": [{"type": "execute", "stmt": {"sql": "REINDEX t"}}]});
        let reply = stage.request(stage.running()[0], pipeline(STALE, check.to_string())).await;
        assert!(String::from_utf8_lossy(&reply.unwrap()).contains("was stopped"));
    });
}
