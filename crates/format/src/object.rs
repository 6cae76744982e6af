//! A database's immutable objects, and the encrypted *sections* that format 4 keeps in them.
//!
//! ```text
//! object     a layer, if it has one | section | section | ...
//! section    piece | piece | ...
//! ```
//!
//! A *piece* is what can be read alone. It is encrypted under its section's own random secret, with its
//! offset in the section as the nonce, so it proves both that it is intact and that it is the piece
//! that was asked for. Only references hold the secret: when the last is gone, the section is erased.
//!
//! A large object is cut into *parts* at fixed offsets, without regard to what lies there, and each
//! part has a key in the bucket. So none is larger than [`PART_BYTES`], whatever the database's size.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cipher::Cipher;
use crate::{Damage, DatabaseName, LayerId, NewLayer, Secret, TAG_BYTES};

/// An upload shows no progress until it ends, so a larger one that is lost would be missed too late.
pub const PART_BYTES: u32 = 4 << 20;

/// One of the parts that an object is stored as. The first is number 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartId {
    pub layer: LayerId,
    pub number: u16,
}

/// Enough to find any byte of an object, and to delete all of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRef {
    pub id: LayerId,
    /// The number of its last part, and the size of each before that.
    pub(crate) last_part: u16,
    pub(crate) part_bytes: u32,
}

impl ObjectRef {
    pub(crate) fn cut(id: LayerId, bytes: u64, part_bytes: u32) -> Self {
        let last_part = bytes.saturating_sub(1) / u64::from(part_bytes);
        let last_part = last_part.try_into().expect("a database's size is limited");
        Self { id, last_part, part_bytes }
    }

    /// Those that are its database's own to keep and to delete. A layer on loan has none.
    pub fn parts(self) -> impl Iterator<Item = PartId> {
        self.numbered().filter(move |_| !self.id.is_on_loan())
    }

    fn numbered(self) -> impl Iterator<Item = PartId> {
        (0..=self.last_part).map(move |number| PartId { layer: self.id, number })
    }

    /// The parts that hold these bytes of the object, in order, each with the range within it.
    pub fn locate(self, place: Range<u64>) -> impl Iterator<Item = (PartId, Range<u64>)> {
        let (last, size) = (self.last_part, u64::from(self.part_bytes));
        self.numbered().filter_map(move |part| {
            let start = u64::from(part.number) * size;
            let end = if part.number == last { place.end } else { place.end.min(start + size) };
            let within = place.start.saturating_sub(start)..end.saturating_sub(start);
            (!within.is_empty()).then_some((part, within))
        })
    }
}

/// Where the bytes of something that a record names are read.
pub trait AtHome {
    /// The database that wrote the object, and the object as that one knows it. `name` is the record's.
    fn at_home(self, name: &DatabaseName) -> (DatabaseName, ObjectRef);
}

impl AtHome for ObjectRef {
    fn at_home(self, name: &DatabaseName) -> (DatabaseName, ObjectRef) {
        (name.clone(), self)
    }
}

/// Enough to read a section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SectionRef {
    pub object: ObjectRef,
    #[serde(deserialize_with = "crate::ids::count")]
    start: u64,
    #[serde(deserialize_with = "crate::ids::count")]
    pub bytes: u64,
    pub secret: Secret,
}

impl SectionRef {
    /// Where these bytes of the section are in its object.
    pub fn place(&self, within: Range<u64>) -> Range<u64> {
        self.start.saturating_add(within.start)..self.start.saturating_add(within.end)
    }

    /// The piece that was [pushed](NewSection::push) at `offset`, from exactly its stored bytes.
    pub fn decrypt(&self, offset: u64, stored: &[u8]) -> Result<Bytes, Damage> {
        self.secret.decrypt(offset, stored).map(Bytes::from)
    }
}

/// A section that is being built.
pub struct NewSection {
    secret: Secret,
    cipher: Cipher,
    bytes: Vec<u8>,
}

impl NewSection {
    /// `secret` must have been drawn for this section alone.
    pub fn new(secret: Secret) -> Self {
        Self { secret, cipher: Cipher::new(&secret), bytes: Vec::new() }
    }

    /// Adds a piece, which is not compressed here. Returns its place in the section.
    pub fn push(&mut self, plain: &[u8]) -> Range<u64> {
        let start = self.bytes.len() as u64;
        self.cipher.encrypt(start, plain, &mut self.bytes);
        start..self.bytes.len() as u64
    }

    /// The same for the encoding of a `value`, which may be too large to be copied.
    pub(crate) fn push_encoded(&mut self, value: &impl Serialize) -> Range<u64> {
        let start = self.bytes.len();
        let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
        self.bytes.reserve_exact(size.expect("counting cannot fail") + TAG_BYTES);
        postcard::to_io(value, &mut self.bytes).expect("writing to memory cannot fail");
        self.cipher.encrypt_from(start as u64, start, &mut self.bytes);
        start as u64..self.bytes.len() as u64
    }
}

/// An object that is ready to be written.
pub struct NewObject {
    pub reference: ObjectRef,
    pub bytes: Bytes,
}

impl NewObject {
    /// Also returns a reference to each section.
    pub fn of(id: LayerId, sections: Vec<NewSection>, part_bytes: u32) -> (Self, Vec<SectionRef>) {
        Self::assemble(&[], sections, |bytes| ObjectRef::cut(id, bytes, part_bytes))
    }

    /// The same behind a layer, whose reference then tells of all the object's parts.
    pub fn behind(
        layer: &mut NewLayer,
        sections: Vec<NewSection>,
        part_bytes: u32,
    ) -> (Self, Vec<SectionRef>) {
        let NewLayer { reference, bytes, .. } = layer;
        let (object, sections) = Self::assemble(bytes, sections, |bytes| {
            reference.cut(bytes, part_bytes);
            reference.object()
        });
        *bytes = object.bytes.slice(..bytes.len());
        (object, sections)
    }

    fn assemble(
        layer: &[u8],
        sections: Vec<NewSection>,
        cut: impl FnOnce(u64) -> ObjectRef,
    ) -> (Self, Vec<SectionRef>) {
        let all_bytes = layer.len() + sections.iter().map(|it| it.bytes.len()).sum::<usize>();
        let (object, mut references) = (cut(all_bytes as u64), Vec::new());
        let mut whole = Vec::with_capacity(if layer.is_empty() { 0 } else { all_bytes });
        whole.extend_from_slice(layer);
        for NewSection { secret, bytes, .. } in sections {
            let start = whole.len() as u64;
            references.push(SectionRef { object, start, bytes: bytes.len() as u64, secret });
            // A section that comes first is not copied, since it may be very large.
            if whole.is_empty() {
                whole = bytes;
            } else {
                whole.reserve_exact(all_bytes - whole.len());
                whole.extend_from_slice(&bytes);
            }
        }
        (Self { reference: object, bytes: whole.into() }, references)
    }

    /// What to write.
    pub fn parts(&self) -> impl Iterator<Item = (PartId, Bytes)> + use<> {
        let mut rest = self.bytes.clone();
        let parts = self.reference.locate(0..rest.len() as u64);
        parts.map(move |(part, within)| (part, rest.split_to(within.end as usize)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, PAGE_BYTES, PackedPage, PageNo};

    #[test]
    fn a_piece_is_read_from_the_parts_by_its_own_reference_and_offset_alone() {
        let id = LayerId { epoch: Epoch(1), number: 0 };
        let pages = vec![(PageNo(1), PackedPage::pack(&[1; PAGE_BYTES]))];
        let mut layer = NewLayer::new(id, Secret([7; 32]), pages, vec![]);
        let mut sections = [1, 2].map(|fill| NewSection::new(Secret([fill; 32])));
        let [_, place] = sections.each_mut().map(|it| (it.push(b"first"), it.push(b"other")).1);
        let (object, references) = NewObject::behind(&mut layer, sections.into(), 10);
        let (ids, parts): (Vec<_>, Vec<_>) = object.parts().unzip();
        assert!(layer.reference.parts().eq(ids));

        let pieces = references[1].object.locate(references[1].place(place.clone()));
        let stored = Vec::from_iter(pieces.flat_map(|(part, within)| {
            parts[usize::from(part.number)].slice(within.start as usize..within.end as usize)
        }));
        assert_eq!(references[1].decrypt(place.start, &stored).unwrap(), "other");
        assert_eq!(references[1].decrypt(0, &stored), Err(Damage::Checksum));
        assert_eq!(references[0].decrypt(place.start, &stored), Err(Damage::Checksum));
    }
}
