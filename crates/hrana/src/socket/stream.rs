//! One stream of a socket: its requests in order, with one call at a time.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::answers::Answers;
use super::{Call, Refusal, RequestId, StreamId};
use crate::value::write_json;
use crate::{Endpoint, Error, Notice};

/// Requests that are waiting go together, and so wait for the bucket once. They also share one
/// pipeline's limits on time and size, so not too many may.
const MAX_PIPELINE_REQUESTS: usize = 128;
const MAX_PIPELINE_BYTES: usize = 1 << 20;
/// A fetch ends with the entry that crosses this.
const FETCH_BYTES: usize = 1 << 20;

const CLOSE: &[u8] = br#"{"type":"close"}"#;

pub enum Job {
    /// With the JSON of a pipeline's request.
    Run(Vec<u8>),
    /// With the JSON of a batch.
    OpenCursor(Vec<u8>),
    FetchCursor {
        max_count: u32,
    },
    CloseCursor,
    Close,
}

impl Job {
    fn has_statements(&self) -> bool {
        match self {
            Self::Run(json) => has_statements(json),
            Self::OpenCursor(_) => true,
            Self::FetchCursor { .. } | Self::CloseCursor | Self::Close => false,
        }
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Run(json) | Self::OpenCursor(json) => json.len(),
            Self::FetchCursor { .. } | Self::CloseCursor | Self::Close => 0,
        }
    }
}

/// For a request or its response, as we write them.
fn is_of_type(json: &[u8], name: &str) -> bool {
    json.strip_prefix(br#"{"type":""#).is_some_and(|rest| rest.starts_with(name.as_bytes()))
}

fn has_statements(json: &[u8]) -> bool {
    ["execute", "batch", "sequence"].iter().any(|name| is_of_type(json, name))
}

/// What a stream keeps in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub requests: usize,
    pub request_bytes: usize,
    pub cursor_bytes: usize,
}

#[derive(Default)]
pub struct Stream {
    baton: Option<String>,
    /// The owner keeps a connection for it, with a transaction or TEMP objects.
    holds: bool,
    /// It runs no more SQL. Were it to go on after a call that failed or was halted, the statements
    /// that the client had sent behind a BEGIN would each commit by themselves.
    is_broken: bool,
    /// Its latest statement turned foreign keys off.
    turned_keys_off: bool,
    /// Its client believes them off, so its first request is refused, and that breaks it.
    expects_keys_off: bool,
    waiting: VecDeque<(RequestId, Job)>,
    waiting_bytes: usize,
    running: Option<Running>,
    cursor: Option<Cursor>,
}

struct Running {
    endpoint: Endpoint,
    requests: Vec<RequestId>,
    bytes: usize,
}

/// A batch has run whole, and is durable, before its first entry is fetched.
struct Cursor {
    lines: Bytes,
    fetched_bytes: usize,
    was_used: bool,
}

pub enum Progress {
    Call(Call),
    Waiting,
    Closed,
}

#[derive(Deserialize)]
struct Reply<'a> {
    baton: Option<String>,
    notice: Option<Notice>,
    #[serde(borrow, default)]
    results: Vec<Outcome<'a>>,
}

#[derive(Deserialize)]
struct Outcome<'a> {
    #[serde(borrow)]
    response: Option<&'a RawValue>,
    #[serde(borrow)]
    error: Option<&'a RawValue>,
}

impl Stream {
    /// For the stream that follows one whose pragma was in vain.
    pub fn expect_keys_off(&mut self) {
        self.expects_keys_off = true;
    }

    /// Whether closing it leaves its client in the belief that foreign keys are off. It says so once.
    pub fn take_unused_pragma(&mut self) -> bool {
        self.running.is_none()
            && !self.waiting.iter().any(|(_, job)| job.has_statements())
            && std::mem::take(&mut self.turned_keys_off)
    }

    fn closes_before_any_statement(&self) -> bool {
        matches!(self.waiting.back(), Some((_, Job::Close)))
            && !self.waiting.iter().any(|(_, job)| job.has_statements())
    }

    pub fn push(&mut self, request: RequestId, job: Job) {
        self.waiting_bytes += job.bytes();
        self.waiting.push_back((request, job));
    }

    pub fn load(&self) -> Load {
        let running = self.running.as_ref();
        Load {
            requests: self.waiting.len() + running.map_or(0, |running| running.requests.len()),
            request_bytes: self.waiting_bytes + running.map_or(0, |running| running.bytes),
            cursor_bytes: self.cursor.as_ref().map_or(0, |cursor| cursor.lines.len()),
        }
    }

    /// Whether its socket could close with nothing lost.
    pub fn is_quiet(&self) -> bool {
        self.waiting.is_empty() && self.running.is_none() && !self.holds && self.cursor.is_none()
    }

    /// Answers what needs no call, as far as the next thing that does.
    pub fn advance(&mut self, id: StreamId, answers: &mut Answers) -> Progress {
        while self.running.is_none() {
            if self.is_broken && std::mem::take(&mut self.holds) {
                return self.call(id, Endpoint::PipelineV3, Vec::new(), &[CLOSE]);
            }
            let Some((request, job)) = self.pop() else { break };
            match job {
                Job::Run(_) | Job::OpenCursor(_) if self.is_broken => {
                    answers.refuse(request, &broken());
                }
                Job::Run(_) | Job::OpenCursor(_) if self.expects_keys_off => {
                    let Error { code, message } = Error::foreign_keys_stay_on();
                    answers
                        .refuse(request, &Refusal::new(code, format!("not executed; {message}")));
                    self.is_broken = true;
                }
                Job::Run(json) => return self.pipeline(id, request, json),
                Job::OpenCursor(batch) => {
                    return self.call(id, Endpoint::Cursor, vec![request], &[&batch]);
                }
                Job::FetchCursor { max_count } => self.fetch(request, max_count, answers),
                Job::CloseCursor => {
                    self.cursor = None;
                    answers.plain(request, "close_cursor");
                }
                Job::Close if self.holds => {
                    self.is_broken = true;
                    self.waiting.push_front((request, Job::Close));
                }
                // Most streams end here, with no word to the owner.
                Job::Close => {
                    answers.plain(request, "close_stream");
                    return Progress::Closed;
                }
            }
        }
        Progress::Waiting
    }

    pub fn handle_outcome(
        &mut self,
        outcome: Result<Bytes, Refusal>,
        holds: impl FnOnce(&str) -> bool,
        answers: &mut Answers,
    ) {
        let running = self.running.take().expect("a call was made");
        let outcome = outcome.and_then(|reply| {
            let senseless = || Refusal::new("OUTCOME_UNKNOWN", "the owner's reply makes no sense");
            self.answer(&running, reply, answers).ok_or_else(senseless)
        });
        match outcome {
            Ok((baton, notice)) => {
                self.holds = baton.as_deref().is_some_and(holds);
                self.is_broken |= baton.is_none() || notice == Some(Notice::Halted);
                self.turned_keys_off |= notice == Some(Notice::ForeignKeysOff);
                self.baton = baton;
            }
            Err(refusal) => {
                self.is_broken = true;
                running.requests.iter().for_each(|&request| answers.refuse(request, &refusal));
            }
        }
    }

    /// Refuses all that has not begun. What it holds is let go as it advances.
    pub fn abandon(&mut self, refusal: &Refusal, answers: &mut Answers) {
        self.is_broken = true;
        for (request, job) in std::mem::take(&mut self.waiting) {
            match job {
                Job::Run(_) | Job::OpenCursor(_) => answers.refuse(request, refusal),
                _ => self.waiting.push_back((request, job)),
            }
        }
        self.waiting_bytes = 0;
    }

    /// Forgets a cursor that has not been used since the last time.
    pub fn expire_cursor(&mut self) {
        self.cursor.take_if(|cursor| !std::mem::take(&mut cursor.was_used));
    }

    fn pop(&mut self) -> Option<(RequestId, Job)> {
        let (request, job) = self.waiting.pop_front()?;
        self.waiting_bytes -= job.bytes();
        self.turned_keys_off &= !job.has_statements();
        Some((request, job))
    }

    fn pipeline(&mut self, id: StreamId, first: RequestId, mut json: Vec<u8>) -> Progress {
        let mut requests = vec![first];
        while let Some((request, Job::Run(next))) = self.waiting.front()
            && requests.len() < MAX_PIPELINE_REQUESTS
            && json.len() + next.len() <= MAX_PIPELINE_BYTES
        {
            requests.push(*request);
            json.push(b',');
            json.extend(next);
            self.pop();
        }
        // The job stays, to be answered once the stream is seen to hold nothing.
        let closes = matches!(self.waiting.front(), Some((_, Job::Close)));
        let pieces: &[&[u8]] = if closes { &[&json, b",", CLOSE] } else { &[&json] };
        self.call(id, Endpoint::PipelineV3, requests, pieces)
    }

    fn call(
        &mut self,
        stream: StreamId,
        endpoint: Endpoint,
        requests: Vec<RequestId>,
        pieces: &[&[u8]],
    ) -> Progress {
        let (before, after): (&[u8], &[u8]) = match endpoint {
            Endpoint::Cursor => (br#","batch":"#, b"}"),
            Endpoint::PipelineV2 | Endpoint::PipelineV3 => (br#","requests":["#, b"]}"),
        };
        let mut head = br#"{"baton":"#.to_vec();
        write_json(&mut head, &self.baton);
        let body = [&[&head[..], before], pieces, &[after]].concat().concat();
        let is_release = requests.is_empty();
        self.running = Some(Running { endpoint, requests, bytes: body.len() });
        Progress::Call(Call { stream, endpoint, body: body.into(), is_release })
    }

    /// Returns the reply's baton and notice; or nothing, with nothing answered, if it is not a reply.
    fn answer(
        &mut self,
        running: &Running,
        reply: Bytes,
        answers: &mut Answers,
    ) -> Option<(Option<String>, Option<Notice>)> {
        if running.endpoint == Endpoint::Cursor {
            let head_bytes = reply.iter().position(|&byte| byte == b'\n')? + 1;
            let Reply { baton, notice, .. } = serde_json::from_slice(&reply[..head_bytes]).ok()?;
            self.cursor = Some(Cursor { lines: reply, fetched_bytes: head_bytes, was_used: true });
            answers.plain(running.requests[0], "open_cursor");
            return Some((baton, notice));
        }
        let Reply { baton, notice, results } = serde_json::from_slice(&reply).ok()?;
        let results = results.get(..running.requests.len())?.iter();
        let results = results.map(|result| result.response.map(Ok).or(result.error.map(Err)));
        let results = results.collect::<Option<Vec<_>>>()?;
        // The close came during the call, so the pragma can still be refused, as the owner would have
        // done. A batch's other steps have results that the client needs.
        let mut refused = None;
        if notice == Some(Notice::ForeignKeysOff) && self.closes_before_any_statement() {
            let response = |index: usize| results[index].map_or("", RawValue::get).as_bytes();
            let last = (0..results.len()).rfind(|&index| has_statements(response(index)));
            refused = last.filter(|&last| !is_of_type(response(last), "batch"));
        }
        for (index, (&request, result)) in running.requests.iter().zip(results).enumerate() {
            match result {
                _ if refused == Some(index) => {
                    let Error { code, message } = Error::foreign_keys_stay_on();
                    answers.refuse(request, &Refusal::new(code, message));
                }
                Ok(response) => answers.ok(request, &[response.get().as_bytes()]),
                Err(error) => answers.error(request, error.get().as_bytes()),
            }
        }
        Some((baton, notice.filter(|_| refused.is_none())))
    }

    fn fetch(&mut self, request: RequestId, max_count: u32, answers: &mut Answers) {
        let Some(cursor) = &mut self.cursor else { return answers.refuse(request, &no_cursor()) };
        let mut entries = Vec::new();
        let lines = cursor.lines[cursor.fetched_bytes..].split_inclusive(|&byte| byte == b'\n');
        for line in lines.take(max_count as usize) {
            entries.extend(line.trim_ascii_end());
            entries.push(b',');
            cursor.fetched_bytes += line.len();
            if entries.len() >= FETCH_BYTES {
                break;
            }
        }
        entries.pop();
        cursor.was_used = true;
        let is_done = cursor.fetched_bytes == cursor.lines.len();
        let end: &[u8] = if is_done { br#"],"done":true}"# } else { br#"],"done":false}"# };
        answers.ok(request, &[br#"{"type":"fetch_cursor","entries":["#, &entries, end]);
    }
}

fn broken() -> Refusal {
    let message = "an earlier request on this stream went unanswered or was refused, which ended \
        the stream and any open transaction; this one was not executed, so send it on a new stream";
    Refusal::new("STREAM_CLOSED", message)
}

pub fn no_cursor() -> Refusal {
    Refusal::new(
        "CURSOR_CLOSED",
        "this cursor did not open, was closed, or was left unread too long",
    )
}
