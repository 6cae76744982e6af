//! The one place where a transaction is published and handed to the log.
//!
//! The last checks of a request are made here, with no wait between them and the publishing: its
//! caller is still allowed, its deadline has not passed, its fence holds, the leases that it asked about are
//! unchanged, and there is memory for it. So a
//! client that looks after its deadline sees every commit that its request can ever make.

use std::time::Duration;

use roost_breaks::broken;
use roost_engine::{Caller, Closed, ExecuteError};
use roost_format::{Changes, Commit, Entry, GrantId, IdempotencyRecord, TxId};
use roost_memory::{Charge, Holder, Use};
use roost_protocol::leases::{LeaseTable, Leasing, Told};

use super::Term;
use super::cargo::Cargo;
use super::open::OpenDatabase;
use crate::request::Failure;
use crate::world::Instant;

/// About what the checkpoint that is in the way takes.
const ASK_AGAIN: Duration = Duration::from_millis(100);

/// What a commit needs, from whom, and by when.
pub(super) struct Room {
    pub caller: Caller,
    pub page_bytes: usize,
    /// As much as has been granted already.
    pub memory: Charge,
    pub deadline: Instant,
    pub leases_told: Option<Box<Told>>,
}

/// A reply is kept for repeats, and is in the commit both before and after that is compressed.
pub(super) fn commit_bytes(page_bytes: usize, reply: &[u8]) -> usize {
    page_bytes + 3 * reply.len()
}

impl OpenDatabase {
    /// Commits a record and no pages, so that no copy of its request applies from now on.
    pub async fn bind_key(
        &self,
        term: &Term,
        record: IdempotencyRecord,
        by: (Caller, &Holder),
        deadline: Instant,
    ) -> Result<TxId, Failure> {
        self.commit_no_pages(term, Cargo::new(&self.timeline, record, None), by, deadline).await
    }

    pub async fn commit_no_pages(
        &self,
        term: &Term,
        cargo: Cargo,
        (caller, holder): (Caller, &Holder),
        deadline: Instant,
    ) -> Result<TxId, Failure> {
        let _not_asking = self.asking_quota.lock().await;
        let room = Room {
            caller,
            page_bytes: 0,
            memory: holder.charge(Use::Writes, 0),
            deadline,
            leases_told: None,
        };
        self.commit(term, cargo, None, room, |_, log| self.engine.publish_nothing(log))
    }

    /// Waits for a commit of `bytes` to have room, but only `until` then.
    ///
    /// It waits with the writer's turn, so other writers pile up behind it, and would in the end leave reads
    /// no room. So once one has waited in vain, the next are refused at once.
    pub async fn until_room(&self, term: &Term, holder: &Holder, bytes: usize, until: Instant) {
        while holder.check(Use::Writes, bytes).is_err()
            && self.charges().stuck_writer.as_ref() != Some(holder)
        {
            if term.tasks.now() >= until {
                self.charges().stuck_writer = Some(holder.clone());
                return;
            }
            term.tasks.sleep(ASK_AGAIN).await;
        }
    }

    /// Has the engine `publish` a transaction, and hands that to the log with its record.
    pub fn commit(
        &self,
        term: &Term,
        Cargo { record: idempotency_record, mut entries, before, after }: Cargo,
        leasing: Option<(&Leasing, GrantId)>,
        Room { caller, page_bytes, mut memory, deadline, leases_told }: Room,
        publish: impl FnOnce(
            Option<LeaseTable>,
            Box<dyn FnOnce(TxId, Changes) + '_>,
        ) -> Result<TxId, Closed>,
    ) -> Result<TxId, Failure> {
        // It may have waited for seconds, for the writer's turn above all.
        term.service.policy.authorize(caller, Some(&memory.holder().account().tenant))?;
        let mut charges = self.charges();
        let mut append = self.timeline.begin_append();
        let now = term.tasks.now();
        if now >= deadline {
            return Err(Failure::retry("The request ran out of time"));
        }
        let lease = match leasing {
            Some((Leasing::Under(_), _)) if broken!(AFenceIsNotCheckedAtTheCommit) => None,
            Some((leasing, grant)) => (append.judge_lease(leasing, grant, now))
                .map_err(|refusal| Failure::of_lease(leasing, refusal))?,
            None => None,
        };
        let own = || leasing.map(|(leasing, grant)| leasing.fence(grant));
        if let Some(told) = leases_told
            && !told.still_holds(append.leases(), own().as_ref(), now.since_origin())
        {
            return Err(Failure::retry("A lease that the request asked about has changed"));
        }
        let leases = lease.clone().map(|lease| append.leases().with(lease, now.since_origin()));
        entries.extend(lease.map(Entry::Lease));
        if leasing.is_some() || entries.iter().any(|entry| matches!(entry, Entry::Timers(_))) {
            let now = term.service.backend.now_for_timers();
            entries.extend(append.due_entry(&entries, leases.as_ref(), now));
        }
        let replies =
            || before.iter().chain(&after).chain([&idempotency_record]).map(|it| &it.reply);
        let holder = memory.holder().clone();
        let reply_bytes = replies().map(|reply| reply.len()).sum();
        if !charges.admits(&holder, append.footprint(), reply_bytes) {
            return Err(Failure::overloaded("This database has too many recent commits"));
        }
        // This stands in for what the commit will leave in memory, until that is known.
        let bytes = replies().fold(page_bytes, |bytes, reply| commit_bytes(bytes, reply));
        memory.try_resize(bytes).map_err(Failure::out_of_memory)?;
        charges.set_writer(&holder);
        // The log's copy of the pages, before another can be given the room that was left for it.
        memory.resize(bytes + page_bytes);
        let age = self.age(now);
        let mut written_bytes = 0;
        let mut push = |idempotency_record: IdempotencyRecord,
                        txid,
                        changes: Changes,
                        own: Option<(Charge, Vec<Entry>)>| {
            let (memory, entries) = own.unzip();
            let entries = entries.unwrap_or_default();
            let changes = changes.as_bytes().clone();
            written_bytes += (changes.len() + idempotency_record.reply.len()) as u64;
            append.push(&term.writer, txid, &Commit { age, idempotency_record, changes, entries });
            drop(memory);
            charges.set_writes(append.footprint());
        };
        for record in before {
            let log = |txid, changes| push(record, txid, changes, None);
            self.engine.publish_nothing(log).map_err(|_| ExecuteError::Closed)?;
        }
        let log = |txid, changes| push(idempotency_record, txid, changes, Some((memory, entries)));
        let txid = publish(leases.clone(), Box::new(log)).map_err(|_| ExecuteError::Closed)?;
        for record in after {
            // If the database has just closed, the request has been executed all the same.
            self.engine.publish_nothing(|txid, changes| push(record, txid, changes, None)).ok();
        }
        leases.into_iter().for_each(|leases| append.set_leases(leases, txid));
        drop((append, charges));
        let by_account = &term.service.metrics.by_account;
        by_account.count(holder.account(), |it| it.written_bytes += written_bytes);
        Ok(txid)
    }
}
