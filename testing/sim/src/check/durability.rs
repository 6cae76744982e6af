//! The gate, seen from the bucket: whatever a reply shows could be recovered from the bucket alone
//! when the reply arrives, and at all times after.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roost_format::{DatabaseName, Epoch, TxId};
use roost_layout as layout;

use super::ledger::{Change, Ledger};
use super::lives::Lives;
use super::{Finding, require};
use crate::clients::sql::{Reply, State};

#[derive(Default)]
pub struct Durability {
    /// A commit's idempotency record holds its reply, which ties the state that it made to its transaction.
    made_by: BTreeMap<(DatabaseName, State), TxId>,
    decoded: BTreeSet<(DatabaseName, Epoch, TxId)>,
    recoverable: BTreeMap<DatabaseName, TxId>,
}

impl Durability {
    pub fn note(
        &mut self,
        ledger: &Ledger,
        lives: &Lives,
        key: &str,
        change: &Change<'_>,
        bytes: &Bytes,
    ) -> Finding {
        let (Change::Segment(.., index) | Change::Pack(_, index)) = change else { return Ok(()) };
        for mut record in layout::records_in(index, bytes) {
            if record.txid == roost_format::LogRecord::NOTE
                || !self.decoded.insert((record.name.clone(), record.epoch, record.txid))
            {
                continue;
            }
            if record.overflow().is_some() {
                let term = layout::term_of(key).expect("a bundle's key names its term");
                match ledger.objects_of(term, &record) {
                    Some(objects) => record = record.join(&objects).expect("they are intact"),
                    // A write that lands after the sweep is in no log.
                    None if ledger.is_sealed(term) => continue,
                    None => return Err(format!("{key} has a pointer to nothing: {record:?}")),
                }
            }
            let commit = lives.read(&record)?;
            if commit.idempotency_record.refusal().is_none()
                && let Reply { state: Some((state, _)), error: None, .. } =
                    Reply::parse(&commit.idempotency_record.reply)
            {
                // A retry may make the same state again in a later epoch.
                let txid = self.made_by.entry((record.name, state)).or_insert(record.txid);
                *txid = record.txid.min(*txid);
            }
        }
        Ok(())
    }

    pub fn is_durable(&mut self, ledger: &Ledger, name: &DatabaseName, state: State) -> Finding {
        if state.writes == 0 {
            return Ok(());
        }
        let txid = self.made_by.get(&(name.clone(), state));
        let txid = *txid.ok_or_else(|| format!("{name}: no segment or pack has held {state:?}"))?;
        let durable = self.look_at(ledger, name)?;
        require(txid <= durable, || format!("{name}: {txid} was shown with {durable} durable"))
    }

    pub fn nothing_is_lost(&mut self, ledger: &Ledger) -> Finding {
        ledger.databases.keys().try_for_each(|name| self.look_at(ledger, name).map(drop))
    }

    fn look_at(&mut self, ledger: &Ledger, name: &DatabaseName) -> Result<TxId, String> {
        let now = ledger.recoverable(name);
        let before = self.recoverable.insert(name.clone(), now).unwrap_or_default();
        require(now >= before, || {
            format!("{name} could be recovered to {before}, and now to {now}")
        })?;
        Ok(now)
    }
}
