//! A term's record, and its log's segments, packs and commits, in format 1.

use bytes::Bytes;
use serde::Deserialize;

use super::{Layout, decode, either, exactly, replies};
use crate::bundle::{Index, Label, StoredIndex, index_place, split_label};
use crate::{
    Age, Commit, Damage, DatabaseName, LogRecord, Loss, Member, PackRef, Ring, SealNote, Slot,
    Stored, Superseded, TermRecord, TermState,
};

/// The early layout has a share of databases to shed. The late one has each loss's version, and the
/// evidence that tells an older copy of a database's record.
#[derive(Deserialize)]
struct Term<Shed, Version, Evidence> {
    member: Member,
    revision: u64,
    state: TermState,
    _shed: Shed,
    packs: Vec<PackRef>,
    ring: Ring,
    watermark: Slot,
    _gc_intents: Vec<DatabaseName>,
    _seals: Vec<Slot>,
    losses: Vec<(Slot, Option<DatabaseName>, Version)>,
    evidence: Evidence,
    _seal_note: Option<SealNote>,
}

/// As much of it as a reader of the term's log needs.
pub fn term_record(bytes: &[u8]) -> Result<TermRecord, Damage> {
    let early = decode::<Term<u8, (), ()>>(TermRecord::KIND, bytes);
    let late = decode::<Term<(), Option<String>, (Superseded, u64)>>(TermRecord::KIND, bytes);
    either(
        early.and_then(|term| term.convert(|()| Default::default())),
        late.and_then(|term| term.convert(|evidence| evidence)),
    )
}

impl<Shed, Version, Evidence> Term<Shed, Version, Evidence> {
    fn convert(self, evidence: fn(Evidence) -> (Superseded, u64)) -> Result<TermRecord, Damage> {
        if self.packs.iter().any(|pack| pack.id.term != self.member.term) {
            return Err(Damage::Malformed);
        }
        let (superseded, wakes) = evidence(self.evidence);
        let loss = |(slot, database, _)| Loss { slot, database, version: None };
        Ok(TermRecord {
            revision: self.revision,
            state: self.state,
            packs: self.packs,
            watermark: self.watermark,
            losses: self.losses.into_iter().map(loss).collect(),
            superseded,
            wakes,
            ..TermRecord::open(self.member, self.ring)
        })
    }
}

/// A bundle's label and index, and where they end. The index did not yet repeat the label.
fn head(bundle: &[u8]) -> Result<(StoredIndex, usize), Damage> {
    let (label, place) = (decode(Label::KIND, split_label(bundle)?.0)?, index_place(bundle)?);
    let stored = bundle.get(place.clone()).ok_or(Damage::Malformed)?;
    let (witnessed, read_lease_ms, runs) = decode(StoredIndex::KIND, stored)?;
    Ok((StoredIndex { label, witnessed, read_lease_ms, runs }, place.end))
}

/// The index of a pack. Each record in its runs still needs [`commit`].
pub fn index(bundle: &[u8]) -> Result<Index, Damage> {
    head(bundle).and_then(|(index, end)| Index::placed(index, end as u64))
}

/// A segment or a seal with its head in the current format. Each record in it still needs [`commit`].
pub fn segment(bundle: &[u8]) -> Result<Bytes, Damage> {
    let (index, end) = head(bundle)?;
    let mut segment = index.head(bundle.len() - end);
    segment.extend_from_slice(&bundle[end..]);
    Ok(segment.into())
}

/// A pointer must be joined with its overflow objects first. `layout` is that of the database's record.
pub fn commit(stored: &LogRecord, layout: Layout) -> Result<LogRecord, Damage> {
    let (age, record, changes): (Age, replies::Record, Bytes) = exactly(&stored.plain()?)?;
    let commit = Commit::new(age, record.convert(layout), changes);
    if !commit.is_within_bounds() {
        return Err(Damage::Malformed);
    }
    Ok(LogRecord::new(stored.name.clone(), stored.epoch, stored.txid, &commit))
}
