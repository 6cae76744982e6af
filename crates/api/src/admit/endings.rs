//! Tells libSQL's Rust client of a refusal so that it leaves its transaction: see [`roost_hrana::ending`].

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::{BodyExt, Either};
use parking_lot::Mutex;
use roost_hrana::ending::{CLOSING, Ending, Form, MAX_PARSED_BYTES};
use roost_hrana::socket::Refusal;
use roost_hrana::{StreamState, glimpse_baton};
use roost_node::baton_holds_connection;

use crate::base::body::RequestBody;
use crate::base::reply::{JSON, Reply, reply};

/// Keeps both ends of a body, whoever reads or discards it. Most refusals come before it has been read.
pub struct Tap(Arc<Mutex<Ends>>);

#[derive(Default)]
struct Ends {
    first: Vec<u8>,
    last: Vec<u8>,
}

impl Ends {
    fn add(&mut self, chunk: &Bytes) {
        let room = MAX_PARSED_BYTES + 1 - self.first.len();
        self.first.extend(&chunk[..chunk.len().min(room)]);
        self.last.extend(&chunk[chunk.len().saturating_sub(CLOSING.len())..]);
        self.last.drain(..self.last.len().saturating_sub(CLOSING.len()));
    }
}

impl Tap {
    pub fn new(body: RequestBody) -> (Self, RequestBody) {
        let ends = Arc::<Mutex<Ends>>::default();
        let body = match body {
            Either::Left(coming) => {
                let ends = ends.clone();
                let tapped = coming.inspect_frame(move |frame| {
                    frame.data_ref().into_iter().for_each(|chunk| ends.lock().add(chunk));
                });
                Either::Left(tapped.boxed())
            }
            Either::Right(whole) => {
                whole.clone().into_inner().iter().for_each(|chunk| ends.lock().add(chunk));
                Either::Right(whole)
            }
        };
        (Self(ends), body)
    }

    /// What to send in place of the refusal, if the request tried to end a transaction.
    pub fn reply(&self, refusal: &Refusal, may_roll_back: bool) -> Option<Reply> {
        let Ends { first, last } = &*self.0.lock();
        let baton = glimpse_baton(first)?;
        let ending = Ending::of_body(first).or((last == CLOSING).then_some(Ending::Script))?;
        let applies = match ending {
            // The client does not know that it asked for a close, and this refusal keeps its transaction.
            _ if refusal.code == StreamState::ERROR_CODE => false,
            // The baton will never work again.
            Ending::Begin => refusal.code.starts_with("BATON_"),
            Ending::Rollback(form) if form != Form::Describe => true,
            _ => baton_holds_connection(baton),
        };
        applies.then(|| reply(JSON, ending.reply(baton, refusal, may_roll_back)))
    }
}
