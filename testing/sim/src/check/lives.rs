//! Erasure by forgetting keys, seen from the bucket.

use std::collections::BTreeMap;

use roost_format::{Commit, DatabaseName, DatabaseRecord, Epoch, LogRecord, Secret};

use super::ledger::{Change, Ledger};
use super::{Finding, require};

/// Unlike the bucket, it forgets no key.
#[derive(Default)]
pub struct Lives {
    keys: BTreeMap<(DatabaseName, Epoch), Secret>,
}

impl Lives {
    pub fn note(&mut self, ledger: &Ledger, change: &Change<'_>) -> Finding {
        let Change::Database(new) = change else { return Ok(()) };
        if let Some(&key) = new.life_key().filter(|_| new.owner.is_some()) {
            self.keys.insert((new.name.clone(), new.epoch), key);
        }
        let Some(old) = ledger.databases.get(&new.name) else { return Ok(()) };
        follows(old, new).map_err(|flaw| format!("{} in epoch {}: {flaw}", new.name, new.epoch))
    }

    /// Fails unless the commit is encrypted just if its claim wrote a key, and then under that one.
    pub fn read(&self, record: &LogRecord) -> Result<Commit, String> {
        let LogRecord { name, epoch, txid, .. } = record;
        let key = self.keys.get(&(name.clone(), *epoch));
        let commit =
            record.commit_under(key).ok().filter(|_| record.is_encrypted() == key.is_some());
        commit.ok_or_else(|| format!("commit {txid} of {name} in epoch {epoch}, which has {key:?}"))
    }
}

fn follows(old: &DatabaseRecord, new: &DatabaseRecord) -> Finding {
    let is_replacement = new.replaced != old.replaced;
    if let Some(key) = old.life_key() {
        let is_right = new.life_key().is_some_and(|next| (next != key) == is_replacement);
        require(is_right, || "the key must change with a replacement, and only then".into())?;
    }
    let has_had_plain_data = old.has_plain_past() && old.last_txid().0 > 0
        || new.layers.iter().any(|layer| layer.secret().is_none());
    require(new.has_plain_past() || !has_had_plain_data, || "plain data goes unnoted".into())
}
