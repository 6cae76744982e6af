//! A socket's calls to the node. They outlast its connection, to let go of its transactions.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roost_format::{DatabaseName, Tenant};
use roost_hrana::socket::{Call, MissedPong, Session, StreamId, has_unkept};
use roost_memory::Holder;
use roost_node::{
    Account, Caller, Failure, Leasing, ReadMode, Request, baton_holds_connection, long_wait,
};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::echo::Echo;
use crate::admit::socket_call;
use crate::authorize::authorizer::Authorizer;
use crate::base::connections::Connection;
use crate::base::problem::Problem;

pub struct Work<'a> {
    authorizer: &'a Authorizer,
    name: DatabaseName,
    read: Option<ReadMode>,
    leasing: Option<Box<Leasing>>,
    connection: Arc<Connection>,
    /// From the latest hello, once there has been one.
    pub token: Option<Option<String>>,
    pub session: Session,
    pub echo: Echo,
    /// Each is a task, since SQL runs in its caller's and streams should run side by side.
    calls: JoinSet<Ended>,
    /// Only a baton's own caller can close its stream, and a hello may since have named another.
    holders: BTreeMap<StreamId, (Caller, Tenant)>,
    /// Dropping one ends its stream's wait for a pong. A close or a further statement tells as much as that would.
    doubts: BTreeMap<StreamId, DropGuard>,
}

struct Ended {
    stream: StreamId,
    holder: (Caller, Tenant),
    outcome: Result<Bytes, Failure>,
    /// If so, a close that would fail the call may have been sent with it, and still be on its way.
    missed_pong: Option<MissedPong>,
}

impl<'a> Work<'a> {
    pub fn new(
        authorizer: &'a Authorizer,
        name: DatabaseName,
        read: Option<ReadMode>,
        leasing: Option<Box<Leasing>>,
        connection: Arc<Connection>,
    ) -> Self {
        let (session, echo, calls, holders, doubts) = Default::default();
        Self {
            authorizer,
            name,
            read,
            leasing,
            connection,
            token: None,
            session,
            echo,
            calls,
            holders,
            doubts,
        }
    }

    pub fn memory_of(&self, tenant: Tenant) -> Holder {
        self.authorizer.node.memory().holder(&Account { tenant, database: self.name.clone() })
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    /// Whether the owner keeps a connection for one of its streams, as it does for a transaction.
    pub fn holds_connection(&self) -> bool {
        !self.holders.is_empty()
    }

    /// Asked afresh for each call, since tokens expire and are revoked.
    pub fn caller(&self) -> Result<(Caller, Tenant), Problem> {
        Ok(self.caller_and_mode()?.0)
    }

    fn caller_and_mode(&self) -> Result<((Caller, Tenant), Option<ReadMode>), Problem> {
        let node = &self.authorizer.node;
        let token = self.token.as_ref().and_then(Option::as_deref);
        let access = self.authorizer.guard.admit(token, self.connection.client())?;
        access.stands(node, Some(&self.name))?;
        let read = access.read_mode(self.read);
        Ok((access.by(self.connection.tag(), self.connection.pauses()).sql(&self.name)?, read))
    }

    /// Fails if an operator has stopped a caller that was admitted.
    pub fn check_stands(&self, (caller, tenant): &(Caller, Tenant)) -> Result<(), Failure> {
        self.authorizer.node.authorize(*caller, Some(tenant))
    }

    pub async fn until_rules_are_fresh(&self) {
        self.authorizer.node.until_rules_are_fresh().await;
    }

    pub fn rule_changes(&self) -> watch::Receiver<()> {
        self.authorizer.node.rule_changes()
    }

    pub fn deficits(&self) -> watch::Receiver<()> {
        self.authorizer.deficit.subscribe()
    }

    pub fn begin_calls(&mut self) {
        self.doubts.retain(|&stream, _| self.session.is_close_in_doubt(stream));
        while let Some(call) = self.session.poll_call() {
            let Call { stream, endpoint, body, is_release, may_precede_close } = call;
            let holder = is_release.then(|| self.holders.remove(&stream)).flatten();
            // Nothing that has happened since, such as a pause, keeps it from letting go.
            let holder =
                holder.map(|(caller, tenant)| (Caller { admitted: None, ..caller }, tenant));
            match holder.map_or_else(|| self.caller_and_mode(), |it| Ok((it, self.read))) {
                Ok(((caller, tenant), read)) => {
                    let (node, name) = (self.authorizer.node.clone(), self.name.clone());
                    let memory = self.memory_of(tenant.clone());
                    let request = Request {
                        name,
                        tenant: tenant.clone(),
                        caller,
                        endpoint,
                        body,
                        idempotency_key: None,
                        read,
                        leasing: self.leasing.clone(),
                    };
                    let echo = self.echo.clone();
                    let doubt = may_precede_close.then(CancellationToken::new);
                    self.doubts.extend(doubt.clone().map(|it| (stream, it.drop_guard())));
                    self.calls.spawn(long_wait(async move {
                        let outcome = socket_call::run(&node, &memory, request, is_release).await;
                        let missed_pong = match doubt {
                            Some(doubt) if outcome.as_deref().is_ok_and(has_unkept) => {
                                echo.round_trip(doubt).await.err()
                            }
                            _ => None,
                        };
                        Ended { stream, holder: (caller, tenant), outcome, missed_pong }
                    }));
                }
                Err(denied) => {
                    self.session.handle_outcome(stream, Err(denied.into_refusal()), |_| false);
                }
            }
        }
    }

    /// Never returns if there is none.
    pub async fn end_call(&mut self) {
        // A task is cancelled only when the runtime stops.
        let Some(Ok(Ended { stream, holder, outcome, missed_pong })) = self.calls.join_next().await
        else {
            return std::future::pending().await;
        };
        if let Some(missed) = missed_pong {
            self.session.handle_missed_pong(stream, missed);
        }
        if outcome.is_ok() {
            self.holders.remove(&stream);
        }
        let outcome = outcome.map_err(|failure| Problem::from(failure).into_refusal());
        self.session.handle_outcome(stream, outcome, |baton| {
            let holds = baton_holds_connection(baton);
            self.holders.extend(holds.then_some((stream, holder.clone())));
            holds
        });
    }

    /// A call is waited for and not dropped, because only its baton can end what it has begun.
    pub async fn finish(mut self) {
        self.begin_calls();
        while self.has_calls() {
            self.end_call().await;
            self.begin_calls();
            while self.session.poll_answer().is_some() {}
        }
    }
}
