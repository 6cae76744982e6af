//! Sealing the peers of a node that has just started, or gave up as unwell, if all of them have fallen silent.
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
use crate::cluster::probe::ping;
use crate::cluster::roster::{NEIGHBOURS, Peer};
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
/// With more peers than this it looks less often.
const LOOKED_AT_EACH_TIME: usize = 6;
/// It judges no more peers than this. Any others are left to its watch, or to other newcomers.
const MOST_JUDGED: usize = NEIGHBOURS;
/// While one of so many peers answers, the others are not pinged.
const PINGED_FIRST: usize = 3;

/// Returns once the peers have been found dead, and their seals have begun. `own` is this node's last term.
pub(crate) async fn until_last_alive(failover: &Arc<Failover>, own: TermId) {
    let Failover { cluster, tasks, .. } = &**failover;
    loop {
        let mut peers = cluster.others_after(own);
        peers.truncate(MOST_JUDGED);
        if peers.is_empty()
            || does_any_answer(failover, &peers[..PINGED_FIRST.min(peers.len())]).await
            || does_any_answer(failover, &peers).await
        {
            tasks.sleep(PING_EVERY).await;
        } else if seal_if_silent(failover, &peers, own).await {
            return;
        } else {
            tasks.sleep(LOOK_AGAIN * peers.len().div_ceil(LOOKED_AT_EACH_TIME) as u32).await;
        }
    }
}

/// For a process that has just started, and has failed to join. If no peer has said anything at all, it looks at
/// their logs while it waits for its jury.
pub(super) fn sound_out_a_silent_fleet(failover: &Arc<Failover>, own: TermId) {
    let (peers, sealer) = (failover.cluster.others_after(own), failover.clone());
    // Hundreds of newcomers would do little but look at logs.
    if (1..=MOST_JUDGED).contains(&peers.len())
        && peers.iter().all(|peer| peer.heard_at.lock().is_none())
    {
        failover.tasks.spawn(Runtime::Log, async move {
            seal_if_silent(&sealer, &peers, own).await;
        });
    }
}

/// Begins the seals of all these `peers`, unless one answers or its log moves.
pub(super) async fn seal_if_silent(
    failover: &Arc<Failover>,
    peers: &[Arc<Peer>],
    own: TermId,
) -> bool {
    let Some(dead) = leads_if_all_are_silent(failover, peers, own).await else { return false };
    for (term, leads) in dead {
        let sealer = failover.clone();
        failover
            .tasks
            .spawn(Runtime::Log, async move { seal(&sealer, term, Reason::Silent, leads).await });
    }
    true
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
