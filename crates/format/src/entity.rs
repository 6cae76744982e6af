//! `entities/<hash>/<name>`: who owns an entity, and where its state is.

use serde::{Deserialize, Serialize};

use crate::{Age, Epoch, PackedPage, ReceiptBlock, Stored, TermId, TxId};

/// The entity's state is its layer, then the logs of `inherited`, then the log of `epoch`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntityRecord {
    pub epoch: Epoch,
    /// `None` once released.
    pub owner: Option<TermId>,
    /// The epoch that wrote the layer.
    pub layer: Option<Epoch>,
    pub txid: TxId,
    pub page_count: u32,
    /// Earlier epochs that were never released, oldest first.
    pub inherited: Vec<Epoch>,
}

impl Stored for EntityRecord {
    const KIND: [u8; 4] = *b"enty";
}

/// `layers/<hash>/<name>/<epoch>/0`: a whole database.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layer {
    pub age: Age,
    pub pages: Vec<PackedPage>,
    pub receipts: Vec<ReceiptBlock>,
}

impl Stored for Layer {
    const KIND: [u8; 4] = *b"layr";
}
