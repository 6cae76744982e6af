//! Holding a record against the logs of its database's [earlier homes](roost_protocol::lineage).
//!
//! The catalogue hears of a wake some seconds late, or after a death only from the sweep. Until then only the log of
//! the term that woke the database shows that a record which has been put back, or removed, is not the latest.
//! So before a node begins an epoch or answers from a record, it asks each living term that may have been the
//! database's home in that time, and looks in the indexes of each dead one. In a settled fleet there is none.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::future::{join_all, select};
use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use roost_breaks::broken;
use roost_format::catalogue::{Batch, Entry};
use roost_format::{Damage, DatabaseName, DatabaseRecord, Epoch, TermId, keys};
use roost_protocol::lineage::Asker;
use serde::{Deserialize, Serialize};

use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::cluster::vouching::{self, vouch};
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::{unless, until};
use crate::storage::cache;
use crate::storage::catalogue::stand_in::least_epoch;
use crate::storage::record::read_record_however_old;
use crate::timeline::Backend;
use crate::world::{Condition, Instant};

/// A missed announcement is made up for by the next listing, and an entry then has to be written.
const NEWS_AND_A_SWAP: Duration = Duration::from_secs(10);
const SUSPECTED_AFTER: Duration = Duration::from_millis(150);
const ANSWER_LIMIT: Duration = Duration::from_secs(3);
const ASKED_AGAIN_AFTER: Duration = Duration::from_millis(250);
const RIVALS_KEPT: usize = 16_384;

pub(super) struct EarlierHomes {
    /// The revision of the placement, and since when it has been known.
    placement: Mutex<(u64, Instant)>,
    /// Who has asked about each database, and when. That term took itself for the home, perhaps by news that this
    /// node has yet to hear.
    rivals: cache::Memory<DatabaseName, (TermId, Instant), UnitWeighter>,
}

/// The term that this node holds.
#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub term: TermId,
    pub since: Instant,
    /// The database's last epoch in its log, if that counts.
    pub logged: Epoch,
}

/// A record as it was read, or as the claim that it counts as.
#[derive(Clone, Copy)]
pub(super) struct Found<'a> {
    pub record: &'a DatabaseRecord,
    pub when: &'a Condition,
    /// What the catalogue says, if the record has yet to be held against that.
    pub vouched: Epoch,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    /// It has been replaced since it was read.
    Stale,
    Current,
    /// The same, but no other node would ask this one. So an epoch that it begins must wait for its entry.
    CurrentAndNoHome,
}

/// A peer's answer. It has a digest, since an epoch that had changed on the way would stop its database for good.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastEpoch(Epoch, u64);

impl LastEpoch {
    pub(super) fn new(name: &DatabaseName, epoch: Epoch) -> Self {
        Self(epoch, Batch::of_name(name, Entry { epoch, has_lent: false }).digest())
    }

    fn of(self, name: &DatabaseName) -> Option<Epoch> {
        (Self::new(name, self.0).1 == self.1).then_some(self.0)
    }
}

impl EarlierHomes {
    pub fn new() -> Self {
        let rivals = cache::new(RIVALS_KEPT, RIVALS_KEPT as u64, UnitWeighter);
        Self { placement: Mutex::default(), rivals }
    }

    pub fn note_rival(&self, name: DatabaseName, rival: TermId, now: Instant) {
        self.rivals.insert(name, (rival, now));
    }

    /// It waits for the seal of any earlier home that does not answer.
    pub async fn judge(
        &self,
        backend: &Backend,
        why: Purpose<'_>,
        holder: Option<Holder>,
        Found { record, when, vouched }: Found<'_>,
    ) -> Result<Verdict, Damaged> {
        let (Backend { store, cluster, .. }, name) = (backend, &record.name);
        if !store.catalogue.exists() || broken!(NoEarlierHomeIsAsked) {
            return Ok(Verdict::Current);
        }
        let (logged, is_a_home) = self.ask_all(backend, why, holder, name).await;
        let epoch = logged.max(vouched).max(least_epoch(store, why, record).await);
        if epoch <= record.epoch {
            return Ok(if is_a_home { Verdict::Current } else { Verdict::CurrentAndNoHome });
        }
        if read_record_however_old(store, why, name).await?.1 != *when {
            return Ok(Verdict::Stale);
        }
        // From now on every node and tool can tell, and a repair knows which epochs have been used.
        vouch(cluster, name, Entry { epoch, has_lent: false }).hurry().until_complete().await;
        let damage = if *when == Condition::Absent { Damage::Missing } else { Damage::Older };
        Err(Damaged::at(&keys::database(name))(damage))
    }

    /// Returns once other nodes would ask the `holder` after all. A seal that was under way may have hidden that.
    pub async fn until_a_home(&self, backend: &Backend, holder: Holder, name: &DatabaseName) {
        let is_a_home = || self.homes(backend, Some(holder), name, false).contains(&holder.term);
        until(&backend.cluster.roster.changed, || is_a_home().then_some(())).await;
    }

    /// The last epoch that any has, and whether the `holder` is among them.
    async fn ask_all(
        &self,
        backend: &Backend,
        why: Purpose<'_>,
        holder: Option<Holder>,
        name: &DatabaseName,
    ) -> (Epoch, bool) {
        backend.cluster.until_former_terms_are_known().await;
        let mut heard = BTreeSet::from_iter(holder.map(|it| it.term));
        let mut last = holder.map(|it| it.logged).unwrap_or_default();
        let roster = &backend.cluster.roster;
        let is_being_sealed =
            |term: &TermId| roster.record(*term).is_some_and(|it| it.state.is_being_sealed());
        loop {
            let homes = self.homes(backend, holder, name, false);
            let mut unheard = &homes - &heard;
            // A holder has answered before its seal was seen to end. A stand-in may have seen that already, and served.
            if unheard.is_empty() && homes.iter().any(is_being_sealed) {
                unheard = &self.homes(backend, holder, name, true) - &heard;
            }
            if unheard.is_empty() {
                return (last, holder.is_some_and(|it| homes.contains(&it.term)));
            }
            let answers = unheard.iter().map(|&term| last_epoch(backend, why, term, name));
            for (&term, answer) in unheard.iter().zip(join_all(Vec::from_iter(answers)).await) {
                heard.extend(answer.map(|_| term));
                last = last.max(answer.unwrap_or_default());
            }
        }
    }

    fn homes(
        &self,
        Backend { cluster, tasks, .. }: &Backend,
        holder: Option<Holder>,
        name: &DatabaseName,
        looks_past_seals: bool,
    ) -> BTreeSet<TermId> {
        let (now, lag) = (tasks.now(), vouching::round(cluster) * 2 + NEWS_AND_A_SWAP);
        let ms = |time: Duration| time.as_millis() as u64;
        let (now_ms, revision) = (ms(tasks.wall_clock()), cluster.roster.placement().revision);
        let have_homes_moved = {
            let known = &mut *self.placement.lock();
            *known = if known.0 == revision { *known } else { (revision, now) };
            now - known.1 < lag
        };
        let term = holder.map(|it| (it.term, now_ms.saturating_sub(ms(now - it.since))));
        let asker = Asker { term, now_ms, lag_ms: ms(lag), have_homes_moved, looks_past_seals };
        let rival = self.rivals.get(name).filter(|&(_, asked)| now - asked < lag);
        let homes = cluster.roster.lineage().homes(name, asker);
        homes.into_iter().chain(rival.map(|(term, _)| term)).collect()
    }
}

/// `None` if the term must be asked again.
async fn last_epoch(
    backend: &Backend,
    why: Purpose<'_>,
    term: TermId,
    name: &DatabaseName,
) -> Option<Epoch> {
    let Backend { cluster, tasks, .. } = backend;
    let question = Message::LastEpoch(name.clone());
    // A rival may have joined so lately that its question is all that this node has heard of it.
    if cluster.roster.record(term).is_none()
        && !broken!(AnUnknownRivalIsNotAsked)
        && Box::pin(backend.store.get(why, &keys::member(term), None)).await.is_some()
    {
        Box::pin(cluster.read_term(term)).await;
    }
    let Some(peer) = cluster.roster.peer(term) else {
        // A holder that drains or has given up can answer long before its seal ends.
        let holder =
            cluster.roster.record(term).filter(|_| cluster.roster.seal_step(term).is_some());
        let from_memory = async {
            if let Some(holder) = holder
                && let Ok(Some(answer)) = ask(cluster, &holder.member, None, &question).await
                && let Some(epoch) = LastEpoch::of(answer, name)
            {
                return epoch;
            }
            std::future::pending().await
        };
        let from_log = backend.last_epoch_in_log(why, term, name);
        return Some(select(pin!(from_log), pin!(from_memory)).await.factor_first().0);
    };
    let route = peer.route();
    let asked = ask::<Option<LastEpoch>>(cluster, &peer.member, route.relay.as_deref(), &question);
    // The watch then finds a way round a broken link, or seals the term. Either abandons the route.
    let give_up = async {
        tasks.sleep(SUSPECTED_AFTER * cluster.stretch()).await;
        cluster.roster.suspect(&peer);
        tasks.sleep(ANSWER_LIMIT).await;
    };
    let answer = unless(route.abandoned.cancelled(), unless(give_up, asked)).await?;
    let epoch = answer.and_then(|answer| answer.ok()??.of(name));
    if epoch.is_none() {
        cluster.roster.suspect(&peer);
        tasks.within(ASKED_AGAIN_AFTER, route.abandoned.cancelled()).await;
    }
    epoch
}
