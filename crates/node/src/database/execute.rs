//! Running the first copy of a request, and committing what it wrote.

use std::sync::Arc;

use roost_breaks::broken;
use roost_engine::Offload;
use roost_protocol::scheduler::memory::Use;
use roost_protocol::scheduler::tuning::memory::{COMMIT_PATIENCE, PATIENT_COMMIT_BYTES};

use super::commit::{Room, commit_bytes};
use super::open::{OpenDatabase, Runner};
use super::repeats::{FirstCopy, Ungated, read_for_next_copy};
use super::{Term, foreign_keys};
use crate::cluster::messages::{Call, Sql};
use crate::request::{Failure, ReadMode};
use crate::runtime::scheduler::Permit;
use crate::tenants::SizeChange;
use crate::wal::PASSED_OVER_FOR;
use crate::world::Instant;

impl OpenDatabase {
    /// Tells the engine which waits for the log the request can be spared.
    pub fn spare_waits(
        &self,
        request: &mut roost_engine::Request,
        call: &Call,
        sql: &Sql,
        mode: ReadMode,
    ) {
        // Whether a commit may still be passed over is a matter of clocks, which only a quick read trusts.
        if mode == ReadMode::Quick {
            request.pass_over_commits_after(self.timeline.gate.durable());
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
        let key = u128::from_le_bytes(first.key().0);
        let began = term.tasks.now();
        // As long as it would wait for CPU, which leaves it time to run.
        let patience = (deadline - began).saturating_sub(term.service.config.patience / 4);
        // A request that reads no page says only when its connection last did, which may be long ago.
        let oldest_shown = Some(self.timeline.gate.durable()).filter(|_| !request.in_transaction());
        let executed = self.engine.execute_in(running, patience, request, key, offload).await?;
        let needs = executed.saw.filter(|_| !broken!(NoGateOnReads));
        let Some(mut write) = executed.write else {
            let txid = executed.shown.unwrap_or_else(|| self.timeline.gate.durable());
            let read = Ungated::of_read(executed.reply, needs, Some(txid));
            let (reads_afresh, tried_to_write) = (executed.reads_afresh, executed.tried_to_write);
            return Ok(Ungated { reads_afresh, tried_to_write, ..read });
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
            let read = Ungated::of_read(executed.reply, latest, executed.shown.or(latest));
            return Ok(Ungated { tried_to_write: true, ..read });
        }
        let (offs, companions) = planned.unzip();
        let mut companions = companions.unwrap_or_default();
        if let Some(refusal) = &first.refusal {
            return Err(refusal.clone());
        }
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
        if change.is_rise() {
            let txid = companions.own_txid(self.engine.txid());
            Box::pin(self.quota.raise(change, txid, &account.tenant, deadline)).await?;
        }
        // With no turn, others may have committed since it read. Its own txid would then name their rows too.
        let is_overtaken = |shown: &_| write.page_bytes() == 0 && *shown < self.engine.txid();
        let older = executed.shown.and(executed.shown.max(oldest_shown)).filter(is_overtaken);
        if let Some(shown) = older {
            companions.before.push(first.record_of_older_rows(&executed.reply, shown));
        }
        let records = (first.record(executed.reply.clone()), companions);
        let room =
            Room { caller: request.caller(), page_bytes: write.page_bytes(), memory, deadline };
        // The deadline is when its sender may be told to look.
        let passable =
            write.let_reads_pass(deadline.min(term.tasks.now() + PASSED_OVER_FOR).since_origin());
        let txid = self.commit(term, records, room, |log| write.publish(log))?;
        let last = offs.map_or(txid, |offs| {
            offs.handle_commit(self);
            self.engine.txid()
        });
        drop(asking);
        self.quota.give_back(change);
        Ok(Ungated {
            reply: executed.reply,
            needs: Some(last),
            txid: older.or(Some(txid)),
            committed: true,
            reads_afresh: true,
            tried_to_write: true,
            passable,
        })
    }
}
