//! The routes that are about the fleet, and no one database's contents.

use std::time::{Duration, UNIX_EPOCH};

use prometheus::TEXT_FORMAT;
use roost_format::DatabaseName;
use roost_node::{Account, Failure, Outline, ReadMode};
use serde_json::json;

use super::listing;
use super::routes::Routes;
use crate::base::access::Access;
use crate::base::body::RequestBody;
use crate::base::connections::Connection;
use crate::base::job::{FleetHead, FleetRoute};
use crate::base::problem::Problem;
use crate::base::reply::{Reply, json_reply, reply};

impl Routes {
    pub async fn about_fleet(
        &self,
        access: &Access,
        route: FleetRoute,
        head: &FleetHead,
        body: &mut RequestBody,
        connection: &Connection,
    ) -> Result<Reply, Problem> {
        self.confirm(access, None).await?;
        let FleetHead { query, key, .. } = head;
        let (by, tenant) = (access.caller(), access.tenant());
        match route {
            FleetRoute::List => {
                Ok(json_reply(&self.node.list(&listing::query(query)?, by, tenant).await?))
            }
            FleetRoute::Record(name) => Ok(json_reply(&self.settled_outline(&name, access).await?)),
            FleetRoute::Nodes => self.nodes(query).await,
            FleetRoute::Metrics => Ok(self.metrics()),
            FleetRoute::Quarantine => Ok(self.quarantine()),
            FleetRoute::Lift(which) => self.lift(&which, access, key.as_deref()).await,
            FleetRoute::Rules(route) => self.rules(route, access, head, body, connection).await,
        }
    }

    /// A deletion can land after its 504. So if one has been announced, the owner is asked, as for a
    /// listing. It answers only when the deletion has landed, or never can.
    async fn settled_outline(
        &self,
        name: &DatabaseName,
        access: &Access,
    ) -> Result<Outline, Failure> {
        let read = || self.node.outline(name, access.caller(), access.tenant());
        let outline = read().await?;
        if !outline.is_being_deleted {
            return Ok(outline);
        }
        match self.node.describe_by(&Account::own(name), Some(ReadMode::Strict)).await {
            // Whoever repairs it needs its record.
            Ok(_) | Err(Failure::Damaged(_)) => read().await,
            Err(failure) => Err(failure),
        }
    }

    fn metrics(&self) -> Reply {
        let mut text = self.node.metrics();
        self.errors.append_to(&mut text);
        reply(TEXT_FORMAT, text.into())
    }

    fn quarantine(&self) -> Reply {
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        json_reply(&json!({ "quarantine": self.node.quarantine(), "now_ms": now_ms }))
    }

    async fn lift(&self, which: &str, by: &Access, key: Option<&str>) -> Result<Reply, Problem> {
        let which = Some(which).filter(|&it| it != "all");
        let lifted = self.node.lift_quarantine(which, by.caller(), by.tenant(), key).await?;
        Ok(json_reply(&json!({ "lifted": lifted })))
    }

    async fn nodes(&self, query: &str) -> Result<Reply, Problem> {
        let (mut load, mut history_s) = (false, 0);
        for parameter in query.split_terminator('&') {
            match parameter.split_once('=').unwrap_or((parameter, "")) {
                ("load", _) => {}
                ("history", seconds) => history_s = seconds.parse().or(Err(Problem::BadSurvey))?,
                _ => return Err(Problem::BadSurvey),
            }
            load = true;
        }
        Ok(if load {
            json_reply(&self.node.survey(Duration::from_secs(history_s)).await)
        } else {
            json_reply(&self.node.fleet())
        })
    }
}
