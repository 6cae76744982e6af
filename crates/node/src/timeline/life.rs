//! When a database gets its keys, and when it loses them.
//!
//! From format 4 on, all that a database puts outside its record is encrypted, and only the record has
//! the keys: the life's for commits in logs, and one in each layer's reference. A swap that drops a key
//! therefore erases every copy of that data, wherever it lies and whenever it lands. No late write can
//! bring the key back, since each write of a record is conditional and no version of it comes twice.
//!
//! A key must be in the bucket before anything that needs it is acknowledged. So the life's key changes
//! only with a swap that begins an epoch, before its first commit, or with a replacement, which needs none.

use bytes::Bytes;
use roost_breaks::broken;
use roost_format::{DatabaseRecord, Format, LayerRef, Life, Secret};

use super::backend::Backend;

impl Backend {
    /// Brings a record to format 4 if the fleet has that. Only for a swap that begins or ends an epoch.
    ///
    /// A transaction of an earlier format has no time. Its state is known to be the database's from now on,
    /// so it is dated now: later times name it, and earlier ones are refused.
    pub(super) fn give_life(&self, record: &mut DatabaseRecord) {
        if record.life.is_none() && self.cluster.format() >= Format::V4 {
            let mut life = Life::drawn(|| self.tasks.random());
            if record.last_txid().0 > 0 {
                (life.has_plain_past, life.unused_offs) = (!broken!(APlainPastIsForgotten), None);
            }
            record.life = Some(life);
        }
        if let Some(history) = record.history_mut() {
            history.written_at = history.written_at_or(self.clock.now());
        }
    }

    /// For a layer that `record` is going to name.
    pub(super) fn secret_for_layer(&self, record: &DatabaseRecord) -> Option<Secret> {
        (record.life.is_some() && !broken!(LayersAreNotEncrypted)).then(|| self.tasks.secret())
    }

    /// For a record whose contents are about to be deleted, or replaced by those with these `layers`.
    pub(super) fn renew_life(
        &self,
        record: &mut DatabaseRecord,
        layers: &[LayerRef],
        is_deletion: bool,
    ) {
        // During an upgrade, the node that wrote the layers may be ahead of this one, or behind it.
        if layers.iter().any(|layer| layer.secret().is_some()) {
            self.cluster.learn_format(Format::V4);
        }
        self.give_life(record);
        let Some(life) = &mut record.life else { return };
        let key = if broken!(AReplacementKeepsTheKey) { life.key } else { self.tasks.secret() };
        let has_plain_past = life.has_plain_past || layers.iter().any(|it| it.secret().is_none());
        if is_deletion {
            life.forks = std::mem::replace(life, Life::drawn(|| self.tasks.random())).forks;
        }
        (life.key, life.has_plain_past, life.unused_offs) =
            (key, has_plain_past, Some(Bytes::new()));
        life.keep_maps([]);
        // `NewContents::carry_history` puts back what is to be kept.
        life.history = Default::default();
    }
}
