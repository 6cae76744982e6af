//! What clients send: Hrana bodies, and the batons in them.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use roost_format::{FleetRecord, Stored, keys};
use roost_fuzz::bytes::mutate;
use roost_fuzz::rig::{Objects, Rig, request, rows};
use roost_fuzz::{Dice, fuzz, tree, within_memory};
use roost_hrana::{Endpoint, Pipeline};
use roost_node::{Account, Caller, Failure, Node, Request};
use serde::de::IgnoredAny;
use serde_json::{Value, json};

pub const NAME: &str = "a";
const REQUESTS_PER_NODE: u64 = 50;
const MAC_BYTES: usize = 16;

/// A body with every kind of request, condition and value.
pub fn body(endpoint: Endpoint) -> Value {
    let insert = json!({
        "sql": "INSERT INTO t VALUES (?1), (?2), (?3), (?4), (:text) RETURNING *",
        "args": [
            {"type": "integer", "value": "-7"}, {"type": "float", "value": 0.5},
            {"type": "blob", "base64": "AAEC"}, {"type": "null"},
        ],
        "named_args": [{"name": "text", "value": {"type": "text", "value": "ü\n"}}],
        "want_rows": true,
    });
    let either = json!([{"type": "error", "step": 0}, {"type": "is_autocommit"}]);
    let both = json!([{"type": "ok", "step": 0}, {"type": "not", "cond": {"type": "or", "conds": either}}]);
    let batch = json!({"steps": [
        {"stmt": {"sql": "BEGIN"}},
        {"stmt": insert, "condition": {"type": "and", "conds": both}},
        {"stmt": {"sql": "COMMIT"}},
    ]});
    match endpoint {
        Endpoint::Cursor => json!({"baton": null, "batch": batch}),
        Endpoint::PipelineV2 | Endpoint::PipelineV3 => json!({"baton": null, "requests": [
            {"type": "store_sql", "sql_id": 1, "sql": "SELECT count(*) FROM t"},
            {"type": "execute", "stmt": insert},
            {"type": "batch", "batch": batch},
            {"type": "describe", "sql_id": 1},
            {"type": "sequence", "sql": "DELETE FROM t; SELECT 1"},
            {"type": "execute", "stmt": {"sql_id": 1}},
            {"type": "close_sql", "sql_id": 1},
            {"type": "get_autocommit"},
            {"type": "close"},
        ]}),
    }
}

fn bad_body(dice: &mut Dice) -> (Endpoint, Vec<u8>) {
    let endpoint =
        *[Endpoint::PipelineV2, Endpoint::PipelineV3, Endpoint::Cursor].choose(dice).unwrap();
    let mut body = body(endpoint);
    if dice.random_bool(0.3) {
        return (endpoint, mutate(dice, body.to_string().as_bytes()));
    }
    (0..dice.random_range(1..3)).for_each(|_| tree::mutate(dice, &mut body));
    (endpoint, body.to_string().into())
}

#[test]
fn bodies_are_parsed_in_memory_that_is_in_proportion() {
    fuzz(1, |dice| {
        let (endpoint, body) = bad_body(dice);
        within_memory(4096 + 16 * body.len(), || drop(Pipeline::parse(endpoint, &body)));
    });
}

#[test]
fn nesting_without_end_is_refused() {
    let deep = r#"{"type":"not","cond":"#.repeat(100_000);
    let body = format!(r#"{{"batch":{{"steps":[{{"condition":{deep}"#);
    assert!(Pipeline::parse(Endpoint::Cursor, body.as_bytes()).is_err());
}

pub async fn start(rig: &Rig) -> Node {
    let node = rig.start("n0").await.unwrap();
    rows(&node, NAME, "CREATE TABLE t (value)").await.unwrap();
    node
}

#[test]
fn a_body_is_answered_in_json_or_is_refused_and_changes_nothing() {
    fuzz(REQUESTS_PER_NODE * 2, |dice| {
        let bodies: Vec<_> = (0..REQUESTS_PER_NODE).map(|_| bad_body(dice)).collect();
        Rig::run(dice.random(), Objects::new(), async |rig| {
            let node = start(&rig).await;
            let txid = async || {
                node.describe(&Account::own(&NAME.parse().unwrap())).await.unwrap().unwrap().txid
            };
            for (endpoint, body) in bodies {
                let (before, parses) = (txid().await, Pipeline::parse(endpoint, &body).is_ok());
                match node.request(Request { endpoint, ..request(NAME, body) }).await {
                    Ok(reply) => {
                        let mut values =
                            serde_json::Deserializer::from_slice(&reply).into_iter::<IgnoredAny>();
                        assert!(parses && values.all(|value| value.is_ok()), "{reply:?}");
                    }
                    Err(Failure::BadRequest { .. }) => assert_eq!(txid().await, before),
                    Err(other) => panic!("{other}"),
                }
            }
        });
    });
}

async fn on_stream(node: &Node, baton: Option<&str>, sql: &str) -> Result<Value, Failure> {
    let body = json!({"baton": baton, "requests": [
        {"type": "store_sql", "sql_id": baton.is_some() as u8, "sql": "SELECT 1"},
        {"type": "execute", "stmt": {"sql": sql}},
        {"type": "execute", "stmt": {"sql_id": 0}},
    ]});
    let reply = node.request(request(NAME, body.to_string())).await?;
    Ok(serde_json::from_slice(&reply).unwrap())
}

#[test]
fn a_damaged_baton_is_refused_and_one_forged_with_the_key_harms_no_node() {
    const STARTS: [&str; 4] = [
        "PRAGMA foreign_keys = OFF",
        "BEGIN",
        "CREATE TEMP TABLE mine (a)",
        "INSERT INTO t VALUES (1)",
    ];
    fuzz(REQUESTS_PER_NODE * 2, |dice| {
        let mut own = Dice::from_rng(dice);
        Rig::run(dice.random(), Objects::new(), async move |rig| {
            let (node, dice) = (start(&rig).await, &mut own);
            let fleet = FleetRecord::decode(&rig.bucket.objects()[keys::FLEET]).unwrap();
            let key = blake3::derive_key("roost baton", &fleet.secret);
            let sign = |signed: &[u8]| {
                let caller = Caller::ANY_WRITER.to_bytes();
                let mac =
                    blake3::keyed_hash(&key, &[NAME.as_bytes(), b"/", &caller, signed].concat());
                URL_SAFE_NO_PAD.encode([signed, &mac.as_bytes()[..MAC_BYTES]].concat())
            };
            for _ in 0..REQUESTS_PER_NODE {
                let reply = on_stream(&node, None, STARTS.choose(dice).unwrap()).await.unwrap();
                let baton = reply["baton"].as_str().unwrap();
                let bytes = URL_SAFE_NO_PAD.decode(baton).unwrap();
                let signed = &bytes[..bytes.len() - MAC_BYTES];
                assert_eq!(sign(signed), baton, "a forgery would not get past the signature");

                let as_text = String::from_utf8_lossy(&mutate(dice, baton.as_bytes())).into_owned();
                for damaged in [as_text, URL_SAFE_NO_PAD.encode(mutate(dice, &bytes))] {
                    let refusal = on_stream(&node, Some(&damaged), "SELECT 1").await.unwrap_err();
                    assert!(
                        matches!(refusal, Failure::BadRequest { code, .. } if code == "BATON_INVALID")
                    );
                }
                let forged = sign(&mutate(dice, signed));
                on_stream(&node, Some(&forged), "INSERT INTO t VALUES (total_changes())")
                    .await
                    .ok();
                // Long enough for whatever transaction that left open to give way.
                rig.sleep_s(1).await;
            }
        });
    });
}
