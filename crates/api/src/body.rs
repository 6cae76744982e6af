//! Reading request bodies, within a limit for each and a limit for all together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use tokio::time::timeout;

use crate::problem::Problem;

pub const MAX_BODY_BYTES: usize = 32 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_DISCARDED_BYTES: usize = 4 * MAX_BODY_BYTES;

const MAX_BYTES_IN_MEMORY: usize = 512 << 20;
/// Large bodies stop here, so that a few uploads cannot shut out everyday requests.
const MAX_BYTES_FOR_LARGE: usize = MAX_BYTES_IN_MEMORY / 2;
const SMALL_BYTES: usize = 64 << 10;
/// What a waiting request costs beyond its body. Counting it also bounds the number of requests.
const REQUEST_BYTES: usize = 4 << 10;

/// Counts the bytes of all requests and replies that are in memory.
#[derive(Clone, Default)]
pub struct Memory(Arc<AtomicUsize>);

/// A share of [`Memory`], given back when dropped.
pub struct Charge {
    memory: Memory,
    bytes: usize,
}

impl Memory {
    pub fn charge(&self) -> Charge {
        Charge { memory: self.clone(), bytes: 0 }
    }

    /// A body is charged as it arrives, not as it is announced, so promising one reserves nothing.
    pub async fn read(&self, body: &mut impl Chunks) -> Result<(Bytes, Charge), Problem> {
        if body.size_hint().lower() > MAX_BODY_BYTES as u64 {
            return Err(Problem::TooLarge);
        }
        let mut charge = self.charge();
        charge.try_add(REQUEST_BYTES)?;
        let bytes = timeout(BODY_TIMEOUT, collect(body, &mut charge)).await;
        Ok((bytes.map_err(|_| Problem::BodyTooSlow)??, charge))
    }

    /// Counts a large reply until its client has taken it. It is too late to refuse this request,
    /// but clients that read slowly now hold back later ones instead of filling the memory.
    pub fn hold(&self, reply: Bytes) -> Bytes {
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
            return reply;
        }
        self.0.fetch_add(reply.len(), Relaxed);
        let _charge = Charge { memory: self.clone(), bytes: reply.len() };
        Bytes::from_owner(Held { reply, _charge })
    }
}

impl Charge {
    /// Fails if it has grown and there is no room, but the bytes are counted either way.
    pub fn resize(&mut self, bytes: usize) -> Result<(), Problem> {
        if bytes > self.bytes {
            return self.try_add(bytes - self.bytes);
        }
        self.memory.0.fetch_sub(std::mem::replace(&mut self.bytes, bytes) - bytes, Relaxed);
        Ok(())
    }

    fn try_add(&mut self, bytes: usize) -> Result<(), Problem> {
        self.bytes += bytes;
        let limit =
            if self.bytes > SMALL_BYTES { MAX_BYTES_FOR_LARGE } else { MAX_BYTES_IN_MEMORY };
        let total = self.memory.0.fetch_add(bytes, Relaxed) + bytes;
        if total <= limit { Ok(()) } else { Err(Problem::Full) }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.memory.0.fetch_sub(self.bytes, Relaxed);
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

    #[tokio::test]
    async fn large_bodies_leave_room_for_small_ones_and_give_their_room_back() {
        let memory = Memory::default();
        let large = Full::new(Bytes::from(vec![0; MAX_BODY_BYTES]));
        let mut held = Vec::new();
        while let Ok(body) = memory.read(&mut large.clone()).await {
            held.push(body);
        }
        assert!(matches!(memory.read(&mut large.clone()).await, Err(Problem::Full)));
        assert!(memory.read(&mut Full::new(Bytes::from("{}"))).await.is_ok());
        held.clear();
        assert_eq!(memory.0.load(Relaxed), 0);
    }

    #[tokio::test]
    async fn replies_that_nobody_takes_hold_back_new_requests() {
        let memory = Memory::default();
        let reply = memory.hold(vec![0; MAX_BYTES_IN_MEMORY].into());
        assert!(matches!(memory.read(&mut Full::default()).await, Err(Problem::Full)));
        drop(reply);
        assert!(memory.read(&mut Full::default()).await.is_ok());
    }

    #[tokio::test]
    async fn an_endless_body_is_cut_off() {
        let mut endless = streamed(stream::repeat(Bytes::from(vec![0; 1 << 20])));
        assert!(matches!(Memory::default().read(&mut endless).await, Err(Problem::TooLarge)));
        discard(&mut endless).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_stops_coming_is_given_up() {
        let mut stalled = streamed(stream::pending());
        assert!(matches!(Memory::default().read(&mut stalled).await, Err(Problem::BodyTooSlow)));
    }
}
