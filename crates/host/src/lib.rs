//! The real clock, threads, bucket, network and disk behind [`roost_node::world`]'s traits.
//! Nothing here knows what a node does with them.

mod bucket;
mod descriptors;
mod disk;
#[cfg(target_os = "linux")]
pub mod huge_pages;
mod memory;
mod network;
mod port;
#[cfg_attr(not(target_os = "linux"), path = "resident_elsewhere.rs")]
mod resident;
mod rest;
mod runtimes;
pub mod saved;
mod solo;
mod spare;
mod timers;

pub use bucket::{
    BadLocation, CloudBucket, Location, OnProbation, ProbeError, outcome, probe, settings,
    store_address, verdict,
};
pub use descriptors::leave_shared_descriptors;
pub use disk::ScratchFile;
pub use memory::{machine_memory_bytes, memory_limit_bytes, resident_bytes};
pub use network::{MAX_MESSAGE_BYTES, PeerKey, PeerServer, PeerStream, TcpNetwork};
pub use port::{Listener, Port};
pub use runtimes::{Handles, Runtimes};
