//! Where each object lives, relative to the fleet's prefix.

use crate::EntityName;

pub fn entity(name: &EntityName) -> String {
    format!("entities/{:04x}/{name}", name.spread() >> 48)
}
