//! One term's packs, from their rolling to the sweep, while a successor reads them.
//!
//! The commits are those of one database. Whatever is not below the published watermark is in segments,
//! and a sealer finds it there.

use stateright::Property;

use crate::check::{Checked, Next, Protocol};
use crate::set::Set;
use crate::swap::{Swap, Written};

/// Packs are numbered from zero by the holder, and from here by the sealers.
const OWN_PACKS: usize = 3;
const SEALERS: usize = 2;

const DURABLE: &str = "every durable commit can be recovered";
const PRESENT: &str = "every pack that the term's record names is there";
const NO_ALARM: &str = "a successor never takes a deleted pack for damage";

#[derive(Clone, Copy, Debug)]
pub struct Packs {
    /// No more than `OWN_PACKS`, as each may get a pack.
    pub commits: usize,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    LeaveOutBeforeTheCheckpointWins,
    PublishBeforeThePackIsWritten,
    DeleteBeforeTheRenewalWins,
    DeleteAfterALostRenewal,
    FencedBeforeTheLastPackIsWritten,
    SweepDeletesBeforeItsSwap,
    SuccessorReadsBeforeTheFence,
    SuccessorClaimsWithoutACondition,
    MissingPackIsDamage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Commit,
    Checkpoint,
    LandCheckpoint,
    HearCheckpoint(Written),
    Roll { absorbing: Set },
    WritePack,
    LandRenewal,
    HearRenewal(Written),
    Delete(usize),
    Freeze,
    WriteLastPack { sealer: usize },
    Fence { sealer: usize },
    Finish,
    Settle,
    DropPacks,
    ReadTerm,
    ReadDatabase,
    ReadPack(usize),
    Claim,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    database: Database,
    term: Term,
    stored: Set,
    contents: [Set; OWN_PACKS + SEALERS],
    /// The packs that somebody has decided to delete.
    doomed: Set,
    durable: Set,
    checkpoint: Option<Swap<Database>>,
    checkpointed: Set,
    packer: Packer,
    packs_written: u8,
    /// The sealers that have written a last pack.
    sealers: Set,
    successor: Successor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Database {
    /// By the successor or the sweep, so that the term's log counts no more.
    is_claimed: bool,
    commits: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Term {
    phase: Phase,
    packs: Set,
    below_watermark: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Open,
    Sealing,
    /// The packs hold the whole log. Successors may read them, and may not claim yet.
    Fenced,
    Sealed,
    /// Still sealed, as far as its record says. The sweep has seen to the database.
    Settled,
    Swept,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Packer {
    #[default]
    Idle,
    /// `unwritten` is the new pack, until it is in the bucket.
    Renewing {
        swap: Swap<Term>,
        unwritten: Set,
    },
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Successor {
    #[default]
    Idle,
    /// The roster's copy of the term's record may be of any age.
    Knows(Set),
    Reading {
        database: Database,
        packs: Set,
        unread: Set,
        found: Set,
    },
    Damaged,
    Done,
}

impl State {
    fn commits_in(&self, packs: Set) -> Set {
        packs.iter().fold(Set::EMPTY, |commits, pack| commits | self.contents[pack])
    }

    /// What would be left if every node died now.
    fn recoverable(&self) -> Set {
        if self.database.is_claimed {
            return self.database.commits;
        }
        let has_segments = self.term.phase < Phase::Fenced;
        let tail = if has_segments { self.durable - self.term.below_watermark } else { Set::EMPTY };
        (self.database.commits | self.commits_in(self.term.packs & self.stored) | tail).before_gap()
    }
}

impl Packs {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn hold(&self, now: &State, next: &mut Next<'_, Self>) {
        if now.durable.len() < self.commits
            && now.term.phase < Phase::Fenced
            && now.sealers.is_empty()
        {
            next.step(Step::Commit, |s| s.durable |= Set::of(s.durable.len()));
        }
        let Some(mut swap) = now.checkpoint else {
            if now.durable != now.checkpointed && !now.database.is_claimed {
                next.step(Step::Checkpoint, |s| {
                    let database = Database { is_claimed: false, commits: s.durable };
                    s.checkpoint = Some(Swap::new(s.database, database));
                    if self.has(Flaw::LeaveOutBeforeTheCheckpointWins) {
                        s.checkpointed = s.durable;
                    }
                });
            }
            return;
        };
        // A lost one counts too, as it does for a release.
        for written in swap.outcomes(now.database) {
            next.step(Step::HearCheckpoint(written), |s| {
                (s.checkpointed, s.checkpoint) = (swap.to.commits, None);
            });
        }
        if swap.can_land_on(now.database) {
            next.step(Step::LandCheckpoint, |s| {
                swap.land_on(&mut s.database);
                s.checkpoint = Some(swap);
            });
        }
    }

    fn roll(&self, now: &State, next: &mut Next<'_, Self>) {
        // The holder's own copy of its record, which a seal does not change.
        let known =
            Term { phase: Phase::Open, packs: now.term.packs & Set::below(OWN_PACKS), ..now.term };
        let needed = |commits: Set| commits - now.checkpointed;
        let live: Set =
            known.packs.iter().filter(|&p| !needed(now.contents[p]).is_empty()).collect();
        let fresh = needed(now.durable - known.below_watermark);
        let number = usize::from(now.packs_written);
        let new = if fresh.is_empty() { Set::EMPTY } else { Set::of(number) };
        for absorbing in live.suffixes().filter(|packs| packs.is_empty() || !new.is_empty()) {
            let packs = (live - absorbing) | new;
            let swap = Swap::new(known, Term { packs, below_watermark: now.durable, ..known });
            next.step(Step::Roll { absorbing }, |s| {
                if swap.to == known {
                    return;
                }
                if !new.is_empty() {
                    s.contents[number] = fresh | needed(now.commits_in(absorbing));
                    s.packs_written += 1;
                }
                if self.has(Flaw::DeleteBeforeTheRenewalWins) {
                    s.doomed |= known.packs - packs;
                }
                s.packer = Packer::Renewing { swap, unwritten: new };
            });
        }
    }

    fn renew(&self, now: &State, next: &mut Next<'_, Self>) {
        let Packer::Renewing { mut swap, unwritten } = now.packer else { return };
        next.step(Step::WritePack, |s| {
            s.stored |= unwritten;
            s.packer = Packer::Renewing { swap, unwritten: Set::EMPTY };
        });
        if !unwritten.is_empty() && !self.has(Flaw::PublishBeforeThePackIsWritten) {
            return;
        }
        for written in swap.outcomes(now.term) {
            next.step(Step::HearRenewal(written), |s| {
                s.packer = if written == Written::Won { Packer::Idle } else { Packer::Ended };
                if written == Written::Won || self.has(Flaw::DeleteAfterALostRenewal) {
                    s.doomed |= Set::below(s.packs_written.into()) - swap.to.packs;
                }
            });
        }
        if swap.can_land_on(now.term) {
            next.step(Step::LandRenewal, |s| {
                swap.land_on(&mut s.term);
                s.packer = Packer::Renewing { swap, unwritten };
            });
        }
    }

    fn seal_and_sweep(&self, now: &State, next: &mut Next<'_, Self>) {
        let tail = now.durable - now.term.below_watermark;
        for sealer in (0..SEALERS).filter(|_| now.term.phase != Phase::Open) {
            let pack = OWN_PACKS + sealer;
            if !now.sealers.contains(sealer) {
                next.step(Step::WriteLastPack { sealer }, |s| {
                    s.sealers |= Set::of(sealer);
                    s.contents[pack] = tail;
                    s.stored |= Set::of(pack);
                });
            }
            if now.term.phase == Phase::Sealing
                && (now.sealers.contains(sealer)
                    || self.has(Flaw::FencedBeforeTheLastPackIsWritten))
            {
                next.step(Step::Fence { sealer }, |s| {
                    s.term.phase = Phase::Fenced;
                    s.term.packs |= Set::of(pack);
                });
            }
        }
        let all = Set::below(OWN_PACKS + SEALERS);
        match now.term.phase {
            Phase::Open => next.step(Step::Freeze, |s| s.term.phase = Phase::Sealing),
            Phase::Sealing | Phase::Swept => {}
            // By either sealer. One with no wait left makes the two swaps as one.
            Phase::Fenced => next.step(Step::Finish, |s| s.term.phase = Phase::Sealed),
            // The races of this swap are in the model of ownership.
            Phase::Sealed => next.step(Step::Settle, |s| {
                s.term.phase = Phase::Settled;
                if now.recoverable() != now.database.commits {
                    s.database = Database { is_claimed: true, commits: now.recoverable() };
                }
                if self.has(Flaw::SweepDeletesBeforeItsSwap) {
                    s.doomed = all;
                }
            }),
            Phase::Settled => next.step(Step::DropPacks, |s| {
                (s.term.phase, s.term.packs, s.doomed) = (Phase::Swept, Set::EMPTY, all);
            }),
        }
    }

    fn inherit(&self, now: &State, next: &mut Next<'_, Self>) {
        let first = if self.has(Flaw::SuccessorReadsBeforeTheFence) {
            Phase::Sealing
        } else {
            Phase::Fenced
        };
        match now.successor {
            Successor::Idle if now.term.phase >= first => {
                next.step(Step::ReadTerm, |s| s.successor = Successor::Knows(s.term.packs));
            }
            Successor::Knows(packs) if !now.database.is_claimed => {
                next.step(Step::ReadDatabase, |s| {
                    s.successor = Successor::Reading {
                        database: s.database,
                        packs,
                        unread: packs,
                        found: Set::EMPTY,
                    };
                })
            }
            Successor::Reading { database, packs, unread, found } => {
                // The record may have been read before the term's, and the sweep have come between.
                if packs != now.term.packs && now.term.phase == Phase::Swept {
                    let none = Set::EMPTY;
                    let successor =
                        Successor::Reading { database, packs: none, unread: none, found: none };
                    next.step(Step::ReadTerm, |s| s.successor = successor);
                }
                for pack in unread.iter() {
                    let successor = if now.stored.contains(pack) {
                        let (unread, found) = (unread - Set::of(pack), found | now.contents[pack]);
                        Successor::Reading { database, packs, unread, found }
                    } else if packs != now.term.packs && !self.has(Flaw::MissingPackIsDamage) {
                        Successor::Idle
                    } else {
                        Successor::Damaged
                    };
                    next.step(Step::ReadPack(pack), |s| s.successor = successor);
                }
                if unread.is_empty() && now.term.phase >= Phase::Sealed {
                    let commits = (database.commits | found).before_gap();
                    let wins = now.database == database
                        || self.has(Flaw::SuccessorClaimsWithoutACondition);
                    next.step(Step::Claim, |s| {
                        s.successor = if wins { Successor::Done } else { Successor::Idle };
                        if wins {
                            s.database = Database { is_claimed: true, commits };
                        }
                    });
                }
            }
            _ => {}
        }
    }
}

impl Protocol for Packs {
    type State = State;
    type Step = Step;

    fn steps(&self, now: &State, next: &mut Next<'_, Self>) {
        self.hold(now, next);
        // After the sweep's swap, the holder's copy of its packs cannot be told from the record.
        if now.packer == Packer::Idle && now.term.phase != Phase::Swept {
            self.roll(now, next);
        }
        self.renew(now, next);
        self.seal_and_sweep(now, next);
        self.inherit(now, next);
        for pack in (now.doomed & now.stored).iter() {
            next.step(Step::Delete(pack), |s| s.stored = s.stored - Set::of(pack));
        }
    }

    fn properties() -> Vec<Property<Checked<Self>>> {
        type P = Property<Checked<Packs>>;
        vec![
            P::always(DURABLE, |_, s| s.recoverable().includes(s.durable)),
            P::always(PRESENT, |_, s| s.stored.includes(s.term.packs)),
            P::always(NO_ALARM, |_, s| s.successor != Successor::Damaged),
            P::sometimes("a merged pack leaves out what a checkpoint covers", |_, s| {
                s.term.packs == Set::of(1)
                    && s.contents[1] == Set::below(3) - Set::of(0)
                    && s.contents[0] == Set::below(2)
            }),
            P::sometimes("the holder deletes a pack after it was sealed", |_, s| {
                s.term.phase == Phase::Sealed && !(s.doomed & s.stored).is_empty()
            }),
            P::sometimes("a renewal lands, and passes for lost", |_, s| {
                s.packer == Packer::Ended
                    && s.term.below_watermark == s.durable
                    && s.term.packs.contains(0)
                    && s.doomed.is_empty()
                    && s.packs_written == 1
            }),
            P::sometimes(
                "a pack goes while a successor is reading",
                |_, s| matches!(s.successor, Successor::Reading { unread, .. } if !s.stored.includes(unread)),
            ),
            P::sometimes(
                "a checkpoint lands between a successor's reading and the seal",
                |_, s| {
                    let is_outdated =
                        |database| s.term.phase == Phase::Fenced && database != s.database;
                    matches!(s.successor, Successor::Reading { database, unread, .. } if unread.is_empty() && is_outdated(database))
                },
            ),
            P::sometimes("a successor claims from three packs", |_, s| {
                s.successor == Successor::Done && s.term.packs.len() >= 3
            }),
        ]
    }
}

#[cfg(test)]
mod tests;
