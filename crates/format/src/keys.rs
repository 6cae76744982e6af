//! Where each object lives, relative to the fleet's prefix.

use crate::{Cell, EntityName, Epoch, LayerId, PackId, TermId};

pub const FLEET: &str = "fleet";
pub const QUARANTINE: &str = "quarantine";
pub const MEMBERS: &str = "members/";
pub const TERMS: &str = "terms/";
pub const ENTITIES: &str = "entities/";
pub const BIRTHS: &str = "births/";
/// Every key that a fleet depends on begins with one of these.
pub const ROOTS: &[&str] = &[
    FLEET,
    QUARANTINE,
    MEMBERS,
    TERMS,
    "log/",
    "packs/",
    "overflow/",
    ENTITIES,
    BIRTHS,
    "layers/",
];

pub fn term(term: TermId) -> String {
    format!("{TERMS}{term}")
}

pub fn term_of(key: &str) -> Option<TermId> {
    u64::from_str_radix(key.strip_prefix(TERMS)?, 16).ok().map(TermId)
}

/// An empty marker, there from a term's start until it has been swept.
pub fn member(term: TermId) -> String {
    format!("{MEMBERS}{term}")
}

pub fn term_of_member(key: &str) -> Option<TermId> {
    u64::from_str_radix(key.strip_prefix(MEMBERS)?, 16).ok().map(TermId)
}

pub fn log(term: TermId) -> String {
    format!("log/{term}/")
}

pub fn cell(term: TermId, cell: Cell) -> String {
    format!("log/{term}/{cell:05}")
}

pub fn packs(term: TermId) -> String {
    format!("packs/{term}/")
}

pub fn pack(PackId { term, writer, number }: PackId) -> String {
    format!("packs/{term}/{writer}-{number}")
}

pub fn overflow(term: TermId) -> String {
    format!("overflow/{term}/")
}

/// One object of a large commit.
pub fn overflow_object(term: TermId, number: u64) -> String {
    format!("overflow/{term}/{number}")
}

pub fn entity(name: &EntityName) -> String {
    format!("{ENTITIES}{:04x}/{name}", name.spread() >> 48)
}

/// An empty marker, which says that the entity has had a record.
pub fn birth(name: &EntityName) -> String {
    format!("{BIRTHS}{:04x}/{name}", name.spread() >> 48)
}

/// Of a record's key, or a birth mark's.
pub fn name_of(key: &str) -> Option<EntityName> {
    let name = key.rsplit('/').next()?.parse().ok()?;
    (key == entity(&name) || key == birth(&name)).then_some(name)
}

pub fn layers(name: &EntityName) -> String {
    format!("layers/{:04x}/{name}/", name.spread() >> 48)
}

pub fn layer(name: &EntityName, LayerId { epoch, number }: LayerId) -> String {
    format!("{}{epoch}/{number}", layers(name))
}

pub fn layer_of(key: &str) -> Option<LayerId> {
    let mut parts = key.rsplit('/').map(|part| part.parse().ok());
    let (number, epoch) = (parts.next()??, parts.next()??);
    Some(LayerId { epoch: Epoch(epoch), number })
}

/// Of a pack's key, or an overflow object's.
pub fn number_of(key: &str) -> Option<u64> {
    key.rsplit(['-', '/']).next()?.parse().ok()
}
