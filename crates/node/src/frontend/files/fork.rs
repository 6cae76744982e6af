//! Forking a database: by [sharing](crate::timeline::forks) its layers where that can be done, and otherwise by copying its pages.
//!
//! A fork that shares takes four round trips: the child's record, its claim, the parent's pin, and the
//! child's swap. The parent is woken, and the note for its pin is left, beside the first two.
//!
//! A fork of an earlier state pins the parent's latest layers just the same. It shares those that the
//! earlier state had too, and copies the rest of its pages.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use futures::{FutureExt, TryFutureExt};
use roost_engine::Caller;
use roost_format::{AtHome, ForkId, Format, LayerRef, Point};
use roost_protocol::scheduler::Account;
use tokio::sync::OnceCell;

use super::export::Snapshot;
use super::stage::{Source, Stretches, replace};
use super::{ask, confirm, in_background, refused};
use crate::cluster::admin::{AdminKind, AdminOp, Answer, Contents, Replacement};
use crate::frontend::Frontend;
use crate::request::Failure;
use crate::runtime::tasks::unless;
use crate::tenants::Ledgers;
use crate::world::Instant;

/// A pin must land well before its note is due, so a fork that has taken longer than this leaves another.
const NOTE_IS_FRESH: Duration = Duration::from_secs(20);

impl Frontend {
    /// Gives `to`, which must not exist, the latest state of `from` or an earlier one. The key belongs to `to`.
    pub async fn fork(
        self: &Arc<Self>,
        (from, point): (&Account, Option<Point>),
        to: &Account,
        caller: Caller,
        key: Option<&str>,
    ) -> Result<(), Failure> {
        let arrived = self.tasks.now();
        let mut source = from.database.to_string();
        if let Some(point) = point {
            self.check_has_history(from).await?;
            source = format!("{source} at {point}");
        }
        let (frontend, from, target, to) = (self.clone(), from.clone(), to, to.clone());
        let may_share = self.service.cluster.format() >= Format::V4;
        let turn = match may_share {
            true => (None, Some(self.transfers.take_to_share(&self.tasks, &from).await?)),
            false => (Some(self.transfers.take(&self.tasks, &from).await?), None),
        };
        let replacement = Replacement::new(
            caller,
            &from.tenant,
            frontend.request_keys(key),
            AdminKind::Fork,
            source.as_bytes(),
        );
        let work = async move {
            let _turn = turn;
            if may_share {
                return Box::pin(share(&frontend, (&from, point), &to, replacement, arrived))
                    .await
                    .map(|()| None);
            }
            let copy = |_| {
                original(&frontend, &from, None, &to, arrived)
                    .map_ok(|it| Stretches::of(it, |_| None))
            };
            replace(&frontend, &to, replacement, copy).await
        };
        confirm(self, target, replacement, in_background(self, work).await).await.map(drop)
    }
}

/// It copies after all if the parent cannot lend its layers.
async fn share(
    frontend: &Arc<Frontend>,
    (from, point): (&Account, Option<Point>),
    to: &Account,
    replacement: Replacement,
    arrived: Instant,
) -> Result<(), Failure> {
    let (tasks, turn_to_copy) = (&frontend.tasks, OnceCell::new());
    let check_parent = || frontend.policy.holds().check_database(&from.database);
    let prepare = || frontend.service.backend.prepare_to_lend(from, &to.database).boxed().shared();
    let (began, prepared) = (tasks.now(), prepare());
    let borrow = async |epoch| {
        check_parent()?;
        let is_fresh = tasks.now() - began < NOTE_IS_FRESH;
        let noted = async { is_fresh && prepared.clone().await || prepare().await };
        let noted = tasks.within(frontend.first_answer_due(arrived) - tasks.now(), noted).await;
        if !noted.ok_or_else(|| Failure::retry("The bucket did not answer"))? {
            return Ok(None);
        }
        let fork = ForkId { parent: from.database.clone(), child: to.database.clone(), epoch };
        match ask(frontend, from, AdminOp::Lend(fork)).await? {
            Answer::Lent(contents) => Ok(contents.map(|it| *it)),
            other => Err(refused(&from.database, &other)),
        }
    };
    let source = async |epoch| {
        if point.is_none()
            && let Some(contents) = borrow(epoch).await?
        {
            return Ok(Source::Lent(contents));
        }
        turn_to_copy.get_or_try_init(|| frontend.transfers.take(tasks, from)).await?;
        let snapshot = original(frontend, from, point, to, arrived).await?;
        let may_borrow = point.is_some() && !snapshot.lasting.is_empty();
        let lent = if may_borrow { borrow(epoch).await? } else { None };
        Ok(Source::Pages(over_loan(snapshot, lent)))
    };
    let meanwhile = async {
        if check_parent().is_ok() {
            join(prepared.clone(), frontend.clone().wake(from.clone())).await;
        }
        std::future::pending::<()>().await;
    };
    let replaced = unless(meanwhile, replace(frontend, to, replacement, source));
    replaced.await.expect("what goes on meanwhile never ends").map(drop)
}

/// Has an earlier state share those of its layers that are among the `lent` ones of the latest.
fn over_loan(snapshot: Snapshot, lent: Option<Contents>) -> Stretches {
    let (parent, lent) = (snapshot.record.name.clone(), lent.unwrap_or_default().layers);
    let on_loan = |layer: &LayerRef| {
        lent.iter().find(|it| it.at_home(&parent) == layer.at_home(&parent)).copied()
    };
    let stretches = Stretches::of(snapshot, on_loan);
    Stretches { lender: Some(parent), ..stretches }
}

/// A state of `from`, to be copied at the expense of `to`.
pub(super) async fn original(
    frontend: &Arc<Frontend>,
    from: &Account,
    point: Option<Point>,
    to: &Account,
    arrived: Instant,
) -> Result<Snapshot, Failure> {
    // The copy would crash a node too.
    frontend.policy.holds().check_database(&from.database)?;
    Snapshot::take(frontend, from, point, &frontend.service.memory.holder(to), arrived).await
}
