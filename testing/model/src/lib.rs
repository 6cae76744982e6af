//! Models of Roost's protocol, each small enough for every one of its states to be visited.
//!
//! | model | shows | takes as given |
//! |---|---|---|
//! | [`log`] | A sealed log holds all that its owner will ever take for durable. | |
//! | [`conformance`] | The real `Log` does only what the owner in that model may. | |
//! | [`fence`] | A cell that cannot be read is fenced, with the record or without, and no segment is destroyed. No peek gets past that. | |
//! | [`read_leases`] | No read that arrives after a term's seal passes its gate. | |
//! | [`passing`] | A read passes over only those commits that nobody can know of, or has been told to look for. | `read_leases` |
//! | [`packs`] | Packs keep what the record lacks, and go only when nobody needs them. | `log` |
//! | [`rolls`] | Rolls and merges may land in any order, and the term's record names all that is needed. | `log` |
//! | [`ownership`] | A database has one history, with every acknowledged commit in it. | `log`, `packs` |
//! | [`glances`] | A read of a sleeper that makes no claim is fresh, and settles a 504. | `ownership` |
//! | [`wills`] | For format 5: an heir that makes no swap is the only owner, and nothing that it acknowledges is lost. | `ownership` |
//! | [`layers`] | A layer that the record names is there. | |
//! | [`forks`] | For format 4: a shared layer stays while a fork uses it or ever could, and no longer. | `layers` |
//! | [`history`] | For format 4: expiry takes nothing that a restore names or a held export reads. | `layers` |
//! | [`archives`] | For format 4: an archive outlasts the retention of every span in it, and its expiry passes for no damage. | |
//! | [`catalogue`] | For format 5: racing spills keep every entry, an older record is refused, and no other is. | |
//!
//! No model has a step for a crash or a pause. Any actor may take no further step, or take its next
//! one arbitrarily late, and a write that it has sent may land all the same.
//!
//! Each has a `Flaw`: ways to break the protocol, all of which the checker must catch.
//! `cargo test -p roost-model -- --nocapture` prints the shortest way to each failure, and
//! `-- --ignored` runs larger sizes, which take minutes and gigabytes.

pub mod archives;
pub mod catalogue;
pub mod check;
pub mod conformance;
pub mod fence;
pub mod forks;
pub mod glances;
pub mod history;
pub mod layers;
pub mod log;
pub mod ownership;
pub mod packs;
pub mod passing;
pub mod read_leases;
pub mod rolls;
mod set;
mod swap;
pub mod wills;
