//! What a term's [queue of tickets](roost_protocol::scheduler::tickets) needs to know of its databases.

use roost_format::TermId;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tickets::{Calls, News};

use super::{Service, Term};
use crate::cluster::messages::Call;
use crate::runtime::scheduler::{NeedsTicket, Seat};
use crate::runtime::tasks::unless;

impl Service {
    /// For news from a `door` that was meant for the term `to`. `None` if that term takes no tickets.
    pub async fn exchange(&self, to: TermId, door: TermId, news: News) -> Option<Calls> {
        let term = self.term().filter(|term| term.id == to && !term.admission.is_closed())?;
        let is_failover = term.is_in_a_failover();
        let is_asleep = |it: &Account| !is_failover && term.would_wake(&it.database);
        unless(term.tasks.ended(), term.queue.exchange(door, news, is_asleep)).await
    }
}

impl Term {
    pub(super) fn take_seat(
        &self,
        call: &Call,
        account: &Account,
    ) -> Result<Option<Seat<'_>>, NeedsTicket> {
        let name = &call.name;
        let is_asleep = || self.would_wake(name) && !self.is_in_a_failover();
        let is_open = || self.databases.open_database(name).is_some();
        self.queue.admit(call.entry, account, is_asleep, is_open)
    }

    /// Only its record shows whether a database is a dead node's, and those must not wait behind sleepers.
    fn is_in_a_failover(&self) -> bool {
        let Service { storage, cluster, .. } = &*self.service;
        storage.is_inheriting() || !cluster.roster.sealing_terms().is_empty()
    }
}
