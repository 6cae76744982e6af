//! What a database is charged in the node's ledger of memory, from its wake to its release.

use std::time::Duration;

use roost_format::{Age, DatabaseRecord, History, LayerRef, MAX_INLINE_BYTES};
use roost_memory::tuning::{
    DATABASE_BYTES, KEY_BYTES, MAX_RECOVERY_BYTES, MAX_SHARED_RECOVERY_BYTES,
    MAX_STORED_REPLY_BYTES, most_of_a_database_bytes,
};
use roost_memory::{Charge, Holder, OverShare, Use};
use roost_protocol::idempotency::BLOCK_BYTES;

use super::split_charge::SplitCharge;
use crate::storage::image::Image;
use crate::storage::layer::has_live_idempotency_records;
use crate::timeline::Footprint;

/// A page of a record has a place in a list, one in a table, and an allocation of its own.
const BYTES_PER_INLINE_PAGE: usize = 96;
/// An index in memory is this many times as large as it is stored.
const INDEX_GROWTH: usize = 3;
/// As it is stored, at most.
const INDEX_BYTES_PER_PAGE: usize = 10;
/// A database keeps what it has replayed only if it has room for this many times as much, so that it can still commit.
const HEADROOM: usize = 2;

pub(crate) struct Charges {
    /// It is paid by whoever wrote last, or else by whoever woke the database.
    image: Charge,
    /// The uncheckpointed commits, as pages and as the log's records.
    commits: SplitCharge,
    /// Apart from those, since they go at another time, and may be mostly another tenant's.
    idempotency_records: SplitCharge,
    /// A writer that has waited for room in vain, since the last commit.
    pub stuck_writer: Option<Holder>,
}

impl Charges {
    pub fn new(holder: &Holder, image: &Image) -> Self {
        let image = holder.charge(Use::Databases, image_bytes(&image.record));
        let [commits, idempotency_records] = [Use::Writes; 2].map(SplitCharge::new);
        Self { image, commits, idempotency_records, stuck_writer: None }
    }

    /// What a database that wakes from this record will hold. It is asked for before the claim is sent.
    pub fn to_wake(holder: &Holder, record: &DatabaseRecord) -> Result<[Charge; 2], OverShare> {
        Self::to_wake_at(holder, record, record.age)
    }

    /// The same, with only those layers' replies that are live at `age`.
    fn to_wake_at(
        holder: &Holder,
        record: &DatabaseRecord,
        age: Age,
    ) -> Result<[Charge; 2], OverShare> {
        let live = record.layers.iter().filter(|it| has_live_idempotency_records(it, age));
        let replies: usize = live.map(LayerRef::kept_bytes).sum();
        let written = replies + record.inline_bytes().saturating_sub(MAX_INLINE_BYTES);
        // So that only a database which has hoarded replies, or whose log has just been replayed, is
        // kept asleep by what writes hold.
        let purpose = if written > MAX_INLINE_BYTES { Use::Writes } else { Use::Databases };
        let image_bytes = image_bytes(record).max(record.inline_bytes());
        let image = holder.try_charge_again(Use::Databases, image_bytes)?;
        Ok([image, holder.try_charge_again(purpose, written)?])
    }

    /// Whoever has the largest of the charges.
    pub fn holder(&self) -> &Holder {
        let writes = self.commits.parts().chain(self.idempotency_records.parts());
        writes.max_by_key(|part| part.bytes()).unwrap_or(&self.image).holder()
    }

    pub fn bytes(&self) -> usize {
        self.image.bytes() + self.commits.bytes() + self.idempotency_records.bytes()
    }

    /// Whether some writer would be refused before its uncheckpointed commits had doubled. If so it also
    /// asks for other databases' checkpoints, since a hot one cannot be checkpointed often enough to do without.
    pub fn forestall_refusal(&self) -> bool {
        let is_cramped = |part: &&Charge| part.holder().check(Use::Writes, part.bytes()).is_err();
        let cramped = self.commits.parts().find(is_cramped);
        cramped.inspect(|it| it.holder().ask_for_checkpoints(Use::Writes, it.bytes())).is_some()
    }

    /// Whether `holder` may add to what the database's successor would have to read. The tenant that has
    /// most of that is refused first, so that a guest cannot stop the others' writes.
    pub fn admits(&self, holder: &Holder, held: Footprint, reply_bytes: usize) -> bool {
        let admits = |charge: &SplitCharge, bytes| {
            bytes <= MAX_RECOVERY_BYTES
                || bytes <= MAX_SHARED_RECOVERY_BYTES
                    && charge.is_mostly_others(holder, reply_bytes)
        };
        admits(&self.commits, held.uncheckpointed_bytes)
            && admits(&self.idempotency_records, held.reply_bytes)
            && (reply_bytes <= BLOCK_BYTES || held.stored_reply_bytes <= MAX_STORED_REPLY_BYTES)
    }

    /// Says who pays for what is added from now on.
    pub fn set_writer(&mut self, holder: &Holder) {
        self.image.move_to(holder);
        self.stuck_writer = None;
    }

    pub fn set_image(&mut self, image: &Image) {
        self.image.resize(image_bytes(&image.record));
    }

    /// [`Self::set_writes`] for when idempotency records have come from the bucket.
    pub fn inherit(&mut self, held: Footprint) {
        self.idempotency_records.inherit(held.reply_bytes, self.image.holder());
        self.set_writes(held);
    }

    pub fn set_writes(&mut self, held: Footprint) {
        self.commits.resize(held.commit_bytes(), self.image.holder());
        self.idempotency_records.resize(held.reply_bytes, self.image.holder());
        self.idempotency_records.set_key_bytes(held.keys * KEY_BYTES);
    }

    /// A checkpoint holds its changes first as pages, and then as the new layer too.
    pub fn to_checkpoint(&self, image: &Image, changed_bytes: u64) -> Result<Charge, OverShare> {
        let record = &image.record;
        let bytes =
            record.inline_bytes() + record.history().inline_bytes() + changed_bytes as usize;
        self.holder().try_charge_oversized(Use::Checkpoints, 2 * bytes)
    }

    /// The same for what it takes from older layers.
    pub fn to_merge(&self, bytes: u64) -> Result<Charge, OverShare> {
        self.holder().try_charge(Use::Checkpoints, 2 * bytes as usize)
    }

    /// The same for a replacement, which cannot take less as a merge can. It may use the process's margin, as a
    /// checkpoint does, but only if the database could have held all of its replies in memory.
    pub fn to_carry_replies(&self, held: Footprint) -> Result<Charge, OverShare> {
        let (holder, bytes) = (self.holder(), held.stored_reply_bytes);
        if held.reply_bytes + bytes as usize > most_of_a_database_bytes(holder.ledger_bytes()) {
            return self.to_merge(bytes);
        }
        holder.try_charge_oversized(Use::Checkpoints, 2 * bytes as usize)
    }
}

/// The memory that a wake holds for its database until that is open.
pub(crate) struct WakeCharge {
    holder: Holder,
    /// The layers' replies that are live at this age are paid for. `None` if there was no room for any.
    replies_live_at: Option<Age>,
    charges: Option<[Charge; 2]>,
}

impl WakeCharge {
    /// Reads need no kept replies, so if there is no room for those of the layers they are left unread.
    pub fn new(holder: Holder, record: &DatabaseRecord) -> Result<Self, OverShare> {
        let replies_live_at = Charges::to_wake(&holder, record).is_ok().then_some(record.age);
        let mut charge = Self { holder, replies_live_at, charges: None };
        charge.resize(record).map(|()| charge)
    }

    /// For when commits have been replayed onto the record. True if they must be spilled, because they are
    /// more than the database may hold. It is then charged for what a spill leaves.
    pub fn take_in(&mut self, replayed: &DatabaseRecord) -> Result<bool, OverShare> {
        self.charges = None;
        let bytes = replayed.inline_bytes() + replayed.history().inline_bytes();
        let has_room =
            self.holder.has_plenty() && self.holder.check(Use::Databases, HEADROOM * bytes).is_ok();
        // A spill may leave that much in the record anyway.
        if has_room || bytes <= MAX_INLINE_BYTES {
            return self.resize(replayed).map(|()| false);
        }
        let mut left = replayed.clone();
        left.spill();
        left.set_history(History::default());
        self.resize(&left).map(|()| true)
    }

    fn resize(&mut self, record: &DatabaseRecord) -> Result<(), OverShare> {
        self.charges = None;
        self.charges = Some(Charges::to_wake_at(&self.holder, record, self.read_replies_at())?);
        Ok(())
    }

    pub fn covers_replies(&self) -> bool {
        self.replies_live_at.is_some()
    }

    /// Only the layers' replies that are live at this age may be read.
    pub fn read_replies_at(&self) -> Age {
        self.replies_live_at.unwrap_or(Age(Duration::MAX))
    }
}

/// What a record takes in memory, with its layers' indexes.
pub(crate) fn image_bytes(record: &DatabaseRecord) -> usize {
    let pages = record.pages.iter().map(|(_, page)| page.stored_bytes() + BYTES_PER_INLINE_PAGE);
    let index = |layer: &LayerRef| {
        // A key table is charged with the idempotency records.
        let most = record.page_count as usize * INDEX_BYTES_PER_PAGE;
        let bytes = layer.plain_index_bytes() as usize;
        INDEX_GROWTH * if layer.has_key_table() { bytes.min(most) } else { bytes }
    };
    DATABASE_BYTES
        + record.history().inline_bytes()
        + pages.chain(record.layers.iter().map(index)).sum::<usize>()
}
