//! Reporting the bucket's [`Settings`], when asked for them and in replies about objects.

use http::header::SERVER;
use http::{HeaderMap, HeaderValue};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, dto, s3_error};

use super::passage::Passage;
use super::quirks::is_express;
use crate::Settings;

pub(super) fn lifecycle<T>(
    request: S3Request<T>,
) -> S3Result<dto::GetBucketLifecycleConfigurationOutput> {
    let prefix = asked(request)?.expire_prefix;
    let prefix = prefix.ok_or_else(|| s3_error!(NoSuchLifecycleConfiguration))?;
    let rule = dto::LifecycleRule {
        id: Some("expire".into()),
        status: dto::ExpirationStatus::from_static(dto::ExpirationStatus::ENABLED),
        filter: Some(dto::LifecycleRuleFilter { prefix: Some(prefix), ..Default::default() }),
        expiration: Some(dto::LifecycleExpiration { days: Some(30), ..Default::default() }),
        abort_incomplete_multipart_upload: None,
        noncurrent_version_expiration: None,
        noncurrent_version_transitions: None,
        prefix: None,
        transitions: None,
    };
    Ok(dto::GetBucketLifecycleConfigurationOutput { rules: Some(vec![rule]), ..Default::default() })
}

pub(super) fn versioning<T>(request: S3Request<T>) -> S3Result<dto::GetBucketVersioningOutput> {
    let enabled = dto::BucketVersioningStatus::from_static(dto::BucketVersioningStatus::ENABLED);
    let status = asked(request)?.versioning.then_some(enabled);
    Ok(dto::GetBucketVersioningOutput { status, ..Default::default() })
}

pub(super) fn object_lock<T>(
    request: S3Request<T>,
) -> S3Result<dto::GetObjectLockConfigurationOutput> {
    if !asked(request)?.object_lock {
        return Err(S3Error::new(S3ErrorCode::ObjectLockConfigurationNotFoundError));
    }
    let enabled = dto::ObjectLockEnabled::from_static(dto::ObjectLockEnabled::ENABLED);
    let lock = dto::ObjectLockConfiguration { object_lock_enabled: Some(enabled), rule: None };
    Ok(dto::GetObjectLockConfigurationOutput { object_lock_configuration: Some(lock) })
}

fn asked<T>(request: S3Request<T>) -> S3Result<Settings> {
    let settings = Passage::of(request).0.bucket.settings.read().clone();
    if settings.deny_settings { Err(s3_error!(AccessDenied)) } else { Ok(settings) }
}

/// For a reply about the object at `key`.
pub(super) fn headers<T>(request: &S3Request<T>, key: &str) -> HeaderMap {
    let passage: &Passage = request.extensions.get().expect("every request is given a passage");
    let settings = passage.bucket.settings.read();
    let expires = settings.expire_prefix.as_ref().is_some_and(|prefix| key.starts_with(prefix));
    let expiry = r#"expiry-date="Sun, 01 Jan 2040 00:00:00 GMT", rule-id="expire""#;
    let mut headers = HeaderMap::from_iter(settings.server_name.clone().map(|it| (SERVER, it)));
    let is_express = request.uri.path().split('/').nth(1).is_some_and(is_express);
    let names_a_version = settings.names_written_versions && request.method == http::Method::PUT;
    for (applies, name, value) in [
        (expires, "x-amz-expiration", expiry),
        (is_express, "x-amz-expiration", "NotImplemented"),
        (settings.versioning || names_a_version, "x-amz-version-id", "1"),
        (settings.object_lock, "x-amz-object-lock-mode", "COMPLIANCE"),
    ] {
        if applies && !settings.plain_replies {
            headers.insert(name, HeaderValue::from_static(value));
        }
    }
    headers
}
