//! The counters and histograms. Every label is resolved when the node starts, so that counting
//! takes no lock and allocates nothing.

use std::time::Duration;

use prometheus::core::Collector;
use prometheus::{
    Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, IntGauge, Opts, Registry,
};
use roost_format::Reason;

use super::accounts::AccountCounts;
use super::purpose::Purpose;
use crate::request::Failure;

/// In seconds. They are closest where the commits of a loaded fleet fall.
pub(crate) const WAITS: [f64; 27] = [
    0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15,
    0.2, 0.25, 0.3, 0.4, 0.5, 0.75, 1.0, 1.5, 2.0, 3.0, 5.0, 10.0, 20.0,
];
const BUCKET_WAITS: [f64; 10] = [0.01, 0.025, 0.05, 0.1, 0.2, 0.4, 0.8, 1.6, 5.0, 20.0];

const OUTCOMES: [&str; 7] =
    ["answered", "bad", "retry", "overloaded", "unknown", "damaged", "quarantined"];
/// Those of [`Purpose`], and then peeks and segments.
const PURPOSES: [&str; 8] =
    ["lease", "seal", "claim", "recovery", "upkeep", "cleanup", "peek", "log"];
const VERBS: [&str; 4] = ["get", "put", "list", "delete"];
const ANSWERS: [&str; 4] = ["answered", "throttled", "failed", "abandoned"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verb {
    Get,
    Put,
    List,
    Delete,
}

/// What a request to the bucket is for.
#[derive(Clone, Copy)]
pub(crate) enum Trip<'a> {
    For(Purpose<'a>, Verb),
    Segment,
    Peek,
}

/// How it ended. A condition that does not hold is an answer like any other.
#[derive(Clone, Copy)]
pub(crate) enum Answer {
    Answered,
    Throttled,
    Failed,
    /// It timed out, a copy overtook it, or its caller left.
    Abandoned,
}

pub(crate) struct Metrics {
    pub(crate) registry: Registry,
    pub by_account: AccountCounts,
    pub commit_waits: Histogram,
    pub read_waits: Histogram,
    pub wakes: Histogram,
    pub handovers: Histogram,
    pub databases: IntGauge,
    pub uncheckpointed_bytes: IntGauge,
    pub page_misses: IntCounter,
    pub cold_pages: IntCounter,
    pub peer_bytes: IntCounter,
    pub terms_lost: IntCounter,
    pub damage: IntCounter,
    pub unwell: IntGauge,
    pub strained: IntGauge,
    pub garbage_unlisted: IntCounter,
    pub strangers: IntCounter,
    pub read_questions: IntCounter,
    pub unconfirmed_reads: IntCounter,
    pub glances: IntCounter,
    pub timers_handed_out: IntCounter,
    pub timer_failures: IntCounter,
    pub timer_lateness: Histogram,
    pub inheritances: IntCounter,
    pub(crate) request_waits: Histogram,
    outcomes: [IntCounter; OUTCOMES.len()],
    seals: [IntCounter; Reason::ALL.len()],
    bucket_requests: [[[IntCounter; ANSWERS.len()]; VERBS.len()]; PURPOSES.len()],
    bucket_waits: [Histogram; PURPOSES.len()],
}

impl Metrics {
    pub fn new() -> Self {
        let registry = Registry::new();
        let waits = |name, help| {
            let options = HistogramOpts::new(name, help).buckets(WAITS.into());
            register(&registry, Histogram::with_opts(options))
        };
        let gauge = |name: &str, help: &str| register(&registry, IntGauge::new(name, help));
        let counter = |name: &str, help: &str| register(&registry, IntCounter::new(name, help));
        let counters = |name: &str, help: &str, labels: &[&str]| {
            register(&registry, IntCounterVec::new(Opts::new(name, help), labels))
        };
        let outcomes = counters(
            "roost_requests_total",
            "SQL requests of this node's own clients, by how they ended.",
            &["outcome"],
        );
        let seals = counters("roost_seals_total", "Seals that this node began.", &["reason"]);
        let bucket_requests = counters(
            "roost_bucket_requests_total",
            "Requests to the bucket. Each copy counts, and each key of a delete.",
            &["purpose", "verb", "outcome"],
        );
        let bucket_waits = HistogramOpts::new(
            "roost_bucket_request_seconds",
            "How long a request to the bucket took, or had taken when it was abandoned.",
        );
        let bucket_waits =
            HistogramVec::new(bucket_waits.buckets(BUCKET_WAITS.into()), &["purpose"]);
        let bucket_waits = register(&registry, bucket_waits);
        Self {
            commit_waits: waits(
                "roost_commit_wait_seconds",
                "From a commit's arrival at its owner until it is durable, with any wake.",
            ),
            read_waits: waits(
                "roost_read_wait_seconds",
                "The same for a request that commits nothing.",
            ),
            request_waits: waits(
                "roost_request_seconds",
                "How long this node's own clients waited, with forwarding and any takeover.",
            ),
            wakes: waits(
                "roost_wake_seconds",
                "Databases woken or inherited, and how long each took.",
            ),
            handovers: waits(
                "roost_handover_seconds",
                "Databases handed to another node, and how long each was closed here.",
            ),
            databases: gauge("roost_databases", "Databases that this node owns."),
            uncheckpointed_bytes: gauge(
                "roost_uncheckpointed_bytes",
                "Commits that are only in the log, and that a takeover would have to move.",
            ),
            page_misses: counter(
                "roost_page_misses_total",
                "Times that a request needed a page which was not in memory.",
            ),
            cold_pages: counter(
                "roost_cold_pages_total",
                "Times that a request waited for a page which was not on the disk either.",
            ),
            peer_bytes: counter(
                "roost_peer_bytes_total",
                "Messages that this node answered for its peers, with its answers, as they were sent.",
            ),
            terms_lost: counter(
                "roost_terms_lost_total",
                "Times this process found itself sealed.",
            ),
            damage: counter("roost_damage_total", "Times a damaged or missing object was met."),
            read_questions: counter(
                "roost_read_questions_total",
                "Times a peer was asked to confirm reads, by knowing of no seal of this node's term.",
            ),
            inheritances: counter(
                "roost_inheritances_total",
                "Databases that were taken over from a dead node with no swap of their records",
            ),
            glances: counter(
                "roost_glances_total",
                "Reads of sleeping databases that were answered with no claim",
            ),
            timers_handed_out: counter(
                "roost_timers_handed_out_total",
                "Timers and lapsed leases that this node's own clients were given.",
            ),
            timer_failures: counter(
                "roost_timer_failures_total",
                "Times that a database whose timer was due could not be asked for it.",
            ),
            timer_lateness: waits(
                "roost_timer_lateness_seconds",
                "From a timer's due_ms until it was first handed out.",
            ),
            unconfirmed_reads: counter(
                "roost_unconfirmed_reads_total",
                "Reads left to the read lease alone, as neither a peer nor the bucket answered in time.",
            ),
            strangers: counter(
                "roost_strangers_total",
                "Times a node was met that has the fleet's secret and another bucket.",
            ),
            unwell: gauge(
                "roost_unwell",
                "1 while this node stays out of the fleet because its peers do better.",
            ),
            strained: gauge(
                "roost_strained",
                "1 if this node's link to the bucket or its request threads have lately been full.",
            ),
            garbage_unlisted: counter(
                "roost_garbage_unlisted_total",
                "Databases whose unused layers were left to a deferred search, because deletes kept failing.",
            ),
            outcomes: OUTCOMES.map(|outcome| outcomes.with_label_values(&[outcome])),
            seals: Reason::ALL.map(|reason| seals.with_label_values(&[reason.label()])),
            bucket_requests: PURPOSES.map(|purpose| {
                VERBS.map(|verb| {
                    ANSWERS
                        .map(|answer| bucket_requests.with_label_values(&[purpose, verb, answer]))
                })
            }),
            bucket_waits: PURPOSES.map(|purpose| bucket_waits.with_label_values(&[purpose])),
            registry,
            by_account: AccountCounts::default(),
        }
    }

    pub fn count_request(&self, failure: Option<&Failure>, took: Duration) {
        let outcome = match failure {
            None => 0,
            Some(held) if held.is_quarantined() => 6,
            Some(Failure::BadRequest { .. }) => 1,
            Some(Failure::Retry(_)) => 2,
            Some(Failure::Overloaded(_)) => 3,
            Some(Failure::OutcomeUnknown(_)) => 4,
            Some(Failure::Damaged(_)) => 5,
        };
        self.outcomes[outcome].inc();
        self.request_waits.observe(took.as_secs_f64());
    }

    pub fn count_seal(&self, reason: Reason) {
        self.seals[reason as usize].inc();
    }

    pub fn count_trip(&self, trip: Trip<'_>, requests: u64, answer: Answer, took: Duration) {
        let (purpose, verb) = match trip {
            Trip::For(purpose, verb) => (label_of(purpose), verb),
            Trip::Peek => (PURPOSES.len() - 2, Verb::Get),
            Trip::Segment => (PURPOSES.len() - 1, Verb::Put),
        };
        self.bucket_requests[purpose][verb as usize][answer as usize].inc_by(requests);
        self.bucket_waits[purpose].observe(took.as_secs_f64());
    }

    /// Requests that ended badly through no fault of their client's.
    pub(crate) fn failures(&self) -> u64 {
        self.outcomes[2..6].iter().map(IntCounter::get).sum()
    }

    pub(crate) fn sent(&self, verb: Verb) -> u64 {
        self.bucket_requests.iter().flat_map(|by| &by[verb as usize]).map(IntCounter::get).sum()
    }

    pub(crate) fn segments(&self) -> u64 {
        self.bucket_requests[PURPOSES.len() - 1].iter().flatten().map(IntCounter::get).sum()
    }

    pub(crate) fn throttled(&self) -> u64 {
        let by_verb = self.bucket_requests.iter().flatten();
        by_verb.map(|by| by[Answer::Throttled as usize].get()).sum()
    }
}

/// Its place in [`PURPOSES`].
fn label_of(purpose: Purpose<'_>) -> usize {
    match purpose {
        Purpose::Lease | Purpose::Ring => 0,
        Purpose::Seal => 1,
        Purpose::Client(_)
        | Purpose::Called(_)
        | Purpose::Hurried(_)
        | Purpose::InTurn
        | Purpose::Sleep => 2,
        Purpose::Recovery(_) => 3,
        Purpose::Upkeep | Purpose::Checkpoint(_) | Purpose::Background(_) => 4,
        Purpose::Cleanup => 5,
    }
}

pub(crate) fn register<C>(registry: &Registry, metric: prometheus::Result<C>) -> C
where
    C: Collector + Clone + 'static,
{
    let metric = metric.expect("our metrics are well formed");
    registry.register(Box::new(metric.clone())).expect("each metric has a name of its own");
    metric
}
