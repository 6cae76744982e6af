//! Remembering which states may hold deleted data, so that all forks of a state share one inspection.
//!
//! A state is known by a hash of its pages and of its layers' references. A reference has its layer's
//! secret or checksum, so a verdict never passes to other contents, whatever becomes of the name.

use std::convert::Infallible;
use std::sync::Arc;

use quick_cache::UnitWeighter;
use roost_format::DatabaseRecord;
use tokio::sync::OnceCell;

use crate::request::Failure;
use crate::storage::cache;

const STATES: usize = 4096;

pub(super) struct Verdicts(cache::Memory<[u8; 32], Arc<OnceCell<bool>>, UnitWeighter>);

impl Default for Verdicts {
    fn default() -> Self {
        Self(cache::new(STATES, STATES as u64, UnitWeighter))
    }
}

impl Verdicts {
    /// Only one `inspection` of a state runs at a time, and none once one has succeeded.
    pub(super) async fn on(
        &self,
        state: &DatabaseRecord,
        inspection: impl Future<Output = Result<bool, Failure>>,
    ) -> Result<bool, Failure> {
        let mut pages = Vec::from_iter(&state.pages);
        pages.sort_by_key(|(number, _)| *number);
        let contents = (&state.name, state.page_count, &state.layers, pages);
        let hash =
            postcard::to_io(&contents, blake3::Hasher::new()).expect("a hash takes anything");
        let Ok(verdict) = self
            .0
            .get_or_insert_with(hash.finalize().as_bytes(), || Ok::<_, Infallible>(Arc::default()));
        verdict.get_or_try_init(|| inspection).await.copied()
    }
}
