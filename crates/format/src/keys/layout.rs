//! The two ways in which a fleet's keys are spelt in the bucket.
//!
//! All code names an object by the key that [`super`] gives. Only the node's `Store` turns that into a
//! *stored key*, just before a request is sent, and turns listings back. Whoever tells a person of a key
//! [respells](Layout::respell) it.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::{
    CATALOGUE, CREATION_MARKERS, DATABASES, FORKS, JUMPS, LAYERS, LOGS, OVERFLOWS, PACKS, ROOTS,
    TERMS, hash_of,
};
use crate::{DatabaseName, Format, TermId};

/// Their keys go on with the hash of a database's name, and then the name.
const BY_NAME: [&str; 5] = [DATABASES, CREATION_MARKERS, FORKS, JUMPS, LAYERS];
/// Their keys go on with a term's id, or with the number of a part of the catalogue.
const BY_NUMBER: [&str; 5] = [TERMS, LOGS, PACKS, OVERFLOWS, CATALOGUE];

/// It is fixed when a fleet is created. No swap spans two keys, so a record can never move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    /// Keys are stored as they are: `entities/<hash>/<name>`, `log/<term>/<cell>`.
    #[default]
    KindFirst,
    /// `<shard>/entities/<name>`, `<shard>/log/<term>/<cell>`. A store cuts its keys into ranges by their
    /// steady traffic, and in this layout a burst of any one kind falls on all of those ranges.
    /// Keys that belong to no database or term are few, and are stored as they are.
    HashFirst,
}

/// The top bits of the hash of a database's name, or of a term's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct Shard(u8);

/// Roughly where a stored key sorts among the fleet's. Keys in one range of the store have adjacent places.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(pub u16);

impl Shard {
    const BITS: u32 = 6;
    pub const COUNT: u8 = 1 << Self::BITS;

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT).map(Self)
    }

    /// Its place in [`Self::all`].
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// How the first hash or id in it begins.
    pub fn first_digits(self) -> String {
        format!("{:02x}", self.0 << (u8::BITS - Self::BITS))
    }

    pub fn of_name(name: &DatabaseName) -> Self {
        Self((name.spread() >> (u64::BITS - Self::BITS)) as u8)
    }

    pub fn of_term(term: TermId) -> Self {
        Self((term.0 >> (u64::BITS - Self::BITS)) as u8)
    }

    /// `None` if the key is of no database or term. For the start of a key, it is the first shard
    /// that such keys can be in.
    pub fn of(key: &str) -> Option<Self> {
        let mut digits = split(key)?.1.chars().map(|it| it.to_digit(16));
        let byte = digits.next()?? << 4 | digits.next().flatten().unwrap_or(0);
        Some(Self((byte >> (u8::BITS - Self::BITS)) as u8))
    }

    /// An id in this shard, with the other bits of `random`.
    pub fn term(self, random: u64) -> TermId {
        TermId(u64::from(self.0) << (u64::BITS - Self::BITS) | random >> Self::BITS)
    }

    /// How far apart two shards are, if the last is taken to be beside the first.
    pub fn distance(self, other: Self) -> u8 {
        let apart = self.0.abs_diff(other.0);
        apart.min(Self::COUNT - apart)
    }

    /// Whether it can have, under `root`, a database's name or a term's id with this `beginning`.
    pub fn may_have(self, root: &str, beginning: &str) -> bool {
        if BY_NAME.contains(&root) {
            return beginning.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-".contains(&it));
        }
        let [first, last] = [0, u64::MAX].map(|bits| self.term(bits).to_string());
        (first.starts_with(beginning) || first.as_str() <= beginning) && beginning <= last.as_str()
    }

    /// The stored prefix of what this shard has under one of the [`ROOTS`].
    pub fn directory(self, root: &str) -> String {
        format!("{:02x}/{root}", self.0)
    }
}

impl TryFrom<u8> for Shard {
    type Error = &'static str;

    fn try_from(index: u8) -> Result<Self, Self::Error> {
        (index < Self::COUNT).then_some(Self(index)).ok_or("there is no such shard")
    }
}

impl From<Shard> for Place {
    /// In the layout that has the hash first.
    fn from(shard: Shard) -> Self {
        Self(shard.0.into())
    }
}

impl Layout {
    pub fn of_a_new_fleet(format: Format) -> Self {
        if format >= Format::V4 { Self::HashFirst } else { Self::KindFirst }
    }

    /// Of a key, or of the prefix of one database's or term's keys.
    pub fn stored(self, key: &str) -> Cow<'_, str> {
        let parts = (self == Self::HashFirst).then(|| split(key).zip(Shard::of(key)));
        let Some(((root, mut rest), shard)) = parts.flatten() else { return key.into() };
        // Without the hash a shard is in order of name, so that names with one prefix lie together.
        if BY_NAME.contains(&root) {
            rest = rest.split_once('/').map_or("", |(_hash, rest)| rest);
        }
        (shard.directory(root) + rest).into()
    }

    /// A message for a person, with each key in it spelt as it is stored.
    pub fn respell(self, text: &str) -> String {
        let respell = |piece: &str| {
            // A name may itself end in dots, and its hash tells in how many.
            let shortest = piece.trim_end_matches([' ', '.', ',', ':', ';', ')']).len();
            let mut words = (shortest..=piece.len()).map(|end| piece.split_at(end));
            match words.find(|(word, _)| Self::key_of(&self.stored(word)).0 == *word) {
                Some((key, rest)) => format!("{}{rest}", self.stored(key)),
                None => piece.into(),
            }
        };
        text.split_inclusive(' ').map(respell).collect()
    }

    /// The key that is stored as this, and in which layout. `KindFirst` stands for all keys that are in no
    /// shard, strays included.
    pub fn key_of(stored: &str) -> (Cow<'_, str>, Self) {
        let unsharded = || {
            let (root, rest) = split(stored.get(3..)?)?;
            if BY_NUMBER.contains(&root) {
                return Some(format!("{root}{rest}"));
            }
            let name = rest.split('/').next()?.to_owned().try_into().ok()?;
            Some(format!("{root}{:04x}/{rest}", hash_of(&name)))
        };
        match unsharded().filter(|key| Self::HashFirst.stored(key) == stored) {
            Some(key) => (key.into(), Self::HashFirst),
            None => (stored.into(), Self::KindFirst),
        }
    }

    /// Whether the layouts differ in any key under `prefix`.
    pub fn matters_under(prefix: &str) -> bool {
        prefix.is_empty() || split(prefix).is_some()
    }

    /// Whether the keys under `prefix` are in every shard, so that no one listing has them all.
    pub fn scatters(self, prefix: &str) -> bool {
        self == Self::HashFirst && split(prefix).is_some_and(|(_, rest)| rest.is_empty())
    }

    /// The stored prefixes of one of the [`ROOTS`], in both layouts.
    pub fn spellings(root: &str) -> Vec<String> {
        let shards = Shard::all().filter(|_| Self::HashFirst.scatters(root));
        shards.map(|shard| shard.directory(root)).chain([root.into()]).collect()
    }

    pub fn place(self, key: &str) -> Place {
        let shard = Shard::of(key);
        let kind = match (self, shard) {
            (Self::HashFirst, Some(_)) => 0,
            _ => 1 + ROOTS.iter().filter(|&&root| root <= key).count() as u16,
        };
        Place(kind << Shard::BITS | shard.map_or(0, |shard| shard.0.into()))
    }
}

/// The root of a database's or a term's key, and the rest of it.
fn split(key: &str) -> Option<(&'static str, &str)> {
    BY_NAME.into_iter().chain(BY_NUMBER).find_map(|root| Some((root, key.strip_prefix(root)?)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cell, DatabaseName, Epoch, LayerId, keys};

    fn some_keys() -> Vec<String> {
        let of_one = |n: u64| {
            let name: DatabaseName =
                format!("agent-{n}{}", ".".repeat(n as usize % 3)).parse().unwrap();
            let term = TermId(name.spread());
            [
                keys::database(&name),
                keys::creation_marker(&name),
                keys::jump(&name, Epoch(3)),
                keys::layer(&name, LayerId { epoch: Epoch(2), number: 1 }),
                keys::term(term),
                keys::cell(term, Cell(7)),
                keys::set_aside(term, Cell(7), 1),
                keys::overflow_object(term, 9),
                keys::member(term),
                keys::catalogue_head(Shard::of_name(&name)),
            ]
        };
        (0..200).flat_map(of_one).chain([keys::FLEET.into(), keys::rules(1)]).collect()
    }

    #[test]
    fn stored_keys_are_spelt_as_documented() {
        let stored = |key| Layout::HashFirst.stored(key);
        assert_eq!(stored("entities/fe12/agent"), "3f/entities/agent");
        assert_eq!(stored("layers/0412/agent/2/1"), "01/layers/agent/2/1");
        assert_eq!(stored("layers/0412/agent/"), "01/layers/agent/");
        assert_eq!(stored("log/8000000000000001/00007"), "20/log/8000000000000001/00007");
        assert_eq!(stored("members/8000000000000001"), "members/8000000000000001");
    }

    #[test]
    fn every_stored_key_gives_its_key_back_and_a_stray_gives_none() {
        for key in some_keys() {
            assert_eq!(Layout::key_of(&Layout::HashFirst.stored(&key)).0, key);
            assert_eq!(Layout::key_of(&key), (key.as_str().into(), Layout::KindFirst));
        }
        for stray in ["00/entities/not ours", "00/terms/ffffffffffffffff", "00/log/", "é/é", ""] {
            assert_eq!(Layout::key_of(stray), (stray.into(), Layout::KindFirst));
        }
    }

    #[test]
    fn a_message_names_the_keys_that_are_in_the_bucket() {
        for key in some_keys() {
            let message = |key: &str| format!("{key}: not in entities/, see {key}.");
            let expected = message(&Layout::HashFirst.stored(&key));
            assert_eq!(Layout::HashFirst.respell(&message(&key)), expected);
            assert_eq!(Layout::HashFirst.respell(&expected), expected);
            assert_eq!(Layout::KindFirst.respell(&message(&key)), message(&key));
        }
    }

    #[test]
    fn places_are_in_the_order_of_stored_keys() {
        for layout in [Layout::KindFirst, Layout::HashFirst] {
            let mut keys = some_keys();
            keys.sort_by_cached_key(|key| layout.stored(key).into_owned());
            assert!(keys.is_sorted_by_key(|key| layout.place(key)), "{layout:?}");
        }
    }

    #[test]
    fn a_term_that_is_drawn_for_a_shard_has_its_keys_there() {
        for shard in Shard::all() {
            let term = shard.term(u64::MAX);
            assert_eq!((Shard::of_term(term), Shard::of(&keys::log(term))), (shard, Some(shard)));
        }
    }
}
