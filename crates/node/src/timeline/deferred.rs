//! Leaving a search for garbage in the bucket, where any node can find it when it is due.
//!
//! Nothing bounds how late a copy of a write can land, and nobody may ever come back to a database that
//! is deleted or a term that is swept. So the search is repeated with exponential backoff, for a day.
//! [`crate::failover`] makes the searches.

use std::time::Duration;

use roost_format::{DatabaseName, DeferredSearch, SearchId, Stored, Subject, Timestamp, keys};

use super::backend::Backend;
use crate::runtime::purpose::Purpose;
use crate::world::Condition;

/// The second search then ends within the 15 minutes in which deleted data must go.
pub(crate) const FIRST_WAIT: Duration = Duration::from_secs(390);
/// A visitor must find that the record's `visit_due` has passed, even if its clock has just been set back.
const VISIT_MARGIN_S: u64 = 10;
const SHORTEST_WAIT: Duration = Duration::from_secs(30);
const LAST_AGE: Duration = Duration::from_secs(30 * 3600);
/// It waits for no turn, since a term's last sweep or its list of GC intents is waiting for it.
const WHY: Purpose<'_> = Purpose::Upkeep;

/// Returns once the bucket holds it.
pub(crate) async fn defer(backend: &Backend, subject: Subject, wait: Duration) {
    defer_for(backend, WHY, subject, wait).await;
}

pub(super) async fn defer_for(
    backend: &Backend,
    why: Purpose<'_>,
    subject: Subject,
    wait: Duration,
) {
    let due_s = (backend.clock.now() + wait).since_1970().as_secs();
    let id = SearchId { due_s, number: backend.tasks.random() };
    write(backend, why, id, &DeferredSearch { subject, age: wait }).await;
}

/// Has the databases visited no sooner than `due`. Returns once the bucket holds the note.
pub(crate) async fn defer_visits(backend: &Backend, names: Vec<DatabaseName>, due: Timestamp) {
    let id = SearchId {
        due_s: due.since_1970().as_secs() + VISIT_MARGIN_S,
        number: backend.tasks.random(),
    };
    write(
        backend,
        WHY,
        id,
        &DeferredSearch { subject: Subject::Visits(names), age: Duration::ZERO },
    )
    .await;
}

/// Leaves the search that follows one which has been made. Whoever does so writes the same object.
///
/// Searches are due at [`FIRST_WAIT`] and at each doubling of it. One that is not finished is also repeated
/// between those, after [`FIRST_WAIT`] at most, so that a fault which has ended delays nothing for long.
pub(crate) async fn defer_next(
    backend: &Backend,
    id: SearchId,
    made: DeferredSearch,
    is_finished: bool,
) {
    let periods = made.age.min(LAST_AGE).as_secs() / FIRST_WAIT.as_secs();
    let mut wait = (FIRST_WAIT * (periods as u32 + 1).next_power_of_two()).saturating_sub(made.age);
    if !is_finished {
        wait =
            wait.min(Duration::from_secs(made.age.as_secs() / 4).clamp(SHORTEST_WAIT, FIRST_WAIT));
    }
    let age = made.age.saturating_add(wait);
    if age <= LAST_AGE {
        let id = SearchId { due_s: id.due_s.saturating_add(wait.as_secs()), ..id };
        write(backend, WHY, id, &DeferredSearch { age, ..made }).await;
    }
}

async fn write(backend: &Backend, why: Purpose<'_>, id: SearchId, search: &DeferredSearch) {
    backend.store.write(why, &keys::search(id), search.encode(), Condition::Absent).await;
}
