//! Where everything that was computed from a commit waits for the commit to be durable.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::index::{Batch, Change, Rescheduling};
use roost_format::{LogRecord, TxId};
use roost_protocol::log::Waited;
use tokio::sync::Notify;

use crate::cluster::keepers::Receipt;
use crate::runtime::tasks::until;

/// For how long after its publishing a commit may be passed over by reads. It is about as long as the
/// slowest commits take, and shorter than a client waits before it gives up and looks unasked.
pub(crate) const PASSED_OVER_FOR: Duration = Duration::from_secs(1);

/// One epoch's progress through the log: how much of it is durable, and how much needs the log no more.
pub(crate) struct Gate {
    /// The last transaction before the epoch.
    pub inherited: TxId,
    /// Of the epoch's entry in the catalogue. Until that is made, only the log shows that the epoch has begun.
    pub vouched: Receipt,
    state: Mutex<State>,
    /// The longest wait of a transaction's step since the last commit.
    step_wait_us: AtomicU64,
    /// More has become durable, or the epoch is over.
    pub changed: Notify,
}

struct State {
    durable: TxId,
    checkpointed: TxId,
    /// In order of transaction.
    waiting: VecDeque<(TxId, oneshot::Sender<()>)>,
    /// The first transaction at which the name stands for a database.
    exists_from: TxId,
    /// What the commits that are not durable yet do to its earliest due time, in order.
    reschedulings: VecDeque<Rescheduling>,
    /// The last commit that has been sent to the index, and the receipt for it.
    indexed: Option<(TxId, Receipt)>,
    /// The log keeps the epoch's [note](LogRecord::note) until this is complete.
    note: Option<Receipt>,
    is_note_durable: bool,
}

impl Gate {
    pub fn new(durable: TxId, vouched: Receipt) -> Self {
        let state = State {
            durable,
            checkpointed: durable,
            waiting: VecDeque::new(),
            exists_from: TxId(0),
            reschedulings: VecDeque::new(),
            indexed: None,
            note: None,
            is_note_durable: false,
        };
        let (state, (step_wait_us, changed)) = (Mutex::new(state), Default::default());
        Self { inherited: durable, vouched, state, step_wait_us, changed }
    }

    /// The next commit probably ends a transaction, one of whose steps has `waited` so long. It is only a hint.
    pub fn note_step(&self, waited: Duration) {
        self.step_wait_us.fetch_max(waited.as_micros() as u64, Ordering::Relaxed);
    }

    /// For each commit, as it enters the log.
    pub(super) fn waited_for(&self, txid: TxId) -> Waited {
        match self.step_wait_us.swap(0, Ordering::Relaxed) {
            _ if txid == self.inherited.next() => Waited::Claim,
            0 => Waited::Nothing,
            micros => Waited::Step(Duration::from_micros(micros)),
        }
    }

    /// Returns once `txid` and all before it are durable.
    pub async fn pass(&self, txid: TxId) {
        let opened = {
            let mut state = self.state.lock();
            if txid <= state.durable {
                return;
            }
            let (open, opened) = oneshot::channel();
            let place = state.waiting.partition_point(|(other, _)| *other <= txid);
            state.waiting.insert(place, (txid, open));
            opened
        };
        opened.await.expect("the gate outlives those who wait at it");
    }

    pub fn durable(&self) -> TxId {
        self.state.lock().durable
    }

    /// For a record that has become durable. Adds what the index must be told to `news`, and [`Self::note_indexed`] must follow.
    pub(super) fn open_to(
        &self,
        &LogRecord { ref name, txid: durable, .. }: &LogRecord,
        news: &mut Batch,
    ) {
        let mut state = self.state.lock();
        if durable == LogRecord::NOTE {
            state.is_note_durable = true;
        } else {
            assert!(durable >= state.durable, "commits become durable in order");
            state.durable = durable;
            news.add_change(
                name,
                Change { txid: durable, is_deleted: durable < state.exists_from },
            );
        }
        while let Some(it) = state.reschedulings.pop_front_if(|it| it.txid <= durable) {
            news.add_timers(it.rows(name));
        }
        while let Some((_, open)) = state.waiting.pop_front_if(|(txid, _)| *txid <= durable) {
            // Its client may have given up.
            let _ = open.send(());
        }
        drop(state);
        self.changed.notify_waiters();
    }

    pub(super) fn note_indexed(&self, txid: TxId, receipt: &Receipt) {
        if txid != LogRecord::NOTE {
            self.state.lock().indexed = Some((txid, receipt.clone()));
        }
    }

    /// For a name that stands for no database until this transaction.
    pub fn exist_from(&self, txid: TxId) {
        self.state.lock().exists_from = txid;
    }

    /// For a commit that is about to enter the log.
    pub fn reschedule(&self, rescheduling: Rescheduling) {
        self.state.lock().reschedulings.push_back(rescheduling);
    }

    pub fn keep_note_until(&self, receipt: Receipt) {
        self.state.lock().note = Some(receipt);
    }

    pub async fn until_note_is_durable(&self) {
        until(&self.changed, || self.state.lock().is_note_durable.then_some(())).await;
    }

    /// False once the database's record is known to hold the transaction, and the catalogue its epoch, so that
    /// packs may leave it out. The last commit also stays until the index has it, so that a sweep would find the name.
    pub fn needs_log_for(&self, txid: TxId) -> bool {
        let State { durable, checkpointed, indexed, note, .. } = &*self.state.lock();
        if txid == LogRecord::NOTE {
            return note.as_ref().is_some_and(|receipt| !receipt.is_complete());
        }
        let is_indexed = |(last, receipt): &(TxId, Receipt)| *last == txid && receipt.is_complete();
        txid > *checkpointed
            || txid == *durable
                && !indexed.as_ref().is_some_and(is_indexed)
                && !broken!(ALogDropsWhatIsNotIndexed)
            || !self.vouched.is_complete() && !broken!(ALogDropsWhatIsNotVouchedFor)
    }

    pub fn mark_checkpointed(&self, txid: TxId) {
        let mut state = self.state.lock();
        assert!(txid <= state.durable, "only what is durable is checkpointed");
        state.checkpointed = txid;
    }
}
