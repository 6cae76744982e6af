//! Picking out keys, and taking them apart.
//!
//! A *selector* picks out keys: it is one of the kinds below, or a key or a prefix from
//! `roost_format::keys`, or [`ALL`]. Tests pass selectors around, and leave what they mean to [`selects`].

use roost_format::{Cell, TermId};

pub const ALL: &str = "";
/// Databases' records.
pub const RECORDS: &str = "entities/";
/// Databases' creation markers.
pub const MARKERS: &str = "births/";
pub const CATALOGUE: &str = "catalogue/";
pub const INDEX: &str = "index/";
pub const JUMPS: &str = "jumps/";
pub const LAYERS: &str = "layers/";
/// The cells of every log: segments and seals.
pub const LOG: &str = "log/";
pub const PACKS: &str = "packs/";
pub const OVERFLOW: &str = "overflow/";
pub const TERMS: &str = "terms/";
pub const HEIRS: &str = "heirs/";
pub const MEMBERS: &str = "members/";
pub const PEERS: &str = "peers/";
pub const RULES: &str = "rules/";
pub const SEARCHES: &str = "searches/";
pub const ARCHIVES: &str = "archives/";
pub const CLOCKS: &str = "clocks/";
pub const FORKS: &str = "forks/";
pub const HOME: &str = "home/";
pub const INCARNATION: &str = "incarnation";
pub const FLEET: &str = "fleet";
pub const POLICY: &str = "policy";
pub const SETTINGS: &str = "settings";
pub const PLACEMENT: &str = "placement";

const KINDS: [&str; 24] = [
    HOME,
    INCARNATION,
    RECORDS,
    MARKERS,
    JUMPS,
    LAYERS,
    LOG,
    PACKS,
    OVERFLOW,
    TERMS,
    HEIRS,
    MEMBERS,
    PEERS,
    RULES,
    SEARCHES,
    FLEET,
    POLICY,
    SETTINGS,
    PLACEMENT,
    ARCHIVES,
    CLOCKS,
    FORKS,
    CATALOGUE,
    INDEX,
];

/// Keys that no fleet writes, in places where a fleet lists its own.
pub const STRAYS_AMONG_TERMS: [&str; 4] =
    ["members/ffff", "members/notes.txt", "terms/ffff", "terms/000000000000FFFF"];
pub const STRAY_AMONG_RECORDS: &str = "entities/0000/not ours";

pub fn selects(selector: &str, key: &str) -> bool {
    key.starts_with(selector)
}

/// A prefix whose listing has every key that `selector` picks out. It may have others too.
pub fn prefix_of(selector: &str) -> &str {
    selector
}

/// Whether a message names a key that `selector` picks out.
pub fn is_named_in(selector: &str, message: &str) -> bool {
    message.contains(selector)
}

/// `None` for a key that no fleet writes.
pub fn kind_of(key: &str) -> Option<&'static str> {
    let first = key.split('/').next()?;
    KINDS.into_iter().find(|kind| kind.trim_end_matches('/') == first)
}

/// Of a term's record, its mark among the members, or any object of its log.
pub fn term_of(key: &str) -> Option<TermId> {
    u64::from_str_radix(folder_of(key)?, 16).ok().map(TermId)
}

/// What a key is filed under within its kind, such as its term or the hash of its database's name.
pub fn folder_of(key: &str) -> Option<&str> {
    key.split('/').nth(1)
}

/// `None` unless it is the key of a log's cell.
pub fn cell_of(key: &str) -> Option<(TermId, Cell)> {
    let cell = key.rsplit('/').next()?.parse().ok().map(Cell);
    term_of(key).zip(cell).filter(|_| selects(LOG, key))
}

/// Whether `key`, which is among a term's packs, is where a fence has set aside what was in `cell`.
pub fn is_set_aside_from(key: &str, cell: &str) -> bool {
    cell.rsplit('/').next().is_some_and(|number| key.contains(&format!("/{number}.")))
}

/// Whether the object has no envelope: it is an overflow object, an archive, or a later part of a layer.
pub fn may_begin_with_any_bytes(key: &str) -> bool {
    let is_later_part = || key.rsplit('/').next().is_some_and(|last| last.contains('.'));
    selects(OVERFLOW, key)
        || roost_format::keys::archive_of(key).is_some()
        || selects(LAYERS, key) && is_later_part()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use roost_format::keys::ROOTS;

    use super::*;

    #[test]
    fn every_kind_of_key_that_a_fleet_writes_is_known() {
        assert_eq!(BTreeSet::from_iter(&KINDS), BTreeSet::from_iter(ROOTS));
    }
}
