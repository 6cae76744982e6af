//! Counting WebSockets. They are charged as requests are, but do not end by themselves.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::{Cause, Holder, OverShare, Use, is_within_threshold};
use crate::scheduler::tuning::memory::{
    LEFT_BY_LARGE_REQUESTS, LEFT_BY_SOCKETS, SMALL_TENANT, SOCKET_BYTES,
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

impl Drop for OpenSocket {
    fn drop(&mut self) {
        for count in self.0.socket_counts() {
            count.fetch_sub(1, Relaxed);
        }
    }
}
