//! Finding the bucket's lifecycle rules, versioning and Object Lock.

use std::time::Duration;

use futures::future::join_all;
use roost_format::keys;
use roost_host::probe::persist;
use roost_host::settings::{FEW_ATTEMPTS, Review, Survey, Witness};
use roost_node::world::{Bucket, Runtime};
use tokio::time::timeout;

use super::Scratch;
use crate::bucket::Place;

const LISTING_TIME: Duration = Duration::from_secs(5);

pub(super) async fn review(scratch: &Scratch, place: &Place) -> Review {
    let first = Witness::New(scratch.new_key());
    let begun = Survey::begin(&place.bucket, place.endpoint.as_deref(), first, FEW_ATTEMPTS);
    let mut survey = match begun.await {
        Ok(survey) => survey,
        Err(why) => return Review::unknown(&why),
    };
    if survey.wants_witnesses() {
        let witnesses = join_all(keys::ROOTS.iter().map(|root| witness(scratch, root))).await;
        survey.look_at(&witnesses.into_iter().flatten().collect::<Vec<_>>()).await;
    }
    survey.review(keys::ROOTS, keys::Layout::spellings)
}

/// A rule for `log/` alone shows only in replies about objects there, so if there is none we write one.
/// Nodes pass over a key that is not theirs, except that they take any member as proof that a fleet has run.
async fn witness(scratch: &Scratch, root: &str) -> Option<Witness> {
    if !root.ends_with('/') {
        return Some(Witness::Existing(root.into()));
    }
    let listing = persist(|| scratch.bucket.list_page(Runtime::Log, root, None, 1));
    let listed = timeout(LISTING_TIME, listing).await.ok().and_then(Result::ok);
    match listed.and_then(|mut keys| keys.pop()) {
        Some(key) => Some(Witness::Existing(key)),
        None if root == keys::MEMBERS => None,
        None => Some(Witness::New(scratch.new_key_under(root))),
    }
}
