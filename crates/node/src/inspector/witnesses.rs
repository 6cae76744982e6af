//! What a reader of the bucket holds a record against, so that an older copy does not pass for the latest.
//!
//! The witnesses are a node's: the catalogue, and the logs for the wakes and inheritances that it has yet to hear of.
//! A node asks only a database's earlier homes. A command cannot tell who those were, since it has no roster and
//! waits for no seal, so it reads the log of every listed term, once for all names.
//!
//! **The order is logs, catalogue, record.** A log drops an epoch only once the catalogue has it, so one of the first
//! two shows each epoch that had a commit before the command began. And a record that is read last cannot be accused
//! by a claim which came after it. The feed takes the place of a part of the catalogue that is damaged.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use roost_breaks::broken;
use roost_format::catalogue::{Entries, Entry};
use roost_format::keys::{self, Shard};
use roost_format::table::raise_in;
use roost_format::{Damage, DatabaseName, TermId};
use roost_protocol::custody::Newest;

use super::{Inspector, STATE_TRIES, StoredState, WHY};
use crate::request::Damaged;
use crate::storage::catalogue;
use crate::storage::catalogue::stand_in::{LastTxIds, last_txids};
use crate::wal::recovery::{index_of, read_term};
use crate::world::Instant;

/// Each holds its tail in memory while it is read.
const LOGS_AT_ONCE: usize = 8;
const RECORDS_AT_ONCE: usize = 32;

/// The last epoch of each database that has commits in a listed term's log.
pub(super) struct LoggedEpochs {
    parts: Vec<Entries>,
    began: Instant,
    /// A term's record from before then may lack the heirs whose commits are counted here.
    pub ended: Instant,
}

impl LoggedEpochs {
    pub fn of(&self, name: &DatabaseName) -> Option<Entry> {
        self.parts[Shard::of_name(name).index()].get(name).copied()
    }
}

impl Inspector {
    /// The names in one part that were known at `time`, each with the catalogue's entry raised to the logs' epoch.
    /// If the part is damaged they are those that the feed and the logs have, with no entries.
    pub async fn vouched(&self, part: Shard, time: Instant) -> Vec<(DatabaseName, Option<Entry>)> {
        let (store, logged) = (&self.store, self.logged_epochs(time).await);
        if !store.catalogue.exists() {
            return Vec::new();
        }
        let in_logs = &logged.parts[part.index()];
        match catalogue::read_part(store, WHY, part).await {
            Ok(mut entries) => {
                in_logs.iter().for_each(|(name, &it)| raise_in(&mut entries, name.clone(), it));
                entries.into_iter().map(|(name, entry)| (name, Some(entry))).collect()
            }
            Err(damaged) => {
                store.report_damage(&damaged, "only the feed vouches for this part's names");
                let (txids, _) = last_txids(store, part, logged.ended, LastTxIds::clone).await;
                let names = BTreeSet::from_iter(txids.into_keys().chain(in_logs.keys().cloned()));
                names.into_iter().map(|name| (name, None)).collect()
            }
        }
    }

    /// Entries for a part that is made anew, which refuse each record that the feed shows to be lost or older.
    pub(crate) async fn contradicted_by_the_feed(&self, part: Shard) -> Entries {
        let now = self.tasks.now();
        let (txids, as_of) = last_txids(&self.store, part, now, LastTxIds::clone).await;
        let judge = |(name, last)| async move {
            let entry = match self.replayed(&name, as_of, |log| log).await {
                Ok(None) => Entry::default(),
                // One that its own owner has replaced is refused anyway, and the latest may have the same epoch.
                Ok(Some(StoredState { record, is_superseded: false, .. }))
                    if record.txid < last =>
                {
                    Entry { epoch: record.epoch.next(), ..Entry::of(&record) }
                }
                _ => return None,
            };
            Some((name, entry))
        };
        let reads = Vec::from_iter(txids.into_iter().map(judge));
        stream::iter(reads).buffer_unordered(RECORDS_AT_ONCE).filter_map(ready).collect().await
    }

    /// As of `time` or later. Without a catalogue it is empty, as no node of such a fleet asks the logs either.
    pub(super) async fn logged_epochs(&self, time: Instant) -> Arc<LoggedEpochs> {
        let mut known = self.logged_epochs.lock().await;
        if let Some(known) = known.as_ref().filter(|it| it.began >= time) {
            return known.clone();
        }
        let (began, mut parts) = (self.tasks.now(), vec![Entries::new(); Shard::COUNT.into()]);
        // A tool learns the format with the layout.
        self.store.layout().await;
        if self.store.catalogue.exists() && !broken!(ACommandAsksNoLog) {
            let members = self.store.list(WHY, keys::MEMBERS, None).await;
            let terms = members.iter().filter_map(|key| keys::term_of_member(key));
            let reads = Vec::from_iter(terms.map(|term| self.newest_in_log(term)));
            let mut logs = stream::iter(reads).buffer_unordered(LOGS_AT_ONCE);
            while let Some(newest) = logs.next().await {
                for (name, logged) in newest.iter() {
                    let entry = Entry { epoch: logged.epoch, has_lent: false };
                    raise_in(&mut parts[Shard::of_name(name).index()], name.clone(), entry);
                }
            }
        }
        known.insert(Arc::new(LoggedEpochs { parts, began, ended: self.tasks.now() })).clone()
    }

    /// What is damaged shows nothing, as on a node. It stops the databases whose records name that term, and no others.
    async fn newest_in_log(&self, term: TermId) -> Newest {
        let mut newest = Newest::default();
        let Ok(log) = self.read_log(term).await else { return newest };
        for commit in log.tail.iter().flat_map(|tail| tail.records()) {
            newest.note(&commit.name, commit.epoch, commit.txid);
        }
        let (mut packs, mut tried) = (log.record.packs, BTreeSet::new());
        for _ in 0..STATE_TRIES {
            packs.retain(|pack| tried.insert(keys::pack(pack.id)));
            let read = |pack| index_of(&self.store, WHY, pack);
            let indexes = join_all(Vec::from_iter(packs.iter().map(read))).await;
            for (run, _) in indexes.iter().flatten().flat_map(|index| &index.runs) {
                newest.note(&run.name, run.epoch, run.last);
            }
            if indexes.iter().all(Result::is_ok) {
                return newest;
            }
            // A busy term's packs last a few seconds. What it still needs of one that is gone is in a later pack.
            let Ok(now) = read_term(&self.store, WHY, term).await else { return newest };
            packs = now.packs;
        }
        let outrun = Damaged::at(&keys::packs(term))(Damage::Changing);
        self.store.report_damage(&outrun, "records are not held against all of this log");
        newest
    }
}
