//! `roost status`: the fleet as one node sees it.

use std::collections::BTreeMap;
use std::time::Duration;

use indicatif::HumanBytes;
use serde_json::Value;

use crate::client::Connection;
use crate::error::Result;
use crate::output::{Output, count, one_line};
use crate::table::{Cell, number, table, text};
use crate::{quarantine, usage};

const TAKEOVERS_SHOWN: usize = 10;

#[derive(clap::Args)]
#[command(after_help = "Rates are over the last few seconds. It takes an admin token.

Examples:
  roost status
  roost status --json | jq '.nodes[] | select(.state != \"serving\")'")]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    // Taken loosely, so that it can show a fleet of another version.
    let fleet: Value = args.connection.open()?.get("fleet?load").await?;
    let parts = [
        summary,
        headroom,
        nodes,
        usage::tenants,
        usage::databases,
        assignments,
        takeovers,
        quarantine::crashes,
        failing_timers,
    ];
    output.show(&fleet, || parts.map(|part| part(&fleet)).join("\n\n"))
}

fn summary(fleet: &Value) -> String {
    let (nodes, total) = (items(&fleet["nodes"]), &fleet["total"]);
    let serving = nodes.iter().filter(|node| node["state"] == "serving").count();
    let (seen_by, nodes) = (one_line(word(&fleet["node"])), count(nodes.len(), "node"));
    let [commits, reads, failures, writes, bucket_reads] =
        ["commits", "reads", "failures", "bucket_writes", "bucket_reads"]
            .map(|rate| figure(&total[format!("{rate}_per_s")]));
    format!(
        "{serving} of {nodes} serving, as {seen_by} sees it.\n\
         Each second: {commits} commits, {reads} reads, {failures} failures; \
         {writes} writes and {bucket_reads} reads of the bucket."
    )
}

fn headroom(fleet: &Value) -> String {
    let (headroom, loss) = (&fleet["headroom"], &fleet["headroom"]["zone_loss"]);
    if headroom.is_null() {
        return "Room for failures is unknown: a node is silent.".into();
    }
    let nodes = count(loss["nodes"].as_u64().unwrap_or(0) as usize, "node");
    let loss = match loss["zone"].as_str() {
        _ if loss.is_null() => "a zone: no, since no node would be left".into(),
        Some(zone) => format!("zone {} ({nodes}): {}", one_line(zone), verdict(loss)),
        None => format!("a third of the fleet ({nodes}): {}", verdict(loss)),
    };
    let restart = verdict(&headroom["restart"]);
    format!("Back within 20 s of losing {loss}.\nBack within 20 s of restarting: {restart}.")
}

fn verdict(estimate: &Value) -> String {
    let time = (estimate["seconds"].as_f64())
        .map_or("not under this load".into(), |seconds| format!("about {seconds:.0} s"));
    let remedy = |resource| match word(resource) {
        "reads" => "reads (--bucket-reads-per-s)",
        "writes" => "writes (--bucket-writes-per-s)",
        "memory" => "memory (--memory-mb, or more nodes)",
        "cpu" => "CPU (--threads, or more nodes)",
        "time" => "time (the bucket answers too slowly)",
        other => other,
    };
    match items(&estimate["short_of"]) {
        [] => format!("yes, {time}"),
        short => {
            let short = Vec::from_iter(short.iter().map(remedy)).join(" and ");
            format!("no, {time}. It is short of {}", one_line(&short))
        }
    }
}

fn nodes(fleet: &Value) -> String {
    let titles = [
        "node",
        "state",
        "address",
        "term for",
        "awake",
        "commits/s",
        "reads/s",
        "commit p99 ms",
        "busy",
        "cores",
        "memory",
    ];
    let row = |node: &Value| {
        let load = &node["load"];
        let mut row: Vec<_> =
            ["name", "state", "address"].map(|field| text(word(&node[field]))).into();
        row.push(age(fleet, &node["started_ms"]));
        row.extend(
            ["databases", "commits_per_s", "reads_per_s", "commit_p99_ms"]
                .map(|field| number(figure(&load[field]))),
        );
        row.push(number(
            load["utilization"].as_f64().map_or("-".into(), |part| format!("{:.0}%", part * 100.0)),
        ));
        row.push(number(
            load["cpu_cores"].as_f64().map_or("-".into(), |cores| format!("{cores:.2}")),
        ));
        row.push(number(
            load["memory_bytes"].as_u64().map_or("-".into(), |bytes| HumanBytes(bytes).to_string()),
        ));
        row
    };
    let mut nodes: Vec<_> = items(&fleet["nodes"]).iter().collect();
    nodes.sort_by_key(|node| (word(&node["name"]).len(), word(&node["name"])));
    table(&titles, nodes.into_iter().map(row))
}

/// For each node that has been given any.
fn assignments(fleet: &Value) -> String {
    let mut by_node: BTreeMap<&str, (Vec<&str>, usize)> = BTreeMap::new();
    for assignment in items(&fleet["placement"]["assignments"]) {
        let (databases, shards) = by_node.entry(word(&assignment["node"])).or_default();
        match assignment["unit"]["database"].as_str() {
            Some(name) => databases.push(name),
            None => *shards += 1,
        }
    }
    if by_node.is_empty() {
        return "Nothing has been moved for its load.".into();
    }
    let row = |(node, (databases, shards)): (&str, (Vec<&str>, usize))| {
        vec![text(node), number(shards.to_string()), text(databases.join(", "))]
    };
    table(&["given by load to", "shards", "databases"], by_node.into_iter().map(row))
}

fn takeovers(fleet: &Value) -> String {
    let row = |it: &Value| {
        let took = number(figure(&it["took_ms"]));
        vec![
            text(word(&it["node"])),
            age(fleet, &it["at_ms"]),
            text(word(&it["by"])),
            took,
            text(word(&it["explanation"])),
        ]
    };
    match items(&fleet["takeovers"]) {
        [] => "No recent takeovers.".into(),
        all => table(
            &["taken over", "ago", "sealed by", "took ms", "why"],
            all.iter().take(TAKEOVERS_SHOWN).map(row),
        ),
    }
}

fn failing_timers(fleet: &Value) -> String {
    let failing = &fleet["failing_timers"];
    let row = |it: &Value| {
        let kind = if it["lease"] == true { "lease" } else { "timer" };
        let names = [word(&it["db"]), kind, word(&it["name"])].map(text);
        names
            .into_iter()
            .chain(["attempt", "count"].map(|field| number(figure(&it[field]))))
            .collect()
    };
    match failing["count"].as_u64().unwrap_or(0) as usize {
        0 => "No timer is failing.".into(),
        all => {
            let titles = ["database", "kind", "name", "attempts", "failing there"];
            let worst = table(&titles, items(&failing["worst"]).iter().map(row));
            format!("Workers keep failing to finish {}:\n{worst}", count(all, "timer"))
        }
    }
}

/// In its two largest units.
pub fn age(fleet: &Value, at_ms: &Value) -> Cell {
    let (Some(now), Some(at)) = (fleet["now_ms"].as_u64(), at_ms.as_u64()) else {
        return number("-");
    };
    let age =
        humantime::format_duration(Duration::from_secs(now.saturating_sub(at) / 1000)).to_string();
    number(age.split(' ').take(2).collect::<Vec<_>>().join(" "))
}

pub fn items(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

pub fn word(value: &Value) -> &str {
    value.as_str().unwrap_or("-")
}

pub fn figure(value: &Value) -> String {
    match value.as_f64() {
        Some(small) if small < 10.0 && small.fract() != 0.0 => format!("{small:.1}"),
        Some(figure) => format!("{figure:.0}"),
        None => "-".into(),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_verdict_names_what_is_short_and_the_flag_that_gives_more() {
        let fleet = json!({"headroom": {
            "zone_loss": {"zone": "b", "nodes": 2, "seconds": 7.0, "short_of": []},
            "restart": {"seconds": 33.0, "short_of": ["reads"]},
        }});
        assert_eq!(
            headroom(&fleet),
            "Back within 20 s of losing zone b (2 nodes): yes, about 7 s.\n\
             Back within 20 s of restarting: no, about 33 s. \
             It is short of reads (--bucket-reads-per-s)."
        );
        assert!(headroom(&json!({})).contains("unknown"));
    }
}
