//! Finding the timers that the index lacks: those from format 4, those of a restored fleet, and those that damage took.
//!
//! This is the one thing that an [`Inspector`] writes.

use roost_format::catalogue::Entry;
use roost_format::index::{Batch, Rescheduling, Timer};
use roost_format::table::Rows;
use roost_format::{DatabaseName, TxId};
use roost_protocol::scheduler::Account;

use super::{Inspector, StoredState, WHY};
use crate::request::Damaged;
use crate::storage::index::making;
use crate::storage::pages::may_have_timers;
use crate::world::Instant;

impl Inspector {
    /// Makes a damaged index anew. If it lacks timers, this reads every database's state, and wakes none.
    pub async fn fill_index(&self) -> Result<(), Damaged> {
        self.store.layout().await;
        making::fill(&self.store, WHY, |name, entry, time| self.timers_of(name, entry, time)).await
    }

    async fn timers_of(&self, name: DatabaseName, vouched: Entry, time: Instant) -> Rows<Timer> {
        if name.is_internal() {
            return Rows::new();
        }
        match Box::pin(self.state_as_of(&name, time, Some(vouched))).await {
            Ok(Some(StoredState { record, .. })) => {
                let account = Account::own(&name);
                let may_have = record.has_unread_timers()
                    && may_have_timers(&self.store, &account, &record, || Some(())).await;
                Batch::of_record(&record, None, may_have).timers
            }
            // It is due at once, so that whoever asks for timers looks at it.
            _ => {
                Rescheduling { txid: TxId(0), from_ms: None, to_ms: Some(0) }.rows(&name).collect()
            }
        }
    }
}
