//! The swaps by which databases share layers: see [`Forks`](roost_format::Forks) for the words.
//!
//! 1. The child's owner claims its name, in some epoch.
//! 2. The parent's owner adds a pin with a checkpoint, for the layers of the record that it writes.
//! 3. Only once that swap has won, and only in that epoch, the child's owner swaps in a record with the loan.
//! 4. A later swap of the child's returns the loan, once nothing in its record needs it.
//! 5. A swap of the parent's drops the pin, after the child's record has been read to be past that epoch
//!    and to lack the loan. What the pin alone kept is then an orphan.
//!
//! **No layer goes too soon.** Only step 3 can give a record the loan, so what step 5 has read stays true
//! for good. Until then the parent's record names the layers, so the parent neither deletes them nor returns
//! its own loan of them. By induction that holds up to the database that wrote them.
//!
//! **None stays for ever.** Steps 2 and 4 first leave a note that brings someone to try step 5. A note only
//! says where to look, so one that is early, late or needless does no harm.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_breaks::broken;
use roost_format::{DatabaseName, DatabaseRecord, Epoch, ForkId, LayerRef, Subject};
use roost_protocol::scheduler::Account;

use super::backend::Backend;
use super::deferred::{defer, defer_for};
use super::marker;
use super::state::Timeline;
use crate::cluster::admin::{Contents, Origin};
use crate::runtime::purpose::Purpose;

/// By then the name of a fork that was abandoned has gone to sleep.
const NEW_FORK_REVIEWED: Duration = Duration::from_secs(120);
/// Time enough for the swap that follows the note.
const RETURN_REVIEWED: Duration = Duration::from_secs(15);
/// Each generation of forks adds a few layers that are seldom merged. Past this many, and one for each 4 MB, a copy starts afresh.
const MAX_LAYERS_ON_LOAN: usize = 16;
/// A fork merges smaller layers into its own as usual. A larger one it takes in only once most of it is hidden.
const LEFT_ALONE_FROM_BYTES: u64 = 1 << 20;

impl Timeline {
    /// False if a fork must be copied, or is better so.
    pub fn can_lend(&self) -> bool {
        let image = self.image();
        let layers = || image.record.layers.iter();
        let bytes = layers().map(LayerRef::most_bytes).fold(0, u64::saturating_add);
        image.record.forks().has_room()
            && layers().all(|layer| layer.secret().is_some())
            && layers().filter(|layer| layer.id.is_on_loan()).count()
                <= MAX_LAYERS_ON_LOAN.max((bytes >> 22) as usize)
    }

    /// The state of the last checkpoint, if all of it is pinned for `fork`.
    pub fn lend(&self, fork: &ForkId) -> Option<Contents> {
        let image = self.image();
        let DatabaseRecord { layers, pages, page_count, .. } = &image.record;
        let is_pinned = image.record.forks().pins_all(fork, layers) || broken!(AForkHasNoPin);
        (*page_count > 0 && is_pinned).then_some(())?;
        let lent =
            layers.iter().enumerate().map(|(rank, it)| it.lent(&fork.parent, fork.epoch, rank));
        let mut layers: Vec<_> = lent.collect::<Option<_>>()?;
        let large =
            layers.iter_mut().skip_while(|layer| layer.most_bytes() < LEFT_ALONE_FROM_BYTES);
        large.for_each(LayerRef::mark_as_slice);
        let lender = (!layers.is_empty()).then(|| fork.parent.clone());
        let origin = Origin::Shared { count: layers.len(), lender, rest_written_once: true };
        let epoch = Some(fork.epoch);
        Some(Contents { epoch, page_count: *page_count, layers, pages: pages.clone(), origin })
    }
}

impl Contents {
    /// `None` unless their layers are pinned for `child`.
    pub fn fork_to(&self, child: &DatabaseName) -> Option<ForkId> {
        Some(ForkId { parent: self.lender()?.clone(), child: child.clone(), epoch: self.epoch? })
    }
}

impl Backend {
    /// Must come shortly before `parent` is asked for a pin, and any node may do it. False if it must not be asked.
    pub async fn prepare_to_lend(&self, parent: &Account, child: &DatabaseName) -> bool {
        let subject = Subject::NewFork { parent: parent.database.clone(), child: child.clone() };
        let note = defer_for(self, Purpose::Hurried(parent), subject, NEW_FORK_REVIEWED);
        join(marker::note_lending(self, parent), note).await.0
    }

    /// Takes the loans that it has done with out of a record that is about to be swapped in.
    pub async fn return_loans(&self, record: &mut DatabaseRecord) {
        let tell = |fork| defer(self, Subject::ReturnedLoan(fork), RETURN_REVIEWED);
        join_all(record.return_loans().into_iter().map(tell)).await;
    }

    /// For the record that takes the place of a lost one, which may have had pins.
    pub fn keep_for_unknown_forks(&self, record: &mut DatabaseRecord, up_to: Epoch) {
        self.give_life(record);
        record.life.forks.lost_up_to = Some(up_to);
    }
}
