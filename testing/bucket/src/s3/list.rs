//! ListObjectsV2.

use s3s::dto::{CommonPrefix, ListObjectsV2Input, ListObjectsV2Output, Object};
use s3s::{S3Request, S3Result, s3_error};
use xxhash_rust::xxh3::xxh3_64;

use super::conditions::quoted;
use super::passage::Passage;
use super::quirks::is_express;
use crate::inject::{Access, Charge};
use crate::store::{Entry, Query};

const PAGE_KEYS_MAX: i32 = 1_000;

pub(super) async fn list(request: S3Request<ListObjectsV2Input>) -> S3Result<ListObjectsV2Output> {
    let (passage, input) = Passage::of(request);
    passage.admit(Charge::List, input.prefix.as_deref().unwrap_or_default()).await?;
    let max_keys = input.max_keys.unwrap_or(PAGE_KEYS_MAX).clamp(0, PAGE_KEYS_MAX);
    let mut query = Query {
        bucket: input.bucket.clone(),
        prefix: input.prefix.clone().unwrap_or_default(),
        after: input.continuation_token.clone().or(input.start_after.clone()),
        delimiter: input.delimiter.clone().filter(|delimiter| !delimiter.is_empty()),
        limit: max_keys as usize + 1,
    };
    let (bucket, is_unordered) = (passage.bucket.clone(), is_express(&input.bucket));
    if is_unordered {
        if input.start_after.is_some() || !(query.prefix.is_empty() || query.prefix.ends_with('/'))
        {
            return Err(s3_error!(
                NotImplemented,
                "A directory bucket lists only whole directories."
            ));
        }
        (query.after, query.limit) = (None, usize::MAX);
    }
    let entries = passage.on_all_members(Access::Read, async move { bucket.list(query).await });
    let mut entries = entries.await?;
    if is_unordered {
        let place = |key: &str| xxh3_64(key.as_bytes());
        let after = input.continuation_token.as_deref().map(place);
        entries.retain(|entry| Some(place(&entry.key)) > after);
        entries.sort_by_cached_key(|entry| place(&entry.key));
    }
    Ok(page(entries, max_keys, input))
}

/// A continuation token is simply the last key or common prefix of its page.
fn page(mut entries: Vec<Entry>, max_keys: i32, input: ListObjectsV2Input) -> ListObjectsV2Output {
    let limit = max_keys as usize;
    let more = entries.len() > limit;
    entries.truncate(limit);
    let next_token = entries.last().filter(|_| more).map(|entry| entry.key.clone());
    let key_count = entries.len() as i32;

    let (mut contents, mut common_prefixes) = (Vec::new(), Vec::new());
    for Entry { key, object } in entries {
        match object {
            None => common_prefixes.push(CommonPrefix { prefix: Some(key) }),
            Some(object) => contents.push(Object {
                key: Some(key),
                size: Some(object.size as i64),
                e_tag: quoted(object.etag),
                last_modified: Some(object.modified.into()),
                ..Default::default()
            }),
        }
    }
    ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: input.prefix,
        delimiter: input.delimiter,
        start_after: input.start_after,
        continuation_token: input.continuation_token,
        max_keys: Some(max_keys),
        key_count: Some(key_count),
        is_truncated: Some(next_token.is_some()),
        next_continuation_token: next_token,
        contents: Some(contents),
        common_prefixes: Some(common_prefixes),
        ..Default::default()
    }
}
