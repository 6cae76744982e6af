//! What a transfer may take of its node: a turn, and buffers that suit its size and its tenant's room.

use std::pin::pin;
use std::time::Duration;

use quick_cache::UnitWeighter;
use roost_format::Tenant;
use roost_memory::{Charge, Holder, OverShare};
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::tuning::transfers::{
    SHARED_FORKS_PER_TENANT, TRANSFERS_PER_DATABASE, TRANSFERS_PER_TENANT, TURN_WAIT,
};

use crate::request::Failure;
use crate::runtime::scheduler::{Permit, Semaphores};
use crate::runtime::tasks::Tasks;
use crate::storage::cache;
use crate::world::Instant;

const SOURCES_REMEMBERED: usize = 1024;

pub(super) struct Turns {
    databases: Semaphores<Account>,
    tenants: Semaphores<Tenant>,
    sharers: Semaphores<Tenant>,
    last_copied: cache::Memory<Account, Instant, UnitWeighter>,
}

/// Given back when dropped.
pub(super) type Turn = (Permit<Account>, Permit<Tenant>);

impl Default for Turns {
    fn default() -> Self {
        Self {
            databases: Semaphores::new(TRANSFERS_PER_DATABASE),
            tenants: Semaphores::new(TRANSFERS_PER_TENANT),
            sharers: Semaphores::new(SHARED_FORKS_PER_TENANT),
            last_copied: cache::new(SOURCES_REMEMBERED, SOURCES_REMEMBERED as u64, UnitWeighter),
        }
    }
}

impl Turns {
    /// The database's comes first, so that those who wait for it are not in their tenant's line.
    async fn turn(&self, account: &Account) -> Turn {
        let database = self.databases.acquire(account.clone()).await;
        (database, self.tenants.acquire(account.tenant.clone()).await)
    }

    pub(super) async fn take(&self, tasks: &Tasks, account: &Account) -> Result<Turn, Failure> {
        tasks.within(TURN_WAIT, self.turn(account)).await.ok_or_else(no_turn)
    }

    /// For a fork that was let in to share, and must copy after all. Its wait begins again whenever another
    /// fork of its `source` has been copied. Also returns how long it had waited when that last happened.
    pub(super) async fn take_to_copy(
        &self,
        tasks: &Tasks,
        source: &Account,
    ) -> Result<(Turn, Duration), Failure> {
        let (began, mut turn) = (tasks.now(), pin!(self.turn(source)));
        let moved = || self.last_copied.get(source).map_or(began, |at| at.max(began));
        while tasks.now() < moved() + TURN_WAIT {
            if let Some(turn) = tasks.within(moved() + TURN_WAIT - tasks.now(), &mut turn).await {
                return Ok((turn, moved() - began));
            }
        }
        Err(no_turn())
    }

    pub(super) fn note_copied(&self, source: &Account, now: Instant) {
        self.last_copied.insert(source.clone(), now);
    }

    /// For a fork that moves no more than a record.
    pub(super) async fn take_to_share(
        &self,
        tasks: &Tasks,
        account: &Account,
    ) -> Result<Permit<Tenant>, Failure> {
        let turn = tasks.within(TURN_WAIT, self.sharers.acquire(account.tenant.clone())).await;
        turn.ok_or_else(|| Failure::overloaded("This tenant is making as many forks as it may"))
    }
}

fn no_turn() -> Failure {
    Failure::overloaded("This database or its tenant is moving as many files as it may")
}

/// Chooses the size of a buffer, by halving the best up to so many times, and charges for it.
/// `held` says how much the
/// transfer will really hold with a buffer of some size, which for a small file is far less.
pub(super) async fn size_buffer(
    tasks: &Tasks,
    holder: &Holder,
    (best_bytes, halvings): (usize, u32),
    held: impl Fn(usize) -> usize,
) -> Result<(usize, Charge), OverShare> {
    let mut sizes = (0..halvings).map(|halvings| best_bytes >> halvings);
    let size = sizes.find(|&size| holder.can_spare(held(size)));
    let size = size.unwrap_or(best_bytes >> halvings);
    Ok((size, holder.charge_or_wait(held(size), |time| tasks.sleep(time)).await?))
}
