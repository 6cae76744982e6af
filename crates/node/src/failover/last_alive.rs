//! Sealing the peers of a node that gave up as unwell, if all of them have died since.
//!
//! Such a node has no term, and so no [watch](super::watch). It would first have to outwait its silent peers in
//! every race and in its jury, then join, and only then begin to look at their logs. So it looks at once, and asks
//! for the same evidence as a watcher does: no peer answers, and no log moves while this node's own writes get through.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::{Reason, TermId};
use roost_protocol::health::Rules;

use super::Failover;
use super::seal::{Leads, seal};
use super::watch::MOST_FOR_A_MINORITY;
use crate::cluster::probe::ping;
use crate::cluster::roster::Peer;
use crate::storage::store::{Sprint, Sprinter};
use crate::wal::{Look, look};
use crate::world::Runtime;

const PING_EVERY: Duration = Duration::from_millis(500);
/// As long as a watcher allows a peer that is known to pause.
const SILENCE: Duration = Duration::from_millis(2800);
/// A write counts for no more of that, since it may have waited out a stall, and landed just before the peers' did.
const LONGEST_WRITE: Duration = Duration::from_millis(1400);
/// A look costs dozens of reads, and peers that are alive behind a partition may stay so for hours.
const LOOK_AGAIN: Duration = Duration::from_secs(10);

/// Returns once all peers have been found dead, and their seals have begun. `given_up` is this node's last term.
pub(crate) async fn until_last_alive(failover: &Arc<Failover>, given_up: TermId) {
    let Failover { cluster, config, tasks, .. } = &**failover;
    let dead = loop {
        let mut peers = cluster.roster.open_terms();
        peers.retain(|peer| peer.member.address != config.address);
        if !(1..MOST_FOR_A_MINORITY).contains(&peers.len())
            || does_any_answer(failover, &peers).await
        {
            tasks.sleep(PING_EVERY).await;
        } else if let Some(dead) = leads_if_all_are_silent(failover, &peers, given_up).await {
            break dead;
        } else {
            tasks.sleep(LOOK_AGAIN).await;
        }
    };
    for (term, leads) in dead {
        let sealer = failover.clone();
        tasks.spawn(Runtime::Log, async move { seal(&sealer, term, Reason::Silent, leads).await });
    }
}

async fn does_any_answer(Failover { cluster, tasks, .. }: &Failover, peers: &[Arc<Peer>]) -> bool {
    let answers = async |peer: &Arc<Peer>| {
        matches!(tasks.within(PING_EVERY, ping(cluster, &peer.member, None)).await, Some(Ok(_)))
    };
    join_all(peers.iter().map(&answers)).await.contains(&true)
}

async fn leads_if_all_are_silent(
    failover: &Failover,
    peers: &[Arc<Peer>],
    given_up: TermId,
) -> Option<Vec<(TermId, Leads)>> {
    let (Failover { cluster, tasks, .. }, began) = (failover, failover.tasks.now());
    let records = peers.iter().map(|peer| cluster.roster.record(peer.member.term));
    let records = records.collect::<Option<Vec<_>>>()?;
    let firsts = join_all(records.iter().map(|record| look(cluster, record, None))).await;
    keep_writing(failover, given_up).await;
    let look_again = async |rank: usize| {
        let (term, first) = (records[rank].member.term, firsts[rank].sighting);
        let (second, record) =
            join(look(cluster, &records[rank], first.newest), cluster.read_term(term)).await;
        let silence = cluster.roster.silence_of(term, tasks.now());
        let is_silent = second.sighting.newest <= first.newest
            && silence.is_none_or(|it| it >= tasks.now() - began);
        let look = Some(Look { sighting: first, ..second });
        is_silent.then(|| (term, Leads { record, look, ..Leads::default() }))
    };
    let looks = join_all((0..peers.len()).map(&look_again));
    let (leads, has_answer) = join(looks, does_any_answer(failover, peers)).await;
    leads.into_iter().collect::<Option<_>>().filter(|_| !has_answer)
}

/// Returns once harmless requests like those of a commit have got through, one after another, for [`SILENCE`].
async fn keep_writing(Failover { store, tasks, .. }: &Failover, term: TermId) {
    let (rules, mut progress) = (Rules::TO_STAY, Duration::ZERO);
    let run = async |sprint: Sprint| {
        let limit = store.time_limit(&sprint, rules.head_start);
        store.run_sprint(&sprint, &Sprinter::new(limit, (u32::MAX, rules.retry_gap()))).await;
    };
    while progress < SILENCE {
        let began = tasks.now();
        join(
            join_all(Sprint::of_every_commit(term).into_iter().map(&run)),
            tasks.sleep(PING_EVERY),
        )
        .await;
        progress += LONGEST_WRITE.min(tasks.now() - began);
    }
}
