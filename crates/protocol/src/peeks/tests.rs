//! The real [`Peeks`] against drawn latencies.

use std::collections::{BTreeSet, VecDeque};

use super::*;
use crate::hedging::tests::Store;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const ROOMY: Conditions =
    Conditions { budget_gap: Some(ms(1)), log_gap: ms(20), log_wait: ms(110), overdue: ms(210) };

#[derive(Debug)]
struct Outcome {
    p99_ms: f64,
    peeks_per_s: f64,
    peeks_per_read: f64,
    /// The part of the reads for which a segment was asked.
    with_segments: f64,
    /// Of every fifth read.
    steps_mean_ms: f64,
}

fn arrive(peeks: &mut Peeks, now: Instant) -> Peek {
    let peek = peeks.handle_arrival();
    peeks.want(peek, Duration::ZERO, now);
    peek
}

fn play(store: Store, conditions: Conditions, reads_per_s: f64) -> Outcome {
    play_with_steps(store, conditions, reads_per_s, Duration::ZERO)
}

/// Every fifth read is a transaction's step, which is said to have a further wait `to_come`.
fn play_with_steps(
    mut store: Store,
    conditions: Conditions,
    reads_per_s: f64,
    to_come: Duration,
) -> Outcome {
    let (mut peeks, start) = (Peeks::default(), Instant::default());
    let (mut now, mut arrival, mut with_segments) = (start, start, 0);
    let (mut waiting, mut answers, mut waits) = (VecDeque::new(), BTreeSet::new(), Vec::new());
    while waits.len() < 20_000 {
        if arrival <= now {
            let (peek, is_step) = (peeks.handle_arrival(), (waits.len() + waiting.len()) % 5 == 0);
            peeks.want(peek, to_come * u32::from(is_step), now);
            waiting.push_back((peek, now, false));
            arrival = now + Duration::from_secs_f64(-(1.0 - store.uniform()).ln() / reads_per_s);
        }
        while let Some(&(_, peek, sent)) = answers.first().filter(|&&(at, _, _)| at <= now) {
            answers.pop_first();
            peeks.handle_answer(peek, Answer::Unchanged, sent, now);
        }
        while let Some((_, arrived, had_segment)) =
            waiting.pop_front_if(|(peek, ..)| *peek <= peeks.confirmed())
        {
            waits.push(now - arrived);
            with_segments += u32::from(had_segment);
        }
        let mut next = arrival;
        if peeks.is_any_wanted() {
            let step = peeks.poll(now, conditions);
            answers.extend(step.send.map(|peek| (now + store.latency(now), peek, now)));
            waiting.iter_mut().for_each(|(.., had_segment)| *had_segment |= step.wants_segment);
            next = next.min(step.next_poll);
        }
        now = answers.first().map_or(next, |&(at, ..)| at.min(next));
    }
    let steps: Duration = waits.iter().step_by(5).sum();
    waits.sort();
    Outcome {
        steps_mean_ms: steps.as_secs_f64() * 1e3 / (waits.len() / 5) as f64,
        p99_ms: waits[waits.len() * 99 / 100].as_secs_f64() * 1e3,
        peeks_per_s: peeks.sent.0 as f64 / (now - start).as_secs_f64(),
        peeks_per_read: peeks.sent.0 as f64 / waits.len() as f64,
        with_segments: f64::from(with_segments) / waits.len() as f64,
    }
}

#[test]
fn any_number_of_reads_share_peeks_within_the_budget_and_need_no_segment() {
    for (budget_gap, most_per_s) in [(ms(1), 151.0), (ms(16), 63.0)] {
        let conditions = Conditions { budget_gap: Some(budget_gap), ..ROOMY };
        let outcome = play(Store::CLOUD, conditions, 1000.0);
        assert!(outcome.peeks_per_s < most_per_s && outcome.with_segments < 0.01, "{outcome:?}");
    }
}

#[test]
fn a_transactions_step_gets_its_witness_sooner_for_the_same_peeks() {
    let conditions = Conditions { budget_gap: Some(ms(33)), log_gap: ms(43), ..ROOMY };
    let [blind, it] =
        [ms(0), ms(110)].map(|to_come| play_with_steps(Store::CLOUD, conditions, 150.0, to_come));
    println!("{blind:?}\n{it:?}");
    assert!(it.steps_mean_ms < blind.steps_mean_ms - 2.0 && it.peeks_per_s < 30.4);
}

/// One request by itself has a p99 of about 480 ms.
#[test]
fn a_lone_read_gets_copies_only_where_they_help() {
    let independent = play(Store::CLOUD, ROOMY, 1.0);
    let correlated = play(Store::CLOUD.correlated(1.0), ROOMY, 1.0);
    assert!(independent.p99_ms < 170.0, "{independent:?}");
    let quick = play(Store::EXPRESS, ROOMY, 1.0);
    assert!(quick.peeks_per_read < 2.0, "{quick:?}");
    assert!(correlated.p99_ms > 300.0, "{correlated:?}");
}

#[test]
fn segments_take_over_when_no_read_can_be_spared_or_the_log_is_quick() {
    let no_reads = Conditions { budget_gap: None, ..ROOMY };
    for conditions in [no_reads, Conditions { log_wait: ms(7), ..ROOMY }] {
        let mut peeks = Peeks::default();
        arrive(&mut peeks, Instant::default());
        let step = peeks.poll(Instant::default() + ms(1000), conditions);
        assert_eq!((step.send, step.wants_segment), (None, true));
    }
}

#[test]
fn peeks_that_fail_grow_rare_and_one_that_succeeds_ends_that() {
    let (mut peeks, mut now) = (Peeks::default(), Instant::default());
    let mut read = |answer| {
        now = now + ms(100);
        arrive(&mut peeks, now);
        let step = peeks.poll(now, ROOMY);
        step.send.inspect(|&peek| peeks.handle_answer(peek, answer, now, now + ms(10)));
        (step.send.is_some(), step.wants_segment)
    };
    let failing = Vec::from_iter((0..3000).map(|_| read(Answer::Failed)));
    assert!(failing.iter().filter(|(is_sent, _)| *is_sent).count() < 25);
    assert!(failing[3..].iter().all(|(_, wants_segment)| *wants_segment));
    let healed = Vec::from_iter((0..400).map(|_| read(Answer::Unchanged)));
    assert!(healed[302..].iter().all(|&step| step == (true, false)));
}

#[test]
fn a_stalled_bucket_gets_a_bounded_number_of_peeks() {
    let mut peeks = Peeks::default();
    for tick in 0..10_000 {
        arrive(&mut peeks, Instant::default() + ms(tick));
        peeks.poll(Instant::default() + ms(tick), ROOMY);
    }
    assert_eq!(peeks.sent, Peek(MOST_IN_FLIGHT.into()));
}
