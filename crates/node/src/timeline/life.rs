//! When a database gets its keys, and when it loses them.
//!
//! All that a database puts outside its record is encrypted, and only the record has
//! the keys: the life's for commits in logs, and one in each layer's reference. A swap that drops a key
//! therefore erases every copy of that data, wherever it lies and whenever it lands. No late write can
//! bring the key back, since each write of a record is conditional and no version of it comes twice.
//!
//! A key must be in the bucket before anything that needs it is acknowledged. So the life's key changes
//! only with a swap that begins an epoch, before its first commit, or with a replacement, which needs none.

use bytes::Bytes;
use roost_breaks::broken;
use roost_format::{Additions, DatabaseRecord, Format, Identity, LayerRef, Life};
use roost_protocol::leases::LeaseTable;

use super::backend::Backend;

impl Backend {
    /// Brings a record to the fleet's format. Only for a swap that begins or ends an epoch.
    ///
    /// A transaction of an earlier format has no time. Its state is known to be the database's from now on,
    /// so it is dated now: later times name it, and earlier ones are refused.
    pub(super) fn give_life(&self, record: &mut DatabaseRecord) {
        record.give_life(|| self.tasks.random());
        if self.cluster.format() >= Format::V5 {
            record.life.additions.get_or_insert_with(|| Additions::new(self.identity()));
        }
        if record.page_count == 0 {
            record.note_indexes_checked();
        }
        let history = &mut record.life.history;
        history.written_at = history.written_at_or(self.clock.now());
    }

    fn identity(&self) -> Identity {
        Identity::drawn(|| self.tasks.random())
    }

    /// The leases of `record`, for an owner that makes its wake of this number now.
    pub(crate) fn leases_at_wake(&self, record: &DatabaseRecord, wake: u64) -> LeaseTable {
        let stored = record.additions().map_or(&[][..], |additions| &additions.folded.leases);
        LeaseTable::at_wake(stored, wake, self.tasks.now().since_origin(), self.clock.at_least())
    }

    /// For a record whose contents are about to be deleted, or replaced by those with these `layers`.
    pub(super) fn renew_life(
        &self,
        record: &mut DatabaseRecord,
        layers: &[LayerRef],
        is_deletion: bool,
    ) {
        self.give_life(record);
        let life = &mut record.life;
        let key =
            if broken!(AReplacementKeepsTheKey) { life.key } else { Some(self.tasks.secret()) };
        let has_plain_past = life.has_plain_past || layers.iter().any(|it| it.secret().is_none());
        if is_deletion {
            let ended = std::mem::replace(life, Life::drawn(|| self.tasks.random()));
            life.forks = ended.forks;
            life.additions = ended.additions.map(|_| Additions::new(self.identity()));
        } else if let Some(additions) = &mut life.additions {
            additions.replace_contents(self.identity());
        }
        (life.key, life.has_plain_past, life.unused_offs) =
            (key, has_plain_past, Some(Bytes::new()));
        life.keep_maps([]);
        // `NewContents::carry_history` puts back what is to be kept.
        life.history = Default::default();
    }
}
