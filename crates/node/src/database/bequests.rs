//! Choosing the databases that a term lists in its [will](roost_format::Will), and copying their records.
//!
//! Only a term whose databases would take seconds to claim makes a will. It leaves out those that are about to be
//! swapped or to sleep, since each swap of a listed record must wait for a renewal.

use std::sync::Arc;
use std::time::Duration;

use roost_format::{DatabaseRecord, Format};
use roost_memory::Use;
use roost_protocol::scheduler::Account;

use super::Term;
use super::open::{MaintenanceLock, OpenDatabase};
use crate::world::Version;

const SHEET_BYTES: usize = 12 << 20;
/// The copies, and the sheet that they are put together in.
const COPIES_IN_MEMORY: usize = 2;
/// A sheet that must go is kept no longer than this for the sake of those that take its place.
const LONGEST_ROUND: Duration = Duration::from_secs(120);

pub(super) async fn keep_will(term: Arc<Term>) {
    let Term { tasks, service, wal, writer, .. } = &*term;
    loop {
        tasks.sleep(service.config.wills.every).await;
        writer.inheritance.expire(tasks.now());
        writer.sheets.expire(tasks.now());
        let needless = wal.review_sheets();
        tasks.within(LONGEST_ROUND, add_bequests(&term)).await;
        wal.drop_sheets(&needless);
    }
}

async fn add_bequests(term: &Term) {
    let (config, nodes) = (&term.service.config, term.service.cluster.roster.view().peers.len());
    let mut databases = term.databases.open_databases();
    let claims_per_s = config.bucket_writes_per_s / nodes.max(1) as f64;
    if databases.len() as f64 <= claims_per_s * config.wills.from.as_secs_f64() {
        return;
    }
    databases.retain(|database| term.wal.may_bequeath(&database.name));
    // None is kept open for the sake of its copy.
    let mut left = Vec::from_iter(databases.into_iter().map(|it| Arc::downgrade(&it)));
    let holder = term.service.memory.holder(&Account::own(&"wills".parse().expect("a valid name")));
    loop {
        let (mut records, mut bytes) = (Vec::new(), 0);
        while let Some(database) = left.pop_if(|_| bytes < SHEET_BYTES) {
            if let Some((record, version)) = database.upgrade().and_then(|it| bequeath(term, it)) {
                bytes += record.inline_bytes() + record.history().inline_bytes();
                records.push((record, version));
            }
        }
        if records.is_empty() {
            return;
        }
        term.wal.lease.amend(|record| record.will.nodes = nodes as u32);
        let memory = holder.try_charge(Use::Checkpoints, COPIES_IN_MEMORY * bytes);
        if memory.is_ok() && holder.has_plenty() && !term.service.store.is_congested() {
            term.wal.add_sheet(records).await;
        }
    }
}

/// The record, if it is listed now.
fn bequeath(term: &Term, database: Arc<OpenDatabase>) -> Option<(DatabaseRecord, Version)> {
    let (config, now, backlog) =
        (&term.service.config, term.tasks.now(), database.timeline.backlog());
    let is_settled = now - backlog.last_swap >= config.wills.every
        && backlog.uncheckpointed_bytes < config.checkpoint_at_bytes() / 2
        && now - database.standing(now).last_used < config.sleep_after / 2;
    // A name that stands for no database may be a fork's target, whose pin goes by the stored epoch.
    let exists = database.exists() && database.timeline.marked.is_cancelled();
    (is_settled && exists && database.timeline.format() >= Format::V5).then_some(())?;
    let lock = MaintenanceLock::begin(database)?;
    lock.timeline.stored_record().filter(|(record, _)| term.wal.bequeath(record))
}
