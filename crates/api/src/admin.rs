//! `/fleet`, `/metrics` and `/quarantine`.

use std::time::{Duration, UNIX_EPOCH};

use prometheus::core::Collector;
use prometheus::{IntCounterVec, Opts, TEXT_FORMAT, TextEncoder};
use serde_json::json;

use crate::handler::{Handler, Reply, json_reply, reply};
use crate::problem::Problem;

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
    pub fn count(&self, reply: Reply) -> Reply {
        self.0.with_label_values(&[reply.status().as_str()]).inc();
        reply
    }
}

impl Handler {
    pub fn metrics(&self) -> Reply {
        let mut text = self.node.metrics();
        let errors = self.errors.0.collect();
        TextEncoder::new().encode_utf8(&errors, &mut text).expect("the family is not empty");
        reply(TEXT_FORMAT, text.into())
    }

    pub fn quarantine(&self) -> Reply {
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        json_reply(&json!({ "quarantine": self.node.quarantine(), "now_ms": now_ms }))
    }

    pub async fn lift(&self, which: &str) -> Result<Reply, Problem> {
        let lifted = self.node.lift_quarantine(Some(which).filter(|&it| it != "all")).await?;
        Ok(json_reply(&json!({ "lifted": lifted })))
    }

    pub async fn fleet(&self, query: Option<&str>) -> Result<Reply, Problem> {
        let (mut load, mut history_s) = (false, 0);
        for parameter in query.unwrap_or_default().split_terminator('&') {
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
