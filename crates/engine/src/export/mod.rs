//! Keeping deleted data out of an exported file.
//!
//! SQLite keeps deleted data at two levels, and an export removes it at both:
//!
//! - In bytes that the file format does not use: free pages, gaps in b-tree pages, and the tail of
//!   an overflow chain. The [`Eraser`] zeroes those as the pages stream past. It runs no SQLite.
//! - In the live rows of derived tables, such as the old segments of a full-text index. SQLite itself
//!   must rewrite those, in a scratch copy, before the eraser sees it. [`needs_purge`] says whether
//!   a database has such tables, and an `inspection` whether they hold anything to remove.
//!   That rewrite makes the copy longer, which [`shorten`] undoes.
//!
//! Neither step changes the stored database.

mod btree;
mod eraser;
mod inspection;
mod purge;
mod shorten;

pub use eraser::Eraser;
pub use purge::{PURGE_SETTINGS, PurgeBy, PurgeError, may_have_timers, needs_purge};
pub use shorten::{ROOT_PAGES, ShortenError, shorten};
