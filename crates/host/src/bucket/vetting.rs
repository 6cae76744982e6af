//! Puts every reply that `object_store` gets before [`Verdict::of`].
//!
//! A failure carries its reply, and is judged afterwards. A success does not, so it is judged on
//! the way in, by a layer around the HTTP client.

use std::error::Error;
use std::iter;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use http::header::{CACHE_CONTROL, ETAG, IF_NONE_MATCH};
use http::{HeaderValue, Method, StatusCode};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientOptions, RetryError};
use roost_node::world::BucketError;

use super::cache_busting::{CacheBusting, with_a_new_url};
use super::copying::{is_copy, with_its_condition};
use super::credentials::{NoCredentials, Refusals};
use super::express::{self, Sessions};
use super::outcome::{Origin, Reply, Request, Verdict};
use super::settings::UnsafeDefault;
use super::signing::Signer;

/// How much of a stranger's reply is quoted in an error.
const QUOTED_BYTES: usize = 120;

#[derive(Debug, thiserror::Error)]
#[error("a reply of {status} is not the store's own: {start:?}")]
pub(super) struct NotTheStore {
    status: u16,
    start: String,
}

pub(super) fn vet_success(request: Request, status: u16, body: &[u8]) -> Result<(), NotTheStore> {
    if Verdict::of(request, Reply { origin: Origin::Endpoint, status, body }) == Verdict::Done {
        return Ok(());
    }
    let start = String::from_utf8_lossy(&body[..body.len().min(QUOTED_BYTES)]).into_owned();
    Err(NotTheStore { status, start })
}

/// Marks a read that asks only for an object's version.
#[derive(Clone, Debug)]
pub(super) struct OfAVersion;

/// The reply to such a read is a 304 that names the version which was asked about.
#[derive(Debug, thiserror::Error)]
#[error("the object is unchanged")]
struct Unchanged;

pub(super) fn is_unchanged(error: &object_store::Error) -> bool {
    find::<Unchanged>(error).is_some()
}

#[derive(Clone, Debug)]
pub(super) struct VettingConnector {
    pub cache_busting: CacheBusting,
    pub signer: Signer,
    pub sessions: Option<Sessions>,
    /// Of the identity, and of the session.
    pub refusals: [Refusals; 2],
    /// Set by the first reply that shows the store to have one.
    pub unsafe_default: Arc<OnceLock<UnsafeDefault>>,
}

impl HttpConnector for VettingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let inner = express::connect(self.sessions.as_ref(), options)?;
        Ok(HttpClient::new(VettingClient { inner, connector: self.clone() }))
    }
}

#[derive(Debug)]
struct VettingClient {
    inner: HttpClient,
    connector: VettingConnector,
}

impl VettingClient {
    async fn send(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // A cache's copy may be stale, or so bad that it passes for damage. No signature covers this header.
        if request.method() == Method::GET {
            let uncached = HeaderValue::from_static("no-cache, no-store");
            request.headers_mut().insert(CACHE_CONTROL, uncached);
        }
        let uri = request.uri().clone();
        let response = self.inner.execute(request).await?;
        if let Some(found) = UnsafeDefault::of(&uri, response.headers()) {
            self.connector.unsafe_default.get_or_init(|| found);
        }
        self.connector.refusals.iter().for_each(|it| it.note(response.status()));
        super::reply_date::note(response.headers());
        Ok(response)
    }

    /// No checksum would show a cache's answer to be stale, so this read is never sent by its usual URL.
    async fn ask_for_a_version(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let unsigned = std::io::Error::other("the read cannot be given a URL of its own");
        let unseen = with_a_new_url(&request, &self.connector.signer).await;
        let unseen = unseen.ok_or_else(|| HttpError::new(HttpErrorKind::Unknown, unsigned))?;
        let response = self.send(unseen).await?;
        let named = response.headers().get(ETAG);
        if response.status() == StatusCode::NOT_MODIFIED
            && named.is_some_and(|named| request.headers().get(IF_NONE_MATCH) == Some(named))
        {
            return Err(HttpError::new(HttpErrorKind::Unknown, Unchanged));
        }
        Ok(response)
    }
}

#[async_trait]
impl HttpService for VettingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.extensions().get::<OfAVersion>().is_some() {
            return self.ask_for_a_version(request).await;
        }
        let (kind, VettingConnector { cache_busting, signer, .. }) =
            (kind_of(&request), &self.connector);
        if kind == Request::Read
            && cache_busting.is_on()
            && let Some(unseen) = with_a_new_url(&request, signer).await
        {
            let sent = self.send(unseen).await;
            if !cache_busting.is_refusal(sent.as_ref().ok().map(|it| it.status().as_u16())) {
                return sent;
            }
        }
        // The reply to a copy is not vetted, since its sender reads what was made.
        if is_copy(&request) {
            let unsigned = || {
                HttpError::new(
                    HttpErrorKind::Unknown,
                    std::io::Error::other("the copy cannot be given its condition"),
                )
            };
            return self
                .send(with_its_condition(request, signer).await.ok_or_else(unsigned)?)
                .await;
        }
        let response = self.send(request).await?;
        // An object may be large, so it is vetted by its reader, which gathers it anyway.
        if kind == Request::Read || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        vet_success(kind, head.status.as_u16(), &body)
            .map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn kind_of(request: &HttpRequest) -> Request {
    let mut query = request.uri().query().unwrap_or_default().split('&');
    match *request.method() {
        Method::PUT => Request::Write,
        Method::DELETE => Request::Delete,
        Method::POST => Request::DeleteBatch,
        _ if query.any(|pair| matches!(pair, "list-type=2" | "comp=list")) => Request::List,
        _ => Request::Read,
    }
}

/// What a failed request proves.
pub(super) fn verdict(request: Request, error: &object_store::Error) -> Verdict {
    let has_credentials = find::<NoCredentials>(error).is_none();
    if let Some(reply) = find::<RetryError>(error)
        && let Some(status) = reply.status().filter(|status| !status.is_success())
    {
        let origin = if has_credentials { Origin::Endpoint } else { Origin::CredentialService };
        let body = reply.body().unwrap_or_default().as_bytes();
        return Verdict::of(request, Reply { origin, status: status.as_u16(), body });
    }
    match (find::<HttpError>(error).map(HttpError::kind), error) {
        _ if !has_credentials => Verdict::NotApplied,
        (Some(HttpErrorKind::Connect), _) => Verdict::NotApplied,
        // One key of a batch, inside a reply that has been vetted.
        (None, object_store::Error::NotFound { .. }) if request == Request::Delete => {
            Verdict::NoSuchKey
        }
        (None, _) if error.to_string().contains("(code: SlowDown)") => Verdict::SlowDown,
        (None, _) if error.to_string().contains("(code: TooManyRequests)") => Verdict::KeyIsBusy,
        // Azurite answers a range that starts at the very end with no bytes, and not with a 416.
        (None, _) if error.to_string().contains("Wanted range starting at") => Verdict::PastTheEnd,
        _ => Verdict::InDoubt,
    }
}

pub(super) fn failure(request: Request, error: &object_store::Error) -> BucketError {
    verdict(request, error).failure(reason(error))
}

/// The outer errors stop short of the reason, such as "connection refused".
pub(super) fn reason(error: &object_store::Error) -> String {
    let message = error.to_string();
    match chain(error).last().map(ToString::to_string) {
        Some(reason) if !message.contains(&reason) => format!("{message}: {reason}"),
        _ => message,
    }
}

fn find<T: Error + 'static>(error: &object_store::Error) -> Option<&T> {
    chain(error).find_map(|error| error.downcast_ref())
}

fn chain(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    iter::successors(Some(error as &dyn Error), |&error| error.source())
}
