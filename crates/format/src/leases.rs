//! A database's named leases as they are stored, and the fences that their holders are given.
//!
//! These have nothing to do with a node's lease on its term. `roost_protocol::leases` has the rules.

use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{TIMERS_TABLE, Timestamp};

/// Every swap writes all of a database's leases again, so their number is bounded.
pub const MAX_LEASES: usize = 256;
pub const MAX_LEASE_NAME_BYTES: usize = 128;
pub const LONGEST_TTL: Duration = Duration::from_secs(24 * 3600);

/// It can stand in an HTTP header, before a semicolon.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseName(Box<str>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadLease {
    #[error(
        "a lease's name has 1 to {MAX_LEASE_NAME_BYTES} printable ASCII characters, and no space or semicolon"
    )]
    Name,
    #[error("that is no fence; send one just as a grant gave it")]
    Fence,
    #[error("a lease takes a ttl with a unit, as in 30s, of at most 24h")]
    Ttl,
    #[error("a ttl of 0s releases a lease, and so needs the lease's fence")]
    ReleaseWithoutFence,
    #[error("the fence is for a lease of another name")]
    OtherName,
    #[error("that name is kept for the fences of timers, which cannot be renewed or released")]
    OfTimers,
}

impl LeaseName {
    pub fn of_timers() -> &'static Self {
        static NAME: LazyLock<LeaseName> = LazyLock::new(|| LeaseName(TIMERS_TABLE.into()));
        &NAME
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for LeaseName {
    type Err = BadLease;

    fn from_str(text: &str) -> Result<Self, BadLease> {
        let is_allowed = |byte: u8| byte.is_ascii_graphic() && byte != b';';
        let is_name =
            (1..=MAX_LEASE_NAME_BYTES).contains(&text.len()) && text.bytes().all(is_allowed);
        is_name.then(|| Self(text.into())).ok_or(BadLease::Name)
    }
}

impl fmt::Display for LeaseName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Names one grant of a lease. It is random and not a count, so that no restore or copy of a database
/// can give a later grant the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GrantId(pub [u8; 16]);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence {
    pub name: LeaseName,
    pub grant: GrantId,
}

impl fmt::Display for Fence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}.{}", u128::from_be_bytes(self.grant.0), self.name)
    }
}

impl FromStr for Fence {
    type Err = BadLease;

    fn from_str(text: &str) -> Result<Self, BadLease> {
        let parse = || {
            let (digits, name) = text.split_once('.')?;
            let grant = GrantId(u128::from_str_radix(digits, 16).ok()?.to_be_bytes());
            Some(Self { name: name.parse().ok()?, grant })
        };
        parse().filter(|fence| fence.to_string() == text).ok_or(BadLease::Fence)
    }
}

/// The latest grant of one name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub fence: Fence,
    /// No renewal that committed nothing has asked for longer.
    pub ttl: Duration,
    pub tenure: Tenure,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tenure {
    /// Renewals are not stored, so a new owner counts the whole `ttl` from its wake.
    Held,
    /// The database fell asleep after so many [`wakes`](crate::DatabaseRecord::wakes), with the lease held
    /// `until` then by the store's clock. Only the next owner may believe that. It may renew the lease
    /// without a trace, so to any later owner this means the same as `Held`.
    Asleep {
        wakes: u64,
        until: Timestamp,
    },
    /// Its time ran out. To renew it takes a commit.
    Lapsed,
    Released,
}

impl AsRef<Self> for Lease {
    fn as_ref(&self) -> &Self {
        self
    }
}

/// Puts `lease` last in a database's list, in the place of any of its name. If the list is then too
/// long, the lease that has been released the longest is forgotten, and its fence ends.
pub fn put_lease<T: AsRef<Lease>>(list: &mut Vec<T>, lease: T) {
    list.retain(|it| it.as_ref().fence.name != lease.as_ref().fence.name);
    list.push(lease);
    if list.len() > MAX_LEASES {
        let released = list.iter().position(|it| it.as_ref().tenure == Tenure::Released);
        released.map(|index| list.remove(index));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fence_is_read_only_as_it_was_written() {
        let fence = Fence { name: "a.b/c".parse().unwrap(), grant: GrantId([0xab; 16]) };
        let text = fence.to_string();
        assert_eq!(text.parse(), Ok(fence));
        for other in ["", "7", &text[1..], &text[..33], &text.to_uppercase(), &format!("{text} ")] {
            assert_eq!(other.parse::<Fence>(), Err(BadLease::Fence), "{other}");
        }
    }
}
