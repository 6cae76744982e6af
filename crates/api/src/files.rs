//! Requests about a whole database: delete, export, import and fork. Files pass through in pieces.

use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, Response};
use http_body_util::{BodyExt, Either, StreamBody};
use hyper::body::{Body, Frame, Incoming};
use roost_format::DatabaseName;
use roost_node::{Account, Caller, Failure};
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, timeout_at};

use crate::access::Denied;
use crate::body;
use crate::handler::{Handler, Reply, idempotency_key, json_reply};
use crate::problem::Problem;
use crate::server::Activity;

const SQLITE_FILE: HeaderValue = HeaderValue::from_static("application/vnd.sqlite3");
static ROOST_TXID: HeaderName = HeaderName::from_static("roost-txid");

/// An upload must bring [`UPLOAD_STEP_BYTES`] in each such time.
const UPLOAD_STEP: Duration = Duration::from_secs(60);
const UPLOAD_STEP_BYTES: usize = 1 << 20;

#[derive(Debug, PartialEq)]
pub enum Operation {
    Delete,
    Export,
    Import,
    Fork,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fork {
    to: String,
}

impl Handler {
    pub async fn whole(
        &self,
        (operation, mut name): (Operation, DatabaseName),
        headers: &HeaderMap,
        body: &mut Incoming,
        activity: &Activity,
    ) -> Result<Reply, Problem> {
        let access = self.admit(headers, activity, Some(&name))?;
        let account = match operation {
            Operation::Export | Operation::Fork => access.read(&name)?,
            Operation::Delete | Operation::Import => access.replace(&name)?,
        };
        let key = idempotency_key(headers, access.caller())?;
        self.node.count_request(&account).await?;
        // A transfer may go on for hours, so it is checked again with each piece.
        let (node, held, database) = (self.node.clone(), access.clone(), name.clone());
        let is_allowed = move || held.obeys(&node.in_force().rules, Some(&database));
        let transfer = activity.begin_transfer();
        match operation {
            Operation::Delete => self.node.delete(&account, key.as_deref()).await?,
            Operation::Import => {
                self.import(&account, access.caller(), key.as_deref(), body, is_allowed).await?
            }
            Operation::Fork => {
                let (body, _charge) =
                    body::read(&self.node.memory().holder(&account), body).await?;
                let Fork { to } = serde_json::from_slice(&body).or(Err(Problem::BadFork))?;
                name = to.parse()?;
                access.obeys(&self.node.in_force().rules, Some(&name))?;
                self.node.fork(&account, &access.replace(&name)?, key.as_deref()).await?;
            }
            Operation::Export => {
                let file = self.node.export(&account).await?;
                drop(transfer);
                // A client that has stopped reading does not count as using its connection.
                let activity = activity.clone();
                let chunks = file.chunks.take_while(move |_| ready(is_allowed().is_ok()));
                let frames = chunks.inspect(move |_| activity.note()).map_ok(Frame::data);
                let frames = frames.inspect_err(|why| tracing::info!(%why, "an export broke off"));
                let mut reply = Response::new(Either::Right(StreamBody::new(frames.boxed())));
                reply.headers_mut().extend([
                    (CONTENT_TYPE, SQLITE_FILE),
                    (CONTENT_LENGTH, file.len_bytes.into()),
                    (ROOST_TXID.clone(), file.txid.0.into()),
                ]);
                return Ok(reply);
            }
        }
        Ok(json_reply(&json!({ "name": name })))
    }

    async fn import(
        &self,
        account: &Account,
        caller: Caller,
        key: Option<&str>,
        body: &mut Incoming,
        is_allowed: impl Fn() -> Result<(), Denied>,
    ) -> Result<(), Problem> {
        if body.size_hint().lower() > self.node.max_file_bytes() {
            return Err(Failure::file_too_large(self.node.max_file_bytes()).into());
        }
        // With what is still owed for this step, and when the step ends.
        let start = (body.into_data_stream(), 0usize, Instant::now());
        let chunks = stream::try_unfold(start, |(mut chunks, mut owed, mut due)| async move {
            if owed == 0 {
                (owed, due) = (UPLOAD_STEP_BYTES, Instant::now() + UPLOAD_STEP);
            }
            let next = timeout_at(due, chunks.try_next()).await.or(Err(Problem::BodyTooSlow))?;
            let Some(chunk) = next.or(Err(Problem::BodyBroken))? else { return Ok(None) };
            let owed = owed.saturating_sub(chunk.len());
            Ok::<_, Problem>(Some((chunk, (chunks, owed, due))))
        });
        // The end of the body counts as a piece, since its sender can hold it back too.
        let chunks = chunks.chain(stream::once(ready(Ok(Bytes::new()))));
        let chunks =
            chunks.and_then(|chunk| ready(is_allowed().map(|()| chunk).map_err(Into::into)));
        self.node.import(account, caller, key, pin!(chunks)).await
    }
}
