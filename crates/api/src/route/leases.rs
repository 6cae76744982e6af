//! `/db/NAME/lease`. Each request is a pipeline to the database's owner, so it has a pipeline's promises.

use std::sync::Arc;

use roost_format::{BadLease, LeaseName};
use roost_hrana::Endpoint;
use roost_node::{Caller, Failure, Leasing, ReadMode, Request};
use serde::Deserialize;
use serde_json::{Value, json};

use super::routes::Routes;
use crate::base::body::{self, RequestBody};
use crate::base::connections::Connection;
use crate::base::job::Pass;
use crate::base::leasing;
use crate::base::problem::Problem;
use crate::base::reply::{Reply, json_reply};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    name: String,
    ttl: String,
    fence: Option<String>,
}

impl Routes {
    /// Takes, renews or releases a lease.
    pub async fn lease(
        &self,
        pass: Pass,
        idempotency_key: Option<String>,
        body: &mut RequestBody,
        connection: &Arc<Connection>,
    ) -> Result<Reply, Problem> {
        let account = pass.holder.account();
        let read =
            self.count_while(account, body::read_json(&pass.holder, connection, body)).await?;
        let Asked { name, ttl, fence } = read.or(Err(Problem::BadLeaseBody))?;
        let fence = fence.map(|fence| fence.parse()).transpose()?;
        let leasing = match leasing::from_parts(&name, &ttl, fence)? {
            // With no SQL to hold the lease for, this can only be a release that has left out its fence.
            Leasing::Take(_, ttl) if ttl.is_zero() => Err(BadLease::ReleaseWithoutFence)?,
            leasing => Some(Box::new(leasing)),
        };
        self.confirm(&pass.access, Some(&account.database)).await?;
        let request = Request { idempotency_key, leasing, ..pipeline(&pass, &[]) };
        let fence = self.node.respond(request).await?.fence;
        Ok(json_reply(&json!({ "fence": fence.map(|fence| fence.to_string()) })))
    }

    pub async fn lease_state(
        &self,
        pass: Pass,
        name: &LeaseName,
        read: Option<ReadMode>,
    ) -> Result<Reply, Problem> {
        let account = pass.holder.account();
        self.node.count_request(account).await?;
        self.confirm(&pass.access, Some(&account.database)).await?;
        let args = [json!({"type": "text", "value": name.as_str()})];
        let ask =
            json!({"type": "execute", "stmt": {"sql": "SELECT roost_lease(?)", "args": args}});
        // A caller that may only read creates no database.
        let caller = Caller { read_only: true, ..pass.access.caller() };
        let reply =
            match self.node.request(Request { caller, read, ..pipeline(&pass, &[ask]) }).await {
                Err(Failure::BadRequest { code, .. }) if code == Failure::NO_SUCH_DATABASE => {
                    return Ok(json_reply(&json!({"state": "free"})));
                }
                reply => serde_json::from_slice::<Value>(&reply?).unwrap_or_default(),
            };
        let result = &reply["results"][0];
        match &result["response"]["result"]["rows"][0][0]["value"] {
            state @ Value::String(_) => Ok(json_reply(&json!({ "state": state }))),
            _ => Err(Failure::Retry(format!("The lease could not be read: {result}")).into()),
        }
    }
}

fn pipeline(Pass { access, holder }: &Pass, requests: &[Value]) -> Request {
    let requests = [requests, &[json!({"type": "close"})]].concat();
    Request {
        name: holder.account().database.clone(),
        tenant: holder.account().tenant.clone(),
        caller: access.caller(),
        endpoint: Endpoint::PipelineV3,
        body: json!({ "requests": requests }).to_string().into(),
        idempotency_key: None,
        read: None,
        leasing: None,
    }
}
