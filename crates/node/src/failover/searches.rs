//! Making the [deferred searches](crate::timeline::deferred) that are due.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use roost_format::{Damage, DeferredSearch, SearchId, Subject, TermId, keys};
use roost_protocol::scheduler::Account;
use roost_protocol::suspicion::sweeper;

use super::sweep::{DATABASES_AT_ONCE, sweep};
use crate::database::{Term, orphans, visits};
use crate::runtime::purpose::Purpose;
use crate::tenants::hoarding;
use crate::timeline::deferred::{FIRST_WAIT, defer_next};

const LIST_EVERY: Duration = Duration::from_secs(30);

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
        // They are listed in the order in which they are due.
        let listed = service.store.list_page(Purpose::Cleanup, keys::SEARCHES, None).await;
        let now_s = service.backend.clock.now().since_1970().as_secs();
        let ids = listed.iter().filter_map(|key| keys::search_of(key));
        for id in ids.filter(|id| id.due_s <= now_s && is_ours(id)) {
            make(&term, id).await;
        }
    }
}

async fn make(term: &Arc<Term>, id: SearchId) {
    let service = &term.service;
    let key = keys::search(id);
    match service.store.read::<DeferredSearch>(Purpose::Cleanup, &key).await {
        Ok(Some((found, _))) => {
            if search(term, &found.subject).await {
                defer_next(&service.backend, id, found).await;
            }
        }
        Ok(None) => return,
        Err(damaged) if matches!(damaged.damage, Damage::Newer(_)) => return,
        Err(damaged) => service.store.report_damage(&damaged, "its search is left to the scrubber"),
    }
    service.store.delete(Purpose::Cleanup, &[key]).await;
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
        Subject::Quota(tenant, name) => {
            let account = Account { tenant: tenant.clone(), database: name.clone() };
            return !hoarding::look_again(&service.quotas, account).await;
        }
    }
    true
}
