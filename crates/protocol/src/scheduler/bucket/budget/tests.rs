use std::collections::VecDeque;
use std::time::Duration;

use super::*;

const LIMIT: f64 = 3500.0;
const NODES: usize = 8;
const PLACES: u16 = 64;
const ROUND_TRIP_MS: u64 = 120;
/// A process is no longer cautious by then.
const START_MS: u64 = 60_000;

struct Request(u16);

impl Waiter for Request {
    fn is_gone(&self) -> bool {
        false
    }
}

fn at(ms: u64) -> Instant {
    Instant::from_origin(Duration::from_millis(START_MS + ms))
}

fn budget_among(nodes: usize) -> Budget<Request> {
    let mut budget = Budget::of_writes(LIMIT, Instant::default());
    budget.set_nodes(nodes);
    budget
}

fn enqueue(budget: &mut Budget<Request>, place: u16) {
    let account = Account::own(&"a".parse().unwrap());
    budget.push(Place(place), Priority::Failover, &account, 1, Request(place));
}

/// The nodes have `each` requests for every place, and the bucket has equal ranges with these limits.
/// Returns the seconds that each range took, and the fraction of requests that were refused.
fn drain(nodes: usize, each: usize, limits: &[f64]) -> (Vec<f64>, f64) {
    let mut budgets = Vec::from_iter((0..nodes).map(|_| budget_among(nodes)));
    let count = each * usize::from(PLACES);
    let mut requests = Vec::from_iter(0..count);
    requests.sort_by_key(|&n| {
        (n as u64)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .rotate_left(29)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
    });
    for (turn, n) in requests.into_iter().enumerate() {
        enqueue(&mut budgets[turn % nodes], (n / each) as u16);
    }
    let (mut tokens, mut took_s) = (limits.to_vec(), vec![0.0; limits.len()]);
    let (mut replies, mut sent, mut made, mut ms) =
        (VecDeque::<(u64, usize, u16, bool)>::new(), 0, 0, 0);
    while made < count {
        ms += 1;
        tokens.iter_mut().zip(limits).for_each(|(it, limit)| *it = limit.min(*it + limit / 1000.0));
        while let Some((_, node, place, passed)) = replies.pop_front_if(|(due, ..)| *due <= ms) {
            let budget: &mut Budget<_> = &mut budgets[node];
            if passed {
                budget.handle_answered(Place(place), at(ms));
            } else {
                budget.handle_throttled(Place(place), at(ms));
                enqueue(budget, place);
            }
        }
        for node in (0..nodes).map(|turn| (turn + ms as usize * 7) % nodes) {
            while let Next::Go(Request(place)) = budgets[node].poll(at(ms)) {
                let range = usize::from(place) * limits.len() / usize::from(PLACES);
                let passes = tokens[range] >= 1.0;
                if passes {
                    (tokens[range], took_s[range]) = (tokens[range] - 1.0, ms as f64 / 1000.0);
                }
                (sent, made) = (sent + 1, made + usize::from(passes));
                replies.push_back((ms + ROUND_TRIP_MS, node, place, passes));
            }
        }
    }
    let refused = 1.0 - made as f64 / f64::from(sent);
    println!("{nodes} nodes, limits {limits:.0?}: {took_s:.1?} s, {refused:.2} refused");
    (took_s, refused)
}

#[test]
fn a_bucket_with_one_limit_or_with_even_ranges_is_used_nearly_whole() {
    for (nodes, ranges) in [(8, 1), (24, 1), (80, 1), (8, 4), (24, 16)] {
        let (took_s, refused) = drain(nodes, 900, &vec![LIMIT / ranges as f64; ranges]);
        let used = 900.0 * 64.0 / LIMIT / took_s.into_iter().fold(0.0, f64::max);
        assert!(used > 0.95 && refused < 0.12, "{nodes}, {ranges}: {used} {refused}");
    }
}

#[test]
fn a_bucket_with_a_fraction_of_the_stated_limit_is_not_flooded() {
    let (took_s, refused) = drain(24, 375, &[LIMIT / 5.0]);
    let used = 24_000.0 / (LIMIT / 5.0) / took_s[0];
    assert!(used > 0.95 && refused < 0.4, "{used} {refused}");
}

#[test]
fn each_slow_range_goes_at_its_own_limit_and_holds_up_no_other() {
    let (took_s, refused) = drain(NODES, 400, &[100.0, LIMIT, LIMIT, 400.0]);
    let all_at_the_stated_limit = 4.0 * 6400.0 / LIMIT;
    assert!(took_s[1].max(took_s[2]) < all_at_the_stated_limit, "{took_s:?}");
    assert!(took_s[0] < 1.1 * 6400.0 / 100.0 && took_s[3] < 1.1 * 6400.0 / 400.0, "{took_s:?}");
    assert!(refused < 0.4, "{refused}");
}

#[test]
fn the_log_gives_way_only_to_claims_in_its_own_range() {
    let mut budget = budget_among(80);
    budget.take_for_log(Place(200), at(0));
    (0..1000).for_each(|n| enqueue(&mut budget, n % PLACES));
    [0, PLACES - 1].into_iter().for_each(|place| budget.handle_throttled(Place(place), at(0)));
    assert!(budget.segment_gap(at(0)) < Duration::from_millis(33));
    budget.handle_throttled(Place(200), at(0));
    assert_eq!(budget.segment_gap(at(0)), Duration::from_millis(250));
}

#[test]
fn a_range_that_is_no_longer_throttled_is_forgotten_and_its_waiters_are_not() {
    let mut budget = budget_among(35);
    (0..30).for_each(|n| budget.handle_throttled(Place(7), at(n * 100)));
    assert!(budget.share() < 50.0 && budget.is_throttled(at(3000)));
    enqueue(&mut budget, 7);
    budget.handle_answered(Place(0), at(13_000));
    assert!(budget.throttled.is_empty() && budget.answers.is_empty() && budget.share() == 100.0);
    assert!(matches!(budget.poll(at(13_000)), Next::Go(Request(7))));
}
