//! What nodes say to each other, inside an [envelope](super::envelope). None of it has to arrive.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use roost_engine::{Caller, Course, Particulars};
use roost_format::catalogue::Batch;
use roost_format::keys::Shard;
use roost_format::v1::FormerKey;
use roost_format::{
    Crash, DatabaseName, DatabaseRecord, Fence, Member, PackRef, PartId, PlacementRecord,
    RequestKey, Ring, Rules, Sender, Slot, Stored, Tenant, TermId, TermRecord, TokenId, TxId,
};
use roost_hrana::Endpoint;
use roost_protocol::leases::Leasing;
use roost_protocol::rebalance::Loads;
use roost_protocol::scheduler::Account;
use roost_protocol::scheduler::cpu::Feedback;
use roost_protocol::scheduler::tickets::{Entry, News};
use roost_protocol::sides::Stance;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::admin::{AdminOp, Answer};
use crate::request::{Description, Failure, ReadMode};
use crate::storage::store::{Excerpt, Parcel, Sprint, TimeLimit};
use crate::storage::warm::Wanted;
use crate::world::{Instant, Version};

/// What a node that doubts its own health asks a peer to do.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Comparison {
    pub sprints: Vec<Sprint>,
    pub limit: TimeLimit,
    /// The node's own request got a 503, so none of the peer's that gets one counts as answered.
    pub was_throttled: bool,
    /// How often a request that is overdue may be sent again.
    pub retries: u32,
}

/// The answer to a [`Comparison`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Finish {
    /// The peer is well, and has finished every sprint.
    pub has_finished: bool,
    pub took: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Answered with an [`Ending`].
    Call(Call),
    /// A term's record has changed to this.
    News(Box<TermRecord>),
    /// A sealer has written this pack, and will probably name it. Its head follows, unless that is large.
    LastPack(PackRef, Bytes),
    /// The record of this database of yours does not name these layers. Answered with whether you hold it.
    Strays { name: DatabaseName, parts: Vec<PartId> },
    /// Answered with a [`Finish`].
    Race(Comparison),
    /// My seal of this term is slow for the bytes that it moves. A second sealer would slow it more.
    StillSealing(TermId),
    /// What I read here failed its checksum. Answered with the fingerprint of what you read, if you can.
    Reread(Excerpt),
    /// I have given up this term of mine, and shut its output gate. Seal it.
    TakeOver(TermId),
    /// Answered with a [`Pong`] that has the same padding.
    Ping { padding: Bytes },
    /// This term has left a call of so many bytes unanswered, and a ping as large. You are ahead of me in line.
    Overdue { term: TermId, bytes: usize },
    /// Pass this on for me. Answered with a `Result<Bytes, CallError>`.
    Relay { address: String, envelope: Bytes },
    /// An operator wants to know how you are.
    Report(Question),
    /// An operator wants to know who uses you most, or how much this tenant does.
    Usage(Option<Tenant>),
    /// SQL has caused these crashes, or they have been lifted. Answered once that has taken effect.
    Crashes(Vec<Crash>),
    /// An operator has changed the rules to these. Answered likewise.
    Rules(Box<Rules>),
    /// Answered with your rules, if they are of a later revision than this.
    RulesAfter(u64),
    /// You keep this tenant's token bucket. Answered with how many permits you give me.
    Permits { tenant: Tenant, per_s: u32 },
    /// This is my copy. Answered with yours, if that is later.
    Placement(PlacementRecord),
    /// I mean to hand you this database. Answered, once you are ready, with whether I should.
    Warm(Box<Wanted>),
    /// I have released this database, whose upkeep this tenant pays. Answered with whether you are claiming it.
    Claim(Tenant, Box<Released>),
    /// The record of this database cannot be read. Answered with whether you hold it.
    Holds(DatabaseName),
    /// This has lost a swap, so hold back its token's edits of the rules.
    Revoking(Revocation),
    /// This write of mine is overdue. Send a copy. Answered with the object's version, if that has won.
    Carry(Box<Parcel>),
    /// Answered with how long ago you last heard from this term, if you have and know it to be open.
    /// A node asks about its own term to confirm a read.
    Silent(TermId),
    /// Answered with a [`TermSummary`] for each of these that you know to be open or sealed.
    Summarize(Vec<TermId>),
    /// This term has these packs, and will probably be sealed soon. Answered once you are ready to inherit.
    Ending { term: TermId, packs: Vec<PackRef> },
    /// These forks of one database of yours will never need their pins. Answered with whether those are gone.
    Unpin(Vec<roost_format::ForkId>),
    /// Be the [herald](super::news) of this message. Answered with those of these terms that you have reached.
    Spread { news: Bytes, to: Vec<TermId> },
    /// Messages that I pass on as a herald.
    Bulletin(Vec<Bytes>),
    /// This fork to a database of yours has not come about. End its epoch, so that it never can.
    Abandoned(roost_format::ForkId),
    /// Only the last release sends this, and it is ignored.
    Unanswered(Vec<u64>),
    /// You [keep](super::vouching) this part of the catalogue. Answered with whether it has these changes now.
    /// The flag says that a client is waiting for them. Last comes the batch's digest: an epoch that had
    /// changed on the way would stop its database for good, since entries only rise.
    Vouch(Shard, Box<Batch>, bool, u64),
    /// Answered with the time by your wall clock.
    WallClock,
    /// Answered with `Option<Calls>`.
    Tickets(News),
    /// You [keep](super::indexing) the index. Answered with whether it has this batch now.
    Index(Bytes),
    /// The timers of this batch are [near](super::reminders).
    Remind(Bytes),
    /// Answered with the databases that are [due](super::agenda).
    Due(Box<super::agenda::Wanted>),
    /// I am about to wake this database. Answered with its last epoch in your log, if you still know that.
    LastEpoch(DatabaseName),
}

/// An operator is trying to revoke a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Revocation {
    pub token: TokenId,
    pub by: Sender,
}

/// What a term's record held when it was first written, and whether it has been sealed since.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TermSummary {
    pub member: Member,
    pub ring: Ring,
    pub zone: Option<String>,
    pub is_sealed: bool,
}

/// A record that has just been written, and its version in the bucket.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Released {
    /// Its receiver writes it to the bucket, so it travels with its checksum.
    #[serde(serialize_with = "as_stored", deserialize_with = "from_stored")]
    pub record: DatabaseRecord,
    pub version: Version,
}

fn as_stored<S: Serializer>(record: &DatabaseRecord, to: S) -> Result<S::Ok, S::Error> {
    record.encode().serialize(to)
}

fn from_stored<'de, D: Deserializer<'de>>(from: D) -> Result<DatabaseRecord, D::Error> {
    DatabaseRecord::decode(&Bytes::deserialize(from)?).map_err(serde::de::Error::custom)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pong {
    pub term: Option<TermId>,
    pub has_read_lease: bool,
    /// Its progress, and where a sealer should begin to look if this is the last answer.
    pub landed_to: Slot,
    /// Its link or its threads have lately been full. `aa27ec44` says here whether the bucket throttles it.
    pub is_strained: bool,
    /// Its log may send nothing, because its ring is full, and what holds it up has just held up a peer too.
    /// The watcher's own segments prove nothing about the pack or renewal that it waits for.
    pub waits_for_room: bool,
    /// The term that this node last gave up for its health, having shut its output gate.
    pub gave_up: Option<TermId>,
    pub placement_revision: u64,
    /// Its load, if it would take more databases.
    pub offer: Option<Loads>,
    pub padding: Bytes,
    /// `aa27ec44` leaves it out.
    #[serde(deserialize_with = "roost_format::appended")]
    pub stance: Stance,
    /// How long its commits have lately waited for its log.
    #[serde(deserialize_with = "roost_format::appended")]
    pub gate_wait: Option<Duration>,
}

/// A client's request, on its way to the database's owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Call {
    pub name: DatabaseName,
    pub tenant: Tenant,
    pub work: Work,
    pub addressee: Addressee,
    /// On the receiver's clock. Nothing of the call is published after it.
    pub deadline: Instant,
    /// An earlier call for the same copy of the request may have applied, unknown to its client.
    pub is_in_doubt: bool,
    /// False if the sender is another node that is serving. Such a node hears of every seal and
    /// sends no call to a term that has one, so the call itself confirms a read.
    pub needs_confirmation: bool,
    /// Finds the reply to an earlier copy that a fleet of format 1 answered.
    pub former_key: Option<Box<FormerKey>>,
    /// A description is wanted only once a later transaction is durable, or after some seconds.
    pub waits_after: Option<Box<TxId>>,
    pub read: Option<ReadMode>,
    /// Its caller's. `aa27ec44` leaves it out.
    #[serde(deserialize_with = "roost_format::appended")]
    pub particulars: Particulars,
    #[serde(deserialize_with = "roost_format::appended")]
    pub entry: Entry,
    /// The wait is a tail's. It outlasts the lack of a database, and wants no more than the last durable transaction.
    #[serde(deserialize_with = "roost_format::appended")]
    pub is_for_a_tail: bool,
    /// Only a wait that is no tail's has one.
    #[serde(deserialize_with = "roost_format::appended")]
    pub progress: Option<Box<WaitProgress>>,
}

/// How a wait tells a deletion that came while it waited from one that came before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum WaitProgress {
    /// It has had no answer yet, so this call is not held.
    Beginning,
    /// It has found no transaction after this one. If a later one is a deletion, the database is described as missing.
    Unchanged(TxId),
}

impl Call {
    /// For one that has come from a peer: fills in what has travelled apart, or not at all.
    pub fn completed(mut self) -> Self {
        let caller = match &mut self.work {
            Work::Sql(sql) | Work::Leased(sql, _) => {
                sql.course = Course::of(&sql.body);
                &mut sql.caller
            }
            Work::Settle(caller, _) => caller,
            Work::Admin(what) => match &mut **what {
                AdminOp::Prepare(it) | AdminOp::Replace(it, _) | AdminOp::Refuse(it, _) => {
                    &mut it.caller
                }
                _ => return self,
            },
            Work::Describe { .. } => return self,
        };
        caller.particulars = self.particulars;
        self
    }

    /// `default` is the receiver's, and stands for that of a sender which has none.
    pub fn read_mode(&self, default: ReadMode) -> ReadMode {
        let is_strict = matches!(self.work, Work::Sql(Sql { strict: true, .. }));
        self.read.unwrap_or(if is_strict { ReadMode::Strict } else { default })
    }

    pub fn account(&self) -> Account {
        Account { tenant: self.tenant.clone(), database: self.name.clone() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Work {
    Sql(Sql),
    Describe {
        /// It travels as [`Call::waits_after`].
        #[serde(skip)]
        after: Option<TxId>,
        /// It travels as [`Call::is_for_a_tail`].
        #[serde(skip)]
        is_for_a_tail: bool,
        /// It travels as [`Call::progress`].
        #[serde(skip)]
        progress: Option<WaitProgress>,
    },
    Admin(Box<AdminOp>),
    /// An owner that knows no leases cannot decode this, and so cannot run the SQL without its condition.
    Leased(Sql, Box<Leasing>),
    Settle(Caller, RequestKey),
}

impl Work {
    /// With no wait.
    pub const DESCRIBE: Self = Self::Describe { after: None, is_for_a_tail: false, progress: None };

    pub fn sql(&self) -> Option<&Sql> {
        if let Self::Sql(sql) | Self::Leased(sql, _) = self { Some(sql) } else { None }
    }

    pub fn waits_after(&self) -> Option<TxId> {
        if let Self::Describe { after, .. } = self { *after } else { None }
    }

    pub fn progress(&self) -> Option<WaitProgress> {
        if let Self::Describe { progress, .. } = self { *progress } else { None }
    }

    /// Whose it is, if it could change anything.
    pub fn caller(&self) -> Option<Caller> {
        match self {
            Self::Sql(sql) | Self::Leased(sql, _) => Some(sql.caller),
            Self::Settle(caller, _) => Some(*caller),
            Self::Describe { .. } => None,
            Self::Admin(what) => what.caller(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sql {
    pub caller: Caller,
    pub endpoint: Endpoint,
    #[serde(deserialize_with = "shared")]
    pub body: Bytes,
    pub key: RequestKey,
    /// Otherwise the node that took the request made it up.
    pub key_is_clients: bool,
    /// True unless [`Call::read`] is quick.
    pub strict: bool,
    /// Of its body. Each node finds it once, as the request arrives.
    #[serde(skip)]
    pub course: Course,
}

/// What the caller takes the node for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Addressee {
    /// The database's home, which claims it if it is free. `not` turned out not to own it.
    Home { not: Option<TermId> },
    /// Its owner, on the home's word.
    Owner,
    /// Perhaps its owner, on the home's guess. If not, it says so without looking in the bucket.
    Guessed,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Ending {
    /// The answerer's.
    pub clock: Instant,
    pub feedback: Feedback,
    pub outcome: Outcome,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// With the last transaction that the request made or saw.
    Reply(
        #[serde(deserialize_with = "shared")] Bytes,
        Option<TxId>,
        /// That of the lease which the request took, renewed or released.
        #[serde(deserialize_with = "roost_format::appended")]
        Option<Box<Fence>>,
    ),
    Described(Description),
    Admin(Box<Answer>),
    Failed(Failure),
    /// Not executed: ask this term.
    OwnedBy(TermId),
    /// Not executed: this term may have it.
    PerhapsAt(TermId),
    /// Not executed: ask the home.
    NotOwner,
    /// Not executed: the term that was called is over.
    TermOver,
    /// Not executed: its deadline had passed.
    Late,
    /// Not executed: it needs a ticket, or waited too long for its turn, and should wait with its sender.
    SentBack,
}

pub(super) fn encode(message: &impl Serialize) -> Bytes {
    // Measured first, or the buffer would grow for the body and be copied for the fields after it.
    let encoded = postcard::experimental::serialized_size(message)
        .and_then(|len| postcard::to_io(message, Vec::with_capacity(len)));
    encoded.expect("writing to memory cannot fail").into()
}

thread_local! {
    /// The message that is being decoded. Serde has no other way to tell a field of it.
    static DECODING: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &Bytes) -> Option<T> {
    DECODING.set(bytes.clone());
    let decoded = postcard::from_bytes(bytes).ok();
    DECODING.take();
    decoded
}

/// For a field that is most of its message, and so keeps the message's memory in place of a copy.
fn shared<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    <&[u8]>::deserialize(from).map(|field| DECODING.with_borrow(|whole| whole.slice_ref(field)))
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Question {
    pub history: Duration,
    pub seals: bool,
}
