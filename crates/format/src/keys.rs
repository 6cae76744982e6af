//! Where each object lives, relative to the fleet's prefix.

use crate::{EntityName, Epoch, Slot, TermId};

pub const FLEET: &str = "fleet";
pub const MEMBERS: &str = "members/";

pub fn term(term: TermId) -> String {
    format!("terms/{term}")
}

pub fn member(term: TermId) -> String {
    format!("{MEMBERS}{term}")
}

pub fn term_of_member(key: &str) -> Option<TermId> {
    u64::from_str_radix(key.strip_prefix(MEMBERS)?, 16).ok().map(TermId)
}

pub fn slot(name: &EntityName, epoch: Epoch, slot: Slot) -> String {
    format!("log/{name}/{epoch}/{slot}")
}

pub fn entity(name: &EntityName) -> String {
    format!("entities/{:04x}/{name}", name.spread() >> 48)
}

pub fn layer(name: &EntityName, epoch: Epoch) -> String {
    format!("layers/{:04x}/{name}/{epoch}/0", name.spread() >> 48)
}
