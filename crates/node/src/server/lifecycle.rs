//! A node holds one term after another, until it is drained.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{RemoteHandle, join};
use roost_format::Reason;
use roost_protocol::relapse::Relapses;
use tokio_util::sync::CancellationToken;

use super::Server;
use crate::cluster::joining::Joiner;
use crate::cluster::membership::Reserved;
use crate::cluster::placeholders::NewTerm;
use crate::cluster::{membership, news};
use crate::database::{Service, Term};
use crate::failover;
use crate::failover::{Failover, health};
use crate::runtime::tasks::unless;
use crate::world::Runtime;

/// A node that was sealed for being out of reach stays out for this long. The rest of its side may not have
/// been sealed yet, and would let it in.
const SIDE_SEALED_WITHIN: Duration = Duration::from_secs(6);

impl Server {
    pub async fn hold_terms(
        self: Arc<Self>,
        first_listing: oneshot::Receiver<()>,
        first_term: RemoteHandle<NewTerm>,
    ) {
        let _let_go = LetGo(&self.service);
        let listed = failover::seal_predecessors(&self.failover, first_listing);
        let reserved = async { Reserved::new(&self.cluster, Some(first_term.await)).await };
        let ((), mut next) = join(listed, reserved).await;
        let joiner = Joiner::JustStarted;
        let is_fit = health::until_fit_to_join(&self.failover, next.member(), joiner);
        let last_alive = failover::until_last_alive(&self.failover, next.member().term, joiner);
        let mut may_be_split = unless(Box::pin(last_alive), is_fit).await.unwrap_or(true);
        let mut relapses = Relapses::default();
        while !self.is_draining() {
            let term = Term::begin(&self.service, next).await;
            let id = term.id;
            let watch = failover::watch(self.failover.clone(), term.wal.clone(), may_be_split);
            term.tasks.spawn(Runtime::Log, watch);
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
                Some(Reason::Isolated | Reason::Refusing) => Joiner::WasCutOff,
                Some(Reason::Unwell) => Joiner::GaveUp,
                // The record may have been read before the peer that was asked to seal it began.
                None if self.failover.health.gave_up() == Some(id) => Joiner::GaveUp,
                _ => Joiner::LostItsTerm,
            };
            let (code, reason) = (reason.map(Reason::label), reason.map(tracing::field::display));
            tracing::warn!(term = %id, reason, code, by, "this term was sealed; starting afresh");
            self.tasks.spawn(Runtime::Background, failover::sweep_own(self.service.clone(), id));
            let is_last_alive = CancellationToken::new();
            let (failover, found) = (self.failover.clone(), is_last_alive.clone());
            between_terms.spawn(Runtime::Log, async move {
                failover::until_last_alive(&failover, id, joiner).await;
                found.cancel();
            });
            let stay_out = async {
                membership::refresh(&self.cluster).await;
                if joiner == Joiner::WasCutOff {
                    self.tasks.sleep(SIDE_SEALED_WITHIN).await;
                }
                failover::stay_out_after_relapses(&self.failover, &mut relapses, id, lasted).await;
            };
            let stay_out = unless(is_last_alive.cancelled(), stay_out);
            (_, next) = join(stay_out, Reserved::new(&self.cluster, None)).await;
            let is_fit = health::until_fit_to_join(&self.failover, next.member(), joiner);
            may_be_split = unless(is_last_alive.cancelled(), is_fit).await.unwrap_or(true);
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
