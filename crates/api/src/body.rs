//! Reading request bodies, within limits for each, for each database and for all together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use roost_format::DatabaseName;
use roost_node::{Failure, Shares};
use tokio::time::timeout;

use crate::problem::Problem;

pub const MAX_BODY_BYTES: usize = 32 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_DISCARDED_BYTES: usize = 4 * MAX_BODY_BYTES;

const MAX_BYTES_IN_MEMORY: usize = 512 << 20;
/// Large bodies stop here, so that a few uploads cannot shut out everyday requests.
const MAX_BYTES_FOR_LARGE: usize = MAX_BYTES_IN_MEMORY / 2;
/// The same two for one database, so that it cannot get the others refused.
const MAX_DATABASE_BYTES: usize = 160 << 20;
const MAX_DATABASE_BYTES_FOR_LARGE: usize = MAX_BYTES_FOR_LARGE / 2;
const SMALL_BYTES: usize = 64 << 10;
/// What a waiting request costs beyond its body. Counting it also bounds the number of requests.
const REQUEST_BYTES: usize = 4 << 10;

/// Counts the bytes of all requests and replies that are in memory.
#[derive(Clone, Default)]
pub struct Memory(Arc<Counts>);

#[derive(Default)]
struct Counts {
    all: AtomicUsize,
    by_database: Shares,
}

/// A share of [`Memory`], given back when dropped.
pub struct Charge {
    memory: Memory,
    name: DatabaseName,
    bytes: usize,
}

impl Memory {
    pub fn charge(&self, name: &DatabaseName) -> Charge {
        Charge { memory: self.clone(), name: name.clone(), bytes: 0 }
    }

    /// A body is charged as it arrives, not as it is announced, so promising one reserves nothing.
    pub async fn read(
        &self,
        name: &DatabaseName,
        body: &mut impl Chunks,
    ) -> Result<(Bytes, Charge), Problem> {
        if body.size_hint().lower() > MAX_BODY_BYTES as u64 {
            return Err(Problem::TooLarge);
        }
        let mut charge = self.charge(name);
        charge.try_add(REQUEST_BYTES)?;
        let bytes = timeout(BODY_TIMEOUT, collect(body, &mut charge)).await;
        Ok((bytes.map_err(|_| Problem::BodyTooSlow)??, charge))
    }

    /// Counts a large reply until its client has taken it, so clients that read slowly hold back later
    /// requests. The size of those already admitted was not known, so a reply with no room is dropped.
    pub fn hold(&self, name: &DatabaseName, reply: Bytes) -> Result<Bytes, Failure> {
        struct Held {
            reply: Bytes,
            _charge: Charge,
        }
        impl AsRef<[u8]> for Held {
            fn as_ref(&self) -> &[u8] {
                &self.reply
            }
        }

        if reply.len() <= REQUEST_BYTES {
            return Ok(reply);
        }
        let mut charge = self.charge(name);
        let (all, databases) = charge.add(reply.len());
        if all > 2 * MAX_BYTES_IN_MEMORY || databases > MAX_DATABASE_BYTES {
            let message = "Too many large replies are unread, so this one was dropped. The request \
                may have committed: send it again with the same Idempotency-Key, or look.";
            return Err(Failure::OutcomeUnknown(message.to_owned()));
        }
        Ok(Bytes::from_owner(Held { reply, _charge: charge }))
    }
}

impl Charge {
    /// Fails if it has grown and there is no room, but the bytes are counted either way.
    pub fn resize(&mut self, bytes: usize) -> Result<(), Problem> {
        if bytes > self.bytes {
            return self.try_add(bytes - self.bytes);
        }
        self.remove(self.bytes - bytes);
        Ok(())
    }

    fn try_add(&mut self, bytes: usize) -> Result<(), Problem> {
        let (all, databases) = self.add(bytes);
        let has_room = if self.bytes > SMALL_BYTES {
            all <= MAX_BYTES_FOR_LARGE && databases <= MAX_DATABASE_BYTES_FOR_LARGE
        } else {
            all <= MAX_BYTES_IN_MEMORY && databases <= MAX_DATABASE_BYTES
        };
        if has_room { Ok(()) } else { Err(Problem::Full) }
    }

    /// Returns what the node has now, and what the database has.
    fn add(&mut self, bytes: usize) -> (usize, usize) {
        self.bytes += bytes;
        let Counts { all, by_database } = &*self.memory.0;
        (all.fetch_add(bytes, Relaxed) + bytes, by_database.add(&self.name, bytes))
    }

    fn remove(&mut self, bytes: usize) {
        if bytes > 0 {
            self.bytes -= bytes;
            self.memory.0.all.fetch_sub(bytes, Relaxed);
            self.memory.0.by_database.remove(&self.name, bytes);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.remove(self.bytes);
    }
}

pub trait Chunks: Body<Data = Bytes> + Unpin {}

impl<B: Body<Data = Bytes> + Unpin> Chunks for B {}

async fn collect(body: &mut impl Chunks, charge: &mut Charge) -> Result<Bytes, Problem> {
    let mut bytes = Vec::new();
    while let Some(frame) = body.frame().await {
        let Ok(chunk) = frame.map_err(|_| Problem::BodyBroken)?.into_data() else { continue };
        if bytes.len() + chunk.len() > MAX_BODY_BYTES {
            return Err(Problem::TooLarge);
        }
        charge.try_add(chunk.len())?;
        if bytes.is_empty() && body.is_end_stream() {
            // The usual case, a body in one piece, needs no copy.
            return Ok(chunk);
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes.into())
}

/// Many clients read no reply until they have sent everything. Closing on them would show as a
/// broken connection, which hides both our advice and the fact that nothing was executed.
pub async fn discard(body: &mut impl Chunks) {
    let discard_all = async {
        let mut discarded = 0;
        while discarded + body.size_hint().lower().min(u32::MAX.into()) as usize
            <= MAX_DISCARDED_BYTES
            && let Some(Ok(frame)) = body.frame().await
        {
            discarded += frame.data_ref().map_or(0, Bytes::len);
        }
    };
    timeout(BODY_TIMEOUT, discard_all).await.ok();
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::{Stream, stream};
    use http_body_util::{Full, StreamBody};
    use hyper::body::Frame;

    use super::*;

    fn streamed(chunks: impl Stream<Item = Bytes> + Unpin) -> impl Chunks {
        StreamBody::new(futures::StreamExt::map(chunks, |c| Ok::<_, Infallible>(Frame::data(c))))
    }

    fn name(number: usize) -> DatabaseName {
        format!("db{number}").parse().unwrap()
    }

    #[tokio::test]
    async fn large_bodies_leave_room_for_small_ones_and_give_their_room_back() {
        let memory = Memory::default();
        let large = Full::new(Bytes::from(vec![0; MAX_BODY_BYTES]));
        let mut held = Vec::new();
        while let Ok(body) = memory.read(&name(held.len()), &mut large.clone()).await {
            held.push(body);
        }
        assert!(matches!(memory.read(&name(0), &mut large.clone()).await, Err(Problem::Full)));
        assert!(memory.read(&name(0), &mut Full::new(Bytes::from("{}"))).await.is_ok());
        held.clear();
        assert_eq!(memory.0.all.load(Relaxed), 0);
    }

    #[tokio::test]
    async fn replies_that_nobody_takes_hold_back_their_own_database_alone() {
        let (memory, reply) = (Memory::default(), Bytes::from(vec![0; MAX_BODY_BYTES]));
        let held: Vec<_> =
            std::iter::from_fn(|| memory.hold(&name(0), reply.clone()).ok()).collect();
        assert!(matches!(memory.read(&name(0), &mut Full::default()).await, Err(Problem::Full)));
        assert!(memory.read(&name(1), &mut Full::new(reply)).await.is_ok());
        drop(held);
        assert!(memory.read(&name(0), &mut Full::default()).await.is_ok());
    }

    #[tokio::test]
    async fn an_endless_body_is_cut_off() {
        let mut endless = streamed(stream::repeat(Bytes::from(vec![0; 1 << 20])));
        assert!(matches!(
            Memory::default().read(&name(0), &mut endless).await,
            Err(Problem::TooLarge)
        ));
        discard(&mut endless).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_stops_coming_is_given_up() {
        let mut stalled = streamed(stream::pending());
        assert!(matches!(
            Memory::default().read(&name(0), &mut stalled).await,
            Err(Problem::BodyTooSlow)
        ));
    }
}
