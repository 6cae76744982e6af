//! The reading half of a peer connection: bytes in, whole messages out.

use std::{io, mem};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, ReadHalf};

use super::frame::{CallId, HEADER_BYTES, Header, Kind, MAX_MESSAGE_BYTES, garbage};
use super::key::PeerStream;

const READ_BYTES: usize = 8 << 10;

pub enum Received {
    Message(CallId, Bytes),
    /// A part of a large message: nothing to act on yet, but the peer is alive.
    Progress,
    Ping,
    Pong,
    Declined(CallId),
    Abandoned(CallId),
    HungUp(CallId),
}

pub struct Inbox {
    socket: ReadHalf<PeerStream>,
    buffer: BytesMut,
    /// The large message so far.
    parts: Vec<u8>,
}

impl Inbox {
    pub fn new(socket: ReadHalf<PeerStream>) -> Self {
        Self { socket, buffer: BytesMut::new(), parts: Vec::new() }
    }

    pub async fn next(&mut self) -> io::Result<Received> {
        loop {
            let header = Header::parse(&self.buffer)?;
            let frame_bytes = HEADER_BYTES + header.map_or(0, |header| header.len);
            if let Some(header) = header
                && self.buffer.len() >= frame_bytes
            {
                let received = self.decode(header);
                self.buffer.advance(frame_bytes);
                return received;
            }
            self.buffer.reserve(READ_BYTES.max(frame_bytes - self.buffer.len()));
            if self.socket.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }

    fn decode(&mut self, header: Header) -> io::Result<Received> {
        let Header { kind, id, len } = header;
        let payload = &self.buffer[HEADER_BYTES..][..len];
        if matches!(kind, Kind::Part | Kind::LastPart) {
            if self.parts.len() + len > MAX_MESSAGE_BYTES {
                return Err(garbage("a message is too large"));
            }
            self.parts.extend_from_slice(payload);
        }
        Ok(match kind {
            // A copy, so that a message that is kept for long does not pin the whole buffer.
            Kind::Whole => Received::Message(id, Bytes::copy_from_slice(payload)),
            Kind::Part => Received::Progress,
            Kind::LastPart => Received::Message(id, mem::take(&mut self.parts).into()),
            Kind::Ping => Received::Ping,
            Kind::Pong => Received::Pong,
            Kind::Declined => Received::Declined(id),
            Kind::Abandoned => Received::Abandoned(id),
            Kind::HungUp => Received::HungUp(id),
        })
    }
}
