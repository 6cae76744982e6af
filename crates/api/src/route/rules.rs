//! `/tenants` and `/revocations`: what operators have ordered for the whole fleet.

use std::collections::BTreeSet;

use futures::future::join;
use http::Method;
use hyper::body::Body as _;
use roost_format::{Rules, Tenant, TokenId};
use roost_node::{Edit, QuotaChange};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

use super::listing;
use super::routes::Routes;
use crate::base::access::Access;
use crate::base::body::{self, RequestBody};
use crate::base::connections::Connection;
use crate::base::job::{FleetHead, RuleRoute};
use crate::base::problem::Problem;
use crate::base::reply::{Reply, json_reply};
use crate::token::UnixTime;

/// A misspelt limit is refused, since ignoring it would leave the tenant without one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QuotaBody {
    #[serde(default, deserialize_with = "given")]
    requests_per_s: Option<Option<u32>>,
    #[serde(default, deserialize_with = "given")]
    databases: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    bytes: Option<Option<u64>>,
    prefix: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RevocationBody {
    expires: Option<u64>,
}

impl Routes {
    pub async fn rules(
        &self,
        route: RuleRoute,
        access: &Access,
        FleetHead { method, query, key }: &FleetHead,
        body: &mut RequestBody,
        connection: &Connection,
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
                let next =
                    self.node.recount(&name, after, access.caller(), access.tenant()).await?;
                return Ok(json_reply(&json!({ "next": next })));
            }
            RuleRoute::Suspension(name) if is_put => Edit::Suspend(name),
            RuleRoute::Suspension(name) => Edit::Resume(name),
            RuleRoute::Quota(name) if is_put => {
                let quota = quota_change(self.read_json(access, connection, body).await?)?
                    .applied_to(&name, None);
                Edit::SetQuota(name, quota)
            }
            RuleRoute::Quota(name) if method == Method::PATCH => Edit::ChangeQuota(
                name,
                quota_change(self.read_json(access, connection, body).await?)?,
            ),
            RuleRoute::Quota(name) => Edit::RemoveQuota(name),
            RuleRoute::Revocation(id) => {
                let RevocationBody { expires } = self.read_json(access, connection, body).await?;
                // Or a thief could forestall its revocation with one that the next change would drop.
                let at_least = access.expiry_of(id).map_or(0, |UnixTime(own)| own);
                let expires = expires.map(|given| given.max(at_least));
                if is_put { Edit::Revoke(id, expires) } else { Edit::Reinstate(id) }
            }
        };
        // The node judges the token again, by the rules that it is about to change.
        self.node.edit_rules(&edit, access.caller(), access.tenant(), key.as_deref()).await?;
        tracing::info!(?edit, by = %access.caller().sender, "an operator has changed the rules");
        Ok(json_reply(&json!({ "ok": true })))
    }

    async fn read_json<T: DeserializeOwned>(
        &self,
        access: &Access,
        connection: &Connection,
        body: &mut RequestBody,
    ) -> Result<T, Problem> {
        // A revocation must get through however its thief has filled the node.
        if body.size_hint().upper().is_some_and(|bytes| bytes <= body::MAX_TINY_BYTES) {
            return body::read_tiny_json(body).await?.map_err(Problem::BadRule);
        }
        let payer = self.node.memory().holder(&access.fleet_account());
        body::read_json(&payer, connection, body).await?.map_err(Problem::BadRule)
    }
}

/// Tells a null from a field that is absent.
fn given<'de, T: Deserialize<'de>, D: Deserializer<'de>>(json: D) -> Result<Option<T>, D::Error> {
    T::deserialize(json).map(Some)
}

fn quota_change(body: QuotaBody) -> Result<QuotaChange, Problem> {
    let QuotaBody { requests_per_s, databases, bytes, prefix } = body;
    if requests_per_s == Some(Some(0)) {
        return Err(Problem::BadRule("to allow no requests, suspend the tenant".into()));
    }
    let prefix = prefix.map(|prefix| prefix.parse()).transpose()?;
    Ok(QuotaChange { requests_per_s, databases, bytes, prefix })
}

fn tenants(rules: &Rules) -> Reply {
    let limited = rules.quotas.iter().filter(|(_, quota)| quota.has_limit()).map(|(name, _)| name);
    let names: BTreeSet<_> = rules.suspended.iter().chain(limited).collect();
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
