//! Measures what a steady rate of PUTs costs the bucket, which runs as a child process. Linux only.
//!
//! ```text
//! cargo run --release -p roost-bucket --example put_rate -- --listen 127.0.0.1:0 --data /tmp/put-rate
//! ```
//!
//! The bucket's own flags, such as `--latency cloud`, apply. The directory must not exist yet, and
//! is removed at the end.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Parser;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::{ObjectStore, PutMode, RetryConfig};
use roost_bucket::Control;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CALLERS: u32 = 80;
const IN_FLIGHT_PER_CALLER_MAX: usize = 100;
/// Linux reports CPU time in hundredths of a second.
const TICK_S: f64 = 0.01;

#[derive(Clone, Parser)]
struct Options {
    /// PUTs a second, from 80 callers together
    #[arg(long, default_value_t = 10_000)]
    rate: u32,
    /// The size of each object
    #[arg(long, default_value_t = 4_096)]
    bytes: usize,
    #[arg(long, default_value_t = 30)]
    seconds: u32,
    // Gains a load like a log's, whose slots are reused: 40 s at 400 MB/s left 4,272 MB on disk.
    // Off so that PUTs are timed alone. Turn it on for large objects. See journal/test-bucket.md.
    /// Delete the objects, a second's worth at a time, once they are this old
    #[arg(long)]
    lifetime_s: Option<u32>,
    #[arg(long, hide = true)]
    serve: bool,
    #[command(flatten)]
    bucket: roost_bucket::Args,
}

fn main() -> Result<()> {
    let options = Options::parse();
    if options.serve {
        return roost_bucket::run(options.bucket);
    }
    std::fs::create_dir(&options.bucket.data).context("creating the data directory")?;
    let outcome = tokio::runtime::Runtime::new()?.block_on(measure(&options));
    std::fs::remove_dir_all(&options.bucket.data)?;
    outcome
}

async fn measure(options: &Options) -> Result<()> {
    let bucket = BucketProcess::start()?;
    let start = Instant::now() + Duration::from_secs(1);
    let callers =
        (0..CALLERS).map(|n| tokio::spawn(call(options.clone(), bucket.address, n, start)));
    let callers = join_all(callers);
    sleep_until(start + Duration::from_secs(options.seconds.into()) / 2).await;
    let (halfway, halfway_cpu_s) = (Instant::now(), bucket.cpu_s()?);
    let open_files = bucket.open_files()?;
    let mut waits = Vec::new();
    for caller in callers.await {
        waits.extend(caller??);
    }
    let (elapsed_s, cpu_s) = (start.elapsed().as_secs_f64(), bucket.cpu_s()?);
    waits.sort();
    let puts = waits.len() as f64;
    let wait = |quantile: f64| waits[((puts - 1.0) * quantile) as usize];
    let stats = Control::new(bucket.address).stats().await?;
    println!("{puts} PUTs and {} deletes in {elapsed_s:.1} s", stats.total.deleted_keys);
    println!("wait: p50 {:.1?}, p99 {:.1?}, max {:.1?}", wait(0.5), wait(0.99), wait(1.0));
    println!("CPU: {:.2} cores, {:.0} us a PUT", cpu_s / elapsed_s, cpu_s / puts * 1e6);
    let late_cores = (cpu_s - halfway_cpu_s) / (elapsed_s - (halfway - start).as_secs_f64());
    println!("CPU in the second half: {late_cores:.2} cores");
    println!("open files halfway: {open_files}, peak memory: {}", bucket.peak_memory()?);
    let (stored, disk) = (stats.stored_total().bytes, disk_bytes(&options.bucket.data)?);
    println!("{} MB of objects on {} MB of disk", stored / 1_000_000, disk / 1_000_000);

    drop(bucket);
    let killed = Instant::now();
    let bucket = BucketProcess::start()?;
    let (restart, mut objects) = (killed.elapsed(), 0);
    Control::new(bucket.address).for_each_object("load", "", |_, _| objects += 1).await?;
    let listing = killed.elapsed() - restart;
    println!("after a kill: ready in {restart:.1?}, {objects} objects listed in {listing:.1?}");
    Ok(())
}

/// One caller's open loop. A wait runs from when its PUT was due.
async fn call(
    options: Options,
    bucket: SocketAddr,
    n: u32,
    start: Instant,
) -> Result<Vec<Duration>> {
    let s3 = AmazonS3Builder::new()
        .with_endpoint(format!("http://{bucket}"))
        .with_allow_http(true)
        .with_bucket_name("load")
        .with_access_key_id(format!("caller-{n}"))
        .with_secret_access_key("anything")
        .with_unsigned_payload(true)
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
        .build()?;
    let body: Bytes = rand::random_iter().take(options.bytes).collect();
    let key = move |slot: u32| object_store::path::Path::from(format!("log/{n:016x}/{slot:016x}"));
    let per_s = (options.rate / CALLERS).max(1);
    let room = Arc::new(Semaphore::new(IN_FLIGHT_PER_CALLER_MAX));
    let (mut puts, mut deletes) = (Vec::new(), Vec::new());
    for slot in 0..per_s * options.seconds {
        let due = start + Duration::from_secs(u64::from(slot * CALLERS + n)) / (per_s * CALLERS);
        sleep_until(due).await;
        let (client, body, place) = (s3.clone(), body.clone(), room.clone().acquire_owned().await?);
        puts.push(tokio::spawn(async move {
            let _place = place;
            let put = client.put_opts(&key(slot), body.into(), PutMode::Create.into()).await;
            put.map(|_| due.elapsed())
        }));
        if let Some(lifetime_s) = options.lifetime_s
            && let Some(end) = slot.checked_sub(lifetime_s * per_s)
            && (slot + n).is_multiple_of(per_s)
        {
            let old = stream::iter(end.saturating_sub(per_s)..end).map(move |slot| Ok(key(slot)));
            deletes.push(tokio::spawn(s3.delete_stream(old.boxed()).try_collect::<Vec<_>>()));
        }
    }
    for delete in deletes {
        delete.await??;
    }
    stream::iter(puts).then(async |put| Ok(put.await??)).try_collect().await
}

struct BucketProcess {
    child: Child,
    address: SocketAddr,
}

impl BucketProcess {
    fn start() -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .args(std::env::args().skip(1))
            .arg("--serve")
            .stdout(Stdio::piped())
            .spawn()?;
        let mut line = String::new();
        BufReader::new(child.stdout.take().context("no stdout")?).read_line(&mut line)?;
        let address = line.trim().strip_prefix("listening on ").context("the bucket failed")?;
        Ok(Self { address: address.parse()?, child })
    }

    fn cpu_s(&self) -> Result<f64> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.child.id()))?;
        let user_and_system = stat.split(' ').skip(13).take(2);
        user_and_system.map(|ticks| Ok(ticks.parse::<f64>()? * TICK_S)).sum()
    }

    fn open_files(&self) -> Result<usize> {
        Ok(std::fs::read_dir(format!("/proc/{}/fd", self.child.id()))?.count())
    }

    fn peak_memory(&self) -> Result<String> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.id()))?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        Ok(peak.context("no VmHWM")?.trim().into())
    }
}

impl Drop for BucketProcess {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn disk_bytes(dir: &Path) -> Result<u64> {
    std::fs::read_dir(dir)?.map(|file| Ok(file?.metadata()?.blocks() * 512)).sum()
}
