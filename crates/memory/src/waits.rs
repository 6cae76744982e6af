//! Memory for clients' waits for a change.
//!
//! A wait may be idle for minutes, and what ends it is a write. If it were charged as a request of its database,
//! a crowd of waits would keep out the write that they are waiting for. So waits count against no database or
//! tenant that makes requests. They have a tenant of their own in the ledger, whose accounts are the real tenants.
//!
//! They are held for [`Use::Databases`], like all else that lasts while nothing happens. That keeps them out of the
//! reserves for requests and writes, and has maintenance put idle databases to sleep to make room for them.

use std::sync::{Arc, LazyLock};

use roost_format::{DatabaseName, Tenant};

use super::books::Balance;
use super::{Account, Cause, Charge, Ledger, OverShare, Use, is_within_threshold};
use crate::tuning::waits_bytes;

pub(super) static WAITS: LazyLock<Tenant> =
    LazyLock::new(|| DatabaseName::internal("waits").into());

impl Ledger {
    /// All waits together have a bound, within which the dynamic threshold applies to each tenant's.
    pub fn try_charge_wait(
        self: &Arc<Self>,
        tenant: &Tenant,
        bytes: usize,
    ) -> Result<Charge, OverShare> {
        let holder =
            self.holder(&Account { tenant: WAITS.clone(), database: tenant.as_name().clone() });
        let [node, of_all, of_tenant] = holder.balances().map(Balance::read);
        let room = waits_bytes(self.capacity_bytes).saturating_sub(of_all.sum());
        let left = room.min(self.free_for(Use::Databases, &node)).saturating_sub(bytes);
        let tenant_bytes = of_tenant.sum();
        if is_within_threshold(tenant_bytes + bytes, 0, left) {
            return Ok(holder.charge(Use::Databases, bytes));
        }
        let cause = Cause::Threshold;
        Err(OverShare { wanted_bytes: bytes, database_bytes: 0, tenant_bytes, cause })
    }
}
