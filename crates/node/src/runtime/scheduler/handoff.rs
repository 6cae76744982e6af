//! How a queue wakes the task whose turn has come.

use futures::channel::oneshot;
use roost_protocol::scheduler::Waiter;

/// What is handed over gives itself back when it is dropped, so a task may give up at any moment.
pub(super) struct Handoff<T>(oneshot::Sender<T>);

impl<T> Handoff<T> {
    pub fn new() -> (Self, oneshot::Receiver<T>) {
        let (sender, receiver) = oneshot::channel();
        (Self(sender), receiver)
    }

    /// The queue must not be locked, since this may drop `turn`.
    pub fn give(self, turn: T) {
        drop(self.0.send(turn));
    }
}

impl<T> Waiter for Handoff<T> {
    fn is_gone(&self) -> bool {
        self.0.is_canceled()
    }
}
