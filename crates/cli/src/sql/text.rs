//! Turning the bytes of a script into text.

use encoding_rs::{DecoderResult, UTF_8};

use super::split;
use crate::error::{Error, Result};

/// Reads UTF-8, or UTF-16 behind a byte order mark. It replaces nothing and guesses nothing.
pub struct Decoder {
    inner: encoding_rs::Decoder,
    line: usize,
}

impl Decoder {
    pub fn new() -> Self {
        Self { inner: UTF_8.new_decoder(), line: 1 }
    }

    /// The next piece of a script. An error names its line in the whole.
    pub fn decode(&mut self, bytes: &[u8], is_last: bool) -> Result<String> {
        let room = self.inner.max_utf8_buffer_length_without_replacement(bytes.len());
        let mut text = String::with_capacity(room.expect("the bytes are in memory"));
        let (result, _) =
            self.inner.decode_to_string_without_replacement(bytes, &mut text, is_last);
        // SQLite would take a NUL for the end of its statement.
        let nul = text.find('\0');
        self.line += text[..nul.unwrap_or(text.len())].matches('\n').count();
        let problem = match result {
            _ if nul.is_some() => "has a NUL, as in UTF-16 with no byte order mark".into(),
            DecoderResult::InputEmpty => return Ok(text),
            _ => format!("is not valid {}", self.inner.encoding().name()),
        };
        Err(Error::failed(format!("line {} {problem}; save the script as UTF-8", self.line)))
    }
}

/// A whole script.
pub fn decode(bytes: &[u8]) -> Result<String> {
    let script = Decoder::new().decode(bytes, true)?;
    Ok(with_unix_line_ends(line_end(&script), script))
}

/// A script whose every line ends in CRLF, or in CR, has those inside its strings too, where they would
/// change the values. In any other script, a carriage return in a string is part of the value.
pub fn with_unix_line_ends(line_end: Option<&str>, script: String) -> String {
    match line_end {
        Some("\n") | None => script,
        Some(other) => script.replace(other, "\n"),
    }
}

/// How a script's lines end. `None` if it has no line end but returns inside strings.
pub fn line_end(script: &str) -> Option<&'static str> {
    if script.match_indices('\n').any(|(at, _)| !script[..at].ends_with('\r')) {
        return Some("\n");
    }
    let is_line_end =
        |token: &str| token == "\r" || token.starts_with("--") && token.contains('\r');
    split::tokens(script)
        .any(is_line_end)
        .then(|| if script.contains('\n') { "\r\n" } else { "\r" })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCRIPT: &str = "SELECT 1;\nSELECT 'née 🦉', 'a\nb', 'c\r\nd';\n";

    #[test]
    fn a_script_is_the_same_however_it_was_saved() {
        let marked = format!("\u{feff}{}", SCRIPT.replace('\n', "\r\n"));
        let utf16 = |bytes: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(bytes).collect();
        let (little, big): (Vec<u8>, _) = (utf16(u16::to_le_bytes), utf16(u16::to_be_bytes));
        for saved in [SCRIPT.as_bytes(), marked.as_bytes(), &little, &big] {
            assert_eq!(decode(saved).unwrap(), SCRIPT);
        }
        assert_eq!(decode(b"-- a comment\rSELECT 1;\r").unwrap(), "-- a comment\nSELECT 1;\n");
        assert_eq!(decode(b"SELECT 'c\r\nd'").unwrap(), "SELECT 'c\r\nd'");
    }

    #[test]
    fn what_cannot_be_decoded_is_refused_with_its_line() {
        let cases: [(&[u8], _); 4] = [
            (b"SELECT 1;\nSELECT 'n\xe9e';\n", "line 2 is not valid UTF-8"),
            (b"\n\nSELECT '\xc3", "line 3 is not valid UTF-8"),
            (b"\xff\xfe\n\0\0\xd8;\0", "line 2 is not valid UTF-16LE"),
            (b"E\0N\0D\0", "line 1 has a NUL"),
        ];
        for (saved, message) in cases {
            assert!(decode(saved).unwrap_err().message.starts_with(message), "{message}");
        }
    }
}
