//! The first decision about a client's SQL: whether it begins now, waits here with a
//! [ticket](roost_protocol::scheduler::tickets), or is surplus.
//!
//! A host begins an [`Attempt`] as soon as it has a request's head. An attempt needs no task or timer,
//! so a host can hold a backlog for little more than the cost of reading it. The HTTP server and the
//! simulator's clients both come this way.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, pending, select};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roost_engine::Course;
use roost_memory::{Charge, Use};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tickets::{
    Calls, News, Origin, Sender, Strain, TicketId, Waste, began, hash_of,
};
use roost_protocol::scheduler::tuning::cpu::{
    FLOOD_MEMORY, HELD_PER_THREAD, LONGEST_WAIT, TARGET_WAIT,
};

use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::cluster::probe::note_overdue;
use crate::cluster::roster::Peer;
use crate::database::Service;
use crate::runtime::scheduler::{CpuLoad, Ticket};
use crate::runtime::tasks::unless;
use crate::world::{Instant, Runtime};

pub(crate) struct Door {
    service: Arc<Service>,
    /// How many owners want tickets. While none does, nothing is judged.
    open_halls: AtomicUsize,
    tickets_given: AtomicU64,
    waste: Mutex<Waste>,
    /// In milliseconds.
    flooded_until: AtomicU64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    Begin,
    /// For its body, if that has not come, and otherwise [to be called](Attempt::hold). A host may
    /// begin it all the same, and it then waits in its task.
    Wait,
    /// The host must refuse it, and do no more for it.
    Surplus,
}

/// One copy of a request. If it is dropped before [`Attempt::end`], it counts towards a flood.
pub struct Attempt {
    door: Option<Arc<Door>>,
    read_only: bool,
    key_hash: Option<u64>,
    /// From when it has been judged with its body.
    arrival: Option<Arrival>,
    held: Option<Charge>,
}

/// What a request brings from the door.
pub struct Arrival {
    pub(super) at: Instant,
    /// Of its key, or else of its body if that has been needed.
    pub(super) hash: Option<u64>,
    pub(super) ticket: Option<Box<Ticket>>,
}

impl Door {
    pub fn new(service: Arc<Service>) -> Arc<Self> {
        let (open_halls, tickets_given, waste, flooded_until) = Default::default();
        Arc::new(Self { service, open_halls, tickets_given, waste, flooded_until })
    }

    pub fn begin_attempt(self: &Arc<Self>, key: Option<&[u8]>, read_only: bool) -> Attempt {
        let (door, key_hash) = (Some(self.clone()), key.map(|key| hash_of(key, true)));
        Attempt { door, read_only, key_hash, arrival: None, held: None }
    }

    pub fn is_judging(&self) -> bool {
        self.open_halls.load(Relaxed) > 0
    }

    /// `None` if the request is surplus. `hash` is that of its key or its body.
    pub(super) fn take_ticket(
        self: &Arc<Self>,
        owner: &Arc<Peer>,
        sender: Sender,
        (hash, first): (u64, Instant),
        behind: Duration,
    ) -> Option<Box<Ticket>> {
        let Service { cluster, config, tasks, scheduler, .. } = &*self.service;
        let most = 4 * HELD_PER_THREAD * config.threads / cluster.roster.view().peers.len().max(1);
        let strain = match millis(tasks.now()) < self.flooded_until.load(Relaxed) {
            true if behind > 3 * TARGET_WAIT || scheduler.load() == CpuLoad::Lagging => {
                Strain::FloodUnread
            }
            true => Strain::Flood,
            false => Strain::None,
        };
        if !owner.hall.has_room_for(&sender.account, most, strain) {
            return None;
        }
        let own = cluster.identities.own().map_or(0, |term| term.0);
        let id = TicketId(own.wrapping_add(self.tickets_given.fetch_add(1, Relaxed)));
        let hash = Origin::of(&sender.account, hash, Duration::ZERO).hash;
        let (ticket, opens) = owner.hall.hold(tasks, id, sender, (hash, first));
        if opens {
            self.open_hall(owner);
        }
        Some(Box::new(ticket))
    }

    pub(super) fn open_hall(self: &Arc<Self>, owner: &Arc<Peer>) {
        self.open_halls.fetch_add(1, Relaxed);
        self.service.tasks.spawn(Runtime::Requests, self.clone().keep_in_touch(owner.clone()));
    }

    /// The owner always has news of ours to answer, so it can call a ticket at any time. It answers that
    /// when later news comes, and two may be under way.
    async fn keep_in_touch(self: Arc<Self>, owner: Arc<Peer>) {
        let (tasks, hall, mut answers) =
            (&self.service.tasks, &owner.hall, FuturesUnordered::new());
        let mut hurried = Instant::default();
        'open: while !(answers.is_empty() && hall.close(false, tasks.now())) {
            let (news, pause) = hall.take_news(tasks.now());
            answers.push(self.exchange(&owner, news));
            // Most news can wait for the owner's next answer. The rest is sent about once in a pause at most.
            let after = async |time, only_urgent| {
                tasks.sleep(time).await;
                hall.until_news(only_urgent).await;
            };
            let urgent = pin!(after(hurried - tasks.now(), true));
            let any = pin!(after(pause.max(TARGET_WAIT * 2), false));
            let mut more_news = select(urgent, any);
            while !answers.is_empty() {
                let may_send = match answers.len() {
                    1 => Either::Left(&mut more_news),
                    _ => Either::Right(pending()),
                };
                match select(answers.next(), may_send).await {
                    Either::Left((Some(Some(calls)), _)) => hall.handle_calls(calls, tasks.now()),
                    Either::Left(_) => {
                        hall.close(true, tasks.now());
                        break 'open;
                    }
                    Either::Right((Either::Left(_), _)) => {
                        hurried = hurried.max(began(2 * pause, tasks.now())) + pause;
                        break;
                    }
                    Either::Right(_) => break,
                }
            }
        }
        self.open_halls.fetch_sub(1, Relaxed);
    }

    /// `None` if the owner is gone, or is of a release that knows no tickets.
    async fn exchange(&self, owner: &Peer, news: News) -> Option<Calls> {
        let Service { cluster, config, tasks, .. } = &*self.service;
        if owner.member.address == config.address {
            return self.service.exchange(owner.member.term, owner.member.term, news).await;
        }
        let (route, bytes) = (owner.route(), size_of_val(&news.new[..]));
        let sent = ask(cluster, &owner.member, route.relay.as_deref(), &Message::Tickets(news));
        let mut sent = pin!(sent);
        let answered = async {
            loop {
                match tasks.within(LONGEST_WAIT, &mut sent).await {
                    Some(answer) => return answer.ok(),
                    None => note_overdue(cluster, owner, bytes),
                }
            }
        };
        unless(route.abandoned.cancelled(), answered).await??
    }
}

fn millis(time: Instant) -> u64 {
    time.since_origin().as_millis() as u64
}

impl Attempt {
    /// It is judged again once its `body` has come. A step of a transaction always begins, because all
    /// the requests that are held may be waiting for that transaction to end.
    ///
    /// The request may have lain unread for the time `behind`.
    pub fn judge(&mut self, account: &Account, body: Option<&[u8]>, behind: Duration) -> Ruling {
        let Some(door) = self.door.as_ref().filter(|it| self.arrival.is_none() && it.is_judging())
        else {
            return Ruling::Begin;
        };
        let view = door.service.cluster.roster.view();
        let home = view.home(&account.database).filter(|it| it.hall.needs_ticket(&account.tenant));
        let (home, body) = match (home, body) {
            (Some(_), None) => return Ruling::Wait,
            (Some(home), Some(body)) if Course::of(body) == Course::New => (home, body),
            _ => return Ruling::Begin,
        };
        let (at, hash) =
            (door.service.tasks.now(), self.key_hash.unwrap_or_else(|| hash_of(body, false)));
        let sender = Sender { account: account.clone(), read_only: self.read_only };
        let ticket = door.take_ticket(home, sender, (hash, at), behind);
        let ruling = if ticket.is_some() { Ruling::Wait } else { Ruling::Surplus };
        self.arrival = Some(Arrival { at, hash: Some(hash), ticket });
        ruling
    }

    /// Charges the account for the `bytes` that the host keeps until the request is called.
    /// If it cannot spare those, the request is not held, and must wait for memory in a task.
    pub fn hold(&mut self, account: &Account, bytes: usize) {
        if let (Some(door), Some(Arrival { ticket: Some(_), .. })) = (&self.door, &self.arrival) {
            let holder = door.service.memory.holder(account);
            self.held = holder.can_spare(bytes).then(|| holder.charge(Use::Requests, bytes));
        }
    }

    /// Ready once it is held no longer. The owner then waits for it, so it must begin at once.
    pub fn poll_call(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let (Some(_), Some(Arrival { ticket: Some(ticket), .. })) =
            (&self.held, &mut self.arrival)
        {
            ready!(ticket.poll_call(context));
            self.held = None;
        }
        Poll::Ready(())
    }

    /// For when the request is given to the node.
    pub fn take_arrival(&mut self) -> Option<Arrival> {
        self.held = None;
        let new =
            |door: &Door| Arrival { hash: self.key_hash, ..Arrival::at(door.service.tasks.now()) };
        self.arrival.take().or_else(|| self.door.as_deref().map(new))
    }

    /// The node has answered, and the client was still waiting.
    pub fn end(mut self) {
        self.door = None;
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let Some(door) = &self.door else { return };
        let now = door.service.tasks.now();
        if door.waste.lock().add(door.service.config.threads, now) {
            door.flooded_until.store(millis(now + FLOOD_MEMORY), Relaxed);
        }
    }
}

impl Arrival {
    pub(super) fn at(at: Instant) -> Self {
        Self { at, hash: None, ticket: None }
    }
}
