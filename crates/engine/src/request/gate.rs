//! What the node and the engine tell each other of the output gate. `stream/owing.rs` has the rules.

use roost_format::TxId;
use roost_protocol::read_lease::Needed;

/// What the node tells the engine of the output gate that a request's reply will pass.
#[derive(Clone, Copy, Debug)]
pub struct Gate {
    /// It was durable at some time after the request arrived.
    pub durable: TxId,
    /// For the request's arrival. `None` if its reads trust a clock.
    pub witness: Option<Needed>,
    /// Its caller has asked for provisional steps.
    pub is_provisional: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Owes {
    /// It shows nothing.
    Nothing,
    /// It shows only the snapshot that its transaction came with. This witnesses the request that took it.
    Snapshot(Needed),
    /// What any read of its mode does.
    AsARead,
    /// A witness, whatever its mode. It ends a provisional transaction, or answers a write: one that
    /// changes nothing here might have changed a successor's state.
    Witness,
    /// It is a step in the midst of a provisional transaction.
    Later,
}
