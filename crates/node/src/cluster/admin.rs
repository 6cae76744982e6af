//! What a node asks of a database's owner about the database as a whole.

use std::sync::Arc;
use std::time::Duration;

use roost_engine::Caller;
use roost_format::v1::FormerKey;
use roost_format::{
    DatabaseName, DatabaseRecord, Epoch, ForkId, History, LayerRef, PackedPage, PageNo, RequestKey,
    Tenant, TxId,
};
use serde::{Deserialize, Serialize};

use crate::request::Failure;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AdminOp {
    /// Answered with a record that holds all that was committed, and begins a pin to it.
    Snapshot,
    /// Answered with a pin, whose epoch may take new contents, unless the request is settled already.
    Prepare(Replacement),
    /// Comes before the first layer is written under the pin's epoch.
    Announce(Pin),
    /// Makes a pin last longer.
    Stay(Pin),
    Replace(Replacement, Arc<Contents>),
    /// Makes a refusal hold for every copy of the request, unless the request is settled already.
    Refuse(Replacement, Failure),
    /// Asks a parent for the contents of this fork of it. Only from format 4 on.
    Lend(ForkId),
}

impl AdminOp {
    /// Whose replacement it is a step of, if of any.
    pub fn caller(&self) -> Option<Caller> {
        self.replacement().map(|it| it.caller)
    }

    pub fn replacement(&self) -> Option<&Replacement> {
        match self {
            Self::Prepare(it) | Self::Replace(it, _) | Self::Refuse(it, _) => Some(it),
            Self::Snapshot | Self::Announce(_) | Self::Stay(_) | Self::Lend(_) => None,
        }
    }
}

/// A client's request for a replacement.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Replacement {
    pub caller: Caller,
    pub key: RequestKey,
    pub kind: AdminKind,
    /// As in an idempotency record.
    pub request: u64,
    /// Only for the node that took the request. An owner reads the call's.
    #[serde(skip)]
    pub former_key: Option<FormerKey>,
}

/// A request's idempotency key, hashed.
#[derive(Clone, Copy)]
pub(crate) struct Keys {
    pub current: RequestKey,
    /// As a record that was converted from format 1 would have it.
    pub former: Option<RequestKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AdminKind {
    Delete,
    Import,
    Fork,
    /// A deletion that spares a database with any other `txid`. It is a kind of its own so that an
    /// owner which knows of no conditions cannot decode it, and so cannot ignore the condition.
    DeleteAt(TxId),
    Restore,
}

impl AdminKind {
    pub fn is_deletion(self) -> bool {
        matches!(self, Self::Delete | Self::DeleteAt(_))
    }

    /// Whether it replaces whatever is there, even a database that is too damaged to be opened.
    pub fn is_unconditional(self) -> bool {
        matches!(self, Self::Delete | Self::Import)
    }
}

impl Replacement {
    /// `source` tells this request from another of its kind.
    pub fn new(caller: Caller, payer: &Tenant, keys: Keys, kind: AdminKind, source: &[u8]) -> Self {
        // The endpoints of SQL requests count up from zero.
        let endpoint: u64 = match kind {
            AdminKind::Delete | AdminKind::DeleteAt(_) => !0,
            AdminKind::Import => !1,
            AdminKind::Fork => !2,
            AdminKind::Restore => !3,
        };
        let seed = caller.seed(payer) ^ endpoint;
        let request = xxhash_rust::xxh3::xxh3_64_with_seed(source, seed);
        let former_key = keys.former.map(|key| FormerKey::new(key, endpoint, source));
        Self { caller, key: keys.current, kind, request, former_key }
    }
}

/// The default is no database at all.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The only epoch that may take them, which is that of their layers.
    pub epoch: Option<Epoch>,
    pub page_count: u32,
    pub layers: Vec<LayerRef>,
    pub pages: Vec<(PageNo, PackedPage)>,
    pub origin: Origin,
}

/// Of the layers of new contents. The first two are encoded as the `bool` that earlier builds have here.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    #[default]
    Written,
    /// No late copy of a write can bring one of them back after it has been deleted.
    WrittenOnce,
    /// The last `count` were in the bucket already. The `lender` has pinned them, and with no
    /// lender they must still be among the layers of the database that is replaced.
    Shared { count: usize, lender: Option<DatabaseName>, rest_written_once: bool },
}

impl Contents {
    pub fn lender(&self) -> Option<&DatabaseName> {
        if let Origin::Shared { lender, .. } = &self.origin { lender.as_ref() } else { None }
    }

    /// Those of its layers that it takes over from the database that it replaces.
    pub fn kept_layers(&self) -> impl Iterator<Item = &LayerRef> {
        let count =
            if let Origin::Shared { count, lender: None, .. } = self.origin { count } else { 0 };
        self.layers.iter().rev().take(count)
    }

    /// Whether layers were written for it, and no late copy of a write can bring one back.
    pub fn accounts_for_an_upload(&self) -> bool {
        match self.origin {
            Origin::Written => false,
            Origin::WrittenOnce => !self.layers.is_empty(),
            Origin::Shared { count, rest_written_once, .. } => {
                rest_written_once && self.layers.len() > count
            }
        }
    }
}

/// While it lasts, the owner neither releases the database by choice nor deletes the layers of this
/// version of its record. That saves work; nothing would be wrong without it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pin {
    pub epoch: Epoch,
    pub revision: u64,
}

impl Pin {
    pub const LASTS: Duration = Duration::from_secs(40);

    pub fn to(record: &DatabaseRecord) -> Self {
        Self { epoch: record.epoch, revision: record.revision }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// A record travels without its life, so its history comes beside it.
    Snapshot(Box<DatabaseRecord>, Box<History>),
    Ready(Pin),
    Done,
    Missing,
    /// No copy of the request has been applied. Except in answer to a `Prepare`, none will be.
    Refused(Failure),
    /// No copy of the request has been applied, or ever can be.
    EpochOver,
    /// As `Done`, with the transaction that a restore has made.
    Restored(TxId),
    /// `None` if the database is better copied.
    Lent(Option<Box<Contents>>),
    /// As `Snapshot`, for a database of format 5 that has these.
    DisputedSnapshot(Box<DatabaseRecord>, Box<History>, Box<roost_format::Disputes>),
}
