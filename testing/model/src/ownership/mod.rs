//! One database among several terms: claims, checkpoints, releases, deletions and the sweep.
//!
//! A log is the set of commits that have landed in it, and sealing it fixes that set in one step. Any
//! term may be sealed at any time, and never finds out: it goes on claiming, committing and
//! checkpointing, and acknowledges whatever did land, with no clock to stop it.

mod deletion;
mod state;

use stateright::Property;

use self::state::{Commit, OpenDatabase, Phase, Record, Seat, State, Sweep};
use crate::check::{Checked, Next, Protocol};
use crate::set::Set;
use crate::swap::{Swap, Written};

const DURABLE: &str = "every acknowledged commit can be recovered";
const SERIAL: &str = "what can be recovered is one history";
const CURRENT: &str =
    "an open term that serves the database is its owner and has all that was acknowledged";
const UNDISTURBED: &str = "an open term never finds its record changed by another";
const GATED: &str = "a record holds only commits that have been in a log, and deletions";

#[derive(Clone, Copy, Debug)]
pub struct Ownership {
    pub terms: usize,
    pub commits: usize,
    pub epochs: u8,
    /// In each epoch, with the release.
    pub checkpoints: u8,
    pub sweeps: bool,
    pub deletes: bool,
    /// A claim may borrow commits, and a sealed owner deletes those that it takes to be checkpointed.
    pub borrows: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    ClaimWithoutASeal,
    ClaimKeepsTheReplayInMemory,
    ReplayPastAGap,
    LostClaimIsServed,
    ResumeAfterAnUnknownRelease,
    PackBeforeTheCheckpointWins,
    RefusalIsTakenForALoss,
    LostReleaseIsAContradiction,
    SweepWithoutSettling,
    SweepGivesUpOnALostSwap,
    DeletionBeforeTheGate,
    DeletionStartsAfresh,
    DeletionKeepsTheEpochOpen,
    LostDeletionIsAcknowledged,
    SweepIgnoresBorrowers,
    LenderTakesItsReleaseForOvertaken,
}

/// The number is that of a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Read(usize),
    Claim(usize),
    Commit(usize),
    LandCommit(usize, Set),
    Checkpoint(usize),
    Release(usize),
    Delete(usize),
    LandSwap(usize),
    Hear(usize, Written),
    Pack(usize),
    Seal(usize),
    Settle(usize),
    LandSettlement,
    HearSettlement(Written),
    DropPacks(usize),
}

impl Ownership {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The databases that a claim over `read` could begin with.
    fn inherit(&self, s: &State, read: Record, dead: usize) -> impl Iterator<Item = Set> + use<> {
        let term = s.terms[dead];
        let of_epoch = s.commits_in(term.log).filter(|(_, commit)| commit.epoch == read.epoch);
        let replayed = match self.flaw {
            Some(Flaw::ReplayPastAGap) => read.database | of_epoch.map(|(n, _)| n).collect(),
            _ => s.replay(read, term.log),
        };
        let may = term.phase >= Phase::Sealed || self.has(Flaw::ClaimWithoutASeal);
        // After the sweep, it depends on whether the packs were read, or cached, in time.
        let without_packs = (term.phase == Phase::Swept).then_some(read.database);
        may.then_some(replayed).into_iter().chain(without_packs)
    }

    fn wake(&self, me: usize, now: &State, next: &mut Next<'_, Self>) {
        match now.terms[me].seat {
            // A successor also reads while the seal is under way. If the record is the same afterwards it
            // might as well have read then, and if not its claim is lost.
            Seat::Empty => {
                let is_claimable = |owner: u8| {
                    self.inherit(now, now.record, owner.into()).next().is_some()
                        || usize::from(owner) == me
                };
                if now.record.epoch < self.epochs && now.record.owner.is_none_or(is_claimable) {
                    next.step(Step::Read(me), |s| {
                        let term = &mut s.terms[me];
                        (term.phase, term.seat) =
                            (term.phase.max(Phase::Open), Seat::Read(s.record));
                    });
                }
            }
            Seat::Read(read) => {
                let mut claim = |database| {
                    let is_kept = self.has(Flaw::ClaimKeepsTheReplayInMemory);
                    let in_logs = read.borrowed | (database - read.database);
                    let borrowed = (self.borrows && !in_logs.is_empty()).then_some(in_logs);
                    for borrowed in borrowed.into_iter().chain([Set::EMPTY]) {
                        let claimed = Record {
                            epoch: read.epoch + 1,
                            revision: 0,
                            owner: Some(me as u8),
                            database: if is_kept { read.database } else { database },
                            borrowed,
                        };
                        let seat = Seat::Claiming(Swap::new(read, claimed), database);
                        next.step(Step::Claim(me), |s| s.terms[me].seat = seat);
                    }
                };
                match read.owner.map(usize::from).filter(|&owner| owner != me) {
                    None => claim(read.database),
                    Some(dead) => self.inherit(now, read, dead).for_each(claim),
                }
            }
            Seat::Claiming(mut swap, database) => {
                for written in swap.outcomes(now.record) {
                    let held = OpenDatabase {
                        base: swap.to,
                        database,
                        pending: Set::EMPTY,
                        checkpoint: None,
                    };
                    let serves = written == Written::Won || self.has(Flaw::LostClaimIsServed);
                    let seat = if serves { Seat::Held(held) } else { Seat::Empty };
                    next.step(Step::Hear(me, written), |s| s.terms[me].seat = seat);
                }
                if swap.can_land_on(now.record) {
                    next.step(Step::LandSwap(me), |s| {
                        swap.land_on(&mut s.record);
                        s.terms[me].seat = Seat::Claiming(swap, database);
                    });
                }
            }
            Seat::Held(_) | Seat::Resigned => {}
        }
    }

    fn serves(&self, held: &OpenDatabase) -> bool {
        let is_deleting =
            held.checkpoint.is_some_and(|swap| !held.database.includes(swap.to.database));
        !held.is_releasing()
            || self.has(Flaw::ResumeAfterAnUnknownRelease)
            || (is_deleting && self.has(Flaw::DeletionKeepsTheEpochOpen))
    }

    fn commit(&self, me: usize, held: OpenDatabase, now: &State, next: &mut Next<'_, Self>) {
        let number = now.commits.iter().flatten().count();
        if number < self.commits && self.serves(&held) {
            next.step(Step::Commit(me), |s| {
                let database = held.database | Set::of(number);
                let pending = held.pending | Set::of(number);
                s.commits[number] = Some(Commit {
                    term: me as u8,
                    epoch: held.base.epoch,
                    database,
                    is_deletion: false,
                });
                s.terms[me].seat = Seat::Held(OpenDatabase { database, pending, ..held });
            });
        }
        if now.terms[me].phase == Phase::Open {
            for commit in held.pending.iter().map(Set::of) {
                next.step(Step::LandCommit(me, commit), |s| {
                    let held = OpenDatabase { pending: held.pending - commit, ..held };
                    s.terms[me].log |= commit;
                    s.logged |= commit;
                    s.terms[me].seat = Seat::Held(held);
                    s.acknowledged |= held.durable();
                });
            }
        }
    }

    fn checkpoint(&self, me: usize, held: OpenDatabase, now: &State, next: &mut Next<'_, Self>) {
        let Some(mut swap) = held.checkpoint else {
            let mut send = |step, owner, database| {
                let (revision, borrowed) = (held.base.revision + 1, Set::EMPTY);
                let record = Record { revision, owner, database, borrowed, ..held.base };
                next.step(step, |s| {
                    let checkpoint = Some(Swap::new(held.base, record));
                    s.terms[me].seat = Seat::Held(OpenDatabase { checkpoint, ..held });
                    if self.has(Flaw::PackBeforeTheCheckpointWins) {
                        s.terms[me].checkpointed |= database & s.terms[me].log;
                    }
                });
            };
            if held.base.revision < self.checkpoints {
                // A cut may have been made at any earlier time, and has waited at the gate since.
                for later in (held.durable() - held.base.database).suffixes() {
                    send(Step::Checkpoint(me), held.base.owner, held.durable() - later);
                }
                if held.pending.is_empty() {
                    send(Step::Release(me), None, held.database);
                }
            }
            return;
        };
        let refused =
            (swap.landed && self.has(Flaw::RefusalIsTakenForALoss)).then_some(Written::Lost);
        for written in swap.outcomes(now.record).chain(refused) {
            let was_claimed = held.is_releasing()
                && now.record.epoch > swap.to.epoch
                && (!now.is_lender(me) || self.has(Flaw::LenderTakesItsReleaseForOvertaken))
                && !self.has(Flaw::LostReleaseIsAContradiction);
            next.step(Step::Hear(me, written), |s| {
                if written == Written::Won || self.has(Flaw::LostDeletionIsAcknowledged) {
                    s.acknowledged |= swap.to.database & s.deletions();
                }
                let term = &mut s.terms[me];
                if written == Written::Lost && !was_claimed {
                    s.contradicted |= term.phase == Phase::Open;
                    term.seat = Seat::Resigned;
                    return;
                }
                if term.phase == Phase::Open {
                    term.checkpointed |= swap.to.database & term.log;
                } else if self.borrows {
                    term.log = term.log - swap.to.database;
                }
                let rebased = OpenDatabase { base: swap.to, checkpoint: None, ..held };
                term.seat = if held.is_releasing() { Seat::Empty } else { Seat::Held(rebased) };
            });
        }
        if swap.can_land_on(now.record) {
            next.step(Step::LandSwap(me), |s| {
                swap.land_on(&mut s.record);
                s.terms[me].seat = Seat::Held(OpenDatabase { checkpoint: Some(swap), ..held });
            });
        }
    }

    fn sweep(&self, now: &State, next: &mut Next<'_, Self>) {
        match now.sweep {
            Sweep::Idle => {
                for dead in (0..self.terms).filter(|&t| now.terms[t].phase == Phase::Sealed) {
                    let read = now.record;
                    let is_lender = now.is_lender(dead) && !self.has(Flaw::SweepIgnoresBorrowers);
                    let owner = read.owner.map(|owner| now.terms[usize::from(owner)]);
                    if is_lender && owner.is_some_and(|owner| owner.phase == Phase::Open) {
                        continue;
                    }
                    let database = now.recoverable();
                    let is_settled =
                        !is_lender && (read.owner != Some(dead as u8) || database == read.database);
                    let settled = Record { epoch: read.epoch + 1, database, ..Record::default() };
                    let sweep = if is_settled || self.has(Flaw::SweepWithoutSettling) {
                        Sweep::Settled(dead as u8)
                    } else {
                        Sweep::Settling(dead as u8, Swap::new(read, settled))
                    };
                    next.step(Step::Settle(dead), |s| s.sweep = sweep);
                }
            }
            Sweep::Settling(dead, mut swap) => {
                for written in swap.outcomes(now.record) {
                    let is_over =
                        written == Written::Won || self.has(Flaw::SweepGivesUpOnALostSwap);
                    let sweep = if is_over { Sweep::Settled(dead) } else { Sweep::Idle };
                    next.step(Step::HearSettlement(written), |s| s.sweep = sweep);
                }
                if swap.can_land_on(now.record) {
                    next.step(Step::LandSettlement, |s| {
                        swap.land_on(&mut s.record);
                        s.sweep = Sweep::Settling(dead, swap);
                    });
                }
            }
            Sweep::Settled(dead) => next.step(Step::DropPacks(dead.into()), |s| {
                (s.terms[usize::from(dead)].phase, s.sweep) = (Phase::Swept, Sweep::Idle);
            }),
        }
    }
}

impl Protocol for Ownership {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        for (me, term) in now.terms[..self.terms].iter().enumerate() {
            self.wake(me, now, next);
            if let Seat::Held(held) = term.seat {
                self.commit(me, held, now, next);
                self.checkpoint(me, held, now, next);
                self.delete(me, held, now, next);
            }
            match term.phase {
                // Terms are alike, so they may as well be born in order.
                Phase::Unborn => break,
                Phase::Open => {
                    next.step(Step::Pack(me), |s| {
                        let term = &mut s.terms[me];
                        (term.log, term.checkpointed) = (term.log - term.checkpointed, Set::EMPTY);
                    });
                    next.step(Step::Seal(me), |s| {
                        let term = &mut s.terms[me];
                        (term.phase, term.checkpointed) = (Phase::Sealed, Set::EMPTY);
                    });
                }
                Phase::Sealed | Phase::Swept => {}
            }
        }
        if self.sweeps {
            self.sweep(now, next);
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Ownership>>;
        fn owner(s: &State) -> Option<(usize, Phase)> {
            s.record.owner.map(usize::from).map(|owner| (owner, s.terms[owner].phase))
        }
        fn checkpoints(s: &State) -> impl Iterator<Item = (Phase, Swap<Record>)> {
            (0..s.terms.len())
                .filter_map(|t| Some((s.terms[t].phase, s.open_database(t)?.checkpoint?)))
        }
        vec![
            P::always(DURABLE, |_, s| s.recoverable().includes(s.acknowledged)),
            P::always(SERIAL, |_, s| s.is_one_history(s.recoverable())),
            P::always(CURRENT, |m, s| {
                (0..s.terms.len()).filter(|&t| s.terms[t].phase == Phase::Open).all(|t| {
                    s.open_database(t).filter(|held| m.protocol.serves(held)).is_none_or(|held| {
                        s.record.owner == Some(t as u8) && held.database.includes(s.acknowledged)
                    })
                })
            }),
            P::always(UNDISTURBED, |_, s| !s.contradicted),
            P::always(GATED, |_, s| s.logged.includes(s.record.database - s.deletions())),
            P::sometimes(
                "a third term serves the commits of two that never checkpointed",
                |_, s| {
                    let logs = [s.terms[0].log, s.terms[1].log];
                    let is_inherited =
                        |log: Set| !log.is_empty() && s.record.database.includes(log);
                    let never_swapped =
                        |t| s.open_database(t).is_some_and(|held| held.base.revision == 0);
                    logs.into_iter().all(is_inherited)
                        && (0..3).all(never_swapped)
                        && checkpoints(s).next().is_none()
                },
            ),
            P::sometimes("a swept term's claim lands, over another's commits", |_, s| {
                owner(s).is_some_and(|(owner, phase)| {
                    let by_other = |(_, commit): (_, Commit)| usize::from(commit.term) != owner;
                    let is_landing = matches!(s.terms[owner].seat, Seat::Claiming(..));
                    phase == Phase::Swept
                        && is_landing
                        && s.commits_in(s.acknowledged).any(by_other)
                })
            }),
            P::sometimes("a sealed term's checkpoint spoils a claim", |_, s| {
                let is_spoiled = |seat| {
                    matches!(seat, Seat::Claiming(swap, _)
                        if swap.from.epoch == s.record.epoch && swap.from != s.record)
                };
                s.terms.iter().any(|term| is_spoiled(term.seat))
            }),
            P::sometimes("a release is claimed before its reply comes", |_, s| {
                checkpoints(s).any(|(phase, swap)| {
                    phase == Phase::Open && swap.landed && s.record.epoch > swap.to.epoch
                })
            }),
            P::sometimes("a commit beyond a gap is left behind", |_, s| {
                let is_left = |(_, commit): (_, Commit)| commit.epoch < s.record.epoch;
                s.terms.iter().any(|term| s.commits_in(term.log - s.record.database).any(is_left))
            }),
            P::sometimes("a commit is in the record and in no log", |_, s| {
                !s.terms.iter().fold(s.acknowledged, |rest, term| rest - term.log).is_empty()
            }),
            P::sometimes("a successor's claim beats the sweep's", |_, s| {
                matches!(s.sweep, Sweep::Settling(_, swap)
                    if !swap.landed && s.record.epoch == swap.to.epoch && s.record != swap.to)
            }),
            P::sometimes("a deleted database is written again by another term", |_, s| {
                s.commits_in(s.acknowledged).any(|(_, commit)| {
                    let mut earlier = s.commits_in(commit.database & s.deletions());
                    earlier.any(|(_, it)| it.term != commit.term && it.database.len() > 1)
                })
            }),
            P::sometimes("a sealed term's deletion loses to a claim", |_, s| {
                checkpoints(s).any(|(_, swap)| {
                    let is_deletion =
                        !((swap.to.database - swap.from.database) & s.deletions()).is_empty();
                    is_deletion && !swap.landed && s.record.epoch > swap.to.epoch
                })
            }),
        ]
    }
}

#[cfg(test)]
mod tests;
