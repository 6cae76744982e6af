//! Who may do what. `docs/security.md` is the reference.

use std::fmt::Write;
use std::net::IpAddr;
use std::num::NonZeroU32;

use roost_format::index::Names;
use roost_format::{DatabaseName, Sender, Tenant, TokenId};
use roost_node::{Account, Admitted, Caller, Failure, Node, Particulars, ReadMode, Subject};

use crate::token::{BadToken, Claims, KeyId, Mode, Reads, Scope, UnixTime};

/// What a valid token allows.
#[derive(Clone, Debug)]
pub struct Access {
    scope: Scope,
    mode: Mode,
    reads: Option<Reads>,
    /// `None` if each database is its own.
    tenant: Option<Tenant>,
    caller: Caller,
    subject_in_format_1: Subject,
    /// `None` without keys.
    expires: Option<UnixTime>,
}

impl Access {
    /// An admin token that names no tenant is never suspended, so that it can look into a tenant that is.
    pub(crate) fn new(claims: &Claims, subject: Subject, sender: Sender, key: &KeyId) -> Self {
        let (scope, mode, tenant) = (claims.scope.clone(), claims.mode, claims.effective_tenant());
        let (read_only, has_tenant) = (mode == Mode::ReadOnly, tenant.is_some());
        let admitted =
            Some(Admitted { signer: Some(key.signer()), is_suspendable: has_tenant, pauses: 0 });
        let has_prefix = Some(matches!(scope, Scope::Prefix(_)));
        let particulars = Particulars { has_prefix, ..Particulars::default() };
        let caller = Caller { subject, read_only, sender, has_tenant, admitted, particulars };
        let subject_in_format_1 = Subject::in_format_1(claims.subject.as_deref());
        let (reads, expires) = (claims.reads, Some(claims.expires));
        Self { scope, mode, reads, tenant, caller, subject_in_format_1, expires }
    }

    /// Nothing tells an operator from a client, so it is the database, as its own tenant, that is suspended.
    pub(crate) fn without_keys(client: IpAddr) -> Self {
        let sender = Sender::Address(client.to_canonical());
        let admitted = Some(Admitted { signer: None, is_suspendable: true, pauses: 0 });
        let caller = Caller { sender, admitted, ..Caller::ANY_WRITER };
        Self {
            scope: Scope::Admin,
            mode: Mode::ReadWrite,
            reads: None,
            tenant: None,
            caller,
            subject_in_format_1: Subject::NOBODY,
            expires: None,
        }
    }

    /// For a request that came by this connection, after so many of the node's [pauses](Node::pauses).
    pub fn by(mut self, connection: NonZeroU32, pauses: u16) -> Self {
        self.caller.particulars.connection = Some(connection);
        self.caller.admitted.iter_mut().for_each(|admitted| admitted.pauses = pauses);
        self
    }

    /// For a request with this `Roost-Not-After`.
    pub fn dated(mut self, not_after_s: Option<u64>) -> Self {
        self.caller.particulars.not_after_s =
            not_after_s.and_then(|it| NonZeroU32::new(it.try_into().ok()?));
        self
    }

    /// Fails if an operator has stopped the token or its tenant, or removed its key.
    pub fn stands(&self, node: &Node, database: Option<&DatabaseName>) -> Result<(), Failure> {
        let tenant = self.tenant.clone().or_else(|| database.cloned().map(Tenant::from));
        node.authorize(self.caller, tenant.as_ref())
    }

    /// `None` if each database is its own.
    pub fn tenant(&self) -> Option<&Tenant> {
        self.tenant.as_ref()
    }

    /// A client's idempotency key in the form that [a node takes](roost_node::Request::idempotency_key).
    pub(crate) fn own_key(&self, key: &str) -> String {
        let former = Caller { subject: self.subject_in_format_1, ..self.caller };
        let mut both = String::with_capacity(2 * (key.len() + 41));
        write!(both, "{}/{key}\n{former}/{key}", self.caller).expect("it is written to memory");
        both
    }

    /// What a request's header asks for, or else its token.
    pub fn read_mode(&self, asked: Option<ReadMode>) -> Option<ReadMode> {
        asked.or(self.reads.map(|reads| match reads {
            Reads::Quick => ReadMode::Quick,
            Reads::Provisional => ReadMode::Provisional,
        }))
    }

    pub fn caller(&self) -> Caller {
        self.caller
    }

    /// When a token expires, if it is this one.
    pub fn expiry_of(&self, token: TokenId) -> Option<UnixTime> {
        self.expires.filter(|_| self.caller.sender == Sender::Token(token))
    }

    /// Who pays for a request about the fleet. Each token has a share of its own, or a thief could use
    /// up the one that its revocation needs.
    pub fn fleet_account(&self) -> Account {
        let name = format!("operator-{}", self.caller.sender).replace(':', "-");
        Account::own(&DatabaseName::internal(&name))
    }

    /// Like the other checks of a database, it returns who pays for the request.
    pub fn read(&self, name: &DatabaseName) -> Result<Account, Denied> {
        let is_covered = match &self.scope {
            Scope::Database(only) => only == name,
            Scope::Prefix(prefix) => name.as_str().starts_with(prefix.as_str()),
            Scope::Admin => true,
            Scope::Metrics => false,
        };
        if !is_covered {
            return Err(Denied::OtherDatabase(name.clone()));
        }
        let tenant = self.tenant.clone().unwrap_or_else(|| name.clone().into());
        Ok(Account { tenant, database: name.clone() })
    }

    /// Those of the names with this prefix that the token covers, and who pays for a request about them.
    pub fn names(&self, prefix: &str) -> Result<(Names, Account), Denied> {
        let (own, is_exact) = match &self.scope {
            Scope::Database(only) => (only.as_str(), true),
            Scope::Prefix(own) => (own.as_str(), false),
            Scope::Admin => ("", false),
            Scope::Metrics => return Err(Denied::OtherPrefix),
        };
        let prefix = match prefix {
            _ if own.starts_with(prefix) => own,
            _ if prefix.starts_with(own) && !is_exact => prefix,
            _ => return Err(Denied::OtherPrefix),
        };
        let database = DatabaseName::internal("index");
        let of_tenant = |tenant: &Tenant| Account { tenant: tenant.clone(), database };
        let account = self.tenant.as_ref().map_or_else(|| self.fleet_account(), of_tenant);
        Ok((Names { prefix: prefix.into(), is_exact }, account))
    }

    /// For deleting it, or giving it other contents.
    pub fn replace(&self, name: &DatabaseName) -> Result<Account, Denied> {
        let account = self.read(name)?;
        match self.mode {
            Mode::ReadOnly => Err(Denied::ReadOnly),
            Mode::SqlOnly => Err(Denied::SqlOnly),
            Mode::ReadWrite => Ok(account),
        }
    }

    /// For reading its earlier states, which hold rows that have been deleted since.
    pub fn rewind(&self, name: &DatabaseName) -> Result<Account, Denied> {
        let account = self.read(name)?;
        if self.mode == Mode::ReadWrite { Ok(account) } else { Err(Denied::NoPast) }
    }

    /// Whether SQL writes is known only as it runs, so the engine is told who is asking.
    pub fn sql(&self, name: &DatabaseName) -> Result<(Caller, Tenant), Denied> {
        Ok((self.caller, self.read(name)?.tenant))
    }

    /// For looking at the fleet, which a read-only admin token may do too.
    pub fn admin(&self) -> Result<(), Denied> {
        if self.scope == Scope::Admin { Ok(()) } else { Err(Denied::NotAdmin) }
    }

    pub fn metrics(&self) -> Result<(), Denied> {
        if self.scope == Scope::Metrics { Ok(()) } else { self.admin() }
    }

    /// For changing what the fleet does.
    pub fn operate(&self) -> Result<(), Denied> {
        self.admin()?;
        if self.caller.read_only { Err(Denied::ReadOnly) } else { Ok(()) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denied {
    #[error(
        "this fleet takes a token, as `Authorization: Bearer TOKEN`; `roost token create` makes one"
    )]
    NoToken,
    #[error(transparent)]
    BadToken(#[from] BadToken),
    #[error("this token does not cover the database {0}")]
    OtherDatabase(DatabaseName),
    #[error("this token covers no database with that prefix")]
    OtherPrefix,
    #[error("this token is read-only")]
    ReadOnly,
    #[error("this token is for SQL alone, and may not delete, import or fork")]
    SqlOnly,
    #[error("a token that is read-only, or for SQL alone, reaches no earlier state of a database")]
    NoPast,
    #[error("this path takes an admin token; `roost token create --admin` makes one")]
    NotAdmin,
    #[error(
        "a node without keys answers only to localhost or an IP address; use one, or give it --keys"
    )]
    ForeignHost,
    #[error("this node takes no requests from that web site's pages; see --allow-origin")]
    ForeignOrigin,
}

impl Denied {
    /// Whether the token is missing or bad (401), and not just too weak (403).
    pub fn is_unknown(&self) -> bool {
        matches!(self, Self::NoToken | Self::BadToken(_))
    }

    pub fn code(&self) -> &'static str {
        match self {
            Self::NoToken => "TOKEN_MISSING",
            Self::BadToken(BadToken::Expired) => "TOKEN_EXPIRED",
            Self::BadToken(BadToken::BeforeRestore) => "TOKEN_REVOKED",
            Self::BadToken(_) => Failure::TOKEN_INVALID,
            _ => "FORBIDDEN",
        }
    }
}
