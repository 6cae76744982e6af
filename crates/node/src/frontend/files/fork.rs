//! Forking a database: by [sharing](crate::timeline::forks) its layers where that can be done, and otherwise by copying its pages.
//!
//! A fork that shares takes four round trips: the child's record, its claim, the parent's pin, and the
//! child's swap. The parent is woken, and the note for its pin is left, beside the first two.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use roost_engine::Caller;
use roost_format::{ForkId, Format, Point};
use roost_protocol::scheduler::Account;
use tokio::sync::OnceCell;

use super::export::Snapshot;
use super::stage::{Source, Stretches, replace};
use super::{ask, confirm, in_background, refused};
use crate::cluster::admin::{AdminKind, AdminOp, Answer, Replacement};
use crate::frontend::Frontend;
use crate::request::Failure;
use crate::runtime::tasks::unless;
use crate::tenants::Ledgers;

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
        let mut source = from.database.to_string();
        if let Some(point) = point {
            self.check_has_history()?;
            source = format!("{source} at {point}");
        }
        let (frontend, from, target, to) = (self.clone(), from.clone(), to, to.clone());
        let may_share = point.is_none() && self.service.cluster.format() >= Format::V4;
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
                return Box::pin(share(&frontend, &from, &to, replacement)).await.map(|()| None);
            }
            replace(&frontend, &to, replacement, |_| copy(&frontend, &from, point, &to)).await
        };
        confirm(self, target, replacement, in_background(self, work).await).await.map(drop)
    }
}

/// It copies after all if the parent cannot lend its layers.
async fn share(
    frontend: &Arc<Frontend>,
    from: &Account,
    to: &Account,
    replacement: Replacement,
) -> Result<(), Failure> {
    let (tasks, turn_to_copy) = (&frontend.tasks, OnceCell::new());
    let check_parent = || frontend.policy.holds().check_database(&from.database);
    let prepare = || frontend.service.backend.prepare_to_lend(from, &to.database).boxed().shared();
    let (began, prepared) = (tasks.now(), prepare());
    let source = async |epoch| {
        check_parent()?;
        let is_fresh = tasks.now() - began < NOTE_IS_FRESH;
        if is_fresh && prepared.clone().await || prepare().await {
            let fork = ForkId { parent: from.database.clone(), child: to.database.clone(), epoch };
            match ask(frontend, from, AdminOp::Lend(fork)).await? {
                Answer::Lent(Some(contents)) => return Ok(Source::Lent(*contents)),
                Answer::Lent(None) => {}
                other => return Err(refused(&from.database, &other)),
            }
        }
        turn_to_copy.get_or_try_init(|| frontend.transfers.take(tasks, from)).await?;
        copy(frontend, from, None, to).await.map(Source::Pages)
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

/// The pages are copied as they are packed, and no layer is shared, so each database's are its own to delete.
pub(super) async fn copy(
    frontend: &Arc<Frontend>,
    from: &Account,
    point: Option<Point>,
    to: &Account,
) -> Result<Stretches, Failure> {
    // The copy would crash a node too.
    frontend.policy.holds().check_database(&from.database)?;
    let snapshot =
        Snapshot::take(frontend, from, point, &frontend.service.memory.holder(to)).await?;
    let (page_count, pages) = (snapshot.pages.page_count(), snapshot.stretches_from(1));
    let staying = async move { snapshot.while_staying(std::future::pending()).await };
    Ok(Stretches { page_count, pages, meanwhile: Box::pin(staying) })
}
