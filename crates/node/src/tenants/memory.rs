//! What an open database is charged in the node's ledger, and taking that back when memory is short.

use std::sync::Arc;
use std::time::Duration;

use roost_engine::StreamId;
use roost_format::{Age, DatabaseRecord, LayerRef, LogRecord, MAX_INLINE_BYTES};
use roost_protocol::maintenance::{Job, MIN_SWAP_GAP, Standing};
use roost_protocol::scheduler::memory::{Charge, Holder, Ledger, OverShare, Reclaimable, Use};
use roost_protocol::scheduler::tuning::memory::DATABASE_BYTES;
use roost_protocol::scheduler::tuning::memory::{MAX_RECOVERY_BYTES, MAX_SHARED_RECOVERY_BYTES};

use super::split_charge::SplitCharge;
use crate::database::open::OpenDatabase;
use crate::runtime::tasks::Tasks;
use crate::storage::image::Image;
use crate::storage::layer::has_live_idempotency_records;
use crate::world::Instant;

/// A page of a record has a place in a list, one in a table, and an allocation of its own.
const BYTES_PER_INLINE_PAGE: usize = 96;
/// An index in memory is this many times as large as it is stored.
const INDEX_GROWTH: usize = 3;
/// About what the checkpoint or the replay that is in the way takes.
const ASK_AGAIN: Duration = Duration::from_millis(100);
/// On a full node every database is near refusal. Checkpoints of them all would free next to
/// nothing, and take the writes of the sleeps that would.
const SMALLEST_EARLY_CHECKPOINT_BYTES: u64 = 256 << 10;

pub(crate) struct Charges {
    /// It is paid by whoever wrote last, or else by whoever woke the database.
    image: Charge,
    /// The uncheckpointed commits, as pages and as the log's records.
    commits: SplitCharge,
    /// Apart from those, since they go at another time, and may be mostly another tenant's.
    idempotency_records: SplitCharge,
}

impl Charges {
    pub fn new(holder: &Holder, image: &Image) -> Self {
        let image = holder.charge(Use::Databases, image_bytes(&image.record));
        let [commits, idempotency_records] = [Use::Writes; 2].map(SplitCharge::new);
        Self { image, commits, idempotency_records }
    }

    /// What a database that wakes from this record will hold. It is asked for before the claim is sent.
    pub fn to_wake(holder: &Holder, record: &DatabaseRecord) -> Result<[Charge; 2], OverShare> {
        Self::to_wake_at(holder, record, record.age)
    }

    /// The same, with only those layers' replies that are live at `age`.
    pub fn to_wake_at(
        holder: &Holder,
        record: &DatabaseRecord,
        age: Age,
    ) -> Result<[Charge; 2], OverShare> {
        let live = record.layers.iter().filter(|it| has_live_idempotency_records(it, age));
        let replies: usize = live.map(|layer| layer.idempotency_bytes as usize).sum();
        let written = replies + record.inline_bytes().saturating_sub(MAX_INLINE_BYTES);
        // So that only a database which has hoarded replies, or whose log has just been replayed, is
        // kept asleep by what writes hold.
        let purpose = if written > MAX_INLINE_BYTES { Use::Writes } else { Use::Databases };
        let image_bytes = image_bytes(record).max(record.inline_bytes());
        let image = holder.try_charge_again(Use::Databases, image_bytes)?;
        Ok([image, holder.try_charge_again(purpose, written)?])
    }

    /// Waits for room to replay these commits, which are held unpacked and as pages.
    pub async fn to_replay(tasks: &Tasks, holder: &Holder, commits: &[LogRecord]) -> Charge {
        let bytes = 2 * commits.iter().map(LogRecord::plain_bytes).sum::<usize>();
        loop {
            match holder.try_charge_oversized(Use::Checkpoints, bytes) {
                Ok(charge) => return charge,
                Err(_) => tasks.sleep_about(ASK_AGAIN).await,
            }
        }
    }

    /// Whoever has the largest of the charges.
    pub fn holder(&self) -> &Holder {
        let writes = self.commits.parts().chain(self.idempotency_records.parts());
        writes.max_by_key(|part| part.bytes()).unwrap_or(&self.image).holder()
    }

    pub fn bytes(&self) -> usize {
        self.image.bytes() + self.commits.bytes() + self.idempotency_records.bytes()
    }

    /// Whether some writer would be refused before its uncheckpointed commits had doubled.
    pub fn is_near_refusal(&self) -> bool {
        let could_double = |part: &Charge| part.holder().check(Use::Writes, part.bytes()).is_ok();
        !self.commits.parts().all(could_double)
    }

    /// Whether `holder` may add to what the database's successor would have to read. The tenant that has
    /// most of that is refused first, so that a guest cannot stop the others' writes.
    pub fn admits(
        &self,
        holder: &Holder,
        commit_bytes: usize,
        idempotency_bytes: usize,
        reply_bytes: usize,
    ) -> bool {
        let admits = |charge: &SplitCharge, bytes| {
            bytes <= MAX_RECOVERY_BYTES
                || bytes <= MAX_SHARED_RECOVERY_BYTES
                    && charge.is_mostly_others(holder, reply_bytes)
        };
        admits(&self.commits, commit_bytes) && admits(&self.idempotency_records, idempotency_bytes)
    }

    /// Says who pays for what is added from now on.
    pub fn set_writer(&mut self, holder: &Holder) {
        self.image.move_to(holder);
    }

    pub fn set_image(&mut self, image: &Image) {
        self.image.resize(image_bytes(&image.record));
    }

    /// For idempotency records that have come from the bucket.
    pub fn inherit(&mut self, idempotency_bytes: usize) {
        self.idempotency_records.inherit(idempotency_bytes, self.image.holder());
    }

    pub fn set_writes(&mut self, commit_bytes: usize, idempotency_bytes: usize) {
        self.commits.resize(commit_bytes, self.image.holder());
        self.idempotency_records.resize(idempotency_bytes, self.image.holder());
    }

    /// A checkpoint holds its changes first as pages, and then as the new layer too.
    pub fn to_checkpoint(&self, image: &Image, changed_bytes: u64) -> Result<Charge, OverShare> {
        let bytes = image.record.inline_bytes() + changed_bytes as usize;
        self.holder().try_charge_oversized(Use::Checkpoints, 2 * bytes)
    }

    /// The same for what it takes from older layers.
    pub fn to_merge(&self, bytes: u64) -> Result<Charge, OverShare> {
        self.holder().try_charge(Use::Checkpoints, 2 * bytes as usize)
    }
}

/// Waits for a commit of `bytes` to have room, but only `until` then.
pub(crate) async fn until_room(tasks: &Tasks, holder: &Holder, bytes: usize, until: Instant) {
    while tasks.now() < until && holder.check(Use::Writes, bytes).is_err() {
        tasks.sleep(ASK_AGAIN).await;
    }
}

/// What a record takes in memory, with its layers' indexes.
pub(crate) fn image_bytes(record: &DatabaseRecord) -> usize {
    let pages = record.pages.iter().map(|(_, page)| page.stored_bytes() + BYTES_PER_INLINE_PAGE);
    let index = |layer: &LayerRef| layer.index_bytes as usize * INDEX_GROWTH;
    DATABASE_BYTES + pages.chain(record.layers.iter().map(index)).sum::<usize>()
}

/// A way for a database to give memory back.
#[derive(Clone, Copy)]
enum Way {
    End(StreamId),
    Run(Job),
}

/// Ends the idle streams that the ledger wants back. Returns the jobs that it wants run, each with
/// its index in `databases`.
pub(crate) fn reclaim(
    ledger: &Ledger,
    databases: &[Arc<OpenDatabase>],
    standings: &[Standing],
) -> Vec<(usize, Job)> {
    let mut jobs = early_checkpoints(databases, standings);
    if !ledger.is_short() {
        return jobs;
    }
    let (mut ways, mut offers) = (Vec::new(), Vec::new());
    for (index, (database, standing)) in databases.iter().zip(standings).enumerate() {
        let streams = database.engine.idle_streams().into_iter();
        let streams = streams.map(|(id, offer)| (Way::End(id), offer));
        for (way, offer) in streams.chain(best_job(database, standing)) {
            ways.push((index, way));
            offers.push(offer);
        }
    }
    for chosen in ledger.reclaim(&offers) {
        match ways[chosen] {
            (index, Way::End(stream)) => databases[index].engine.reclaim_stream(stream),
            (index, Way::Run(job)) => jobs.push((index, job)),
        }
    }
    jobs
}

/// One database meets the threshold long before its tenant is asked to give anything back. Its
/// commits wait only to save writes, so they are checkpointed before they can get it refused.
fn early_checkpoints(databases: &[Arc<OpenDatabase>], standings: &[Standing]) -> Vec<(usize, Job)> {
    let is_due = |&index: &usize| {
        let Standing { is_in_maintenance, since_swap, uncheckpointed_bytes, .. } = standings[index];
        let is_worthwhile = uncheckpointed_bytes >= SMALLEST_EARLY_CHECKPOINT_BYTES;
        is_worthwhile
            && !is_in_maintenance
            && since_swap >= MIN_SWAP_GAP
            && databases[index].is_near_refusal()
    };
    (0..databases.len()).filter(is_due).map(|index| (index, Job::Checkpoint)).collect()
}

/// Either costs a write, but a sleep may cost a wake too. So a database stays open if its commits
/// are most of what it holds.
fn best_job(database: &OpenDatabase, standing: &Standing) -> Option<(Way, Reclaimable)> {
    let (holder, all_bytes, commit_bytes) = database.holdings();
    let (job, bytes) = match standing.may_sleep && commit_bytes < all_bytes / 2 {
        true => (Job::Sleep, all_bytes),
        false => (Job::Checkpoint, commit_bytes),
    };
    let (idle, is_promised) = (standing.idle, standing.is_in_maintenance);
    let is_possible = bytes > 0 && (is_promised || standing.since_swap >= MIN_SWAP_GAP);
    is_possible.then_some((Way::Run(job), Reclaimable { holder, bytes, idle, is_promised }))
}
