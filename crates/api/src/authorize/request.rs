//! From one HTTP request to its reply, in two steps.
//!
//! [`Authorizer::receive`] never waits. It checks the token, takes what is needed out of the head and
//! drops the rest, and has the request charged to someone. So whatever waits, on any route, is paid for.
//! [`Authorizer::answer`] runs in the request's own task, and passes it on to admission.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use http::header::EXPECT;
use http::request::Parts;
use http::{HeaderMap, HeaderValue};
use roost_format::DatabaseName;
use roost_hrana::Endpoint;
use roost_node::{Account, Attempt, Ruling};
use serde_json::json;

use super::authorizer::Authorizer;
use super::headers::{
    IDEMPOTENCY_KEY, check_in_time, idempotency_key, is_direct_rust_client, is_python_client,
    is_rust_client, read_mode,
};
use super::origins::{self, Origin};
use super::paths::Route;
use super::waiting::{changes_in, due_in, is_tail, wait_in, wait_of_tail};
use super::{parts, socket};
use crate::admit::admission::Received;
use crate::base::access::{Access, Denied};
use crate::base::body::RequestBody;
use crate::base::connections::{Connection, OpenRequest};
use crate::base::job::{FleetHead, Job, Operation, Pass, ROOST_ROUTE, SqlHead};
use crate::base::problem::Problem;
use crate::base::reply::{Reply, json_reply};
use crate::base::{leasing, point};
use crate::token::UnixTime;

/// A request between its two steps.
pub struct Judged {
    received: Box<Received>,
    /// The allowed site whose page sent it, if any.
    origin: Option<Arc<Origin>>,
}

/// A request that an overload may hold up or make surplus, and that has yet to be received.
pub struct Candidate {
    account: Account,
    attempt: Attempt,
}

impl Candidate {
    pub fn hold(&mut self, bytes: usize) {
        self.attempt.hold(&self.account, bytes);
    }

    pub fn poll_call(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.attempt.poll_call(context)
    }
}

impl Authorizer {
    pub fn receive(
        &self,
        head: Parts,
        candidate: Option<Candidate>,
        connection: &Arc<Connection>,
    ) -> Judged {
        let asked_first = head.headers.contains_key(EXPECT);
        let mut open = connection.begin_request();
        let origin = self.origins.iter().find(|origin| origin.has_sent(&head)).cloned();
        let keeps_baton = is_rust_client(&head.headers)
            && head.uri.path().ends_with("/pipeline")
            && !head.headers.contains_key(&IDEMPOTENCY_KEY);
        let job = self.judge(head, candidate, origin.is_some(), &mut open);
        Judged { received: Received::new(job, asked_first, keeps_baton, open), origin }
    }

    /// In an overload, finds whose SQL a request is, by its path and token alone. That lets it do nothing.
    pub fn screen(&self, head: &Parts, connection: &Connection) -> Option<Candidate> {
        if !self.node.is_judging_attempts() || is_tail(&head.headers) {
            return None;
        }
        let Ok(Route::Hrana(name, _)) = Route::find(&head.method, head.uri.path()) else {
            return None;
        };
        let access = self.guard.admit_bearer(&head.headers, connection.client()).ok()?;
        let account = access.read(&name).ok()?;
        access.stands(&self.node, Some(&name)).ok()?;
        if connection.is_strangers() {
            connection.belongs_to(&account.tenant);
        }
        connection.note_use();
        Some(Candidate { account, attempt: self.begin_attempt(&head.headers, &access) })
    }

    /// Unless it is surplus, it must still be received.
    pub fn weigh(
        &self,
        candidate: &mut Candidate,
        body: Option<&[u8]>,
        behind: Duration,
    ) -> Ruling {
        let ruling = candidate.attempt.judge(&candidate.account, body, behind);
        if ruling == Ruling::Surplus {
            self.admission.refuse_stream();
        }
        ruling
    }

    fn begin_attempt(&self, headers: &HeaderMap, access: &Access) -> Attempt {
        let key = headers.get(&IDEMPOTENCY_KEY).map(HeaderValue::as_bytes);
        self.node.begin_attempt(key, access.caller().read_only)
    }

    /// `None` is for HTTP/2 to refuse the request's stream.
    pub async fn answer(&self, request: Judged, body: RequestBody) -> Option<Reply> {
        let mut reply = self.admission.answer(request.received, body).await?;
        if let Some(origin) = request.origin {
            origin.disclose(reply.headers_mut());
        }
        Some(reply)
    }

    fn judge(
        &self,
        head: Parts,
        candidate: Option<Candidate>,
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
        let not_after_s = check_in_time(&head.headers)?;
        let (headers, connection) = (&head.headers, open.connection().clone());
        let access = |database: Option<&DatabaseName>| {
            let access = self.guard.admit_bearer(headers, connection.client())?;
            access.stands(&self.node, database)?;
            Ok::<_, Problem>(access.by(connection.tag(), connection.pauses()).dated(not_after_s))
        };
        type Needs = fn(&Access, &DatabaseName) -> Result<Account, Denied>;
        let mut pass = |name: DatabaseName, needs: Needs| {
            let access = access(Some(&name))?;
            let holder = self.admission.charge(open, &needs(&access, &name)?)?;
            Ok::<_, Problem>(Pass { access, holder })
        };
        let route = Route::find(&head.method, head.uri.path())?;
        parts::check(&route, &head)?;
        let read = read_mode(headers)?;
        Ok(match route {
            Route::Hrana(name, endpoint) if is_tail(headers) => {
                let pass = pass(name, Access::read)?;
                let read = pass.access.read_mode(read);
                Job::Tail(pass, endpoint, wait_of_tail(headers)?, read)
            }
            Route::Hrana(name, endpoint) => {
                let pass = pass(name, Access::read)?;
                let sql = SqlHead {
                    endpoint,
                    idempotency_key: idempotency_key(headers, &pass.access)?,
                    read: pass.access.read_mode(read),
                    leasing: leasing::in_headers(headers)?,
                    wants_route: headers.contains_key(&ROOST_ROUTE),
                    finite_floats: endpoint != Endpoint::Cursor && is_rust_client(headers),
                    drops_errors: endpoint != Endpoint::Cursor && is_python_client(headers),
                    is_direct: !connection.is_multiplexed() && is_direct_rust_client(headers),
                    attempt: candidate
                        .map_or_else(|| self.begin_attempt(headers, &pass.access), |it| it.attempt),
                };
                Job::Sql(pass, sql)
            }
            Route::Describe(name) if socket::is_asked_for(&head) => {
                Job::Answered(socket::accept(name, head, read, &connection)?)
            }
            Route::Describe(name) => {
                let pass = pass(name, Access::read)?;
                let read = pass.access.read_mode(read);
                Job::Describe(pass, wait_in(head.uri.query().unwrap_or_default())?, read)
            }
            Route::History(name) => {
                let pass = pass(name, Access::read)?;
                let read = pass.access.read_mode(read);
                Job::History(pass, read)
            }
            Route::LeaseState(name) => {
                let pass = pass(name, Access::read)?;
                let read = pass.access.read_mode(read);
                Job::LeaseState(pass, leasing::name_in(head.uri.query().unwrap_or_default())?, read)
            }
            Route::Lease(name) => {
                let pass = pass(name, Access::read)?;
                let key = idempotency_key(headers, &pass.access)?;
                Job::Lease(pass, key)
            }
            Route::Settle(name) => {
                let pass = pass(name, Access::read)?;
                let key = idempotency_key(headers, &pass.access)?.filter(|_| not_after_s.is_some());
                Job::Settle(pass, key.ok_or(Problem::BadSettlement)?)
            }
            Route::Restore(name) => {
                let pass = pass(name, Access::rewind)?;
                let key = idempotency_key(headers, &pass.access)?;
                Job::Restore(pass, key)
            }
            Route::Whole(mut operation, name) => {
                if let Operation::Export(point) = &mut operation {
                    *point = point::in_query(head.uri.query().unwrap_or_default())?;
                }
                let pass = match operation {
                    Operation::Export(None) | Operation::Fork => pass(name, Access::read),
                    Operation::Export(Some(_)) => pass(name, Access::rewind),
                    Operation::Delete | Operation::DeleteAt(_) | Operation::Import => {
                        pass(name, Access::replace)
                    }
                }?;
                let key = idempotency_key(headers, &pass.access)?;
                Job::Whole(pass, operation, key)
            }
            Route::Changes => {
                let (access, mut query) = (access(None)?, changes_in(head.uri.query())?);
                let account;
                (query.names, account) = access.names(&query.names.prefix)?;
                let holder = self.admission.charge(open, &account)?;
                Job::Changes(Pass { access, holder }, Box::new(query))
            }
            Route::Due => {
                let (access, mut query) = (access(None)?, due_in(head.uri.query())?);
                let account;
                (query.names, account) = access.names(&query.names.prefix)?;
                let holder = self.admission.charge(open, &account)?;
                Job::Due(Pass { access, holder }, Box::new(query))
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
            Route::Health => {
                Job::Answered(json_reply(&json!({ "ok": true, "now": UnixTime::now().0 })))
            }
            Route::Ready | Route::Version => Job::Answered(json_reply(&json!({ "ok": true }))),
        })
    }
}
