//! SQLite's values, and their JSON.

use std::fmt;

use base64::Engine as _;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};

use crate::InvalidArgument;
use crate::text::{write_text, written_len};

/// Clients disagree on padding, so we write it and do not ask for it.
pub(crate) const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

/// An argument from a client.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Null,
    Integer(i64),
    Float(f64),
    Text(String),
    Blob(Vec<u8>),
    /// Its statement must fail.
    Invalid(InvalidArgument),
}

/// A value on its way from a row into a reply.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ValueRef<'a> {
    Null,
    Integer(i64),
    Float(f64),
    /// SQLite does not check that text is UTF-8.
    Text(&'a [u8]),
    Blob(&'a [u8]),
    /// Text of a UTF-16 database that is not UTF-16. SQLite would convert it to some other text.
    BrokenUtf16,
}

/// A value that a reply cannot carry as it is. It is never altered to fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unsendable {
    NotUtf8 { offset: usize, byte: u8 },
    NotUtf16,
    Infinity,
}

impl fmt::Display for Unsendable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotUtf8 { offset, byte } => {
                write!(f, "text that is not valid UTF-8 (byte 0x{byte:02X} at offset {offset})")
            }
            Self::NotUtf16 => f.write_str("text that is not valid UTF-16 (a lone surrogate)"),
            Self::Infinity => f.write_str("an infinity, which this client cannot read from JSON"),
        }
    }
}

pub(crate) fn write_utf8(out: &mut Vec<u8>, text: &[u8]) -> Result<(), Unsendable> {
    let refusal = |offset| Unsendable::NotUtf8 { offset, byte: text[offset] };
    write_text(out, str::from_utf8(text).map_err(|error| refusal(error.valid_up_to()))?);
    Ok(())
}

/// A text or a blob of up to this length is written first, and measured afterwards.
const SHORT_BYTES: usize = 16 << 10;

impl ValueRef<'_> {
    /// No more than [`Self::write`] adds, and for a long value all but a few bytes of that.
    pub(crate) fn written_at_least(self) -> usize {
        match self {
            Self::Text(text) if text.len() > SHORT_BYTES => written_len(text),
            Self::Blob(blob) if blob.len() > SHORT_BYTES => blob.len().div_ceil(3) * 4,
            _ => 0,
        }
    }

    /// After a failure, `out` ends in half a value.
    pub(crate) fn write(self, out: &mut Vec<u8>) -> Result<(), Unsendable> {
        match self {
            Self::Null => out.extend(br#"{"type":"null""#),
            Self::Integer(integer) => {
                out.extend(br#"{"type":"integer","value":""#);
                write_integer(out, integer);
                out.push(b'"');
            }
            Self::Float(float) => {
                out.extend(br#"{"type":"float","value":"#);
                match float {
                    // JSON has no infinity, but a number this large is read as one.
                    f64::INFINITY => out.extend(b"1e999"),
                    f64::NEG_INFINITY => out.extend(b"-1e999"),
                    _ => write_json(out, &float),
                }
            }
            Self::Text(text) => {
                out.extend(br#"{"type":"text","value":"#);
                write_utf8(out, text)?;
            }
            Self::BrokenUtf16 => return Err(Unsendable::NotUtf16),
            Self::Blob(blob) => {
                out.extend(br#"{"type":"blob","base64":""#);
                let start = out.len();
                out.resize(start + blob.len().div_ceil(3) * 4, 0);
                BASE64.encode_slice(blob, &mut out[start..]).expect("room was made for it");
                out.push(b'"');
            }
        }
        out.push(b'}');
        Ok(())
    }
}

pub(crate) fn write_integer(out: &mut Vec<u8>, integer: impl itoa::Integer) {
    out.extend(itoa::Buffer::new().format(integer).as_bytes());
}

pub(crate) fn write_json(out: &mut Vec<u8>, value: &(impl serde::Serialize + ?Sized)) {
    serde_json::to_writer(out, value).expect("plain data, written to memory");
}
