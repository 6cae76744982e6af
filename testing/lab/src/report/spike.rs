//! How a fleet bore a load spike: what it got done meanwhile, whom else it hurt, and how soon it was well again.
//!
//! The *spiked* groups are those whose rates the spike multiplies, and the rest are the *others*.

use std::ops::Range;

use super::figures::Figures;
use super::waits::Waits;
use crate::history::{History, Request, Role};
use crate::workload::{Fault, Workload};

/// Goodput is also given for its worst stretch of this length, since a mean can hide a collapse.
const STRETCH_S: usize = 10;

/// A second is normal if this share of its commits waited no more than [`NORMAL_SLACK`] times the p99
/// of before the spike. A second's own p99 would turn on one slow write to the bucket.
const NORMAL_SHARE: f64 = 0.9;
const NORMAL_SLACK: f64 = 2.0;

/// One second of the run. Waits count where their requests were due, and answers where they came.
#[derive(Clone, Default)]
struct Second {
    commit_waits: Waits,
    commits: u64,
    reads: u64,
}

/// Adds nothing if the workload has no spike.
pub fn add_figures(workload: &Workload, history: &History, figures: &mut Figures) {
    let Some(spike) = workload.spike() else { return };
    let [spiked, others] =
        [true, false].map(|is_spiked| seconds(workload, spike, history, is_spiked));
    let second = |at_s: f64| ((workload.warmup_s + at_s).round() as usize).min(spiked.len());
    let during = second(spike.at_s)..second(spike.at_s + spike.for_s.unwrap_or(0.0));
    let (before, after) = (second(0.0)..during.start, during.end..spiked.len());

    let commits_per_s = |seconds: &[Second]| per_s(seconds, |second| second.commits);
    let goodput = commits_per_s(&spiked[during.clone()]);
    let worst =
        spiked[during.clone()].windows(STRETCH_S).map(commits_per_s).fold(f64::NAN, f64::min);
    let capacity = workload.overload.map_or(f64::NAN, |overload| overload.capacity_per_s);
    figures.add("goodput_per_s", goodput);
    figures.add("goodput_ratio", goodput / capacity);
    figures.add("goodput_worst_ratio", worst / capacity);
    figures.add("spike_reads_per_s", per_s(&spiked[during.clone()], |second| second.reads));

    let [p99_before, p99_during] = [&before, &during].map(|part| p99(&others[part.clone()]));
    figures.add("spike_others_p99_before_ms", p99_before);
    figures.add("spike_others_p99_during_ms", p99_during);
    figures.add("spike_others_p99_ratio", p99_during / p99_before);

    let recoveries = [spiked, others].map(|seconds| recovery_s(seconds, &before, &after));
    figures.add("spike_recovery_s", recoveries[0].max(recoveries[1]));
}

fn seconds(workload: &Workload, spike: &Fault, history: &History, is_spiked: bool) -> Vec<Second> {
    let mut seconds = vec![Second::default(); workload.length().as_secs() as usize];
    let databases = history.databases.iter().filter(|database| {
        spike.spikes(&workload.groups[usize::from(database.id.group)]) == is_spiked
    });
    let is_counted = |request: &&Request| request.role.is_timed();
    for request in databases.flat_map(|database| &database.requests).filter(is_counted) {
        let is_write = request.op.is_write();
        let is_commit_wait = is_write && request.role != Role::Wake;
        if let Some(second) =
            seconds.get_mut(request.due.as_secs() as usize).filter(|_| is_commit_wait)
        {
            second.commit_waits.add(request.wait());
        }
        if let Some(second) = request.seen().and(seconds.get_mut(request.done.as_secs() as usize)) {
            *if is_write { &mut second.commits } else { &mut second.reads } += 1;
        }
    }
    seconds
}

fn per_s(seconds: &[Second], count: impl Fn(&Second) -> u64) -> f64 {
    seconds.iter().map(count).sum::<u64>() as f64 / seconds.len() as f64
}

fn p99(seconds: &[Second]) -> f64 {
    let mut waits = Waits::default();
    seconds.iter().for_each(|second| waits.add_all(&second.commit_waits));
    waits.quantile(0.99)
}

/// From the spike's end until every later second is normal. Infinite if the last is not, and NaN
/// if there is nothing to tell by.
fn recovery_s(mut seconds: Vec<Second>, before: &Range<usize>, after: &Range<usize>) -> f64 {
    let limit_ms = NORMAL_SLACK * p99(&seconds[before.clone()]);
    if !limit_ms.is_finite() || after.is_empty() {
        return f64::NAN;
    }
    let is_slow = |second: &mut Second| second.commit_waits.quantile(NORMAL_SHARE) > limit_ms;
    let slow_s = seconds[after.clone()].iter_mut().rposition(is_slow).map_or(0, |last| last + 1);
    if slow_s == after.len() { f64::INFINITY } else { slow_s as f64 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{DatabaseHistory, DatabaseId, Op, Outcome, Seen, Time};

    /// Its second group is spiked from 50 s to 170 s, and its load ends at 260 s.
    const ONE_NODE: &str = include_str!("../../../../tests/faults/overload-one.toml");

    /// Each group has one commit a second, which waits as long as `wait_s` says for that group and
    /// second. The capacity is said to be two.
    fn figures(wait_s: impl Fn(u8, u32) -> Option<f64>) -> impl Fn(&str) -> f64 {
        let workload = Workload::parse(ONE_NODE).unwrap().with_capacity(2.0).unwrap();
        let commit = |group, second: u32| {
            let (due, wait_s) = (Time::from_secs(second.into()), wait_s(group, second));
            let answered =
                Outcome::Answered { node: 0, sent: due, seen: Seen::default(), owner: 0 };
            let done = Time::from_secs(due.as_secs() + wait_s.unwrap_or(60.0));
            let outcome = wait_s.map_or(Outcome::Unanswered, |_| answered);
            Request { op: Op::Append, role: Role::Load, due, lag_us: 0, done, outcome }
        };
        let database = |group| DatabaseHistory {
            requests: (0..260).map(|second| commit(group, second)).collect(),
            ..DatabaseHistory::new(DatabaseId { group, number: 0 }, "a".parse().unwrap())
        };
        let history = History { databases: [0, 1].map(database).into(), ..History::default() };
        let mut figures = Figures::default();
        add_figures(&workload, &history, &mut figures);
        move |name| figures.get(name).0
    }

    #[test]
    fn goodput_counts_what_the_spiked_group_was_told_during_the_spike_however_late() {
        let figure = figures(|group, second| match (group, second) {
            (1, 50..80) => None,
            (1, 80..170) => Some(30.0),
            _ => Some(0.25),
        });
        assert_eq!(figure("goodput_per_s"), 0.5);
        assert_eq!(figure("goodput_ratio"), 0.25);
        assert_eq!(figure("goodput_worst_ratio"), 0.0);
    }

    #[test]
    fn the_others_are_compared_with_themselves_before_the_spike_but_after_warm_up() {
        let figure = figures(|group, second| match (group, second) {
            (0, 20..50) => Some(0.25),
            (0, 50..170) => Some(0.5),
            _ => Some(9.0),
        });
        assert_eq!(figure("spike_others_p99_before_ms"), 250.0);
        assert_eq!(figure("spike_others_p99_ratio"), 2.0);
    }

    #[test]
    fn recovery_lasts_until_the_last_slow_second_of_either_group() {
        let slow_at = |slow: (u8, u32)| {
            let wait_s = |group, second| Some(if (group, second) == slow { 0.75 } else { 0.25 });
            figures(wait_s)("spike_recovery_s")
        };
        let recoveries = [(1, 169), (1, 170), (0, 199), (1, 259)].map(slow_at);
        assert_eq!(recoveries, [0.0, 1.0, 30.0, f64::INFINITY]);
    }
}
