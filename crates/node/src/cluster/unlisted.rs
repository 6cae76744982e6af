//! Finding the terms that may own databases, although their entries under `members/` are gone.
//!
//! Those entries are only hints. That is enough while a database's record names its owner. If the record is
//! lost, the owner may be any term that is not sealed, and only `terms/` has them all. It also has those that
//! never joined, which stay open for good. But a term claims nothing before it has a read lease, and so a
//! segment in its log, which stays there until the term is sealed.

use std::collections::BTreeSet;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roost_format::bundle::{Index, Label};
use roost_format::{TermId, TermRecord, TermState, keys};

use super::Cluster;
use crate::runtime::purpose::Purpose;
use crate::storage::store::{PAGE_KEYS, Store};

const READS_AT_ONCE: usize = 8;

/// The terms that a search has found sealed, so that one which runs out of time is not begun again from nothing.
/// It grows to one number for each term in the bucket.
#[derive(Default)]
pub(crate) struct KnownSealed(Mutex<BTreeSet<TermId>>);

/// Those whose records can be read are in the roster afterwards, and are watched like any other.
pub(crate) async fn find(cluster: &Cluster, why: Purpose<'_>, listed: &[TermId]) -> Vec<TermId> {
    // Pages come one after another, and an old fleet has more of them than a request has time for.
    let ranges = (0..16).map(|digit| format!("{}{digit:x}", keys::TERMS));
    join_all(ranges.map(|prefix| find_under(cluster, why, listed, prefix))).await.concat()
}

async fn find_under(
    cluster: &Cluster,
    why: Purpose<'_>,
    listed: &[TermId],
    prefix: String,
) -> Vec<TermId> {
    let (mut found, mut after) = (Vec::new(), prefix.clone());
    loop {
        let mut page = cluster
            .store
            .list_page_for(why, keys::TERMS, &prefix[keys::TERMS.len()..], Some(&after))
            .await;
        page.retain(|it| it.key.starts_with(&prefix));
        let terms = page.iter().filter_map(|it| keys::term_of(&it.key));
        let unlisted = terms.filter(|term| !listed.contains(term));
        let judged = Vec::from_iter(unlisted.map(|term| if_it_may_own(cluster, why, term)));
        let judged: Vec<_> = stream::iter(judged).buffer_unordered(READS_AT_ONCE).collect().await;
        found.extend(judged.into_iter().flatten());
        match page.last() {
            Some(last) if page.len() >= PAGE_KEYS => after.clone_from(&last.key),
            _ => return found,
        }
    }
}

async fn if_it_may_own(cluster: &Cluster, why: Purpose<'_>, term: TermId) -> Option<TermId> {
    let KnownSealed(sealed) = &cluster.known_sealed;
    if sealed.lock().contains(&term) {
        return None;
    }
    if let Ok(Some((record, _))) = cluster.store.read::<TermRecord>(why, &keys::term(term)).await
        && (record.member.term, record.state) == (term, TermState::Sealed)
    {
        sealed.lock().insert(term);
        return None;
    }
    if !has_log(&cluster.store, why, term).await {
        return None;
    }
    cluster.read_term(term).await;
    Some(term)
}

/// A sweep leaves only seals. Those of a fence do not pass for such, since it may be unfinished.
async fn has_log(store: &Store, why: Purpose<'_>, term: TermId) -> bool {
    let is_no_seal = async |key: String| {
        let head = store.get(why, &key, Some(0..Label::BYTES)).await;
        !head.is_some_and(|it| Index::decode(&it.bytes).is_ok_and(|it| it.label == Label::Seal))
    };
    let cells = store.list(why, &keys::log(term), None).await;
    let reads = Vec::from_iter(cells.into_iter().map(&is_no_seal));
    stream::iter(reads).buffer_unordered(READS_AT_ONCE).any(std::future::ready).await
}
