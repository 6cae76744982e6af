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
//! | the same, if the record is lost | an announcement's head, in front of what is left | the void record |
//! | a name's first use | the first claim | the creation marker |
//! | a fork, an import, or a use after a deletion | a claim of a void record | the new record, or a commit |
//!
//! A living owner answers once its second write has ended. A successor's claim makes a late swap lose.

use bytes::Bytes;
use roost_format::{
    CreationMarker, Damage, DatabaseRecord, RecordHead, Stored, Summary, TermId, keys,
};
use roost_protocol::scheduler::Account;

use super::state::Timeline;
use crate::runtime::purpose::Purpose;
use crate::storage::record::{Creation, read_creation};
use crate::storage::store::{Store, Written};
use crate::world::{Condition, Object, Version};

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
    record.give_life(|| store.tasks.random());
    record.announce_deletion();
    let when = Condition::Matches(version.clone());
    match store.write(why, &key, record.encode(), when).await {
        Written::Won(won) => Some((record.revision, won)),
        Written::Lost(_) => Some((record.revision, version)),
    }
}

/// For a wake that cannot claim a record which announces a deletion. Whoever announced it swaps on the
/// version that it then read, so once this returns that deletion has landed or never will.
pub(crate) async fn withdraw_deletion(store: &Store, account: &Account) {
    let (why, key) = (Purpose::Client(account), keys::database(&account.database));
    if let Ok(Some((mut record, version))) = store.read::<DatabaseRecord>(why, &key).await
        && record.name == account.database
        && record.head().announces_deletion()
    {
        record.revision += 1;
        record.life.announces_deletion = false;
        store.write(why, &key, record.encode(), Condition::Matches(version)).await;
    }
}

/// The first write of a deletion whose record cannot be read, or believed. Returns the condition of the second.
///
/// A listing reads no more than a record's length and its head. So this puts the head of an announcement in front
/// of whatever is there. The object fails its checksum as it did, and no byte of it is lost.
pub(crate) async fn announce_in_front(
    store: &Store,
    account: &Account,
    (owner, judged): (TermId, Condition),
) -> Condition {
    let mut head =
        DatabaseRecord { owner: Some(owner), ..DatabaseRecord::unused(account.database.clone()) };
    head.give_life(|| store.tasks.random());
    head.announce_deletion();
    let is_judged = |found: Option<&Object>| judged.holds_for(found);
    put_in_front(store, account, &head.encode(), is_judged).await.map_or(judged, Condition::Matches)
}

/// For a look that finds the record unreadable. Once this returns, a deletion that was
/// [announced](announce_in_front) has landed or never will. True if there was one.
pub(crate) async fn withdraw_from_front(store: &Store, account: &Account) -> bool {
    let mut was_announced = false;
    let announces = |found: Option<&Object>| {
        let damaged = found.filter(|it| DatabaseRecord::decode(&it.bytes) == Err(Damage::Checksum));
        let head = damaged.and_then(|it| RecordHead::of(&it.bytes));
        was_announced = head.is_some_and(|head| head.announces_deletion());
        was_announced
    };
    put_in_front(store, account, &[0], announces).await;
    was_announced
}

async fn put_in_front(
    store: &Store,
    account: &Account,
    head: &[u8],
    is_wanted: impl FnOnce(Option<&Object>) -> bool,
) -> Option<Version> {
    let (why, key) = (Purpose::Client(account), keys::database(&account.database));
    let found = store.get(why, &key, None).await;
    is_wanted(found.as_ref()).then_some(())?;
    let mut bytes = [head, found.as_ref().map_or(&[], |it| &it.bytes), &[0]].concat();
    while Summary::of_length(bytes.len() as u64).is_some() {
        bytes.push(0);
    }
    match store.write(why, &key, bytes.into(), Condition::of(found)).await {
        Written::Won(version) => Some(version),
        Written::Lost(_) => None,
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
        let marker = if is_wanted { Bytes::new() } else { CreationMarker::abandoned() };
        creation = match store.write(why, &key, marker.clone(), Condition::Absent).await {
            Written::Lost(Some(first)) => Creation::of(&first.bytes),
            _ => Creation::of(&marker),
        };
    }
    (record.has_marker, record.is_void_if_empty) = (true, creation == Creation::Abandoned);
}
