//! Whether the fleet could lose a zone, or restart, in time. [`roost_protocol::headroom`] has the model.

use std::collections::BTreeSet;

use roost_memory::Use;
use roost_protocol::headroom::{Budget, Estimate, Holdings, after_loss, after_restart};
use serde::Serialize;

use super::history::Rates;
use crate::server::Server;

#[derive(Clone, Debug, Serialize)]
pub struct Headroom {
    /// The worst of the zones. `None` if no node would be left.
    pub zone_loss: Option<ZoneLoss>,
    pub restart: Estimate,
}

#[derive(Clone, Debug, Serialize)]
pub struct ZoneLoss {
    /// `None` stands for the busiest third of the nodes, in a fleet where some name no zone.
    pub zone: Option<String>,
    pub nodes: usize,
    #[serde(flatten)]
    pub estimate: Estimate,
}

pub(super) fn holdings(server: &Server, recent: &Rates) -> Holdings {
    let (term, threads) = (server.service.term(), f64::from(server.tasks.usage().request_threads));
    let (open, free_bytes) = server.service.memory.holdings_for(Use::Databases);
    Holdings {
        databases: server.metrics.databases.get() as f64,
        layers: term.as_ref().map_or(0, |term| term.open_layers()) as f64,
        uncheckpointed_bytes: server.metrics.uncheckpointed_bytes.get() as f64,
        requests_per_s: recent.commits_per_s + recent.reads_per_s,
        busy_threads: threads * term.and_then(|term| term.utilization()).unwrap_or(0.0),
        threads,
        database_bytes: open.iter().map(|&(_, bytes)| bytes as f64).sum(),
        free_bytes: free_bytes as f64,
        round_trip_s: server.store.link().round_trip.as_secs_f64(),
    }
}

impl Headroom {
    /// Each node comes with its zone.
    pub(super) fn of(mut nodes: Vec<(Option<&str>, Holdings)>, budget: Budget) -> Self {
        nodes.sort_by(|a, b| b.1.requests_per_s.total_cmp(&a.1.requests_per_s));
        let all = Vec::from_iter(nodes.iter().map(|&(_, holdings)| holdings));
        let loss = |zone: Option<&str>, lost: &[Holdings], left: &[Holdings]| {
            (!left.is_empty()).then(|| ZoneLoss {
                zone: zone.map(str::to_owned),
                nodes: lost.len(),
                estimate: after_loss(lost, left, budget),
            })
        };
        let loss_of_zone = |zone: &str| {
            let side = |is_lost| {
                let nodes = nodes.iter().filter(|(its, _)| (*its == Some(zone)) == is_lost);
                Vec::from_iter(nodes.map(|&(_, holdings)| holdings))
            };
            loss(Some(zone), &side(true), &side(false))
        };
        let seconds = |loss: &ZoneLoss| loss.estimate.seconds.unwrap_or(f64::INFINITY);
        let zone_loss = match nodes.iter().map(|&(zone, _)| zone).collect::<Option<BTreeSet<_>>>() {
            Some(zones) => (zones.into_iter().filter_map(loss_of_zone))
                .max_by(|a, b| seconds(a).total_cmp(&seconds(b)).then(a.nodes.cmp(&b.nodes))),
            None => {
                let (lost, left) = all.split_at(all.len().div_ceil(3));
                loss(None, lost, left)
            }
        };
        Self { zone_loss, restart: after_restart(&all, budget) }
    }
}
