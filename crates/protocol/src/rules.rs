//! What operators may order for a fleet, and what follows from it.
//!
//! [`Rules`] change only by a compare-and-swap on the bucket, and each change raises their revision.
//! So copies may travel by any way, late or twice: a node keeps the greatest that it has seen.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_format::{DatabaseName, Quota, Rules, Sender, Tenant, TokenId};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_128;

/// Every node holds them all, and reads them again after each change. None is ever dropped to make
/// room, because that would let a stolen token back in.
pub const MAX_RULES: usize = 10_000;
/// A revocation outlasts its token by this much, for the sake of nodes whose clocks are behind.
const KEPT_AFTER_EXPIRY: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, Serialize)]
pub enum Edit {
    /// With the token's expiry in seconds since 1970, if that is known.
    Revoke(TokenId, Option<u64>),
    Reinstate(TokenId),
    Suspend(Tenant),
    Resume(Tenant),
    SetQuota(Tenant, Quota),
    ChangeQuota(Tenant, QuotaChange),
    RemoveQuota(Tenant),
}

/// A field that is `None` stays as it is, and `Some(None)` removes a limit.
#[derive(Clone, Debug, Serialize)]
pub struct QuotaChange {
    pub requests_per_s: Option<Option<u32>>,
    pub databases: Option<Option<u64>>,
    pub bytes: Option<Option<u64>>,
    pub prefix: Option<DatabaseName>,
}

impl QuotaChange {
    pub fn applied_to(self, tenant: &Tenant, old: Option<&Quota>) -> Quota {
        Quota {
            requests_per_s: self.requests_per_s.unwrap_or(old.and_then(|it| it.requests_per_s)),
            databases: self.databases.unwrap_or(old.and_then(|it| it.databases)),
            bytes: self.bytes.unwrap_or(old.and_then(|it| it.bytes)),
            prefix: self
                .prefix
                .or(old.map(|it| it.prefix.clone()))
                .unwrap_or_else(|| usual_prefix(tenant)),
        }
    }
}

fn usual_prefix(tenant: &Tenant) -> DatabaseName {
    // Without a separator, `acme` would also count the databases of `acme2`.
    let separator = if tenant.as_str().ends_with(['.', '-', '_']) { "" } else { "." };
    // No name is long enough to be under a prefix that has no room for the separator.
    format!("{tenant}{separator}").parse().unwrap_or(tenant.as_name().clone())
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadEdit {
    #[error("A fleet keeps at most {MAX_RULES} revocations, suspensions and quotas; remove some")]
    TooMany,
    #[error("Some of those databases count against the quota of {0}; choose another prefix")]
    Overlap(Tenant),
}

/// The next revision. Making an edit twice is the same as making it once, so it can be retried.
pub fn edited(rules: &Rules, edit: &Edit, now: Duration) -> Result<Rules, BadEdit> {
    edited_up_to(MAX_RULES, rules, edit, now)
}

/// The same, with one more place for a token that revokes itself. Its operator may have no other, and
/// could not then keep a thief from taking each place that it freed.
pub fn edited_by(
    sender: Sender,
    rules: &Rules,
    edit: &Edit,
    now: Duration,
) -> Result<Rules, BadEdit> {
    let is_own = matches!(*edit, Edit::Revoke(token, _) if sender == Sender::Token(token));
    edited_up_to(MAX_RULES + usize::from(is_own), rules, edit, now)
}

/// Whether an edit that is made `now` drops the revocation of a token with this expiry.
fn is_forgotten(expires: Option<u64>, now: Duration) -> bool {
    expires.is_some_and(|expires| expires < now.saturating_sub(KEPT_AFTER_EXPIRY).as_secs())
}

fn edited_up_to(most: usize, rules: &Rules, edit: &Edit, now: Duration) -> Result<Rules, BadEdit> {
    let mut next = Rules { revision: rules.revision.saturating_add(1), ..rules.clone() };
    next.revoked.retain(|_, expires| !is_forgotten(*expires, now));
    match edit.clone() {
        Edit::Revoke(token, expires) => {
            // A second revocation never shortens the first. One with no expiry lasts for ever.
            let kept = next.revoked.entry(token).or_insert(expires);
            *kept = kept.zip(expires).map(|(first, second)| first.max(second));
        }
        Edit::Reinstate(token) => _ = next.revoked.remove(&token),
        Edit::Suspend(tenant) => _ = next.suspended.insert(tenant),
        Edit::Resume(tenant) => _ = next.suspended.remove(&tenant),
        Edit::RemoveQuota(tenant) => _ = next.quotas.remove(&tenant),
        Edit::ChangeQuota(tenant, change) => {
            let quota = change.applied_to(&tenant, rules.quotas.get(&tenant));
            // A chosen prefix is kept without a limit, for the limit that may be set next.
            let says_something = quota.has_limit() || quota.prefix != usual_prefix(&tenant);
            let edit = if says_something {
                Edit::SetQuota(tenant, quota)
            } else {
                Edit::RemoveQuota(tenant)
            };
            return edited(rules, &edit, now);
        }
        Edit::SetQuota(tenant, quota) => {
            next.quotas.remove(&tenant);
            let new = StorageQuota::of((&tenant, &quota));
            let mut others = next.quotas.iter().filter_map(StorageQuota::of);
            if let Some(rival) = new.and_then(|new| others.find(|other| other.overlaps(&new))) {
                return Err(BadEdit::Overlap(rival.tenant));
            }
            next.quotas.insert(tenant, quota);
        }
    }
    let count = next.revoked.len() + next.suspended.len() + next.quotas.len();
    if count > most { Err(BadEdit::TooMany) } else { Ok(next) }
}

/// A tenant's limits on its databases and their bytes. No database is under two of these.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StorageQuota {
    pub tenant: Tenant,
    pub prefix: DatabaseName,
    pub databases: Option<u64>,
    pub bytes: Option<u64>,
}

impl StorageQuota {
    fn of((tenant, quota): (&Tenant, &Quota)) -> Option<Self> {
        let Quota { prefix, databases, bytes, .. } = quota.clone();
        quota.limits_storage().then(|| Self { tenant: tenant.clone(), prefix, databases, bytes })
    }

    /// A database that is its own tenant has no prefix to go by, so it is covered by its name.
    fn covers(&self, name: &str) -> bool {
        name.starts_with(self.prefix.as_str()) || name == self.tenant.as_str()
    }

    /// The database that keeps the count. Another prefix is another count. Part of the format.
    pub fn ledger(&self) -> DatabaseName {
        let hash = xxh3_128(format!("{}/{}", self.tenant, self.prefix).as_bytes());
        DatabaseName::internal(&format!("ledger-{hash:032x}"))
    }

    fn overlaps(&self, other: &Self) -> bool {
        let takes_from =
            |a: &Self, b: &Self| a.covers(b.prefix.as_str()) || a.covers(b.tenant.as_str());
        takes_from(self, other) || takes_from(other, self)
    }
}

/// [`Rules`], indexed for the questions that requests ask.
#[derive(Debug, Default)]
pub struct InForce {
    pub rules: Rules,
    by_prefix: BTreeMap<DatabaseName, Tenant>,
}

impl InForce {
    pub fn new(rules: Rules) -> Self {
        let quotas = rules.quotas.iter().filter_map(StorageQuota::of);
        Self { by_prefix: quotas.map(|quota| (quota.prefix, quota.tenant)).collect(), rules }
    }

    pub fn storage_quota_of(&self, tenant: &Tenant) -> Option<StorageQuota> {
        StorageQuota::of(self.rules.quotas.get_key_value(tenant)?)
    }

    /// The one that a database counts against, whoever writes to it.
    pub fn storage_quota_over(&self, name: &DatabaseName) -> Option<StorageQuota> {
        if name.is_internal() {
            return None;
        }
        // No prefix begins with another, so only the last that sorts before a name can cover it.
        let last = self.by_prefix.range(..=name).next_back();
        let by_prefix = last.filter(|(prefix, _)| name.as_str().starts_with(prefix.as_str()));
        self.storage_quota_of(by_prefix.map_or(&name.clone().into(), |(_, tenant)| tenant))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 24 * 3600;

    fn quota(tenant: &str, prefix: &str) -> Edit {
        let prefix = prefix.parse().unwrap();
        let quota = Quota { requests_per_s: None, databases: Some(1), bytes: None, prefix };
        Edit::SetQuota(tenant.parse().unwrap(), quota)
    }

    fn after(edits: impl IntoIterator<Item = Edit>) -> Result<Rules, BadEdit> {
        (edits.into_iter())
            .try_fold(Rules::default(), |rules, edit| edited(&rules, &edit, Duration::ZERO))
    }

    #[test]
    fn rules_that_undo_something_are_newer_than_those_that_have_it() {
        let tenant: Tenant = "acme".parse().unwrap();
        let suspended = after([Edit::Suspend(tenant.clone())]).unwrap();
        let resumed = edited(&suspended, &Edit::Resume(tenant), Duration::ZERO).unwrap();
        assert!(resumed.suspended.is_empty() && resumed > suspended);
    }

    #[test]
    fn a_revocation_is_forgotten_only_well_after_its_token_has_expired() {
        let [early, late, unknown] = [1, 2, 3].map(|byte| TokenId([byte; 8]));
        let revoked = [(early, Some(DAY)), (late, Some(2 * DAY)), (unknown, None)];
        let rules = after(revoked.map(|(token, expires)| Edit::Revoke(token, expires))).unwrap();
        let rules = edited(&rules, &quota("a", "a."), Duration::from_secs(3 * DAY)).unwrap();
        assert!(rules.revoked.into_keys().eq([late, unknown]));
    }

    #[test]
    fn a_second_revocation_never_shortens_the_first() {
        let token = TokenId([1; 8]);
        for first in [None, Some(DAY)] {
            let rules = after([first, Some(0)].map(|expires| Edit::Revoke(token, expires)));
            assert_eq!(rules.unwrap().revoked[&token], first);
        }
    }

    #[test]
    fn full_rules_refuse_another_and_drop_none() {
        let token = |number: usize| TokenId((number as u64).to_be_bytes());
        let revoked = (0..MAX_RULES).map(|number| (token(number), None)).collect();
        let full = Rules { revoked, ..Rules::default() };
        let edit = |edit| edited(&full, &edit, Duration::ZERO).map(drop);
        assert_eq!(edit(Edit::Revoke(token(MAX_RULES), None)), Err(BadEdit::TooMany));
        assert_eq!(edit(Edit::Reinstate(token(0))), Ok(()));
    }

    #[test]
    fn a_chosen_prefix_is_kept_while_there_is_no_limit() {
        let change = |databases, prefix: Option<&str>| {
            let prefix = prefix.map(|prefix| prefix.parse().unwrap());
            let change = QuotaChange { requests_per_s: None, databases, bytes: None, prefix };
            Edit::ChangeQuota("acme".parse().unwrap(), change)
        };
        let (choose, limit, lift) =
            (change(None, Some("agent-")), change(Some(Some(2)), None), change(Some(None), None));
        let rules = after([choose.clone(), limit.clone(), lift, limit]).unwrap();
        assert!(rules.quotas.values().map(|it| it.prefix.as_str()).eq(["agent-"]));
        assert!(after([choose, change(None, Some("acme."))]).unwrap().quotas.is_empty());
    }

    #[test]
    fn no_database_can_be_put_under_two_quotas() {
        for (tenant, prefix) in [("b", "acme.x"), ("b", "ac"), ("acme.7", "b."), ("b", "a")] {
            let both = after([quota("a", "acme."), quota(tenant, prefix)]);
            assert_eq!(both, Err(BadEdit::Overlap("a".parse().unwrap())), "{tenant} {prefix}");
        }
        assert!(after([quota("a", "acme."), quota("a", "acme.x")]).is_ok());
    }

    #[test]
    fn a_database_counts_against_the_quota_with_its_prefix_or_its_name() {
        let rules = after([quota("acme", "acme."), quota("acme2", "acme2."), quota("z", "b-")]);
        let in_force = InForce::new(rules.unwrap());
        for (name, tenant) in [
            ("acme.1", Some("acme")),
            ("acme", Some("acme")),
            ("acme2.1", Some("acme2")),
            ("b-1", Some("z")),
            ("acme3", None),
            ("a", None),
        ] {
            let found = in_force.storage_quota_over(&name.parse().unwrap());
            assert_eq!(found.as_ref().map(|quota| quota.tenant.as_str()), tenant, "{name}");
        }
    }
}
