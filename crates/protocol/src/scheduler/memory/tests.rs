use std::time::Duration;

use super::*;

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
    let arrive = |holder: &Holder| holder.try_charge_arrival(12 << 10).ok();
    let _waiting = Vec::from_iter(holders.iter().cycle().map_while(arrive));
    for purpose in [Use::Requests, Use::Databases, Use::Writes] {
        assert_eq!(holders[0].check(purpose, 32 * MIB), Ok(()));
    }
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
    let [mut sql, mut next, mut other] =
        [&first, &first, &second].map(|it| it.charge(Use::Requests, 0));
    assert_eq!(sql.try_resize(90 * MIB), Ok(()));
    assert!(next.try_resize(MIB).is_err() && other.try_resize(90 * MIB).is_err());
    assert_eq!(holder(&ledger, 0, "sibling").check(Use::Requests, 32 * MIB), Ok(()));
    drop(sql);
    assert_eq!(first.check(Use::Writes, 16 * MIB), Ok(()));
}

/// A known issue. Such is the ledger of a node of 768 MiB.
#[test]
#[should_panic(expected = "it can never run")]
fn the_largest_request_runs_on_a_smaller_node_too() {
    let alone = holder(&Ledger::new(416 * MIB), 0, 0);
    let _body = alone.charge(Use::Requests, 60 * MIB);
    alone.charge(Use::Requests, 0).try_resize(90 * MIB).expect("it can never run");
}

/// An equal share would be over 3 MiB.
fn ask_beside_180_greedy_tenants(bytes: usize) {
    let ledger = Ledger::new(576 * MIB);
    let calm = holder(&ledger, "calm", 0).charge(Use::Databases, MIB);
    let greedy = Vec::from_iter((0..180).map(|n| holder(&ledger, n, n)));
    let _held = (fill(&greedy[..30], Use::Writes, MIB), fill(&greedy, Use::Requests, 128 << 10));
    calm.holder().check(Use::Requests, bytes).expect("the calm tenant is refused");
}

#[test]
fn very_many_requests_that_grow_together_leave_room_for_a_small_one() {
    ask_beside_180_greedy_tenants(128 << 10);
}

/// A known issue.
#[test]
#[should_panic(expected = "the calm tenant is refused")]
fn very_many_requests_that_grow_together_leave_a_tenant_its_equal_share() {
    ask_beside_180_greedy_tenants(2 * MIB);
}
