//! Tools for giving decoders what they were never meant to read. The targets are in `tests/`.
//!
//! Input goes wrong in two ways. *Damage* is what a disk or a wire does: it must give an error, or
//! else change nothing. A *forgery* is damage under a checksum that has been made to fit, as a bug
//! in its writer would leave it. Nobody can tell that from the truth, so it may give any answer.
//! Neither may cause a panic, a wait without end, or an allocation out of all proportion.

pub mod bytes;
mod cases;
pub mod forge;
pub mod rig;
pub mod tree;

pub use cases::{Dice, fuzz, within_memory};
