//! Keeps pages on a node's disk from outliving their database in readable form.
//!
//! The disk holds a layer's bytes as the bucket does. From format 4 those are encrypted, under a secret that a
//! deletion destroys. A layer from before that is plain, and no deletion can reach the disk of every node that once
//! read it. So it is encrypted on its way to the disk, under a key that only this process's memory has.

use bytes::Bytes;
use roost_format::Secret;

/// A stream cipher for one layer. A layer never changes, so no part of the stream covers two different texts.
pub(super) struct Veil(blake3::OutputReader);

impl Veil {
    /// `layer` tells the layer from all others.
    pub fn new(of_process: &Secret, layer: &[u8]) -> Self {
        Self(blake3::Hasher::new_keyed(&of_process.0).update(layer).finalize_xof())
    }

    /// Encrypts the bytes at `offset` in the layer, or decrypts them.
    pub fn toggle(&self, offset: u64, bytes: &[u8]) -> Bytes {
        let (mut stream, mut toggled) = (self.0.clone(), vec![0; bytes.len()]);
        stream.set_position(offset);
        stream.fill(&mut toggled);
        toggled.iter_mut().zip(bytes).for_each(|(mask, byte)| *mask ^= byte);
        toggled.into()
    }
}
