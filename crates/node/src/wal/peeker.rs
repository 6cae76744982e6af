//! Sends the [peeks](roost_protocol::peeks) that witness reads, and asks for segments when those will not do.

use std::sync::Arc;

use roost_format::Slot;
use roost_protocol::peeks::Peek;

use super::Wal;
use crate::runtime::tasks::unless;
use crate::world::Runtime;

pub(super) async fn keep_peeking(wal: Arc<Wal>) {
    let (log, store, tasks) = (&wal.log, &wal.cluster.store, &wal.tasks);
    loop {
        let Some((step, slot)) = log.poll_peeks(store.peek_gap(), store.link().round_trip) else {
            log.witness_called().await;
            continue;
        };
        if let Some((peek, slot)) = step.send.zip(slot) {
            tasks.spawn(Runtime::Log, send(wal.clone(), peek, slot));
        }
        unless(log.witness_called(), tasks.sleep(step.next_poll - tasks.now())).await;
    }
}

async fn send(wal: Arc<Wal>, peek: Peek, slot: Slot) {
    let sent = wal.tasks.now();
    let is_free = wal.log.cells.peek(&wal.cluster.store, slot).await;
    wal.log.handle_peeked((peek, slot), sent, is_free);
}
