//! Running the first copy of a request, and committing what it wrote.

use std::sync::Arc;
use std::time::Duration;

use roost_engine::{Gate, Offload, Owes};
use roost_format::{Annex, Shown, TxId};
use roost_memory::Use;
use roost_memory::tuning::{COMMIT_PATIENCE, PATIENT_COMMIT_BYTES};
use roost_protocol::leases::Leasing;

use super::cargo::Cargo;
use super::commit::{Room, commit_bytes};
use super::freshness::Freshness;
use super::open::{OpenDatabase, Runner};
use super::repeats::{FirstCopy, Ungated, read_for_next_copy};
use super::{Term, foreign_keys, timers};
use crate::cluster::messages::{Call, Sql};
use crate::request::{Failure, ReadMode};
use crate::runtime::scheduler::Permit;
use crate::tenants::SizeChange;
use crate::wal::PASSED_OVER_FOR;
use crate::world::Instant;

/// A transaction that has waited its turn needs this much of its time to run, and to pass the gate.
const TIME_FOR_A_STEP: Duration = Duration::from_millis(500);

impl OpenDatabase {
    /// Tells the engine which waits for the log the request can be spared.
    pub fn spare_waits(
        &self,
        request: &mut roost_engine::Request,
        call: &Call,
        sql: &Sql,
        (mode, on_arrival): (ReadMode, Freshness),
    ) {
        let durable = self.timeline.gate.durable();
        let witness = (!mode.trusts_a_clock()).then_some(on_arrival.read_lease);
        request.expect_gate(Gate {
            durable,
            witness,
            is_provisional: mode == ReadMode::Provisional,
        });
        request.wait_in_line_until(call.deadline.since_origin().saturating_sub(TIME_FOR_A_STEP));
        // Whether a commit may still be passed over is a matter of clocks.
        if mode.trusts_a_clock() {
            request.pass_over_commits_after(durable);
        }
        // Only its router has copies of a keyless request, and sends one more only if this answer never
        // reaches the client. A step of a transaction is keyed by its baton, which the client has.
        if !sql.key_is_clients && !call.is_in_doubt && !request.in_transaction() {
            request.take_for_the_only_copy();
        }
    }

    /// Runs a request, and hands whatever it committed to the log.
    pub async fn execute(
        self: &Arc<Self>,
        term: &Arc<Term>,
        first: &FirstCopy,
        request: &roost_engine::Request,
        running: Option<Permit<Runner>>,
        offload: &dyn Offload,
        deadline: Instant,
    ) -> Result<Ungated, Failure> {
        let account = request.holder().account();
        term.service.policy.authorize(request.caller(), Some(&account.tenant))?;
        let _executing = self.begin_executing(request)?;
        if request.asks_for_provisional() && request.in_transaction() {
            term.tasks.hurry();
        }
        let key = u128::from_le_bytes(first.key().0);
        let began = term.tasks.now();
        // As long as it would wait for CPU, which leaves it time to run.
        let patience = (deadline - began).saturating_sub(term.service.config.patience / 4);
        let mut executed = self.engine.execute_in(running, patience, request, key, offload).await?;
        let Some(mut write) = executed.write.take() else {
            if executed.leaves_writes {
                Box::pin(first.note_step(term, self, request.holder(), deadline)).await;
            }
            return Ok(Ungated::of_executed(self, request, executed));
        };
        if !first.may_commit {
            drop(write);
            return Err(read_for_next_copy(term, self, request.holder()).await);
        }
        let planned = match executed.foreign_keys {
            Some(news) => Box::pin(foreign_keys::Update::plan(term, self, request, news)).await?,
            None => None,
        };
        if planned.is_none() && write.is_only_for_news() {
            write.skip()?;
            // That the list needs no change may be news of a commit.
            let latest = Some(self.engine.txid());
            let read = Ungated::of_read(
                executed.reply,
                latest,
                executed.shown.or(latest).filter(|_| !executed.is_lost),
            );
            return Ok(Ungated { owes: Owes::Witness, ..read });
        }
        if let Some(refusal) = &first.refusal {
            return Err(refusal.clone());
        }
        let timers = match executed.timers {
            Some(news) => Box::pin(timers::entry(term, self, news)).await?.map(Box::new),
            None => None,
        };
        let (holder, bytes) = (request.holder(), commit_bytes(write.page_bytes(), &executed.reply));
        let mut memory = holder.charge(Use::Writes, 0);
        let granted = memory.resize_or_wait(bytes, |time| term.tasks.sleep(time)).await;
        if granted.is_err() && bytes <= PATIENT_COMMIT_BYTES {
            let until = began + COMMIT_PATIENCE.min(patience);
            Box::pin(self.until_room(term, holder, bytes, until)).await;
        }
        let change = SizeChange::of(&write);
        // A write that changes no page need not have the writer's turn, and another may be asking.
        let asking = self.asking_quota.lock().await;
        let shown = match executed.shown.filter(|shown: &TxId| *shown < self.engine.txid()) {
            _ if write.page_bytes() > 0 || request.needs_turn_first() => Shown::ItsOwn,
            _ if executed.is_lost => Shown::Nothing,
            // With no turn, others may have committed since it read. Its own txid would name their rows too.
            Some(older) => Shown::Older(older),
            None => Shown::ItsOwn,
        };
        // A grant would hide that the last holder has died, or call a worker running that has been refused.
        let did_nothing = executed.has_failed && write.page_bytes() == 0;
        let leasing =
            request.leasing().filter(|it| !(did_nothing && matches!(it.0, Leasing::Take(..))));
        let grant = leasing.filter(|it| matches!(it.0, Leasing::Take(..))).map(|(_, grant)| grant);
        let record = first.record(executed.reply.clone());
        let annex = Annex { grant, shown, ..record.annex() };
        let offs = planned.as_ref().map(|update| (&update.offs, request.caller()));
        let mut cargo = Cargo::new(&self.timeline, record.with_annex(annex), offs);
        cargo.entries.extend(timers.map(|entry| *entry));
        if change.is_rise() {
            let txid = cargo.own_txid(self.engine.txid());
            Box::pin(self.quota.raise(change, txid, &account.tenant, deadline)).await?;
        }
        let page_bytes = write.page_bytes();
        let leases_told = executed.leases_told.filter(|_| page_bytes > 0);
        let room = Room { caller: request.caller(), page_bytes, memory, deadline, leases_told };
        // The deadline is when its sender may be told to look.
        let passable =
            write.let_reads_pass(deadline.min(term.tasks.now() + PASSED_OVER_FOR).since_origin());
        let txid =
            self.commit(term, cargo, leasing, room, |leases, log| write.publish_with(leases, log))?;
        let last = planned.map_or(txid, |offs| {
            offs.handle_commit(self);
            self.engine.txid()
        });
        drop(asking);
        self.quota.give_back(change);
        Ok(Ungated {
            reply: executed.reply,
            needs: Some(last),
            txid: shown.txid(Some(txid)),
            grant,
            committed: true,
            owes: Owes::Nothing,
            passable,
        })
    }
}
