//! Where the requests of a flood wait for their bodies, with no tasks.
//!
//! Only its body shows whether a request is a step of a transaction, which is never surplus. A client that
//! is behind may send heads by the ten thousand first, and comes to the bodies only if those are read quickly.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use http::request::Parts;
use http::{Request, Version};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::exchange::Responder;
use super::inflow::Inflow;

pub struct Waiting<C> {
    pub inflow: Inflow,
    pub responder: Responder,
    /// `None` if it has been refused already.
    pub request: Option<(C, PackedHead)>,
}

struct Seat<C> {
    waiting: Waiting<C>,
    since: Instant,
    bell: Waker,
}

pub struct Lobby<C> {
    /// In the order of arrival. The first is taken.
    seats: VecDeque<Option<Box<Seat<C>>>>,
    first_number: usize,
    taken: usize,
    held_bytes: usize,
    /// The numbers of those whose streams have news.
    rung: Arc<Mutex<VecDeque<usize>>>,
}

/// It wakes no task, since the library has news only while the connection's own task runs it.
struct Bell(usize, Arc<Mutex<VecDeque<usize>>>);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.1.lock().push_back(self.0);
    }
}

impl<C> Seat<C> {
    fn held_bytes(&self) -> usize {
        let Waiting { inflow, request, .. } = &self.waiting;
        let head_bytes = request.as_ref().map_or(0, |(_, head)| head.0.capacity());
        // The second is for its bell and its names.
        2 * size_of::<Self>() + head_bytes + inflow.held_bytes()
    }
}

impl<C> Lobby<C> {
    pub fn new() -> Self {
        let (seats, first_number, taken, held_bytes, rung) = Default::default();
        Self { seats, first_number, taken, held_bytes, rung }
    }

    pub fn len(&self) -> usize {
        self.taken
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes + self.seats.capacity() * size_of::<usize>()
    }

    /// All that has come of its body must have been taken in.
    pub fn add(&mut self, mut waiting: Waiting<C>, since: Instant) {
        let bell = Bell(self.first_number + self.seats.len(), self.rung.clone());
        let bell = Waker::from(Arc::new(bell));
        waiting.inflow.take_in(&bell);
        let seat = Box::new(Seat { waiting, since, bell });
        (self.taken, self.held_bytes) = (self.taken + 1, self.held_bytes + seat.held_bytes());
        self.seats.push_back(Some(seat));
    }

    /// One whose body has ended, or has turned out to be long.
    pub fn next_ready(&mut self) -> Option<Waiting<C>> {
        loop {
            let number = self.rung.lock().pop_front()?;
            let at = number.wrapping_sub(self.first_number);
            let Some(Some(seat)) = self.seats.get_mut(at) else { continue };
            self.held_bytes -= seat.held_bytes();
            seat.waiting.inflow.take_in(&seat.bell);
            self.held_bytes += seat.held_bytes();
            if seat.waiting.inflow.ending().is_some() || seat.waiting.inflow.short().is_none() {
                return self.remove(at);
            }
        }
    }

    pub fn next_older_than(&mut self, age: Duration, now: Instant) -> Option<Waiting<C>> {
        if self.seats.front()?.as_ref()?.since + age < now { self.remove(0) } else { None }
    }

    fn remove(&mut self, at: usize) -> Option<Waiting<C>> {
        let seat = self.seats[at].take()?;
        (self.taken, self.held_bytes) = (self.taken - 1, self.held_bytes - seat.held_bytes());
        while self.seats.pop_front_if(|seat| seat.is_none()).is_some() {
            self.first_number += 1;
        }
        Some(seat.waiting)
    }
}

/// The head of a POST: its URI, and then each header's name and value, on lines of their own.
///
/// As the library gives it, a head is several times as large, and keeps the buffers that it was read into.
pub struct PackedHead(Vec<u8>);

impl PackedHead {
    pub fn new(Parts { uri, headers, .. }: &Parts) -> Self {
        let [scheme, slashes, authority] = match uri.scheme_str().zip(uri.authority()) {
            Some((scheme, authority)) => [scheme, "://", authority.as_str()],
            None => [""; 3],
        };
        let uri = [scheme, slashes, authority, uri.path_and_query().map_or("/", |it| it.as_str())];
        let lines = || headers.iter().flat_map(|(name, value)| [name.as_ref(), value.as_bytes()]);
        let len = uri.iter().map(|it| it.len()).chain(lines().map(|it| 1 + it.len())).sum();
        let mut text = Vec::with_capacity(len);
        uri.iter().for_each(|part| text.extend_from_slice(part.as_bytes()));
        for line in lines() {
            text.push(b'\n');
            text.extend_from_slice(line);
        }
        Self(text)
    }

    /// `None` if the parts of its URI do not make one.
    pub fn unpack(&self) -> Option<Parts> {
        let mut lines = self.0.split(|&byte| byte == b'\n');
        let mut request = Request::post(lines.next()?).version(Version::HTTP_2);
        while let Some(name) = lines.next() {
            request = request.header(name, lines.next()?);
        }
        Some(request.body(()).ok()?.into_parts().0)
    }
}
