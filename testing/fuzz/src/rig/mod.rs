//! Real nodes on the simulator's clock, with a bucket and a network that a test may tamper with.
//!
//! The simulator's own bucket and checkers are left out, since they rightly object to a forgery.

mod bucket;
mod network;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_format::Format;
use roost_hrana::Endpoint;
use roost_node::world::{Runtime, World};
use roost_node::{Caller, Config, Damaged, Failure, Node, Request};
use roost_sim::world::{Disk, Host};
use roost_sim::{Logs, Sim};
use serde_json::{Value, json};

pub use self::bucket::{Bucket, Objects};
pub use self::network::Network;
use crate::within_memory;

/// For all the nodes of one run, whose databases together are under 2 MB.
const MEMORY_BYTES: usize = 64 << 20;
const SLEEP_AFTER: Duration = Duration::from_secs(5);

pub struct Rig {
    pub sim: Sim,
    pub bucket: Bucket,
    pub network: Network,
}

impl Rig {
    /// Fails if anything panics, spins, waits for ever or takes too much memory.
    pub fn run<T, F>(seed: u64, objects: Objects, story: impl FnOnce(Self) -> F) -> T
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let output = Arc::new(Mutex::new(None));
        let begin = |sim: Sim| {
            // Every story here damages objects or messages, and a node is right to say so.
            sim.expect_damage();
            let (bucket, network) = (Bucket::new(&sim, objects), Network::new(&sim));
            let (story, output) = (story(Self { sim, bucket, network }), output.clone());
            async move {
                let ended = story.await;
                *output.lock() = Some(ended);
            }
        };
        let report = within_memory(MEMORY_BYTES, || Sim::run(seed, Logs::Off, begin));
        assert_eq!(report.violation, None);
        output.lock().take().expect("the story has ended")
    }

    /// The name is also the node's address.
    pub async fn start(&self, name: &str) -> Result<Node, Damaged> {
        self.start_in(Format::RELEASED, name).await
    }

    /// The same for a node that serves up to `format`, and creates a fleet in that.
    pub async fn start_in(&self, format: Format, name: &str) -> Result<Node, Damaged> {
        self.start_with(Config { format, sleep_after: SLEEP_AFTER, ..Config::new(name, name) })
            .await
    }

    pub async fn start_with(&self, config: Config) -> Result<Node, Damaged> {
        let name = &config.name.clone();
        let process = self.sim.new_process(name);
        let world = World {
            host: Arc::new(Host::new(&self.sim, process)),
            bucket: Arc::new(self.bucket.clone()),
            network: self.network.port(name),
            disk: Arc::new(Disk::new(&self.sim)),
        };
        let started = self.sim.call(process, Some(Runtime::Requests), Node::start(config, world));
        let node = started.await.expect("nothing kills it").map_err(roost_sim::Fleet::damage_in)?;
        self.network.listen(name, node.clone());
        Ok(node)
    }

    pub async fn sleep_s(&self, seconds: u64) {
        self.sim.sleep(Duration::from_secs(seconds)).await;
    }
}

impl Drop for Rig {
    /// The network holds the nodes, and the nodes hold the network.
    fn drop(&mut self) {
        self.network.stop_listening();
    }
}

pub fn request(name: &str, body: impl Into<Bytes>) -> Request {
    let (name, body) =
        (name.parse::<roost_format::DatabaseName>().expect("the name is valid"), body.into());
    Request {
        tenant: name.clone().into(),
        name,
        caller: Caller::ANY_WRITER,
        endpoint: Endpoint::PipelineV3,
        body,
        idempotency_key: None,
        read: None,
        leasing: None,
    }
}

/// The statement's rows, or `None` if the request or the statement failed. Its text is its key.
pub async fn rows(node: &Node, name: &str, sql: &str) -> Option<Value> {
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]});
    let request = Request { idempotency_key: Some(sql.into()), ..request(name, body.to_string()) };
    let reply: Result<Bytes, Failure> = node.request(request).await;
    let mut reply: Value = serde_json::from_slice(&reply.ok()?).ok()?;
    reply.pointer_mut("/results/0/response/result/rows").map(Value::take)
}
