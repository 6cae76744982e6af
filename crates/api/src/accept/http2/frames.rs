//! Where a client's frames begin and end (RFC 9113, section 4.1). Only the library acts on them.

pub const HEADER_BYTES: usize = 9;
pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const CONTINUATION: u8 = 9;
pub const ACK: u8 = 1;
pub const END_STREAM: u8 = 1;
pub const END_HEADERS: u8 = 4;

pub struct Frame {
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
    /// Of its payload.
    pub first_byte: Option<u8>,
}

/// Follows bytes that come in any pieces.
#[derive(Default)]
pub struct Frames {
    /// Of the present frame: its header, and one more byte.
    start: [u8; HEADER_BYTES + 1],
    seen_bytes: usize,
}

impl Frames {
    /// Calls `ended` for each frame that ends in `bytes`.
    ///
    /// The library ends a whole connection after a hundred empty pieces of bodies, which a proxy may
    /// pass on from one of its clients. They say nothing, so each is given a kind that HTTP/2 ignores.
    pub fn scan(&mut self, mut bytes: &mut [u8], mut ended: impl FnMut(Frame)) {
        while !bytes.is_empty() {
            if let Some(start) = self.start.get_mut(self.seen_bytes..) {
                let len = start.len().min(bytes.len());
                start[..len].copy_from_slice(&bytes[..len]);
            }
            // Until the header is whole its length may be wrong, but is then more than has come.
            let [high, middle, low, kind, flags, stream @ .., first_byte] = self.start;
            let len = u32::from_be_bytes([0, high, middle, low]) as usize;
            let left = HEADER_BYTES + len - self.seen_bytes;
            let Some(rest_of_frame) = bytes.split_off_mut(..left) else {
                return self.seen_bytes += bytes.len();
            };
            if (kind, flags & END_STREAM, len, self.seen_bytes) == (DATA, 0, 0, 0) {
                rest_of_frame[3] = u8::MAX;
            }
            self.seen_bytes = 0;
            let stream = u32::from_be_bytes(stream) & u32::MAX >> 1;
            ended(Frame { kind, flags, stream, first_byte: (len > 0).then_some(first_byte) });
        }
    }
}
