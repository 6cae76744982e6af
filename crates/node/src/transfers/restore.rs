//! Putting an earlier state of a database back.
//!
//! A restore is a fork of a database onto itself. It keeps those of the state's layers that the database
//! still has, which its owner checks at the swap, and copies the rest of the pages first. So it names no
//! object that only the history has, and nothing rests on that state's span being kept meanwhile. Like any
//! replacement it applies only in the epoch in which it began, so it never undoes a deletion.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryFutureExt;
use roost_engine::Caller;
use roost_format::{LayerRef, Point, TxId};
use roost_protocol::scheduler::Account;

use super::fork::original;
use super::stage::{MAX_TRIES, Stretches, replace};
use super::{Transfers, confirm, in_background};
use crate::cluster::admin::{AdminKind, Replacement};
use crate::request::Failure;

impl Transfers {
    /// Puts an earlier state back, as one more transaction, and returns that.
    pub async fn restore(
        self: &Arc<Self>,
        account: &Account,
        point: Point,
        caller: Caller,
        key: Option<&str>,
    ) -> Result<TxId, Failure> {
        let arrived = self.tasks.now();
        self.prepare_for(point).await?;
        let turn = self.turns.take(&self.tasks, account).await?;
        let (keys, source) = (self.frontend.request_keys(key), point.to_string());
        let replacement =
            Replacement::new(caller, &account.tenant, keys, AdminKind::Restore, source.as_bytes());
        let (transfers, own) = (self.clone(), account.clone());
        let work = async move {
            let _turn = turn;
            let tries = AtomicUsize::new(1);
            let read = |_| {
                // The last try keeps none, so no merge can defeat it.
                let keeps_layers = tries.fetch_add(1, Relaxed) < MAX_TRIES;
                let kept = move |layer: &LayerRef| keeps_layers.then(|| layer.pages_only());
                original(&transfers, &own, Some(point), &own, arrived)
                    .map_ok(move |it| Stretches::of(it, kept))
            };
            replace(&transfers, &own, replacement, read).await
        };
        let txid =
            confirm(self, account, replacement, in_background(self, work).await, arrived).await?;
        txid.ok_or_else(|| Failure::unknown("The database's owner gave a senseless answer"))
    }
}
