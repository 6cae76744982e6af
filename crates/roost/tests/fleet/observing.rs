//! What an operator is told: metrics, the state of the fleet, and why a node was taken over.

use std::collections::BTreeSet;

use futures::future::join_all;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Fleet, Issuer, until};

/// The sum over all nodes of the series that start so.
async fn total(fleet: &Fleet, nodes: impl IntoIterator<Item = usize>, series: &str) -> f64 {
    let mut sum = 0.0;
    for node in nodes {
        let text = fleet.get(node, "/metrics").await.text;
        let lines = text.lines().filter(|line| line.starts_with(series));
        sum +=
            lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum::<f64>();
    }
    sum
}

async fn survey(fleet: &Fleet, node: usize) -> Value {
    fleet.get(node, "/fleet?load&history=600").await.json()
}

/// The newest first.
async fn takeovers(fleet: &Fleet, node: usize) -> Vec<Value> {
    survey(fleet, node).await["takeovers"].as_array().unwrap().clone()
}

#[tokio::test]
async fn each_request_is_counted_once_where_it_came_in_and_once_where_it_ran() {
    let fleet = Fleet::start(2).await;
    fleet.db(0, "a").run(&["CREATE TABLE t (x)"]).await;
    for node in 0..2 {
        fleet.db(node, "a").run(&["INSERT INTO t VALUES (1)"]).await;
        fleet.db(node, "a").run(&["SELECT * FROM t"]).await;
    }
    assert_eq!(fleet.db(1, "a").post("nonsense").send().await.status, 400);

    let total = async |series| total(&fleet, 0..2, series).await;
    assert_eq!(total(r#"roost_requests_total{outcome="answered"}"#).await, 5.0);
    assert_eq!(total(r#"roost_requests_total{outcome="bad"}"#).await, 1.0);
    assert_eq!(total(r#"roost_http_errors_total{status="400"}"#).await, 1.0);
    assert_eq!(total("roost_commit_wait_seconds_count").await, 3.0);
    assert_eq!(total("roost_read_wait_seconds_count").await, 2.0);
    assert!(total("roost_wake_seconds_count").await >= 1.0);
    assert!(total(r#"roost_bucket_requests_total{outcome="answered",purpose="log""#).await >= 3.0);
    until("the database to be counted", async || total("roost_databases ").await == 1.0).await;

    let commits_in_history = async || {
        let survey = survey(&fleet, 1).await;
        let rate = |point: &Value| point["commits_per_s"].as_f64().unwrap();
        survey["history"].as_array().unwrap().iter().map(rate).sum::<f64>() * 2.0
    };
    until("the history to have all commits", async || commits_in_history().await == 3.0).await;
}

#[tokio::test]
async fn a_frozen_node_holds_up_no_survey_and_every_node_can_say_why_it_was_taken_over() {
    let mut fleet = Fleet::start(3).await;
    let states = |survey: Value| -> Vec<Value> {
        survey["nodes"].as_array().unwrap().iter().map(|node| node["state"].clone()).collect()
    };
    until("all to serve", async || states(survey(&fleet, 0).await) == ["serving"; 3]).await;

    // A busy machine can add takeovers of its own, so each is known by its term.
    let term = fleet.term_id(2).await;
    fleet.freeze(2);
    let frozen = states(survey(&fleet, 0).await);
    assert!(frozen.get(2).is_none_or(|state| state == "silent"), "{frozen:?}");
    let is_finished = async |node| {
        takeovers(&fleet, node).await.iter().any(|it| it["term"] == term && it["took_ms"].is_u64())
    };
    until("the takeover", async || is_finished(0).await && is_finished(1).await).await;
    let listed = takeovers(&fleet, 1).await;
    let [takeover] = Vec::from_iter(listed.iter().filter(|it| it["term"] == term))[..] else {
        panic!("{listed:?}");
    };
    assert_eq!(takeover["node"], "n2");
    let reason = takeover["reason"].as_str().unwrap();
    assert!(["silent", "isolated"].contains(&reason), "{takeover}");
    let alike = listed.iter().filter(|it| it["reason"] == reason && it["by"] != "n2").count();
    let counted = total(&fleet, 0..2, &format!(r#"roost_seals_total{{reason="{reason}""#)).await;
    assert_eq!(counted, alike as f64);

    fleet.signal(2, Signal::CONT);
    let says_why = |line: &Value| {
        line["term"] == term && line["code"] == reason && line["by"] == takeover["by"]
    };
    until("the sleeper to log why", async || fleet.log(2).iter().any(says_why)).await;
    let lost = fleet.terms_lost(2);
    assert_eq!(lost.iter().filter(|&lost| *lost == term).count(), 1);
    assert_eq!(total(&fleet, [2], "roost_terms_lost_total").await, lost.len() as f64);

    let drained = fleet.term_id(1).await;
    fleet.signal(1, Signal::TERM);
    assert!(fleet.exits_cleanly(1).await);
    fleet.start_node(1).await;
    let mut both = takeovers(&fleet, 1).await;
    both.retain(|it| it["term"] == term || it["term"] == drained);
    assert_eq!([&both[0]["reason"], &both[0]["by"]], ["draining", "n1"]);
    assert_eq!(both[1], *takeover);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_stops_whichever_thread_its_signal_falls_on() {
    for thread in ["disk", "stderr"] {
        let mut fleet = Fleet::start(1).await;
        fleet.db(0, "notes").create_notes().await;
        fleet.signal_by_way_of(0, thread, Signal::TERM);
        until("the node to end", async || !fleet.is_running(0)).await;
        assert!(fleet.exits_cleanly(0).await);
    }
}

#[tokio::test]
async fn the_heaviest_tenants_and_databases_are_shown_in_a_bounded_number_of_series() {
    let issuer = Issuer::new().await;
    let fleet = Fleet::start_with_keys(2, &issuer).await;
    let (acme, admin) =
        (issuer.token("--prefix a --tenant acme").await, issuer.token("--admin").await);
    let write = async |name: String, token, bytes: usize| {
        let insert = format!("REPLACE INTO t (rowid, x) VALUES (1, randomblob({bytes}))");
        let call = fleet.db(0, &name).call(&["CREATE TABLE IF NOT EXISTS t (x)", &insert]);
        call.token(token).executed().await.column();
    };
    let is_all_shown = async || {
        // With an admin's token, each database is a tenant.
        let small = join_all((0..40).map(|n| write(format!("small{n}"), &admin, 1)));
        let light = join_all((1..6).map(|n| write(format!("a{n}"), &acme, 1)));
        tokio::join!(small, light, write("a0".into(), &acme, 500_000));
        let heaviest = survey(&fleet, 1).await["heaviest"].take();
        let own = fleet.get(1, "/tenants/acme").await.json()["heaviest"].take();
        [&heaviest["tenants"][0]["name"], &heaviest["databases"][0]["name"]] == ["acme", "a0"]
            && heaviest["tenants"].as_array().unwrap().len() == 10
            && own["tenants"][0]["active_databases"] == 6
            && total(&fleet, 0..2, r#"roost_tenant_written_bytes_per_second{tenant="acme"}"#).await
                > 0.0
    };
    until("the usage", is_all_shown).await;

    let status = fleet.operate("status").await.ok();
    assert!(
        status.lines().any(|line| line.split_whitespace().take(2).eq(["a0", "acme"])),
        "{status}"
    );
    for node in 0..2 {
        let metrics = fleet.get(node, "/metrics").await.text;
        for family in ["roost_tenant_cpu_cores{", "roost_database_cpu_cores{"] {
            assert!(metrics.lines().filter(|line| line.starts_with(family)).count() <= 11);
        }
    }
}

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const MANUAL: &str = concat!(
    include_str!("../../../../docs/monitoring.md"),
    include_str!("../../../../docs/alarms.md")
);

fn metrics_named_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let names = words.filter(|word| word.starts_with("roost_") || word.starts_with("process_"));
    let family = |name| {
        let parts = ["_bucket", "_count", "_sum"];
        parts.into_iter().find_map(|part| str::strip_suffix(name, part)).unwrap_or(name)
    };
    names.map(family).collect()
}

#[tokio::test]
async fn the_alarms_and_the_manual_name_the_metrics_that_a_new_node_has() {
    let served = Fleet::start(1).await.get(0, "/metrics").await.text;
    assert_eq!(metrics_named_in(MANUAL), metrics_named_in(&served));
    assert!(metrics_named_in(ALERTS).is_subset(&metrics_named_in(&served)));

    let values = |field| ALERTS.lines().filter_map(move |line| line.trim().strip_prefix(field));
    assert!(values("expr: ").count() > 0);
    for said in values("- alert: ").chain(values("expr: ")) {
        assert!(MANUAL.contains(said), "the manual lacks {said}");
    }
    for (selector, _) in MANUAL.split("roost_").filter_map(|rest| rest.split_once("\"}")) {
        let ours = selector.split_once('{').filter(|(name, _)| !name.contains(' '));
        let Some((name, matcher)) = ours else { continue };
        let (label, values) = matcher.split_once('"').unwrap();
        let label = label.trim_end_matches(['=', '~', '!']);
        // Prometheus adds this one as it scrapes.
        if label == "job" {
            continue;
        }
        for value in values.split('|') {
            let (name, pair) = (format!("roost_{name}"), format!(r#"{label}="{value}""#));
            let has = |line: &str| line.starts_with(&name) && line.contains(&pair);
            assert!(served.lines().any(has), "no {name} has {pair}");
        }
    }
}
