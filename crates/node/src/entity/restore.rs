//! Claiming an entity and restoring it whole.

use std::collections::BTreeMap;
use std::sync::Arc;

use roost_engine::{PageSource, SourceError};
use roost_format::{
    Changes, Damage, EntityName, EntityRecord, Layer, PackedPage, Page, PageNo, Stored, TermState,
    keys,
};
use roost_protocol::receipts::Receipts;

use super::log::seal_and_read;
use super::resident::{Resident, Restored};
use super::table::Absent;
use crate::request::{Damaged, Failure};
use crate::store::Written;
use crate::term::Term;
use crate::world::{BoxFuture, Condition, Lane};

/// Every page of a database, in memory.
pub(super) struct Whole(pub Vec<PackedPage>);

impl PageSource for Whole {
    fn cached(&self, number: PageNo) -> Option<Page> {
        self.0.get(number.0 as usize - 1)?.unpack().ok()
    }

    fn fetch(self: Arc<Self>, number: PageNo) -> BoxFuture<'static, Result<Page, SourceError>> {
        let missing = SourceError::Damaged(format!("page {} is not in the layer", number.0));
        Box::pin(std::future::ready(self.cached(number).ok_or(missing)))
    }
}

pub(super) async fn wake(
    term: &Arc<Term>,
    name: &EntityName,
    may_claim: bool,
) -> Result<Resident, Absent> {
    let (store, key) = (&term.node.store, keys::entity(name));
    loop {
        let (mut record, when) = match store.read(Lane::Requests, &key).await? {
            Some((record, version)) => (record, Condition::Matches(version)),
            None => (EntityRecord::default(), Condition::Absent),
        };
        if let Some(owner) = record.owner.filter(|&owner| owner != term.id) {
            term.node.peer(owner).await;
            if term.node.roster.record(owner).is_none_or(|r| r.state != TermState::Sealed) {
                return Err(Absent::OwnedBy(owner));
            }
        }
        if !may_claim && record.owner != Some(term.id) {
            return Err(Absent::Unclaimed);
        }
        record.inherited.extend(record.owner.map(|_| record.epoch));
        record.epoch = record.epoch.next();
        record.owner = Some(term.id);
        if let Written::Won(version) =
            store.write(Lane::Requests, &key, record.encode(), when).await
        {
            let restored = restore(term, name, &record).await.map_err(Failure::from)?;
            return Ok(Resident::new(term, name.clone(), record, version, restored));
        }
    }
}

async fn restore(
    term: &Term,
    name: &EntityName,
    record: &EntityRecord,
) -> Result<Restored, Damaged> {
    let store = &term.node.store;
    let mut layer = Layer::default();
    if let Some(epoch) = record.layer {
        let key = keys::layer(name, epoch);
        let found = store.read(Lane::Requests, &key).await?;
        layer = found.ok_or(Damaged { key, damage: Damage::Missing })?.0;
    }
    let mut receipts = Receipts::default();
    layer.receipts.into_iter().for_each(|block| receipts.push_block(block));

    let (mut txid, mut age, mut page_count) = (record.txid, layer.age, record.page_count);
    let mut changed = BTreeMap::new();
    for &epoch in &record.inherited {
        let malformed =
            || Damaged { key: format!("log/{name}/{epoch}/"), damage: Damage::Malformed };
        for commit in seal_and_read(store, name, epoch).await? {
            if commit.txid != txid.next() {
                return Err(malformed());
            }
            let changes = Changes::from_bytes(commit.changes);
            page_count = changes.apply(&mut changed).map_err(|_| malformed())?;
            (txid, age) = (commit.txid, commit.age);
            receipts.insert(commit.receipt, age);
        }
    }
    let pages = overlay(&layer.pages, page_count, &changed);
    Ok(Restored { pages: Arc::new(Whole(pages)), txid, age, receipts })
}

pub(super) fn overlay(
    base: &[PackedPage],
    page_count: u32,
    changed: &BTreeMap<PageNo, Page>,
) -> Vec<PackedPage> {
    let page = |number| match changed.get(&PageNo(number)) {
        Some(page) => PackedPage::pack(page),
        None => base[number as usize - 1].clone(),
    };
    (1..=page_count).map(page).collect()
}
