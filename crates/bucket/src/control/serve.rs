//! The bucket's side of the control path.

use std::sync::Arc;

use http::{Response, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use serde_json::to_vec as json;
use tokio::task::spawn_blocking;

use super::Command;
use crate::bucket::Bucket;
use crate::store::{Query, Store};

const COMMAND_BYTES_MAX: usize = 64 << 10;
const SIZES_PER_REPLY: usize = 50_000;
/// Writers wait while the index is being read, so it is read a little at a time.
const SIZES_PER_LOOK: usize = 500;

pub(crate) async fn serve(bucket: Arc<Bucket>, body: Incoming) -> Response<s3s::Body> {
    let (status, body) = match obey(bucket, body).await {
        Ok(reply) => (StatusCode::OK, reply),
        Err(error) => (StatusCode::BAD_REQUEST, format!("{error:#}\n").into_bytes()),
    };
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    response
}

async fn obey(bucket: Arc<Bucket>, body: Incoming) -> anyhow::Result<Vec<u8>> {
    let body = Limited::new(body, COMMAND_BYTES_MAX).collect().await;
    let body = body.map_err(anyhow::Error::from_boxed)?.to_bytes();
    let injector = &bucket.injector;
    let reply = match serde_json::from_slice(&body)? {
        Command::Stats => json(&bucket.stats()),
        Command::SetConfig(config) => json(&injector.set_config(config)?),
        Command::Inject { callers, fault } => json(&injector.inject(callers, fault)?),
        Command::Lift(fault) => json(&injector.lift(|id| id == fault)),
        Command::LiftAll => json(&injector.lift(|_| true)),
        Command::Sizes { bucket: name, prefix, after } => {
            spawn_blocking(move || json(&sizes(&bucket.store, &name, &prefix, after))).await?
        }
    };
    Ok(reply?)
}

fn sizes(store: &Store, bucket: &str, prefix: &str, after: Option<String>) -> Vec<(String, u64)> {
    let mut sizes: Vec<(String, u64)> = Vec::new();
    while sizes.len() < SIZES_PER_REPLY {
        let after = sizes.last().map(|(key, _)| &**key).or(after.as_deref());
        let found =
            store.list(Query { bucket, prefix, after, delimiter: None, limit: SIZES_PER_LOOK });
        if found.is_empty() {
            break;
        }
        sizes.extend(found.into_iter().filter_map(|entry| Some((entry.key, entry.object?.size))));
    }
    sizes
}
