//! Takes a client's request to the database's owner, and holds on to it through a failover.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use roost_breaks::broken;
use roost_engine::Course;
use roost_format::v1::FormerKey;
use roost_format::{TermId, TermState};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::cpu::Feedback;
use roost_protocol::scheduler::tickets::{Entry, Origin, Sender, hash_of};
use roost_protocol::scheduler::tuning::cpu::{PATIENT_AFTER, TARGET_WAIT};

use super::Frontend;
use super::door::Arrival;
use crate::cluster::admin::AdminOp;
use crate::cluster::envelope::ask;
use crate::cluster::messages::{Addressee, Call, Ending, Message, Outcome, Work};
use crate::cluster::probe::{note_overdue, ping};
use crate::cluster::roster::{Peer, Route};
use crate::database::{self, owner_is_stalled};
use crate::replies::key_is_busy;
use crate::request::{Failure, ReadMode};
use crate::runtime::tasks::{poll_cold, unless};
use crate::world::{BoxFuture, CallError, Instant, Line, Runtime};

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// A call that takes this long is a reason to ask the peer how it is.
const SLOW: Duration = Duration::from_secs(1);
const SLOW_GUESS: Duration = Duration::from_millis(300);
/// No attempt is begun with less time than this left, so that most requests that run out of time
/// can be said not to have been executed. That cannot be said of one that is in doubt, so it tries to the end.
const LAST_ATTEMPT: Duration = Duration::from_millis(1500);
/// Calls are void this long before their client is told that the outcome is unknown.
const VOID_EARLY: Duration = Duration::from_millis(250);

/// Where a request goes next: an [`Addressee`], with the peer if the home has named one.
enum Hop {
    Home { not: Option<TermId> },
    Owner(Arc<Peer>),
    Guessed(Arc<Peer>),
}

impl Hop {
    /// Back to the home, with the news that `term` was of no help.
    fn home_without(term: TermId) -> Self {
        Self::Home { not: Some(term) }
    }

    fn addressee(&self) -> Addressee {
        match *self {
            Self::Home { not } => Addressee::Home { not },
            Self::Owner(_) => Addressee::Owner,
            Self::Guessed(_) => Addressee::Guessed,
        }
    }
}

/// A term at which some copy of the request may have committed, or may yet.
struct Doubt {
    term: TermId,
    /// That copy may be one of this journey's calls. If not, they have only found the key busy.
    is_own: bool,
}

/// One request's way through the fleet.
struct Journey<'a> {
    frontend: &'a Arc<Frontend>,
    account: Account,
    work: Work,
    read: ReadMode,
    former_key: Option<FormerKey>,
    arrival: Arrival,
    void_at: Instant,
    next: Hop,
    /// Once an attempt has ended in doubt, no refusal may be passed on as "not executed".
    in_doubt: Vec<Doubt>,
    /// Where its call is, and since when.
    under_way: Option<(Arc<Peer>, Instant)>,
    /// When the first copy of its request came, as far as any owner has said.
    first: Instant,
    /// The last owner that it went to wants a ticket.
    was_sent_back: bool,
}

impl Drop for Journey<'_> {
    fn drop(&mut self) {
        self.frontend.cluster.demand.lock().under_way -= 1;
        let (Some((peer, began)), Some(sql)) = (&self.under_way, self.work.sql()) else { return };
        let now = self.frontend.tasks.now();
        if peer.hall.note_abandoned(*began, now) {
            self.frontend.door.open_hall(peer);
        }
        // A backlog has begun since its call left, and its retry is older than all of that.
        if self.arrival.ticket.is_none() && peer.hall.is_open() {
            let hash = self.arrival.hash.unwrap_or_else(|| hash_of(&sql.body, false));
            peer.hall.note_left(None, Origin::of(&self.account, hash, now - self.first), false);
        }
    }
}

/// Ends with a reply or a description. Every attempt bears the same key, so at most one applies.
///
/// It is no `async fn`, whose task would hold the work both as its argument and in the journey.
pub(crate) fn route(
    frontend: &Arc<Frontend>,
    account: Account,
    (work, read): (Work, ReadMode),
    former_key: Option<FormerKey>,
    arrival: Arrival,
) -> impl Future<Output = Result<Outcome, Failure>> {
    let now = frontend.tasks.now();
    let demand = &mut *frontend.cluster.demand.lock();
    (demand.last_arrival, demand.under_way) = (Some(now), demand.under_way + 1);
    let patience = frontend.config.patience.saturating_sub(now - arrival.at);
    let mut journey = Journey {
        frontend,
        account,
        work,
        read,
        former_key,
        first: arrival.at,
        arrival,
        void_at: now + patience.saturating_sub(VOID_EARLY),
        next: Hop::Home { not: None },
        in_doubt: Vec::new(),
        under_way: None,
        was_sent_back: false,
    };
    async move {
        let travel = async {
            let ended = journey.travel().await;
            let can_commit = !matches!(journey.work, Work::Describe { .. });
            if ended.is_err() && can_commit && !journey.in_doubt.is_empty() {
                // The client may look next, and no copy must be able to commit after that.
                std::future::pending::<()>().await;
            }
            ended
        };
        match frontend.tasks.within(patience, travel).await {
            Some(ended) => ended,
            None if journey.in_doubt.is_empty() && journey.under_way.is_none() => {
                Err(unreachable_owner())
            }
            None => Err(Failure::unknown("The database's owner did not answer in time")),
        }
    }
}

fn unreachable_owner() -> Failure {
    Failure::retry("The database's owner could not be reached")
}

fn too_busy() -> Failure {
    Failure::overloaded("The database has been sent more than its share of its owner's CPU can do")
}

impl Journey<'_> {
    async fn travel(&mut self) -> Result<Outcome, Failure> {
        let (mut pause, mut refusal, mut was_late) = (FIRST_PAUSE, None, false);
        loop {
            let roster_changed = self.frontend.cluster.roster.changed.notified();
            if let Some(peer) = self.next_peer() {
                let is_remote = peer.member.address != self.frontend.config.address;
                if is_remote
                    && self.frontend.cluster.outbound.is_blocked()
                    && self.in_doubt.is_empty()
                {
                    return Err(Failure::retry("This node cannot dial its peers, so use another"));
                }
                let entry = self.wait_at_the_door(&peer).await?;
                // An owner that has started since a key was removed cannot tell it from a new one.
                if let Some(caller) = self.work.caller() {
                    self.frontend.policy.authorize(caller, Some(&self.account.tenant))?;
                }
                let is_doubt_fenced = self.in_doubt.iter().all(|it| self.is_fenced(it.term));
                let outcome = self.attempt(&peer, entry).await;
                if let Outcome::SentBack = outcome {
                    if self.time_to_wait().is_zero() {
                        return Err(too_busy());
                    }
                    continue;
                }
                // Its answer told us the time on its clock, so the same hop will do better.
                if matches!(outcome, Outcome::Late) && !std::mem::replace(&mut was_late, true) {
                    continue;
                }
                let asked = self.next.addressee();
                if let Hop::Owner(_) | Hop::Guessed(_) = self.next {
                    self.next = Hop::home_without(peer.member.term);
                }
                // An owner refuses for good only once the copy that held the key has ended, and has been
                // looked for. A call of ours that was lost is different: it may still be on its way.
                if matches!(&outcome, Outcome::Failed(refusal) if refusal.is_final()) {
                    self.in_doubt.retain(|it| it.is_own || it.term != peer.member.term);
                }
                match outcome {
                    Outcome::PerhapsAt(term) => {
                        let guess = self
                            .frontend
                            .cluster
                            .roster
                            .peer(term)
                            .filter(|peer| peer.is_reachable());
                        self.next = guess.map_or(Hop::home_without(term), Hop::Guessed);
                        continue;
                    }
                    Outcome::NotOwner if asked == Addressee::Guessed => continue,
                    Outcome::OwnedBy(term) if asked != Addressee::Owner => {
                        let owner = self.frontend.cluster.peer(term).await;
                        self.next = owner.map_or(Hop::home_without(term), Hop::Owner);
                        if let Hop::Owner(_) = self.next {
                            continue;
                        }
                    }
                    Outcome::Failed(Failure::OutcomeUnknown(_)) if broken!(DoubtIsForgotten) => {}
                    Outcome::Failed(unknown @ Failure::OutcomeUnknown(_)) => {
                        self.add_doubt(peer.member.term, unknown != key_is_busy());
                    }
                    // The owner has looked for the reply to an earlier attempt, and found none. That
                    // settles the doubt if no earlier attempt could still commit when this one began.
                    Outcome::Failed(held) if held.follows_a_look() => {
                        if is_doubt_fenced || self.in_doubt.is_empty() {
                            self.in_doubt.clear();
                            return Err(held);
                        }
                        self.in_doubt
                            .iter()
                            .for_each(|it| self.frontend.cluster.follow_seal(it.term));
                    }
                    // A node that is too full to answer may no longer have the database.
                    Outcome::Failed(Failure::Overloaded(_)) if asked == Addressee::Guessed => {}
                    Outcome::Failed(retry @ Failure::Retry(_)) => refusal = Some(retry),
                    Outcome::Failed(Failure::Overloaded(_)) if !self.in_doubt.is_empty() => {
                        pause = LONGEST_PAUSE;
                    }
                    Outcome::Failed(failure) => return Err(failure),
                    Outcome::OwnedBy(_)
                    | Outcome::NotOwner
                    | Outcome::TermOver
                    | Outcome::Late
                    | Outcome::SentBack => {}
                    done @ (Outcome::Reply(..) | Outcome::Described(_) | Outcome::Admin(_)) => {
                        return Ok(done);
                    }
                }
            }
            self.arrival.ticket = None;
            let reserve = if self.in_doubt.is_empty() { LAST_ATTEMPT } else { VOID_EARLY };
            if self.frontend.tasks.now() + reserve > self.void_at + VOID_EARLY {
                return Err(refusal.unwrap_or_else(unreachable_owner));
            }
            unless(roster_changed, self.frontend.tasks.sleep_about(pause)).await;
            (pause, was_late) = ((pause * 2).min(LONGEST_PAUSE), false);
        }
    }

    fn add_doubt(&mut self, term: TermId, is_own: bool) {
        match self.in_doubt.iter_mut().find(|it| it.term == term) {
            Some(known) => known.is_own |= is_own,
            None => self.in_doubt.push(Doubt { term, is_own }),
        }
    }

    fn is_fenced(&self, term: TermId) -> bool {
        self.frontend
            .cluster
            .roster
            .record(term)
            .is_some_and(|record| record.state >= TermState::Fenced)
    }

    fn next_peer(&self) -> Option<Arc<Peer>> {
        match &self.next {
            Hop::Home { .. } => {
                self.frontend.cluster.roster.view().home(&self.account.database).cloned()
            }
            Hop::Owner(peer) | Hop::Guessed(peer) => Some(peer.clone()),
        }
    }

    /// How much longer it may wait for CPU, if it is to have time to run afterwards.
    fn time_to_wait(&self) -> Duration {
        (self.void_at - self.frontend.tasks.now()).saturating_sub(self.frontend.config.patience / 4)
    }

    async fn wait_at_the_door(&mut self, peer: &Arc<Peer>) -> Result<Entry, Failure> {
        let (tasks, was_sent_back) =
            (&self.frontend.tasks, std::mem::take(&mut self.was_sent_back));
        self.arrival.ticket.take_if(|ticket| !ticket.is_in(&peer.hall));
        // Those that are held back may be waiting for the transaction that this request would end.
        let Some(sql) = self.work.sql().filter(|sql| sql.course == Course::New) else {
            return Ok(Entry::Exempt);
        };
        if self.arrival.ticket.is_none() {
            match self.next {
                _ if was_sent_back => {}
                Hop::Guessed(_) => return Ok(Entry::Exempt),
                _ if !peer.hall.needs_ticket(&self.account.tenant) => return Ok(Entry::Direct),
                _ => {}
            }
            let sender = Sender { account: self.account.clone(), read_only: sql.caller.read_only };
            let origin =
                (*self.arrival.hash.get_or_insert_with(|| hash_of(&sql.body, false)), self.first);
            self.arrival.ticket =
                self.frontend.door.take_ticket(peer, sender, origin, Duration::ZERO);
        }
        let is_out_of_action = || peer.hall.is_stalled() || !peer.hall.is_owner_busy(tasks.now());
        // Boxed, or every request's task would have room for it.
        match Box::pin(self.until_called()).await {
            Some(entry) => Ok(entry),
            // It has the rest of its time to see a stall or a failover end, and is otherwise told what is at fault.
            None if is_out_of_action() && self.arrival.ticket.take().is_some() => Ok(Entry::Exempt),
            None => Err(too_busy()),
        }
    }

    async fn until_called(&mut self) -> Option<Entry> {
        let (tasks, longest) = (&self.frontend.tasks, self.time_to_wait());
        let at_first = (self.arrival.at + PATIENT_AFTER - tasks.now()).min(longest);
        let ticket = self.arrival.ticket.as_mut()?;
        if let Some(entry) = tasks.within(at_first, poll_fn(|it| ticket.poll_call(it))).await {
            return Some(entry);
        }
        ticket.note_patient();
        tasks.within(longest - at_first, poll_fn(|it| ticket.poll_call(it))).await
    }

    async fn attempt(&mut self, peer: &Arc<Peer>, entry: Entry) -> Outcome {
        let mut feedback = Feedback::default();
        self.under_way = Some((peer.clone(), self.frontend.tasks.now()));
        let outcome = self.call(peer, entry, &mut feedback).await;
        self.under_way = None;
        peer.hall.note_answer(self.frontend.tasks.now());
        if let Some(ticket) = self.arrival.ticket.take() {
            self.first = ticket.first;
            ticket.end();
        }
        self.was_sent_back = match &outcome {
            Outcome::SentBack => true,
            // An owner that is cut off alone will soon be replaced, and nothing should be held back for it.
            Outcome::Failed(why @ Failure::Retry(_)) => {
                *why == owner_is_stalled() && !self.frontend.service.is_serving()
            }
            _ => false,
        };
        if self.was_sent_back || feedback.waited > TARGET_WAIT {
            peer.hall.note_busy(self.frontend.tasks.now());
        }
        if let Outcome::TermOver = outcome {
            self.frontend.cluster.roster.suspect(peer);
        }
        outcome
    }

    async fn call(&self, peer: &Peer, entry: Entry, feedback: &mut Feedback) -> Outcome {
        let is_local = peer.member.address == self.frontend.config.address;
        let call = Call {
            name: self.account.database.clone(),
            tenant: self.account.tenant.clone(),
            work: self.work.clone(),
            addressee: self.next.addressee(),
            deadline: self.void_at,
            is_in_doubt: !self.in_doubt.is_empty(),
            needs_confirmation: is_local || !self.frontend.service.is_serving(),
            former_key: self.former_key.map(Box::new),
            waits_after: self.work.waits_after().map(Box::new),
            is_for_a_tail: matches!(self.work, Work::Describe { is_for_a_tail: true, .. }),
            progress: self.work.progress().map(Box::new),
            read: Some(self.read),
            particulars: self.work.caller().map(|caller| caller.particulars).unwrap_or_default(),
            entry,
        };
        if is_local {
            let outcome;
            (outcome, *feedback) =
                LocalCall::begin(self.frontend, peer.member.term, call).end().await;
            outcome
        } else {
            let call = Call { deadline: peer.clock.lock().at_least(call.deadline), ..call };
            forward(self.frontend, peer, call, feedback).await
        }
    }
}

/// A call to this node, which runs in its client's task. If the client hangs up it gets a task of its
/// own, so that the owner decides whether it runs on, just as for a peer's call.
struct LocalCall<'a> {
    frontend: &'a Frontend,
    work: Option<BoxFuture<'static, (Outcome, Feedback)>>,
    /// Otherwise no repeat could find what it has done.
    may_run_on: bool,
    _line: Line,
}

impl<'a> LocalCall<'a> {
    fn begin(frontend: &'a Frontend, term: TermId, call: Call) -> Self {
        let may_run_on =
            call.work.sql().is_some_and(|sql| sql.key_is_clients || sql.course != Course::New);
        let ((_line, hang_up), service) = (Line::open(), frontend.service.clone());
        let work = async move {
            let mut feedback = Feedback::default();
            (
                service.serve(term, &call, database::Origin::Here(hang_up), &mut feedback).await,
                feedback,
            )
        };
        Self { frontend, work: Some(Box::pin(work)), may_run_on, _line }
    }

    async fn end(mut self) -> (Outcome, Feedback) {
        let work = self.work.as_mut().expect("it has not ended");
        let ended = poll_fn(|context| poll_cold(work, context)).await;
        self.work = None;
        ended
    }
}

impl Drop for LocalCall<'_> {
    fn drop(&mut self) {
        if let Some(work) = self.work.take().filter(|_| self.may_run_on) {
            self.frontend.tasks.spawn(Runtime::Requests, async move { drop(work.await) });
        }
    }
}

/// An owner is waited for until its term is over. A guess is given up as soon as it is found to be
/// out of reach, since the database may be free all the while.
async fn forward(
    frontend: &Arc<Frontend>,
    peer: &Peer,
    call: Call,
    feedback: &mut Feedback,
) -> Outcome {
    let route = peer.route();
    if route.abandoned.is_cancelled() {
        return Outcome::TermOver;
    }
    let (is_guess, is_held) = (call.addressee == Addressee::Guessed, call.waits_after.is_some());
    if is_keyless_replacement(&call.work)
        && !Box::pin(knock(frontend, peer, &route, is_guess)).await
    {
        return Outcome::TermOver;
    }
    let bytes = call.work.sql().map_or(0, |sql| sql.body.len());
    let asked = frontend.tasks.now();
    let sent = ask(&frontend.cluster, &peer.member, route.relay.as_deref(), &Message::Call(call));
    let mut sent = pin!(sent);
    let answered = async {
        loop {
            match frontend.tasks.within(if is_guess { SLOW_GUESS } else { SLOW }, &mut sent).await {
                Some(answer) => return answer,
                None if is_guess && !peer.is_reachable() => return Err(CallError::Broken),
                None if is_held => {}
                None => note_overdue(&frontend.cluster, peer, bytes),
            }
        }
    };
    match unless(route.abandoned.cancelled(), answered).await {
        Some(Ok(Ending { clock, feedback: given, outcome })) => {
            *feedback = given;
            peer.clock.lock().handle_reading(clock, asked, frontend.tasks.now());
            outcome
        }
        Some(Err(CallError::Refused | CallError::Replaced | CallError::NotSent)) => {
            Outcome::TermOver
        }
        Some(Err(CallError::Broken)) | None => {
            frontend.cluster.roster.suspect(peer);
            Outcome::Failed(Failure::unknown("The database's owner was lost"))
        }
    }
}

fn is_keyless_replacement(work: &Work) -> bool {
    let Work::Admin(what) = work else { return false };
    matches!(&**what, AdminOp::Replace(replacement, _) if replacement.key.is_made_up())
}

/// Whether the peer answers a ping, for which it has as long as [`forward`] gives it for a call.
///
/// A damaged database may have lost the record of whether a keyless replacement applied, so one that is in doubt
/// can never be tried again. It is therefore not sent to a peer that has already fallen silent.
async fn knock(frontend: &Frontend, peer: &Peer, route: &Route, is_guess: bool) -> bool {
    let give_up = async {
        while !is_guess || peer.is_reachable() {
            frontend.tasks.sleep(SLOW_GUESS).await;
            note_overdue(&frontend.cluster, peer, 0);
        }
    };
    let pong = ping(&frontend.cluster, &peer.member, route.relay.as_deref());
    matches!(unless(route.abandoned.cancelled(), unless(give_up, pong)).await, Some(Some(Ok(_))))
}
