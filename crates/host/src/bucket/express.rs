//! S3 Express One Zone, whose *directory buckets* have addresses and sessions of their own.
//!
//! A bucket's name says that it is one. `object_store` has sessions too, but it asks AWS for them whatever
//! the endpoint is, renews them in the path of a request, and keeps one that the store has refused. So it
//! signs nothing here. Each request is signed as it leaves, with a session that is
//! [renewed as other credentials are](super::credentials).

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use http::{Request, Uri};
use object_store::aws::{AwsAuthorizer, AwsCredential, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpService, ReqwestConnector,
};
use object_store::{ClientOptions, CredentialProvider, Error, Result};
use serde::Deserialize;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::copying::is_copy;
use super::credentials::{Refusals, renewed_in_background};

/// A session lasts five minutes. The rest of those is for a renewal that fails.
const RENEWED_AFTER: Duration = Duration::from_secs(120);
const SERVICE: &str = "s3express";
const SESSION_TOKEN: &str = "x-amz-s3session-token";

/// The id of its availability zone, if this is the name of a directory bucket.
pub(super) fn zone_of(bucket: &str) -> Option<&str> {
    Some(bucket.strip_suffix("--x-s3")?.rsplit_once("--")?.1)
}

/// Where AWS serves the bucket's objects.
pub(super) fn zonal_endpoint(bucket: &str, region: &str) -> Option<String> {
    Some(format!("https://{bucket}.s3express-{}.{region}.amazonaws.com", zone_of(bucket)?))
}

/// Where the settings are of the bucket at `bucket_url`. Any endpoint but AWS's own serves those too.
pub(super) fn settings_url(bucket_url: &str, bucket: &str, region: &str) -> String {
    match zonal_endpoint(bucket, region) {
        Some(zonal) if bucket_url.trim_end_matches('/') == zonal => {
            format!("https://s3express-control.{region}.amazonaws.com/{bucket}")
        }
        _ => bucket_url.into(),
    }
}

/// Signs one bucket's requests.
#[derive(Clone, Debug)]
pub(super) struct Sessions {
    grantor: Arc<Grantor>,
    current: AwsCredentialProvider,
}

#[derive(Debug)]
struct Grantor {
    bucket_url: String,
    region: String,
    identity: AwsCredentialProvider,
    /// It has the options of the first client that is signed for.
    http: OnceLock<HttpClient>,
}

#[derive(Debug)]
struct Source {
    grantor: Arc<Grantor>,
    latest: Mutex<Option<(Arc<AwsCredential>, Instant)>>,
}

#[derive(Debug)]
struct SigningClient {
    inner: HttpClient,
    sessions: Sessions,
}

impl Sessions {
    /// `refusals` must be its own, and hear of every reply.
    pub fn new(
        (bucket_url, region): (String, String),
        identity: AwsCredentialProvider,
        refusals: Refusals,
    ) -> Result<Self> {
        let grantor = Arc::new(Grantor { bucket_url, region, identity, http: OnceLock::new() });
        let of_sources = grantor.clone();
        let new_source = move || {
            Ok(Arc::new(Source { grantor: of_sources.clone(), latest: Mutex::default() }) as _)
        };
        Ok(Self { grantor, current: renewed_in_background(new_source, refusals)? })
    }

    async fn sign(&self, request: &mut HttpRequest) -> Result<()> {
        // No session allows a copy, or a look at the settings.
        if is_copy(request) || request.uri().query() == Some("lifecycle") {
            return self.grantor.sign(request, &*self.grantor.identity.get_credential().await?);
        }
        let AwsCredential { key_id, secret_key, token } = &*self.current.get_credential().await?;
        let token = token.as_deref().unwrap_or_default().parse().map_err(failed)?;
        request.headers_mut().insert(SESSION_TOKEN, token);
        let keys =
            AwsCredential { key_id: key_id.clone(), secret_key: secret_key.clone(), token: None };
        self.grantor.sign(request, &keys)
    }
}

/// A client that signs with these `sessions`, if there are any.
pub(super) fn connect(sessions: Option<&Sessions>, options: &ClientOptions) -> Result<HttpClient> {
    let inner = ReqwestConnector::default().connect(options)?;
    let Some(sessions) = sessions.cloned() else { return Ok(inner) };
    if sessions.grantor.http.get().is_none() {
        _ = sessions.grantor.http.set(ReqwestConnector::default().connect(options)?);
    }
    Ok(HttpClient::new(SigningClient { inner, sessions }))
}

#[async_trait]
impl HttpService for SigningClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let signed = self.sessions.sign(&mut request).await;
        signed.map_err(|error| HttpError::new(HttpErrorKind::Connect, error))?;
        self.inner.execute(request).await
    }
}

impl Grantor {
    fn sign(&self, request: &mut HttpRequest, keys: &AwsCredential) -> Result<()> {
        let authorizer = AwsAuthorizer::new(keys, SERVICE, &self.region);
        authorizer.with_sign_payload(false).try_authorize(request, None)
    }

    async fn create_session(&self) -> Result<AwsCredential> {
        #[derive(Deserialize)]
        #[serde(rename_all = "PascalCase")]
        struct Granted {
            credentials: Keys,
        }
        #[derive(Deserialize)]
        #[serde(rename_all = "PascalCase")]
        struct Keys {
            access_key_id: String,
            secret_access_key: String,
            session_token: String,
        }
        let url: Uri = format!("{}?session", self.bucket_url).parse().map_err(failed)?;
        let mut request = Request::get(url).body(HttpRequestBody::empty()).map_err(failed)?;
        self.sign(&mut request, &*self.identity.get_credential().await?)?;
        let http = self.http.get().expect("only a client that is connected asks");
        let (head, body) = http.execute(request).await.map_err(failed)?.into_parts();
        let body = body.bytes().await.map_err(failed)?;
        if !head.status.is_success() {
            let (status, said) = (head.status, String::from_utf8_lossy(&body));
            return Err(failed(format!("s3express:CreateSession got {status}: {said:.300}")));
        }
        let Granted { credentials: keys } = quick_xml::de::from_reader(&*body).map_err(failed)?;
        let (key_id, secret_key) = (keys.access_key_id, keys.secret_access_key);
        Ok(AwsCredential { key_id, secret_key, token: Some(keys.session_token) })
    }
}

#[async_trait]
impl CredentialProvider for Source {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> Result<Arc<AwsCredential>> {
        let (mut latest, asked) = (self.latest.lock().await, Instant::now());
        if let Some((session, _)) = latest.as_ref().filter(|(_, at)| asked - *at < RENEWED_AFTER) {
            return Ok(session.clone());
        }
        Ok(latest.insert((Arc::new(self.grantor.create_session().await?), asked)).0.clone())
    }
}

fn failed(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "S3 Express", source: why.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_bucket_has_its_objects_in_its_zone_and_its_settings_in_its_region() {
        let (bucket, region) = ("a--b--usw2-az1--x-s3", "us-west-2");
        let objects = zonal_endpoint(bucket, region).unwrap();
        assert_eq!(objects, format!("https://{bucket}.s3express-usw2-az1.us-west-2.amazonaws.com"));
        let settings = format!("https://s3express-control.us-west-2.amazonaws.com/{bucket}");
        assert_eq!(settings_url(&format!("{objects}/"), bucket, region), settings);
        assert_eq!(settings_url("http://localhost/b", bucket, region), "http://localhost/b");
        assert_eq!([zone_of("logs"), zone_of("logs--x-s3")], [None; 2]);
    }
}
