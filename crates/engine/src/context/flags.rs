//! The pragmas that a stream may set, and which statements each bears on.

use serde::{Deserialize, Serialize};

use super::{Kind, Ran};

pub struct Flag {
    pub pragma: &'static str,
    pub query: &'static str,
    pub default: bool,
    /// Whether it can change the result of a statement. `None` if it changes that of none.
    applies_to: Option<fn(Ran) -> bool>,
}

macro_rules! flag {
    ($pragma:literal, $default:literal, $applies_to:expr) => {
        Flag {
            pragma: $pragma,
            query: concat!("PRAGMA ", $pragma),
            default: $default,
            applies_to: $applies_to,
        }
    };
}

/// The pragmas that a stream may set. Batons refer to them by position, so only append.
pub const FLAGS: [Flag; 10] = [
    flag!("defer_foreign_keys", false, Some(|ran| ran.writes)),
    // On, as in libSQL's server. Migration tools send OFF on a stream of its own, so that is
    // accepted, and `stream::foreign_keys` prevents the harm.
    flag!("foreign_keys", true, None),
    flag!("recursive_triggers", false, Some(changes_rows)),
    flag!("query_only", false, Some(|ran| ran.writes || ran.usage.reads_a_table)),
    flag!("legacy_alter_table", false, Some(|ran| ran.usage.alters_a_table)),
    flag!("automatic_index", true, None),
    flag!("trusted_schema", true, None),
    Flag {
        query: "SELECT 'a' NOT LIKE 'A'",
        ..flag!("case_sensitive_like", false, Some(|ran| ran.usage.calls_like))
    },
    flag!(
        "ignore_check_constraints",
        false,
        Some(|ran| changes_rows(ran) || ran.usage.alters_a_table)
    ),
    flag!("reverse_unordered_selects", false, Some(|ran| ran.usage.reads_a_table)),
];

fn changes_rows(ran: Ran) -> bool {
    ran.writes && matches!(ran.kind, Kind::Delete | Kind::Change)
}

/// One of [`FLAGS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Setting(pub usize);

impl Setting {
    pub(super) fn named(pragma: &str) -> Option<Self> {
        FLAGS.iter().position(|flag| flag.pragma == pragma).map(Self)
    }

    pub fn changes_results(self) -> bool {
        FLAGS[self.0].applies_to.is_some()
    }

    /// Whether it could have changed the statement's result.
    pub fn applies_to(self, ran: Ran) -> bool {
        FLAGS[self.0].applies_to.is_some_and(|applies_to| applies_to(ran))
    }
}

/// Of a flag's value. In a transaction SQLite ignores `foreign_keys`, and so cannot be asked what it was set to.
///
/// As in SQLite, a number counts as far as its digits go, and only if it fits a C `int`.
pub fn is_on(value: &str) -> bool {
    let value = value.to_ascii_lowercase();
    let (number, radix) = value.strip_prefix("0x").map_or((&*value, 10), |hex| (hex, 16));
    let digits = number.split(|c: char| !c.is_digit(radix)).next().unwrap_or_default();
    ["on", "yes", "true"].contains(&&*value)
        || i32::from_str_radix(digits, radix).is_ok_and(|number| number != 0)
}

/// A bit for each of [`FLAGS`] that is not at its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flags(pub u32);

impl Flags {
    pub fn is_changed(self, index: usize) -> bool {
        self.0 & (1 << index) != 0
    }

    /// Those that are not at their default, but for `defer_foreign_keys`, which ends with its transaction.
    pub fn lasting(self) -> impl Iterator<Item = Setting> {
        (1..FLAGS.len()).filter(move |&index| self.is_changed(index)).map(Setting)
    }

    /// SQLite itself turns this one off at the end of a transaction.
    pub fn defers_foreign_keys(self) -> bool {
        self.is_changed(0)
    }
}

/// SQL's `changes()` and `total_changes()`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeCounts {
    pub latest: i64,
    pub total: i64,
}
