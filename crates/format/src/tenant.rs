//! Whose share of a node a request uses.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{BadName, DatabaseName};

/// A party among which a node's resources are shared. Its name follows the rules of a database's,
/// because a database that belongs to no named tenant is its own. Cheap to clone.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenant(DatabaseName);

impl Tenant {
    pub fn as_str(&self) -> &str {
        self.0.as_str()
    }

    pub fn as_name(&self) -> &DatabaseName {
        &self.0
    }
}

impl From<DatabaseName> for Tenant {
    fn from(database: DatabaseName) -> Self {
        Self(database)
    }
}

impl FromStr for Tenant {
    type Err = BadName;

    fn from_str(name: &str) -> Result<Self, BadName> {
        name.parse().map(Self)
    }
}

impl fmt::Display for Tenant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Debug for Tenant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Who pays for a piece of work.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Account {
    pub tenant: Tenant,
    pub database: DatabaseName,
}

impl Account {
    /// For a database that is its own tenant.
    pub fn own(database: &DatabaseName) -> Self {
        Self { tenant: database.clone().into(), database: database.clone() }
    }
}
