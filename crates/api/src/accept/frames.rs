//! HTTP/2's frames, as far as the node follows them beside its library (RFC 9113, section 4).

use std::io::IoSlice;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const HEADER_BYTES: usize = 9;
pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const CONTINUATION: u8 = 9;
pub const ACK: u8 = 1;
pub const END_STREAM: u8 = 1;
pub const END_HEADERS: u8 = 4;
pub const PADDED: u8 = 8;

#[derive(Clone, Copy)]
pub struct Header {
    /// Of its payload.
    pub len: usize,
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
}

impl Header {
    /// `None` if `bytes` are too few.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let &[high, middle, low, kind, flags, stream @ ..] = bytes.first_chunk::<HEADER_BYTES>()?;
        let len = u32::from_be_bytes([0, high, middle, low]) as usize;
        Some(Self { len, kind, flags, stream: u32::from_be_bytes(stream) & (u32::MAX >> 1) })
    }
}

/// A whole frame whose payload is one number.
pub type ControlFrame = [u8; HEADER_BYTES + 4];

fn control_frame(kind: u8, stream: u32, number: u32) -> ControlFrame {
    let ([a, b, c, d], [e, f, g, h]) = (stream.to_be_bytes(), number.to_be_bytes());
    [0, 0, 4, kind, 0, a, b, c, d, e, f, g, h]
}

/// By this a client knows that its request was never begun.
pub fn refusal(stream: u32) -> ControlFrame {
    control_frame(RST_STREAM, stream, h2::Reason::REFUSED_STREAM.into())
}

/// For the whole connection.
pub fn window_update(bytes: u32) -> ControlFrame {
    const WINDOW_UPDATE: u8 = 8;
    control_frame(WINDOW_UPDATE, 0, bytes)
}

/// Finds where frames end, in bytes that come in any pieces.
#[derive(Clone, Copy, Default)]
pub struct Frames {
    /// Of the present frame: its header, and one more byte.
    start: [u8; HEADER_BYTES + 1],
    seen_bytes: usize,
}

impl Frames {
    /// Passes over as much of `bytes` as belongs to the present frame, and returns that if it has
    /// ended, with the first byte of its payload.
    fn advance(&mut self, bytes: &mut &[u8]) -> Option<(Header, Option<u8>)> {
        if let Some(start) = self.start.get_mut(self.seen_bytes..) {
            let len = start.len().min(bytes.len());
            start[..len].copy_from_slice(&bytes[..len]);
        }
        // Until the header is whole its length may be wrong, but is then more than has come.
        let header = Header::parse(&self.start)?;
        let left = HEADER_BYTES + header.len - self.seen_bytes;
        let taken = left.min(bytes.len());
        *bytes = &bytes[taken..];
        self.seen_bytes = if taken == left { 0 } else { self.seen_bytes + taken };
        let first_byte = (header.len > 0).then_some(self.start[HEADER_BYTES]);
        (taken == left).then_some((header, first_byte))
    }

    pub fn scan(&mut self, mut bytes: &[u8], mut ended: impl FnMut(Header, Option<u8>)) {
        while !bytes.is_empty() {
            if let Some((header, first_byte)) = self.advance(&mut bytes) {
                ended(header, first_byte);
            }
        }
    }

    /// Scans the first `len` bytes of `slices`.
    pub fn scan_written(
        &mut self,
        slices: &[IoSlice<'_>],
        mut len: usize,
        mut ended: impl FnMut(Header),
    ) {
        for slice in slices {
            let sent = &slice[..len.min(slice.len())];
            len -= sent.len();
            self.scan(sent, |header, _| ended(header));
        }
    }

    /// Where frames would begin in `bytes`, if those came next.
    pub fn starts_in(mut self, bytes: &[u8]) -> impl Iterator<Item = usize> {
        let mut rest = bytes;
        let first = (self.seen_bytes == 0).then_some(0);
        let next = move || self.advance(&mut rest).map(|_| bytes.len() - rest.len());
        first.into_iter().chain(std::iter::from_fn(next))
    }
}
