//! A Roost node: the protocol and the engine, run against a bucket and peers that are all behind traits.

pub mod world;
