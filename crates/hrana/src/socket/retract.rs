//! Rewrites an owner's reply for a client whose close arrived while the call was under way, so that
//! it says what the owner would have said had it seen the close.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use super::Refusal;
use crate::Error;
use crate::reply::write_step_error;

#[derive(Serialize, Deserialize)]
struct BatchResponse<'a> {
    #[serde(rename = "type")]
    kind: &'a str,
    #[serde(borrow)]
    result: Steps<'a>,
}

#[derive(Serialize, Deserialize)]
struct Steps<'a> {
    #[serde(borrow)]
    step_results: Vec<Option<&'a RawValue>>,
    #[serde(borrow)]
    step_errors: Vec<Option<&'a RawValue>>,
}

/// A batch's response, in which each step from `first` on that had succeeded fails with `error`.
/// `None` for the response to any other request.
pub fn batch(response: &str, first: usize, error: &Refusal) -> Option<Vec<u8>> {
    let error = to_raw_value(error).ok()?;
    let mut response: BatchResponse<'_> = serde_json::from_str(response).ok()?;
    let Steps { step_results, step_errors } = &mut response.result;
    for (result, step_error) in step_results.iter_mut().zip(step_errors).skip(first) {
        if result.take().is_some() {
            *step_error = Some(&error);
        }
    }
    serde_json::to_vec(&response).ok()
}

/// A cursor's lines, which now end at step `first` with `error`.
pub fn cursor(lines: &[u8], first: usize, error: &Error) -> Bytes {
    let begin = format!(r#"{{"type":"step_begin","step":{first},"#);
    let lines = lines.split_inclusive(|&byte| byte == b'\n');
    let earlier = lines.take_while(|line| !line.starts_with(begin.as_bytes()));
    let mut kept = Vec::from_iter(earlier.flatten().copied());
    write_step_error(&mut kept, first, error);
    kept.into()
}
