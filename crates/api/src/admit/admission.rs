//! Admitting one HTTP request: who pays for it, and how and when it is told of a refusal.

use http::StatusCode;
use http_body_util::{Either, Full};
use hyper::body::Body as _;
use roost_hrana::socket::Refusal;
use roost_memory::Holder;
use roost_node::{Account, Failure, Node, ReadMode, long_wait};
use roost_protocol::scheduler::tuning::cpu::REFUSAL_DELAY;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use super::endings::Tap;
use crate::base::body::{self, RequestBody};
use crate::base::connections::OpenRequest;
use crate::base::job::Job;
use crate::base::problem::Problem;
use crate::base::reply::Reply;
use crate::route::routes::Routes;

/// A request with no memory for its head is paid for by its connection, which may be a proxy's. So only
/// this many may wait for their 429s over HTTP/2. HTTP/1 has one request at a time.
const MAX_REFUSED_HEADS: usize = 512;

pub struct Admission {
    routes: Routes,
    refused_heads: Semaphore,
}

/// A request whose head has been judged and paid for, and which has yet to be answered.
pub struct Received {
    /// Or its refusal.
    job: Result<Job, Box<Refused>>,
    /// That refusal is for want of memory.
    is_over_share: bool,
    /// Its client sends no body until it is told to.
    asked_first: bool,
    /// It is a pipeline of a client that goes on with its baton after a refusal.
    keeps_baton: bool,
    open: OpenRequest,
}

struct Refused {
    reply: Reply,
    /// The same, as an error inside a 200, if it may have to be told so.
    error: Option<Refusal>,
}

impl Refused {
    fn new(problem: Problem, keeps_baton: bool) -> Box<Self> {
        let error = keeps_baton.then(|| problem.to_refusal());
        Box::new(Self { reply: problem.into_reply(), error })
    }
}

impl Received {
    pub fn new(
        job: Result<Job, Problem>,
        asked_first: bool,
        keeps_baton: bool,
        mut open: OpenRequest,
    ) -> Box<Self> {
        open.hold(if let Ok(Job::Fleet(.., head)) = &job { head.query.len() } else { 0 });
        let is_over_share = job.as_ref().is_err_and(Problem::is_over_share);
        // A problem may quote the whole head, and its reply does not.
        let job = job.map_err(|problem| Refused::new(problem, keeps_baton));
        Box::new(Received { job, is_over_share, asked_first, keeps_baton, open })
    }
}

impl Admission {
    pub fn new(node: Node) -> Self {
        Self { routes: Routes::new(node), refused_heads: Semaphore::new(MAX_REFUSED_HEADS) }
    }

    /// Charges a request's head to the account, and returns the holder that pays for the rest of it.
    pub fn charge(&self, open: &mut OpenRequest, account: &Account) -> Result<Holder, Failure> {
        let holder = self.routes.node.memory().holder(account);
        open.charge_to(&holder)?;
        Ok(holder)
    }

    /// `None` is for HTTP/2 to refuse the request's stream.
    pub async fn answer(&self, received: Box<Received>, mut body: RequestBody) -> Option<Reply> {
        let Received { job, mut is_over_share, asked_first, keeps_baton, mut open } = *received;
        if let Ok(Job::Answered(_)) = job {
            // HTTP/2 would go on taking it in, for nobody.
            body = Either::Right(Full::default());
        }
        let mut tap = None;
        if keeps_baton {
            let (new, tapped) = Tap::new(body);
            (tap, body) = (Some(new), tapped);
        }
        // A ROLLBACK that succeeds says that what a provisional transaction showed stands.
        let may_roll_back =
            matches!(&job, Ok(Job::Sql(_, head)) if head.read != Some(ReadMode::Provisional));
        let (arrived, is_http2) = (Instant::now(), open.connection().is_multiplexed());
        let place = (is_over_share && is_http2).then(|| self.refused_heads.try_acquire());
        if let Some(Err(_)) = place {
            return self.refuse_stream();
        }
        // Every route has time limits of its own, so a connection is not idle while one runs.
        let _in_use = open.connection().begin_transfer();
        let (refused, is_body_late) = match job {
            Ok(job) => match long_wait(self.routes.run(job, &mut body, &mut open)).await {
                Ok(reply) => return Some(open.until_sent(reply)),
                Err(Problem::Surplus) if is_http2 => return self.refuse_stream(),
                Err(late @ Problem::BodyTooSlow) => (Refused::new(late, keeps_baton), true),
                Err(problem) => {
                    is_over_share = problem.is_over_share();
                    (Refused::new(problem, keeps_baton), false)
                }
            },
            Err(refused) => (refused, false),
        };
        if !(body.is_end_stream() || asked_first || is_body_late) {
            body::discard(&mut body, refused.reply.status()).await;
        }
        if is_over_share {
            // HTTP/2 would take in more of it meanwhile.
            drop(body);
            // The least that the node waits with one of its own, which is thus not delayed again.
            sleep_until(arrived + REFUSAL_DELAY * 4 / 5).await;
        }
        let Refused { reply, error } = *refused;
        self.routes.errors.count(reply.status());
        let ending = tap.zip(error).and_then(|(tap, error)| tap.reply(&error, may_roll_back));
        if ending.is_some() {
            open.connection().tie.undo();
        }
        Some(open.until_sent(ending.unwrap_or(reply)))
    }

    pub fn refuse_stream(&self) -> Option<Reply> {
        self.routes.errors.count(StatusCode::TOO_MANY_REQUESTS);
        None
    }
}
