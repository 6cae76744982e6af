//! How the report of a crash spreads when the usual way, from its node to every peer, has failed.

use futures::FutureExt;
use roost_format::{Activity, Crash, CrashId, CrashRecord, CrashState, PolicyRecord, Stored, keys};
use roost_node::{Account, Caller, Node, Request};
use roost_sim::world::Machine;
use serde_json::json;

use crate::stage::{ROW, Stage, config, name, pipeline, play, seconds};

const SELECT: &str = r#"{"requests": [{"type": "execute", "stmt": {"sql": "SELECT 1"}}]}"#;

fn opening_crashed(database: usize) -> CrashRecord {
    let evidence = Caller::ANY_WRITER.evidence(&Account::own(&name(database)), Activity::Opening);
    let (id, state) = (CrashId(database as u64), CrashState::Standing);
    CrashRecord { crashes: vec![Crash { id, node: "gone".into(), at_ms: 0, evidence, state }] }
}

impl Stage {
    async fn report(&self, via: Machine, report: CrashRecord) {
        let resend = async |node: Node| node.resend_crash(report).map(Ok).await;
        assert!(self.call(via, resend).await.is_ok());
    }

    async fn is_held(&self, via: Machine, database: usize) -> bool {
        let answer = self.request(via, pipeline(database, SELECT)).await;
        format!("{answer:?}").contains("QUARANTINED")
    }
}

#[test]
fn a_report_that_only_the_bucket_has_is_read_before_the_successor_runs_anything() {
    play(3, config(), async |stage| {
        assert!(!stage.is_held(Machine(0), 0).await);
        let owner = stage.owner(0);
        stage.report(owner, opening_crashed(1)).await;
        let stored = PolicyRecord { crashes: opening_crashed(0).crashes, ..Default::default() };
        stage.bucket.tamper(keys::POLICY, |_| Some(stored.encode().into()));
        stage.crash(owner);
        assert!(stage.is_held(stage.all_but(owner)[0], 0).await);
    });
}

#[test]
fn the_loss_of_the_buckets_object_lifts_nothing_and_is_made_good() {
    play(2, config(), async |stage| {
        stage.report(Machine(0), opening_crashed(0)).await;
        let stored = stage.bucket.bytes(keys::POLICY);
        for replacement in [None, Some(b"damaged".to_vec())] {
            stage.bucket.tamper(keys::POLICY, |_| replacement);
            stage.sim.sleep(seconds(10)).await;
            assert!(stage.is_held(Machine(1), 0).await);
            assert_eq!(stage.bucket.bytes(keys::POLICY), stored);
        }
    });
}

#[test]
fn the_refusal_of_a_keyed_request_costs_a_commit_only_if_it_could_have_written() {
    play(1, config(), async |stage| {
        stage.write(0, ROW).await;
        stage.report(Machine(0), opening_crashed(0)).await;
        let txid = async || {
            let describe = async |node: Node| node.describe(&Account::own(&name(0))).await;
            stage.call(Machine(0), describe).await.unwrap().unwrap().txid
        };
        let (writer, reader) =
            (Caller::ANY_WRITER, Caller { read_only: true, ..Caller::ANY_WRITER });
        for (kind, sql, caller, could_write) in [
            ("execute", "WITH c AS (SELECT 1) DELETE FROM t", writer, true),
            ("sequence", "SELECT 1; DELETE FROM t", writer, true),
            // It rewrites the index of an FTS4 table.
            ("execute", "SELECT optimize(f) FROM f", writer, true),
            ("execute", "SELECT 1", reader, false),
            ("execute", "DELETE FROM t", reader, false),
        ] {
            let body = json!({"requests": [{"type": kind, "sql": sql, "stmt": {"sql": sql}}]});
            let request = Request {
                idempotency_key: Some(sql.into()),
                caller,
                ..pipeline(0, body.to_string())
            };
            let before = txid().await;
            let answer = stage.request(Machine(0), request).await;
            assert!(format!("{answer:?}").contains("QUARANTINED"), "{answer:?}");
            assert_eq!(txid().await > before, could_write, "{sql}");
        }
    });
}

#[test]
fn the_repeat_of_a_lift_whose_node_died_before_it_answered_forgives_no_later_crash() {
    play(2, config(), async |stage| {
        let (doomed, other) = (Machine(0), Machine(1));
        let lift = async |node: Node| {
            node.lift_quarantine(None, Caller::ANY_WRITER, None, Some("k")).await
        };
        stage.report(other, opening_crashed(0)).await;
        let kill = async {
            stage.until_the_policy_changes().await;
            stage.crash(doomed);
        };
        assert!(futures::future::join(stage.call(doomed, lift), kill).await.0.is_err());
        stage.report(other, opening_crashed(1)).await;
        assert_eq!(stage.call(other, lift).await.ok(), Some(vec![CrashId(0).to_string()]));
        assert!(stage.is_held(other, 1).await);
    });
}
