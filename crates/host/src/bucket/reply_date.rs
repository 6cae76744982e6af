//! The `Date` on a reply. `object_store` passes no header on to its caller, so it goes by way of the task.

use std::cell::Cell;
use std::time::{Duration, UNIX_EPOCH};

use http::HeaderMap;
use http::header::DATE;

tokio::task_local! {
    static REPLY_DATE: Cell<Option<Duration>>;
}

/// The request's result, and its reply's date since 1970.
pub(super) async fn of<T>(request: impl Future<Output = T>) -> (T, Option<Duration>) {
    REPLY_DATE.scope(Cell::default(), async { (request.await, REPLY_DATE.with(Cell::get)) }).await
}

pub(super) fn note(headers: &HeaderMap) {
    let parse = || {
        let date = httpdate::parse_http_date(headers.get(DATE)?.to_str().ok()?).ok()?;
        date.duration_since(UNIX_EPOCH).ok()
    };
    _ = REPLY_DATE.try_with(|date| date.set(parse()));
}
