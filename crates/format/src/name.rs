//! The name of a database.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

const MAX_BYTES: usize = 128;
const INTERNAL: &str = ".roost.";

/// A name that is known to be valid, and so safe inside a bucket key. Cheap to clone.
///
/// A short one lies in place, so that the tables which are searched for each request follow no pointer to compare it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct DatabaseName(SmolStr);

/// A name with no allocation of its own, for what must be `Copy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "DatabaseName", into = "DatabaseName")]
pub(crate) struct InlineName(arrayvec::ArrayString<{ INTERNAL.len() + MAX_BYTES }>);

impl From<DatabaseName> for InlineName {
    fn from(name: DatabaseName) -> Self {
        Self(name.as_str().try_into().expect("there is room for the longest"))
    }
}

impl From<InlineName> for DatabaseName {
    fn from(name: InlineName) -> Self {
        Self(name.0.as_str().into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a database name is 1 to 128 of A-Z a-z 0-9 . _ - and does not start with a dot")]
pub struct BadName;

impl DatabaseName {
    pub const MAX_BYTES: usize = MAX_BYTES;

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// A database of the fleet's own. Its name starts with a dot, so no client can ask for it.
    pub fn internal(name: &str) -> Self {
        assert!(is_valid(name), "internal names are our own");
        Self(format!("{INTERNAL}{name}").into())
    }

    pub fn is_internal(&self) -> bool {
        self.0.starts_with(INTERNAL)
    }

    /// Spreads names over key prefixes and over nodes. Part of the format: it can never change.
    pub fn spread(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.0.as_bytes())
    }
}

impl FromStr for DatabaseName {
    type Err = BadName;

    fn from_str(name: &str) -> Result<Self, BadName> {
        if is_valid(name) { Ok(Self(name.into())) } else { Err(BadName) }
    }
}

fn is_valid(name: &str) -> bool {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    (1..=MAX_BYTES).contains(&name.len()) && !name.starts_with('.') && name.bytes().all(allowed)
}

/// For what was stored or sent by a node, so it takes internal names too.
impl TryFrom<String> for DatabaseName {
    type Error = BadName;

    fn try_from(name: String) -> Result<Self, BadName> {
        if is_valid(name.strip_prefix(INTERNAL).unwrap_or(&name)) {
            Ok(Self(name.into()))
        } else {
            Err(BadName)
        }
    }
}

impl fmt::Display for DatabaseName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl fmt::Debug for DatabaseName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_could_escape_a_key_are_refused() {
        for bad in ["", ".", "..", ".hidden", "a/b", "a b", "ü", &"x".repeat(129)] {
            assert_eq!(bad.parse::<DatabaseName>(), Err(BadName), "{bad:?}");
        }
        for good in ["a", "Agent_7.v2-x", &"x".repeat(128)] {
            assert_eq!(good.parse::<DatabaseName>().unwrap().as_str(), good);
        }
    }
}
