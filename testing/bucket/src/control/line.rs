//! JSON there and back, over HTTP: both ends of the control path and of the members' errands.

use std::fmt::Debug;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{Response, StatusCode};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
/// Room for a batch of the longest keys.
const MESSAGE_BYTES_MAX: usize = 8 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Line {
    address: SocketAddr,
    path: &'static str,
    http: Client<HttpConnector, Full<Bytes>>,
}

impl Line {
    pub fn new(address: SocketAddr, path: &'static str) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Self { address, path, http: Client::builder(TokioExecutor::new()).build(connector) }
    }

    pub async fn send<T: DeserializeOwned>(&self, message: &(impl Serialize + Debug)) -> Result<T> {
        let Self { address, path, http } = self;
        let request = http::Request::post(format!("http://{address}{path}"))
            .body(Full::from(serde_json::to_vec(message)?))?;
        let exchange = async {
            let (head, body) = http.request(request).await?.into_parts();
            let body = body.collect().await?.to_bytes();
            ensure!(head.status.is_success(), "{}", String::from_utf8_lossy(&body));
            Ok(serde_json::from_slice(&body)?)
        };
        let reply = timeout(REPLY_TIMEOUT, exchange).await.unwrap_or_else(|late| Err(late.into()));
        reply.with_context(|| format!("sending {message:?} to the bucket at {address}"))
    }
}

pub(crate) async fn receive<T: DeserializeOwned>(body: Incoming) -> Result<T> {
    let body = Limited::new(body, MESSAGE_BYTES_MAX).collect().await;
    Ok(serde_json::from_slice(&body.map_err(anyhow::Error::from_boxed)?.to_bytes())?)
}

pub(crate) fn respond(reply: Result<Vec<u8>>) -> Response<s3s::Body> {
    let (status, body) = match reply {
        Ok(reply) => (StatusCode::OK, reply),
        Err(error) => (StatusCode::BAD_REQUEST, format!("{error:#}\n").into_bytes()),
    };
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    response
}
