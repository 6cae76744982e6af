//! Signing a request again, after a change to what `object_store` has made.

use http::header::AUTHORIZATION;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::HttpRequest;

/// A signature covers the query and the store's own headers. A token does not.
#[derive(Clone, Debug)]
pub(super) enum Signer {
    Amazon(AwsCredentialProvider),
    Google,
    Azure(AzureCredentialProvider),
}

impl Signer {
    /// `None` if it cannot be signed.
    pub async fn sign_again(&self, mut request: HttpRequest) -> Option<HttpRequest> {
        let authorization = request.headers().get(AUTHORIZATION).cloned();
        let authorization = authorization.as_ref().and_then(|it| it.to_str().ok());
        match (self, authorization.and_then(|it| it.split_once(' '))) {
            (Self::Amazon(credentials), Some((_, signature))) => {
                // Credential=KEY/DATE/REGION/SERVICE/aws4_request, ...
                let region = signature.split_once("/s3/aws4_request")?.0.rsplit('/').next()?;
                let credential = credentials.get_credential().await.ok()?;
                let authorizer =
                    AwsAuthorizer::new(&credential, "s3", region).with_sign_payload(false);
                authorizer.try_authorize(&mut request, None).ok()?;
            }
            (Self::Azure(credentials), Some(("SharedKey", signature))) => {
                let account = signature.split_once(':')?.0;
                let credential = credentials.get_credential().await.ok()?;
                // This authorizer adds its header beside any that is there.
                request.headers_mut().remove(AUTHORIZATION);
                AzureAuthorizer::new(&credential, account).try_authorize(&mut request).ok()?;
            }
            _ => {}
        }
        Some(request)
    }
}
