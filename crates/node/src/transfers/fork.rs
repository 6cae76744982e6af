//! Forking a database: by [sharing](crate::timeline::forks) its layers where that can be done, and otherwise by copying its pages.
//!
//! A fork that shares takes four round trips: the child's record, its claim, the parent's pin, and the
//! child's swap. The parent is woken, and the notes for its pin and for backups are left, beside the first two.
//!
//! A fork of an earlier state pins the parent's latest layers just the same. It shares those that the
//! earlier state had too, and copies the rest of its pages.
//!
//! A fork may be given to someone who never had its parent, and SQL can read deleted words from a search
//! index. So a state that may have any is not shared: a [purged](super::purge) copy of it is written. If
//! that is impossible, the fork is refused.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join3, ready};
use roost_breaks::broken;
use roost_engine::{Caller, needs_purge};
use roost_format::{AtHome, DatabaseRecord, ForkId, LayerRef, Point};
use roost_protocol::scheduler::Account;
use tokio::sync::OnceCell;

use super::export::Snapshot;
use super::import::pack;
use super::stage::{Source, Stretches, replace};
use super::{Transfers, ask_as_of, confirm, in_background, refused};
use crate::cluster::admin::{AdminKind, AdminOp, Answer, Contents, Replacement};
use crate::request::Failure;
use crate::runtime::tasks::unless;
use crate::tenants::Ledgers;
use crate::world::Instant;

/// A pin must land well before its note is due, so a fork that has taken longer than this leaves another.
const NOTE_IS_FRESH: Duration = Duration::from_secs(20);

impl Transfers {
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
            self.prepare_for(point).await?;
            source = format!("{source} at {point}");
        }
        let (transfers, from, target, to) = (self.clone(), from.clone(), to, to.clone());
        let turn = self.turns.take_to_share(&self.tasks, &from).await?;
        let replacement = Replacement::new(
            caller,
            &from.tenant,
            transfers.frontend.request_keys(key),
            AdminKind::Fork,
            source.as_bytes(),
        );
        let work = async move {
            let _turn = turn;
            Box::pin(share(&transfers, (&from, point), &to, replacement, arrived))
                .await
                .map(|()| None)
        };
        confirm(self, target, replacement, in_background(self, work).await, arrived).await.map(drop)
    }
}

/// It copies after all if the parent cannot lend its layers.
async fn share(
    transfers: &Arc<Transfers>,
    (from, point): (&Account, Option<Point>),
    to: &Account,
    replacement: Replacement,
    arrived: Instant,
) -> Result<(), Failure> {
    let (tasks, turn_to_copy) = (&transfers.tasks, OnceCell::new());
    let check_parent = || transfers.policy.holds().check_database(&from.database);
    let prepare = || transfers.service.backend.prepare_to_lend(from, &to.database).boxed().shared();
    let (began, prepared) = (tasks.now(), prepare());
    let noted = transfers.service.backend.note_fork(from, &to.database).boxed().shared();
    let borrow = async |epoch, arrived: Instant| {
        check_parent()?;
        let is_fresh = tasks.now() - began < NOTE_IS_FRESH;
        let noted = async { is_fresh && prepared.clone().await || prepare().await };
        let noted = tasks.within(transfers.first_answer_due(arrived) - tasks.now(), noted).await;
        if !noted.ok_or_else(|| Failure::retry("The bucket did not answer"))? {
            return Ok(None);
        }
        let fork = ForkId { parent: from.database.clone(), child: to.database.clone(), epoch };
        match ask_as_of(&transfers.frontend, from, AdminOp::Lend(fork), arrived).await? {
            Answer::Lent(contents) => Ok(contents.map(|it| *it)),
            other => Err(refused(&from.database, &other)),
        }
    };
    let source = async |epoch| {
        if !broken!(AForkOutrunsItsNote) {
            let noted =
                tasks.within(transfers.first_answer_due(arrived) - tasks.now(), noted.clone());
            noted.await.ok_or_else(|| Failure::retry("The bucket did not answer"))?;
        }
        if point.is_none()
            && let Some(contents) = borrow(epoch, arrived).await?
            && !Box::pin(may_have_deleted_data(transfers, from, &contents, to, arrived)).await?
        {
            return Ok(Source::Lent(contents));
        }
        let turn = turn_to_copy.get_or_try_init(|| transfers.turns.take_to_copy(tasks, from));
        let (excused, admitted) = (turn.await?.1, tasks.now());
        let snapshot = Arc::new(original(transfers, from, point, to, arrived + excused).await?);
        if let Some(purged) = Box::pin(purged_copy(&snapshot, to)).await? {
            let excused = excused + (tasks.now() - admitted);
            return Ok(Source::Pages(Stretches { excused, ..purged }));
        }
        let may_borrow = point.is_some() && !snapshot.lasting.is_empty();
        let lent = if may_borrow { borrow(epoch, arrived + excused).await? } else { None };
        Ok(Source::Pages(Stretches { excused, ..over_loan(snapshot, lent) }))
    };
    let meanwhile = async {
        if check_parent().is_ok() {
            join3(noted.clone(), prepared.clone(), transfers.frontend.clone().wake(from.clone()))
                .await;
        }
        std::future::pending::<()>().await;
    };
    let replaced = unless(meanwhile, replace(transfers, to, replacement, source));
    replaced.await.expect("what goes on meanwhile never ends")?;
    if turn_to_copy.initialized() {
        transfers.turns.note_copied(from, tasks.now());
    }
    Ok(())
}

/// Judges the `lent` contents of `from`.
async fn may_have_deleted_data(
    transfers: &Arc<Transfers>,
    from: &Account,
    lent: &Contents,
    to: &Account,
    arrived: Instant,
) -> Result<bool, Failure> {
    // The schema is often among the pages that came with them, and then a plain database needs no read.
    let page = |number| {
        let found = lent.pages.iter().find(|(it, _)| it.0 == number);
        found.and_then(|(_, page)| page.unpack().ok()).ok_or(())
    };
    if let Ok(first) = page(1)
        && needs_purge(&first, lent.page_count, |number| ready(page(number))).await == Ok(false)
    {
        return Ok(false);
    }
    let record = DatabaseRecord {
        layers: lent.layers.clone(),
        pages: lent.pages.clone(),
        page_count: lent.page_count,
        ..DatabaseRecord::unused(from.database.clone())
    };
    let holder = transfers.service.memory.holder(to);
    let snapshot = Snapshot::of_pinned(transfers, from, record, &holder, arrived).await?;
    Arc::new(snapshot).may_have_deleted_data(&holder).await
}

/// `None` if a purge would remove nothing.
async fn purged_copy(snapshot: &Arc<Snapshot>, to: &Account) -> Result<Option<Stretches>, Failure> {
    let holder = snapshot.transfers.service.memory.holder(to);
    let purge = async {
        if snapshot.may_have_deleted_data(&holder).await? {
            snapshot.purge(&holder).await
        } else {
            Ok(None)
        }
    };
    let purged = snapshot.while_staying(purge).await?;
    Ok(purged.map(|(copy, page_count)| pack(&snapshot.transfers, &copy, page_count)))
}

/// Has an earlier state share those of its layers that are among the `lent` ones of the latest.
fn over_loan(snapshot: Arc<Snapshot>, lent: Option<Contents>) -> Stretches {
    let (parent, lent) = (snapshot.record.name.clone(), lent.unwrap_or_default().layers);
    let on_loan = |layer: &LayerRef| {
        lent.iter().find(|it| it.at_home(&parent) == layer.at_home(&parent)).copied()
    };
    let stretches = Stretches::of(snapshot, on_loan);
    Stretches { lender: Some(parent), ..stretches }
}

/// A state of `from`, to be copied at the expense of `to`.
pub(super) async fn original(
    transfers: &Arc<Transfers>,
    from: &Account,
    point: Option<Point>,
    to: &Account,
    arrived: Instant,
) -> Result<Snapshot, Failure> {
    // The copy would crash a node too.
    transfers.policy.holds().check_database(&from.database)?;
    Snapshot::take(transfers, from, point, &transfers.service.memory.holder(to), arrived).await
}
