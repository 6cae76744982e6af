//! From one HTTP request to its reply.

use bytes::Bytes;
use futures::stream::BoxStream;
use http::header::{CONTENT_TYPE, EXPECT};
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Response};
use http_body_util::{Either, Full, StreamBody};
use hyper::body::{Body, Frame, Incoming};
use roost_format::DatabaseName;
use roost_hrana::Endpoint;
use roost_node::{Account, Caller, Failure, Node, Request};
use roost_protocol::scheduler::tuning::memory::max_streams;
use serde::Serialize;
use serde_json::json;

use crate::access::{Access, Denied, Guard};
use crate::admin::Errors;
use crate::body;
use crate::listing;
use crate::problem::Problem;
use crate::route::Route;
use crate::server::Activity;
use crate::socket;
use crate::streams::NodeStreams;

pub const MAX_KEY_BYTES: usize = 128;

pub static IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
static ROOST_READ: HeaderName = HeaderName::from_static("roost-read");
static ROOST_ROUTE: HeaderName = HeaderName::from_static("roost-route");

/// Exactly this, with no charset, or the JavaScript client drops an error's code.
const JSON: &str = "application/json";
const JSON_LINES: &str = "application/x-ndjson";

/// Only a file or a long reply is sent in pieces.
pub type Reply = Response<Either<Full<Bytes>, StreamBody<Frames>>>;
type Frames = BoxStream<'static, Result<Frame<Bytes>, Failure>>;

pub struct Handler {
    pub node: Node,
    pub guard: Guard,
    pub streams: NodeStreams,
    pub errors: Errors,
}

impl Handler {
    pub fn new(node: Node, guard: Guard) -> Self {
        let streams = NodeStreams::new(max_streams(node.memory().capacity_bytes()));
        Self { node, guard, streams, errors: Errors::default() }
    }

    pub async fn handle(&self, request: http::Request<Incoming>, activity: &Activity) -> Reply {
        let (head, mut body) = request.into_parts();
        let asked_first = head.headers.contains_key(EXPECT);
        let problem = match self.answer(head, &mut body, activity).await {
            Ok(reply) => return reply,
            Err(problem) => problem,
        };
        if !(body.is_end_stream() || asked_first || matches!(problem, Problem::BodyTooSlow)) {
            body::discard(&mut body, &problem).await;
        }
        self.errors.count(problem.into_reply())
    }

    async fn answer(
        &self,
        head: Parts,
        body: &mut Incoming,
        activity: &Activity,
    ) -> Result<Reply, Problem> {
        self.guard.check_sender(&head)?;
        let access = || self.admit(&head.headers, activity, None);
        self.node.until_rules_are_fresh().await;
        match Route::find(&head.method, head.uri.path())? {
            Route::Hrana(name, endpoint) => {
                self.hrana(name, endpoint, head.headers, body, activity).await
            }
            Route::Describe(name) if socket::is_asked_for(&head) => {
                socket::accept(name, head, activity)
            }
            // Boxed, so that its size is not added to that of every request's task.
            Route::Describe(name) => {
                let account = self.admit(&head.headers, activity, Some(&name))?.read(&name)?;
                Box::pin(self.describe(account)).await
            }
            Route::Whole(operation, name) => {
                Box::pin(self.whole((operation, name), &head.headers, body, activity)).await
            }
            Route::List => {
                access()?.admin()?;
                let query = listing::query(head.uri.query().unwrap_or_default())?;
                Ok(json_reply(&Box::pin(self.node.list(&query)).await?))
            }
            Route::Record(name) => {
                access()?.admin()?;
                Ok(json_reply(&Box::pin(self.node.outline(&name)).await?))
            }
            Route::Fleet => {
                access()?.admin()?;
                Box::pin(self.fleet(head.uri.query())).await
            }
            Route::Quarantine => {
                access()?.admin()?;
                Ok(self.quarantine())
            }
            Route::Lift(which) => {
                access()?.operate()?;
                Box::pin(self.lift(&which)).await
            }
            Route::Metrics => {
                access()?.metrics()?;
                Ok(self.metrics())
            }
            Route::Rules(route) => Box::pin(self.rules(route, access()?, &head, body)).await,
            Route::Console(file) => Ok(file.reply()),
            Route::Ready if !self.node.is_ready() => Err(Problem::NotReady),
            Route::Ready | Route::Health | Route::Version => Ok(json_reply(&json!({ "ok": true }))),
        }
    }

    /// Checks a request's token, and that no operator has stopped it.
    pub fn admit(
        &self,
        headers: &HeaderMap,
        activity: &Activity,
        database: Option<&DatabaseName>,
    ) -> Result<Access, Denied> {
        let access = self.guard.admit_bearer(headers, activity.client())?;
        access.obeys(&self.node.in_force().rules, database)?;
        Ok(access)
    }

    async fn hrana(
        &self,
        name: DatabaseName,
        endpoint: Endpoint,
        headers: HeaderMap,
        body: &mut Incoming,
        activity: &Activity,
    ) -> Result<Reply, Problem> {
        let access = self.admit(&headers, activity, Some(&name))?;
        let (caller, tenant) = access.sql(&name)?;
        let (idempotency_key, strict) = (idempotency_key(&headers, caller)?, is_strict(&headers)?);
        let wants_route = headers.contains_key(&ROOST_ROUTE);
        // They can be large, and are not counted.
        drop(headers);
        let account = Account { tenant: tenant.clone(), database: name.clone() };
        self.node.count_request(&account).await?;
        let holder = self.node.memory().holder(&account);
        let (body, _charge) = body::read(&holder, body).await?;
        // The body may have taken a minute.
        access.obeys(&self.node.in_force().rules, Some(&name))?;
        let content_type = if endpoint == Endpoint::Cursor { JSON_LINES } else { JSON };
        let request =
            Request { name: name.clone(), tenant, caller, endpoint, body, idempotency_key, strict };
        let answer = self.node.request(request).await?;
        let mut reply = reply(content_type, body::hold(&holder, answer)?);
        if wants_route && let Some(nodes) = self.node.way_to(&name) {
            reply.headers_mut().insert(&ROOST_ROUTE, route(nodes));
        }
        Ok(body::in_pieces(holder, reply))
    }

    async fn describe(&self, account: Account) -> Result<Reply, Problem> {
        self.node.count_request(&account).await?;
        let found = self.node.describe(&account).await?;
        let name = account.database;
        let Some(found) = found else { return Err(Failure::no_database(&name).into()) };
        Ok(json_reply(&json!({
            "name": name,
            "owner": found.owner,
            "epoch": found.epoch,
            "txid": found.txid,
            "size_bytes": found.size_bytes,
        })))
    }
}

/// Each caller has keys of its own, so guessing another's gets it no reply and spoils no request.
pub fn idempotency_key(headers: &HeaderMap, caller: Caller) -> Result<Option<String>, Problem> {
    let mut values = headers.get_all(&IDEMPOTENCY_KEY).iter();
    match (values.next().map(HeaderValue::to_str), values.next()) {
        (None, _) => Ok(None),
        (Some(Ok(key)), None) if (1..=MAX_KEY_BYTES).contains(&key.len()) => {
            Ok(Some(format!("{caller}/{key}")))
        }
        _ => Err(Problem::BadKey),
    }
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
