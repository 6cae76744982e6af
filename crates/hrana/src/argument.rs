//! Reading a statement's argument.
//!
//! An argument that is well-formed JSON but no value of SQLite's is read as [`Value::Invalid`]. So it
//! fails its own statement, and not the whole pipeline or socket.

use std::fmt;

use base64::Engine as _;
use serde::Deserialize;
use serde::de::{self, Deserializer, Visitor};
use serde_json::value::RawValue;

use crate::value::{BASE64, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InvalidArgument {
    /// Half of a UTF-16 pair, as in a JavaScript string that was cut inside an emoji.
    LoneSurrogate(u16),
    /// A float of `null`, which is how most JSON libraries write an infinity or a NaN.
    NullFloat,
}

impl InvalidArgument {
    /// An argument that is invalid in the same way.
    pub(crate) fn json(self) -> String {
        match self {
            Self::LoneSurrogate(unit) => format!(r#"{{"type":"text","value":"\u{unit:04x}"}}"#),
            Self::NullFloat => r#"{"type":"float","value":null}"#.to_owned(),
        }
    }
}

impl fmt::Display for InvalidArgument {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LoneSurrogate(unit) => write!(
                f,
                "text with a lone surrogate, U+{unit:04X}, which UTF-8 cannot hold; \
                it may have been cut in the middle of a character"
            ),
            Self::NullFloat => f.write_str(
                "a float that was sent as null, as an infinity or a NaN is; \
                for an infinity write 9e999 in the SQL",
            ),
        }
    }
}

#[derive(Deserialize)]
struct WireValue<'a> {
    #[serde(rename = "type")]
    kind: Kind,
    /// Raw, since serde would refuse a lone surrogate, and `1e999` too. Empty if it is missing.
    #[serde(default, deserialize_with = "raw")]
    value: &'a str,
    base64: Option<String>,
}

fn raw<'de, D: Deserializer<'de>>(deserializer: D) -> Result<&'de str, D::Error> {
    <&RawValue>::deserialize(deserializer).map(RawValue::get)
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

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        WireValue::deserialize(deserializer)?.read().map_err(de::Error::custom)
    }
}

impl WireValue<'_> {
    fn read(self) -> Result<Value, &'static str> {
        match self.kind {
            Kind::Null => Ok(Value::Null),
            Kind::Integer if let Some(Ok(integer)) = unquoted(self.value).map(str::parse) => {
                Ok(Value::Integer(integer))
            }
            Kind::Text if let Some(text) = plain_text(self.value) => Ok(Value::Text(text)),
            Kind::Integer => match text(self.value) {
                Some(Value::Text(digits)) => {
                    digits.parse().map(Value::Integer).or(Err("an integer must fit in 64 bits"))
                }
                _ => Err("an integer's `value` is a string of digits"),
            },
            Kind::Float if self.value == "null" => Ok(Value::Invalid(InvalidArgument::NullFloat)),
            Kind::Float => {
                self.value.parse().map(Value::Float).or(Err("a float's `value` is a number"))
            }
            Kind::Text => text(self.value).ok_or("a text's `value` is a string"),
            Kind::Blob => (self.base64.and_then(|text| BASE64.decode(text).ok()))
                .map(Value::Blob)
                .ok_or("a blob's `base64` is a string in base64"),
        }
    }
}

fn unquoted(json: &str) -> Option<&str> {
    json.strip_prefix('"')?.strip_suffix('"')
}

/// The text of a string that has no `\u`. Serde has checked the rest, and would read it more slowly.
fn plain_text(json: &str) -> Option<String> {
    let escaped = unquoted(json)?;
    let (mut text, mut copied) = (String::with_capacity(escaped.len()), 0);
    for at in memchr::memchr_iter(b'\\', escaped.as_bytes()) {
        // It is the second of a pair.
        let Some(before) = escaped.get(copied..at) else { continue };
        text.push_str(before);
        text.push(match escaped.as_bytes().get(at + 1)? {
            same @ (b'"' | b'\\' | b'/') => char::from(*same),
            b'n' => '\n',
            b't' => '\t',
            b'r' => '\r',
            _ => return None,
        });
        copied = at + 2;
    }
    text.push_str(&escaped[copied..]);
    Some(text)
}

/// `None` unless `json` is a string.
fn text(json: &str) -> Option<Value> {
    serde_json::Deserializer::from_str(json).deserialize_bytes(TextVisitor).ok()
}

struct TextVisitor;

impl Visitor<'_> for TextVisitor {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string")
    }

    /// The bytes are UTF-8, except that a lone surrogate is encoded as if it were a character.
    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Value, E> {
        let error = match str::from_utf8(bytes) {
            Ok(text) => return Ok(Value::Text(text.to_owned())),
            Err(error) => error,
        };
        let [0xed, high, low, ..] = bytes[error.valid_up_to()..] else {
            return Err(E::custom(error));
        };
        let unit = 0xd000 | u16::from(high & 0x3f) << 6 | u16::from(low & 0x3f);
        Ok(Value::Invalid(InvalidArgument::LoneSurrogate(unit)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_short_run_of_escapes_is_read_as_serde_reads_it() {
        let pieces = ["", "n", "é", r"\\", r#"\""#, r"\/", r"\n", r"\t", r"\r", r"\b", r"\u0041"];
        for [a, b, c] in pieces.map(|a| pieces.map(|b| pieces.map(|c| [a, b, c]))).concat().concat()
        {
            let string = format!(r#""{a}{b}{c}""#);
            let read = serde_json::from_str(&format!(r#"{{"type":"text","value":{string}}}"#));
            assert_eq!(read.ok(), serde_json::from_str(&string).map(Value::Text).ok(), "{string}");
        }
    }
}
