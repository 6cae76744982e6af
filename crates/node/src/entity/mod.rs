//! The entities that a term owns: waking them, running their requests, and putting them to sleep.

mod gate;
mod log;
mod resident;
mod restore;
mod serve;
mod sleep;
mod table;

pub(crate) use serve::serve;
pub(crate) use sleep::keep_house;
pub(crate) use table::Table;
