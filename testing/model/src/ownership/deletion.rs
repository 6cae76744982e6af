//! A deletion is a commit that is in no log: its owner releases the database with one more in the
//! record. Any commit after it re-creates the database. An import and a fork are the same step.

use super::state::{Commit, OpenDatabase, Record, Seat, State};
use super::{Flaw, Ownership, Step};
use crate::check::Next;
use crate::set::Set;
use crate::swap::Swap;

impl Ownership {
    pub(super) fn delete(
        &self,
        me: usize,
        held: OpenDatabase,
        now: &State,
        next: &mut Next<'_, Self>,
    ) {
        let number = now.commits.iter().flatten().count();
        let has_passed_the_gate = held.pending.is_empty() || self.has(Flaw::DeletionBeforeTheGate);
        if !self.deletes
            || number == self.commits
            || held.checkpoint.is_some()
            || !has_passed_the_gate
        {
            return;
        }
        let kept = if self.has(Flaw::DeletionStartsAfresh) { Set::EMPTY } else { held.database };
        let (base, database) = (held.base, kept | Set::of(number));
        let (revision, borrowed) = (base.revision + 1, Set::EMPTY);
        let deleted = Record { revision, owner: None, database, borrowed, ..base };
        next.step(Step::Delete(me), |s| {
            s.commits[number] =
                Some(Commit { term: me as u8, epoch: base.epoch, database, is_deletion: true });
            s.terms[me].seat =
                Seat::Held(OpenDatabase { checkpoint: Some(Swap::new(base, deleted)), ..held });
        });
    }
}
