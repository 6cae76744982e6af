//! The bucket's side of the control path.

use std::sync::Arc;

use anyhow::Result;
use http::Response;
use hyper::body::Incoming;
use serde_json::{Value, to_vec as json};

use super::{Command, Line, PATH, receive, respond};
use crate::bucket::Bucket;
use crate::store::Query;

/// Writers wait while the index is being read, so it is read a little at a time.
const SIZES_PER_REPLY: usize = 1_000;

pub(crate) async fn serve(bucket: Arc<Bucket>, body: Incoming) -> Response<s3s::Body> {
    respond(obey(bucket, body).await)
}

async fn obey(bucket: Arc<Bucket>, body: Incoming) -> Result<Vec<u8>> {
    let command = receive(body).await?;
    if let Some(keeper) = bucket.spread.keeper() {
        return Ok(json(&Line::new(keeper, PATH).send::<Value>(&command).await?)?);
    }
    let injector = &bucket.injector;
    let reply = match command {
        Command::Stats => return Ok(json(&bucket.stats().await?)?),
        Command::Sizes { bucket: name, prefix, after } => {
            let query =
                Query { bucket: name, prefix, after, delimiter: None, limit: SIZES_PER_REPLY };
            let entries = bucket.list(query).await?.into_iter();
            let sizes = entries.filter_map(|entry| Some((entry.key, entry.object?.size)));
            return Ok(json(&sizes.collect::<Vec<_>>())?);
        }
        Command::SetConfig(config) => json(&injector.set_config(config)?),
        Command::Inject { callers, fault } => json(&injector.inject(callers, fault)?),
        Command::Lift(fault) => json(&injector.lift(|id| id == fault)),
        Command::LiftAll => json(&injector.lift(|_| true)),
        Command::SurveyKeys => json(&injector.survey_keys()),
        Command::CutRanges => json(&injector.cut_ranges()?),
    };
    bucket.spread_orders().await?;
    Ok(reply?)
}
