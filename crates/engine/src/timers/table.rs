//! Reading the table of timers.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use base64::Engine as _;
use roost_hrana::{Value, ValueRef};
use roost_protocol::timers::{MAX_NAME_BYTES, MAX_PAYLOAD_BYTES};
use serde_json::json;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::sql::with_own;
use crate::vfs::{Connection, SqliteError, Statement, codes};

/// Each with its place in the primary key.
const COLUMNS: [(&[u8], i64); 3] = [(b"name", 1), (b"due_ms", 0), (b"payload", 0)];

pub struct Table<'c> {
    connection: &'c Connection,
    pub has_rowids: bool,
}

pub struct Row {
    pub name: Box<str>,
    pub due_ms: i64,
    pub rowid: i64,
}

/// A row, with what it takes a read of its payload to know.
pub struct WholeRow {
    pub row: Row,
    /// Of all its values.
    pub hash: u64,
    pub payload_bytes: usize,
    pub payload: serde_json::Value,
}

impl<'c> Table<'c> {
    /// `None` if the database has no table with that name, those columns and that key.
    pub fn open(connection: &'c Connection) -> Result<Option<Self>, SqliteError> {
        let is_it = with_own(connection, "PRAGMA main.table_xinfo(roost_timers)", |mut columns| {
            let (mut all, mut right) = (0, 0);
            while columns.step()? {
                use ValueRef::{Integer, Text};
                all += 1;
                // A generated column counts as hidden.
                if let [_, Text(name), .., Integer(key), Integer(0)] =
                    Vec::from_iter(columns.row())[..]
                {
                    let is_named =
                        |it: &(&[u8], i64)| name.eq_ignore_ascii_case(it.0) && key == it.1;
                    right += usize::from(COLUMNS.iter().any(is_named));
                }
            }
            Ok(all == COLUMNS.len() && right == all)
        });
        match is_it {
            Ok(true) => {}
            // An error of that kind is a broken view's.
            Err(error) if error.code() != codes::SQLITE_ERROR => return Err(error),
            _ => return Ok(None),
        }
        let is_an_index =
            with_own(connection, "PRAGMA main.index_info(roost_timers)", |mut it| it.step());
        Ok(Some(Self { connection, has_rowids: !is_an_index? }))
    }

    /// Whether any row has one of these rowids, or else what is wrong with the first that is no timer.
    pub fn check(&self, rowids: RangeInclusive<i64>) -> Result<Result<bool, String>, SqliteError> {
        let (rowid, (first, last)) = (self.rowid(), rowids.into_inner());
        self.select("", &format!("WHERE {rowid} BETWEEN {first} AND {last}"), |mut rows| {
            let mut has_any = false;
            while rows.step()? {
                has_any = true;
                if let Err(flaw) = parse(&rows) {
                    return Ok(Err(flaw));
                }
            }
            Ok(Ok(has_any))
        })
    }

    /// The first `count` timers in this `order`, other than those that are `taken`.
    pub fn first(
        &self,
        order: &str,
        count: usize,
        taken: &BTreeSet<&str>,
    ) -> Result<Vec<Row>, SqliteError> {
        // With a limit, SQLite sorts only so many. Rows that are no timers may use it up.
        let mut limit = count + taken.len();
        loop {
            let (mut found, mut seen) = (Vec::new(), 0);
            self.select("", &format!("{order} LIMIT {limit}"), |mut rows| {
                while found.len() < count && rows.step()? {
                    seen += 1;
                    found.extend(parse(&rows).ok().filter(|row| !taken.contains(&*row.name)));
                }
                Ok(())
            })?;
            if found.len() == count || seen < limit {
                return Ok(found);
            }
            limit *= 8;
        }
    }

    /// Gives `work` the means to look rows up by name.
    pub fn with_finder<T>(
        &self,
        work: impl FnOnce(
            &mut dyn FnMut(&str) -> Result<Option<WholeRow>, SqliteError>,
        ) -> Result<T, SqliteError>,
    ) -> Result<T, SqliteError> {
        self.select(", payload, CAST(payload AS BLOB)", "WHERE name = ?", |mut rows| {
            work(&mut |name| {
                rows.reset();
                rows.bind(0, &Value::Text(name.into()))?;
                let found = if rows.step()? { parse_whole(&rows) } else { return Ok(None) };
                // This reports a row that was cut short for want of memory.
                rows.step().map(|_| found)
            })
        })
    }

    fn rowid(&self) -> &'static str {
        if self.has_rowids { "rowid" } else { "0" }
    }

    fn select<T>(
        &self,
        more_columns: &str,
        rest: &str,
        run: impl FnOnce(Statement<'_>) -> Result<T, SqliteError>,
    ) -> Result<T, SqliteError> {
        let columns =
            format!("name, due_ms, octet_length(payload), {}{more_columns}", self.rowid());
        with_own(self.connection, &format!("SELECT {columns} FROM main.roost_timers {rest}"), run)
    }
}

fn parse(rows: &Statement<'_>) -> Result<Row, String> {
    let mut values = rows.row();
    let name = match values.next() {
        Some(ValueRef::Text(name)) if (1..=MAX_NAME_BYTES).contains(&name.len()) => {
            str::from_utf8(name).ok()
        }
        _ => None,
    };
    let name =
        name.ok_or_else(|| format!("a timer's name must be text of 1 to {MAX_NAME_BYTES} bytes"))?;
    let due_ms = match values.next() {
        Some(ValueRef::Integer(ms)) => ms,
        Some(ValueRef::Float(ms)) => ms.ceil() as i64,
        _ => {
            return Err(format!(
                "the due_ms of the timer {name:?} must be a number of milliseconds since 1970"
            ));
        }
    };
    if matches!(values.next(), Some(ValueRef::Integer(bytes)) if bytes > MAX_PAYLOAD_BYTES as i64) {
        return Err(format!("the payload of the timer {name:?} is over {MAX_PAYLOAD_BYTES} bytes"));
    }
    let rowid = if let Some(ValueRef::Integer(rowid)) = values.next() { rowid } else { 0 };
    Ok(Row { name: name.into(), due_ms, rowid })
}

fn parse_whole(rows: &Statement<'_>) -> Option<WholeRow> {
    let (row, mut values) = (parse(rows).ok()?, rows.row().skip(4));
    let value = values.next()?;
    let bytes = if let ValueRef::Blob(bytes) = values.next()? { bytes } else { &[] };
    let (kind, payload) = match value {
        ValueRef::Null => (0, json!(null)),
        ValueRef::Integer(integer) => (1, json!(integer)),
        ValueRef::Float(float) if float.is_finite() => (2, json!(float)),
        ValueRef::Text(text) if let Ok(text) = str::from_utf8(text) => (3, json!(text)),
        // JSON can carry nothing else as it is.
        _ => (4, json!({"base64": base64::prelude::BASE64_STANDARD.encode(bytes)})),
    };
    let seed = xxh3_64(format!("{kind} {} {}", row.due_ms, row.name).as_bytes());
    let hash = xxh3_64_with_seed(bytes, seed);
    Some(WholeRow { row, hash, payload_bytes: bytes.len(), payload })
}
