//! A bucket and its nodes, as real processes on this machine.

mod disk;
mod janitor;
mod network;
mod node;
mod process;
mod proxy;
mod settings;
mod shim;
pub mod usage;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::select_ok;
use parking_lot::Mutex;
use roost_bucket::{BucketConfig, Control};
use roost_format::DatabaseName;
use roost_format::PlacementRecord;
use rustix::process::Signal;
use serde::Deserialize;
use tokio::net::TcpListener;

pub use self::disk::DiskCopy;
use self::janitor::Janitor;
use self::network::Network;
pub use self::node::Node;
use self::process::Process;
pub use self::proxy::Cut;
use self::proxy::Links;
use self::settings::{Settings, serve_takes};
use self::shim::Shim;
use crate::http::Http;
use crate::timeline::FaultKind;
use crate::tokens::{self, Tokens};
use crate::workload::Workload;

pub const BUCKET_NAME: &str = "lab";

const START_LIMIT: Duration = Duration::from_secs(90);
/// A database has no owner for a moment whenever it moves.
const OWNER_LIMIT: Duration = Duration::from_secs(10);
const POLL_PAUSE_MAX: Duration = Duration::from_millis(100);
/// A budget, in requests a second, that no node will come near.
const NO_BUDGET: f64 = 1e6;

/// Where a run finds its programs and keeps its files.
pub struct Paths {
    pub roost: PathBuf,
    pub lab: PathBuf,
    pub logs: PathBuf,
    /// The run's data goes into a directory of its own inside this one.
    pub scratch: PathBuf,
}

/// A node's answer to `GET /fleet`.
#[derive(Deserialize)]
pub struct View {
    /// `None` while the node is out of the fleet.
    pub term: Option<String>,
    pub nodes: Vec<Member>,
    pub terms_lost: u64,
    /// Empty from a build that does not place by load.
    #[serde(default)]
    pub placement: PlacementRecord,
    /// `None` from a build that does not count them.
    pub peer_bytes: Option<u64>,
    pub uncheckpointed_bytes: Option<u64>,
}

impl View {
    pub async fn of(http: &Http, node: SocketAddr) -> Result<Self> {
        Ok(serde_json::from_slice(&http.get(node, "/fleet").await?)?)
    }

    pub fn lists(&self, term: &str) -> bool {
        self.nodes.iter().any(|member| member.term == term)
    }
}

#[derive(Deserialize)]
pub struct Member {
    pub name: String,
    pub term: String,
}

/// A node's answer to `GET /db/NAME`.
#[derive(Deserialize)]
struct Description {
    owner: Option<String>,
}

/// Dropping it kills its processes and removes its data.
pub struct Fleet {
    /// The nodes that will join later come last.
    pub nodes: Vec<Node>,
    pub bucket: Control,
    pub tokens: Tokens,
    cores: usize,
    threads_per_node: usize,
    bucket_process: Mutex<Process>,
    founders: usize,
    settings: Settings,
    /// Only a workload that cuts peers pays for proxies.
    links: Option<Links>,
    http: Http,
    paths: Paths,
    config: BucketConfig,
    janitor: Janitor,
    network: Network,
}

impl Fleet {
    /// Starts the bucket, which injects nothing for now, and no node.
    pub async fn prepare(workload: &Workload, paths: Paths) -> Result<Self> {
        let network = Network::claim()?;
        let janitor = Janitor::start(&paths.scratch)?;

        let mut command = Command::new(&paths.lab);
        command.args(["bucket", "--listen", &network.bucket().to_string(), "--data"]);
        command.arg(janitor.dir().join("bucket"));
        command.args(network.bucket_doors().map(|door| format!("--also-listen={door}")));
        let log = paths.logs.join("bucket.log");
        let bucket_process = Mutex::new(Process::spawn(command, &log, &janitor)?);
        let bucket = Control::new(network.bucket());
        bucket.wait_ready(START_LIMIT).await.with_context(|| format!("see {}", log.display()))?;

        let cores = std::thread::available_parallelism()?.get();
        let fair_share = (cores / workload.fleet.nodes).max(1);
        let threads_per_node = workload.fleet.threads.unwrap_or(fair_share);
        let cuts_peers = workload.faults.iter().any(|fault| {
            matches!(fault.kind, FaultKind::Cut | FaultKind::CutPeers | FaultKind::CutLink)
        });
        let takes = |argument: &str| serve_takes(&paths.roost, argument);
        let mut settings = Settings::new(&workload.fleet, threads_per_node, takes)?;
        let mut tokens = Tokens::default();
        if workload.needs_keys() {
            let [private, public] = ["roost.key", "roost.pub"].map(|name| janitor.dir().join(name));
            tokens::generate_keys(&paths.roost, &private, &public)?;
            tokens = Tokens::sign(workload, &paths.roost, &private)?;
            settings.require_tokens(&public);
        }
        Ok(Self {
            nodes: lay_out_nodes(workload, &network, janitor.dir(), &paths.logs)?,
            bucket,
            cores,
            threads_per_node,
            bucket_process,
            founders: workload.fleet.nodes,
            settings,
            links: cuts_peers.then(Links::default),
            http: Http::new(tokens.admin()),
            tokens,
            paths,
            config: workload.bucket,
            janitor,
            network,
        })
    }

    /// What a reader of its figures should know about it.
    pub fn describe(&self) -> Vec<String> {
        let Self { cores, threads_per_node, .. } = self;
        let proxies =
            " Peers talked through the lab's proxies, whose CPU counts as the generator's.";
        let machine = format!(
            "The nodes, with {threads_per_node} threads each, shared {cores} cores with the bucket and the generator.{}",
            if self.links.is_some() { proxies } else { "" }
        );
        self.settings.omissions.iter().cloned().chain([machine]).collect()
    }

    pub fn names(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.name.clone()).collect()
    }

    pub fn bucket_address(&self) -> SocketAddr {
        self.network.bucket()
    }

    pub fn client_addresses(&self) -> Vec<SocketAddr> {
        self.nodes.iter().map(|node| node.addresses.client).collect()
    }

    /// Makes the bucket behave as the workload says, and waits until all nodes know each other.
    pub async fn start(&self) -> Result<()> {
        self.bucket.set_config(&self.config).await?;
        let founders = &self.nodes[..self.founders];
        for node in founders {
            self.start_node(node).await?;
        }
        self.settle(founders).await
    }

    /// Kills every node and wipes every disk, leaving a bucket that injects nothing.
    pub async fn raze(&self) -> Result<()> {
        for node in &self.nodes {
            node.tell_to_end(Signal::KILL)?;
        }
        for node in &self.nodes {
            node.ended().await?;
            node.wipe()?;
            node.mend_disk()?;
        }
        self.set_cuts(Vec::new());
        self.bucket.lift_all().await?;
        self.bucket.set_config(&BucketConfig::inject_nothing()).await
    }

    /// Starts new nodes, with no budget to slow them, in place of a fleet that was razed.
    pub async fn start_afresh(&self) -> Result<()> {
        for node in &self.nodes {
            self.launch(node, [Some(NO_BUDGET); 2]).await?;
        }
        self.settle(&self.nodes).await
    }

    pub async fn start_node(&self, node: &Node) -> Result<()> {
        self.launch(node, [self.config.writes_per_s, self.config.reads_per_s]).await
    }

    pub fn set_cuts(&self, cuts: Vec<Cut>) {
        if let Some(links) = &self.links {
            links.set_cuts(cuts);
        }
    }

    pub async fn view(&self, node: &Node) -> Result<View> {
        View::of(&self.http, node.addresses.client).await
    }

    /// The index of the node that owns `database`, according to the first node that can say.
    pub async fn owner_of(&self, database: &DatabaseName) -> Result<usize> {
        let ask = async |node: &Node| {
            let reply = self.http.get(node.addresses.client, &format!("/db/{database}")).await?;
            let Description { owner } = serde_json::from_slice(&reply)?;
            let is_owner = |node: &Node| Some(&node.name) == owner.as_ref();
            self.nodes.iter().position(is_owner).context("it has no owner")
        };
        let mut owner = None;
        let is_found = async || {
            let asks = self.nodes.iter().map(|node| Box::pin(ask(node)));
            owner = select_ok(asks).await.ok().map(|(owner, _)| owner);
            Ok(owner.is_some())
        };
        let found = until(OWNER_LIMIT, is_found).await;
        found.ok().and(owner).with_context(|| format!("no node owns {database}"))
    }

    pub fn bucket_cpu(&self) -> Duration {
        self.bucket_process.lock().cpu()
    }

    pub fn ensure_bucket_runs(&self) -> Result<()> {
        match self.bucket_process.lock().exit()? {
            Some(status) => {
                bail!("the bucket exited ({status}); see {}", self.paths.logs.display())
            }
            None => Ok(()),
        }
    }

    async fn launch(
        &self,
        node: &Node,
        [writes_per_s, reads_per_s]: [Option<f64>; 2],
    ) -> Result<()> {
        ensure!(node.life().is_none(), "{} is running already", node.name);
        let mut command = disk::fillable(&self.paths.roost);
        command.arg("serve").args(self.settings.of_node(node.index));
        for (kind, budget) in [("writes", writes_per_s), ("reads", reads_per_s)] {
            command.arg(format!("--bucket-{kind}-per-s={}", budget.unwrap_or(NO_BUDGET).ceil()));
        }
        // Real credentials are none of the test bucket's business.
        for (name, _) in std::env::vars_os() {
            if name.as_encoded_bytes().starts_with(b"AWS_") {
                command.env_remove(name);
            }
        }
        command.env("AWS_SECRET_ACCESS_KEY", "lab").env("AWS_REGION", "us-east-1");
        node.identify(&mut command);

        let mut proxy = None;
        if let Some(links) = &self.links {
            let listener = TcpListener::bind(node.addresses.proxy).await?;
            proxy = Some(links.proxy(listener, node.addresses.peer));
            command.arg(format!("--advertise={}", node.addresses.proxy));
        }
        node.begin_life(Process::spawn(command, &node.log, &self.janitor)?, proxy)
    }

    /// One node is asked at a time. Each answer lists the whole fleet, and hundreds of them ten times a second
    /// would take the CPU that the nodes need to start.
    async fn settle(&self, nodes: &[Node]) -> Result<()> {
        let deadline = Instant::now() + START_LIMIT;
        for node in nodes {
            let is_settled = async || {
                let is_settled = self.is_ready_and_knows(node, nodes).await.unwrap_or(false);
                if !is_settled {
                    nodes.iter().try_for_each(Node::ensure_no_crash)?;
                }
                Ok(is_settled)
            };
            let waiting = || format!("waiting for {} to be ready and know its peers", node.name);
            until(deadline - Instant::now(), is_settled).await.with_context(waiting)?;
        }
        Ok(())
    }

    async fn is_ready_and_knows(&self, node: &Node, peers: &[Node]) -> Result<bool> {
        self.http.get(node.addresses.client, "/ready").await?;
        let view = self.view(node).await?;
        Ok(peers.iter().all(|peer| view.nodes.iter().any(|member| member.name == peer.name)))
    }
}

pub fn node_name(index: usize) -> String {
    format!("n{index}")
}

fn lay_out_nodes(
    workload: &Workload,
    network: &Network,
    data: &Path,
    logs: &Path,
) -> Result<Vec<Node>> {
    let lay_out = |index| {
        let name = node_name(index);
        let may_suffer =
            |kind| workload.faults.iter().any(|fault| fault.kind == kind && fault.may_hit(index));
        let (disk, log) = (data.join(&name), logs.join(format!("{name}.log")));
        let clock = may_suffer(FaultKind::ClockJump).then(|| Shim::wall_clock(data, &name));
        let hangs = may_suffer(FaultKind::HungDisk).then(|| Shim::disk(data, &name, &disk));
        Ok(Node::new(
            index,
            network.node(index)?,
            disk,
            log,
            clock.transpose()?,
            hangs.transpose()?,
        ))
    };
    (0..workload.nodes_ever()).map(lay_out).collect()
}

/// Looks often at first, since most conditions come true at once.
async fn until(limit: Duration, mut is_true: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    let started = Instant::now();
    while !is_true().await? {
        ensure!(started.elapsed() < limit, "gave up after {limit:?}");
        tokio::time::sleep((started.elapsed() / 8).min(POLL_PAUSE_MAX)).await;
    }
    Ok(())
}
