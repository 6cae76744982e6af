//! The times at which a clock was found to be wrong, so that stamps cannot say which commits came before them.
//!
//! Each stretch is an empty object under `clocks/`, which any node may write and none deletes.

use bytes::Bytes;
use roost_format::{DoubtedTimes, Timestamp, keys};

use super::store::Store;
use crate::runtime::purpose::Purpose;
use crate::world::Condition;

pub(crate) async fn publish(store: &Store, times: DoubtedTimes) {
    tracing::warn!(from = %times.from, to = %times.to, "a clock was wrong, so these times name no state");
    let key = keys::doubted_times(times);
    store.write(Purpose::Upkeep, &key, Bytes::new(), Condition::Absent).await;
}

/// Of the stretches that include this time, the one that begins first.
pub(crate) async fn around(store: &Store, why: Purpose<'_>, at: Timestamp) -> Option<DoubtedTimes> {
    let after = keys::doubted_times(DoubtedTimes { from: Timestamp::UNKNOWN, to: at });
    let listed = store.list(why, keys::CLOCKS, Some(&after)).await;
    let stretches = listed.iter().filter_map(|key| keys::doubted_times_of(key));
    stretches.filter(|it| (it.from..it.to).contains(&at)).min_by_key(|it| it.from)
}
