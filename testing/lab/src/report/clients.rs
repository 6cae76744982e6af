//! What the clients saw: the figures that come from the history.

use std::collections::BTreeMap;
use std::time::Duration;

use super::figures::Figures;
use super::waits::{Waits, millis};
use crate::history::{DatabaseHistory, Failure, History, Op, ReadBack, Request, Role, Time};
use crate::workload::Workload;

const SMALL_BYTES: u64 = 2_000_000;
const LARGE_BYTES: u64 = 20_000_000;
const LONGEST_KEPT: usize = 10;
/// A plot has at most about this many points.
const STEPS: f64 = 400.0;

const FAILURES: [(Failure, &str); 7] = [
    (Failure::Unreachable, "unreachable"),
    (Failure::Retry, "retry"),
    (Failure::Overloaded, "overloaded"),
    (Failure::TransactionLost, "transaction_lost"),
    (Failure::OutcomeUnknown, "outcome_unknown"),
    (Failure::TimedOut, "timed_out"),
    (Failure::Broken, "broken"),
];

/// Waits count where their requests were due, and throughput where the answers came.
#[derive(Clone, Default)]
pub struct Tally {
    pub commit_waits: Waits,
    pub read_waits: Waits,
    pub wake_waits: Waits,
    pub commits: u64,
    pub reads: u64,
    pub failed_attempts: u64,
}

pub struct LongWait {
    pub ms: f64,
    pub database: String,
    pub what: String,
    pub due: Time,
    pub moved: bool,
}

/// Only `steps` and `unanswered` take in the warm-up.
#[derive(Default)]
pub struct Clients {
    pub step_s: f64,
    pub steps: Vec<Tally>,
    /// Longest first.
    pub longest: Vec<LongWait>,
    /// The commits of each group and kind.
    pub kinds: BTreeMap<(usize, Op), Waits>,
    timed_from: Time,
    timed_to: Time,
    groups: Vec<Tally>,
    unanswered: u64,
    lags: Waits,
    creates: Waits,
    small_wakes: Waits,
    large_wakes: Waits,
    bystander_commits: Waits,
    /// Of the timed part.
    first_quarter_commits: Waits,
    last_quarter_commits: Waits,
    moved_databases: usize,
    moved_wait_max_ms: Option<f64>,
    failures: BTreeMap<Failure, u64>,
}

impl Tally {
    fn add_all(&mut self, other: &Self) {
        self.commit_waits.add_all(&other.commit_waits);
        self.read_waits.add_all(&other.read_waits);
        self.wake_waits.add_all(&other.wake_waits);
        self.commits += other.commits;
        self.reads += other.reads;
    }

    fn add_wait(&mut self, request: &Request) {
        let is_write = request.op.is_write();
        if is_write { &mut self.commit_waits } else { &mut self.read_waits }.add(request.wait());
    }

    fn add_answer(&mut self, request: &Request) {
        *if request.op.is_write() { &mut self.commits } else { &mut self.reads } += 1;
    }
}

impl Clients {
    /// `moved` tells, for each database of the history, whether a fault hit its owner.
    pub fn new(workload: &Workload, history: &History, moved: &[bool]) -> Self {
        let length_s = workload.length().as_secs_f64();
        let step_s = (length_s / STEPS).ceil();
        let mut clients = Self {
            step_s,
            steps: vec![Tally::default(); (length_s / step_s) as usize],
            timed_from: workload.warmup().into(),
            timed_to: workload.length().into(),
            moved_databases: moved.iter().filter(|&&moved| moved).count(),
            groups: vec![Tally::default(); workload.groups.len()],
            ..Self::default()
        };
        for (database, &moved) in history.databases.iter().zip(moved) {
            for request in database.requests.iter().filter(|request| request.role.is_timed()) {
                clients.add_request(database, request, moved);
            }
            clients.add_wakes(database, moved);
            clients.add_failures(database);
        }
        clients
    }

    fn step(&mut self, time: Time) -> Option<&mut Tally> {
        self.steps.get_mut((time.as_secs() / self.step_s) as usize)
    }

    fn add_request(&mut self, database: &DatabaseHistory, request: &Request, moved: bool) {
        let group = usize::from(database.id.group);
        if request.seen().is_none() {
            self.unanswered += 1;
        } else if request.done < self.timed_to {
            self.step(request.done).into_iter().for_each(|step| step.add_answer(request));
            if request.done >= self.timed_from {
                self.groups[group].add_answer(request);
            }
        }
        if request.role == Role::Wake {
            return;
        }
        self.step(request.due).into_iter().for_each(|step| step.add_wait(request));
        if request.due < self.timed_from {
            return;
        }
        self.groups[group].add_wait(request);
        self.lags.add(Some(Duration::from_micros(request.lag_us.into())));
        if request.role == Role::Create {
            self.creates.add(request.wait());
        }
        if request.op.is_write() {
            self.kinds.entry((group, request.op)).or_default().add(request.wait());
            let quarter = self.timed_to.since(self.timed_from) / 4;
            if request.due < self.timed_from + quarter {
                self.first_quarter_commits.add(request.wait());
            } else if request.due + quarter >= self.timed_to {
                self.last_quarter_commits.add(request.wait());
            }
        }
        if request.op.is_write() && !moved {
            self.bystander_commits.add(request.wait());
        }
        let what = || format!("{:?}", request.op).to_lowercase();
        self.rank(database, request.due, request.wait(), moved, what);
    }

    fn add_wakes(&mut self, database: &DatabaseHistory, moved: bool) {
        for wake in database.wakes() {
            self.step(wake.due).into_iter().for_each(|step| step.wake_waits.add(wake.wait));
            if wake.due < self.timed_from {
                continue;
            }
            self.groups[usize::from(database.id.group)].wake_waits.add(wake.wait);
            if let ReadBack::Found(state) = &database.read_back {
                match state.size_bytes {
                    ..SMALL_BYTES => self.small_wakes.add(wake.wait),
                    LARGE_BYTES.. => self.large_wakes.add(wake.wait),
                    _ => {}
                }
            }
            self.rank(database, wake.due, wake.wait, moved, || "wake".to_owned());
        }
    }

    fn add_failures(&mut self, database: &DatabaseHistory) {
        for attempt in &database.failed_attempts {
            if database.requests[attempt.request as usize].role.is_timed() {
                self.step(attempt.ended).into_iter().for_each(|step| step.failed_attempts += 1);
                if attempt.ended >= self.timed_from {
                    *self.failures.entry(attempt.failure).or_default() += 1;
                }
            }
        }
    }

    fn rank(
        &mut self,
        database: &DatabaseHistory,
        due: Time,
        wait: Option<Duration>,
        moved: bool,
        what: impl FnOnce() -> String,
    ) {
        let ms = millis(wait);
        if moved {
            self.moved_wait_max_ms = Some(self.moved_wait_max_ms.map_or(ms, |max| max.max(ms)));
        }
        let place = self.longest.partition_point(|longer| longer.ms >= ms);
        if place < LONGEST_KEPT {
            let database = database.name.to_string();
            self.longest.insert(place, LongWait { ms, database, what: what(), due, moved });
            self.longest.truncate(LONGEST_KEPT);
        }
    }

    pub fn add_figures(&mut self, workload: &Workload, figures: &mut Figures) {
        let mut all = Tally::default();
        self.groups.iter().for_each(|group| all.add_all(group));
        let group_p99s = self.groups.iter_mut().map(|group| group.commit_waits.quantile(0.99));

        figures.add("unanswered", self.unanswered as f64);
        add_tally("", &mut all, workload, figures);
        figures.add("commit_p999_ms", all.commit_waits.quantile(0.999));
        let [first, last] = [&mut self.first_quarter_commits, &mut self.last_quarter_commits];
        figures.add("commit_p99_drift", last.quantile(0.99) / first.quantile(0.99));
        figures.add("worst_group_commit_p99_ms", group_p99s.fold(f64::NAN, f64::max));
        figures.add("bystander_commit_p99_ms", self.bystander_commits.quantile(0.99));
        figures.add("wait_max_ms", self.longest.first().map_or(f64::NAN, |wait| wait.ms));
        figures.add("moved_databases", self.moved_databases as f64);
        figures.add("moved_wait_max_ms", self.moved_wait_max_ms.unwrap_or(f64::NAN));
        figures.add("generator_lag_p99_ms", self.lags.quantile(0.99));
        add_percentiles("wake_small", &mut self.small_wakes, figures);
        add_percentiles("wake_large", &mut self.large_wakes, figures);
        add_percentiles("create", &mut self.creates, figures);
        for (failure, name) in FAILURES {
            let count = self.failures.get(&failure).copied().unwrap_or(0);
            figures.add(format!("attempts_{name}"), count as f64);
        }
        for (group, tally) in workload.groups.iter().zip(&mut self.groups) {
            add_tally(&group_prefix(&group.name), tally, workload, figures);
        }
    }
}

/// What the names of a group's own figures start with.
pub fn group_prefix(group: &str) -> String {
    format!("group_{group}_")
}

fn add_tally(prefix: &str, tally: &mut Tally, workload: &Workload, figures: &mut Figures) {
    figures.add(format!("{prefix}commits_per_s"), tally.commits as f64 / workload.duration_s);
    figures.add(format!("{prefix}reads_per_s"), tally.reads as f64 / workload.duration_s);
    add_percentiles(&format!("{prefix}read"), &mut tally.read_waits, figures);
    add_percentiles(&format!("{prefix}wake"), &mut tally.wake_waits, figures);
    add_percentiles(&format!("{prefix}commit"), &mut tally.commit_waits, figures);
}

pub fn add_percentiles(name: &str, waits: &mut Waits, figures: &mut Figures) {
    figures.add(format!("{name}_p50_ms"), waits.quantile(0.5));
    figures.add(format!("{name}_p99_ms"), waits.quantile(0.99));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{DatabaseId, Outcome, Seen};

    /// Its warm-up ends at 3 s, and its load at 48 s.
    const SMOKE: &str = include_str!("../../../../workloads/smoke.toml");

    fn request(op: Op, role: Role, due_s: f64, done_s: f64) -> Request {
        let (due, done) = (Time::from_secs(due_s), Time::from_secs(done_s));
        let outcome = Outcome::Answered { node: 0, sent: due, seen: Seen::default(), owner: 0 };
        Request { op, role, due, lag_us: 0, done, outcome }
    }

    /// Each database comes with whether it moved.
    fn figures(databases: Vec<(bool, Vec<Request>)>) -> impl Fn(&str) -> f64 {
        let workload = Workload::parse(SMOKE).unwrap();
        let (moved, requests): (Vec<_>, Vec<_>) = databases.into_iter().unzip();
        let database = |requests| DatabaseHistory {
            requests,
            ..DatabaseHistory::new(DatabaseId { group: 0, number: 0 }, "agent".parse().unwrap())
        };
        let history = History {
            databases: requests.into_iter().map(database).collect(),
            ..History::default()
        };
        let mut figures = Figures::default();
        Clients::new(&workload, &history, &moved).add_figures(&workload, &mut figures);
        move |name| figures.get(name).0
    }

    #[test]
    fn warm_up_and_probes_are_not_timed_and_a_wake_is_timed_apart() {
        let figure = figures(vec![(
            false,
            vec![
                request(Op::Append, Role::Load, 1.0, 40.0),
                request(Op::Append, Role::Probe, 5.0, 40.0),
                request(Op::Recent, Role::Wake, 5.0, 6.0),
                request(Op::Append, Role::Wake, 6.0, 8.0),
                request(Op::Append, Role::Load, 9.0, 9.5),
            ],
        )]);
        assert_eq!(figure("commit_p999_ms"), 500.0);
        assert_eq!(figure("wake_p50_ms"), 3000.0);
        assert_eq!(figure("wait_max_ms"), 3000.0);
        assert!(figure("read_p50_ms").is_nan());
    }

    #[test]
    fn an_answer_after_the_end_counts_as_a_wait_but_not_as_throughput() {
        let figure = figures(vec![(false, vec![request(Op::Append, Role::Load, 40.0, 50.0)])]);
        assert_eq!((figure("commits_per_s"), figure("commit_p50_ms")), (0.0, 10_000.0));
    }

    #[test]
    fn drift_sets_the_last_quarter_of_the_timed_part_against_the_first() {
        let commit = |(due_s, wait_s)| request(Op::Append, Role::Load, due_s, due_s + wait_s);
        let commits = [(2.0, 9.0), (14.0, 0.25), (15.0, 9.0), (36.0, 9.0), (37.0, 0.75)];
        assert_eq!(figures(vec![(false, commits.map(commit).into())])("commit_p99_drift"), 3.0);
    }

    #[test]
    fn moved_databases_and_bystanders_are_kept_apart() {
        let lost =
            Request { outcome: Outcome::Unanswered, ..request(Op::Append, Role::Load, 5.0, 65.0) };
        let figure = figures(vec![
            (true, vec![lost]),
            (false, vec![request(Op::Append, Role::Load, 5.0, 5.25)]),
        ]);
        assert_eq!(figure("unanswered"), 1.0);
        assert_eq!(figure("moved_databases"), 1.0);
        assert_eq!(figure("moved_wait_max_ms"), f64::INFINITY);
        assert_eq!(figure("bystander_commit_p99_ms"), 250.0);
    }
}
