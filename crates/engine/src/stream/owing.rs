//! What a reply must wait for before it leaves the node, beyond the commits that it [saw](crate::Executed::saw).
//!
//! A *witness* is the bucket's proof that no other node had served the database when a request arrived.
//! A transaction needs one, for the request that took its snapshot. The first step that shows anything
//! waits for it: a row, an error, a count, or a write's success. A bare `BEGIN` shows nothing.
//!
//! A *provisional* transaction is one that holds the write lock, and whose caller has asked for that. Its
//! steps wait for nothing, so they may show a stale state, or commits that are never made durable. The reply
//! that ends it makes up for both. If the transaction is lost, no owner can tell what it showed, so
//! even its `ROLLBACK` fails.
//!
//! This is also where a reply gets the state that it names. That is the last one that its statements showed. Only
//! the snapshot of a transaction that an earlier request began can be older than what was durable on arrival.

use roost_breaks::broken;
use roost_format::TxId;

use super::trace::{Status, Trace};
use crate::request::baton::{Reader, Sequel};
use crate::request::{Gate, Owes, Request};
use crate::vfs::Connection;

/// What the reply owes, and its [`saw`](crate::Executed::saw) and [`shown`](crate::Executed::shown).
/// What later steps must know of that goes into the connection and the baton's `sequel`.
pub(super) fn judge(
    request: &Request,
    connection: &Connection,
    trace: Trace,
    writes: bool,
    sequel: &mut Sequel,
) -> (Owes, Option<TxId>, Option<TxId>) {
    let (is_open, context) = (!connection.is_autocommit(), &mut *connection.context());
    let asks = request.asks_for_provisional();
    let is_provisional = sequel.is_provisional || asks && trace.had_write_lock;
    let settles = is_provisional && !trace.is_inner_step;
    let owes = match context.view.witness {
        _ if is_provisional && trace.is_inner_step && asks => Owes::Later,
        _ if trace.tried_to_write => Owes::Witness,
        _ if settles && !broken!(AProvisionalEndNeedsNoWitness) => Owes::Witness,
        _ if !trace.touched_data => Owes::Nothing,
        Some(witness) if trace.keeps_snapshot => Owes::Snapshot(witness),
        _ => Owes::AsARead,
    };
    if !trace.keeps_snapshot {
        context.view.witness = request.gate.and_then(|gate| gate.witness);
    }

    // The `ROLLBACK` of a lost reader shows nothing, and stands for its transaction like that of any other.
    let readers = sequel.reader.and_then(|reader| reader.snapshot);
    let last_shown = trace.shown.or(readers);
    // SQL that reads no table takes no snapshot, so its connection may have seen nothing for long. It ran on
    // the schema of the durable state, or of a later one that the connection has seen.
    let is_earlier = trace.came_with_snapshot || readers.is_some() && last_shown == readers;
    let floor = request.gate.filter(|_| !is_earlier).map(|gate| gate.durable);
    let last_shown = last_shown.map(|it| it.max(floor.unwrap_or_default()));
    // A lost reader's snapshot may be newer than all that this connection has seen.
    let seen = context.view.seen().max(last_shown.max(floor).unwrap_or_default());
    // All versions from that one to the snapshot give this reply. The durable one has every acknowledged commit.
    let oldest = match request.gate {
        Some(Gate { durable, .. }) if durable < seen && !writes && !settles => {
            context.relies_on(&context.view.shared().state.lock().history).max(durable)
        }
        _ => seen,
    };
    let saw =
        (trace.touched_data || settles && !broken!(AProvisionalEndPassesNoGate)).then_some(oldest);
    let shown = match sequel.reader {
        Some(reader) if !trace.touched_data && trace.keeps_snapshot => reader.snapshot,
        _ => last_shown.or(saw).map(|shown| shown.min(oldest)),
    };

    let has_snapshot = context.view.footprint().is_some();
    let is_reader = is_open && !context.view.came_with_write && !context.view.has_write_lock();
    let reader = Reader { snapshot: shown.filter(|_| has_snapshot) };
    sequel.reader = (is_reader && request.gate.is_some()).then_some(reader);
    sequel.is_provisional = is_provisional
        && (context.view.has_write_lock() || trace.status == Status::LostTransaction);
    (owes, saw, shown)
}
