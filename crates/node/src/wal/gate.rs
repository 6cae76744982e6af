//! Where everything that was computed from a commit waits for the commit to be durable.

use std::collections::VecDeque;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use roost_format::TxId;
use tokio::sync::Notify;

/// For how long after its publishing a commit may be passed over by reads. It is about as long as the
/// slowest commits take, and shorter than a client waits before it gives up and looks unasked.
pub(crate) const PASSED_OVER_FOR: Duration = Duration::from_secs(1);

/// One epoch's progress through the log: how much of it is durable, and how much needs the log no more.
pub(crate) struct Gate {
    /// The last transaction before the epoch.
    pub inherited: TxId,
    state: Mutex<State>,
    /// More has become durable, or the epoch is over.
    pub changed: Notify,
}

struct State {
    durable: TxId,
    checkpointed: TxId,
    /// In order of transaction.
    waiting: VecDeque<(TxId, oneshot::Sender<()>)>,
}

impl Gate {
    pub fn new(durable: TxId) -> Self {
        let state = State { durable, checkpointed: durable, waiting: VecDeque::new() };
        Self { inherited: durable, state: Mutex::new(state), changed: Notify::new() }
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

    pub fn open_to(&self, durable: TxId) {
        let mut state = self.state.lock();
        assert!(durable >= state.durable, "commits become durable in order");
        state.durable = durable;
        while let Some((_, open)) = state.waiting.pop_front_if(|(txid, _)| *txid <= durable) {
            // Its client may have given up.
            let _ = open.send(());
        }
        drop(state);
        self.changed.notify_waiters();
    }

    /// False once the database's record is known to hold the transaction, so that packs may leave it out.
    pub fn needs_log_for(&self, txid: TxId) -> bool {
        txid > self.state.lock().checkpointed
    }

    pub fn mark_checkpointed(&self, txid: TxId) {
        let mut state = self.state.lock();
        assert!(txid <= state.durable, "only what is durable is checkpointed");
        state.checkpointed = txid;
    }
}
