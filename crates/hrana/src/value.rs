//! SQLite's values, and their JSON.

use std::fmt;

use base64::Engine as _;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use serde::Deserialize;
use serde::de::{self, Deserializer, Visitor};

use crate::text::{write_text, written_len};

/// Clients disagree on padding, so we write it and do not ask for it.
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

/// An argument from a client.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "WireValue")]
pub enum Value {
    Null,
    Integer(i64),
    Float(f64),
    Text(String),
    Blob(Vec<u8>),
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

    pub(crate) fn write(self, out: &mut Vec<u8>) {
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
                write_text(out, text);
            }
            Self::Blob(blob) => {
                out.extend(br#"{"type":"blob","base64":""#);
                let start = out.len();
                out.resize(start + blob.len().div_ceil(3) * 4, 0);
                BASE64.encode_slice(blob, &mut out[start..]).expect("room was made for it");
                out.push(b'"');
            }
        }
        out.push(b'}');
    }
}

pub(crate) fn write_integer(out: &mut Vec<u8>, integer: impl itoa::Integer) {
    out.extend(itoa::Buffer::new().format(integer).as_bytes());
}

pub(crate) fn write_json(out: &mut Vec<u8>, value: &(impl serde::Serialize + ?Sized)) {
    serde_json::to_writer(out, value).expect("plain data, written to memory");
}

#[derive(Deserialize)]
struct WireValue {
    #[serde(rename = "type")]
    kind: Kind,
    value: Option<Scalar>,
    base64: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Null,
    Integer,
    Float,
    Text,
    Blob,
}

impl TryFrom<WireValue> for Value {
    type Error = &'static str;

    fn try_from(wire: WireValue) -> Result<Self, Self::Error> {
        match (wire.kind, wire.value) {
            (Kind::Null, _) => Ok(Self::Null),
            (Kind::Integer, Some(Scalar::String(digits))) => {
                digits.parse().map(Self::Integer).or(Err("an integer must fit in 64 bits"))
            }
            (Kind::Integer, _) => Err("an integer's `value` is a string of digits"),
            (Kind::Float, Some(Scalar::Number(float))) => Ok(Self::Float(float)),
            (Kind::Float, _) => Err("a float's `value` is a number"),
            (Kind::Text, Some(Scalar::String(text))) => Ok(Self::Text(text)),
            (Kind::Text, _) => Err("a text's `value` is a string"),
            (Kind::Blob, _) => (wire.base64.and_then(|text| BASE64.decode(text).ok()))
                .map(Self::Blob)
                .ok_or("a blob's `base64` is a string in base64"),
        }
    }
}

enum Scalar {
    String(String),
    Number(f64),
}

impl<'de> Deserialize<'de> for Scalar {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ScalarVisitor)
    }
}

struct ScalarVisitor;

impl Visitor<'_> for ScalarVisitor {
    type Value = Scalar;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string or a number")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Scalar, E> {
        Ok(Scalar::String(text.to_owned()))
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<Scalar, E> {
        Ok(Scalar::Number(number))
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<Scalar, E> {
        Ok(Scalar::Number(number as f64))
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Scalar, E> {
        Ok(Scalar::Number(number as f64))
    }
}
