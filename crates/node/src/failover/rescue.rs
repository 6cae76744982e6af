//! Waiting for others' seals to be finished, and finishing those that take too long.
//!
//! Every node follows every seal, so one loop does that for all of them. With a timer and a walk of the ring for
//! each, the CPU that a fleet spends on its own restart would grow with the cube of its size.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use roost_format::{TermId, TermState};
use roost_protocol::suspicion::{Reason, turns_begun};

use super::Failover;
use super::seal::{Leads, seal};
use super::watch::READ_EVERY;
use crate::cluster::probe::{HEAD_START, LIMIT, ping};
use crate::runtime::tasks::unless;
use crate::wal::look;
use crate::world::{CallError, Instant};

/// How long a sealer that says nothing is left alone, before the first in rank does its work again.
pub(super) const SEAL_TIME: Duration = Duration::from_secs(3);
/// On a slow bucket it is left alone for this many of the rescuer's own round trips. That is the rest of a
/// seal, and the read that learns of its end.
const SEAL_ROUND_TRIPS: u32 = 5;
/// A rescuer pings the sealer this long before its turn, and does not leave one alone that is silent.
const PINGED_EARLIER: Duration = Duration::from_secs(2);

struct Followed {
    since: Instant,
    step: TermState,
    last_news: Instant,
    has_pinged: bool,
}

/// Each step of a seal is announced, so its record is read only when there has been no news for a while.
/// The terms in `ours` are left to the watch, which is sealing them itself.
pub(super) async fn see_seals_through(
    failover: &Arc<Failover>,
    us: TermId,
    ours: &Mutex<BTreeSet<TermId>>,
    read_gap: impl Fn() -> Duration,
) {
    let Failover { cluster, tasks, .. } = &**failover;
    let (roster, mut followed) = (&cluster.roster, BTreeMap::new());
    let (mut errands, mut busy) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        let (sealing, now) = (roster.sealing_terms(), tasks.now());
        followed.retain(|term, _| sealing.binary_search(term).is_ok());
        let long_quiet = if sealing.is_empty() { SEAL_TIME } else { SEAL_TIME.max(read_gap()) };
        for term in sealing {
            let is_taken = busy.contains(&term) || ours.lock().contains(&term);
            let Some(step) = roster.seal_step(term).filter(|_| !is_taken) else { continue };
            let new = Followed { since: now, step, last_news: now, has_pinged: false };
            let it = followed.entry(term).or_insert(new);
            if it.step != step {
                (it.step, it.last_news) = (step, now);
            }
            let heard = roster.sealer_last_at_work(term).map_or(it.since, |at| at.max(it.since));
            let quiet = now - it.last_news;
            let is_due =
                |at| at >= heard + SEAL_TIME && is_our_turn(failover, us, term, at - heard);
            let errand = if is_due(now) {
                rescue(failover, term, Leads::default()).boxed()
            } else if !it.has_pinged && is_due(now + PINGED_EARLIER) {
                it.has_pinged = true;
                rescue_from_silence(failover, term).map(drop).boxed()
            } else if quiet >= long_quiet || quiet >= READ_EVERY && roster.is_awaited(term) {
                it.last_news = now;
                cluster.read_term(term).map(drop).boxed()
            } else {
                continue;
            };
            busy.insert(term);
            errands.push(errand.map(move |()| term));
        }
        let finish_errands = async {
            while let Some(term) = errands.next().await {
                busy.remove(&term);
            }
            std::future::pending::<()>().await;
        };
        tasks.within(READ_EVERY / 5, finish_errands).await;
    }
}

async fn rescue(failover: &Arc<Failover>, term: TermId, leads: Leads) {
    seal(failover, term, Reason::Unfinished, leads).await;
    failover.tasks.sleep_about(READ_EVERY).await;
}

/// Finishes the seal unless the node that began it answers. That may be the holder, frozen or killed in its drain.
async fn rescue_from_silence(failover: &Arc<Failover>, term: TermId) -> Option<()> {
    let Failover { cluster, tasks, .. } = &**failover;
    let record = cluster.roster.record(term)?;
    let (by, view) = (&record.seal_note.as_ref()?.by, cluster.roster.view());
    let mut members = view.ring.iter().map(|it| &it.member).chain([&record.member]);
    let sealer = members.find(|it| it.name == *by && it.address != failover.config.address)?;
    let answers = async {
        if matches!(ping(cluster, sealer, None).await, Err(CallError::Refused | CallError::NotSent))
        {
            std::future::pending::<()>().await;
        }
    };
    // The wait for the holder's last read lease runs from this look.
    let look_meanwhile = async {
        tasks.sleep(HEAD_START * cluster.stretch()).await;
        join(look(cluster, &record, None), tasks.sleep(LIMIT * cluster.stretch())).await.0
    };
    let look = unless(answers, look_meanwhile).await?;
    rescue(failover, term, Leads { look: Some(look), ..Leads::default() }).await;
    Some(())
}

/// Those who would finish a seal stand in the ring's order, but the node that began it stands last.
/// That is usually the first of them, and the others would wait for it to rescue itself.
fn is_our_turn(failover: &Failover, us: TermId, subject: TermId, silence: Duration) -> bool {
    let Failover { cluster, store, .. } = failover;
    let (Some(record), view) = (cluster.roster.record(subject), cluster.roster.view()) else {
        return false;
    };
    let slowness =
        (store.link().round_trip * SEAL_ROUND_TRIPS).div_duration_f64(SEAL_TIME).max(1.0);
    let turns = silence.div_f64(slowness).checked_sub(SEAL_TIME).map_or(0, turns_begun);
    let began_it = |name: &str| record.seal_note.as_ref().is_some_and(|note| note.by == name);
    let line = view.following(subject).filter(|it| it.is_reachable() && !began_it(&it.member.name));
    line.take(turns).take_while(|peer| peer.member.term != us).count() < turns
}
