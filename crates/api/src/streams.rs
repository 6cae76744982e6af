//! A bound on the HTTP/2 streams of all connections together.
//!
//! One connection may have very many. A client with no token can open one with fifteen bytes, and
//! keep it by never ending its request or never taking its reply.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::{Either, Full};
use tokio::sync::Notify;

use crate::handler::Reply;

/// A connection may have this many whatever the others have.
const ASSURED_PER_CONNECTION: usize = 32;

/// Each open stream holds a clone, so the count of references is theirs.
#[derive(Clone)]
pub struct NodeStreams {
    most: Arc<usize>,
}

impl NodeStreams {
    pub fn new(most: usize) -> Self {
        Self { most: Arc::new(most) }
    }
}

pub struct ConnectionStreams {
    node: NodeStreams,
    too_many: Arc<Notify>,
}

/// One stream, until its reply has been sent.
pub struct OpenStream {
    _counts: (NodeStreams, Arc<Notify>),
}

impl ConnectionStreams {
    pub fn new(node: NodeStreams) -> Self {
        Self { node, too_many: Arc::default() }
    }

    pub fn open(&self) -> OpenStream {
        if Arc::strong_count(&self.node.most) > *self.node.most
            && Arc::strong_count(&self.too_many) > ASSURED_PER_CONNECTION
        {
            self.too_many.notify_one();
        }
        OpenStream { _counts: (self.node.clone(), self.too_many.clone()) }
    }

    /// Returns when the connection must be cut. A refusal would be one more reply for it to leave unread.
    pub async fn overflow(&self) {
        self.too_many.notified().await;
    }
}

impl OpenStream {
    pub fn until_sent(self, reply: Reply) -> Reply {
        struct Unsent(Bytes, #[expect(dead_code, reason = "it is held")] OpenStream);
        impl AsRef<[u8]> for Unsent {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }

        reply.map(|body| match body {
            Either::Left(whole) => {
                let unsent = Unsent(whole.into_inner().unwrap_or_default(), self);
                Either::Left(Full::new(Bytes::from_owner(unsent)))
            }
            // Exports and long replies are charged for.
            file @ Either::Right(_) => file,
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::handler::reply;

    #[test]
    fn unsent_replies_cut_the_connection_that_has_many_and_spare_one_that_has_few() {
        const MAX_PER_NODE: usize = 1000;
        let node = NodeStreams::new(MAX_PER_NODE);
        let [greedy, modest] = [node.clone(), node].map(ConnectionStreams::new);
        let answer = |streams: &ConnectionStreams| {
            streams.open().until_sent(reply("text/plain", Bytes::from_static(b"no")))
        };
        (0..MAX_PER_NODE).for_each(|_| drop(answer(&greedy)));
        assert!(greedy.overflow().now_or_never().is_none());
        let _unsent: Vec<_> = (0..MAX_PER_NODE).map(|_| answer(&greedy)).collect();
        answer(&modest);
        assert!(greedy.overflow().now_or_never().is_some());
        assert!(modest.overflow().now_or_never().is_none());
    }
}
