//! One stream of a socket: its requests in order, with one call at a time.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::answers::Answers;
use super::{Call, MissedPong, Refusal, RequestId, StreamId, retract};
use crate::value::write_json;
use crate::{Endpoint, Error, Notice, StreamState, Unkept};

/// Requests that are waiting go together, and so wait for the bucket once. They also share one
/// pipeline's limits on time and size, so not too many may.
const MAX_PIPELINE_REQUESTS: usize = 128;
const MAX_PIPELINE_BYTES: usize = 1 << 20;
/// A fetch ends with the entry that crosses this.
const FETCH_BYTES: usize = 1 << 20;

const CLOSE: &[u8] = br#"{"type":"close"}"#;
const AUTOCOMMIT: &[u8] = br#"{"type":"get_autocommit","is_autocommit":true}"#;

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
    /// Its client was last told of a [provisional](Notice::Provisional) transaction, whose end must succeed.
    is_provisional: bool,
    /// It runs no more SQL. Were it to go on after a call that failed or was halted, the statements
    /// that the client had sent behind a BEGIN would each commit by themselves.
    is_broken: bool,
    /// How many it has begun.
    jobs_with_statements: u64,
    /// Its only request with statements was told that it had left this state, and its client may be
    /// one that closes the stream and relies on the state all the same.
    unused: Option<StreamState>,
    /// Statements were waiting when it was abandoned, so its close did not directly follow the running call.
    has_abandoned_statements: bool,
    /// Its client believes that it has this state. So its first request is refused, which breaks it.
    pub lacks: Option<StreamState>,
    waiting: VecDeque<(RequestId, Job)>,
    waiting_bytes: usize,
    running: Option<Running>,
    cursor: Option<Cursor>,
}

struct Running {
    endpoint: Endpoint,
    requests: Vec<RequestId>,
    bytes: usize,
    /// See [`Call::may_precede_close`].
    may_precede_close: bool,
    missed_pong: Option<MissedPong>,
}

impl Running {
    fn is_close_suspected(&self) -> bool {
        self.missed_pong.is_some()
    }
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
    unkept: Option<Unkept>,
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
    /// The state that its client still believes in after closing it. It says so once.
    pub fn take_unused(&mut self) -> Option<StreamState> {
        let is_last = self.closes_before_any_statement();
        self.unused.take_if(|_| is_last)
    }

    /// Whether a call is running, and nothing has come yet to show if a close follows it.
    pub fn is_close_in_doubt(&self) -> bool {
        self.running.is_some()
            && !self.has_later_statements()
            && !self.closes_before_any_statement()
    }

    pub fn handle_missed_pong(&mut self, missed: MissedPong) {
        let is_unclear = self.is_close_in_doubt();
        self.running
            .iter_mut()
            .for_each(|running| running.missed_pong = is_unclear.then_some(missed));
    }

    fn closes_before_any_statement(&self) -> bool {
        matches!(self.waiting.back(), Some((_, Job::Close))) && !self.has_later_statements()
    }

    fn has_later_statements(&self) -> bool {
        self.has_abandoned_statements || self.waiting.iter().any(|(_, job)| job.has_statements())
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

    /// Whether it may have a transaction open, which only its client's next request can end.
    pub fn waits_for_client(&self) -> bool {
        self.holds && self.waiting.is_empty() && self.running.is_none()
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
                Job::Run(_) | Job::OpenCursor(_) if let Some(state) = self.lacks => {
                    answers.refuse(request, &dropped_earlier(state));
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
                    match self.is_provisional {
                        true => answers.refuse(request, &lost()),
                        false => answers.plain(request, "close_stream"),
                    }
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
            self.has_abandoned_statements |= job.has_statements();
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
        if job.has_statements() {
            self.jobs_with_statements += 1;
            self.unused = None;
        }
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
        // A batch is left out, since that is how the JavaScript client begins each transaction.
        let may_precede_close = self.jobs_with_statements == 1
            && ["execute", "sequence"].iter().any(|name| is_of_type(pieces[0], name));
        self.running = Some(Running {
            endpoint,
            requests,
            bytes: body.len(),
            may_precede_close,
            missed_pong: None,
        });
        Progress::Call(Call { stream, endpoint, body: body.into(), is_release, may_precede_close })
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
            let Reply { baton, notice, unkept, .. } =
                serde_json::from_slice(&reply[..head_bytes]).ok()?;
            self.is_provisional = notice == Some(Notice::Provisional);
            let lines = match self.must_retract(running, unkept) {
                Some(Unkept { state, place, .. }) => {
                    retract::cursor(&reply, place.step, &state.dropped())
                }
                None => reply,
            };
            self.cursor = Some(Cursor { lines, fetched_bytes: head_bytes, was_used: true });
            answers.plain(running.requests[0], "open_cursor");
            return Some((baton, notice));
        }
        let Reply { baton, notice, unkept, results } = serde_json::from_slice(&reply).ok()?;
        let (results, close) = results.split_at_checked(running.requests.len())?;
        self.is_provisional = match notice {
            Some(Notice::Provisional) => true,
            Some(Notice::Halted) => self.is_provisional,
            _ => self.is_provisional && close.iter().any(|it| it.error.is_some()),
        };
        let results = results.iter();
        let results = results.map(|result| result.response.map(Ok).or(result.error.map(Err)));
        let results = results.collect::<Option<Vec<_>>>()?;
        let is_abandoned = self.is_broken;
        let retracted = self.must_retract(running, unkept);
        // From here on, the responses describe a stream that its client has closed.
        let mut first_stale = results.len();
        if self.closes_before_any_statement() || retracted.is_some() {
            let is_question = |it: &&RawValue| !has_statements(it.get().as_bytes());
            let questions =
                results.iter().rev().take_while(|it| it.as_ref().is_ok_and(is_question));
            first_stale = retracted.map_or(first_stale - questions.count(), |it| it.place.request);
        }
        for (index, (&request, result)) in running.requests.iter().zip(results).enumerate() {
            match (result.map(RawValue::get), retracted) {
                (Err(error), _) => answers.error(request, error.get().as_bytes()),
                (Ok(response), _) if index < first_stale => {
                    answers.ok(request, &[response.as_bytes()])
                }
                (Ok(response), _) if is_of_type(response.as_bytes(), "get_autocommit") => {
                    answers.ok(request, &[AUTOCOMMIT]);
                }
                (Ok(response), Some(unkept @ Unkept { place, .. }))
                    if has_statements(response.as_bytes()) =>
                {
                    let first_step = if index == place.request { place.step } else { 0 };
                    let refusal = dropped(unkept, running.is_close_suspected(), is_abandoned);
                    match retract::batch(response, first_step, &refusal) {
                        Some(response) => answers.ok(request, &[&response]),
                        None => answers.refuse(request, &refusal),
                    }
                }
                (Ok(response), _) => answers.ok(request, &[response.as_bytes()]),
            }
        }
        Some((baton, notice))
    }

    /// Returns `unkept` if the close came during the call, or may have, and its statement can still be failed.
    /// Otherwise remembers it, if the close could mislead the client's next stream.
    fn must_retract(&mut self, running: &Running, unkept: Option<Unkept>) -> Option<Unkept> {
        let is_closed = self.closes_before_any_statement() || running.is_close_suspected();
        let unkept = unkept?;
        if is_closed && (!unkept.has_committed || running.may_precede_close) {
            self.is_broken |= running.is_close_suspected();
            return Some(unkept);
        }
        let would_mislead = match unkept.state {
            StreamState::Transaction | StreamState::Temp => false,
            // The JavaScript client closes a batch's stream only once it has the answer.
            StreamState::TempOverride | StreamState::Setting => self.jobs_with_statements == 1,
        };
        self.unused = (is_closed || would_mislead).then_some(unkept.state);
        None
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

/// For a statement that had succeeded. `is_abandoned` says that its socket is closing.
fn dropped(unkept: Unkept, is_close_suspected: bool, is_abandoned: bool) -> Refusal {
    let Error { code, mut message } = unkept.state.dropped();
    if is_close_suspected {
        message =
            "a transaction, a TEMP object or a setting was dropped with its stream, because no \
            pong came to show that the client meant to keep the stream open"
                .to_owned();
    }
    if unkept.has_committed {
        Refusal::new(
            "OUTCOME_UNKNOWN",
            format!("the script has committed its writes, but {message}"),
        )
    } else if is_close_suspected && is_abandoned && unkept.place.step == 0 {
        Refusal::closing()
    } else {
        Refusal::new(code, message)
    }
}

fn dropped_earlier(state: StreamState) -> Refusal {
    let Error { code, message } = state.dropped();
    Refusal::new(code, format!("not executed, since on this socket's last stream {message}"))
}

fn broken() -> Refusal {
    let message = "an earlier request on this stream went unanswered or was refused, which ended \
        the stream and any open transaction; this one was not executed, so send it on a new stream";
    Refusal::new("STREAM_CLOSED", message)
}

fn lost() -> Refusal {
    Refusal::new(
        "TRANSACTION_LOST",
        "the stream is closed, but what its transaction showed may not stand",
    )
}

pub fn no_cursor() -> Refusal {
    Refusal::new(
        "CURSOR_CLOSED",
        "this cursor did not open, was closed, or was left unread too long",
    )
}
