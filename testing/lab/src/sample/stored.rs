//! What the databases that a run touched cost in storage.

use std::collections::HashSet;

use anyhow::Result;
use roost_bucket::Control;
use roost_format::keys;

use super::bare_put;
use crate::history::History;

/// All that the bucket holds, less the objects of databases that were never touched.
pub async fn stored_bytes(bucket: &Control, name: &str, history: &History) -> Result<u64> {
    let touched: HashSet<&str> = history.databases.iter().map(|e| e.name.as_str()).collect();
    let stats = bucket.stats().await?;
    let mut bytes = stats.stored_total().bytes - stats.stored_in(bare_put::KIND).bytes;
    let leave_out_sleeper = |stored: &str, size| {
        let (key, _) = keys::Layout::key_of(stored);
        let database = keys::name_of(&key).or_else(|| keys::database_of_layer(&key));
        if database.is_some_and(|name| !touched.contains(name.as_str())) {
            bytes = bytes.saturating_sub(size);
        }
    };
    bucket.for_each_object(name, "", leave_out_sleeper).await?;
    Ok(bytes)
}
