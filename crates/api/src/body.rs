//! Reading request bodies, and charging them and replies to the node's memory.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use roost_node::Failure;
use roost_protocol::scheduler::memory::{Charge, Holder, Use};
use roost_protocol::scheduler::tuning::memory::REQUEST_BYTES;
use tokio::time::timeout;

use crate::problem::Problem;

pub const MAX_BODY_BYTES: usize = 32 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_DISCARDED_BYTES: usize = 4 * MAX_BODY_BYTES;

/// A body is charged as it arrives, not as it is announced, so promising one reserves nothing.
pub async fn read(holder: &Holder, body: &mut impl Chunks) -> Result<(Bytes, Charge), Problem> {
    if body.size_hint().lower() > MAX_BODY_BYTES as u64 {
        return Err(Problem::TooLarge);
    }
    let mut charge = holder.charge(Use::Requests, 0);
    let bytes = timeout(BODY_TIMEOUT, collect(body, &mut charge)).await;
    Ok((bytes.map_err(|_| Problem::BodyTooSlow)??, charge))
}

/// Charges a reply until its client has taken it, so clients that read slowly hold back later
/// requests. The size of those already admitted was not known, so a reply with no room is dropped.
pub fn hold(holder: &Holder, reply: Bytes) -> Result<Bytes, Failure> {
    // It takes no more than its request was charged, and is not worth a doubt.
    if reply.len() <= REQUEST_BYTES {
        return Ok(holder.charge(Use::Requests, reply.len()).attach_to(reply));
    }
    match holder.try_charge(Use::Requests, reply.len()) {
        Ok(charge) => Ok(charge.attach_to(reply)),
        Err(refusal) => Err(Failure::OutcomeUnknown(format!(
            "{refusal}, so its reply was dropped. The request may have committed: send it again \
             with the same Idempotency-Key, or look."
        ))),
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
        charge.try_resize(bytes.len() + chunk.len()).map_err(Failure::from)?;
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
    use std::sync::Arc;

    use futures::{Stream, stream};
    use http_body_util::{Full, StreamBody};
    use hyper::body::Frame;
    use roost_node::Account;
    use roost_protocol::scheduler::memory::Ledger;

    use super::*;

    fn streamed(chunks: impl Stream<Item = Bytes> + Unpin) -> impl Chunks {
        StreamBody::new(futures::StreamExt::map(chunks, |c| Ok::<_, Infallible>(Frame::data(c))))
    }

    fn holder(ledger: &Arc<Ledger>, number: usize) -> Holder {
        ledger.holder(&Account::own(&format!("db{number}").parse().unwrap()))
    }

    fn ledger() -> Arc<Ledger> {
        Ledger::new(1 << 30)
    }

    fn is_refused<T>(read: Result<T, Problem>) -> bool {
        matches!(read, Err(Problem::Node(Failure::Overloaded(_))))
    }

    #[tokio::test]
    async fn large_bodies_leave_room_for_small_ones_and_give_their_room_back() {
        let (ledger, mut held) = (ledger(), Vec::new());
        let large = Full::new(Bytes::from(vec![0; MAX_BODY_BYTES]));
        while let Ok(body) = read(&holder(&ledger, held.len()), &mut large.clone()).await {
            held.push(body);
        }
        assert!(is_refused(read(&holder(&ledger, 0), &mut large.clone()).await));
        assert!(read(&holder(&ledger, 0), &mut Full::new(Bytes::from("{}"))).await.is_ok());
        held.clear();
        assert_eq!(ledger.held_bytes(Use::Requests), 0);
    }

    #[tokio::test]
    async fn replies_that_nobody_takes_hold_back_their_own_database_alone() {
        let (ledger, reply) = (ledger(), Bytes::from(vec![0; MAX_BODY_BYTES]));
        let [greedy, neighbour] = [0, 1].map(|number| holder(&ledger, number));
        let held = Vec::from_iter(std::iter::from_fn(|| hold(&greedy, reply.clone()).ok()));
        let large = Full::new(reply);
        assert!(is_refused(read(&greedy, &mut large.clone()).await));
        assert!(read(&neighbour, &mut large.clone()).await.is_ok());
        drop(held);
        assert!(read(&greedy, &mut large.clone()).await.is_ok());
    }

    #[tokio::test]
    async fn an_endless_body_is_cut_off() {
        let mut endless = streamed(stream::repeat(Bytes::from(vec![0; 1 << 20])));
        assert!(matches!(read(&holder(&ledger(), 0), &mut endless).await, Err(Problem::TooLarge)));
        discard(&mut endless).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_stops_coming_is_given_up() {
        let mut stalled = streamed(stream::pending());
        assert!(matches!(
            read(&holder(&ledger(), 0), &mut stalled).await,
            Err(Problem::BodyTooSlow)
        ));
    }
}
