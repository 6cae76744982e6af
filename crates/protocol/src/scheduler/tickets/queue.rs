//! The owner's queue of tickets: who needs one, who is called next, and how many at once.
//!
//! **Who.** A tenant is *late* while its calls or tickets wait over [`TARGET_WAIT`]. Only late tenants
//! need tickets, unless they are a [`CROWD`]. Then everyone does.
//!
//! **How many.** A request that is called has a *seat* until it has run. The seats that wait for the CPU
//! should last it about [`TARGET_WAIT`], so their limit is the number that have begun in that time. Those
//! that wait for anything else, such as a page or a transaction, count only against their own database and tenant.
//!
//! **Wakes.** A herd of sleepers is thousands of tenants that have had nothing, and each would be owed as much as
//! a database that is at work. So their tickets have a rota of their own, which gets what the other leaves.
//!
//! **From which end.** The oldest go first, unless their clients leave before they are answered. A few always
//! do, and come back. When a third of them do, most turns go to the newest, whose clients have the most time left.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_format::{DatabaseName, Tenant, TermId};
use rustc_hash::FxHashMap;

use super::rota::{Flow, Rota, Stamp, Tickets, Turn};
use super::{Calls, Left, News, Origin, Queueing, Sender, Ticket, TicketId, began, is_keyed};
use crate::Instant;
use crate::scheduler::tuning::cpu::{
    AGES_KEPT_PER_THREAD, CHEAPEST_CALL, CROWD, FEWEST_SEATS_PER_THREAD, LEAVING, LONGEST_WAIT,
    NEWEST_PER_WASTED, SURPLUS_HELD, TARGET_WAIT, WAKE_EVERY, WAKES_PER_THREAD,
};
use crate::scheduler::{Account, End};

type Line = (DatabaseName, bool);
type Lines = Rota<Line, BTreeSet<Stamp>>;

pub struct Queue {
    threads: usize,
    /// For databases that are awake, and for sleepers.
    rotas: [Rota<Tenant, Lines>; 2],
    waiting: FxHashMap<TicketId, Waiting>,
    seats: FxHashMap<TicketId, Seat>,
    /// The young seats: those on their way, by rota; those that have arrived; and of all those, the newcomers'.
    young: [usize; 4],
    /// How many seats were begun in the last period of [`TARGET_WAIT`], in this one, and when that began.
    pace: (usize, usize, Instant),
    doors: FxHashMap<TermId, Door>,
    firsts: FxHashMap<u64, Copies>,
    /// Tickets that are out of their lines for a moment, because their clients are about to leave.
    aside: Vec<TicketId>,
    /// A tenant chooses its requests' hashes, and must not choose their places in that table.
    salt: u64,
    swept: Instant,
    /// Until when.
    late: FxHashMap<Tenant, Instant>,
    crowded_until: Instant,
    turns: u64,
    /// It rises with each turn that was wasted, and falls with each that is given.
    waste: usize,
}

struct Waiting {
    door: TermId,
    sender: Sender,
    stamp: Stamp,
    is_asleep: bool,
    /// When its client will leave, if it stays as long as it did the last time.
    leaves: Option<Instant>,
}

/// Those of one request.
struct Copies {
    first: Instant,
    last: Instant,
    known_until: Instant,
}

struct Seat {
    sender: Sender,
    is_asleep: bool,
    reason: Reason,
    called: Instant,
    has_arrived: bool,
    has_begun: bool,
    /// One that is not may wait for something that never comes, and must not keep others out.
    is_young: bool,
}

struct Door {
    called: Vec<(TicketId, Duration)>,
    heard: Instant,
    has_forgotten: bool,
}

/// Why a ticket was called. One that has had an old turn must not then wait for a fair one on the CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// Its tenant had no backlog, and no seat.
    Newcomer,
    Fair,
    OldestOfItsTenant,
    Oldest,
}

/// How the owner is.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// How many slices wait for the CPU, and of how many tenants.
    pub slices: usize,
    pub tenants: usize,
    /// How many tenants have wakes under way. One tenant's may be thousands, and must not keep out another's.
    pub wakes: usize,
    pub is_stalled: bool,
}

impl Sender {
    fn line(&self) -> Line {
        (self.account.database.clone(), self.read_only)
    }
}

impl Waiting {
    fn is_leaving(&self, now: Instant) -> bool {
        self.leaves.is_some_and(|leaves| (leaves - now).max(now - leaves) < LEAVING)
    }
}

impl Seat {
    fn count(&self, young: &mut [usize; 4], change: isize) {
        let stage = if self.has_arrived { 2 } else { usize::from(self.is_asleep) };
        for (at, is_counted) in [(stage, true), (3, self.reason == Reason::Newcomer)] {
            young[at] =
                young[at].wrapping_add_signed(if self.is_young && is_counted { change } else { 0 });
        }
    }
}

impl Queue {
    pub fn new(threads: usize, salt: u64) -> Self {
        let (rotas, waiting, seats, young, pace, doors, firsts, swept, late) = Default::default();
        Self {
            threads,
            rotas,
            waiting,
            seats,
            young,
            pace,
            doors,
            firsts,
            aside: Vec::new(),
            salt,
            swept,
            late,
            crowded_until: Instant::default(),
            turns: 0,
            waste: 0,
        }
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        self.doors.is_empty()
            && self.seats.is_empty()
            && self.late.is_empty()
            && !self.is_crowded(now)
    }

    /// Gives back the memory of a queue that is idle.
    pub fn forget(&mut self) {
        *self = Self::new(self.threads, self.salt);
    }

    fn is_crowded(&self, now: Instant) -> bool {
        now < self.crowded_until
    }

    pub fn needs_ticket(&self, tenant: &Tenant, now: Instant) -> bool {
        self.is_crowded(now) || self.late.contains_key(tenant)
    }

    /// Whether a database that is awake has a ticket that has waited long.
    pub fn is_behind(&self, now: Instant) -> bool {
        self.rotas[0].oldest().is_some_and(|it| now - it.first > TARGET_WAIT)
    }

    /// For any call that has run or been sent back, with or without a ticket.
    pub fn handle_ran(&mut self, sender: &Sender, used: Duration, waited: Duration, now: Instant) {
        self.charge(false, sender, used.saturating_sub(CHEAPEST_CALL / 2));
        if waited > TARGET_WAIT {
            self.note_late(sender.account.tenant.clone(), now);
        }
    }

    fn note_late(&mut self, tenant: Tenant, now: Instant) {
        self.late.insert(tenant, now + LONGEST_WAIT / 2);
        if self.late.len() >= CROWD {
            self.handle_crowd(now);
        }
    }

    pub fn handle_crowd(&mut self, now: Instant) {
        self.crowded_until = now + LONGEST_WAIT / 2;
        self.late.clear();
    }

    fn charge(&mut self, is_asleep: bool, sender: &Sender, time: Duration) {
        let lines = self.rotas[usize::from(is_asleep)].charge(&sender.account.tenant, time);
        lines.map(|lines| lines.charge(&sender.line(), time));
    }

    pub fn handle_news(
        &mut self,
        from: TermId,
        News { is_first, new, left }: News,
        is_asleep: impl Fn(&Account) -> bool,
        now: Instant,
    ) {
        let unknown = || Door { called: Vec::new(), heard: now, has_forgotten: !is_first };
        self.doors.entry(from).or_insert_with(unknown).heard = now;
        for Left { id, origin, was_called } in left {
            self.first_copy(origin, true, now);
            let Some(id) = id else { continue };
            self.withdraw(id);
            if self.seats.get(&id).is_some_and(|seat| !seat.has_arrived) {
                self.handle_ended(id);
            }
            if was_called {
                self.waste = (self.waste + NEWEST_PER_WASTED + 2).min(2 * self.waste_borne());
            }
        }
        for Ticket { id, sender, origin, is_patient } in new {
            if !self.seats.contains_key(&id) {
                self.withdraw(id);
                let (first, last) = self.first_copy(origin, false, now);
                let stayed = now - last;
                let leaves = (is_keyed(origin.hash) && !is_patient && stayed > 2 * LEAVING)
                    .then(|| now + stayed);
                let stamp = Stamp { may_retry: !is_patient, first, id };
                let is_asleep = is_asleep(&sender.account);
                self.update(is_asleep, &sender, 0, |line| _ = line.insert(stamp));
                self.waiting.insert(id, Waiting { door: from, sender, stamp, is_asleep, leaves });
            }
        }
    }

    /// Returns when the request's first and last copies came.
    ///
    /// A copy's ticket may overtake the news that the last one's client has left, so a request is known
    /// from its first ticket. Only that news renews it, or a read that is sent over and over would stay old for ever.
    /// A key names only one request, so that can be known for longer, through attempts that were surplus.
    fn first_copy(
        &mut self,
        Origin { hash, age }: Origin,
        has_left: bool,
        now: Instant,
    ) -> (Instant, Instant) {
        let kept = if is_keyed(hash) { 3 * SURPLUS_HELD } else { SURPLUS_HELD };
        let (own, until) = (began(age, now), now + kept);
        let key = (hash ^ self.salt).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (key, has_room) =
            (key ^ key >> 32, self.firsts.len() < AGES_KEPT_PER_THREAD * self.threads);
        let new = Copies { first: own, last: now, known_until: until };
        match self.firsts.get_mut(&key) {
            Some(known) if now < known.known_until => {
                let last = known.last;
                known.first = known.first.min(own);
                *(if has_left { &mut known.known_until } else { &mut known.last }) =
                    if has_left { until } else { now };
                return (known.first, last);
            }
            Some(expired) => *expired = new,
            None if has_room => _ = self.firsts.insert(key, new),
            None => {}
        }
        (own, now)
    }

    /// Changes a line, and the seats that it and its tenant have.
    fn update(
        &mut self,
        is_asleep: bool,
        sender: &Sender,
        seats: isize,
        change: impl FnOnce(&mut BTreeSet<Stamp>),
    ) {
        self.rotas[usize::from(is_asleep)].update(&sender.account.tenant, |tenant| {
            tenant.seats = tenant.seats.wrapping_add_signed(seats);
            tenant.tickets.update(&sender.line(), |line| {
                line.seats = line.seats.wrapping_add_signed(seats);
                change(&mut line.tickets);
            });
        });
    }

    fn withdraw(&mut self, id: TicketId) {
        if let Some(Waiting { sender, stamp, is_asleep, .. }) = self.waiting.remove(&id) {
            self.update(is_asleep, &sender, 0, |line| _ = line.remove(&stamp));
        }
    }

    /// `None` if it has taken so long that its seat is gone.
    pub fn handle_arrived(&mut self, id: TicketId) -> Option<(Reason, bool)> {
        let seat = self.seats.get_mut(&id).filter(|seat| !seat.has_arrived)?;
        seat.count(&mut self.young, -1);
        seat.has_arrived = true;
        seat.count(&mut self.young, 1);
        Some((seat.reason, seat.is_asleep))
    }

    /// From now on it does not count against its database and its tenant.
    pub fn handle_begun(&mut self, id: TicketId) {
        let Some(seat) = self.seats.get_mut(&id).filter(|seat| !seat.has_begun) else { return };
        seat.has_begun = true;
        self.pace.1 += usize::from(seat.has_arrived);
        let (is_asleep, sender) = (seat.is_asleep, seat.sender.clone());
        self.update(is_asleep, &sender, -1, |_| {});
    }

    pub fn handle_ended(&mut self, id: TicketId) {
        self.handle_begun(id);
        self.seats.remove(&id).inspect(|seat| seat.count(&mut self.young, -1));
    }

    /// Call it a few times in each [`TARGET_WAIT`], unless the queue [is idle](Self::is_idle).
    pub fn handle_tick(&mut self, now: Instant) {
        let (_, begun, since) = self.pace;
        if now - since >= TARGET_WAIT {
            let lately = begun as f64 * TARGET_WAIT.div_duration_f64(now - since);
            self.pace = (lately as usize, 0, now);
        }
        let mut lost = Vec::new();
        for (&id, seat) in &mut self.seats {
            seat.count(&mut self.young, -1);
            seat.is_young = !seat.has_arrived || now - seat.called < LONGEST_WAIT / 2;
            seat.count(&mut self.young, 1);
            lost.extend((!seat.has_arrived && now - seat.called > 2 * LONGEST_WAIT).then_some(id));
        }
        lost.into_iter().for_each(|id| self.handle_ended(id));

        let doors = self.doors.len();
        self.doors.retain(|_, door| now - door.heard < 2 * LONGEST_WAIT);
        if self.doors.len() < doors {
            let orphans = self.waiting.iter().filter(|(_, it)| !self.doors.contains_key(&it.door));
            Vec::from_iter(orphans.map(|(&id, _)| id)).into_iter().for_each(|id| self.withdraw(id));
        }
        if now - self.swept > SURPLUS_HELD / 2 {
            self.swept = now;
            self.firsts.retain(|_, it| now < it.known_until);
        }
        for id in std::mem::take(&mut self.aside) {
            match self.waiting.get(&id) {
                Some(it) if it.is_leaving(now) => self.aside.push(id),
                Some(&Waiting { ref sender, stamp, is_asleep, .. }) => {
                    self.update(is_asleep, &sender.clone(), 0, |line| _ = line.insert(stamp));
                }
                None => {}
            }
        }

        self.late.retain(|_, until| now < *until);
        let oldest = self.rotas.iter().flat_map(|rota| rota.by_age().take(CROWD));
        let late = oldest.filter(|(stamp, _)| now - stamp.first > TARGET_WAIT);
        for tenant in Vec::from_iter(late.map(|(_, tenant)| tenant.clone())) {
            self.note_late(tenant, now);
        }
    }

    fn most_seats(&self) -> usize {
        self.fewest_seats() + self.pace.0.max(self.pace.1) * 3 / 4
    }

    fn fewest_seats(&self) -> usize {
        FEWEST_SEATS_PER_THREAD * self.threads
    }

    /// News of clients that have left comes in batches.
    fn waste_borne(&self) -> usize {
        NEWEST_PER_WASTED * self.fewest_seats() + 2 * self.most_seats()
    }

    /// Beside so many, a wake needs a ticket. The rest of the room is thus shared.
    pub fn most_direct_wakes(threads: usize) -> usize {
        WAKES_PER_THREAD * threads / 2
    }

    /// How many more may be called.
    fn room(&self, load: Load) -> usize {
        let ([awake, asleep, arrived, _], most) = (self.young, self.most_seats());
        // While the CPU has a queue, a seat that waits for a writer's turn may be waiting for that queue too.
        let young =
            if load.slices >= self.fewest_seats() { arrived } else { arrived.min(load.slices) };
        let busy = young.max(load.tenants.min(self.seats.len()));
        // Those on their way have some room of their own, so that a slow door does not leave the owner idle.
        most.saturating_sub(busy)
            .min((most + self.pace.0 * 3 / 2).saturating_sub(awake + asleep + busy))
    }

    /// Whether so many seats are free that they are worth a message to a door.
    pub fn has_room_for_several(&self, load: Load) -> bool {
        4 * self.room(load) >= self.most_seats()
    }

    /// Calls a ticket, if there is room, and returns its door. Call it after any change, until it is `None`.
    pub fn call_next(&mut self, load: Load, now: Instant) -> Option<TermId> {
        let [_, asleep, _, newcomers] = self.young;
        // A tenant with no backlog need not wait for the seats that others have.
        let is_full = self.room(load) == 0;
        if load.is_stalled || is_full && newcomers >= self.fewest_seats() {
            return None;
        }
        let end = if self.waste > self.waste_borne() { End::Back } else { End::Front };
        let free_wakes = (WAKES_PER_THREAD * self.threads).saturating_sub(load.wakes + asleep);
        let most = 2 * self.most_seats();
        let wakes_first = self.turns.is_multiple_of(WAKE_EVERY);
        let (id, reason) = loop {
            let mut pick = |is_asleep| match is_asleep {
                true if is_full || free_wakes == 0 => None,
                true => pick(&mut self.rotas[1], end, free_wakes, false),
                false => pick(&mut self.rotas[0], end, most, is_full),
            };
            let (id, reason) = pick(wakes_first).or_else(|| pick(!wakes_first))?;
            let it @ &Waiting { stamp, is_asleep, .. } = &self.waiting[&id];
            if !it.is_leaving(now) {
                break (id, reason);
            }
            // Its retry will have its place, and the time to be answered.
            self.update(is_asleep, &it.sender.clone(), 0, |line| _ = line.remove(&stamp));
            self.aside.push(id);
        };
        self.turns += 1;
        self.waste = self.waste.saturating_sub(if end == End::Front { 2 } else { 1 });

        let Waiting { door, sender, stamp, is_asleep, .. } =
            self.waiting.remove(&id).expect("a line holds only tickets that wait");
        self.update(is_asleep, &sender, 1, |line| _ = line.remove(&stamp));
        self.charge(is_asleep, &sender, CHEAPEST_CALL);
        let (has_arrived, has_begun, is_young) = (false, false, true);
        let seat =
            Seat { sender, is_asleep, reason, called: now, has_arrived, has_begun, is_young };
        seat.count(&mut self.young, 1);
        self.seats.insert(id, seat);
        let called = &mut self.doors.get_mut(&door).expect("its tickets go with it").called;
        called.push((id, now - stamp.first));
        Some(door)
    }

    pub fn has_calls_for(&self, door: TermId) -> bool {
        self.doors.get(&door).is_none_or(|it| it.has_forgotten || !it.called.is_empty())
    }

    pub fn take_calls(&mut self, door: TermId, load: Load, now: Instant) -> Calls {
        let (called, has_forgotten) = self.doors.get_mut(&door).map_or((Vec::new(), true), |it| {
            (std::mem::take(&mut it.called), std::mem::take(&mut it.has_forgotten))
        });
        let queueing = match () {
            () if load.is_stalled => Queueing::Stalled,
            () if self.is_crowded(now) => Queueing::Everyone,
            () => Queueing::Tenants(self.late.keys().cloned().collect()),
        };
        // An owner that is short of CPU gets one message of news for every two calls that it runs.
        let between_calls = match load.slices {
            0 => CHEAPEST_CALL,
            _ => TARGET_WAIT / self.most_seats() as u32,
        };
        let pause = match load.is_stalled {
            true => LONGEST_WAIT / 2,
            false => (2 * between_calls * self.doors.len() as u32).min(LONGEST_WAIT / 4),
        };
        Calls { called, queueing, pause, has_forgotten }
    }
}

/// A line may take a seat while it and its tenant together have fewer than `most`.
fn pick(
    tenants: &mut Rota<Tenant, Lines>,
    end: End,
    most: usize,
    is_full: bool,
) -> Option<(TicketId, Reason)> {
    let fits = |of_tenant| move |line: &Flow<_>| line.seats + of_tenant < most;
    let has_a_line = |it: &Flow<Lines>| {
        !(is_full && it.seats > 0) && it.tickets.oldest_that(fits(it.seats)).is_some()
    };
    let (tenant, turn) = tenants.pick(end, is_full, has_a_line)?;
    tenants.update(&tenant, |Flow { tickets: lines, seats, .. }| {
        let (line, reason) = match turn {
            Turn::Old => (lines.oldest_that(fits(*seats))?.clone(), Reason::Oldest),
            _ => match lines.pick(end, false, fits(*seats))? {
                (line, _) if turn == Turn::Newcomer && *seats == 0 => (line, Reason::Newcomer),
                (line, Turn::Old) => (line, Reason::OldestOfItsTenant),
                (line, _) => (line, Reason::Fair),
            },
        };
        let at_end = |it: &mut Flow<BTreeSet<Stamp>>| match end {
            End::Front => it.tickets.first().copied(),
            End::Back => it.tickets.last().copied(),
        };
        Some((lines.update(&line, at_end)?.id, reason))
    })
}
