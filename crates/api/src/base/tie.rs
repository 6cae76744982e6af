//! The transaction that is lost if a connection closes, since a COMMIT or ROLLBACK may have been lost with it.
//!
//! Only libSQL's Rust client goes on with its baton after a request has got no reply. It keeps one connection
//! open from step to step, so a close shows that something has failed. A proxy's close shows nothing, so only
//! a connection that comes straight from that client, and has been used twice, is tied.
//! Nor does a close after a cursor show anything: the client does not wait for the end of that reply, so its
//! next request may open another connection and drop this one. Streams that run side by side on one pool can do
//! the same to each other, so the Rust crate's `Transaction`, whose stream ends with it anyway, is never tied.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_hrana::ending::Mark;
use roost_hrana::{Endpoint, glimpse_baton};
use roost_node::{Account, Caller, Node, Request, baton_holds_connection};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// A transaction that has been idle for this long has expired.
const LASTS: Duration = Duration::from_secs(30);
/// How long a stopping node waits for a client to end its transaction, and then for an owner to hear of one.
const PATIENCE: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The batons whose owners are being told of a close, each with a token that is cancelled once that is done.
#[derive(Default)]
pub struct Notices(Mutex<HashMap<String, CancellationToken>>);

pub struct Tie {
    notices: Arc<Notices>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// A step has come on it, so its client is that one.
    is_direct: bool,
    has_served: bool,
    /// It has carried all of the present transaction, which is on the stream of the client's `Connection`.
    may_tie: bool,
    transaction: Option<Box<Transaction>>,
}

struct Transaction {
    account: Account,
    caller: Caller,
    baton: String,
    /// It is [`Mark::Abandoned`] while a step is under way, whose reply may never arrive.
    mark: Mark,
    since: Instant,
    is_lost_by_a_close: bool,
}

impl Tie {
    pub fn new(notices: Arc<Notices>) -> Self {
        Self { notices, state: Mutex::default() }
    }

    /// For a request with this body. It waits, so as not to overtake the news of its last connection's close.
    pub async fn begin_step(&self, body: &[u8]) {
        let baton = glimpse_baton(body);
        {
            let State { is_direct, may_tie, transaction, .. } = &mut *self.state.lock();
            *is_direct = true;
            transaction.take_if(|it| Some(&*it.baton) != baton);
            if transaction.is_none() {
                *may_tie = !baton.is_some_and(baton_holds_connection) && !begins_own_stream(body);
            }
            transaction.iter_mut().for_each(|it| it.mark = Mark::Abandoned);
        }
        let notice = baton.and_then(|baton| self.notices.0.lock().get(baton).cloned());
        if let Some(notice) = notice {
            notice.cancelled().await;
        }
    }

    /// For a reply, with the baton of the transaction that it leaves open.
    pub fn end_step(
        &self,
        account: &Account,
        caller: Caller,
        baton: Option<&str>,
        endpoint: Endpoint,
    ) {
        let state = &mut *self.state.lock();
        let has_served = std::mem::replace(&mut state.has_served, true);
        let is_lost_by_a_close = has_served && state.may_tie && endpoint != Endpoint::Cursor;
        state.transaction = baton.map(|baton| {
            let (account, baton, since) = (account.clone(), baton.to_owned(), Instant::now());
            // Nothing that happens meanwhile, such as a pause, keeps it from letting go.
            let caller = Caller { admitted: None, ..caller };
            Box::new(Transaction {
                account,
                caller,
                baton,
                mark: Mark::Ending,
                since,
                is_lost_by_a_close,
            })
        });
    }

    /// For a connection whose close will say nothing about a transaction.
    pub fn undo(&self) {
        self.state.lock().transaction = None;
    }

    /// If so, a stopping node closes the connection with its reply, before another can begin.
    pub fn is_between_transactions(&self) -> bool {
        let state = self.state.lock();
        state.is_direct && state.transaction.is_none()
    }

    /// A transaction is better finished than lost. A request that is under way may be beginning one.
    pub async fn until_free(&self, has_request: impl Fn() -> bool) {
        let until = Instant::now() + PATIENCE;
        let is_tied = || {
            let State { is_direct, transaction, .. } = &*self.state.lock();
            *is_direct && has_request()
                || transaction.as_ref().is_some_and(|it| it.since.elapsed() < LASTS)
        };
        while is_tied() && Instant::now() < until {
            sleep(LOOK_EVERY).await;
        }
    }

    pub async fn handle_close(&self, node: &Node) {
        let transaction = self.state.lock().transaction.take();
        let Some(transaction) =
            transaction.filter(|it| it.is_lost_by_a_close && it.since.elapsed() < LASTS)
        else {
            return;
        };
        let Transaction { account, caller, baton, mark, .. } = *transaction;
        let told = CancellationToken::new();
        self.notices.0.lock().insert(baton.clone(), told.clone());
        let _told = told.drop_guard();
        let request = Request {
            name: account.database,
            tenant: account.tenant,
            caller,
            endpoint: Endpoint::PipelineV3,
            body: json!({ "baton": mark.put_on(&baton), "requests": [] }).to_string().into(),
            idempotency_key: None,
            read: None,
            leasing: None,
        };
        // It is refused if the transaction has ended or gone on.
        _ = timeout(PATIENCE, node.request(request)).await;
        self.notices.0.lock().remove(&baton);
    }
}

/// `Connection::transaction` sends one of these. Any other statement is printed anew, with a semicolon.
fn begins_own_stream(body: &[u8]) -> bool {
    let start = &body[..body.len().min(256)];
    [r#""BEGIN DEFERRED""#, r#""BEGIN IMMEDIATE""#, r#""BEGIN EXCLUSIVE""#, r#""BEGIN READONLY""#]
        .iter()
        .any(|sql| start.windows(sql.len()).any(|it| it == sql.as_bytes()))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_a_transaction_on_the_connections_own_stream_is_lost_by_a_close() {
        let account = Account::own(&"db".parse().unwrap());
        let is_lost = |begin: &str, last: Endpoint| {
            let tie = Tie::new(Arc::default());
            for (body, baton, endpoint) in [
                (json!({ "baton": null, "sql": begin }), "a", Endpoint::PipelineV3),
                (json!({ "baton": "a" }), "b", last),
            ] {
                tie.begin_step(body.to_string().as_bytes()).now_or_never().unwrap();
                tie.end_step(&account, Caller::ANY_WRITER, Some(baton), endpoint);
            }
            tie.state.into_inner().transaction.unwrap().is_lost_by_a_close
        };
        assert!(is_lost("BEGIN IMMEDIATE;", Endpoint::PipelineV3));
        assert!(!is_lost("BEGIN IMMEDIATE;", Endpoint::Cursor));
        assert!(!is_lost("BEGIN IMMEDIATE", Endpoint::PipelineV3));
    }
}
