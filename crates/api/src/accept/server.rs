//! Listening for clients' connections.

use std::sync::Arc;
use std::time::Duration;

use roost_format::DatabaseName;
use roost_host::Listener;
use roost_memory::tuning::LOOK_AT_SOCKETS_EVERY;
use roost_node::{Account, Node};
use roost_protocol::pauses::LOOK_EVERY;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::client::Client;
use super::tls::Tls;
use super::turns::Turns;
use crate::authorize::authorizer::Authorizer;
use crate::authorize::guard::Guard;
use crate::authorize::origins::Origin;
use crate::base::connections::Connections;

/// How long connections from before a pause stay open, so that the requests in them are told of it.
const REFUSING_PERIOD: Duration = Duration::from_secs(1);

pub struct Server {
    closing: CancellationToken,
    tasks: TaskTracker,
}

impl Server {
    pub fn start(
        listener: Listener,
        node: Node,
        guard: Guard,
        origins: Vec<Origin>,
        tls: Option<Tls>,
    ) -> Self {
        let (closing, tasks) = (CancellationToken::new(), TaskTracker::new());
        tokio::spawn(look_for_pauses(node.clone()));
        let authorizer = Arc::new(Authorizer::new(node, guard, origins));
        tokio::spawn(
            closing.clone().run_until_cancelled_owned(look_for_deficits(authorizer.clone())),
        );
        let accept = accept(listener, tls, authorizer, closing.clone(), tasks.clone());
        tasks.spawn(closing.clone().run_until_cancelled_owned(accept));
        Self { closing, tasks }
    }

    /// Takes no more requests, and waits for the replies to those under way.
    pub async fn finish(self) {
        self.closing.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }
}

/// It outlasts the listener, or the requests that a stopping node finishes would seem to follow a pause.
async fn look_for_pauses(node: Node) {
    loop {
        node.pauses();
        sleep(LOOK_EVERY).await;
    }
}

/// On behalf of idle sockets, which then need no timers for it.
async fn look_for_deficits(authorizer: Arc<Authorizer>) {
    loop {
        sleep(LOOK_AT_SOCKETS_EVERY).await;
        authorizer.deficit.send_if_modified(|()| authorizer.node.memory().is_in_deficit());
    }
}

/// The connections that were made between two of the node's long [pauses](roost_protocol::pauses).
///
/// After a pause nothing tells how old their bytes are, so the node refuses their requests, and they
/// are closed. Those that waited in the listener's backlog are as old, so a new generation begins
/// only once all of those have been taken.
struct Generation {
    pauses: u16,
    closing: CancellationToken,
}

async fn accept(
    listener: Listener,
    tls: Option<Tls>,
    authorizer: Arc<Authorizer>,
    closing: CancellationToken,
    tasks: TaskTracker,
) {
    let account = Account::own(&DatabaseName::internal("read-buffers"));
    let memory = authorizer.node.memory().holder(&account);
    let connections = Connections::new(listener.max_connections(), memory);
    let turns = Turns::new(tokio::runtime::Handle::current().metrics().num_workers());
    let generation_after = |pauses| Generation { pauses, closing: closing.child_token() };
    let mut generation = generation_after(authorizer.node.pauses());
    let (mut last_pauses, mut taken_since) = (generation.pauses, 0);
    let mut looks = interval(LOOK_EVERY);
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let pauses = authorizer.node.pauses();
        if pauses != last_pauses {
            tracing::warn!(
                "this process was paused, so it refuses the requests that waited for it"
            );
            (last_pauses, taken_since) = (pauses, 0);
        }
        if pauses != generation.pauses
            && (taken_since > Listener::MAX_BACKLOG || !listener.has_backlog())
        {
            let old = std::mem::replace(&mut generation, generation_after(pauses));
            tokio::spawn(async move {
                sleep(REFUSING_PERIOD).await;
                old.closing.cancel();
            });
        }
        let (stream, permit) = tokio::select! {
            accepted = listener.accept() => accepted,
            _ = looks.tick() => continue,
        };
        taken_since += 1;
        // This fails only if the client has gone already.
        let (Ok(from), Ok(to)) = (stream.peer_addr(), stream.local_addr()) else { continue };
        let client = Arc::new(Client {
            ends: [from, to],
            connection: connections.add(from.ip(), generation.pauses),
            authorizer: authorizer.clone(),
            turns: turns.clone(),
            // A token of its own, because every poll of a token takes that token's lock.
            closing: generation.closing.child_token(),
        });
        let tls = tls.clone();
        tasks.spawn(async move {
            match tls {
                None => client.serve(stream).await,
                // Boxed, so that its size is not added to that of plain connections.
                Some(tls) => Box::pin(client.serve_tls(&tls, stream)).await,
            }
            drop(permit);
        });
    }
}
