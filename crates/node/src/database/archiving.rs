//! When a term writes [archives](crate::timeline::archives), and when it collects them.

use std::sync::Arc;
use std::time::Duration;

use roost_format::TermId;
use roost_protocol::archiving::Outlook;
use roost_protocol::maintenance::Standing;
use roost_protocol::suspicion::sweeper;
use tokio::sync::Semaphore;

use super::Term;
use super::open::OpenDatabase;
use crate::timeline::archives;
use crate::world::{Instant, Runtime};

/// One that stalls does not stop the others.
const WRITTEN_AT_ONCE: usize = 3;
/// The least and the most time between two collections.
const COLLECTED_EVERY: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(600));
/// A node that has had surplus memory within this long will soon have some again.
const PRESSED_FOR: Duration = Duration::from_secs(10);

pub(super) struct Archiver {
    writes: Arc<Semaphore>,
    /// Until then, any database may be checkpointed or put to sleep for its memory.
    pressed_until: Instant,
}

impl Archiver {
    pub fn new() -> Self {
        Self {
            writes: Arc::new(Semaphore::new(WRITTEN_AT_ONCE)),
            pressed_until: Instant::default(),
        }
    }

    /// Begins the archives that are due in this round of maintenance.
    pub fn begin(&mut self, term: &Term, databases: &[Arc<OpenDatabase>], standings: &[Standing]) {
        let (service, config) = (&term.service, &term.service.config);
        if service.cluster.retain().keeps_nothing() || service.store.is_congested() {
            return;
        }
        let now = term.tasks.now();
        if service.memory.surplus_bytes() > 0 {
            self.pressed_until = now + PRESSED_FOR;
        }
        let outlook =
            Outlook { sleep_after: config.sleep_after, is_pressed: now < self.pressed_until };
        let all = databases.iter().zip(standings);
        let mut candidates = Vec::from_iter(all.filter_map(|(database, standing)| {
            config.archives.candidate(database, standing, outlook)
        }));
        while let Ok(permit) = self.writes.clone().try_acquire_owned()
            && let chosen @ [_, ..] = &config.archives.next_archive(&mut candidates)[..]
        {
            let databases = Vec::from_iter(chosen.iter().map(|it| it.database.clone()));
            databases.iter().for_each(|it| it.timeline.begin_archiving());
            let (backend, bytes) =
                (service.backend.clone(), chosen.iter().map(|it| it.bytes).sum());
            term.tasks.spawn(Runtime::Background, async move {
                let timelines = Vec::from_iter(databases.iter().map(|it| &it.timeline));
                let archive = archives::Draft::of(&backend, &timelines, bytes).await;
                // A write may stall, and must not keep a database's memory or its layers meanwhile.
                let weak = Vec::from_iter(databases.iter().map(Arc::downgrade));
                drop(databases);
                for (database, archived) in weak.iter().zip(archive.write(&backend).await) {
                    if let Some(database) = database.upgrade() {
                        database.timeline.handle_archived(archived);
                    }
                }
                drop(permit);
            });
        }
    }
}

/// One node collects for the fleet. Should two ever do, they do no harm.
pub(super) async fn collect_archives(term: Arc<Term>) {
    let service = &term.service;
    loop {
        let every = service.cluster.retain().step().clamp(COLLECTED_EVERY.0, COLLECTED_EVERY.1);
        term.tasks.sleep(every).await;
        let peers = service.cluster.roster.open_terms();
        let able = peers.iter().filter(|peer| peer.is_reachable()).map(|peer| peer.member.term);
        if sweeper(TermId(0), able) == Some(term.id) {
            archives::collect(&service.backend).await;
        }
    }
}
