//! Inheriting a database with no swap of its record, beside everyone who does swap it.
//!
//! An owner lists its record in its *will* by a renewal, and withdraws it by another before it swaps. Once the
//! owner is sealed, one swap of its term's record names an heir, and from then on the record counts as the heir's claim.
//!
//! Every term may claim, sweep, checkpoint, release and replace, and goes on trying after its seal. A checkpoint
//! stands for a fork's pin too, and a replacement for a deletion, an import, a restore or a fork's arrival.

mod state;
#[cfg(test)]
mod tests;

use stateright::Property;

use self::state::{Backup, Holder, Open, Record, Run, State, TERMS};
use crate::check::{Checked, Next, Protocol};

const ONE_OWNER: &str = "at most one term that can answer has the database open";
const FRESH: &str = "an owner shows all that was acknowledged";
const KEPT: &str = "the bucket holds all that was acknowledged";
const GLANCED: &str = "a record with no owner is the whole database";
const BACKED_UP: &str = "a backup has all that was acknowledged before it began";
const UNDISTURBED: &str = "nobody changes the record of an owner that has not been sealed";

#[derive(Clone, Copy, Debug)]
pub struct Wills {
    pub transactions: u32,
    pub epochs: u8,
    /// The first so many terms make wills.
    pub testators: u8,
    /// Otherwise a term that is sealed only finishes what it has sent or has open, which makes far fewer states.
    pub sealed_terms_wake: bool,
    pub has_backup: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The owner sends a swap of this kind before the bucket has its withdrawal.
    SwapWhileListed(Kind),
    /// It goes by its last renewal that has landed, although one that lists the record is on its way.
    ForgetARenewalInFlight,
    ListDuringASwap,
    /// An heir lists a database that it has not swapped yet.
    BequeathAnInheritance,
    NameAnHeirBeforeTheSeal,
    NameAnHeirTwice,
    /// An heir takes any version of the record, and not only the one that is listed.
    InheritByName,
    InheritTwice,
    ClaimBeforeAnHeirIsNamed,
    ClaimFromALivingHeir,
    SweepFromALivingHeir,
    SkipADeadHeirsLog,
    /// A sweep takes the naming of an heir for evidence that the testator's log is needless.
    SweepTheTestatorEarly,
    /// It takes a record that does not name the heir for evidence that the heir's log is.
    SweepTheHeirEarly,
    BackUpWithoutTheHeir,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Checkpoint,
    Release,
    Replacement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Commit(u8),
    Bequeath(u8),
    Withdraw(u8),
    SendRenewal(u8),
    LandRenewal(u8),
    Send(u8, Kind),
    EndSwap(u8),
    Seal(u8),
    NameHeir(u8, Option<u8>),
    Read(u8),
    ReadSheet(u8),
    Inherit(u8),
    Claim(u8),
    ClaimAndRelease(u8),
    DropLog(u8),
    BeginBackup,
    ReadTerm,
    EndBackup,
}

impl Wills {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn owner_steps(&self, now: &State, term: u8, open: Open, next: &mut Next<'_, Self>) {
        let at = usize::from(term);
        let (holder, stored, Open { base, latest }) = (now.holders[at], now.terms[at], open);
        let longer = latest.history.and_one_by(term);
        let may_grow = longer.len() <= self.transactions;
        if may_grow && !stored.is_sealed {
            next.step(Step::Commit(term), |s| {
                let run = stored.log.filter(|run| run.epoch == latest.epoch);
                let from = run.map_or(latest.history, |run| run.from);
                s.terms[at].log = Some(Run { epoch: latest.epoch, from, to: longer });
                let latest = Record { history: longer, ..latest };
                (s.holders[at].open, s.acknowledged) = (Some(Open { base, latest }), longer);
            });
        }
        let is_its_own = base.epoch == latest.epoch;
        if term < self.testators
            && !stored.is_sealed
            && (holder.swap.is_none() || self.has(Flaw::ListDuringASwap))
            && (is_its_own || self.has(Flaw::BequeathAnInheritance))
        {
            let listed = if is_its_own { base } else { now.followed(base) };
            next.step(Step::Bequeath(term), |s| s.holders[at].to_bequeath = Some(listed));
        }
        next.step(Step::Withdraw(term), |s| s.holders[at].to_bequeath = None);

        let is_withdrawn = stored.bequest.is_none()
            && (holder.renewal.flatten().is_none() || self.has(Flaw::ForgetARenewalInFlight));
        let may_send = |kind| {
            holder.swap.is_none()
                && holder.to_bequeath.is_none()
                && (is_withdrawn || self.has(Flaw::SwapWhileListed(kind)))
        };
        let revised = Record { revision: latest.revision + 1, ..latest };
        let released = Record { owner: None, ..revised };
        for (kind, to, is_possible) in [
            (Kind::Checkpoint, revised, latest.revision == 0),
            (Kind::Release, released, true),
            (Kind::Replacement, Record { history: longer, ..released }, may_grow),
        ] {
            if is_possible && may_send(kind) {
                next.step(Step::Send(term, kind), |s| {
                    s.holders[at].swap = Some((base, to));
                    s.holders[at].open.take_if(|_| to.owner.is_none());
                });
            }
        }
    }

    /// A renewal and a seal are swaps of one object, so no renewal lands after the seal.
    fn renewal_steps(now: &State, term: u8, next: &mut Next<'_, Self>) {
        let at = usize::from(term);
        let Holder { to_bequeath, renewal, .. } = now.holders[at];
        match renewal {
            _ if now.terms[at].is_sealed => {}
            Some(listed) => next.step(Step::LandRenewal(term), |s| {
                (s.terms[at].bequest, s.holders[at].renewal) = (listed, None);
            }),
            None if to_bequeath == now.terms[at].bequest => {}
            None => {
                next.step(Step::SendRenewal(term), |s| s.holders[at].renewal = Some(to_bequeath))
            }
        }
    }

    fn end_swap(s: &mut State, term: u8, (from, to): (Record, Record)) {
        let at = usize::from(term);
        let (holder, has_won) = (&mut s.holders[at], s.record == from);
        holder.swap = None;
        if !has_won {
            s.is_contradicted |= holder.open.take().is_some() && !s.terms[at].is_sealed;
            return;
        }
        s.record = to;
        // A replacement is acknowledged by its swap.
        if to.history.len() > s.acknowledged.len() {
            s.acknowledged = to.history;
        }
        let history = holder.open.map_or(to.history, |open| open.latest.history);
        holder.open = to.owner.map(|_| Open { base: to, latest: Record { history, ..to } });
    }

    /// For a term that neither has the database open nor is swapping its record.
    fn waking_steps(&self, now: &State, term: u8, next: &mut Next<'_, Self>) {
        let at = usize::from(term);
        next.step(Step::Read(term), |s| s.holders[at].copy = Some(now.record));
        for listed in now.terms.iter().filter_map(|it| it.bequest) {
            next.step(Step::ReadSheet(term), |s| s.holders[at].copy = Some(listed));
        }
        let Some(found) = now.holders[at].copy.filter(|it| it.epoch < self.epochs) else { return };
        let heir = match found.owner {
            Some(owner) if self.has(Flaw::InheritByName) => now.term(owner).heir.flatten(),
            _ => now.heir_of(found),
        };
        let is_heir = heir == Some(term);
        if is_heir && (!now.holders[at].has_taken || self.has(Flaw::InheritTwice)) {
            next.step(Step::Inherit(term), |s| {
                let open = Some(Open { base: found, latest: now.passed_to(term, found) });
                s.holders[at] = Holder { open, has_taken: true, copy: None, ..now.holders[at] };
            });
        }
        let is_over = |record: Record| record.owner.is_none_or(|it| now.term(it).is_sealed);
        let is_undecided = now.bequest_of(found) == Some(None);
        if !is_over(found) || is_undecided && !self.has(Flaw::ClaimBeforeAnHeirIsNamed) {
            return;
        }
        // An heir that prefers a swap claims the record as any successor would.
        let from = if is_heir { found } else { now.followed(found) };
        let history = match self.has(Flaw::SkipADeadHeirsLog) {
            true => now.replayed(found).history,
            false => now.replayed(from).history,
        };
        for (step, owner, flaw) in [
            (Step::Claim(term), Some(term), Flaw::ClaimFromALivingHeir),
            (Step::ClaimAndRelease(term), None, Flaw::SweepFromALivingHeir),
        ] {
            if is_over(from) || self.has(flaw) {
                let to = Record { epoch: from.epoch + 1, revision: 0, owner, history };
                next.step(step, |s| {
                    let holder = &mut s.holders[at];
                    (holder.swap, holder.copy) = (Some((found, to)), None);
                    holder.has_taken |= is_heir;
                });
            }
        }
    }

    /// What anyone may do to a term.
    fn failover_steps(&self, now: &State, term: u8, next: &mut Next<'_, Self>) {
        let (at, stored) = (usize::from(term), now.term(term));
        next.step(Step::Seal(term), |s| {
            let holder = &mut s.holders[at];
            (s.terms[at].is_sealed, holder.renewal) = (true, None);
            holder.copy.take_if(|_| !self.sealed_terms_wake);
        });
        if stored.bequest.is_some()
            && (stored.is_sealed || self.has(Flaw::NameAnHeirBeforeTheSeal))
            && (stored.heir.is_none() || self.has(Flaw::NameAnHeirTwice))
        {
            let others = (0..TERMS as u8).filter(|&other| other != term);
            for heir in others.map(Some).chain([None]) {
                next.step(Step::NameHeir(term, heir), |s| s.terms[at].heir = Some(heir));
            }
        }
        let Some(run) = stored.log.filter(|_| stored.is_sealed) else { return };
        let needs_it = |record: Record| (record.owner, record.epoch) == (Some(term), run.epoch);
        let is_needed = needs_it(now.record) && !self.has(Flaw::SweepTheTestatorEarly)
            || needs_it(now.followed(now.record)) && !self.has(Flaw::SweepTheHeirEarly);
        if !is_needed {
            next.step(Step::DropLog(term), |s| s.terms[at].log = None);
        }
    }

    fn backup_steps(&self, now: &State, next: &mut Next<'_, Self>) {
        let Some(backup @ Backup { due, record, found }) = now.backup else {
            let backup = Backup { due: now.acknowledged, record: now.record, found: now.record };
            return next.step(Step::BeginBackup, |s| s.backup = Some(backup));
        };
        if found.owner.is_none() {
            return next.step(Step::EndBackup, |s| {
                s.is_backup_stale |= s.record == record && !found.history.includes(due);
                s.backup = None;
            });
        }
        let found = match now.heir_of(found).filter(|_| !self.has(Flaw::BackUpWithoutTheHeir)) {
            Some(heir) => now.passed_to(heir, found),
            None => Record { owner: None, ..now.replayed(found) },
        };
        next.step(Step::ReadTerm, |s| s.backup = Some(Backup { found, ..backup }));
    }
}

impl Protocol for Wills {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        for (term, holder) in (0..).zip(now.holders) {
            let may_wake = self.sealed_terms_wake || !now.term(term).is_sealed;
            match holder.open {
                Some(open) => self.owner_steps(now, term, open, next),
                None if holder.swap.is_none() && may_wake => self.waking_steps(now, term, next),
                None => {}
            }
            if let Some(swap) = holder.swap {
                next.step(Step::EndSwap(term), |s| Self::end_swap(s, term, swap));
            }
            Self::renewal_steps(now, term, next);
            self.failover_steps(now, term, next);
        }
        if self.has_backup {
            self.backup_steps(now, next);
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Wills>>;
        vec![
            P::always(ONE_OWNER, |_, s| s.served().count() <= 1),
            P::always(FRESH, |_, s| s.served().all(|it| it.history.includes(s.acknowledged))),
            P::always(KEPT, |_, s| {
                s.replayed(s.followed(s.record)).history.includes(s.acknowledged)
            }),
            P::always(GLANCED, |_, s| {
                s.record.owner.is_some()
                    || s.record.history.includes(s.acknowledged) && s.served().count() == 0
            }),
            P::always(BACKED_UP, |_, s| !s.is_backup_stale),
            P::always(UNDISTURBED, |_, s| !s.is_contradicted),
            P::sometimes("a dead heir's swap races a claim, with a commit in each log", |_, s| {
                s.heir_of(s.record).is_some_and(|heir| {
                    let racers =
                        s.holders.iter().filter(|it| it.swap.is_some_and(|it| it.0 == s.record));
                    s.term(heir).is_sealed
                        && s.terms.iter().filter(|it| it.log.is_some()).count() == 2
                        && racers.count() == 2
                })
            }),
            P::sometimes("an heir's heir serves", |_, s| {
                let has_inherited = |at: usize| s.holders[at].has_taken;
                has_inherited(1) && has_inherited(2) && s.served().count() == 1
            }),
        ]
    }
}
