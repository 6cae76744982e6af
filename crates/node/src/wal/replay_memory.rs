//! The memory for the commits that are read out of a dead term's log, which is charged before they are read.
//!
//! Their size comes out in steps: a pack's index gives that of its runs, and a pointer in a run that of a large
//! commit. Readers that waited at a later step, with what they had read at an earlier one, could fill the memory
//! and wait for each other for ever. So a reader that is refused gives up all that it has, waits in the
//! [`ReplayLine`] for as much as it now knows that it needs, and begins again.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures::future::{OptionFuture, select};
use roost_format::LogRecord;
use roost_memory::tuning::{LEFT_BY_REPLAYS, reserved_bytes};
use roost_memory::{Charge, Holder, OverShare, Use};
use tokio::sync::{Mutex, MutexGuard};
use tokio_util::sync::CancellationToken;

use crate::runtime::purpose::Purpose;
use crate::runtime::tasks::Tasks;

/// About what the checkpoint or the replay that holds the memory takes.
const ASK_AGAIN: Duration = Duration::from_millis(100);

/// At most, commits are held twice as pages and twice as history, while the object of a spill is built.
pub(crate) const COPIES_IN_A_REPLAY: usize = 4;

/// Commits are held as they were stored, unpacked, and as pages.
pub(crate) fn bytes_to_replay(commits: &[LogRecord]) -> usize {
    commits.iter().map(|commit| commit.stored_bytes() + 2 * commit.plain_bytes()).sum()
}

/// One reader's memory.
pub(crate) struct ReplayMemory {
    /// How many times over it will hold each byte that it reads.
    copies: usize,
    /// It is refused more than this, even if its charge is oversized.
    most_bytes: usize,
    state: parking_lot::Mutex<State>,
    refused: CancellationToken,
}

struct State {
    charge: Charge,
    needed_bytes: usize,
}

impl ReplayMemory {
    pub fn new(charge: Charge, copies: usize) -> Self {
        let state = State { charge, needed_bytes: 0 }.into();
        Self { copies, most_bytes: usize::MAX, state, refused: CancellationToken::new() }
    }

    pub fn up_to(self, most_bytes: usize) -> Self {
        Self { most_bytes, ..self }
    }

    /// For reads that only save time.
    pub fn to_read_ahead(holder: &Holder) -> Self {
        Self::new(holder.charge(Use::Checkpoints, 0), 1)
    }

    /// Charges for `bytes` that are about to be read. If there is no room for them, it never returns.
    pub async fn add(&self, bytes: u64) {
        if self.try_add(bytes).is_err() || self.needed_bytes() > self.most_bytes {
            self.refused.cancel();
            pending::<()>().await;
        }
    }

    fn try_add(&self, bytes: u64) -> Result<(), OverShare> {
        let State { charge, needed_bytes } = &mut *self.state.lock();
        // A damaged index may name any size.
        *needed_bytes += self.copies * bytes.min(charge.holder().ledger_bytes() as u64) as usize;
        if *needed_bytes > charge.bytes() && !charge.is_oversized() {
            let asked_bytes = with_a_checkpoint(charge.holder(), *needed_bytes) - charge.bytes();
            charge.holder().check(Use::Checkpoints, asked_bytes)?;
            charge.resize(*needed_bytes);
        }
        Ok(())
    }

    /// Returns once an [`add`](Self::add) has been refused.
    pub async fn until_refused(&self) {
        self.refused.cancelled().await;
    }

    /// All that it has asked for, granted or not.
    pub fn needed_bytes(&self) -> usize {
        self.state.lock().needed_bytes
    }

    pub fn into_charge(self) -> Charge {
        self.state.into_inner().charge
    }
}

/// Where replays wait for memory.
#[derive(Default)]
pub(crate) struct ReplayLine {
    /// Its holder is the next that may take more memory than the ledger has for it.
    head: Mutex<()>,
    /// Only its holder, of all that no client waits for, is in line for the head.
    cleanup: Mutex<()>,
    /// Its holder is unpacking commits for which the ledger had no room.
    unpacking: Mutex<()>,
}

impl ReplayLine {
    /// Waits until `bytes` fit, or until it is their turn to come out of the margin. The caller must hold no
    /// other memory for a replay. With no bytes, only a clean-up waits, for those that are in line.
    pub async fn admit(
        &self,
        tasks: &Tasks,
        holder: &Holder,
        why: Purpose<'_>,
        bytes: usize,
    ) -> Charge {
        let is_cleanup = matches!(why, Purpose::Cleanup);
        if bytes == 0 {
            OptionFuture::from(is_cleanup.then(|| self.head.lock())).await;
            return holder.charge(Use::Checkpoints, 0);
        }
        let asked = with_a_checkpoint(holder, bytes);
        let in_turn = pin!(async {
            let _place = OptionFuture::from(is_cleanup.then(|| self.cleanup.lock())).await;
            let _head = self.head.lock().await;
            until_granted(tasks, || holder.try_charge_oversized(Use::Checkpoints, asked)).await
        });
        let fitting = pin!(until_granted(tasks, || holder.try_charge(Use::Checkpoints, asked)));
        let mut charge = select(fitting, in_turn).await.factor_first().0;
        charge.resize(charge.bytes().min(bytes));
        charge
    }

    /// For commits that have been read, and turn out to need `bytes` more while they are unpacked. That
    /// waits for nothing but the CPU, so those that find no room go one at a time.
    pub async fn to_unpack(
        &self,
        holder: &Holder,
        bytes: usize,
    ) -> (Charge, Option<MutexGuard<'_, ()>>) {
        let has_room = bytes == 0 || holder.check(Use::Checkpoints, bytes).is_ok();
        let turn = OptionFuture::from((!has_room).then(|| self.unpacking.lock())).await;
        (holder.charge(Use::Checkpoints, if has_room { bytes } else { 0 }), turn)
    }
}

/// What must be free for a replay of `bytes`. Checkpoints share its memory, and make room for the databases
/// that replays open. They ask only once in a round, so a line of replays would otherwise leave them none.
fn with_a_checkpoint(holder: &Holder, bytes: usize) -> usize {
    bytes + reserved_bytes(Use::Checkpoints, holder.ledger_bytes()) / LEFT_BY_REPLAYS
}

async fn until_granted(tasks: &Tasks, ask: impl Fn() -> Result<Charge, OverShare>) -> Charge {
    loop {
        match ask() {
            Ok(charge) => return charge,
            Err(_) => tasks.sleep_about(ASK_AGAIN).await,
        }
    }
}
