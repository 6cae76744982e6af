//! A term's *will*: the databases that its successors can inherit with no swap of their records.
//!
//! The holder does not swap a record while its will lists that. So once the term is sealed, each listed record
//! is the one in the bucket, and no late write of the holder's can replace it. One swap of the term's record
//! then names the heirs for good. From then on each of those records *counts as* its heir's claim
//! ([`DatabaseRecord::pass_to`]), until a swap replaces it.
//!
//! The will also names *sheets*: bundles with copies of those records. They only save reads.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cipher::Cipher;
use crate::envelope::parse;
use crate::{
    Borrowed, Damage, DatabaseRecord, LogRecord, PackRef, Secret, Stored, TermId, TermRecord, TxId,
};

/// No term issues this serial number, so none lists it in a will or says that it is superseded.
const INHERITED_SERIAL: u64 = u64::MAX;

/// The heir of each range of names. Anyone may claim a database whose range has none.
pub type Heirs = BTreeMap<u16, TermId>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Will {
    /// The [serial number](DatabaseRecord::serial) of each listed record, with the range that its name is in.
    pub bequests: BTreeMap<u64, u16>,
    /// How many nodes the fleet had. It is a hint for whoever names the heirs.
    pub nodes: u32,
    pub sheets: Vec<Sheet>,
    /// By serial number. A copy can be read only with this and its sheet's key, so dropping either erases it.
    pub copy_keys: BTreeMap<u64, CopyKey>,
    /// Set once, when the term is sealed or later.
    pub heirs: Option<Heirs>,
}

/// It lies among the term's packs. A copy has its database's keys, so only the term's record has the sheet's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet {
    pub pack: PackRef,
    pub key: Secret,
}

/// Half as long as other keys, since every renewal carries one for each listed record.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyKey([u8; 16]);

impl std::fmt::Debug for CopyKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("CopyKey")
    }
}

impl CopyKey {
    pub fn from_random(Secret(random): Secret) -> Self {
        Self(*random.first_chunk().expect("32 bytes"))
    }

    /// The key of the copy in the sheet that has this one.
    pub fn in_sheet(self, Secret(sheets): &Secret) -> Secret {
        Secret(*blake3::keyed_hash(sheets, &self.0).as_bytes())
    }
}

impl Will {
    /// Drops the keys of the copies of one range's records. False if none could be read before.
    pub fn erase_copies(&mut self, range: u16) -> bool {
        let is_in_range = |serial: &u64, _: &mut _| self.bequests.get(serial) == Some(&range);
        self.copy_keys.extract_if(.., is_in_range).count() > 0 && !self.sheets.is_empty()
    }

    pub fn erase_all_copies(&mut self) {
        (self.sheets, self.copy_keys) = Default::default();
    }

    /// Until the heirs are named, nobody may swap a listed record.
    pub fn awaits_heirs(&self) -> bool {
        !self.bequests.is_empty() && self.heirs.is_none()
    }
}

impl TermRecord {
    pub fn bequeaths(&self, record: &DatabaseRecord) -> bool {
        record.owner == Some(self.member.term) && self.will.bequests.contains_key(&record.serial)
    }

    pub fn heir_of(&self, record: &DatabaseRecord) -> Option<TermId> {
        let range = self.will.bequests.get(&record.serial).filter(|_| self.bequeaths(record))?;
        self.will.heirs.as_ref()?.get(range).copied()
    }
}

impl DatabaseRecord {
    /// Makes this the claim that it counts as. `last` is the last of its commits in its owner's log.
    /// The result is never stored, and the next swap is conditional on the version of the original.
    pub fn pass_to(&mut self, heir: TermId, last: TxId) {
        let (term, epoch) = (self.owner.expect("a will lists only its own term's"), self.epoch);
        self.borrowed.extend((last > self.last_txid()).then_some(Borrowed { term, epoch, last }));
        (self.owner, self.serial) = (Some(heir), INHERITED_SERIAL);
        (self.epoch, self.revision, self.wakes) = (epoch.next(), 0, self.wakes + 1);
    }

    /// Whether it comes from [`Self::pass_to`].
    pub fn is_inherited(&self) -> bool {
        self.owner.is_some() && self.serial == INHERITED_SERIAL
    }

    /// Whether this record, which is in the bucket, was written after `earlier` was read.
    pub fn has_replaced(&self, earlier: &Self) -> bool {
        (self.epoch, self.revision) > (earlier.epoch, earlier.revision)
            || earlier.is_inherited() && self.epoch == earlier.epoch
    }
}

impl LogRecord {
    /// A record and its version, under its [key](CopyKey::in_sheet). The serial number stands for a transaction.
    pub fn copy_of(record: &DatabaseRecord, version: &str, key: &Secret) -> Self {
        let plain = postcard::to_stdvec(&(version, record.encode()));
        let (mut body, cipher) = (plain.expect("writing to memory cannot fail"), Cipher::new(key));
        cipher.encrypt_from(record.serial, 0, &mut body);
        Self::framed(record.name.clone(), record.epoch, TxId(record.serial), &body)
    }

    /// Undoes [`Self::copy_of`].
    pub fn copied_record(&self, key: &Secret) -> Result<(DatabaseRecord, String), Damage> {
        let (version, bytes): (String, Bytes) = parse(&key.decrypt(self.txid.0, self.body())?)?;
        let record = DatabaseRecord::decode(&bytes)?;
        let is_in_place = record.name == self.name && record.serial == self.txid.0;
        is_in_place.then_some((record, version)).ok_or(Damage::Misplaced)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, Life, Member, Ring};

    const OWNER: TermId = TermId(1);
    const HEIR: TermId = TermId(2);

    fn record(serial: u64) -> DatabaseRecord {
        let (unused, life) = (DatabaseRecord::unused("a".parse().unwrap()), Life::drawn(|| 7));
        DatabaseRecord { owner: Some(OWNER), epoch: Epoch(4), serial, life, ..unused }
    }

    #[test]
    fn only_a_listed_record_of_a_range_with_an_heir_is_inherited_and_only_once() {
        let member = Member { term: OWNER, name: "a".into(), address: "b".into(), started_ms: 0 };
        let mut term = TermRecord::open(member, Ring::of(64));
        term.will.bequests = [(5, 10), (6, 11)].into();
        assert!(term.will.awaits_heirs() && term.heir_of(&record(5)).is_none());
        term.will.heirs = Some([(10, HEIR)].into());
        assert_eq!(TermRecord::decode(&term.encode()).as_ref(), Ok(&term));
        assert_eq!([5, 6, 7].map(|serial| term.heir_of(&record(serial))), [Some(HEIR), None, None]);
        assert_eq!(term.heir_of(&DatabaseRecord { owner: None, ..record(5) }), None);

        let mut inherited = record(5);
        inherited.pass_to(HEIR, TxId(3));
        assert_eq!(inherited.borrowed, [Borrowed { term: OWNER, epoch: Epoch(4), last: TxId(3) }]);
        assert_eq!((inherited.epoch, term.heir_of(&inherited)), (Epoch(5), None));
        assert!(!record(5).has_replaced(&inherited));
        assert!(DatabaseRecord { epoch: Epoch(5), ..record(0) }.has_replaced(&inherited));
    }

    #[test]
    fn a_copy_is_read_only_with_its_sheets_key() {
        let [key, other] = [1, 2].map(|fill| Secret([fill; 32]));
        let copy = LogRecord::copy_of(&record(5), "v1", &key);
        assert_eq!(copy.copied_record(&key), Ok((record(5), "v1".into())));
        assert!(copy.copied_record(&other).is_err());
    }
}
