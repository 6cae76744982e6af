//! The bytes on a peer connection, inside its TLS, which also finds any that are damaged.
//!
//! Each side first sends [`HELLO`]. Then come frames: a kind (1 byte), a call id (8) and a length (4),
//! little-endian, and that many bytes. A reply bears the id of its call.
//!
//! If both ends [know how](super::proof::PROTOCOLS), a frame's bytes may be compressed, which the top bit of its
//! kind says. Each frame is compressed by itself. So none unpacks to more than [`PART_BYTES`], a connection keeps
//! no state for it, and the size of one tenant's message says nothing about another's.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use roost_format::{compress_for_transit, decompress_from_transit};

/// Its last byte is the version of this framing.
pub const HELLO: [u8; 8] = *b"roost\r\n\x04";
pub const HEADER_BYTES: usize = 13;
/// The most that one frame carries, and so the most that a small message waits behind.
pub const PART_BYTES: usize = 64 << 10;
pub const MAX_MESSAGE_BYTES: usize = 80 << 20;
const COMPRESSED: u8 = 0x80;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct CallId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Whole = 1,
    /// Each direction carries one large message at a time, so parts need no numbers.
    Part = 2,
    LastPart = 3,
    Ping = 4,
    Pong = 5,
    /// In place of a reply: the peer was full, and did not look at the message.
    Declined = 6,
    /// In place of a reply: the peer handled the message, but has no room to send its answer.
    Abandoned = 7,
    /// From the caller: nobody waits for this call's reply any more.
    HungUp = 8,
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub kind: Kind,
    pub id: CallId,
    pub len: usize,
    pub is_compressed: bool,
}

impl Header {
    pub fn parse(bytes: &[u8; HEADER_BYTES]) -> io::Result<Self> {
        use Kind::*;

        let mut bytes = &bytes[..];
        let (code, id, len) = (bytes.get_u8(), bytes.get_u64_le(), bytes.get_u32_le() as usize);
        let kinds = [Whole, Part, LastPart, Ping, Pong, Declined, Abandoned, HungUp];
        match kinds.into_iter().find(|kind| *kind as u8 == code & !COMPRESSED) {
            Some(kind) if len <= PART_BYTES => {
                Ok(Self { kind, id: CallId(id), len, is_compressed: code & COMPRESSED != 0 })
            }
            _ => Err(garbage("not a frame")),
        }
    }
}

pub struct Frame {
    pub header: [u8; HEADER_BYTES],
    pub payload: Bytes,
}

impl Frame {
    pub fn new(kind: Kind, id: CallId, payload: Bytes) -> Self {
        assert!(payload.len() <= PART_BYTES);
        let mut header = [0; HEADER_BYTES];
        let mut rest = &mut header[..];
        rest.put_u8(kind as u8);
        rest.put_u64_le(id.0);
        rest.put_u32_le(payload.len() as u32);
        Self { header, payload }
    }

    /// The same, compressed if that is worth it.
    pub fn compressed(kind: Kind, id: CallId, payload: Bytes) -> Self {
        let Some(packed) = compress_for_transit(&payload) else {
            return Self::new(kind, id, payload);
        };
        let mut frame = Self::new(kind, id, packed.into());
        frame.header[0] |= COMPRESSED;
        frame
    }

    pub fn is_compressed_part(&self) -> bool {
        self.header[0] == Kind::Part as u8 | COMPRESSED
    }
}

pub fn decompress(payload: &[u8]) -> io::Result<Vec<u8>> {
    decompress_from_transit(payload, PART_BYTES).map_err(|_| garbage("a frame does not decompress"))
}

pub fn garbage(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
