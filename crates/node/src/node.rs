//! The node: it holds one term after another, and routes requests whether or not it has one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use roost_engine::Engine;
use roost_format::{EntityName, FleetRecord, RequestKey, Stored, TermId, TermRecord, keys};
use serde::Serialize;

use crate::config::Config;
use crate::fleet::messages::{Call, Message, Outcome, Sql, Work, decode, encode};
use crate::fleet::roster::{Peer, Roster};
use crate::fleet::{router, watch};
use crate::request::{Damaged, Description, Failure, Request};
use crate::store::Store;
use crate::tasks::{Tasks, unless};
use crate::term::Term;
use crate::world::{Condition, Lane, Network, Version, World};

#[derive(Clone)]
pub struct Node(Arc<Shared>);

/// What outlives a term.
pub(crate) struct Shared {
    pub config: Config,
    pub tasks: Tasks,
    pub store: Store,
    pub network: Arc<dyn Network>,
    pub engine: Engine,
    pub roster: Roster,
    term: Mutex<Option<Arc<Term>>>,
    terms_lost: AtomicU64,
    draining: AtomicBool,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Damaged(#[from] Damaged),
}

/// The fleet as one node sees it.
#[derive(Clone, Debug, Serialize)]
pub struct Fleet {
    pub node: String,
    pub term: Option<String>,
    pub nodes: Vec<FleetNode>,
    /// How often this process has found its term sealed by a peer.
    pub terms_lost: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct FleetNode {
    pub name: String,
    pub term: String,
    pub address: String,
}

impl Node {
    /// Returns once the node has the fleet's secret. It joins the fleet in the background.
    pub async fn start(config: Config, world: World) -> Result<Self, StartError> {
        let tasks = Tasks::new(world.host);
        let store = Store::new(world.bucket, tasks.clone());
        let fleet = fleet_record(&store, &tasks).await?;
        let baton_key = blake3::derive_key("roost baton", &fleet.secret);
        let node = Arc::new(Shared {
            engine: Engine::new(Arc::new(tasks.clone()), baton_key, config.limits.clone()),
            config,
            tasks,
            store,
            network: world.network,
            roster: Roster::default(),
            term: Mutex::default(),
            terms_lost: AtomicU64::new(0),
            draining: AtomicBool::new(false),
        });
        node.tasks.spawn(Lane::Requests, watch::follow_members(node.clone()));
        node.tasks.spawn(Lane::Requests, node.clone().hold_terms());
        Ok(Self(node))
    }

    /// Runs a request wherever its entity is, and returns the body of the response.
    pub async fn request(&self, request: Request) -> Result<Bytes, Failure> {
        let Request { name, endpoint, body, idempotency_key, strict } = request;
        let key = RequestKey(match idempotency_key {
            Some(key) => *blake3::hash(key.as_bytes()).as_bytes().first_chunk().expect("32 bytes"),
            None => self.0.tasks.random_bytes(),
        });
        match router::route(&self.0, name, Work::Sql(Sql { endpoint, body, key, strict })).await? {
            Outcome::Reply(reply) => Ok(reply),
            _ => Err(Failure::unknown("The database's owner gave a senseless answer")),
        }
    }

    /// `None` if the entity has never been used. Wakes nothing.
    pub async fn describe(&self, name: &EntityName) -> Result<Option<Description>, Failure> {
        match router::route(&self.0, name.clone(), Work::Describe).await {
            Ok(Outcome::Described(description)) => Ok(description),
            Ok(_) | Err(Failure::OutcomeUnknown(_)) => {
                Err(Failure::retry("The database's owner did not answer"))
            }
            Err(failure) => Err(failure),
        }
    }

    pub async fn answer_peer(&self, message: Bytes) -> Bytes {
        match decode(&message) {
            Some(Message::Call { to, call }) => encode(&self.0.serve(to, call).await),
            Some(Message::Look(term)) => {
                self.0.read_term(term).await;
                Bytes::new()
            }
            None => Bytes::new(),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.0.term().is_some_and(|term| term.lease.is_proven())
    }

    pub fn fleet(&self) -> Fleet {
        let describe = |peer: &Arc<Peer>| FleetNode {
            name: peer.member.name.clone(),
            term: peer.member.term.to_string(),
            address: peer.member.address.clone(),
        };
        Fleet {
            node: self.0.config.name.clone(),
            term: self.0.term().map(|term| term.id.to_string()),
            nodes: self.0.roster.view().peers.iter().map(describe).collect(),
            terms_lost: self.0.terms_lost.load(Ordering::Relaxed),
        }
    }

    /// Gives up this node's entities for good. It goes on forwarding requests.
    pub async fn drain(&self) {
        self.0.draining.store(true, Ordering::SeqCst);
        let term = self.0.term.lock().take();
        if let Some(term) = term {
            self.0.tasks.within(self.0.config.lease, term.resign()).await;
        }
    }
}

impl Shared {
    pub fn term(&self) -> Option<Arc<Term>> {
        self.term.lock().clone()
    }

    async fn hold_terms(self: Arc<Self>) {
        while !self.draining.load(Ordering::SeqCst) {
            let term = Term::begin(&self).await;
            watch::list_members(&self).await;
            *self.term.lock() = Some(term.clone());
            tracing::info!(term = %term.id, "joined the fleet");
            watch::announce(&self, term.id).await;
            term.tasks.ended().await;
            if self.term.lock().take().is_some() {
                tracing::warn!(term = %term.id, "this term was sealed by a peer; starting afresh");
                self.terms_lost.fetch_add(1, Ordering::Relaxed);
                self.read_term(term.id).await;
            }
        }
    }

    /// Runs a call that was meant for the term `to`.
    pub async fn serve(&self, to: TermId, call: Call) -> Outcome {
        let Some(term) = self.term().filter(|term| term.id == to) else { return Outcome::TermOver };
        let work = self.tasks.within(self.config.patience, crate::entity::serve(&term, call));
        match unless(term.tasks.ended(), work).await.flatten() {
            Some(outcome) => outcome,
            None => Outcome::Failed(Failure::unknown("The database's owner lost its lease")),
        }
    }

    /// Reads a term's record into the roster.
    pub async fn read_term(&self, term: TermId) -> Option<(Arc<TermRecord>, Version)> {
        match self.store.read::<TermRecord>(Lane::Log, &keys::term(term)).await {
            Ok(found) => found.map(|(record, version)| {
                self.roster.learn(record.clone());
                (Arc::new(record), version)
            }),
            Err(damaged) => {
                tracing::error!(%damaged);
                None
            }
        }
    }

    /// The holder of a term, if it is open as far as we know.
    pub async fn peer(&self, term: TermId) -> Option<Arc<Peer>> {
        if self.roster.record(term).is_none() {
            self.read_term(term).await;
        }
        self.roster.peer(term)
    }
}

async fn fleet_record(store: &Store, tasks: &Tasks) -> Result<FleetRecord, Damaged> {
    loop {
        if let Some((fleet, _)) = store.read(Lane::Log, keys::FLEET).await? {
            return Ok(fleet);
        }
        let fleet = FleetRecord { secret: tasks.random_bytes() };
        store.write(Lane::Log, keys::FLEET, fleet.encode(), Condition::Absent).await;
    }
}
