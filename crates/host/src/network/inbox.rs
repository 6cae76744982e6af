//! The reading half of a peer connection: bytes in, whole messages out.

use std::{io, mem};

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncReadExt, ReadHalf};
use tokio::task::coop::consume_budget;

use super::frame::{CallId, HEADER_BYTES, Header, Kind, MAX_MESSAGE_BYTES, decompress, garbage};
use super::key::PeerStream;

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

/// It has no buffer, since TLS keeps what it has decrypted. A message is copied from there to its own memory.
pub struct Inbox {
    socket: ReadHalf<PeerStream>,
    /// The large message so far.
    parts: Vec<u8>,
}

impl Inbox {
    pub fn new(socket: ReadHalf<PeerStream>) -> Self {
        Self { socket, parts: Vec::new() }
    }

    /// Tells `count` the bytes that it has read. If this is dropped, so must the inbox be.
    pub async fn next(&mut self, count: impl Fn(usize)) -> io::Result<Received> {
        let (mut header, mut whole) = ([0; HEADER_BYTES], Vec::new());
        self.socket.read_exact(&mut header).await?;
        let Header { kind, id, len, is_compressed } = Header::parse(&header)?;
        let is_part = matches!(kind, Kind::Part | Kind::LastPart);
        let message = if is_part && !is_compressed { &mut self.parts } else { &mut whole };
        check_size(message.len() + len)?;
        message.reserve(len);
        let mut rest = message.limit(len);
        while rest.has_remaining_mut() {
            if self.socket.read_buf(&mut rest).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        count(HEADER_BYTES + len);
        if is_compressed {
            // One read of the socket can hold hundreds of these.
            consume_budget().await;
            whole = decompress(&whole)?;
            if is_part {
                check_size(self.parts.len() + whole.len())?;
                self.parts.append(&mut whole);
            }
        }
        Ok(match kind {
            Kind::Whole => Received::Message(id, whole.into()),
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

fn check_size(bytes: usize) -> io::Result<()> {
    if bytes <= MAX_MESSAGE_BYTES { Ok(()) } else { Err(garbage("a message is too large")) }
}
