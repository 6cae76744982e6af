//! The wrapping of every stored structure: what it is, its format version, and a checksum.
//!
//! ```text
//! kind: 4 bytes | version: 1 byte | body, in postcard | CRC-32 of all before: 4 bytes
//! ```

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

/// Of every structure that no later format has changed.
pub(crate) const VERSION: u8 = Format::V2 as u8;

/// A version of the format that this build reads in place. Nothing of one may be written until [`fleet`](crate::FleetRecord)
/// bears it too, and so keeps the builds that do not know it from starting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    V2 = 2,
    /// Adds a record that [borrows](crate::Borrowed) commits, and [a fence's seal](crate::bundle::Displaced).
    V3 = 3,
    /// Adds a record that has a [life](crate::Life), and encrypts what such a database keeps elsewhere.
    V4 = 4,
    /// Gives a record its [additions](crate::Additions).
    V5 = 5,
}

impl Format {
    /// The latest that users' fleets are given.
    pub const RELEASED: Self = Self::V5;
    /// That of the last release, whose nodes run beside this build's until the fleet is upgraded.
    pub const EARLIEST_SERVED: Self = Self::V4;

    /// Of an intact envelope of this kind.
    pub(crate) fn of(kind: [u8; 4], bytes: &[u8]) -> Result<(Self, &[u8]), Damage> {
        let rest = checked(bytes)?.strip_prefix(&kind).ok_or(Damage::Misplaced)?;
        let (&version, body) = rest.split_first().ok_or(Damage::Malformed)?;
        Ok((version.try_into()?, body))
    }
}

impl TryFrom<u8> for Format {
    type Error = Damage;

    fn try_from(version: u8) -> Result<Self, Damage> {
        match version {
            ..2 => Err(Damage::Obsolete(version)),
            2 => Ok(Self::V2),
            3 => Ok(Self::V3),
            4 => Ok(Self::V4),
            5 => Ok(Self::V5),
            _ => Err(Damage::Newer(version)),
        }
    }
}

impl std::str::FromStr for Format {
    type Err = &'static str;

    /// Only those that a new fleet can have.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "4" => Ok(Self::V4),
            "5" => Ok(Self::V5),
            _ => Err("a new fleet has format 4 or 5"),
        }
    }
}

/// Why stored bytes cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("its checksum is wrong")]
    Checksum,
    #[error("it is not the object that belongs there")]
    Misplaced,
    #[error("it has format version {0}, which this node does not know: upgrade the node")]
    Newer(u8),
    #[error(
        "it has format version {0}, which nodes do not serve: stop the fleet, convert \
         it with `roost upgrade --bucket OLD --to NEW`, and start the nodes on NEW"
    )]
    Obsolete(u8),
    #[error(
        "it has format version {0}, which nodes do not serve: stop every node, run `roost upgrade` \
         on this bucket, and start them again. docs/upgrading.md also has a way without a stop"
    )]
    NeedsUpgrade(u8),
    #[error(
        "an earlier release ran this fleet by its nodes' flags, and stored no final settings. State \
         all three, as in `roost fleet set --retain 24h --tokens required --max-token-life none`"
    )]
    Unstated,
    #[error(
        "a conversion, a restore or a first backup into this prefix has not finished: run the same `roost upgrade --to`, `roost backup restore` or `roost backup` again"
    )]
    HalfConverted,
    #[error(
        "this prefix is a backup, and no fleet until `roost backup restore` or a node restores it. If it has \
         no generation, its first run has not finished: run the same `roost backup` again"
    )]
    IsABackup,
    #[error(
        "this prefix has databases in both layouts of keys, since nodes once ran under another fleet's \
         record: see \"Two layouts\" in docs/bucket.md"
    )]
    TwoLayouts,
    #[error("it is malformed")]
    Malformed,
    #[error("it is missing")]
    Missing,
    #[error("it has been replaced by an older copy")]
    Older,
    #[error("it has been replaced by a backup's copy, which may lack commits")]
    FromABackup,
    #[error(
        "the node that sealed its log could not read it. It may be sound, and then a running node \
         with a sound route takes it back: try that before you restore anything"
    )]
    Unread,
    #[error("it changes faster than it can be read")]
    Changing,
    #[error(
        "the backup has commits that the original lacks, so the original must have been put back \
         from a copy. Begin a new backup, in an empty prefix"
    )]
    BehindItsBackup,
    #[error(
        "this store drops the dots that end a key, so it cannot keep this name apart from one that \
         differs only in those. Use another name"
    )]
    FinalDots,
}

impl Damage {
    /// Whether the object is intact, and of a version of the format other than this build's.
    pub fn is_of_version(self) -> bool {
        matches!(
            self,
            Self::Newer(_)
                | Self::Obsolete(_)
                | Self::NeedsUpgrade(_)
                | Self::HalfConverted
                | Self::IsABackup
        )
    }
}

/// A structure that is stored in an envelope.
pub trait Stored: Serialize + DeserializeOwned {
    const KIND: [u8; 4];

    fn encode(&self) -> Bytes {
        wrap(Self::KIND, VERSION, self)
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        unwrap(Self::KIND, VERSION, bytes)
    }

    /// Is told the store's date on the object that it has just been decoded from.
    fn note_date(&mut self, _: crate::Timestamp) {}
}

pub(crate) fn wrap(kind: [u8; 4], version: u8, body: &impl Serialize) -> Bytes {
    wrap_padded(kind, version, body, |_| 0)
}

/// `padding` is given the length that the whole would have, and says how many zeros follow the body.
pub(crate) fn wrap_padded(
    kind: [u8; 4],
    version: u8,
    body: &impl Serialize,
    padding: impl FnOnce(usize) -> usize,
) -> Bytes {
    let mut bytes = kind.to_vec();
    bytes.push(version);
    postcard::to_io(body, &mut bytes).expect("writing to memory cannot fail");
    bytes.resize(bytes.len() + padding(bytes.len() + size_of::<u32>()), 0);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes.into()
}

pub(crate) fn unwrap<T: DeserializeOwned>(
    kind: [u8; 4],
    version: u8,
    bytes: &[u8],
) -> Result<T, Damage> {
    parse(body(kind, version, bytes)?)
}

pub(crate) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Damage> {
    postcard::from_bytes(body).map_err(|_| Damage::Malformed)
}

/// What an intact envelope of this kind and version holds.
pub(crate) fn body(kind: [u8; 4], version: u8, bytes: &[u8]) -> Result<&[u8], Damage> {
    match *checked(bytes)?.strip_prefix(&kind).ok_or(Damage::Misplaced)? {
        [found, ..] if found > version => Err(Damage::Newer(found)),
        [found, ..] if found < version => Err(Damage::Obsolete(found)),
        [_, ref body @ ..] => Ok(body),
        [] => Err(Damage::Malformed),
    }
}

/// Whether these bytes are a structure of any kind whose checksum is right.
pub fn is_intact(bytes: &[u8]) -> bool {
    checked(bytes).is_ok()
}

/// All but the checksum, if that is right.
fn checked(bytes: &[u8]) -> Result<&[u8], Damage> {
    let (covered, checksum) = bytes.split_last_chunk().ok_or(Damage::Malformed)?;
    let is_right = crc32fast::hash(covered) == u32::from_le_bytes(*checksum);
    if is_right { Ok(covered) } else { Err(Damage::Checksum) }
}

/// For a last field that the first builds of this version neither write nor read.
pub fn appended<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

/// The format and the first fields of a structure, unchecked.
pub(crate) fn peek(kind: [u8; 4], start: &[u8]) -> Option<(Format, &[u8])> {
    let (&version, body) = start.strip_prefix(&kind)?.split_first()?;
    Some((version.try_into().ok()?, body))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    struct Note(String);

    impl Stored for Note {
        const KIND: [u8; 4] = *b"note";
    }

    #[test]
    fn every_flipped_bit_and_every_truncation_is_noticed() {
        let note = Note("hello".into());
        let bytes = note.encode();
        assert_eq!(Note::decode(&bytes), Ok(note));
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Note::decode(&damaged).is_err());
            assert!(Note::decode(&bytes[..bit / 8]).is_err());
        }
    }

    #[test]
    fn another_version_of_the_format_is_refused_as_such() {
        for (version, refusal) in [(1, Damage::Obsolete(1)), (3, Damage::Newer(3))] {
            let mut bytes = [&Note::KIND[..], &[version]].concat();
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            assert_eq!(Note::decode(&bytes), Err(refusal));
        }
    }
}
