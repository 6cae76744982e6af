//! Keeping this term among a database's [earlier homes](super::earlier_homes) while the catalogue lacks its epoch.
//!
//! A new home asks the old one only for as long as an entry should take. If it takes longer, this term asks the new
//! home about the database, which therefore counts it as a rival and goes on asking back.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use roost_breaks::broken;
use roost_format::DatabaseName;

use super::Term;
use super::earlier_homes::LastEpoch;
use crate::cluster::envelope::ask;
use crate::cluster::messages::Message;
use crate::cluster::roster::Peer;
use crate::cluster::vouching;
use crate::world::{Instant, Runtime};

const CALLS_AT_ONCE: usize = 16;

/// An entry is overdue after a turn of the catalogue's parts. A home remembers a rival for over two.
#[derive(Default)]
pub(super) struct OverdueEntries {
    /// The databases whose entries had not landed at the last look.
    unvouched: BTreeSet<DatabaseName>,
    next_look: Instant,
}

impl OverdueEntries {
    /// For each round of maintenance.
    pub fn remind_homes(&mut self, term: &Arc<Term>) {
        let (cluster, now) = (&term.service.cluster, term.tasks.now());
        if now < self.next_look || broken!(AnOverdueEntryRemindsNoHome) {
            return;
        }
        let (turn, view) = (vouching::round(cluster), cluster.roster.view());
        let before = std::mem::replace(&mut self.unvouched, term.wal.epochs.lock().unvouched());
        self.next_look = now + turn;
        let if_moved = |name: &DatabaseName| {
            let home = view.home(name).filter(|it| it.member.term != term.id)?;
            Some(remind(term.clone(), home.clone(), name.clone()))
        };
        let calls = Vec::from_iter(before.intersection(&self.unvouched).filter_map(if_moved));
        if !calls.is_empty() {
            let (calls, tasks) =
                (stream::iter(calls).buffer_unordered(CALLS_AT_ONCE), term.tasks.clone());
            term.tasks.spawn(Runtime::Background, async move {
                _ = tasks.within(turn, calls.count()).await
            });
        }
    }
}

async fn remind(term: Arc<Term>, home: Arc<Peer>, name: DatabaseName) {
    let (cluster, relay) = (&term.service.cluster, home.route().relay);
    let question = Message::LastEpoch(name);
    _ = ask::<Option<LastEpoch>>(cluster, &home.member, relay.as_deref(), &question).await;
}
