//! Drawing the [`Incarnation`] of a fleet that is restored or adopted.

use std::time::Duration;

use roost_format::{Epoch, Incarnation, Stored, keys};

use super::WHY;
use crate::runtime::tasks::Tasks;
use crate::storage::store::{Store, Written};
use crate::world::Condition;

/// Returns once the prefix has one for this `unused_epoch`. Of several who draw at once, one wins for all.
pub(crate) async fn draw(store: &Store, tasks: &Tasks, unused_epoch: Epoch) -> Incarnation {
    // The store dates the restore, since a new machine's clock may be far off. Dates are in whole seconds, so
    // a restore that begins after this fleet has served must be in a later one.
    let marker = store.get(WHY, &keys::fleet_jump(unused_epoch), None).await;
    let date = marker.and_then(|it| it.date).unwrap_or_else(|| tasks.wall_clock());
    tasks.sleep(Duration::from_secs(1)).await;
    loop {
        let decode = |bytes: &bytes::Bytes| Incarnation::decode(bytes);
        let (object, stored) =
            store.get_checked(WHY, keys::INCARNATION, None, decode).await.unzip();
        let stored = stored.and_then(Result::ok);
        if let Some(own) = stored.filter(|it| it.unused_epoch >= unused_epoch) {
            return own;
        }
        let drawn = Incarnation::drawn(unused_epoch, date, stored, tasks.random());
        let written = store.write(WHY, keys::INCARNATION, drawn.encode(), Condition::of(object));
        if let Written::Won(_) = written.await {
            return drawn;
        }
    }
}
