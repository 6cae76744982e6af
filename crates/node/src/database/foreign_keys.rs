//! Remembers which callers take foreign keys to be off.
//!
//! The pragma lasts as long as its stream, but stock clients end streams unasked, and their users take
//! it to last as long as the client. Their next DELETE would then cascade. So when the engine reports
//! an unused `OFF`, we keep that as an idempotency record, which outlasts a failover or a sleep. Until
//! the caller's `ON`, the engine refuses its statements whose actions would change rows.

use std::time::Duration;

use bytes::Bytes;
use roost_engine::Request;
use roost_format::{Age, IdempotencyRecord, RequestKey, TxId};
use roost_protocol::idempotency::has_expired;

use super::open::OpenDatabase;
use super::{Term, repeats};

use crate::request::Failure;
use crate::world::Instant;

/// The record's reply is the setting, in JSON.
const OFF: &[u8] = b"false";
const ON: &[u8] = b"true";
/// A caller that keeps them off costs a commit only this often.
const RENEWED_AFTER: Duration = Duration::from_secs(30);

/// When the request's caller turned them off, if it has not turned them on since.
pub(super) async fn off_since(
    term: &Term,
    database: &OpenDatabase,
    request: &Request,
) -> Result<Option<Age>, Failure> {
    let record = repeats::find(term, database, request.holder(), key(request)).await?;
    let since = record.filter(|it| it.reply == OFF).map(|it| Age(Duration::from_secs(it.request)));
    Ok(since.filter(|&since| !has_expired(since, database.age(term.tasks.now()))))
}

/// Records what a request has said of them, and returns the commit that its reply must wait for.
///
/// A request that has said nothing renews its caller's `OFF`, since records expire after ten minutes.
pub(super) async fn remember(
    term: &Term,
    database: &OpenDatabase,
    request: &Request,
    are_on: Option<bool>,
    deadline: Instant,
) -> Result<Option<TxId>, Failure> {
    let Age(now) = database.age(term.tasks.now());
    let setting = match (are_on, off_since(term, database, request).await?) {
        _ if request.caller().read_only => return Ok(None),
        (Some(true) | None, None) => return Ok(None),
        (Some(true), Some(_)) => ON,
        (_, Some(Age(since))) if now.saturating_sub(since) < RENEWED_AFTER => {
            return Ok(are_on.map(|_| database.engine.txid()));
        }
        (Some(false) | None, _) => OFF,
    };
    let record = IdempotencyRecord::new(key(request), now.as_secs(), Bytes::from_static(setting));
    database.bind_key(term, record, (request.caller(), request.holder()), deadline).await.map(Some)
}

fn key(request: &Request) -> RequestKey {
    RequestKey::of_client(xxhash_rust::xxh3::xxh3_128(&request.caller().to_bytes()).to_le_bytes())
}
