//! The crashes that SQL has caused, from which every node works out what to refuse.
//!
//! It holds no SQL and no token, only hashes, since both are their sender's secrets.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{DatabaseName, Stored, Tenant};

/// What a node that has crashed leaves on its disk, and adds to the fleet's policy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrashRecord {
    pub crashes: Vec<Crash>,
}

impl Stored for CrashRecord {
    const KIND: [u8; 4] = *b"crsh";
}

/// The end of one process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crash {
    pub id: CrashId,
    /// The name of the node that crashed, and its wall clock.
    pub node: String,
    pub at_ms: u64,
    pub evidence: Evidence,
    pub state: CrashState,
}

/// Random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CrashId(pub u64);

/// It only moves forward, so two copies of a crash are merged by taking the later state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CrashState {
    Standing,
    /// The database that was held has been deleted or replaced. The crash still counts
    /// against its sender.
    DatabaseGone,
    /// By an operator. It is remembered so that an older copy cannot bring the crash back.
    Lifted,
}

/// What a thread is doing in SQLite, and for whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub sender: Sender,
    /// The token's. `None` for an admin's that names none, and in a fleet without keys.
    pub tenant: Option<Tenant>,
    pub read_only: bool,
    pub database: DatabaseName,
    pub activity: Activity,
}

impl Evidence {
    /// Its sender, and all the others of its tenant.
    pub fn senders(&self) -> SenderSet {
        match &self.tenant {
            Some(tenant) => SenderSet::of_bit(xxh3_64(tenant.as_str().as_bytes()) as u8),
            None => SenderSet::of(self.sender),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// Running or resetting a statement that uses no table, so that only its sender can be to blame.
    Statement(SqlPrint),
    /// What follows from all the statements of a request: a commit or a rollback.
    Request(SqlPrint),
    /// Checking a file, whose hash this is.
    Import(Fingerprint),
    /// Opening a connection and reading the schema, before any of the sender's SQL.
    Opening,
    /// Closing a connection that has served these senders. If it has served only one stream, this
    /// has the request that answers for it.
    Closing(SenderSet, Option<SqlPrint>),
    /// The same as a statement, once that has gone through a view or a trigger. Anyone who may write
    /// the database can have put those there.
    Indirect(SqlPrint),
    /// Compiling a statement, or running any other than those. It may have met what another has
    /// put in the database: a default, a `CHECK`, an index or rows.
    OnTables(SqlPrint),
}

/// Recognises SQL when it comes again, whatever its arguments, its key, its baton or its database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlPrint {
    /// Of the text of the statement, or of the texts of the request.
    pub text: Fingerprint,
    /// Of the database's schema, and of every text that the connection has been given since this
    /// stream took it. Only arguments, settings and rows can differ between two runs that agree in it.
    pub history: Fingerprint,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint(pub u64);

/// Who answers for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Sender {
    Token(TokenId),
    /// The client's, in a fleet without keys.
    Address(IpAddr),
}

/// A hash of a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenId(pub [u8; 8]);

impl Sender {
    pub const LOCALHOST: Self = Self::Address(IpAddr::V4(Ipv4Addr::LOCALHOST));
}

/// A Bloom filter with one hash. It has every sender that was put in, and one in 256 of all others
/// for each of those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SenderSet([u64; 4]);

impl SenderSet {
    pub fn of(sender: Sender) -> Self {
        Self::of_bit(match sender {
            Sender::Token(TokenId(hash)) => hash[0],
            Sender::Address(IpAddr::V4(address)) => xxh3_64(&address.octets()) as u8,
            Sender::Address(IpAddr::V6(address)) => xxh3_64(&address.octets()) as u8,
        })
    }

    fn of_bit(bit: u8) -> Self {
        let mut words = [0; 4];
        words[usize::from(bit / 64)] = 1 << (bit % 64);
        Self(words)
    }

    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.0.iter().zip(other.0).any(|(ours, theirs)| ours & theirs != 0)
    }
}

impl fmt::Display for CrashId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for Sender {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Token(id) => id.fmt(f),
            Self::Address(address) => address.fmt(f),
        }
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "token-{:016x}", u64::from_be_bytes(self.0))
    }
}

impl FromStr for TokenId {
    type Err = &'static str;

    fn from_str(id: &str) -> Result<Self, Self::Err> {
        let digits = id.strip_prefix("token-").filter(|digits| digits.len() == 16);
        let number = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok());
        number.map(|it| Self(it.to_be_bytes())).ok_or("a token's id is `token-` and 16 hex digits")
    }
}

impl Activity {
    /// One word, for people.
    pub fn label(self) -> &'static str {
        match self {
            Self::Statement(_) | Self::OnTables(_) => "statement",
            Self::Request(_) => "request",
            Self::Import(_) => "import",
            Self::Opening => "opening",
            Self::Closing(..) => "closing",
            Self::Indirect(_) => "indirect",
        }
    }
}
