//! The notes by which a backup follows contents that move from one name to another.
//!
//! A client renames a database by a fork and a deletion. A backup reads each name at another moment, so it
//! can find the new name unused and the old one deleted. Every fork therefore leaves a note under its parent's
//! name, before the swap that creates it. Whoever finds the parent replaced can then list where its contents
//! may have gone. A note only says where to look, so one whose fork never happened does no harm.

use bytes::Bytes;
use roost_breaks::broken;
use roost_format::{DatabaseName, FORK_NOTES_LAST, keys};
use roost_protocol::scheduler::Account;

use super::backend::Backend;
use crate::runtime::purpose::Purpose;
use crate::storage::store::PAGE_KEYS;
use crate::world::Condition;

/// A walk goes straight on after a page with this many expired notes, so it keeps up with any rate of forks.
const WORTH_ANOTHER_PAGE: usize = PAGE_KEYS / 10;

impl Backend {
    /// Returns once the bucket has the note. It is written in every format, since a node may hear of an
    /// upgrade after a backup has.
    pub async fn note_fork(&self, parent: &Account, child: &DatabaseName) {
        let key = keys::fork_note(&parent.database, child, self.clock.now());
        if !broken!(AForkLeavesNoNote) {
            self.store.write(Purpose::Hurried(parent), &key, Bytes::new(), Condition::Absent).await;
        }
    }

    /// Deletes the expired notes among those that are listed `after` a key. Returns where to go on.
    pub async fn forget_forks(&self, mut after: Option<String>) -> Option<String> {
        loop {
            let mut page;
            (page, after) =
                self.store.list_step(Purpose::Cleanup, keys::FORKS, after.as_deref()).await;
            let now = self.clock.passed();
            page.retain(|key| {
                keys::fork_note_of(key).is_some_and(|(_, at)| at + FORK_NOTES_LAST < now)
            });
            self.store.delete(Purpose::Cleanup, &page).await;
            if page.len() < WORTH_ANOTHER_PAGE {
                return after;
            }
        }
    }
}
