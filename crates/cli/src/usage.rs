//! The tables of who uses a fleet, from the field `heaviest`.

use indicatif::HumanBytes;
use serde_json::Value;

use crate::status::{figure, items, word};
use crate::table::{Cell, number, table, text};

const TITLES: [&str; 6] = ["requests/s", "refused/s", "cores", "memory", "written/s", "bucket/s"];

pub fn tenants(answer: &Value) -> String {
    let start = |it: &Value| [text(word(&it["name"])), number(figure(&it["active_databases"]))];
    listed(["tenant", "active dbs"], &answer["heaviest"]["tenants"], start)
}

pub fn databases(answer: &Value) -> String {
    let start = |it: &Value| ["name", "tenant"].map(|field| text(word(&it[field])));
    listed(["database", "tenant"], &answer["heaviest"]["databases"], start)
}

fn listed(titles: [&str; 2], rows: &Value, start: impl Fn(&Value) -> [Cell; 2]) -> String {
    let row = |it: &Value| start(it).into_iter().chain(figures(it).map(number)).collect();
    match items(rows) {
        [] => format!("No {} has been active in the last few seconds.", titles[0]),
        all => table(&[&titles[..], &TITLES].concat(), all.iter().map(row)),
    }
}

fn figures(used: &Value) -> [String; 6] {
    let value = |field| used[field].as_f64().unwrap_or_default();
    let bytes = |field| HumanBytes(value(field) as u64).to_string();
    [
        figure(&used["requests_per_s"]),
        figure(&used["refusals_per_s"]),
        format!("{:.2}", value("cpu_cores")),
        bytes("memory_bytes"),
        bytes("written_bytes_per_s"),
        figure(&used["bucket_requests_per_s"]),
    ]
}
