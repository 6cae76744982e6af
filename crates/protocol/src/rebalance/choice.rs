//! Which units a busy node passes on, and to whom: greedily, the largest first, each to the peer that
//! is then the least busy.
//!
//! Two rules keep one tenant from causing churn for the rest.
//!
//! - **The heaviest database stays.** Moving the others away from it does as much good. If it alone fills
//!   the node it would fill any other, and a client that sends as fast as it is answered always will.
//! - **Nobody moves for what a larger tenant uses beyond their own use.** The scheduler shares the threads
//!   fairly, so that excess is not in their way.

use std::collections::BTreeMap;

use roost_format::{DatabaseName, Tenant, Unit};

use super::load::{Load, Pool, Window};
use super::{Offer, Outlook};
use crate::placement::SHARDS;
use crate::scheduler::tuning::placement::{ABOVE_PEERS, BUSY, FULL, MARGIN};

/// A node's load, in cores, by what could be moved. Databases that are leaving already are left out,
/// and so are *guests*, which are here only until their own node has restarted.
pub(super) struct Stock {
    threads: u32,
    /// Work for the node's own clients, which stays whatever moves.
    fixed: f64,
    /// The databases that each outweigh a shard of a full node, heaviest first.
    heavy: Vec<Heavy>,
    /// All the others together.
    light: f64,
    /// The shards that hold only those, heaviest first.
    shards: Vec<(Unit, f64)>,
}

struct Heavy {
    unit: Unit,
    cores: f64,
    tenant: Tenant,
}

impl Stock {
    pub fn take(
        window: &Window<'_>,
        Outlook { placement, us, .. }: Outlook<'_>,
        guests: &[&Unit],
    ) -> Self {
        let is_guest = |name: &DatabaseName| {
            let units = [Some(Unit::Database(name.clone())), placement.shard(name)];
            units.iter().flatten().any(|unit| guests.contains(&unit))
        };
        let Load { cores: mut fixed, threads } = window.load();
        // Several tenants may use one database. It counts as the largest one's.
        let mut databases: BTreeMap<&DatabaseName, (f64, (f64, &Tenant))> = BTreeMap::new();
        for (account, cores) in window.cores_by_account().filter(|(_, cores)| *cores > 0.0) {
            fixed -= cores;
            if placement.home(&account.database) == Some(us) && !is_guest(&account.database) {
                let user = (cores, &account.tenant);
                let (all, largest) = databases.entry(&account.database).or_insert((0.0, user));
                *all += cores;
                *largest = if cores > largest.0 { user } else { *largest };
            }
        }

        let (mut heavy, mut light, mut shards) = (Vec::new(), 0.0, BTreeMap::new());
        let mut with_heavy = Vec::new();
        for (name, (cores, (_, tenant))) in databases {
            if cores * SHARDS as f64 >= f64::from(threads) {
                let (unit, tenant) = (Unit::Database(name.clone()), tenant.clone());
                heavy.push(Heavy { unit, cores, tenant });
                with_heavy.extend(placement.shard(name));
            } else {
                light += cores;
                if let Some(shard) = placement.shard(name) {
                    *shards.entry(shard).or_insert(0.0) += cores;
                }
            }
        }
        let mut shards: Vec<_> = shards.into_iter().collect();
        shards.retain(|(shard, _)| !with_heavy.contains(shard));
        shards.sort_by(|(_, a), (_, b)| b.total_cmp(a));
        heavy.sort_by(|a, b| b.cores.total_cmp(&a.cores));
        Self { threads, fixed, heavy, light, shards }
    }

    /// Zero for a database that is light.
    pub fn cores_of(&self, unit: &Unit) -> f64 {
        self.units().find(|(other, _)| *other == unit).map_or(0.0, |(_, cores)| cores)
    }

    fn units(&self) -> impl Iterator<Item = (&Unit, f64)> {
        let heavy = self.heavy.iter().map(|heavy| (&heavy.unit, heavy.cores));
        heavy.chain(self.shards.iter().map(|(shard, cores)| (shard, *cores)))
    }

    fn without_heavy(&self) -> Load {
        Load { cores: self.fixed + self.light, threads: self.threads }
    }

    fn heavy_by_tenant(&self) -> BTreeMap<&Tenant, f64> {
        let mut tenants = BTreeMap::new();
        for heavy in &self.heavy {
            *tenants.entry(&heavy.tenant).or_default() += heavy.cores;
        }
        tenants
    }

    /// The node's load as it is felt by a tenant that uses `cores` of it.
    fn felt_by(&self, cores: f64) -> Load {
        let in_the_way = self.heavy_by_tenant().into_values().map(|other| other.min(cores));
        self.without_heavy().plus(in_the_way.sum())
    }
}

/// The peers' loads, with what they have been given so far.
pub(super) struct Room(BTreeMap<usize, Load>);

impl Room {
    pub fn new<'a>(offers: impl Iterator<Item = &'a Offer>, pool: Pool) -> Self {
        Self(offers.map(|offer| (offer.node, offer.loads[pool as usize])).collect())
    }

    /// Whether it would be as far from busy as a busy node must be from its peers.
    pub fn would_stay_calm(&self, node: usize, cores: f64) -> Option<bool> {
        self.0.get(&node).map(|load| load.plus(cores).utilization() <= BUSY - ABOVE_PEERS)
    }

    pub fn fill(&mut self, node: usize, cores: f64) {
        self.0.entry(node).and_modify(|load| *load = load.plus(cores));
    }

    /// `None` if it would be fuller than a move may leave it.
    fn utilization_with(&self, node: usize, cores: f64) -> Option<f64> {
        Some(self.0.get(&node)?.plus(cores).utilization()).filter(|&it| it <= FULL)
    }

    fn mean_utilization(&self) -> f64 {
        self.0.values().map(|load| load.utilization()).sum::<f64>() / self.0.len().max(1) as f64
    }

    /// Gives `cores` to the peer that is then the least busy, if it is clearly better off than `source`.
    fn place(&mut self, cores: f64, source: &mut Load) -> Option<usize> {
        let after = self.0.iter().map(|(&node, load)| (node, load.plus(cores).utilization()));
        let (node, utilization) = after.min_by(|(_, a), (_, b)| a.total_cmp(b))?;
        (utilization <= FULL.min(source.utilization() - MARGIN)).then(|| {
            self.fill(node, cores);
            *source = source.plus(-cores);
            node
        })
    }
}

/// Whether to begin is judged by the load as it is. Once begun, moves go on for as long as each gains
/// something, well past the point where the node is no longer busy. That gap is the hysteresis, and
/// it also allows for a saturated node, whose databases want more than they were measured to get.
pub(super) fn relieve(
    stock: &Stock,
    room: &mut Room,
    may_move: impl Fn(&Unit) -> bool,
) -> Vec<(Unit, usize)> {
    let well_above_peers = room.mean_utilization() + ABOVE_PEERS;
    let (tenants, mut moves) = (stock.heavy_by_tenant(), Vec::new());

    let mut source = stock.felt_by(f64::INFINITY);
    for Heavy { unit, cores, tenant } in stock.heavy.iter().skip(1) {
        let is_crowded = stock.felt_by(tenants[tenant]).utilization() >= BUSY.max(well_above_peers);
        if is_crowded && may_move(unit) {
            moves.extend(room.place(*cores, &mut source).map(|node| (unit.clone(), node)));
        }
    }

    // Light databases go only if there are too many of them, and not to make way for a heavy one.
    let mut source = stock.without_heavy();
    if stock.felt_by(stock.light).utilization() >= BUSY && source.utilization() >= well_above_peers
    {
        for (shard, cores) in stock.shards.iter().filter(|(shard, _)| may_move(shard)) {
            moves.extend(room.place(*cores, &mut source).map(|node| (shard.clone(), node)));
        }
    }
    moves
}

/// For a node that [lags](super::lag), and is to keep a `part` of its load. Its peers need be no less busy than it is.
///
/// The heaviest unit may be what fills the link, and would then fill any other. So it goes only if it is still where it hashes to.
pub(super) fn lighten(
    pools: &mut [(Stock, Room); 3],
    part: f64,
    may_move: impl Fn(&Unit) -> bool,
    is_assigned: impl Fn(&Unit) -> bool,
) -> Vec<(Unit, usize)> {
    let [(stock, _), ..] = &*pools;
    let mut units = Vec::from_iter(stock.units().map(|(unit, cores)| (unit.clone(), cores)));
    units.sort_by(|(_, a), (_, b)| b.total_cmp(a));
    let mut surplus = units.iter().map(|(_, cores)| cores).sum::<f64>() * (1.0 - part);
    let mut moves = Vec::new();
    for (rank, (unit, cores)) in units.into_iter().enumerate() {
        if surplus > 0.0
            && may_move(&unit)
            && (rank > 0 || !is_assigned(&unit))
            && let Some(node) = place_in_all(pools, &unit)
        {
            surplus -= cores;
            moves.push((unit, node));
        }
    }
    moves
}

/// Gives a unit to the peer whose request threads are then the least busy, of those that have room for it in every pool.
fn place_in_all(pools: &mut [(Stock, Room); 3], unit: &Unit) -> Option<usize> {
    let after = |&node: &usize| {
        let [requests, rest @ ..] =
            pools.each_ref().map(|(stock, room)| room.utilization_with(node, stock.cores_of(unit)));
        Some((node, requests.filter(|_| !rest.contains(&None))?))
    };
    let [(_, Room(peers)), ..] = &*pools;
    let (node, _) = peers.keys().filter_map(after).min_by(|(_, a), (_, b)| a.total_cmp(b))?;
    pools.iter_mut().for_each(|(stock, room)| room.fill(node, stock.cores_of(unit)));
    Some(node)
}
