//! A fleet of node processes to test against.

mod client;
mod command;
mod issuer;
mod operator;
mod socket;

use std::env;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use roost_bucket::{BucketConfig, Server};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

pub use self::client::{Call, Db, Reply};
pub use self::command::{Objects, Ran, run};
pub use self::issuer::Issuer;
pub use self::socket::{Socket, execute};

/// Long enough for a failover on a small, busy machine. Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub fn roost() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_roost"));
    command.env_clear().kill_on_drop(true);
    command.envs(std::env::vars_os().filter(|(name, _)| name == "ROOST_TEST_FORMAT"));
    command
}

fn pid(process: &Child) -> Pid {
    Pid::from_raw(process.id().unwrap() as i32).unwrap()
}

pub fn signal(process: &Child, signal: Signal) {
    kill_process(pid(process), signal).unwrap();
}

pub async fn until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, poll).await.unwrap_or_else(|_| panic!("waited for {what}"));
}

pub struct Fleet {
    nodes: Vec<Option<Node>>,
    pub bucket: Server,
    directory: TempDir,
    /// Present if the fleet has keys.
    keys: Option<Keys>,
    /// Nodes take these as they start.
    pub flags: &'static [&'static str],
    /// Nodes and commands add it to the fleet's prefix as they start.
    pub suffix: &'static str,
}

/// A database's owner, with the epoch and the term of one and the same claim.
pub struct Ownership {
    pub owner: usize,
    /// The node after the owner.
    pub other: usize,
    pub epoch: u64,
    pub term: Value,
}

struct Keys {
    file: PathBuf,
    admin_token: String,
}

struct Node {
    process: Child,
    address: SocketAddr,
}

impl Fleet {
    pub async fn start(size: usize) -> Self {
        Self::start_with(size, None, &[]).await
    }

    pub async fn start_with_flags(size: usize, flags: &'static [&'static str]) -> Self {
        Self::start_with(size, None, flags).await
    }

    /// Only [`Self::get`] sends a token by itself.
    pub async fn start_with_keys(size: usize, issuer: &Issuer) -> Self {
        Self::start_with_keys_and_flags(size, issuer, &[]).await
    }

    pub async fn start_with_keys_and_flags(
        size: usize,
        issuer: &Issuer,
        flags: &'static [&'static str],
    ) -> Self {
        let keys = Keys { file: issuer.keys_file(), admin_token: issuer.token("--admin").await };
        Self::start_with(size, Some(keys), flags).await
    }

    async fn start_with(size: usize, keys: Option<Keys>, flags: &'static [&'static str]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (any_port, data) = ("127.0.0.1:0".parse().unwrap(), directory.path().join("bucket"));
        let bucket = Server::start(any_port, &data, BucketConfig::inject_nothing()).await.unwrap();
        let mut fleet = Self { nodes: Vec::new(), bucket, directory, keys, flags, suffix: "" };
        fleet.add_nodes(size).await;
        fleet
    }

    /// Returns once all the nodes know each other.
    pub async fn add_nodes(&mut self, count: usize) {
        let size = self.size() + count;
        for node in self.size()..size {
            self.nodes.push(None);
            self.start_node(node).await;
        }
        for node in 0..size {
            let knows_all = async || {
                let view = self.get(node, "/fleet").await.json();
                view["nodes"].as_array().unwrap().len() == size
            };
            until("the nodes to meet", knows_all).await;
        }
    }

    /// Returns once the node is ready.
    pub async fn start_node(&mut self, node: usize) {
        let name = format!("n{node}");
        let log = self.directory.path().join(format!("{name}.log"));
        let mut process = roost()
            .arg("serve")
            .args(self.flags)
            .envs(self.store_settings(&name))
            .envs(self.keys.as_ref().map(|keys| ("ROOST_KEYS", &keys.file)))
            .args(["--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--name", &name])
            .args(["--threads=2", "--log-format=json", "--exit-with-stdin", "--data"])
            .arg(self.directory.path().join(&name))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(log).unwrap())
            .spawn()
            .unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line).await.unwrap();
        let address = line.trim().strip_prefix("listening on ").expect("a node").parse().unwrap();
        self.nodes[node] = Some(Node { process, address });
        until("a node to be ready", async || self.get(node, "/ready").await.status == 200).await;
    }

    /// The test bucket, unless `ROOST_TEST_BUCKET` and `ROOST_TEST_ENDPOINT` name another store.
    fn store_settings(&self, node_name: &str) -> Vec<(String, String)> {
        // Gains a test against another store than ours; there is no figure to measure. Off because
        // one must be running. Turn it on after changing the bucket's client, as
        // tests/stores/run.py does. See journal/host.md.
        let Ok(url) = env::var("ROOST_TEST_BUCKET") else {
            let settings = [
                ("ROOST_BUCKET", &*format!("s3://roost/test{}", self.suffix)),
                ("ROOST_ENDPOINT", &self.bucket.endpoint()),
                ("AWS_ACCESS_KEY_ID", node_name),
                ("AWS_SECRET_ACCESS_KEY", "unused"),
            ];
            return settings.map(|(name, value)| (name.into(), value.into())).into();
        };
        let unique = self.directory.path().file_name().unwrap().display();
        let bucket = ("ROOST_BUCKET".into(), format!("{url}/test-{unique}{}", self.suffix));
        let endpoint = env::var("ROOST_TEST_ENDPOINT").map(|url| ("ROOST_ENDPOINT".into(), url));
        let starts = ["AWS_", "AZURE_", "GOOGLE_", "ROOST_BUCKET_WRITES_PER_S"];
        env::vars()
            .filter(|(name, _)| starts.iter().any(|start| name.starts_with(start)))
            .chain([bucket, ("ROOST_STORE_IS_CONFIGURED".into(), "true".into())])
            .chain(endpoint)
            .collect()
    }

    pub fn data(&self, node: usize) -> PathBuf {
        self.directory.path().join(format!("n{node}"))
    }

    /// SIGKILL, and the loss of the node's disk.
    pub async fn kill_and_wipe(&mut self, node: usize) {
        let mut process = self.nodes[node].take().unwrap().process;
        if process.try_wait().unwrap().is_none() {
            process.kill().await.unwrap();
        }
        fs::remove_dir_all(self.data(node)).unwrap();
    }

    pub fn signal(&self, node: usize, which: Signal) {
        signal(&self.node(node).process, which);
    }

    /// The nodes whose processes have ended by themselves.
    pub fn ended(&mut self) -> Vec<usize> {
        let has_ended = |node: &mut Node| node.process.try_wait().unwrap().is_some();
        let nodes = self.nodes.iter_mut().enumerate();
        nodes
            .filter_map(|(index, node)| node.as_mut().is_some_and(has_ended).then_some(index))
            .collect()
    }

    /// Signals a thread of this name that is on a processor, and returns whether there was one.
    #[cfg(target_os = "linux")]
    pub fn signal_running_thread(&self, node: usize, name: &str, which: Signal) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.node(node).process.id().unwrap()));
        let running = threads.unwrap().find_map(|thread| {
            let stat = fs::read_to_string(thread.ok()?.path().join("stat")).ok()?;
            Pid::from_raw(stat.split_once(&format!(" ({name}) R "))?.0.parse().ok()?)
        });
        running.is_some_and(|thread| kill_process(thread, which).is_ok())
    }

    /// The kernel gives a process's signal to any thread that does not block it, and tries this one first.
    #[cfg(target_os = "linux")]
    pub fn signal_by_way_of(&self, node: usize, name: &str, which: Signal) {
        let threads = fs::read_dir(format!("/proc/{}/task", self.node(node).process.id().unwrap()));
        let named = threads.unwrap().find_map(|thread| {
            let stat = fs::read_to_string(thread.ok()?.path().join("stat")).ok()?;
            Pid::from_raw(stat.split_once(&format!(" ({name}) "))?.0.parse().ok()?)
        });
        kill_process(named.unwrap(), which).unwrap();
    }

    pub fn size(&self) -> usize {
        self.nodes.len()
    }

    pub fn is_running(&self, node: usize) -> bool {
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let process = self.nodes[node].as_ref().map(|node| &node.process);
        // One that has been waited for has no id.
        (process.filter(|process| process.id().is_some()))
            .is_some_and(|process| waitid(WaitId::Pid(pid(process)), peek).unwrap().is_none())
    }

    /// Returns once all the node's threads have stopped, which can be well after the signal is sent.
    pub fn freeze(&self, node: usize) {
        self.signal(node, Signal::STOP);
        waitid(WaitId::Pid(pid(&self.node(node).process)), WaitIdOptions::STOPPED).unwrap();
    }

    pub async fn exits_cleanly(&mut self, node: usize) -> bool {
        let Node { mut process, .. } = self.nodes[node].take().unwrap();
        // Waiting would close the node's input, which kills it.
        let _input = process.stdin.take();
        process.wait().await.unwrap().success()
    }

    pub fn log(&self, node: usize) -> Vec<Value> {
        let log = fs::read_to_string(self.directory.path().join(format!("n{node}.log"))).unwrap();
        let whole_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole_lines.map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn address(&self, node: usize) -> SocketAddr {
        self.node(node).address
    }

    pub fn db(&self, node: usize, name: &str) -> Db {
        Db::new(self.address(node), name)
    }

    pub async fn get(&self, node: usize, path: &str) -> Reply {
        self.as_admin(Call::get(self.address(node), path)).send().await
    }

    /// Waits until the node has one.
    pub async fn term_id(&self, node: usize) -> Value {
        let mut term = Value::Null;
        until("a node to have a term", async || {
            term = self.get(node, "/fleet").await.json()["term"].take();
            term.is_string()
        })
        .await;
        term
    }

    /// The terms of this node that its log says were sealed.
    pub fn terms_lost(&self, node: usize) -> Vec<Value> {
        let is_loss = |line: &Value| line["message"] == "this term was sealed; starting afresh";
        self.log(node).into_iter().filter(is_loss).map(|mut line| line["term"].take()).collect()
    }

    /// The database's owner, and the node after it. All nodes must be up.
    pub async fn owner_and_other(&self, name: &str) -> (usize, usize) {
        let Ownership { owner, other, .. } = self.ownership(name).await;
        (owner, other)
    }

    /// Waits until the database has an owner. A join or a takeover can leave it with none.
    pub async fn ownership(&self, name: &str) -> Ownership {
        let describe = async || self.get(0, &format!("/db/{name}")).await.json();
        let mut found = None;
        until("the database to have an owner", async || {
            let first = describe().await;
            let Some(owner) = first["owner"].as_str() else {
                self.as_admin(self.db(0, name).call(&["SELECT roost_epoch()"])).send().await;
                return false;
            };
            let (owner, epoch) = (owner[1..].parse().unwrap(), first["epoch"].as_u64().unwrap());
            let term = self.term_id(owner).await;
            // Every claim raises the epoch, so the term is the one that made this claim.
            let second = describe().await;
            let is_same = second["owner"] == first["owner"] && second["epoch"] == epoch;
            let other = (owner + 1) % self.size();
            found = is_same.then_some(Ownership { owner, other, epoch, term });
            found.is_some()
        })
        .await;
        found.unwrap()
    }

    fn as_admin(&self, call: Call) -> Call {
        match &self.keys {
            Some(keys) => call.token(&keys.admin_token),
            None => call,
        }
    }

    fn node(&self, node: usize) -> &Node {
        self.nodes[node].as_ref().expect("the node is running")
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for node in (0..self.nodes.len()).filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(self.directory.path().join(format!("n{node}.log")));
            eprintln!("--- the log of n{node}\n{}", log.unwrap_or_default());
        }
    }
}
