//! Claiming a database.
//!
//! A claim from a sealed term first replays that term's commits into the record that it writes, or
//! if they are too large for that, into a [layer](crate::timeline::spill) beneath it.
//!
//! On a narrow link that would take as long again as reading them did. The claim then *borrows* them: it
//! writes the record as it found it, with a note of where they are, and serves from what it has replayed.
//! Its first checkpoint, which is due at once, writes them. Only two could delete them meanwhile. The
//! sweep [waits](settle), and their sealed owner learns of the note from the swap that it loses.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join;
use roost_breaks::broken;
use roost_format::{
    Age, Borrowed, Damage, DatabaseName, DatabaseRecord, LogRecord, Stored, TermId, TermRecord,
    TermState, keys,
};
use roost_protocol::custody::{Custody, Logged};
use roost_protocol::misses;
use roost_protocol::misses::Urgency;
use roost_protocol::ownership;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tuning::bucket::LONGEST_WAIT_OF_PATIENCE;

use super::home::Home;
use super::open::OpenDatabase;
use super::table::Absent;
use super::{Service, Term};
use crate::cluster::messages::Released;
use crate::cluster::upgrade::is_upgraded;
use crate::config::Config;
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::steps::Steps;
use crate::runtime::tasks::{unless, until};
use crate::storage::layer::Layer;
use crate::storage::record::{read_record, replay};
use crate::storage::store::{Store, Written};
use crate::tenants::memory::Charges;
use crate::tenants::quota;
use crate::timeline::marker;
use crate::timeline::spill::Spill;
use crate::wal::recovery::Unreadable;
use crate::world::{Condition, Version};

const SEAL_EXPECTED: Duration = Duration::from_secs(1);
const NEXT_TERM_EXPECTED: Duration = Duration::from_secs(5);
/// If more owners than this die in a row before a checkpoint, the next writes all their commits.
const MOST_LENDERS: usize = 4;

/// What leads to a wake.
pub(crate) enum Lead {
    Request { may_claim: bool, looks_new: bool },
    HandedOver(Box<Released>),
}

/// Three round trips to the first commit: the record, then its swap beside the layers' heads, then the log.
pub(crate) async fn wake(
    term: &Term,
    account: &Account,
    lead: Lead,
) -> Result<OpenDatabase, Absent> {
    let (may_claim, looks_new, mut released) = match lead {
        Lead::Request { may_claim, looks_new } => (may_claim, looks_new, None),
        Lead::HandedOver(released) => (true, false, Some(released)),
    };
    let (service, name) = (&term.service, &account.database);
    let home = may_claim.then(|| Home::of(term, name));
    let home = home.as_ref();
    let home_moves = || until(&service.cluster.roster.changed, || home?.has_moved().then_some(()));
    let is_misled =
        || until(&service.cluster.roster.changed, || home?.has_moved_from_newcomer().then_some(()));
    let is_over_its_share = || until_over_its_share(term, account);
    loop {
        let mut steps = Steps::begin(&service.tasks);
        let (mut record, when) = if let Some(released) = released.take() {
            (released.record, Condition::Matches(released.version))
        } else {
            let read = marker::find_record(term, account, looks_new);
            let read = unless(is_over_its_share(), unless(home_moves(), read)).await;
            read.ok_or_else(over_its_share)?.ok_or(Absent::HomeMoved)??
        };
        steps.end("record");
        let previous = record.owner;
        if let Some(owner) = ownership::predecessor(&record, term.id)
            && is_in_office(service, owner).await
        {
            return Err(Absent::OwnedBy(owner));
        }
        if !may_claim && previous != Some(term.id) {
            return Err(Absent::Unclaimed);
        }
        let is_new = when == Condition::Absent;
        if is_new {
            let Some(creator) = term.databases.creator(name) else {
                marker::confirm_unused(service, account).await?;
                return Err(Absent::Unused);
            };
            // A quota counts a database from its first page, so under one it exists only from then.
            record.is_void_if_empty = quota::has_a_say(service, name, &creator);
        }
        let holder = service.memory.holder(account);
        // Reads need no kept replies, so if there is no room for those of the layers they are left unread.
        let (replies_live_at, unread) = match Charges::to_wake(&holder, &record) {
            Ok(_) => (record.age, Vec::new()),
            Err(_) => (Age(Duration::MAX), Vec::from_iter(record.layers.iter().map(|it| it.id))),
        };
        let charge = |record: &DatabaseRecord| {
            Charges::to_wake_at(&holder, record, replies_live_at).map_err(Failure::from)
        };
        let mut memory = Some(charge(&record)?);
        let is_failover = (previous.and_then(|owner| service.cluster.roster.record(owner)))
            .is_some_and(|owner| owner.state.is_being_sealed());
        let age_at_checkpoint = record.age;
        let heads = service.storage.open_layers(account, &record, replies_live_at);
        let claim = async {
            let dead = ownership::predecessor(&record, term.id);
            let why = dead.map_or(Purpose::Client(account), |_| Purpose::Recovery(account));
            let found = dead.map(|_| record.clone());
            let inherited = inherit(service, why, dead, &mut record, &mut steps);
            let inherited = match dead {
                None => inherited.await,
                Some(_) => unless(is_misled(), inherited).await.ok_or(Absent::HomeMoved)?,
            };
            let Replayed { commits, reading } = match inherited {
                Ok(replayed) => replayed,
                Err(Unreadable::Stale) => return Ok(None),
                Err(Unreadable::Damaged(damaged)) => return Err(damaged.into()),
            };
            if commits > 0 {
                drop(memory.take());
                memory = Some(charge(&record)?);
            }
            if broken!(ReusedEpoch) && previous.is_some() {
                record.revision = 0;
            }
            let mut borrower = found.and_then(|it| borrow(&service.config, it, &record, reading));
            if borrower.is_some() && !Box::pin(is_upgraded(&service.cluster, why)).await {
                borrower = None;
            }
            let spill = match borrower {
                None => Box::pin(Spill::write(term, why, &mut record)).await,
                Some(_) => None,
            };
            let stored = borrower.as_mut().unwrap_or(&mut record);
            // Once the swap has been sent, it must be seen through.
            let turn = service.store.turn(why, stored.inline_bytes() as u64);
            let _turn = unless(is_over_its_share(), turn).await.ok_or_else(over_its_share)?;
            let version = take(term, stored, when).await;
            steps.end("swap");
            if let Some(DatabaseRecord { epoch, owner, revision, serial, wakes, .. }) = borrower {
                (record.epoch, record.owner, record.revision) = (epoch, owner, revision);
                (record.serial, record.wakes) = (serial, wakes);
            }
            Ok(version.map(|it| (it, commits, spill.map(Spill::named), borrower.is_some())))
        };
        match join(claim, heads).await {
            (Ok(None), _) => {}
            (Err(absent), _) => return Err(absent),
            (Ok(Some((version, commits, spilled, has_borrowed))), Ok(mut layers)) => {
                if let Some((layer, idempotency_records)) = spilled {
                    layers.insert(
                        0,
                        (Layer::spilled(&service.storage, account, layer), idempotency_records),
                    );
                }
                steps.end("layers");
                tracing::debug!(%name, commits, bytes = record.inline_bytes(), has_borrowed, ms = %steps, "claimed");
                if is_failover {
                    service.storage.prefetcher.make_way(service.tasks.now());
                }
                let age = record.age;
                let database =
                    OpenDatabase::new(term, account.clone(), record, version, layers, unread);
                database.has_borrowed.store(has_borrowed, Relaxed);
                database.may_be_overcharged.store(previous.is_some(), Relaxed);
                term.wal.epochs.lock().note(name, database.epoch, &database.gate);
                marker::mark_soon(term, &database, is_new);
                if misses::is_busy(commits, age.0.saturating_sub(age_at_checkpoint.0)) {
                    database.image().prefetch(Urgency::Now);
                }
                return Ok(database);
            }
            // Unless the record is still ours, the next owner may have merged the layer away.
            (Ok(Some((version, ..))), Err(damaged)) => {
                if read_record(&service.store, Purpose::Client(account), name).await?.1
                    == Condition::Matches(version)
                {
                    return Err(damaged.into());
                }
            }
        }
    }
}

/// The record as it was `found`, with the commits that have been `replayed` onto it borrowed. `None` if
/// it is quick enough to write them.
fn borrow(
    config: &Config,
    mut found: DatabaseRecord,
    replayed: &DatabaseRecord,
    reading: Duration,
) -> Option<DatabaseRecord> {
    if replayed.txid > found.last_txid() {
        let (term, epoch) = (found.owner?, found.epoch);
        found.borrowed.push(Borrowed { term, epoch, last: replayed.txid });
    }
    let (bytes, time) = config.borrow_from;
    let is_slow =
        replayed.inline_bytes().saturating_sub(found.inline_bytes()) >= bytes && reading >= time;
    (is_slow && (1..=MOST_LENDERS).contains(&found.borrowed.len())).then_some(found)
}

/// Returns if a wake is still queued for the bucket when the time of its last request is nearly up. The
/// queue is fair, so its tenant is asking for more than its share, and would otherwise fill the node with
/// wakes that nobody waits for. One whose client keeps retrying keeps its place.
async fn until_over_its_share(term: &Term, account: &Account) {
    let Term { tasks, service, databases, .. } = term;
    let longest = service.config.patience.mul_f64(LONGEST_WAIT_OF_PATIENCE);
    loop {
        let asked = databases.last_asked(&account.database).unwrap_or(tasks.now());
        let left = asked + longest - tasks.now();
        if left.is_zero() && service.store.is_holding_back(account) {
            return;
        }
        tasks.sleep(if left.is_zero() { longest } else { left }).await;
    }
}

fn over_its_share() -> Failure {
    Failure::overloaded(
        "This tenant is opening databases faster than its share of the bucket allows",
    )
}

/// Whether callers should be sent to `owner`. One that does not answer is probably about to be
/// sealed, and is given a moment, so that the record need not be read all over again.
async fn is_in_office(service: &Service, owner: TermId) -> bool {
    let Some(peer) = service.cluster.peer(owner).await else { return false };
    let is_gone = !peer.is_reachable() || peer.member.address == service.config.address;
    if is_gone {
        service.cluster.roster.suspect(&peer);
    }
    !is_gone || service.tasks.within(SEAL_EXPECTED, peer.over.cancelled()).await.is_none()
}

/// Makes sure that a database needs nothing from the log of `dead`, in which `newest` is its last
/// commit. Success is the evidence on which that log is deleted: either the record has moved past
/// the commit, or a swap of ours has moved it. False if a living owner has borrowed the commit.
pub(crate) async fn settle(
    service: &Service,
    name: &DatabaseName,
    dead: TermId,
    newest: Logged,
) -> Result<bool, Damaged> {
    loop {
        let (mut record, when) = read_record(&service.store, Purpose::Cleanup, name).await?;
        let found = (when != Condition::Absent).then_some(&record);
        let custody =
            Custody::of(newest, dead, found).map_err(Damaged::at(&keys::database(name)))?;
        if custody == Custody::Borrowed
            && let Some(owner) = record.owner
            && service.cluster.peer(owner).await.is_some()
        {
            // Its claim may have landed for a wake that was given up, and then no checkpoint is due.
            if let Some(ledgers) = service.ledgers() {
                ledgers.wake(Account::own(name)).await;
            }
            return Ok(false);
        }
        if custody == Custody::Record
            || broken!(SweepForgetsCommits)
            || release(service, &mut record, when).await?
        {
            if record.owner.is_none_or(|owner| owner == dead) {
                quota::wake_if_hoarding(service, &record).await;
            }
            return Ok(true);
        }
    }
}

/// A claim that releases at once, of a database that sleeps or whose owner is dead. False if the
/// record has changed since it was read, or may have.
pub(crate) async fn release(
    service: &Service,
    record: &mut DatabaseRecord,
    when: Condition,
) -> Result<bool, Damaged> {
    let mut steps = Steps::begin(&service.tasks);
    match inherit(service, Purpose::Cleanup, record.owner, record, &mut steps).await {
        Ok(_) => {}
        Err(Unreadable::Stale) => return Ok(false),
        Err(Unreadable::Damaged(damaged)) => return Err(damaged),
    }
    if !Spill::is_needed(record, &service.config) {
        return Ok(swap_to_released(service, record, when).await);
    }
    // Only a term can publish a GC intent for the database, and only while it lasts.
    let Some(term) = service.term().filter(|term| !term.tasks.has_ended()) else {
        service.tasks.sleep(NEXT_TERM_EXPECTED).await;
        return Ok(false);
    };
    let spill_and_swap = async {
        let spill = Spill::write(&term, Purpose::Cleanup, record).await;
        let has_won = swap_to_released(service, record, when).await;
        spill.filter(|_| has_won).map(Spill::named);
        has_won
    };
    Ok(unless(term.tasks.ended(), Box::pin(spill_and_swap)).await == Some(true))
}

async fn swap_to_released(service: &Service, record: &mut DatabaseRecord, when: Condition) -> bool {
    let has_owner_died = record.owner.take().is_some();
    marker::make_sure(service, record).await;
    let has_won = matches!(swap(service, Purpose::Cleanup, record, when).await, Written::Won(_));
    if has_won && has_owner_died {
        quota::restate(service, &record.name);
    }
    has_won
}

/// The claim itself, which has had its turn. `None` if the record has changed since it was read.
async fn take(term: &Term, record: &mut DatabaseRecord, when: Condition) -> Option<Version> {
    let own_earlier = (record.owner == Some(term.id)).then_some(record.serial);
    (record.owner, record.serial) = (Some(term.id), term.wal.serials.lock().issue());
    record.wakes += 1;
    record.epoch = record.epoch.max(term.wal.epochs.lock().last(&record.name));
    let written = swap(&term.service, Purpose::InTurn, record, when).await;
    let mut serials = term.wal.serials.lock();
    match written {
        Written::Won(version) => {
            own_earlier.inspect(|&serial| serials.retire(serial));
            serials.count_wake();
            return Some(version);
        }
        Written::Lost(Some(found)) if DatabaseRecord::decode(&found.bytes).is_ok() => {
            serials.retire(record.serial);
        }
        // Only another record in its place shows that no copy of ours is there.
        Written::Lost(_) => {}
    }
    None
}

/// The swap that begins a new epoch.
async fn swap(
    service: &Service,
    why: Purpose<'_>,
    record: &mut DatabaseRecord,
    when: Condition,
) -> Written {
    ownership::begin_epoch(record);
    service.store.write(why, &keys::database(&record.name), record.encode(), when).await
}

#[derive(Default)]
pub(crate) struct Replayed {
    commits: usize,
    reading: Duration,
}

/// Takes into `record` what it has borrowed, brings it up to the end of the log of `dead`, and waits for
/// that to be sealed.
///
/// All the work is done while the sealer waits out the last read lease, so only the swap is left after that.
pub(crate) async fn inherit(
    service: &Service,
    why: Purpose<'_>,
    dead: Option<TermId>,
    record: &mut DatabaseRecord,
    steps: &mut Steps<'_>,
) -> Result<Replayed, Unreadable> {
    let Some(owner) = dead.or(record.owner.filter(|_| !record.borrowed.is_empty())) else {
        return Ok(Replayed::default());
    };
    let (commits, reading) = if dead.is_some() {
        read_log(service, why, owner, record, steps).await?
    } else {
        // An earlier claim of this term's, which served nothing.
        let borrowed = service.recovery_logs.following(&service.store, why, owner, record, vec![]);
        (Box::pin(borrowed).await?, Duration::ZERO)
    };
    steps.end("packs");
    let payer = why.account().cloned().unwrap_or_else(|| Account::own(&record.name));
    let memory = Charges::to_replay(&service.tasks, &service.memory.holder(&payer), &commits).await;
    let replayed = replay(&service.tasks, record, &commits).await;
    drop(memory);
    steps.end("replay");
    replayed.map_err(|damage| Unreadable::Damaged(Damaged { key: keys::packs(owner), damage }))?;
    let replayed = Replayed { commits: commits.len(), reading };
    drop(commits);
    if let Some(dead) = dead {
        reached(service, dead, TermState::Sealed).await?;
        steps.end("seal");
    }
    Ok(replayed)
}

/// The commits that follow `record`, and how long it took to read them once `dead` was fenced.
async fn read_log(
    service: &Service,
    why: Purpose<'_>,
    dead: TermId,
    record: &DatabaseRecord,
    steps: &mut Steps<'_>,
) -> Result<(Vec<LogRecord>, Duration), Unreadable> {
    let Some(known) = service.cluster.roster.record(dead) else {
        let missing = || Unreadable::Damaged(Damaged::at(&keys::term(dead))(Damage::Missing));
        return Err(service
            .cluster
            .read_term(dead)
            .await
            .map_or_else(missing, |_| Unreadable::Stale));
    };
    // It goes on beside the read that counts, which would otherwise begin its fetches anew.
    let read_ahead = async {
        if known.state == TermState::Sealing && matches!(why, Purpose::Recovery(_)) {
            service
                .recovery_logs
                .read_ahead(&service.cluster, &service.storage.caches, why, &known, record)
                .await;
        }
        std::future::pending::<()>().await;
    };
    let read = async {
        let mut fenced = reached(service, dead, TermState::Fenced).await?;
        if fenced.loss_of(&record.name).is_some() {
            reached(service, dead, TermState::Sealed).await?;
            service.mend(dead).await;
            fenced = reached(service, dead, TermState::Sealed).await?;
        }
        steps.end("fence");
        if fenced.superseded.includes(record) {
            return Err(Box::pin(why_superseded(&service.store, why, record)).await);
        }
        let Service { recovery_logs, cluster, storage, tasks, .. } = service;
        let began = tasks.now();
        let commits = recovery_logs.commits(cluster, &storage.caches, why, &fenced, record).await?;
        Ok((commits, tasks.now() - began))
    };
    unless(read_ahead, read).await.expect("reading ahead never ends")
}

/// Usually the record was replaced just after it was read. If it is still there, it has been put
/// back, and replaying the log onto it would give an older state than clients have seen.
async fn why_superseded(store: &Store, why: Purpose<'_>, record: &DatabaseRecord) -> Unreadable {
    match read_record(store, why, &record.name).await {
        Ok((now, _)) if now != *record => Unreadable::Stale,
        Ok(_) => Unreadable::Damaged(Damaged::at(&keys::database(&record.name))(Damage::Older)),
        Err(damaged) => Unreadable::Damaged(damaged),
    }
}

/// The term's record, once it is in `state` or a later one.
async fn reached(
    service: &Service,
    term: TermId,
    state: TermState,
) -> Result<Arc<TermRecord>, Unreadable> {
    let moved_on = || match service.cluster.roster.record(term) {
        Some(record) if broken!(ClaimBeforeTheSealEnds) => {
            (record.state >= TermState::Sealing).then_some(Ok(record))
        }
        Some(record) => (record.state >= state).then_some(Ok(record)),
        None => Some(Err(Unreadable::Stale)),
    };
    service.cluster.roster.await_seal(term);
    until(&service.cluster.roster.changed, moved_on).await
}
