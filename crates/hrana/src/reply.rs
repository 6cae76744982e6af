//! A reply's JSON, written straight into one buffer while its statements run.

use serde::{Deserialize, Serialize};

use crate::value::{Unsendable, write_integer, write_json, write_utf8};
use crate::{Endpoint, Unkept, ValueRef};

/// A message can quote its statement, and a short request can run a long stored statement often.
const MAX_MESSAGE_BYTES: usize = 1024;

/// The code of a statement whose result has a value that the reply cannot carry.
pub const UNSENDABLE: &str = "VALUE_NOT_REPRESENTABLE";

/// As much of a message as a client is sent.
pub fn abridged(mut message: String) -> String {
    message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
    message.shrink_to_fit();
    message
}

/// Why one request of a pipeline, or one step of a batch, failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    pub code: &'static str,
    pub message: String,
}

impl Error {
    pub fn new(code: &'static str, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.extend(br#"{"message":"#);
        write_json(out, &self.message[..self.message.floor_char_boundary(MAX_MESSAGE_BYTES)]);
        out.extend(br#","code":"#);
        write_json(out, self.code);
        out.push(b'}');
    }
}

/// Not part of Hrana. It is for a socket, which cuts its client's requests into pipelines wherever
/// it happens to, and so must carry on what the end of one pipeline would have done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    /// A statement failed in such a way that none which was sent behind it may run.
    Halted,
    /// What the stream's transaction has shown holds only once its end has succeeded.
    Provisional,
    /// From an owner of another release.
    #[serde(other)]
    Unknown,
}

/// The reply has outgrown its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooLarge {
    pub max_bytes: usize,
}

/// Why a row, or the list of columns, was not added to a reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowError {
    TooLarge(TooLarge),
    NoMemory,
    Unsendable(Error),
}

impl From<TooLarge> for RowError {
    fn from(too_large: TooLarge) -> Self {
        Self::TooLarge(too_large)
    }
}

/// What a reply may hold.
#[derive(Clone, Copy)]
struct Bounds {
    max_bytes: usize,
    finite_floats: bool,
}

impl From<TooLarge> for Error {
    fn from(TooLarge { max_bytes }: TooLarge) -> Self {
        let message = format!("the reply would be over {max_bytes} bytes; ask for fewer rows");
        Self::new("RESPONSE_TOO_LARGE", message)
    }
}

/// What a statement that succeeded did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Effect {
    pub affected_row_count: u64,
    pub last_insert_rowid: Option<i64>,
}

#[derive(Clone, Copy, Debug)]
pub struct Column<'a> {
    pub name: Option<&'a [u8]>,
    pub declared_type: Option<&'a [u8]>,
}

#[derive(Clone, Debug)]
pub struct Description<'a> {
    pub parameters: Vec<Option<&'a [u8]>>,
    pub columns: Vec<Column<'a>>,
    pub is_explain: bool,
    pub is_readonly: bool,
}

/// A whole HTTP body. Each method answers the pipeline's next request; a cursor has just a batch.
pub struct Reply {
    out: Vec<u8>,
    notice: Option<Notice>,
    unkept: Option<Unkept>,
    is_cursor: bool,
    has_error: bool,
    bounds: Bounds,
}

impl Reply {
    pub fn new(endpoint: Endpoint, max_bytes: usize) -> Self {
        let is_cursor = endpoint == Endpoint::Cursor;
        let mut out = Vec::with_capacity(1024);
        if !is_cursor {
            out.extend(br#"{"results":["#);
        }
        Self {
            out,
            notice: None,
            unkept: None,
            is_cursor,
            has_error: false,
            bounds: Bounds { max_bytes, finite_floats: false },
        }
    }

    /// See [`Pipeline::finite_floats`](crate::Pipeline::finite_floats).
    pub fn set_finite_floats(&mut self, finite_floats: bool) {
        self.bounds.finite_floats = finite_floats;
    }

    /// So far. Errors are added even to a reply that is over its limit.
    pub fn bytes(&self) -> usize {
        self.out.len()
    }

    /// Whether any request or step has failed so far.
    pub fn has_error(&self) -> bool {
        self.has_error
    }

    /// Answers a request whose response is only its `kind`, such as `close`.
    pub fn plain(&mut self, kind: &'static str, outcome: Result<(), Error>) {
        self.respond(kind, |_| outcome);
    }

    pub fn autocommit(&mut self, is_autocommit: bool) {
        self.respond("get_autocommit", |out| {
            out.extend(br#","is_autocommit":"#);
            write_json(out, &is_autocommit);
            Ok(())
        });
    }

    /// `hold` is as for [`Rows::columns`].
    pub fn describe(&mut self, description: &Description<'_>, hold: impl Fn(usize) -> bool) {
        let max_bytes = self.bounds.max_bytes;
        self.respond("describe", |out| {
            out.extend(br#","result":{"params":["#);
            for &name in &description.parameters {
                separate(out);
                out.extend(br#"{"name":"#);
                write_optional_text(out, name).map_err(|it| {
                    Error::new(UNSENDABLE, format!("the name of a parameter is {it}"))
                })?;
                out.push(b'}');
            }
            out.extend(b"],");
            match write_columns(out, description.columns.iter().copied(), max_bytes, hold) {
                Ok(()) => {}
                Err(RowError::Unsendable(error)) => return Err(error),
                Err(_) => return Err(TooLarge { max_bytes }.into()),
            }
            out.extend(br#","is_explain":"#);
            write_json(out, &description.is_explain);
            out.extend(br#","is_readonly":"#);
            write_json(out, &description.is_readonly);
            out.push(b'}');
            Ok(check_size(out, max_bytes)?)
        });
    }

    pub fn execute(&mut self, run: impl FnOnce(&mut Rows<'_>) -> Result<Effect, Error>) {
        let bounds = self.bounds;
        self.respond("execute", |out| {
            out.extend(br#","result":"#);
            Rows { out, cursor_step: None, bounds }.fill(run)
        });
    }

    pub fn batch(&mut self, run: impl FnOnce(&mut BatchReply<'_>)) {
        let (is_cursor, bounds, mut has_error) = (self.is_cursor, self.bounds, false);
        let write_steps = |out: &mut Vec<u8>| {
            let errors = Vec::new();
            let mut batch =
                BatchReply { out, errors, error_bytes: 0, step: 0, is_cursor, has_error, bounds };
            run(&mut batch);
            has_error = batch.has_error;
            batch.errors
        };
        if is_cursor {
            write_steps(&mut self.out);
            self.has_error |= has_error;
            return;
        }
        self.respond("batch", |out| {
            out.extend(br#","result":{"step_results":["#);
            let errors = write_steps(out);
            out.extend(br#"],"step_errors":["#);
            for error in errors {
                separate(out);
                match error {
                    Some(error) => error.write(out),
                    None => out.extend(b"null"),
                }
            }
            out.extend(b"]}");
            Ok(())
        });
        self.has_error |= has_error;
    }

    /// Only the first is kept.
    pub fn add_notice(&mut self, notice: Notice) {
        self.notice.get_or_insert(notice);
    }

    pub fn add_unkept(&mut self, unkept: Option<Unkept>) {
        self.unkept = unkept;
    }

    /// `baton` is `None` if the stream is closed.
    pub fn finish(self, baton: Option<&str>) -> Vec<u8> {
        let write_baton = |out: &mut Vec<u8>| {
            out.extend(br#""baton":"#);
            write_json(out, &baton);
            if let (Some(notice), Some(_)) = (self.notice, baton) {
                out.extend(br#","notice":"#);
                write_json(out, &notice);
            }
            if let (Some(unkept), Some(_)) = (self.unkept, baton) {
                out.extend(br#","unkept":"#);
                write_json(out, &unkept);
            }
            out.extend(br#","base_url":null}"#);
        };
        if self.is_cursor {
            let mut body = vec![b'{'];
            write_baton(&mut body);
            body.push(b'\n');
            body.extend(self.out);
            body
        } else {
            let mut body = self.out;
            body.extend(b"],");
            write_baton(&mut body);
            body
        }
    }

    fn respond(&mut self, kind: &str, fields: impl FnOnce(&mut Vec<u8>) -> Result<(), Error>) {
        assert!(!self.is_cursor, "a cursor answers only a batch");
        let out = &mut self.out;
        separate(out);
        let start = out.len();
        out.extend(br#"{"type":"ok","response":{"type":"#);
        write_json(out, kind);
        match fields(out) {
            Ok(()) => out.push(b'}'),
            Err(error) => {
                self.has_error = true;
                take_back(out, start);
                out.extend(br#"{"type":"error","error":"#);
                error.write(out);
            }
        }
        out.push(b'}');
    }
}

/// Answers a batch's steps, in order.
pub struct BatchReply<'a> {
    out: &'a mut Vec<u8>,
    /// A pipeline lists these after all the results.
    errors: Vec<Option<Error>>,
    error_bytes: usize,
    step: usize,
    is_cursor: bool,
    has_error: bool,
    bounds: Bounds,
}

impl BatchReply<'_> {
    /// Returns whether the step succeeded. One that fails leaves none of its rows, since some
    /// clients take a first row for success.
    pub fn step(&mut self, run: impl FnOnce(&mut Rows<'_>) -> Result<Effect, Error>) -> bool {
        let start = self.out.len();
        if !self.is_cursor {
            separate(self.out);
        }
        let cursor_step = self.is_cursor.then_some(self.step);
        let outcome = Rows { out: self.out, cursor_step, bounds: self.bounds }.fill(run);
        let succeeded = outcome.is_ok();
        if !succeeded {
            self.has_error = true;
            take_back(self.out, start);
            self.write_no_result(outcome.as_ref().err());
        }
        self.advance(outcome.err());
        succeeded
    }

    /// Of the whole reply so far, with the messages that are held back.
    pub fn bytes(&self) -> usize {
        self.out.len() + self.error_bytes
    }

    pub fn skip(&mut self) {
        self.write_no_result(None);
        self.advance(None);
    }

    fn write_no_result(&mut self, error: Option<&Error>) {
        if !self.is_cursor {
            separate(self.out);
            self.out.extend(b"null");
        } else if let Some(error) = error {
            write_step_error(self.out, self.step, error);
        }
    }

    fn advance(&mut self, error: Option<Error>) {
        let error = error.filter(|_| !self.is_cursor);
        self.error_bytes += error.as_ref().map_or(0, |error| error.message.len());
        self.errors.push(error);
        self.step += 1;
    }
}

/// Takes one statement's result: its columns once, and then its rows.
pub struct Rows<'a> {
    out: &'a mut Vec<u8>,
    cursor_step: Option<usize>,
    bounds: Bounds,
}

impl Rows<'_> {
    /// Fails if they alone are too large for a reply. `hold` is told how long the reply is after each
    /// column, and they count as too large if it finds no memory for that.
    pub fn columns<'c>(
        &mut self,
        columns: impl Iterator<Item = Column<'c>>,
        hold: impl Fn(usize) -> bool,
    ) -> Result<(), RowError> {
        if let Some(step) = self.cursor_step {
            self.out.extend(br#"{"type":"step_begin","step":"#);
            write_integer(self.out, step);
            self.out.push(b',');
            write_columns(self.out, columns, self.bounds.max_bytes, hold)?;
            self.out.extend(b"}\n");
        } else {
            self.out.push(b'{');
            write_columns(self.out, columns, self.bounds.max_bytes, hold)?;
            self.out.extend(br#","rows":["#);
        }
        Ok(())
    }

    /// `hold` is told how long the reply is to be, and says whether there is memory for that. A text
    /// may take six times its length, so it is asked before a long value is written. `name_of` gives
    /// a column's name for an error.
    pub fn row<'v>(
        &mut self,
        values: impl Iterator<Item = ValueRef<'v>>,
        hold: impl Fn(usize) -> bool,
        name_of: impl Fn(usize) -> Option<&'v [u8]>,
    ) -> Result<(), RowError> {
        let Bounds { max_bytes, finite_floats } = self.bounds;
        let make_room = |bytes| match bytes {
            _ if bytes > max_bytes => Err(RowError::TooLarge(TooLarge { max_bytes })),
            _ if !hold(bytes) => Err(RowError::NoMemory),
            _ => Ok(()),
        };
        if self.cursor_step.is_some() {
            self.out.extend(br#"{"type":"row","row":"#);
        } else {
            separate(self.out);
        }
        self.out.push(b'[');
        for (index, value) in values.enumerate() {
            separate(self.out);
            if let more @ 1.. = value.written_at_least() {
                make_room(self.out.len() + more)?;
            }
            let written = match value {
                ValueRef::Float(it) if it.is_infinite() && finite_floats => {
                    Err(Unsendable::Infinity)
                }
                _ => value.write(self.out),
            };
            written.map_err(|what| unsendable_value(what, index, name_of(index)))?;
            make_room(self.out.len())?;
        }
        self.out.push(b']');
        if self.cursor_step.is_some() {
            self.out.extend(b"}\n");
        }
        Ok(())
    }

    /// Of the whole reply so far.
    pub fn bytes(&self) -> usize {
        self.out.len()
    }

    pub fn check_size(&self) -> Result<(), TooLarge> {
        check_size(self.out, self.bounds.max_bytes)
    }

    fn fill(mut self, run: impl FnOnce(&mut Self) -> Result<Effect, Error>) -> Result<(), Error> {
        let effect = run(&mut self)?;
        let Self { out, cursor_step, .. } = self;
        match cursor_step {
            Some(_) => out.extend(br#"{"type":"step_end""#),
            None => out.push(b']'),
        }
        out.extend(br#","affected_row_count":"#);
        write_integer(out, effect.affected_row_count);
        out.extend(br#","last_insert_rowid":"#);
        let mut digits = itoa::Buffer::new();
        write_json(out, &effect.last_insert_rowid.map(|rowid| digits.format(rowid)));
        out.push(b'}');
        if cursor_step.is_some() {
            out.push(b'\n');
        }
        Ok(())
    }
}

/// A line of a cursor.
pub(crate) fn write_step_error(out: &mut Vec<u8>, step: usize, error: &Error) {
    out.extend(br#"{"type":"step_error","step":"#);
    write_integer(out, step);
    out.extend(br#","error":"#);
    error.write(out);
    out.extend(b"}\n");
}

fn check_size(out: &[u8], max_bytes: usize) -> Result<(), TooLarge> {
    if out.len() <= max_bytes { Ok(()) } else { Err(TooLarge { max_bytes }) }
}

/// Only a reply's length is charged for, so what is cut off must give its memory back.
fn take_back(out: &mut Vec<u8>, start: usize) {
    const WORTH_FREEING_BYTES: usize = 64 << 10;
    let is_much = out.len() - start > WORTH_FREEING_BYTES;
    out.truncate(start);
    if is_much {
        out.shrink_to_fit();
    }
}

/// Comes before each element of an array.
fn separate(out: &mut Vec<u8>) {
    if out.last() != Some(&b'[') {
        out.push(b',');
    }
}

/// A short statement can repeat a long name thousands of times.
fn write_columns<'c>(
    out: &mut Vec<u8>,
    columns: impl Iterator<Item = Column<'c>>,
    max_bytes: usize,
    hold: impl Fn(usize) -> bool,
) -> Result<(), RowError> {
    let start = out.len();
    out.extend(br#""cols":["#);
    for (index, column) in columns.enumerate() {
        separate(out);
        out.extend(br#"{"name":"#);
        write_optional_text(out, column.name).map_err(|it| unsendable_column(it, index, "name"))?;
        out.extend(br#","decltype":"#);
        write_optional_text(out, column.declared_type)
            .map_err(|it| unsendable_column(it, index, "declared type"))?;
        out.push(b'}');
        check_size(&out[start..], max_bytes)?;
        if !hold(out.len()) {
            return Err(TooLarge { max_bytes }.into());
        }
    }
    out.push(b']');
    Ok(())
}

fn write_optional_text(out: &mut Vec<u8>, text: Option<&[u8]>) -> Result<(), Unsendable> {
    match text {
        Some(text) => write_utf8(out, text)?,
        None => out.extend(b"null"),
    }
    Ok(())
}

fn unsendable_value(what: Unsendable, index: usize, name: Option<&[u8]>) -> RowError {
    let name = String::from_utf8_lossy(name.unwrap_or_default());
    let cast = if what == Unsendable::Infinity { "TEXT" } else { "BLOB" };
    let message = format!(
        "column {} ({name:.80}) of the result has {what}; select it with CAST(... AS {cast})",
        index + 1
    );
    RowError::Unsendable(Error::new(UNSENDABLE, message))
}

fn unsendable_column(what: Unsendable, index: usize, part: &str) -> RowError {
    let message = format!(
        "the {part} of column {} of the result is {what}; \
        rename the columns, as in WITH v(a, b) AS (...) SELECT +a, +b FROM v",
        index + 1
    );
    RowError::Unsendable(Error::new(UNSENDABLE, message))
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::*;

    #[test]
    fn a_reply_holds_no_more_than_it_was_allowed_and_gives_back_what_a_failure_cuts_off() {
        const MIB: usize = 1 << 20;
        let nuls = vec![0; MIB];
        for (max_bytes, allowed_bytes) in [(8 * MIB, 32 * MIB), (32 * MIB, 8 * MIB)] {
            let mut reply = Reply::new(Endpoint::PipelineV3, max_bytes);
            reply.execute(|rows| {
                let values = repeat_n(ValueRef::Text(&nuls), 2);
                assert!(rows.row(values, |bytes| bytes <= allowed_bytes, |_| None).is_err());
                assert!((6 * MIB..8 * MIB).contains(&rows.bytes()));
                Err(Error::new("CODE", "message"))
            });
            assert!(reply.finish(None).capacity() < MIB);
        }
    }
}
