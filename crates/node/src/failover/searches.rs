//! Making the [deferred searches](crate::timeline::deferred) that are due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use roost_format::{
    Damage, DatabaseName, DeferredSearch, ForkId, PinUse, SearchId, Subject, TermId, keys,
};
use roost_protocol::scheduler::Account;
use roost_protocol::suspicion::sweeper;

use super::sweep::{DATABASES_AT_ONCE, sweep};
use crate::database::{Term, forks, orphans, visits};
use crate::runtime::purpose::Purpose;
use crate::storage::store::PAGE_KEYS;
use crate::tenants::hoarding;
use crate::timeline::deferred::{FIRST_WAIT, defer_next};

const LIST_EVERY: Duration = Duration::from_secs(30);
const NOTES_AT_ONCE: usize = 16;

type Note = (SearchId, DeferredSearch);

/// One node makes each. Should two ever do, they do no harm.
pub(crate) async fn make_deferred_searches(term: Arc<Term>) {
    let service = &term.service;
    let is_ours = |id: &SearchId| {
        let peers = service.cluster.roster.open_terms();
        let able = peers.iter().filter(|peer| peer.is_reachable()).map(|peer| peer.member.term);
        sweeper(TermId(id.number), able) == Some(term.id)
    };
    loop {
        term.tasks.sleep_about(LIST_EVERY).await;
        let (now_s, mut after) = (service.backend.clock.now().since_1970().as_secs(), None);
        loop {
            // They are listed in the order in which they are due.
            let mut page =
                service.store.list_page(Purpose::Cleanup, keys::SEARCHES, after.as_deref()).await;
            let ids = page.iter().filter_map(|key| keys::search_of(key));
            let due = Vec::from_iter(ids.filter(|id| id.due_s <= now_s));
            let has_more = due.len() >= PAGE_KEYS;
            make(&term, due.into_iter().filter(is_ours).collect()).await;
            after = page.pop();
            if !has_more {
                break;
            }
        }
    }
}

/// The notes about one parent's forks are dealt with together, since each would swap its record.
async fn make(term: &Arc<Term>, ids: Vec<SearchId>) {
    let reads = stream::iter(ids).map(|id| read(term, id)).buffered(NOTES_AT_ONCE);
    let mut by_parent = BTreeMap::<_, Vec<Note>>::new();
    for note in reads.collect::<Vec<_>>().await.into_iter().flatten() {
        if let Some((parent, _)) = note.1.subject.fork() {
            by_parent.entry(parent.clone()).or_default().push(note);
        } else {
            let is_repeated = search(term, &note.1.subject).await;
            finish(term, note, is_repeated).await;
        }
    }
    let review = |(parent, notes)| review_pins(term, parent, notes);
    stream::iter(by_parent).for_each_concurrent(NOTES_AT_ONCE, review).await;
}

async fn read(term: &Term, id: SearchId) -> Option<Note> {
    let (store, key) = (&term.service.store, keys::search(id));
    match store.read::<DeferredSearch>(Purpose::Cleanup, &key).await {
        Ok(found) => return Some((id, found?.0)),
        Err(damaged) if matches!(damaged.damage, Damage::Newer(_)) => return None,
        Err(damaged) => store.report_damage(&damaged, "its search is left to the scrubber"),
    }
    store.delete(Purpose::Cleanup, &[key]).await;
    None
}

async fn finish(term: &Term, (id, made): Note, is_repeated: bool) {
    if is_repeated {
        defer_next(&term.service.backend, id, made).await;
    }
    term.service.store.delete(Purpose::Cleanup, &[keys::search(id)]).await;
}

async fn review_pins(term: &Term, parent: DatabaseName, notes: Vec<Note>) {
    let children = notes.iter().filter_map(|(_, it)| Some(it.subject.fork()?.1.clone())).collect();
    let review = forks::review(&term.service, &parent, children);
    let kept = term.service.tasks.within(FIRST_WAIT, review).await.flatten();
    let finish = |note: Note| {
        let is_awaited = |(pin, found): &(ForkId, PinUse)| match &note.1.subject {
            Subject::ReturnedLoan(fork) => pin == fork,
            new => new.fork() == Some((&pin.parent, &pin.child)) && *found == PinUse::Undecided,
        };
        let is_repeated = kept.as_ref().is_none_or(|kept| kept.iter().any(is_awaited));
        finish(term, note, is_repeated)
    };
    stream::iter(notes).for_each_concurrent(NOTES_AT_ONCE, finish).await;
}

/// Returns whether another should follow. What fails, or takes until that could be due, is left for it.
async fn search(term: &Arc<Term>, subject: &Subject) -> bool {
    let (service, tasks) = (&term.service, &term.service.tasks);
    match subject {
        Subject::Layers(names) => {
            let remove = |name| tasks.within(FIRST_WAIT, orphans::remove(service, name));
            let searches: Vec<_> =
                names.iter().map(|name| async move { remove(name).await }).collect();
            stream::iter(searches).buffer_unordered(DATABASES_AT_ONCE).count().await;
        }
        Subject::Term(dead) => _ = tasks.within(FIRST_WAIT, sweep(service, *dead)).await,
        Subject::Visits(names) => {
            visits::visit_all(term, names).await;
            return false;
        }
        Subject::NewFork { .. } | Subject::ReturnedLoan(_) => {
            unreachable!("they are reviewed together")
        }
        Subject::Quota(tenant, name) => {
            let account = Account { tenant: tenant.clone(), database: name.clone() };
            return !hoarding::look_again(&service.quotas, account).await;
        }
    }
    true
}
