//! A request's place among those in flight, from its admission until its answer is settled.

use std::sync::Arc;

use roost_format::TermId;
use roost_memory::{Holder, Use};

use crate::error::ExecuteError;
use crate::request::baton::{Hold, StreamId, invalid_baton};
use crate::request::{Request, RequestId};
use crate::state::streams::{Answer, Found, Held, Latest};
use crate::state::{Kept, Shared, State};
use crate::vfs::Connection;

pub enum Admitted {
    Repeat(Answer),
    /// With the connection that the stream held, if it still does.
    Run(Ticket, Option<Connection>),
}

/// Dropped unsettled, it leaves no trace of the request, and the stream's transaction is lost.
pub struct Ticket {
    caller: [u8; 17],
    is_of_rust_client: bool,
    door: Option<TermId>,
    pub shared: Arc<Shared>,
    pub holder: Holder,
    pub request: RequestId,
    /// The held stream that the request continues.
    resumed: Option<StreamId>,
    pub commits: bool,
    settled: bool,
}

/// Where a connection goes after a request.
pub enum Destination {
    /// Until the baton with `sequence` comes back. After `ended_transaction`, one that is open is new.
    Stream {
        id: StreamId,
        sequence: u64,
        ended_transaction: bool,
    },
    Pool,
    Nowhere,
}

impl Ticket {
    pub async fn admit(
        shared: &Arc<Shared>,
        request: &Request,
        key: u128,
    ) -> Result<Admitted, ExecuteError> {
        let id = request.id(key);
        let stream = match request.baton.hold {
            Hold::Connection { epoch, stream, .. } if epoch == shared.epoch => Some(stream),
            // We have been replaced, and cannot know that the transaction is lost: it may have committed.
            Hold::Connection { epoch, .. } if epoch > shared.epoch => {
                return Err(ExecuteError::Closed);
            }
            _ => None,
        };
        let caller = request.caller.to_bytes();
        let position = stream.map(|stream| (stream, request.baton.sequence));
        loop {
            let now = shared.engine.env.now();
            let (found, abandoned) = match &mut *shared.state.lock() {
                State { closed: true, .. } => return Err(ExecuteError::Closed),
                // A baton's signature says so too, but whoever has read the bucket can make one.
                State { kept: Kept { streams, .. }, .. }
                    if stream.is_some_and(|it| streams.is_held_for_another(it, caller)) =>
                {
                    return Err(invalid_baton().into());
                }
                State { kept: Kept { streams, .. }, .. } => {
                    let abandons = |sequence| request.abandons(sequence);
                    let abandoned = stream.and_then(|it| streams.abandon(it, abandons));
                    (streams.admit(id, position, now, &shared.engine.limits), abandoned)
                }
            };
            drop(abandoned);
            match found? {
                Found::Answered(answer) => return Ok(Admitted::Repeat(answer)),
                Found::InFlight(answer) => {
                    if let Ok(answer) = answer.await {
                        return Ok(Admitted::Repeat(answer));
                    }
                }
                Found::New(connection) => {
                    let resumed = stream.filter(|_| connection.is_some());
                    let (shared, holder) = (shared.clone(), request.holder.clone());
                    let ticket = Self {
                        caller,
                        is_of_rust_client: request.is_of_rust_client(),
                        door: request.door,
                        shared,
                        holder,
                        request: id,
                        resumed,
                        commits: false,
                        settled: false,
                    };
                    return Ok(Admitted::Run(ticket, connection));
                }
            }
        }
    }

    /// Makes room for the stream to keep its connection.
    pub fn reserve_stream(&self, read_only: bool) -> Result<StreamId, ExecuteError> {
        if let Some(id) = self.resumed {
            return Ok(id);
        }
        let (engine, tenant) = (&self.shared.engine, &self.holder.account().tenant);
        let ended =
            self.shared.state.lock().kept.streams.make_room(tenant, read_only, &engine.limits)?;
        drop(ended);
        Ok(StreamId(engine.env.random()))
    }

    /// Answers the request's repeats and puts its connection away. Returns the connection if it is
    /// not wanted, to be closed outside the database's lock.
    pub fn settle(
        &mut self,
        state: &mut State,
        answer: Answer,
        connection: Connection,
        destination: Destination,
    ) -> Option<Connection> {
        self.settled = true;
        state.kept.streams.land(self.request, Some(&answer));
        let engine = &self.shared.engine;
        let now = engine.env.now();
        let before = self.resumed.and_then(|id| state.kept.streams.remove(id));
        let ended_transaction = before.as_ref().is_some_and(|it| it.transaction_began.is_some())
            && !matches!(destination, Destination::Stream { ended_transaction: false, .. });
        let latest = Latest {
            request: self.request,
            answer,
            ended: now,
            ended_transaction,
            withheld: 0,
            was_sent: false,
        };

        if let Destination::Stream { id, sequence, ended_transaction } = destination {
            let excused_until = before.as_ref().map_or(now, |it| it.excused_until);
            let is_of_rust_client =
                self.is_of_rust_client || before.as_ref().is_some_and(|it| it.is_of_rust_client);
            let (opened_by, began) = match before {
                Some(before) => {
                    (before.opened_by, before.transaction_began.filter(|_| !ended_transaction))
                }
                None => (self.request, None),
            };
            let transaction_began = (!connection.is_autocommit()).then(|| began.unwrap_or(now));
            let has_temp_objects = connection.context().sandbox.used_temp();
            let is_read_only = connection.context().view.caller_is_read_only;
            let (connection, snapshot) = (Some(connection), self.holder.charge(Use::Writes, 0));
            let held = Held {
                opened_by,
                caller: self.caller,
                sequence,
                transaction_began,
                is_of_rust_client,
                door: self.door,
                has_temp_objects,
                is_read_only,
                connection,
                latest,
                excused_until,
                snapshot,
            };
            state.kept.streams.hold(id, held);
            return None;
        }
        if let Some(before) = before.filter(|_| self.commits) {
            state.kept.streams.note_commit(before.opened_by, now);
        }
        if let Some(id) = self.resumed {
            state.kept.streams.remember(id, latest, &self.holder);
        }
        let is_current = connection.context().is_current(&state.history);
        match destination {
            Destination::Pool if is_current => state.kept.pool.put(connection, &self.holder, now),
            _ => Some(connection),
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if !self.settled {
            let streams = &mut self.shared.state.lock().kept.streams;
            self.resumed.and_then(|id| streams.remove(id));
            streams.land(self.request, None);
        }
    }
}
