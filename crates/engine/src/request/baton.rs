//! A stream's state between requests, which the client keeps for us.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use roost_format::{Age, DatabaseName, Epoch, Fence, TxId};
use roost_hrana::glimpse_baton;
use serde::{Deserialize, Serialize};

use crate::caller::Caller;
use crate::common::BatonKey;
use crate::error::BadRequest;
use crate::sql::Settings;

const FORMAT_VERSION: u8 = 2;
const MAC_BYTES: usize = 16;
const MAX_SKIMMED_BYTES: usize = 256 << 10;

/// The default is a new stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Baton {
    /// How many requests the stream has had.
    pub sequence: u64,
    /// The database's age when the latest of them began.
    pub issued: Age,
    pub hold: Hold,
    /// As far as its client knows. If it holds no connection they are lost, and that is yet to be told.
    pub has_temp_objects: bool,
    pub settings: Settings,
    pub stored_sql: BTreeMap<i32, String>,
    /// A build of format 4 reads no further than this, and so drops it from the next baton.
    #[serde(deserialize_with = "roost_format::appended", skip_serializing_if = "Sequel::is_empty")]
    pub sequel: Sequel,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequel {
    /// A step of the open transaction bore this, so all its later steps do.
    pub fence: Option<Box<Fence>>,
    pub reader: Option<Reader>,
    /// The [client](crate::KeysNews::client) that the stream's unused `OFF` was noted for.
    pub client: Option<NonZeroU32>,
    /// Its transaction, which is open or lost, is provisional.
    pub is_provisional: bool,
}

impl Sequel {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// The open transaction has only read, and all that it has shown is durable, and as fresh as its caller asked.
/// It stands whatever becomes of it, so its COMMIT succeeds even if it has been lost. A COMMIT and its
/// repeat thus get one answer, though neither leaves a record. Any other transaction's COMMIT leaves one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reader {
    /// The state that it has shown. `None` until it has taken a snapshot.
    pub snapshot: Option<TxId>,
}

/// What the stream has that a baton cannot carry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    #[default]
    Nothing,
    Connection {
        epoch: Epoch,
        stream: StreamId,
        in_transaction: bool,
    },
    /// Its transaction is gone, but the client has not yet ended it.
    LostTransaction,
}

/// Drawn at random, so that it means nothing to a database that was opened again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId(pub u64);

/// Whether an owner keeps a connection for the stream, which should then be closed and not just
/// forgotten. The signature is not checked, so this is only for a baton straight from a reply.
pub fn baton_holds_connection(text: &str) -> bool {
    let bytes = URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
    let baton = bytes.strip_prefix(&[FORMAT_VERSION]).map(postcard::from_bytes::<Baton>);
    !matches!(baton, Some(Ok(Baton { hold: Hold::Nothing | Hold::LostTransaction, .. })))
}

/// What a request's body shows of its stream, before it is parsed. Anyone can make it seem so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Course {
    #[default]
    New,
    /// It has such a baton, so it is a step of a transaction, for which other requests may be waiting.
    Step,
    /// It is too long to search, and shows none near its start.
    Unknown,
}

impl Course {
    /// The body need not be whole.
    pub fn of(body: &[u8]) -> Self {
        match glimpse_baton(&body[..body.len().min(MAX_SKIMMED_BYTES)]) {
            Some(baton) if baton_holds_connection(baton) => Self::Step,
            _ if body.len() > MAX_SKIMMED_BYTES => Self::Unknown,
            _ => Self::New,
        }
    }
}

pub fn invalid_baton() -> BadRequest {
    let message = "this baton is not for this database and caller; start a new stream".to_owned();
    BadRequest { code: "BATON_INVALID", message }
}

impl BatonKey {
    pub fn sign(&self, name: &DatabaseName, caller: Caller, baton: &Baton) -> String {
        let mut bytes = Vec::with_capacity(64);
        bytes.push(FORMAT_VERSION);
        let mut bytes = postcard::to_extend(baton, bytes).expect("plain data, written to memory");
        bytes.extend(self.mac(name, caller, &bytes).to_le_bytes());
        URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn verify(
        &self,
        name: &DatabaseName,
        caller: Caller,
        text: &str,
    ) -> Result<Baton, BadRequest> {
        let verify = || {
            let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
            let (signed, mac) = bytes.split_last_chunk::<MAC_BYTES>()?;
            // As integers they compare in the same time wherever they differ.
            if u128::from_le_bytes(*mac) != self.mac(name, caller, signed) {
                return None;
            }
            postcard::from_bytes(signed.strip_prefix(&[FORMAT_VERSION])?).ok()
        };
        verify().ok_or_else(invalid_baton)
    }
}
