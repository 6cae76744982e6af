//! The lab's occasional requests. The load has a client of its own.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::{HeaderValue, Request};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;

const GET_LIMIT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Http {
    client: Client<HttpConnector, Full<Bytes>>,
    token: Option<HeaderValue>,
}

impl Http {
    /// `token` is the `Authorization` header of every request.
    pub fn new(token: Option<&HeaderValue>) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Self {
            client: Client::builder(TokioExecutor::new()).build(connector),
            token: token.cloned(),
        }
    }

    pub async fn get(&self, address: SocketAddr, path: &str) -> Result<Bytes> {
        let request = Request::get(format!("http://{address}{path}")).body(Full::default())?;
        tokio::time::timeout(GET_LIMIT, self.send(request)).await?
    }

    /// The reply's body, if its status is a success.
    pub async fn send(&self, mut request: Request<Full<Bytes>>) -> Result<Bytes> {
        request.headers_mut().extend(self.token.clone().map(|token| (AUTHORIZATION, token)));
        let reply = self.client.request(request).await?;
        let status = reply.status();
        let body = reply.into_body().collect().await?.to_bytes();
        ensure!(status.is_success(), "{status}: {}", String::from_utf8_lossy(&body));
        Ok(body)
    }
}
