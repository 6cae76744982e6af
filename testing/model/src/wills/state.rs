//! What the bucket and the terms hold, in the model of wills.

pub const TERMS: usize = 3;

/// A database's transactions, each as a digit that names the term which made it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct History(u16);

impl History {
    pub fn len(self) -> u32 {
        self.0.checked_ilog10().map_or(0, |digits| digits + 1)
    }

    pub fn and_one_by(self, term: u8) -> Self {
        Self(self.0 * 10 + u16::from(term) + 1)
    }

    pub fn includes(self, earlier: Self) -> bool {
        self.len() >= earlier.len() && self.0 / 10u16.pow(self.len() - earlier.len()) == earlier.0
    }
}

/// Its value is its version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub epoch: u8,
    pub revision: u8,
    pub owner: Option<u8>,
    pub history: History,
}

/// The commits of one epoch, which lead from one history to a longer one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Run {
    pub epoch: u8,
    pub from: History,
    pub to: History,
}

/// A term's record and its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stored {
    pub is_sealed: bool,
    /// The version of the database's record that the will lists.
    pub bequest: Option<Record>,
    /// `Some(None)` if the database is left to whoever claims it.
    pub heir: Option<Option<u8>>,
    pub log: Option<Run>,
}

impl Stored {
    /// `record`, with the commits that follow it in this log.
    pub fn replay(&self, record: Record) -> Record {
        let follows = |run: &Run| {
            run.epoch == record.epoch
                && record.history.includes(run.from)
                && run.to.includes(record.history)
        };
        Record { history: self.log.filter(follows).map_or(record.history, |run| run.to), ..record }
    }
}

/// A database that a term serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Open {
    /// The version on which its next swap is conditional.
    pub base: Record,
    pub latest: Record,
}

/// A term's holder, which does not know when it has been sealed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Holder {
    /// A record that it has read at any earlier time, or has taken from a will's sheet.
    pub copy: Option<Record>,
    pub open: Option<Open>,
    /// From and to.
    pub swap: Option<(Record, Record)>,
    /// What its next renewal will list, and what one that is on its way does.
    pub to_bequeath: Option<Record>,
    pub renewal: Option<Option<Record>>,
    pub has_taken: bool,
}

/// A backup, which reads a record, then the terms that it leads to, and then the record again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Backup {
    /// What had been acknowledged when it began.
    pub due: History,
    pub record: Record,
    /// So far. It has an owner while that term is still to be read.
    pub found: Record,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub record: Record,
    pub terms: [Stored; TERMS],
    pub holders: [Holder; TERMS],
    pub acknowledged: History,
    pub backup: Option<Backup>,
    pub is_backup_stale: bool,
    /// An owner that has not been sealed has found the record changed by another.
    pub is_contradicted: bool,
}

impl Default for State {
    /// The first term has just claimed the database.
    fn default() -> Self {
        let record = Record { epoch: 1, owner: Some(0), ..Record::default() };
        let mut holders = [Holder::default(); TERMS];
        holders[0].open = Some(Open { base: record, latest: record });
        Self {
            record,
            terms: Default::default(),
            holders,
            acknowledged: History::default(),
            backup: None,
            is_backup_stale: false,
            is_contradicted: false,
        }
    }
}

impl State {
    pub fn term(&self, term: u8) -> &Stored {
        &self.terms[usize::from(term)]
    }

    /// `None` unless the will of the record's owner lists it. Otherwise as [`Stored::heir`].
    pub fn bequest_of(&self, record: Record) -> Option<Option<Option<u8>>> {
        let owner = self.term(record.owner?);
        (owner.bequest == Some(record)).then_some(owner.heir)
    }

    pub fn heir_of(&self, record: Record) -> Option<u8> {
        self.bequest_of(record)??
    }

    /// With the commits in its owner's log.
    pub fn replayed(&self, record: Record) -> Record {
        record.owner.map_or(record, |owner| self.term(owner).replay(record))
    }

    /// What `heir` would have written, had it claimed the database.
    pub fn passed_to(&self, heir: u8, record: Record) -> Record {
        Record { epoch: record.epoch + 1, revision: 0, owner: Some(heir), ..self.replayed(record) }
    }

    /// The record as it counts: the heir's, if it has one.
    pub fn followed(&self, record: Record) -> Record {
        self.heir_of(record).map_or(record, |heir| self.passed_to(heir, record))
    }

    /// What the holders that can still answer would show.
    pub fn served(&self) -> impl Iterator<Item = Record> {
        let unsealed = self.holders.iter().zip(&self.terms).filter(|(_, term)| !term.is_sealed);
        unsealed.filter_map(|(holder, _)| Some(holder.open?.latest))
    }
}
