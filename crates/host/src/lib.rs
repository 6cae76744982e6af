//! The real clock, threads, bucket, network and disk behind [`roost_node::world`]'s traits.
//! Nothing here knows what a node does with them.

mod bucket;
mod disk;
mod lanes;
mod network;
mod port;
mod rest;

pub use bucket::{
    BadLocation, CloudBucket, Location, OnProbation, ProbeError, outcome, probe, settings,
};
pub use disk::ScratchFile;
pub use lanes::{Lanes, Runtimes};
pub use network::{MAX_MESSAGE_BYTES, PeerKey, PeerServer, PeerStream, TcpNetwork};
pub use port::{Listener, Port};
