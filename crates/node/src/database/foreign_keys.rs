//! Remembers which callers take foreign keys to be off.
//!
//! The pragma lasts as long as its stream, but stock clients end streams unasked, and their users take
//! it to last as long as the client. Their next DELETE would then cascade. So when the engine reports
//! an unused `OFF`, we add its caller to the database's [`UnusedOffs`]. Until the caller's `ON`, the
//! engine refuses its statements whose actions would change rows.
//!
//! A request changes the list in the [same step](OpenDatabase::commit) as its own commit, after all that
//! could refuse it. So a refusal leaves the list alone, and a repeat finds the request's key bound.
//!
//! The list is committed as an idempotency record, and so outlasts a failover or a sleep. Such a record
//! expires once its database has been awake for ten minutes. From format 4 on the database's life keeps
//! the last list for good. Until it has one, the owner [renews](renew) the record.

use futures::FutureExt;
use roost_engine::{Caller, KeysNews, Request};
use roost_protocol::scheduler::memory::Holder;

use super::commit::Companions;
use super::open::OpenDatabase;
use super::{Term, repeats};
use crate::replies::{HeldKey, UnusedOffs};
use crate::request::Failure;
use crate::world::Instant;

/// Whether the request's caller has an unused `OFF`.
pub(super) async fn are_expected_off(
    term: &Term,
    database: &OpenDatabase,
    request: &Request,
) -> Result<bool, Failure> {
    read(term, database, request.holder(), |offs| offs.has(request.caller())).await
}

/// A new list that is about to be committed. Until it is dropped, no other request can change the list.
pub(super) struct Update {
    offs: UnusedOffs,
    _held: HeldKey,
}

impl Update {
    /// Also returns the records to commit with the request. `None` if its news changes nothing.
    /// No layer may be unread.
    pub async fn plan(
        term: &Term,
        database: &OpenDatabase,
        request: &Request,
        news: KeysNews,
    ) -> Result<Option<(Box<Self>, Companions)>, Failure> {
        let (caller, holder) = (request.caller(), request.holder());
        let held = database.keys.hold(&term.tasks, UnusedOffs::key()).await?;
        let before = read(term, database, holder, UnusedOffs::clone).await?;
        let mut offs = before.after(caller, news)?;
        if offs == before {
            return Ok(None);
        }
        let age = database.age(term.tasks.now());
        let mut records = vec![offs.record_at(age)];
        if news.left_off && !database.timeline.has_life() {
            records.push(UnusedOffs::record_for_older_nodes(caller, age));
        }
        // A failover may keep only the first of the commits. Either way the caller is then on the
        // list, which may cost it an `ON`, but no row.
        let (before, after) =
            if offs.has(caller) { (records, Vec::new()) } else { (Vec::new(), records) };
        let companions = Companions { before, after };
        Ok(Some((Box::new(Self { offs, _held: held }), companions)))
    }

    pub fn handle_commit(self, database: &OpenDatabase) {
        *database.unused_offs.lock() = Some(self.offs);
    }
}

/// For the maintenance round, before it lets records expire. If this fails, the next round tries again.
pub(super) fn renew(term: &Term, database: &OpenDatabase, now: Instant) {
    if database.timeline.unused_offs().is_some() {
        return;
    }
    // After an upgrade, one renewal moves the list into the life.
    let is_due = |offs: &UnusedOffs| {
        offs.needs_renewal(database.age(now)) || !offs.is_empty() && database.timeline.has_life()
    };
    let is_recorded = || database.timeline.look_up(UnusedOffs::key()).is_some();
    let known_due = database.unused_offs.lock().as_ref().map(is_due);
    if !known_due.unwrap_or_else(is_recorded) {
        return;
    }
    let holder = term.service.memory.holder(&database.account);
    let renewal = async {
        let _held = database.keys.hold(&term.tasks, UnusedOffs::key()).await.ok()?;
        let mut offs =
            read(term, database, &holder, UnusedOffs::clone).await.ok().filter(is_due)?;
        let deadline = now + term.service.config.patience;
        let record = offs.record_at(database.age(now));
        database.bind_key(term, record, (Caller::ANY_WRITER, &holder), deadline).await.ok()?;
        database.unused_offs.lock().replace(offs)
    };
    renewal.now_or_never();
}

/// The list seems empty while its record is in an unread layer. No request commits until that is read.
async fn read<T>(
    term: &Term,
    database: &OpenDatabase,
    holder: &Holder,
    ask: impl Fn(&UnusedOffs) -> T,
) -> Result<T, Failure> {
    if let Some(offs) = &*database.unused_offs.lock() {
        return Ok(ask(offs));
    }
    if let Some(list) = database.timeline.unused_offs() {
        return Ok(ask(database.unused_offs.lock().get_or_insert(UnusedOffs::from_list(&list))));
    }
    let may_be_unread = !database.timeline.unread_layers().is_empty();
    let offs = match repeats::find(term, database, holder, UnusedOffs::key()).await? {
        Some(record) => UnusedOffs::from_record(&record),
        None if may_be_unread => return Ok(ask(&UnusedOffs::default())),
        None => UnusedOffs::default(),
    };
    Ok(ask(database.unused_offs.lock().get_or_insert(offs)))
}
