//! Where requests wait with no tasks: for their bodies, or for their owners to call them.
//!
//! Only its body shows whether a request is a step of a transaction, which never waits. A client that
//! is behind may send heads by the ten thousand first, and comes to the bodies only if those are read quickly.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use http::request::Parts;
use http::{Request, Version};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::exchange::Responder;
use super::inflow::Inflow;

pub struct Waiting<C> {
    pub head: PackedHead,
    pub candidate: C,
    pub inflow: Inflow,
    pub responder: Responder,
    pub since: Instant,
}

/// Whether a request's wait is over. If not, the context is woken when it may be.
type IsReady<C> = fn(&mut Waiting<C>, &mut Context<'_>) -> bool;

/// A request, and its [`Bell`].
type Seat<C> = Box<(Waiting<C>, Waker)>;

pub struct Lobby<C> {
    is_ready: IsReady<C>,
    /// In the order of arrival. The first is taken.
    seats: VecDeque<Option<Seat<C>>>,
    first_number: usize,
    taken: usize,
    held_bytes: usize,
    rung: Arc<Mutex<Rung>>,
}

#[derive(Default)]
struct Rung {
    numbers: VecDeque<usize>,
    connection: Option<Waker>,
}

struct Bell(usize, Arc<Mutex<Rung>>);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let mut rung = self.1.lock();
        rung.numbers.push_back(self.0);
        rung.connection.take().into_iter().for_each(Waker::wake);
    }
}

impl<C> Waiting<C> {
    pub fn held_bytes(&self) -> usize {
        // The second is for its bell, its names and its place in a queue.
        2 * size_of::<Self>() + self.head.0.capacity() + self.inflow.held_bytes()
    }
}

impl<C> Lobby<C> {
    pub fn new(is_ready: IsReady<C>) -> Self {
        let (seats, first_number, taken, held_bytes, rung) = Default::default();
        Self { is_ready, seats, first_number, taken, held_bytes, rung }
    }

    pub fn len(&self) -> usize {
        self.taken
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// What it takes besides its requests.
    pub fn own_bytes(&self) -> usize {
        self.seats.capacity() * size_of::<usize>()
    }

    pub fn add(&mut self, mut waiting: Waiting<C>) {
        let bell = Bell(self.first_number + self.seats.len(), self.rung.clone());
        let bell = Waker::from(Arc::new(bell));
        if (self.is_ready)(&mut waiting, &mut Context::from_waker(&bell)) {
            bell.wake_by_ref();
        }
        (self.taken, self.held_bytes) = (self.taken + 1, self.held_bytes + waiting.held_bytes());
        self.seats.push_back(Some(Box::new((waiting, bell))));
    }

    /// If there is none, `connection` is woken when there may be.
    pub fn next_ready(&mut self, connection: &Waker) -> Option<Waiting<C>> {
        while self.taken > 0 {
            let mut rung = self.rung.lock();
            let Some(number) = rung.numbers.pop_front() else {
                rung.connection = Some(connection.clone());
                break;
            };
            drop(rung);
            let at = number.wrapping_sub(self.first_number);
            let Some(Some(seat)) = self.seats.get_mut(at) else { continue };
            let (waiting, bell) = &mut **seat;
            self.held_bytes -= waiting.held_bytes();
            let is_ready = (self.is_ready)(waiting, &mut Context::from_waker(bell));
            self.held_bytes += waiting.held_bytes();
            if is_ready {
                return self.remove(at);
            }
        }
        None
    }

    pub fn next_older_than(&mut self, age: Duration, now: Instant) -> Option<Waiting<C>> {
        if self.seats.front()?.as_ref()?.0.since + age < now { self.remove(0) } else { None }
    }

    fn remove(&mut self, at: usize) -> Option<Waiting<C>> {
        let (waiting, _) = *self.seats[at].take()?;
        (self.taken, self.held_bytes) = (self.taken - 1, self.held_bytes - waiting.held_bytes());
        while self.seats.pop_front_if(|seat| seat.is_none()).is_some() {
            self.first_number += 1;
        }
        Some(waiting)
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
