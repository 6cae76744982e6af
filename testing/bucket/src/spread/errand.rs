//! What one member asks of another. An errand is never delayed, limited or counted: the member that
//! took the request has seen to that.

use std::sync::Arc;

use http::Response;
use hyper::body::Incoming;
use serde::{Deserialize, Serialize};
use serde_json::to_vec as json;

use super::admission::Plea;
use crate::bucket::Bucket;
use crate::control;
use crate::inject::Orders;
use crate::store::Query;

pub(crate) const PATH: &str = "/_member";

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Errand {
    /// Answered with which of each plea's keys may pass.
    Admit(Vec<Plea>),
    List(Query),
    Delete(Vec<String>),
    Stats,
    Adopt(Orders),
}

pub(crate) async fn serve(bucket: Arc<Bucket>, body: Incoming) -> Response<s3s::Body> {
    control::respond(run(bucket, body).await)
}

async fn run(bucket: Arc<Bucket>, body: Incoming) -> anyhow::Result<Vec<u8>> {
    let reply = match control::receive(body).await? {
        Errand::Admit(pleas) => {
            let admit = |plea: Plea| bucket.injector.admit(&plea.caller, plea.charge, &plea.keys);
            json(&pleas.into_iter().map(admit).collect::<Vec<_>>())
        }
        Errand::List(query) => json(&bucket.store.list(&query)),
        Errand::Delete(paths) => json(&bucket.delete_own(paths).await?),
        Errand::Stats => json(&bucket.own_stats()),
        Errand::Adopt(orders) => json(&bucket.injector.adopt(orders)),
    };
    Ok(reply?)
}
