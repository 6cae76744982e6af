//! The top layer: it puts the others together, and is what a host sees of them.

mod lifecycle;
pub(crate) mod observe;
mod peers;
mod tenants;
pub(crate) mod upgrade;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{OptionFuture, RemoteHandle, join, join5};
use futures::{FutureExt, Stream, TryFutureExt};
use roost_engine::{Caller, Engine, Timer};
use roost_format::{
    Crash, CrashId, CrashRecord, CrashState, DatabaseName, Evidence, FleetRecord, Format, Point,
    SettingsRecord, Tenant, TxId,
};
use roost_memory::Ledger;
use roost_protocol::scheduler::Account;
use tokio::sync::watch;

use self::observe::{History, LatestRanking};
use crate::cluster::founding::fleet_record;
use crate::cluster::placeholders::NewTerm;
use crate::cluster::{
    Cluster, agenda, dialling, indexing, membership, news, peer_keys, placement, vouching,
};
use crate::config::Config;
use crate::database::Service;
use crate::failover;
use crate::failover::{Failover, health};
use crate::frontend::Frontend;
use crate::frontend::changes::{Changes, ChangesQuery};
use crate::frontend::door::{Arrival, Attempt};
use crate::frontend::due::DueQuery;
use crate::inspector;
use crate::inspector::{Listing, ListingQuery, Outline};
use crate::policy::quarantine::{CrashExit, ListedCrash};
use crate::policy::{FirstRead, Policy};
use crate::request::{Description, Extent, Failure, ReadMode, Request, Response};
use crate::runtime::metrics::Metrics;
use crate::runtime::scheduler::watch_load;
use crate::runtime::tasks::Tasks;
use crate::settings::{self, StaysOut, home, secret};
use crate::storage::Storage;
use crate::storage::prefetch::prefetch;
use crate::storage::store::Store;
use crate::transfers::{Export, Transfers};
use crate::world::{Instant, Runtime, World};

/// A seal that is cut short is as safe as a crash, but a peer must begin it again. So it gets what the host
/// can spare of the 25 s in which a node exits.
const DRAIN_LIMIT: Duration = Duration::from_secs(14);
/// How long a node that has handed over waits for its last entries in the catalogue and the index.
const LAST_ENTRIES: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Node(Arc<Server>);

/// One of each layer.
struct Server {
    config: Arc<Config>,
    tasks: Tasks,
    metrics: Arc<Metrics>,
    store: Arc<Store>,
    cluster: Arc<Cluster>,
    policy: Arc<Policy>,
    service: Arc<Service>,
    failover: Arc<Failover>,
    frontend: Arc<Frontend>,
    transfers: Arc<Transfers>,
    fleet_id: blake3::Hash,
    history: History,
    ranking: LatestRanking,
    draining: AtomicBool,
}

impl Node {
    /// Returns once the node has the fleet's secret, settings and policy. It joins the fleet in the background.
    pub async fn start(config: Config, world: World) -> Result<Self, StaysOut> {
        let (config, tasks) = (Arc::new(config), Tasks::new(world.host));
        let storage = Storage::new(&config, tasks.clone(), world.bucket, world.disk.clone());
        let (store, metrics) = (storage.store.clone(), storage.metrics.clone());
        let cluster = Cluster::new(config.clone(), &storage, world.network.clone());
        // A fleet that restarts serves nothing until its last terms are found and sealed.
        let (lister, (listed, first_listing)) = (cluster.clone(), oneshot::channel());
        tasks.spawn(Runtime::Log, async move {
            membership::first_refresh(&lister).await;
            let _ = listed.send(());
        });
        let drawer = cluster.clone();
        let (draw, first_term) = async move { NewTerm::draw(&drawer).await }.remote_handle();
        tasks.spawn(Runtime::Log, draw);
        let address = config.bucket_address.as_ref();
        let (fleet, policy, (homes, _), found_settings, found_home) = join5(
            fleet_record(&store, &tasks, config.format),
            FirstRead::attempt(&store, &tasks),
            placement::read_stored(&store),
            settings::read(&store),
            OptionFuture::from(address.map(|_| home::read(&store))),
        )
        .await;
        let FleetRecord { secret, format, .. } = fleet?;
        if let Some((address, found)) = address.zip(found_home) {
            home::settle(&store, address, found).await?;
        }
        cluster.learn_format(format);
        if format < Format::RELEASED {
            tracing::warn!(
                "this fleet has an earlier format: once every node has this build, run `roost upgrade`"
            );
        }
        let policy = match policy {
            Ok(policy) => policy,
            // The fleet may have been created since.
            Err(_) => FirstRead::insist(&store, &tasks).await?,
        };
        let in_force = settings::join(&cluster, &secret, found_settings).await?;
        peer_keys::secure_network(&cluster, secret::peer_key(&secret));
        let engine = Engine::new(
            Arc::new(tasks.clone()),
            &config.name,
            secret::baton_key(&secret),
            in_force.fingerprint_seed,
            config.limits.clone(),
        );
        cluster.roster.learn_placement(homes);
        let policy = Policy::new(cluster.clone(), engine.clone(), policy);
        let service = Service::new(storage, cluster.clone(), policy.clone(), engine);
        let (failover, frontend) = (Failover::new(&service), Frontend::new(&service));
        let server = Arc::new(Server {
            transfers: Transfers::new(&service, frontend.clone(), world.disk),
            failover,
            frontend,
            fleet_id: blake3::Hash::from(blake3::derive_key("roost fleet id", &secret)),
            history: History::default(),
            ranking: LatestRanking::default(),
            draining: AtomicBool::new(false),
            config,
            tasks,
            metrics,
            store,
            cluster,
            policy,
            service,
        });
        server.spawn_loops(first_listing, first_term);
        Ok(Self(server))
    }

    /// For a client's SQL. The attempt is held through [`Self::request`].
    pub fn begin_attempt(&self, idempotency_key: Option<&[u8]>, read_only: bool) -> Attempt {
        self.0.frontend.door.begin_attempt(idempotency_key, read_only)
    }

    /// If not, every [`Attempt`] begins at once.
    pub fn is_judging_attempts(&self) -> bool {
        self.0.frontend.door.is_judging()
    }

    /// Runs a request wherever its database is.
    pub fn respond(&self, request: Request) -> impl Future<Output = Result<Response, Failure>> {
        self.respond_after(None, request)
    }

    /// The same, for one that may have waited [at the door](Attempt::take_arrival).
    pub fn respond_after(
        &self,
        arrival: Option<Arrival>,
        request: Request,
    ) -> impl Future<Output = Result<Response, Failure>> {
        self.0.frontend.request(request, arrival)
    }

    /// The same, for a caller that wants only the body.
    pub fn request(&self, request: Request) -> impl Future<Output = Result<Bytes, Failure>> {
        self.respond(request).map_ok(|response| response.body)
    }

    /// Tells what came of the request with this idempotency key, or makes sure that nothing will.
    pub async fn settle(
        &self,
        account: &Account,
        caller: Caller,
        key: &str,
    ) -> Result<Response, Failure> {
        self.0.frontend.settle(account, caller, key).await
    }

    /// `None` if the database has never been used, or is deleted. One that is asleep stays so.
    pub async fn describe(&self, account: &Account) -> Result<Option<Description>, Failure> {
        self.describe_by(account, None).await
    }

    /// The same, by another mode of reading than this node's own, if given one.
    pub async fn describe_by(
        &self,
        account: &Account,
        read: Option<ReadMode>,
    ) -> Result<Option<Description>, Failure> {
        self.0.frontend.describe(account, read).await
    }

    /// The same, once a transaction after `after` is durable or `limit` has passed. It wakes a sleeper.
    pub async fn wait_for_change(
        &self,
        account: &Account,
        after: TxId,
        limit: Duration,
        read: Option<ReadMode>,
    ) -> Result<Option<Description>, Failure> {
        self.0.frontend.wait_for_change(account, after, limit, read).await
    }

    /// Runs a request as a read at that moment. It waits for a database that does not exist yet, too.
    pub async fn tail(
        &self,
        request: Request,
        after: TxId,
        limit: Duration,
    ) -> Result<Response, Failure> {
        self.0.frontend.tail(request, after, limit).await
    }

    /// The databases that have changed since a cursor. It wakes none.
    pub async fn changes(
        &self,
        account: &Account,
        query: ChangesQuery,
    ) -> Result<Changes, Failure> {
        self.0.frontend.changes(account, query).await
    }

    /// The databases that the index of timers has as due. It wakes none, and any may turn out not to be.
    pub async fn listed_as_due(
        &self,
        wanted: agenda::Wanted,
    ) -> Result<Vec<agenda::Listed>, Failure> {
        agenda::take(&self.0.cluster, &self.0.service.memory, wanted).await
    }

    /// For a database that was listed, and has this due time as of a durable transaction.
    pub fn correct_listing(&self, listed: &agenda::Listed, txid: TxId, due_ms: Option<u64>) {
        agenda::correct(&self.0.cluster, listed, txid, due_ms);
    }

    /// Hands the caller the timers that are due, as soon as there are any. The `payer` pays for the wait.
    pub async fn due(
        &self,
        payer: &Account,
        by: (Caller, Option<Tenant>),
        query: DueQuery,
    ) -> Result<Vec<Timer>, Failure> {
        self.0.frontend.due(payer, by, query).await
    }

    /// The text, with each key in it spelt as it is in this fleet's bucket.
    pub fn respell(&self, text: &str) -> String {
        self.0.store.respell(text)
    }

    pub async fn list(
        &self,
        query: &ListingQuery,
        by: Caller,
        tenant: Option<&Tenant>,
    ) -> Result<Listing, Failure> {
        let deadline = self.0.deadline();
        let _turn = self.0.policy.turn_to_inspect(by, tenant).await?;
        self.list_in_turn(query, deadline).await
    }

    async fn list_in_turn(
        &self,
        query: &ListingQuery,
        deadline: Instant,
    ) -> Result<Listing, Failure> {
        let exists = |name| async move {
            match self.describe_by(&Account::own(&name), Some(ReadMode::Strict)).await {
                // Whoever repairs it must be able to find it.
                Err(Failure::Damaged(_)) => Some(true),
                answer => answer.ok().map(|found| found.is_some()),
            }
        };
        let term = self.0.service.term().map(|term| term.id);
        let release = |name, owner| -> crate::world::BoxFuture<'_, ()> {
            Box::pin(crate::database::release_if_sealed(&self.0.service, name, owner))
        };
        inspector::list(&self.0.store, &self.0.tasks, query, term, deadline, exists, release).await
    }

    /// It asks no owner and wakes nothing.
    pub async fn outline(
        &self,
        name: &DatabaseName,
        by: Caller,
        tenant: Option<&Tenant>,
    ) -> Result<Outline, Failure> {
        let deadline = self.0.deadline();
        let _turn = self.0.policy.turn_to_inspect(by, tenant).await?;
        let found = self
            .0
            .tasks
            .within(deadline - self.0.tasks.now(), inspector::outline(&self.0.store, name));
        found.await.ok_or_else(|| Failure::retry("The bucket did not answer"))?
    }

    pub async fn delete(
        &self,
        account: &Account,
        caller: Caller,
        key: Option<&str>,
    ) -> Result<(), Failure> {
        self.0.frontend.delete(account, caller, key, None).await
    }

    /// Deletes the database only if `txid` is still its latest transaction.
    pub async fn delete_at(
        &self,
        account: &Account,
        caller: Caller,
        key: Option<&str>,
        txid: TxId,
    ) -> Result<(), Failure> {
        self.0.frontend.delete(account, caller, key, Some(txid)).await
    }

    /// The answer to SQL whose body is more than this node can ever hold.
    pub async fn refuse_body(
        &self,
        account: &Account,
        caller: Caller,
        key: Option<&str>,
    ) -> Failure {
        self.0.transfers.refuse_body(account, caller, key).await
    }

    pub async fn export(&self, account: &Account) -> Result<Export, Failure> {
        self.export_at(account, None).await
    }

    /// Exports an earlier state, if given a point.
    pub async fn export_at(
        &self,
        account: &Account,
        point: Option<Point>,
    ) -> Result<Export, Failure> {
        self.0.transfers.export(account, point).await
    }

    /// How far back the database can be restored. One that is asleep stays so.
    pub async fn history(&self, account: &Account) -> Result<Extent, Failure> {
        self.history_by(account, None).await
    }

    /// The same, by another mode of reading than this node's own, if given one.
    pub async fn history_by(
        &self,
        account: &Account,
        read: Option<ReadMode>,
    ) -> Result<Extent, Failure> {
        self.0.transfers.history(account, read).await
    }

    /// Puts an earlier state back, as one more transaction, and returns that.
    pub async fn restore(
        &self,
        account: &Account,
        point: Point,
        caller: Caller,
        key: Option<&str>,
    ) -> Result<TxId, Failure> {
        self.0.transfers.restore(account, point, caller, key).await
    }

    /// Whatever is held for a client outside the node, such as a body, is to be charged here.
    pub fn memory(&self) -> &Arc<Ledger> {
        &self.0.service.memory
    }

    /// How many [long pauses](roost_protocol::pauses) this process has had. A host that admits clients
    /// must ask every [`LOOK_EVERY`](roost_protocol::pauses::LOOK_EVERY), on the threads that read them.
    pub fn pauses(&self) -> u16 {
        self.0.frontend.pauses()
    }

    /// The most that a file may have.
    pub fn max_file_bytes(&self) -> u64 {
        self.0.transfers.max_file_bytes()
    }

    /// Replaces the database, if there is one. Nothing changes until the whole file has been checked.
    pub async fn import<E: From<Failure>>(
        &self,
        account: &Account,
        caller: Caller,
        key: Option<&str>,
        file: impl Stream<Item = Result<Bytes, E>> + Unpin,
    ) -> Result<(), E> {
        self.0.transfers.import(account, caller, key, file).await
    }

    /// Copies one state of `from` to `to`, which must not exist. The key belongs to `to`.
    pub async fn fork(
        &self,
        from: &Account,
        to: &Account,
        caller: Caller,
        key: Option<&str>,
    ) -> Result<(), Failure> {
        self.fork_at((from, None), to, caller, key).await
    }

    /// Forks an earlier state, if given a point.
    pub async fn fork_at(
        &self,
        from: (&Account, Option<Point>),
        to: &Account,
        caller: Caller,
        key: Option<&str>,
    ) -> Result<(), Failure> {
        self.0.transfers.fork(from, to, caller, key).await
    }

    /// The fleet's settings, as they change. The host applies those on tokens.
    pub fn settings(&self) -> watch::Receiver<SettingsRecord> {
        self.0.cluster.settings.subscribe()
    }

    /// Tells this fleet from others, apart from copies of its bucket. It is no secret.
    pub fn fleet_id(&self) -> String {
        self.0.fleet_id.to_hex()[..16].to_owned()
    }

    /// Stops the node for good, since its memory may be damaged: it logs no more commits and lets no
    /// more replies through the output gate. Returns what there is to report.
    pub fn halt_after_crash(&self, evidence: Evidence) -> CrashRecord {
        let server = &self.0;
        server.halt();
        let crash = Crash {
            id: CrashId(server.tasks.random()),
            node: server.config.name.clone(),
            at_ms: server.tasks.wall_clock().as_millis() as u64,
            evidence,
            state: CrashState::Standing,
        };
        CrashRecord { crashes: vec![crash] }
    }

    /// Returns once the bucket has the report, and the peers that can be reached.
    pub async fn report_crash(&self, report: CrashRecord, exit: CrashExit) {
        self.0.policy.report_crash(report, exit).await;
    }

    /// For a report that an earlier process may have failed to deliver.
    pub fn resend_crash(&self, report: CrashRecord) -> impl Future<Output = ()> + use<> {
        self.0.policy.resend_crash(report)
    }

    pub fn quarantine(&self) -> Vec<ListedCrash> {
        self.0.policy.list_crashes()
    }

    /// Lifts the crash with this id, or those of this sender, or with `None` all. Returns their ids.
    pub async fn lift_quarantine(
        &self,
        which: Option<&str>,
        by: Caller,
        tenant: Option<&Tenant>,
        key: Option<&str>,
    ) -> Result<Vec<String>, Failure> {
        self.0.frontend.check_not_paused(by)?;
        self.0.policy.lift(which, by, tenant, key).await
    }

    /// The names of this node and of the database's home, which most likely owns it.
    pub fn way_to(&self, name: &DatabaseName) -> Option<[String; 2]> {
        let home = self.0.cluster.roster.view().home(name)?.member.name.to_string();
        Some([self.0.config.name.clone(), home])
    }

    /// Whether a client would do well to send its requests here.
    pub fn is_ready(&self) -> bool {
        self.0.frontend.is_sound() && !self.0.is_draining()
    }

    /// Gives up this node's databases for good. It goes on forwarding requests.
    pub async fn drain(&self) {
        let server = &self.0;
        server.draining.store(true, Ordering::SeqCst);
        server.frontend.end_waits();
        let Some(term) = server.service.term() else { return };
        let resigned = failover::drain(&server.failover, &term, DRAIN_LIMIT);
        if server.tasks.within(DRAIN_LIMIT, resigned).await.is_none() {
            tracing::warn!("could not hand over in time; peers will take over");
        } else {
            // The sweep of this term would enter its commits, but only half a minute from now.
            let flushed = join(vouching::flush(&server.cluster), indexing::flush(&server.cluster));
            server.tasks.within(LAST_ENTRIES, flushed).await;
        }
    }
}

impl Server {
    /// For a request that has just arrived. Its wait for a turn and its work share this time.
    fn deadline(&self) -> Instant {
        self.tasks.now() + self.config.patience
    }

    /// Starts the tasks that last as long as the process.
    fn spawn_loops(
        self: &Arc<Self>,
        first_listing: oneshot::Receiver<()>,
        first_term: RemoteHandle<NewTerm>,
    ) {
        let Self { tasks, service, failover, .. } = &**self;
        tasks.spawn(Runtime::Log, self.policy.clone().follow());
        tasks.spawn(Runtime::Log, settings::follow(self.cluster.clone()));
        tasks.spawn(Runtime::Log, watch_load(service.scheduler.clone(), tasks.clone()));
        tasks.spawn(Runtime::Background, service.cpu_meter.clone().keep_sampling(tasks.clone()));
        tasks.spawn(Runtime::Background, prefetch(service.storage.clone()));
        tasks.spawn(Runtime::Background, service.storage.clone().tend_caches());
        tasks.spawn(Runtime::Background, observe::keep_history(self.clone()));
        tasks.spawn(Runtime::Background, observe::keep_ranking(self.clone()));
        tasks.spawn(Runtime::Background, placement::keep_seats(self.cluster.clone()));
        tasks.spawn(Runtime::Requests, dialling::watch(self.cluster.clone()));
        tasks.spawn(Runtime::Requests, news::send_bulletins(self.cluster.clone()));
        tasks.spawn(Runtime::Log, health::monitor(failover.clone()));
        tasks.spawn(Runtime::Log, failover::follow_members(service.clone()));
        tasks.spawn(Runtime::Log, self.clone().hold_terms(first_listing, first_term));
        tasks.spawn(Runtime::Background, failover::scrub(service.clone()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn size_of_future<A, F: Future>(_: impl Fn(&'static Node, A) -> F) -> usize {
        size_of::<F>()
    }

    /// A task is copied several times on its way to a thread, and tens of thousands may be waiting.
    #[test]
    fn a_request_is_a_small_task() {
        let answer = |server, (message, hang_up)| Node::answer_peer(server, message, hang_up);
        let sizes = [size_of_future(Node::request), size_of_future(answer)];
        assert!(sizes.iter().all(|&size| size <= 3000), "{sizes:?}");
    }
}
