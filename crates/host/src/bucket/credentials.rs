//! Renews credentials in the background (stale-while-revalidate).
//!
//! `object_store` renews temporary credentials a few minutes before they expire, in the path of a
//! request. If the credential service then fails or hangs, so does every request, although the old
//! credentials are still good. Here a request takes the last ones that were obtained, and only the
//! first ever waits.
//!
//! The source caches its credentials by this machine's clock, which may be wrong or have stood still,
//! and it cannot know of a revocation. So when the store refuses a request, the source is replaced by
//! a new one, whose cache is empty.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use http::StatusCode;
use object_store::{CredentialProvider, Error, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::vetting::reason;

/// How often the source is asked. It answers from its own cache until a renewal is due.
const RENEWAL_GAP: Duration = Duration::from_secs(1);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(10);
/// A policy may refuse some request for good, so refusals replace the source no more often than this.
const REPLACEMENT_GAP: Duration = Duration::from_secs(5);

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

/// Whether the store has refused a request, perhaps for its credentials, since those were last replaced.
#[derive(Clone, Debug, Default)]
pub(super) struct Refusals(Arc<AtomicBool>);

impl Refusals {
    pub fn note(&self, status: StatusCode) {
        // S3 answers an expired token with 400, and a revoked session with the 403 of any policy.
        if matches!(status.as_u16(), 400 | 401 | 403) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
}

struct Source<T> {
    /// With the time from which it may be replaced.
    current: Mutex<(Provider<T>, Instant)>,
    make: Box<dyn Fn() -> Result<Provider<T>> + Send + Sync>,
    refusals: Refusals,
}

impl<T> Debug for Source<T> {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.debug_struct("Source").finish_non_exhaustive()
    }
}

impl<T: 'static> Source<T> {
    async fn get_credential(self: &Arc<Self>) -> Result<Arc<T>> {
        let (mut provider, replaceable_at) = self.current.lock().clone();
        if Instant::now() >= replaceable_at && self.refusals.0.swap(false, Ordering::Relaxed) {
            // Making one reads the machine's root certificates.
            let source = self.clone();
            provider = tokio::task::spawn_blocking(move || (source.make)()).await??;
            *self.current.lock() = (provider.clone(), Instant::now() + REPLACEMENT_GAP);
        }
        provider.get_credential().await
    }
}

/// Marks an error as the credential service's, whatever its status and body.
#[derive(Debug, thiserror::Error)]
#[error("could not get credentials: {0}")]
pub(super) struct NoCredentials(#[source] Error);

pub(super) fn renewed_in_background<T>(
    new_source: impl Fn() -> Result<Provider<T>> + Send + Sync + 'static,
    refusals: Refusals,
) -> Result<Provider<T>>
where
    T: Debug + Send + Sync + 'static,
{
    let current = Mutex::new((new_source()?, Instant::now()));
    let source = Arc::new(Source { current, make: Box::new(new_source), refusals });
    Ok(Arc::new(Renewing { source, held: Arc::default() }))
}

#[derive(Debug)]
struct Renewing<T> {
    source: Arc<Source<T>>,
    held: Arc<Mutex<Option<Held<T>>>>,
}

#[derive(Debug)]
struct Held<T> {
    credential: Arc<T>,
    renew_at: Instant,
    is_failing: bool,
}

impl<T> Held<T> {
    fn fresh(credential: Arc<T>) -> Self {
        Self { credential, renew_at: Instant::now() + RENEWAL_GAP, is_failing: false }
    }
}

#[async_trait]
impl<T: Debug + Send + Sync + 'static> CredentialProvider for Renewing<T> {
    type Credential = T;

    async fn get_credential(&self) -> Result<Arc<T>> {
        if let Some(held) = &mut *self.held.lock() {
            let now = Instant::now();
            if now >= held.renew_at {
                held.renew_at = now + RENEWAL_TIMEOUT + RENEWAL_GAP;
                tokio::spawn(renew(self.source.clone(), self.held.clone()));
            }
            return Ok(held.credential.clone());
        }
        let credential = self.source.get_credential().await.map_err(|error| Error::Generic {
            store: "bucket",
            source: Box::new(NoCredentials(error)),
        })?;
        *self.held.lock() = Some(Held::fresh(credential.clone()));
        Ok(credential)
    }
}

async fn renew<T: 'static>(source: Arc<Source<T>>, held: Arc<Mutex<Option<Held<T>>>>) {
    let renewed = timeout(RENEWAL_TIMEOUT, source.get_credential()).await;
    let Some(held) = &mut *held.lock() else { return };
    let error = match renewed {
        Ok(Ok(credential)) => {
            if held.is_failing {
                tracing::info!("the bucket's credentials were renewed");
            }
            *held = Held::fresh(credential);
            return;
        }
        Ok(Err(error)) => reason(&error),
        Err(_) => "no answer in time".into(),
    };
    if !held.is_failing {
        tracing::warn!(%error, "cannot renew the bucket's credentials; using the old ones meanwhile");
    }
    held.is_failing = true;
    held.renew_at = Instant::now() + RENEWAL_GAP;
}

#[cfg(test)]
mod tests {
    use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
    use object_store::{ClientOptions, RetryConfig};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::sleep;

    use super::*;
    use crate::bucket::outcome::{Request, Verdict};
    use crate::bucket::vetting::verdict;

    #[derive(Clone, Copy)]
    enum Mood {
        /// Its credentials are always due for renewal.
        Grants(&'static str),
        /// In the store's own words.
        NotFound,
        Hangs,
    }

    /// Stands in for EC2's metadata service, and for a container's.
    struct Service {
        mood: Mood,
        requests: usize,
    }

    async fn serve(listener: TcpListener, service: Arc<Mutex<Service>>) {
        let mut left_waiting = Vec::new();
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut request = Vec::new();
            while !request.ends_with(b"\r\n\r\n")
                && stream.read_buf(&mut request).await.is_ok_and(|count| count > 0)
            {}
            service.lock().requests += 1;
            let mood = service.lock().mood;
            let (status, body) = match mood {
                Mood::Grants(_) if !request.windows(6).any(|it| it == b"/role ") => {
                    (200, "role".to_owned())
                }
                Mood::Grants(id) => {
                    let rest =
                        r#""SecretAccessKey":"s","Token":"t","Expiration":"2000-01-01T00:00:00Z""#;
                    (200, format!(r#"{{"AccessKeyId":"{id}",{rest}}}"#))
                }
                Mood::NotFound => (404, "<Error><Code>NoSuchKey</Code></Error>".to_owned()),
                Mood::Hangs => {
                    left_waiting.push(stream);
                    continue;
                }
            };
            let head = format!("HTTP/1.1 {status} X\r\nconnection: close");
            let reply = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
            stream.write_all(reply.as_bytes()).await.ok();
        }
    }

    async fn outlasts_a_failing_service(
        configure: impl Fn(AmazonS3Builder, &str) -> AmazonS3Builder,
    ) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let service = Arc::new(Mutex::new(Service { mood: Mood::NotFound, requests: 0 }));
        tokio::spawn(serve(listener, service.clone()));
        let builder = configure(AmazonS3Builder::new(), &url)
            .with_bucket_name("b")
            .with_client_options(ClientOptions::new().with_timeout(Duration::from_secs(2)))
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let new_source = move || Ok(builder.clone().build()?.credentials().clone());
        let provider: Provider<AwsCredential> =
            renewed_in_background(new_source, Refusals::default()).unwrap();
        let key_id = async || provider.get_credential().await.unwrap().key_id.clone();

        let refusal = provider.get_credential().await.unwrap_err();
        assert_eq!(verdict(Request::Read, &refusal), Verdict::NotApplied);
        service.lock().mood = Mood::Grants("old");
        assert_eq!(key_id().await, "old");
        for mood in [Mood::NotFound, Mood::Hangs] {
            *service.lock() = Service { mood, requests: 0 };
            while service.lock().requests == 0 {
                assert_eq!(key_id().await, "old");
                sleep(Duration::from_millis(10)).await;
            }
        }
        service.lock().mood = Mood::Grants("new");
        while key_id().await == "old" {
            sleep(Duration::from_millis(10)).await;
        }
    }

    #[tokio::test]
    async fn an_instances_credentials_are_used_until_new_ones_come() {
        outlasts_a_failing_service(|builder, url| builder.with_metadata_endpoint(url)).await;
    }

    #[tokio::test]
    async fn a_containers_credentials_are_used_until_new_ones_come() {
        let token = tempfile::NamedTempFile::new().unwrap();
        let path = token.path().to_str().unwrap();
        outlasts_a_failing_service(|builder, url| {
            builder
                .with_config(AmazonS3ConfigKey::ContainerCredentialsFullUri, format!("{url}/role"))
                .with_config(AmazonS3ConfigKey::ContainerAuthorizationTokenFile, path)
        })
        .await;
    }
}
