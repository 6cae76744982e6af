//! A stream's state between requests, which the client keeps for us.

use std::collections::BTreeMap;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use roost_format::{Age, DatabaseName, Epoch};
use roost_hrana::{glimpse_baton, skim_baton};
use serde::{Deserialize, Serialize};

use crate::sql::Settings;
use crate::{BadRequest, Caller};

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

/// Whether a request's body has such a baton. Anyone can make it seem so, and a large one is taken to.
pub fn continues_a_stream(body: &[u8]) -> bool {
    body.len() > MAX_SKIMMED_BYTES || skim_baton(body).is_some_and(baton_holds_connection)
}

/// Whether such a baton is seen near the start of a body, which need not be whole. Anyone can make it seem so.
pub fn shows_a_step(body: &[u8]) -> bool {
    glimpse_baton(&body[..body.len().min(MAX_SKIMMED_BYTES)]).is_some_and(baton_holds_connection)
}

pub fn invalid_baton() -> BadRequest {
    let message = "this baton is not for this database and caller; start a new stream".to_owned();
    BadRequest { code: "BATON_INVALID", message }
}

pub struct BatonKey([u8; 32]);

impl BatonKey {
    pub fn new(key: [u8; 32]) -> Self {
        Self(key)
    }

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

    fn mac(&self, name: &DatabaseName, caller: Caller, signed: &[u8]) -> u128 {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        // No name has a slash, so no other name and baton give these bytes.
        hasher.update(name.as_str().as_bytes()).update(b"/");
        hasher.update(&caller.to_bytes()).update(signed);
        u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("32 bytes"))
    }
}
