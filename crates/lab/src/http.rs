//! The lab's occasional requests. The load has a client of its own.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use http::Request;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;

const GET_LIMIT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Http(Client<HttpConnector, Full<Bytes>>);

impl Http {
    pub fn new() -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Self(Client::builder(TokioExecutor::new()).build(connector))
    }

    pub async fn get(&self, address: SocketAddr, path: &str) -> Result<Bytes> {
        let request = Request::get(format!("http://{address}{path}")).body(Full::default())?;
        tokio::time::timeout(GET_LIMIT, self.send(request)).await?
    }

    /// The reply's body, if its status is a success.
    pub async fn send(&self, request: Request<Full<Bytes>>) -> Result<Bytes> {
        let reply = self.0.request(request).await?;
        let status = reply.status();
        let body = reply.into_body().collect().await?.to_bytes();
        ensure!(status.is_success(), "{status}: {}", String::from_utf8_lossy(&body));
        Ok(body)
    }
}
