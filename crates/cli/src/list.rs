//! `roost list`. It holds one page of names at a time.

use std::future::ready;
use std::time::{Duration, UNIX_EPOCH};

use futures::{Stream, TryStreamExt, stream};
use indicatif::HumanBytes;
use roost_format::{BadName, DatabaseName};
use roost_node::{Details, Inspector, Listing, ListingQuery};
use serde_json::json;

use crate::bucket::Direct;
use crate::client::{Client, Connection};
use crate::error::{Error, Result};
use crate::output::Output;

const EXAMPLES: &str = "It takes an admin token, and wakes nothing. In a fleet that was created before format 4, names come in
no useful order, and each takes a read of the bucket. A node makes those only as its budget allows, so
for millions use --bucket.

Examples:
  roost list | sort
  roost list --prefix agent- --limit 20";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Only the names that start with this
    #[arg(long, short)]
    prefix: Option<DatabaseName>,
    /// Stop after this many
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// Go on from this name, the last that an earlier listing printed
    #[arg(long, value_name = "NAME")]
    after: Option<DatabaseName>,
    // Saves a read for each name: with `--bucket` it printed 3,000,000 names in 13 s, from a
    // stand-in for S3 on loopback. The same listing without it was not measured. Off because
    // deleted databases then look like the others. Turn it on for a large fleet, if that does not
    // matter. See journal/reading-without-a-node.md.
    /// With the deleted ones, which saves the reads
    #[arg(long)]
    deleted: bool,
    /// With each one's size, and a time that its last write was not after
    #[arg(long, short)]
    long: bool,
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    direct: Direct,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let prefix = args.prefix.map(|prefix| prefix.to_string()).unwrap_or_default();
    let limit = args.limit.map_or(usize::MAX, |limit| limit as usize);
    let query = ListingQuery {
        prefix,
        after: args.after,
        limit,
        deleted: args.deleted,
        long: args.long,
        idle: None,
    };
    if let Some((place, pace)) = args.direct.chosen() {
        let list = async |inspector: &Inspector| {
            place.require_fleet(inspector).await?;
            let page = async |query: &ListingQuery| Ok(inspector.list(query).await?);
            print(query, page, output).await
        };
        return place.inspect(pace, list).await;
    }
    let client = args.connection.open()?;
    print(query, async |query| page(&client, query).await, output).await
}

async fn print(
    query: ListingQuery,
    page: impl AsyncFn(&ListingQuery) -> Result<Listing>,
    output: Output,
) -> Result<()> {
    if query.long {
        let show = |listing: Listing| {
            let too_old = || Error::failed("this node is too old for --long; use --bucket");
            let details = listing.details.ok_or_else(too_old)?;
            details.iter().try_for_each(|details| output.show(details, || long_line(details)))
        };
        return pages(query, page, output).try_for_each(|listing| ready(show(listing))).await;
    }
    let show = |name: DatabaseName| ready(output.show(&json!({"name": name}), || name.to_string()));
    names(query, page, output).try_for_each(show).await
}

pub fn long_line(Details { name, size_bytes, written_ms, .. }: &Details) -> String {
    let Some(size) = size_bytes.map(|bytes| HumanBytes(bytes).to_string()) else {
        return format!("{:>11}  {:20}  {name}", "?", "unreadable");
    };
    let date = |ms| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms));
    let written = written_ms.map_or("awake".into(), |ms| date(ms).to_string());
    format!("{size:>11}  {written:20}  {name}")
}

pub async fn page(client: &Client, query: &ListingQuery) -> Result<Listing> {
    let ListingQuery { prefix, after, limit, deleted, long, idle } = query;
    let after = after.as_ref().map_or("", DatabaseName::as_str);
    let mut path = format!("db?prefix={prefix}&after={after}&limit={limit}&deleted={deleted}");
    path.extend(long.then_some("&long=true"));
    path.extend(idle.map(|time| format!("&idle={}ms", time.as_millis())));
    client.get(&path).await
}

/// Up to the query's `limit`, which may be more than a page holds.
pub fn names(
    query: ListingQuery,
    page: impl AsyncFn(&ListingQuery) -> Result<Listing>,
    output: Output,
) -> impl Stream<Item = Result<DatabaseName>> {
    let names_in = |listing: Listing| stream::iter(listing.databases.into_iter().map(Ok));
    pages(query, page, output).map_ok(names_in).try_flatten()
}

/// The first is small, so that it comes soon.
pub fn pages(
    query: ListingQuery,
    page: impl AsyncFn(&ListingQuery) -> Result<Listing>,
    output: Output,
) -> impl Stream<Item = Result<Listing>> {
    let (all, limit) = (query.limit, ListingQuery::USUAL_LIMIT);
    let query = ListingQuery { limit, ..query };
    stream::try_unfold((all, query, page), move |(left, mut query, page)| async move {
        if left == 0 {
            return Result::Ok(None);
        }
        query.limit = left.min(query.limit);
        let listing = page(&query).await?;
        let Listing { databases, in_doubt, next, .. } = &listing;
        for name in in_doubt {
            output.report(&json!({"name": name, "settled": false}), || {
                format!(
                    "A creation or deletion of {name} may still land. To settle it, list without --bucket."
                )
            });
        }
        let left = if next.is_some() { left.saturating_sub(databases.len()) } else { 0 };
        (query.after, query.limit) = (next.clone(), ListingQuery::MAX_LIMIT);
        Ok(Some((listing, (left, query, page))))
    })
}

/// The start of a name, which may be empty.
pub fn prefix(text: &str) -> std::result::Result<String, BadName> {
    if text.is_empty() {
        Ok(String::new())
    } else {
        text.parse().map(|_: DatabaseName| text.into())
    }
}
