//! The scrubber, which goes round the bucket in search of garbage that nothing leads to any more.
//!
//! Sweeps and deferred searches end, and a write may land later still. So each node lists the objects that
//! can be garbage, and holds each database's and each term's against its record. It makes one request in
//! each step however large the bucket is, so a larger one only takes longer. It begins at a random
//! place, so that neither a restart nor another node makes it repeat what was just done.
//!
//! It deletes only the notes of forks that have expired. What else it finds it passes to the sweep or to the search for orphans, which
//! look again and have their own evidence.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use roost_breaks::broken;
use roost_format::{DatabaseName, DatabaseRecord, TermId, TermRecord, TermState, keys};
use roost_protocol::ownership::{accounts_for, is_orphan};

use super::sweep::sweep;
use crate::database::{Service, forks, orphans, visits};
use crate::runtime::purpose::Purpose;
use crate::timeline::deferred::FIRST_WAIT;

const STEP: Duration = Duration::from_secs(10);
/// Layers are by far the most, and have half of the steps.
const TURNS: [usize; 6] = [0, 1, 0, 2, 0, 3];
/// A fork's note lasts for days, so its deletion is in no hurry.
const FORKS_STEP: Duration = Duration::from_secs(600);

pub(crate) async fn scrub(service: Arc<Service>) {
    join(find_garbage(service.clone()), forget_forks(&service)).await;
}

async fn find_garbage(service: Arc<Service>) {
    let mut walks = [keys::LAYERS, keys::LOGS, keys::PACKS, keys::OVERFLOWS].map(|root| {
        let after = Some(format!("{root}{:04x}", service.tasks.random() >> 48));
        Walk { root, after, listed: VecDeque::new() }
    });
    for turn in TURNS.into_iter().cycle() {
        service.tasks.sleep(STEP).await;
        // A node without a term may be cut off, and has no share of the budget.
        if service.term().is_some() {
            service.tasks.within(FIRST_WAIT, walks[turn].step(&service)).await;
        }
    }
}

/// Goes round the notes of forks, from a random place too.
async fn forget_forks(service: &Service) {
    let mut after = Some(format!("{}{:04x}", keys::FORKS, service.tasks.random() >> 48));
    loop {
        service.tasks.sleep(FORKS_STEP).await;
        if service.term().is_some() {
            after = service.backend.forget_forks(after).await;
        }
    }
}

/// The way round the keys under one prefix.
struct Walk {
    root: &'static str,
    /// Where the next page begins.
    after: Option<String>,
    /// What is left of the last page.
    listed: VecDeque<(Owner, Vec<String>)>,
}

/// Whose record says whether an object is needed.
#[derive(PartialEq)]
enum Owner {
    Database(DatabaseName),
    Term(TermId),
}

impl Walk {
    async fn step(&mut self, service: &Arc<Service>) {
        match self.listed.pop_front() {
            Some((Owner::Database(name), keys)) => scrub_layers(service, &name, &keys).await,
            Some((Owner::Term(term), keys)) => scrub_term(service, term, &keys).await,
            None => self.list(service).await,
        }
    }

    async fn list(&mut self, service: &Service) {
        let (page, next) =
            service.store.list_step(Purpose::Cleanup, self.root, self.after.as_deref()).await;
        self.after = next;
        for key in page {
            let database = keys::database_of_layer(&key).map(Owner::Database);
            let Some(owner) = database.or_else(|| keys::term_of_log_object(&key).map(Owner::Term))
            else {
                continue;
            };
            match self.listed.back_mut() {
                Some((last, keys)) if *last == owner => keys.push(key),
                // A living term looks after its own.
                _ if matches!(owner, Owner::Term(it) if service.cluster.roster.peer(it).is_some()) =>
                    {}
                _ => self.listed.push_back((owner, vec![key])),
            }
        }
    }
}

async fn scrub_layers(service: &Arc<Service>, name: &DatabaseName, listed: &[String]) {
    let read = service.store.read::<DatabaseRecord>(Purpose::Cleanup, &keys::database(name)).await;
    let Ok(Some((record, _))) = read else { return };
    if let Some(term) = service.term() {
        visits::replace_lost_note(&term, &record);
    }
    forks::review_any(service, &record).await;
    let parts =
        |keys: &[String]| Vec::from_iter(keys.iter().filter_map(|it| keys::part_of(name, it)));
    if !parts(listed).iter().any(|part| is_orphan(part.layer, &record)) {
        return;
    }
    // The page may be an hour old, and may have ended among this database's layers.
    let listed = service.store.list(Purpose::Cleanup, &keys::layers(name), None).await;
    if accounts_for(&record, &parts(&listed)) && !broken!(GcIntentsAreNotSearched) {
        orphans::remove(service, name).await;
    }
}

/// A term that is still among the members is left to its sweeper.
async fn scrub_term(service: &Arc<Service>, term: TermId, listed: &[String]) {
    let read = service.store.read::<TermRecord>(Purpose::Cleanup, &keys::term(term)).await;
    let Ok(Some((record, _))) = read else { return };
    let seals = Vec::from_iter(record.seals.iter().map(|&slot| record.key_of(slot)));
    if record.state == TermState::Sealed
        && listed.iter().any(|key| !seals.contains(key))
        && service.store.get(Purpose::Cleanup, &keys::member(term), None).await.is_none()
    {
        sweep(service, term).await;
    }
}
