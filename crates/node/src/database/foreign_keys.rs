//! Remembers which callers take foreign keys to be off.
//!
//! The pragma lasts as long as its stream, but stock clients end streams unasked, and their users take
//! it to last as long as the client. Their next DELETE would then cascade. So when the engine reports
//! an unused `OFF`, we add it to the database's [`UnusedOffs`]. Until that has ended, the engine refuses
//! its caller's statements whose actions would change rows.
//!
//! The new list is an entry of the request's own commit. So a refusal leaves the list alone, and a repeat
//! finds the request's key bound.

use futures::FutureExt;
use roost_engine::{Caller, KeysNews, Request};
use roost_format::{IdempotencyRecord, RequestKey};
use roost_memory::Holder;

use super::cargo::Cargo;
use super::open::OpenDatabase;
use super::{Term, repeats};
use crate::replies::{HeldKey, UnusedOffs};
use crate::request::Failure;
use crate::world::Instant;

/// Tells the engine if the request's caller has an unused `OFF`.
pub(super) async fn tell_engine(
    term: &Term,
    database: &OpenDatabase,
    request: &mut Request,
) -> Result<(), Failure> {
    let caller = request.caller();
    let ask = |offs: &UnusedOffs| offs.has(caller).then(|| offs.awaits_a_migration(caller));
    match read(term, database, request.holder(), ask).await? {
        Some(true) => request.expect_a_migration(),
        Some(false) => request.expect_foreign_keys_off(),
        None => {}
    }
    Ok(())
}

/// A new list that is about to be committed. Until it is dropped, no other request can change the list.
pub(super) struct Update {
    pub offs: UnusedOffs,
    _held: HeldKey,
}

impl Update {
    /// `None` if the request's news changes nothing. No layer may be unread.
    pub async fn plan(
        term: &Term,
        database: &OpenDatabase,
        request: &Request,
        news: KeysNews,
    ) -> Result<Option<Box<Self>>, Failure> {
        let held = database.keys.hold(&term.tasks, RequestKey::of_unused_offs()).await?;
        let before = read(term, database, request.holder(), UnusedOffs::clone).await?;
        let offs = before.after(request.caller(), news, database.timeline.format())?;
        Ok((offs != before).then(|| Box::new(Self { offs, _held: held })))
    }

    pub fn handle_commit(self, database: &OpenDatabase) {
        *database.unused_offs.lock() = Some(self.offs);
    }
}

/// Before format 4 the list was only an idempotency record. The maintenance round commits such a list
/// again before it lets records expire, and from then on the database's record keeps it. If this fails,
/// the next round tries again.
pub(super) fn renew(term: &Term, database: &OpenDatabase, now: Instant) {
    let key = RequestKey::of_unused_offs();
    if database.timeline.unused_offs().is_some() || database.timeline.look_up(key).is_none() {
        return;
    }
    let holder = term.service.memory.holder(&database.account);
    let renewal = async {
        let _held = database.keys.hold(&term.tasks, key).await.ok()?;
        let offs = read(term, database, &holder, UnusedOffs::clone).await.ok()?;
        (!offs.0.is_empty()).then_some(())?;
        let record =
            IdempotencyRecord::new(RequestKey::made_up(term.tasks.random_bytes()), 0, "".into());
        let cargo = Cargo::new(&database.timeline, record, Some((&offs, Caller::ANY_WRITER)));
        let deadline = now + term.service.config.patience;
        database.commit_no_pages(term, cargo, (Caller::ANY_WRITER, &holder), deadline).await.ok()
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
    if let Some(offs) = database.timeline.unused_offs() {
        return Ok(ask(database.unused_offs.lock().get_or_insert(offs)));
    }
    let may_be_unread = !database.timeline.unread_layers().is_empty();
    let offs = match repeats::find(term, database, holder, RequestKey::of_unused_offs()).await? {
        Some(record) => UnusedOffs::from_format_4(&record.reply),
        None if may_be_unread => return Ok(ask(&UnusedOffs::default())),
        None => UnusedOffs::default(),
    };
    Ok(ask(database.unused_offs.lock().get_or_insert(offs)))
}
