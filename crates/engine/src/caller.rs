//! Whose request this is.

use std::fmt;
use std::num::NonZeroU32;

use roost_format::{Account, Activity, Evidence, KeyScope, Sender, Tenant};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Callers that differ in subject or role share no baton and no idempotency key, so neither can take over the other's
/// stream or be given the other's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub subject: Subject,
    /// Its statements may not write, and never take the writer's turn.
    pub read_only: bool,
    /// Who is quarantined if its SQL crashes a node. Batons and keys do not depend on it.
    pub sender: Sender,
    /// Whether its token has a tenant, if only by its scope. Otherwise the tenant that pays stands for
    /// the database, and says nothing of the caller.
    pub has_tenant: bool,
    /// `None` for the fleet's own requests, which nothing can take back.
    pub admitted: Option<Admitted>,
    /// It travels at the end of a call, where a build of format 4 ignores it.
    #[serde(skip)]
    pub particulars: Particulars,
}

/// What only a node that knows format 5 says of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Particulars {
    /// Whether its token is for a prefix.
    pub has_prefix: Option<bool>,
    /// A hash that names the client's connection.
    pub connection: Option<NonZeroU32>,
    /// Its `Roost-Not-After`, in seconds since 1970.
    pub not_after_s: Option<NonZeroU32>,
}

/// What a node relied on when it let a client's request in. It is checked again before the request
/// takes effect, which may be much later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admitted {
    /// `None` in a fleet without keys.
    pub signer: Option<Signer>,
    /// Whether a suspension of the tenant that pays for it applies to it.
    pub is_suspendable: bool,
    /// How many long pauses of that node are known to have ended before the request arrived.
    pub pauses: u16,
}

/// The start of the key that signed a token, which is enough to tell a fleet's few keys apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signer(pub [u8; 4]);

/// A hash of the names of whoever holds a token, and of its tenant. It outlasts the token, so that a request repeated
/// with a renewed one is still known for a repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject([u8; 16]);

impl Subject {
    pub const NOBODY: Self = Self([0; 16]);

    /// Format 1 hashed the name alone, and its converted idempotency records are still found by that.
    pub fn in_format_1(name: Option<&str>) -> Self {
        let hash = |name: &str| blake3::hash(name.as_bytes()).as_bytes().first_chunk().copied();
        name.and_then(hash).map_or(Self::NOBODY, Self)
    }

    /// Each tenant names its own subjects, so the same name in another tenant is someone else.
    pub fn of(tenant: Option<&Tenant>, name: Option<&str>) -> Self {
        if tenant.is_none() && name.is_none() {
            return Self::NOBODY;
        }
        // No tenant's name is empty or has a slash.
        let mut hash = blake3::Hasher::new();
        hash.update(tenant.map_or("", Tenant::as_str).as_bytes());
        if let Some(name) = name {
            hash.update(b"/").update(name.as_bytes());
        }
        Self(*hash.finalize().as_bytes().first_chunk().expect("32 bytes"))
    }
}

impl Caller {
    /// A client on this machine, in a fleet without keys.
    pub const ANY_WRITER: Self = Self {
        subject: Subject::NOBODY,
        read_only: false,
        sender: Sender::LOCALHOST,
        has_tenant: false,
        admitted: None,
        particulars: Particulars { has_prefix: None, connection: None, not_after_s: None },
    };

    pub fn evidence(self, account: &Account, activity: Activity) -> Evidence {
        Evidence {
            sender: self.sender,
            tenant: self.has_tenant.then(|| account.tenant.clone()),
            read_only: self.read_only,
            database: account.database.clone(),
            activity,
        }
    }

    /// For the hash by which a repeat is told from another request with its key.
    ///
    /// Tokens that name no subject and no tenant are one caller. If their scopes differ, so that
    /// another pays, one may be the other's renewal or a neighbour's. Its request must then be neither
    /// run again nor taken for a repeat, so it counts as a reuse of the key.
    pub fn seed(self, payer: &Tenant) -> u64 {
        if self.subject == Subject::NOBODY { xxh3_64(payer.as_str().as_bytes()) } else { 0 }
    }

    /// An admin token that names no tenant has the database pay, just as a token for that one database
    /// does, or for its name as a prefix. So the [seed](Self::seed) cannot tell those apart, and this does.
    pub fn key_scope(self) -> Option<KeyScope> {
        let has_token = self.admitted.is_some_and(|admitted| admitted.signer.is_some());
        let scope = if self.has_tenant {
            KeyScope::named(self.particulars.has_prefix)
        } else {
            KeyScope::Admin
        };
        (has_token && self.subject == Subject::NOBODY).then_some(scope)
    }

    /// The [mark](KeyScope::mark) of that scope, or zero.
    pub fn scope_mark(self) -> u64 {
        self.key_scope().map_or(0, KeyScope::mark)
    }

    /// Of one length, so that it can be hashed with other things unambiguously.
    pub fn to_bytes(self) -> [u8; 17] {
        let mut bytes = [u8::from(self.read_only); 17];
        bytes[1..].copy_from_slice(&self.subject.0);
        bytes
    }
}

impl fmt::Display for Caller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = if self.read_only { "reader" } else { "writer" };
        write!(f, "{role}-{:x}", u128::from_le_bytes(self.subject.0))
    }
}
