//! Clients that behave as the documentation tells them to, and report all that they see to the checkers.

mod follower;
mod hostile;
mod load;
mod pair;
pub(crate) mod sql;
mod steps;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_format::{DatabaseName, Epoch};
use roost_hrana::Endpoint;
use roost_node::world::Runtime;
use roost_node::{Account, Caller, Failure, ReadMode, Request};

pub(crate) use self::follower::Follower;
pub(crate) use self::hostile::Hostile;
pub(crate) use self::load::Load;
pub(crate) use self::pair::{Lineage, Pair, Rewinder};
pub use self::sql::{Effect, State};
use self::sql::{Reply, Write};
use crate::check::history::{Fate, History};
use crate::check::require;
use crate::record::Logs;
use crate::world::Machine;
use crate::{Fleet, Sim, Unanswered};

/// Keys are kept for ten minutes, of which a repeat may spend several on its way.
const REPEATED_WITHIN: Duration = Duration::from_secs(300);

pub struct Clients {
    fleet: Arc<Fleet>,
    history: Mutex<History>,
    answered: Mutex<Vec<Answered>>,
}

/// A keyed write that committed.
#[derive(Clone)]
struct Answered {
    first_sent: Duration,
    request: Request,
    reply: Bytes,
}

/// How a client goes about one operation.
#[derive(Clone, Copy, Debug)]
pub struct Manner {
    pub keyed: bool,
    pub strict: bool,
    /// Only for a write transaction. It overrides `strict`.
    pub provisional: bool,
    /// With `None`, each attempt goes to any machine.
    pub via: Option<Machine>,
    /// It hangs up on an attempt after this.
    pub timeout: Duration,
    pub attempts: usize,
    /// For a bucket that lies. Otherwise an answer of `DAMAGED` fails the run.
    pub accepts_damage: bool,
}

impl Manner {
    /// Never gives up.
    pub const DOGGED: Self = Self {
        keyed: true,
        strict: false,
        provisional: false,
        via: None,
        timeout: Duration::from_secs(25),
        attempts: usize::MAX,
        accepts_damage: false,
    };

    /// One attempt, as a stock client makes.
    pub fn once_via(machine: Machine) -> Self {
        Self { keyed: false, via: Some(machine), attempts: 1, ..Self::DOGGED }
    }
}

/// A request that never got a reply.
struct GaveUp {
    may_have_run: bool,
    /// Every attempt had an answer from a node, so none can still apply.
    may_look: bool,
}

/// The start of an operation: all that was seen before this must be in whatever it sees.
#[derive(Clone, Copy)]
struct Began {
    at: Duration,
    writes_seen: u64,
    told_to_look: usize,
}

impl Clients {
    pub fn new(fleet: &Arc<Fleet>) -> Arc<Self> {
        Arc::new(Self {
            fleet: fleet.clone(),
            history: Mutex::default(),
            answered: Mutex::default(),
        })
    }

    /// The state that the write made, if it is known to have committed.
    pub async fn write(
        &self,
        name: &DatabaseName,
        effect: Effect,
        manner: Manner,
    ) -> Option<State> {
        let (began, write) = (self.begin(name), self.history.lock().begin_write(name, effect));
        self.commit(name, write, write.whole(), began, manner).await
    }

    /// The same in two requests, with `pause` between them.
    pub async fn transact(
        &self,
        name: &DatabaseName,
        effect: Effect,
        pause: Duration,
        manner: Manner,
    ) -> Option<State> {
        let (began, write) = (self.begin(name), self.history.lock().begin_write(name, effect));
        self.history.lock().settle(name, write, Fate::NotExecuted);
        let opened = self.send(&self.request(name, write.opening(), manner), manner).await.ok()?;
        let opened = Reply::parse(&opened);
        if manner.provisional {
            self.has_succeeded(name, &opened).then_some(())?;
        } else {
            self.observe(name, began, &opened)?;
        }
        self.sim().sleep(pause).await;
        self.history.lock().settle(name, write, Fate::InDoubt);
        let state =
            self.commit(name, write, write.closing(opened.baton.as_ref()?), began, manner).await?;
        if manner.provisional {
            self.observe(name, began, &opened);
        }
        let (before, _) = opened.state?;
        let is_next = state.writes == before.writes + 1;
        let finding = require(is_next, || format!("{name}: {before:?}, {state:?}"));
        self.sim().uphold("P2: nothing comes into the middle of a transaction", finding);
        self.sim().reach("client: an interactive transaction committed");
        Some(state)
    }

    pub async fn read(&self, name: &DatabaseName, deep: bool, manner: Manner) -> Option<State> {
        self.read_by(name, sql::read(deep), manner).await
    }

    /// A read that does not ask for the epoch, and so need not wake its database.
    pub async fn glance(&self, name: &DatabaseName, deep: bool, manner: Manner) -> Option<State> {
        self.read_by(name, sql::glance(deep), manner).await
    }

    async fn read_by(&self, name: &DatabaseName, body: Bytes, manner: Manner) -> Option<State> {
        let began = self.begin(name);
        let reply = self.send(&self.request(name, body, manner), manner).await.ok()?;
        self.observe(name, began, &Reply::parse(&reply))
    }

    pub async fn describe(&self, name: &DatabaseName) {
        let via = self.sim().dice().pick(&self.fleet.machines());
        let Some((process, node)) = self.fleet.network.listener(via) else { return };
        let asked = name.clone();
        let describe = async move { node.describe(&Account::own(&asked)).await };
        if let Some(Ok(Some(found))) =
            self.sim().call(process, Some(Runtime::Requests), describe).await
        {
            self.fleet.audit.handle_description(name, found.txid);
        }
    }

    /// Sends a recent write again, which must give its first reply and do nothing.
    pub async fn repeat_any(&self, manner: Manner) {
        self.answered.lock().retain(|write| self.sim().now() - write.first_sent < REPEATED_WITHIN);
        self.repeat_any_however_old(manner).await;
    }

    pub async fn repeat_any_however_old(&self, manner: Manner) {
        let chosen = {
            let answered = self.answered.lock();
            (!answered.is_empty()).then(|| self.sim().dice().pick(&answered))
        };
        let Some(Answered { request, reply: first, .. }) = chosen else { return };
        let Ok(again) = self.send(&request, manner).await else { return };
        let finding = require(again == first, || format!("{first:?}, {again:?}"));
        self.sim().uphold("a repeated key gets its first reply", finding);
        self.sim().reach("client: a repeated key got its first reply");
    }

    /// Checks the whole database, and all that was ever said about it. It must have been written to.
    pub async fn read_back(&self, name: &DatabaseName) {
        let (began, manner) = (self.begin(name), Manner { strict: true, ..Manner::DOGGED });
        let reply = self.send(&self.request(name, sql::read_back(), manner), manner).await;
        let reply = reply.map(|reply| Reply::parse(&reply)).unwrap_or_default();
        self.observe(name, began, &reply);
        match &reply.texts[..] {
            [verdict, ids] if verdict == "ok" => {
                let chain: Vec<u64> = ids.split(' ').filter_map(|id| id.parse().ok()).collect();
                self.history.lock().check_against(self.sim(), name, &chain);
            }
            _ => self.sim().uphold("databases are intact", Err(format!("{name}: {reply:?}"))),
        }
    }

    /// The reply to any pipeline. Nothing in it is checked.
    pub async fn insist(&self, name: &DatabaseName, body: Bytes) -> Option<Bytes> {
        self.send(&self.request(name, body, Manner::DOGGED), Manner::DOGGED).await.ok()
    }

    fn sim(&self) -> &Sim {
        &self.fleet.sim
    }

    fn begin(&self, name: &DatabaseName) -> Began {
        let mut history = self.history.lock();
        let (writes_seen, told_to_look) = (history.writes_seen(name), history.told_to_look(name));
        Began { at: self.sim().now(), writes_seen, told_to_look }
    }

    fn request(&self, name: &DatabaseName, body: Bytes, manner: Manner) -> Request {
        Request {
            name: name.clone(),
            tenant: name.clone().into(),
            caller: Caller::ANY_WRITER,
            endpoint: Endpoint::PipelineV3,
            body,
            idempotency_key: manner.keyed.then(|| format!("key-{}", self.sim().new_id())),
            read: (manner.provisional.then_some(ReadMode::Provisional))
                .or(manner.strict.then_some(ReadMode::Strict)),
            leasing: None,
        }
    }

    async fn commit(
        &self,
        name: &DatabaseName,
        write: Write,
        body: Bytes,
        began: Began,
        manner: Manner,
    ) -> Option<State> {
        let request = self.request(name, body, manner);
        let (state, fate) = match self.send(&request, manner).await {
            Err(GaveUp { may_have_run: true, may_look }) => {
                if may_look {
                    self.history.lock().tell_to_look(name, write);
                    self.sim().reach("client: told to look");
                }
                (None, Fate::InDoubt)
            }
            Err(GaveUp { may_have_run: false, .. }) => (None, Fate::NotExecuted),
            Ok(reply) => {
                let began = Began { writes_seen: began.writes_seen + 1, ..began };
                let state = self.observe(name, began, &Reply::parse(&reply));
                if manner.keyed && state.is_some() {
                    self.answered.lock().push(Answered { first_sent: began.at, request, reply });
                }
                (state, state.map_or(Fate::NotExecuted, |state| Fate::Committed(state.writes)))
            }
        };
        self.sim().log(Logs::Requests, format_args!("{name}: {write:?} is {fate:?}"));
        self.history.lock().settle(name, write, fate);
        state
    }

    /// Checks a reply at the moment when it arrives. `None` if it is an error that may be expected.
    fn observe(&self, name: &DatabaseName, began: Began, reply: &Reply) -> Option<State> {
        let sim = self.sim();
        let state = match (&reply.error, reply.state) {
            (None, Some((state, epoch))) => {
                let lease = self.fleet.config.lease;
                self.fleet.audit.handle_reply(name, state, Epoch(epoch), began.at, lease);
                state
            }
            (Some((_, message)), _) if message.contains("no such table") => State::default(),
            _ if !self.has_succeeded(name, reply) => return None,
            _ => {
                sim.uphold("good SQL succeeds", Err(format!("{name}: {reply:?}")));
                return None;
            }
        };
        self.history.lock().observe(sim, name, began.writes_seen, state);
        self.history.lock().look(name, began.told_to_look, state);
        Some(state)
    }

    /// An error that a transaction need not expect fails the run.
    fn has_succeeded(&self, name: &DatabaseName, reply: &Reply) -> bool {
        match &reply.error {
            Some((code, _)) if code == "TRANSACTION_LOST" || code == "SQLITE_BUSY" => {
                self.sim().reach(&format!("client: {code}"));
            }
            Some(_) => self.sim().uphold("good SQL succeeds", Err(format!("{name}: {reply:?}"))),
            None => {}
        }
        reply.error.is_none()
    }

    async fn send(&self, request: &Request, manner: Manner) -> Result<Bytes, GaveUp> {
        let (sim, name, mut may_have_run) = (self.sim(), &request.name, false);
        let mut may_look = true;
        for _ in 0..manner.attempts {
            let via = manner.via.unwrap_or_else(|| sim.dice().pick(&self.fleet.machines()));
            let answer = sim.within(manner.timeout, self.fleet.request(via, request.clone())).await;
            let (outcome, is_doubt) = match &answer {
                Some(Ok(_)) => ("answered", false),
                None => ("hung up", true),
                Some(Err(Unanswered::Refused)) => ("found no node", false),
                Some(Err(Unanswered::Broken)) => ("lost its node", true),
                Some(Err(Unanswered::Failed(failure))) => match failure {
                    Failure::Retry(_) => ("told to retry", false),
                    Failure::Overloaded(_) => ("told of overload", false),
                    Failure::OutcomeUnknown(_) => ("told of doubt", true),
                    Failure::Damaged(_) if manner.accepts_damage => ("told of damage", false),
                    Failure::BadRequest { .. } | Failure::Damaged(_) => {
                        let finding = Err(format!("{name} via {via:?}: {failure}"));
                        sim.uphold("every refusal can be retried", finding);
                        break;
                    }
                },
            };
            sim.reach(&format!("client: {outcome}"));
            let key = request.idempotency_key.as_deref().unwrap_or("no key");
            let why = answer.as_ref().and_then(|answer| answer.as_ref().err());
            sim.log(Logs::Requests, format_args!("{name} via {via:?}, {key}: {outcome} {why:?}"));
            if let Some(Ok(reply)) = answer {
                sim.trace(&reply);
                return Ok(reply);
            }
            may_have_run |= is_doubt;
            may_look &= !matches!(answer, None | Some(Err(Unanswered::Broken)));
            if may_have_run && !manner.keyed {
                break;
            }
            sim.sleep(sim.dice().seconds(0.02..0.5)).await;
        }
        Err(GaveUp { may_have_run, may_look })
    }
}
