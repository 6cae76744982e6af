//! Who uses a node, and a fleet: the heaviest tenants and databases.
//!
//! A node has tens of thousands of accounts, so it ranks them in the background, and tells only of
//! the heaviest. A fleet's list is merged from those, and may miss a tenant's lighter nodes.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use prometheus::{GaugeVec, Opts, Registry};
use roost_format::{DatabaseName, Tenant};
use roost_protocol::scheduler::Account;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::survey::ANSWER_LIMIT;
use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::cluster::roster::Peer;
use crate::runtime::metrics::register;
use crate::server::{Node, Server};

/// Rates are those of the last whole period.
const PERIOD: Duration = Duration::from_secs(5);
/// Of tenants, and of databases: in a fleet's list, and with series of their own in a node's metrics.
const SHOWN: usize = 10;
/// A node tells of more tenants than are shown, so that the sums of those shown are seldom short.
const TENANTS_REPORTED: usize = 5 * SHOWN;
/// The label of what is not shown. It is no valid name.
const OTHERS: &str = "(others)";

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Used {
    /// Those that answered a request.
    pub active_databases: u64,
    pub requests_per_s: f64,
    pub refusals_per_s: f64,
    pub cpu_cores: f64,
    pub memory_bytes: f64,
    pub written_bytes_per_s: f64,
    pub bucket_requests_per_s: f64,
}

/// The end of a metric's name and its help, in the order of [`Used::figures`].
const FIGURES: [(&str, &str); 6] = [
    ("requests_per_second", "SQL requests answered as the owner."),
    ("refusals_per_second", "Requests of this node's clients refused for load or a quota."),
    ("cpu_cores", "Time that requests had a thread."),
    ("memory_bytes", "Memory charged."),
    ("written_bytes_per_second", "Bytes committed, before compression."),
    ("bucket_requests_per_second", "Requests to the bucket charged, as for wakes."),
];

impl Used {
    fn figures(&self) -> [f64; 6] {
        [
            self.requests_per_s,
            self.refusals_per_s,
            self.cpu_cores,
            self.memory_bytes,
            self.written_bytes_per_s,
            self.bucket_requests_per_s,
        ]
    }

    /// The sum of its shares of each figure, so that whoever has much of any one is heavy.
    fn weight(&self, total: &Self) -> f64 {
        let pairs = self.figures().into_iter().zip(total.figures());
        pairs.filter(|&(_, all)| all > 0.0).map(|(own, all)| own / all).sum()
    }
}

impl AddAssign for Used {
    fn add_assign(&mut self, other: Self) {
        self.active_databases = self.active_databases.saturating_add(other.active_databases);
        self.requests_per_s += other.requests_per_s;
        self.refusals_per_s += other.refusals_per_s;
        self.cpu_cores += other.cpu_cores;
        self.memory_bytes += other.memory_bytes;
        self.written_bytes_per_s += other.written_bytes_per_s;
        self.bucket_requests_per_s += other.bucket_requests_per_s;
    }
}

/// One node's last period, heaviest first.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ranking {
    total: Used,
    tenants: Vec<(Tenant, Used)>,
    databases: Vec<((DatabaseName, Tenant), Used)>,
}

#[derive(Default)]
pub(crate) struct LatestRanking(Mutex<Arc<Ranking>>);

/// Heaviest first.
#[derive(Clone, Debug, Serialize)]
pub struct Heaviest {
    pub tenants: Vec<TenantUsage>,
    pub databases: Vec<DatabaseUsage>,
}

#[derive(Clone, Debug, Serialize)]
pub struct TenantUsage {
    pub name: Tenant,
    #[serde(flatten)]
    pub used: Used,
}

#[derive(Clone, Debug, Serialize)]
pub struct DatabaseUsage {
    pub name: DatabaseName,
    pub tenant: Tenant,
    #[serde(flatten)]
    pub used: Used,
}

impl Ranking {
    fn of(accounts: FxHashMap<Account, Used>) -> Self {
        let (mut total, mut tenants) = (Used::default(), FxHashMap::<Tenant, Used>::default());
        for (account, &used) in &accounts {
            total += used;
            *tenants.entry(account.tenant.clone()).or_default() += used;
        }
        let databases = accounts.into_iter().map(|(it, used)| ((it.database, it.tenant), used));
        Self { tenants: ranked(tenants, &total), databases: ranked(databases, &total), total }
    }

    /// What a peer is told: the heaviest of all, or of one tenant.
    fn head(&self, only: Option<&Tenant>) -> Self {
        let is_wanted = |tenant: &Tenant| only.is_none_or(|only| only == tenant);
        let tenants = self.tenants.iter().filter(|(tenant, _)| is_wanted(tenant));
        let databases = self.databases.iter().filter(|((_, tenant), _)| is_wanted(tenant));
        Self {
            total: self.total,
            tenants: tenants.take(TENANTS_REPORTED).cloned().collect(),
            databases: databases.take(SHOWN).cloned().collect(),
        }
    }
}

fn ranked<K>(rows: impl IntoIterator<Item = (K, Used)>, total: &Used) -> Vec<(K, Used)> {
    let mut rows: Vec<_> = rows.into_iter().collect();
    // Weights are not negative, so their bits are in the same order.
    rows.sort_by_cached_key(|(_, used)| std::cmp::Reverse(used.weight(total).to_bits()));
    rows
}

fn merged<K: Ord>(
    rows: impl Iterator<Item = (K, Used)>,
    total: &Used,
) -> impl Iterator<Item = (K, Used)> {
    let mut sums = BTreeMap::<K, Used>::new();
    rows.for_each(|(key, used)| *sums.entry(key).or_default() += used);
    ranked(sums, total).into_iter().take(SHOWN)
}

pub(in crate::server) async fn keep_ranking(server: Arc<Server>) {
    let mut began = server.tasks.now();
    loop {
        server.tasks.sleep(PERIOD).await;
        let now = server.tasks.now();
        let seconds = (now - std::mem::replace(&mut began, now)).as_secs_f64();
        let mut accounts = FxHashMap::<Account, Used>::default();
        for (account, counts) in server.metrics.by_account.take() {
            let used = accounts.entry(account).or_default();
            used.active_databases = u64::from(counts.requests > 0);
            used.requests_per_s = counts.requests as f64 / seconds;
            used.refusals_per_s = counts.refusals as f64 / seconds;
            used.written_bytes_per_s = counts.written_bytes as f64 / seconds;
            used.bucket_requests_per_s = counts.bucket_requests as f64 / seconds;
        }
        for (account, cpu) in server.service.cpu_meter.usage() {
            accounts.entry(account).or_default().cpu_cores = cpu.cores;
        }
        for (account, bytes) in server.service.memory.holdings() {
            accounts.entry(account).or_default().memory_bytes = bytes as f64;
        }
        let ranking = Arc::new(Ranking::of(accounts));
        // The old one is freed after the lock is.
        let _old = std::mem::replace(&mut *server.ranking.0.lock(), ranking);
    }
}

pub(in crate::server) fn report_usage(server: &Server, only: Option<&Tenant>) -> Ranking {
    let latest = server.ranking.0.lock().clone();
    latest.head(only)
}

impl Node {
    /// Asks every node, and takes a second at most. The sums of one tenant that is named miss no node that answers.
    pub async fn heaviest(&self, only: Option<&Tenant>) -> Heaviest {
        let (server, question) = (&self.0, &Message::Usage(only.cloned()));
        let ask_one = async |peer: &Arc<Peer>| {
            if peer.member.address == server.config.address {
                return Some(report_usage(server, only));
            }
            let asked = ask(&server.cluster, &peer.member, peer.route().relay.as_deref(), question);
            server.tasks.within(ANSWER_LIMIT, asked).await?.ok()
        };
        let view = server.cluster.roster.view();
        let mut all = Ranking::default();
        for report in join_all(view.peers.iter().map(ask_one)).await.into_iter().flatten() {
            all.total += report.total;
            all.tenants.extend(report.tenants);
            all.databases.extend(report.databases);
        }
        let tenants = merged(all.tenants.into_iter(), &all.total);
        let databases = merged(all.databases.into_iter(), &all.total);
        Heaviest {
            tenants: tenants.map(|(name, used)| TenantUsage { name, used }).collect(),
            databases: databases
                .map(|((name, tenant), used)| DatabaseUsage { name, tenant, used })
                .collect(),
        }
    }
}

/// A fixed number of series, however many tenants and databases there are.
pub(super) fn register_gauges(server: &Server, registry: &Registry) {
    let Ranking { total, tenants, databases } = report_usage(server, None);
    let tenants = tenants.iter().map(|(tenant, used)| (tenant.as_str(), used));
    let databases = databases.iter().map(|((name, _), used)| (name.as_str(), used));
    let lists: [(_, Vec<_>); 2] =
        [("tenant", tenants.take(SHOWN).collect()), ("database", databases.collect())];
    for (label, rows) in lists {
        for (index, (figure, help)) in FIGURES.into_iter().enumerate() {
            let options = Opts::new(format!("roost_{label}_{figure}"), help);
            let family = register(registry, GaugeVec::new(options, &[label]));
            let mut rest = total.figures()[index];
            for (name, used) in &rows {
                family.with_label_values(&[name]).add(used.figures()[index]);
                rest -= used.figures()[index];
            }
            family.with_label_values(&[OTHERS]).set(rest.max(0.0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_has_most_of_any_one_resource_is_among_the_heaviest() {
        let account = |tenant: &str, database: &str| Account {
            tenant: tenant.parse().unwrap(),
            database: database.parse().unwrap(),
        };
        let usual =
            Used { requests_per_s: 10.0, cpu_cores: 0.001, memory_bytes: 1e5, ..Used::default() };
        let mut accounts: FxHashMap<_, _> =
            (0..1000).map(|n| (account("many", &format!("d{n}")), usual)).collect();
        accounts.insert(account("a", "spins"), Used { cpu_cores: 1.0, ..Used::default() });
        accounts.insert(account("b", "hoards"), Used { memory_bytes: 9e8, ..Used::default() });
        let ranking = Ranking::of(accounts);

        let Ranking { tenants, databases, .. } = ranking.head(None);
        assert!(tenants.iter().map(|(name, _)| name.as_str()).eq(["many", "b", "a"]));
        assert!(
            databases.iter().map(|((name, _), _)| name.as_str()).take(2).eq(["hoards", "spins"])
        );
        assert_eq!((databases.len(), tenants[0].1.requests_per_s), (SHOWN, 10_000.0));
        assert_eq!(ranking.head(Some(&"a".parse().unwrap())).databases.len(), 1);
    }
}
