//! Publishing what part of its databases this node would rather not be home to. They then move as
//! any others do.

use std::sync::atomic::Ordering;
use std::time::Duration;

use roost_protocol::shedding::{Outlook, Shedding};

use super::Term;
use crate::cluster::membership::announce;

const TICK: Duration = Duration::from_millis(500);

pub(super) async fn shed_when_overloaded(term: &Term) {
    if !term.service.config.rebalance {
        return;
    }
    let mut shedding = Shedding::default();
    loop {
        term.tasks.sleep(TICK).await;
        let is_overloaded = term.service.scheduler.is_overloaded();
        if let Some(shed) = shedding.handle_tick(term.tasks.now(), is_overloaded, || outlook(term))
        {
            tracing::warn!(shed, "changing how many 256ths of its databases this node passes on");
            term.wal.lease.publish(|record| record.shed = shed).await;
            announce(&term.service.cluster, term.id);
        }
    }
}

fn outlook(term: &Term) -> Outlook {
    let (view, open_databases) =
        (term.service.cluster.roster.view(), term.databases.open_databases());
    let homes = open_databases.iter().filter_map(|database| view.home(&database.name));
    let peers = || view.peers.iter().filter(|peer| peer.member.term != term.id);
    Outlook {
        databases: open_databases.len(),
        leaving: homes.filter(|home| home.member.term != term.id && home.is_reachable()).count(),
        peers: peers().count(),
        peers_overloaded: peers().filter(|peer| peer.overloaded.load(Ordering::Relaxed)).count(),
    }
}
