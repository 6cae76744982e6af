//! What a request that bears a lease or a fence is allowed, and what it must commit.
//!
//! [`roost_protocol::leases`] has the rules. A request is judged twice. The first time is before it runs, so
//! that one which is refused runs nothing. The second is under the lock of its [commit](super::commit), and
//! is the one that safety rests on: no grant comes between that judgement and the commit.

use bytes::Bytes;
use roost_breaks::broken;
use roost_engine::{Caller, Request};
use roost_format::{Fence, Format, GrantId, IdempotencyRecord, RequestKey};
use roost_memory::{Holder, Use};
use roost_protocol::leases::{Leasing, Refusal};

use super::Term;
use super::cargo::Cargo;
use super::commit::Room;
use super::open::OpenDatabase;
use super::table::Absent;
use crate::request::Failure;
use crate::world::Instant;

/// Whether it bears a fence. It then creates no database, since that would have granted nothing.
pub(super) fn needs_a_grant(request: &Request) -> bool {
    !matches!(request.leasing(), None | Some((Leasing::Take(..), _)))
}

/// No fence holds for a name that has never been used.
pub(super) fn explain(absent: Absent, request: &Request) -> Absent {
    match (absent, request.leasing()) {
        (Absent::Unused, Some((leasing, _))) => {
            Failure::from(Failure::of_lease(leasing, Refusal::Fenced)).into()
        }
        (absent, _) => absent,
    }
}

/// For the first copy of a request, before it runs.
pub(super) fn judge_first(
    term: &Term,
    database: &OpenDatabase,
    request: &mut Request,
) -> Result<(), Failure> {
    if request.leasing().is_none() {
        return Ok(());
    }
    if database.timeline.format() < Format::V5 {
        // The node that took the request has seen the fleet's upgrade. This epoch began before that.
        term.service.cluster.learn_format(Format::V5);
        return Err(database.turn_away_until_upgraded());
    }
    request.set_grant(GrantId(term.tasks.random_bytes()), term.service.backend.now_for_timers());
    let Some((leasing, grant)) = request.leasing() else { return Ok(()) };
    match database.timeline.judge_lease(leasing, grant, term.tasks.now()) {
        Ok(None) => {}
        Ok(Some(_)) => request.force_commit(),
        Err(refusal) => request.refuse(Failure::of_lease(leasing, refusal)),
    }
    Ok(())
}

/// `grant` is what its first copy was given, if that took a lease.
pub(super) fn fence_for_reply(request: &Request, grant: Option<GrantId>) -> Option<Box<Fence>> {
    match request.leasing()?.0 {
        Leasing::Under(_) | Leasing::Lapse(_) | Leasing::HandOut { .. } => None,
        take @ Leasing::Take(..) => Some(Box::new(take.fence(grant?))),
        Leasing::Renew(fence, _) | Leasing::Release(fence) => Some(Box::new(fence.clone())),
    }
}

/// Whether its reply says that a lease is renewed or released, or when timers are due, though it may have committed nothing.
/// Such a reply needs a witness whatever its read mode, and all commits that it was judged by must be durable.
pub(super) fn is_news_of_a_lease(request: &Request) -> bool {
    matches!(
        request.leasing(),
        Some((Leasing::Renew(..) | Leasing::Release(_) | Leasing::HandOut { .. }, _))
    )
}

/// Commits each lapse that SQL has seen. A reply that may tell of one must then wait for the leases' last commit.
pub(super) fn log_lapses(
    term: &Term,
    database: &OpenDatabase,
    holder: &Holder,
    deadline: Instant,
) -> Result<(), Failure> {
    let (leases, now) = (database.timeline.leases(), term.tasks.now().since_origin());
    for (fence, _) in leases.seen_lapses(now).filter(|it| !it.1 && !broken!(ALapseIsToldUnlogged)) {
        let is_asking = |_| Failure::retry("A quota is being asked about the next transaction");
        let _not_asking = database.asking_quota.try_lock().map_err(is_asking)?;
        let key = RequestKey::made_up(term.tasks.random_bytes());
        let record = IdempotencyRecord::new(key, 0, Bytes::from_static(b"null"));
        let (caller, memory) = (Caller::ANY_WRITER, holder.charge(Use::Writes, 0));
        database.commit(
            term,
            Cargo::new(&database.timeline, record, None),
            Some((&Leasing::Lapse(fence.clone()), fence.grant)),
            Room { caller, page_bytes: 0, memory, deadline, leases_told: None },
            |_, log| database.engine.publish_nothing(log),
        )?;
    }
    Ok(())
}
