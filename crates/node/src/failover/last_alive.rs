//! Sealing the peers of a node that has no term, if most of them have fallen silent.
//!
//! Such a node has no [watch](super::watch), and its jury would keep it out for ever. So it asks for the same
//! evidence as a watcher does: those peers do not answer, and their logs do not move while this node's own
//! writes get through. A stall of the bucket thus lets in no node that is cut off.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::{Reason, TermId};
use roost_protocol::health::Rules;

use super::Failover;
use super::seal::{Leads, seal};
use crate::cluster::joining::{ANSWER_LIMIT, Joiner};
use crate::cluster::probe::ping;
use crate::cluster::roster::{NEIGHBOURS, Peer};
use crate::runtime::tasks::unless;
use crate::storage::store::{Sprint, Sprinter};
use crate::wal::{Look, look};
use crate::world::Runtime;

const PING_EVERY: Duration = Duration::from_millis(500);
/// As long as a watcher allows a peer that is known to pause.
const SILENCE: Duration = Duration::from_millis(2800);
/// A write counts for no more of that, since it may have waited out a stall, and landed just before the peers' did.
const LONGEST_WRITE: Duration = Duration::from_millis(1400);
/// A living node renews its record more often than this.
const RENEWED_WITHIN: Duration = Duration::from_millis(3500);
/// While most of so many peers answer, the others are not pinged. In a large fleet only so many are
/// judged, or hundreds of newcomers would do little but look at logs. The rest are left to the watch.
const FEW: usize = 3;

/// Returns once the peers have been found dead, and their seals have begun. `own` is a term of this node's.
pub(crate) async fn until_last_alive(failover: &Arc<Failover>, own: TermId, joiner: Joiner) {
    let Failover { cluster, tasks, .. } = &**failover;
    // Nearly all newcomers have joined by then.
    if joiner == Joiner::JustStarted {
        tasks.sleep(ANSWER_LIMIT).await;
    }
    let mut were_alive = joiner == Joiner::WasCutOff;
    loop {
        let Some(silent) = if_most_are_silent(failover, own).await else {
            tasks.sleep(PING_EVERY).await;
            continue;
        };
        // A look costs dozens of reads, and peers that are alive behind a partition may stay so for hours.
        if std::mem::replace(&mut were_alive, true)
            && unless(silent[0].over.cancelled(), until_unrenewed(failover, &silent[0]))
                .await
                .is_none()
        {
            continue;
        }
        let judged = if cluster.roster.is_large() { FEW.min(silent.len()) } else { silent.len() };
        let Some(dead) = leads_if_all_are_silent(failover, &silent[..judged], own).await else {
            continue;
        };
        for (term, leads) in dead {
            let sealer = failover.clone();
            let seal = async move { seal(&sealer, term, Reason::Silent, leads).await };
            tasks.spawn(Runtime::Log, seal);
        }
        cluster.forget_who_was_unreachable();
        // Nothing that follows should wait for an answer from the dead.
        for peer in &silent {
            peer.unreachable.store(true, Ordering::Relaxed);
            cluster.roster.suspect(peer);
        }
        return;
    }
}

/// The nearest peers that do not answer, if those are most of them.
async fn if_most_are_silent(failover: &Failover, own: TermId) -> Option<Vec<Arc<Peer>>> {
    let (peers, mut silent) = (failover.cluster.others_after(own), Vec::new());
    let mut asked = 0;
    for wanted in [FEW, NEIGHBOURS].map(|it| it.min(peers.len())) {
        silent.extend(silent_among(failover, &peers[asked..wanted]).await);
        asked = wanted;
        (2 * silent.len() > asked).then_some(())?;
    }
    Some(silent)
}

async fn silent_among(
    Failover { cluster, tasks, .. }: &Failover,
    peers: &[Arc<Peer>],
) -> Vec<Arc<Peer>> {
    let if_silent = async |peer: &Arc<Peer>| {
        let pong = tasks.within(PING_EVERY, ping(cluster, &peer.member, None)).await;
        (!matches!(pong, Some(Ok(_)))).then(|| peer.clone())
    };
    join_all(peers.iter().map(&if_silent)).await.into_iter().flatten().collect()
}

async fn until_unrenewed(Failover { cluster, tasks, .. }: &Failover, peer: &Peer) {
    let mut seen = (None, tasks.now());
    loop {
        let (asked, read) = (tasks.now(), cluster.read_term(peer.member.term));
        let revision = read.await.map(|(record, _)| record.revision);
        if revision != seen.0 {
            seen = (revision, asked);
        } else if asked - seen.1 >= RENEWED_WITHIN {
            return;
        }
        tasks.sleep(asked + RENEWED_WITHIN / 4 - tasks.now()).await;
    }
}

async fn leads_if_all_are_silent(
    failover: &Failover,
    peers: &[Arc<Peer>],
    own: TermId,
) -> Option<Vec<(TermId, Leads)>> {
    let (Failover { cluster, tasks, .. }, began) = (failover, failover.tasks.now());
    let records = peers.iter().map(|peer| cluster.roster.record(peer.member.term));
    let records = records.collect::<Option<Vec<_>>>()?;
    let firsts = join_all(records.iter().map(|record| look(cluster, record, None))).await;
    keep_writing(failover, own).await;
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
    let (leads, silent) = join(looks, silent_among(failover, peers)).await;
    // A node that is cut off hears of no seals, and a log that others have sealed is silent too.
    let is_any_open = peers.iter().any(|peer| !peer.over.is_cancelled());
    leads.into_iter().collect::<Option<_>>().filter(|_| is_any_open && silent.len() == peers.len())
}

/// Returns once harmless requests like those of a commit have got through, one after another, for [`SILENCE`].
async fn keep_writing(Failover { store, tasks, .. }: &Failover, term: TermId) {
    let (rules, mut progress) = (Rules::TO_STAY, Duration::ZERO);
    let run = async |sprint: Sprint| {
        let limit = store.time_limit(&sprint, rules.head_start);
        store.run_sprint(&sprint, &Sprinter::new(limit, (u32::MAX, rules.retry_gap()))).await;
    };
    while progress < SILENCE {
        // A further write would add seconds on a slow bucket, for the sake of a moment.
        if SILENCE - progress < PING_EVERY {
            return tasks.sleep(SILENCE - progress).await;
        }
        let began = tasks.now();
        join(
            join_all(Sprint::of_every_commit(term).into_iter().map(&run)),
            tasks.sleep(PING_EVERY),
        )
        .await;
        progress += LONGEST_WRITE.min(tasks.now() - began);
    }
}
