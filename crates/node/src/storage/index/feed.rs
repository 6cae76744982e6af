//! Reading the feed of changes: the index's batches, a page at a time.
//!
//! A reader goes through a *window* of batches in order of name, and then on to the next window. A database comes once
//! for each window, and a reader that is behind takes wide ones. So it has less to read the further behind it is.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::try_join_all;
use parking_lot::Mutex;
use roost_breaks::broken;
use roost_format::index::{Batch, Change, Contents, Extent, Names};
use roost_format::{Damage, DatabaseName, keys};
use tokio::sync::OnceCell;

use crate::request::Damaged;
use crate::runtime::purpose::Purpose;
use crate::storage::store::Store;
use crate::world::{Instant, Runtime};

/// How often a node asks how far the chain reaches, while anyone waits for that.
pub(crate) const POLLED_EVERY: Duration = Duration::from_millis(500);
/// How often it looks for batches beyond a head that stands still.
const PROBED_EVERY: Duration = Duration::from_secs(5);
/// A batch's writer has this long to move the head itself.
const WRITER_AWAITED: Duration = Duration::from_secs(1);
/// About a minute.
const WIDEST_WINDOW: u64 = 32;
/// What is read of so many of the newest batches is kept for the node's other readers.
const BATCHES_SHARED: u64 = 3;
/// A read that all readers share waits behind no tenant's others.
const SHARED: Purpose<'static> = Purpose::InTurn;

/// A reader's place in the feed. It has had all before the window, and of the window the names before `name`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// Of the chain, and the fleet's incarnation.
    pub(crate) origin: u64,
    /// It is empty until the reader has begun it.
    pub(crate) window: Range<u64>,
    name: String,
}

impl Cursor {
    pub(crate) fn at(origin: u64, number: u64) -> Self {
        Self { origin, window: number..number, name: String::new() }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { origin, window: Range { start, end }, name } = self;
        write!(f, "{origin:016x}-{start}-{}-{name}", end - start)
    }
}

impl FromStr for Cursor {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let mut fields = text.splitn(4, '-');
        let mut number = |radix| u64::from_str_radix(fields.next().ok_or(())?, radix).or(Err(()));
        let (origin, start, width) = (number(16)?, number(10)?, number(10)?);
        let end = start.checked_add(width).filter(|_| width <= WIDEST_WINDOW).ok_or(())?;
        let name = fields.next().ok_or(())?;
        let is_sound =
            if width == 0 { name.is_empty() } else { name.parse::<DatabaseName>().is_ok() };
        is_sound.then(|| Self { origin, window: start..end, name: name.into() }).ok_or(())
    }
}

/// So that a thousand readers who have caught up cost the bucket no more than one.
#[derive(Default)]
pub(super) struct SharedReads {
    /// With the time at which its read was sent. It is locked during that read.
    extent: tokio::sync::Mutex<Option<(Instant, Result<Extent, Damaged>)>>,
    /// It is locked during the next.
    probe: Arc<tokio::sync::Mutex<Option<Probe>>>,
    /// By the batch's number, and where in it they begin.
    pieces: Mutex<BTreeMap<(u64, u64), Piece>>,
}

type Piece = Arc<OnceCell<Bytes>>;

/// A search for batches beyond the head.
struct Probe {
    began: Instant,
    next_due: Instant,
    extent: Extent,
    outcome: Result<(), Damaged>,
}

/// How far the chain reached at some moment no more than `age` before that `time`, and when that was asked.
pub(crate) async fn extent(
    store: &Store,
    time: Instant,
    age: Duration,
) -> Result<(Extent, Instant), Damaged> {
    let mut last = store.index.shared.extent.lock().await;
    let (sent, extent) = match &*last {
        Some(last @ (sent, _)) if *sent + age >= time => last,
        _ => {
            let (sent, decode) = (store.tasks.now(), |bytes: &Bytes| Extent::of(bytes));
            let read = store.read_range(SHARED, keys::INDEX_HEAD, 0..Extent::BYTES, decode).await;
            last.insert((sent, read))
        }
    };
    Ok((extent.clone()?, *sent))
}

/// For whoever has had all of an `extent`. Nothing else would notice that an idle fleet's head has been set back.
///
/// Returns once the head has passed the batches that there were at that `time`. With none, a recent probe will do, or
/// a head that has lately moved, since its writer passes them too. True if the extent should be read again.
/// The work goes on if the caller gives up.
pub(crate) async fn probe(
    store: &Arc<Store>,
    extent: Extent,
    time: Option<Instant>,
) -> Result<bool, Damaged> {
    let (mut last, began) =
        (store.index.shared.probe.clone().lock_owned().await, store.tasks.now());
    if let Some(last) = last.as_mut().filter(|last| began < last.next_due) {
        if extent.next > last.extent.next {
            *last = Probe { next_due: began + PROBED_EVERY, extent, outcome: Ok(()), ..*last };
        }
        if time.is_none_or(|time| last.began >= time) {
            return last.outcome.clone().map(|()| false);
        }
    }
    let (own, (send, sent)) = (store.clone(), oneshot::channel());
    store.tasks.spawn(Runtime::Background, async move {
        let (has_more, mut outcome) =
            (super::has_batch_from(&own, SHARED, extent.next).await, Ok(()));
        if has_more {
            own.tasks.sleep(WRITER_AWAITED).await;
            outcome = super::catch_up(&own, SHARED).await;
        }
        _ = send.send(outcome.clone().map(|()| has_more));
        *last = Some(Probe { began, next_due: own.tasks.now() + PROBED_EVERY, extent, outcome });
    });
    sent.await.unwrap_or(Ok(false))
}

/// The batches of a reader's next page.
fn window(Cursor { window, .. }: &Cursor, extent: Extent) -> Range<u64> {
    let widest = window.start..extent.next.min(window.start + WIDEST_WINDOW);
    if window.is_empty() { widest } else { window.clone() }
}

/// About what a reader holds while it waits for its next page. One that has caught up shares it all with the others.
pub(crate) fn page_bytes(cursor: &Cursor, extent: Extent, limit: usize) -> usize {
    const BYTES_OF_A_BATCH: usize = 192 << 10;
    const BYTES_OF_A_CHANGE: usize = 256;
    match window(cursor, extent) {
        shared if shared.start + BATCHES_SHARED >= extent.next => 0,
        own => own.count() * BYTES_OF_A_BATCH + limit * BYTES_OF_A_CHANGE,
    }
}

/// The next changes of these `names`, at most `limit`, and the cursor after them. There may be none although it
/// moves. The cursor's window must lie in the `extent`, and begin before its end.
pub(crate) async fn page(
    store: &Store,
    why: Purpose<'_>,
    extent: Extent,
    (names, limit): (&Names, usize),
    cursor: Cursor,
) -> Result<(Vec<(DatabaseName, Change)>, Cursor), Damaged> {
    let (window, Cursor { origin, name, .. }) = (window(&cursor, extent), cursor);
    let reader = &Reader { store, why, shared_from: extent.next.saturating_sub(BATCHES_SHARED) };
    let batches = try_join_all(Vec::from_iter(window.clone().map(|it| reader.open(it)))).await?;
    let (first, last) = (names.prefix.as_str().max(name.as_str()), names.last());
    let mut blocks = Vec::new();
    for batch @ (Contents { changes, .. }, _) in &batches {
        let wanted = changes.blocks_between((first, last.as_str()), DatabaseName::as_str);
        blocks.extend(wanted.map(|block| (changes.first_key(block), batch, block)));
    }
    // The blocks that may have the first name, and then enough for the page. It ends where the next block begins.
    blocks.sort_by_key(|&(begins, ..)| begins);
    let mut room = limit as u64;
    let fits = |&&(begins, (contents, _), _): &&(&DatabaseName, &(Contents, Bytes), usize)| {
        let (had_room, run) = (room > 0, &contents.changes);
        let is_needed = begins.as_str() <= first;
        room =
            room.saturating_sub(if is_needed { 0 } else { run.entries / run.block_count() as u64 });
        is_needed || had_room
    };
    let (taken, left) = blocks.split_at(blocks.iter().take_while(fits).count());
    let reads = taken.iter().map(|&(_, batch, block)| reader.block(batch, block));
    let mut end = left.first().map(|&(begins, ..)| begins.clone());
    let mut found = Batch::default();
    for mut changes in try_join_all(Vec::from_iter(reads)).await? {
        changes.retain(|(name, _)| {
            (first..=&last).contains(&name.as_str()) && end.as_ref().is_none_or(|end| name < end)
        });
        found.changes.append(&mut changes);
    }
    found.tidy();
    if found.changes.len() > limit {
        end = found.changes.drain(limit..).next().map(|(name, _)| name);
    }
    let next = match end.filter(|_| !broken!(AFullPageEndsItsWindow)) {
        Some(end) => Cursor { origin, window, name: end.to_string() },
        None => Cursor::at(origin, window.end),
    };
    Ok((found.changes, next))
}

#[derive(Clone, Copy)]
struct Reader<'a> {
    store: &'a Store,
    why: Purpose<'a>,
    shared_from: u64,
}

impl Reader<'_> {
    /// A batch's contents and its first bytes, which are all of a small one.
    async fn open(&self, number: u64) -> Result<(Contents, Bytes), Damaged> {
        let decode = |bytes: &Bytes| Ok((Contents::of(number, bytes)?, bytes.clone()));
        self.read(number, 0..Contents::BYTES, decode).await
    }

    async fn block(
        &self,
        (contents, start): &(Contents, Bytes),
        block: usize,
    ) -> Result<Vec<(DatabaseName, Change)>, Damaged> {
        let (run, place) = (&contents.changes, contents.block_place(block));
        let at_hand = start.get(place.start as usize..place.end as usize);
        match at_hand.and_then(|bytes| run.read(block, bytes).ok()) {
            Some(changes) => Ok(changes),
            None => self.read(run.id.revision, place, |bytes| run.read(block, bytes)).await,
        }
    }

    async fn read<T>(
        &self,
        number: u64,
        range: Range<u64>,
        decode: impl Fn(&Bytes) -> Result<T, Damage>,
    ) -> Result<T, Damaged> {
        let (Self { store, why, shared_from }, key) = (*self, keys::batch(number));
        if number >= shared_from {
            let cell = {
                let mut pieces = store.index.shared.pieces.lock();
                *pieces = pieces.split_off(&(shared_from, 0));
                pieces.entry((number, range.start)).or_default().clone()
            };
            let bytes = cell.get_or_try_init(|| store.range(SHARED, &key, range.clone())).await?;
            if let Ok(decoded) = decode(bytes) {
                return Ok(decoded);
            }
        }
        store.read_range(why, &key, range, decode).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_is_read_back_and_nothing_else_is() {
        let begun = Cursor { origin: 7, window: 5..9, name: "a-b.c".into() };
        for cursor in [Cursor::at(u64::MAX, 0), begun] {
            assert_eq!(cursor.to_string().parse(), Ok(cursor));
        }
        for bad in ["", "7", "7-5-0", "7-5-0-a", "7-5-1-", "7-5-33-a", "7-18446744073709551615-1-a"]
        {
            assert_eq!(bad.parse::<Cursor>(), Err(()), "{bad}");
        }
    }
}
