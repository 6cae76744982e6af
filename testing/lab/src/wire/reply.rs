//! Reading the reply to a pipeline. Only the rows, the baton and the errors are kept.

use std::borrow::Cow;

use http::StatusCode;
use serde::Deserialize;

use super::{Error, Route};
use crate::data::sql::Value;
use crate::history::Failure;

/// How much of a bad reply a complaint quotes.
const QUOTED_BYTES: usize = 300;

pub type Rows = Vec<Vec<Value>>;

#[derive(Debug, PartialEq)]
pub struct Reply {
    pub baton: Option<String>,
    /// The rows of each statement, leaving out the `BEGIN` and `COMMIT` around a batch.
    pub results: Vec<Rows>,
    /// From the reply's headers, if the request asked for it.
    pub route: Option<Route>,
}

impl Reply {
    pub fn parse(status: StatusCode, body: &[u8]) -> Result<Self, Error> {
        let invalid = |what: &dyn std::fmt::Display| {
            let quote = String::from_utf8_lossy(&body[..body.len().min(QUOTED_BYTES)]);
            Error::Invalid(format!("{what}: {quote}"))
        };
        match status {
            StatusCode::OK => {}
            StatusCode::SERVICE_UNAVAILABLE => return Err(Error::Failed(Failure::Retry)),
            StatusCode::TOO_MANY_REQUESTS => return Err(Error::Failed(Failure::Overloaded)),
            StatusCode::GATEWAY_TIMEOUT => return Err(Error::Failed(Failure::OutcomeUnknown)),
            _ => return Err(invalid(&status)),
        }
        // Checking the whole text once is cheaper than letting the parser check each string.
        let text = std::str::from_utf8(body).map_err(|error| invalid(&error))?;
        let pipeline: Pipeline = serde_json::from_str(text).map_err(|error| invalid(&error))?;

        let mut results = Vec::new();
        for outcome in pipeline.results {
            if let Some(error) = outcome.error {
                return Err(error.into());
            }
            let Some(result) = outcome.response.and_then(|response| response.result) else {
                continue;
            };
            if let Some(error) = result.step_errors.into_iter().flatten().next() {
                return Err(error.into());
            }
            let mut steps = result.step_results;
            match &mut steps[..] {
                [] => results.push(result.rows),
                [Some(_begin), inner @ .., Some(_commit), None] => {
                    for step in inner {
                        let step = step.take().ok_or_else(|| invalid(&"a step was skipped"))?;
                        results.push(step.rows);
                    }
                }
                _ => return Err(invalid(&"the batch neither committed nor failed")),
            }
        }
        Ok(Self { baton: pipeline.baton, results, route: None })
    }
}

#[derive(Deserialize)]
struct Pipeline {
    baton: Option<String>,
    results: Vec<Outcome>,
}

#[derive(Deserialize)]
struct Outcome {
    response: Option<Response>,
    error: Option<SqlError>,
}

#[derive(Deserialize)]
struct Response {
    result: Option<StatementOrBatch>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct StatementOrBatch {
    rows: Rows,
    step_results: Vec<Option<Step>>,
    step_errors: Vec<Option<SqlError>>,
}

#[derive(Deserialize)]
struct Step {
    rows: Rows,
}

#[derive(Deserialize)]
struct SqlError {
    message: String,
    code: Option<String>,
}

impl From<SqlError> for Error {
    fn from(SqlError { message, code }: SqlError) -> Self {
        match code.as_deref() {
            Some("TRANSACTION_LOST") => Self::Failed(Failure::TransactionLost),
            code => Self::Invalid(format!("{}: {message}", code.unwrap_or("an error"))),
        }
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // Not a tagged enum, for which serde would buffer every value first.
        #[derive(Deserialize)]
        struct Tagged<'a> {
            r#type: &'a str,
            #[serde(borrow, default)]
            value: Cow<'a, str>,
        }

        use serde::de::Error;
        let Tagged { r#type, value } = Tagged::deserialize(deserializer)?;
        match r#type {
            "null" => Ok(Self::Null),
            "integer" => value.parse().map(Self::Integer).map_err(D::Error::custom),
            "text" => Ok(Self::Text(value.into_owned())),
            other => Err(D::Error::custom(format!("no value of type {other} was written"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn batch(results: serde_json::Value, errors: serde_json::Value) -> Result<Reply, Error> {
        let result = json!({"step_results": results, "step_errors": errors});
        let batch = json!({"type": "ok", "response": {"type": "batch", "result": result}});
        let close = json!({"type": "ok", "response": {"type": "close"}});
        let body = json!({"baton": null, "results": [batch, close]});
        Reply::parse(StatusCode::OK, body.to_string().as_bytes())
    }

    #[test]
    fn a_batch_is_an_answer_only_if_it_committed() {
        let none = json!({"rows": []});
        let one = json!({"rows": [[{"type": "integer", "value": "5"}]]});
        let committed = batch(json!([none, one, none, null]), json!([null, null, null, null]));
        assert_eq!(committed.unwrap().results, [[[Value::Integer(5)]]]);

        let rolled_back = batch(json!([none, one, null, none]), json!([null, null, null, null]));
        assert!(matches!(rolled_back, Err(Error::Invalid(_))));
    }

    #[test]
    fn a_lost_transaction_is_the_only_sql_error_that_may_happen() {
        let failed = |code| batch(json!([null]), json!([{"message": "m", "code": code}]));
        assert_eq!(failed("TRANSACTION_LOST"), Err(Error::Failed(Failure::TransactionLost)));
        assert_eq!(failed("SQLITE_CORRUPT"), Err(Error::Invalid("SQLITE_CORRUPT: m".into())));
    }

    #[test]
    fn a_status_outside_the_three_outcomes_is_invalid() {
        for status in [StatusCode::BAD_REQUEST, StatusCode::INTERNAL_SERVER_ERROR] {
            assert!(matches!(Reply::parse(status, b"{}"), Err(Error::Invalid(_))));
        }
    }
}
