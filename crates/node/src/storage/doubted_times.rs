//! The times at which a clock may have been wrong, so that stamps cannot say which commits came before them.
//!
//! Each stretch is an empty object under `clocks/`, which any node may write and none deletes.

use bytes::Bytes;
use roost_format::{DoubtedTimes, Timestamp, keys};

use super::store::Store;
use crate::runtime::purpose::Purpose;
use crate::world::Condition;

pub(crate) async fn publish(store: &Store, times: DoubtedTimes) {
    tracing::warn!(from = %times.from, to = %times.to, "a clock may have been wrong, so these times name no state");
    let key = keys::doubted_times(times);
    store.write(Purpose::Lease, &key, Bytes::new(), Condition::Absent).await;
}

/// The stretches that end after this time.
pub(crate) async fn after(store: &Store, why: Purpose<'_>, at: Timestamp) -> Vec<DoubtedTimes> {
    let after = keys::doubted_times(DoubtedTimes { from: Timestamp::UNKNOWN, to: at });
    let listed = store.list(why, keys::CLOCKS, Some(&after)).await;
    listed.iter().filter_map(|key| keys::doubted_times_of(key)).collect()
}
