//! `roost dev`: a whole fleet on this machine, each part a process of its own.

mod child;
mod http;
mod stored;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_all, try_join_all};
use tokio::time::timeout;

use self::child::Child;
use crate::security::Sites;
use crate::stop::StopSignals;

const START_TIMEOUT: Duration = Duration::from_secs(90);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

const WITH_TOKEN: &str = r#"-H "Authorization: Bearer $(roost token create --db hello)" "#;
const FIRST_QUERY: &str = r#"{"requests": [
  {"type": "execute", "stmt": {"sql": "CREATE TABLE IF NOT EXISTS notes (body TEXT)"}},
  {"type": "execute", "stmt": {"sql": "INSERT INTO notes VALUES (?)", "args": [{"type": "text", "value": "hello"}]}},
  {"type": "execute", "stmt": {"sql": "SELECT body FROM notes"}},
  {"type": "close"}
]}"#;

#[derive(clap::Args)]
pub struct Args {
    /// How many nodes to start
    #[arg(long, env = "ROOST_NODES", value_name = "N", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=100))]
    nodes: u16,
    /// The first node's port; the others follow it. With 0, each takes any free port
    #[arg(long, env = "ROOST_PORT", default_value_t = 8080)]
    port: u16,
    /// Where the bucket and the logs are kept between runs
    #[arg(long, env = "ROOST_DATA", value_name = "DIR", default_value = ".roost")]
    data: PathBuf,
    // Gains waits like a real bucket's: with `cloud` a PUT took 103 ms at p50, against 1.5 with
    // none. Off so that development and tests are quick. Turn it on to see how an application will
    // feel in production. See journal/test-bucket.md.
    /// How slowly the bucket answers
    #[arg(long, env = "ROOST_LATENCY", default_value = "none", value_parser = ["none", "cloud", "harsh"])]
    latency: String,
    // Gains the same checks of tokens as `serve --keys`, at 1.2 µs for a token that is known. Off
    // so that a first try needs no set-up. Turn it on to test an application's tokens. See
    // journal/security.md.
    /// Take only tokens signed by these public keys, from `roost token keygen`
    #[arg(long, env = "ROOST_KEYS", value_name = "FILE")]
    keys: Option<PathBuf>,
    // The same switch as that of `roost serve`, which says what it gains and why it is off.
    /// Let SQL use sqlite-vec. Only for SQL that you trust: a hostile query can take a node over
    #[arg(long, env = "ROOST_SQLITE_VEC", value_parser = clap::builder::BoolishValueParser::new())]
    sqlite_vec: bool,
    #[command(flatten)]
    sites: Sites,
    // The same switch as that of `roost serve`, which says when to set it. See journal/format-4.md.
    #[arg(long, env = "ROOST_TEST_FORMAT", default_value = "5", hide = true)]
    test_format: roost_format::Format,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(args.port.checked_add(args.nodes - 1).is_some(), "--port leaves no room for the nodes");
    let _lock = lock(&args.data).with_context(|| format!("cannot use {}", args.data.display()))?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut stop = StopSignals::catch()?;
        let (mut bucket, mut nodes) = tokio::select! {
            started = start(&args) => started?,
            () = stop.next() => return Ok(()),
        };
        tokio::select! {
            () = report_exits(&mut nodes) => bail!("every node has exited"),
            error = bucket.failure() => return Err(error),
            () = stop.next() => {}
        }
        // The nodes go first, while there is still a bucket for them to hand their terms back to.
        tokio::select! {
            _ = join_all(nodes.into_iter().map(|node| node.stop(STOP_TIMEOUT))) => {}
            () = stop.next() => {}
        }
        bucket.stop(STOP_TIMEOUT).await;
        Ok(())
    })
}

fn lock(data: &Path) -> Result<File> {
    fs::create_dir_all(data)?;
    let lock = File::create(data.join("lock"))?;
    ensure!(lock.try_lock().is_ok(), "another `roost dev` is using it");
    Ok(lock)
}

async fn start(args: &Args) -> Result<(Child, Vec<Child>)> {
    let flags = ["bucket", "--listen", "127.0.0.1:0", "--latency", &args.latency];
    let bucket = timeout(START_TIMEOUT, Child::start("bucket", &flags, &args.data));
    let bucket = bucket.await.context("the bucket did not start")??;
    // A conversion has no limit, since its time depends on how much is stored.
    let place = stored::open(bucket.address, args.test_format).await?;
    if args.keys.is_none() {
        stored::allow_keyless_nodes(&place).await;
    }
    let nodes = try_join_all((0..args.nodes).map(|index| start_node(args, index, &place)));
    let nodes = timeout(START_TIMEOUT, nodes).await.context("the fleet did not start")??;

    println!("Roost is running. Any node takes any request, and Ctrl-C stops them all.\n");
    for child in nodes.iter().chain([&bucket]) {
        println!("  {child}");
    }
    println!("\nData and logs are kept in {}. Try:\n", args.data.display());
    let token = args.keys.as_ref().map_or("", |_| WITH_TOKEN);
    println!("curl http://{}/db/hello/v3/pipeline {token}-d '{FIRST_QUERY}'\n", nodes[0].address);
    Ok((bucket, nodes))
}

async fn start_node(args: &Args, index: u16, [bucket, endpoint]: &stored::Place) -> Result<Child> {
    let name = format!("n{index}");
    let port = if args.port == 0 { 0 } else { args.port + index };
    let flags = [
        "serve",
        bucket,
        endpoint,
        &format!("--listen=127.0.0.1:{port}"),
        "--peer-listen=127.0.0.1:0",
        &format!("--name={name}"),
        &format!("--test-format={}", args.test_format as u8),
    ];
    let keys = args.keys.as_ref().map(|file| format!("--keys={}", file.display()));
    let origins = args.sites.allow_origin.iter().map(|site| format!("--allow-origin={site}"));
    let vectors = args.sqlite_vec.then(|| "--sqlite-vec".to_owned());
    let passed_on: Vec<String> = keys.into_iter().chain(vectors).chain(origins).collect();
    let flags: Vec<&str> = flags.into_iter().chain(passed_on.iter().map(String::as_str)).collect();
    let mut node = Child::start(&name, &flags, &args.data).await?;
    while !matches!(http::get(node.address, "/ready").await, Ok((200, _))) {
        if let Ok(error) = timeout(http::POLL, node.failure()).await {
            return Err(error);
        }
    }
    Ok(node)
}

/// Killing a node to watch a failover is what `dev` is for, so the others carry on.
async fn report_exits(nodes: &mut Vec<Child>) {
    while !nodes.is_empty() {
        let (_, index, _) = select_all(nodes.iter_mut().map(|node| Box::pin(node.exit()))).await;
        println!("{} has exited.", nodes.remove(index).name);
    }
}
