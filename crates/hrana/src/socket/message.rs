//! What a client sends on a socket.

use serde::Deserialize;

use super::{CursorId, RequestId, StreamId};
use crate::request::{Misplaced, one_sql};
use crate::{Batch, Statement, StreamRequest};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "WireMessage")]
pub enum ClientMessage {
    Hello { token: Option<String> },
    Request(RequestId, Request),
}

impl ClientMessage {
    pub fn parse(text: &str) -> Result<Self, serde_json::Error> {
        crate::json::parse(text)
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "WireRequest")]
pub enum Request {
    OpenStream(StreamId),
    CloseStream(StreamId),
    /// One that a pipeline can carry.
    Run(StreamId, StreamRequest),
    OpenCursor(StreamId, CursorId, Batch),
    FetchCursor {
        cursor: CursorId,
        max_count: u32,
    },
    CloseCursor(CursorId),
    StoreSql {
        id: i32,
        sql: String,
    },
    CloseSql {
        id: i32,
    },
}

#[derive(Deserialize)]
struct WireMessage {
    #[serde(rename = "type")]
    kind: MessageKind,
    jwt: Option<String>,
    request_id: Option<RequestId>,
    request: Option<Request>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum MessageKind {
    Hello,
    Request,
}

impl TryFrom<WireMessage> for ClientMessage {
    type Error = &'static str;

    fn try_from(wire: WireMessage) -> Result<Self, Self::Error> {
        Ok(match wire.kind {
            MessageKind::Hello => Self::Hello { token: wire.jwt },
            MessageKind::Request => Self::Request(
                wire.request_id.ok_or("missing field `request_id`")?,
                wire.request.ok_or("missing field `request`")?,
            ),
        })
    }
}

#[derive(Deserialize)]
struct WireRequest {
    #[serde(rename = "type")]
    kind: RequestKind,
    stream_id: Option<StreamId>,
    cursor_id: Option<CursorId>,
    max_count: Option<u32>,
    stmt: Option<Statement>,
    batch: Option<Batch>,
    sql: Option<String>,
    sql_id: Option<i32>,
    #[serde(default, rename = "condition")]
    _misplaced: Option<Misplaced>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum RequestKind {
    OpenStream,
    CloseStream,
    Execute,
    Batch,
    Sequence,
    Describe,
    GetAutocommit,
    OpenCursor,
    FetchCursor,
    CloseCursor,
    StoreSql,
    CloseSql,
}

impl TryFrom<WireRequest> for Request {
    type Error = &'static str;

    fn try_from(wire: WireRequest) -> Result<Self, &'static str> {
        let stream = wire.stream_id.ok_or("missing field `stream_id`");
        let cursor = wire.cursor_id.ok_or("missing field `cursor_id`");
        let id = wire.sql_id.ok_or("missing field `sql_id`");
        let batch = wire.batch.ok_or("missing field `batch`");
        let run = |request| stream.map(|stream| Self::Run(stream, request));
        Ok(match wire.kind {
            RequestKind::OpenStream => Self::OpenStream(stream?),
            RequestKind::CloseStream => Self::CloseStream(stream?),
            RequestKind::Execute => {
                run(StreamRequest::Execute(wire.stmt.ok_or("missing field `stmt`")?))?
            }
            RequestKind::Batch => run(StreamRequest::Batch(batch?))?,
            RequestKind::Sequence => run(StreamRequest::Sequence(one_sql(wire.sql, wire.sql_id)?))?,
            RequestKind::Describe => run(StreamRequest::Describe(one_sql(wire.sql, wire.sql_id)?))?,
            RequestKind::GetAutocommit => run(StreamRequest::GetAutocommit)?,
            RequestKind::OpenCursor => Self::OpenCursor(stream?, cursor?, batch?),
            RequestKind::FetchCursor => Self::FetchCursor {
                cursor: cursor?,
                max_count: wire.max_count.ok_or("missing field `max_count`")?,
            },
            RequestKind::CloseCursor => Self::CloseCursor(cursor?),
            RequestKind::StoreSql => {
                Self::StoreSql { id: id?, sql: wire.sql.ok_or("missing field `sql`")? }
            }
            RequestKind::CloseSql => Self::CloseSql { id: id? },
        })
    }
}
