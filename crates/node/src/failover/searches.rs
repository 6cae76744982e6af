//! Making the [deferred searches](crate::timeline::deferred) that are due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use futures::{FutureExt, StreamExt, stream};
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

/// Whether another search must follow one that has been made.
#[derive(PartialEq)]
enum Again {
    Never,
    /// In case a write lands late.
    Later,
    /// It has left work undone.
    Soon,
}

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
    let mut others = Vec::new();
    for note in reads.collect::<Vec<_>>().await.into_iter().flatten() {
        if let Some((parent, _)) = note.1.subject.fork() {
            by_parent.entry(parent.clone()).or_default().push(note);
        } else {
            others.push(note);
        }
    }
    let review = |(parent, notes)| review_pins(term, parent, notes);
    let searches = async {
        for note in others {
            let again = search(term, &note.1).await;
            finish(term, note, again).await;
        }
    };
    let reviews = stream::iter(by_parent).for_each_concurrent(NOTES_AT_ONCE, review).boxed();
    join(searches.boxed(), reviews).await;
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

async fn finish(term: &Term, (id, made): Note, again: Again) {
    if again != Again::Never {
        defer_next(&term.service.backend, id, made, again == Again::Later).await;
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
        let again = match &kept {
            Some(kept) if !kept.iter().any(is_awaited) => Again::Never,
            // The swap that it waits for has most likely been lost.
            Some(_) if note.1.age >= 2 * FIRST_WAIT => Again::Later,
            _ => Again::Soon,
        };
        finish(term, note, again)
    };
    stream::iter(notes).for_each_concurrent(NOTES_AT_ONCE, finish).await;
}

/// What fails, or takes until another could be due, is left for that.
async fn search(term: &Arc<Term>, DeferredSearch { subject, age }: &DeferredSearch) -> Again {
    let (service, tasks) = (&term.service, &term.service.tasks);
    match subject {
        Subject::Layers(names) => {
            let searches = Vec::from_iter(names.iter().map(|name| clear(term, name, *age).boxed()));
            let ends: Vec<_> =
                stream::iter(searches).buffer_unordered(DATABASES_AT_ONCE).collect().await;
            if ends.contains(&false) {
                return Again::Soon;
            }
        }
        Subject::Term(dead) => _ = tasks.within(FIRST_WAIT, sweep(service, *dead)).await,
        Subject::Visits(names) => {
            visits::visit_all(term, names).await;
            return Again::Never;
        }
        Subject::NewFork { .. } | Subject::ReturnedLoan(_) => {
            unreachable!("they are reviewed together")
        }
        Subject::Quota(tenant, name) => {
            let account = Account { tenant: tenant.clone(), database: name.clone() };
            if hoarding::look_again(&service.quotas, account).await {
                return Again::Never;
            }
        }
    }
    Again::Later
}

/// Whether it left nothing undone.
async fn clear(term: &Term, name: &DatabaseName, age: Duration) -> bool {
    let clear = async {
        // A pin costs a read of its fork's record, so later searches leave those to the scrubber.
        let is_reviewed = age > 2 * FIRST_WAIT || forks::review_all(&term.service, name).await;
        orphans::remove(&term.service, name).await && is_reviewed
    };
    term.service.tasks.within(FIRST_WAIT, clear).await == Some(true)
}
