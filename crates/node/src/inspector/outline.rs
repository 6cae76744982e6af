//! A database's record, its owner and its layers, for a person to read.

use futures::{StreamExt, stream};
use roost_format::{DatabaseName, Epoch, LayerRef, PAGE_BYTES, TxId, keys};
use serde::{Deserialize, Serialize};

use super::{Inspector, WHY};
use crate::request::{Damaged, Failure};
use crate::storage::record::read_record;
use crate::storage::store::Store;
use crate::wal::recovery::read_term;
use crate::world::Condition;

const LAYERS_AT_ONCE: usize = 16;

/// All of it is as of the last checkpoint. Later commits are in the owner's log.
#[derive(Debug, Serialize, Deserialize)]
pub struct Outline {
    pub name: DatabaseName,
    pub key: String,
    pub deleted: bool,
    /// Its owner has announced a deletion, whose last write may be on its way to the bucket.
    #[serde(skip)]
    pub is_being_deleted: bool,
    /// False if it has an owner. A write that got a 504 may then be on its way to the bucket, and to
    /// this look that is the same as one that was lost.
    #[serde(default)]
    pub settled: bool,
    pub owner: Option<Holder>,
    pub epoch: Epoch,
    pub revision: u64,
    pub txid: TxId,
    /// The last transaction that was a deletion, an import or a fork, or zero.
    pub replaced: TxId,
    pub awake_s: u64,
    pub size_bytes: u64,
    pub has_marker: bool,
    pub inline_pages: usize,
    pub inline_idempotency_records: usize,
    pub inline_bytes: usize,
    /// Newest first.
    pub layers: Vec<LayerOutline>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Holder {
    pub term: String,
    /// `None` if the term's record cannot be read.
    pub node: Option<String>,
    /// `open`, `sealing`, `fenced`, `sealed`, or what is wrong with its record.
    pub state: String,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LayerOutline {
    pub key: String,
    pub is_slice: bool,
    pub pages: usize,
    pub stored_bytes: u64,
    /// Why its index cannot be read.
    pub damage: Option<String>,
}

impl Inspector {
    pub async fn outline(&self, name: &DatabaseName) -> Result<Outline, Failure> {
        outline(&self.store, name).await
    }
}

pub(crate) async fn outline(store: &Store, name: &DatabaseName) -> Result<Outline, Failure> {
    let (mut record, mut when) = read_record(store, WHY, name).await?;
    if when == Condition::Absent {
        return Err(Failure::no_database(name));
    }
    let layers = loop {
        let reads = stream::iter(record.layers.clone()).map(|it| layer(store, name, it));
        let layers: Vec<_> = reads.buffered(LAYERS_AT_ONCE).collect().await;
        if layers.iter().all(|layer| layer.damage.is_none()) {
            break layers;
        }
        match read_record(store, WHY, name).await? {
            (_, same) if same == when => break layers,
            newer => (record, when) = newer,
        }
    };
    let mut owner = None;
    if let Some(term) = record.owner {
        let (node, state) = match read_term(store, WHY, term).await {
            Ok(held) => (Some(held.member.name), format!("{:?}", held.state).to_lowercase()),
            Err(damaged) => (None, damaged.to_string()),
        };
        owner = Some(Holder { term: term.to_string(), node, state });
    }
    Ok(Outline {
        name: name.clone(),
        key: store.respell(&keys::database(name)),
        deleted: !record.exists_with(record.page_count),
        is_being_deleted: record.owner.is_some() && record.head().announces_deletion(),
        settled: record.owner.is_none(),
        owner,
        epoch: record.epoch,
        revision: record.revision,
        txid: record.txid,
        replaced: record.replaced,
        awake_s: record.age.0.as_secs(),
        size_bytes: u64::from(record.page_count) * PAGE_BYTES as u64,
        has_marker: record.has_marker,
        inline_pages: record.pages.len(),
        inline_idempotency_records: record
            .idempotency_records
            .iter()
            .map(|block| block.unpack().map_or(0, |records| records.len()))
            .sum(),
        inline_bytes: record.inline_bytes(),
        layers,
    })
}

async fn layer(store: &Store, name: &DatabaseName, layer: LayerRef) -> LayerOutline {
    let key = keys::layer_at(name, &layer, 0);
    let check = |head: &bytes::Bytes| layer.index(head).map_err(Damaged::at(&key));
    let index = store.read_layer(WHY, name, &layer, 0..layer.index_bytes.into(), check).await;
    let known = LayerOutline {
        key: store.respell(&key),
        is_slice: layer.is_slice(),
        ..LayerOutline::default()
    };
    match index {
        Ok(index) => {
            let pages = index.page_count();
            LayerOutline { pages, stored_bytes: index.place(0..pages).end, ..known }
        }
        Err(damaged) => LayerOutline { damage: Some(damaged.damage.to_string()), ..known },
    }
}
