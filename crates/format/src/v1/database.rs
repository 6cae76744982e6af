//! A database's record in format 1.

use serde::Deserialize;

use super::{Layout, decode, either, replies};
use crate::layer::Kind;
use crate::{
    Age, Damage, DatabaseName, DatabaseRecord, Epoch, IdempotencyBlock, LayerId, LayerRef,
    PackedPage, PageNo, Stored, TermId, TxId,
};

/// The late layout has a serial number and a count of wakes, and cuts layers into parts.
#[derive(Deserialize)]
struct Record<Counts, Parts> {
    name: DatabaseName,
    epoch: Epoch,
    owner: Option<TermId>,
    #[serde(deserialize_with = "crate::ids::count")]
    revision: u64,
    has_marker: bool,
    txid: TxId,
    replaced: TxId,
    age: Age,
    is_void_if_empty: bool,
    #[serde(deserialize_with = "crate::page::page_count")]
    page_count: u32,
    counts: Counts,
    layers: Vec<Layer<Parts>>,
    pages: Vec<(PageNo, PackedPage)>,
    blocks: Vec<IdempotencyBlock>,
}

#[derive(Deserialize)]
struct Layer<Parts> {
    id: LayerId,
    index_bytes: u32,
    idempotency_bytes: u32,
    newest_idempotency_record: Option<Age>,
    is_slice: bool,
    index_hash: u64,
    parts: Parts,
}

/// Its own idempotency records are converted. Its layers are still those of format 1.
pub fn database_record(bytes: &[u8]) -> Result<(DatabaseRecord, Layout), Damage> {
    let early = decode::<Record<(), ()>>(DatabaseRecord::KIND, bytes);
    let late = decode::<Record<(u64, u64), (u16, u32)>>(DatabaseRecord::KIND, bytes);
    either(
        early.and_then(|record| record.convert(Layout::Early, |()| (0, 0), |()| (0, 0))),
        late.and_then(|record| record.convert(Layout::Late, |counts| counts, |parts| parts)),
    )
}

impl<Counts, Parts> Record<Counts, Parts> {
    fn convert(
        self,
        layout: Layout,
        counts: fn(Counts) -> (u64, u64),
        parts: fn(Parts) -> (u16, u32),
    ) -> Result<(DatabaseRecord, Layout), Damage> {
        // A record that is read in the wrong layout has other fields' bytes where its pages should be.
        self.pages.iter().try_for_each(|(_, page)| page.unpack().map(drop))?;
        let layer = |layer: Layer<Parts>| {
            let (last_part, part_bytes) = parts(layer.parts);
            LayerRef {
                id: layer.id,
                index_bytes: layer.index_bytes,
                idempotency_bytes: layer.idempotency_bytes,
                newest_idempotency_record: layer.newest_idempotency_record,
                kind: if layer.is_slice { Kind::PlainSlice } else { Kind::Plain },
                index_hash: layer.index_hash,
                last_part,
                part_bytes,
            }
        };
        let (serial, wakes) = counts(self.counts);
        let record = DatabaseRecord {
            epoch: self.epoch,
            owner: self.owner,
            revision: self.revision,
            has_marker: self.has_marker,
            txid: self.txid,
            replaced: self.replaced,
            age: self.age,
            is_void_if_empty: self.is_void_if_empty,
            page_count: self.page_count,
            serial,
            wakes,
            layers: self.layers.into_iter().map(layer).collect(),
            pages: self.pages,
            idempotency_records: replies::blocks(self.blocks, layout)?,
            ..DatabaseRecord::unused(self.name)
        };
        Ok((record, layout))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::envelope::wrap;
    use crate::v1::VERSION;

    /// With serial 0 and one wake, all of its bytes also fit an early record with one empty page.
    #[test]
    fn a_late_record_with_no_pages_is_not_taken_for_an_early_one() {
        for (serial, wakes) in (0..4).flat_map(|serial| (0..4).map(move |wakes| (serial, wakes))) {
            let unused = DatabaseRecord::unused("notes".parse().unwrap());
            let record = DatabaseRecord { serial, wakes, ..unused };
            let stored = wrap(DatabaseRecord::KIND, VERSION, &record);
            assert_eq!(database_record(&stored), Ok((record, Layout::Late)));
        }
    }

    #[test]
    fn a_record_with_a_field_that_neither_layout_has_is_refused() {
        let record = DatabaseRecord::unused("notes".parse().unwrap());
        let stored = wrap(DatabaseRecord::KIND, VERSION, &(record, 0_u8));
        assert_eq!(database_record(&stored), Err(Damage::Malformed));
    }
}
