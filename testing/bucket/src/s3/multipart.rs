//! Multipart uploads. Each of their requests counts as a PUT.

use std::collections::BTreeMap;
use std::sync::Arc;

use s3s::dto::{
    AbortMultipartUploadInput, AbortMultipartUploadOutput, CompleteMultipartUploadInput,
    CompleteMultipartUploadOutput, CompletedPart, CreateMultipartUploadInput,
    CreateMultipartUploadOutput, UploadPartInput, UploadPartOutput,
};
use s3s::{S3Request, S3Result, s3_error};

use super::body::Body;
use super::conditions::{self, quoted};
use super::passage::Passage;
use crate::inject::{Access, Charge};
use crate::store::{Object, UploadId, path};

const PARTS_MAX: i32 = 10_000;
/// S3's rule for every part but the last. A caller that breaks it should find out here.
const PART_BYTES_MIN: u64 = 5 << 20;

pub(super) async fn create(
    request: S3Request<CreateMultipartUploadInput>,
) -> S3Result<CreateMultipartUploadOutput> {
    let (passage, input) = Passage::of(request);
    passage.admit(Charge::Part, &input.key).await?;
    let path = path(&input.bucket, &input.key);
    let id = passage.write(Access::Write, move |store| Ok(store.uploads.begin(path))).await?;
    Ok(CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(id.0.to_string()),
        ..Default::default()
    })
}

pub(super) async fn add_part(
    mut request: S3Request<UploadPartInput>,
) -> S3Result<UploadPartOutput> {
    let headers = std::mem::take(&mut request.headers);
    let (passage, input) = Passage::of(request);
    let body = Body::receive(&passage.bucket, &headers, input.body).await?;
    let (id, number) = (upload_id(&input.upload_id)?, input.part_number);
    if !(1..=PARTS_MAX).contains(&number) {
        return Err(s3_error!(InvalidArgument, "Parts are numbered from 1 to {PARTS_MAX}."));
    }
    passage.admit(Charge::Part, &input.key).await?;
    passage.upload(&input.key, body.size()).await;
    let path = path(&input.bucket, &input.key);
    let added = passage.write(Access::Write, move |store| {
        let part = store.stage(&path, body.chunks())?;
        let etag = part.etag;
        store.uploads.add(id, &path, number, part)?;
        Ok(etag)
    });
    Ok(UploadPartOutput { e_tag: quoted(added.await?), ..Default::default() })
}

pub(super) async fn complete(
    request: S3Request<CompleteMultipartUploadInput>,
) -> S3Result<CompleteMultipartUploadOutput> {
    let (passage, input) = Passage::of(request);
    let (condition, access) = conditions::of_write(input.if_match, input.if_none_match)?;
    let id = upload_id(&input.upload_id)?;
    let named = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
    passage.admit(Charge::Put, &input.key).await?;
    let path = path(&input.bucket, &input.key);
    let completed = passage.write(access, move |store| {
        let parts = choose_parts(&named, &store.uploads.parts(id, &path)?)?;
        let etag = store.commit(&path, store.stage_joined(&path, &parts)?, &condition)?;
        // A racing abort may have ended the upload already.
        _ = store.uploads.end(id, &path);
        Ok(etag)
    });
    Ok(CompleteMultipartUploadOutput {
        e_tag: quoted(completed.await?),
        bucket: Some(input.bucket),
        key: Some(input.key),
        ..Default::default()
    })
}

pub(super) async fn abort(
    request: S3Request<AbortMultipartUploadInput>,
) -> S3Result<AbortMultipartUploadOutput> {
    let (passage, input) = Passage::of(request);
    let id = upload_id(&input.upload_id)?;
    passage.admit(Charge::Part, &input.key).await?;
    let path = path(&input.bucket, &input.key);
    passage.write(Access::Write, move |store| Ok(store.uploads.end(id, &path)?)).await?;
    Ok(AbortMultipartUploadOutput::default())
}

fn upload_id(text: &str) -> S3Result<UploadId> {
    text.parse().map(UploadId).map_err(|_| s3_error!(NoSuchUpload))
}

fn choose_parts(
    named: &[CompletedPart],
    uploaded: &BTreeMap<i32, Arc<Object>>,
) -> S3Result<Vec<Arc<Object>>> {
    if !named.is_sorted_by(|a, b| a.part_number < b.part_number) {
        return Err(s3_error!(InvalidPartOrder));
    }
    let find = |name: &CompletedPart| {
        uploaded.get(&name.part_number?).filter(|part| quoted(part.etag) == name.e_tag).cloned()
    };
    let parts: Vec<_> =
        named.iter().map(find).collect::<Option<_>>().ok_or_else(|| s3_error!(InvalidPart))?;
    match parts.split_last() {
        None => Err(s3_error!(MalformedXML, "An upload has at least one part.")),
        Some((_, others)) if others.iter().any(|part| part.size < PART_BYTES_MIN) => {
            Err(s3_error!(EntityTooSmall))
        }
        Some(_) => Ok(parts),
    }
}
