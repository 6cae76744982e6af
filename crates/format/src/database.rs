//! `entities/<hash>/<name>`: who owns a database, and the top of its state.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{Format, parse, wrap_padded};
use crate::summary::{Quiet, Summary};
use crate::{Additions, Identity, earlier};
use crate::{
    Age, DatabaseName, Epoch, IdempotencyBlock, LayerId, LayerRef, NewLayer, PART_BYTES,
    PackedPage, PageNo, Stored,
};
use crate::{AtHome, Damage, History, LayerIndex, Life, Secret, TermId, Timestamp, TxId, keys};

/// A record that would hold more than this sends the colder part to a layer.
pub const MAX_INLINE_BYTES: usize = 160 << 10;
/// What stays in the record then.
const HOT_BYTES: usize = 64 << 10;

/// The database's state is its layers, then the pages here, then the commits that it has `borrowed`, and
/// then the later ones that bear `epoch` in the log of `owner`.
///
/// The record carries the newest and hottest pages itself. So the read that a wake needs anyway
/// brings them along, and a small database is one object that is checkpointed by one write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseRecord {
    pub name: DatabaseName,
    pub epoch: Epoch,
    /// `None` once released.
    pub owner: Option<TermId>,
    /// Rises with each swap within the epoch, so that no two versions have the same bytes.
    #[serde(deserialize_with = "crate::ids::count")]
    pub revision: u64,
    /// The database's creation marker is known to be in the bucket.
    pub has_marker: bool,
    pub txid: TxId,
    /// The latest transaction that replaced all the contents: a deletion, an import or a fork.
    pub replaced: TxId,
    pub age: Age,
    /// Without pages it is no database at all, rather than an empty one. Its first page makes it one.
    pub is_void_if_empty: bool,
    #[serde(deserialize_with = "crate::page::page_count")]
    pub page_count: u32,
    /// Numbers the records that `owner` has written, of all its databases. See [`Superseded`](crate::Superseded).
    /// A backup's record has no owner, and [names its fleet](Self::is_made_for) here.
    pub serial: u64,
    /// How many claims have given it an owner. See [`TermRecord::wakes`](crate::TermRecord::wakes).
    #[serde(deserialize_with = "crate::ids::count")]
    pub wakes: u64,
    /// Newest first.
    pub layers: Vec<LayerRef>,
    /// Hottest first.
    pub pages: Vec<(PageNo, PackedPage)>,
    /// Oldest first, and all newer than those in layers.
    pub idempotency_records: Vec<IdempotencyBlock>,
    /// Oldest first. Only a claim's record has any, and only as it is stored: a replay takes them in.
    #[serde(skip)]
    pub borrowed: Vec<Borrowed>,
    #[serde(skip)]
    pub life: Life,
}

/// Commits that a claim has left in a sealed term's log, because to write them again would have taken too long.
/// They begin after the record's `txid`, or after those that were borrowed before them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Borrowed {
    pub term: TermId,
    pub epoch: Epoch,
    pub last: TxId,
}

impl DatabaseRecord {
    /// What a name stands for before its first use.
    pub fn unused(name: DatabaseName) -> Self {
        Self {
            name,
            epoch: Epoch(0),
            owner: None,
            revision: 0,
            has_marker: false,
            txid: TxId(0),
            replaced: TxId(0),
            age: Age::default(),
            is_void_if_empty: false,
            page_count: 0,
            serial: 0,
            wakes: 0,
            layers: Vec::new(),
            pages: Vec::new(),
            idempotency_records: Vec::new(),
            borrowed: Vec::new(),
            life: Life::default(),
        }
    }

    /// The format of the commits of its epoch. Those that it has borrowed may be of an earlier one.
    pub fn format(&self) -> Format {
        match &self.life {
            Life { additions: Some(_), .. } => Format::V5,
            Life { key: Some(_), .. } => Format::V4,
            _ => Format::V3,
        }
    }

    /// `None` before format 5.
    pub fn additions(&self) -> Option<&Additions> {
        self.life.additions.as_ref()
    }

    pub fn additions_mut(&mut self) -> Option<&mut Additions> {
        self.life.additions.as_mut()
    }

    /// `None` before format 5.
    pub fn identity(&self) -> Option<Identity> {
        self.additions().map(|additions| additions.identity)
    }

    /// See [`Folded::due_ms`](crate::Folded::due_ms).
    pub fn due_ms(&self) -> Option<u64> {
        self.additions()?.folded.due_ms
    }

    /// Whether no commit has looked for timers in its pages, so that [`Self::due_ms`] says nothing of those.
    pub fn has_unread_timers(&self) -> bool {
        self.page_count > 0
            && self.additions().is_none_or(|it| it.folded.timers.waiting == crate::Waiting::Unread)
    }

    /// The last transaction that it holds or has borrowed. Its owner's log goes on from there.
    pub fn last_txid(&self) -> TxId {
        self.borrowed.last().map_or(self.txid, |borrowed| borrowed.last)
    }

    pub fn history(&self) -> &History {
        &self.life.history
    }

    pub fn set_history(&mut self, history: History) {
        self.life.history = history;
    }

    /// Whether its history needs no swap to expire, because it keeps nothing but runs in archives.
    pub fn history_expires_by_itself(&self) -> bool {
        let mut layers = self.history().inline_spans().flat_map(|span| &span.layers);
        self.history().is_all_archived() && layers.all(|layer| self.has_layer(layer.id))
    }

    /// Whether the record itself names the object. A closed span that has been flushed may name others,
    /// but none that has been among the record's layers since the open span began.
    pub fn names(&self, object: LayerId) -> bool {
        self.has_layer(object)
            || self.forks().keeps(object) && !roost_breaks::broken!(APinKeepsNothing)
            || self.history().names(object) && !roost_breaks::broken!(AMergeDeletesABase)
    }

    pub fn has_layer(&self, layer: LayerId) -> bool {
        self.layers.iter().any(|named| named.id == layer)
    }

    /// Whether `key` is that of a part of one of its layers.
    pub fn names_key(&self, key: &str) -> bool {
        let is_at_home_of = |layer: &LayerRef| {
            let (home, object) = layer.at_home(&self.name);
            keys::part_of(&home, key).is_some_and(|part| part.layer == object.id)
        };
        keys::part_of(&self.name, key).is_some_and(|part| self.names(part.layer))
            || self.layers.iter().any(is_at_home_of)
    }

    /// Whether the name stands for a database, when the database has this many pages.
    pub fn exists_with(&self, page_count: u32) -> bool {
        page_count > 0 || !self.is_void_if_empty
    }

    /// Whether only the creation marker can tell if the name's first claim created a database.
    pub fn rests_on_marker(&self) -> bool {
        !self.has_marker && !self.is_void_if_empty && self.page_count == 0
    }

    pub fn head(&self) -> RecordHead {
        let Self {
            epoch,
            owner,
            revision,
            has_marker,
            txid,
            replaced,
            age,
            is_void_if_empty,
            page_count,
            ..
        } = *self;
        RecordHead {
            name: self.name.clone(),
            _epoch: epoch,
            owner,
            revision,
            has_marker,
            txid,
            _replaced: replaced,
            _age: age,
            is_void_if_empty,
            page_count,
            announces_deletion: self.life.announces_deletion,
            quiet: self.history().quiet(),
        }
    }

    /// Makes this the next version of the record, which tells listings to ask the owner.
    pub fn announce_deletion(&mut self) {
        self.revision += 1;
        self.life.announces_deletion = true;
    }

    /// What its commits in logs are encrypted under.
    pub fn life_key(&self) -> Option<&Secret> {
        self.life.key.as_ref()
    }

    /// Whether the name may have had data that is not erased with any key.
    pub fn has_plain_past(&self) -> bool {
        self.life.key.is_none() || self.life.has_plain_past
    }

    /// The index of one of its layers, if that takes no read.
    pub fn index_of(&self, layer: &LayerRef) -> Option<LayerIndex> {
        layer.index(self.life.map_of(layer.id)?).ok()
    }

    pub fn inline_bytes(&self) -> usize {
        self.pages.iter().map(|(_, page)| page.stored_bytes()).sum::<usize>()
            + self.idempotency_records.iter().map(IdempotencyBlock::stored_bytes).sum::<usize>()
    }

    /// Takes out the pages that belong in a layer: none while the record is small, and otherwise
    /// all but the hottest.
    pub fn spill(&mut self) -> Option<Vec<(PageNo, PackedPage)>> {
        if self.inline_bytes() <= MAX_INLINE_BYTES {
            return None;
        }
        let mut bytes = 0;
        let fits = |(_, page): &&(PageNo, PackedPage)| {
            bytes += page.stored_bytes();
            bytes <= HOT_BYTES
        };
        let hot = self.pages.iter().take_while(fits).count();
        Some(self.pages.split_off(hot))
    }

    /// For a command that writes a record itself. If that is too large for one object, most of it moves
    /// to a new layer, which must be written first.
    pub fn spill_if_oversized(&mut self, id: LayerId, secret: Secret) -> Option<NewLayer> {
        let pages = (self.inline_bytes() > PART_BYTES as usize / 2).then(|| self.spill())??;
        let blocks = std::mem::take(&mut self.idempotency_records);
        let layer = NewLayer::new(id, secret, pages, blocks).in_parts_of(PART_BYTES);
        self.layers.insert(0, layer.reference);
        Some(layer)
    }
}

impl Stored for DatabaseRecord {
    const KIND: [u8; 4] = *b"enty";

    fn note_date(&mut self, date: Timestamp) {
        let quiet =
            if self.owner.is_none() { self.history().proven_quiet() } else { Duration::ZERO };
        // A date may have been rounded down to the second.
        let latest = crate::Moment { txid: self.txid, at: date + Duration::from_secs(1) - quiet };
        self.life.history.written_by.0 = self.life.key.map(|_| latest);
    }

    fn encode(&self) -> Bytes {
        crate::idempotency::assert_whole(&self.idempotency_records);
        let Self { borrowed, life, owner, .. } = self;
        assert!(borrowed.is_empty() || owner.is_some(), "a release holds all of its commits");
        let key = life.key.expect("whoever writes a record gives it a life first");
        // The announcement and the quiet come first, to be in the record's head.
        let head = self.head();
        let padding = |length| Summary::padding(head.summary(), length);
        let body = &((head.announces_deletion, head.quiet), self, borrowed, key, life);
        match &life.additions {
            Some(additions) => {
                wrap_padded(Self::KIND, Format::V5 as u8, &(body, additions), padding)
            }
            None => wrap_padded(Self::KIND, Format::V4 as u8, body, padding),
        }
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        type Body = ((bool, Quiet), DatabaseRecord, Vec<Borrowed>, Secret, Life);
        let assemble = |(_, rest, borrowed, key, mut life): Body, additions| {
            (life.key, life.additions) = (Some(key), additions);
            Self { borrowed, life, ..rest }
        };
        let record = match Format::of(Self::KIND, bytes)? {
            (Format::V5, body) => parse(body).map(|(body, more)| assemble(body, Some(more))),
            (Format::V4, body) => parse(body).map(|body| assemble(body, None)),
            (format, body) => earlier::record(format, body),
        }?;
        let Self { borrowed, owner, txid, .. } = &record;
        let ends = std::iter::once(*txid).chain(borrowed.iter().map(|it| it.last));
        let is_sound = (borrowed.is_empty() || owner.is_some()) && ends.is_sorted_by(|a, b| a < b);
        is_sound.then_some(record).ok_or(Damage::Malformed)
    }
}

/// What must outlast the loss of a database's record. Until there is some, its creation marker is empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CreationMarker {
    /// The epoch that it jumped to when it was last replaced with its last commits unknown.
    pub jumped_to: Epoch,
    /// The keys of its recent deletions and imports, each with its time in seconds since 1970.
    #[serde(deserialize_with = "crate::envelope::appended")]
    pub replacements: Vec<(crate::RequestKey, u64)>,
    #[serde(
        deserialize_with = "crate::envelope::appended",
        skip_serializing_if = "Verdicts::are_none"
    )]
    pub verdicts: Verdicts,
}

/// What format 4 adds to a creation marker. Each stays true for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts {
    /// The name's first claim created no database. Before format 4 a marker says that by holding
    /// nothing but defaults, and so only until it is next used.
    pub is_abandoned: bool,
    /// Its record may have [pins](crate::Forks).
    pub has_lent: bool,
}

impl Verdicts {
    fn are_none(&self) -> bool {
        *self == Self::default()
    }
}

impl Stored for CreationMarker {
    const KIND: [u8; 4] = *b"mark";
}

impl CreationMarker {
    /// The bytes of a marker that says that the name's first claim created no database.
    pub fn abandoned() -> Bytes {
        let verdicts = Verdicts { is_abandoned: true, has_lent: false };
        Self { verdicts, ..Self::default() }.encode()
    }

    pub fn says_abandoned(bytes: &[u8]) -> bool {
        bytes == Self::default().encode()
            || Self::of(bytes).is_ok_and(|it| it.verdicts.is_abandoned)
    }

    pub fn of(bytes: &[u8]) -> Result<Self, crate::Damage> {
        if bytes.is_empty() { Ok(Self::default()) } else { Self::decode(bytes) }
    }
}

/// The first fields of a [`DatabaseRecord`]. No checksum covers them alone, so they are good only
/// for a listing, which cannot afford to read every record whole.
#[derive(Debug, Deserialize)]
pub struct RecordHead {
    pub name: DatabaseName,
    _epoch: Epoch,
    pub owner: Option<TermId>,
    revision: u64,
    has_marker: bool,
    pub txid: TxId,
    _replaced: TxId,
    _age: Age,
    is_void_if_empty: bool,
    pub page_count: u32,
    #[serde(skip)]
    announces_deletion: bool,
    #[serde(skip)]
    quiet: Quiet,
}

impl RecordHead {
    /// This much of a record holds them.
    pub const BYTES: u64 = 256;

    pub fn of(record: &[u8]) -> Option<Self> {
        let (format, body) = crate::envelope::peek(DatabaseRecord::KIND, record)?;
        let ((announces_deletion, quiet), head) = if format >= Format::V4 {
            parse(body).ok()?
        } else {
            let head: Self = parse(body).ok()?;
            ((earlier::announces_deletion(head.revision), Quiet::default()), head)
        };
        Some(Self { announces_deletion, quiet, ..head })
    }

    pub fn is_void(&self) -> bool {
        self.is_void_if_empty && self.page_count == 0
    }

    pub fn announces_deletion(&self) -> bool {
        self.announces_deletion
    }

    /// `None` if there is no database, or if only its owner or its creation marker can tell.
    pub fn summary(&self) -> Option<Summary> {
        let is_owned = self.owner.is_some();
        let is_in_doubt = is_owned && (self.announces_deletion || self.rests_on_marker());
        (!self.is_void() && !is_in_doubt).then(|| self.summary_if_it_exists())
    }

    pub fn summary_if_it_exists(&self) -> Summary {
        Summary { quiet: self.owner.is_none().then_some(self.quiet), page_count: self.page_count }
    }

    /// See [`DatabaseRecord::rests_on_marker`].
    pub fn rests_on_marker(&self) -> bool {
        !self.has_marker && !self.is_void_if_empty && self.page_count == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_head_is_read_from_a_records_first_bytes() {
        let large = 1 << 62;
        for (is_void_if_empty, page_count) in [(true, 0), (false, 0), (true, 1 << 24)] {
            let record = DatabaseRecord {
                epoch: Epoch(large),
                owner: Some(TermId(u64::MAX)),
                revision: large,
                txid: TxId(large),
                replaced: TxId(large),
                age: Age(std::time::Duration::MAX),
                is_void_if_empty,
                page_count,
                ..DatabaseRecord::unused("x".repeat(128).parse().unwrap())
            };
            let head_of = |record: &DatabaseRecord| {
                let bytes = record.encode();
                RecordHead::of(&bytes[..bytes.len().min(RecordHead::BYTES as usize)]).unwrap()
            };
            let mut record = DatabaseRecord { life: Life::drawn(|| 7), ..record };
            let head = head_of(&record);
            assert_eq!(head.owner, record.owner);
            assert_eq!(head.is_void(), !record.exists_with(page_count));
            record.announce_deletion();
            assert!(!head.announces_deletion() && head_of(&record).announces_deletion());
        }
    }
}
