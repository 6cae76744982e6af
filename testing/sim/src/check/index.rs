//! The rules that tie the index of changes and timers to the records and the logs.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roost_format::index::{Batch, Head, Timer};
use roost_format::table::{Rows, raise_in};
use roost_format::{DatabaseName, Format, TxId, keys};

use super::catalogue::epochs_in_log;
use super::ledger::{Change, Ledger};
use super::rules::Checker;
use super::{Finding, require};

pub const RULES: [(&str, Checker); 2] = [
    ("the index has only what is durable", is_durable),
    ("the index's head passes each batch, and keeps its timers", keeps_batches),
];

#[derive(Default)]
pub struct Indexed {
    head: Head,
    /// All that have ever been written.
    pub batches: BTreeMap<u64, Batch>,
    pub runs: BTreeMap<String, Bytes>,
    /// The greatest rows of the batches that the head has passed.
    changes: BTreeMap<DatabaseName, TxId>,
    timers: Rows<Timer>,
    /// The index owes each database's transactions after this one, which it had at its first claim in format 5.
    owed_after: BTreeMap<DatabaseName, TxId>,
}

impl Indexed {
    /// Not for what is preloaded.
    pub fn note(&mut self, change: &Change<'_>) {
        if let Change::Database(record) = change
            && record.format() >= Format::V5
            && record.owner.is_some()
        {
            self.owed_after.entry(record.name.clone()).or_insert(record.last_txid());
        }
    }

    pub fn take_head(&mut self, head: Head) {
        if head.extent.chain != self.head.extent.chain {
            self.timers.clear();
        }
        let passed = self.head.extent.next.max(head.extent.first).min(head.extent.next);
        for (_, batch) in self.batches.range(passed..head.extent.next) {
            for (name, change) in &batch.changes {
                let last = self.changes.entry(name.clone()).or_default();
                *last = change.txid.max(*last);
            }
            batch.timers.iter().for_each(|(key, &it)| raise_in(&mut self.timers, key.clone(), it));
        }
        self.head = head;
    }

    pub fn refers_to(&self, key: &str) -> bool {
        match (keys::batch_of(key), keys::run_of(keys::TIMER_RUNS, key)) {
            (Some(number), _) => number >= self.head.extent.first,
            (_, Some(id)) => self.head.timers.runs.iter().any(|run| run.id == id),
            _ => true,
        }
    }
}

fn is_durable(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::Batch(_, Batch { changes, timers }) = change else { return Ok(()) };
    for (name, change) in changes {
        let record = ledger.databases.get(name).filter(|record| record.txid == change.txid);
        let is_right = record.is_none_or(|it| it.exists_with(it.page_count) != change.is_deleted);
        require(is_right, || format!("{name} has {change:?}"))?;
    }
    let changes = changes.iter().map(|(name, change)| (name, change.txid));
    changes.chain(timers.iter().map(|(key, timer)| (&key.1, timer.txid))).try_for_each(
        |(name, txid)| {
            let durable = ledger.recoverable(name);
            require(txid <= durable, || format!("{name} has {txid} with {durable} durable"))
        },
    )
}

fn keeps_batches(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let (Change::IndexHead(new), index) = (change, &ledger.index) else { return Ok(()) };
    let (before, after) = (index.head.extent, new.extent);
    if before.chain != after.chain {
        return Ok(());
    }
    let passed = index.batches.get(&before.next).filter(|_| after.next == before.next + 1);
    let is_in_step = (after.next == before.next || passed.is_some()) && after.first >= before.first;
    require(is_in_step, || format!("{before:?} became {after:?}"))?;
    let mut stored = new.timers.recent.clone();
    for run in &new.timers.runs {
        let key = keys::run(keys::TIMER_RUNS, run.id);
        let bytes = index.runs.get(&key).ok_or_else(|| format!("{key} is missing"))?;
        for block in 0..run.block_count() {
            let place = run.place(block);
            let rows = run.read(block, &bytes[place.start as usize..place.end as usize]);
            let rows = rows.map_err(|damage| format!("{key}: {damage}"))?;
            rows.into_iter().for_each(|(key, timer)| raise_in(&mut stored, key, timer));
        }
    }
    let mut owed = index.timers.clone();
    let rows = passed.into_iter().flat_map(|batch| batch.timers.clone());
    rows.for_each(|(key, timer)| raise_in(&mut owed, key, timer));
    owed.iter().filter(|(_, timer)| !timer.is_cleared).try_for_each(|(key, timer)| {
        require(stored.get(key) == Some(timer), || format!("{key:?} has {:?}", stored.get(key)))
    })
}

pub fn changed(ledger: &Ledger) -> impl Iterator<Item = (DatabaseName, TxId)> {
    ledger.index.owed_after.iter().filter_map(|(name, &after)| {
        let durable = ledger.recoverable(name);
        let is_a_skip = ledger.databases[name].skipped_from().is_some();
        (durable > after && !name.is_internal() && !is_a_skip).then(|| (name.clone(), durable))
    })
}

/// If every node died now, the sweeps would still bring each database's last change and its due time to the index.
pub fn misses_nothing(ledger: &Ledger) -> Finding {
    let index = &ledger.index;
    let lacks = |(name, durable): &(DatabaseName, TxId)| {
        let record = Some(&ledger.databases[name]).filter(|record| record.txid == *durable);
        let due_ms =
            record.and_then(|it| it.due_ms()).filter(|_| index.head.lacks_timers.is_none());
        let has =
            |due_ms| index.timers.get(&(due_ms, name.clone())).is_some_and(|it| !it.is_cleared);
        index.changes.get(name) < Some(durable) || !due_ms.is_none_or(has)
    };
    let mut lacking = changed(ledger).filter(lacks).peekable();
    if lacking.peek().is_none() {
        return Ok(());
    }
    let logged = ledger.terms.values().flat_map(|term| epochs_in_log(ledger, term));
    let logged = BTreeSet::from_iter(logged.map(|(name, _)| name));
    lacking.try_for_each(|(name, durable)| {
        require(logged.contains(&name), || {
            format!("{name} is at {durable}, and the index has {:?}", index.changes.get(&name))
        })
    })
}
