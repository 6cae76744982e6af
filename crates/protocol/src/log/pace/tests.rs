//! The real [`Log`] against drawn latencies.

use std::collections::BTreeSet;

use super::*;
use crate::hedging::tests::Store;
use crate::log::tests::record;
use crate::log::{Log, RING, Step, Waited};
use crate::scheduler::bucket::{Link, Priority};

/// Of one request.
const BYTES_PER_S: f64 = 80e6;
/// A pack shows how fast the link is.
const PACK_BYTES: u64 = 12 << 20;

#[derive(Clone, Copy)]
struct Run {
    store: Store,
    target_ms: Option<u64>,
    budget_per_s: f64,
    /// `None` for one client, who commits again as soon as it has an answer.
    commits_per_s: Option<f64>,
    /// The commits that each client makes, each soon after the answer to its last.
    burst: u8,
    /// The part of the clients that have waited for a wake.
    woken: f64,
    /// The part that make one commit, which ends a transaction that has waited for a witness.
    transactions: f64,
    is_told_of_transactions: bool,
    is_beat_even: bool,
    commits: usize,
    commit_bytes: u64,
}

#[derive(Debug)]
struct Outcome {
    p50_ms: f64,
    p99_ms: f64,
    woken_mean_ms: f64,
    writes_per_s: f64,
    /// How often a commit was sent.
    sends: f64,
    misses_target: bool,
}

fn busy(store: Store) -> Run {
    Run {
        store,
        target_ms: None,
        budget_per_s: 2000.0,
        commits_per_s: Some(200.0),
        burst: 1,
        woken: 0.0,
        transactions: 0.0,
        is_told_of_transactions: true,
        is_beat_even: false,
        commits: 40_000,
        commit_bytes: 8,
    }
}

fn lone(store: Store) -> Run {
    Run { commits_per_s: None, commits: 10_000, ..busy(store) }
}

fn transfer_time(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_S)
}

impl Run {
    fn aiming_at(self, target_ms: u64) -> Self {
        Self { target_ms: Some(target_ms), ..self }
    }

    fn within(self, budget_per_s: f64) -> Self {
        Self { budget_per_s, ..self }
    }

    fn play(mut self) -> Outcome {
        let (start, commit) = (Instant::default(), record("a", 1, self.commit_bytes));
        let mut log = Log::new(RING, start).aiming_at(self.target_ms.map(Duration::from_millis));
        let budget_gap = Duration::from_secs_f64(1.0 / self.budget_per_s);
        let (mut now, mut arrival, mut link) = (start, Some(start), Link::<char>::default());
        let (mut landings, mut waits_ms, mut sends) = (BTreeSet::new(), Vec::new(), 0);
        let (mut next_commits, mut woken_ms) = (BTreeSet::new(), Vec::new());
        link.handle_sample(PACK_BYTES, link.state().round_trip + transfer_time(PACK_BYTES), true);
        while waits_ms.len() < self.commits {
            if arrival.take_if(|at| *at <= now).is_some() {
                let is_woken = self.woken > 0.0 && self.store.uniform() < self.woken;
                next_commits.insert(match is_woken {
                    true => (now, self.burst - 1, Waited::Claim),
                    _ if self.transactions > 0.0 && self.store.uniform() < self.transactions => {
                        let first_s = 0.080 + 0.075 * self.store.uniform();
                        (now, 0, Waited::Step(Duration::from_secs_f64(first_s)))
                    }
                    _ => (now, self.burst - 1, Waited::Nothing),
                });
                let pause =
                    |per_s: f64| -(1.0 - self.store.uniform()).ln() * f64::from(self.burst) / per_s;
                arrival = self.commits_per_s.map(pause).map(|s| now + Duration::from_secs_f64(s));
            }
            while let Some(&(_, left, waited)) = next_commits.first().filter(|it| it.0 <= now) {
                next_commits.pop_first();
                log.append(commit.clone(), (now, left, waited));
                if !self.is_beat_even {
                    let is_told = self.is_told_of_transactions || waited == Waited::Claim;
                    log.handle_arrival(now, if is_told { waited } else { Waited::Nothing });
                }
            }
            while let Some(&(_, slot, sent, bytes)) =
                landings.first().filter(|&&(at, _, _, _)| at <= now)
            {
                landings.pop_first();
                link.leave(Priority::Vital, bytes);
                link.handle_sample(bytes, now - sent, true);
                // A node makes small requests too.
                link.handle_sample(0, now - sent - transfer_time(bytes), true);
                log.set_link(link.state());
                for (_, (appended, left, waited)) in log.handle_landed(slot, now) {
                    let first = if let Waited::Step(time) = waited { time } else { Duration::ZERO };
                    waits_ms.push((first + (now - appended)).as_secs_f64() * 1e3);
                    woken_ms.extend(waits_ms.last().copied().filter(|_| waited == Waited::Claim));
                    if left > 0 {
                        let again = Duration::from_secs_f64(0.003 + 0.007 * self.store.uniform());
                        next_commits.insert((now + again, left - 1, Waited::Nothing));
                    }
                    arrival = arrival.or(Some(now));
                }
                if log.has_outrun(log.watermark()) {
                    log.handle_published(log.landed_to(), now);
                }
            }
            match log.poll(now, budget_gap) {
                Step::Send(segment) => {
                    sends += segment.records.len();
                    let bytes = (segment.records.len() * commit.stored_bytes()) as u64;
                    assert!(link.try_enter(Priority::Vital, bytes));
                    let lands = now + self.store.latency(now) + transfer_time(bytes);
                    landings.insert((lands, segment.slot, now, bytes));
                }
                Step::Pace(due) | Step::Idle(due) => {
                    let next = arrival.into_iter().chain(landings.first().map(|it| it.0));
                    now = next.chain(next_commits.first().map(|it| it.0)).fold(due, Instant::min);
                }
            }
        }
        waits_ms.sort_by(f64::total_cmp);
        Outcome {
            p50_ms: waits_ms[waits_ms.len() / 2],
            p99_ms: waits_ms[waits_ms.len() * 99 / 100],
            woken_mean_ms: woken_ms.iter().sum::<f64>() / woken_ms.len() as f64,
            writes_per_s: log.next_slot().0 as f64 / (now - start).as_secs_f64(),
            sends: sends as f64 / waits_ms.len() as f64,
            misses_target: log.misses_target(),
        }
    }
}

/// With a copy in every segment until one lands, the p99 would be 165 ms at 50 a second and 230 at 21.
#[test]
fn about_four_sends_of_a_commit_do_nearly_what_any_number_would() {
    let it = busy(Store::CLOUD).play();
    assert!(it.p99_ms < 176.0 && it.sends < 4.4 && it.writes_per_s < 50.5, "{it:?}");
    // With a tenth of the commits, this p99 is good only to about 4 ms.
    let it = Run { commits: 400_000, ..busy(Store::CLOUD) }.within(21.0).play();
    println!("{it:?}");
    assert!(it.p99_ms < 235.0 && it.writes_per_s < 21.1, "{it:?}");
}

#[test]
fn a_log_with_ten_thousand_commits_a_second_sends_sooner_and_copies_evenly() {
    let run = Run { commits_per_s: Some(10_000.0), commits: 300_000, ..busy(Store::CLOUD) };
    let it = Run { commit_bytes: 2_200, ..run }.play();
    assert!(it.p50_ms < 105.0 && it.p99_ms < 180.0 && it.sends < 5.0, "{it:?}");
    assert!((120.0..144.0).contains(&it.writes_per_s), "{it:?}");
}

#[test]
fn the_pace_of_a_busy_log_goes_as_the_square_root_of_its_load() {
    for (commits_per_s, writes_per_s) in [(600.0, 50.0), (1_700.0, 71.0), (3_400.0, 101.0)] {
        let run =
            Run { commits_per_s: Some(commits_per_s), commits: 200_000, ..busy(Store::CLOUD) };
        let it = run.play();
        assert!(
            (0.94..1.02).contains(&(it.writes_per_s / writes_per_s)),
            "{commits_per_s}: {it:?}"
        );
    }
}

#[test]
fn an_uneven_beat_speeds_up_bursts_and_wakes_for_the_same_writes() {
    let run = Run { commits_per_s: Some(500.0), commits: 600_000, ..busy(Store::CLOUD) };
    let run = Run { burst: 3, woken: 0.025, ..run.within(21.0) };
    let (even, it) = (Run { is_beat_even: true, ..run }.play(), run.play());
    println!("{even:?}\n{it:?}");
    assert!((20.9..21.05).contains(&it.writes_per_s));
    assert!(it.p50_ms < even.p50_ms - 2.0 && it.p99_ms < even.p99_ms + 1.0);
    assert!(it.woken_mean_ms < even.woken_mean_ms - 5.0);
}

#[test]
fn a_beat_that_follows_transactions_lowers_the_p99_for_the_same_writes() {
    let run = Run { commits_per_s: Some(570.0), commits: 600_000, ..busy(Store::CLOUD) };
    let run = Run { burst: 3, woken: 0.025, transactions: 0.19, ..run.within(23.0) };
    let (blind, it) = (Run { is_told_of_transactions: false, ..run }.play(), run.play());
    println!("{blind:?}\n{it:?}");
    assert!((22.9..23.05).contains(&it.writes_per_s));
    assert!(it.p99_ms < blind.p99_ms - 2.0 && it.p50_ms < blind.p50_ms + 3.0);
}

#[test]
fn fewer_copies_go_where_neighbouring_writes_are_slow_together() {
    let it = busy(Store::CLOUD.correlated(1.0)).play();
    assert!(it.sends < 3.0, "{it:?}");
}

#[test]
fn one_client_pays_only_for_the_copies_that_are_worth_a_write() {
    let it = lone(Store::CLOUD).play();
    assert!(it.p99_ms < 180.0 && it.writes_per_s < 34.0, "{it:?}");
    let it = lone(Store::S3).play();
    assert!(it.p99_ms < 160.0 && it.writes_per_s < 22.0, "{it:?}");
}

#[test]
fn a_quick_store_is_quick() {
    let it = Run { commits_per_s: Some(1000.0), ..busy(Store::EXPRESS) }.play();
    assert!(it.p99_ms < 13.0 && it.writes_per_s < 550.0, "{it:?}");
    let it = lone(Store::LOCAL).play();
    assert!(it.p50_ms < 0.6, "{it:?}");
}

#[test]
fn only_a_low_latency_store_gets_more_than_fifty_segments_a_second() {
    let gaps = [3, 20, 30, 100, 1000].map(|ms| usual_gap(Duration::from_millis(ms)).as_millis());
    assert_eq!(gaps, [1, 10, 20, 20, 20]);
}

#[test]
fn a_target_is_met_with_little_to_spare() {
    let runs = [
        (Store::CLOUD, 180, 62.0),
        (Store::CLOUD, 320, 14.0),
        (Store::S3, 320, 7.0),
        (Store::EXPRESS, 100, 14.0),
    ];
    for (store, target_ms, most_writes_per_s) in runs {
        let it = busy(store).aiming_at(target_ms).play();
        assert!((5.0..25.0).contains(&(target_ms as f64 - it.p99_ms)), "{target_ms}: {it:?}");
        assert!(it.writes_per_s < most_writes_per_s && !it.misses_target, "{target_ms}: {it:?}");
    }
}

#[test]
fn a_target_that_cannot_be_met_is_reported_and_keeps_to_the_budget() {
    let it = busy(Store::CLOUD).aiming_at(180).within(21.0).play();
    assert!(it.misses_target && it.writes_per_s < 21.1, "{it:?}");
    let it = busy(Store::CLOUD).aiming_at(40).play();
    assert!(it.misses_target && (90.0..101.0).contains(&it.writes_per_s), "{it:?}");
}

#[test]
fn a_distant_target_slows_the_log_only_as_far_as_its_read_lease_allows() {
    let it = busy(Store::S3).aiming_at(3_600_000).play();
    assert!(it.p99_ms < 750.0 && it.writes_per_s < 2.5, "{it:?}");
}
