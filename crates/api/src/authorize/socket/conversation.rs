//! One socket's life: listening, answering, and when and how it ends.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream, Stream, StreamExt};
use roost_format::Tenant;
use roost_hrana::socket::{
    ClientMessage, CloseCode, Farewell, Frame, MAX_MESSAGE_BYTES, Request, hello_answer,
};
use roost_memory::tuning::{LOOK_AT_CLIENTS_EVERY, UNPAID_REQUEST_BYTES};
use roost_memory::{Cause, Charge, Use};
use roost_node::Caller;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};
use tokio_util::sync::CancellationToken;

use super::wire::Wire;
use super::work::Work;
use crate::base::connections::{Connection, OpenRequest};
use crate::base::problem::Problem;

/// Shorter than load balancers' idle timeouts. Tokens and cursors are looked at this often too.
const PING_PERIOD: Duration = Duration::from_secs(30);
/// One rule ends clients that have vanished, that dribble a message, and that do not read.
const MAX_UNANSWERED_PINGS: u32 = 2;
/// In a drain, how long a socket may wait for a moment when closing it would lose nothing.
const DRAIN_GRACE: Duration = Duration::from_secs(3);
/// All that a client with no token can make us hold, of its message and our pongs together.
const MAX_HELLO_BYTES: usize = 16 << 10;
/// A socket that holds more is watched as a slow body is.
const LITTLE_BYTES: usize = 32 << 10;
/// A socket gives up its [turn](crate::accept::turns) once it has taken so many.
const FRAMES_IN_A_TURN: usize = 128;

pub struct Conversation<'a, S> {
    wire: Wire<S>,
    work: Work<'a>,
    /// For its messages, streams and stored SQL. Without those it is like any idle connection. The database
    /// pays only from the first hello that is admitted, since anyone can put its name in a URL.
    charge: Option<Charge>,
    /// The handshake, which lasts as long as the socket. It pays until there is a `charge`.
    handshake: OpenRequest,
    /// By the latest hello.
    admitted: Option<(Caller, Tenant)>,
    unanswered_pings: u32,
    /// Since it last gave up its turn.
    frames: usize,
}

/// What seldom happens to a socket.
#[derive(Clone)]
enum News {
    EchoWanted(Frame),
    Deficit,
    RulesChanged,
    PingDue,
    DrainBegan,
    GraceOver,
}

enum Ending {
    Broken,
    Theirs(Farewell),
    Ours(Farewell),
}

impl From<Farewell> for Ending {
    fn from(farewell: Farewell) -> Self {
        Self::Ours(farewell)
    }
}

impl<'a, S: AsyncRead + AsyncWrite> Conversation<'a, S> {
    pub fn new(wire: Wire<S>, work: Work<'a>, connection: &Arc<Connection>) -> Self {
        let mut handshake = connection.begin_request();
        handshake.hold(MAX_HELLO_BYTES);
        Self { wire, work, charge: None, handshake, admitted: None, unanswered_pings: 0, frames: 0 }
    }

    pub async fn run(mut self, draining: &CancellationToken) {
        let cut = self.handshake.connection().cut().clone();
        let ended = cut.run_until_cancelled(self.converse(draining)).await;
        let Err(ending) = ended.unwrap_or(Err(Ending::Broken));
        self.work.session.abandon();
        self.work.echo.stop_listening();
        let farewell = match ending {
            Ending::Broken => None,
            Ending::Theirs(farewell) => Some(farewell),
            Ending::Ours(farewell) => {
                tracing::debug!(?farewell, "closing a socket");
                self.answer_the_rest().await.ok().map(|()| farewell)
            }
        };
        let part = async {
            let wire = self.wire;
            if let Some(farewell) = farewell {
                cut.run_until_cancelled(wire.part(farewell)).await;
            }
        };
        tokio::join!(part, self.work.finish());
    }

    async fn converse(&mut self, draining: &CancellationToken) -> Result<Infallible, Ending> {
        let mut looks = interval_at(Instant::now() + LOOK_AT_CLIENTS_EVERY, LOOK_AT_CLIENTS_EVERY);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let going_away =
            || CloseCode::GoingAway.because("this node is stopping, or was paused; use another");
        let (mut news, mut is_draining) = (self.news(draining), false);
        loop {
            if self.frames >= FRAMES_IN_A_TURN {
                self.frames = 0;
                tokio::task::yield_now().await;
            }
            self.work.until_rules_are_fresh().await;
            if self.wire.has_input() {
                self.listen()?;
                self.count_memory().await?;
            }
            if !self.wire.is_backlogged() {
                self.work.begin_calls();
            }
            self.speak();
            if self.wire.has_input() && self.has_room() {
                continue;
            }
            if is_draining && self.work.session.is_quiet() && self.wire.is_between_messages() {
                return Err(going_away().into());
            }
            let holds_much = self.memory_bytes() > LITTLE_BYTES;
            tokio::select! {
                moved = self.wire.transfer() => moved.or(Err(Ending::Broken))?,
                () = self.work.end_call() => {}
                _ = looks.tick(), if holds_much => self.check_hoarding()?,
                Some(news) = news.next() => match news {
                    News::EchoWanted(ping) => self.wire.send(&ping),
                    News::Deficit if self.memory_bytes() > UNPAID_REQUEST_BYTES => self.check_hoarding()?,
                    News::RulesChanged if self.work.token.is_some() => self.check_token()?,
                    News::Deficit | News::RulesChanged => {}
                    News::PingDue => self.tick()?,
                    News::DrainBegan => is_draining = true,
                    News::GraceOver => return Err(going_away().into()),
                },
            }
        }
    }

    /// Each source is polled only when it has woken, so a message takes none of their locks.
    fn news<'b>(&self, draining: &'b CancellationToken) -> impl Stream<Item = News> + use<'b, S> {
        fn changes<'b>(watched: watch::Receiver<()>, news: News) -> BoxStream<'b, News> {
            let next = async |mut it: watch::Receiver<()>| Some((it.changed().await.ok()?, it));
            stream::unfold(watched, next).map(move |()| news.clone()).boxed()
        }
        let after = async |time, news| {
            sleep(time).await;
            news
        };
        let drain = stream::once(draining.cancelled()).map(|()| News::DrainBegan);
        let echoes =
            stream::unfold(self.work.echo.clone(), async |it| Some((it.next_ping().await, it)));
        stream::select_all([
            echoes.map(News::EchoWanted).boxed(),
            changes(self.work.deficits(), News::Deficit),
            changes(self.work.rule_changes(), News::RulesChanged),
            stream::repeat(News::PingDue).then(move |news| after(PING_PERIOD, news)).boxed(),
            drain.chain(stream::once(after(DRAIN_GRACE, News::GraceOver))).boxed(),
        ])
    }

    /// So a client that is sent a farewell knows that what has no answer was not executed.
    async fn answer_the_rest(&mut self) -> std::io::Result<()> {
        loop {
            self.work.begin_calls();
            self.speak();
            if !self.work.has_calls() {
                return Ok(());
            }
            tokio::select! {
                moved = self.wire.transfer() => moved?,
                () = self.work.end_call() => {}
            }
        }
    }

    /// A full socket is read on for a COMMIT or a pong, for as long as its tenant has memory to spare.
    fn has_room(&self) -> bool {
        let session = &self.work.session;
        let can_spare =
            || self.charge.as_ref().is_some_and(|it| it.holder().can_spare(LITTLE_BYTES));
        let awaits_more = || session.may_wait_for_a_commit() || self.work.echo.awaits_pong();
        (session.has_room() || awaits_more() && can_spare()) && !self.wire.is_backlogged()
    }

    /// Takes all that has arrived before any of it is begun, so that it can share calls.
    fn listen(&mut self) -> Result<(), Ending> {
        while self.has_room() {
            let max_bytes =
                if self.work.token.is_some() { MAX_MESSAGE_BYTES } else { MAX_HELLO_BYTES };
            let Some(frame) = self.wire.next_frame(max_bytes)? else { break };
            self.frames += 1;
            if self.wire.is_between_messages() {
                self.unanswered_pings = 0;
            }
            match frame {
                Frame::Text(text) => self.handle_message(&text)?,
                Frame::Ping(payload) => self.wire.send(&Frame::Pong(payload)),
                Frame::Pong(payload) => self.work.echo.handle_pong(&payload),
                Frame::Close(farewell) => return Err(Ending::Theirs(farewell)),
            }
        }
        Ok(())
    }

    fn handle_message(&mut self, text: &str) -> Result<(), Farewell> {
        match ClientMessage::parse(text).map_err(|error| CloseCode::Malformed.because(error))? {
            ClientMessage::Hello { token } => {
                self.work.token = Some(token);
                let admitted = self.work.caller().map_err(Problem::into_refusal);
                self.wire.send_message(&hello_answer(admitted.as_ref().map(drop)));
                let (caller, tenant) =
                    admitted.map_err(|denied| CloseCode::Policy.because(denied.message))?;
                self.handshake.connection().belongs_to(&tenant);
                let holder = self.work.memory_of(tenant.clone());
                self.admitted = Some((caller, tenant));
                self.handshake.hold(0);
                self.charge.get_or_insert_with(|| holder.charge(Use::Requests, 0)).move_to(&holder);
                Ok(())
            }
            ClientMessage::Request(..) if self.work.token.is_none() => {
                Err(CloseCode::Protocol.because("the first message must be a hello"))
            }
            ClientMessage::Request(id, request) => {
                // A cursor's rows are here already, so no call would check the token.
                if let (Request::FetchCursor { .. }, Some(admitted)) = (&request, &self.admitted) {
                    self.work
                        .check_stands(admitted)
                        .map_err(|why| CloseCode::Policy.because(why))?;
                }
                self.work.session.handle_request(id, request)
            }
        }
    }

    fn speak(&mut self) {
        while let Some(answer) = self.work.session.poll_answer() {
            self.wire.send_message(&answer);
        }
        // It is too late to refuse these, but they now hold back others.
        let bytes = self.memory_bytes();
        self.charge.iter_mut().for_each(|charge| charge.resize(bytes));
    }

    fn memory_bytes(&self) -> usize {
        self.wire.memory_bytes() + self.work.session.memory_bytes()
    }

    /// Nothing more is read while it waits for memory that its tenant is owed.
    async fn count_memory(&mut self) -> Result<(), Farewell> {
        let bytes = self.memory_bytes();
        match &mut self.charge {
            Some(charge) => {
                // A refusal would end its transaction, for which the database's backlog may be waiting.
                charge.allow_overdraft(self.work.holds_connection());
                // As with bodies, unfinished messages must not get each finished one refused.
                if self.wire.unfinished_bytes() > LITTLE_BYTES && !charge.may_overdraw() {
                    let room = charge.holder().check_backlog(bytes, charge.bytes());
                    room.map_err(|refusal| CloseCode::TryLater.because(refusal))?;
                }
                let charged = charge.resize_or_wait(bytes, sleep).await;
                charged.map_err(|refusal| match refusal.cause {
                    Cause::TooLarge { .. } => {
                        CloseCode::TooLarge.because("it is more than this node can ever hold")
                    }
                    _ => CloseCode::TryLater.because(refusal),
                })
            }
            None if bytes <= MAX_HELLO_BYTES => Ok(()),
            None => Err(CloseCode::Policy.because("too much came before a hello")),
        }
    }

    fn check_token(&self) -> Result<(), Farewell> {
        self.work.caller().map(drop).map_err(|denied| CloseCode::Policy.because(denied))
    }

    fn check_hoarding(&self) -> Result<(), Farewell> {
        if self.charge.as_ref().is_some_and(|charge| charge.holder().is_hoarding()) {
            return Err(CloseCode::TryLater.because("the node is short of memory"));
        }
        Ok(())
    }

    fn tick(&mut self) -> Result<(), Farewell> {
        self.check_hoarding()?;
        if self.work.token.is_none() {
            return Err(CloseCode::Policy.because("no hello came"));
        }
        self.check_token()?;
        if self.unanswered_pings == MAX_UNANSWERED_PINGS {
            return Err(CloseCode::Policy.because("the client has stopped reading or writing"));
        }
        // While its requests keep us from reading, a client's silence is not its fault.
        if self.work.session.has_room() || !self.work.has_calls() {
            self.unanswered_pings += 1;
        }
        self.wire.send(&Frame::Ping(Vec::new()));
        self.work.session.expire_cursors();
        Ok(())
    }
}
