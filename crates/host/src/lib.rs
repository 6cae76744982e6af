//! The real clock, threads, bucket, network and disk behind [`roost_node::world`]'s traits.
//! Nothing here knows what a node does with them.

mod bucket;
mod descriptors;
mod disk;
mod memory;
mod network;
mod port;
mod rest;
mod runtimes;

pub use bucket::{
    BadLocation, CloudBucket, Location, OnProbation, ProbeError, outcome, probe, settings,
};
pub use descriptors::leave_shared_descriptors;
pub use disk::ScratchFile;
pub use memory::memory_limit_bytes;
pub use network::{MAX_MESSAGE_BYTES, PeerKey, PeerServer, PeerStream, TcpNetwork};
pub use port::{Listener, Port};
pub use runtimes::{Handles, Runtimes};
