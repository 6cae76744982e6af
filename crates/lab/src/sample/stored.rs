//! What the databases that a run touched cost in storage.

use std::collections::HashSet;

use anyhow::Result;
use roost_bucket::Control;

use super::bare_put;
use crate::fleet::BUCKET_NAME;
use crate::history::History;

/// The kinds of key that go `<kind>/<hash>/<name>`, and so belong to one database.
const BY_DATABASE: [&str; 2] = ["entities", "layers"];

/// All that the bucket holds, less the objects of databases that were never touched.
pub async fn stored_bytes(bucket: &Control, history: &History) -> Result<u64> {
    let touched: HashSet<&str> = history.databases.iter().map(|e| e.name.as_str()).collect();
    let stats = bucket.stats().await?;
    let mut bytes = stats.stored_total().bytes - stats.stored_in(bare_put::KIND).bytes;
    for kind in BY_DATABASE {
        let leave_out_sleeper = |key: &str, size| {
            if key.split('/').nth(2).is_some_and(|name| !touched.contains(name)) {
                bytes = bytes.saturating_sub(size);
            }
        };
        bucket.for_each_object(BUCKET_NAME, &format!("{kind}/"), leave_out_sleeper).await?;
    }
    Ok(bytes)
}
