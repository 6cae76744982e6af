//! Counting WebSockets. They are charged as requests are, but do not end by themselves.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::{Cause, Holder, OverShare, Use, is_within_threshold};
use crate::scheduler::tuning::memory::{
    LEFT_BY_LARGE_REQUESTS, LEFT_BY_SOCKETS, SMALL_TENANT, SOCKET_BYTES, UNPAID_REQUEST_BYTES,
    shared_bytes,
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
    /// free, since a request asks for its memory piece by piece. They are held to an equal part of what
    /// requests can have, which is less than a share: that includes the reserve for writes.
    pub fn must_give_way(&self) -> bool {
        let (ledger, [sockets, _]) = (self.0.ledger(), self.0.socket_counts());
        let tenant_bytes = sockets.load(Relaxed) * (SOCKET_BYTES + UNPAID_REQUEST_BYTES);
        let capacity = ledger.capacity_bytes;
        let owed = ledger.equal_share_bytes().min(capacity / SMALL_TENANT);
        let free = ledger.free_for(Use::Requests, &ledger.node.read());
        let of_requests = shared_bytes(capacity) - ledger.reserve(Use::Writes);
        free < owed + capacity / LEFT_BY_LARGE_REQUESTS
            && tenant_bytes > of_requests / ledger.tenants.len().max(1)
    }
}

impl Drop for OpenSocket {
    fn drop(&mut self) {
        for count in self.0.socket_counts() {
            count.fetch_sub(1, Relaxed);
        }
    }
}
