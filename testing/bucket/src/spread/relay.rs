//! Passing a request about one object to its holder, which treats it as if it had come straight there.

use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::BoxFuture;
use http::{HeaderName, HeaderValue, Request, Response, Uri};
use hyper::body::Incoming;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use percent_encoding::percent_decode_str;

use super::Spread;
use crate::bucket::Bucket;

const RELAYED: HeaderName = HeaderName::from_static("x-relayed");
const IDLE_CONNECTIONS_PER_MEMBER_MAX: usize = 256;

pub(super) struct Relay(Client<HttpConnector, Incoming>);

impl Relay {
    pub fn new() -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let mut builder = Client::builder(TokioExecutor::new());
        Self(builder.pool_max_idle_per_host(IDLE_CONNECTIONS_PER_MEMBER_MAX).build(connector))
    }

    async fn send(
        &self,
        to: SocketAddr,
        mut request: Request<Incoming>,
    ) -> Result<Response<Incoming>> {
        let again = request.headers_mut().insert(RELAYED, HeaderValue::from_static("1")).is_some();
        ensure!(!again, "the members were given different lists");
        let target = request.uri().path_and_query().map_or("/", |target| target.as_str());
        *request.uri_mut() = format!("http://{to}{target}").parse()?;
        Ok(self.0.request(request).await?)
    }
}

impl Spread {
    /// The other member that holds the object which `uri` names, if it names one.
    pub fn other_holder(&self, uri: &Uri) -> Option<SocketAddr> {
        let path = uri.path().strip_prefix('/')?;
        path.split_once('/').filter(|(_, key)| !key.is_empty())?;
        self.elsewhere(self.holder(&percent_decode_str(path).collect::<Vec<u8>>()))
    }
}

impl Bucket {
    /// In a task of its own, since a request that was sent must take effect though its caller hangs up.
    /// If the holder cannot be reached, the caller's connection is closed.
    pub fn relay(
        self: Arc<Self>,
        holder: SocketAddr,
        request: Request<Incoming>,
    ) -> BoxFuture<'static, Result<Response<s3s::Body>>> {
        let task = tokio::spawn(async move {
            self.spread.relay.send(holder, request).await.inspect_err(|error| {
                if !error.chain().any(is_callers_fault) {
                    self.tally.own_failure(format_args!("relaying to {holder}: {error:#}"));
                }
            })
        });
        Box::pin(async move { Ok(task.await??.map(Into::into)) })
    }
}

/// Its body broke off.
fn is_callers_fault(error: &(dyn Error + 'static)) -> bool {
    error.downcast_ref().is_some_and(hyper::Error::is_user)
}
