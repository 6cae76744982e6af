//! Receiving the body of a PUT.

use bytes::Bytes;
use futures::TryStreamExt;
use http::HeaderMap;
use s3s::dto::StreamingBlob;
use s3s::{S3Result, s3_error};
use tokio::sync::OwnedSemaphorePermit;

use super::passage::slow_down;
use crate::bucket::Bucket;

/// Larger objects are uploaded in parts.
const BODY_BYTES_MAX: u64 = 1 << 30;

/// A whole body, in the buffers it arrived in.
pub(super) struct Body {
    chunks: Vec<Bytes>,
    _room: Vec<OwnedSemaphorePermit>,
}

impl Body {
    pub async fn receive(
        bucket: &Bucket,
        headers: &HeaderMap,
        mut stream: Option<StreamingBlob>,
    ) -> S3Result<Self> {
        let (mut chunks, mut room, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some(stream) = &mut stream
            && let Some(chunk) = stream.try_next().await.map_err(|_| s3_error!(IncompleteBody))?
        {
            bytes += chunk.len() as u64;
            if bytes > BODY_BYTES_MAX {
                return Err(s3_error!(EntityTooLarge));
            }
            let kib = chunk.len().div_ceil(1024) as u32;
            room.push(bucket.room_for_body_kib.clone().try_acquire_many_owned(kib).map_err(
                |_| {
                    bucket.tally.own_failure("too many bytes are waiting to be written");
                    slow_down()
                },
            )?);
            chunks.push(chunk);
        }
        let payload = headers.get("x-amz-content-sha256");
        if payload.is_some_and(|payload| payload.as_bytes().starts_with(b"STREAMING-")) {
            chunks = unframe(chunks.concat().into()).ok_or_else(|| s3_error!(IncompleteBody))?;
        }
        Ok(Self { chunks, _room: room })
    }

    pub fn chunks(&self) -> &[Bytes] {
        &self.chunks
    }

    pub fn size(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.len() as u64).sum()
    }
}

/// Strips the `aws-chunked` framing of the AWS SDKs, which `s3s` does only when it checks signatures.
fn unframe(mut framed: Bytes) -> Option<Vec<Bytes>> {
    let mut chunks = Vec::new();
    loop {
        let line = framed.split_to(framed.iter().position(|&byte| byte == b'\n')? + 1);
        let hex = str::from_utf8(&line).ok()?.split([';', '\r']).next()?;
        let bytes = usize::from_str_radix(hex, 16).ok()?;
        if bytes == 0 {
            return Some(chunks);
        }
        framed.get(bytes..)?.starts_with(b"\r\n").then_some(())?;
        chunks.push(framed.split_to(bytes + 2).slice(..bytes));
    }
}
