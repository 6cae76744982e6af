//! A node holds one term after another, until it is drained.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::join;
use roost_format::Reason;
use roost_protocol::relapse::Relapses;
use tokio_util::sync::CancellationToken;

use super::Server;
use crate::cluster::joining::Joiner;
use crate::cluster::membership::Reserved;
use crate::cluster::{membership, news};
use crate::database::{Service, Term};
use crate::failover;
use crate::failover::{Failover, health};
use crate::runtime::tasks::unless;
use crate::world::Runtime;

impl Server {
    pub async fn hold_terms(self: Arc<Self>, first_listing: oneshot::Receiver<()>) {
        let _let_go = LetGo(&self.service);
        let listed = failover::seal_predecessors(&self.failover, first_listing);
        let ((), mut next) = join(listed, Reserved::new(&self.cluster)).await;
        health::until_fit_to_join(&self.failover, next.member(), Joiner::JustStarted, None).await;
        let mut relapses = Relapses::default();
        while !self.is_draining() {
            let term = Term::begin(&self.service, next).await;
            let id = term.id;
            term.tasks
                .spawn(Runtime::Log, failover::watch(self.failover.clone(), term.wal.clone()));
            term.tasks.spawn(Runtime::Background, failover::make_deferred_searches(term.clone()));
            self.tasks
                .spawn(Runtime::Log, resign_if_contradicted(self.failover.clone(), term.clone()));
            tracing::info!(term = %id, "joined the fleet");
            news::announce(&self.cluster, id);
            term.tasks.spawn(Runtime::Log, self.policy.handle_joining());
            if let Some(listed) = self.cluster.roster.peer(id) {
                // Those who joined at the same moment have not heard of us, nor we of them.
                let look_again =
                    membership::refresh(&self.cluster).then(|_| std::future::pending::<()>());
                unless(listed.over.cancelled(), unless(term.tasks.ended(), look_again)).await;
            }
            term.tasks.end();
            let lasted = self.tasks.now() - term.began;
            let between_terms = self.tasks.subgroup();
            between_terms.spawn(Runtime::Log, failover::follow_suspects(self.failover.clone()));
            if self.is_draining() {
                // Peers that found no term here would seal it too, and wait out its read leases.
                return std::future::pending().await;
            }
            self.service.set_term(None);
            drop(term);
            self.metrics.terms_lost.inc();
            let note = self.cluster.read_term(id).await.and_then(|(record, _)| record.seal_note);
            let (reason, by) = note.map(|note| (note.reason, note.by)).unzip();
            let joiner = match reason {
                Some(Reason::Isolated) => Joiner::WasCutOff,
                Some(Reason::Unwell) => Joiner::GaveUp,
                // The record may have been read before the peer that was asked to seal it began.
                None if self.failover.health.gave_up() == Some(id) => Joiner::GaveUp,
                _ => Joiner::LostItsTerm,
            };
            let was_out_of_reach = matches!(reason, Some(Reason::Isolated | Reason::Refusing));
            let cut_off_from = by.as_deref().filter(|_| was_out_of_reach);
            let (code, reason) = (reason.map(Reason::label), reason.map(tracing::field::display));
            tracing::warn!(term = %id, reason, code, by, "this term was sealed; starting afresh");
            self.tasks.spawn(Runtime::Background, failover::sweep_own(self.service.clone(), id));
            let is_last_alive = CancellationToken::new();
            if joiner == Joiner::GaveUp {
                let (failover, found) = (self.failover.clone(), is_last_alive.clone());
                between_terms.spawn(Runtime::Log, async move {
                    failover::until_last_alive(&failover, id).await;
                    found.cancel();
                });
            }
            (_, next) =
                join(membership::refresh(&self.cluster), Reserved::new(&self.cluster)).await;
            let is_fit = async {
                failover::stay_out_after_relapses(&self.failover, &mut relapses, id, lasted).await;
                health::until_fit_to_join(&self.failover, next.member(), joiner, cut_off_from)
                    .await;
            };
            unless(is_last_alive.cancelled(), is_fit).await;
            between_terms.end();
        }
    }

    /// Ends the term here and now, without a seal, and begins no other.
    pub fn halt(&self) {
        self.draining.store(true, Ordering::SeqCst);
        if let Some(term) = self.service.term() {
            term.wal.log.renounce();
            term.tasks.end();
        }
    }

    pub fn is_draining(&self) -> bool {
        self.draining.load(Ordering::SeqCst)
    }
}

async fn resign_if_contradicted(failover: Arc<Failover>, term: Arc<Term>) {
    if unless(term.wal.contradicted.cancelled(), term.tasks.ended()).await.is_none() {
        failover::resign(&failover, &term, Reason::Contradicted).await;
    }
}

/// A term and its node hold each other. This parts them when the host drops the node's tasks.
struct LetGo<'a>(&'a Service);

impl Drop for LetGo<'_> {
    fn drop(&mut self) {
        self.0.set_term(None);
    }
}
