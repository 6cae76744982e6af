//! `roost serve`: one node, joined to the real world.

use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ArgAction;
use clap::builder::{BoolishValueParser, NonEmptyStringValueParser};
use clap::value_parser;
use futures::FutureExt;
use roost_cli::Place;
use roost_host::{
    CloudBucket, Handles, OnProbation, PeerServer, Port, Runtimes, ScratchFile, TcpNetwork,
    machine_memory_bytes, memory_limit_bytes,
};
use roost_memory::tuning::{default_cache_bytes, max_connections, most_default_disk_bytes};
use roost_node::world::World;
use roost_node::{Config, Node, ReadMode, Retention};
use roost_tools::backup::start_node;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::time::timeout;

use crate::security::{self, Security};
use crate::stop::StopSignals;
use crate::{bucket_settings, crash, purge};

const MAX_DEFAULT_THREADS: NonZeroUsize = NonZeroUsize::new(16).unwrap();
const MAX_CLIENT_CONNECTIONS: u64 = 100_000;
const MAX_ZONE_BYTES: usize = 64;
const SETTINGS_TIMEOUT: Duration = Duration::from_secs(3);
/// With the drain before it, this stays under the 30 s that orchestrators commonly allow before they kill.
const FINISH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// Where to listen for clients
    #[arg(long, env = "ROOST_LISTEN", value_name = "ADDR")]
    listen: SocketAddr,
    /// Where to listen for other nodes
    #[arg(long, env = "ROOST_PEER_LISTEN", value_name = "ADDR")]
    peer_listen: SocketAddr,
    /// The HOST:PORT that other nodes dial [default: --peer-listen]
    #[arg(long, env = "ROOST_ADVERTISE", value_name = "ADDR", value_parser = host_and_port)]
    advertise: Option<String>,
    /// A directory for this node's cache; it may be lost at any time
    #[arg(long, env = "ROOST_DATA", value_name = "DIR")]
    data: PathBuf,
    /// Unique in the fleet, and best kept across restarts, since databases are placed by it
    /// [default: the advertised address]
    #[arg(long, env = "ROOST_NAME", value_parser = NonEmptyStringValueParser::new())]
    name: Option<String>,
    /// Where this node is, such as its availability zone. A node of another zone watches it first
    #[arg(long, env = "ROOST_ZONE", value_name = "NAME", value_parser = zone)]
    zone: Option<String>,
    /// The longest that a node may still answer once it is cut off from the bucket. Peers replace a silent one sooner
    #[arg(long, env = "ROOST_LEASE", value_name = "TIME", default_value = "10s", value_parser = lease)]
    lease: Duration,
    /// How to write logs to standard error; ROOST_LOG=debug writes more
    #[arg(long, env = "ROOST_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    pub log_format: crate::logs::Format,
    /// All the memory that the process may hold, in MiB [default: the cgroup's limit, or else the
    /// machine's memory]
    #[arg(long, env = "ROOST_MEMORY_MB", value_name = "N", value_parser = value_parser!(u32).range(256..))]
    memory_mb: Option<u32>,
    /// The part of that for cached pages and recent commits, in MiB [default: an eighth of the
    /// memory, or a 32nd if that is the whole machine's; at least 512 if that is under a quarter]
    #[arg(long, env = "ROOST_CACHE_MB", value_name = "N")]
    cache_mb: Option<u32>,
    /// Disk for cached pages, in MiB [default: 4096, and up to four times the memory while it
    /// leaves as much free as it takes]
    #[arg(long, env = "ROOST_DISK_MB", value_name = "N")]
    disk_mb: Option<u32>,
    /// The bucket writes a second that the whole fleet may make [default: 3500, or 1000 on gs://]
    #[arg(long, env = "ROOST_BUCKET_WRITES_PER_S", value_name = "N", value_parser = rate)]
    bucket_writes_per_s: Option<f64>,
    /// The bucket reads a second that the whole fleet may make [default: 5500, or 5000 on gs://]
    #[arg(long, env = "ROOST_BUCKET_READS_PER_S", value_name = "N", value_parser = rate)]
    bucket_reads_per_s: Option<f64>,
    /// The p99 to aim for in commits, such as 250ms. The log makes the fewest writes that meet it
    /// [default: up to 50 writes a second, and more on a low-latency bucket]
    #[arg(long, env = "ROOST_COMMIT_TARGET", value_name = "TIME", value_parser = commit_target)]
    commit_target: Option<Duration>,
    /// Threads for requests and their SQL [default: the cores, up to 16]
    #[arg(long, env = "ROOST_THREADS", value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Whether to pass databases to peers that have less load. Failovers and drains do not depend on it
    #[arg(long, env = "ROOST_REBALANCE", value_name = "on|off", default_value = "on", action = ArgAction::Set, value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    rebalance: bool,
    // Gains reads that do not wait for a write to the bucket. Off because a pause that an owner's
    // clock has not counted can make one stale. Turn it on if your machines' clocks count every
    // pause, or old answers do no harm. See journal/witnessed-reads.md.
    /// Answer reads on the owner's lease, without a write to the bucket. One can then be stale if
    /// that machine was paused together with its clock
    #[arg(long, env = "ROOST_QUICK_READS", value_parser = BoolishValueParser::new())]
    quick_reads: bool,
    // Gains vector search (`vec0` tables), whose speed was not measured. Off because plain SQL
    // crashed nodes through its 10,000 lines of C, and only the faults that we saw are patched.
    // Turn it on if you trust all who can send SQL or import a file. See journal/security-audit.md
    // and journal/bugs/vec_crash.md.
    /// Let SQL use sqlite-vec. Only for SQL that you trust: a hostile query can crash the node or
    /// read its memory
    #[arg(long, env = "ROOST_SQLITE_VEC", value_parser = BoolishValueParser::new())]
    sqlite_vec: bool,
    // Gains a node that starts on such a bucket; there is no figure to measure. Off because that
    // node acknowledges writes which the bucket will delete. Turn it on only to export databases,
    // if the rule cannot be removed. See journal/bugs/starts_under_expiry.md.
    /// Start although a lifecycle rule of the bucket expires or archives the fleet's objects, which
    /// loses data. It is for getting databases out of such a bucket
    #[arg(long, env = "ROOST_ALLOW_EXPIRY", value_parser = BoolishValueParser::new())]
    allow_expiry: bool,
    // Gains a node that starts on such a store; there is no figure to measure. Off because no request
    // shows that the store is set up safely. Turn it on after following docs/bucket.md. See
    // journal/bugs/unsafe_store_passes_doctor.md.
    /// Start on SeaweedFS or Tigris, which lose data with their defaults. Give it once you have changed those
    #[arg(long, env = "ROOST_STORE_IS_CONFIGURED", value_parser = BoolishValueParser::new())]
    store_is_configured: bool,
    // At 4 it gains a node that acts as the last release did, with no figure to measure. It is 5 because
    // such a node lacks what format 5 adds, and refuses a new fleet. Set it only to test fleets that have not
    // been upgraded. See journal/format-4.md.
    #[arg(long, env = "ROOST_TEST_FORMAT", default_value = "5", hide = true)]
    test_format: roost_format::Format,
    /// How far back a database can be restored; 0 keeps nothing. It lengthens the whole fleet's
    /// retention, and only `roost fleet set` shortens that [default: what that command set, or 24h]
    #[arg(long, env = "ROOST_RETAIN", value_name = "TIME", value_parser = humantime::parse_duration)]
    retain: Option<Duration>,
    #[command(flatten)]
    security: security::Args,
}

pub fn run(args: Args) -> Result<()> {
    let security = args.security.load(args.listen, args.peer_listen)?;
    args.check_addresses()?;
    let runtimes = Runtimes::start(args.threads())?;
    let result = runtimes.block_on(serve(args, security, runtimes.handles()));
    // Nothing is left to save, and dropping them would wait for whatever SQL is still running.
    std::mem::forget(runtimes);
    result
}

async fn serve(args: Args, security: Security, handles: Handles) -> Result<()> {
    let mut stop = StopSignals::catch()?;
    let bind = |address| Port::bind(address).with_context(|| format!("cannot listen on {address}"));
    let (client_port, peer_port) = (bind(args.listen)?, bind(args.peer_listen)?);
    let (client_address, peer_address) = (client_port.address()?, peer_port.address()?);
    let config = args.config(peer_address)?;
    let name = config.name.clone();
    let max_clients = raise_file_limit().min(max_connections(config.memory_bytes));

    let (host, memory_bytes) = (handles.clone(), config.memory_bytes);
    let network = Arc::new(TcpNetwork::new(args.peer_listen.ip(), &handles));
    let disk = ScratchFile::open(&args.data, config.most_disk_bytes())
        .await
        .with_context(|| format!("cannot use the directory {}", args.data.display()))?;
    let unusable = || format!("cannot use the bucket {}", args.place.bucket);
    let Place { bucket, endpoint } = &args.place;
    let bucket = CloudBucket::new(bucket.clone(), endpoint.as_deref(), handles.clone());
    let bucket = Arc::new(OnProbation::new(Arc::new(bucket.with_context(unusable)?)));
    let world = World {
        host: Arc::new(handles),
        bucket: bucket.clone(),
        network: network.clone(),
        disk: Arc::new(disk.clone()),
    };

    let probed = async {
        bucket.probe(args.store_is_configured).await.with_context(unusable)?;
        // Before the node can be listed, or a peer that is refused would take it for dead.
        PeerServer::listen(peer_port).context("cannot listen for peers")
    };
    // What the probe finds comes first, because it explains what else goes wrong.
    let started = async { Ok(start_node(config, world).await) };
    // A fleet that is restarting serves nobody, so it does not wait long for a store that is slow to
    // tell its settings. If they turn out to lose data, the node leaves again.
    let mut review = pin!(bucket_settings::check(&args.place, args.allow_expiry).fuse());
    let reviewed = async {
        timeout(SETTINGS_TIMEOUT, &mut review).await.unwrap_or(Ok(())).with_context(unusable)
    };
    let (peer_listener, node, ()) = tokio::select! {
        all = async { tokio::try_join!(probed, started, reviewed) } => all?,
        () = stop.next() => return Ok(()),
    };
    let node = node.context("cannot join the fleet")?;
    purge::start(host, node.memory().clone(), memory_bytes)?;
    crash::prepare(&node, &args.place, &network, disk, &args.data).await?;
    let answer = {
        let node = node.clone();
        move |message, hang_up| {
            let node = node.clone();
            async move { node.answer_peer(message, hang_up).await }
        }
    };
    let key = network.key().expect("the node has read the fleet's secret");
    let peers =
        PeerServer::start(peer_listener, key, memory_bytes, node.peer_bytes_counter(), answer);
    let put_out = security.obey(&node);
    let listener = client_port.listen(max_clients).context("cannot listen for clients")?;
    let clients = roost_api::Server::start(
        listener,
        node.clone(),
        security.guard,
        security.origins,
        security.tls,
    );
    tracing::info!(name, clients = %client_address, peers = %peer_address, bucket = %args.place.bucket, "serving");
    // Standard output may be as blocked as the log.
    std::thread::spawn(move || writeln!(stdout(), "listening on {client_address}"));

    let outcome = tokio::select! {
        () = stop.next() => Ok(()),
        why = put_out => Err(why).context("cannot stay in the fleet"),
        Err(unfit) = &mut review => Err(unfit).with_context(unusable),
        Err(unfit) = bucket_settings::watch(&args.place), if !args.allow_expiry => {
            Err(unfit).with_context(unusable)
        }
    };
    tracing::info!("draining; a second signal stops at once");
    tokio::select! {
        () = leave(node, clients, peers) => tracing::info!("stopped"),
        () = stop.next() => {}
    }
    outcome
}

/// Cutting either step short is as safe as a crash, and costs only what a failover costs.
async fn leave(node: Node, clients: roost_api::Server, peers: PeerServer) {
    node.drain().await;
    let finished = async { tokio::join!(clients.finish(), peers.finish()) };
    if timeout(FINISH_TIMEOUT, finished).await.is_err() {
        tracing::warn!("closing connections that are still in use");
    }
}

/// Returns the clients' share of the limit. They must never use up the files that the lease needs.
fn raise_file_limit() -> usize {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).ok();
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (files / 4 * 3).min(MAX_CLIENT_CONNECTIONS) as usize
}

impl Args {
    fn check_addresses(&self) -> Result<()> {
        ensure!(
            self.advertise.is_some() || !self.peer_listen.ip().is_unspecified(),
            "other nodes cannot dial {}; pass --advertise with this machine's address",
            self.peer_listen
        );
        Ok(())
    }

    fn threads(&self) -> NonZeroUsize {
        let cores = || available_parallelism().unwrap_or(NonZeroUsize::MIN);
        self.threads.unwrap_or_else(|| cores().min(MAX_DEFAULT_THREADS))
    }

    fn config(&self, peer_address: SocketAddr) -> Result<Config> {
        let address = self.advertise.clone().unwrap_or_else(|| peer_address.to_string());
        let name = self.name.clone().unwrap_or_else(|| address.clone());
        let (writes_per_s, reads_per_s) = self.place.bucket.first_limits();
        let mut config = Config {
            zone: self.zone.clone(),
            bucket_address: Some(self.place.address()),
            format: self.test_format,
            retain: self.retain.map_or(Retention::DEFAULT, Retention),
            is_retain_given: self.retain.is_some(),
            lease: self.lease,
            reads: if self.quick_reads { ReadMode::Quick } else { ReadMode::Witnessed },
            commit_target: self.commit_target,
            bucket_writes_per_s: self.bucket_writes_per_s.unwrap_or(writes_per_s),
            bucket_reads_per_s: self.bucket_reads_per_s.unwrap_or(reads_per_s),
            rebalance: self.rebalance,
            threads: self.threads().get(),
            ..Config::new(name, address)
        };
        let bytes = |mb: Option<u32>| mb.map(|mb| u64::from(mb) << 20);
        let memory =
            bytes(self.memory_mb).or_else(memory_limit_bytes).unwrap_or(config.memory_bytes);
        let cache = bytes(self.cache_mb).unwrap_or_else(|| {
            let may_be_shared = self.memory_mb.is_none() && machine_memory_bytes() == Some(memory);
            default_cache_bytes(memory, may_be_shared, config.threads)
        });
        match bytes(self.disk_mb) {
            Some(disk) => config.disk_bytes = disk,
            None => config.disk_growth_bytes = most_default_disk_bytes(memory),
        }
        ensure!(cache <= memory / 2, "--cache-mb may be half of the node's {} MiB", memory >> 20);
        (config.memory_bytes, config.cache_bytes) = (memory, cache);
        self.security.add_to(&mut config);
        config.limits.allows_vectors = self.sqlite_vec;
        Ok(config)
    }
}

fn zone(text: &str) -> Result<String> {
    ensure!((1..=MAX_ZONE_BYTES).contains(&text.len()), "it must have 1 to {MAX_ZONE_BYTES} bytes");
    Ok(text.to_owned())
}

fn host_and_port(text: &str) -> Result<String> {
    let (host, port) = text.rsplit_once(':').unwrap_or_default();
    ensure!(!host.is_empty() && port.parse::<u16>().is_ok(), "it must be HOST:PORT");
    Ok(text.to_owned())
}

fn lease(text: &str) -> Result<Duration> {
    let lease = humantime::parse_duration(text)?;
    ensure!((1..=3600).contains(&lease.as_secs()), "it must be between a second and an hour");
    Ok(lease)
}

fn commit_target(text: &str) -> Result<Duration> {
    let target = humantime::parse_duration(text)?;
    let range = Duration::from_millis(1)..=Duration::from_secs(3600);
    ensure!(range.contains(&target), "it must be between a millisecond and an hour");
    Ok(target)
}

fn rate(text: &str) -> Result<f64> {
    let rate: f64 = text.parse()?;
    ensure!(rate.is_finite() && rate > 0.0, "it must be more than zero");
    Ok(rate)
}
