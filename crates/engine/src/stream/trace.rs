//! What a run of a pipeline leaves for those who finish it.

use roost_format::TxId;
use roost_hrana::{Place, Unkept};

use super::foreign_keys::ForeignKeys;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Open,
    /// Every statement fails until the client ends the transaction that it believes is open.
    LostTransaction,
    Closed,
}

/// What a pipeline did, apart from its commits.
#[derive(Clone, Copy, Debug)]
pub struct Trace {
    pub status: Status,
    /// The stream's TEMP objects are gone, and no statement has yet failed for that.
    pub lost_temp: bool,
    /// They were gone at some time in the run. So what the connection has, or seems to, is not kept.
    pub disowns_temp: bool,
    pub ended_transaction: bool,
    /// `OR ROLLBACK` or `RAISE(ROLLBACK)` has ended a transaction, and the client may believe that it is
    /// still open, since the error is like any other constraint's. Its next write would then commit alone.
    /// So that write finds the transaction lost, unless the client has first asked whether the stream is in
    /// autocommit, or has sent a BEGIN, a COMMIT or a ROLLBACK.
    pub has_unseen_rollback: bool,
    /// The stream's next request must [tell of a script's error](super::dropped_errors).
    pub has_untold_error: bool,
    /// Something in the reply may depend on the database.
    pub touched_data: bool,
    /// The last transaction in the state that the client's statements last showed.
    pub shown: Option<TxId>,
    /// See [`Executed::is_lost`](crate::Executed::is_lost).
    pub is_lost: bool,
    /// Its transaction had taken a snapshot in an earlier request, and was not lost since.
    pub came_with_snapshot: bool,
    /// It has used no snapshot but the one that its transaction came with.
    pub keeps_snapshot: bool,
    /// One of its transactions has had the write lock between two statements.
    pub had_write_lock: bool,
    /// All that it ran was in one transaction, which is still open.
    pub is_inner_step: bool,
    /// A copy of the request could commit: a statement wrote or was meant to, and its transaction
    /// has ended, or might have in that copy.
    pub tried_to_write: bool,
    pub foreign_keys: ForeignKeys,
    /// The close dropped the effect of a statement that the reply calls a success. The run must be
    /// given up, and redone with this as [`Runner::refused`](super::runner::Runner::refused).
    pub unkept: Option<Unkept>,
    /// Another writer came between a transaction's read and its write, and the run was cut short. Or it
    /// passed over a commit, and then turned out to be more than a read.
    pub overtaken: bool,
    /// How far the run got.
    pub place: Place,
}
