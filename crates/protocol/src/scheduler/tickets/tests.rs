use roost_format::TermId;
use rustc_hash::FxHashMap;

use super::*;
use crate::scheduler::backlog::tests::account;
use crate::scheduler::tuning::cpu::{
    CHEAPEST_CALL, CROWD, FEWEST_SEATS_PER_THREAD, HELD_PER_DATABASE, WAKE_EVERY, WAKES_PER_THREAD,
};

const DOOR: TermId = TermId(1);

/// An owner, and the names of its tickets' tenants. One that begins with `z` is asleep.
struct Owner {
    queue: Queue,
    tickets: FxHashMap<TicketId, Ticket>,
    now: Instant,
    load: Load,
}

fn seconds(time: u64) -> Duration {
    Duration::from_secs(time)
}

impl Owner {
    fn new() -> Self {
        let (tickets, load) = Default::default();
        Self { queue: Queue::new(1, 7), tickets, now: Instant::from_origin(seconds(100)), load }
    }

    fn tell(&mut self, door: TermId, new: Vec<Ticket>, left: Vec<Left>) {
        let is_asleep = |it: &Account| it.tenant.as_str().starts_with('z');
        self.queue.handle_news(door, News { is_first: true, new, left }, is_asleep, self.now);
    }

    fn add_copy(&mut self, door: TermId, account: Account, origin: Origin) -> TicketId {
        let (id, sender) =
            (TicketId(self.tickets.len() as u64), Sender { account, read_only: false });
        self.tickets.insert(id, Ticket { id, sender, origin, is_patient: false });
        self.tell(door, vec![self.tickets[&id].clone()], Vec::new());
        id
    }

    fn add(&mut self, account: Account, count: usize, age_s: u64) {
        for _ in 0..count {
            let hash = hash_of(&self.tickets.len().to_le_bytes(), true);
            self.add_copy(DOOR, account.clone(), Origin { hash, age: seconds(age_s) });
        }
    }

    fn call(&mut self) -> Option<Ticket> {
        let door = self.queue.call_next(self.load, self.now)?;
        let [(id, _)] = self.queue.take_calls(door, self.load, self.now).called[..] else {
            panic!("one was called")
        };
        self.queue.handle_arrived(id).expect("it has a seat");
        Some(self.tickets[&id].clone())
    }

    fn run(&mut self, cost: impl Fn(&Account) -> Duration) -> Ticket {
        let ticket = self.call().expect("some ticket waits");
        self.queue.handle_ran(
            &ticket.sender,
            cost(&ticket.sender.account),
            Duration::ZERO,
            self.now,
        );
        self.queue.handle_ended(ticket.id);
        ticket
    }

    /// How many of the next `turns` go to a tenant or a database whose name begins so.
    fn count(&mut self, turns: usize, start: &str) -> usize {
        let names = (0..turns).map(|_| self.run(|_| Duration::ZERO).sender.account);
        names
            .filter(|it| {
                [it.tenant.as_name(), &it.database].iter().any(|it| it.as_str().starts_with(start))
            })
            .count()
    }
}

#[test]
fn a_retry_through_another_door_keeps_its_place_whether_or_not_its_first_copy_has_left() {
    for has_left in [true, false] {
        let (mut owner, origin) =
            (Owner::new(), Origin { hash: hash_of(b"k", true), age: seconds(0) });
        let id = owner.add_copy(TermId(2), account("t", 0), origin);
        owner.now = owner.now + seconds(3);
        owner.add(account("t", 0), 5, 1);
        let left =
            Left { id: Some(id), origin: Origin { age: seconds(3), ..origin }, was_called: false };
        owner.tell(TermId(2), Vec::new(), Vec::from_iter(has_left.then_some(left)));
        let retry = owner.add_copy(DOOR, account("t", 0), origin);
        owner.tell(TermId(2), Vec::new(), Vec::from_iter((!has_left).then_some(left)));
        assert_eq!(owner.call().unwrap().id, retry);
    }
}

#[test]
fn a_read_that_is_sent_over_and_over_does_not_stay_old() {
    let (mut owner, origin) =
        (Owner::new(), Origin { hash: hash_of(b"{}", false), age: seconds(0) });
    for _ in 0..20 {
        owner.add_copy(DOOR, account("t", 0), origin);
        owner.queue.call_next(owner.load, owner.now);
        let (id, age) = owner.queue.take_calls(DOOR, owner.load, owner.now).called[0];
        assert!(age < seconds(4), "{age:?}");
        owner.queue.handle_ended(id);
        owner.now = owner.now + seconds(1);
    }
}

#[test]
fn a_retry_is_not_called_just_as_its_client_will_leave_unless_that_stays() {
    let (mut owner, origin) = (Owner::new(), Origin { hash: hash_of(b"k", true), age: seconds(0) });
    let wait = |owner: &mut Owner, ms| {
        owner.now = owner.now + Duration::from_millis(ms);
        owner.tell(DOOR, Vec::new(), Vec::new());
        owner.queue.handle_tick(owner.now);
    };
    let id = owner.add_copy(DOOR, account("t", 0), origin);
    wait(&mut owner, 3_000);
    owner.tell(DOOR, Vec::new(), vec![Left { id: Some(id), origin, was_called: false }]);
    owner.add_copy(DOOR, account("t", 0), origin);
    wait(&mut owner, 2_900);
    assert!(owner.call().is_none());
    wait(&mut owner, 600);
    assert!(owner.call().is_some());
}

#[test]
fn a_few_tenants_share_equally_by_cost_however_old_or_many_their_requests_are() {
    let mut owner = Owner::new();
    (0..2_000).for_each(|n| owner.add(account("old", n), 1, 50));
    owner.add(account("new", 0), 2_000, 0);
    assert!(owner.count(1_000, "new").abs_diff(500) < 20);
    let cost = |it: &Account| CHEAPEST_CALL * if it.tenant.as_str() == "old" { 9 } else { 0 };
    let dear = (0..1_000).filter(|_| owner.run(cost).sender.account.tenant.as_str() == "old");
    assert!(dear.count().abs_diff(100) < 20);
}

#[test]
fn in_a_crowd_the_oldest_backlog_gets_an_eighth_and_no_more() {
    let tenants: [fn(&str) -> Account; 2] = [|name| account(name, 0), |name| account("t", name)];
    for account in tenants {
        let mut owner = Owner::new();
        (0..200).for_each(|n| owner.add(account(&format!("c{n}")), 100, 1));
        owner.add(account("old"), 10_000, 50);
        owner.count(4_000, "old");
        assert!(owner.count(4_000, "old").abs_diff(500) < 30);
    }
}

#[test]
fn a_tenant_with_no_backlog_passes_a_crowd_that_has() {
    let mut owner = Owner::new();
    (0..60).for_each(|n| owner.add(account(&format!("c{n}"), 0), 200, 10));
    owner.count(4_000, "c");
    owner.add(account("new", 0), 1, 0);
    assert_eq!(owner.count(4, "new"), 1);
}

#[test]
fn a_database_whose_calls_cannot_begin_leaves_seats_for_all_others() {
    let mut owner = Owner::new();
    owner.add(account("t", "stuck"), 1_000, 10);
    assert_eq!(std::iter::from_fn(|| owner.call()).count(), FEWEST_SEATS_PER_THREAD);
    owner.add(account("t", "other"), 1, 0);
    owner.add(account("u", 0), 1, 0);
    assert_eq!(std::iter::from_fn(|| owner.call()).count(), 2);
}

#[test]
fn seats_that_wait_for_the_cpu_are_few_and_a_stalled_owner_gives_none() {
    let mut owner = Owner::new();
    (0..1_000).for_each(|n| owner.add(account(&format!("c{n}"), 0), 1, 1));
    owner.load = Load { slices: 1_000, tenants: 1, wakes: 0, is_stalled: true };
    assert!(owner.call().is_none());
    owner.load.is_stalled = false;
    assert!(std::iter::from_fn(|| owner.call()).count() <= 2 * FEWEST_SEATS_PER_THREAD);
}

#[test]
fn a_herd_of_sleepers_gets_what_is_left_and_never_nothing() {
    let mut owner = Owner::new();
    (0..2_000).for_each(|n| owner.add(account(&format!("z{n}"), 0), 1, 10));
    owner.add(account("awake", 0), 10 * WAKE_EVERY as usize - 10, 0);
    assert_eq!(owner.count(10 * WAKE_EVERY as usize, "z"), 10);
    assert_eq!(owner.count(100, "z"), 100);
    owner.load.wakes = WAKES_PER_THREAD;
    assert!(owner.call().is_none());
}

#[test]
fn the_newest_go_first_only_if_many_clients_leave_before_they_are_answered() {
    let newest_of_1000 = |leave_every: usize| {
        let mut owner = Owner::new();
        owner.add(account("t", 0), 1_000, 10);
        owner.add(account("t", 0), 1_000, 0);
        let turn = |turn: usize| {
            let Ticket { id, origin, .. } = owner.run(|_| Duration::ZERO);
            let has_left = !origin.age.is_zero() && turn.is_multiple_of(leave_every);
            let left = has_left.then_some(Left { id: Some(id), origin, was_called: true });
            owner.tell(DOOR, Vec::new(), Vec::from_iter(left));
            owner.now = owner.now + Duration::from_millis(10);
            owner.queue.handle_tick(owner.now);
            usize::from(origin.age.is_zero())
        };
        (0..1_000).map(turn).sum::<usize>()
    };
    assert_eq!(newest_of_1000(5), 0);
    assert!(newest_of_1000(1) > 750);
}

#[test]
fn only_late_tenants_need_tickets_until_they_are_a_crowd() {
    let mut owner = Owner::new();
    let needs = |owner: &mut Owner, tenant: &str| {
        owner.queue.handle_tick(owner.now);
        owner.queue.needs_ticket(&tenant.parse().unwrap(), owner.now)
    };
    (1..CROWD).for_each(|n| owner.add(account(&format!("c{n}"), 0), 1, 1));
    assert!(needs(&mut owner, "c1") && !needs(&mut owner, "calm"));
    owner.add(account("last", 0), 1, 1);
    assert!(needs(&mut owner, "calm"));
    owner.count(CROWD, "");
    owner.now = owner.now + seconds(2);
    assert!(!needs(&mut owner, "c1") && owner.queue.is_idle(owner.now));
}

#[test]
fn a_door_that_was_silent_sends_its_tickets_again() {
    let (mut owner, mut hall) = (Owner::new(), Hall::default());
    let sender = Sender { account: account("t", 0), read_only: false };
    hall.hold(TicketId(1), sender, (1, owner.now), 'a', owner.now);
    owner.queue.handle_news(DOOR, hall.take_news(owner.now), |_| false, owner.now);
    owner.now = owner.now + seconds(3);
    owner.queue.handle_tick(owner.now);
    let mut exchange = || {
        owner.queue.handle_news(DOOR, hall.take_news(owner.now), |_| false, owner.now);
        owner.queue.call_next(owner.load, owner.now);
        hall.handle_calls(owner.queue.take_calls(DOOR, owner.load, owner.now), owner.now)
    };
    assert_eq!([exchange(), exchange()], [vec![], vec![('a', seconds(3))]]);
}

#[test]
fn a_halls_room_is_shared_by_tenant_and_then_by_database() {
    let (mut hall, mut id, now) = (Hall::default(), 0, Instant::default());
    let mut held = |most, strain, account: fn(usize) -> Account| {
        let fit = (0..10_000).map(account).filter(|account| {
            let has_room = hall.has_room_for(account, most, strain);
            if has_room {
                let sender = Sender { account: account.clone(), read_only: false };
                id += 1;
                hall.hold(TicketId(id), sender, (0, now), (), now);
            }
            has_room
        });
        fit.count()
    };
    assert_eq!(held(4_000, Strain::Flood, |_| account("first", 0)), 100);
    assert_eq!(held(4_000, Strain::Flood, |n| account("second", n)), 450);
    assert_eq!(held(4_000, Strain::FloodUnread, |n| account("third", n)), 1);
    assert_eq!(held(4_000, Strain::FloodUnread, |n| account(&format!("t{n}"), 0)), 3_449);
    assert_eq!(held(1 << 20, Strain::Flood, |_| account("hot", 0)), 4_000 + HELD_PER_DATABASE);
}

#[test]
fn only_thousands_a_second_on_each_thread_are_a_flood() {
    let is_flood = |threads, per_s: u32| {
        let mut waste = Waste::default();
        let at = |n| Instant::from_origin(seconds(1) * n / per_s);
        (0..5 * per_s).any(|n| waste.add(threads, at(n)))
    };
    assert!(is_flood(1, 2_100) && !is_flood(1, 1_900) && !is_flood(2, 2_100));
}
