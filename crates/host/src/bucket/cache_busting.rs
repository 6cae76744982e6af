//! Getting past a cache that ignores `Cache-Control`, by giving each read a URL of its own.
//!
//! A store need not accept a parameter that it does not know. So this is done only for a while after
//! a read has failed its checksum, and a read that is refused is sent again as it was.

use std::sync::Arc;
use std::time::{Duration, Instant};

use http::header::AUTHORIZATION;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::HttpRequest;
use parking_lot::Mutex;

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

/// A signature covers the query, so a request with a new one is signed again. A token does not.
#[derive(Clone, Debug)]
pub(super) enum Signer {
    Amazon(AwsCredentialProvider),
    Google,
    Azure(AzureCredentialProvider),
}

/// `None` if it cannot be signed.
pub(super) async fn with_a_new_url(request: &HttpRequest, signer: &Signer) -> Option<HttpRequest> {
    let (url, mut unseen) = (request.uri(), request.clone());
    let separator = if url.query().is_some() { '&' } else { '?' };
    let nonce: u64 = rand::random();
    *unseen.uri_mut() = format!("{url}{separator}{PARAMETER}={nonce:016x}").parse().ok()?;
    let authorization = request.headers().get(AUTHORIZATION).and_then(|it| it.to_str().ok());
    match (signer, authorization.and_then(|it| it.split_once(' '))) {
        (Signer::Amazon(credentials), Some((_, signature))) => {
            // Credential=KEY/DATE/REGION/SERVICE/aws4_request, ...
            let region = signature.split_once("/s3/aws4_request")?.0.rsplit('/').next()?;
            let credential = credentials.get_credential().await.ok()?;
            let authorizer = AwsAuthorizer::new(&credential, "s3", region).with_sign_payload(false);
            authorizer.try_authorize(&mut unseen, None).ok()?;
        }
        (Signer::Azure(credentials), Some(("SharedKey", signature))) => {
            let account = signature.split_once(':')?.0;
            let credential = credentials.get_credential().await.ok()?;
            // This authorizer adds its header beside any that is there.
            unseen.headers_mut().remove(AUTHORIZATION);
            AzureAuthorizer::new(&credential, account).try_authorize(&mut unseen).ok()?;
        }
        _ => {}
    }
    Some(unseen)
}
