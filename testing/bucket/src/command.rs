//! The bucket as a process.

use std::io::{self, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{BucketConfig, Latency, Members, Server, Settings};

/// Serve a test bucket that speaks S3. It injects nothing unless asked.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The address to serve on; port 0 picks a free one
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    // Gains more ports for callers. Off because a small fleet has enough. Turn it on for a large
    // fleet on one machine. The gain was not measured, and no journal entry covers it.
    /// More addresses. A large fleet on one machine runs out of ports if it all dials one
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',')]
    pub also_listen: Vec<SocketAddr>,
    /// The directory that holds the objects
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    // With `--member`, gains more bandwidth than one machine has: `peak` moves 350 MB/s. Off
    // because one machine is enough for most runs. Requests are relayed, and a PUT's median was 106
    // ms where the set latency's is 100. Turn it on for a fleet on many machines. See
    // journal/real-machines.md.
    /// Spread one bucket over these machines. Give them all the same list and the same settings
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = resolve, requires = "member")]
    pub members: Vec<SocketAddr>,
    /// This machine's place in --members, from 0
    #[arg(long, value_name = "I", requires = "members")]
    pub member: Option<usize>,
    // This and the limits and faults below gain a bucket that is as slow and unreliable as a real
    // one: with `cloud` a PUT took 103 ms at p50, against 1.5 with none. What each fault finds was
    // not measured. Off so that a test meets only what it names. Turn them on to measure waits, or
    // to test a fault. See journal/test-bucket.md.
    /// How long a request takes
    #[arg(long, value_enum, default_value_t = Latency::None)]
    pub latency: Latency,
    /// The share of the latency's variance that all of one caller's requests have in common
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub correlation: f64,
    /// The time in which that common part changes
    #[arg(long, value_name = "SECONDS", default_value_t = BucketConfig::inject_nothing().correlation_s)]
    pub correlation_s: f64,
    /// PUTs, LISTs and deleted keys a second, beyond which callers get 503
    #[arg(long, value_name = "RATE")]
    pub writes_per_s: Option<f64>,
    /// GETs and HEADs a second, beyond which callers get 503
    #[arg(long, value_name = "RATE")]
    pub reads_per_s: Option<f64>,
    /// The ranges of keys among which the control command `cut_ranges` divides those two limits
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub ranges: usize,
    /// PUTs and deletes of one key a second, beyond which callers get 429
    #[arg(long, value_name = "RATE")]
    pub key_writes_per_s: Option<f64>,
    /// The speed of one request
    #[arg(long, value_name = "SPEED")]
    pub stream_mb_s: Option<f64>,
    /// The speed of all requests together
    #[arg(long, value_name = "SPEED")]
    pub total_mb_s: Option<f64>,
    /// Requests that hang for a while
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub stall_fraction: f64,
    /// For how many seconds they hang
    #[arg(long, value_name = "MIN,MAX", default_value = "2,8", value_parser = parse_pair)]
    pub stall_s: [f64; 2],
    /// Requests that are applied, although the caller gets an error
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub lost_reply_fraction: f64,
    /// Writes that get an error, and are applied 1 to 30 s later
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub late_write_fraction: f64,
    /// Conditional writes that get 409 and are not applied
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub conflict_fraction: f64,
    #[command(flatten)]
    pub settings: Settings,
}

impl Args {
    pub fn config(&self) -> BucketConfig {
        BucketConfig {
            latency: self.latency,
            correlation: self.correlation,
            correlation_s: self.correlation_s,
            ranges: self.ranges,
            key_writes_per_s: self.key_writes_per_s,
            writes_per_s: self.writes_per_s,
            reads_per_s: self.reads_per_s,
            stream_mb_s: self.stream_mb_s,
            total_mb_s: self.total_mb_s,
            stall_fraction: self.stall_fraction,
            stall_s: self.stall_s,
            lost_reply_fraction: self.lost_reply_fraction,
            late_write_fraction: self.late_write_fraction,
            conflict_fraction: self.conflict_fraction,
        }
    }
}

/// The first address of `HOST:PORT`.
pub fn resolve(address: &str) -> anyhow::Result<SocketAddr> {
    address.to_socket_addrs()?.next().context("the host has no address")
}

fn parse_pair(text: &str) -> anyhow::Result<[f64; 2]> {
    let (min, max) = text.split_once(',').ok_or_else(|| anyhow::anyhow!("expected MIN,MAX"))?;
    Ok([min.trim().parse()?, max.trim().parse()?])
}

/// Serves until the process is killed, which is safe at any moment. Once it is ready it prints
/// `listening on ADDR`.
pub fn run(args: Args) -> anyhow::Result<()> {
    // The usual soft limit of 1,024 is too few for a fleet's connections. If it cannot be raised,
    // the server lives within it.
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let members = match args.member {
        Some(own) => Members::new(args.members.clone(), own)?,
        None => Members::alone(args.listen),
    };
    let socket = Server::bind(args.listen)?;
    let server = Server::start_blocking(socket, &args.data, args.config(), members)?;
    server.set_settings(args.settings);
    args.also_listen.iter().try_for_each(|&address| server.also_listen(address))?;
    writeln!(io::stdout(), "listening on {}", server.address())?;
    loop {
        std::thread::park();
    }
}
