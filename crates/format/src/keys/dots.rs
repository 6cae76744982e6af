//! Keys on a store that drops the dots at the end of a key, as Azure does.
//!
//! A database's name may end in dots, and it ends the keys of its record and its creation marker. Such a
//! store trims reads and writes alike, so the database works. But a listing shows the trimmed key, and
//! names that differ only in their final dots have one key if they also fall in one directory.

use super::{CREATION_MARKERS, DATABASES, Layout, database, name_of};
use crate::DatabaseName;

/// A listing goes out of its way only for names that end in up to this many dots.
pub const MOST_FINAL_DOTS: usize = 3;

/// The name whose record or marker has this stored key, if the store has trimmed nothing.
fn named_by(stored: &str) -> Option<DatabaseName> {
    name_of(&Layout::key_of(stored).0)
}

/// Whether a stored key is a record's or a marker's just as it stands.
pub fn is_whole(stored: &str) -> bool {
    named_by(stored).is_some()
}

/// The names with up to `most_dots` final dots whose record or marker may be listed as `stored`.
pub fn names_trimmed_to(stored: &str, most_dots: usize) -> Vec<DatabaseName> {
    let is_of_a_name = [DATABASES, CREATION_MARKERS].iter().any(|root| stored.contains(root));
    let dots = (1..=most_dots).take_while(|_| is_of_a_name && !stored.ends_with('.'));
    dots.filter_map(|count| named_by(&format!("{stored}{}", ".".repeat(count)))).collect()
}

impl Layout {
    fn trimmed(self, name: &DatabaseName) -> String {
        self.stored(&database(name)).trim_end_matches('.').to_owned()
    }

    /// Whether such a store keeps the records of both under one key.
    pub fn confuses(self, one: &DatabaseName, other: &DatabaseName) -> bool {
        self.trimmed(one) == self.trimmed(other)
    }

    /// Whether on such a store the name would take the key of one with no final dot, or escape a listing.
    pub fn needs_final_dots(self, name: &DatabaseName) -> bool {
        let dots = name.as_str().bytes().rev().take_while(|&it| it == b'.').count();
        dots > MOST_FINAL_DOTS || dots > 0 && is_whole(&self.trimmed(name))
    }
}
