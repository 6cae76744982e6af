//! The databases that a term owns: claiming them, running their requests, checkpointing them, and
//! putting them to sleep.

mod admin;
mod checkpoint;
mod claim;
mod gc;
mod home;
mod image;
mod layer;
mod maintenance;
mod marker;
mod open;
pub(crate) mod orphans;
mod pins;
mod prefetch;
mod reader;
mod replace;
mod serve;
mod shed;
mod spill;
mod table;

pub(crate) use claim::{read_record, replay, settle};
pub(crate) use gc::{GarbageCollector, collect_layers};
pub(crate) use maintenance::maintain;
pub(crate) use marker::is_marked;
pub(crate) use prefetch::{Prefetcher, prefetch};
pub(crate) use serve::serve;
pub(crate) use table::Table;
