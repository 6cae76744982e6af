//! The owner's part in timers that the [engine](roost_engine::TimerNews) cannot do: keeping them out of format 4,
//! and noticing those that new contents bring.

use roost_breaks::broken;
use roost_engine::TimerNews;
use roost_format::{DatabaseRecord, Entry, Format, Waiting};

use super::Term;
use super::open::OpenDatabase;
use crate::cluster::admin::Contents;
use crate::cluster::upgrade::notice_as_of;
use crate::repair::unindexed::may_have_timers;
use crate::request::Failure;

/// Format 4 cannot say that a timer is due. So none is set there, since it might never come.
pub(super) async fn entry(
    term: &Term,
    database: &OpenDatabase,
    news: Box<TimerNews>,
) -> Result<Option<Entry>, Failure> {
    if database.timeline.format() >= Format::V5 {
        return Ok(Some(Entry::Timers(news.change)));
    }
    // A table that is renamed brings rows which no statement has set. An upgrade finds those, unless it is over.
    if !news.sets_any && !matches!(news.change.waiting, Waiting::From(_)) {
        return Ok(None);
    }
    notice_as_of(&term.service.cluster, term.tasks.now()).await;
    if term.service.cluster.format() < Format::V5 {
        return if news.sets_any {
            Err(Failure::needs_format_5("Setting a timer"))
        } else {
            Ok(None)
        };
    }
    Err(database.turn_away_until_upgraded())
}

/// False only if the schema of the `contents` that are to replace the database's is seen to have no such table.
/// Otherwise every import and fork would be woken by the next worker that asks for timers.
pub(super) async fn are_brought(term: &Term, database: &OpenDatabase, contents: &Contents) -> bool {
    let Contents { page_count, layers, pages, .. } = contents;
    if *page_count == 0 || broken!(AReplacementBringsNoTimers) {
        return false;
    }
    let (page_count, layers, pages) = (*page_count, layers.clone(), pages.clone());
    let unused = DatabaseRecord::unused(database.name.clone());
    let record = DatabaseRecord { page_count, layers, pages, ..unused };
    may_have_timers(&term.service.backend, &database.account, &record).await
}
