//! Finding the terms that may own databases, although their entries under `members/` are gone.
//!
//! Those entries are only hints. That is enough while a database's record names its owner. If the record is
//! lost, the owner may be any term that is not sealed, and only `terms/` has them all. It also has those that
//! never joined, which stay open for good. But a term claims nothing before it has a read lease, and so a
//! segment in its log, which stays there until the term is sealed.
//!
//! A term whose record is gone too is still named by its [registration](super::peer_keys) under `peers/`, and from
//! format 5 on by the [catalogue], from which no single removal can take it unnoticed.

use std::collections::BTreeSet;

use futures::future::{join_all, join3};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roost_format::bundle::{Index, Label, is_empty_segment};
use roost_format::{TermId, TermRecord, TermState, keys};
use roost_protocol::log::WINDOW;

use super::Cluster;
use crate::runtime::purpose::Purpose;
use crate::storage::catalogue;
use crate::storage::store::{PAGE_KEYS, Store};
use crate::world::Object;

const READS_AT_ONCE: usize = 8;
/// As many pages as a request has time for at 500 ms each.
const MOST_REGISTRATIONS: usize = 20 * PAGE_KEYS;

/// The terms that a search has found sealed, so that one which runs out of time is not begun again from nothing.
/// It grows to one number for each term in the bucket.
#[derive(Default)]
pub(crate) struct KnownSealed(Mutex<BTreeSet<TermId>>);

/// Those whose records can be read are in the roster afterwards, and are watched like any other.
pub(crate) async fn find(cluster: &Cluster, why: Purpose<'_>, listed: &[TermId]) -> Vec<TermId> {
    // Pages come one after another, and an old fleet has more of them than a request has time for.
    let ranges = (0..16).map(|digit| format!("{}{digit:x}", keys::TERMS));
    let search = Search { cluster, why, seen: Mutex::new(listed.iter().copied().collect()) };
    let recorded = join_all(ranges.map(|prefix| search.under(prefix)));
    let (registered, catalogued) =
        (latest_registered(&cluster.store, why), catalogue::terms(&cluster.store, why));
    let (recorded, registered, catalogued) = join3(recorded, registered, catalogued).await;
    [recorded.concat(), search.among([registered, catalogued].concat()).await].concat()
}

/// Registrations are listed from the newest to the oldest.
async fn latest_registered(store: &Store, why: Purpose<'_>) -> Vec<TermId> {
    let listed = store.list_objects(why, keys::PEERS, None, MOST_REGISTRATIONS).await;
    listed.iter().filter_map(|it| keys::term_of_peer_key(&it.key)).collect()
}

struct Search<'a> {
    cluster: &'a Cluster,
    why: Purpose<'a>,
    /// The members, and the terms that have been looked at.
    seen: Mutex<BTreeSet<TermId>>,
}

impl Search<'_> {
    async fn under(&self, prefix: String) -> Vec<TermId> {
        let (mut found, mut after) = (Vec::new(), prefix.clone());
        let (store, digit) = (&self.cluster.store, &prefix[keys::TERMS.len()..]);
        loop {
            let mut page = store.list_page_for(self.why, keys::TERMS, digit, Some(&after)).await;
            page.retain(|it| it.key.starts_with(&prefix));
            let terms = page.iter().filter_map(|it| keys::term_of(&it.key)).collect();
            found.extend(self.among(terms).await);
            match page.last() {
                Some(last) if page.len() >= PAGE_KEYS => after.clone_from(&last.key),
                _ => return found,
            }
        }
    }

    /// Those of `terms` that may own a database, and have not been seen before.
    async fn among(&self, mut terms: Vec<TermId>) -> Vec<TermId> {
        terms.retain(|&term| self.seen.lock().insert(term));
        let judge = |term| if_it_may_own(self.cluster, self.why, term);
        let judged = stream::iter(Vec::from_iter(terms.into_iter().map(judge)));
        let judged: Vec<_> = judged.buffer_unordered(READS_AT_ONCE).collect().await;
        judged.into_iter().flatten().collect()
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
/// A term that never joined has only placeholders, and any other has replaced one in its first window.
async fn has_log(store: &Store, why: Purpose<'_>, term: TermId) -> bool {
    let cells = store.list(why, &keys::log(term), None).await;
    let head = async |key: &String| store.get(why, key, Some(0..Label::BYTES)).await;
    let mut heads = stream::iter(Vec::from_iter(cells.iter().map(&head))).buffered(READS_AT_ONCE);
    let mut placeholders = 0;
    while placeholders < WINDOW
        && let Some(head) = heads.next().await
    {
        let Some(Object { bytes, .. }) = head else { return true };
        if is_empty_segment(&bytes) {
            placeholders += 1;
        } else if !Index::decode(&bytes).is_ok_and(|it| it.label == Label::Seal) {
            return true;
        }
    }
    false
}
