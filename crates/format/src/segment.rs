//! `log/<name>/<epoch>/<slot>`: one entity's commits, or the seal that ends them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Age, Receipt, Stored, TxId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub txid: TxId,
    pub age: Age,
    pub receipt: Receipt,
    pub changes: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum SlotContent {
    Segment(Vec<Commit>),
    Seal,
}

impl Stored for SlotContent {
    const KIND: [u8; 4] = *b"slot";
}
