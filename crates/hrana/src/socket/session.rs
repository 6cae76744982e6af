//! All that one socket has open. Requests and outcomes go in; calls and answers come out.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::answers::Answers;
use super::stream::{Job, Load, Progress, Stream, no_cursor};
use super::writer::Writer;
use super::{
    Call, CloseCode, CursorId, Farewell, MissedPong, Refusal, Request, RequestId, StreamId,
};
use crate::{Endpoint, StreamState};

const MAX_STREAMS: usize = 256;
/// Several for each stream, so that writers who wait cannot keep out the COMMIT that they wait for.
const MAX_REQUESTS: usize = 4 * MAX_STREAMS;
const MAX_REQUEST_BYTES: usize = 8 << 20;
/// The JavaScript client keeps 100 texts of up to 5,000 characters.
const MAX_STORED_BYTES: usize = 2 << 20;
/// Counted for each stored text, stream and waiting request.
const OVERHEAD_BYTES: usize = 128;
/// No cursor is opened while the others hold this much.
const MAX_CURSOR_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Session {
    streams: BTreeMap<StreamId, Entry>,
    /// The streams that may be able to advance.
    stirred: BTreeSet<StreamId>,
    /// Of all the streams together.
    load: Load,
    stored: BTreeMap<i32, String>,
    stored_bytes: usize,
    answers: Answers,
    /// A stream was closed too late for the statement that left this state to be refused. The next
    /// stream that is opened is refused in its place.
    dropped: Option<StreamState>,
}

/// A stream, and what its client has asked of it so far, which the stream may not have reached yet.
#[derive(Default)]
struct Entry {
    stream: Stream,
    cursor: Option<CursorId>,
    is_closing: bool,
    /// The request that opened it, until its first call. During that call, only if the answer is held back.
    opening: Option<RequestId>,
}

impl Session {
    /// Until there is room again, the client should be left unread.
    pub fn has_room(&self) -> bool {
        self.load.requests < MAX_REQUESTS && self.load.request_bytes < MAX_REQUEST_BYTES
    }

    /// If so, the requests that fill the room may be waiting for a COMMIT that has not been read yet.
    pub fn may_wait_for_a_commit(&self) -> bool {
        self.streams.values().any(|entry| entry.stream.waits_for_client())
    }

    pub fn memory_bytes(&self) -> usize {
        let Load { requests, request_bytes, cursor_bytes } = self.load;
        let overhead = (requests + self.streams.len()) * OVERHEAD_BYTES;
        request_bytes + cursor_bytes + self.stored_bytes + overhead
    }

    /// Whether the socket could close with no request, transaction or cursor lost.
    pub fn is_quiet(&self) -> bool {
        self.streams.values().all(|entry| entry.stream.is_quiet())
    }

    /// Fails if the client has broken the protocol.
    pub fn handle_request(&mut self, id: RequestId, request: Request) -> Result<(), Farewell> {
        match request {
            Request::OpenStream(stream) => self.open_stream(id, stream)?,
            Request::CloseStream(stream) => match self.open_entry(stream) {
                Some(entry) => {
                    (entry.is_closing, entry.cursor) = (true, None);
                    self.push(stream, id, Job::Close);
                    self.note_dropped_state(stream);
                }
                None => self.answers.plain(id, "close_stream"),
            },
            Request::Run(stream, _) | Request::OpenCursor(stream, ..)
                if self.open_entry(stream).is_none() =>
            {
                let message = "this stream is not open, so the request was not executed";
                self.answers.refuse(id, &Refusal::new("STREAM_CLOSED", message));
            }
            // Written out now, because the client may close its SQL before the request has run.
            Request::Run(stream, request) => {
                let mut writer = Writer::new(&self.stored);
                writer.request(&request);
                self.push(stream, id, Job::Run(writer.finish()?));
            }
            Request::OpenCursor(stream, cursor, batch) => {
                let is_taken = self.stream_of(cursor).is_some();
                let entry = self.open_entry(stream).expect("seen above");
                if entry.cursor.replace(cursor).is_some() || is_taken {
                    return Err(CloseCode::Protocol
                        .because("that cursor is open already, or its stream has one"));
                }
                let mut writer = Writer::new(&self.stored);
                writer.batch(&batch);
                self.push(stream, id, Job::OpenCursor(writer.finish()?));
            }
            Request::FetchCursor { cursor, max_count } => match self.stream_of(cursor) {
                Some(stream) => self.push(stream, id, Job::FetchCursor { max_count }),
                None => self.answers.refuse(id, &no_cursor()),
            },
            Request::CloseCursor(cursor) => match self.stream_of(cursor) {
                Some(stream) => {
                    self.open_entry(stream).expect("it has a cursor").cursor = None;
                    self.push(stream, id, Job::CloseCursor);
                }
                None => self.answers.plain(id, "close_cursor"),
            },
            Request::StoreSql { id: sql_id, sql } => self.store_sql(id, sql_id, sql)?,
            Request::CloseSql { id: sql_id } => {
                let closed = self.stored.remove(&sql_id);
                self.stored_bytes -= closed.map_or(0, |sql| sql.len() + OVERHEAD_BYTES);
                self.answers.plain(id, "close_sql");
            }
        }
        Ok(())
    }

    /// How a [`Call`] ended. `holds` says whether the owner keeps a connection for a baton.
    pub fn handle_outcome(
        &mut self,
        stream: StreamId,
        outcome: Result<Bytes, Refusal>,
        holds: impl FnOnce(&str) -> bool,
    ) {
        if let Some(opening) = self.streams.get_mut(&stream).and_then(|it| it.opening.take()) {
            self.answers.plain(opening, "open_stream");
        }
        self.change(stream, |stream, answers| stream.handle_outcome(outcome, holds, answers));
        self.stirred.insert(stream);
        self.note_dropped_state(stream);
    }

    /// If not, a missed pong makes no difference to the stream's running call.
    pub fn is_close_in_doubt(&self, stream: StreamId) -> bool {
        self.streams.get(&stream).is_some_and(|entry| entry.stream.is_close_in_doubt())
    }

    /// For the stream's running call, just before its outcome.
    pub fn handle_missed_pong(&mut self, stream: StreamId, missed: MissedPong) {
        self.change(stream, |stream, _| stream.handle_missed_pong(missed));
    }

    fn note_dropped_state(&mut self, stream: StreamId) {
        let closing = self.streams.get_mut(&stream).filter(|entry| entry.is_closing);
        self.dropped = closing.and_then(|entry| entry.stream.take_unused()).or(self.dropped);
    }

    /// Forgets the cursors that have not been used since the last call.
    pub fn expire_cursors(&mut self) {
        for id in self.stream_ids() {
            self.change(id, |stream, _| stream.expire_cursor());
        }
    }

    /// Refuses all that has not begun. The only calls from now on let go of transactions.
    pub fn abandon(&mut self) {
        let refusal = Refusal::closing();
        (self.stored, self.stored_bytes) = Default::default();
        for id in self.stream_ids() {
            self.change(id, |stream, answers| stream.abandon(&refusal, answers));
            self.stirred.insert(id);
        }
    }

    /// The later this is asked, the more requests share a call.
    pub fn poll_call(&mut self) -> Option<Call> {
        while let Some(id) = self.stirred.pop_first() {
            let cursors_are_full = self.load.cursor_bytes >= MAX_CURSOR_BYTES;
            let progress = self.change(id, |stream, answers| stream.advance(id, answers));
            if let (Progress::Call(_), Some(entry)) = (&progress, self.streams.get_mut(&id)) {
                // A client that has not waited for its stream to open gets both answers in one write.
                entry.opening.take_if(|opening| !self.answers.withdraw_opening(*opening));
            }
            match progress {
                Progress::Call(call) if call.endpoint == Endpoint::Cursor && cursors_are_full => {
                    let message = "this socket's open cursors hold too much, so the request was \
                        not executed; close some, and send it on a new stream";
                    self.handle_outcome(id, Err(Refusal::new("OVERLOADED", message)), |_| false);
                }
                Progress::Call(call) => return Some(call),
                Progress::Waiting => {}
                Progress::Closed => {
                    self.change(id, |stream, _| *stream = Stream::default());
                    self.streams.remove(&id);
                }
            }
        }
        None
    }

    pub fn poll_answer(&mut self) -> Option<Vec<u8>> {
        self.answers.pop()
    }

    fn open_stream(&mut self, id: RequestId, stream: StreamId) -> Result<(), Farewell> {
        if self.streams.contains_key(&stream) {
            return Err(CloseCode::Protocol.because("that stream is open already"));
        }
        if self.streams.len() < MAX_STREAMS {
            let entry = self.streams.entry(stream).or_default();
            (entry.stream.lacks, entry.opening) = (self.dropped.take(), Some(id));
            self.answers.plain(id, "open_stream");
        } else {
            let message = format!("a socket may have {MAX_STREAMS} streams; close some");
            self.answers.refuse(id, &Refusal::new("TOO_MANY_STREAMS", message));
        }
        Ok(())
    }

    fn store_sql(&mut self, id: RequestId, sql_id: i32, sql: String) -> Result<(), Farewell> {
        if self.stored.contains_key(&sql_id) {
            return Err(CloseCode::Protocol.because("SQL is stored under that id already"));
        }
        let bytes = self.stored_bytes + sql.len() + OVERHEAD_BYTES;
        if bytes <= MAX_STORED_BYTES {
            self.stored_bytes = bytes;
            self.stored.insert(sql_id, sql);
            self.answers.plain(id, "store_sql");
        } else {
            let message = format!("a socket may store {MAX_STORED_BYTES} bytes of SQL; close some");
            self.answers.refuse(id, &Refusal::new("SQL_STORE_TOO_LARGE", message));
        }
        Ok(())
    }

    fn open_entry(&mut self, stream: StreamId) -> Option<&mut Entry> {
        self.streams.get_mut(&stream).filter(|entry| !entry.is_closing)
    }

    fn stream_of(&self, cursor: CursorId) -> Option<StreamId> {
        self.streams.iter().find(|(_, entry)| entry.cursor == Some(cursor)).map(|(id, _)| *id)
    }

    fn stream_ids(&self) -> Vec<StreamId> {
        self.streams.keys().copied().collect()
    }

    fn push(&mut self, stream: StreamId, id: RequestId, job: Job) {
        self.change(stream, |stream, _| stream.push(id, job));
        self.stirred.insert(stream);
    }

    /// The one way to change a stream, so that the total of their loads stays right.
    fn change<T>(&mut self, id: StreamId, how: impl FnOnce(&mut Stream, &mut Answers) -> T) -> T {
        let stream = &mut self.streams.get_mut(&id).expect("a stream outlives its calls").stream;
        let before = stream.load();
        let output = how(stream, &mut self.answers);
        let (after, total) = (stream.load(), &mut self.load);
        total.requests = total.requests + after.requests - before.requests;
        total.request_bytes = total.request_bytes + after.request_bytes - before.request_bytes;
        total.cursor_bytes = total.cursor_bytes + after.cursor_bytes - before.cursor_bytes;
        output
    }
}
