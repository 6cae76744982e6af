//! Naming the heirs of a sealed term's [will](roost_format::Will), and following it.
//!
//! **Whoever would swap a record that names a dead owner asks first whether it has an heir.** If so it is that
//! heir's, and anyone else treats it as the claim that it counts as. The question is answered only once the heirs
//! are named, which is for good. So an inheritance and one database's claim never race, although they are swaps of
//! different objects.
//!
//! Only the term's record says that an heir's log continues a database. So that record gets a create-only copy
//! before any heir answers, and whoever finds it without heirs looks there before naming any.
//!
//! Any choice of heirs is safe, and so is none. A good one gives each database to its next home.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join, join_all};
use roost_breaks::broken;
use roost_format::{
    Damage, DatabaseName, DatabaseRecord, Heirs, Stored, TermId, TermRecord, TermState, keys,
};
use roost_protocol::placement::range_of;

use super::backend::Backend;
use super::replay::{fenced_log, reached};
use crate::cluster::Cluster;
use crate::cluster::roster::Peer;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::until;
use crate::storage::store::{Store, Written};
use crate::wal::recovery::{Reading, Unreadable, is_dropped};
use crate::world::{Condition, Runtime};

/// How long heirs stay unnamed for the sake of nodes that may be about to join.
const JOINERS_EXPECTED: Duration = Duration::from_secs(2);
/// A younger term may have begun in the same restart as this failover.
const SURVIVOR_AFTER_MS: u64 = 10_000;

/// `None` if the fleet seems to be starting or stopping, so that a later choice may be better.
pub(crate) fn choose_heirs(cluster: &Cluster, sealed: &TermRecord) -> Option<Heirs> {
    Candidates::of(cluster, sealed).choose(false)
}

/// See [`Incumbency::stand_ins_from_ms`](roost_format::Incumbency::stand_ins_from_ms).
pub(crate) fn oldest_stand_in(cluster: &Cluster, sealed: &TermRecord) -> u64 {
    let (candidates, peers) = (Candidates::of(cluster, sealed), cluster.roster.open_terms());
    let living = peers.iter().filter(|it| candidates.is_fit(it) && candidates.is_heard_from(it));
    let now_ms = cluster.tasks.wall_clock().as_millis() as u64;
    living.map(|peer| peer.member.started_ms).min().unwrap_or(now_ms)
}

/// The term's record as it was once its heirs had been named. It outranks one that has none.
pub(crate) async fn copied_record(
    store: &Store,
    why: Purpose<'_>,
    term: TermId,
) -> Option<TermRecord> {
    let read = store.read::<TermRecord>(why, &keys::heirs(term)).await;
    let (copy, _) = read.ok()?.filter(|(copy, _)| copy.member.term == term)?;
    (!broken!(HeirsAreNamedTwice)).then_some(copy)
}

struct Candidates<'a> {
    cluster: &'a Cluster,
    sealed: &'a TermRecord,
}

impl<'a> Candidates<'a> {
    fn of(cluster: &'a Cluster, sealed: &'a TermRecord) -> Self {
        Self { cluster, sealed }
    }

    /// An heir must serve all that it is left, so a few nodes are never left a whole fleet's databases.
    fn choose(&self, is_last_call: bool) -> Option<Heirs> {
        let (TermRecord { member, will, losses, .. }, view) =
            (self.sealed, self.cluster.roster.view());
        // Each claim must be free to find out whether a loss concerns it.
        if !losses.is_empty() {
            return Some(Heirs::new());
        }
        let is_fit = |peer: &&Arc<Peer>| self.is_fit(peer);
        let fit = || view.peers.iter().filter(is_fit);
        let are_enough = fit().count() * 2 >= will.nodes as usize;
        let restarted = view.peers.iter().position(|it| it.member.name == member.name);
        let without = if are_enough && fit().any(|peer| self.is_a_survivor(peer)) {
            // Many successors are quicker than one node that is back, and it takes its databases from them later.
            restarted.filter(|_| view.peers.len() > 1)
        } else if fit().any(|peer| peer.member.name == member.name) || are_enough && is_last_call {
            None
        } else {
            return is_last_call.then(Heirs::new);
        };
        let heir =
            |&range| Some((range, view.home_of_range(range, without).filter(is_fit)?.member.term));
        Some(will.bequests.values().filter_map(heir).collect())
    }

    fn is_fit(&self, peer: &Peer) -> bool {
        peer.is_reachable()
            && !peer.is_leaving.load(Ordering::Relaxed)
            && peer.member.term != self.sealed.member.term
    }

    /// The terms of a fleet that has died look open until they are sealed, but are not heard from.
    fn is_heard_from(&self, peer: &Peer) -> bool {
        self.cluster.identities.is_own(peer.member.term) || peer.heard_at.lock().is_some()
    }

    fn is_a_survivor(&self, peer: &Peer) -> bool {
        let now_ms = self.cluster.tasks.wall_clock().as_millis() as u64;
        peer.member.started_ms.saturating_add(SURVIVOR_AFTER_MS) < now_ms
            && self.is_heard_from(peer)
    }
}

impl Backend {
    /// The term that `record` has passed to, if any. Its owner must be over, and this waits until that is sealed.
    pub async fn heir_of(&self, record: &DatabaseRecord) -> Result<Option<TermId>, Unreadable> {
        let Some(dead) = record.owner.filter(|_| !record.is_inherited()) else { return Ok(None) };
        if self.cluster.roster.record(dead).is_none() {
            Box::pin(self.cluster.read_term(dead)).await.ok_or_else(|| missing(dead))?;
        }
        let mut sealed = reached(self, dead, TermState::Sealed).await?;
        if sealed.bequeaths(record) && sealed.will.awaits_heirs() && !broken!(AClaimAwaitsNoHeirs) {
            sealed = Box::pin(self.name_heirs(dead)).await?;
        }
        Ok(sealed.heir_of(record))
    }

    /// If `record` [has an heir](Self::heir_of), makes it the claim that it counts as.
    pub async fn follow_will(
        &self,
        why: Purpose<'_>,
        record: &mut DatabaseRecord,
    ) -> Result<(), Unreadable> {
        let (Some(dead), Some(heir)) = (record.owner, self.heir_of(record).await?) else {
            return Ok(());
        };
        if broken!(AWillIsNotFollowed) {
            return Ok(());
        }
        let sealed = fenced_log(self, why, dead, record).await?;
        let how = Reading::of_a_command(&self.store, why);
        match Box::pin(self.recovery_logs.pass_on(how, &sealed, heir, record)).await {
            Ok(()) => Ok(()),
            Err(damaged) if is_dropped(&self.cluster, &sealed, &damaged).await => {
                Err(Unreadable::Stale)
            }
            Err(damaged) => Err(Unreadable::Damaged(damaged)),
        }
    }

    /// The record of a sealed term, once it has heirs. Of several nodes that name them, one wins for all.
    pub async fn name_heirs(&self, dead: TermId) -> Result<Arc<TermRecord>, Unreadable> {
        let Self { cluster, tasks, store, .. } = self;
        let name = async {
            loop {
                let copy = copied_record(store, Purpose::Lease, dead);
                let (found, copy) = join(cluster.read_term(dead), copy).await;
                let (mut sealed, version) = found.ok_or_else(|| missing(dead))?;
                if sealed.state != TermState::Sealed {
                    return Err(Unreadable::Damaged(Damaged::at(&keys::term(dead))(Damage::Older)));
                }
                if !sealed.will.awaits_heirs() {
                    return Ok(Arc::new(sealed));
                }
                let candidates = Candidates::of(cluster, &sealed);
                let copied = copy.and_then(|copy| copy.will.heirs);
                let choose = || copied.clone().or_else(|| candidates.choose(false));
                let chosen = until(&cluster.roster.changed, choose);
                let heirs = tasks.within(JOINERS_EXPECTED, chosen).await;
                sealed.will.heirs = heirs.or_else(|| candidates.choose(true));
                let (named, when) = (sealed.revised(), Condition::Matches(version));
                let (key, bytes) = (keys::term(dead), named.encode());
                if let Written::Won(_) = store.write(Purpose::Lease, &key, bytes, when).await {
                    cluster.roster.learn(named.clone());
                    return Ok(Arc::new(named));
                }
            }
        };
        self.namings.get_or_insert_async(&dead, name).await
    }

    /// For a deletion. A term that has been sealed in the last minute may have a copy of the database's record,
    /// whoever has owned it since, and with that copy its keys.
    pub async fn erase_copies(&self, why: Purpose<'_>, name: &DatabaseName) {
        let (Self { cluster, store, .. }, range) = (self, range_of(name));
        let erase = async |dead| {
            let known = cluster.roster.record(dead).filter(|it| it.state == TermState::Sealed);
            if known.is_some_and(|it| {
                it.will.sheets.is_empty() || !it.will.bequests.values().any(|&it| it == range)
            }) {
                return;
            }
            while let Some((found, version)) = cluster.read_term(dead).await
                && let mut sealed = found.revised()
                && sealed.state == TermState::Sealed
                && sealed.will.erase_copies(range)
            {
                let (key, when) = (keys::term(dead), Condition::Matches(version));
                if let Written::Won(_) = store.write(why, &key, sealed.encode(), when).await {
                    return cluster.roster.learn(sealed);
                }
            }
        };
        if store.catalogue.exists() {
            cluster.until_former_terms_are_known().await;
            join_all(Vec::from_iter(cluster.roster.terms_over().into_iter().map(&erase))).await;
        }
    }

    /// For the node that has named a `sealed` term's heirs, so that they need only look.
    pub fn copy_heirs_soon(self: &Arc<Self>, sealed: TermRecord) {
        if sealed.will.heirs.as_ref().is_some_and(|heirs| !heirs.is_empty()) {
            let backend = self.clone();
            let copy = async move { _ = backend.copy_heirs(&sealed, false).await };
            self.tasks.spawn(Runtime::Log, copy);
        }
    }

    /// Returns once a `sealed` term's record has its copy. False if that names other heirs.
    pub(super) async fn copy_heirs(&self, sealed: &TermRecord, may_be_there: bool) -> bool {
        let (store, term) = (&self.store, sealed.member.term);
        let copy = async {
            let mut found = None;
            if may_be_there {
                found = copied_record(store, Purpose::InTurn, term).await;
            }
            if found.is_none() {
                // It is never deleted, so it must lead to no database's keys.
                let mut copy = sealed.clone();
                copy.will.erase_all_copies();
                let (key, bytes) = (keys::heirs(term), copy.encode());
                let written = store.write(Purpose::InTurn, &key, bytes, Condition::Absent).await;
                if let Written::Lost(Some(first)) = written {
                    found = TermRecord::decode(&first.bytes).ok();
                }
            }
            Ok::<_, ()>(found.is_none_or(|it| it.will.heirs == sealed.will.heirs))
        };
        self.copied_heirs.get_or_insert_async(&term, copy).await == Ok(true)
    }
}

fn missing(term: TermId) -> Unreadable {
    Unreadable::Damaged(Damaged::at(&keys::term(term))(Damage::Missing))
}
