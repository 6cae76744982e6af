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

mod admission;
mod lines;
mod meter;
mod places;
mod windows;

pub(crate) use self::admission::{Admission, Refusals};
pub(crate) use self::lines::{Lines, send_markers};
pub(crate) use self::meter::CpuMeter;
use self::places::Place;
pub(crate) use self::places::Places;
pub(crate) use self::windows::Member;
pub(crate) use self::windows::Windows;
use super::tasks::Tasks;
use crate::request::Failure;
use crate::world::Instant;

/// For a call at the owner. The result is kept while its SQL runs.
pub(crate) async fn wait_to_run<'a>(
    tasks: &'a Tasks,
    lines: &Lines,
    room: &'a Places,
    deadline: Instant,
) -> Result<Place<'a>, Failure> {
    let wait = async {
        let place = room.take(tasks).await;
        lines.to_run.pass(tasks).await;
        place
    };
    // Refused in good time, while it can still be said not to have run.
    tasks.within((deadline - tasks.now()) / 2, wait).await.ok_or_else(too_busy)
}

pub(crate) fn too_busy() -> Failure {
    Failure::overloaded("Too many other requests were waiting for too long")
}
