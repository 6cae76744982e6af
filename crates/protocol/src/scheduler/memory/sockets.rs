//! Counting WebSockets. They are charged as requests are, but do not end by themselves.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::{Cause, Holder, OverShare, Use, is_within_threshold};
use crate::scheduler::tuning::memory::{
    LEFT_BY_LARGE_REQUESTS, LEFT_BY_SOCKETS, SMALL_TENANT, SOCKET_BYTES, UNPAID_REQUEST_BYTES,
    connections_bytes, shared_bytes,
};

/// Counts one until it is dropped. Its owner must be charged [`SOCKET_BYTES`] for it.
pub struct OpenSocket(Holder);

impl Holder {
    /// Sockets stop short of the threshold, or they would leave no room for their own requests.
    pub fn try_open_socket(&self) -> Result<OpenSocket, OverShare> {
        let (ledger, [tenant_bytes, database_bytes]) = (self.ledger(), self.socket_bytes());
        let free = ledger.free_for(Use::Requests, &ledger.node.read());
        let free = free.saturating_sub(ledger.capacity_bytes / LEFT_BY_LARGE_REQUESTS);
        if tenant_bytes > ledger.capacity_bytes / SMALL_TENANT
            && !is_within_threshold(tenant_bytes, database_bytes, free - free / LEFT_BY_SOCKETS)
        {
            let (wanted_bytes, cause) = (SOCKET_BYTES, Cause::Threshold);
            return Err(OverShare { wanted_bytes, database_bytes, tenant_bytes, cause });
        }
        for count in self.socket_counts() {
            count.fetch_add(1, Relaxed);
        }
        ledger.sockets.fetch_add(1, Relaxed);
        Ok(OpenSocket(self.clone()))
    }

    /// What its tenant's and its database's hold when they are idle.
    pub(super) fn socket_bytes(&self) -> [usize; 2] {
        self.socket_counts().map(|count| count.load(Relaxed) * SOCKET_BYTES)
    }

    fn socket_counts(&self) -> [&AtomicUsize; 2] {
        [&self.0.parent.tenant.sockets, &self.0.sockets]
    }
}

impl OpenSocket {
    /// For when the ledger [is in deficit](super::Ledger::is_in_deficit). Sockets give way until a whole share is
    /// free, since a request asks for its memory piece by piece.
    pub fn must_give_way(&self) -> bool {
        let (ledger, [tenant_bytes, _]) = (self.0.ledger(), self.0.socket_bytes());
        let (capacity, share) = (ledger.capacity_bytes, ledger.equal_share_bytes());
        let free = ledger.free_for(Use::Requests, &ledger.node.read());
        free < share.min(capacity / SMALL_TENANT) + capacity / LEFT_BY_LARGE_REQUESTS
            && (tenant_bytes > share || self.helps_fill_the_node())
    }

    /// A share includes the reserve for writes, so sockets can fill a node with no tenant over its own. If
    /// they leave requests less than connections may hold, each tenant is held to an equal part.
    fn helps_fill_the_node(&self) -> bool {
        let (ledger, [of_tenant, _]) = (self.0.ledger(), self.0.socket_counts());
        let bytes =
            |count: &AtomicUsize| count.load(Relaxed) * (SOCKET_BYTES + UNPAID_REQUEST_BYTES);
        let of_requests = shared_bytes(ledger.capacity_bytes) - ledger.reserve(Use::Writes);
        bytes(&ledger.sockets) + connections_bytes(ledger.capacity_bytes) > of_requests
            && bytes(of_tenant) > of_requests / ledger.tenants.len().max(1)
    }
}

impl Drop for OpenSocket {
    fn drop(&mut self) {
        for count in self.0.socket_counts() {
            count.fetch_sub(1, Relaxed);
        }
        self.0.ledger().sockets.fetch_sub(1, Relaxed);
    }
}
