//! What a socket tells its client.

use std::collections::VecDeque;

use super::{Refusal, RequestId};
use crate::value::{write_integer, write_json};

pub fn hello_answer(outcome: Result<(), &Refusal>) -> Vec<u8> {
    let Err(refusal) = outcome else { return br#"{"type":"hello_ok"}"#.into() };
    let mut out = br#"{"type":"hello_error","error":"#.to_vec();
    write_json(&mut out, refusal);
    out.push(b'}');
    out
}

/// Responses that are ready to be sent.
#[derive(Default)]
pub struct Answers(VecDeque<(RequestId, Vec<u8>)>);

impl Answers {
    pub fn pop(&mut self) -> Option<Vec<u8>> {
        self.0.pop_front().map(|(_, answer)| answer)
    }

    /// Takes back the answer to an `open_stream`. False if that has been sent.
    pub fn withdraw_opening(&mut self, request: RequestId) -> bool {
        let is_opening = |answer: &[u8]| answer.ends_with(br#"{"type":"open_stream"}}"#);
        let place = self.0.iter().position(|(id, answer)| *id == request && is_opening(answer));
        place.and_then(|place| self.0.remove(place)).is_some()
    }

    /// A response that is only its `kind`, such as `open_stream`.
    pub fn plain(&mut self, request: RequestId, kind: &str) {
        self.ok(request, &[br#"{"type":""#, kind.as_bytes(), br#""}"#]);
    }

    /// The pieces together are the response's JSON.
    pub fn ok(&mut self, request: RequestId, response: &[&[u8]]) {
        self.push(r#"{"type":"response_ok","request_id":"#, request, r#","response":"#, response);
    }

    pub fn error(&mut self, request: RequestId, error: &[u8]) {
        self.push(r#"{"type":"response_error","request_id":"#, request, r#","error":"#, &[error]);
    }

    pub fn refuse(&mut self, request: RequestId, refusal: &Refusal) {
        let mut error = Vec::new();
        write_json(&mut error, refusal);
        self.error(request, &error);
    }

    fn push(&mut self, head: &str, request: RequestId, field: &str, pieces: &[&[u8]]) {
        let mut out =
            Vec::with_capacity(64 + pieces.iter().map(|piece| piece.len()).sum::<usize>());
        out.extend(head.as_bytes());
        write_integer(&mut out, request.0);
        out.extend(field.as_bytes());
        pieces.iter().for_each(|piece| out.extend(*piece));
        out.push(b'}');
        self.0.push_back((request, out));
    }
}
