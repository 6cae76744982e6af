//! The node: it holds one term after another, and routes requests whether or not it has one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join;
use parking_lot::Mutex;
use roost_engine::{Engine, continues_a_stream};
use roost_format::{
    Damage, DatabaseName, FleetRecord, Member, Reason, RequestKey, Slot, Stored, TermId,
    TermRecord, keys,
};

use crate::admission::{Admission, Refusals};
use crate::backlog::{self, Lines, Windows};
use crate::cache::Caches;
use crate::config::Config;
use crate::database::{self, Prefetcher};
use crate::files::Transfers;
use crate::fleet::dialling::{self, Outbound};
use crate::fleet::envelope::{self, Envelope, Reply};
use crate::fleet::identity::Identities;
use crate::fleet::messages::{Call, Ending, Message, Outcome, Pong, Sql, Work};
use crate::fleet::roster::{Peer, Roster};
use crate::fleet::witness;
use crate::fleet::{membership, router};
use crate::health::{self, Monitor};
use crate::observe::{self, History, Metrics};
use crate::quarantine::{self, Quarantine};
use crate::request::{Damaged, Description, Failure, Request};
use crate::store::{Purpose, Store};
use crate::takeover::{self, RecoveryLogs};
use crate::tasks::{Tasks, unless};
use crate::term::{Reserved, Term};
use crate::world::{CallError, Condition, Disk, HangUp, Instant, Network, Runtime, Version, World};

const DAMAGE_LOGGED_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Node(pub(crate) Arc<Shared>);

/// What outlives a term.
pub(crate) struct Shared {
    pub config: Config,
    pub tasks: Tasks,
    pub store: Arc<Store>,
    pub network: Arc<dyn Network>,
    pub disk: Arc<dyn Disk>,
    pub engine: Engine,
    pub roster: Roster,
    pub identities: Identities,
    pub outbound: Outbound,
    pub quarantine: Quarantine,
    pub caches: Caches,
    pub recovery_logs: RecoveryLogs,
    pub mending: takeover::Attempts,
    pub prefetcher: Prefetcher,
    pub lines: Lines,
    pub windows: Windows,
    refusals: Refusals,
    pub transfers: Transfers,
    pub metrics: Arc<Metrics>,
    pub history: History,
    pub health: Monitor,
    /// The requests of this node's own clients.
    clients: Admission,
    term: Mutex<Option<Arc<Term>>>,
    damage_logged: Mutex<Option<Instant>>,
    draining: AtomicBool,
}

impl Node {
    /// Returns once the node has the fleet's secret. It joins the fleet in the background.
    pub async fn start(config: Config, world: World) -> Result<Self, Damaged> {
        let tasks = Tasks::new(world.host);
        let metrics = Arc::new(Metrics::new());
        let store = Store::new(world.bucket, tasks.clone(), metrics.clone(), &config);
        let crashes = quarantine::read_stored(&store);
        let (fleet, crashes) = join(fleet_record(&store, &tasks), crashes).await;
        let fleet = fleet?;
        world.network.set_key(&blake3::derive_key("roost peer", &fleet.secret));
        let baton_key = blake3::derive_key("roost baton", &fleet.secret);
        let node = Arc::new(Shared {
            engine: Engine::new(
                Arc::new(tasks.clone()),
                &config.name,
                baton_key,
                config.limits.clone(),
            ),
            caches: Caches::new(&config, world.disk.clone(), &tasks),
            disk: world.disk,
            lines: Lines::new(config.requests_per_round),
            config,
            tasks,
            store: Arc::new(store),
            network: world.network,
            roster: Roster::default(),
            identities: Identities::default(),
            outbound: Outbound::default(),
            quarantine: Quarantine::default(),
            recovery_logs: RecoveryLogs::default(),
            mending: takeover::Attempts::default(),
            prefetcher: Prefetcher::default(),
            windows: Windows::default(),
            refusals: Refusals::default(),
            transfers: Transfers::default(),
            metrics,
            history: History::default(),
            health: Monitor::default(),
            clients: Admission::default(),
            term: Mutex::default(),
            damage_logged: Mutex::default(),
            draining: AtomicBool::new(false),
        });
        node.store.set_witness(witness::peers_of(&node));
        quarantine::learn_stored(&node, crashes.as_ref());
        node.tasks.spawn(Runtime::Log, quarantine::follow(node.clone()));
        node.tasks.spawn(Runtime::Log, backlog::send_markers(node.clone()));
        node.tasks.spawn(Runtime::Background, database::prefetch(node.clone()));
        node.tasks.spawn(Runtime::Background, observe::keep_history(node.clone()));
        node.tasks.spawn(Runtime::Requests, dialling::watch(node.clone()));
        node.tasks.spawn(Runtime::Log, health::monitor(node.clone()));
        node.tasks.spawn(Runtime::Log, membership::follow(node.clone()));
        node.tasks.spawn(Runtime::Log, node.clone().hold_terms());
        Ok(Self(node))
    }

    /// Runs a request wherever its database is, and returns the body of the response.
    pub fn request(&self, request: Request) -> impl Future<Output = Result<Bytes, Failure>> {
        let arrived = self.0.tasks.now();
        // The task of an `async fn` would have room for the request twice.
        async move {
            let ended = self.reply(self.send(&request, arrived).await, arrived).await;
            self.0.metrics.count_request(ended.as_ref().err(), self.0.tasks.now() - arrived);
            ended
        }
    }

    async fn send(&self, request: &Request, arrived: Instant) -> Result<Outcome, Failure> {
        let (node, name) = (&self.0, &request.name);
        let inside = node.clients.admit(name, request.body.len())?;
        // The crowd may be waiting for the transaction that this request would end.
        let is_held_back = inside.is_in_a_crowd && !continues_a_stream(&request.body);
        let member = backlog::wait_to_send(node, name, is_held_back).await?;
        let sql = Sql {
            caller: request.caller,
            endpoint: request.endpoint,
            body: request.body.clone(),
            key: node.request_key(request.idempotency_key.as_deref()),
            key_is_clients: request.idempotency_key.is_some(),
            strict: request.strict,
        };
        let outcome = router::route(node, name.clone(), Work::Sql(sql), arrived).await?;
        if let Some(member) = member {
            member.leave_answered();
        }
        Ok(outcome)
    }

    async fn reply(
        &self,
        routed: Result<Outcome, Failure>,
        arrived: Instant,
    ) -> Result<Bytes, Failure> {
        match routed {
            Ok(Outcome::Reply(reply)) => Ok(reply),
            Ok(_) => Err(Failure::unknown("The database's owner gave a senseless answer")),
            Err(refusal @ Failure::Overloaded(_)) => {
                self.0.refusals.hold(&self.0.tasks, arrived).await;
                Err(refusal)
            }
            Err(failure) => Err(failure),
        }
    }

    /// `None` if the database has never been used, or is deleted. One that is asleep stays so.
    pub async fn describe(&self, name: &DatabaseName) -> Result<Option<Description>, Failure> {
        match router::route(&self.0, name.clone(), Work::Describe, self.0.tasks.now()).await {
            Ok(Outcome::Described(description)) => Ok(description),
            Ok(_) | Err(Failure::OutcomeUnknown(_)) => {
                Err(Failure::retry("The database's owner did not answer"))
            }
            Err(failure) => Err(failure),
        }
    }

    pub async fn answer_peer(&self, envelope: Bytes, hang_up: HangUp) -> Bytes {
        let node = &self.0;
        let Envelope { from, to, message } = match envelope::open(node, &envelope).await {
            Ok(opened) => opened,
            Err(refusal) => return refusal.into(),
        };
        let reply = match message {
            Message::Call(call) => {
                let outcome = node.serve(to, call, Some(hang_up)).await;
                let (clock, overloaded) = (node.tasks.now(), node.lines.is_overloaded());
                Reply::of(&Ending { clock, overloaded, outcome })
            }
            Message::News(news) => {
                // The rare cases are boxed, or every request's task would have room for them.
                let heard = Box::pin(membership::handle_news(node, *news));
                node.tasks.within(node.config.patience, heard).await;
                Reply::of(&())
            }
            Message::LastPack(pack) => {
                node.recovery_logs.expect(pack);
                Reply::of(&())
            }
            Message::Strays { name, parts } => {
                let removed = Box::pin(database::orphans::remove_as_owner(node, &name, parts));
                Reply::of(&node.tasks.within(node.config.patience, removed).await.unwrap_or(false))
            }
            Message::SecondOpinion { trials, allowed } => Reply::of(
                &Box::pin(health::second_opinion(node, trials, allowed.min(node.config.patience)))
                    .await,
            ),
            Message::StillSealing(term) => {
                Reply::of(&node.roster.note_sealer(term, node.tasks.now()))
            }
            Message::Reread(excerpt) => Reply::of(&Box::pin(witness::answer(node, excerpt)).await),
            Message::TakeOver(term) => Reply::of(&health::take_over(node, term)),
            Message::Ping => {
                dialling::note_ping(node, from);
                let term = node.term();
                Reply::of(&Pong {
                    term: term.as_ref().map(|term| term.id),
                    landed_to: term.as_ref().map_or(Slot(0), |term| term.log.landed_to()),
                    has_read_lease: term.is_some_and(|term| term.log.has_read_lease()),
                    throttled: node.store.writes.is_throttled(),
                    excused: node.health.is_excused(node.tasks.now()),
                })
            }
            Message::Report(question) => Reply::of(&observe::report(node, question)),
            Message::Crashes(news) => {
                quarantine::learn(node, news);
                Reply::of(&())
            }
            Message::Relay { address, envelope } => {
                let answer = unless(hang_up, envelope::relay(node, &address, envelope)).await;
                Reply::of(&answer.unwrap_or(Err(CallError::Broken)))
            }
        };
        let reply = Bytes::from(reply);
        node.metrics.peer_bytes.inc_by((envelope.len() + reply.len()) as u64);
        reply
    }

    /// The names of this node and of the database's home, which most likely owns it.
    pub fn way_to(&self, name: &DatabaseName) -> Option<[String; 2]> {
        let home = self.0.roster.view().home(name)?.member.name.to_string();
        Some([self.0.config.name.clone(), home])
    }

    /// Whether a client would do well to send its requests here.
    pub fn is_ready(&self) -> bool {
        self.0.is_serving() && !self.0.outbound.is_blocked()
    }

    /// Gives up this node's databases for good. It goes on forwarding requests.
    pub async fn drain(&self) {
        self.0.draining.store(true, Ordering::SeqCst);
        if let Some(term) = self.0.term() {
            self.0.tasks.within(self.0.config.lease, term.resign(Reason::Draining)).await;
        }
    }
}

impl Shared {
    pub fn term(&self) -> Option<Arc<Term>> {
        self.term.lock().clone()
    }

    pub fn set_term(&self, term: Option<Arc<Term>>) {
        *self.term.lock() = term;
        self.metrics.databases.set(0);
        self.metrics.uncheckpointed_bytes.set(0);
    }

    pub fn is_serving(&self) -> bool {
        self.term().is_some_and(|term| term.log.has_read_lease() && !term.admission.is_closed())
    }

    /// Ends the term here and now, without a seal, and begins no other.
    pub fn halt(&self) {
        self.draining.store(true, Ordering::SeqCst);
        if let Some(term) = self.term() {
            term.log.renounce();
            term.tasks.end();
        }
    }

    pub fn is_draining(&self) -> bool {
        self.draining.load(Ordering::SeqCst)
    }

    /// Every request for a damaged database comes here, so not each of them is logged.
    pub fn report_damage(&self, damaged: &impl std::fmt::Display, consequence: &str) {
        self.metrics.damage.inc();
        let (now, mut logged) = (self.tasks.now(), self.damage_logged.lock());
        if logged.is_none_or(|logged| now - logged >= DAMAGE_LOGGED_EVERY) {
            *logged = Some(now);
            tracing::error!(%damaged, "{consequence}");
        }
    }

    /// A request that comes without a key is given one, so that our own retries apply once.
    pub fn request_key(&self, clients: Option<&str>) -> RequestKey {
        RequestKey(match clients {
            Some(key) => *blake3::hash(key.as_bytes()).as_bytes().first_chunk().expect("32 bytes"),
            None => self.tasks.random_bytes(),
        })
    }

    async fn hold_terms(self: Arc<Self>) {
        let _let_go = LetGo(&self);
        membership::refresh(&self).await;
        takeover::seal_predecessors(&self);
        let mut next = Reserved::new(&self).await;
        self.until_fit(next.member(), true).await;
        while !self.is_draining() {
            let term = Term::begin(&self, next).await;
            let id = term.id;
            tracing::info!(term = %id, "joined the fleet");
            membership::announce(&self, id);
            if let Some(listed) = self.roster.peer(id) {
                // Those who joined at the same moment have not heard of us, nor we of them.
                let look_again = membership::refresh(&self).then(|_| std::future::pending::<()>());
                unless(listed.over.cancelled(), unless(term.tasks.ended(), look_again)).await;
            }
            term.tasks.end();
            if self.is_draining() {
                // Peers that found no term here would seal it too, and wait out its read leases.
                return std::future::pending().await;
            }
            self.set_term(None);
            drop(term);
            self.metrics.terms_lost.inc();
            let note = self.read_term(id).await.and_then(|(record, _)| record.seal_note);
            let (reason, by) = note.map(|note| (note.reason, note.by)).unzip();
            let (code, reason) = (reason.map(Reason::label), reason.map(tracing::field::display));
            tracing::warn!(term = %id, reason, code, by, "this term was sealed; starting afresh");
            self.tasks.spawn(Runtime::Background, takeover::sweep_own(self.clone(), id));
            (_, next) = join(membership::refresh(&self), Reserved::new(&self)).await;
            self.until_fit(next.member(), false).await;
        }
    }

    async fn until_fit(self: &Arc<Self>, us: &Member, just_started: bool) {
        let reachable = membership::wait_until_reachable(self, us, just_started);
        join(reachable, health::until_fit_to_join(self, us.term)).await;
    }

    /// Runs a call that was meant for the term `to`. Our own clients hang up by dropping it.
    pub async fn serve(&self, to: TermId, call: Call, hang_up: Option<HangUp>) -> Outcome {
        let is_addressed = |term: &Arc<Term>| term.id == to && !term.tasks.has_ended();
        let Some(term) = self.term().filter(is_addressed) else { return Outcome::TermOver };
        let time_left = (call.deadline - self.tasks.now()).min(self.config.patience);
        if time_left.is_zero() {
            return Outcome::Late;
        }
        let work = self.tasks.within(time_left, database::serve(&term, call, hang_up));
        match unless(term.tasks.ended(), work).await.flatten() {
            Some(outcome) => outcome,
            None => Outcome::Failed(Failure::unknown("The database's owner could not finish")),
        }
    }

    /// Reads a term's record into the roster.
    pub async fn read_term(&self, term: TermId) -> Option<(TermRecord, Version)> {
        let key = keys::term(term);
        let damaged = match self.store.read::<TermRecord>(Purpose::Lease, &key).await {
            Ok(Some((record, version))) if record.member.term == term => {
                self.roster.learn(record.clone());
                return Some((record, version));
            }
            Ok(Some(_)) => Damaged::at(&key)(Damage::Misplaced),
            // A term's record is written before anything names the term, and is never deleted.
            Ok(None) => Damaged::at(&key)(Damage::Missing),
            Err(damaged) => damaged,
        };
        self.report_damage(&damaged, "a term's record cannot be read");
        self.roster.forget(term);
        None
    }

    /// The holder of a term, if it is open as far as we know.
    pub async fn peer(&self, term: TermId) -> Option<Arc<Peer>> {
        if self.roster.record(term).is_none() {
            Box::pin(self.read_term(term)).await;
        }
        self.roster.peer(term)
    }
}

/// A term and its node hold each other. This parts them when the host drops the node's tasks.
struct LetGo<'a>(&'a Shared);

impl Drop for LetGo<'_> {
    fn drop(&mut self) {
        self.0.set_term(None);
    }
}

async fn fleet_record(store: &Store, tasks: &Tasks) -> Result<FleetRecord, Damaged> {
    let mut must_exist = false;
    loop {
        if let Some((fleet, _)) = store.read(Purpose::Lease, keys::FLEET).await? {
            return Ok(fleet);
        }
        if must_exist {
            return Err(Damaged::at(keys::FLEET)(Damage::Missing));
        }
        // With a second secret, the members and this node would refuse each other's batons.
        must_exist = !store.list(Purpose::Lease, keys::MEMBERS, None).await.is_empty();
        if must_exist {
            continue;
        }
        let fleet = FleetRecord { secret: tasks.random_bytes() };
        store.write(Purpose::Lease, keys::FLEET, fleet.encode(), Condition::Absent).await;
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
        let answer = |node, (message, hang_up)| Node::answer_peer(node, message, hang_up);
        let sizes = [size_of_future(Node::request), size_of_future(answer)];
        assert!(sizes.iter().all(|&size| size <= 3000), "{sizes:?}");
    }
}
