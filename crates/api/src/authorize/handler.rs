//! From one HTTP request to its reply, in two steps.
//!
//! [`Handler::receive`] never waits. It checks the token, takes what is needed out of the head and
//! drops the rest, and charges the request to someone. So whatever waits, on any route, is paid for.
//! [`Handler::answer`] does the work, and checks just before it that the token still stands.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use futures::stream::BoxStream;
use http::header::{CONTENT_TYPE, EXPECT};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Response, StatusCode, Version};
use http_body_util::{Either, Full, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use roost_format::DatabaseName;
use roost_hrana::{Endpoint, with_finite_floats};
use roost_node::{Account, Attempt, Failure, Node, Request};
use roost_protocol::scheduler::memory::{Holder, Use};
use roost_protocol::scheduler::tuning::cpu::REFUSAL_DELAY;
use serde::Serialize;
use serde_json::json;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::origins::{self, Origin};
use super::paths::Route;
use super::socket;
use crate::base::access::{Access, Denied, Guard};
use crate::base::body;
use crate::base::connections::{Connection, OpenRequest};
use crate::base::problem::Problem;
use crate::route::admin::{Errors, FleetHead, FleetRoute};
use crate::route::files::Operation;
use crate::token::UnixTime;

pub const MAX_KEY_BYTES: usize = 128;
/// A request with no memory for its head is paid for by its connection, which may be a proxy's. So only
/// this many may wait for their 429s over HTTP/2. HTTP/1 has one request at a time.
const MAX_REFUSED_HEADS: usize = 512;

// Gains a write that can be sent again and applies once. What a key costs by itself was not
// measured. Off because only the client knows which requests are copies of one. Send it with every
// write that you may retry, as the Python client does. No journal entry covers it as a whole;
// journal/security.md says whose a key is.
pub static IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
// Gains that no copy which a proxy holds back can outlive its key; there is no figure to measure.
// Off because it needs a client whose clock is right. If yours is, send it with every key. See
// journal/bugs/copy_outlives_key.md.
static ROOST_NOT_AFTER: HeaderName = HeaderName::from_static("roost-not-after");
// `strict` gains reads that trust no clock. Off because each then waits for a write to the bucket;
// that wait was not measured by itself. Send it if the nodes' clocks may stop, or differ in rate by
// a tenth. No journal entry covers the choice; journal/model.md checks both kinds of read.
static ROOST_READ: HeaderName = HeaderName::from_static("roost-read");
// Gains a hint that saves a hop: with every request sent to its owner, one cost 225 µs of CPU in
// place of 276 (one run, on a patched node). Off because it is of no use behind a load balancer.
// Send it from a client that can reach each node. See journal/cpu-per-request.md.
static ROOST_ROUTE: HeaderName = HeaderName::from_static("roost-route");

/// libSQL's Rust client sends it, and so do the Python and npm packages that wrap that client.
static LIBSQL_CLIENT: HeaderName = HeaderName::from_static("x-libsql-client-version");

/// Exactly this, with no charset, or the JavaScript client drops an error's code.
const JSON: &str = "application/json";
const JSON_LINES: &str = "application/x-ndjson";

/// Only a file or a long reply is sent in pieces.
pub type Reply = Response<Either<Full<Bytes>, StreamBody<Frames>>>;
type Frames = BoxStream<'static, Result<Frame<Bytes>, Failure>>;

pub type Body = Either<body::Tallied, Full<Bytes>>;

pub struct Handler {
    pub node: Node,
    pub guard: Guard,
    pub errors: Errors,
    /// It changes now and then while a tenant waits for memory.
    pub deficit: watch::Sender<()>,
    origins: Vec<Arc<Origin>>,
    refused_heads: Semaphore,
}

/// A request between its two steps.
pub struct Received {
    /// Or its refusal.
    job: Result<Job, Box<Reply>>,
    /// That refusal is for want of memory.
    is_over_share: bool,
    body: Body,
    /// Its client sends no body until it is told to.
    asked_first: bool,
    open: OpenRequest,
    /// The allowed site whose page sent it, if any.
    origin: Option<Arc<Origin>>,
}

/// All that is kept of a request's head.
enum Job {
    Answered(Reply),
    Sql(Pass, SqlHead),
    Describe(Pass),
    /// With its idempotency key.
    Whole(Pass, Operation, Option<String>),
    Fleet(Access, FleetRoute, FleetHead),
}

/// A token's admission to one database.
pub struct Pass {
    pub access: Access,
    pub holder: Holder,
}

struct SqlHead {
    endpoint: Endpoint,
    idempotency_key: Option<String>,
    strict: bool,
    wants_route: bool,
    finite_floats: bool,
    is_http2: bool,
    attempt: Attempt,
}

impl Job {
    fn takes_a_body(&self) -> bool {
        matches!(
            self,
            Self::Sql(..)
                | Self::Whole(_, Operation::Import | Operation::Fork, _)
                | Self::Fleet(.., FleetHead { method: Method::PUT | Method::PATCH, .. })
        )
    }
}

impl Handler {
    pub fn new(node: Node, guard: Guard, origins: Vec<Origin>) -> Self {
        if let Guard::Tokens(verifier) = &guard {
            let verifier = verifier.clone();
            node.follow_keys(move |signer| verifier.was_removed(signer));
        }
        let refused_heads = Semaphore::new(MAX_REFUSED_HEADS);
        let (errors, deficit) = Default::default();
        let origins = origins.into_iter().map(Arc::new).collect();
        Self { node, guard, errors, deficit, origins, refused_heads }
    }

    pub fn receive(
        &self,
        request: http::Request<Incoming>,
        connection: &Arc<Connection>,
    ) -> Box<Received> {
        let (head, body) = request.into_parts();
        let asked_first = head.headers.contains_key(EXPECT);
        let mut open = connection.begin_request();
        let origin = self.origins.iter().find(|origin| origin.has_sent(&head)).cloned();
        let job = self.admit(head, origin.is_some(), &mut open);
        open.hold(if let Ok(Job::Fleet(.., head)) = &job { head.query.len() } else { 0 });
        let body = match &job {
            // HTTP/2 would go on taking it in, for nobody.
            Ok(job) if !job.takes_a_body() => Either::Right(Full::default()),
            _ => Either::Left(body::Tallied(body, connection.clone())),
        };
        let is_over_share = job.as_ref().is_err_and(Problem::is_over_share);
        // A problem may quote the whole head, and its reply does not.
        let job = job.map_err(|problem| Box::new(problem.into_reply()));
        Box::new(Received { job, is_over_share, body, asked_first, open, origin })
    }

    /// An error is for HTTP/2 to [refuse](crate::accept::refusals) the request with.
    pub async fn answer(&self, mut received: Box<Received>) -> Result<Reply, h2::Error> {
        let _place = (received.is_over_share && received.open.connection().is_multiplexed())
            .then(|| self.refused_heads.try_acquire().map_err(|_| self.refuse_stream()))
            .transpose()?;
        if let Ok(Job::Sql(pass, head)) = &received.job
            && head.attempt.is_surplus()
            && let Err(problem) = pass_if_a_step(
                &head.attempt,
                &pass.holder,
                received.open.connection(),
                &mut received.body,
            )
            .await
        {
            if let Problem::Surplus = problem {
                if head.is_http2 {
                    return Err(self.refuse_stream());
                }
                // No longer, since a client that gave up would have to connect again.
                sleep(REFUSAL_DELAY).await;
            }
            received.job = Err(Box::new(problem.into_reply()));
        }
        let origin = received.origin.take();
        // Boxed, so that a surplus request has no room for it.
        let mut reply = Box::pin(self.work_on(*received)).await;
        if let Some(origin) = origin {
            origin.disclose(reply.headers_mut());
        }
        Ok(reply)
    }

    fn refuse_stream(&self) -> h2::Error {
        self.errors.count(StatusCode::TOO_MANY_REQUESTS);
        h2::Reason::REFUSED_STREAM.into()
    }

    async fn work_on(&self, received: Received) -> Reply {
        let Received { job, mut is_over_share, mut body, asked_first, open, .. } = received;
        let arrived = Instant::now();
        let (refusal, is_body_late) = match job {
            Ok(job) => match self.run(job, &mut body, open.connection()).await {
                Ok(reply) => return open.until_sent(reply),
                Err(late @ Problem::BodyTooSlow) => (late.into_reply(), true),
                Err(problem) => {
                    is_over_share = problem.is_over_share();
                    (problem.into_reply(), false)
                }
            },
            Err(refusal) => (*refusal, false),
        };
        if !(body.is_end_stream() || asked_first || is_body_late) {
            body::discard(&mut body, refusal.status()).await;
        }
        if is_over_share {
            // HTTP/2 would take in more of it meanwhile.
            drop(body);
            // The least that the node waits with one of its own, which is thus not delayed again.
            sleep_until(arrived + REFUSAL_DELAY * 4 / 5).await;
        }
        self.errors.count(refusal.status());
        open.until_sent(refusal)
    }

    fn admit(
        &self,
        head: Parts,
        is_from_allowed_site: bool,
        open: &mut OpenRequest,
    ) -> Result<Job, Problem> {
        match (origins::is_preflight(&head), is_from_allowed_site) {
            (true, true) => {
                let mut reply = json_reply(&json!({ "ok": true }));
                origins::grant_preflight(reply.headers_mut());
                return Ok(Job::Answered(reply));
            }
            (true, false) => return Err(Denied::ForeignOrigin.into()),
            (false, true) => {}
            (false, false) => self.guard.check_sender(&head)?,
        }
        check_in_time(&head.headers)?;
        let (headers, connection) = (&head.headers, open.connection().clone());
        let access = |database: Option<&DatabaseName>| {
            let access = self.guard.admit_bearer(headers, connection.client())?;
            access.stands(&self.node, database)?;
            Ok::<_, Problem>(access.after_pauses(connection.pauses()))
        };
        type Needs = fn(&Access, &DatabaseName) -> Result<Account, Denied>;
        let mut pass = |name: DatabaseName, needs: Needs| {
            let access = access(Some(&name))?;
            let holder = self.node.memory().holder(&needs(&access, &name)?);
            open.charge_to(&holder).map_err(Failure::from)?;
            Ok::<_, Problem>(Pass { access, holder })
        };
        Ok(match Route::find(&head.method, head.uri.path())? {
            Route::Hrana(name, endpoint) => {
                let pass = pass(name, Access::read)?;
                let account = pass.holder.account();
                let sql = SqlHead {
                    endpoint,
                    idempotency_key: idempotency_key(headers, &pass.access)?,
                    strict: is_strict(headers)?,
                    wants_route: headers.contains_key(&ROOST_ROUTE),
                    finite_floats: endpoint != Endpoint::Cursor && is_rust_client(headers),
                    is_http2: head.version == Version::HTTP_2,
                    attempt: self.node.begin_attempt(account),
                };
                Job::Sql(pass, sql)
            }
            Route::Describe(name) if socket::is_asked_for(&head) => {
                Job::Answered(socket::accept(name, head, &connection)?)
            }
            Route::Describe(name) => Job::Describe(pass(name, Access::read)?),
            Route::Whole(operation, name) => {
                let pass = match operation {
                    Operation::Export | Operation::Fork => pass(name, Access::read),
                    Operation::Delete | Operation::DeleteAt(_) | Operation::Import => {
                        pass(name, Access::replace)
                    }
                }?;
                let key = idempotency_key(headers, &pass.access)?;
                Job::Whole(pass, operation, key)
            }
            Route::Fleet(route) => {
                let access = access(None)?;
                route.check(&head.method, &access)?;
                connection.belongs_to(&access.fleet_account().tenant);
                let query = head.uri.query().unwrap_or_default().to_owned();
                let key = idempotency_key(headers, &access)?;
                Job::Fleet(access, route, FleetHead { method: head.method.clone(), query, key })
            }
            Route::Console(file) => Job::Answered(file.reply()),
            Route::Ready if !self.node.is_ready() => return Err(Problem::NotReady),
            Route::Ready | Route::Health | Route::Version => {
                Job::Answered(json_reply(&json!({ "ok": true })))
            }
        })
    }

    async fn run(
        &self,
        job: Job,
        body: &mut Body,
        connection: &Arc<Connection>,
    ) -> Result<Reply, Problem> {
        match job {
            Job::Answered(reply) => Ok(reply),
            Job::Sql(pass, head) => self.hrana(pass, head, body, connection).await,
            // Boxed, so that its size is not added to that of every request's task.
            Job::Describe(pass) => Box::pin(self.describe(pass)).await,
            Job::Whole(pass, operation, key) => {
                Box::pin(self.whole(pass, operation, key.as_deref(), body, connection)).await
            }
            Job::Fleet(access, route, head) => {
                Box::pin(self.about_fleet(&access, route, &head, body, connection)).await
            }
        }
    }

    /// Comes after a request's last wait for its client, which may have taken a minute.
    pub async fn confirm(
        &self,
        access: &Access,
        database: Option<&DatabaseName>,
    ) -> Result<(), Problem> {
        self.node.until_rules_are_fresh().await;
        Ok(access.stands(&self.node, database)?)
    }

    /// Counts a request against its tenant's rate, while `read` reads its body.
    pub async fn count_while<T>(
        &self,
        account: &Account,
        read: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let counted = async { Ok(self.node.count_request(account).await?) };
        Ok(try_join(counted, read).await?.1)
    }

    async fn hrana(
        &self,
        pass: Pass,
        head: SqlHead,
        body: &mut Body,
        connection: &Connection,
    ) -> Result<Reply, Problem> {
        let Pass { access, holder } = pass;
        let SqlHead {
            endpoint, idempotency_key, strict, wants_route, finite_floats, attempt, ..
        } = head;
        let account @ Account { tenant, database: name } = holder.account();
        let arrived = Instant::now();
        let read = self.count_while(account, body::read(&holder, connection, body)).await;
        if let Err(refusal @ Problem::Node(Failure::Overloaded(_))) = read {
            drop_rest(body, StatusCode::TOO_MANY_REQUESTS).await;
            sleep_until(arrived + REFUSAL_DELAY).await;
            attempt.end();
            return Err(refusal);
        }
        if let Err(Problem::TooLargeForNode) = read {
            drop_rest(body, StatusCode::PAYLOAD_TOO_LARGE).await;
            self.confirm(&access, Some(name)).await?;
            let key = idempotency_key.as_deref();
            return Err(Box::pin(self.node.refuse_body(account, access.caller(), key))
                .await
                .into());
        }
        let (body, _charge) = read?;
        let body = if finite_floats { with_finite_floats(body) } else { body };
        self.confirm(&access, Some(name)).await?;
        let content_type = if endpoint == Endpoint::Cursor { JSON_LINES } else { JSON };
        let (tenant, caller) = (tenant.clone(), access.caller());
        let request =
            Request { name: name.clone(), tenant, caller, endpoint, body, idempotency_key, strict };
        let answer = self.node.request(request).await;
        attempt.end();
        let mut reply = reply(content_type, body::hold(&holder, answer?)?);
        if wants_route && let Some(nodes) = self.node.way_to(name) {
            reply.headers_mut().insert(&ROOST_ROUTE, route(nodes));
        }
        Ok(body::in_pieces(holder, reply))
    }

    async fn describe(&self, Pass { access, holder }: Pass) -> Result<Reply, Problem> {
        let account @ Account { database: name, .. } = holder.account();
        self.node.count_request(account).await?;
        self.confirm(&access, Some(name)).await?;
        let found = self.node.describe(account).await?;
        let Some(found) = found else { return Err(Failure::no_database(name).into()) };
        Ok(json_reply(&json!({
            "name": name,
            "owner": found.owner,
            "epoch": found.epoch,
            "txid": found.txid,
            "size_bytes": found.size_bytes,
        })))
    }
}

/// A surplus request may go on if it is a step of a transaction, for which all that have places may be
/// waiting. Then `body` is as if it had not been read.
async fn pass_if_a_step(
    attempt: &Attempt,
    holder: &Holder,
    connection: &Connection,
    body: &mut Body,
) -> Result<(), Problem> {
    let mut charge = holder.charge(Use::Requests, 0);
    let read = timeout(REFUSAL_DELAY, body::collect(connection, body, &mut charge)).await;
    let bytes = match read {
        // That is final only once its key is bound.
        Err(_) | Ok(Err(Problem::TooLargeForNode)) => return Err(Problem::Surplus),
        Ok(read) => read?,
    };
    if !attempt.admits(&bytes) {
        return Err(Problem::Surplus);
    }
    *body = Either::Right(Full::new(bytes));
    Ok(())
}

/// For a refusal that is not sent at once. HTTP/2 would take in more of its body meanwhile.
async fn drop_rest(body: &mut Body, refusal: StatusCode) {
    let mut rest = std::mem::replace(body, Either::Right(Full::default()));
    body::discard(&mut rest, refusal).await;
}

/// Each caller has keys of its own, so guessing another's gets it no reply and spoils no request.
fn idempotency_key(headers: &HeaderMap, access: &Access) -> Result<Option<String>, Problem> {
    let mut values = headers.get_all(&IDEMPOTENCY_KEY).iter();
    match (values.next().map(HeaderValue::to_str), values.next()) {
        (None, _) => Ok(None),
        (Some(Ok(key)), None) if (1..=MAX_KEY_BYTES).contains(&key.len()) => {
            Ok(Some(access.own_key(key)))
        }
        _ => Err(Problem::BadKey),
    }
}

/// A copy that was held back until its key had expired would apply again. Only its sender knows its age.
fn check_in_time(headers: &HeaderMap) -> Result<(), Problem> {
    let Some(value) = headers.get(&ROOST_NOT_AFTER) else { return Ok(()) };
    let last =
        value.to_str().ok().and_then(|text| text.parse().ok()).ok_or(Problem::BadNotAfter)?;
    let UnixTime(now) = UnixTime::now();
    if now > last { Err(Problem::TooLate { now }) } else { Ok(()) }
}

/// That client fails to parse a whole reply if there is an infinity in it.
fn is_rust_client(headers: &HeaderMap) -> bool {
    headers.get(&LIBSQL_CLIENT).is_some_and(|name| name.as_bytes().starts_with(b"libsql-remote-"))
}

/// A misspelt value is refused, since ignoring it would silently give a weaker read.
pub fn is_strict(headers: &HeaderMap) -> Result<bool, Problem> {
    match headers.get(&ROOST_READ) {
        None => Ok(false),
        Some(mode) if mode.as_bytes().eq_ignore_ascii_case(b"strict") => Ok(true),
        Some(_) => Err(Problem::BadReadMode),
    }
}

/// A node's name may be any text, so each is given as a tag.
fn route(nodes: [String; 2]) -> HeaderValue {
    let [here, home] = nodes.map(|node| blake3::hash(node.as_bytes()).to_hex());
    format!("{here:.16} {home:.16}").try_into().expect("hexadecimal digits and a space")
}

pub fn json_reply(value: &impl Serialize) -> Reply {
    reply(JSON, serde_json::to_vec(value).expect("our replies have only string keys").into())
}

pub fn reply(content_type: &'static str, body: Bytes) -> Reply {
    let mut reply = Response::new(Either::Left(Full::new(body)));
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    reply
}
