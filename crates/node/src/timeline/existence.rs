//! Letting a listing tell, from the bucket alone, for which names it must ask the owner.
//!
//! A write to the bucket can land long after its request was answered with 504. If one write could
//! create or delete a database, a listing made in between would be contradicted later. So each takes
//! two writes. The first changes nothing but marks the name as in doubt, and the second is sent only
//! if the first landed before the request's deadline. A listing after the 504 therefore either sees
//! the mark and asks the owner, or sees none and can be sure that the second write is never sent.
//!
//! | change | first write | second write |
//! |---|---|---|
//! | a deletion | the same record, with an announcement | the void record |
//! | a name's first use | the first claim | the creation marker |
//! | a fork, an import, or a use after a deletion | a claim of a void record | the new record, or a commit |
//!
//! A living owner answers once its second write has ended. A successor's claim makes a late swap lose.

use bytes::Bytes;
use roost_format::{CreationMarker, DatabaseRecord, Stored, keys};
use roost_protocol::scheduler::Account;

use super::state::Timeline;
use crate::runtime::purpose::Purpose;
use crate::storage::record::{Creation, read_creation};
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Version};

impl Timeline {
    /// The first write of a deletion. It writes the stored record again, and not the state in memory,
    /// which may hold many megabytes of commits that are about to be deleted.
    ///
    /// A record that is not as this term left it is not touched. The deletion's own swap deals with that.
    pub async fn announce_deletion(&self, store: &Store) {
        let base = self.base();
        if !base.image.record.exists_with(base.image.record.page_count) {
            // A void record that has an owner is in doubt already.
            return;
        }
        let is_ours = |_: &_, version: &Version| *version == base.version;
        if let Some((revision, version)) = announce_deletion_if(store, &self.account, is_ours).await
        {
            self.note_swap(revision, version);
        }
    }
}

/// Adds the announcement to the stored record, if that can be read and `is_ours`. Returns the revision
/// that was sent, and the version on which to make the next swap.
pub(crate) async fn announce_deletion_if(
    store: &Store,
    account: &Account,
    is_ours: impl FnOnce(&DatabaseRecord, &Version) -> bool,
) -> Option<(u64, Version)> {
    let (why, key) = (Purpose::Client(account), keys::database(&account.database));
    let found = store.read::<DatabaseRecord>(why, &key).await.ok().flatten();
    let (mut record, version) = found
        .filter(|(record, version)| record.name == account.database && is_ours(record, version))?;
    record.announce_deletion();
    let when = Condition::Matches(version.clone());
    match store.write(why, &key, record.encode(), when).await {
        Written::Won(won) => Some((record.revision, won)),
        Written::Lost(_) => Some((record.revision, version)),
    }
}

/// For a claim that finds a record which [rests on its marker](DatabaseRecord::rests_on_marker).
///
/// An earlier owner's marker may still be on its way, and no claim can make that write lose. So this
/// writes a marker too, and whichever lands first decides. If the name `is_wanted` by a request that
/// may create it, that is the usual marker, and otherwise one that abandons the creation.
pub(super) async fn settle_creation(
    store: &Store,
    why: Purpose<'_>,
    record: &mut DatabaseRecord,
    is_wanted: bool,
) {
    let key = keys::creation_marker(&record.name);
    let mut creation = read_creation(store, why, &record.name).await;
    if creation == Creation::Undecided {
        let marker = if is_wanted { Bytes::new() } else { CreationMarker::abandoned(record) };
        creation = match store.write(why, &key, marker.clone(), Condition::Absent).await {
            Written::Lost(Some(first)) => Creation::of(&first.bytes),
            _ => Creation::of(&marker),
        };
    }
    (record.has_marker, record.is_void_if_empty) = (true, creation == Creation::Abandoned);
}
