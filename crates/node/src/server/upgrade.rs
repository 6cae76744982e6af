//! `roost upgrade`, which needs no node. It is here because the repair of a catalogue and the search for timers read databases' logs.

use std::sync::Arc;

use roost_format::Format;

use crate::config::Config;
use crate::inspector::Inspector;
use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::settings::upgrade::{Upgrade, raise_format};
use crate::storage::catalogue;
use crate::world::{Bucket, Host};

/// It tries each request until the bucket answers.
pub async fn upgrade_fleet(
    host: Arc<dyn Host>,
    bucket: Arc<dyn Bucket>,
    format: Format,
) -> Result<Upgrade, Damaged> {
    let upgrade = raise_format(host.clone(), bucket.clone(), format).await?;
    if matches!(upgrade, Upgrade::Done(format) if format >= Format::V5) {
        let inspector = Inspector::new(host, bucket, Config::new("", "").bucket_reads_per_s);
        let (store, why) = (&inspector.store, Purpose::Cleanup);
        catalogue::mend_and_fill(store, why, |part| inspector.contradicted_by_the_feed(part))
            .await?;
        inspector.fill_index().await?;
    }
    Ok(upgrade)
}
