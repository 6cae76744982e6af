//! What a node tells its network about who is in the fleet.

use super::BoxFuture;

pub type PublicKey = [u8; 32];
/// Says where in the bucket a node's key is registered. Only a [`Registry`] can read it.
pub type KeyEntry = [u8; 16];

/// The public keys that are in the fleet's bucket.
pub trait Registry: Send + Sync {
    /// `None` in a process's first moments, until its key is in the bucket.
    fn own_entry(&self) -> Option<KeyEntry>;

    /// Whether the bucket has this key at this entry. `None` if there is no telling for now.
    fn has(&self, entry: KeyEntry, key: PublicKey) -> BoxFuture<'static, Option<bool>>;

    /// A node whose key is in our bucket, at this entry, did not find our key in its own.
    fn note_disowned_by(&self, entry: KeyEntry);
}
