//! One request, seen through to its end as a careful client would: attempts, keys and starting over.

use std::time::Duration;

use bytes::Bytes;
use http::HeaderValue;
use rand::RngExt;
use roost_format::DatabaseName;
use tokio::time::sleep_until;

use super::Shared;
use super::lane::Lane;
use crate::data::Recipe;
use crate::data::sql::{self, Statement};
use crate::history::{
    Complaint, DatabaseHistory, DatabaseId, FailedAttempt, Failure, NodeNo, Op, Outcome, RequestNo,
    Role, Seen, Time,
};
use crate::wire::{self, Error, Link, Message, Reply, Stream};
use crate::workload::{Clients, Reads};

/// After a quick refusal the client pauses for up to this share of its wait so far. That adds
/// little to any wait, and still keeps a long outage from becoming a storm of retries.
const PAUSE_SHARE: u32 = 8;
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

/// Of the invalid replies of one database, this many are quoted. The rest are only counted.
const MAX_COMPLAINTS: usize = 8;

pub struct Call<'a> {
    lane: &'a Lane<'a>,
    id: DatabaseId,
    name: DatabaseName,
    number: RequestNo,
    op: Op,
    due: Time,
    /// How many keys it has used: each step of an interactive transaction needs its own.
    keys: u32,
}

/// A reply, and the attempt that brought it.
struct Answer {
    node: NodeNo,
    sent: Time,
    reply: Reply,
}

/// Why a call ends without an answer.
enum Stop {
    GaveUp,
    TransactionLost,
    Invalid { node: NodeNo, text: String },
}

impl<'a> Call<'a> {
    pub fn new(lane: &'a Lane<'a>, database: &DatabaseHistory, number: RequestNo) -> Self {
        let request = &database.requests[number as usize];
        let (op, due) = (request.op, request.due);
        Self { lane, id: database.id, name: database.name.clone(), number, op, due, keys: 0 }
    }

    /// Tries until it is answered or too late, and says when it was answered.
    pub async fn complete(mut self) -> Option<Time> {
        let outcome = match self.op {
            // Boxed, as it is several times the size of the common case.
            Op::Interactive => Box::pin(self.interactive()).await,
            _ => self.batch().await,
        };
        self.finish(outcome)
    }

    /// Tries once, with no key.
    pub async fn probe(self, node: NodeNo) {
        let link = &self.lane.probe_links[usize::from(node)];
        let attempt = Attempt { node, link, commits: self.op.is_write(), key: None };
        let outcome = match self.attempt(attempt, self.transaction(), self.deadline()).await {
            Ok(answer) => self.outcome(&answer),
            Err(Error::Failed(_)) => Err(Stop::GaveUp),
            Err(Error::Invalid(text)) => Err(Stop::Invalid { node, text }),
        };
        self.finish(outcome);
    }

    async fn batch(&mut self) -> Result<Outcome, Stop> {
        let key = self.op.is_write().then(|| self.new_key());
        self.outcome(&self.deliver(key, self.op.is_write(), |call| call.transaction()).await?)
    }

    async fn interactive(&mut self) -> Result<Outcome, Stop> {
        loop {
            match self.three_steps().await {
                Err(Stop::TransactionLost) => self.pause(self.lane.now()).await,
                ended => return ended,
            }
        }
    }

    async fn three_steps(&mut self) -> Result<Outcome, Stop> {
        let began = self.lane.now();
        let begin = |call: &Self| {
            let mut statements = call.statements(Op::Head);
            statements.insert(0, Statement::plain("BEGIN IMMEDIATE"));
            wire::steps(None, &statements, Stream::KeepOpen)
        };
        let key = self.new_key();
        let opened = self.deliver(Some(key), false, begin).await?;
        let (head, owner) = self.observe(&opened, Op::Head, 1)?;
        // Its key may have fetched the reply of an earlier attempt, so it dates from the first.
        let read = Outcome::Answered { node: opened.node, sent: began, seen: head, owner };
        let (lane, id) = (self.lane, self.id);
        let record_read = || lane.call(id, Op::Head, Role::Inner, began).finish(Ok(read));
        // A provisional read holds only if its transaction commits, and is checked as of then.
        let is_provisional = lane.shared.workload.clients.reads == Some(Reads::Provisional);
        if !is_provisional {
            record_read();
        }

        let (key, baton) = (self.new_key(), opened.baton()?);
        let write =
            |call: &Self| wire::steps(Some(baton), &call.statements(call.op), Stream::KeepOpen);
        let written = self.deliver(Some(key), false, write).await?;
        let (seen, owner) = self.observe(&written, self.op, 0)?;
        let seen = Seen { digest: head.counter, ..seen };

        let (key, baton) = (self.new_key(), written.baton()?);
        let commit =
            |_: &Self| wire::steps(Some(baton), &[Statement::plain("COMMIT")], Stream::Close);
        let Answer { node, sent, .. } = self.deliver(Some(key), true, commit).await?;
        if is_provisional {
            record_read();
        }
        Ok(Outcome::Answered { node, sent, seen, owner })
    }

    /// Sends one pipeline to one node after another. The body is built anew each time, the same to
    /// the byte, so that a waiting request holds no copy of it.
    async fn deliver(
        &self,
        key: Option<HeaderValue>,
        commits: bool,
        body: impl Fn(&Self) -> Bytes,
    ) -> Result<Answer, Stop> {
        let mut last_node = None;
        loop {
            let now = self.lane.now();
            if now >= self.deadline() {
                return Err(Stop::GaveUp);
            }
            let node = self.pick_node(last_node, now);
            let link = &self.lane.links[usize::from(node)];
            let attempt = Attempt { node, link, commits, key: key.as_ref() };
            let deadline = self.deadline().min(now + self.lane.shared.workload.clients.attempt());
            match self.attempt(attempt, body(self), deadline).await {
                Ok(answer) => {
                    if let Some(route) = answer.reply.route {
                        self.lane.routes.borrow_mut().note_reply(self.id, node, route);
                    }
                    return Ok(answer);
                }
                Err(Error::Invalid(text)) => return Err(Stop::Invalid { node, text }),
                Err(Error::Failed(Failure::TransactionLost)) if self.op == Op::Interactive => {
                    return Err(Stop::TransactionLost);
                }
                Err(Error::Failed(_)) => {
                    self.lane.routes.borrow_mut().note_failure(node, self.lane.now());
                    self.pause(now).await;
                }
            }
            last_node = Some(node);
        }
    }

    /// A first attempt goes to the database's home, if that is known, and all others to the balancer.
    fn pick_node(&self, last_node: Option<NodeNo>, now: Time) -> NodeNo {
        match self.lane.routes.borrow().node_for(self.id, now) {
            Some(home) if last_node.is_none() => home,
            _ => self.lane.shared.balancer.pick(&mut *self.lane.rng.borrow_mut(), last_node),
        }
    }

    async fn attempt(
        &self,
        how: Attempt<'_>,
        body: Bytes,
        deadline: Time,
    ) -> Result<Answer, Error> {
        let Attempt { node, link, commits, key } = how;
        let sent = self.lane.now();
        let Shared { workload, options, .. } = self.lane.shared;
        let token = options.tokens.of_group(&workload.groups[usize::from(self.id.group)].name);
        let message = Message {
            database: &self.name,
            token,
            key,
            wants_route: workload.clients.routed,
            reads: workload.clients.reads.map(Reads::as_str),
            body,
        };
        let result = link.send(message, self.lane.instant(deadline)).await;
        if let Err(Error::Failed(failure)) = result {
            let (request, ended) = (self.number, self.lane.now());
            let failed = FailedAttempt { request, node, commits, failure, sent, ended };
            self.lane.database(self.id).failed_attempts.push(failed);
        }
        result.map(|reply| Answer { node, sent, reply })
    }

    /// The pause runs from when the attempt was `sent`, so there is none after a slow failure.
    async fn pause(&self, sent: Time) {
        let longest = (sent.since(self.due) / PAUSE_SHARE).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        let pause = self.lane.rng.borrow_mut().random_range(longest / 2..=longest);
        sleep_until(self.lane.instant(self.deadline().min(sent + pause))).await;
    }

    fn outcome(&self, answer: &Answer) -> Result<Outcome, Stop> {
        let (seen, owner) = self.observe(answer, self.op, 0)?;
        Ok(Outcome::Answered { node: answer.node, sent: answer.sent, seen, owner })
    }

    /// The state and the owner that a reply shows. The statements of `op` come after `skipped` others.
    fn observe(&self, answer: &Answer, op: Op, skipped: usize) -> Result<(Seen, NodeNo), Stop> {
        let invalid = |text| Stop::Invalid { node: answer.node, text };
        let results = answer.reply.results.get(skipped..).unwrap_or_default();
        let seen = wire::seen(op, results).map_err(invalid)?;
        let name = wire::owner(op, results);
        match name.and_then(|name| self.lane.shared.node_numbers.get(name)) {
            Some(&owner) => Ok((seen, owner)),
            None => Err(invalid(format!("the owner {name:?} is no node of this run"))),
        }
    }

    fn finish(self, outcome: Result<Outcome, Stop>) -> Option<Time> {
        let mut database = self.lane.database(self.id);
        let outcome = outcome.unwrap_or_else(|stop| {
            let Stop::Invalid { node, text } = stop else { return Outcome::Unanswered };
            if database.complaints.len() < MAX_COMPLAINTS {
                database.complaints.push(Complaint { request: self.number, node, text });
            }
            Outcome::Invalid
        });
        let request = &mut database.requests[self.number as usize];
        (request.done, request.outcome) = (self.lane.now(), outcome);
        request.seen().map(|_| request.done)
    }

    fn transaction(&self) -> Bytes {
        wire::transaction(self.op.is_write(), &self.statements(self.op))
    }

    fn statements(&self, op: Op) -> Vec<Statement> {
        sql::statements(&Recipe::new(self.lane.shared.workload, self.id), op, self.number)
    }

    /// As long as a UUID.
    fn new_key(&mut self) -> HeaderValue {
        self.keys += 1;
        let (nonce, DatabaseId { group, number }) = (self.lane.shared.nonce, self.id);
        let key =
            format!("{nonce:08x}-{group:02x}{number:08x}-{:08x}-{:07x}", self.number, self.keys);
        key.try_into().expect("hex digits are fit for a header")
    }

    fn deadline(&self) -> Time {
        self.due + Clients::GIVE_UP_AFTER
    }
}

struct Attempt<'a> {
    node: NodeNo,
    link: &'a Link,
    commits: bool,
    key: Option<&'a HeaderValue>,
}

impl Answer {
    fn baton(&self) -> Result<&str, Stop> {
        let missing =
            || Stop::Invalid { node: self.node, text: "no baton in a transaction".into() };
        self.reply.baton.as_deref().ok_or_else(missing)
    }
}
