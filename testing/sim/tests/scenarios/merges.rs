//! A checkpoint's merge is paid for in full, and keeps no request waiting.

use std::collections::BTreeMap;
use std::ops::Range;

use roost_memory::Use;
use roost_node::{Config, Request};
use roost_sim::check::Moment;
use serde_json::{Value, json};

use crate::stage::{ROUND_TRIP, Stage, config, name, pipeline, play, seconds};

fn drowsy() -> Config {
    Config { sleep_after: seconds(5), disk_bytes: 0, ..config() }
}

async fn write_and_sleep(stage: &Stage, statements: &[&str]) {
    stage.run(0, statements).await;
    stage.until_asleep(0).await;
}

#[test]
fn a_large_merge_is_done_before_the_database_is_closed_for_its_sleep() {
    play(1, drowsy(), async |stage| {
        write_and_sleep(&stage, &["CREATE TABLE t AS SELECT randomblob(10000000)"]).await;
        stage.run(0, &["INSERT INTO t VALUES (randomblob(6000000))"]).await;
        stage.audit.next(Moment::LayersMerged).await;
        assert!(stage.audit.owner(&name(0)).is_some());
        stage.until_asleep(0).await;
        assert_eq!(stage.audit.record(&name(0)).unwrap().layers.len(), 1);
    });
}

#[test]
fn a_small_write_that_sets_off_the_collection_of_garbage_is_charged_for_all_that_is_merged() {
    play(1, drowsy(), async |stage| {
        let kept = "CREATE TABLE kept AS SELECT randomblob(2000000)";
        write_and_sleep(&stage, &[kept, "CREATE TABLE t AS SELECT randomblob(3000000) AS x"]).await;
        // Zeros take no room, so what hides the old pages is a small layer.
        stage.run(0, &["UPDATE t SET x = zeroblob(3000000)"]).await;
        stage.until_asleep(0).await;
        assert_eq!(stage.times(Moment::LayersMerged), 0);

        stage.run(0, &["INSERT INTO kept VALUES (randomblob(300000))"]).await;
        let (node, mut most_bytes) = (stage.node(stage.owner(0)).unwrap(), 0);
        while stage.audit.owner(&name(0)).is_some() {
            most_bytes = node.memory().held_bytes(Use::Checkpoints).max(most_bytes);
            stage.sim.sleep(ROUND_TRIP / 2).await;
        }
        assert_eq!(stage.audit.record(&name(0)).unwrap().layers.len(), 1);
        assert!(most_bytes > 2 * 2_300_000, "{most_bytes}");
    });
}

/// Sends one statement, with itself for a key.
async fn keyed(stage: &Stage, sql: &str) -> Value {
    let requests = json!([{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]);
    let body = json!({"requests": requests}).to_string();
    let request = Request { idempotency_key: Some(sql.into()), ..pipeline(0, body) };
    let reply = stage.request(stage.running()[0], request).await.unwrap();
    let reply: Value = serde_json::from_slice(&reply).unwrap();
    assert_eq!(reply["results"][0]["type"], "ok", "{reply}");
    reply["results"][0]["response"]["result"]["rows"].clone()
}

/// The node has no memory to merge the full layer, so the budget shrinks until it passes that by.
#[test]
fn garbage_is_collected_from_beneath_a_full_layer_and_no_row_or_reply_is_lost() {
    // Beside the caches that leaves 25 MiB, of which one database can have about 3.
    play(1, Config { memory_bytes: 460 << 20, ..drowsy() }, async |stage| {
        // Both ends of a row's blob, which would differ if it were written again.
        let ends = "hex(substr(x, 1, 8) || substr(x, -8))";
        let (mut rows, mut replies) = (BTreeMap::new(), Vec::new());
        let mut write = async |ids: Range<i32>| {
            let values =
                Vec::from_iter(ids.clone().map(|id| format!("({id}, randomblob(100000))")));
            let sql = format!(
                "INSERT INTO t VALUES {} ON CONFLICT DO UPDATE SET x = excluded.x RETURNING {ends}",
                values.join(", ")
            );
            let reply = keyed(&stage, &sql).await;
            rows.extend(ids.zip(reply.as_array().unwrap().clone()));
            replies.push((sql, reply));
            stage.until_asleep(0).await;
            let layers = stage.audit.record(&name(0)).unwrap().layers;
            Vec::from_iter(layers.iter().map(|layer| layer.id))
        };
        stage.run(0, &["CREATE TABLE t(id INTEGER PRIMARY KEY, x)"]).await;
        let garbage = write(0..7).await;
        // A layer stays in its place while it has replies that may be asked for. Those age only
        // while the database is awake.
        for _ in 0..250 {
            stage.run(0, &["SELECT 1"]).await;
            stage.sim.sleep(seconds(3)).await;
        }
        let before = write(7..17).await;
        assert_eq!((before.len(), &before[1..]), (2, &garbage[..]));
        let after = write(1..7).await;
        assert_eq!(after[1..], before[..1], "{before:?}");

        for (sql, reply) in &replies[1..] {
            assert_eq!(keyed(&stage, sql).await, *reply, "{sql}");
        }
        let found = keyed(&stage, &format!("SELECT {ends} FROM t ORDER BY id")).await;
        assert_eq!(found, Value::from_iter(rows.into_values()));
        assert_eq!(keyed(&stage, "PRAGMA integrity_check").await[0][0]["value"], "ok");
    });
}
