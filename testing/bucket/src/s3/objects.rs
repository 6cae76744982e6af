//! Putting, getting and deleting objects.

use std::sync::Arc;
use std::time::Duration;

use s3s::dto::{
    self, CopyObjectInput, CopyObjectOutput, CopySource, DeleteObjectInput, DeleteObjectOutput,
    DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, GetObjectInput, GetObjectOutput,
    HeadObjectInput, HeadObjectOutput, PutObjectInput, PutObjectOutput, StreamingBlob,
};
use s3s::{S3Request, S3Result, s3_error};

use super::body::Body;
use super::conditions::{self, quoted};
use super::passage::{Passage, over_limit};
use crate::inject::{Access, Charge, Exceeded};
use crate::store::{Condition, Object, path};

const BATCH_KEYS_MAX: usize = 1_000;
/// From the check of a write's condition to its effect, where the bucket is set to keep those apart.
const RACY_GAP: Duration = Duration::from_millis(500);

pub(super) async fn put(mut request: S3Request<PutObjectInput>) -> S3Result<PutObjectOutput> {
    let headers = std::mem::take(&mut request.headers);
    let (passage, input) = Passage::of(request);
    let body = Body::receive(&passage.bucket, &headers, input.body).await?;
    let (condition, access) = conditions::of_write(input.if_match, input.if_none_match)?;
    let mut condition = passage.bucket.settings.read().enforced(&input.key, body.size(), condition);
    passage.admit(Charge::Put, &input.key).await?;
    passage.upload(&input.key, body.size()).await;
    let path = path(&input.bucket, &input.key);
    let is_racy =
        passage.bucket.settings.read().racy_above_bytes.is_some_and(|it| body.size() > it);
    if is_racy && condition.check(passage.bucket.store.get(&path).as_deref()).is_ok() {
        condition = Condition::Always;
        tokio::time::sleep(RACY_GAP).await;
    }
    let written = passage.write(access, move |store| {
        Ok(store.commit(&path, store.stage(&path, body.chunks())?, &condition)?)
    });
    Ok(PutObjectOutput { e_tag: quoted(written.await?), ..Default::default() })
}

/// A bucket that is spread over several members finds only a source that is held where the copy is.
pub(super) async fn copy(request: S3Request<CopyObjectInput>) -> S3Result<CopyObjectOutput> {
    let (passage, input) = Passage::of(request);
    let CopySource::Bucket { bucket, key, .. } = &input.copy_source else {
        return Err(s3_error!(NotImplemented, "A copy's source is a bucket and a key."));
    };
    let source = find(&passage, bucket, key, None).await?;
    conditions::check_read(source.etag, input.copy_source_if_match, None)?;
    passage.admit(Charge::Put, &input.key).await?;
    let path = path(&input.bucket, &input.key);
    let written = passage.write(Access::Write, move |store| {
        Ok(store.commit(&path, store.stage_joined(&path, &[source])?, &Condition::Always)?)
    });
    let result = dto::CopyObjectResult { e_tag: quoted(written.await?), ..Default::default() };
    Ok(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() })
}

pub(super) async fn get(request: S3Request<GetObjectInput>) -> S3Result<GetObjectOutput> {
    let (passage, input) = Passage::of(request);
    refuse_dates(input.if_modified_since.or(input.if_unmodified_since))?;
    let object = find(&passage, &input.bucket, &input.key, input.if_none_match.as_ref()).await?;
    conditions::check_read(object.etag, input.if_match, input.if_none_match)?;
    let partial = input.range.map(|range| range.check(object.size)).transpose()?;
    let partial = partial.filter(|range| !range.is_empty());
    let range = partial.clone().unwrap_or(0..object.size);
    Ok(GetObjectOutput {
        content_length: Some((range.end - range.start) as i64),
        content_range: partial.map(|r| format!("bytes {}-{}/{}", r.start, r.end - 1, object.size)),
        e_tag: quoted(object.etag),
        last_modified: Some(object.modified().into()),
        body: Some(StreamingBlob::wrap(passage.download(input.key, object, range))),
        ..Default::default()
    })
}

pub(super) async fn head(request: S3Request<HeadObjectInput>) -> S3Result<HeadObjectOutput> {
    let (passage, input) = Passage::of(request);
    refuse_dates(input.if_modified_since.or(input.if_unmodified_since))?;
    let object = find(&passage, &input.bucket, &input.key, None).await?;
    conditions::check_read(object.etag, input.if_match, input.if_none_match)?;
    Ok(HeadObjectOutput {
        content_length: Some(object.size as i64),
        e_tag: quoted(object.etag),
        last_modified: Some(object.modified().into()),
        ..Default::default()
    })
}

async fn find(
    passage: &Passage,
    bucket: &str,
    key: &str,
    unless: Option<&dto::ETagCondition>,
) -> S3Result<Arc<Object>> {
    passage.admit(Charge::Get, key).await?;
    let path = path(bucket, key);
    let is_there = |etag: &dto::ETag| {
        passage.bucket.store.get(&path).is_some_and(|it| it.etag.to_string() == etag.value())
    };
    let is_unchanged = unless.and_then(|it| it.as_etag()).is_some_and(is_there);
    let access = if is_unchanged { Access::Recheck } else { Access::Read };
    passage.read(access, move |store| store.get(&path)).await?.ok_or_else(|| s3_error!(NoSuchKey))
}

/// Ignoring a condition would be worse than refusing it.
fn refuse_dates(condition: Option<dto::Timestamp>) -> S3Result<()> {
    match condition {
        Some(_) => Err(s3_error!(NotImplemented, "Conditions on dates are not supported.")),
        None => Ok(()),
    }
}

pub(super) async fn delete(request: S3Request<DeleteObjectInput>) -> S3Result<DeleteObjectOutput> {
    let (passage, input) = Passage::of(request);
    let (condition, access) = conditions::of_write(input.if_match, None)?;
    passage.admit(Charge::Delete, &input.key).await?;
    let path = path(&input.bucket, &input.key);
    passage.write(access, move |store| Ok(store.delete(&path, &condition)?)).await?;
    Ok(DeleteObjectOutput::default())
}

/// As on S3, a batch that runs into a limit succeeds, with an error for each key that is left.
pub(super) async fn delete_batch(
    request: S3Request<DeleteObjectsInput>,
) -> S3Result<DeleteObjectsOutput> {
    let (passage, DeleteObjectsInput { bucket, delete, .. }) = Passage::of(request);
    if !(1..=BATCH_KEYS_MAX).contains(&delete.objects.len()) {
        return Err(s3_error!(MalformedXML, "A batch has 1 to {BATCH_KEYS_MAX} keys."));
    }
    if delete.objects.iter().any(|object| object.e_tag.is_some()) {
        return Err(s3_error!(NotImplemented, "Conditions in a batch are not supported."));
    }
    let keys: Vec<_> = delete.objects.iter().map(|object| &*object.key).collect();
    let (mut admitted, mut errors) = (Vec::new(), Vec::new());
    for (&key, admission) in keys.iter().zip(passage.admit_some(Charge::Delete, &keys).await?) {
        match admission {
            Ok(()) => admitted.push(key),
            Err(exceeded) => errors.push(refused_key(key, exceeded)),
        }
    }
    let paths: Vec<_> = admitted.iter().map(|key| path(&bucket, key)).collect();
    passage.on_all_members(Access::Write, passage.bucket.clone().delete_all(paths)).await?;

    let success = |&key: &&str| DeletedObject { key: Some(key.into()), ..Default::default() };
    Ok(DeleteObjectsOutput {
        deleted: (delete.quiet != Some(true)).then(|| admitted.iter().map(success).collect()),
        errors: Some(errors),
        ..Default::default()
    })
}

fn refused_key(key: &str, exceeded: Exceeded) -> dto::Error {
    let error = over_limit(exceeded);
    dto::Error {
        key: Some(key.into()),
        code: Some(error.code().as_str().into()),
        message: error.message().map(Into::into),
        version_id: None,
    }
}
