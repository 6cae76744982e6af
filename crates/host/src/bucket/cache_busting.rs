//! Getting past a cache that ignores `Cache-Control`, by giving each read a URL of its own.
//!
//! A store need not accept a parameter that it does not know. So this is done only for a while after
//! a read has failed its checksum, and a read that is refused is sent again as it was.

use std::sync::Arc;
use std::time::{Duration, Instant};

use object_store::client::HttpRequest;
use parking_lot::Mutex;

use super::signing::Signer;

/// Longer than any request that met the bad bytes.
const DURATION: Duration = Duration::from_secs(30);
/// S3 ignores the parameters that begin with `x-`.
const PARAMETER: &str = "x-roost-nonce";

/// When it last began.
#[derive(Clone, Debug, Default)]
pub(super) struct CacheBusting(Arc<Mutex<Option<Instant>>>);

impl CacheBusting {
    pub fn begin(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub fn is_on(&self) -> bool {
        self.0.lock().is_some_and(|began| began.elapsed() < DURATION)
    }
}

/// `None` if it cannot be signed.
pub(super) async fn with_a_new_url(request: &HttpRequest, signer: &Signer) -> Option<HttpRequest> {
    let (url, mut unseen) = (request.uri(), request.clone());
    let separator = if url.query().is_some() { '&' } else { '?' };
    let nonce: u64 = rand::random();
    *unseen.uri_mut() = format!("{url}{separator}{PARAMETER}={nonce:016x}").parse().ok()?;
    signer.sign_again(unseen).await
}
