//! One thread's share of the load: it starts each job when it is due, and keeps the history.

use std::cell::{RefCell, RefMut};
use std::collections::VecDeque;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep_until};

use super::Shared;
use super::arrivals::{Arrival, Arrivals, Job, write_op};
use super::client::Call;
use super::probes::{Probes, Target};
use super::roster::{Seat, Share};
use super::routes::Routes;
use crate::history::{DatabaseHistory, DatabaseId, NodeNo, Op, Outcome, Request, Role, Time};
use crate::wire::Link;

/// How soon an idle lane notices that the load was stopped.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);

pub struct Lane<'a> {
    pub shared: &'a Shared<'a>,
    share: Share,
    /// By node. Probes have their own, so that what they leave hanging holds up no client.
    pub links: Vec<Link>,
    pub probe_links: Vec<Link>,
    /// Knows no home unless the workload's clients are `routed`, since only those ask.
    pub routes: RefCell<Routes>,
    /// By group.
    arrivals: RefCell<Vec<Option<Arrivals>>>,
    databases: RefCell<FxHashMap<DatabaseId, DatabaseHistory>>,
    /// For the choices that depend on what the fleet does.
    pub rng: RefCell<Xoshiro256PlusPlus>,
}

enum Task {
    Client(Arrival),
    Probe { due: Time, database: DatabaseId, op: Op, node: NodeNo },
}

impl<'a> Lane<'a> {
    pub fn new(shared: &'a Shared<'a>, share: Share) -> Self {
        let links = || shared.options.nodes.iter().map(|node| Link::new(node.address)).collect();
        let groups = (0..=u8::MAX).take(shared.workload.groups.len());
        let arrivals = groups.map(|group| Arrivals::new(shared.workload, group, share));
        Self {
            shared,
            share,
            links: links(),
            probe_links: links(),
            routes: RefCell::new(Routes::new(shared.options.nodes.len())),
            arrivals: RefCell::new(arrivals.collect()),
            databases: RefCell::default(),
            rng: RefCell::new(Xoshiro256PlusPlus::from_rng(&mut rand::rng())),
        }
    }

    pub async fn run(self, max_in_flight: usize) -> Vec<DatabaseHistory> {
        let mut probes = Probes::planned(self.shared.workload, self.share);
        // A job ends at most a minute or so after it was due, which bounds this queue.
        let mut waiting = VecDeque::new();
        let mut in_flight = FuturesUnordered::new();
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        while !self.shared.progress.is_stopped() {
            let now = self.now();
            let next_due = self.take_arrivals(now, &mut waiting).min(self.take_probes(
                now,
                &mut probes,
                &mut waiting,
            ));
            let room = max_in_flight - in_flight.len();
            for task in waiting.drain(..waiting.len().min(room)) {
                in_flight.push(self.perform(task));
            }

            let busy = !in_flight.is_empty();
            if !busy && next_due == Time::NEVER {
                break;
            }
            timer.as_mut().reset(self.instant(next_due.min(now + LONGEST_SLEEP)));
            tokio::select! {
                biased;
                () = &mut timer => {}
                // Tokio's budget would turn away most of a crowd of jobs that wake together.
                _ = unconstrained(in_flight.next()), if busy => {}
            }
        }
        drop(in_flight);
        self.databases.take().into_values().collect()
    }

    /// Queues the arrivals that are due, and says when the next one is.
    fn take_arrivals(&self, now: Time, waiting: &mut VecDeque<Task>) -> Time {
        let mut next_due = Time::NEVER;
        for arrivals in self.arrivals.borrow_mut().iter_mut().flatten() {
            while arrivals.next_due() <= now {
                if let Some(arrival) = arrivals.pop() {
                    self.shared.progress.count_due();
                    waiting.push_back(Task::Client(arrival));
                }
            }
            next_due = next_due.min(arrivals.next_due());
        }
        next_due
    }

    fn take_probes(&self, now: Time, all: &mut [Probes], waiting: &mut VecDeque<Task>) -> Time {
        let mut next_due = Time::NEVER;
        for probes in all {
            while probes.next_due() <= now {
                let (due, op) = (probes.next_due(), probes.pop());
                let node = match probes.target {
                    Target::Node(node) => Some(node),
                    Target::OwnerOf(database) => self.owner_at(database, probes.strike),
                };
                let Some(node) = node else { continue };
                let database = self.database_to_probe(node, probes.strike);
                waiting.extend(database.map(|database| Task::Probe { due, database, op, node }));
            }
            next_due = next_due.min(probes.next_due());
        }
        next_due
    }

    /// An active database that `node` owned when it was struck, or failing that any active one.
    fn database_to_probe(&self, node: NodeNo, strike: Time) -> Option<DatabaseId> {
        let (arrivals, rng) = (self.arrivals.borrow(), &mut *self.rng.borrow_mut());
        let mut found = None;
        for _ in 0..4 * self.links.len() * arrivals.len() {
            let group = arrivals.choose(rng)?;
            let Some(id) = group.as_ref().and_then(|group| group.any_active(rng)) else { continue };
            found = Some(id);
            if self.owner_at(id, strike) == Some(node) {
                break;
            }
        }
        found
    }

    fn owner_at(&self, database: DatabaseId, time: Time) -> Option<NodeNo> {
        self.databases.borrow().get(&database)?.owner_at(time)
    }

    async fn perform(&self, task: Task) {
        let Arrival { mut due, database, job } = match task {
            Task::Client(arrival) => arrival,
            Task::Probe { due, database, op, node } => {
                return self.call(database, op, Role::Probe, due).probe(node).await;
            }
        };
        let (mut op, role, mut more) = match job {
            Job::Read(op) => (op, Role::Load, 0),
            Job::Burst { first, more } => (first, Role::Load, more),
            Job::Wake(_) => (Op::Recent, Role::Wake, 1),
            Job::Create(_) => (Op::Create, Role::Create, 0),
        };
        let answered = loop {
            let answered_at = self.call(database, op, role, due).complete().await;
            self.shared.progress.count_end(answered_at.is_some());
            match answered_at {
                Some(done) if more > 0 => (due, more) = (done, more - 1),
                _ => break answered_at.is_some(),
            }
            op = if role == Role::Wake { Op::Append } else { self.another_write(database) };
            self.shared.progress.count_due();
        };
        match job {
            // Even if the wake failed, so that a failing fleet is not spared its load.
            Job::Wake(seat) => self.sit(seat, database),
            // Only if it worked, for otherwise there may be no tables.
            Job::Create(seat) if answered => self.sit(seat, database),
            _ => {}
        }
    }

    /// Enters a request in the history, as unanswered until it is known to be otherwise.
    pub fn call(&self, id: DatabaseId, op: Op, role: Role, due: Time) -> Call<'_> {
        let now = self.now();
        let lag_us = now.since(due).as_micros().try_into().unwrap_or(u32::MAX);
        let mut database = self.database(id);
        let number = database.requests.len().try_into().expect("a database has fewer requests");
        let outcome = Outcome::Unanswered;
        database.requests.push(Request { op, role, due, lag_us, done: now, outcome });
        Call::new(self, &database, number)
    }

    pub fn database(&self, id: DatabaseId) -> RefMut<'_, DatabaseHistory> {
        let new = || DatabaseHistory::new(id, self.shared.names.of(id));
        RefMut::map(self.databases.borrow_mut(), |databases| {
            databases.entry(id).or_insert_with(new)
        })
    }

    pub fn now(&self) -> Time {
        Time::now(self.shared.options.start)
    }

    pub fn instant(&self, time: Time) -> Instant {
        (self.shared.options.start + Duration::from(time)).into()
    }

    fn another_write(&self, database: DatabaseId) -> Op {
        let group = &self.shared.workload.groups[usize::from(database.group)];
        write_op(&mut self.rng.borrow_mut(), group.write_mix)
    }

    fn sit(&self, seat: Seat, database: DatabaseId) {
        let mut arrivals = self.arrivals.borrow_mut();
        arrivals[usize::from(database.group)]
            .as_mut()
            .expect("it came from there")
            .sit(seat, database);
    }
}
