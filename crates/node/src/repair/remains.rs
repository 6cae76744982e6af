//! Reading what is left of a damaged database, and the swap that puts new contents in its place.

use bytes::Bytes;
use futures::future::join_all;
use roost_format::catalogue::Entry;
use roost_format::v1::FormerKey;
use roost_format::{CreationMarker, Damage, DatabaseRecord, Epoch, Format, Stored, TxId, keys};
use roost_protocol::idempotency::IdempotencyIndex;
use roost_protocol::ownership::{begin_epoch, predecessor};
use roost_protocol::scheduler::Account;

use super::write_off::{changing, is_sealed, read_marker, write_off};
use super::{lost_keys, lost_owner, sound_commits};
use crate::cluster::admin::{Answer, Contents, Replacement};
use crate::cluster::indexing;
use crate::cluster::keepers::Receipt;
use crate::cluster::vouching::vouch;
use crate::policy::Policy;
use crate::replies::{Finder, Found, Identity, KeyUse, replacements};
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::scheduler::Scheduler;
use crate::runtime::steps::Steps;
use crate::storage::catalogue::look_up;
use crate::storage::catalogue::stand_in::least_epoch;
use crate::storage::layer::{Layer, has_live_idempotency_records};
use crate::storage::record::{is_from_a_backup, is_marked};
use crate::storage::store::Written;
use crate::timeline::{
    Backend, NewContents, Spill, Writer, announce_deletion_if, announce_in_front, inherit, marker,
};
use crate::wal::recovery::Unreadable;
use crate::world::{Condition, Version};

/// More claims than any database sees between two losses, and in thousands, more commits.
const LEAST_JUMP: u64 = 1 << 30;

/// As much of a database as can be read.
pub(super) struct Remains {
    pub record: DatabaseRecord,
    when: Condition,
    /// An epoch that the catalogue knows it to have reached.
    vouched: Epoch,
    lost: Lost,
    /// A layer that cannot be read has idempotency records that have not expired.
    lacks_keys: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lost {
    /// At most some layers.
    Layers,
    /// Commits in a sealed log.
    Commits,
    /// The record of its owner's term, which therefore cannot be sealed.
    Term,
    /// Its own record, or the latest copy of that, so nothing says who owns it.
    Record,
}

/// `epoch` and `txid` never start again, so where their last values are lost they jump past any that they
/// can have had. Each jump is kept for the next, both in the creation marker and in the name of an
/// empty object, which no damage to bytes can reach. Should both be lost, the wall clock is left: no
/// database has had a claim in each millisecond, or a commit in each microsecond.
///
/// A restored fleet counts from its first epoch. That is left out of the `txid`, which must stay below
/// 2^53 for clients in JavaScript, however often a fleet is restored.
pub(super) struct Jump {
    pub marker: CreationMarker,
    when: Condition,
}

impl Remains {
    /// `None` if the name has no record, no marker and no entry, so that the damage is not the database's own.
    pub async fn find(writer: &Writer, account: &Account) -> Result<Option<Self>, Failure> {
        let (backend, name, why) = (&writer.backend, &account.database, Purpose::Client(account));
        let (key, written) = (keys::database(name), backend.written.txid(name));
        // Before the record is read, so that it cannot be of a later claim.
        let testimony = look_up(&backend.store, why, name).await;
        let entry = testimony.clone().ok().flatten();
        let mut vouched = entry.map_or(Epoch(0), |entry| entry.epoch);
        let decode = |bytes: &Bytes| match DatabaseRecord::decode(bytes)? {
            record if record.name == *name => Ok(record),
            _ => Err(Damage::Misplaced),
        };
        let (read, when) = match backend.store.get_checked(why, &key, None, decode).await {
            Some((object, read)) => (read, Condition::Matches(object.version)),
            None if entry.is_some() || is_marked(&backend.store, why, name).await => {
                (Err(Damage::Missing), Condition::Absent)
            }
            None => return Ok(None),
        };
        let read = match read {
            Ok(record) if is_from_a_backup(&backend.store, why, &record).await => {
                Err(Damage::FromABackup)
            }
            read => read,
        };
        // A record whose last commits are in a log counts as lost too. That errs on the safe side, with a jump.
        if let (Err(_), Ok(record)) = (testimony, &read) {
            vouched = least_epoch(&backend.store, why, record).await;
        }
        writer.inheritance.forgo(name);
        let (mut record, mut lost) = match read {
            Ok(record) if Some(record.txid) < written || record.epoch < vouched => {
                (record, Lost::Record)
            }
            Ok(record) => match predecessor(&record, writer.term) {
                Some(owner) if !is_sealed(backend, why, owner).await? => (record, Lost::Term),
                _ => (record, Lost::Layers),
            },
            Err(damage) => {
                write_off(backend, why, Damaged { key, damage }).await?;
                (DatabaseRecord::unused(name.clone()), Lost::Record)
            }
        };
        if lost == Lost::Layers && predecessor(&record, writer.term).is_some() {
            lost = Box::pin(follow_will(writer, why, &mut record)).await?;
        }
        Ok(Some(Self { record, when, vouched, lost, lacks_keys: false }))
    }

    /// Takes in its dead owner's commits and its layers' idempotency records, as far as they can be
    /// read, and looks there for an earlier copy of the request.
    pub async fn recall(
        &mut self,
        writer: &Writer,
        scheduler: &Scheduler,
        account: &Account,
        replacement: &Replacement,
        former_key: Option<&FormerKey>,
    ) -> Result<Option<Answer>, Failure> {
        let (backend, why, record) = (&writer.backend, Purpose::Client(account), &mut self.record);
        if self.lost == Lost::Layers {
            let dead = predecessor(record, writer.term);
            match inherit(backend, why, dead, record, &mut Steps::begin(&writer.tasks)).await {
                Ok(_) => {}
                Err(Unreadable::Stale) => return Err(changing()),
                Err(Unreadable::Damaged(damaged)) => {
                    write_off(backend, why, damaged).await?;
                    self.lost = Lost::Commits;
                }
            }
        }
        if matches!(self.lost, Lost::Commits | Lost::Term) && !replacement.kind.is_deletion() {
            Box::pin(sound_commits::inherit(writer, account, record)).await?;
        }
        let mut index = IdempotencyIndex::default();
        let open = |&layer| Layer::open(&backend.storage, account, layer, record.age);
        let opened = join_all(record.layers.iter().rev().map(open)).await;
        for (layer, opened) in record.layers.iter().rev().zip(opened) {
            match opened {
                Ok((_, blocks)) => blocks.into_iter().for_each(|block| index.push_block(block)),
                Err(damaged) => {
                    write_off(backend, why, damaged).await?;
                    self.lacks_keys |= has_live_idempotency_records(layer, record.age);
                }
            }
        }
        record.idempotency_records.drain(..).for_each(|block| index.push_block(block));
        index.expire(record.age);
        record.idempotency_records = index.blocks_from(0).map(|(_, it)| it.clone()).collect();
        let holder = backend.memory.holder(account);
        let look_up = |key| Some(Found { kept: index.look_up(key)?, layer: None });
        let finder = Finder {
            tasks: &writer.tasks,
            scheduler,
            store: &backend.store,
            holder: &holder,
            held_bytes: 0,
        };
        match finder.key_use(look_up, Identity::of(replacement), former_key).await? {
            KeyUse::Nothing => Ok(None),
            KeyUse::ThisRequest(record) => Ok(Some(replacements::recall(&record))),
            KeyUse::AnotherRequest(_) => Err(unbound(Failure::key_reused())),
        }
    }

    /// Whether the record of an earlier replacement may be among what is lost. It is never in a log alone.
    pub fn may_lack_replacements(&self) -> bool {
        self.lacks_keys || self.lost == Lost::Record
    }

    /// Returns once no owner can be serving the database.
    pub async fn wait_out_owner(&self, writer: &Writer, account: &Account) -> Result<(), Failure> {
        let unrecorded = match self.lost {
            Lost::Layers | Lost::Commits => Vec::new(),
            Lost::Term => Vec::from_iter(self.record.owner),
            Lost::Record => lost_owner::ask_every_term(writer, account).await?,
        };
        lost_owner::fence(writer, account, &unrecorded).await?;
        // The term's record that is lost may have named an heir.
        if self.lost == Lost::Term && self.record.format() >= Format::V5 {
            let mut others = lost_owner::ask_every_term(writer, account).await?;
            others.retain(|term| !unrecorded.contains(term));
            lost_owner::fence(writer, account, &others).await?;
        }
        Ok(())
    }

    /// If the record names an owner that has been [waited out](Self::wait_out_owner), no claim could land. The
    /// announcement then goes in beside that owner's name, so that a listing asks this node all the same.
    pub async fn announce_deletion(&mut self, writer: &Writer, account: &Account) {
        if self.lost == Lost::Record {
            let judged = (writer.term, self.when.clone());
            self.when = announce_in_front(&writer.backend.store, account, judged).await;
            return;
        }
        if predecessor(&self.record, writer.term).is_none() {
            return;
        }
        let is_judged = |_: &_, version: &Version| self.when == Condition::Matches(version.clone());
        if let Some((_, version)) =
            announce_deletion_if(&writer.backend.store, account, is_judged).await
        {
            self.when = Condition::Matches(version);
        }
    }

    /// `None` if the last `epoch` and `txid` are known.
    pub async fn jump(
        &self,
        backend: &Backend,
        account: &Account,
    ) -> Result<Option<Jump>, Failure> {
        if self.lost == Lost::Layers {
            return Ok(None);
        }
        let (marker, when) = read_marker(backend, account).await?;
        let marker = marker.unwrap_or_else(|| lost_keys::marker_with_notice(backend));
        let why = Purpose::Client(account);
        let listed = backend.store.list(why, &keys::jumps(&self.record.name), None).await;
        let listed = listed.iter().filter_map(|key| keys::number_of(key)).map(Epoch);
        let earlier = listed.fold(marker.jumped_to.max(self.vouched), Epoch::max);
        let Epoch(first) = backend.store.unused_epoch().await;
        let by_the_clock = first.saturating_add(backend.tasks.wall_clock().as_millis() as u64);
        let by_the_txid = Epoch(first.saturating_add(self.record.txid.0 / 1000));
        let past_the_known =
            earlier.max(self.record.epoch).max(by_the_txid).0.saturating_add(LEAST_JUMP);
        let jumped_to = Epoch(by_the_clock.max(past_the_known));
        Ok(Some(Jump { marker: CreationMarker { jumped_to, ..marker }, when }))
    }

    /// `None` unless the swap is known to have won. Otherwise it also gives the receipts of the catalogue and the index.
    pub async fn replace(
        self,
        writer: &Writer,
        policy: &Policy,
        account: &Account,
        replacement: &Replacement,
        contents: &Contents,
        jump: Option<Jump>,
    ) -> Option<(Answer, [Receipt; 2])> {
        let (backend, why) = (&writer.backend, Purpose::Client(account));
        let Self { record: mut old, when, lost, lacks_keys, .. } = self;
        let lacks_keys = lacks_keys || jump.is_some();
        if lacks_keys {
            lost_keys::age_past_every_baton(
                &mut old,
                jump.as_ref().map(|jump| jump.marker.jumped_to),
            );
        }
        let (mut epoch, mut txid) = (old.epoch, old.txid);
        let mut has_lost_pins = false;
        if let Some(Jump { marker, when }) = jump {
            epoch = marker.jumped_to;
            has_lost_pins = lost == Lost::Record && marker.verdicts.has_lent;
            let own_epochs = epoch.0 - backend.store.unused_epoch().await.0;
            txid = txid.max(TxId(own_epochs.saturating_mul(1000)));
            if !marker::write(backend, account, &marker, when).await {
                return None;
            }
            let key = keys::jump(&old.name, epoch);
            backend.store.write(why, &key, Bytes::new(), Condition::Absent).await;
        }
        let own_serial = (old.owner == Some(writer.term)).then_some(old.serial);
        let existed = lost != Lost::Layers || old.exists_with(old.page_count);
        let new = NewContents::new(replacement, contents, existed);
        let mut record = new.record_after(writer, DatabaseRecord { txid, ..old.clone() }).await;
        if lacks_keys {
            lost_keys::leave_notice(backend, &mut record);
        }
        // `recall` has replayed into the old record every commit that can be read.
        new.carry_history(backend, Default::default(), &old, &mut record).await;
        if has_lost_pins {
            backend.keep_for_unknown_forks(&mut record, epoch);
        }
        backend.return_loans(&mut record).await;
        let spill = Spill::write(writer, why, &mut record).await;
        lost_keys::note_replacement(backend, account, record.has_marker, replacement).await;
        // Those writes may have stalled, and nothing has been given up yet.
        policy.authorize(replacement.caller, Some(&account.tenant)).ok()?;
        record.epoch = epoch;
        begin_epoch(&mut record);
        let key = keys::database(&record.name);
        let Written::Won(_) = backend.store.write(why, &key, record.encode(), when).await else {
            return None;
        };
        tracing::warn!(name = %record.name, "a damaged database has been deleted or replaced");
        let entry = vouch(&backend.cluster, &record.name, Entry::of(&record));
        let change =
            indexing::enter_record(&backend.cluster, &record, old.due_ms(), new.may_have_timers);
        spill.map(Spill::named);
        own_serial.inspect(|&serial| writer.wal.serials.lock().retire(serial));
        Some((replacements::recall(&new.idempotency_record), [entry, change]))
    }
}

/// For a record whose owner is sealed. If it has passed to another term, that must be over too.
async fn follow_will(
    writer: &Writer,
    why: Purpose<'_>,
    record: &mut DatabaseRecord,
) -> Result<Lost, Failure> {
    let backend = &writer.backend;
    let heir = backend.heir_of(record).await.map_err(|_| changing())?;
    let Some(heir) = heir.filter(|&heir| heir != writer.term) else { return Ok(Lost::Layers) };
    let is_sealed = is_sealed(backend, why, heir).await?;
    let lost = match backend.follow_will(why, record).await {
        Ok(()) => Lost::Layers,
        Err(Unreadable::Stale) => return Err(changing()),
        Err(Unreadable::Damaged(damaged)) => {
            write_off(backend, why, damaged).await?;
            // Nothing says where the testator's commits end, so those of the heir cannot follow them.
            record.pass_to(heir, record.txid);
            Lost::Commits
        }
    };
    Ok(if is_sealed { lost } else { Lost::Term })
}

/// No key can be bound to a refusal here, so none must pass for final. `KEYS_LOST` never speaks for
/// another copy.
pub(super) fn unbound(refusal: Failure) -> Failure {
    match refusal {
        Failure::BadRequest { code, message } if code != Failure::KEYS_LOST => {
            Failure::Damaged(format!(
                "The database is damaged, and this copy of the request did not replace it. {message}"
            ))
        }
        other => other,
    }
}
