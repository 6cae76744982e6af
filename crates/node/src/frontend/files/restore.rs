//! Putting an earlier state of a database back.
//!
//! A restore is a fork of a database onto itself. It copies the state before it asks the owner to swap, and
//! names no object of the history, so nothing rests on that state's span being kept meanwhile. Like any
//! replacement it applies only in the epoch in which it began, so it never undoes a deletion.

use std::sync::Arc;

use roost_engine::Caller;
use roost_format::{Point, TxId};
use roost_protocol::scheduler::Account;

use super::fork::copy;
use super::stage::replace;
use super::{confirm, in_background};
use crate::cluster::admin::{AdminKind, Replacement};
use crate::frontend::Frontend;
use crate::request::Failure;

impl Frontend {
    /// Puts an earlier state back, as one more transaction, and returns that.
    pub async fn restore(
        self: &Arc<Self>,
        account: &Account,
        point: Point,
        caller: Caller,
        key: Option<&str>,
    ) -> Result<TxId, Failure> {
        self.check_has_history()?;
        let turn = self.transfers.take(&self.tasks, account).await?;
        let (keys, source) = (self.request_keys(key), point.to_string());
        let replacement =
            Replacement::new(caller, &account.tenant, keys, AdminKind::Restore, source.as_bytes());
        let (frontend, own) = (self.clone(), account.clone());
        let work = async move {
            let _turn = turn;
            replace(&frontend, &own, replacement, |_| copy(&frontend, &own, Some(point), &own))
                .await
        };
        let txid = confirm(self, account, replacement, in_background(self, work).await).await?;
        txid.ok_or_else(|| Failure::unknown("The database's owner gave a senseless answer"))
    }
}
