//! Getting past a cache that ignores `Cache-Control`, by giving each read a URL of its own.
//!
//! A store need not accept a parameter that it does not know. So a read that must succeed gets one only for
//! a while after another has failed its checksum, and a read that is refused is sent again as it was.
//! One that merely fails is not, since the cache would then confirm its own bad copy.

use std::sync::Arc;
use std::time::{Duration, Instant};

use object_store::client::HttpRequest;
use parking_lot::Mutex;

use super::signing::Signer;

/// Longer than any request that met the bad bytes.
const DURATION: Duration = Duration::from_secs(30);
/// S3 ignores the parameters that begin with `x-`.
const PARAMETER: &str = "x-roost-nonce";
/// After so many failures, and no success, they are taken for the store's way of refusing.
const FAILURES_DOUBTED: u32 = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct CacheBusting(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    began: Option<Instant>,
    has_worked: bool,
    failures: u32,
}

impl CacheBusting {
    pub fn begin(&self) {
        self.0.lock().began = Some(Instant::now());
    }

    pub fn is_on(&self) -> bool {
        self.0.lock().began.is_some_and(|began| began.elapsed() < DURATION)
    }

    /// Whether a read with a new URL, which got this status or no reply, must be sent again as it was.
    pub fn is_refusal(&self, status: Option<u16>) -> bool {
        let state = &mut *self.0.lock();
        match status {
            Some(200 | 206) => {
                state.has_worked = true;
                false
            }
            Some(429 | 503) => false,
            None | Some(500 | 502 | 504) => {
                state.failures = state.failures.saturating_add(1);
                !state.has_worked && state.failures > FAILURES_DOUBTED
            }
            // Any other reply, even "no such key", may be from a store that does not take such a URL.
            Some(_) => true,
        }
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
