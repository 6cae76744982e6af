//! Choosing a term's id, and filling the first cells of its log's ring.
//!
//! A log whose segments went into empty cells could lose its last ones without a trace, since the bucket
//! would then equal that of a holder which had died sooner. So every cell first gets a *placeholder*: an empty
//! segment of a round that the term never uses. Each real segment replaces an object that the term's
//! record vouches for, and such a cell is an error if it is empty.
//!
//! A joiner writes them beside its key, which adds no round trip. But a large fleet that restarts has few writes
//! to spare, so a joiner fills only as many cells as its share allows. Its log [fills the rest](crate::wal) as it goes.

use futures::future::join_all;
use roost_breaks::broken;
use roost_format::bundle::Segment;
use roost_format::keys::Shard;
use roost_format::{Cell, Slot, TermId, keys};

use super::Cluster;
use crate::runtime::purpose::Purpose;
use crate::storage::store::Written;
use crate::world::{Condition, Version};

/// See [`NewTerm::draw`].
const TERMS_DRAWN: usize = 4;
/// The fewest cells that are filled ahead of a log. They last while more are filled and vouched for.
pub(crate) const FILLED_AHEAD: u64 = 64;

/// A term that has no record yet.
pub(crate) struct NewTerm {
    pub id: TermId,
    /// How many cells are filled before it begins.
    cells: u64,
}

impl NewTerm {
    /// A store cuts its ranges by traffic, so logs that lay together would leave the ranges with uneven parts
    /// of the databases. Of a few ids, this takes the one whose shard is furthest from those of the members.
    /// If it took the furthest of all shards, nodes that join at once would all take the same.
    pub async fn draw(cluster: &Cluster) -> Self {
        let listed = cluster.store.list_page(Purpose::Lease, keys::MEMBERS, None).await;
        let members = Vec::from_iter(listed.iter().filter_map(|key| keys::term_of_member(key)));
        let distance = |term, other| Shard::of_term(term).distance(Shard::of_term(other));
        let room = |&term: &TermId| members.iter().map(|&other| distance(term, other)).min();
        let drawn = std::iter::repeat_with(|| TermId(cluster.tasks.random()));
        let id = drawn.take(TERMS_DRAWN).max_by_key(room).expect("one is drawn");
        let share = cluster.config.bucket_writes_per_s as u64 / (members.len() as u64 + 1);
        // In a new fleet no database waits for this node. In any other it takes a second of its share.
        let cells = if members.is_empty() { u64::MAX } else { share.max(FILLED_AHEAD) };
        Self { id, cells: cells.min(cluster.config.ring.cells()) }
    }

    /// The versions of the first cells' placeholders. `None` if the id is taken.
    pub async fn fill(&self, cluster: &Cluster) -> Option<Vec<Version>> {
        let fill = async |slot| {
            if broken!(ALastCellHasNoPlaceholder) && slot + 1 == self.cells {
                return Some(Version(String::new()));
            }
            write(cluster, self.id, cluster.config.ring.cell(Slot(slot))).await
        };
        join_all(Vec::from_iter((0..self.cells).map(fill))).await.into_iter().collect()
    }
}

/// `None` if the cell holds something else, such as a seal.
pub(crate) async fn write(cluster: &Cluster, term: TermId, cell: Cell) -> Option<Version> {
    let (store, key) = (&cluster.store, keys::cell(term, cell));
    let bytes = Segment::empty(Slot(cell.0.into())).encode(term);
    loop {
        let written = store.write(Purpose::Ring, &key, bytes.clone(), Condition::Absent).await;
        store.discount_write(&key);
        match written {
            Written::Won(version) => return Some(version),
            Written::Lost(Some(_)) => return None,
            Written::Lost(None) => {}
        }
    }
}
