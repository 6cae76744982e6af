//! The entities that a term owns: claiming them, running their requests, checkpointing them, and
//! putting them to sleep.

mod birth;
mod checkpoint;
mod claim;
mod home;
mod house;
mod image;
mod janitor;
mod layer;
pub(crate) mod orphans;
mod prefetch;
mod reader;
mod replace;
mod resident;
mod serve;
mod shed;
mod spill;
mod table;
mod visits;
mod whole;

pub(crate) use birth::is_marked;
pub(crate) use claim::{read_record, replay, settle};
pub(crate) use house::keep_house;
pub(crate) use janitor::{Janitor, run_errands};
pub(crate) use prefetch::{Prefetcher, prefetch};
pub(crate) use serve::serve;
pub(crate) use table::Table;
