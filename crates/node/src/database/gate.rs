//! The output gate: what a reply waits for before it may leave the node.

use std::sync::Arc;

use roost_breaks::broken;
use roost_engine::{Owes, Passable, Withheld};
use roost_format::TxId;
use roost_protocol::read_lease;

use super::admit::Admitted;
use super::freshness::Freshness;
use super::open::OpenDatabase;
use super::repeats::{Ungated, key_of};
use super::{Term, leases};
use crate::cluster::messages::Outcome;
use crate::request::{Failure, ReadMode};
use crate::runtime::scheduler::Inside;
use crate::world::Instant;

/// All that is left of a call while it waits at the gate, which is most of its life.
pub(super) struct Gated<'a> {
    outcome: Outcome,
    pub committed: bool,
    needs: Option<TxId>,
    freshness: Freshness,
    /// When it arrived, if it seems to be a step of a transaction that is still to commit.
    step_arrived: Option<Instant>,
    _passable: Option<Passable>,
    _withheld: Option<Box<Withheld>>,
    database: Arc<OpenDatabase>,
    _inside: Inside<'a>,
}

impl<'a> Gated<'a> {
    /// Fails with a refusal that says nothing of the database, and so need not wait.
    pub fn new(
        Admitted { term, call, sql, request, mut inside, mode, freshness, .. }: Admitted<'a>,
        database: Arc<OpenDatabase>,
        ungated: Result<Ungated, Failure>,
        arrived: Instant,
    ) -> Result<Self, Failure> {
        let key = u128::from_le_bytes(key_of(sql, &request).0);
        let _withheld =
            database.engine.withhold(&request, key, arrived.since_origin()).map(Box::new);
        let is_about_a_lease = match &ungated {
            Ok(_) => leases::is_news_of_a_lease(&request),
            Err(_) => request.leasing().is_some(),
        };
        let committed = ungated.as_ref().is_ok_and(|ungated| ungated.committed);
        let owes = match &ungated {
            // A successor may have granted the lease.
            _ if is_about_a_lease && !broken!(ARenewalNeedsNoWitness) => Owes::Witness,
            Ok(it) => it.owes,
            // The refusal may have ended a provisional transaction.
            Err(_) if mode == ReadMode::Provisional => Owes::Witness,
            Err(_) => Owes::AsARead,
        };
        // A commit waits for a segment of its own, which a sealed log refuses.
        let freshness = match committed {
            true => freshness.without_witness(),
            false => freshness.for_reply(&term.wal, call, mode, owes),
        };
        let (outcome, mut needs, _passable) = match ungated {
            Ok(Ungated { reply, needs, txid, grant, passable, .. }) => {
                // The SQL that built them has just given back as much.
                let kept_bytes = reply.len() + passable.as_ref().map_or(0, Passable::bytes);
                inside.memory.resize(inside.memory.bytes() + kept_bytes);
                let needs = if is_about_a_lease && !committed {
                    Some(database.engine.txid())
                } else {
                    needs
                };
                (
                    Outcome::Reply(reply, txid, leases::fence_for_reply(&request, grant)),
                    needs,
                    passable,
                )
            }
            // That a key is bound, or a baton has been used before, is news of a commit too.
            Err(bad @ Failure::BadRequest { .. }) => {
                (Outcome::Failed(bad), Some(database.engine.txid()), None)
            }
            Err(failure) => return Err(failure),
        };
        if database.timeline.has_seen_lapses(term.tasks.now()) {
            // One that has committed must say so.
            leases::log_lapses(term, &database, request.holder(), call.deadline)
                .or_else(|failure| if committed { Ok(()) } else { Err(failure) })?;
            needs = needs.max(database.timeline.leases_txid());
        }
        // Now, while the account's counts are still in the processor's cache.
        term.service.metrics.by_account.count(request.holder().account(), |it| it.requests += 1);
        let is_step = !committed && (request.in_transaction() || request.looks_like_a_begin());
        Ok(Self {
            outcome,
            committed,
            needs,
            freshness,
            step_arrived: is_step.then_some(arrived),
            _passable,
            _withheld,
            database,
            _inside: inside,
        })
    }

    pub async fn pass(self, term: &Term) -> Outcome {
        let Freshness { read_lease, needs_confirmation } = self.freshness;
        if self.step_arrived.is_some() {
            term.wal.log.call_witness_for_a_step(read_lease);
        }
        pass_gate(term, &self.database, self.needs, read_lease, needs_confirmation).await;
        if let Some(arrived) = self.step_arrived {
            self.database.timeline.gate.note_step(term.tasks.now() - arrived);
        }
        self.outcome
    }
}

/// The one way out: what a reply was computed from is durable, and the database is still ours.
pub(super) async fn pass_gate(
    term: &Term,
    database: &OpenDatabase,
    needs: Option<TxId>,
    read_lease: read_lease::Needed,
    needs_confirmation: bool,
) {
    term.wal.log.call_witness(read_lease);
    let was_marked = database.timeline.marked.is_cancelled();
    if needs_confirmation {
        // Boxed, or every request's task would have room for it.
        Box::pin(term.wal.confirm_unsealed()).await;
    }
    if let Some(txid) = needs
        && !broken!(AcknowledgeBeforeThePut)
    {
        database.timeline.gate.pass(txid).await;
    }
    // Without the marker a successor may abandon an empty database, and the loss of the record would
    // make commits look as if they had never been.
    if !was_marked && (needs > Some(TxId(0)) || database.exists()) {
        Box::pin(database.timeline.marked.cancelled()).await;
    }
    term.wal.log.until_leased(read_lease).await;
}
