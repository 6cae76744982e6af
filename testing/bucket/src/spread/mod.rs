//! One bucket on several machines, its *members*. A bucket on one machine is a spread of one.
//!
//! Each object has one *holder*, chosen by a hash of its path, so a conditional write is as atomic
//! as on one machine. Any member takes any request, and relays it if it is about another's object.
//! The first member is the *keeper* of the limits and the faults: the others ask it for admission.

mod admission;
mod errand;
mod relay;

use std::net::SocketAddr;
use std::sync::Arc;

use admission::{Admissions, Plea};
use anyhow::{Result, ensure};
use errand::Errand;
pub(crate) use errand::{PATH, serve};
use futures::future::{join_all, try_join_all};
use relay::Relay;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Stats;
use crate::bucket::Bucket;
use crate::control::Line;
use crate::inject::{Admission, Charge};
use crate::store::{Entry, Query};

const KEEPER: usize = 0;
/// Not the seed of the store's write locks, or each member would use only some of its own.
const HOLDER_SEED: u64 = 1;

/// The machines of one bucket. All must be given the same list, for as long as the data is kept.
#[derive(Clone, Debug)]
pub struct Members {
    addresses: Vec<SocketAddr>,
    own: usize,
}

impl Members {
    /// `own` is this machine's place in `addresses`, from 0.
    pub fn new(addresses: Vec<SocketAddr>, own: usize) -> Result<Self> {
        ensure!(own < addresses.len(), "there is no member {own} among {}", addresses.len());
        Ok(Self { addresses, own })
    }

    pub(crate) fn alone(address: SocketAddr) -> Self {
        Self { addresses: vec![address], own: 0 }
    }

    pub(crate) fn count(&self) -> usize {
        self.addresses.len()
    }
}

pub(crate) struct Spread {
    members: Members,
    /// By member.
    lines: Vec<Line>,
    admissions: Admissions,
    relay: Relay,
}

impl Spread {
    pub fn new(members: Members) -> Self {
        let lines = members.addresses.iter().map(|&address| Line::new(address, PATH)).collect();
        Self { members, lines, admissions: Admissions::default(), relay: Relay::new() }
    }

    /// Where the keeper is, unless it is this member.
    pub fn keeper(&self) -> Option<SocketAddr> {
        self.elsewhere(KEEPER)
    }

    fn holder(&self, path: &[u8]) -> usize {
        (xxh3_64_with_seed(path, HOLDER_SEED) % self.lines.len() as u64) as usize
    }

    fn elsewhere(&self, member: usize) -> Option<SocketAddr> {
        (member != self.members.own).then(|| self.members.addresses[member])
    }

    async fn ask_others<T: DeserializeOwned>(&self, errand: Errand) -> Result<Vec<T>> {
        let others = (0..self.lines.len()).filter(|&member| member != self.members.own);
        try_join_all(others.map(|member| self.lines[member].send(&errand))).await
    }
}

/// What concerns all members.
impl Bucket {
    /// Whether the limits let each of `keys` through. Those that pass are charged for.
    pub async fn admit(
        &self,
        caller: &Arc<str>,
        charge: Charge,
        keys: &[&str],
    ) -> Result<Vec<Admission>> {
        if self.spread.keeper().is_none() || !self.injector.meters(caller, charge) {
            return Ok(self.injector.admit(caller, charge, keys));
        }
        let keys = keys.iter().map(|&key| key.into()).collect();
        let plea = Plea { caller: caller.clone(), charge, keys };
        self.spread.admissions.ask(&self.spread.lines[KEEPER], plea).await
    }

    /// Members are read at slightly different moments. As on S3, a listing is no snapshot.
    pub async fn list(&self, query: Query) -> Result<Vec<Entry>> {
        let (limit, mut entries) = (query.limit, self.store.list(&query));
        let others: Vec<Vec<Entry>> = self.spread.ask_others(Errand::List(query)).await?;
        entries.extend(others.into_iter().flatten());
        entries.sort_by(|a, b| a.key.cmp(&b.key));
        entries.dedup_by(|a, b| a.key == b.key);
        entries.truncate(limit);
        Ok(entries)
    }

    pub async fn delete_all(self: Arc<Self>, paths: Vec<String>) -> Result<()> {
        let mut by_holder = vec![Vec::new(); self.spread.lines.len()];
        for path in paths {
            by_holder[self.spread.holder(path.as_bytes())].push(path);
        }
        let delete = async |(holder, paths)| match self.spread.elsewhere(holder) {
            Some(_) => self.spread.lines[holder].send(&Errand::Delete(paths)).await,
            None => self.clone().delete_own(paths).await,
        };
        let shares = by_holder.into_iter().enumerate().filter(|(_, paths)| !paths.is_empty());
        join_all(shares.map(delete)).await.into_iter().collect()
    }

    async fn delete_own(self: Arc<Self>, paths: Vec<String>) -> Result<()> {
        Ok(spawn_blocking(move || self.store.delete_all(&paths)).await??)
    }

    pub async fn stats(&self) -> Result<Stats> {
        let others = self.spread.ask_others(Errand::Stats).await?;
        Ok(others.into_iter().fold(self.own_stats(), Stats::plus))
    }

    /// Has the other members adopt the keeper's config and faults.
    pub async fn spread_orders(&self) -> Result<()> {
        self.spread.ask_others::<()>(Errand::Adopt(self.injector.orders())).await.map(drop)
    }
}
