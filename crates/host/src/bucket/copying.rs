//! Making a copy conditional on its source's version.
//!
//! `object_store` has no option for that, and passes nothing of a copy's caller on to its HTTP client.
//! So the version goes there by way of the task, and the header is added as the request leaves.

use object_store::client::HttpRequest;
use roost_node::world::Version;

use super::signing::Signer;

tokio::task_local! {
    static SOURCE_VERSION: Version;
}

pub(super) async fn if_source_has<T>(version: Version, copy: impl Future<Output = T>) -> T {
    SOURCE_VERSION.scope(version, copy).await
}

pub(super) fn is_copy(request: &HttpRequest) -> bool {
    request.headers().keys().any(|name| name.as_str().ends_with("-copy-source"))
}

/// `None` if it cannot have one, and then it must not be sent.
pub(super) async fn with_its_condition(
    mut copy: HttpRequest,
    signer: &Signer,
) -> Option<HttpRequest> {
    let header = match signer {
        Signer::Amazon(_) => "x-amz-copy-source-if-match",
        Signer::Google => "x-goog-copy-source-if-generation-match",
        Signer::Azure(_) => "x-ms-source-if-match",
    };
    let version = SOURCE_VERSION.try_with(|version| version.0.parse()).ok()?.ok()?;
    copy.headers_mut().insert(header, version);
    signer.sign_again(copy).await
}
