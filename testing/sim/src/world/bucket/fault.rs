//! What can be wrong with the bucket, or with one machine's route to it.

use std::time::Duration;

use roost_layout as layout;

use super::{BucketRequest, Verb};

/// What fits in one packet.
const SMALL_WRITE_BYTES: usize = 1400;

/// A prefix, here and in [`Requests`], may be any [selector](roost_layout::selects).
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BucketFault {
    /// Requests are held, and take effect when it ends.
    Stall,
    /// The same, for the keys under one prefix.
    StallUnder(&'static str),
    /// The same, but reads go through.
    StallWritesUnder(&'static str),
    /// These requests get no answer and have no effect, as in a black hole for large packets.
    Hang(Requests),
    /// The same for so many in a hundred of them.
    Swallows(Requests, u8),
    /// The replies to these requests stop halfway for good, unless they are no longer than a label.
    StopsHalfway(Requests),
    /// Requests take effect, and their replies are held.
    Deaf,
    Unreachable,
    /// Most requests get a 503.
    Throttle,
    /// Half of all requests do, as while a failover's claims run into the bucket's limit.
    Limited,
    /// Every request under this prefix does, as if it were a range of keys that someone else has filled.
    ThrottleUnder(&'static str),
    /// Every write under this prefix gets a 429 for its key.
    BusyKeys(&'static str),
    Slow,
    /// Requests get steadily slower for the time `over`, and from then on take `by` longer.
    SlowRoute {
        by: Duration,
        over: Duration,
    },
    /// The machine's link carries no more than this each way.
    Narrow {
        bytes_per_s: f64,
    },
    /// The same, and each request first waits behind the bytes that the machine has yet to send, for
    /// as long as the link's `buffer` lasts.
    Bloated {
        bytes_per_s: f64,
        buffer: Duration,
    },
    /// Half of all writes under this prefix land late.
    LateWrites(&'static str),
    /// These requests all get this answer.
    Errors(Requests, Refuser),
    /// Listings look whole and leave keys out, so no reader can tell.
    ShortListings,
    /// Reads under this prefix get the store's own "no such key". Writes see what is there.
    DeniesKeys(&'static str),
    /// A proxy passes on half of each object under this prefix, as if that were all. It cannot do so
    /// with a range, whose reply states its own length.
    CutsObjects(&'static str),
    /// Every read under this prefix comes back with one bit flipped, as through a bad network card on
    /// a route with no TLS. It is the same bit each time, so reading again shows nothing.
    Garbles(&'static str),
    /// A cache holds a copy of each object under this prefix with a bit flipped at its start and
    /// another in its middle, and serves ranges from it.
    CachesBadCopies(&'static str),
    /// The same, but the cache goes by the whole URL.
    CachesBadCopiesByUrl(&'static str),
    /// The store has no request that copies an object.
    CannotCopy,
    /// It has one, and copies whatever version the source has.
    CopiesAnyVersion,
    /// A proxy keeps each request to copy, and sends it again when this fault ends.
    RepeatsCopies,
}

/// The requests that a fault picks out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requests {
    All,
    /// Of objects, and listings.
    Reads,
    Listings,
    Writes,
    /// Of more than one packet.
    LargeWrites,
    WritesOver {
        bytes: usize,
    },
    Deletes,
    Under(&'static str),
    WritesUnder(&'static str),
}

impl Requests {
    pub(super) fn include(self, BucketRequest { verb, key, bytes, .. }: &BucketRequest) -> bool {
        match self {
            Self::All => true,
            Self::Reads => matches!(verb, Verb::Get | Verb::List),
            Self::Listings => *verb == Verb::List,
            Self::Writes => *verb == Verb::Put,
            Self::LargeWrites => *bytes > SMALL_WRITE_BYTES,
            Self::WritesOver { bytes: most } => *bytes > most,
            Self::Deletes => *verb == Verb::Delete,
            Self::Under(prefix) => layout::selects(prefix, key),
            Self::WritesUnder(prefix) => *verb == Verb::Put && layout::selects(prefix, key),
        }
    }
}

/// Who answers a request that fails, and with which status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refuser {
    /// The store itself, with 403 `AccessDenied`.
    Policy,
    /// A proxy, with a page of its own. That may be a 200.
    Proxy(u16),
    /// The same, after it has passed the request on.
    ProxyAfterwards(u16),
    CredentialService(u16),
}
