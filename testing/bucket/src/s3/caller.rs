//! Who is calling.

use http::header::AUTHORIZATION;
use http::{Request, Uri};

const PRESIGNED_CREDENTIAL: &str = "X-Amz-Credential=";

/// Returns the request's access key id, and makes the request anonymous: `s3s` would want the
/// secret key to check a signature, and the bucket accepts any.
pub(super) fn take_caller<B>(request: &mut Request<B>) -> String {
    if let Some(header) = request.headers_mut().remove(AUTHORIZATION) {
        let header = header.to_str().unwrap_or_default();
        let version_4 = || header.split_once("Credential=")?.1.split('/').next();
        let version_2 = || header.strip_prefix("AWS ")?.split(':').next();
        return version_4().or_else(version_2).unwrap_or_default().into();
    }
    let Some((caller, anonymous)) = unsign(request.uri()) else { return String::new() };
    *request.uri_mut() = anonymous;
    caller
}

fn unsign(presigned: &Uri) -> Option<(String, Uri)> {
    let pairs = || presigned.query().unwrap_or_default().split('&');
    let credential = pairs().find_map(|pair| pair.strip_prefix(PRESIGNED_CREDENTIAL))?;
    let caller = credential.split("%2F").next()?.split('/').next()?;
    let query: Vec<_> = pairs().filter(|pair| !pair.starts_with("X-Amz-")).collect();
    Some((caller.into(), format!("{}?{}", presigned.path(), query.join("&")).parse().ok()?))
}
