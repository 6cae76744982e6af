//! The published versions of a database.

use std::sync::Arc;

use roost_format::{Changes, ChangesBuilder, Lines, Page, PageNo, TxId};
use roost_protocol::leases::LeaseTable;

use super::header::SchemaCookie;
use super::map::{Changed, PageMap};
use super::overlay::Overlay;
use super::undo::Overwritten;
use crate::outside::PageSource;

/// The database at one transaction. A clone is a snapshot, and is cheap.
#[derive(Clone)]
pub struct Version {
    pub txid: TxId,
    /// The latest transaction that changed any page.
    pub content_txid: TxId,
    pub page_count: u32,
    /// Unknown until the epoch's first commit, since the base's header may not be in memory.
    pub schema_cookie: Option<SchemaCookie>,
    pub changed: PageMap,
    /// By all the epoch's transactions up to this one.
    pages_written: u64,
    pub base: Arc<dyn PageSource>,
    pub leases: LeaseTable,
}

/// Turns the version that a commit made back into the one before it.
pub struct Undo {
    txid: TxId,
    content_txid: TxId,
    page_count: u32,
    schema_cookie: Option<SchemaCookie>,
    pages_written: u64,
    leases: LeaseTable,
    pages: Vec<(PageNo, Overwritten)>,
}

impl Undo {
    /// The base of `after` must not hold the commit.
    pub fn apply(self, after: &Version) -> Version {
        let Self { txid, content_txid, page_count, schema_cookie, pages_written, leases, pages } =
            self;
        assert_eq!(txid.next(), after.txid, "commits are undone in order");
        let (mut changed, base) = (after.changed.clone(), after.base.clone());
        for (number, overwritten) in pages {
            changed.edit(number, |slot| overwritten.restore(slot));
        }
        Version {
            txid,
            content_txid,
            page_count,
            schema_cookie,
            changed,
            pages_written,
            base,
            leases,
        }
    }
}

/// All that separates the database at `txid` from its base.
#[derive(Clone, Debug)]
pub struct Cut {
    pub txid: TxId,
    pub page_count: u32,
    /// In page order, each with the latest transaction to change it.
    pub pages: Vec<(PageNo, TxId, Page)>,
}

/// Enough of a version to bound the memory that it keeps. Older versions come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Footprint {
    pub pages_written: u64,
    pages_in_memory: u64,
}

impl Footprint {
    /// The most that these keep between them. Each shares with the one before it all that was not written since.
    pub fn pages(in_order: &[Self]) -> u64 {
        let added = |pair: &[Self]| {
            pair[1].pages_in_memory.min(pair[1].pages_written - pair[0].pages_written)
        };
        let first = in_order.first().map_or(0, |first| first.pages_in_memory);
        first + in_order.windows(2).map(added).sum::<u64>()
    }
}

impl Version {
    pub fn footprint(&self) -> Footprint {
        Footprint { pages_written: self.pages_written, pages_in_memory: self.changed.len() as u64 }
    }

    pub fn to_cut(&self) -> Cut {
        let mut pages = Vec::with_capacity(self.changed.len());
        self.changed.for_each(|number, Changed { txid, page }| {
            pages.push((number, *txid, page.clone()));
        });
        Cut { txid: self.txid, page_count: self.page_count, pages }
    }
}

pub struct History {
    head: Version,
    /// Any page of the base may be as new as this.
    pub base_txid: TxId,
    cut_txid: TxId,
    /// The latest transaction that may have changed the planner's statistics, which moves no cookie.
    pub statistics_txid: TxId,
    /// The latest that may have changed the schema.
    pub schema_txid: TxId,
    pub records_moves: bool,
}

impl History {
    pub fn new(txid: TxId, page_count: u32, base: Arc<dyn PageSource>) -> Self {
        let head = Version {
            txid,
            content_txid: txid,
            page_count,
            schema_cookie: None,
            changed: PageMap::default(),
            pages_written: 0,
            base,
            leases: LeaseTable::default(),
        };
        Self {
            head,
            base_txid: txid,
            cut_txid: txid,
            statistics_txid: txid,
            schema_txid: txid,
            records_moves: false,
        }
    }

    pub fn head(&self) -> &Version {
        &self.head
    }

    /// Makes these the leases of the newest version, which nobody has seen yet.
    pub fn set_leases(&mut self, leases: LeaseTable) {
        self.head.leases = leases;
    }

    /// Whether a schema that the database has had in this epoch is still its schema.
    pub fn has_schema(&self, cookie: SchemaCookie) -> bool {
        self.head.schema_cookie.is_none_or(|present| present == cookie)
    }

    /// Makes the next version. A page's first change after a cut is recorded whole.
    pub fn commit(&mut self, overlay: Option<Overlay>) -> (Changes, Undo) {
        let Version { txid, content_txid, page_count, schema_cookie, pages_written, .. } =
            self.head;
        let pages = Vec::with_capacity(overlay.as_ref().map_or(0, |it| it.pages.len()));
        let leases = self.head.leases.clone();
        let mut undo =
            Undo { txid, content_txid, page_count, schema_cookie, pages_written, leases, pages };
        let txid = txid.next();
        self.head.txid = txid;
        let Some(Overlay { page_count, pages }) = overlay else {
            return (ChangesBuilder::new(self.head.page_count).finish(), undo);
        };
        if let Some(header) = pages.get(&PageNo(1)) {
            self.head.schema_cookie = Some(SchemaCookie::of(&header[..]));
        }
        if self.head.schema_cookie != schema_cookie {
            self.schema_txid = txid;
        }

        let head = &mut self.head;
        for number in (page_count + 1..=head.page_count).map(PageNo) {
            let cut_off = head.changed.remove(number);
            undo.pages.extend(cut_off.map(|it| (number, Overwritten::Whole(Some(it)))));
        }
        head.page_count = page_count;
        head.content_txid = txid;
        head.pages_written += pages.len() as u64;
        let mut changes =
            ChangesBuilder::with_room(page_count, pages.len()).with_moves(self.records_moves);
        for (number, page) in pages {
            let overwritten = head.changed.edit(number, |slot| match slot {
                Some(old) if old.txid > self.cut_txid => {
                    let differing = Lines::differing(&old.page, &page);
                    changes.ranges_within(differing, number, &old.page, &page);
                    Overwritten::by(Changed { txid, page }, old, differing)
                }
                _ => {
                    changes.whole(number, &page);
                    Overwritten::Whole(slot.replace(Changed { txid, page }))
                }
            });
            undo.pages.push((number, overwritten));
        }
        (changes.finish(), undo)
    }

    pub fn cut(&mut self) -> Version {
        self.cut_txid = self.head.txid;
        self.head.clone()
    }

    /// Returns the version that it replaced, to be freed outside the database's lock.
    pub fn rebase(&mut self, txid: TxId, base: Arc<dyn PageSource>) -> Option<Version> {
        assert!(txid <= self.cut_txid, "no cut was taken at {txid}");
        if txid < self.base_txid {
            return None;
        }
        self.base_txid = txid;
        let mut changed = PageMap::default();
        self.head.changed.for_each(|number, entry| {
            if entry.txid > txid {
                changed.insert(number, entry.clone());
            }
        });
        let rebased = Version { changed, base, leases: self.head.leases.clone(), ..self.head };
        Some(std::mem::replace(&mut self.head, rebased))
    }
}
