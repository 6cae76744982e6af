//! Waking a database: deciding whether this term may have it, and seeing its [`Claim`] through.
//!
//! It takes three round trips to the first commit: the record, then its swap beside the layers' heads,
//! then the log. An heir makes no swap, and may have the record from a will's sheet.
//! A wake may be given up at any step before the swap is sent, and at none after.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, join};
use roost_breaks::broken;
use roost_format::keys::Shard;
use roost_format::{DatabaseRecord, Epoch, TermId, TermState, keys};
use roost_memory::tuning::OWED_PATIENCE;
use roost_memory::{OverShare, Use};
use roost_protocol::ownership;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tuning::bucket::LONGEST_WAIT_OF_PATIENCE;
use tokio_util::sync::CancellationToken;

use super::abandoned::release_in_slices;
use super::earlier_homes::{Found, Holder, Verdict};
use super::home::Home;
use super::open::OpenDatabase;
use super::table::Absent;
use super::{Service, Term};
use crate::cluster::messages::Released;
use crate::cluster::upgrade::notice_as_of;
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::steps::Steps;
use crate::runtime::tasks::{unless, until};
use crate::storage::catalogue::look_up_since;
use crate::storage::record::read_record;
use crate::tenants::DatabaseQuota;
use crate::tenants::memory::WakeCharge;
use crate::timeline::marker::Expected;
use crate::timeline::{Claim, Claimed, NotReplayed, marker, withdraw_deletion};
use crate::wal::recovery::Unreadable;
use crate::world::{Condition, Instant, Version};

const SEAL_EXPECTED: Duration = Duration::from_secs(1);
/// About a round of maintenance, which is what makes room for a wake.
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(500);

/// What leads to a wake.
pub(super) enum Lead {
    Request { may_claim: bool, looks_new: bool, may_glance: bool },
    HandedOver(Box<Released>),
}

pub(super) async fn wake(
    term: &Term,
    account: &Account,
    lead: Lead,
) -> Result<OpenDatabase, Absent> {
    let knows_format = CancellationToken::new();
    let learn_format = async {
        notice_as_of(&term.service.cluster, term.tasks.now()).await;
        knows_format.cancel();
        std::future::pending::<()>().await;
    };
    let woken = unless(learn_format, find_and_claim(term, account, lead, &knows_format));
    woken.await.expect("learning never ends")
}

async fn find_and_claim(
    term: &Term,
    account: &Account,
    lead: Lead,
    knows_format: &CancellationToken,
) -> Result<OpenDatabase, Absent> {
    let mut may_glance = matches!(lead, Lead::Request { may_claim: true, may_glance: true, .. });
    let (may_claim, mut looks_new, mut released) = match lead {
        Lead::Request { may_claim, looks_new, .. } => (may_claim, may_claim && looks_new, None),
        Lead::HandedOver(released) => (true, false, Some(released)),
    };
    let home = may_claim.then(|| Home::of(term, &account.database));
    let wake = Wake { term, account, home, began: term.tasks.now(), knows_format };
    // An earlier term's reading may be from before the pause that ended that term.
    term.service.backend.clock.until_read_since(term.began).await;
    loop {
        let mut steps = Steps::begin(&term.service.tasks);
        let is_vouched_for = released.is_some() || term.service.store.catalogue.exists();
        let is_handed_over = released.is_some();
        let (mut record, when, look_up) = match released.take() {
            Some(released) => (released.record, Condition::Matches(released.version), LookUp::Done),
            // If the guess is wrong the claim loses, and the record is read after all.
            None => wake.find_record(std::mem::take(&mut looks_new)).await?,
        };
        steps.end("record");
        if !wake.check_owner(&mut record).await? {
            continue;
        }
        // One that names an owner is judged once that owner's log has been read.
        let mut verdict = Verdict::Current;
        if record.owner.is_none() && !is_handed_over {
            verdict = wake.judge(&record, &when, Epoch(0), Home::has_moved).await?;
        }
        if verdict == Verdict::Stale {
            continue;
        }
        if let Condition::Matches(version) = &when
            && std::mem::take(&mut may_glance)
            && wake.may_stop_at(&record)
        {
            let record = Arc::new(record);
            // By then it would have gone to sleep again.
            let until = term.tasks.now() + term.service.config.sleep_after;
            term.glanced.keep(&term.service.memory.holder(account), &record, version, until);
            return Err(Absent::Asleep(record));
        }
        if when == Condition::Absent {
            wake.prepare_creation(&mut record).await?;
        }
        if !is_vouched_for && wake.learns_of_a_catalogue(&record).await? {
            continue;
        }
        match wake.open(record, when, (look_up, &mut verdict), steps).await? {
            Ok(database) => {
                if verdict == Verdict::CurrentAndNoHome {
                    let Service { earlier_homes, backend, .. } = &*term.service;
                    let is_asked =
                        earlier_homes.until_a_home(backend, wake.holder(), &database.name);
                    unless(is_asked, database.timeline.gate.vouched.hurry().until_complete()).await;
                }
                return Ok(database);
            }
            Err(Again::Changed) => {}
            Err(Again::NoRoom(refusal)) => wake.until_room(refusal).await?,
            Err(Again::TooLarge(dead)) => Box::pin(wake.release_from(dead)).await?,
        }
    }
}

/// When a record is held against the catalogue. A failover that is short of reads puts that off.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LookUp {
    Done,
    BesideTheReplay,
    /// A will lists it.
    UnlessInherited,
}

/// Why a wake must begin again, by reading the record.
enum Again {
    /// The record has changed since it was read, or may have.
    Changed,
    NoRoom(OverShare),
    /// The commits that this dead owner left do not fit in memory together.
    TooLarge(TermId),
}

struct Wake<'a> {
    term: &'a Term,
    account: &'a Account,
    /// `None` unless this node was asked as the database's home. It may then only resume a claim of its own.
    home: Option<Home<'a>>,
    began: Instant,
    /// Cancelled once this node knows of any upgrade that had finished when the wake began.
    knows_format: &'a CancellationToken,
}

impl<'a> Wake<'a> {
    async fn find_record(
        &self,
        looks_new: bool,
    ) -> Result<(DatabaseRecord, Condition, LookUp), Absent> {
        let sheets = &self.term.writer.sheets;
        loop {
            let has_a_copy = sheets.until_there_is_a_copy(&self.account.database);
            if let Some(read) = unless(has_a_copy, self.read_record(looks_new)).await {
                return read;
            }
            if let Some((record, version)) = Box::pin(sheets.take(self.account)).await {
                return Ok((record, Condition::Matches(version), LookUp::UnlessInherited));
            }
        }
    }

    async fn read_record(
        &self,
        looks_new: bool,
    ) -> Result<(DatabaseRecord, Condition, LookUp), Absent> {
        // Many clients begin with `CREATE TABLE IF NOT EXISTS`. In a failover that is short of reads, the
        // guess would spend each database's turn on its marker, and its record might never get one.
        let Service { storage, store, cluster, .. } = &*self.term.service;
        let is_failover = || storage.is_inheriting() || !cluster.roster.sealing_terms().is_empty();
        let looks_new = looks_new && (store.wait_for_reads().is_zero() || !is_failover());
        let is_in_a_rush = !store.wait_for_reads().is_zero()
            && (is_failover() || cluster.roster.has_a_sealed_log());
        let read = marker::find_record(
            &self.term.writer,
            self.account,
            Expected { looks_new, is_in_a_rush },
        );
        let read = unless(self.until_home(Home::has_moved), read);
        let read = unless(self.until_over_its_share(), read).await;
        let (record, when) = read.ok_or_else(over_its_share)?.ok_or(Absent::HomeMoved)??;
        let look_up = match record.owner.filter(|_| is_in_a_rush) {
            None => LookUp::Done,
            Some(owner) if cluster.roster.record(owner).is_some_and(|it| it.bequeaths(&record)) => {
                LookUp::UnlessInherited
            }
            Some(_) => LookUp::BesideTheReplay,
        };
        Ok((record, when, look_up))
    }

    /// A damaged part of the catalogue vouches for nothing.
    async fn vouched_epoch(&self, look_up: LookUp) -> Epoch {
        if look_up == LookUp::Done || broken!(ARushLooksNothingUp) {
            return Epoch(0);
        }
        let (store, why) = (&self.term.service.store, Purpose::Recovery(self.account));
        let testimony = look_up_since(store, why, &self.account.database, self.began).await;
        testimony.ok().flatten().map_or(Epoch(0), |entry| entry.epoch)
    }

    /// This term's own log may have an epoch that it inherited and never wrote, and a claim goes above that.
    fn holder(&self) -> Holder {
        Holder { term: self.term.id, since: self.term.began, logged: Epoch(0) }
    }

    async fn judge(
        &self,
        record: &DatabaseRecord,
        when: &Condition,
        vouched: Epoch,
        has_moved: fn(&Home<'a>) -> bool,
    ) -> Result<Verdict, Absent> {
        let (service, holder) = (&self.term.service, self.holder());
        let found = Found { record, when, vouched };
        let why = Purpose::Recovery(self.account);
        let verdict = service.earlier_homes.judge(&service.backend, why, Some(holder), found);
        Ok(unless(self.until_home(has_moved), Box::pin(verdict))
            .await
            .ok_or(Absent::HomeMoved)??)
    }

    /// Fails if the database is another's to serve. False if the record must be read again. One whose heir is
    /// dead too becomes that heir's claim.
    async fn check_owner(&self, record: &mut DatabaseRecord) -> Result<bool, Absent> {
        let (Term { service, writer, id, .. }, mut owner) = (self.term, record.owner);
        if let Some(dead) = ownership::predecessor(record, *id) {
            if is_in_office(service, dead).await {
                return Err(Absent::OwnedBy(dead));
            }
            writer.sheets.note_record_of(dead);
            // Until the seal has ended a home does better to read the log, and asks for the heir after that.
            let roster = &service.cluster.roster;
            let state = match self.home {
                Some(_) => roster.record(dead).map(|record| record.state),
                None => roster.latest_state(dead),
            };
            if state == Some(TermState::Sealed) {
                let Some(heir) = unless_stale(service.backend.heir_of(record).await)? else {
                    return Ok(false);
                };
                owner = heir.or(owner);
            }
        }
        if let Some(heir) = owner.filter(|heir| heir != id && owner != record.owner) {
            if !broken!(AWillIsNotFollowed) && is_in_office(service, heir).await {
                return Err(Absent::OwnedBy(heir));
            }
            let followed = service.backend.follow_will(Purpose::Recovery(self.account), record);
            if unless_stale(Box::pin(followed).await)?.is_none() {
                return Ok(false);
            }
        }
        if self.home.is_none() && owner != Some(*id) {
            return Err(Absent::Unclaimed);
        }
        Ok(true)
    }

    /// Whether the fleet has been upgraded to format 5 unnoticed, so that the record must be read again beside its entry.
    async fn learns_of_a_catalogue(&self, record: &DatabaseRecord) -> Result<bool, Absent> {
        let Service { store, config, .. } = &*self.term.service;
        store.catalogue.note_format(record.format());
        // A dead owner's log is read meanwhile, and vouches for its record.
        if record.owner.is_none() && record.format() < config.format {
            let known = unless(self.until_home(Home::has_moved), self.knows_format.cancelled());
            known.await.ok_or(Absent::HomeMoved)?;
        }
        Ok(store.catalogue.exists())
    }

    /// Whether a record is a whole database that exists, and only one request wants it.
    fn may_stop_at(&self, record: &DatabaseRecord) -> bool {
        (record.owner.is_none() || broken!(AGlanceTrustsASeal))
            && record.has_marker
            && record.page_count > 0
            && !self.term.databases.is_wake_shared(&record.name)
    }

    /// For a name that has no record. Fails unless one of the wake's callers may create or reserve it.
    async fn prepare_creation(&self, record: &mut DatabaseRecord) -> Result<(), Absent> {
        let Term { service, databases, .. } = self.term;
        let Some(creator) = databases.creator(&record.name) else {
            if databases.is_reservation_wanted(&record.name) {
                record.is_void_if_empty = true;
                return Ok(());
            }
            confirm_unused(service, self.account).await?;
            return Err(Absent::Unused);
        };
        // A quota counts a database from its first page, so under one it exists only from then.
        record.is_void_if_empty = service.quotas.has_a_say(&record.name, &creator);
        Ok(())
    }

    fn is_creation_wanted(&self) -> bool {
        self.term.databases.is_creation_wanted(&self.account.database, self.term.tasks.now())
    }

    /// Claims the database while it reads the heads of its layers.
    async fn open(
        &self,
        record: DatabaseRecord,
        when: Condition,
        scrutiny: (LookUp, &mut Verdict),
        mut steps: Steps<'_>,
    ) -> Result<Result<OpenDatabase, Again>, Absent> {
        let (service, account) = (&self.term.service, self.account);
        let holder = service.memory.holder(account);
        let mut memory = match WakeCharge::new(holder, &record) {
            Ok(memory) => memory,
            Err(refusal) => return Ok(Err(Again::NoRoom(refusal))),
        };
        let unread = record.layers.iter().filter(|_| !memory.covers_replies());
        let unread = unread.map(|layer| layer.id).collect();
        let (previous, is_new) = (record.owner, when == Condition::Absent);
        let dead = ownership::predecessor(&record, self.term.id);
        let is_failover = (dead.and_then(|owner| service.cluster.roster.record(owner)))
            .is_some_and(|owner| owner.state.is_being_sealed());

        let _claiming = dead.map(|_| service.store.begin_claim_from_the_dead());
        let _precedence = dead.map(|_| service.storage.give_precedence(&record.name));
        if is_failover {
            service.storage.prefetcher.make_way(service.tasks.now());
        }
        let heads = service.storage.open_layers(account, &record, memory.read_replies_at());
        let (claimed, heads) =
            join(self.claim(record, when, scrutiny, &mut memory, &mut steps), heads).await;
        let claimed = match claimed? {
            Ok(claimed) => claimed,
            Err(again) => return Ok(Err(again)),
        };
        if is_new && claimed.record.rests_on_marker() && !self.is_creation_wanted() {
            // Its clients may have looked since, and found no database. The next claim abandons it.
            return Ok(Err(Again::Changed));
        }
        let layers = match heads {
            Ok(layers) => layers,
            // Unless the record is still ours, the next owner may have merged the layer away.
            Err(_) if !self.is_current(&claimed.version).await? => return Ok(Err(Again::Changed)),
            Err(damaged) => return Err(damaged.into()),
        };
        steps.end("layers");
        let Claimed { record, commits, has_borrowed, .. } = &claimed;
        tracing::debug!(name = %record.name, commits, bytes = record.inline_bytes(), has_borrowed, ms = %steps, "claimed");
        if is_failover {
            service.storage.prefetcher.make_way(service.tasks.now());
        }
        let timeline = claimed.open(layers, unread);
        let quota = DatabaseQuota::new(service.quotas.clone(), &timeline, previous.is_some());
        let holder = service.memory.holder(account);
        Ok(Ok(OpenDatabase::new(&service.engine, timeline, quota, &holder, service.tasks.now())))
    }

    async fn claim(
        &self,
        record: DatabaseRecord,
        when: Condition,
        (look_up, verdict): (LookUp, &mut Verdict),
        memory: &mut WakeCharge,
        steps: &mut Steps<'_>,
    ) -> Result<Result<Claimed<'a>, Again>, Absent> {
        let dead = ownership::predecessor(&record, self.term.id);
        let is_latest = record.format() >= self.term.service.config.format;
        let announces_deletion = record.head().announces_deletion();
        let mut claim = Claim::new(&self.term.writer, self.account, record, when.clone());
        let mut must_spill = Ok(false);
        let replay = claim.replay(steps, |replayed| {
            must_spill = memory.take_in(replayed);
            must_spill == Ok(true)
        });
        let vouched = self.vouched_epoch(look_up).boxed().shared();
        let early =
            OptionFuture::from((look_up == LookUp::BesideTheReplay).then(|| vouched.clone()));
        let replay = join(replay, early).map(|(replayed, _)| replayed);
        let replayed = match dead {
            None => Some(replay.await),
            Some(_) => unless(self.until_home(Home::has_moved_from_newcomer), replay).await,
        };
        match replayed.ok_or(Absent::HomeMoved)? {
            Ok(()) => {}
            Err(NotReplayed::TooLarge(dead)) => return Ok(Err(Again::TooLarge(dead))),
            Err(NotReplayed::Unreadable(Unreadable::Stale)) => return Ok(Err(Again::Changed)),
            Err(NotReplayed::Unreadable(Unreadable::Damaged(damaged))) => {
                // No claim can land, so nothing else would make a dead node's late deletion lose.
                if announces_deletion {
                    let store = &self.term.service.store;
                    Box::pin(withdraw_deletion(store, self.account)).await;
                }
                return Err(damaged.into());
            }
        }
        if let Err(refusal) = must_spill {
            return Ok(Err(Again::NoRoom(refusal)));
        }
        let Term { id, service, writer, tasks, .. } = self.term;
        let heir =
            if dead.is_some() { service.backend.heir_of(claim.record()).await } else { Ok(None) };
        let has_taken = match unless_stale(heir)? {
            Some(None) => false,
            Some(Some(heir)) if heir == *id => writer.inheritance.take(claim.record(), tasks.now()),
            Some(Some(_)) if broken!(AWillIsNotFollowed) => false,
            _ => return Ok(Err(Again::Changed)),
        };
        if !is_latest && !self.knows_format.is_cancelled() {
            // A claim in an earlier format than the fleet's would lack what the upgrade promised.
            let known = unless(self.until_home(Home::has_moved), self.knows_format.cancelled());
            known.await.ok_or(Absent::HomeMoved)?;
        }
        claim.settle_creation(self.is_creation_wanted()).await;
        if claim.record().owner.is_some() {
            // Nobody else can have swapped a record that this term has just taken. Its will leads every reader here, too.
            let vouched = if has_taken { Epoch(0) } else { vouched.await };
            match self.judge(claim.record(), &when, vouched, Home::has_moved_from_newcomer).await? {
                Verdict::Stale => return Ok(Err(Again::Changed)),
                _ if has_taken => {}
                current => *verdict = current,
            }
        }
        if has_taken && is_latest && claim.is_plain().await {
            service.metrics.inheritances.inc();
            return Ok(claim.inherit().ok_or(Again::Changed));
        }
        claim.place_commits().await;
        // A move has had its turn at the bucket while the database still served, so its claim joins no queue.
        let _turn = if self.term.databases.was_handed_over(&self.account.database) {
            None
        } else {
            Some(
                unless(self.until_over_its_share(), claim.turn())
                    .await
                    .ok_or_else(over_its_share)?,
            )
        };
        let claimed = claim.swap().await;
        steps.end("swap");
        Ok(claimed.ok_or(Again::Changed))
    }

    /// Does what a sweep would, so that the next claim finds a sleeper and has nothing to replay.
    async fn release_from(&self, dead: TermId) -> Result<(), Damaged> {
        let (service, why) = (&self.term.service, Purpose::Recovery(self.account));
        let (mut record, when) = read_record(&service.store, why, &self.account.database).await?;
        if let Some(owner) = record.owner.filter(|&owner| owner != dead)
            && service.cluster.peer(owner).await.is_some()
        {
            return Ok(());
        }
        let Some(heir) = unless_stale(service.backend.heir_of(&record).await)? else {
            return Ok(());
        };
        if heir == Some(self.term.id) {
            self.term.writer.inheritance.take(&record, self.term.tasks.now());
        } else if unless_stale(service.backend.follow_will(why, &mut record).await)?.is_none() {
            return Ok(());
        }
        if record.owner == Some(dead) {
            release_in_slices(service, why, dead, &mut record, when).await?;
        }
        Ok(())
    }

    /// Waits some seconds for checkpoints and sleeps to free the memory that was refused. The wake has let go
    /// of all that it read, since nothing would pay for that meanwhile.
    async fn until_room(&self, refusal: OverShare) -> Result<(), Absent> {
        let (tasks, holder) = (&self.term.tasks, self.term.service.memory.holder(self.account));
        while tasks.now() < self.began + OWED_PATIENCE {
            let pause = tasks.sleep_about(LOOK_FOR_ROOM_EVERY);
            unless(self.until_home(Home::has_moved), pause).await.ok_or(Absent::HomeMoved)?;
            if holder.try_charge_again(Use::Databases, refusal.wanted_bytes).is_ok() {
                return Ok(());
            }
        }
        Err(Failure::from(refusal).into())
    }

    /// Returns once the database's home `has_moved`, and never if this node was not asked as its home.
    async fn until_home(&self, has_moved: fn(&Home<'a>) -> bool) {
        let changed = &self.term.service.cluster.roster.changed;
        until(changed, || has_moved(self.home.as_ref()?).then_some(())).await;
    }

    /// Returns if a wake is still queued for the bucket when the time of its last request is nearly up. The
    /// queue is fair, so its tenant is asking for more than its share, and would otherwise fill the node with
    /// wakes that nobody waits for. One whose client keeps retrying keeps its place.
    async fn until_over_its_share(&self) {
        let (Term { tasks, service, databases, .. }, account) = (self.term, self.account);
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

    /// Whether the record in the bucket still has this version.
    async fn is_current(&self, version: &Version) -> Result<bool, Damaged> {
        let (store, why) = (&self.term.service.store, Purpose::Client(self.account));
        let (_, when) = read_record(store, why, &self.account.database).await?;
        Ok(when == Condition::Matches(version.clone()))
    }
}

/// Must pass before a client is told that a name has no record, unless a conditional write has shown that.
/// A store that denies an object to readers may still list it, which matters only until the catalogue is complete.
pub(super) async fn confirm_unused(service: &Service, account: &Account) -> Result<(), Failure> {
    let key = keys::database(&account.database);
    if !service.store.catalogue.is_complete(Shard::of_name(&account.database))
        && Box::pin(service.store.is_listed(Purpose::Client(account), &key)).await
    {
        return Err(Failure::retry(format_args!("The bucket lists {key}, but did not give it")));
    }
    if service.backend.written.txid(&account.database).is_some() {
        return Err(Failure::retry(format_args!(
            "This node has written {key}, but the bucket did not give it"
        )));
    }
    Ok(())
}

/// `None` if the database's record must be read again.
fn unless_stale<T>(found: Result<T, Unreadable>) -> Result<Option<T>, Damaged> {
    match found {
        Ok(found) => Ok(Some(found)),
        Err(Unreadable::Stale) => Ok(None),
        Err(Unreadable::Damaged(damaged)) => Err(damaged),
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
