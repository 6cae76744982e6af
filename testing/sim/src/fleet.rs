//! The machines, and the nodes that start and die on them.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, select};
use parking_lot::Mutex;
use roost_format::catalogue::Head;
use roost_format::keys::Shard;
use roost_format::{FleetRecord, Format, PolicyRecord, Secret, Stored, keys};
use roost_node::world::{self, Runtime, World};
use roost_node::{
    Account, Address, Adoption, Config, Damaged, Failure, Inspector, Node, Operator, Request,
    Ruling, StaysOut, Upgrade, upgrade_fleet,
};
use roost_protocol::scheduler::tuning::cpu::SURPLUS_HELD;
use roost_tools::backup::{
    Backup, Generation, Restore, Restored, Stopped, Totals, View, is_unrestored_backup, start_node,
};

use crate::Sim;
use crate::check::{Audit, require};
use crate::record::Logs;
use crate::world::{Bucket, Climate, Disk, Host, Machine, Network};

const JOIN_LIMIT: Duration = Duration::from_secs(60);
const LONGEST_COMMAND: Duration = Duration::from_secs(3600);
const OPERATOR: Machine = Machine(9999);

pub struct Fleet {
    pub sim: Sim,
    pub bucket: Bucket,
    pub network: Network,
    pub audit: Audit,
    /// Every node's, but for the name and the address.
    pub config: Config,
    disks: Mutex<BTreeMap<Machine, Disk>>,
    running: Mutex<BTreeMap<Machine, Host>>,
    draining: Mutex<BTreeSet<Machine>>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unanswered {
    /// No node listens there.
    Refused,
    /// The node died with the request inside.
    Broken,
    Failed(Failure),
}

#[derive(Clone, Copy)]
pub struct BackupOptions {
    pub checks_all: bool,
    pub keep: Option<u32>,
    pub requests_per_s: f64,
    /// The run is killed after this long.
    pub life: Duration,
}

impl Default for BackupOptions {
    fn default() -> Self {
        Self {
            checks_all: false,
            keep: None,
            requests_per_s: 1000.0,
            life: Duration::from_secs(600),
        }
    }
}

impl Fleet {
    /// Whose route is taken by the commands that are given none.
    pub const OPERATOR: Machine = OPERATOR;

    /// What a run reaches each time that a node sheds a request.
    pub const SHED: &str = "client: shed";

    pub fn new(sim: &Sim, config: Config, climate: Climate) -> Arc<Self> {
        let audit = Audit::new(sim);
        let (bucket, network) = (Bucket::new(sim, audit.clone(), climate), Network::new(sim));
        Self::on(sim, config, bucket, network, audit)
    }

    /// A second fleet on the same network, with a copy of the bucket and no nodes yet. Its audit
    /// checks nothing, since it has not seen the bucket's past.
    pub fn on_a_copy(&self) -> Arc<Self> {
        let audit = Audit::new(&self.sim);
        audit.stop();
        let bucket = self.bucket.copy(audit.clone());
        Self::on(&self.sim, self.config.clone(), bucket, self.network.clone(), audit)
    }

    /// The same, with nothing in its bucket.
    pub fn on_an_empty_bucket(&self) -> Arc<Self> {
        let audit = Audit::new(&self.sim);
        audit.stop();
        let bucket =
            Bucket::new(&self.sim, audit.clone(), Climate::steady(Duration::from_millis(100)));
        Self::on(&self.sim, self.config.clone(), bucket, self.network.clone(), audit)
    }

    fn on(sim: &Sim, config: Config, bucket: Bucket, network: Network, audit: Audit) -> Arc<Self> {
        let (disks, running, draining) = Default::default();
        Arc::new(Self {
            sim: sim.clone(),
            bucket,
            network,
            audit,
            config,
            disks,
            running,
            draining,
        })
    }

    /// Every machine that has ever run a node.
    pub fn machines(&self) -> Vec<Machine> {
        self.disks.lock().keys().copied().collect()
    }

    pub fn running(&self) -> Vec<Machine> {
        self.running.lock().keys().copied().collect()
    }

    pub fn host(&self, machine: Machine) -> Option<Host> {
        self.running.lock().get(&machine).cloned()
    }

    pub fn disk(&self, machine: Machine) -> Disk {
        self.disks.lock().entry(machine).or_insert_with(|| Disk::new(&self.sim)).clone()
    }

    pub fn node(&self, machine: Machine) -> Option<Node> {
        self.network.listener(machine).map(|(_, node)| node)
    }

    /// Does nothing if a node runs there already.
    pub fn start(&self, machine: Machine) -> Host {
        self.start_with(machine, self.config.clone())
    }

    /// The same, for a node that is unlike the others. The retention belongs to the fleet, so if that
    /// differs, an operator first sets it.
    pub fn start_with(&self, machine: Machine, config: Config) -> Host {
        if let Some(host) = self.host(machine) {
            return host;
        }
        self.sim.log(Logs::Events, format_args!("{machine:?} starts"));
        let name = format!("{machine:?}");
        let process = self.sim.new_process(&name);
        let host = Host::new(&self.sim, process).on(machine);
        self.running.lock().insert(machine, host.clone());
        let config = Config { address: name.clone(), name, ..config };
        let (world, network) = (self.world(machine, &host), self.network.clone());
        let retain = Some(config.retain.0).filter(|&retain| retain != self.config.retain.0);
        let main = async move {
            if let Some(retain) = retain {
                let operator = Operator::new(world.host.clone(), world.bucket.clone());
                let changed =
                    operator.change_settings(false, |settings| settings.retain = retain).await;
                changed.expect("the fleet's settings are intact");
            }
            let node = start_node(config, world).await.expect("the fleet's record is intact");
            network.listen(machine, process, node);
        };
        self.sim.spawn(process, Some(Runtime::Requests), main.boxed());
        host
    }

    /// Why a node on a new machine would refuse to start, if it would.
    pub async fn refusal_to_start(&self) -> Option<Damaged> {
        let (machine, process) = (Machine(self.machines().len()), self.sim.new_process("trial"));
        let world = self.world(machine, &Host::new(&self.sim, process));
        let start = start_node(self.config.clone(), world).map(Result::err);
        let refusal = self.sim.call(process, Some(Runtime::Requests), start).await;
        self.sim.kill(process);
        refusal.flatten().map(Self::damage_in)
    }

    /// All simulated nodes have the same flags, so only damage keeps one out.
    pub fn damage_in(refusal: StaysOut) -> Damaged {
        let StaysOut::Damaged(damaged) = refusal else { panic!("{refusal}") };
        damaged
    }

    /// Reads the bucket as `roost verify` does, by the route of a machine that runs no node.
    pub async fn inspect<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        machine: Machine,
        requests_per_s: f64,
        work: impl FnOnce(Inspector) -> F + Send + 'static,
    ) -> T {
        let process = self.sim.new_process("inspector");
        let (host, bucket) = (Arc::new(Host::new(&self.sim, process)), self.bucket.port(machine));
        let work = async move { work(Inspector::new(host, bucket, requests_per_s)).await };
        let outcome = self.sim.call(process, Some(Runtime::Requests), work).await;
        self.sim.kill(process);
        outcome.expect("nothing else kills it")
    }

    /// The same for a generation of the backup here, by default the latest. With none it reads the fleet here.
    pub async fn inspect_generation<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        machine: Machine,
        generation: Option<u64>,
        work: impl FnOnce(Inspector) -> F + Send + 'static,
    ) -> T {
        self.try_to_inspect_generation(machine, generation, work).await.expect("it stays readable")
    }

    /// The same, unless the generation is pruned meanwhile, or its index is damaged.
    pub async fn try_to_inspect_generation<T, F>(
        &self,
        machine: Machine,
        generation: Option<u64>,
        work: impl FnOnce(Inspector) -> F + Send + 'static,
    ) -> Result<T, Stopped>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let bucket = self.bucket.port(machine);
        let read = move |host| async move {
            let (inspector, view) = reader(host, bucket, generation, 1e6).await;
            let Some(view) = view else { return Ok(work(inspector).await) };
            match select(pin!(work(inspector)), pin!(view.until_stopped())).await {
                Either::Left((done, _)) => Ok(done),
                Either::Right((why, _)) => Err(why),
            }
        };
        self.run_command(LONGEST_COMMAND, read).await.expect("nothing kills it")
    }

    /// Runs `roost backup` into the bucket of `target`. `None` if it was killed, as it is after `life`.
    pub async fn back_up(
        &self,
        machine: Machine,
        target: &Self,
        checks_all: bool,
        life: Duration,
    ) -> Option<Result<Totals, Stopped>> {
        let options = BackupOptions { checks_all, life, ..BackupOptions::default() };
        self.back_up_with(machine, target, options).await
    }

    pub async fn back_up_with(
        &self,
        machine: Machine,
        target: &Self,
        BackupOptions { checks_all, keep, requests_per_s, life }: BackupOptions,
    ) -> Option<Result<Totals, Stopped>> {
        target.bucket.expect_layout_of(&self.bucket);
        let [original, target] = [self, target].map(|fleet| fleet.bucket.port(machine));
        let work = move |host: Arc<Host>| async move {
            let original = &reader(host.clone(), original, None, requests_per_s).await.0;
            let target = Inspector::new(host, target, 1000.0);
            Backup { original, target, checks_all, keep, address: Default::default() }
                .run(drop)
                .await
        };
        self.run_command(life, work).await
    }

    /// Runs `roost backup restore` from the backup here. `None` if it was killed, as it is after `life`.
    pub async fn restore(
        &self,
        generation: Option<u64>,
        target: &Self,
        life: Duration,
    ) -> Option<Result<Restored, Stopped>> {
        target.bucket.expect_layout_of(&self.bucket);
        let buckets = [self, target].map(|fleet| fleet.bucket.port(OPERATOR));
        let work = move |host: Arc<Host>| async move {
            let [backup, target] = buckets.map(|it| Inspector::new(host.clone(), it, 1000.0));
            Restore { backup, target, generation }.run(drop).await
        };
        self.run_command(life, work).await
    }

    /// Does what `roost fleet adopt` does, for the fleet that nodes know at this `address`.
    pub async fn adopt(&self, address: Address) -> Adoption {
        let bucket = self.bucket.port(OPERATOR);
        let work =
            move |host| async move { Operator::new(host, bucket).adopt(&address, false).await };
        let ended = self.run_command(LONGEST_COMMAND, move |host: Arc<Host>| work(host)).await;
        ended.expect("nothing kills it").expect("the fleet's record is intact")
    }

    async fn run_command<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        life: Duration,
        work: impl FnOnce(Arc<Host>) -> F,
    ) -> Option<T> {
        let process = self.sim.new_process("command");
        let work = work(Arc::new(Host::new(&self.sim, process)));
        let ended = self.sim.call(process, Some(Runtime::Requests), work);
        let outcome = self.sim.within(life, ended).await.flatten();
        self.sim.kill(process);
        outcome
    }

    /// Leaves the bucket as the first node of a build with that format would.
    pub fn create_in(&self, format: Format) {
        self.create_with(format, keys::Layout::of_a_new_fleet(format));
    }

    /// The same, or with the other layout as a fleet that has been upgraded to it.
    pub fn create_with(&self, format: Format, layout: keys::Layout) {
        let fleet =
            FleetRecord { secret: Secret::drawn(|| self.sim.dice().bits()).0, format, layout };
        let policy = PolicyRecord::default();
        self.bucket.preload(vec![
            (keys::POLICY.into(), policy.encode()),
            (keys::FLEET.into(), fleet.encode()),
        ]);
        let head = |part| (keys::catalogue_head(part), Head::new(part, 0, true).encode());
        self.bucket.preload(Shard::all().filter(|_| format >= Format::V5).map(head).collect());
        let index = (keys::INDEX_HEAD.into(), roost_format::index::Head::default().encode());
        self.bucket.preload(Vec::from_iter((format >= Format::V5).then_some(index)));
    }

    /// Does what `roost upgrade` does, by the route of a machine that runs no node.
    pub async fn upgrade(&self) -> Upgrade {
        self.upgrade_unless_killed(Duration::from_secs(86_400)).await.expect("it takes no day")
    }

    /// The same. `None` if it was killed, as it is after `life`.
    pub async fn upgrade_unless_killed(&self, life: Duration) -> Option<Upgrade> {
        let process = self.sim.new_process("upgrade");
        let (host, bucket) = (Arc::new(Host::new(&self.sim, process)), self.bucket.port(OPERATOR));
        let work = upgrade_fleet(host, bucket, self.config.format);
        let outcome =
            self.sim.within(life, self.sim.call(process, Some(Runtime::Requests), work)).await;
        self.sim.kill(process);
        Some(outcome?.expect("nothing else kills it").expect("the fleet's record is intact"))
    }

    fn world(&self, machine: Machine, host: &Host) -> World {
        World {
            host: Arc::new(host.clone()),
            bucket: self.bucket.port(machine),
            network: self.network.port(machine),
            disk: Arc::new(self.disk(machine)),
        }
    }

    /// Starts nodes on `count` new machines, and waits for the fleet to settle.
    pub async fn grow(&self, count: usize) -> Vec<Machine> {
        let first = self.machines().len();
        let new: Vec<_> = (first..first + count).map(Machine).collect();
        new.iter().for_each(|&machine| drop(self.start(machine)));
        let has_settled = self.sim.eventually(JOIN_LIMIT, || self.has_settled()).await;
        let finding = require(has_settled, || "they do not agree on it".into());
        self.sim.uphold("nodes form a fleet", finding);
        new
    }

    /// Whether every node that runs is ready, and knows of exactly the others that run.
    pub fn has_settled(&self) -> bool {
        let term = |machine| self.node(machine).filter(Node::is_ready)?.fleet().term;
        let Some(mut terms) = self.running().into_iter().map(term).collect::<Option<Vec<_>>>()
        else {
            return false;
        };
        terms.sort();
        self.running().into_iter().filter_map(|machine| self.node(machine)).all(|node| {
            let mut known: Vec<_> = node.fleet().nodes.into_iter().map(|peer| peer.term).collect();
            known.sort();
            known == terms
        })
    }

    pub fn crash(&self, machine: Machine) {
        let Some(host) = self.running.lock().remove(&machine) else { return };
        self.sim.log(Logs::Events, format_args!("{machine:?} is gone"));
        self.draining.lock().remove(&machine);
        self.network.stop_listening(machine);
        self.sim.kill(host.process());
    }

    /// The next node on this machine finds an empty disk.
    pub fn wipe(&self, machine: Machine) {
        self.disks.lock().insert(machine, Disk::new(&self.sim));
    }

    /// Hands the node's databases over. The node goes on running.
    pub async fn drain(&self, machine: Machine) {
        if let Some((process, node)) = self.network.listener(machine) {
            self.draining.lock().insert(machine);
            self.sim
                .call(process, Some(Runtime::Requests), async move { node.drain().await })
                .await;
        }
    }

    pub fn is_draining(&self, machine: Machine) -> bool {
        self.draining.lock().contains(&machine)
    }

    /// Dropping this is a client that hangs up: the node drops its work on the request.
    pub async fn request(&self, via: Machine, request: Request) -> Result<Bytes, Unanswered> {
        let sim = self.sim.clone();
        let enter = async move |node: Node| {
            let account =
                Account { tenant: request.tenant.clone(), database: request.name.clone() };
            let mut attempt = node.begin_attempt(
                request.idempotency_key.as_deref().map(str::as_bytes),
                request.caller.read_only,
            );
            if attempt.judge(&account, Some(&request.body), Duration::ZERO) == Ruling::Surplus {
                return Ok(None);
            }
            attempt.hold(&account, request.body.len());
            sim.within(SURPLUS_HELD, poll_fn(|context| attempt.poll_call(context))).await;
            let answer = node.respond_after(attempt.take_arrival(), request).await;
            attempt.end();
            answer.map(|response| Some(response.body))
        };
        if let Some(reply) = self.call(via, enter).await? {
            return Ok(reply);
        }
        self.sim.reach(Self::SHED);
        // As over HTTP/2: the node has forgotten the request, and only its refusal is held back.
        self.sim.sleep(SURPLUS_HELD).await;
        Err(Unanswered::Failed(Failure::Overloaded("The request was shed".into())))
    }

    /// The same for any request of a client's.
    pub async fn call<T: Send + 'static, F>(
        &self,
        via: Machine,
        request: impl FnOnce(Node) -> F,
    ) -> Result<T, Unanswered>
    where
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let (process, node) = self.network.listener(via).ok_or(Unanswered::Refused)?;
        let (work, hang_up) = futures::future::abortable(request(node));
        let _line = crate::world::InForce::until(move || hang_up.abort());
        match self.sim.call(process, Some(Runtime::Requests), work).await {
            Some(Ok(answer)) => answer.map_err(Unanswered::Failed),
            _ => Err(Unanswered::Broken),
        }
    }
}

/// Opens a bucket as the commands that read one do.
async fn reader(
    host: Arc<Host>,
    bucket: Arc<dyn world::Bucket>,
    generation: Option<u64>,
    requests_per_s: f64,
) -> (Inspector, Option<View>) {
    let inspector = Inspector::new(host.clone(), bucket.clone(), requests_per_s);
    if generation.is_none() && !is_unrestored_backup(&inspector).await {
        return (inspector, None);
    }
    let generation = Generation::open(&inspector, generation).await.expect("it is there");
    let view = View::new(generation, bucket);
    (Inspector::new(host, Arc::new(view.clone()), requests_per_s), Some(view))
}

impl Drop for Fleet {
    /// The network holds the nodes, and the nodes hold the network.
    fn drop(&mut self) {
        self.running().into_iter().for_each(|machine| self.network.stop_listening(machine));
    }
}
