//! A proxy on the way to the store, which answers some requests itself.
//!
//! Its replies have a status that the store might give too, but an HTML page where the store has
//! an XML error code. Only the body tells its 404 from the store's `NoSuchKey`.

use std::sync::Arc;

use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{Method, Request, Response, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Incoming;

use crate::bucket::Bucket;
use crate::inject::Access;
use crate::{Requests, Traffic};

const SMALL_WRITE_BYTES_MAX: u64 = 1_024;

/// The narrowest class that the request belongs to.
pub(super) fn class_of(request: &Request<Incoming>) -> Requests {
    let mut parameters = request.uri().query().unwrap_or_default().split('&');
    let is_batch_delete = parameters.any(|parameter| matches!(parameter, "delete" | "delete="));
    let length = request.headers().get(CONTENT_LENGTH);
    let bytes = length.and_then(|length| length.to_str().ok()?.parse::<u64>().ok());
    match *request.method() {
        Method::GET | Method::HEAD => Requests::Reads,
        Method::DELETE => Requests::Deletes,
        Method::POST if is_batch_delete => Requests::Deletes,
        _ if bytes.is_some_and(|bytes| bytes > SMALL_WRITE_BYTES_MAX) => Requests::LargeWrites,
        _ => Requests::Writes,
    }
}

/// Takes as long as the store would have.
pub(super) async fn answer(
    bucket: Arc<Bucket>,
    caller: Arc<str>,
    request: Request<Incoming>,
    status: u16,
) -> anyhow::Result<Response<s3s::Body>> {
    let (head, mut body) = request.into_parts();
    // A caller that is still sending would see a broken connection, and never the status.
    while body.frame().await.transpose()?.is_some() {}
    let key = head.uri.path().splitn(3, '/').nth(2).unwrap_or_default();
    bucket.tally.count(&caller, key, Traffic { proxy_errors: 1, ..Traffic::default() });
    tokio::time::sleep(bucket.injector.fate(&caller, Access::Read).reply_after).await;
    bucket.injector.hold(&caller).await;

    let status = StatusCode::from_u16(status)?;
    let page = format!("<html><head><title>{status}</title></head><body>{status}</body></html>\n");
    Ok(Response::builder().status(status).header(CONTENT_TYPE, "text/html").body(page.into())?)
}
