use std::cell::RefCell;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use super::*;
use crate::tuning::planned_bytes;

const MIB: usize = 1 << 20;
const CAPACITY: usize = 2048 * MIB;

fn holder(ledger: &Arc<Ledger>, tenant: impl ToString, database: impl ToString) -> Holder {
    let tenant = tenant.to_string().parse().unwrap();
    ledger.holder(&Account { tenant, database: database.to_string().parse().unwrap() })
}

/// The holders take turns until each is refused.
fn fill(holders: &[Holder], purpose: Use, step: usize) -> Vec<Charge> {
    let mut charges = Vec::from_iter(holders.iter().map(|holder| holder.charge(purpose, 0)));
    let grow = |charge: &mut Charge| charge.try_resize(charge.bytes() + step).ok();
    while charges.iter_mut().filter_map(grow).count() > 0 {}
    charges
}

fn offer(charge: &Charge, idle_s: u64) -> Reclaimable {
    let (holder, idle) = (charge.holder().clone(), Duration::from_secs(idle_s));
    Reclaimable { holder, bytes: charge.bytes(), idle, is_promised: false }
}

#[test]
fn a_tenant_gains_little_by_having_many_databases_and_leaves_room_for_others() {
    let ledger = Ledger::new(CAPACITY);
    let holders = Vec::from_iter((0..500).map(|n| holder(&ledger, "greedy", n)));
    let _held = Use::ALL.map(|purpose| fill(&holders, purpose, 16 << 10));
    for purpose in Use::ALL {
        assert!(holders[0].check(purpose, 16 << 10).is_err());
        assert_eq!(holder(&ledger, "calm", 0).check(purpose, 32 * MIB), Ok(()));
    }
}

#[test]
fn a_database_that_runs_away_leaves_room_for_the_others_of_its_tenant() {
    let ledger = Ledger::new(CAPACITY);
    let _held = fill(&[holder(&ledger, "t", "greedy")], Use::Writes, MIB);
    assert_eq!(holder(&ledger, "t", "calm").check(Use::Writes, 64 * MIB), Ok(()));
}

#[test]
fn whatever_writes_hold_there_is_room_to_wake_to_read_and_to_checkpoint() {
    let ledger = Ledger::new(CAPACITY);
    let holders = Vec::from_iter((0..1000).map(|n| holder(&ledger, n, n)));
    let _held = fill(&holders, Use::Writes, 4 << 10);
    assert!(holders[0].check(Use::Writes, 4 << 10).is_err());
    for purpose in [Use::Databases, Use::Requests, Use::Checkpoints] {
        assert_eq!(holders[0].check(purpose, 32 * MIB), Ok(()));
    }
}

#[test]
fn the_largest_checkpoint_does_not_get_its_databases_writer_refused() {
    let ledger = Ledger::new(CAPACITY);
    let writer = holder(&ledger, "t", "calm");
    let _commits = writer.charge(Use::Writes, 50 * MIB);
    let _checkpoint = fill(std::slice::from_ref(&writer), Use::Checkpoints, MIB);
    assert_eq!(writer.check(Use::Writes, 50 * MIB), Ok(()));
}

#[test]
fn wakes_leave_room_for_the_commits_of_databases_that_are_open() {
    let ledger = Ledger::new(CAPACITY);
    let holders = Vec::from_iter((0..1000).map(|n| holder(&ledger, n, n)));
    let _commits = holder(&ledger, "t", "earlier").charge(Use::Writes, CAPACITY / 4);
    let _open = fill(&holders, Use::Databases, 4 << 10);
    assert_eq!(holders[0].check(Use::Writes, 4 * MIB), Ok(()));
}

#[test]
fn charges_never_add_up_to_more_than_the_capacity_and_leave_no_trace() {
    let ledger = Ledger::new(CAPACITY);
    let holders = Vec::from_iter((0..300).map(|n| holder(&ledger, n % 100, n)));
    let held = Use::ALL.map(|purpose| fill(&holders, purpose, 64 << 10));
    let total: usize = ledger.holdings().iter().map(|(_, bytes)| bytes).sum();
    assert!((CAPACITY * 9 / 10..=CAPACITY).contains(&total), "{total}");
    drop((held, holders));
    assert_eq!(ledger.node.read().sum(), 0);
    assert!(ledger.databases.entries().is_empty() && ledger.tenants.entries().is_empty());
}

#[test]
fn work_that_could_never_fit_goes_one_at_a_time_and_small_work_beside_it() {
    let ledger = Ledger::new(CAPACITY);
    let holders = Vec::from_iter((0..1000).map(|n| holder(&ledger, n, n)));
    let _held = fill(&holders, Use::Writes, 4 << 10);
    let huge = |n: usize| holders[n].try_charge_oversized(Use::Checkpoints, CAPACITY);
    let first = huge(0).unwrap();
    assert!(huge(1).is_err());
    assert_eq!(holders[2].check(Use::Checkpoints, 8 * MIB), Ok(()));
    drop(first);
    assert!(huge(1).is_ok());
}

#[test]
fn a_tenant_that_came_first_gives_back_when_others_come_and_a_small_one_does_not() {
    let ledger = Ledger::new(CAPACITY);
    let tenant = |name| Vec::from_iter((0..50).map(|n| holder(&ledger, name, n)));
    let calm = holder(&ledger, "calm", 0).charge(Use::Writes, 20 * MIB);
    let first = fill(&tenant("first"), Use::Writes, MIB);
    let _second = fill(&tenant("second"), Use::Writes, MIB);
    let mut offers = Vec::from_iter(first.iter().map(|charge| offer(charge, 1)));
    offers.push(offer(&calm, 1000));
    let chosen = ledger.reclaim(&offers);
    assert!(ledger.is_short() && (5..25).contains(&chosen.len()), "{chosen:?}");
    assert!(!chosen.contains(&first.len()));

    chosen.iter().for_each(|&at| offers[at].is_promised = true);
    assert_eq!(ledger.reclaim(&offers), [0; 0]);
}

#[test]
fn of_too_many_small_databases_the_idlest_go_before_any_is_refused() {
    let ledger = Ledger::new(CAPACITY);
    let mut charges = Vec::new();
    while holder(&ledger, "new", "new").has_plenty() {
        let n = charges.len();
        charges.push(holder(&ledger, n, n).try_charge(Use::Databases, 256 << 10).unwrap());
    }
    let offers = Vec::from_iter((0..).zip(&charges).map(|(idle, charge)| offer(charge, idle)));
    assert_eq!(ledger.reclaim(&offers), [charges.len() - 1]);
}

#[test]
fn a_process_that_nears_its_limit_gives_out_only_the_reserves() {
    let ledger = Ledger::new(CAPACITY);
    let holders = Vec::from_iter((0..1000).map(|n| holder(&ledger, n, n)));
    let granted = |resident| {
        ledger.handle_resident(resident, 800);
        fill(&holders, Use::Databases, 64 << 10).iter().map(Charge::bytes).sum::<usize>()
    };
    let [roomy, edge, tight, full] = [0, 700, 750, 800].map(granted);
    assert!(roomy == edge && edge > tight && tight > full && full <= CAPACITY / 8);
}

#[test]
fn a_small_tenant_with_one_database_is_not_refused_before_large_ones_with_many() {
    let ledger = Ledger::new(CAPACITY);
    let holders = Vec::from_iter((0..4000).map(|n| holder(&ledger, n % 4, n)));
    let _held = fill(&holders, Use::Writes, 16 << 10);
    assert_eq!(holder(&ledger, "calm", 0).check(Use::Writes, 12 * MIB), Ok(()));
}

#[test]
fn a_backlog_of_requests_leaves_room_to_run_them_and_to_commit() {
    let ledger = Ledger::new(CAPACITY);
    let holders = Vec::from_iter((0..1000).map(|n| holder(&ledger, "t", n)));
    let arrive = |holder: &Holder| holder.try_charge_arrival(12 << 10, 0).ok();
    let _waiting = Vec::from_iter(holders.iter().cycle().map_while(arrive));
    for purpose in [Use::Requests, Use::Databases, Use::Writes] {
        assert_eq!(holders[0].check(purpose, 32 * MIB), Ok(()));
    }
}

#[test]
fn a_slow_client_within_its_share_is_cut_short_only_when_the_process_is_near_its_limit() {
    let ledger = Ledger::new(1 << 30);
    let [calm, greedy] =
        ["calm", "greedy"].map(|it| ledger.holder(&Account::own(&it.parse().unwrap())));
    let _held = (calm.charge(Use::Requests, 1 << 20), greedy.charge(Use::Requests, 1 << 30));
    assert!(greedy.is_hoarding() && !calm.is_hoarding());
    ledger.handle_resident(2 << 30, 2 << 30);
    assert!(calm.is_hoarding());
}

#[test]
fn replies_that_were_granted_in_plenty_are_taken_back_before_a_smaller_holder_is_refused() {
    let ledger = Ledger::new(CAPACITY);
    let hoarder = |n| holder(&ledger, "replies", n).try_charge(Use::Requests, 45 * MIB).unwrap();
    let replies = Vec::from_iter((0..8).map(hoarder));
    let calm = [(0, 10), (1, 300)]
        .map(|(n, mib)| holder(&ledger, "calm", n).charge(Use::Writes, mib * MIB));
    // Within the reserve for requests, taking a reply back would give writes nothing.
    let _reserve = holder(&ledger, "uploads", 0).charge(Use::Requests, 200 * MIB);
    assert!(!replies[0].holder().is_hoarding());
    let mut others = Vec::new();
    while !replies[0].holder().is_hoarding() {
        assert_eq!(calm[0].holder().check(Use::Writes, MIB), Ok(()));
        others.push(holder(&ledger, others.len(), 0).charge(Use::Writes, MIB));
    }
}

#[test]
fn the_largest_request_runs_and_commits_on_a_small_node_but_two_do_not() {
    let ledger = Ledger::new(576 * MIB);
    let [first, second] = [0, 1].map(|n| holder(&ledger, n, n));
    let _body = first.try_charge(Use::Requests, 60 * MIB).unwrap();
    let mut sql = first.charge(Use::Requests, 0).beside(60 * MIB);
    let [mut next, mut other] = [&first, &second].map(|it| it.charge(Use::Requests, 0));
    assert_eq!(sql.try_resize(90 * MIB), Ok(()));
    assert!(next.try_resize(MIB).is_err() && other.try_resize(90 * MIB).is_err());
    assert_eq!(holder(&ledger, 0, "sibling").check(Use::Requests, 32 * MIB), Ok(()));
    drop(sql);
    assert_eq!(first.check(Use::Writes, 16 * MIB), Ok(()));
}

/// Such is the ledger of a node of 768 MiB.
#[test]
fn the_largest_request_runs_on_a_smaller_node_too() {
    let alone = holder(&Ledger::new(416 * MIB), 0, 0);
    let _body = alone.charge(Use::Requests, 60 * MIB);
    let mut sql = alone.charge(Use::Requests, 0).beside(60 * MIB);
    sql.try_resize(90 * MIB).expect("it can never run");
}

#[test]
fn on_an_idle_node_a_charge_of_any_size_is_granted_or_is_said_to_be_too_large() {
    for capacity in [96 * MIB, 256 * MIB, 416 * MIB, 576 * MIB] {
        let ledger = Ledger::new(capacity);
        let _idle = Use::ALL.map(|it| holder(&ledger, "other", 0).charge(it, capacity / 64));
        let alone = holder(&ledger, 0, 0);
        for body in [0, capacity / 8, capacity / 4] {
            let _body = alone.charge(Use::Requests, body);
            for (purpose, beside) in [(Use::Requests, body), (Use::Writes, 0)] {
                let mut charge = alone.charge(purpose, 0).beside(beside);
                let refusal = (0..).find_map(|n| charge.try_resize(n * MIB).err()).unwrap();
                assert!(matches!(refusal.cause, Cause::TooLarge { .. }), "{capacity} {body}");
                assert_eq!(holder(&ledger, "calm", 0).check(purpose, capacity / 32), Ok(()));
            }
        }
    }
}

/// An equal share would be over 3 MiB. Returns the calm tenant's charge, and the others'.
fn beside_180_greedy_tenants(ledger: &Arc<Ledger>) -> (Charge, Vec<Charge>, Vec<Charge>) {
    let calm = holder(ledger, "calm", 0).charge(Use::Databases, MIB);
    let greedy = Vec::from_iter((0..180).map(|n| holder(ledger, n, n)));
    (calm, fill(&greedy[..30], Use::Writes, MIB), fill(&greedy, Use::Requests, 128 << 10))
}

#[test]
fn very_many_requests_that_grow_together_leave_room_for_a_small_one() {
    let (calm, _writes, _requests) = beside_180_greedy_tenants(&Ledger::new(576 * MIB));
    assert_eq!(calm.holder().check(Use::Requests, 128 << 10), Ok(()));
}

/// Each time that it waits, `meanwhile` is called.
fn ask_and_wait(holder: &Holder, bytes: usize, meanwhile: impl FnMut()) -> Result<(), OverShare> {
    let (mut charge, meanwhile) = (holder.charge(Use::Requests, 0), RefCell::new(meanwhile));
    let asked = pin!(charge.resize_or_wait(bytes, |_| async { meanwhile.borrow_mut()() }));
    let Poll::Ready(answer) = asked.poll(&mut Context::from_waker(Waker::noop())) else {
        unreachable!("no sleep takes any time")
    };
    answer
}

#[test]
fn very_many_requests_that_grow_together_leave_a_tenant_its_equal_share() {
    let ledger = Ledger::new(576 * MIB);
    let (calm, mut writes, mut requests) = beside_180_greedy_tenants(&ledger);
    let give_back_and_grow = || {
        let offers = Vec::from_iter(writes.iter().map(|charge| offer(charge, 1)));
        ledger.reclaim(&offers).into_iter().for_each(|at| writes[at].resize(0));
        let grow = |charge: &mut Charge| charge.try_resize(charge.bytes() + (128 << 10)).ok();
        while requests.iter_mut().filter_map(grow).count() > 0 {}
    };
    ask_and_wait(calm.holder(), 2 * MIB, give_back_and_grow).expect("the calm tenant is refused");
    assert_eq!(ledger.queue.wanted_bytes(), 0);
}

#[test]
fn a_tenant_waits_for_no_more_than_its_share_at_once() {
    let ledger = Ledger::new(576 * MIB);
    let (calm, _writes, _requests) = beside_180_greedy_tenants(&ledger);
    let ask_again = || {
        ask_and_wait(calm.holder(), 2 * MIB, || panic!("a second request waits")).unwrap_err();
    };
    ask_and_wait(calm.holder(), 2 * MIB, ask_again).unwrap_err();
}

#[test]
fn only_tenants_over_their_share_have_requests_ended_and_only_while_another_waits() {
    let ledger = Ledger::new(576 * MIB);
    let greedy = Vec::from_iter((0..180).map(|n| holder(&ledger, n, n)));
    let mut early = fill(&greedy[..20], Use::Requests, MIB);
    let late = fill(&greedy[20..], Use::Requests, 128 << 10);
    let keeps = |charge: &Charge| charge.holder().may_keep_requests().is_ok();
    assert!(early.iter().all(keeps));
    let end_requests = || {
        assert!(late.iter().all(keeps));
        early.retain(keeps);
    };
    assert_eq!(ask_and_wait(&holder(&ledger, "calm", 0), 2 * MIB, end_requests), Ok(()));
    assert!(early.len() >= 18, "no more are ended than need be");
}

#[test]
fn buffers_that_only_save_time_do_not_get_their_tenants_requests_refused() {
    let ledger = Ledger::new(576 * MIB);
    let transfers = Vec::from_iter((0..33).map(|n| holder(&ledger, n % 3, n)));
    let buffer = |holder: &Holder| holder.can_spare(MIB).then(|| holder.charge(Use::Requests, MIB));
    let _buffers = Vec::from_iter(transfers.iter().cycle().map_while(buffer));
    assert!(transfers.iter().all(|holder| holder.try_charge_arrival(MIB, 0).is_ok()));
}

/// The ledger of a node of 1,536 MiB, with as many records and commits of one tenant's as maintenance leaves it.
fn full_of_commits() -> (Arc<Ledger>, Vec<Charge>) {
    let ledger = Ledger::new(896 * MIB);
    let each = planned_bytes(896 * MIB) / 750;
    let purpose = |n| if n < 190 { Use::Databases } else { Use::Writes };
    let kept = Vec::from_iter((0..750).map(|n| holder(&ledger, "t", n).charge(purpose(n), each)));
    (ledger, kept)
}

fn backlog(holder: &Holder) -> Vec<Charge> {
    Vec::from_iter(std::iter::from_fn(|| holder.try_charge_arrival(12 << 10, 0).ok()))
}

#[test]
fn one_databases_backlog_leaves_it_room_to_run_to_commit_and_to_checkpoint() {
    let hot = holder(&Ledger::new(96 * MIB), "t", "hot");
    let _held = (hot.charge(Use::Writes, 8 * MIB), backlog(&hot));
    for purpose in Use::ALL {
        assert_eq!(hot.check(purpose, 2 * MIB), Ok(()), "{purpose:?}");
    }
}

#[test]
fn a_commit_has_room_whatever_the_writes_and_the_other_steps_that_wait_for_it_hold() {
    for size in [12 << 10, 800 << 10, 3 * MIB, 8 * MIB, 70 * MIB] {
        let ledger = Ledger::new(192 * MIB);
        let busy = holder(&ledger, "t", "busy");
        let _writes = Vec::from_iter(std::iter::from_fn(|| busy.try_charge_arrival(size, 0).ok()));
        let steps = || Vec::from_iter(std::iter::from_fn(|| busy.try_charge_step(MIB, 0).ok()));
        let count = steps().len();
        let waiting = steps();
        assert!(count > 0 && waiting.len() == count, "beside writes of {size} bytes");
        assert!(busy.try_charge_step(256 << 10, 0).is_ok(), "beside writes of {size} bytes");
        assert_eq!(holder(&ledger, "t", "calm").check(Use::Requests, MIB), Ok(()));
    }
}

#[test]
fn a_read_is_let_in_behind_a_backlog_of_larger_writes() {
    for size in (100_000..3_000_000).step_by(100_000) {
        let busy = holder(&Ledger::new(192 * MIB), "t", "busy");
        let _writes = Vec::from_iter(std::iter::from_fn(|| busy.try_charge_arrival(size, 0).ok()));
        assert!(busy.try_charge_arrival(12 << 10, 0).is_ok(), "behind writes of {size} bytes");
    }
}

#[test]
fn reads_run_beside_writes_that_have_grown_to_the_threshold_and_a_step_that_is_past_it() {
    for size in [40 << 10, 100 << 10, 600 << 10, 3 * MIB] {
        let ledger = Ledger::new(192 * MIB);
        let busy = holder(&ledger, "t", "busy");
        let _writes = Vec::from_iter(std::iter::from_fn(|| busy.try_charge_arrival(size, 0).ok()));
        let grow = || busy.try_charge(Use::Requests, 1024).ok();
        let _their_sql = Vec::from_iter(std::iter::from_fn(grow));
        let _step = busy.try_charge_step(5 * MIB, 0).unwrap();
        let read = || {
            let (head, arrival) = (busy.try_charge_head()?, busy.try_charge_arrival(12 << 10, 0)?);
            let mut sql = busy.charge(Use::Requests, 0).beside(6 << 10);
            sql.try_resize(128 << 10).map(|()| [head, arrival, sql])
        };
        let reads: Result<Vec<_>, _> = (0..32).map(|_| read()).collect();
        assert!(reads.is_ok(), "beside writes of {size} bytes");
        assert!(backlog(&busy).len() < 200, "a flood must not pass");
        assert!(busy.try_charge_arrival(size, 0).is_err());
        assert_eq!(holder(&ledger, "t", "calm").check(Use::Requests, MIB), Ok(()));
    }
}

#[test]
fn a_hot_databases_keys_leave_it_room_beside_the_commits_of_its_tenants_others() {
    let (ledger, _commits) = full_of_commits();
    let hot = holder(&ledger, "t", "hot");
    let mut keys = hot.charge(Use::Writes, 30 * MIB);
    keys.set_key_bytes(30 * MIB);
    let _waiting = backlog(&hot);
    assert_eq!(hot.check(Use::Writes, 4 * MIB), Ok(()));
}

#[test]
fn keys_that_run_away_are_stopped_before_the_other_databases_of_their_tenant() {
    let ledger = Ledger::new(96 * MIB);
    let mut keys = holder(&ledger, "t", "hot").charge(Use::Writes, 0);
    while keys.try_resize(keys.bytes() + 4096).is_ok() {
        keys.set_key_bytes(keys.bytes());
    }
    assert_eq!(holder(&ledger, "t", "calm").check(Use::Writes, MIB), Ok(()));
}

#[test]
fn commits_that_are_in_the_way_of_a_large_one_are_checkpointed_and_later_gather_again() {
    let (ledger, mut commits) = full_of_commits();
    let mut large = holder(&ledger, "t", "large").charge(Use::Writes, 0);
    assert!(ledger.surplus_bytes() == 0 && large.try_resize(50 * MIB).is_err());
    let mut checkpointed = 0;
    while ledger.surplus_bytes() > 0 {
        checkpointed += commits.pop().unwrap().bytes();
    }
    assert_eq!(large.try_resize(50 * MIB), Ok(()));

    large.resize(checkpointed);
    (0..1000).for_each(|_| ledger.handle_round());
    assert_eq!(ledger.surplus_bytes(), 0);
}

#[test]
fn of_large_requests_that_grow_together_the_largest_waits_and_the_others_are_refused() {
    let ledger = Ledger::new(576 * MIB);
    let mut rivals =
        [60, 61, 62, 63].map(|mib| holder(&ledger, mib, mib).charge(Use::Requests, mib * MIB));
    let ask = async |charge: &mut Charge| {
        let mut has_slept = false;
        let once = std::future::poll_fn(move |_| match std::mem::replace(&mut has_slept, true) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        });
        let once = RefCell::new(Some(once));
        let sleep = async |_| {
            if let Some(once) = once.take() {
                once.await
            }
        };
        let answer = charge.resize_or_wait(charge.bytes() + 16 * MIB, &sleep).await;
        answer.is_ok()
    };
    let [first, second, third, largest] = &mut rivals;
    let context = &mut Context::from_waker(Waker::noop());
    let mut largest = pin!(ask(largest));
    {
        let mut second = pin!(ask(second));
        assert_eq!(second.as_mut().poll(context), Poll::Pending);
        assert_eq!(pin!(ask(first)).poll(context), Poll::Ready(false));
        assert_eq!(largest.as_mut().poll(context), Poll::Pending);
        assert_eq!(pin!(ask(third)).poll(context), Poll::Ready(false));
        assert_eq!(second.poll(context), Poll::Ready(false));
    }
    [first, second, third].into_iter().for_each(|refused| refused.resize(0));
    assert_eq!(largest.poll(context), Poll::Ready(true));
}

#[test]
fn waits_leave_room_for_requests_for_commits_and_for_the_next_tenants_waits() {
    let ledger = Ledger::new(CAPACITY);
    let take_all = |tenant: &str| {
        let take = || ledger.try_charge_wait(&tenant.parse().unwrap(), 4096).ok();
        Vec::from_iter(std::iter::from_fn(take))
    };
    let waits = ["a", "b", "c"].map(take_all);
    assert!(waits.iter().all(|it| it.len() > 1000));
    assert!(ledger.held_bytes(Use::Databases) <= CAPACITY / 4);
    assert_eq!(ledger.holdings_for(Use::Databases).0, [], "waits are no databases");
    let writer = holder(&ledger, "a", "a");
    let _request = writer.try_charge_arrival(100 * MIB, 0).unwrap();
    writer.check(Use::Writes, 50 * MIB).unwrap();
}
