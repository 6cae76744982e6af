//! The operators' rules for tokens and tenants, as a host sees them.

use std::sync::Arc;

use roost_engine::{Caller, Signer};
use roost_format::{DatabaseName, Tenant};
use roost_protocol::rules::{Edit, InForce};
use roost_protocol::scheduler::Account;
use tokio::sync::watch;

use super::Node;
use crate::frontend::ledger::Stored;
use crate::inspector::{Listing, ListingQuery};
use crate::request::Failure;

/// So many take a second or two to measure.
const RECOUNTED_PER_PAGE: usize = 500;

impl Node {
    pub fn in_force(&self) -> Arc<InForce> {
        self.0.policy.in_force()
    }

    /// Fails if an operator has stopped the caller. `tenant` is who pays, if anyone. The host asks
    /// before a request begins, and the database's owner asks again before it changes anything.
    pub fn authorize(&self, caller: Caller, tenant: Option<&Tenant>) -> Result<(), Failure> {
        self.0.policy.authorize(caller, tenant)
    }

    /// Tells the node how to find whether a token's signer has been removed. It is told once.
    pub fn follow_keys(&self, was_removed: impl Fn(Signer) -> bool + Send + Sync + 'static) {
        assert!(self.0.policy.was_removed.set(Box::new(was_removed)).is_ok());
    }

    /// For before those are consulted. It waits only at a node that has been frozen or cut off.
    pub async fn until_rules_are_fresh(&self) {
        self.0.policy.until_fresh().await;
    }

    pub fn rule_changes(&self) -> watch::Receiver<()> {
        self.0.policy.rule_changes()
    }

    /// Returns once the bucket has the change, and the peers that can be reached.
    pub async fn edit_rules(
        &self,
        edit: &Edit,
        by: Caller,
        tenant: Option<&Tenant>,
        key: Option<&str>,
    ) -> Result<(), Failure> {
        self.0.frontend.check_not_paused(by)?;
        self.0.policy.edit_rules(edit, by, tenant, key).await
    }

    /// Counts one request against the tenant's quota on its rate. It is called once, before the
    /// request is made, so the router's retries are free and a refusal leaves no doubt.
    pub async fn count_request(&self, account: &Account) -> Result<(), Failure> {
        let counted = self.0.policy.count_request(&account.tenant).await;
        counted.inspect_err(|_| self.0.metrics.by_account.count(account, |it| it.refusals += 1))
    }

    /// What counts against the tenant's quota on storage, if it has one.
    pub async fn stored(&self, tenant: &Tenant) -> Result<Option<Stored>, Failure> {
        let Some(quota) = self.in_force().storage_quota_of(tenant) else { return Ok(None) };
        self.0.frontend.stored(&quota).await.map(Some)
    }

    /// Measures one page of the databases under that quota, and returns where the next begins.
    /// This counts those that are older than the quota, and drops the charges for commits that failed.
    pub async fn recount(
        &self,
        tenant: &Tenant,
        after: Option<DatabaseName>,
        by: Caller,
        payer: Option<&Tenant>,
    ) -> Result<Option<DatabaseName>, Failure> {
        let deadline = self.0.deadline();
        let _turn = self.0.policy.turn_to_inspect(by, payer).await?;
        let rules = self.0.tasks.within(deadline - self.0.tasks.now(), self.0.policy.catch_up());
        rules.await.ok_or_else(|| Failure::retry("The bucket did not answer"))??;
        let none =
            || Failure::bad_request("BAD_REQUEST", format!("{tenant} has no quota on storage."));
        let quota = self.in_force().storage_quota_of(tenant).ok_or_else(none)?;
        let is_first = after.is_none();
        let own = is_first.then(|| tenant.as_name().clone());
        let prefix = quota.prefix.to_string();
        let query = ListingQuery {
            prefix,
            after,
            limit: RECOUNTED_PER_PAGE,
            deleted: true,
            ..Default::default()
        };
        let Listing { databases, next, .. } = self.list_in_turn(&query, deadline).await?;
        let names = Vec::from_iter(own.into_iter().chain(databases));
        let page =
            self.0.frontend.recount_page(&quota, names.clone(), is_first, by, payer, deadline);
        let measured = page.await?;
        if measured < names.len() {
            return Ok(Some(names[measured - 1].clone()));
        }
        if next.is_none() {
            self.0.frontend.recount_unlisted(&quota, deadline).await?;
        }
        Ok(next)
    }
}
