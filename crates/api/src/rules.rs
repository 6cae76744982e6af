//! `/tenants` and `/revocations`: what operators have ordered for the whole fleet.

use std::collections::BTreeSet;

use futures::future::join;
use http::Method;
use roost_format::{DatabaseName, Quota, Rules, Tenant, TokenId};
use roost_node::{Account, Edit};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::access::Access;
use crate::body;
use crate::handler::{Body, Handler, Reply, json_reply};
use crate::listing;
use crate::problem::Problem;

#[derive(Debug, PartialEq)]
pub enum RuleRoute {
    Tenants,
    Tenant(Tenant),
    Suspension(Tenant),
    Quota(Tenant),
    Recount(Tenant),
    Revocations,
    Revocation(TokenId),
}

impl RuleRoute {
    pub fn allowed_methods(&self) -> &'static str {
        match self {
            Self::Tenants | Self::Tenant(_) | Self::Revocations => "GET, HEAD",
            Self::Suspension(_) | Self::Quota(_) | Self::Revocation(_) => "PUT, DELETE",
            Self::Recount(_) => "POST",
        }
    }
}

/// A misspelt limit is refused, since ignoring it would leave the tenant without one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QuotaBody {
    requests_per_s: Option<u32>,
    databases: Option<u64>,
    bytes: Option<u64>,
    prefix: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RevocationBody {
    expires: Option<u64>,
}

impl Handler {
    pub async fn rules(
        &self,
        route: RuleRoute,
        access: &Access,
        method: &Method,
        query: &str,
        body: &mut Body,
    ) -> Result<Reply, Problem> {
        let is_put = method == Method::PUT;
        let edit = match route {
            RuleRoute::Tenants => return Ok(tenants(&self.node.in_force().rules)),
            RuleRoute::Revocations => return Ok(revocations(&self.node.in_force().rules)),
            RuleRoute::Tenant(name) => {
                let mut shown = tenant(&self.node.in_force().rules, &name);
                let (stored, heaviest) =
                    join(self.node.stored(&name), self.node.heaviest(Some(&name))).await;
                (shown["stored"], shown["heaviest"]) = (json!(stored?), json!(heaviest));
                return Ok(json_reply(&shown));
            }
            RuleRoute::Recount(name) => {
                let after = listing::query(query)?.after;
                return Ok(json_reply(&json!({ "next": self.node.recount(&name, after).await? })));
            }
            RuleRoute::Suspension(name) if is_put => Edit::Suspend(name),
            RuleRoute::Suspension(name) => Edit::Resume(name),
            RuleRoute::Quota(name) if is_put => {
                let quota = quota(&name, self.read_json(body).await?)?;
                Edit::SetQuota(name, quota)
            }
            RuleRoute::Quota(name) => Edit::RemoveQuota(name),
            RuleRoute::Revocation(id) if is_put => {
                let RevocationBody { expires } = self.read_json(body).await?;
                Edit::Revoke(id, expires)
            }
            RuleRoute::Revocation(id) => Edit::Reinstate(id),
        };
        // The node judges the token again, by the rules that it is about to change.
        self.node.edit_rules(&edit, access.caller(), access.tenant()).await?;
        tracing::info!(?edit, by = %access.caller().sender, "an operator has changed the rules");
        Ok(json_reply(&json!({ "ok": true })))
    }

    async fn read_json<T: DeserializeOwned>(&self, body: &mut Body) -> Result<T, Problem> {
        let payer = self.node.memory().holder(&Account::own(&DatabaseName::internal("rules")));
        body::read_json(&payer, body).await?.map_err(Problem::BadRule)
    }
}

fn quota(tenant: &Tenant, body: QuotaBody) -> Result<Quota, Problem> {
    let QuotaBody { requests_per_s, databases, bytes, prefix } = body;
    if requests_per_s == Some(0) {
        return Err(Problem::BadRule("to allow no requests, suspend the tenant".into()));
    }
    // Without a separator, `acme` would also count the databases of `acme2`.
    let separator = if tenant.as_str().ends_with(['.', '-', '_']) { "" } else { "." };
    let prefix = match prefix {
        Some(prefix) => prefix.parse()?,
        // No name is long enough to be under a prefix that has no room for the separator.
        None => format!("{tenant}{separator}").parse().unwrap_or_else(|_| tenant.as_name().clone()),
    };
    Ok(Quota { requests_per_s, databases, bytes, prefix })
}

fn tenants(rules: &Rules) -> Reply {
    let names: BTreeSet<_> = rules.suspended.iter().chain(rules.quotas.keys()).collect();
    let tenants: Vec<_> = names.into_iter().map(|name| tenant(rules, name)).collect();
    json_reply(&json!({ "tenants": tenants }))
}

fn tenant(rules: &Rules, name: &Tenant) -> Value {
    let (suspended, quota) = (rules.suspended.contains(name), rules.quotas.get(name));
    json!({ "name": name, "suspended": suspended, "quota": quota })
}

fn revocations(rules: &Rules) -> Reply {
    let shown = |(id, expires): (&TokenId, _)| json!({ "id": id.to_string(), "expires": expires });
    json_reply(&json!({ "revoked": Value::from_iter(rules.revoked.iter().map(shown)) }))
}
