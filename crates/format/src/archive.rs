//! `archives/<due>-<until>-<id>`: runs of history from many databases, in one object that expires whole.
//!
//! ```text
//! archive    run | run | ...        each encrypted under a secret that only its database's record has
//! ```
//!
//! A record keeps naming an archive after that has gone, so a sleeper needs no swap when its history
//! expires. The fleet's one [`ArchiveCutoff`] voids such references instead.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cipher::Cipher;
use crate::envelope::{Format, unwrap, wrap};
use crate::{Damage, Run, Secret, Stored, Timestamp};

/// They are in the order of their keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveId {
    /// When it expires, by its writer's retention.
    pub due: Timestamp,
    /// No span that has a run in it ends later than this.
    pub until: Timestamp,
    /// Drawn at random.
    pub number: u64,
}

/// `archives/cutoff`: every archive up to this one has expired, whether or not it has been deleted yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveCutoff(pub ArchiveId);

impl Stored for ArchiveCutoff {
    const KIND: [u8; 4] = *b"cuto";

    fn encode(&self) -> Bytes {
        wrap(Self::KIND, Format::V4 as u8, self)
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damage> {
        unwrap(Self::KIND, Format::V4 as u8, bytes)
    }
}

/// Enough to read one run of an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedRun {
    pub archive: ArchiveId,
    start: u32,
    pub bytes: u32,
    pub secret: Secret,
}

impl ArchivedRun {
    pub fn place(&self) -> Range<u64> {
        self.start.into()..u64::from(self.start) + u64::from(self.bytes)
    }

    /// `stored` are the bytes at its [place](Self::place).
    pub fn decode(&self, stored: &[u8]) -> Result<Run, Damage> {
        Run::decode(&self.secret.decrypt(0, stored)?)
    }
}

/// An archive that is being built.
pub struct NewArchive {
    pub id: ArchiveId,
    bytes: Vec<u8>,
}

impl NewArchive {
    pub fn new(id: ArchiveId, expected_bytes: usize) -> Self {
        Self { id, bytes: Vec::with_capacity(expected_bytes) }
    }

    /// `secret` must have been drawn for this run alone.
    pub(crate) fn push(&mut self, secret: Secret, run: &Run) -> ArchivedRun {
        let start = self.bytes.len();
        postcard::to_io(run, &mut self.bytes).expect("writing to memory cannot fail");
        Cipher::new(&secret).encrypt_from(0, start, &mut self.bytes);
        let [start, bytes] = [start, self.bytes.len() - start]
            .map(|it| it.try_into().expect("an archive's size is limited"));
        ArchivedRun { archive: self.id, start, bytes, secret }
    }

    pub fn finish(self) -> Bytes {
        self.bytes.into()
    }
}
