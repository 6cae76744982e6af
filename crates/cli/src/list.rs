//! `roost list`. It holds one page of names at a time.

use roost_format::DatabaseName;
use roost_node::{Inspector, Listing, ListingQuery};
use serde_json::json;

use crate::bucket::Direct;
use crate::client::Connection;
use crate::error::Result;
use crate::output::Output;

const EXAMPLES: &str = "Names come in no useful order. It takes an admin token, and one read of the bucket for each name
that matches. A node makes those only as its budget allows, so for millions use --bucket.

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
    #[command(flatten)]
    connection: Connection,
    #[command(flatten)]
    direct: Direct,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let prefix = args.prefix.map(|prefix| prefix.to_string()).unwrap_or_default();
    let limit = args.limit.map_or(usize::MAX, |limit| limit as usize);
    let query = ListingQuery { prefix, after: args.after, limit, deleted: args.deleted };
    if let Some((place, pace)) = args.direct.chosen() {
        let list = async |inspector: &Inspector| {
            place.require_fleet(inspector).await?;
            let page = async |query: &ListingQuery| Ok(inspector.list(query).await);
            print(query, page, output).await
        };
        return place.inspect(pace, list).await;
    }
    let client = args.connection.open()?;
    let page = async |ListingQuery { prefix, after, limit, deleted }: &ListingQuery| {
        let after = after.as_ref().map_or("", DatabaseName::as_str);
        client
            .get(&format!("db?prefix={prefix}&after={after}&limit={limit}&deleted={deleted}"))
            .await
    };
    print(query, page, output).await
}

async fn print(
    mut query: ListingQuery,
    page: impl AsyncFn(&ListingQuery) -> Result<Listing>,
    output: Output,
) -> Result<()> {
    let mut left = query.limit;
    loop {
        query.limit = left.min(ListingQuery::MAX_LIMIT);
        let Listing { databases, in_doubt, next } = page(&query).await?;
        databases
            .iter()
            .try_for_each(|name| output.show(&json!({"name": name}), || name.to_string()))?;
        for name in in_doubt {
            output.note(format_args!(
                "A creation or deletion of {name} may still land. To settle it, list without --bucket."
            ));
        }
        left = left.saturating_sub(databases.len());
        if left == 0 || next.is_none() {
            return Ok(());
        }
        query.after = next;
    }
}
