//! Renews credentials in the background (stale-while-revalidate).
//!
//! `object_store` renews temporary credentials a few minutes before they expire, in the path of a
//! request. If the credential service then fails or hangs, so does every request, although the old
//! credentials are still good. Here a request takes the last ones that were obtained, and only the
//! first ever waits. Their expiry need not be known: the store refuses them once it has passed.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::{CredentialProvider, Error, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::vetting::reason;

/// How often the source is asked. It answers from its own cache until a renewal is due.
const RENEWAL_GAP: Duration = Duration::from_secs(1);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(10);

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;

/// Marks an error as the credential service's, whatever its status and body.
#[derive(Debug, thiserror::Error)]
#[error("could not get credentials: {0}")]
pub(super) struct NoCredentials(#[source] Error);

pub(super) fn renewed_in_background<T>(source: &Provider<T>) -> Provider<T>
where
    T: Debug + Send + Sync + 'static,
{
    Arc::new(Renewing { source: source.clone(), held: Arc::default() })
}

#[derive(Debug)]
struct Renewing<T> {
    source: Provider<T>,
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

async fn renew<T>(source: Provider<T>, held: Arc<Mutex<Option<Held<T>>>>) {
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
