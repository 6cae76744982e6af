//! Idempotency: the replies that a database keeps, so that a repeated request applies only once.
//!
//! Every commit carries an idempotency record: its request's key, a hash of the request, and the
//! reply. This module holds those records in memory ([`kept`]), reads them back ([`finder`]), and
//! makes copies of one request take turns ([`key_locks`]). The timeline stores the records, and
//! may leave large replies in its layers, from where the finder reads one back for a repeat.
//! `database::repeats` decides what each copy of a request is told.
//!
//! Invariants:
//! - Only the holder of a key's lock commits a record under that key, and it looks for an earlier
//!   record first. So two copies of a request cannot both apply.
//! - The lack of a record proves that a key is unused only when no layer is left unread.

mod finder;
mod identity;
mod kept;
mod key_locks;
pub(crate) mod replacements;
mod unused_offs;

pub(crate) use self::finder::{Finder, KeyUse};
pub(crate) use self::identity::Identity;
pub(crate) use self::kept::{Found, KeptReplies, stays_with_its_key};
pub(crate) use self::key_locks::{HeldKey, KeyLocks, key_is_busy};
pub(crate) use self::unused_offs::UnusedOffs;
