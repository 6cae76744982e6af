//! Reading JSON from clients, at a cost that is known beforehand.

use std::iter;
use std::ops::Range;

use serde::de::DeserializeOwned;

/// No error quotes a longer string.
const MAX_QUOTED_BYTES: usize = 64 << 10;

pub(crate) fn parse<T: DeserializeOwned>(json: &str) -> Result<T, serde_json::Error> {
    parse_without_quoting(json).map_err(|error| {
        // Serde has two messages for it, and no code.
        if !(error.is_syntax() && error.to_string().contains("hex escape")) {
            return error;
        }
        let (line, column) = (error.line(), error.column());
        serde::de::Error::custom(format!(
            "a string has a lone surrogate, which UTF-8 cannot hold, at line {line} column {column}"
        ))
    })
}

/// Serde's error for a string in the wrong place quotes all of it, at up to seven bytes for each.
/// So the shape of a text with long strings is checked first, with a short one in place of each.
fn parse_without_quoting<T: DeserializeOwned>(json: &str) -> Result<T, serde_json::Error> {
    /// It will do as SQL, as a name, as an integer and as base64.
    const STAND_IN: &str = "0000";
    if json.len() > MAX_QUOTED_BYTES {
        let (mut outline, mut copied) = (String::new(), 0);
        for long in strings(json.as_bytes()).filter(|string| string.len() > MAX_QUOTED_BYTES) {
            outline.extend([&json[copied..long.start], STAND_IN]);
            copied = long.end;
        }
        if copied > 0 {
            outline.push_str(&json[copied..]);
            serde_json::from_str::<T>(&outline)?;
        }
    }
    serde_json::from_str(json)
}

/// How many objects and arrays are opened, or a few more. Serde reads a struct from either.
pub(crate) fn count_containers(json: &[u8]) -> usize {
    /// Up to so many brackets are not worth telling from those inside strings.
    const FEW: usize = 64;
    let brackets =
        |text: &[u8]| b"{[".iter().map(|&it| memchr::memchr_iter(it, text).count()).sum();
    if let count @ ..=FEW = brackets(json) {
        return count;
    }
    let (mut count, mut from) = (0, 0);
    for string in strings(json).chain(iter::once(json.len()..json.len())) {
        count += brackets(&json[from..string.start]);
        from = string.end;
    }
    count
}

/// What is between the quotes of each string. One that is never closed runs to the end.
fn strings(json: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut at = 0;
    iter::from_fn(move || {
        let start = at + memchr::memchr(b'"', json.get(at..)?)? + 1;
        let mut end = start;
        while let Some(&byte) = json.get(end) {
            end += match byte {
                b'"' => break,
                b'\\' => 2,
                _ => memchr::memchr2(b'"', b'\\', &json[end..]).unwrap_or(json.len()),
            };
        }
        at = end + 1;
        Some(start..end.min(json.len()))
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::socket::ClientMessage;
    use crate::{Endpoint, Pipeline};

    fn with_argument(argument: serde_json::Value) -> String {
        let statement = json!({ "sql": "SELECT ?", "args": [argument] });
        json!({ "requests": [{ "type": "execute", "stmt": statement }] }).to_string()
    }

    #[test]
    fn a_long_string_is_read_in_its_place_and_not_quoted_out_of_it() {
        let long = "\x7f\"\\".repeat(MAX_QUOTED_BYTES);
        let read = |body: String| Pipeline::parse(Endpoint::PipelineV3, body.as_bytes());
        assert!(read(with_argument(json!({ "type": "text", "value": long }))).is_ok());
        for body in [json!(long), json!({ "requests": long }), json!({ "request": long })] {
            let errors =
                [read(body.to_string()).err(), ClientMessage::parse(&body.to_string()).err()];
            assert!(errors.iter().all(|error| error.as_ref().unwrap().to_string().len() < 200));
        }
    }

    #[test]
    fn a_body_is_charged_for_its_objects_and_arrays_and_not_for_the_json_in_its_values() {
        let text = r#"{"a":["\\"]},"#.repeat(10_000);
        let body = with_argument(json!({ "type": "text", "value": text }));
        assert!(Pipeline::bytes_at_most(body.as_bytes()) < body.len() + 2000);

        let body = json!({ "requests": vec![json!(["close", null, null, null, null]); 1000] });
        let body = body.to_string().into_bytes();
        let requests = Pipeline::parse(Endpoint::PipelineV3, &body).unwrap().requests;
        assert!(Pipeline::bytes_at_most(&body) >= size_of_val(&requests[..]));
    }
}
