//! One database's record, and what each term knows and has logged of the database.

use crate::set::Set;
use crate::swap::Swap;

pub const TERMS: usize = 3;
pub const COMMITS: usize = 3;

/// Commits are numbered in the order in which they were made, by whichever term. A database is the
/// set of those that it holds, and its transaction number is their count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub record: Record,
    pub terms: [Term; TERMS],
    pub sweep: Sweep,
    pub commits: [Option<Commit>; COMMITS],
    /// The commits whose replies may have left.
    pub acknowledged: Set,
    pub logged: Set,
    /// A term that is open has found its database's record changed by another.
    pub contradicted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub epoch: u8,
    pub revision: u8,
    pub owner: Option<u8>,
    pub database: Set,
    /// Those of its commits that a claim has left in their terms' logs.
    pub borrowed: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Commit {
    pub term: u8,
    pub epoch: u8,
    /// With this commit in it.
    pub database: Set,
    /// The commits before it stay in the set, as their keys and their count do in the record.
    pub is_deletion: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Term {
    pub phase: Phase,
    pub seat: Seat,
    /// What a sealer would find, in packs and segments.
    pub log: Set,
    /// What packs may leave out.
    pub checkpointed: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    #[default]
    Unborn,
    Open,
    Sealed,
    Swept,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Seat {
    #[default]
    Empty,
    Read(Record),
    /// With the database that it will serve.
    Claiming(Swap<Record>, Set),
    Held(OpenDatabase),
    Resigned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OpenDatabase {
    /// The record as this term last wrote it.
    pub base: Record,
    pub database: Set,
    /// Its commits that are not in the log yet.
    pub pending: Set,
    pub checkpoint: Option<Swap<Record>>,
}

impl OpenDatabase {
    pub fn is_releasing(&self) -> bool {
        self.checkpoint.is_some_and(|swap| swap.to.owner.is_none())
    }

    pub fn durable(&self) -> Set {
        self.pending.iter().next().map_or(self.database, |gap| self.database & Set::below(gap))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Sweep {
    #[default]
    Idle,
    Settling(u8, Swap<Record>),
    Settled(u8),
}

impl State {
    pub fn open_database(&self, term: usize) -> Option<&OpenDatabase> {
        match &self.terms[term].seat {
            Seat::Held(open_database) => Some(open_database),
            _ => None,
        }
    }

    pub fn commits_in(&self, numbers: Set) -> impl Iterator<Item = (usize, Commit)> {
        numbers.iter().filter_map(|number| Some((number, self.commits[number]?)))
    }

    pub fn deletions(&self) -> Set {
        let all = self.commits_in(Set::below(COMMITS));
        all.filter(|(_, commit)| commit.is_deletion).map(|(number, _)| number).collect()
    }

    /// The record's database, and then the commits of its epoch in `log`, up to the first that is missing.
    pub fn replay(&self, record: Record, log: Set) -> Set {
        self.commits_in(log).fold(record.database, |database, (number, commit)| {
            let is_next =
                commit.epoch == record.epoch && commit.database.len() == database.len() + 1;
            if is_next { database | Set::of(number) } else { database }
        })
    }

    /// What would be left if every node died now.
    pub fn recoverable(&self) -> Set {
        let owner = self.record.owner.map(|owner| self.terms[usize::from(owner)]);
        let log = owner.filter(|owner| owner.phase != Phase::Swept).map(|owner| owner.log);
        self.replay(self.record, log.unwrap_or_default()) - self.gone(self.record.borrowed)
    }

    /// Those of `commits` that can no longer be read from their terms' logs.
    pub fn gone(&self, commits: Set) -> Set {
        let is_gone = |&(number, commit): &(usize, Commit)| {
            let term = self.terms[usize::from(commit.term)];
            term.phase == Phase::Swept || !term.log.contains(number)
        };
        self.commits_in(commits).filter(is_gone).map(|(number, _)| number).collect()
    }

    pub fn is_lender(&self, term: usize) -> bool {
        self.commits_in(self.record.borrowed).any(|(_, commit)| usize::from(commit.term) == term)
    }

    /// Whether each commit in it was made on top of exactly those before it.
    pub fn is_one_history(&self, database: Set) -> bool {
        let is_on_top = |(number, commit): (usize, Commit)| {
            commit.database == database & Set::below(number + 1)
        };
        self.commits_in(database).all(is_on_top)
    }
}
