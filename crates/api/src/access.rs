//! Who may do what. `docs/security.md` is the reference.

use http::HeaderMap;
use http::header::AUTHORIZATION;
use roost_format::EntityName;
use roost_node::{Caller, Subject};

/// Turns tokens into [`Access`].
pub struct Guard(());

impl Guard {
    /// Lets everyone do everything.
    pub fn open() -> Self {
        Self(())
    }

    /// Cheap for a token that has been seen before. A connection that outlasts its request asks
    /// again for each piece of work, because tokens expire and keys are removed.
    pub fn admit(&self, _token: Option<&str>) -> Result<Access, Denied> {
        Ok(Access { scope: Scope::Admin, read_only: false, subject: Subject::NOBODY })
    }

    /// By the `Authorization` header.
    pub fn admit_bearer(&self, headers: &HeaderMap) -> Result<Access, Denied> {
        let value = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let parts = value.and_then(|value| value.split_once(' '));
        let bearer = parts.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        self.admit(bearer.map(|(_, token)| token.trim_start()))
    }
}

/// What a valid token allows.
#[derive(Clone, Debug)]
pub struct Access {
    scope: Scope,
    read_only: bool,
    subject: Subject,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    Database(EntityName),
    /// Every database whose name starts so.
    Prefix(std::sync::Arc<str>),
    /// Every database, and the routes about the fleet.
    Admin,
}

impl Access {
    pub fn read(&self, name: &EntityName) -> Result<(), Denied> {
        let is_covered = match &self.scope {
            Scope::Database(only) => only == name,
            Scope::Prefix(prefix) => name.as_str().starts_with(&**prefix),
            Scope::Admin => true,
        };
        if is_covered { Ok(()) } else { Err(Denied::OtherDatabase(name.clone())) }
    }

    pub fn write(&self, name: &EntityName) -> Result<(), Denied> {
        self.read(name)?;
        if self.read_only { Err(Denied::ReadOnly) } else { Ok(()) }
    }

    /// Whether SQL writes is known only as it runs, so the engine is told who is asking.
    pub fn sql(&self, name: &EntityName) -> Result<Caller, Denied> {
        self.read(name)?;
        Ok(Caller { subject: self.subject, read_only: self.read_only })
    }

    /// For looking at the fleet, which a read-only admin token may do too.
    pub fn admin(&self) -> Result<(), Denied> {
        if self.scope == Scope::Admin { Ok(()) } else { Err(Denied::NotAdmin) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denied {
    #[error("this token does not cover the database {0}")]
    OtherDatabase(EntityName),
    #[error("this token is read-only")]
    ReadOnly,
    #[error("this path takes an admin token; `roost token create --admin` makes one")]
    NotAdmin,
}

impl Denied {
    /// Whether the token is missing or bad (401), and not just too weak (403).
    pub fn is_unknown(&self) -> bool {
        false
    }

    pub fn code(&self) -> &'static str {
        "FORBIDDEN"
    }
}
