//! An object in its slot: a header, its path, its body.
//!
//! The header is written last and cleared first, each time with one small write, so a process
//! killed at any moment leaves whole objects only. There is no other record of what exists.

use std::fmt;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use super::slab::{Slabs, Slot};

const HEADER_BYTES: usize = 48;
const CHECKED_BYTES: usize = HEADER_BYTES - 4;
/// Seeds the header's checksum, so that a slot of another format reads as free.
const FORMAT_VERSION: u64 = 1;

/// A hash of the body and nothing else: as on S3, writing old bytes again brings an old ETag back.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ETag([u8; 16]);

impl fmt::Display for ETag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// Stays readable for whoever holds it, even after it is overwritten or deleted.
pub(crate) struct Object {
    slot: Slot,
    /// Of two objects with one path, which a kill in mid-overwrite leaves behind, the higher counts.
    pub(super) version: u64,
    modified_ms: u64,
    path_bytes: u32,
    pub size: u64,
    pub etag: ETag,
}

impl Object {
    pub fn modified(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.modified_ms)
    }

    pub fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        assert!(range.end <= self.size, "read past the end of an object");
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.slot.read(self.body_offset() + range.start, &mut bytes)?;
        Ok(bytes.into())
    }

    /// The object that a slot holds, and its path.
    pub(super) fn recover(slot: Slot) -> io::Result<Option<(String, Self)>> {
        let mut header = [0; HEADER_BYTES];
        match slot.read(0, &mut header) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            result => result?,
        }
        let (mut fields, stored_checksum) = header.split_at(CHECKED_BYTES);
        if stored_checksum != checksum(fields) {
            return Ok(None);
        }
        let object = Self {
            slot,
            version: fields.get_u64(),
            modified_ms: fields.get_u64(),
            path_bytes: fields.get_u32(),
            size: fields.get_u64(),
            etag: ETag(fields.get_u128().to_be_bytes()),
        };
        let mut path = vec![0; object.path_bytes as usize];
        object.slot.read(HEADER_BYTES as u64, &mut path)?;
        Ok(Some((String::from_utf8(path).map_err(io::Error::other)?, object)))
    }

    /// From here on a restart finds the object.
    pub(super) fn publish(&mut self, version: u64) -> io::Result<()> {
        self.version = version;
        self.modified_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let mut header = Vec::with_capacity(HEADER_BYTES);
        header.put_u64(self.version);
        header.put_u64(self.modified_ms);
        header.put_u32(self.path_bytes);
        header.put_u64(self.size);
        header.put_slice(&self.etag.0);
        header.put_slice(&checksum(&header));
        self.slot.write(0, &mut [IoSlice::new(&header)])
    }

    pub(super) fn retract(&self) -> io::Result<()> {
        self.slot.write(0, &mut [IoSlice::new(&[0; HEADER_BYTES])])
    }

    fn body_offset(&self) -> u64 {
        HEADER_BYTES as u64 + u64::from(self.path_bytes)
    }
}

fn checksum(fields: &[u8]) -> [u8; 4] {
    (xxh3_64_with_seed(fields, FORMAT_VERSION) as u32).to_be_bytes()
}

/// An object being written.
pub(super) struct Draft<'a> {
    slot: Slot,
    path: &'a str,
    written: u64,
    hasher: Xxh3Default,
}

impl<'a> Draft<'a> {
    pub fn new(slabs: &Slabs, path: &'a str, size: u64) -> io::Result<Self> {
        let slot = slabs.allocate((HEADER_BYTES + path.len()) as u64 + size)?;
        Ok(Self { slot, path, written: 0, hasher: Xxh3Default::new() })
    }

    pub fn append(&mut self, chunks: &[Bytes]) -> io::Result<()> {
        // The path goes out with the first chunks, which saves most objects a system call.
        let path = (self.written == 0).then_some(self.path.as_bytes());
        let pieces = path.into_iter().chain(chunks.iter().map(Bytes::as_ref));
        let mut slices: Vec<_> = pieces.map(IoSlice::new).collect();
        let bytes: usize = slices.iter().map(|slice| slice.len()).sum();
        self.slot.write(HEADER_BYTES as u64 + self.written, &mut slices)?;
        self.written += bytes as u64;
        chunks.iter().for_each(|chunk| self.hasher.update(chunk));
        Ok(())
    }

    /// The object is readable, but not yet published.
    pub fn finish(mut self) -> io::Result<Object> {
        if self.written == 0 {
            self.append(&[])?;
        }
        Ok(Object {
            slot: self.slot,
            version: 0,
            modified_ms: 0,
            path_bytes: self.path.len() as u32,
            size: self.written - self.path.len() as u64,
            etag: ETag(self.hasher.digest128().to_be_bytes()),
        })
    }
}
