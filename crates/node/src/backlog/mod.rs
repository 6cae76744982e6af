//! Where requests wait when there are more than can be run, as after a failover or a stall.
//!
//! Waiting costs nothing, and leaves no moment unused. A refusal costs as much as taking the request
//! did, and brings it back. So requests wait, as early on their way as they can, and are refused only
//! when their time or the node's memory for them is used up. One whose client has gone is never run.
//!
//! | at the node that took it | at the owner | so that |
//! |---|---|---|
//! | its database's [window](Windows) | its database's room | one database's backlog does not delay others |
//! | the [line](Lines) to be sent | the line to be run | the threads' own queue stays short |

mod lines;
mod places;
mod windows;

use roost_format::DatabaseName;

pub(crate) use self::lines::{Lines, send_markers};
use self::places::Place;
pub(crate) use self::places::Places;
use self::windows::Member;
pub(crate) use self::windows::Windows;
use crate::node::Shared;
use crate::request::Failure;
use crate::world::Instant;

/// For a request of this node's own clients. The result is kept until it has ended.
pub(crate) async fn wait_to_send<'a>(
    node: &'a Shared,
    name: &DatabaseName,
    is_in_a_crowd: bool,
) -> Result<Option<Member<'a>>, Failure> {
    let wait = async {
        let member =
            if is_in_a_crowd { Some(Box::pin(node.windows.enter(node, name)).await) } else { None };
        node.lines.to_send.pass(&node.tasks).await;
        member
    };
    // Long enough for a failover, and leaves time for the rest of its way.
    node.tasks.within(node.config.patience * 3 / 4, wait).await.ok_or_else(too_busy)
}

/// For a call at the owner. The result is kept while its SQL runs.
pub(crate) async fn wait_to_run<'a>(
    node: &'a Shared,
    room: &'a Places,
    deadline: Instant,
) -> Result<Place<'a>, Failure> {
    let wait = async {
        let place = room.take(&node.tasks).await;
        node.lines.to_run.pass(&node.tasks).await;
        place
    };
    // Refused in good time, while it can still be said not to have run.
    node.tasks.within((deadline - node.tasks.now()) / 2, wait).await.ok_or_else(too_busy)
}

fn too_busy() -> Failure {
    Failure::overloaded("Too many other requests were waiting for too long")
}
