//! All that answers damage to a database's stored objects.
//!
//! A database that cannot wake may still be deleted, or replaced by an import ([`salvage`]). That takes
//! what can be read of it ([`remains`], [`sound_commits`]), and makes sure that no owner is left ([`lost_owner`]). If
//! idempotency records are lost, [`lost_keys`] keeps old requests from applying twice. The ordinary path
//! comes here only to look for that file's notice, and to note a replacement's key.
//!
//! Invariants:
//! - Damage may yet be repaired, so nothing is given up before the one swap that replaces the database.
//! - An object that is only of another format, or only denied to readers, is never [written off](write_off).
//! - A database's epoch and transaction number never go back, even when their last values are lost.

pub(crate) mod lost_keys;
mod lost_owner;
mod remains;
mod salvage;
pub(crate) mod sound_commits;
pub(crate) mod unindexed;
mod write_off;

pub(crate) use self::salvage::{Salvager, Wreck};
