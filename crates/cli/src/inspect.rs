//! `roost inspect`.

use std::time::Duration;

use indicatif::HumanBytes;
use roost_format::DatabaseName;
use roost_node::{Holder, Inspector, LayerOutline, Outline};

use crate::bucket::Direct;
use crate::client::Connection;
use crate::error::Result;
use crate::output::{Output, count};
use crate::table::{columns, number, table, text};

const EXAMPLES: &str = "It shows what the bucket holds, and wakes nothing. It takes an admin token.

Examples:
  roost inspect notes
  roost inspect notes --bucket s3://my-bucket/fleet --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The database
    db: DatabaseName,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    direct: Direct,
}

pub async fn run(Args { db, connection, direct }: Args, output: Output) -> Result<()> {
    let outline: Outline = match direct.chosen() {
        Some((place, pace)) => {
            place
                .inspect(pace, async |inspector: &Inspector| Ok(inspector.outline(&db).await?))
                .await?
        }
        None => connection.open()?.get(&format!("db/{db}/record")).await?,
    };
    let text = || format!("{}\n\n{}", record(&outline), layers(&outline.layers));
    if !outline.is_being_deleted {
        return output.show(&outline, text);
    }
    let mut json = serde_json::json!(outline);
    json["deleted"] = serde_json::Value::Null;
    output.show(&json, text)
}

fn record(it: &Outline) -> String {
    let owner = match &it.owner {
        None => "none; it is asleep".to_owned(),
        Some(Holder { term, node, state }) => {
            format!("{} (term {term}, {state})", node.as_deref().unwrap_or("unknown"))
        }
    };
    let in_log = if it.owner.is_some() {
        " at the last checkpoint; any later ones are in the owner's log"
    } else {
        ""
    };
    let (pages, idempotency_records) = (
        count(it.inline_pages, "page"),
        count(it.inline_idempotency_records, "idempotency record"),
    );
    let facts = [
        Some(("name", it.name.to_string())),
        it.deleted.then(|| ("deleted", "yes, as of the last checkpoint".to_owned())),
        it.is_being_deleted.then(|| {
            (
                "deleted",
                "not known: a deletion may still land. To settle it, leave out --bucket".to_owned(),
            )
        }),
        Some(("owner", owner)),
        (!it.settled).then(|| ("settled", "no: a write that got a 504 may still land".to_owned())),
        Some(("epoch", format!("{} (revision {})", it.epoch, it.revision))),
        Some(("transaction", format!("{}{in_log}", it.txid))),
        (it.replaced.0 > 0).then(|| {
            (
                "replaced",
                format!("at transaction {}, by an import, a fork or a deletion", it.replaced),
            )
        }),
        Some(("size", format!("{} at that transaction", HumanBytes(it.size_bytes)))),
        Some((
            "time awake",
            humantime::format_duration(Duration::from_secs(it.awake_s)).to_string(),
        )),
        Some((
            "record",
            format!(
                "{}, with {pages} and {idempotency_records} in {}",
                it.key,
                HumanBytes(it.inline_bytes as u64)
            ),
        )),
    ];
    let rows: Vec<_> =
        facts.into_iter().flatten().map(|(what, fact)| vec![text(what), text(fact)]).collect();
    columns(&rows)
}

fn layers(layers: &[LayerOutline]) -> String {
    if layers.is_empty() {
        return "It has no layers.".into();
    }
    let row = |layer: &LayerOutline| {
        let note = match &layer.damage {
            Some(damage) => format!("DAMAGED: {damage}"),
            None if layer.is_slice => "slice".into(),
            None => String::new(),
        };
        vec![
            text(&layer.key),
            number(layer.pages),
            number(HumanBytes(layer.stored_bytes)),
            text(note),
        ]
    };
    table(&["layer, newest first", "pages", "stored", ""], layers.iter().map(row))
}
