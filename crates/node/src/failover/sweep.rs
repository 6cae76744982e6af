//! Clearing up after a sealed term. Databases that are in use have been claimed by their successors by
//! now. The sweep moves the others' commits into their records, so that the packs can go. It is
//! made twice: soon, and again when the term's last writes should have landed. Deferred searches repeat it after that.
//!
//! The packs go only once each database in them has shown a record that has moved past its commits
//! ([`roost_protocol::custody`]). A record that is missing or too old stops the sweep, which is
//! tried again later, and meanwhile deleted data is [erased](super::erase). A listing that is short only leaves garbage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use roost_breaks::broken;
use roost_format::catalogue::Entry;
use roost_format::{
    Damage, DatabaseName, Slot, Stored, Subject, TermId, TermRecord, TermState, keys,
};
use roost_protocol::custody::{Logged, Newest};
use roost_protocol::log::WINDOW;
use roost_protocol::suspicion::sweeper;

use super::erase::erase_deleted;
use crate::cluster::membership;
use crate::cluster::membership::mark_member;
use crate::cluster::upgrade::has_reached;
use crate::cluster::vouching::{remove_term, vouch};
use crate::database;
use crate::database::{Service, Term, orphans};
use crate::repair::unindexed;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;
use crate::storage::store::{LATE_WRITES, Written};
use crate::timeline::copied_record;
use crate::timeline::deferred::{FIRST_WAIT, defer, defer_visits};
use crate::wal::recovery::is_dropped;
use crate::world::{Condition, Instant, Runtime, Version};

/// Successors go first.
const DELAY: Duration = Duration::from_secs(30);
/// A sweep that stopped at damage, or was cut short, is begun again after this.
const AGAIN: Duration = Duration::from_secs(120);
/// For writing an entry among the members again. The next listing shows whether it has landed.
const MARK_TIME: Duration = Duration::from_secs(2);
pub(super) const DATABASES_AT_ONCE: usize = 16;

/// The terms that are still listed, and are sealed or have lost their records.
#[derive(Default)]
pub(crate) struct Sweeps(BTreeMap<TermId, Sweep>);

struct Sweep {
    /// Otherwise its record cannot be read.
    is_sealed: bool,
    due: Instant,
    /// By then all of the term's writes should have landed.
    quiet_from: Instant,
    /// Shared with the task that sweeps, for as long as there is one.
    has_finished: Arc<AtomicBool>,
    /// That task, alone in its group.
    sweeping: Option<Tasks>,
}

impl Sweeps {
    /// One node sweeps each. Should two ever do, they do no harm.
    pub fn begin_those_due(&mut self, term: &Arc<Term>, listed: &[TermId]) {
        let (roster, now) = (&term.service.cluster.roster, term.tasks.now());
        // A term that was taken for lost begins afresh when its record can be read again.
        let is_sealed = |record: Arc<TermRecord>| record.state == TermState::Sealed;
        self.0.retain(|&dead, sweep| {
            listed.contains(&dead) && (sweep.is_sealed || roster.record(dead).is_none())
        });
        let peers = roster.open_terms();
        let able = || peers.iter().filter(|peer| peer.is_reachable()).map(|peer| peer.member.term);
        let unconfirmed = roster.unconfirmed_seals().into_iter();
        let ours = unconfirmed.filter(|&dead| sweeper(dead, able()) == Some(term.id));
        ours.for_each(|dead| term.service.cluster.follow_seal(dead));
        for &dead in listed {
            let record = roster.record(dead);
            if !record.clone().is_none_or(is_sealed) {
                continue;
            }
            let has_served = !record.as_deref().is_some_and(never_served);
            let new = || Sweep {
                is_sealed: record.is_some(),
                due: now + if record.is_some() { DELAY } else { LATE_WRITES },
                quiet_from: now + if has_served { LATE_WRITES } else { DELAY },
                has_finished: Arc::default(),
                sweeping: None,
            };
            let Sweep { due, quiet_from, has_finished, sweeping, .. } =
                self.0.entry(dead).or_insert_with(new);
            if has_finished.swap(false, Ordering::Relaxed) {
                *due = *quiet_from;
            }
            let is_under_way = Arc::strong_count(has_finished) > 1;
            if sweeper(dead, able()) != Some(term.id) {
                // A node that was alone for a moment would otherwise spend minutes of its budget on
                // what its peers are doing too.
                if let Some(tasks) = sweeping.take().filter(|_| is_under_way) {
                    tasks.end();
                    *due = now;
                }
            } else if now >= *due && !is_under_way {
                let is_last = now >= *quiet_from;
                *due = if is_last { now + AGAIN } else { (now + AGAIN).min(*quiet_from) };
                let (service, has_finished) = (term.service.clone(), has_finished.clone());
                sweeping.insert(term.tasks.subgroup()).spawn(Runtime::Background, async move {
                    if is_last {
                        sweep_for_the_last_time(&service, dead, has_served).await;
                    } else {
                        has_finished.store(sweep(&service, dead).await, Ordering::Relaxed);
                    }
                    drop(has_finished);
                });
            }
        }
    }
}

/// Such a term had no read lease, and so no commit to pack, and every segment that it sent meets a seal.
/// Its mark may be all that it got into the bucket, minutes after its process had died.
fn never_served(sealed: &TermRecord) -> bool {
    let Slot(first) = sealed.ring.first_slot();
    sealed.gc_intents.is_empty()
        && sealed.watermark == Slot(first)
        && (first..first + WINDOW).all(|slot| sealed.seals.contains(&Slot(slot)))
}

/// For a term that this node went on writing for, perhaps long after it was sealed and swept.
pub(crate) async fn sweep_own(service: Arc<Service>, lost: TermId) {
    // In case this node does not live so long.
    mark_member(&service.cluster, lost).await;
    service.tasks.sleep(LATE_WRITES).await;
    if service
        .cluster
        .read_term(lost)
        .await
        .is_some_and(|(record, _)| record.state == TermState::Sealed)
    {
        sweep(&service, lost).await;
    }
}

/// Takes the term off the list of members, if it can.
async fn sweep_for_the_last_time(service: &Arc<Service>, dead: TermId, has_served: bool) {
    let swept = try_to_sweep(service, dead).await.inspect_err(|it| report(service, dead, it));
    if let Ok(true) = swept {
        remove_term(&service.cluster, dead);
        if has_served {
            defer(&service.backend, Subject::Term(dead), FIRST_WAIT).await;
        }
        return service.store.delete(Purpose::Upkeep, &[keys::member(dead)]).await;
    }
    let record = service.cluster.read_term(dead).await.map(|(record, _)| record);
    if swept.is_err() || record.is_none() {
        let sealed = record.filter(|record| record.state == TermState::Sealed);
        erase_deleted(&service.cluster, dead, sealed.as_ref()).await;
    }
}

/// Whether it left nothing undone.
pub(super) async fn sweep(service: &Arc<Service>, dead: TermId) -> bool {
    try_to_sweep(service, dead).await.inspect_err(|it| report(service, dead, it)).unwrap_or(false)
}

fn report(service: &Service, dead: TermId, damaged: &Damaged) {
    service.store.report_damage(damaged, &format!("the sweep of {dead} cannot finish"));
}

async fn try_to_sweep(service: &Arc<Service>, dead: TermId) -> Result<bool, Damaged> {
    if service.cluster.roster.record(dead).is_some_and(|record| !record.losses.is_empty()) {
        service.backend.mend(dead).await;
    }
    let Some(found) = service.cluster.read_term(dead).await else { return Ok(false) };
    if found.0.state != TermState::Sealed {
        return Err(Damaged::at(&keys::term(dead))(Damage::Older));
    }
    let Some((record, version)) = close_will(service, found).await else { return Ok(false) };
    let (mut newest, mut unread) = (Newest::default(), Ok(()));
    for pack in &record.packs {
        match service.backend.recovery_logs.index(&service.store, Purpose::Cleanup, pack).await {
            Ok(index) => index.runs().for_each(|run| newest.note(&run.name, run.epoch, run.last)),
            Err(damaged) if broken!(ASweptPackIsDamage) => return Err(damaged),
            // Another sweeper has finished since the record was read.
            Err(damaged) if is_dropped(&service.cluster, &record, &damaged).await => {
                return Ok(false);
            }
            Err(damaged) => unread = Err(damaged),
        }
    }
    has_reached(&service.cluster, Purpose::Upkeep, service.config.format).await;
    let settle = |(name, logged @ Logged { epoch, .. })| async move {
        service.storage.after_failovers().await;
        let settled = database::settle(service, name, dead, logged).await;
        // The dead term may not have made the epoch's entry. None is due while an heir's record lags its log.
        let is_due = match &settled {
            Ok(indexed) => indexed.is_some(),
            Err(damaged) => damaged.key == keys::database(name),
        };
        let receipt = (is_due && !broken!(ASweepVouchesForNothing))
            .then(|| vouch(&service.cluster, name, Entry { epoch, has_lent: false }));
        (settled, receipt)
    };
    let settlements: Vec<_> = newest.iter().filter(|_| unread.is_ok()).map(settle).collect();
    let (settled, receipts): (Vec<_>, Vec<_>) =
        stream::iter(settlements).buffer_unordered(DATABASES_AT_ONCE).unzip().await;
    let gc_intents = record.gc_intents.iter().filter(|_| !broken!(GcIntentsAreNotSearched));
    // A repair is in no log, and nothing fences its swap. One that lands late is found by the next sweep.
    let search = async |name| {
        (
            orphans::remove(service, name).await,
            unindexed::enter_as_stored(&service.backend, name).await,
        )
    };
    let searches: Vec<_> = gc_intents.map(&search).collect();
    let (searched, repairs): (Vec<_>, Vec<_>) =
        stream::iter(searches).buffer_unordered(DATABASES_AT_ONCE).unzip().await;
    unread?;
    let settled = settled.into_iter().collect::<Result<Vec<_>, _>>()?;
    if let Some(loss) = record.losses.first() {
        // What is left of the segment stays where it is, for whoever comes to repair it.
        return Err(Damaged::at(&record.key_of(loss.slot))(Damage::Checksum));
    }
    let Some(indexed) = settled.into_iter().collect::<Option<Vec<_>>>() else { return Ok(false) };

    for receipt in receipts.into_iter().flatten().chain(indexed).chain(repairs) {
        receipt.until_complete().await;
    }
    // A term's few requests of its own wait for no turn. After many deaths on a short budget, its
    // last sweep would otherwise stand behind the deletes of all the others.
    let store = &service.store;
    let packs = store.list(Purpose::Upkeep, &keys::packs(dead), None).await;
    let mut segments = store.list(Purpose::Upkeep, &keys::log(dead), None).await;
    let seals: BTreeSet<_> = record.seals.iter().map(|&slot| record.key_of(slot)).collect();
    segments.retain(|key| !seals.contains(key));
    let overflow = store.list(Purpose::Upkeep, &keys::overflow(dead), None).await;
    let garbage = [packs, segments, overflow].concat();
    // Most second sweeps find nothing.
    if !garbage.is_empty() || !record.packs.is_empty() {
        let names = newest.iter().map(|(name, _)| name).chain(&record.gc_intents);
        leave_notes(service, names.cloned().collect()).await;
        let mut swept = TermRecord { packs: Vec::new(), ..record.revised() };
        swept.superseded.add_swept(dead, newest.iter().map(|(name, logged)| (name, logged.epoch)));
        let (key, when) = (keys::term(dead), Condition::Matches(version));
        if let Written::Lost(_) = store.write(Purpose::Upkeep, &key, swept.encode(), when).await {
            return Ok(false);
        }
        service.cluster.roster.learn(swept);
        store.delete(Purpose::Cleanup, &garbage).await;
    }
    tracing::info!(term = %dead, databases = newest.iter().len(), "swept");
    Ok(!searched.contains(&false))
}

/// Drops the keys of a will's sheets, which lead to data that may be deleted. No damage must hold that up, so
/// it comes first. If nobody has needed heirs by now there are none. `None` if another swap was first.
async fn close_will(
    service: &Service,
    (record, version): (TermRecord, Version),
) -> Option<(TermRecord, Version)> {
    if record.will.sheets.is_empty() && !record.will.awaits_heirs() {
        return Some((record, version));
    }
    let mut closed = record.revised();
    closed.will.erase_all_copies();
    if closed.will.heirs.is_none() {
        let copy = copied_record(&service.store, Purpose::Upkeep, record.member.term).await;
        closed.will.heirs = Some(copy.and_then(|copy| copy.will.heirs).unwrap_or_default());
    }
    let (key, when) = (keys::term(record.member.term), Condition::Matches(version));
    let written = service.store.write(Purpose::Upkeep, &key, closed.encode(), when).await;
    let Written::Won(version) = written else { return None };
    service.cluster.roster.learn(closed.clone());
    Some((closed, version))
}

/// The dead term may have owed a note for any of these databases, and a replay of its log leaves none. One
/// visit comes soon, and one after the latest time that their records can name.
async fn leave_notes(service: &Service, names: BTreeSet<DatabaseName>) {
    let (backend, retain) = (&service.backend, service.cluster.retain());
    if !retain.keeps_nothing() && !names.is_empty() {
        let now = backend.clock.now();
        for due in [now, retain.expiry_of(now)] {
            defer_visits(backend, names.iter().cloned().collect(), due + retain.step()).await;
        }
    }
}

/// Follows the list of members, and sweeps the sealed terms on it when they are due.
pub(crate) async fn follow_members(service: Arc<Service>) {
    let mut sweeps = Sweeps::default();
    let mut last_read = TermId(service.tasks.random());
    loop {
        let held_before = service.term().map(|term| term.id);
        let listed = membership::next_listing(&service.cluster, &mut last_read).await;
        if let Some(term) = service.term() {
            // Without its entry, a node that starts later would never ask it whether it holds a
            // database whose record is lost, nor sweep it.
            if held_before == Some(term.id) && !listed.contains(&term.id) && !term.tasks.has_ended()
            {
                service.tasks.within(MARK_TIME, mark_member(&service.cluster, term.id)).await;
            }
            sweeps.begin_those_due(&term, &listed);
        }
    }
}
