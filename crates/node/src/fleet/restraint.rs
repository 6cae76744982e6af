//! Counts the calls under way to a peer, by entity, for as long as its [`Restraint`] has a limit.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use roost_format::EntityName;
use roost_protocol::restraint::Restraint;

use crate::node::Shared;
use crate::world::Instant;

/// A commit is mostly a wait for the bucket, so on a slow one the same rate takes this many times the calls.
const CALLS_WHEN_SLOW: usize = 3;

#[derive(Default)]
pub(crate) struct Calls(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    restraint: Restraint,
    under_way: BTreeMap<EntityName, usize>,
}

pub(crate) struct AtLimit;

pub(crate) struct Counted<'a> {
    calls: &'a Calls,
    name: &'a EntityName,
}

impl Calls {
    pub fn handle_refusal(&self, now: Instant) {
        self.0.lock().restraint.handle_refusal(now);
    }

    /// The call counts until the result is dropped.
    pub fn begin<'a>(
        &'a self,
        node: &Shared,
        name: &'a EntityName,
    ) -> Result<Option<Counted<'a>>, AtLimit> {
        let mut counts = self.0.lock();
        let nodes = || node.roster.view().peers.len();
        let Some(limit) = counts.restraint.limit(node.tasks.now(), nodes) else { return Ok(None) };
        let under_way = counts.under_way.entry(name.clone()).or_default();
        if *under_way >= limit * if node.store.is_slow() { CALLS_WHEN_SLOW } else { 1 } {
            return Err(AtLimit);
        }
        *under_way += 1;
        Ok(Some(Counted { calls: self, name }))
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let under_way = &mut self.calls.0.lock().under_way;
        let count = under_way.get_mut(self.name).expect("this call is counted");
        *count -= 1;
        if *count == 0 {
            under_way.remove(self.name);
        }
    }
}
