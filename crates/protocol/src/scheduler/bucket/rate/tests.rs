use std::collections::VecDeque;

use super::*;

const LIMIT: f64 = 3500.0;

fn at(ms: u64) -> Instant {
    Instant::from_origin(Duration::from_millis(ms))
}

fn rate_among(nodes: usize) -> Rate<char> {
    let mut rate = Rate::new(LIMIT, at(0));
    rate.set_nodes(nodes);
    rate
}

fn enqueue(rate: &mut Rate<char>, priority: Priority, tenant: char, count: usize) {
    let account = Account::own(&tenant.to_string().parse().unwrap());
    (0..count).for_each(|_| rate.push(priority, &account, 1, tenant));
}

fn let_go(rate: &mut Rate<char>, ms: u64) -> String {
    let next = || if let Next::Go((_, waiter)) = rate.poll(at(ms)) { Some(waiter) } else { None };
    std::iter::from_fn(next).collect()
}

/// Each node has a queue of claims for a bucket that accepts `per_s`, with a second of burst.
/// Returns the seconds until all are made, and the fraction of requests that were refused.
fn drain(queues: Vec<usize>, per_s: f64) -> (f64, f64) {
    const ROUND_TRIP_MS: u64 = 120;
    let (nodes, claims) = (queues.len(), queues.iter().sum::<usize>());
    let long_running = |_| Rate { cautious_until: at(0), frugal_until: at(0), ..rate_among(nodes) };
    let mut rates: Vec<_> = queues.iter().map(long_running).collect();
    rates.iter_mut().zip(queues).for_each(|(rate, n)| enqueue(rate, Priority::Failover, 'c', n));
    let (mut tokens, mut refusals, mut sent, mut made) = (per_s, VecDeque::new(), 0, 0);
    let mut ms = 0;
    while made < claims {
        ms += 1;
        tokens = per_s.min(tokens + per_s / 1000.0);
        while let Some((_, node)) = refusals.pop_front_if(|(due, _)| *due <= ms) {
            Rate::handle_throttled(&mut rates[node], at(ms));
            enqueue(&mut rates[node], Priority::Failover, 'c', 1);
        }
        for node in (0..nodes).map(|turn| (turn + ms as usize * 7) % nodes) {
            for _ in let_go(&mut rates[node], ms).chars() {
                sent += 1;
                if tokens >= 1.0 {
                    (tokens, made) = (tokens - 1.0, made + 1);
                } else {
                    refusals.push_back((ms + ROUND_TRIP_MS, node));
                }
            }
        }
    }
    (ms as f64 / 1000.0, 1.0 - made as f64 / f64::from(sent))
}

#[test]
fn uneven_queues_use_nearly_the_whole_limit_with_few_refusals() {
    for nodes in [8usize, 24, 80] {
        let queue = |node: usize| 60_000 / nodes * (90 + 20 * node / (nodes - 1)) / 100;
        let (took_s, refused) = drain((0..nodes).map(queue).collect(), LIMIT);
        let used = 60_000.0 / LIMIT / took_s;
        assert!(used > 0.95 && refused < 0.12, "{nodes}: {used} {refused}");
    }
}

#[test]
fn a_bucket_with_a_fraction_of_the_stated_limit_is_not_flooded() {
    let (took_s, refused) = drain(vec![1000; 24], LIMIT / 5.0);
    let used = 24_000.0 / (LIMIT / 5.0) / took_s;
    assert!(used > 0.95 && refused < 0.3, "{used} {refused}");
}

#[test]
fn a_node_alone_with_a_queue_goes_beyond_its_share() {
    let queues = (0..24).map(|node| if node == 0 { 2000 } else { 0 }).collect();
    let (took_s, _) = drain(queues, LIMIT);
    assert!(took_s < 5.0, "{took_s}");
}

#[test]
fn a_large_fleet_keeps_under_the_limit_and_gives_the_rest_to_the_log() {
    let mut rate = rate_among(80);
    (0..1800).for_each(|n| _ = rate.try_take(Priority::Vital, 1, at(n * 100)));
    let segments_per_s = 1.0 / rate.segment_gap(at(180_000)).as_secs_f64();
    assert!((24.2..26.2).contains(&segments_per_s), "{segments_per_s}");
    assert_eq!(rate_among(8).segment_gap(at(0)).as_millis(), 2);
}

#[test]
fn a_tenants_flood_leaves_the_log_its_reserve_and_everyone_else_their_turns() {
    let mut rate = rate_among(80);
    enqueue(&mut rate, Priority::Client, 'f', 100_000);
    enqueue(&mut rate, Priority::Checkpoint, 'u', 100_000);
    let gone: String = (0..60_000).map(|ms| let_go(&mut rate, ms)).collect();
    assert!(gone.matches('u').count() > gone.len() / 4);
    assert!(rate.segment_gap(at(60_000)).as_secs_f64() < 1.01 * 80.0 / LIMIT / LOG_RESERVE);
    enqueue(&mut rate, Priority::Client, 'c', 1);
    let gone: String = (60_000..61_000).map(|ms| let_go(&mut rate, ms)).collect();
    assert!(gone[..2].contains('c'), "{gone}");
}

#[test]
fn the_log_gives_way_to_a_crowd_of_tenants_further_than_to_one() {
    let mut rate = rate_among(80);
    let part = |rate: &mut Rate<char>| 1.0 / rate.segment_gap(at(0)).as_secs_f64() / rate.share();
    assert!((part(&mut rate) - STEADY_USE).abs() < 0.01);
    enqueue(&mut rate, Priority::Client, 'f', 1000);
    assert!((part(&mut rate) - LOG_RESERVE).abs() < 0.01);
    ('a'..='t').for_each(|tenant| enqueue(&mut rate, Priority::Client, tenant, 1));
    assert!((part(&mut rate) - LOG_RESERVE_IN_A_CROWD).abs() < 0.01);
}

#[test]
fn a_fleet_that_has_just_started_leaves_most_of_the_buckets_burst_to_its_seals() {
    let mut rate = rate_among(24);
    enqueue(&mut rate, Priority::Client, 'c', 1000);
    assert!((let_go(&mut rate, 2000).len() as f64) < rate.share() / 2.0);
}

#[test]
fn the_first_nodes_of_a_restart_to_end_their_seals_use_the_writes_that_the_others_cannot_yet() {
    // The seals end one by one in the fourth second, and the bucket's own burst is full all that time.
    let claims_in_that_second = |node: u64| {
        let mut rate = Rate::of_writes(LIMIT, at(0));
        rate.set_nodes(24);
        let sealed_ms = 3000 + node * 1000 / 24;
        let_go(&mut rate, sealed_ms);
        enqueue(&mut rate, Priority::Failover, 'c', 1000);
        (sealed_ms..4000).map(|ms| let_go(&mut rate, ms).len()).sum::<usize>()
    };
    let claims = (0..24).map(claims_in_that_second).sum::<usize>() as f64;
    assert!((1.4 * LIMIT..2.0 * LIMIT).contains(&claims), "{claims}");
}

#[test]
fn the_log_gives_way_to_a_failover_for_as_long_as_its_claims_wait() {
    let mut rate = Rate { cautious_until: at(0), frugal_until: at(0), ..rate_among(80) };
    enqueue(&mut rate, Priority::Failover, 'c', 30);
    assert_eq!(rate.segment_gap(at(0)).as_millis(), 28, "the bucket does not mind yet");
    rate.handle_throttled(at(0));
    assert_eq!(rate.segment_gap(at(0)), Duration::from_millis(250));
    (0..1000).for_each(|ms| _ = let_go(&mut rate, ms));
    assert_eq!(rate.segment_gap(at(1000)), Duration::from_millis(125));
    assert!(rate.segment_gap(at(2000)) < Duration::from_millis(33));
    assert!(rate.failover_gap_s < 1e-9);
}

#[test]
fn the_log_of_a_small_fleet_keeps_enough_segments_to_make_up_for_a_failovers_503s() {
    let mut rate = Rate { cautious_until: at(0), frugal_until: at(0), ..rate_among(6) };
    enqueue(&mut rate, Priority::Failover, 'c', 1000);
    rate.handle_throttled(at(0));
    assert_eq!(rate.segment_gap(at(0)).as_millis(), 21, "8% of a sixth of the limit");
}

#[test]
fn in_a_restart_a_long_queue_of_claims_gives_up_least_to_a_503_and_its_log_most() {
    let after_a_503 = |claims, ms| {
        let mut rate = Rate::of_writes(LIMIT, at(0));
        rate.set_nodes(35);
        let_go(&mut rate, ms);
        enqueue(&mut rate, Priority::Failover, 'c', claims);
        rate.handle_throttled(at(ms));
        (rate.share().round(), rate.segment_gap(at(ms)).as_millis())
    };
    assert_eq!(after_a_503(100, 3_000), (85.0, 250));
    assert_eq!(after_a_503(1_000, 3_000), (95.0, 500));
    assert_eq!(after_a_503(1_000, 30_000).1, 125, "any other failover leaves the log 8%");
}

#[test]
fn a_backlog_of_upkeep_keeps_no_client_waiting() {
    let mut rate = Rate { cautious_until: at(0), frugal_until: at(0), ..rate_among(80) };
    enqueue(&mut rate, Priority::Checkpoint, 'u', 1000);
    (0..5000).for_each(|ms| _ = let_go(&mut rate, ms));
    assert!((0..20).all(|_| rate.try_take(Priority::Client, 1, at(5000))));
}

#[test]
fn every_queue_moves_although_what_never_waits_uses_up_the_share() {
    let mut rate = rate_among(3500);
    enqueue(&mut rate, Priority::Cleanup, 'c', 100);
    let gone = (1..=100).map(|n| {
        rate.take_for_log(at(n * 100));
        let_go(&mut rate, n * 100).len()
    });
    assert_eq!(gone.sum::<usize>(), 10);
}

#[test]
fn one_who_is_gone_takes_no_token() {
    let mut rate = rate_among(80);
    enqueue(&mut rate, Priority::Client, 'x', 1000);
    enqueue(&mut rate, Priority::Client, 'c', 10);
    assert_eq!(let_go(&mut rate, 1000).len(), 10);
    assert_eq!(rate.poll(at(1000)), Next::Idle);
}

#[test]
fn throttling_shrinks_the_share_and_quiet_restores_it() {
    let mut rate = rate_among(35);
    (0..30).for_each(|n| rate.handle_throttled(at(n * 100)));
    assert!(rate.share() < 50.0 && rate.is_throttled(at(3000)));
    assert!(!rate.is_throttled(at(12_000)) && rate.share() == 100.0);
}

#[test]
fn peeks_take_what_others_leave_and_stop_for_claims_and_refusals() {
    let mut rate = rate_among(50);
    let per_s = |rate: &mut Rate<char>, ms| rate.peek_gap(at(ms)).map(|it| 1.0 / it.as_secs_f64());
    assert_eq!(per_s(&mut rate, 10_000).map(f64::round), Some(63.0));
    for ms in (10_000..300_000).step_by(50) {
        assert!(rate.try_take(Priority::Client, 1, at(ms)));
    }
    assert_eq!(per_s(&mut rate, 300_000).map(f64::round), Some(43.0));

    enqueue(&mut rate, Priority::Failover, 'c', 100);
    assert_eq!(per_s(&mut rate, 300_000), None);
    (300_000..300_600).for_each(|ms| drop(let_go(&mut rate, ms)));
    assert_eq!((rate.clients_waiting(), per_s(&mut rate, 300_600)), (0, None));
    assert!(per_s(&mut rate, 302_000).is_some());
    rate.handle_throttled(at(302_000));
    assert_eq!(per_s(&mut rate, 303_000), None);
}

#[test]
fn peeks_are_short_only_if_they_use_most_of_what_others_leave() {
    let are_short = |others_every_ms: u64, peek_every_ms: u64| {
        let mut rate = rate_among(50);
        for ms in 10_000..200_000 {
            if ms % others_every_ms == 0 {
                rate.take_on_credit(Priority::Client, 1, at(ms));
            }
            if ms % peek_every_ms == 0 {
                rate.take_for_log(at(ms));
            }
        }
        rate.are_peeks_short()
    };
    assert!(are_short(25, 50));
    assert!(!are_short(200, 50) && !are_short(25, 200));
    assert!(!are_short(10, u64::MAX), "a node that sends no peeks is short of none");
}
