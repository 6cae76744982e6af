//! The routes that are about the fleet, and no one database's contents.

use std::time::{Duration, UNIX_EPOCH};

use http::Method;
use http::StatusCode;
use prometheus::core::Collector;
use prometheus::{IntCounterVec, Opts, TEXT_FORMAT, TextEncoder};
use roost_format::DatabaseName;
use serde_json::json;

use super::listing;
use super::rules::RuleRoute;
use crate::authorize::handler::{Body, Handler, Reply, json_reply, reply};
use crate::base::access::{Access, Denied};
use crate::base::connections::Connection;
use crate::base::problem::Problem;

#[derive(Debug, PartialEq)]
pub enum FleetRoute {
    List,
    Record(DatabaseName),
    Nodes,
    Metrics,
    Quarantine,
    /// A crash's id, a sender, or `all`.
    Lift(Box<str>),
    Rules(RuleRoute),
}

pub struct FleetHead {
    pub method: Method,
    pub query: String,
    pub key: Option<String>,
}

impl FleetRoute {
    pub fn check(&self, method: &Method, access: &Access) -> Result<(), Denied> {
        match self {
            Self::Metrics => access.metrics(),
            _ if method.is_safe() => access.admin(),
            _ => access.operate(),
        }
    }
}

/// Counts the replies that were errors, some of which the node never hears of.
pub struct Errors(IntCounterVec);

impl Default for Errors {
    fn default() -> Self {
        let options = Opts::new("roost_http_errors_total", "HTTP replies that were errors.");
        let errors = IntCounterVec::new(options, &["status"]).expect("it is well formed");
        // A series that begins with its first error would show no increase.
        for status in ["400", "401", "403", "404", "429", "500", "503", "504"] {
            errors.with_label_values(&[status]);
        }
        Self(errors)
    }
}

impl Errors {
    pub fn count(&self, status: StatusCode) {
        self.0.with_label_values(&[status.as_str()]).inc();
    }
}

impl Handler {
    pub async fn about_fleet(
        &self,
        access: &Access,
        route: FleetRoute,
        head: &FleetHead,
        body: &mut Body,
        connection: &Connection,
    ) -> Result<Reply, Problem> {
        self.confirm(access, None).await?;
        let FleetHead { query, key, .. } = head;
        let (by, tenant) = (access.caller(), access.tenant());
        match route {
            FleetRoute::List => {
                Ok(json_reply(&self.node.list(&listing::query(query)?, by, tenant).await?))
            }
            FleetRoute::Record(name) => {
                Ok(json_reply(&self.node.outline(&name, by, tenant).await?))
            }
            FleetRoute::Nodes => self.nodes(query).await,
            FleetRoute::Metrics => Ok(self.metrics()),
            FleetRoute::Quarantine => Ok(self.quarantine()),
            FleetRoute::Lift(which) => self.lift(&which, access, key.as_deref()).await,
            FleetRoute::Rules(route) => self.rules(route, access, head, body, connection).await,
        }
    }

    fn metrics(&self) -> Reply {
        let mut text = self.node.metrics();
        let errors = self.errors.0.collect();
        TextEncoder::new().encode_utf8(&errors, &mut text).expect("the family is not empty");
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
