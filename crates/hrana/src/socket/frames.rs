//! A server's side of WebSocket framing (RFC 6455), with no extensions and no binary messages.
//!
//! Memory is taken as a message's bytes arrive, never as they are announced, and leaves with the
//! message. So it can be counted exactly, and an idle socket has none.

use bytes::BufMut;

const FINAL: u8 = 0x80;
const RESERVED: u8 = 0x70;
const MASKED: u8 = 0x80;

const CONTINUATION: u8 = 0;
const TEXT: u8 = 1;
const BINARY: u8 = 2;
const CLOSE: u8 = 8;
const PING: u8 = 9;
const PONG: u8 = 10;

const MAX_CONTROL_BYTES: usize = 125;

/// A whole message, or a control frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    Text(String),
    Ping(Vec<u8>),
    Pong(Vec<u8>),
    Close(Farewell),
}

/// Why a socket closes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Farewell {
    pub code: CloseCode,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseCode {
    Normal = 1000,
    GoingAway = 1001,
    Protocol = 1002,
    Binary = 1003,
    Malformed = 1007,
    Policy = 1008,
    TooLarge = 1009,
    TryLater = 1013,
}

impl CloseCode {
    pub fn because(self, reason: impl ToString) -> Farewell {
        Farewell { code: self, reason: reason.to_string() }
    }
}

impl Frame {
    pub fn write(&self, out: &mut impl BufMut) {
        match self {
            Self::Text(text) => write_frame(out, TEXT, text.as_bytes()),
            Self::Ping(payload) => write_frame(out, PING, payload),
            Self::Pong(payload) => write_frame(out, PONG, payload),
            Self::Close(Farewell { code, reason }) => {
                let reason = &reason[..reason.floor_char_boundary(MAX_CONTROL_BYTES - 2)];
                let payload = [&(*code as u16).to_be_bytes(), reason.as_bytes()].concat();
                write_frame(out, CLOSE, &payload);
            }
        }
    }
}

/// `json` must be UTF-8, which is not checked again.
pub fn write_message(out: &mut impl BufMut, json: &[u8]) {
    write_frame(out, TEXT, json);
}

fn write_frame(out: &mut impl BufMut, opcode: u8, payload: &[u8]) {
    out.put_u8(FINAL | opcode);
    match payload.len() {
        bytes @ ..126 => out.put_u8(bytes as u8),
        bytes @ ..0x1_0000 => {
            out.put_u8(126);
            out.put_u16(bytes as u16);
        }
        bytes => {
            out.put_u8(127);
            out.put_u64(bytes as u64);
        }
    }
    out.put_slice(payload);
}

#[derive(Default)]
pub struct Decoder {
    /// The next frame's header, so far.
    head: Vec<u8>,
    header: Option<Header>,
    message: Option<Vec<u8>>,
    /// A control frame may come between the fragments of a message.
    control: Vec<u8>,
}

struct Header {
    opcode: u8,
    is_final: bool,
    /// Turned so that its first byte is the next to apply.
    mask: [u8; 4],
    missing_bytes: usize,
}

/// A word at a time, which compiles to vector instructions.
fn unmask(bytes: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = bytes.as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

impl Decoder {
    /// Of a message that has begun and not ended.
    pub fn partial_bytes(&self) -> Option<usize> {
        self.message.as_ref().map(Vec::len)
    }

    /// Takes from `input` until it has a frame, or has taken all. An error is final.
    pub fn decode(
        &mut self,
        input: &mut &[u8],
        max_message_bytes: usize,
    ) -> Result<Option<Frame>, Farewell> {
        loop {
            while self.header.is_none() {
                let Some(&byte) = input.split_off_first() else { return Ok(None) };
                self.head.push(byte);
                self.header = self.parse_header(max_message_bytes)?;
            }
            let header = self.header.as_mut().expect("just parsed");
            let payload = match &mut self.message {
                Some(message) if header.opcode < CLOSE => message,
                _ => &mut self.control,
            };
            let masked = input.split_off(..header.missing_bytes.min(input.len())).expect("no more");
            payload.extend_from_slice(masked);
            let start = payload.len() - masked.len();
            unmask(&mut payload[start..], header.mask);
            header.mask.rotate_left(masked.len() % 4);
            header.missing_bytes -= masked.len();
            match self.header.take_if(|header| header.missing_bytes == 0) {
                Some(Header { opcode, is_final: true, .. }) => {
                    return self.finish(opcode).map(Some);
                }
                Some(_) => {}
                None => return Ok(None),
            }
        }
    }

    fn parse_header(&mut self, max_message_bytes: usize) -> Result<Option<Header>, Farewell> {
        let [first, second, rest @ ..] = &self.head[..] else { return Ok(None) };
        if first & RESERVED != 0 || second & MASKED == 0 {
            return Err(CloseCode::Protocol.because("a frame is unmasked, or uses an extension"));
        }
        let (bytes, mask) = match (second & !MASKED, rest.split_last_chunk::<4>()) {
            (short @ ..126, Some(([], mask))) => (u64::from(short), *mask),
            (126, Some((long @ [_, _], mask)))
            | (127, Some((long @ [_, _, _, _, _, _, _, _], mask))) => {
                (long.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)), *mask)
            }
            _ => return Ok(None),
        };
        let (opcode, is_final) = (first & !FINAL, first & FINAL != 0);
        let room = match (opcode, self.partial_bytes()) {
            (TEXT, None) => max_message_bytes,
            (CONTINUATION, Some(taken)) => max_message_bytes.saturating_sub(taken),
            (CLOSE | PING | PONG, _) if is_final => MAX_CONTROL_BYTES,
            (BINARY, None) => return Err(CloseCode::Binary.because("send JSON, as text")),
            _ => return Err(CloseCode::Protocol.because("a frame is unknown, or out of place")),
        };
        if bytes > room as u64 {
            let reason = format!("a message may have {max_message_bytes} bytes");
            return Err(CloseCode::TooLarge.because(reason));
        }
        if opcode == TEXT {
            self.message = Some(Vec::new());
        }
        self.head.clear();
        Ok(Some(Header { opcode, is_final, mask, missing_bytes: bytes as usize }))
    }

    fn finish(&mut self, opcode: u8) -> Result<Frame, Farewell> {
        let control = std::mem::take(&mut self.control);
        Ok(match opcode {
            PING => Frame::Ping(control),
            PONG => Frame::Pong(control),
            // Whatever its reason, a client that leaves is treated alike.
            CLOSE => Frame::Close(CloseCode::Normal.because("")),
            _ => match String::from_utf8(self.message.take().expect("begun by its first header")) {
                Ok(text) => Frame::Text(text),
                Err(_) => return Err(CloseCode::Malformed.because("a message is not UTF-8")),
            },
        })
    }
}
