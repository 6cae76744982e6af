//! Deleting a database that is too damaged to wake, or putting an imported file in its place.
//!
//! The damage may yet be repaired, and the import may yet be refused. So nothing is given up before the
//! one swap that replaces the database, which is a claim and a release at once. It is conditional on the
//! version of the record that was judged, and is sent only when no owner can be serving: the record names
//! none, or a term whose log has been ended, or this one, whose seat the [`Wreck`] holds. An import's layers bear the
//! epoch that the swap ends, and are safe from a search for orphans just as a [spill](crate::timeline::spill) is.
//!
//! The idempotency records that can still be read are carried over, with a [notice](super::lost_keys) if any cannot.

use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::join_all;
use roost_format::{
    CreationMarker, Damage, DatabaseName, DatabaseRecord, Epoch, Stored, TermId, TermRecord,
    TermState, TxId, keys,
};
use roost_protocol::idempotency::IdempotencyIndex;
use roost_protocol::log::READ_LEASE_OUTLASTED;
use roost_protocol::ownership::{begin_epoch, predecessor};
use roost_protocol::scheduler::Account;
use tokio::sync::Mutex;

use super::lost_keys;
use crate::cluster::admin::{AdminKind, AdminOp, Answer, Contents, Pin, Replacement};
use crate::cluster::envelope::ask;
use crate::cluster::messages::{Call, Message};
use crate::cluster::roster::Peer;
use crate::cluster::{membership, unlisted};
use crate::database::claim::inherit;
use crate::database::replace::{own_record, recall, replaced};
use crate::database::{Service, Term};
use crate::replies::repeats;
use crate::replies::repeats::KeyUse;
use crate::request::{Damaged, Failure};
use crate::runtime::purpose::Purpose;
use crate::runtime::steps::Steps;
use crate::storage::layer::{Layer, has_live_idempotency_records};
use crate::storage::record::is_marked;
use crate::storage::store::Written;
use crate::tenants::memory::Charges;
use crate::tenants::quota::ask_to_replace;
use crate::timeline::gc::GcIntent;
use crate::timeline::marker;
use crate::timeline::pins::Pins;
use crate::timeline::spill::Spill;
use crate::wal::recovery::Unreadable;
use crate::wal::{Unfenced, fence_without_record};
use crate::world::{Condition, Instant, Runtime};

/// More claims than any database sees between two losses, and in thousands, more commits.
const LEAST_JUMP: u64 = 1 << 30;

/// What is left of a wake that found damage. It keeps the database's seat, so no other wake begins here.
pub(crate) struct Wreck(Arc<Mutex<Option<Standing>>>);

/// `None` once the seat has been given up.
struct Standing {
    until: Instant,
    pins: Pins,
}

impl Wreck {
    pub fn new(until: Instant) -> Arc<Self> {
        Arc::new(Self(Arc::new(Mutex::new(Some(Standing { until, pins: Pins::default() })))))
    }

    /// Gives the seat up when its time is over, which an import puts off for as long as it writes layers.
    pub async fn expire(&self, term: &Term, name: &DatabaseName) {
        loop {
            let mut standing = self.0.lock().await;
            let Some(Standing { until, .. }) = *standing else { return };
            if term.tasks.now() >= until {
                *standing = None;
                return term.databases.free_seat(name);
            }
            drop(standing);
            term.tasks.sleep(until - term.tasks.now()).await;
        }
    }
}

/// For an operation whose wake has failed with `damage`.
pub(crate) async fn serve(
    term: &Arc<Term>,
    call: &Call,
    what: &AdminOp,
    damage: Failure,
) -> Result<Answer, Failure> {
    let (service, account) = (&term.service, call.account());
    let (replacement, epoch) = match what {
        AdminOp::Announce(pin) | AdminOp::Stay(pin) => (None, Some(pin.epoch)),
        AdminOp::Prepare(it) if it.kind != AdminKind::Fork => (Some(*it), None),
        AdminOp::Replace(it, contents) if it.kind != AdminKind::Fork => (Some(*it), contents.epoch),
        AdminOp::Refuse(it, refusal) if it.kind != AdminKind::Fork => {
            return Err(unbound(refusal.clone()));
        }
        _ => return Err(damage),
    };
    let wreck = term.databases.wreck(&call.name).ok_or_else(changing)?;
    let mut seat = wreck.0.clone().lock_owned().await;
    let standing = seat.as_mut().ok_or_else(changing)?;
    let mut remains = Remains::find(term, &account).await?.ok_or(damage)?;
    let holder = service.memory.holder(&account);
    let memory = Charges::to_wake(&holder, &remains.record)?;
    if let Some(replacement) = &replacement
        && let Some(answer) = remains.recall(term, &account, replacement).await?
    {
        return Ok(answer);
    }
    // A replacement's key is never in a log alone.
    let may_be_lost = remains.lacks_keys || remains.lost == Lost::Record;
    if let Some(replacement) = replacement.filter(|_| may_be_lost) {
        lost_keys::check_replacement(service, call, replacement.key).await?;
    }
    let pin = Pin::to(&remains.record);
    match epoch {
        Some(epoch) if epoch < pin.epoch => return Ok(Answer::EpochOver),
        Some(epoch) if epoch > pin.epoch => return Err(changing()),
        _ => {}
    }
    let AdminOp::Replace(replacement, contents) = what else {
        if let AdminOp::Announce(_) = what {
            let gc_intent = GcIntent::begin_upload(term, &account).await?;
            standing.pins.expect_layers(gc_intent, term.tasks.now());
        }
        standing.pins.extend(pin, term.tasks.now());
        standing.until = term.tasks.now() + Pin::LASTS;
        return Ok(Answer::Ready(pin));
    };

    remains.wait_out_owner(term, &account).await?;
    let jump = remains.jump(service, &account).await?;
    let last_epoch = jump.as_ref().map_or(remains.record.epoch, |jump| jump.marker.jumped_to);
    ask_to_replace(service, &account, last_epoch, contents, call.deadline)
        .await
        .map_err(unbound)?;
    let gc_intent = GcIntent::begin(term, &call.name).await;
    if term.tasks.now() >= call.deadline {
        return Err(Failure::retry("The request ran out of time"));
    }
    service.policy.authorize(replacement.caller, Some(&call.tenant))?;
    let (owner, replacement, contents) = (term.clone(), *replacement, contents.clone());
    // A task of its own, because a swap must be seen through even if its client leaves.
    let (send, sent) = oneshot::channel();
    term.tasks.spawn(Runtime::Background, async move {
        let answer = remains.replace(&owner, &account, &replacement, &contents, jump).await;
        // The old record may be too damaged to say which its layers are.
        gc_intent.search_at(owner.tasks.now());
        if let Some(mut standing) = seat.take()
            && answer.is_some()
            && !contents.layers.is_empty()
            && contents.was_written_once
        {
            standing.pins.account_for_layers();
        }
        drop(memory);
        owner.databases.free_seat(&account.database);
        let _ = send.send(answer);
    });
    // Otherwise the next owner's idempotency records will tell.
    sent.await.ok().flatten().ok_or_else(|| Failure::unknown("The database moved"))
}

/// Whether this node has the database open, or may be about to.
pub(crate) fn is_held(service: &Service, name: &DatabaseName) -> bool {
    let holds =
        |term: Arc<Term>| term.databases.has_seat(name) && term.databases.wreck(name).is_none();
    service.term().is_some_and(holds)
}

/// As much of a database as can be read.
struct Remains {
    record: DatabaseRecord,
    when: Condition,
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
    /// Its own record, so nothing says who owns it.
    Record,
}

/// `epoch` and `txid` never start again, so where their last values are lost they jump past any that they
/// can have had. Each jump is kept for the next, both in the creation marker and in the name of an
/// empty object, which no damage to bytes can reach. Should both be lost, the wall clock is left: no
/// database has had a claim in each millisecond, or a commit in each microsecond.
struct Jump {
    marker: CreationMarker,
    when: Condition,
}

impl Remains {
    /// `None` if the name has no record and no marker, so that the damage is not the database's own.
    async fn find(term: &Term, account: &Account) -> Result<Option<Self>, Failure> {
        let (service, name, why) = (&term.service, &account.database, Purpose::Client(account));
        let key = keys::database(name);
        let decode = |bytes: &Bytes| match DatabaseRecord::decode(bytes)? {
            record if record.name == *name => Ok(record),
            _ => Err(Damage::Misplaced),
        };
        let (read, when) = match service.store.get_checked(why, &key, None, decode).await {
            Some((object, read)) => (read, Condition::Matches(object.version)),
            None if is_marked(&service.store, why, name).await => {
                (Err(Damage::Missing), Condition::Absent)
            }
            None => return Ok(None),
        };
        let (record, lost) = match read {
            Ok(record) => match predecessor(&record, term.id) {
                Some(owner) if !is_sealed(service, why, owner).await? => (record, Lost::Term),
                _ => (record, Lost::Layers),
            },
            Err(damage) => {
                write_off(service, why, Damaged { key, damage }).await?;
                (DatabaseRecord::unused(name.clone()), Lost::Record)
            }
        };
        Ok(Some(Self { record, when, lost, lacks_keys: false }))
    }

    /// Takes in its dead owner's commits and its layers' idempotency records, as far as they can be
    /// read, and looks there for an earlier copy of the request.
    async fn recall(
        &mut self,
        term: &Term,
        account: &Account,
        replacement: &Replacement,
    ) -> Result<Option<Answer>, Failure> {
        let (service, why, record) = (&term.service, Purpose::Client(account), &mut self.record);
        if self.lost == Lost::Layers {
            let dead = predecessor(record, term.id);
            match inherit(service, why, dead, record, &mut Steps::begin(&term.tasks)).await {
                Ok(_) => {}
                Err(Unreadable::Stale) => return Err(changing()),
                Err(Unreadable::Damaged(damaged)) => {
                    write_off(service, why, damaged).await?;
                    self.lost = Lost::Commits;
                }
            }
        }
        let mut index = IdempotencyIndex::default();
        let open = |&layer| Layer::open(&service.storage, account, layer, record.age);
        let opened = join_all(record.layers.iter().rev().map(open)).await;
        for (layer, opened) in record.layers.iter().rev().zip(opened) {
            match opened {
                Ok((_, blocks)) => blocks.into_iter().for_each(|block| index.push_block(block)),
                Err(damaged) => {
                    write_off(service, why, damaged).await?;
                    self.lacks_keys |= has_live_idempotency_records(layer, record.age);
                }
            }
        }
        record.idempotency_records.drain(..).for_each(|block| index.push_block(block));
        index.expire(record.age);
        record.idempotency_records = index.blocks_from(0).map(|(_, it)| it.clone()).collect();
        let (holder, key) = (service.memory.holder(account), replacement.key);
        let look_up = |key| index.look_up(key);
        match repeats::key_use(term, &holder, look_up, key, replacement.request).await? {
            KeyUse::Nothing => Ok(None),
            KeyUse::ThisRequest(record) => Ok(Some(recall(&record))),
            KeyUse::AnotherRequest => Err(unbound(Failure::key_reused())),
        }
    }

    /// For an owner that cannot be shown to be sealed. No claim can succeed meanwhile, as none can
    /// read what is lost.
    async fn wait_out_owner(&self, term: &Term, account: &Account) -> Result<(), Failure> {
        let (service, why) = (&*term.service, Purpose::Client(account));
        let Service { cluster, config, .. } = service;
        let mut unrecorded = Vec::new();
        match self.lost {
            Lost::Layers | Lost::Commits => {}
            Lost::Term => unrecorded.extend(self.record.owner),
            Lost::Record => {
                let mut members = membership::refresh(cluster).await;
                members.extend(unlisted::find(cluster, why, &members).await);
                let question = Message::Holds(self.record.name.clone());
                let denies = async |peer: &Arc<Peer>| {
                    let relay = peer.route().relay;
                    let answer = ask(cluster, &peer.member, relay.as_deref(), &question);
                    peer.member.term == term.id
                        || term.tasks.within(config.lease / 2, answer).await == Some(Ok(false))
                };
                let peers = cluster.roster.open_terms();
                let denials = join_all(peers.iter().map(&denies)).await;
                if denials.contains(&false) || !cluster.roster.sealing_terms().is_empty() {
                    return Err(Failure::retry("The database may still have an owner"));
                }
                for member in members {
                    if cluster.roster.record(member).is_none()
                        && !is_sealed(service, why, member).await?
                    {
                        unrecorded.push(member);
                    }
                }
            }
        }
        // Their holders may be alive, and a read lease comes from the log alone.
        if !unrecorded.is_empty() {
            let fence = async |&lost: &TermId| {
                fence_without_record(cluster, why, lost).await.map_err(|it| unfenced(lost, &it))
            };
            join_all(unrecorded.iter().map(&fence)).await.into_iter().collect::<Result<(), _>>()?;
            term.tasks.sleep(READ_LEASE_OUTLASTED).await;
        }
        Ok(())
    }

    /// `None` if the last `epoch` and `txid` are known.
    async fn jump(&self, service: &Service, account: &Account) -> Result<Option<Jump>, Failure> {
        if self.lost == Lost::Layers {
            return Ok(None);
        }
        let (marker, when) = read_marker(service, account).await?;
        let CreationMarker { jumped_to: earlier, replacements } =
            marker.unwrap_or_else(|| lost_keys::marker_with_notice(service));
        let why = Purpose::Client(account);
        let listed = service.store.list(why, &keys::jumps(&self.record.name), None).await;
        let listed = listed.iter().filter_map(|key| keys::number_of(key)).map(Epoch);
        let earlier = listed.fold(earlier, Epoch::max);
        let by_the_clock = service.tasks.wall_clock().as_millis() as u64;
        let past_the_known = earlier.max(self.record.epoch).0.saturating_add(LEAST_JUMP);
        let jumped_to = Epoch(by_the_clock.max(past_the_known));
        Ok(Some(Jump { marker: CreationMarker { jumped_to, replacements }, when }))
    }

    /// `None` unless the swap is known to have won.
    async fn replace(
        self,
        term: &Term,
        account: &Account,
        replacement: &Replacement,
        contents: &Contents,
        jump: Option<Jump>,
    ) -> Option<Answer> {
        let (service, why) = (&term.service, Purpose::Client(account));
        let Self { record: mut old, when, lost, lacks_keys } = self;
        if lacks_keys || jump.is_some() {
            lost_keys::leave_notice(
                term,
                &mut old,
                jump.as_ref().map(|jump| jump.marker.jumped_to),
            );
        }
        let (mut epoch, mut txid) = (old.epoch, old.txid);
        if let Some(Jump { marker, when }) = jump {
            epoch = marker.jumped_to;
            txid = txid.max(TxId(epoch.0.saturating_mul(1000)));
            if !marker::write(service, account, &marker, when).await {
                return None;
            }
            let key = keys::jump(&old.name, epoch);
            service.store.write(why, &key, Bytes::new(), Condition::Absent).await;
        }
        let own_serial = (old.owner == Some(term.id)).then_some(old.serial);
        let existed = lost != Lost::Layers || old.exists_with(old.page_count);
        let own = own_record(replacement, existed);
        let old = DatabaseRecord { txid, ..old };
        let mut record = replaced(term, old, replacement, &own, contents).await;
        let spill = Spill::write(term, why, &mut record).await;
        lost_keys::note_replacement(service, account, record.has_marker, replacement).await;
        // Those writes may have stalled, and nothing has been given up yet.
        service.policy.authorize(replacement.caller, Some(&account.tenant)).ok()?;
        record.epoch = epoch;
        begin_epoch(&mut record);
        let key = keys::database(&record.name);
        let Written::Won(_) = service.store.write(why, &key, record.encode(), when).await else {
            return None;
        };
        tracing::warn!(name = %record.name, "a damaged database has been deleted or replaced");
        spill.map(Spill::named);
        own_serial.inspect(|&serial| term.wal.serials.lock().retire(serial));
        Some(recall(&own))
    }
}

/// False if the term's record is lost. One that is not sealed yet is a reason to try again.
async fn is_sealed(service: &Service, why: Purpose<'_>, term: TermId) -> Result<bool, Failure> {
    let key = keys::term(term);
    let damaged = match service.store.read::<TermRecord>(why, &key).await {
        Ok(Some((found, _))) if found.member.term != term => Damaged::at(&key)(Damage::Misplaced),
        Ok(Some((found, _))) if found.state == TermState::Sealed => return Ok(true),
        Ok(Some(_)) => return Err(changing()),
        Ok(None) => Damaged::at(&key)(Damage::Missing),
        Err(damaged) => damaged,
    };
    write_off(service, why, damaged).await.map(|()| false)
}

/// `None` if it is lost.
pub(crate) async fn read_marker(
    service: &Service,
    account: &Account,
) -> Result<(Option<CreationMarker>, Condition), Failure> {
    let (read, when) = marker::read(service, account).await;
    if let Err(damage) = read {
        let key = keys::creation_marker(&account.database);
        write_off(service, Purpose::Client(account), Damaged { key, damage }).await?;
    }
    Ok((read.ok(), when))
}

/// Whether to go on without an object. Not if it is of another format, or is denied only to readers.
async fn write_off(service: &Service, why: Purpose<'_>, damaged: Damaged) -> Result<(), Failure> {
    match damaged.damage {
        Damage::Checksum | Damage::Malformed | Damage::Misplaced | Damage::Older => Ok(()),
        Damage::Missing if !service.store.is_listed(why, &damaged.key).await => Ok(()),
        _ => Err(damaged.into()),
    }
}

/// No key can be bound to a refusal here, so none must pass for final. `KEYS_LOST` never speaks for
/// another copy.
fn unbound(refusal: Failure) -> Failure {
    match refusal {
        Failure::BadRequest { code, message } if code != Failure::KEYS_LOST => {
            Failure::Damaged(format!(
                "The database is damaged, and this copy of the request did not replace it. {message}"
            ))
        }
        other => other,
    }
}

fn unfenced(term: TermId, why: &Unfenced) -> Failure {
    let (record, log) = (keys::term(term), keys::log(term));
    let reason = match why {
        Unfenced::BeforeUpgrade => format!(
            "{record} cannot be read and the fleet has an earlier format. Put that back, or run \
            `roost upgrade` once every node has this build"
        ),
        Unfenced::Uncopied(cell) => format!(
            "neither {record} nor {cell} can be read and the bucket makes no conditional copy of \
            the latter. Try again, put one back, or give up all the damaged objects under {log} \
            by removing them"
        ),
    };
    Failure::Damaged(format!(
        "The database may still have an owner, which cannot be fenced while {reason}"
    ))
}

fn changing() -> Failure {
    Failure::retry("The database is changing hands")
}
