//! The requests of one HTTP/2 connection: when each is given a task, and when its refusal is sent.

use std::collections::VecDeque;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use h2::{Reason, RecvStream};
use http::request::Parts;
use roost_memory::tuning::LOOK_AT_CLIENTS_EVERY;
use roost_node::Ruling;
use roost_protocol::scheduler::tuning::cpu::SURPLUS_HELD;
use tokio::time::{Instant, Sleep, sleep};

use super::exchange::{Exchange, Responder};
use super::inflow::Inflow;
use super::lobby::{Lobby, PackedHead, Waiting};
use super::meter::ROUND_FRAMES;
use crate::accept::turns::Executor;
use crate::base::body::RequestBody;
use crate::base::limits::MAX_STREAMS;
use crate::base::reply::Reply;

/// What answers requests. Only [`Self::answer`] has a task, so the rest must not wait.
pub trait Service: Send + Sync + 'static {
    /// A request that may have to wait, or be surplus.
    type Candidate: Send;
    /// A request that has been judged. It pays for itself.
    type Request: Send + 'static;

    /// `None` unless there is an overload, and this is a POST that it could hold up.
    fn screen(&self, head: &Parts) -> Option<Self::Candidate>;

    /// `body` is `None` until all of it has come. The request may have lain unread for the time `behind`.
    fn weigh(
        &self,
        candidate: &mut Self::Candidate,
        body: Option<&[u8]>,
        behind: Duration,
    ) -> Ruling;

    /// For one that must wait although its body has come. It pays for the `bytes` that are kept of it.
    fn hold(candidate: &mut Self::Candidate, bytes: usize);

    fn poll_call(candidate: &mut Self::Candidate, context: &mut Context<'_>) -> Poll<()>;

    fn receive(&self, head: Parts, candidate: Option<Self::Candidate>) -> Self::Request;

    /// `None` refuses it as surplus.
    fn answer(
        &self,
        request: Self::Request,
        body: RequestBody,
    ) -> impl Future<Output = Option<Reply>> + Send;
}

pub struct Requests<S: Service> {
    service: Arc<S>,
    executor: Executor,
    /// Those whose bodies have yet to end. The connection pays for them.
    coming: Lobby<S::Candidate>,
    /// Those that wait to be called.
    held: Lobby<S::Candidate>,
    /// All that is left of surplus requests, with when each one's client is to be told.
    refused: VecDeque<(Instant, Responder)>,
    /// Those that their own tasks have found surplus.
    sent_back: (UnboundedSender<Responder>, UnboundedReceiver<Responder>),
    gets_trailers: bool,
    next_look: Option<Pin<Box<Sleep>>>,
    /// No round since then has read all that there was.
    behind_since: Option<Instant>,
    pub round: Round,
}

pub struct Round {
    began: Instant,
    /// For more refusals. Their connection pays, and may be a proxy's. So long before they could get
    /// it cut, the oldest are sent early.
    has_room: bool,
    pub tasks: usize,
}

impl Round {
    pub fn new(has_room: bool) -> Self {
        Self { began: Instant::now(), has_room, tasks: 0 }
    }
}

impl<S: Service> Requests<S> {
    pub fn new(service: Arc<S>, executor: Executor) -> Self {
        Self {
            service,
            executor,
            coming: Lobby::new(|Waiting { inflow, .. }, context| {
                inflow.take_in(context.waker());
                inflow.ending().is_some() || inflow.short().is_none()
            }),
            held: Lobby::new(|Waiting { candidate, responder, .. }, context| {
                responder.poll_reset(context).is_ready()
                    || S::poll_call(candidate, context).is_ready()
            }),
            refused: VecDeque::new(),
            gets_trailers: false,
            sent_back: unbounded(),
            next_look: None,
            behind_since: None,
            round: Round::new(true),
        }
    }

    pub fn handle_request(&mut self, request: http::Request<RecvStream>, responder: Responder) {
        let (head, body) = request.into_parts();
        let mut inflow = Inflow::new(body);
        inflow.take_in(Waker::noop());
        let Some(mut candidate) = self.service.screen(&head) else {
            return self.begin(head, None, inflow, responder);
        };
        let (since, is_whole) = (self.round.began, inflow.ending().is_some());
        match self.weigh(&mut candidate, &mut inflow, since) {
            None => {}
            Some(Ruling::Surplus) => self.refuse(responder, is_whole),
            Some(Ruling::Wait) if is_whole || self.make_room_to_wait() => {
                let head = PackedHead::new(&head);
                let waiting = Waiting { head, candidate, inflow, responder, since };
                if is_whole { self.hold(waiting) } else { self.coming.add(waiting) }
            }
            Some(_) => self.begin(head, Some(candidate), inflow, responder),
        }
    }

    /// `None` if its body has broken off. One with a long body begins, and its own task decides.
    fn weigh(
        &self,
        candidate: &mut S::Candidate,
        inflow: &mut Inflow,
        head_came: Instant,
    ) -> Option<Ruling> {
        let is_whole = inflow.ending().transpose().ok()?.is_some();
        let Some(body) = inflow.short() else { return Some(Ruling::Begin) };
        // A client that is itself behind sends a body long after its head.
        let behind = self.round.began - head_came.min(self.behind_since.unwrap_or(head_came));
        Some(self.service.weigh(candidate, is_whole.then_some(body), behind))
    }

    fn hold(&mut self, mut waiting: Waiting<S::Candidate>) {
        let bytes = waiting.held_bytes();
        S::hold(&mut waiting.candidate, bytes);
        self.held.add(Waiting { since: self.round.began, ..waiting });
    }

    /// When memory is short, a body that is slow to come loses its place, as it would in a task. A client
    /// that is so far behind would never catch up if each of its heads were given one.
    fn make_room_to_wait(&mut self) -> bool {
        let Executor(_, connection) = &self.executor;
        if connection.may_take_more() {
            return true;
        }
        let slow = self.coming.next_older_than(LOOK_AT_CLIENTS_EVERY, self.round.began);
        slow.map(|mut slow| slow.responder.send_reset(Reason::REFUSED_STREAM)).is_some()
    }

    fn end_wait_for_body(&mut self, mut waiting: Waiting<S::Candidate>) {
        let is_whole = waiting.inflow.ending().is_some();
        match self.weigh(&mut waiting.candidate, &mut waiting.inflow, waiting.since) {
            None => {}
            Some(Ruling::Surplus) => self.refuse(waiting.responder, is_whole),
            Some(Ruling::Wait) if is_whole => self.hold(waiting),
            Some(_) => self.begin_unless_gone(waiting),
        }
    }

    fn begin_unless_gone(&mut self, waiting: Waiting<S::Candidate>) {
        let Waiting { head, candidate, inflow, mut responder, .. } = waiting;
        if !is_reset(&mut responder) {
            match head.unpack() {
                Some(head) => self.begin(head, Some(candidate), inflow, responder),
                None => responder.send_reset(Reason::PROTOCOL_ERROR),
            }
        }
    }

    fn begin(
        &mut self,
        head: Parts,
        candidate: Option<S::Candidate>,
        inflow: Inflow,
        responder: Responder,
    ) {
        let Executor(_, connection) = &self.executor;
        let (mut exchange, body) = Exchange::new(&head, inflow, responder, connection);
        let request = self.service.receive(head, candidate);
        let (service, send_back) = (self.service.clone(), self.sent_back.0.clone());
        self.round.tasks += 1;
        self.executor.execute(async move {
            if exchange.run(pin!(service.answer(request, body))).await {
                drop(send_back.unbounded_send(exchange.into_responder()));
            }
        });
    }

    /// From now on, no refusal is held back while its stream could still get trailers.
    pub fn beware_of_trailers(&mut self) {
        if !std::mem::replace(&mut self.gets_trailers, true) {
            self.refused.drain(..).for_each(|(_, mut it)| it.send_reset(Reason::REFUSED_STREAM));
        }
    }

    /// The library drops the rest of its body as that comes.
    fn refuse(&mut self, mut responder: Responder, has_ended: bool) {
        if self.gets_trailers && !has_ended {
            return responder.send_reset(Reason::REFUSED_STREAM);
        }
        // A refusal that is held back takes one of its client's streams.
        let most = if self.round.has_room { MAX_STREAMS * 3 / 4 } else { 8 * ROUND_FRAMES };
        if self.refused.len() >= most
            && let Some((_, mut oldest)) = self.refused.pop_front()
        {
            oldest.send_reset(Reason::REFUSED_STREAM);
        }
        self.refused.push_back((self.round.began + SURPLUS_HELD, responder));
    }

    /// For after the library has read, and has handed over its new requests.
    pub fn end_round(&mut self, has_more: bool, context: &mut Context<'_>) {
        let now = self.round.began;
        self.behind_since = has_more.then(|| self.behind_since.unwrap_or(now));
        while let Poll::Ready(Some(responder)) = self.sent_back.1.poll_next_unpin(context) {
            self.refuse(responder, false);
        }
        // The library has news of bodies only while this task runs it.
        while let Some(waiting) = self.coming.next_ready(Waker::noop()) {
            self.end_wait_for_body(waiting);
        }
        // One whose client stays needs a task, to count as patient and to be timed out. While the connection
        // is behind, all seem to stay, since their resets are unread. Tasks for them would keep it behind.
        let behind = self.behind_since.map_or(Duration::ZERO, |since| now - since);
        let longest = SURPLUS_HELD + behind.min(2 * SURPLUS_HELD);
        while let Some(waiting) = (self.held.next_older_than(longest, now))
            .or_else(|| self.held.next_ready(context.waker()))
        {
            self.begin_unless_gone(waiting);
        }
        if self.next_look.take_if(|look| look.as_mut().poll(context).is_ready()).is_some() {
            self.begin_the_late();
        }
        let is_over = |(due, responder): &mut (Instant, _)| *due <= now || is_reset(responder);
        while let Some((_, mut responder)) = self.refused.pop_front_if(is_over) {
            // The library sends nothing for a stream that its client has reset.
            responder.send_reset(Reason::REFUSED_STREAM);
        }
        if self.refused.is_empty() {
            self.refused = VecDeque::new();
        }
        if self.next_look.is_none() && self.is_flooded() {
            self.next_look = Some(Box::pin(sleep(LOOK_AT_CLIENTS_EVERY)));
            context.waker().wake_by_ref();
        }
    }

    /// A request needs a task to be timed out. Few get one at a time, or a client that is far behind would stay so.
    fn begin_the_late(&mut self) {
        for _ in 0..ROUND_FRAMES {
            let late = self.coming.next_older_than(SURPLUS_HELD, self.round.began);
            let Some(waiting) = late else { return };
            self.end_wait_for_body(waiting);
        }
    }

    pub fn is_flooded(&self) -> bool {
        self.coming.len() + self.held.len() + self.refused.len() > 0
    }

    /// Of the library's, for the streams that have no tasks. Nothing is queued for those, so each takes half of one.
    pub fn places(&self) -> usize {
        (self.coming.len() + self.held.len() + self.refused.len()) / 2
    }

    pub fn held_bytes(&self) -> usize {
        self.coming.held_bytes()
            + self.coming.own_bytes()
            + self.held.own_bytes()
            + self.refused.capacity() * size_of::<(Instant, Responder)>()
    }
}

fn is_reset(responder: &mut Responder) -> bool {
    responder.poll_reset(&mut Context::from_waker(Waker::noop())).is_ready()
}
