//! `roost tenant`: suspensions and quotas.

use std::str::FromStr;

use bytesize::ByteSize;
use indicatif::HumanBytes;
use reqwest::Method;
use roost_format::{DatabaseName, Tenant};
use serde_json::{Value, json};

use crate::client::{Client, Connection};
use crate::error::{Error, Result};
use crate::output::Output;
use crate::status::{items, word};
use crate::table::{Cell, columns, number, table, text};
use crate::usage;

const EXAMPLES: &str = "A token's tenant is its --tenant, or else its --prefix or --db. Without keys it is the database.
These take an admin token. `roost status` shows what the busiest tenants use.

Examples:
  roost tenant quota acme --databases 1000 --storage 20GiB --rate 500
  roost tenant quota acme --rate none
  roost tenant suspend acme";

#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub enum Command {
    /// Show the tenants that are suspended or have a quota
    List(crate::Args<List>),
    /// Show a tenant's quota, and what it uses
    Show(crate::Args<Named>),
    /// Refuse all of a tenant's requests, on every node
    Suspend(crate::Args<Named>),
    /// End a suspension
    Resume(crate::Args<Named>),
    /// Change a tenant's limits. Those that are not named stay as they are
    Quota(crate::Args<SetQuota>),
    /// Measure the databases under a tenant's quota again. It wakes none
    Recount(crate::Args<Named>),
}

#[derive(clap::Args)]
pub struct List {
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub struct Named {
    tenant: Tenant,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub struct SetQuota {
    tenant: Tenant,
    #[command(flatten)]
    limits: Limits,
    // Saves the recount, which took 3 to 4 s for 3,200 databases that were awake; one of millions
    // was not measured. Off because a first quota would miss the databases that exist. Turn it on
    // to change a limit whose databases are counted already. See journal/tenants.md.
    /// Do not measure the databases that exist, because an earlier quota has counted them
    #[arg(long)]
    no_recount: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Limits {
    // Each of these three gains a hard limit on a tenant, beside the fair share that it always has.
    // Off because no limit suits every tenant, and counting costs time: under a quota on storage a
    // creation took 473 ms at p50, against 362. Turn them on for tenants that you bill or do not
    // trust. See journal/tenants.md.
    /// The most databases, or none
    #[arg(long, value_name = "N")]
    databases: Option<Limit<u64>>,
    /// The most bytes in all of them, as in 20GiB, or none
    #[arg(long, value_name = "SIZE")]
    storage: Option<Limit<ByteSize>>,
    /// The most requests a second, through all nodes together, or none
    #[arg(long, value_name = "N")]
    rate: Option<Limit<u32>>,
    /// The databases that count are those whose names start with this [default: TENANT and a dot]
    #[arg(long)]
    prefix: Option<DatabaseName>,
}

#[derive(Clone)]
struct Limit<T>(Option<T>);

impl<T: FromStr> FromStr for Limit<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> std::result::Result<Self, T::Err> {
        if text == "none" { Ok(Self(None)) } else { text.parse().map(|limit| Self(Some(limit))) }
    }
}

impl Command {
    pub fn run(self) -> std::process::ExitCode {
        match self {
            Self::List(args) => args.run(list),
            Self::Show(args) => args.run(async |Named { tenant, connection }, output| {
                show(&connection.open()?, &tenant, output).await
            }),
            Self::Suspend(args) => args.run(async |args, output| suspend(args, true, output).await),
            Self::Resume(args) => args.run(async |args, output| suspend(args, false, output).await),
            Self::Quota(args) => args.run(set_quota),
            Self::Recount(args) => args.run(async |Named { tenant, connection }, output| {
                let client = connection.open()?;
                match recount(&client, &tenant, output).await {
                    // Even a request that ends with 503 may have measured some.
                    Err(error) if client.has_connected() => {
                        return Err(error.part_way("the recount is unfinished, so run it again"));
                    }
                    counted => counted?,
                }
                let shown = show(&client, &tenant, output).await;
                shown.map_err(|error| error.part_way("the recount is done, but cannot be shown"))
            }),
        }
    }
}

async fn list(args: List, output: Output) -> Result<()> {
    let listing: Value = args.connection.open()?.get("tenants").await?;
    let row = |tenant: &Value| {
        let mut row = vec![text(word(&tenant["name"])), text(state(tenant))];
        row.extend(limits(&tenant["quota"]).map(number));
        row.push(text(word(&tenant["quota"]["prefix"])));
        row
    };
    let titles = ["tenant", "state", "databases", "storage", "requests/s", "prefix"];
    output.show(&listing, || match items(&listing["tenants"]) {
        [] => "No tenant is suspended or has a quota.".into(),
        all => table(&titles, all.iter().map(row)),
    })
}

async fn show(client: &Client, tenant: &Tenant, output: Output) -> Result<()> {
    let shown: Value = client.get(&format!("tenants/{tenant}")).await?;
    let ([databases, bytes, rate], stored) = (limits(&shown["quota"]), &shown["stored"]);
    let line = |title, value: String| -> Vec<Cell> { vec![text(title), text(value)] };
    let mut lines =
        vec![line("tenant", format!("{tenant}, {}", state(&shown))), line("requests/s", rate)];
    if stored.is_object() {
        let [has_databases, has_bytes, _] = limits(stored);
        lines.extend([
            line("databases", format!("{has_databases} of {databases}")),
            line("storage", format!("{has_bytes} of {bytes}")),
            line("prefix", word(&shown["quota"]["prefix"]).into()),
        ]);
    }
    let parts = || [columns(&lines), usage::tenants(&shown), usage::databases(&shown)];
    output.show(&shown, || parts().join("\n\n"))
}

async fn suspend(Named { tenant, connection }: Named, is_so: bool, output: Output) -> Result<()> {
    let (method, done) =
        if is_so { (Method::PUT, "Suspended") } else { (Method::DELETE, "Resumed") };
    let path = format!("tenants/{tenant}/suspension");
    connection.open()?.call::<Value>(method, &path, String::new()).await?;
    output.show(&json!({ "name": tenant, "suspended": is_so }), || format!("{done} {tenant}."))
}

async fn set_quota(args: SetQuota, output: Output) -> Result<()> {
    let SetQuota { tenant, limits, no_recount, connection } = args;
    let client = connection.open()?;
    let is_about_storage =
        limits.databases.is_some() || limits.storage.is_some() || limits.prefix.is_some();
    let changes = [
        ("databases", limits.databases.map(|it| json!(it.0))),
        ("bytes", limits.storage.map(|it| json!(it.0.map(|size| size.as_u64())))),
        ("requests_per_s", limits.rate.map(|it| json!(it.0))),
        ("prefix", limits.prefix.map(|it| json!(it))),
    ];
    // The node keeps the others. Read from here and sent back, they could undo another operator's change.
    let named = Value::from_iter(changes.into_iter().filter_map(|(name, to)| Some((name, to?))));
    let path = format!("tenants/{tenant}/quota");
    client.call::<Value>(Method::PATCH, &path, named.to_string()).await?;
    let is_set = |rest: &str, error: Error| {
        Error::failed(format_args!("the quota is set, but {rest}: {}", error.message))
    };
    if is_about_storage && !no_recount {
        // Only a recount reads the rules afresh. Any other answer may be from before the change.
        match recount(&client, &tenant, output).await {
            Err(error) if error.message.contains("has no quota on storage") => {}
            counted => counted.map_err(|it| is_set("`roost tenant recount` is still due", it))?,
        }
    }
    show(&client, &tenant, output).await.map_err(|it| is_set("cannot be shown", it))
}

async fn recount(client: &Client, tenant: &Tenant, output: Output) -> Result<()> {
    let _progress = output.progress("{spinner} measuring the tenant's databases, for {elapsed}");
    let mut after = String::new();
    loop {
        let path = format!("tenants/{tenant}/recount?after={after}");
        let page: Value = client.call(Method::POST, &path, String::new()).await?;
        let Some(next) = page["next"].as_str() else { return Ok(()) };
        after = next.into();
    }
}

fn state(tenant: &Value) -> &'static str {
    if tenant["suspended"] == true { "suspended" } else { "active" }
}

/// Databases, bytes and requests.
fn limits(of: &Value) -> [String; 3] {
    let count = |field| of[field].as_u64().map(|count| count.to_string());
    let bytes = of["bytes"].as_u64().map(|bytes| HumanBytes(bytes).to_string());
    [count("databases"), bytes, count("requests_per_s")].map(|it| it.unwrap_or("unlimited".into()))
}
