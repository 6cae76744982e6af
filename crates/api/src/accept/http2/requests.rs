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
use roost_protocol::scheduler::tuning::cpu::SURPLUS_HELD;
use roost_protocol::scheduler::tuning::memory::LOOK_AT_CLIENTS_EVERY;
use tokio::time::{Instant, Sleep, sleep};

use super::exchange::{Exchange, Refused, Responder};
use super::inflow::Inflow;
use super::lobby::{Lobby, PackedHead, Waiting};
use super::meter::ROUND_FRAMES;
use crate::accept::turns::Executor;
use crate::base::body::RequestBody;
use crate::base::limits::MAX_STREAMS;
use crate::base::reply::Reply;

/// What answers requests. Only [`Self::answer`] has a task, so the rest must not wait.
pub trait Service: Send + Sync + 'static {
    /// A request that may be surplus.
    type Candidate: Send;
    /// A request that has been judged. It pays for itself.
    type Request: Send + 'static;

    /// `None` unless there is a flood, and this is a POST that it could make surplus.
    fn screen(&self, head: &Parts) -> Option<Self::Candidate>;

    /// For the time `behind`, there has always been more to read on its connection.
    fn is_surplus(&self, candidate: &mut Self::Candidate, body: &[u8], behind: Duration) -> bool;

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
    lobby: Lobby<S::Candidate>,
    /// All that is left of surplus requests, with when each one's client is to be told.
    refused: VecDeque<(Instant, Responder)>,
    /// Those that their own tasks have found surplus.
    sent_back: (UnboundedSender<Refused>, UnboundedReceiver<Refused>),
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
        let (lobby, refused, round) = (Lobby::new(), VecDeque::new(), Round::new(true));
        Self {
            service,
            executor,
            lobby,
            refused,
            sent_back: unbounded(),
            next_look: None,
            behind_since: None,
            round,
        }
    }

    pub fn handle_request(&mut self, request: http::Request<RecvStream>, responder: Responder) {
        let (head, body) = request.into_parts();
        let mut inflow = Inflow::new(body);
        inflow.take_in(Waker::noop());
        let Some(candidate) = self.service.screen(&head) else {
            return self.begin(head, None, inflow, responder);
        };
        if inflow.ending().is_none() && inflow.short().is_some() && self.make_room_to_wait() {
            let request = Some((candidate, PackedHead::new(&head)));
            self.lobby.add(Waiting { inflow, responder, request }, self.round.began);
        } else {
            self.decide(|| Some(head), candidate, inflow, responder);
        }
    }

    /// When memory is short, a body that is slow to come loses its place, as it would in a task. A client
    /// that is so far behind would never catch up if each of its heads were given one.
    fn make_room_to_wait(&mut self) -> bool {
        let Executor(_, connection) = &self.executor;
        if connection.may_take_more() {
            return true;
        }
        let slow = self.lobby.next_older_than(LOOK_AT_CLIENTS_EVERY, self.round.began);
        slow.map(|mut slow| slow.responder.send_reset(Reason::REFUSED_STREAM)).is_some()
    }

    /// For a request that waits no longer for its body. If that is not whole, its own task will decide.
    fn decide(
        &mut self,
        head: impl FnOnce() -> Option<Parts>,
        mut candidate: S::Candidate,
        mut inflow: Inflow,
        mut responder: Responder,
    ) {
        let behind = self.round.began - self.behind_since.unwrap_or(self.round.began);
        match (inflow.ending(), inflow.short()) {
            (Some(Err(_)), _) => {}
            (Some(Ok(())), Some(body)) if self.service.is_surplus(&mut candidate, body, behind) => {
                self.refuse(responder);
            }
            _ => match head() {
                Some(head) => self.begin(head, Some(candidate), inflow, responder),
                None => responder.send_reset(Reason::PROTOCOL_ERROR),
            },
        }
    }

    fn end_wait(&mut self, Waiting { inflow, mut responder, request }: Waiting<S::Candidate>) {
        match request {
            Some((candidate, head)) => self.decide(|| head.unpack(), candidate, inflow, responder),
            None if inflow.ending().is_some() => self.refuse(responder),
            None => responder.send_reset(Reason::REFUSED_STREAM),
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
                drop(send_back.unbounded_send(exchange.into_refused()));
            }
        });
    }

    /// Its body must have ended, or the library would keep its trailers.
    fn refuse(&mut self, responder: Responder) {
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
        while let Poll::Ready(Some(Refused(responder, mut inflow))) =
            self.sent_back.1.poll_next_unpin(context)
        {
            inflow.iter_mut().for_each(|inflow| inflow.take_in(Waker::noop()));
            match inflow.filter(|inflow| inflow.ending().is_none()) {
                Some(inflow) => self.lobby.add(Waiting { inflow, responder, request: None }, now),
                None => self.refuse(responder),
            }
        }
        while let Some(waiting) = self.lobby.next_ready() {
            self.end_wait(waiting);
        }
        if self.next_look.take_if(|look| look.as_mut().poll(context).is_ready()).is_some() {
            self.begin_the_late();
        }
        let is_over = |(due, responder): &mut (Instant, Responder)| {
            *due <= now || responder.poll_reset(&mut Context::from_waker(Waker::noop())).is_ready()
        };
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
            let late = self.lobby.next_older_than(SURPLUS_HELD, self.round.began);
            let Some(waiting) = late else { return };
            self.end_wait(waiting);
        }
    }

    pub fn is_flooded(&self) -> bool {
        self.lobby.len() + self.refused.len() > 0
    }

    /// Of the library's, for the streams that have no tasks. Nothing is queued for those, so each takes half of one.
    pub fn places(&self) -> usize {
        (self.lobby.len() + self.refused.len()) / 2
    }

    pub fn held_bytes(&self) -> usize {
        self.lobby.held_bytes() + self.refused.capacity() * size_of::<(Instant, Responder)>()
    }
}
