//! One ledger of a node's memory: who holds how much, and who may have more.
//!
//! The rule is the *dynamic threshold* of shared-buffer switches (Choudhury and Hahne, 1998): an
//! account may grow while it holds less than a few times what is still free. With plenty free, one
//! tenant may have most of the memory. As it fills the threshold comes down, so the largest holder
//! is the first to be refused, and the holders that are refused always leave some for those below
//! them. Nobody has to search for the largest, so a charge is a few atomic additions.
//!
//! Each [`Use`] also has a reserve that the others cannot take, shared out by the same rule. So
//! whatever writes have left behind, there is room to read, and to checkpoint.
//!
//! A refusal cannot take back what an account got while there was plenty. [`Ledger::reclaim`] does,
//! and a tenant that is within an equal share [waits](Holder::wait_if_owed) for that.

mod arrivals;
mod books;
mod large;
mod overdraft;
mod owed;
mod passing;
mod reclaim;
#[cfg(test)]
mod tests;
pub mod tuning;
mod waits;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use roost_format::{Account, Tenant};

use self::books::{Balance, Directory, Entry, Totals};
pub use self::reclaim::Reclaimable;
use self::tuning::{
    DATABASE_WEIGHT, KEYS_WEIGHT, LEFT_BY_LARGE_REQUESTS, LEFT_BY_WAKES, REQUEST_BYTES,
    SMALL_REQUESTS, SMALL_TENANT, THRESHOLD_OF_FREE, largest_bytes, overgrown_above_bytes,
    reserved_bytes, withheld_of_ledger,
};

/// What memory is held for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// Until a request ends: its body, its SQL's heap and pages, its reply.
    Requests,
    /// Until a database sleeps: its record, its layers' indexes, its idle connections. Also [waits].
    Databases,
    /// What requests leave behind: open transactions, uncheckpointed commits, idempotency records.
    Writes,
    /// The copies that are made to write a checkpoint, or to replay a log.
    Checkpoints,
}

impl Use {
    pub const ALL: [Self; 4] = [Self::Requests, Self::Databases, Self::Writes, Self::Checkpoints];

    pub fn label(self) -> &'static str {
        match self {
            Self::Requests => "requests",
            Self::Databases => "databases",
            Self::Writes => "writes",
            Self::Checkpoints => "checkpoints",
        }
    }
}

/// A charge would take its account past the threshold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OverShare {
    pub wanted_bytes: usize,
    pub database_bytes: usize,
    pub tenant_bytes: usize,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Threshold,
    /// Its tenant is within an equal share, and may wait until others have given memory back.
    Owed(Use),
    /// It is part of a large request, which holds `own_bytes`, and may wait for other requests to end.
    Rivals {
        own_bytes: usize,
    },
    /// It would be refused however idle the node was.
    TooLarge {
        most_bytes: usize,
    },
}

impl fmt::Display for OverShare {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [wanted, database, tenant] =
            [self.wanted_bytes, self.database_bytes, self.tenant_bytes]
                .map(|n| n.div_ceil(1 << 10));
        write!(
            f,
            "The node is too short of memory to give {wanted} KiB to a database that holds \
             {database} KiB, of a tenant that holds {tenant} KiB"
        )
    }
}

impl std::error::Error for OverShare {}

pub struct Ledger {
    capacity_bytes: usize,
    /// The part of that which is not given out, because the process has outgrown its margin.
    withheld_bytes: AtomicUsize,
    is_overgrown: AtomicBool,
    node: Balance,
    queue: owed::Queue,
    /// The size of the large request that waits for its rivals, or 0.
    waiting_rival_bytes: AtomicUsize,
    /// Maintenance lets databases and writes hold this much less than usual, for charges that were refused.
    plan_lowered_bytes: AtomicUsize,
    /// Each [oversized](Holder::try_charge_oversized) charge holds a copy of this.
    oversized: Arc<()>,
    tenants: Arc<Directory<Tenant, ()>>,
    databases: Arc<Directory<Account, Above>>,
}

/// The books in which a database's charges count too.
struct Above {
    tenant: Arc<Entry<Tenant, ()>>,
    ledger: Arc<Ledger>,
    /// The part of the database's writes that is for idempotency keys.
    key_bytes: AtomicUsize,
    /// What its [small](passing) requests held when they were let in, before they began to run.
    small_arrived_bytes: AtomicUsize,
    /// The same for its other requests.
    large_arrived_bytes: AtomicUsize,
    /// What the steps of its transactions hold [past the threshold](overdraft).
    overdrawn_bytes: AtomicUsize,
}

/// An account in a ledger. Cheap to clone.
#[derive(Clone)]
pub struct Holder(Arc<Entry<Account, Above>>);

/// Bytes that are held for one use, and are given back when this is dropped.
pub struct Charge {
    holder: Holder,
    purpose: Use,
    bytes: usize,
    /// What the same request holds in other charges.
    beside_bytes: usize,
    /// Its parts of the counts in [`Above`].
    arrived_bytes: usize,
    key_bytes: usize,
    overdrawn_bytes: usize,
    may_overdraw: bool,
    oversized: Option<Arc<()>>,
}

impl Ledger {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        let (withheld_bytes, is_overgrown, node, queue, tenants, databases) = Default::default();
        let (waiting_rival_bytes, plan_lowered_bytes, oversized) = Default::default();
        Arc::new(Self {
            capacity_bytes,
            withheld_bytes,
            is_overgrown,
            node,
            queue,
            waiting_rival_bytes,
            plan_lowered_bytes,
            oversized,
            tenants,
            databases,
        })
    }

    pub fn holder(self: &Arc<Self>, account: &Account) -> Holder {
        let above = || Above {
            tenant: self.tenants.entry(&account.tenant, || ()),
            ledger: self.clone(),
            key_bytes: AtomicUsize::new(0),
            small_arrived_bytes: AtomicUsize::new(0),
            large_arrived_bytes: AtomicUsize::new(0),
            overdrawn_bytes: AtomicUsize::new(0),
        };
        Holder(self.databases.entry(account, above))
    }

    /// Charges are estimates, and no estimate sees the allocator's fragments. This corrects them.
    pub fn handle_resident(&self, resident_bytes: u64, process_bytes: u64) {
        let bytes = self.capacity_bytes as f64 * withheld_of_ledger(resident_bytes, process_bytes);
        self.withheld_bytes.store(bytes as usize, Relaxed);
        self.is_overgrown.store(resident_bytes > overgrown_above_bytes(process_bytes), Relaxed);
    }

    /// Whether some work is taking memory out of the process's margin.
    pub fn has_oversized_work(&self) -> bool {
        Arc::strong_count(&self.oversized) > 1
    }

    pub fn capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    pub fn held_bytes(&self, purpose: Use) -> usize {
        self.node.read().of(purpose)
    }

    /// Every account that holds anything, in no particular order. It visits them all.
    pub fn holdings(&self) -> Vec<(Account, usize)> {
        let entries = self.databases.entries().into_iter();
        let held = entries.map(|entry| (entry.key.clone(), entry.balance.read().sum()));
        held.filter(|&(_, bytes)| bytes > 0).collect()
    }

    /// What each database holds for one use, and how much more that use could have. It visits them all.
    pub fn holdings_for(&self, purpose: Use) -> (Vec<(Account, usize)>, usize) {
        let entries = self.databases.entries().into_iter();
        let entries = entries.filter(|entry| entry.key.tenant != *waits::WAITS);
        let held = entries.map(|entry| (entry.key.clone(), entry.balance.read().of(purpose)));
        (held.collect(), self.free_for(purpose, &self.node.read()))
    }

    fn reserve(&self, purpose: Use) -> usize {
        reserved_bytes(purpose, self.capacity_bytes)
    }

    /// What is neither held nor reserved for another use.
    fn free_for(&self, purpose: Use, node: &Totals) -> usize {
        let taken = |other| match other == purpose {
            true => node.of(other),
            false => node.of(other).max(self.reserve(other)),
        };
        let taken: usize = Use::ALL.into_iter().map(taken).sum();
        let left_to_commits =
            if purpose == Use::Databases { self.capacity_bytes / LEFT_BY_WAKES } else { 0 };
        self.capacity_bytes
            .saturating_sub(taken + left_to_commits + self.withheld_bytes.load(Relaxed))
    }
}

/// The dynamic threshold. A database counts several times over, so that one which runs away is
/// stopped well before the other databases of its tenant are.
fn is_within_threshold(tenant_bytes: usize, database_bytes: usize, free_bytes: usize) -> bool {
    tenant_bytes + DATABASE_WEIGHT * database_bytes <= free_bytes.saturating_mul(THRESHOLD_OF_FREE)
}

/// What a tenant and its database hold that counts against a new charge of that database's.
///
/// The database's requests wait for its wake, its commits and its checkpoints. If they counted against
/// those, a backlog would keep itself from ever ending. And the node chooses when to checkpoint, which
/// frees memory, so that gets nothing else refused.
fn held_against(purpose: Use, tenant: &Totals, database: &Totals) -> [usize; 2] {
    let unless_asked_for =
        |other, totals: &Totals| if other == purpose { 0 } else { totals.of(other) };
    let waiting = unless_asked_for(Use::Requests, database);
    [tenant, database]
        .map(|it| it.sum().saturating_sub(waiting + unless_asked_for(Use::Checkpoints, it)))
}

impl Holder {
    pub fn ledger_bytes(&self) -> usize {
        self.ledger().capacity_bytes
    }

    /// Whether the process is near its limit, whatever the ledger says.
    pub fn is_process_overgrown(&self) -> bool {
        self.ledger().is_overgrown.load(Relaxed)
    }

    pub fn account(&self) -> &Account {
        &self.0.key
    }

    /// For memory that is in use already, and can no longer be refused. It holds back what comes next.
    pub fn charge(&self, purpose: Use, bytes: usize) -> Charge {
        let mut charge = Charge {
            holder: self.clone(),
            purpose,
            bytes: 0,
            beside_bytes: 0,
            arrived_bytes: 0,
            key_bytes: 0,
            overdrawn_bytes: 0,
            may_overdraw: false,
            oversized: None,
        };
        charge.resize(bytes);
        charge
    }

    pub fn try_charge(&self, purpose: Use, bytes: usize) -> Result<Charge, OverShare> {
        self.check(purpose, bytes)?;
        // A commit grows a charge that it has. Other writes can be done without, and so must leave their
        // database room for more requests like those that it has now.
        if purpose == Use::Writes {
            self.check(purpose, bytes + self.0.balance.read().of(Use::Requests))?;
        }
        Ok(self.charge(purpose, bytes))
    }

    /// For work that has to be done some time, however large it is. If it does not fit, it waits
    /// until its use's reserve is nearly empty and is charged a fifth of that. The rest comes out
    /// of the process's margin, so two such charges must not fit together, and do not.
    pub fn try_charge_oversized(&self, purpose: Use, bytes: usize) -> Result<Charge, OverShare> {
        self.try_charge(purpose, bytes).or_else(|refusal| {
            let part = bytes.min(self.ledger().reserve(purpose) / 5);
            let fits = self.fits_in_reserve(purpose, part);
            let mut charge = fits.then(|| self.charge(purpose, part)).ok_or(refusal)?;
            charge.oversized = (part < bytes).then(|| self.ledger().oversized.clone());
            Ok(charge)
        })
    }

    /// For what a database held before, here or on another node. It cannot shrink that while it
    /// sleeps, so only its tenant is held to the threshold.
    pub fn try_charge_again(&self, purpose: Use, bytes: usize) -> Result<Charge, OverShare> {
        let [node, tenant, _] = self.balances().map(Balance::read);
        let free = self.ledger().free_for(purpose, &node);
        if is_within_threshold(tenant.sum() + bytes, 0, free.saturating_sub(bytes)) {
            return Ok(self.charge(purpose, bytes));
        }
        self.try_charge_oversized(purpose, bytes)
    }

    /// Threads that ask at the same moment may each be given the same room, which is a small part
    /// of the margin.
    pub fn check(&self, purpose: Use, bytes: usize) -> Result<(), OverShare> {
        self.check_between(self.ledger().queue.wanted_bytes(), 0, purpose, bytes)
    }

    /// Only small requests go before the `queued_bytes` that others are waiting for.
    /// The database is judged without the `passed_bytes` of a backlog that the charge [passes](passing).
    fn check_between(
        &self,
        queued_bytes: usize,
        passed_bytes: usize,
        purpose: Use,
        bytes: usize,
    ) -> Result<(), OverShare> {
        let [node, tenant, database] = self.balances().map(Balance::read);
        let (capacity, is_owed) = (self.ledger_bytes(), || self.is_owed(&tenant, purpose, bytes));
        let is_small_request = || {
            database.of(purpose) + bytes <= capacity / SMALL_REQUESTS
                || bytes <= REQUEST_BYTES && is_owed()
        };
        let left_to_others = match purpose {
            Use::Requests if is_small_request() => 0,
            Use::Requests => queued_bytes + capacity / LEFT_BY_LARGE_REQUESTS,
            _ => queued_bytes,
        };
        let left = self.ledger().free_for(purpose, &node).saturating_sub(bytes + left_to_others);
        let [tenant_bytes, database_bytes] = held_against(purpose, &tenant, &database);
        let is_small = tenant_bytes + bytes <= capacity / SMALL_TENANT;
        // What has been granted may double before anyone is asked again, as a commit is logged.
        let (weighed_bytes, spare) = if is_small {
            (0, left.saturating_sub(bytes))
        } else {
            (self.weigh(database_bytes.saturating_sub(passed_bytes) + bytes), left)
        };
        if is_within_threshold(tenant_bytes + bytes + weighed_bytes, 0, spare)
            || self.fits_in_reserve(purpose, bytes)
        {
            return Ok(());
        }
        let cause = match is_owed() {
            true if left > 0 => return Ok(()),
            true => Cause::Owed(purpose),
            false => Cause::Threshold,
        };
        Err(OverShare { wanted_bytes: bytes, database_bytes, tenant_bytes, cause })
    }

    /// What `bytes` of this database's, its keys among them, count for against the threshold.
    fn weigh(&self, bytes: usize) -> usize {
        let key_bytes = self.0.parent.key_bytes.load(Relaxed).min(bytes);
        KEYS_WEIGHT * key_bytes + DATABASE_WEIGHT * (bytes - key_bytes)
    }

    /// Here only what is held for the same use counts.
    fn fits_in_reserve(&self, purpose: Use, bytes: usize) -> bool {
        let [node, tenant, database] = self.balances().map(|it| it.read().of(purpose) + bytes);
        let left = self.ledger().reserve(purpose).saturating_sub(node);
        is_within_threshold(tenant, database, left)
    }

    fn ledger(&self) -> &Ledger {
        &self.0.parent.ledger
    }

    fn balances(&self) -> [&Balance; 3] {
        let Above { tenant, ledger, .. } = &self.0.parent;
        [&ledger.node, &tenant.balance, &self.0.balance]
    }
}

impl PartialEq for Holder {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl fmt::Debug for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.account().fmt(f)
    }
}

impl Charge {
    pub fn holder(&self) -> &Holder {
        &self.holder
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether it stands for more memory than it counts, which comes out of the process's margin.
    pub fn is_oversized(&self) -> bool {
        self.oversized.is_some()
    }

    /// Says that it is part of a request which holds `bytes` more.
    pub fn beside(mut self, bytes: usize) -> Self {
        self.beside_bytes = bytes;
        self
    }

    /// It stays as it was if it is refused. Shrinking never is.
    pub fn try_resize(&mut self, bytes: usize) -> Result<(), OverShare> {
        if bytes > self.bytes
            && let Err(refusal) = self.holder.check(self.purpose, bytes - self.bytes)
        {
            let most_bytes = largest_bytes(self.purpose, self.holder.ledger_bytes());
            if self.beside_bytes + bytes > most_bytes {
                return Err(OverShare { cause: Cause::TooLarge { most_bytes }, ..refusal });
            }
            let more = bytes - self.bytes;
            if !self.fits_alone(more) && !self.overdraw(more) && !self.passes_backlog(more) {
                // Small requests have their reserve, and a flood of them would only fill what was freed.
                if self.purpose == Use::Writes || self.is_large_request(refusal.wanted_bytes) {
                    self.holder.ask_for_checkpoints(self.purpose, bytes);
                }
                return Err(self.blame_rivals(refusal));
            }
        }
        self.resize(bytes);
        Ok(())
    }

    /// Says how much of it is for idempotency keys, which [weigh less](KEYS_WEIGHT) against their database.
    pub fn set_key_bytes(&mut self, bytes: usize) {
        let bytes = bytes.min(self.bytes);
        let before = std::mem::replace(&mut self.key_bytes, bytes);
        if bytes != before {
            self.holder.0.parent.key_bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
        }
    }

    pub fn resize(&mut self, bytes: usize) {
        let (purpose, before) = (self.purpose, std::mem::replace(&mut self.bytes, bytes));
        if bytes != before {
            self.holder.balances().iter().for_each(|it| it.replace(purpose, before, bytes));
            self.set_key_bytes(self.key_bytes);
            self.repay(before.saturating_sub(bytes));
        }
    }

    pub fn move_to(&mut self, holder: &Holder) {
        if self.holder != *holder {
            *self = holder.charge(self.purpose, self.bytes);
        }
    }

    /// The same bytes, which keep this charge until the last copy of them is dropped.
    pub fn attach_to(self, bytes: Bytes) -> Bytes {
        struct Charged(Bytes, #[expect(dead_code, reason = "it is held")] Charge);
        impl AsRef<[u8]> for Charged {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        Bytes::from_owner(Charged(bytes, self))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.resize(0);
        if self.arrived_bytes > 0 {
            self.holder.arrivals_like(self.arrived_bytes).fetch_sub(self.arrived_bytes, Relaxed);
        }
    }
}
