//! How a node is at this moment. These are read when somebody asks, and cost nothing otherwise.

use std::time::Duration;

use prometheus::{Counter, Gauge, GaugeVec, Opts, Registry, TextEncoder};
use roost_format::{Rules, Unit};
use roost_memory::Use;
use roost_protocol::quarantine::Scope;
use serde::{Deserialize, Serialize};

use super::usage;
use crate::runtime::metrics::register;
use crate::server::{Node, Server};

pub(super) const VERSION: &str = env!("CARGO_PKG_VERSION");

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Serving,
    /// It refuses some requests.
    Overloaded,
    /// Its log's writes are not landing, so it answers for none of its databases.
    NoReadLease,
    /// Its peers reach it and its databases, but it cannot forward its clients' requests.
    CannotDial,
    Draining,
    /// It has no term, and only forwards.
    Joining,
    /// It did not answer the node that asked.
    Silent,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Levels {
    pub databases: u64,
    pub uncheckpointed_bytes: u64,
    pub memory_bytes: u64,
    pub cache_bytes: u64,
    pub read_lease_age_ms: Option<u64>,
    /// Slots that the log may still use before its watermark has to move.
    pub ring_room: u64,
    /// How busy its request threads have been for the last few seconds, from 0 to 1.
    pub utilization: Option<f64>,
    pub terms_lost: u64,
}

impl State {
    pub(super) fn of(server: &Server) -> Self {
        match server.service.term() {
            _ if server.is_draining() => Self::Draining,
            None => Self::Joining,
            Some(term) if !term.wal.log.has_read_lease() => Self::NoReadLease,
            Some(_) if server.cluster.outbound.is_blocked() => Self::CannotDial,
            Some(_) if server.service.memory.is_crowded() => Self::Overloaded,
            Some(_) if server.service.scheduler.is_overloaded() => Self::Overloaded,
            Some(_) => Self::Serving,
        }
    }
}

impl Levels {
    pub(super) fn of(server: &Server) -> Self {
        let (term, metrics, caches) =
            (server.service.term(), &server.metrics, server.service.storage.caches.usage());
        Self {
            databases: metrics.databases.get() as u64,
            uncheckpointed_bytes: metrics.uncheckpointed_bytes.get() as u64,
            memory_bytes: server.tasks.usage().resident_bytes,
            cache_bytes: caches.pages.bytes + caches.blocks.bytes,
            read_lease_age_ms: (term.as_ref().and_then(|term| term.wal.log.read_lease_age()))
                .map(|age| age.as_millis() as u64),
            utilization: term.as_ref().and_then(|term| term.utilization()),
            ring_room: term.map_or(server.config.ring.cells(), |term| term.wal.log.room()),
            terms_lost: metrics.terms_lost.get(),
        }
    }
}

impl Node {
    /// In Prometheus's text format.
    pub fn metrics(&self) -> String {
        let mut families = self.0.metrics.registry.gather();
        families.extend(gauges(&self.0).gather());
        TextEncoder::new().encode_to_string(&families).expect("no family is empty")
    }
}

fn gauges(server: &Server) -> Registry {
    let registry = Registry::new();
    let gauge =
        |name: &str, help: &str, value| register(&registry, Gauge::new(name, help)).set(value);
    let gauges = |name: &str, help: &str, label, values: &[(&str, f64)]| {
        let family = register(&registry, GaugeVec::new(Opts::new(name, help), &[label]));
        values.iter().for_each(|(key, value)| family.with_label_values(&[key]).set(*value));
    };
    let (state, levels, store) = (State::of(server), Levels::of(server), &server.store);
    let flag = |is_so| f64::from(u8::from(is_so));

    gauges("roost_build_info", "Always 1.", "version", &[(VERSION, 1.0)]);
    let is_ready = matches!(state, State::Serving | State::Overloaded);
    gauge(
        "roost_ready",
        "1 if the node holds a term, has a read lease, can dial its peers and is not draining.",
        flag(is_ready),
    );
    gauge("roost_overloaded", "1 while the node refuses work.", flag(state == State::Overloaded));
    gauge(
        "roost_utilization",
        "How busy the request threads are, from 0 to 1. Databases are placed by it.",
        levels.utilization.unwrap_or(0.0),
    );
    let placement = server.cluster.roster.placement();
    let units = placement.assignments.iter().map(|assignment| &assignment.unit);
    let databases = units.filter(|unit| matches!(unit, Unit::Database(_))).count();
    gauges(
        "roost_assignments",
        "What has been given a home by load, in the whole fleet.",
        "unit",
        &[
            ("database", databases as f64),
            ("shard", (placement.assignments.len() - databases) as f64),
        ],
    );
    gauge(
        "roost_placement_revision",
        "Rises with each change to those.",
        placement.revision as f64,
    );
    let nodes = server.cluster.roster.view().peers.len();
    gauge("roost_fleet_nodes", "Nodes with an open term, as this node sees it.", nodes as f64);
    let sealing = server.cluster.roster.sealing_terms().len();
    gauge("roost_terms_being_sealed", "Seals that are begun and not finished.", sealing as f64);

    let (crashes, holds) = (server.policy.crash_count(), server.policy.holds());
    gauge(
        "roost_quarantine_crashes",
        "Crashes that SQL caused, until they are lifted.",
        crashes as f64,
    );
    let holds = Scope::ALL.map(|scope| (scope.label(), holds.count(scope) as f64));
    gauges("roost_quarantine_holds", "What is refused because of those.", "scope", &holds);

    let Rules { revoked, suspended, quotas, .. } = &server.policy.in_force().rules;
    let rules =
        [("revocation", revoked.len()), ("suspension", suspended.len()), ("quota", quotas.len())];
    gauges(
        "roost_rules",
        "What operators have ordered.",
        "kind",
        &rules.map(|(kind, count)| (kind, count as f64)),
    );
    usage::register_gauges(server, &registry);
    let (now_ms, timers) =
        (server.tasks.wall_clock().as_millis(), &server.service.backend.failing_timers);
    gauge(
        "roost_timers_failing",
        "Timers that this node has handed out three times or more, and that are still set.",
        timers.summary(now_ms as u64, 0).0 as f64,
    );

    let read_lease_age = levels.read_lease_age_ms.map_or(f64::NAN, |ms| ms as f64 / 1e3);
    gauge(
        "roost_read_lease_age_seconds",
        "Since the newest landed segment was sent.",
        read_lease_age,
    );
    let term = server.service.term();
    let log = term.as_ref().map(|term| &term.wal.log);
    let gap = log.map_or(Duration::ZERO, |log| log.gap()).max(store.segment_gap());
    gauge("roost_log_pace_per_second", "The segments of a busy log.", 1.0 / gap.as_secs_f64());
    gauge(
        "roost_commit_target_missed",
        "1 while the log cannot meet --commit-target.",
        flag(log.is_some_and(|log| log.misses_target())),
    );
    gauge(
        "roost_ring_free_slots",
        "Slots left until the watermark moves.",
        levels.ring_room as f64,
    );
    gauge("roost_ring_slots", "The size of the log's ring.", server.config.ring.cells() as f64);
    let term = server.service.term();
    let (tail, limit) = term.as_ref().map_or((0, 0), |term| term.wal.log.tail());
    gauge("roost_log_tail_bytes", "Commits that no published pack has yet.", tail as f64);
    gauge("roost_log_tail_limit_bytes", "With so many, commits wait for a pack.", limit as f64);
    let packs = term.map_or(0, |term| term.wal.lease.published().0.packs.len());
    gauge("roost_packs", "The packs that a successor would read.", packs as f64);

    let memory = &server.service.memory;
    let held = Use::ALL.map(|purpose| (purpose.label(), memory.held_bytes(purpose) as f64));
    gauges("roost_memory_bytes", "What tenants are charged for.", "use", &held);
    let capacity = memory.capacity_bytes() as f64;
    gauge("roost_memory_capacity_bytes", "What they may be charged in all.", capacity);

    gauges(
        "roost_budget_share_per_second",
        "This node's share of the bucket's limits, which shrinks while the bucket answers 503.",
        "budget",
        &[("writes", store.writes.share()), ("reads", store.reads.share())],
    );
    let waiting = store.writes.clients_waiting() + store.reads.clients_waiting();
    gauge("roost_claims_waiting", "Requests in line for the budget.", waiting as f64);

    let usage = server.service.storage.caches.usage();
    let caches = [("pages", usage.pages), ("blocks", usage.blocks), ("disk", usage.disk)];
    let used = caches.map(|(cache, fill)| (cache, fill.bytes as f64));
    gauges("roost_cache_bytes", "What each cache holds.", "cache", &used);
    let capacity = caches.map(|(cache, fill)| (cache, fill.capacity_bytes as f64));
    gauges("roost_cache_capacity_bytes", "What each cache may hold.", "cache", &capacity);
    let [reads, writes] = server.service.storage.caches.disk.bypassed().map(flag);
    gauges(
        "roost_disk_bypassed",
        "1 while the cache goes without its disk, which hung, failed or was slow.",
        "operations",
        &[("reads", reads), ("writes", writes)],
    );

    gauge("process_resident_memory_bytes", "Resident memory.", levels.memory_bytes as f64);
    register(&registry, Counter::new("process_cpu_seconds_total", "User and system time."))
        .inc_by(server.tasks.usage().cpu.as_secs_f64());
    registry
}
