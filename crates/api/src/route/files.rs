//! Requests about a whole database: delete, export, import and fork. Files pass through in pieces.

use std::future::ready;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderName, HeaderValue, Response};
use http_body_util::{BodyExt, Either, StreamBody};
use hyper::body::{Body as _, Frame};
use roost_memory::Holder;
use roost_memory::tuning::LOOK_AT_CLIENTS_EVERY;
use roost_node::{Account, Caller, Failure};
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout_at};

use super::routes::Routes;
use crate::base::body::{self, RequestBody};
use crate::base::connections::Connection;
use crate::base::job::{Operation, Pass};
use crate::base::point::point;
use crate::base::problem::Problem;
use crate::base::reply::{ROOST_TXID, Reply, json_reply};

const SQLITE_FILE: HeaderValue = HeaderValue::from_static("application/vnd.sqlite3");
/// A proxy may drop `Content-Length`, and then a file that it has cut short seems whole.
static ROOST_SIZE: HeaderName = HeaderName::from_static("roost-size");

/// An upload must bring [`UPLOAD_STEP_BYTES`] in each such time.
const UPLOAD_STEP: Duration = Duration::from_secs(60);
const UPLOAD_STEP_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fork {
    to: String,
    txid: Option<u64>,
    at: Option<String>,
}

impl Routes {
    pub async fn whole(
        &self,
        Pass { access, holder }: Pass,
        operation: Operation,
        key: Option<&str>,
        body: &mut RequestBody,
        connection: &Arc<Connection>,
    ) -> Result<Reply, Problem> {
        let (account, caller) = (holder.account(), access.caller());
        let mut name = account.database.clone();
        let unread = (operation == Operation::Import).then(|| connection.leave_body_unread());
        let _window = match body::unread_bytes(connection, body) {
            bytes @ 1.. if unread.is_some() => {
                Some(holder.charge_or_wait(bytes, sleep).await.map_err(Failure::from)?)
            }
            _ => None,
        };
        let read_target = async {
            if operation != Operation::Fork {
                return Ok(None);
            }
            let Fork { to, txid, at } =
                body::read_json(&holder, connection, body).await?.or(Err(Problem::BadFork))?;
            Ok(Some((to.parse()?, point(txid, at.as_deref())?)))
        };
        let target = self.count_while(account, read_target).await?;
        self.confirm(&access, Some(&name)).await?;
        // A transfer may go on for hours, so it is checked again with each piece.
        let (node, held, database) = (self.node.clone(), access.clone(), name.clone());
        let is_allowed = move || held.stands(&node, Some(&database));
        match operation {
            Operation::Delete => self.node.delete(account, caller, key).await?,
            Operation::DeleteAt(txid) => self.node.delete_at(account, caller, key, txid).await?,
            Operation::Import => {
                let unread = Arc::new(unread);
                let waiting = Arc::downgrade(&unread);
                tokio::select! {
                    biased;
                    imported = self.import(account, caller, key, body, Some(unread), is_allowed) => imported?,
                    Err(refusal) = may_wait(&holder, waiting) => return Err(refusal.into()),
                }
            }
            Operation::Fork => {
                let point;
                (name, point) = target.expect("a fork's has been read");
                if point.is_some() {
                    access.rewind(&account.database)?;
                }
                self.node.fork_at((account, point), &access.replace(&name)?, caller, key).await?;
            }
            Operation::Export(point) => {
                let file = self.node.export_at(account, point).await?;
                // A client that has stopped reading does not count as using its connection.
                let connection = connection.clone();
                let chunks = file.chunks.take_while(move |_| ready(is_allowed().is_ok()));
                let frames = chunks.inspect(move |_| connection.note_use()).map_ok(Frame::data);
                let frames = frames.inspect_err(|why| tracing::info!(%why, "an export broke off"));
                let mut reply = Response::new(Either::Right(StreamBody::new(frames.boxed())));
                reply.headers_mut().extend([
                    (CONTENT_TYPE, SQLITE_FILE),
                    (CONTENT_LENGTH, file.len_bytes.into()),
                    (ROOST_SIZE.clone(), file.len_bytes.into()),
                    (ROOST_TXID.clone(), file.txid.0.into()),
                ]);
                return Ok(reply);
            }
        }
        Ok(json_reply(&json!({ "name": name })))
    }

    /// `unread` is dropped when the import has its turn, and begins to read.
    async fn import(
        &self,
        account: &Account,
        caller: Caller,
        key: Option<&str>,
        body: &mut RequestBody,
        mut unread: Option<impl Send>,
        is_allowed: impl Fn() -> Result<(), Failure>,
    ) -> Result<(), Problem> {
        if body.size_hint().lower() > self.node.max_file_bytes() {
            return Err(Failure::file_too_large(self.node.max_file_bytes()).into());
        }
        let body = body.into_data_stream().inspect(move |_| drop(unread.take()));
        // With what is still owed for this step, and when the step ends.
        let start = (body, 0usize, Instant::now());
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

/// Fails if an import's memory is wanted back while it is `waiting` to begin. It may wait for its turn
/// longer than another tenant does for memory.
async fn may_wait(holder: &Holder, waiting: Weak<impl Sized>) -> Result<(), Failure> {
    loop {
        sleep(LOOK_AT_CLIENTS_EVERY).await;
        if waiting.strong_count() == 0 {
            return Ok(());
        }
        holder.may_keep_requests()?;
    }
}
