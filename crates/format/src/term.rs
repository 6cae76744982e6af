//! `terms/<term>`: a node's lease, and the table of contents of its log.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::backup::Placeholder;
use crate::envelope::{Format, VERSION, parse, unwrap, wrap};
use crate::v1::Unfinished;
use crate::{
    Cell, Damage, DatabaseName, Ring, SealNote, Slot, Stored, Superseded, TermId, Will, keys,
};

/// Who holds a term, and where to reach them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub term: TermId,
    /// The node's stable name, which places databases.
    pub name: String,
    pub address: String,
    /// By the wall clock, so only good for guessing which of two terms with one name is alive.
    pub started_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TermState {
    Open,
    /// The packs and the watermark are frozen, and the holder's next renewal fails.
    Sealing,
    /// The log's content is fixed and is all in the packs, but its holder may still have a read lease.
    /// Successors can make ready.
    Fenced,
    /// The term's databases may be claimed.
    Sealed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TermRecord {
    pub member: Member,
    /// Rises with every swap, so that no two versions have the same bytes.
    #[serde(deserialize_with = "crate::ids::count")]
    pub revision: u64,
    pub state: TermState,
    pub packs: Vec<PackRef>,
    pub ring: Ring,
    /// The first slot that may hold something that no pack does.
    pub watermark: Slot,
    /// Until fenced without a loss: the cells that may be empty, although a slot below the watermark had its place in
    /// them, as those of a young log that have no placeholder yet. A holder that shuts down adds all in which nothing has landed from the watermark on.
    pub unwritten: Vec<Cell>,
    /// The databases that may have layers which this term was going to name or to delete.
    pub gc_intents: Vec<DatabaseName>,
    /// Once fenced: the slots that hold seals, which are never deleted.
    pub seals: Vec<Slot>,
    /// Once fenced: what the sealer could not read, and nobody has since.
    pub losses: Vec<Loss>,
    /// The database records that need commits which the log has dropped.
    pub superseded: Superseded,
    /// How many claims the term has won. Each is counted in its database's record first, and neither
    /// kind of record is ever deleted. So if all terms count more than all databases do, some
    /// database's record is an older copy, although nothing else may be left to show it.
    pub wakes: u64,
    /// Once it is no longer open: why.
    pub seal_note: Option<SealNote>,
    /// Until fenced: for each slot that the holder may use next, the store's version of the needless
    /// object in its cell. A sealer can take such a slot without being able to read it.
    #[serde(deserialize_with = "crate::envelope::appended")]
    pub needless: Vec<(Slot, String)>,
    /// The holder's `--zone`. It only orders watchers, so a build that drops it does no harm.
    #[serde(
        default,
        deserialize_with = "crate::envelope::appended",
        skip_serializing_if = "Option::is_none"
    )]
    pub zone: Option<String>,
    /// Only while the holder cannot count on a majority. It only decides who seals, so a build that drops it does no harm either.
    #[serde(default, deserialize_with = "crate::envelope::appended", skip_serializing)]
    pub side: Option<Side>,
    /// Only in format 5. It is stored before all the rest, and is left out of news.
    #[serde(skip)]
    pub will: Will,
    /// Likewise, and after the will.
    #[serde(skip)]
    pub incumbency: Incumbency,
}

/// What a wake needs to tell which other terms may have been the homes of a sealed term's databases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incumbency {
    /// By the holder's wall clock.
    pub renewed_ms: u64,
    /// Once sealed: when the oldest term started that the sealer knew to be alive. An older one has probably died
    /// too, so nobody asks whether it has taken this one's place. If it does, it waits for its catalogue entries.
    pub stand_ins_from_ms: u64,
}

/// Fields are told apart by their places, so a zone that is absent must be written if a side follows it.
impl Serialize for TermRecord {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct UpToZone<'a>(#[serde(with = "TermRecord")] &'a TermRecord);
        match (&self.zone, &self.side) {
            (_, None) => UpToZone(self).serialize(to),
            (None, side) => (UpToZone(self), &self.zone, side).serialize(to),
            (Some(_), side) => (UpToZone(self), side).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for TermRecord {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::deserialize(from)
    }
}

/// One side of a split, as one of its nodes sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    pub clients: Clients,
    /// Those that it reaches among the fleet's lowest terms, in order.
    pub terms: Vec<TermId>,
}

/// Whether clients reach a side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Clients {
    None,
    /// Requests from before the split are waiting. Their clients may have been cut off too.
    Earlier,
    /// A request has come since the split.
    New,
}

impl TermState {
    /// Whether a seal has been begun and not finished.
    pub fn is_being_sealed(self) -> bool {
        matches!(self, Self::Sealing | Self::Fenced)
    }
}

impl TermRecord {
    pub fn open(member: Member, ring: Ring) -> Self {
        Self {
            member,
            revision: 0,
            state: TermState::Open,
            packs: Vec::new(),
            ring,
            watermark: ring.first_slot(),
            unwritten: Vec::new(),
            gc_intents: Vec::new(),
            seals: Vec::new(),
            losses: Vec::new(),
            superseded: Superseded::default(),
            wakes: 0,
            seal_note: None,
            needless: Vec::new(),
            zone: None,
            side: None,
            will: Will::default(),
            incumbency: Incumbency::default(),
        }
    }

    pub fn key_of(&self, slot: Slot) -> String {
        keys::cell(self.member.term, self.ring.cell(slot))
    }

    /// Whether the holder knew that the slot's cell has an object. Nothing deletes one before the term
    /// is sealed, so if it is empty then somebody has removed what may have been this slot's segment.
    pub fn has_written_cell_of(&self, slot: Slot) -> bool {
        let cell = self.ring.cell(slot);
        u64::from(cell.0) < self.watermark.0 && !self.unwritten.contains(&cell)
    }

    /// The version of the needless object in the slot's cell, if the holder has announced one.
    pub fn announced(&self, slot: Slot) -> Option<&String> {
        self.needless.iter().find(|(its_slot, _)| *its_slot == slot).map(|(_, version)| version)
    }

    /// A loss that may have been of this database's commits.
    pub fn loss_of(&self, name: &DatabaseName) -> Option<&Loss> {
        self.losses
            .iter()
            .find(|loss| loss.database.as_ref().is_none_or(|database| database == name))
    }

    /// The record's next version, as yet unchanged.
    #[must_use]
    pub fn revised(&self) -> Self {
        Self { revision: self.revision + 1, ..self.clone() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    pub term: TermId,
    /// The term itself, or its sealer.
    pub writer: TermId,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackRef {
    pub id: PackId,
    /// Where its index ends.
    pub head_bytes: u64,
}

/// Commits that may have been acknowledged, and whose only segment was damaged or removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub slot: Slot,
    /// `None` if there is no telling whose they were.
    pub database: Option<DatabaseName>,
    /// The store's version of the object, if there is no telling even whether the slot was free.
    pub version: Option<String>,
}

impl Stored for TermRecord {
    const KIND: [u8; 4] = *b"term";

    fn encode(&self) -> Bytes {
        if self.will == Will::default() && self.incumbency == Incumbency::default() {
            wrap(Self::KIND, VERSION, self)
        } else {
            wrap(Self::KIND, Format::V5 as u8, &(&self.will, self.incumbency, self))
        }
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        match Format::of(Self::KIND, bytes) {
            Ok((Format::V5, body)) => {
                parse(body).map(|(will, incumbency, rest)| Self { will, incumbency, ..rest })
            }
            _ => unwrap(Self::KIND, VERSION, bytes),
        }
    }
}

/// `fleet`: what all nodes share. The first node to start creates it.
#[derive(Clone, Serialize, Deserialize)]
pub struct FleetRecord {
    pub secret: [u8; 32],
    /// Its envelope bears this version, so other objects may too.
    #[serde(skip, default = "earliest")]
    pub format: Format,
    /// Before format 4 it is not stored, and is the default.
    #[serde(skip)]
    pub layout: keys::Layout,
}

fn earliest() -> Format {
    Format::V2
}

impl Stored for FleetRecord {
    const KIND: [u8; 4] = *b"flet";

    fn encode(&self) -> Bytes {
        let Self { secret, format, layout } = self;
        if *format >= Format::V4 {
            wrap(Self::KIND, *format as u8, &(secret, layout))
        } else {
            wrap(Self::KIND, *format as u8, secret)
        }
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        match Format::of(Self::KIND, bytes) {
            Ok((format, body)) if format >= Format::V4 => {
                parse(body).map(|(secret, layout)| Self { secret, format, layout })
            }
            Ok((format, body)) => Ok(Self { format, ..parse(body)? }),
            Err(Damage::Misplaced) => Err(match Placeholder::decode(bytes) {
                Ok(Placeholder::Backup { .. }) => Damage::IsABackup,
                Ok(Placeholder::Restore { .. }) => Damage::HalfConverted,
                Err(_) if Unfinished::decode(bytes).is_ok() => Damage::HalfConverted,
                Err(_) => Damage::Misplaced,
            }),
            Err(damage) => Err(damage),
        }
    }
}
