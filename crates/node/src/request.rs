//! What clients ask of a node, and the ways in which that can end.

use bytes::Bytes;
use roost_engine::{BadRequest, Caller};
use roost_format::{
    ArchiveId, Damage, DatabaseName, DatabaseRecord, Epoch, Fence, History, IdempotencyRecord,
    LeaseName, MAX_LEASES, Moment, Point, RequestKey, Tenant, Timestamp, TxId,
};
use roost_hrana::Endpoint;
use roost_memory::{Cause, OverShare};
use roost_protocol::leases::{Leasing, Refusal};
use roost_protocol::rules::StorageQuota;
use serde::{Deserialize, Serialize};

pub use crate::config::ReadMode;

const SEND_AGAIN: &str = "This copy of the request was not executed: send it again in a moment, \
    with the same Idempotency-Key if it has one.";

#[derive(Clone, Debug)]
pub struct Request {
    pub name: DatabaseName,
    pub tenant: Tenant,
    pub caller: Caller,
    pub endpoint: Endpoint,
    pub body: Bytes,
    /// The client's key behind its caller's name. A second line, if there is one, has the same as
    /// [format 1](roost_format::v1::FormerKey) spelt it.
    pub idempotency_key: Option<String>,
    /// `None` leaves it to the node that takes the request.
    pub read: Option<ReadMode>,
    pub leasing: Option<Box<Leasing>>,
}

#[derive(Clone, Debug)]
pub struct Response {
    pub body: Bytes,
    /// The last transaction that the request made or saw. `None` if its transaction was lost.
    pub txid: Option<TxId>,
    /// That of the lease which the request took, renewed or released.
    pub fence: Option<Box<Fence>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    /// The name of the node that the database's record names, or `None` while it sleeps.
    pub owner: Option<String>,
    pub epoch: Epoch,
    pub txid: TxId,
    pub size_bytes: u64,
    /// Otherwise it has never been used, or is deleted.
    pub(crate) exists: bool,
    pub(crate) extent: Option<Extent>,
}

/// The first and the last of the states that a database can be restored to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub oldest: Moment,
    pub newest: Moment,
}

impl Extent {
    /// `stand_in` is for the time of a transaction that has no stamp.
    pub(crate) fn new(txid: TxId, history: &History, stand_in: Timestamp) -> Self {
        let newest = Moment { txid, at: history.written_at_or(stand_in) };
        Self { oldest: history.oldest().unwrap_or(newest), newest }
    }

    pub(crate) fn of(record: &DatabaseRecord, stand_in: Timestamp) -> Self {
        Self::new(record.txid, record.history(), stand_in)
    }

    /// Less the states that need an archive which has expired.
    pub(crate) fn without(
        self,
        history: &History,
        have_expired: impl Fn(&ArchiveId) -> bool,
    ) -> Self {
        Self { oldest: history.oldest_without(have_expired).unwrap_or(self.newest), ..self }
    }

    /// As `GET /db/NAME/history` gives it.
    pub fn to_json(self) -> serde_json::Value {
        let [oldest, newest] = [self.oldest, self.newest]
            .map(|Moment { txid, at }| serde_json::json!({"txid": txid, "at": at.to_string()}));
        serde_json::json!({"oldest": oldest, "newest": newest})
    }
}

/// Only after `OutcomeUnknown` can this copy of the request have had any effect. A node that refuses
/// one copy for the moment cannot know of the others, so its message speaks of the copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("{message}")]
    BadRequest { code: String, message: String },
    #[error("{0}")]
    Retry(String),
    #[error("{0}")]
    Overloaded(String),
    #[error("{0}")]
    OutcomeUnknown(String),
    #[error("{0}")]
    Damaged(String),
}

impl Failure {
    pub const NO_SUCH_DATABASE: &str = "NO_SUCH_DATABASE";
    pub const DATABASE_CHANGED: &str = "DATABASE_CHANGED";
    pub const DATABASE_EXISTS: &str = "DATABASE_EXISTS";
    pub const REPLY_DELETED: &str = "REPLY_DELETED";
    pub const HISTORY_EXPIRED: &str = "HISTORY_EXPIRED";
    pub const CURSOR_EXPIRED: &str = "CURSOR_EXPIRED";
    pub const IN_THE_FUTURE: &str = "IN_THE_FUTURE";
    pub const NO_HISTORY: &str = "NO_HISTORY";
    pub const KEYS_LOST: &str = "KEYS_LOST";
    pub const LEASE_HELD: &str = "LEASE_HELD";
    pub const FENCED: &str = "FENCED";
    pub const TOO_MANY_LEASES: &str = "TOO_MANY_LEASES";
    pub const FORBIDDEN: &str = "FORBIDDEN";
    pub const CANCELLED: &str = "CANCELLED";
    pub const STEP_OF_TRANSACTION: &str = "STEP_OF_TRANSACTION";
    pub const TOO_LATE: &str = "TOO_LATE";
    pub const FILE_TOO_LARGE: &str = "FILE_TOO_LARGE";
    pub const BODY_TOO_LARGE: &str = "BODY_TOO_LARGE";
    pub const TOO_LARGE_FOR_NODE: &str = "TOO_LARGE_FOR_NODE";
    pub const RATE_LIMITED: &str = "RATE_LIMITED";
    pub const DATABASE_QUOTA: &str = "DATABASE_QUOTA_EXCEEDED";
    pub const STORAGE_QUOTA: &str = "STORAGE_QUOTA_EXCEEDED";
    pub const TOKEN_INVALID: &str = "TOKEN_INVALID";
    pub const TOKEN_REVOKED: &str = "TOKEN_REVOKED";
    pub const TENANT_SUSPENDED: &str = "TENANT_SUSPENDED";
    pub const QUARANTINED: &str = roost_protocol::quarantine::Hold::CODE;

    pub(crate) fn is_quarantined(&self) -> bool {
        self.has_code(&[Self::QUARANTINED])
    }

    /// Whether an owner refused the request after it had looked for the reply to an earlier copy.
    pub(crate) fn follows_a_look(&self) -> bool {
        self.has_code(&[
            Self::QUARANTINED,
            Self::DATABASE_QUOTA,
            Self::STORAGE_QUOTA,
            Self::TOO_LARGE_FOR_NODE,
            Self::CANCELLED,
            Self::LEASE_HELD,
            Self::FENCED,
            Self::TOO_MANY_LEASES,
        ])
    }

    /// A fence that has ended never holds again, so every copy is refused alike, with no record.
    pub(crate) fn is_fenced(&self) -> bool {
        self.has_code(&[Self::FENCED])
    }

    pub(crate) fn of_lease(leasing: &Leasing, refusal: Refusal) -> BadRequest {
        let name = leasing.name();
        let (code, why) = match refusal {
            Refusal::Held(time_left) => (
                Self::LEASE_HELD,
                format!(
                    "The lease {name} is held for {} ms more, unless it is renewed or released",
                    time_left.as_millis().max(1)
                ),
            ),
            Refusal::Fenced if name == LeaseName::of_timers() => (
                Self::FENCED,
                "This fence has ended: its timer has been changed or handed out again, or the database replaced".into(),
            ),
            Refusal::Fenced => (
                Self::FENCED,
                format!(
                    "This fence has ended: the lease {name} has been granted again, or the database replaced. Or this is a renewal, and the lease is released"
                ),
            ),
            Refusal::TooMany(lapsed) => (
                Self::TOO_MANY_LEASES,
                format!(
                    "The database has {MAX_LEASES} leases that are not released, which is the most{}",
                    lapsed.map_or(String::new(), |it| format!(
                        ". The lease {it} has lapsed, so take that and release it"
                    ))
                ),
            ),
        };
        let message = format!(
            "{why}. The request changed nothing, and any transaction that it was in is rolled back."
        );
        BadRequest { code, message }
    }

    /// `what` is a feature that the fleet's storage format lacks.
    pub(crate) fn needs_format_5(what: &str) -> Self {
        let message = format!(
            "{what} needs storage format 5, which an operator gives the fleet with `roost upgrade`. \
            The request was not executed."
        );
        Self::bad_request("UPGRADE_NEEDED", message)
    }

    pub(crate) fn is_for_load_or_quota(&self) -> bool {
        matches!(self, Self::Overloaded(_))
            || self.has_code(&[Self::DATABASE_QUOTA, Self::STORAGE_QUOTA])
    }

    pub(crate) fn is_for_damage(&self) -> bool {
        matches!(self, Self::Damaged(_)) || self.has_code(&[Self::KEYS_LOST])
    }

    /// What binds a key to this failure, if it is final.
    pub(crate) fn record(&self, key: RequestKey, request: u64) -> Option<IdempotencyRecord> {
        match self {
            Self::BadRequest { code, message } if self.is_final() => {
                Some(IdempotencyRecord::of_refusal(key, request, code, message))
            }
            _ => None,
        }
    }

    /// Whether it speaks for every copy of the request. The refusal of a token does not: the
    /// request may be sent again with another, and a token that is refused must write nothing.
    pub(crate) fn is_final(&self) -> bool {
        matches!(self, Self::BadRequest { .. })
            && !self.has_code(&[
                Self::TOKEN_INVALID,
                Self::TOKEN_REVOKED,
                Self::TENANT_SUSPENDED,
                Self::TOO_LATE,
            ])
    }

    pub(crate) fn recorded_in(record: &IdempotencyRecord) -> Option<Self> {
        record.refusal().map(|(code, message)| Self::bad_request(code, message))
    }

    fn has_code(&self, codes: &[&str]) -> bool {
        matches!(self, Self::BadRequest { code, .. } if codes.contains(&code.as_str()))
    }

    #[cold]
    pub(crate) fn bad_request(code: &str, message: impl Into<String>) -> Self {
        Self::BadRequest { code: code.into(), message: message.into() }
    }

    pub fn no_database(name: &DatabaseName) -> Self {
        let message = format!("There is no database named {name}. Writing to it creates it.");
        Self::bad_request(Self::NO_SUCH_DATABASE, message)
    }

    pub(crate) fn database_exists(name: &DatabaseName) -> Self {
        let message =
            format!("There is a database named {name}. Delete it, or choose another name.");
        Self::bad_request(Self::DATABASE_EXISTS, message)
    }

    pub(crate) fn database_changed(name: &DatabaseName, TxId(txid): TxId) -> Self {
        let message = format!("The database {name} is not at txid {txid}, so it was not deleted.");
        Self::bad_request(Self::DATABASE_CHANGED, message)
    }

    pub fn no_history() -> Self {
        let message =
            "This fleet keeps no earlier states: that takes storage format 4. Nothing changed.";
        Self::bad_request(Self::NO_HISTORY, message)
    }

    pub(crate) fn history_expired(name: &DatabaseName, point: Point, oldest: Moment) -> Self {
        let message = format!(
            "The state of {name} at {point} is not kept. The oldest is that of transaction {}, at {}. \
            Nothing changed.",
            oldest.txid, oldest.at
        );
        Self::bad_request(Self::HISTORY_EXPIRED, message)
    }

    pub(crate) fn in_the_future(
        name: &DatabaseName,
        point: Point,
        txid: TxId,
        now: Timestamp,
    ) -> Self {
        let message = format!(
            "The database {name} has not reached {point}. It is at transaction {txid}, and the time \
            is {now}. Nothing changed."
        );
        Self::bad_request(Self::IN_THE_FUTURE, message)
    }

    pub(crate) fn key_reused() -> Self {
        let message = "This Idempotency-Key was used for another request, so use a new one. But if this \
            is a repeat, and its token names no subject or tenant, send it with one of the first copy's scope.";
        Self::bad_request("IDEMPOTENCY_KEY_REUSED", message)
    }

    pub(crate) fn cancelled() -> Self {
        let message = "This Idempotency-Key was settled before any request under it had committed anything, \
            and none now will.";
        Self::bad_request(Self::CANCELLED, message)
    }

    pub(crate) fn was_a_step() -> Self {
        let message = "This Idempotency-Key's request left its writes in a transaction, so they apply only if \
            that is committed. If you sent its COMMIT, settle the key of that.";
        Self::bad_request(Self::STEP_OF_TRANSACTION, message)
    }

    pub(crate) fn too_late() -> Self {
        let message = "By the clocks of the database's owner and of the bucket, Roost-Not-After has \
            passed, so this copy of the request was not executed.";
        Self::bad_request(Self::TOO_LATE, message)
    }

    pub(crate) fn reply_deleted() -> Self {
        let message = "An earlier copy of this request was executed, and its reply has since been \
            deleted with the database. Do not send it again.";
        Self::bad_request(Self::REPLY_DELETED, message)
    }

    pub(crate) fn outlived_key() -> Self {
        let message = "An earlier request with this key was answered, and this copy has outlasted \
            that reply. It was not executed. Do not send it again.";
        Self::bad_request(Self::REPLY_DELETED, message)
    }

    /// Clients find the stamp in this message with [`KeyStamp::named_in`].
    pub(crate) fn keys_lost(stamp: u32) -> Self {
        let message = format!(
            "Damage has taken some of the database's keys, so whether an earlier copy of this request \
            applied is unknown. This copy was not executed. If no other can have been, send it under a \
            new Idempotency-Key that begins with {} and otherwise look.",
            KeyStamp(stamp)
        );
        Self::bad_request(Self::KEYS_LOST, message)
    }

    pub(crate) fn bad_file(why: &str) -> Self {
        Self::bad_request("BAD_FILE", format!("The file was refused, and nothing changed: {why}."))
    }

    pub fn file_too_large(max_bytes: u64) -> Self {
        let message = format!("A database may hold {max_bytes} bytes. Try a VACUUM of the file.");
        Self::bad_request(Self::FILE_TOO_LARGE, message)
    }

    /// It may be final, so it is only for an owner, which can bind the request's key to it.
    #[cold]
    pub(crate) fn out_of_memory(refusal: OverShare) -> Self {
        let Cause::TooLarge { most_bytes } = refusal.cause else { return refusal.into() };
        let message = format!(
            "The request needs more than the {} MiB that this node can ever give it. It was not \
            executed, and any transaction that it was in is rolled back. Split it, or ask an \
            operator for a larger --memory-mb. Then use a new Idempotency-Key.",
            most_bytes >> 20
        );
        Self::bad_request(Self::TOO_LARGE_FOR_NODE, message)
    }

    pub(crate) fn body_too_large_for_node() -> Self {
        let message = "The body is more than this node can ever hold, so it was not executed. Split \
            it, or ask an operator for a larger --memory-mb. Then use a new Idempotency-Key.";
        Self::bad_request(Self::BODY_TOO_LARGE, message)
    }

    pub(crate) fn rate_limited(tenant: &Tenant, per_s: u32) -> Self {
        let message =
            format!("The tenant {tenant} may make {per_s} requests a second. {SEND_AGAIN}");
        Self::bad_request(Self::RATE_LIMITED, message)
    }

    /// It says nothing of other copies, which may have had another token or have come in time.
    pub(crate) fn stopped_by_operator(code: &str, what: &str) -> Self {
        let message = format!("An operator has {what}. This copy of the request was not executed.");
        Self::bad_request(code, message)
    }

    pub(crate) fn too_many_databases(tenant: &Tenant, most: u64) -> Self {
        let why = format!("The tenant {tenant} has its quota of {most} databases");
        Self::over_quota(Self::DATABASE_QUOTA, &why, "Delete one")
    }

    pub(crate) fn outside_quota(StorageQuota { tenant, prefix, .. }: &StorageQuota) -> Self {
        let why =
            format!("The tenant {tenant} has a quota only for names that start with {prefix}");
        Self::over_quota(Self::DATABASE_QUOTA, &why, "Use such a name")
    }

    pub(crate) fn storage_full(quota: &StorageQuota, used: u64, wanted: u64) -> Self {
        let (tenant, most) = (&quota.tenant, quota.bytes.unwrap_or(u64::MAX));
        let why = format!(
            "The tenant {tenant} uses {used} of its {most} bytes, and this needs {wanted} more"
        );
        Self::over_quota(Self::STORAGE_QUOTA, &why, "Delete a database, or delete rows and VACUUM")
    }

    fn over_quota(code: &str, why: &str, advice: &str) -> Self {
        let message = format!(
            "{why}. The request was not executed, and any transaction that it was in is rolled back. \
            {advice}, or ask an operator for a larger quota. Then use a new Idempotency-Key."
        );
        Self::bad_request(code, message)
    }

    #[cold]
    pub(crate) fn retry(why: impl std::fmt::Display) -> Self {
        Self::Retry(format!("{why}. {SEND_AGAIN}"))
    }

    #[cold]
    pub(crate) fn overloaded(why: &str) -> Self {
        Self::Overloaded(format!("{why}. {SEND_AGAIN}"))
    }

    #[cold]
    pub(crate) fn unknown(why: &str) -> Self {
        Self::OutcomeUnknown(format!(
            "{why}. The request may have committed: send it again with the same Idempotency-Key, or look."
        ))
    }
}

/// The start of an idempotency key that was made after its database had lost others.
#[derive(Clone, Copy, Debug)]
pub struct KeyStamp(pub(crate) u32);

impl KeyStamp {
    pub(crate) fn of(key: &str) -> Option<Self> {
        let (digits, _) = key.strip_prefix("after-")?.split_once('-')?;
        u32::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 8).map(Self)
    }

    /// Of the message of [`Failure::KEYS_LOST`].
    pub fn named_in(message: &str) -> Option<Self> {
        message.split(' ').find_map(Self::of)
    }
}

impl std::fmt::Display for KeyStamp {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "after-{:08x}-", self.0)
    }
}

/// An object in the bucket that is not as it was written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bucket's object {key} cannot be used: {damage}")]
pub struct Damaged {
    pub key: String,
    pub damage: Damage,
}

impl Damaged {
    pub fn at(key: &str) -> impl Fn(Damage) -> Self {
        move |damage| Self { key: key.to_owned(), damage }
    }
}

impl From<Damaged> for Failure {
    fn from(damaged: Damaged) -> Self {
        match damaged.damage {
            Damage::Changing => Self::retry(damaged),
            Damage::FinalDots => Self::bad_request("BAD_REQUEST", format!("{damaged}.")),
            damage => Self::Damaged(match roost_format::remedy(&damaged.key, damage) {
                Some(remedy) => format!("{damaged}. {remedy}."),
                None => format!("{damaged}."),
            }),
        }
    }
}

impl From<BadRequest> for Failure {
    fn from(bad: BadRequest) -> Self {
        Self::BadRequest { code: bad.code.to_owned(), message: bad.message }
    }
}

impl Failure {
    pub(crate) fn too_many_waits(refusal: OverShare) -> Self {
        let held = refusal.tenant_bytes.div_ceil(1 << 10);
        Self::overloaded(&format!(
            "The node is too short of memory for one more wait of a tenant whose waits hold {held} KiB"
        ))
    }
}

impl From<OverShare> for Failure {
    fn from(refusal: OverShare) -> Self {
        Self::overloaded(&refusal.to_string())
    }
}
